//! Draws random instructions over the clients' accounts and market. Many of them fail by design.

use std::ops::Range;

use mesa_api::{AccountInfo, MarketInfo};
use mesa_types::transaction::ClientFields;
use mesa_types::{
    AccountId, Envelope, Funding, Instruction, Leg, PublicKey, Quote, Reference, Resource, SelfTrade,
    ShortList, Side, Slot, TimeInForce, TransactionBody, WalletId,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::GUARDED_WALLET_INDEX;
use super::setup::{LARGE_WALLET_STRIDE, Setup};
use crate::model::count_fee_units;

/// Holds and orders expire and scheduled cancellations run within this many slots.
pub const MAX_DUE_SLOT_COUNT: u64 = 60;
/// Every `f64` above this is even.
const MAX_EXACT_FLOAT: u64 = 1 << 53;
const ORDER_IDS: Range<u64> = MAX_EXACT_FLOAT - 2..MAX_EXACT_FLOAT + 4;
/// The `(price, quantity)` pairs around the limit of the products, for a tick size of 2 and a lot size of 3.
const EXTREME_QUOTES: [(u64, u64); 6] = [
    // The quote amount wraps to 0, to 4 and to 8.
    (1 << 32, 1 << 32),
    ((1 << 63) + 2, 2),
    (8, (1 << 61) + 1),
    // Only the base amount wraps, to 2.
    (2, u64::MAX / 3 + 1),
    // The products fit, but exceed every balance or cross no order.
    (2, u64::MAX / 3),
    (u64::MAX - 1, 1),
];
/// Indexes into a wallet's accounts.
const BASE_ACCOUNT_INDEX: usize = 1;
const QUOTE_ACCOUNT_INDEX: usize = 2;

/// The state of one wallet's generator.
pub struct InstructionGenerator<'a> {
    setup: &'a Setup,
    wallet_index: usize,
    rng: StdRng,
    transaction_count: u64,
    /// The accounts and id of the last hold that this wallet tried to place.
    last_hold: Option<(Leg, u64)>,
    /// The quotes of the last `replace_quotes`. The next one repeats some, which rules version 2 keeps.
    last_quotes: Vec<Quote>,
    /// The instructions that end a suspension or a freeze.
    reversals: Vec<Instruction>,
}

impl<'a> InstructionGenerator<'a> {
    pub fn new(setup: &'a Setup, wallet_index: usize, rng: StdRng) -> Self {
        Self {
            setup,
            wallet_index,
            rng,
            transaction_count: 0,
            last_hold: None,
            last_quotes: Vec::new(),
            reversals: Vec::new(),
        }
    }

    /// Draws a body for `envelope`. `current_slot` is the highest slot that the clients have seen, and
    /// `rules_version` is a lower bound for the block that runs it.
    pub fn draw_body(
        &mut self,
        mut envelope: Envelope,
        current_slot: Slot,
        rules_version: u8,
    ) -> TransactionBody {
        let is_version_3 = self.setup.freezing_issuer.is_some();
        let instruction = match self.rng.random_range(0..100) {
            0..15 if !self.reversals.is_empty() => self.reversals.remove(0),
            15..35 if self.wallet_index.is_multiple_of(LARGE_WALLET_STRIDE) => self.draw_large_instruction(),
            // Under version 1 this hold would outlast the run.
            35 if rules_version >= 2 => {
                let (leg, reference) = (self.draw_leg(self.wallet_index), self.build_reference());
                Instruction::PlaceHold {
                    leg,
                    expiry_slot: Slot(current_slot.0 + (1 << 28) + (1 << 20)),
                    reference,
                }
            }
            36..56 if is_version_3 => match self.draw_version_3_instruction(current_slot) {
                Instruction::FreezeAccount { asset, account, is_frozen }
                    if rules_version >= 5 && self.rng.random() =>
                {
                    self.reversals.extend(is_frozen.then_some(Instruction::FreezeWallet {
                        asset,
                        account,
                        is_frozen: false,
                    }));
                    Instruction::FreezeWallet { asset, account, is_frozen }
                }
                instruction => instruction,
            },
            _ => self.draw_instruction(envelope.nonce, current_slot),
        };
        let mut cosigners = match &instruction {
            Instruction::Settle { legs, .. } => legs.iter().map(|leg| self.find_owner(leg.from)).collect(),
            Instruction::FreezeAccount { .. }
            | Instruction::FreezeSeat { .. }
            | Instruction::FreezeWallet { .. } => self.setup.freezing_issuer.into_iter().collect(),
            Instruction::CaptureHold { to, .. }
            | Instruction::CaptureHoldWithReference { to, .. }
            | Instruction::VoidHold { to, .. } => {
                vec![self.find_owner(*to)]
            }
            _ => Vec::new(),
        };
        cosigners.retain(|wallet| *wallet != envelope.wallet && self.rng.random_ratio(29, 30));
        let (sponsor, is_sponsored) =
            (self.setup.get_idle_wallet(), is_version_3 && self.rng.random_ratio(1, 5));
        if is_sponsored {
            // A sponsor that is not listed again authorizes neither its legs nor a recovery.
            cosigners.retain(|wallet| *wallet != sponsor.id || self.rng.random_ratio(1, 3));
            cosigners.insert(0, sponsor.id);
            envelope.fee_account = sponsor.accounts[0].id;
        }
        let cosigners = ShortList::try_from_iter(cosigners).expect("a settlement has at most 4 legs");
        let mut body =
            TransactionBody { is_sponsored, ..TransactionBody::new(envelope, cosigners, instruction) };
        if rules_version >= 5 && self.rng.random() {
            body.client_fields = Some(ClientFields { salt: self.rng.random(), reserved_nonce_count: 0 });
        }
        if self.rng.random_ratio(1, 50) {
            body.writes = ShortList::default();
        }
        if self.rng.random_ratio(1, 15) {
            self.enlarge_body(&mut body);
            // With one read fewer, a body that was enlarged by reads is just below the next unit.
            if self.rng.random_ratio(1, 3) {
                body.reads = ShortList::try_from_iter(body.reads.iter().copied().skip(1))
                    .expect("the list got shorter");
            }
        }
        body.envelope.fee *= count_fee_units(&body);
        body
    }

    /// Adds the fewest cosigners or declared reads that raise the required fee of `body`.
    pub fn enlarge_body(&mut self, body: &mut TransactionBody) {
        let (unit_count, adds_cosigners) = (count_fee_units(body), self.rng.random());
        while count_fee_units(body) == unit_count {
            let wallet = body.envelope.wallet;
            if adds_cosigners {
                let cosigners = body.cosigners.iter().copied().chain([wallet]);
                body.cosigners =
                    ShortList::try_from_iter(cosigners).expect("8 cosigners are within the limit");
            } else {
                let reads = body.reads.iter().copied().chain([Resource::Wallet(wallet)]);
                body.reads = ShortList::try_from_iter(reads).expect("255 reads have over 1,024 bytes");
            }
        }
    }

    /// Builds the instructions after which the seat is not suspended and, funds permitting, has a resting order
    /// with `client_order_id`.
    pub fn build_resting_order(&self, client_order_id: u64) -> [Instruction; 3] {
        let MarketInfo { id: market, tick_size, lot_size, .. } = self.setup.market;
        let account = self.get_account(self.wallet_index, BASE_ACCOUNT_INDEX);
        let quote = Quote { client_order_id, side: Side::Sell, price: 100 * tick_size, quantity: 1 };
        let (time_in_force, self_trade) = (TimeInForce::PostOnly, SelfTrade::CancelResting);
        [
            Instruction::Deposit { market, account, amount: 2 * lot_size },
            Instruction::ScheduleCancel { market, cancel_at_slot: Slot(0) },
            Instruction::PlaceOrder { market, quote, time_in_force, self_trade, funding: Funding::Seat },
        ]
    }

    /// Draws an instruction whose amounts exceed 2^53. Only wallets that started with a large balance receive them.
    fn draw_large_instruction(&mut self) -> Instruction {
        let (market, account_index) = (self.setup.market.id, self.draw_account_index());
        let account = self.get_account(self.wallet_index, account_index);
        let amount = self.rng.random_range(MAX_EXACT_FLOAT..16 * MAX_EXACT_FLOAT);
        match self.rng.random_range(0..8) {
            0..2 => {
                let payee_index = self.draw_wallet_index() / LARGE_WALLET_STRIDE * LARGE_WALLET_STRIDE;
                let leg = Leg { from: account, to: self.get_account(payee_index, account_index), amount };
                Instruction::Transfer { leg, reference: self.build_reference() }
            }
            2..4 => Instruction::Deposit { market, account, amount },
            4 => Instruction::Withdraw { market, account, amount },
            _ => {
                // The bid is below every other price, so only a large sell reaches it.
                let (side, time_in_force) = if self.rng.random_ratio(2, 3) {
                    (Side::Buy, TimeInForce::Gtc)
                } else {
                    (Side::Sell, TimeInForce::Ioc)
                };
                let (client_order_id, price) =
                    (self.rng.random_range(ORDER_IDS), self.setup.market.tick_size);
                let quote = Quote { client_order_id, side, price, quantity: MAX_EXACT_FLOAT + amount / 32 };
                let self_trade = SelfTrade::CancelTaking;
                Instruction::PlaceOrder { market, quote, time_in_force, self_trade, funding: Funding::Seat }
            }
        }
    }

    /// Builds a transfer whose reference makes its id differ from that of every other transaction.
    pub fn draw_unique_transfer(&mut self, envelope: Envelope) -> TransactionBody {
        let (leg, reference) = (self.draw_leg(self.wallet_index), self.build_reference());
        TransactionBody::new(envelope, ShortList::default(), Instruction::Transfer { leg, reference })
    }

    fn draw_instruction(&mut self, nonce: u64, current_slot: Slot) -> Instruction {
        let market = self.setup.market.id;
        let account_index = self.draw_account_index();
        let account = self.get_account(self.wallet_index, account_index);
        let amount = self.rng.random_range(0..1_500);
        let future_slot = Slot(current_slot.0 + self.rng.random_range(0..MAX_DUE_SLOT_COUNT));
        match (self.rng.random_range(0..100), self.last_hold) {
            (0..1, _) => Instruction::SetTradeKey { key: PublicKey::ZERO },
            (1..3, _) => Instruction::SetTradeKey { key: self.setup.signer.trade_key.get_public_key() },
            (3..22, _) => Instruction::Transfer {
                leg: self.draw_leg(self.wallet_index),
                reference: self.build_reference(),
            },
            (22..35, _) => {
                let legs = (0..self.rng.random_range(2..=4)).map(|_| {
                    let payer_index = self.draw_wallet_index();
                    self.draw_leg(payer_index)
                });
                let legs = ShortList::try_from_iter(legs).expect("4 legs are within the limit");
                Instruction::Settle { legs, reference: self.build_reference() }
            }
            (35..44, _) => Instruction::Deposit { market, account, amount },
            (44..49, _) => Instruction::Withdraw { market, account, amount: amount * 2 },
            (49..70, _) => self.draw_order(),
            (70..74, _) => {
                Instruction::CancelOrder { market, client_order_id: self.rng.random_range(ORDER_IDS) }
            }
            (74..85, _) => {
                let mut quotes = std::mem::take(&mut self.last_quotes);
                quotes.retain(|_| self.rng.random_ratio(2, 3));
                quotes.truncate(2);
                quotes.extend((0..self.rng.random_range(0..3)).map(|_| self.draw_quote()));
                self.last_quotes.clone_from(&quotes);
                let quotes = ShortList::try_from_iter(quotes).expect("4 quotes are within the limit");
                Instruction::ReplaceQuotes { market, quotes }
            }
            (85..87, _) => {
                self.reversals.push(Instruction::ScheduleCancel { market, cancel_at_slot: Slot(0) });
                let cancel_at_slot = if self.rng.random() { future_slot } else { current_slot };
                Instruction::ScheduleCancel { market, cancel_at_slot }
            }
            (87..95, Some((Leg { from, to, amount }, hold_id))) => {
                self.last_hold = None;
                let amount = self.rng.random_range(0..=amount);
                if self.rng.random() {
                    Instruction::CaptureHold { from, to, hold_id, amount }
                } else {
                    Instruction::VoidHold { from, to, hold_id }
                }
            }
            _ => {
                let leg = self.draw_leg(self.wallet_index);
                self.last_hold = Some((leg, nonce));
                Instruction::PlaceHold { leg, expiry_slot: future_slot, reference: self.build_reference() }
            }
        }
    }

    fn draw_version_3_instruction(&mut self, current_slot: Slot) -> Instruction {
        let (market, owner) = (self.setup.market.id, &self.setup.wallets[self.wallet_index]);
        match (self.rng.random_range(0..20), self.last_hold, self.draw_order()) {
            (0..3, ..) => {
                let AccountInfo { id: account, wallet, asset, .. } =
                    owner.accounts[self.draw_account_index()];
                let is_seat = self.rng.random();
                let build_instruction = |is_frozen| match is_seat {
                    true => Instruction::FreezeSeat { asset, market, wallet, is_frozen },
                    false => Instruction::FreezeAccount { asset, account, is_frozen },
                };
                // A reversal may never apply, so most of these unfreeze.
                let is_frozen = self.rng.random_ratio(1, 3);
                self.reversals.extend(is_frozen.then(|| build_instruction(false)));
                build_instruction(is_frozen)
            }
            (3, ..) => Instruction::RecoverWallet {
                wallet: self.setup.wallets[GUARDED_WALLET_INDEX].id,
                key: owner.key,
            },
            (4..6, Some((Leg { from, to, amount }, hold_id)), _) => Instruction::CaptureHoldWithReference {
                from,
                to,
                hold_id,
                amount,
                reference: self.build_reference(),
            },
            (6..10, _, Instruction::PlaceOrder { quote, self_trade, funding, .. }) => {
                Instruction::PlaceOrder {
                    market,
                    quote,
                    time_in_force: TimeInForce::Fok,
                    self_trade,
                    funding,
                }
            }
            (10..20, _, Instruction::PlaceOrder { quote, time_in_force, self_trade, .. })
                if time_in_force != TimeInForce::Ioc =>
            {
                let expiry_slot = Slot(current_slot.0 + self.rng.random_range(0..MAX_DUE_SLOT_COUNT));
                Instruction::PlaceExpiringOrder { market, quote, time_in_force, self_trade, expiry_slot }
            }
            _ => {
                let (client_order_id, quantity) =
                    (self.rng.random_range(ORDER_IDS), self.rng.random_range(0..10));
                Instruction::ReduceOrder { market, client_order_id, quantity }
            }
        }
    }

    fn draw_order(&mut self) -> Instruction {
        let accounts = Funding::Accounts {
            base_account: self.get_account(self.wallet_index, BASE_ACCOUNT_INDEX),
            quote_account: self.get_account(self.wallet_index, QUOTE_ACCOUNT_INDEX),
        };
        let kinds = [
            (TimeInForce::Gtc, Funding::Seat),
            (TimeInForce::Gtc, Funding::Seat),
            (TimeInForce::PostOnly, Funding::Seat),
            (TimeInForce::Ioc, Funding::Seat),
            (TimeInForce::Ioc, accounts),
        ];
        let &(time_in_force, funding) = kinds.choose(&mut self.rng).expect("the array is not empty");
        let self_trade = if self.rng.random() { SelfTrade::CancelResting } else { SelfTrade::CancelTaking };
        let (market, quote) = (self.setup.market.id, self.draw_quote());
        Instruction::PlaceOrder { market, quote, time_in_force, self_trade, funding }
    }

    fn draw_quote(&mut self) -> Quote {
        let (side, ticks) = if self.rng.random() { (Side::Buy, 2..7) } else { (Side::Sell, 4..9) };
        let tick_offset = u64::from(self.rng.random_ratio(1, 40));
        let client_order_id = self.rng.random_range(ORDER_IDS);
        if self.rng.random_ratio(1, 12) {
            let &(price, quantity) = EXTREME_QUOTES.choose(&mut self.rng).expect("the array is not empty");
            return Quote { client_order_id, side, price, quantity };
        }
        Quote {
            client_order_id,
            side,
            price: self.rng.random_range(ticks) * self.setup.market.tick_size + tick_offset,
            quantity: self.rng.random_range(0..30),
        }
    }

    fn draw_leg(&mut self, payer_index: usize) -> Leg {
        let (account_index, payee_index) = (self.draw_account_index(), self.draw_wallet_index());
        let payee_account_index = if self.rng.random_ratio(1, 50) { 0 } else { account_index };
        Leg {
            from: self.get_account(payer_index, account_index),
            to: self.get_account(payee_index, payee_account_index),
            amount: self.rng.random_range(0..3_000),
        }
    }

    fn draw_wallet_index(&mut self) -> usize {
        self.rng.random_range(0..self.setup.wallets.len())
    }

    fn draw_account_index(&mut self) -> usize {
        self.rng.random_range(BASE_ACCOUNT_INDEX..=QUOTE_ACCOUNT_INDEX)
    }

    fn get_account(&self, wallet_index: usize, account_index: usize) -> AccountId {
        self.setup.wallets[wallet_index].accounts[account_index].id
    }

    fn find_owner(&self, account: AccountId) -> WalletId {
        let mut accounts = self.setup.wallets.iter().flat_map(|wallet| &wallet.accounts);
        accounts
            .find(|info| info.id == account)
            .expect("the generator draws only the clients' accounts")
            .wallet
    }

    fn build_reference(&mut self) -> Reference {
        self.transaction_count += 1;
        let text = format!("check-{}-{}", self.setup.wallets[self.wallet_index].id, self.transaction_count);
        ShortList::try_from_iter(text.bytes()).expect("the text has fewer than 35 bytes")
    }
}
