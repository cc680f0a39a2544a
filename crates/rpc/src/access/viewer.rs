//! Decides which wallets, accounts and records the keys of a connection may see, and removes the rest from an answer.

use mesa_api::methods::GetHold;
use mesa_api::{
    AccountInfo, BalanceEvent, EventInfo, PaymentInfo, Response, StateProofInfo, Trade, TransactionRecord,
    WalletInfo, list_event_accounts,
};
use mesa_storage::StateView;
use mesa_types::{AccountId, FIRST_TRADE_NONCE, Instruction, Transaction, TransactionId, WalletId};

use super::masked_proof::mask_state_proof;
use super::{Credentials, build_forbidden_error};
use crate::backend::{Backend, RpcResult};
use crate::state::StateRead;

pub(super) const OWNERS: &str = "its owner, a guardian or a participant";

/// A client that is no participant. Its rights follow the confirmed state, so a replaced key loses them at once.
pub(crate) struct Viewer<'a> {
    credentials: &'a Credentials,
    state: StateView<'a>,
    pub(super) backend: &'a Backend,
}

pub(super) fn require_access(
    is_allowed: bool,
    subject: impl std::fmt::Display,
    holders: &str,
) -> RpcResult<()> {
    if is_allowed { Ok(()) } else { Err(build_forbidden_error(subject, holders)) }
}

impl<'a> Viewer<'a> {
    pub(super) fn new(credentials: &'a Credentials, state: StateView<'a>, backend: &'a Backend) -> Self {
        Self { credentials, state, backend }
    }

    /// A trade key does not count, because a guardian may give that to a trading firm.
    pub(super) fn has_main_key(&self, id: WalletId) -> bool {
        self.state.get_wallet(id).is_some_and(|wallet| self.credentials.keys.contains_key(&wallet.key))
    }

    pub(super) fn can_see_wallet(&self, id: WalletId) -> bool {
        self.state.get_wallet(id).is_some_and(|wallet| {
            [wallet.key, wallet.trade_key].iter().any(|key| self.credentials.keys.contains_key(key))
                || self.state.get_policy(&wallet).is_some_and(|policy| {
                    policy.get_guardians().iter().any(|guardian| self.has_main_key(*guardian))
                })
        })
    }

    /// It is false for an account that does not exist, which anyone may open later.
    pub(super) fn can_see_account(&self, id: AccountId) -> bool {
        self.state.get_account(id).is_some_and(|account| self.can_see_wallet(account.wallet))
    }

    pub(super) fn check_wallet(&self, id: WalletId) -> RpcResult<()> {
        require_access(self.can_see_wallet(id), format_args!("wallet {id}"), OWNERS)
    }

    pub(super) fn check_account(&self, id: AccountId) -> RpcResult<()> {
        require_access(self.can_see_account(id), format_args!("account {id}"), OWNERS)
    }

    /// Fails unless the client may see the payer or the recipient of the hold that `ending` has closed.
    pub(crate) fn check_hold_ending(
        &self,
        payer: AccountId,
        id: u64,
        ending: &TransactionRecord,
    ) -> RpcResult<()> {
        let is_recipient = ending.receipt.events.iter().any(|event| {
            matches!(*event, EventInfo::HoldClosed { from, to, hold_id, .. }
                if (from, hold_id) == (payer, id) && self.can_see_account(to))
        });
        if is_recipient { Ok(()) } else { self.check_account(payer) }
    }

    /// Whether the client may see the recipient of a live hold that `payer` has placed with `nonce`.
    pub(super) fn receives_hold(&self, payer: WalletId, nonce: u64) -> bool {
        self.state.list_accounts(payer).into_iter().any(|(from, _)| {
            let state = GetHold { from, hold_id: nonce }.read_view(self.backend, &self.state);
            state.is_ok_and(|state| state.hold.is_some_and(|hold| self.can_see_account(hold.to)))
        })
    }

    pub(crate) fn restrict_state_proof(
        &self,
        account: AccountId,
        response: &mut Response<StateProofInfo>,
    ) -> RpcResult<()> {
        let owner = self.state.get_account(account).map(|account| account.wallet);
        mask_state_proof(self.backend, owner.filter(|wallet| self.can_see_wallet(*wallet)), response)
    }

    /// Leaves of another wallet what a payer or a sponsor needs: its keys, its account ids and whether it requires acceptance.
    pub(super) fn restrict_wallet(&self, wallet: &mut WalletInfo) {
        if !self.can_see_wallet(wallet.id) {
            let WalletInfo { id, key, trade_key, requires_acceptance, .. } = *wallet;
            let mut accounts = std::mem::take(&mut wallet.accounts);
            accounts.iter_mut().for_each(|account| self.restrict_account(account));
            *wallet = WalletInfo {
                id,
                key,
                trade_key,
                is_trade_key_granted: false,
                nonce: 0,
                trade_nonce: FIRST_TRADE_NONCE,
                accounts,
                policy: None,
                requires_acceptance,
                is_registrar: false,
                is_hidden: true,
            };
        }
    }

    /// Removes what `payments` show of the log of another `wallet`.
    pub(crate) fn restrict_payments(&self, wallet: WalletId, payments: &mut [PaymentInfo]) {
        if !self.can_see_wallet(wallet) {
            for payment in payments {
                (payment.record, payment.position, payment.retry_position) = (None, None, None);
            }
        }
    }

    pub(super) fn restrict_account(&self, account: &mut AccountInfo) {
        if !self.can_see_wallet(account.wallet) {
            let AccountInfo { id, wallet, asset, is_frozen, .. } = *account;
            *account = AccountInfo { id, wallet, asset, balance: 0, held: 0, is_frozen, is_hidden: true };
        }
    }

    /// Fails unless the client may see each of the sorted `accounts` that `record` concerns. The events of another
    /// one would be hidden, although the client can be a party through a second wallet.
    pub(super) fn check_event_accounts(
        &self,
        record: &TransactionRecord,
        accounts: &[AccountId],
    ) -> RpcResult<()> {
        let event_accounts = record.receipt.events.iter().flat_map(list_event_accounts);
        event_accounts
            .filter(|id| accounts.binary_search(id).is_ok())
            .try_for_each(|id| self.check_account(id))
    }

    fn is_own_event(&self, event: &EventInfo) -> bool {
        use EventInfo::*;
        match *event {
            WalletOpened { wallet }
            | SeatFrozen { wallet, .. }
            | WalletRecovered { wallet }
            | RegistrarSet { wallet, .. } => self.can_see_wallet(wallet),
            OrderPlaced(order)
            | OrderCancelled(order)
            | OrderExpired(order)
            | OrderReduced { order, .. }
            | Fill { maker: order, .. } => self.can_see_wallet(order.wallet),
            _ => list_event_accounts(event).any(|account| self.can_see_account(account)),
        }
    }

    /// Whether the client may see a signer of `record`, or a wallet that one of its events concerns.
    pub(super) fn is_party(&self, record: &TransactionRecord) -> bool {
        record.wallet.is_some_and(|wallet| self.can_see_wallet(wallet))
            || record.receipt.events.iter().any(|event| self.is_own_event(event))
            || Transaction::decode(&record.transaction.0).is_ok_and(|transaction| {
                transaction.body.cosigners.iter().any(|wallet| self.can_see_wallet(*wallet))
            })
    }

    /// Hides the other parties' balances and the sender's payment log. A block receipt has unrelated events, so it keeps only the client's.
    pub(super) fn hide_balances(&self, record: &mut TransactionRecord) {
        if record.wallet.is_none() {
            record.receipt.events.retain(|event| self.is_own_event(event));
        }
        let is_log_event = |event: &EventInfo| {
            matches!(event, EventInfo::PaymentRecorded { .. } | EventInfo::PaymentRepeated { .. })
        };
        if record.receipt.events.iter().any(is_log_event)
            && !record.wallet.is_some_and(|wallet| self.can_see_wallet(wallet))
        {
            record.receipt.events.retain(|event| !is_log_event(event));
            record.is_log_hidden = true;
        }
        for event in &mut record.receipt.events {
            if let EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change) = event
                && !self.can_see_account(change.account)
            {
                *change = BalanceEvent { balance: 0, is_hidden: true, ..*change };
            }
        }
    }

    /// The payees of a batch must not see each other, so one that is no signer gets only its own part, without the bytes.
    fn hide_other_payments(&self, record: &mut TransactionRecord) {
        let Ok(Transaction { body, .. }) = Transaction::decode(&record.transaction.0) else { return };
        if !matches!(body.instruction, Instruction::TransferBatch { .. } | Instruction::AtomicBatch(_))
            || body.cosigners.iter().chain([&body.envelope.wallet]).any(|wallet| self.can_see_wallet(*wallet))
        {
            return;
        }
        let mut groups = body.instruction.split_events(&record.receipt.events);
        let (mut events, mut references) =
            (groups.next().map_or(Vec::new(), |fee| fee.events.to_vec()), Vec::new());
        let payments = body.instruction.get_payments();
        let payment_ids = Vec::from_iter(body.get_identity().iter_ids());
        for (position, group) in groups.enumerate() {
            // A payment whose id has failed its check has no record. It did not run, and may have applied earlier.
            if let [failure @ EventInfo::PaymentFailed { index, .. }, ref log_events @ ..] = *group.events
                && (payment_ids.is_empty() || matches!(log_events, [EventInfo::PaymentRecorded { .. }]))
            {
                // Clients recognize such a record by its first event, which must be a hidden fee or debit.
                let is_shown = !events.is_empty() && self.can_see_account(payments[usize::from(index)].to);
                events.extend(is_shown.then_some(failure));
            }
            if !group.events.iter().any(|event| self.is_own_event(event)) {
                continue;
            }
            events.extend(group.events);
            let reference = String::from_utf8_lossy(group.reference).into_owned();
            let credits = group.events.iter().filter(|event| matches!(event, EventInfo::Credit(_)));
            record.credit_references.extend(credits.clone().map(|_| reference.clone()));
            let payment_id = payment_ids.get(if payments.is_empty() { 0 } else { position });
            record.credit_payment_ids.extend(credits.filter_map(|_| payment_id));
            references.push(reference);
        }
        if !references.contains(&record.reference) {
            // `findTransactions` may have set another payee's reference.
            references.dedup();
            record.reference = references.pop().filter(|_| references.is_empty()).unwrap_or_default();
        }
        (record.receipt.events, record.transaction.0) = (events, Default::default());
    }

    /// Hides other wallets' balances and payments, and fails unless the client is a party.
    pub(super) fn restrict_record(&self, record: &mut TransactionRecord) -> RpcResult<()> {
        require_access(
            self.is_party(record),
            "the transaction",
            "one of its parties, a guardian or a participant",
        )?;
        self.hide_other_payments(record);
        self.hide_balances(record);
        Ok(())
    }

    /// Leaves only the price, the quantity and the side of other wallets' trade.
    pub(super) fn restrict_trade(&self, trade: &mut Trade) {
        if !self.can_see_wallet(trade.maker_wallet) && !self.can_see_wallet(trade.taker_wallet) {
            (trade.maker_wallet, trade.taker_wallet) = (Trade::HIDDEN_WALLET, Trade::HIDDEN_WALLET);
            (trade.maker_order_id, trade.taker_order_id, trade.maker_remaining) = (0, 0, 0);
            trade.transaction_id = TransactionId([0; 32]);
        }
    }
}
