//! The ledger's tables, and the set of changes that one block makes to them.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::Pod;

use crate::Hash;
use crate::acceptance_filter::AcceptanceFilter;
use crate::book_changes::{BookChanges, MarketChanges};
use crate::book_table::{Book, BookJournal};
use crate::extensions::{ExtensionChanges, Extensions};
use crate::genesis::GenesisValidators;
use crate::groups::{GroupMismatch, GroupVerifier};
use crate::indexes::{HoldIndex, TradeSequenceIndex, WalletHoldCounts};
use crate::payment_index::{IndexChange, PaymentIndex};
use crate::records::{Account, Asset, Global, Hold, Market, Policy, TradeSequence, Wallet};
use crate::table::{ChangeSlices, Changes, LoggedTable, VerifiedTable};
use crate::validators::Governance;

/// Names one of the state's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// 80-byte wallet records.
    Wallets,
    /// 32-byte account records.
    Accounts,
    /// 32-byte asset records.
    Assets,
    /// 32-byte hold records.
    Holds,
    /// 32-byte market records.
    Markets,
    /// The 48-byte seat records of the market with this id.
    Seats(u32),
    /// The 48-byte order records of the market with this id.
    Orders(u32),
    /// 32-byte policy records.
    Policies,
    /// 32-byte trade sequence records.
    TradeSequences,
    /// At most one 32-byte limits record.
    Limits,
    /// 32-byte hold terms records.
    HoldTerms,
    /// 32-byte temporary sequence records.
    TemporarySequences,
    /// 64-byte payment log records.
    PaymentLogs,
    /// 32-byte payment page records.
    PaymentPages,
    /// 64-byte payment records, 16 for each page.
    PaymentRecords,
}

/// The part of the state outside the tables that a block can change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The global record's `min_fee`.
    pub min_fee: u64,
    /// `None` until an `approve_change` applies.
    pub governance: Option<Arc<Governance>>,
}

/// A record that a block wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordChange {
    /// The record's table.
    pub table: Table,
    /// The record's index in `table`.
    pub index: u32,
    /// The prior bytes, or `None` if the block appended the record.
    pub before: Option<Vec<u8>>,
    /// The bytes after the block.
    pub after: Vec<u8>,
}

/// The records of one table that a block wrote. A written record may have kept its value.
#[derive(Clone, Copy, Debug)]
pub struct TableChanges<'a> {
    /// The records' table.
    pub table: Table,
    /// The bytes per record in `before` and `after`.
    pub record_size: usize,
    /// The table's length before the block.
    pub old_length: u32,
    /// The records' indexes, ascending and distinct.
    pub indexes: &'a [u32],
    /// The prior records in the order of `indexes`; zeros for those that the block appended.
    pub before: &'a [u8],
    /// The records after the block, in the order of `indexes`.
    pub after: &'a [u8],
}

impl<'a> TableChanges<'a> {
    pub(crate) fn new<T: Pod>(table: Table, changes: &'a Changes<T>) -> Self {
        Self::from_slices(table, changes.as_slices())
    }

    fn from_slices<T: Pod>(table: Table, changes: ChangeSlices<'a, T>) -> Self {
        Self {
            table,
            record_size: size_of::<T>(),
            old_length: changes.old_length,
            indexes: changes.indexes,
            before: bytemuck::cast_slice(changes.before),
            after: bytemuck::cast_slice(changes.after),
        }
    }

    /// Yields the index, the prior bytes and the new bytes of each record.
    pub fn iter_records(self) -> impl Iterator<Item = (u32, &'a [u8], &'a [u8])> {
        let values =
            self.before.chunks_exact(self.record_size).zip(self.after.chunks_exact(self.record_size));
        self.indexes.iter().zip(values).map(|(&index, (before, after))| (index, before, after))
    }

    /// Yields the index and the new bytes of each record that the block appended or gave another value.
    pub fn iter_changed_records(self) -> impl Iterator<Item = (u32, &'a [u8])> {
        let records = self
            .iter_records()
            .filter(move |(index, before, after)| *index >= self.old_length || before != after);
        records.map(|(index, _, after)| (index, after))
    }

    /// Returns the prior and the new bytes of the record at `index`, if the block wrote it.
    pub fn find_record(self, index: u32) -> Option<(&'a [u8], &'a [u8])> {
        let offset = self.indexes.binary_search(&index).ok()? * self.record_size;
        Some((&self.before[offset..][..self.record_size], &self.after[offset..][..self.record_size]))
    }
}

pub struct State {
    pub chain_id: Hash,
    pub genesis: Option<Arc<GenesisValidators>>,
    pub global: Global,
    pub governance: Option<Arc<Governance>>,
    /// The values at the start of the block.
    pub old_settings: Settings,
    pub policies: LoggedTable<Policy>,
    pub trade_sequences: LoggedTable<TradeSequence, TradeSequenceIndex>,
    pub wallets: VerifiedTable<Wallet>,
    pub accounts: VerifiedTable<Account>,
    pub assets: LoggedTable<Asset>,
    pub holds: LoggedTable<Hold, HoldIndex>,
    pub wallet_hold_counts: WalletHoldCounts,
    pub markets: LoggedTable<Market>,
    /// One per market.
    pub books: Vec<Book>,
    pub book_journal: BookJournal,
    /// Includes each market that has a deadline, so that the end of a block need not visit the others.
    pub deadline_markets: BTreeSet<u32>,
    pub extensions: Extensions,
    pub payment_index: PaymentIndex,
    pub acceptance_filter: AcceptanceFilter,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateChanges {
    pub wallets: Arc<Changes<Wallet>>,
    pub accounts: Arc<Changes<Account>>,
    pub minor: Arc<MinorChanges>,
    pub books: Arc<MarketChanges>,
}

/// The changes to everything but wallets, accounts, seats and orders.
#[derive(Debug, PartialEq, Eq)]
pub struct MinorChanges {
    /// Before and after the block.
    pub settings: [Settings; 2],
    pub policies: Changes<Policy>,
    pub trade_sequences: Changes<TradeSequence>,
    pub assets: Changes<Asset>,
    pub holds: Changes<Hold>,
    pub wallet_hold_counts: Vec<(u32, bool)>,
    pub markets: Changes<Market>,
    pub extensions: ExtensionChanges,
    pub payment_index: Vec<IndexChange>,
}

impl State {
    pub fn find_policy(&self, wallet: u32) -> Option<&Policy> {
        self.policies.find_record(self.wallets.copy_record(wallet)?.policy.checked_sub(1)?)
    }

    /// Returns the index of the trade sequence of `wallet`.
    pub fn find_trade_sequence(&self, wallet: u32) -> Option<u32> {
        self.trade_sequences.get_lookup().by_wallet.get(&wallet).copied()
    }

    /// `market` exists.
    #[cfg(test)]
    pub fn edit_book(&mut self, market: u32) -> crate::book_table::BookWriter<'_> {
        crate::book_table::BookWriter::new(market, &mut self.books, &mut self.book_journal)
    }

    fn get_settings(&self) -> Settings {
        Settings { min_fee: self.global.min_fee, governance: self.governance.clone() }
    }

    pub fn list_minor_changes(&self) -> MinorChanges {
        MinorChanges {
            settings: [self.old_settings.clone(), self.get_settings()],
            policies: self.policies.list_changes(),
            trade_sequences: self.trade_sequences.list_changes(),
            assets: self.assets.list_changes(),
            holds: self.holds.list_changes(),
            wallet_hold_counts: self.wallet_hold_counts.log.clone(),
            markets: self.markets.list_changes(),
            extensions: self.extensions.list_changes(),
            payment_index: self.payment_index.log.clone(),
        }
    }

    /// Ends a block.
    pub fn clear_logs(&mut self) {
        self.old_settings = self.get_settings();
        self.policies.clear_log();
        self.trade_sequences.clear_log();
        self.wallets.end_block();
        self.accounts.end_block();
        self.assets.clear_log();
        self.holds.clear_log();
        self.wallet_hold_counts.log.clear();
        self.markets.clear_log();
        self.extensions.clear_logs();
        self.payment_index.log.clear();
    }

    /// Returns the groups of wallets and of accounts whose nodes it restored.
    pub fn revert_changes(&mut self, changes: &StateChanges) -> [Vec<u32>; 2] {
        self.wallet_hold_counts.revert_changes(&changes.minor.wallet_hold_counts);
        self.old_settings = changes.minor.settings[0].clone();
        (self.global.min_fee, self.governance) =
            (self.old_settings.min_fee, self.old_settings.governance.clone());
        self.policies.revert_changes(&changes.minor.policies);
        self.trade_sequences.revert_changes(&changes.minor.trade_sequences);
        self.assets.revert_changes(&changes.minor.assets);
        self.holds.revert_changes(&changes.minor.holds);
        self.markets.revert_changes(&changes.minor.markets);
        self.extensions.revert_changes(&changes.minor.extensions);
        self.payment_index.revert_changes(&changes.minor.payment_index);
        for book_changes in changes.books.iter_books() {
            let book = &mut self.books[book_changes.market as usize];
            book.seats.revert_changes(book_changes.seats);
            book.orders.revert_changes(book_changes.orders);
            self.deadline_markets.insert(book_changes.market);
        }
        self.books.truncate(self.markets.len());
        [self.wallets.revert_block(), self.accounts.revert_block()]
    }

    /// If there is one, the state is that of an incomplete block.
    pub fn find_mismatch(&self) -> Option<GroupMismatch> {
        self.wallets.get_storage().find_mismatch().or(self.accounts.get_storage().find_mismatch())
    }

    /// The tables of an unknown market are empty.
    pub fn view_table(&self, table: Table) -> TableView<'_> {
        let find_book = |market: u32| self.books.get(market as usize);
        match table {
            Table::Wallets => TableView::Wallets(self.wallets.get_verifier()),
            Table::Accounts => TableView::Accounts(self.accounts.get_verifier()),
            Table::Policies => TableView::from_records(&self.policies),
            Table::TradeSequences => TableView::from_records(&self.trade_sequences),
            Table::Assets => TableView::from_records(&self.assets),
            Table::Holds => TableView::from_records(&self.holds),
            Table::Markets => TableView::from_records(&self.markets),
            Table::Seats(market) => {
                TableView::from_records(find_book(market).map_or(&[][..], |book| &book.seats))
            }
            Table::Orders(market) => {
                TableView::from_records(find_book(market).map_or(&[][..], |book| &book.orders))
            }
            _ => self.extensions.view_table(table),
        }
    }
}

/// Reads any table in the specification's encoding, between blocks.
#[derive(Clone, Copy)]
pub enum TableView<'a> {
    Encoded { bytes: &'a [u8], record_size: usize },
    Wallets(&'a GroupVerifier<Wallet>),
    Accounts(&'a GroupVerifier<Account>),
}

impl<'a> TableView<'a> {
    pub fn from_records<T: Pod>(records: &'a [T]) -> Self {
        Self::Encoded { bytes: bytemuck::cast_slice(records), record_size: size_of::<T>() }
    }

    pub fn get_length(self) -> usize {
        match self {
            Self::Encoded { bytes, record_size } => bytes.len() / record_size,
            Self::Wallets(verifier) => verifier.get_length(),
            Self::Accounts(verifier) => verifier.get_length(),
        }
    }

    /// Fills `output` with the records from `first_index`, and with zeros beyond the table's length.
    pub fn read_records(self, first_index: usize, output: &mut [u8]) -> Result<(), GroupMismatch> {
        match self {
            Self::Encoded { bytes, record_size } => {
                let bytes = bytes.get(first_index * record_size..).unwrap_or_default();
                let (copies, zeros) = output.split_at_mut(bytes.len().min(output.len()));
                copies.copy_from_slice(&bytes[..copies.len()]);
                zeros.fill(0);
                Ok(())
            }
            Self::Wallets(verifier) => verifier.read_records(first_index, output),
            Self::Accounts(verifier) => verifier.read_records(first_index, output),
        }
    }

    /// Returns the records of `range`, which must exist.
    pub fn encode_records(self, range: Range<usize>) -> Result<Cow<'a, [u8]>, GroupMismatch> {
        Ok(match self {
            Self::Encoded { bytes, record_size } => {
                bytes[range.start * record_size..range.end * record_size].into()
            }
            Self::Wallets(verifier) => verifier.encode_records(range)?.into(),
            Self::Accounts(verifier) => verifier.encode_records(range)?.into(),
        })
    }
}

impl StateChanges {
    /// Yields the tables that have a written record.
    pub fn iter_tables(&self) -> impl Iterator<Item = TableChanges<'_>> {
        let tables = [
            TableChanges::new(Table::Wallets, &self.wallets),
            TableChanges::new(Table::Accounts, &self.accounts),
            TableChanges::new(Table::Assets, &self.minor.assets),
            TableChanges::new(Table::Holds, &self.minor.holds),
            TableChanges::new(Table::Markets, &self.minor.markets),
            TableChanges::new(Table::Policies, &self.minor.policies),
            TableChanges::new(Table::TradeSequences, &self.minor.trade_sequences),
        ];
        let book_tables = self.books.iter_books().flat_map(|BookChanges { market, seats, orders }| {
            [
                TableChanges::from_slices(Table::Seats(market), seats),
                TableChanges::from_slices(Table::Orders(market), orders),
            ]
        });
        tables
            .into_iter()
            .chain(self.minor.extensions.list_tables())
            .chain(book_tables)
            .filter(|changes| !changes.indexes.is_empty())
    }
}
