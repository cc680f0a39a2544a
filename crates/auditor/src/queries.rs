//! Reads of the auditor's state after the head block, against which served answers are checked.
//!
//! Every wallet and account is verified before it is returned. The `read_` functions return a [`GroupMismatch`], and the
//! others panic on one.

use std::borrow::Cow;

use crate::auditor::Auditor;
use crate::groups::{GroupMismatch, GroupVerifier, GroupedRecord};
use crate::payment_index::PaymentKey;
use crate::records::{
    Account, Global, Hold, Limits, NONE, PaymentLog, PaymentPage, PaymentRecord, Policy, ShortHash,
    TemporarySequence, TradeSequence, Wallet,
};
use crate::state::{RecordChange, StateChanges, Table};
use crate::validators::Governance;

fn unwrap_verified<T>(result: Result<T, GroupMismatch>) -> T {
    result.unwrap_or_else(|mismatch| panic!("{mismatch}"))
}

fn iter_records<T: GroupedRecord>(verifier: &GroupVerifier<T>) -> impl ExactSizeIterator<Item = T> {
    let mut records = verifier.iter_pieces().flat_map(unwrap_verified);
    (0..verifier.get_length()).map(move |_| records.next().expect("the pieces cover the table"))
}

impl Auditor {
    /// Fails if a block has had a mismatch, which leaves the state incomplete.
    pub(crate) fn check_state(&self) -> Result<(), GroupMismatch> {
        self.state.find_mismatch().map_or(Ok(()), Err)
    }

    /// Fills `bytes` with whole records of `table` from `first_index`, and with zeros beyond the table's length.
    pub fn read_records(
        &self,
        table: Table,
        first_index: u32,
        bytes: &mut [u8],
    ) -> Result<(), GroupMismatch> {
        self.check_state()?;
        self.state.view_table(table).read_records(first_index as usize, bytes)
    }

    /// Returns the record of `wallet`, or `None` if it does not exist.
    pub fn read_wallet(&self, wallet: u32) -> Result<Option<Wallet>, GroupMismatch> {
        self.check_state()?;
        self.state.wallets.get_verifier().read_record(wallet)
    }

    /// Returns the record of `account`, or `None` if it does not exist.
    pub fn read_account(&self, account: u32) -> Result<Option<Account>, GroupMismatch> {
        self.check_state()?;
        self.state.accounts.get_verifier().read_record(account)
    }

    /// Returns a record's bytes (specification section 2), or `None` if it does not exist.
    pub fn get_record(&self, table: Table, index: u32) -> Option<Vec<u8>> {
        let (view, index) = (self.state.view_table(table), index as usize);
        (index < view.get_length())
            .then(|| unwrap_verified(view.encode_records(index..index + 1)).into_owned())
    }

    /// Returns the number of records in `table`, vacant ones included.
    pub fn get_table_length(&self, table: Table) -> u32 {
        self.state.view_table(table).get_length() as u32
    }

    /// Returns the records of `table`. The tables of an unknown market are empty. It copies wallets and accounts, which
    /// [`Self::iter_wallets`] and [`Self::iter_accounts`] avoid.
    pub fn get_table_bytes(&self, table: Table) -> Cow<'_, [u8]> {
        let view = self.state.view_table(table);
        unwrap_verified(view.encode_records(0..view.get_length()))
    }

    /// Yields every wallet, by ascending id. It verifies them on the global rayon pool.
    pub fn iter_wallets(&self) -> impl ExactSizeIterator<Item = Wallet> {
        iter_records(self.state.wallets.get_verifier())
    }

    /// Yields every account, by ascending id. It verifies them on the global rayon pool.
    pub fn iter_accounts(&self) -> impl ExactSizeIterator<Item = Account> {
        iter_records(self.state.accounts.get_verifier())
    }

    /// Lists the records that the head block wrote, with their prior values. It is empty once that block is finalized.
    pub fn list_last_changes(&self) -> Vec<RecordChange> {
        let mut list = Vec::new();
        for changes in self.get_last_changes().into_iter().flat_map(StateChanges::iter_tables) {
            list.extend(changes.iter_records().map(|(index, before, after)| RecordChange {
                table: changes.table,
                index,
                before: (index < changes.old_length).then(|| before.to_vec()),
                after: after.to_vec(),
            }));
        }
        list
    }

    /// Returns the global record.
    pub fn get_global(&self) -> &Global {
        &self.state.global
    }

    /// Returns `None` until an `approve_change` has applied.
    pub fn find_governance(&self) -> Option<&Governance> {
        self.state.governance.as_deref()
    }

    /// Returns the trade sequence of `wallet`, or `None` if it has none.
    pub fn find_trade_sequence(&self, wallet: u32) -> Option<&TradeSequence> {
        self.state.trade_sequences.find_record(self.state.find_trade_sequence(wallet)?)
    }

    /// Returns the limits record, or the default one.
    pub fn get_limits(&self) -> Limits {
        self.state.extensions.get_limits()
    }

    /// Returns the temporary sequence of `wallet` with this `name`.
    pub fn find_temporary_sequence(&self, wallet: u32, name: [u8; 16]) -> Option<&TemporarySequence> {
        let sequences = &self.state.extensions.temporary_sequences;
        sequences.find_record(*sequences.get_lookup().by_name.get(&(wallet, name))?)
    }

    /// Returns a live hold, and the `terms_hash` of its terms record if it has one.
    pub fn find_hold(&self, from: u32, to: u32, hold_id: u64) -> Option<(Hold, Option<ShortHash>)> {
        let index = *self.state.holds.get_lookup().by_id.get(&(from, to, hold_id))?;
        let terms = &self.state.extensions.hold_terms;
        let terms_hash =
            terms.get_lookup().by_hold.get(&index).map(|index| terms[*index as usize].terms_hash);
        Some((self.state.holds[index as usize], terms_hash))
    }

    /// Returns the payment log of `wallet`, or `None` if it has none.
    pub fn find_payment_log(&self, wallet: u32) -> Option<PaymentLog> {
        Some(self.state.extensions.find_payment_log(wallet)?.1)
    }

    /// Returns the record at `index` of the log of `wallet`, if that retains it.
    pub fn find_payment_record(&self, wallet: u32, index: u64) -> Option<&PaymentRecord> {
        let tables = &self.state.extensions;
        let log =
            self.find_payment_log(wallet).filter(|log| (log.first_index..log.length).contains(&index))?;
        let offset = (index - log.get_page_start(index)) as u32;
        tables
            .payment_records
            .find_record(PaymentPage::LENGTH * tables.find_payment_page(&log, index)? + offset)
    }

    /// Returns the log index and the value of the latest record of `payment_id` that the log of `wallet` retains.
    pub fn find_payment(&self, wallet: u32, payment_id: ShortHash) -> Option<(u64, PaymentRecord)> {
        let tables = &self.state.extensions;
        let table_index =
            self.state.payment_index.find_record(tables, &PaymentKey::new(wallet, payment_id))?;
        Some(tables.get_payment_record(table_index))
    }

    /// Returns the chain value at `index` of the log of `wallet`, if `index` is from its `first_index` to its `length`.
    pub fn compute_chain_value(&self, wallet: u32, index: u64) -> Option<ShortHash> {
        self.state.extensions.compute_chain_value(&self.find_payment_log(wallet)?, index)
    }

    /// Returns the policy of `wallet`, or `None` if it has none.
    pub fn find_policy(&self, wallet: u32) -> Option<&Policy> {
        self.state.policies.find_record(self.find_wallet(wallet)?.policy.checked_sub(1)?)
    }

    /// Returns the record of `wallet`, or `None` if it does not exist.
    pub fn find_wallet(&self, wallet: u32) -> Option<Wallet> {
        unwrap_verified(self.read_wallet(wallet))
    }

    /// Returns the record of `account`, or `None` if it does not exist.
    pub fn find_account(&self, account: u32) -> Option<Account> {
        unwrap_verified(self.read_account(account))
    }

    /// Returns the balance of `account`, or `None` if it does not exist.
    pub fn get_balance(&self, account: u32) -> Option<u64> {
        self.find_account(account).map(|account| account.balance)
    }

    /// Returns the next nonce of `wallet`, or `None` if it does not exist.
    pub fn get_nonce(&self, wallet: u32) -> Option<u64> {
        self.find_wallet(wallet).map(|wallet| wallet.nonce)
    }

    /// Yields the id and the record of each account of `wallet`, by descending id.
    pub fn iter_wallet_accounts(&self, wallet: u32) -> impl Iterator<Item = (u32, Account)> {
        let find_account = |id: u32| Some((id, self.find_account(id)?));
        let last_account = self.find_wallet(wallet).map_or(NONE, |wallet| wallet.last_account);
        std::iter::successors(find_account(last_account), move |(_, account)| {
            find_account(account.previous_account)
        })
    }
}
