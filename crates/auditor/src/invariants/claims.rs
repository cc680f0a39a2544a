//! What the entries that ran were signed for, extracted in one pass.
//!
//! A large block's entries and records exceed the L2 cache, so the checks work on these compact lists instead of
//! following indexes back into them.

use super::{Violation, ensure_invariant};
use crate::block::CheckedBlock;
use crate::radix_sort::sort_by_index;
use crate::receipts::Code;
use crate::records::BUY;
use crate::state::State;
use crate::transaction::{Instruction, NewOrder, Transaction};

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Cosigner,
    /// The sender of an instruction that needs the wallet's `key`.
    Owner,
    /// The sender of an instruction that the wallet's `trade_key` may sign, at the minimum fee.
    Trader,
    /// The sender of an applied `rotate_key` or `set_trade_key`.
    KeySetter,
}

pub struct Signature {
    pub key: [u8; 32],
    pub nonce: u64,
    pub wallet: u32,
    pub entry_index: u16,
    pub role: Role,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Lowers the balance and the available amount, and is void unless `signer` owns the account.
    Fee,
    /// Lowers the balance and the available amount.
    Debit,
    /// Lowers the available amount.
    Hold,
    /// Lowers the balance by held funds. The payee signs it, so `signer` is not checked against the owner.
    Capture,
}

/// A signed permission to lower an account's balance, its available amount, or both.
#[derive(Clone, Copy)]
pub struct Allowance {
    pub account: u32,
    /// The signer that claims to own the account.
    pub signer: u32,
    pub amount: u64,
    pub entry_index: u16,
    pub purpose: Purpose,
}

#[derive(Default)]
pub struct Claims<'a> {
    /// In entry order. An entry's cosigners precede its sender, because their keys precede its effects.
    pub signatures: Vec<Signature>,
    /// By ascending account.
    pub allowances: Vec<Allowance>,
    /// The keys of the applied `open_wallet` instructions.
    pub opening_keys: Vec<[u8; 32]>,
    /// The entry index and the transaction of each applied `mint` and `burn`.
    pub issuances: Vec<(u16, &'a Transaction)>,
    /// The ascending (market, wallet) of the applied instructions that spend from a seat.
    pub seat_spenders: Vec<(u32, u32)>,
}

impl<'a> Claims<'a> {
    pub fn collect_claims(state: &State, block: &'a CheckedBlock, codes: &[Code]) -> Result<Self, Violation> {
        let mut claims = Self {
            signatures: Vec::with_capacity(block.entries.len()),
            allowances: Vec::with_capacity(2 * block.entries.len()),
            ..Self::default()
        };
        for (entry_index, (entry, code)) in (0..=u16::MAX).zip(block.entries.iter().zip(codes)) {
            if code.is_rejection() {
                continue;
            }
            let Some(transaction) = entry.transaction.as_ref().filter(|_| entry.has_valid_signatures) else {
                let detail = format!("entry {entry_index} ran without valid signatures");
                return Err(Violation { invariant: 5, detail });
            };
            let is_applied = *code == Code::Applied;
            claims.add_signatures(entry_index, transaction, is_applied, state.global.min_fee);
            claims.allowances.push(Allowance {
                account: transaction.fee_account,
                signer: transaction.sender.wallet,
                amount: transaction.fee,
                entry_index,
                purpose: Purpose::Fee,
            });
            if is_applied {
                claims.add_instruction(state, entry_index, transaction)?;
            }
        }
        sort_by_index(&mut claims.allowances, |allowance| allowance.account);
        claims.seat_spenders.sort_unstable();
        claims.seat_spenders.dedup();
        Ok(claims)
    }

    fn add_signatures(
        &mut self,
        entry_index: u16,
        transaction: &Transaction,
        is_applied: bool,
        min_fee: u64,
    ) {
        use Instruction::*;
        let sender_role = match transaction.instruction {
            Noop
            | PlaceOrder(NewOrder { funding_accounts: None, .. })
            | CancelOrder { .. }
            | ReplaceQuotes { .. }
            | ScheduleCancel { .. }
                if transaction.fee == min_fee =>
            {
                Role::Trader
            }
            RotateKey { .. } | SetTradeKey { .. } if is_applied => Role::KeySetter,
            _ => Role::Owner,
        };
        let cosigners = transaction.cosigners.iter().map(|cosigner| (cosigner, Role::Cosigner));
        cosigners.chain([(&transaction.sender, sender_role)]).for_each(|(signer, role)| {
            let (key, wallet, nonce) = (signer.key, signer.wallet, transaction.nonce);
            self.signatures.push(Signature { key, nonce, wallet, entry_index, role });
        });
    }

    fn add_instruction(
        &mut self,
        state: &State,
        entry_index: u16,
        transaction: &'a Transaction,
    ) -> Result<(), Violation> {
        use Instruction::*;
        let sender = transaction.sender.wallet;
        let find_signing_owner = |account: u32| {
            let owner = state.accounts.find_record(account).map(|account| account.wallet);
            owner.filter(|owner| transaction.has_signer(*owner))
        };
        let mut add_allowance = |account, amount, purpose| {
            let cosigner = if transaction.cosigners.is_empty() { None } else { find_signing_owner(account) };
            let signer = cosigner.unwrap_or(sender);
            self.allowances.push(Allowance { account, signer, amount, entry_index, purpose });
        };
        match transaction.instruction {
            Transfer(leg) => add_allowance(leg.from, leg.amount, Purpose::Debit),
            Settle(ref legs) => {
                legs.iter().for_each(|leg| add_allowance(leg.from, leg.amount, Purpose::Debit))
            }
            Mint { .. } => self.issuances.push((entry_index, transaction)),
            Burn { account, amount, .. } => {
                add_allowance(account, amount, Purpose::Debit);
                self.issuances.push((entry_index, transaction));
            }
            Deposit { account, amount, .. } => add_allowance(account, amount, Purpose::Debit),
            PlaceHold { leg, .. } => add_allowance(leg.from, leg.amount, Purpose::Hold),
            CaptureHold { hold, amount } => {
                ensure_invariant!(
                    5,
                    find_signing_owner(hold.to).is_some(),
                    "entry {entry_index} used account {} without its owner's signature",
                    hold.to
                );
                add_allowance(hold.from, amount, Purpose::Capture);
            }
            PlaceOrder(NewOrder {
                market,
                quote,
                funding_accounts: Some([base_account, quote_account]),
                ..
            }) => {
                let lot_size = state.markets.find_record(market).map_or(0, |market| market.lot_size);
                let (account, unit_amount) =
                    if quote.side == BUY { (quote_account, quote.price) } else { (base_account, lot_size) };
                add_allowance(account, quote.quantity.saturating_mul(unit_amount), Purpose::Debit);
            }
            Withdraw { market, .. }
            | ReplaceQuotes { market, .. }
            | PlaceOrder(NewOrder { market, funding_accounts: None, .. }) => {
                self.seat_spenders.push((market, sender))
            }
            OpenWallet { key } => self.opening_keys.push(key),
            _ => {}
        }
        Ok(())
    }
}
