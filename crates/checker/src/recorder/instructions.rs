//! Draws random instructions over the clients' accounts and market. Many of them fail by design.

use mesa_types::{
    AccountId, Envelope, Funding, Instruction, Leg, PublicKey, Quote, Reference, SelfTrade, ShortList, Side,
    Slot, TimeInForce, TransactionBody, WalletId,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::setup::Setup;

/// Holds expire and scheduled cancellations run within this many slots.
pub const MAX_DUE_SLOT_COUNT: u64 = 60;
const ORDER_ID_COUNT: u64 = 6;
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
}

impl<'a> InstructionGenerator<'a> {
    pub fn new(setup: &'a Setup, wallet_index: usize, rng: StdRng) -> Self {
        Self { setup, wallet_index, rng, transaction_count: 0, last_hold: None }
    }

    /// Draws a body for `envelope`. `current_slot` is the highest slot that the clients have seen.
    pub fn draw_body(&mut self, envelope: Envelope, current_slot: Slot) -> TransactionBody {
        let instruction = self.draw_instruction(envelope.nonce, current_slot);
        let mut cosigners = match &instruction {
            Instruction::Settle { legs, .. } => legs.iter().map(|leg| self.find_owner(leg.from)).collect(),
            Instruction::CaptureHold { to, .. } | Instruction::VoidHold { to, .. } => {
                vec![self.find_owner(*to)]
            }
            _ => Vec::new(),
        };
        cosigners.retain(|wallet| *wallet != envelope.wallet && self.rng.random_ratio(29, 30));
        let cosigners = ShortList::try_from_iter(cosigners).expect("a settlement has at most 4 legs");
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        if self.rng.random_ratio(1, 50) {
            body.writes = ShortList::default();
        }
        body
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
            (3..30, _) => Instruction::Transfer {
                leg: self.draw_leg(self.wallet_index),
                reference: self.build_reference(),
            },
            (30..45, _) => {
                let legs = (0..self.rng.random_range(2..=4)).map(|_| {
                    let payer_index = self.draw_wallet_index();
                    self.draw_leg(payer_index)
                });
                let legs = ShortList::try_from_iter(legs).expect("4 legs are within the limit");
                Instruction::Settle { legs, reference: self.build_reference() }
            }
            (45..52, _) => Instruction::Deposit { market, account, amount },
            (52..58, _) => Instruction::Withdraw { market, account, amount: amount * 2 },
            (58..78, _) => self.draw_order(),
            (78..82, _) => {
                Instruction::CancelOrder { market, client_order_id: self.rng.random_range(0..ORDER_ID_COUNT) }
            }
            (82..86, _) => {
                let quotes = (0..self.rng.random_range(0..4)).map(|_| self.draw_quote());
                let quotes = ShortList::try_from_iter(quotes).expect("3 quotes are within the limit");
                Instruction::ReplaceQuotes { market, quotes }
            }
            (86..87, _) => Instruction::ScheduleCancel { market, cancel_at_slot: future_slot },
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
        Quote {
            client_order_id: self.rng.random_range(0..ORDER_ID_COUNT),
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
