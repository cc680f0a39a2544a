//! The built-in workloads. A workload and a layout determine every operation, so each load machine
//! generates the same sequence and keeps its own wallets.

mod markets;
mod wallets;

use anyhow::ensure;
use mesa_testnet::StateLayout;
use mesa_types::{AssetId, WalletId};
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use self::markets::MarketModel;
use self::wallets::WalletSampler;
use crate::operation::{Action, Operation, SettlementLeg};

const MARKET_SHARE: f64 = 0.08;
const SETTLEMENT_SHARE_OF_PAYMENTS: f64 = 0.02;
const HOT_ACCOUNT_SHARE: f64 = 0.5;
const ONE_SENDER_SHARE: f64 = 0.95;
const MAX_AMOUNT: u64 = 2_000;
const BURST_PERIOD_US: u64 = 1_000_000;
const BURST_RANGE_US: std::ops::Range<u64> = 500_000..600_000;
const BURST_FACTOR: f64 = 3.0;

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
    /// Generates the operations in order of `time_us`. `layout` must come from [`StateLayout::new`].
    pub fn generate_operations(self, layout: StateLayout) -> anyhow::Result<impl Iterator<Item = Operation>> {
        ensure!(self.rate > 0, "rate is 0, expected at least 1");
        ensure!(layout.wallet_count >= 8, "wallet_count is {}, expected at least 8", layout.wallet_count);
        let mut random = Random::seed_from_u64(self.seed);
        // The last two wallets are reserved: one owns the hot account and is the single sender, and the very last
        // funds other clients that run beside the benchmark.
        let wallets = layout.market_maker_count..layout.wallet_count - 2;
        let is_uniform = self.name == WorkloadName::Uniform;
        Ok(Generator {
            workload: self,
            layout,
            payers: WalletSampler::new(wallets.clone(), is_uniform, &mut random),
            payees: WalletSampler::new(wallets, is_uniform, &mut random),
            markets: MarketModel::new(layout, &mut random),
            random,
            time_us: 0.0,
        })
    }
}

struct Generator {
    workload: Workload,
    layout: StateLayout,
    payers: WalletSampler,
    payees: WalletSampler,
    markets: MarketModel,
    random: Random,
    time_us: f64,
}

impl Generator {
    fn draw_transfer(&mut self, to: WalletId) -> Action {
        Action::Transfer { to, asset: AssetId::FEE, amount: self.random.random_range(1..=MAX_AMOUNT) }
    }

    /// Draws a cycle of payments among 2 to 4 wallets, all of which sign.
    fn draw_settlement(&mut self, sender: WalletId) -> Action {
        let mut parties = vec![sender];
        for _ in 0..self.random.random_range(1..=3) {
            parties.push(self.payees.draw_wallet(&mut self.random));
        }
        let legs = (0..parties.len()).map(|index| SettlementLeg {
            from: parties[index],
            to: parties[(index + 1) % parties.len()],
            asset: AssetId::FEE,
            amount: self.random.random_range(1..=MAX_AMOUNT),
        });
        Action::Settle { legs: legs.collect() }
    }

    fn draw_payment(&mut self, payer: WalletId) -> Action {
        if self.random.random_bool(SETTLEMENT_SHARE_OF_PAYMENTS) {
            return self.draw_settlement(payer);
        }
        let payee = self.payees.draw_wallet(&mut self.random);
        self.draw_transfer(payee)
    }

    fn draw_operation(&mut self, time_us: u64) -> Operation {
        use WorkloadName::{DeepBook, HotAccount, OneSender};
        let name = self.workload.name;
        let reserved_wallet = WalletId(self.layout.wallet_count - 2);
        let payer = self.payers.draw_wallet(&mut self.random);
        let ((wallet, action), unaffected) =
            if name == HotAccount && self.random.random_bool(HOT_ACCOUNT_SHARE) {
                ((payer, self.draw_transfer(reserved_wallet)), false)
            } else if name == OneSender && self.random.random_bool(ONE_SENDER_SHARE) {
                let payee = self.payees.draw_wallet(&mut self.random);
                ((reserved_wallet, self.draw_transfer(payee)), false)
            } else if !self.random.random_bool(MARKET_SHARE) {
                ((payer, self.draw_payment(payer)), matches!(name, HotAccount | OneSender | DeepBook))
            } else if name == DeepBook {
                (self.markets.draw_deep_book_action(&mut self.random), false)
            } else {
                (self.markets.draw_action(payer, &mut self.random), matches!(name, HotAccount | OneSender))
            };
        Operation { time_us, wallet, action, unaffected }
    }
}

impl Iterator for Generator {
    type Item = Operation;

    fn next(&mut self) -> Option<Operation> {
        let is_burst = self.workload.name == WorkloadName::Bursts
            && BURST_RANGE_US.contains(&(self.time_us as u64 % BURST_PERIOD_US));
        let rate = self.workload.rate as f64 * if is_burst { BURST_FACTOR } else { 1.0 };
        self.time_us += self.random.sample::<f64, _>(Exp1) * 1e6 / rate;
        let time_us = self.time_us as u64;
        (time_us < self.workload.duration_us).then(|| self.draw_operation(time_us))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::operation::Class;

    fn generate_workload(name: WorkloadName, seed: u64) -> Vec<Operation> {
        let workload = Workload { name, rate: 50_000, duration_us: 1_000_000, seed };
        workload.generate_operations(StateLayout::new(10_000, 66_666).unwrap()).unwrap().collect()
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
        assert_share(&operations, MARKET_SHARE, |operation| operation.get_class() == Class::Market);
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
            BURST_RANGE_US.contains(&operation.time_us)
        });
    }
}
