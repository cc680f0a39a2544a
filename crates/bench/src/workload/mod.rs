//! The built-in workloads. A workload and a layout determine every operation, so each load machine
//! generates the same sequence and keeps its own wallets.

mod markets;
mod shape;
mod wallets;

use anyhow::ensure;
use itertools::Itertools;
use mesa_testnet::{DEFAULT_MARKET_COUNT, StateLayout};
use mesa_types::{AssetId, WalletId};
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use self::markets::MarketModel;
pub use self::shape::{LoadShape, RateStep};
use self::wallets::WalletSampler;
use crate::PaymentCounts;
use crate::operation::{Action, BatchPayment, Operation, Operations, SettlementLeg};
use crate::payment_logs::RETENTION;

const REFERENCE_MIX: Mix = Mix { market_share: 0.08, requote_share: 0.45, institution_share: 0.0 };
/// With its bursts, 60% of all transactions are requotes.
const MANY_MARKETS_MIX: Mix = Mix { market_share: 0.6, requote_share: 0.52 / 0.6, ..REFERENCE_MIX };
const NATIONAL_MIX: Mix = Mix { market_share: 0.25, institution_share: 0.1, ..REFERENCE_MIX };
const NATIONAL_UNIFORM_SHARE: f64 = 0.8;
const MAX_INSTITUTION_COUNT: u32 = 1_000;
const LARGE_MARKET_COUNT: u32 = 1_000;
const SETTLEMENT_SHARE_OF_PAYMENTS: f64 = 0.02;
const HOT_ACCOUNT_SHARE: f64 = 0.5;
const ONE_SENDER_SHARE: f64 = 0.95;
const MAX_AMOUNT: u64 = 2_000;
const BURSTS: Pulse = Pulse { period_us: 1_000_000, range_us: 500_000..600_000, factor: 3.0 };
const SPIKES: Pulse = Pulse { period_us: 500_000, range_us: 250_000..260_000, factor: 10.0 };
const SURGES: Pulse = Pulse { period_us: 10_000_000, range_us: 5_000_000..8_000_000, factor: 3.0 };
const PEAKS: Pulse = Pulse { period_us: 300_000_000, range_us: 60_000_000..70_000_000, factor: 1.5 };
/// Its factor follows from the rate of the large settlements.
const SETTLEMENT_BURSTS: Pulse = Pulse { period_us: 5_000_000, range_us: 2_000_000..2_500_000, factor: 1.0 };
/// Everything above the base rate is a requote.
const REQUOTE_BURSTS: Pulse = Pulse { period_us: 1_000_000, range_us: 500_000..600_000, factor: 2.0 };
const BURST_SENDER_COUNT: u32 = 3;
/// A settlement of 32 legs and 17 signers has about 2,400 bytes, so this is 10 MB/s for each sender.
const LARGE_SETTLEMENT_RATE: f64 = 4_200.0 * BURST_SENDER_COUNT as f64;
const LARGE_SETTLEMENT_SIGNER_COUNT: usize = 17;
const LARGE_SETTLEMENT_LEG_COUNT: usize = 32;
const BATCH_SENDER_COUNT: u32 = 40;
const BATCH_PAYMENT_COUNT: usize = 200;
const HOLD_LIFETIME_SLOTS: u32 = 10_000;
const RETRY_SHARE: f64 = 0.01;
const GROWTH_READ_RATE: u32 = 200;

/// The shares of the kinds of transactions outside a stress pattern.
#[derive(Clone, Copy)]
struct Mix {
    market_share: f64,
    /// Among the market operations.
    requote_share: f64,
    /// Among the payments.
    institution_share: f64,
}

/// A recurring interval with a higher rate.
struct Pulse {
    period_us: u64,
    range_us: std::ops::Range<u64>,
    factor: f64,
}

impl Pulse {
    fn contains_time(&self, time_us: u64) -> bool {
        self.range_us.contains(&(time_us % self.period_us))
    }
}

/// The traffic pattern.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadName {
    /// Zipf-distributed payers and payees, with 8% of transactions on the markets.
    Reference,
    /// The reference mix with uniformly distributed wallets.
    Uniform,
    /// Half of the transactions pay one account; the rest is the reference mix.
    HotAccount,
    /// One wallet sends 95% of the transactions; the rest is the reference mix.
    OneSender,
    /// The reference mix, at three times the rate for 100 ms of every second.
    Bursts,
    /// Reference payments beside deep order books, with sweeps and mass cancels.
    DeepBook,
    /// The reference mix, at ten times the rate for 10 ms twice a second.
    Spikes,
    /// The reference mix, at three times the rate for 3 s of every 10.
    Surges,
    /// The reference mix, at 1.5 times the rate for 10 s of every 5 minutes, first after a minute.
    Peaks,
    /// The reference mix, and for 0.5 s of every 5, three wallets that each add 10 MB/s of large settlements.
    SettlementBursts,
    /// The reference mix, and for 100 ms of every second, as many requotes by the market makers on top.
    RequoteBursts,
    /// Half of the transactions open wallets and accounts and 5% place holds, with retries and reads.
    Growth,
    /// 40 wallets send batches of 200 payments, each with a reference, to uniformly distributed payees.
    Batches,
    /// 1,000 markets. 60% of the transactions are requotes, which triple the rate for 100 ms of every second.
    ManyMarkets,
    /// Mostly uniform payers, 1,000 institutions that send a tenth of the payments with payment ids, and 25% of
    /// transactions on 1,000 markets.
    National,
}

impl WorkloadName {
    /// Returns the number of markets that the workload is meant for.
    pub fn get_market_count(self) -> u32 {
        if self.has_many_markets() { LARGE_MARKET_COUNT } else { DEFAULT_MARKET_COUNT }
    }

    fn has_many_markets(self) -> bool {
        matches!(self, Self::ManyMarkets | Self::National)
    }

    fn get_mix(self) -> Mix {
        match self {
            Self::ManyMarkets => MANY_MARKETS_MIX,
            Self::National => NATIONAL_MIX,
            _ => REFERENCE_MIX,
        }
    }

    /// Returns the finalized reads per second on each validator that belong to the workload.
    pub fn get_read_rate(self) -> u32 {
        if self == Self::Growth { GROWTH_READ_RATE } else { 0 }
    }
}

/// The parameters of a built-in workload.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// The traffic pattern.
    pub name: WorkloadName,
    /// The mean number of transactions per second. Arrivals are a Poisson process.
    pub rate: u64,
    /// The length of the schedule.
    pub duration_us: u64,
    /// Selects the busy wallets and every random draw.
    pub seed: u64,
}

impl Workload {
    /// Generates the operations in order of `time_us`. `layout` must come from [`StateLayout::new_with_markets`].
    pub fn generate_operations(self, layout: StateLayout) -> anyhow::Result<impl Iterator<Item = Operation>> {
        self.build_generator(layout, LoadShape::default())
    }

    /// Like [`Self::generate_operations`], with the rate steps and the light clients of `shape`.
    pub fn generate_shaped_operations(
        self,
        layout: StateLayout,
        shape: &LoadShape,
    ) -> anyhow::Result<Operations> {
        let generator = self.build_generator(layout, shape.clone())?;
        if shape.light_rate == 0 {
            return Ok(Box::new(generator));
        }
        let (light_wallets, mean_interval_us) =
            (shape.list_light_wallets(&layout), 1e6 / shape.light_rate as f64);
        let (mut random, mut time_us) = (Random::seed_from_u64(!self.seed), 0.0);
        let draw_light_payment = move || {
            time_us += random.sample::<f64, _>(Exp1) * mean_interval_us;
            let [wallet, to] = [(); 2].map(|()| WalletId(random.random_range(light_wallets.clone())));
            let action =
                Action::Transfer { to, asset: AssetId::FEE, amount: random.random_range(1..=MAX_AMOUNT) };
            let time_us = time_us as u64;
            (time_us < self.duration_us).then_some(Operation::new(time_us, wallet, action))
        };
        let payments = std::iter::from_fn(draw_light_payment);
        Ok(Box::new(generator.merge_by(payments, |left, right| left.time_us <= right.time_us)))
    }

    /// Estimates how many payment ids each wallet sends at the highest rate of `shape`.
    pub fn estimate_payment_counts(
        self,
        layout: StateLayout,
        shape: &LoadShape,
    ) -> anyhow::Result<PaymentCounts> {
        /// Three standard deviations at 225 payments. Spare records cover that of fewer.
        const MARGIN: f64 = 1.2;
        let (mix, seconds) =
            (self.name.get_mix(), RETENTION.as_secs_f64().min(self.duration_us as f64 / 1e6));
        let id_share = (1.0 - mix.market_share) * mix.institution_share;
        let total_count = MARGIN * shape.find_max_rate(self.rate) as f64 * seconds * id_share;
        let shares = self.build_generator(layout, shape.clone())?.institutions.list_zipf_shares();
        let counts = shares.into_iter().map(|(wallet, share)| (wallet, (share * total_count).ceil() as u64));
        Ok(counts.filter(|(_, count)| *count > 0).collect())
    }

    fn build_generator(self, layout: StateLayout, shape: LoadShape) -> anyhow::Result<Generator> {
        ensure!(self.rate > 0, "rate is 0, expected at least 1");
        ensure!(layout.wallet_count >= 8, "wallet_count is {}, expected at least 8", layout.wallet_count);
        let mut random = Random::seed_from_u64(self.seed);
        // The last two wallets are reserved: one owns the hot account and is the single sender, and the very last
        // funds other clients that run beside the benchmark.
        let mut wallets = layout.market_maker_count..layout.wallet_count - 2;
        if shape.light_rate > 0 {
            let count = layout.wallet_count;
            ensure!(count >= 16, "wallet_count is {count}, expected at least 16 with light clients");
            wallets.end = shape.list_light_wallets(&layout).start;
        }
        let uniform_share = match self.name {
            WorkloadName::Uniform | WorkloadName::Batches => 1.0,
            WorkloadName::National => NATIONAL_UNIFORM_SHARE,
            _ => 0.0,
        };
        let institution_count = MAX_INSTITUTION_COUNT.min(wallets.len().div_ceil(4) as u32);
        let institutions = wallets.start..wallets.start + institution_count;
        Ok(Generator {
            workload: self,
            shape,
            layout,
            payers: WalletSampler::new(wallets.clone(), uniform_share, &mut random),
            payees: WalletSampler::new(wallets, uniform_share, &mut random),
            institutions: WalletSampler::new(institutions, 0.0, &mut random),
            markets: MarketModel::new(layout, self.name.has_many_markets(), &mut random),
            random,
            opened_account_count: 0,
            time_us: 0.0,
        })
    }
}

struct Generator {
    workload: Workload,
    shape: LoadShape,
    layout: StateLayout,
    payers: WalletSampler,
    payees: WalletSampler,
    institutions: WalletSampler,
    markets: MarketModel,
    random: Random,
    opened_account_count: u64,
    time_us: f64,
}

impl Generator {
    fn draw_transfer(&mut self, to: WalletId) -> Action {
        Action::Transfer { to, asset: AssetId::FEE, amount: self.random.random_range(1..=MAX_AMOUNT) }
    }

    /// Draws a cycle of `leg_count` payments among `party_count` wallets, all of which sign.
    fn draw_settlement(&mut self, sender: WalletId, party_count: usize, leg_count: usize) -> Action {
        let mut parties = vec![sender];
        for _ in 1..party_count {
            parties.push(self.payees.draw_wallet(&mut self.random));
        }
        let legs = (0..leg_count).map(|index| SettlementLeg {
            from: parties[index % parties.len()],
            to: parties[(index + 1) % parties.len()],
            asset: AssetId::FEE,
            amount: self.random.random_range(1..=MAX_AMOUNT),
        });
        Action::Settle { legs: legs.collect() }
    }

    /// Draws a payment of `payer` or of an institution, and returns whether it is the latter.
    fn draw_payment(&mut self, payer: WalletId) -> ((WalletId, Action), bool) {
        let payee = self.payees.draw_wallet(&mut self.random);
        if self.random.random_bool(self.workload.name.get_mix().institution_share) {
            return ((self.institutions.draw_wallet(&mut self.random), self.draw_transfer(payee)), true);
        }
        if self.random.random_bool(SETTLEMENT_SHARE_OF_PAYMENTS) {
            let party_count = 1 + self.random.random_range(1..=3) as usize;
            return ((payer, self.draw_settlement(payer, party_count, party_count)), false);
        }
        ((payer, self.draw_transfer(payee)), false)
    }

    /// Selects each account that the genesis lacks once, in rounds over the wallets. Opens a wallet instead if
    /// the next one has an account in every asset.
    fn select_new_account(&mut self) -> Action {
        let wallet_count = u64::from(self.layout.wallet_count - self.layout.market_maker_count);
        let (round, index) =
            (self.opened_account_count / wallet_count, self.opened_account_count % wallet_count);
        self.opened_account_count += 1;
        let owner = WalletId(self.layout.market_maker_count + index as u32);
        let position = u64::from(self.layout.count_accounts(owner)) + round;
        if position >= self.layout.asset_count.into() {
            return Action::OpenWallet;
        }
        Action::OpenAccount { owner, asset: self.layout.get_asset(owner, position as u32) }
    }

    /// Draws an opening or a hold, or `None` for an operation of the reference mix.
    fn draw_growth_action(&mut self) -> Option<Action> {
        match self.random.random_range(0..100) {
            0..12 => Some(Action::OpenWallet),
            12..50 => Some(self.select_new_account()),
            50..55 => {
                let (to, amount) =
                    (self.payees.draw_wallet(&mut self.random), self.random.random_range(1..=MAX_AMOUNT));
                Some(Action::PlaceHold {
                    to,
                    asset: AssetId::FEE,
                    amount,
                    lifetime_slots: HOLD_LIFETIME_SLOTS,
                })
            }
            _ => None,
        }
    }

    fn draw_large_settlement(&mut self, time_us: u64) -> Operation {
        let wallet = WalletId(self.layout.wallet_count - 2 - self.random.random_range(0..BURST_SENDER_COUNT));
        let action = self.draw_settlement(wallet, LARGE_SETTLEMENT_SIGNER_COUNT, LARGE_SETTLEMENT_LEG_COUNT);
        Operation::new(time_us, wallet, action)
    }

    fn draw_batch(&mut self, time_us: u64) -> Operation {
        let sender_count = BATCH_SENDER_COUNT.min(self.layout.market_maker_count);
        let wallet = WalletId(self.random.random_range(0..sender_count));
        let payments = (0..BATCH_PAYMENT_COUNT).map(|_| BatchPayment {
            to: self.payees.draw_wallet(&mut self.random),
            amount: self.random.random_range(1..=MAX_AMOUNT),
            reference: self.random.random(),
        });
        let action = Action::TransferBatch { asset: AssetId::FEE, payments: payments.collect() };
        Operation::new(time_us, wallet, action)
    }

    fn draw_operation(&mut self, time_us: u64) -> Operation {
        use WorkloadName::{DeepBook, Growth, HotAccount, ManyMarkets, OneSender, SettlementBursts};
        let (name, mix) = (self.workload.name, self.workload.name.get_mix());
        let reserved_wallet = WalletId(self.layout.wallet_count - 2);
        let payer = self.payers.draw_wallet(&mut self.random);
        let mut has_payment_id = false;
        let ((wallet, action), unaffected) =
            if name == HotAccount && self.random.random_bool(HOT_ACCOUNT_SHARE) {
                ((payer, self.draw_transfer(reserved_wallet)), false)
            } else if name == OneSender && self.random.random_bool(ONE_SENDER_SHARE) {
                let payee = self.payees.draw_wallet(&mut self.random);
                ((reserved_wallet, self.draw_transfer(payee)), false)
            } else if name == Growth
                && let Some(action) = self.draw_growth_action()
            {
                ((payer, action), false)
            } else if !self.random.random_bool(mix.market_share) {
                let payment;
                (payment, has_payment_id) = self.draw_payment(payer);
                (payment, matches!(name, HotAccount | OneSender | DeepBook | SettlementBursts | ManyMarkets))
            } else if name == DeepBook {
                (self.markets.draw_deep_book_action(&mut self.random), false)
            } else {
                (
                    self.markets.draw_action(payer, mix.requote_share, &mut self.random),
                    matches!(name, HotAccount | OneSender | SettlementBursts),
                )
            };
        let retry = name == Growth && self.random.random_bool(RETRY_SHARE);
        Operation { time_us, wallet, action, unaffected, retry, has_payment_id }
    }
}

impl Iterator for Generator {
    type Item = Operation;

    fn next(&mut self) -> Option<Operation> {
        let pulse = match self.workload.name {
            WorkloadName::Bursts | WorkloadName::ManyMarkets => Some(BURSTS),
            WorkloadName::Spikes => Some(SPIKES),
            WorkloadName::RequoteBursts => Some(REQUOTE_BURSTS),
            WorkloadName::Surges => Some(SURGES),
            WorkloadName::Peaks => Some(PEAKS),
            WorkloadName::SettlementBursts => Some(SETTLEMENT_BURSTS),
            _ => None,
        };
        let pulse = pulse.filter(|pulse| pulse.contains_time(self.time_us as u64));
        let has_settlements = pulse.is_some() && self.workload.name == WorkloadName::SettlementBursts;
        let has_requotes = pulse.is_some()
            && matches!(self.workload.name, WorkloadName::RequoteBursts | WorkloadName::ManyMarkets);
        let settlement_rate = if has_settlements { LARGE_SETTLEMENT_RATE } else { 0.0 };
        let factor = pulse.map_or(1.0, |pulse| pulse.factor);
        let base_rate = self.shape.find_rate(self.time_us as u64).unwrap_or(self.workload.rate);
        let rate = base_rate as f64 * factor + settlement_rate;
        self.time_us += self.random.sample::<f64, _>(Exp1) * 1e6 / rate;
        let time_us = self.time_us as u64;
        (time_us < self.workload.duration_us).then(|| {
            if has_settlements && self.random.random_bool(settlement_rate / rate) {
                self.draw_large_settlement(time_us)
            } else if has_requotes && self.random.random_bool(1.0 - 1.0 / factor) {
                let (wallet, action) = self.markets.draw_burst_requote(&mut self.random);
                Operation::new(time_us, wallet, action)
            } else if self.workload.name == WorkloadName::Batches {
                self.draw_batch(time_us)
            } else {
                self.draw_operation(time_us)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use mesa_types::Slot;

    use super::*;
    use crate::operation::Class;

    fn generate_workload(name: WorkloadName, seed: u64) -> Vec<Operation> {
        let workload = Workload { name, rate: 50_000, duration_us: 1_000_000, seed };
        let layout = StateLayout::new_with_markets(10_000, 66_666, name.get_market_count()).unwrap();
        workload.generate_operations(layout).unwrap().collect()
    }

    fn assert_share(operations: &[Operation], expected: f64, is_counted: impl Fn(&Operation) -> bool) {
        let actual = operations.iter().filter(|operation| is_counted(operation)).count() as f64;
        let actual = actual / operations.len() as f64;
        assert!((actual - expected).abs() < 0.01, "share is {actual}, expected {expected}");
    }

    fn count_busiest_sender(operations: &[Operation]) -> usize {
        let mut counts = HashMap::new();
        for operation in operations.iter().filter(|operation| operation.get_class() == Class::Payment) {
            *counts.entry(operation.wallet).or_default() += 1;
        }
        counts.into_values().max().unwrap()
    }

    #[test]
    fn reference_has_the_stated_rate_market_share_and_skew() {
        let operations = generate_workload(WorkloadName::Reference, 1);
        assert!(operations.len().abs_diff(50_000) < 1_000);
        assert_share(&operations, 0.08, |operation| operation.get_class() == Class::Market);
        assert!(count_busiest_sender(&operations) > 4_000);
        assert!(count_busiest_sender(&generate_workload(WorkloadName::Uniform, 1)) < 30);
    }

    #[test]
    fn seed_determines_the_operations() {
        assert_eq!(
            generate_workload(WorkloadName::Reference, 1),
            generate_workload(WorkloadName::Reference, 1)
        );
        assert_ne!(
            generate_workload(WorkloadName::Reference, 1),
            generate_workload(WorkloadName::Reference, 2)
        );
    }

    #[test]
    fn stress_patterns_have_the_stated_shares() {
        let operations = generate_workload(WorkloadName::HotAccount, 1);
        assert_share(&operations, 0.5, |operation| {
            matches!(operation.action, Action::Transfer { to: WalletId(9_998), .. })
        });
        assert_share(&operations, 0.5, |operation| operation.unaffected);
        assert_share(&generate_workload(WorkloadName::OneSender, 1), 0.95, |operation| {
            operation.wallet.0 == 9_998
        });
        assert_share(&generate_workload(WorkloadName::Bursts, 1), 0.25, |operation| {
            BURSTS.contains_time(operation.time_us)
        });
        let requote_share = (0.1 + 0.45 * 0.08) / 1.1;
        assert_share(&generate_workload(WorkloadName::RequoteBursts, 1), requote_share, |operation| {
            matches!(operation.action, Action::ReplaceQuotes { .. })
        });
        let operations = generate_workload(WorkloadName::Spikes, 1);
        assert_share(&operations, 0.2 / 1.18, |operation| SPIKES.contains_time(operation.time_us));
    }

    #[test]
    fn many_markets_has_the_stated_shares_and_every_maker_quotes_in_most_markets() {
        let operations = generate_workload(WorkloadName::ManyMarkets, 1);
        assert_share(&operations, 0.6, |operation| matches!(operation.action, Action::ReplaceQuotes { .. }));
        assert_share(&operations, 0.25, |operation| BURSTS.contains_time(operation.time_us));
        let mut markets_by_maker = vec![HashSet::new(); 40];
        for operation in &operations {
            assert_eq!(operation.unaffected, operation.get_class() == Class::Payment);
            if let Action::ReplaceQuotes { market, .. } = operation.action {
                markets_by_maker[operation.wallet.to_index()].insert(market);
            }
        }
        assert!(markets_by_maker.iter().all(|markets| markets.len() > 300));
        assert_eq!(HashSet::<&_>::from_iter(markets_by_maker.iter().flatten()).len(), 1_000);
    }

    #[test]
    fn national_has_the_stated_shares() {
        let workload =
            Workload { name: WorkloadName::National, rate: 50_000, duration_us: 1_000_000, seed: 1 };
        let layout = StateLayout::new_with_markets(200_000_000, 400_000_000, 1_000).unwrap();
        let mut operations: Vec<_> = workload.generate_operations(layout).unwrap().collect();
        assert!(
            operations.iter().all(|operation| operation.build_instruction(&layout, Slot::GENESIS).is_ok())
        );
        assert_share(&operations, 0.25, |operation| operation.get_class() == Class::Market);
        operations.retain(|operation| operation.get_class() == Class::Payment);
        assert_share(&operations, 0.1, |operation| operation.wallet.0 < 1_040);
        assert_share(&operations, 0.1, |operation| operation.has_payment_id && operation.wallet.0 < 1_040);
        operations.retain(|operation| operation.wallet.0 >= 1_040);
        // The first of 200 million Zipf ranks has 5.1% of the Zipf-distributed draws.
        let busiest_share = count_busiest_sender(&operations) as f64 / operations.len() as f64;
        assert!((busiest_share - 0.2 * 0.051).abs() < 0.002, "busiest_share is {busiest_share}");
    }

    #[test]
    fn rate_steps_leave_the_light_clients_rate_constant() {
        let workload =
            Workload { name: WorkloadName::Reference, rate: 10_000, duration_us: 3_000_000, seed: 1 };
        let rate_steps = ["2:5000", "1:40000"].map(|text| text.parse().unwrap()).into();
        let (shape, layout) =
            (LoadShape { rate_steps, light_rate: 2_000 }, StateLayout::new(1_000, 2_000).unwrap());
        let operations: Vec<_> = workload.generate_shaped_operations(layout, &shape).unwrap().collect();
        assert!(operations.is_sorted_by_key(|operation| operation.time_us));
        let counts = operations.iter().counts_by(|operation| {
            (operation.time_us / 1_000_000, shape.list_light_wallets(&layout).contains(&operation.wallet.0))
        });
        for (second, expected) in (0..).zip([10_000, 40_000, 5_000]) {
            assert!(counts[&(second, false)].abs_diff(expected) < expected / 20, "{counts:?}");
            assert!(counts[&(second, true)].abs_diff(2_000) < 200, "{counts:?}");
        }
        assert!(["1", "1:0", "-1:5", "NaN:5"].iter().all(|text| text.parse::<RateStep>().is_err()));
    }

    #[test]
    fn growth_opens_each_missing_account_once() {
        let (operations, layout) =
            (generate_workload(WorkloadName::Growth, 1), StateLayout::new(10_000, 66_666).unwrap());
        assert_share(&operations, 0.12, |operation| operation.action == Action::OpenWallet);
        assert_share(&operations, 0.05, |operation| matches!(operation.action, Action::PlaceHold { .. }));
        let mut accounts = HashSet::new();
        for operation in &operations {
            if let Action::OpenAccount { owner, asset } = operation.action {
                assert!(layout.find_account(owner, asset).is_none() && accounts.insert((owner, asset)));
            }
        }
        assert!(accounts.len().abs_diff(19_000) < 500 && operations.iter().any(|operation| operation.retry));
    }
}
