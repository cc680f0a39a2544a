//! The list of the state's global tables, and their order in a snapshot (specification, section 7).
//!
//! Code that stores, copies or compares tables iterates over [`TableId::ALL`], or expands [`list_global_tables`].
//! The markets, which have tables of their own, and the governance record are not in the list.

use std::sync::Arc;

use bytemuck::Pod;

use crate::state::{Global, Market, MarketDelta, MarketTables, TableCommitment, TableDelta};
use crate::{Governance, Hash, ScheduledSet};

/// Expands the macro `$callback` with each global table as `(variant, field, record, first snapshot version)`.
#[macro_export]
macro_rules! list_global_tables {
    ($callback:ident) => {
        $callback! {
            (Wallets, wallets, $crate::state::Wallet, 1)
            (Accounts, accounts, $crate::state::Account, 1)
            (Assets, assets, $crate::state::Asset, 1)
            (Holds, holds, $crate::state::Hold, 1)
            (Policies, policies, $crate::state::Policy, 2)
            (TradeSequences, trade_sequences, $crate::state::TradeSequence, 3)
            (Limits, limits, $crate::state::Limits, 4)
            (HoldTerms, hold_terms, $crate::state::HoldTerms, 4)
            (TemporarySequences, temporary_sequences, $crate::state::TemporarySequence, 4)
            (PaymentLogs, payment_logs, $crate::state::PaymentLog, 4)
            (PaymentPages, payment_pages, $crate::state::PaymentPage, 4)
            (PaymentRecords, payment_records, $crate::state::PaymentRecord, 4)
        }
    };
}

macro_rules! define_tables {
    ($(($variant:ident, $field:ident, $record:ty, $snapshot_version:literal))*) => {
        /// Names a global table. The variants are in snapshot order, and a new one is appended.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize)]
        #[serde(rename_all = "snake_case")]
        #[allow(missing_docs, reason = "the specification defines each table under the same name")]
        pub enum TableId {
            $($variant,)*
        }

        impl TableId {
            /// Every table, in order.
            pub const ALL: [Self; [$(Self::$variant),*].len()] = [$(Self::$variant),*];

            /// Returns the length of one record in bytes.
            pub const fn get_record_size(self) -> usize {
                match self {
                    $(Self::$variant => size_of::<$record>(),)*
                }
            }

            /// Returns the first snapshot version that has the table.
            pub const fn get_snapshot_version(self) -> u32 {
                match self {
                    $(Self::$variant => $snapshot_version,)*
                }
            }
        }

        /// The whole state as plain tables: the content of a snapshot.
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        #[allow(missing_docs, reason = "the specification defines each field under the same name")]
        pub struct StateTables {
            pub global: Global,
            $(pub $field: Vec<$record>,)*
            pub markets: Vec<MarketTables>,
            pub governance: Option<Arc<Governance>>,
        }

        impl StateTables {
            /// Returns the encoded records of `table`.
            pub fn as_table_bytes(&self, table: TableId) -> &[u8] {
                match table {
                    $(TableId::$variant => bytemuck::cast_slice(&self.$field),)*
                }
            }

            /// Replaces `table` with `record_count` zeroed records, and returns their bytes.
            pub fn reset_table(&mut self, table: TableId, record_count: usize) -> &mut [u8] {
                match table {
                    $(TableId::$variant => {
                        self.$field = bytemuck::zeroed_vec(record_count);
                        bytemuck::cast_slice_mut(&mut self.$field)
                    })*
                }
            }

            fn apply_table_deltas(&mut self, delta: &StateDelta) {
                $(delta.$field.apply_to(&mut self.$field);)*
            }
        }

        /// The records that a block changed. `markets` is sorted by id.
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        #[allow(missing_docs, reason = "the specification defines each table under the same name")]
        pub struct StateDelta {
            $(pub $field: TableDelta<$record>,)*
            pub markets: Vec<MarketDelta>,
            /// The governance record, if it changed.
            pub governance: Option<Arc<Governance>>,
            /// The global `min_fee`, if it changed.
            pub min_fee: Option<u64>,
            /// The validator set that the block scheduled, if any.
            pub scheduled_set: Option<Arc<ScheduledSet>>,
        }

        impl StateDelta {
            /// Iterates over the changed records of `table` by ascending index, each with its encoding.
            pub fn iter_records(&self, table: TableId) -> Box<dyn Iterator<Item = (u32, &[u8])> + '_> {
                match table {
                    $(TableId::$variant => Box::new(self.$field.iter_records()),)*
                }
            }
        }
    };
}

list_global_tables!(define_tables);

impl TableId {
    /// The extension tables, in the order in which [`wrap_extension_tables`] takes them.
    pub const EXTENSIONS: [Self; 6] = [
        Self::Limits,
        Self::HoldTerms,
        Self::TemporarySequences,
        Self::PaymentLogs,
        Self::PaymentPages,
        Self::PaymentRecords,
    ];

    /// Whether a record's leaf is the record itself. Otherwise it is the hash of the padded record, or `ZERO`.
    pub const fn has_plain_leaves(self) -> bool {
        self.get_record_size() == size_of::<Hash>()
    }
}

/// Hashes the commitments of [`TableId::EXTENSIONS`] into the root of the holds' leaves.
pub fn wrap_extension_tables(
    holds_root: Hash,
    extensions: &[TableCommitment; TableId::EXTENSIONS.len()],
) -> Hash {
    match extensions.iter().all(|table| table.length == 0) {
        true => holds_root,
        false => Hash::digest(&[b"mesa-extensions", &holds_root.0, bytemuck::cast_slice(extensions)]),
    }
}

/// The latest snapshot version.
pub const MAX_SNAPSHOT_VERSION: u32 = TableId::ALL[TableId::ALL.len() - 1].get_snapshot_version();
const GOVERNANCE_SNAPSHOT_VERSION: u32 = 2;

/// A part of a snapshot after the global record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotSection {
    /// One global table.
    Table(TableId),
    /// The market table, and then each market's seats and orders.
    Markets,
    /// The governance record, as a table of bytes.
    Governance,
}

/// Iterates over the sections of a snapshot of `version`, in order.
pub fn iter_snapshot_sections(version: u32) -> impl Iterator<Item = SnapshotSection> {
    let tables = TableId::ALL.into_iter().filter(move |table| table.get_snapshot_version() <= version);
    tables.flat_map(|table| {
        let next_section = match table {
            TableId::Holds => Some(SnapshotSection::Markets),
            TableId::Policies => Some(SnapshotSection::Governance),
            _ => None,
        };
        std::iter::once(SnapshotSection::Table(table)).chain(next_section)
    })
}

/// Returns the lowest snapshot version that can hold a state.
pub fn select_snapshot_version(has_governance: bool, has_records: impl Fn(TableId) -> bool) -> u32 {
    let versions =
        TableId::ALL.into_iter().filter(|table| has_records(*table)).map(TableId::get_snapshot_version);
    versions.fold(if has_governance { GOVERNANCE_SNAPSHOT_VERSION } else { 1 }, u32::max)
}

impl StateTables {
    /// Returns the number of records in `table`.
    pub fn count_records(&self, table: TableId) -> usize {
        self.as_table_bytes(table).len() / table.get_record_size()
    }

    /// Returns the encoding of the record at `index` of `table`, if it exists.
    pub fn get_record_bytes(&self, table: TableId, index: u32) -> Option<&[u8]> {
        self.as_table_bytes(table).chunks_exact(table.get_record_size()).nth(index as usize)
    }

    /// Returns the version of this state's snapshot.
    pub fn select_snapshot_version(&self) -> u32 {
        select_snapshot_version(self.governance.is_some(), |table| self.count_records(table) > 0)
    }

    /// Passes the bytes that follow a snapshot's header to `append`.
    pub fn write_snapshot_body<E>(&self, mut append: impl FnMut(&[u8]) -> Result<(), E>) -> Result<(), E> {
        fn encode_table<R: Pod>(records: &[R]) -> (usize, &[u8]) {
            (records.len(), bytemuck::cast_slice(records))
        }
        append(bytemuck::bytes_of(&self.global))?;
        let mut append_table = |(record_count, bytes): (usize, &[u8])| {
            append(&(record_count as u32).to_le_bytes())?;
            append(bytes)
        };
        for section in iter_snapshot_sections(self.select_snapshot_version()) {
            match section {
                SnapshotSection::Table(table) => {
                    append_table((self.count_records(table), self.as_table_bytes(table)))?
                }
                SnapshotSection::Markets => {
                    let markets: Vec<Market> = self.markets.iter().map(|tables| tables.market).collect();
                    append_table(encode_table(&markets))?;
                    for market in &self.markets {
                        append_table(encode_table(&market.seats))?;
                        append_table(encode_table(&market.orders))?;
                    }
                }
                SnapshotSection::Governance => {
                    append_table(encode_table(&encode_governance(self.governance.as_deref())))?
                }
            }
        }
        Ok(())
    }

    /// Advances the tables by one block.
    pub fn apply_delta(&mut self, delta: &StateDelta) {
        self.apply_table_deltas(delta);
        self.governance = delta.governance.clone().or(self.governance.take());
        self.global.min_fee = delta.min_fee.unwrap_or(self.global.min_fee);
        for changes in &delta.markets {
            self.markets
                .resize_with(self.markets.len().max(changes.id.to_index() + 1), MarketTables::default);
            let tables = &mut self.markets[changes.id.to_index()];
            tables.market = changes.market;
            changes.seats.apply_to(&mut tables.seats);
            changes.orders.apply_to(&mut tables.orders);
        }
    }
}

/// Encodes the governance record as a snapshot stores it. An absent one has no bytes.
pub fn encode_governance(governance: Option<&Governance>) -> Vec<u8> {
    governance.map(|record| borsh::to_vec(record).expect("writing to a Vec cannot fail")).unwrap_or_default()
}
