//! State records inside a bundle: their encoding, and the comparison of both executors' values.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Pod;
use mesa_auditor::{Auditor, Table};
use mesa_types::state::{Global, MarketTables, StateTables, TableDelta};
use mesa_types::{
    AccountId, AssetId, GenesisValidators, Governance, MarketId, Resource, StateDelta, TableId, WalletId,
};
use serde::Serialize;

use super::{IncidentError, to_malformed};
use crate::comparison::to_auditor_table;

/// The largest table that the specification allows.
const MAX_TABLE_RECORDS: u32 = 1 << 31;

/// Names one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant names a table and holds an index")]
pub enum RecordKey {
    Wallet(u32),
    Account(u32),
    Asset(u32),
    Hold(u32),
    Market(u32),
    Seat { market: u32, index: u32 },
    Order { market: u32, index: u32 },
    Policy(u32),
    TradeSequence(u32),
    Limits(u32),
    HoldTerms(u32),
    TemporarySequence(u32),
    PaymentLog(u32),
    PaymentPage(u32),
    PaymentRecord(u32),
}

impl RecordKey {
    fn new(table: Table, index: u32) -> Self {
        match table {
            Table::Wallets => Self::Wallet(index),
            Table::Accounts => Self::Account(index),
            Table::Policies => Self::Policy(index),
            Table::TradeSequences => Self::TradeSequence(index),
            Table::Limits => Self::Limits(index),
            Table::HoldTerms => Self::HoldTerms(index),
            Table::TemporarySequences => Self::TemporarySequence(index),
            Table::PaymentLogs => Self::PaymentLog(index),
            Table::PaymentPages => Self::PaymentPage(index),
            Table::PaymentRecords => Self::PaymentRecord(index),
            Table::Assets => Self::Asset(index),
            Table::Holds => Self::Hold(index),
            Table::Markets => Self::Market(index),
            Table::Seats(market) => Self::Seat { market, index },
            Table::Orders(market) => Self::Order { market, index },
        }
    }

    /// Returns the resource whose lock covers the record.
    pub(super) fn to_resource(self) -> Resource {
        match self {
            Self::Wallet(id) => Resource::Wallet(WalletId(id)),
            Self::Account(id) => Resource::Account(AccountId(id)),
            Self::Asset(id) => Resource::Asset(AssetId(id)),
            Self::Hold(_) | Self::HoldTerms(_) => Resource::HOLDS,
            Self::Policy(_)
            | Self::TradeSequence(_)
            | Self::Limits(_)
            | Self::TemporarySequence(_)
            | Self::PaymentLog(_)
            | Self::PaymentPage(_)
            | Self::PaymentRecord(_) => Resource::REGISTRY,
            Self::Market(market) | Self::Seat { market, .. } | Self::Order { market, .. } => {
                Resource::Market(MarketId(market))
            }
        }
    }

    /// Returns the record's bytes in `tables`, which are empty if it does not exist.
    fn read_record(self, tables: &StateTables) -> &[u8] {
        fn get_bytes<R: Pod>(records: &[R], index: u32) -> Option<&[u8]> {
            records.get(index as usize).map(bytemuck::bytes_of)
        }
        let get_market = |id: u32| tables.markets.get(id as usize);
        let bytes = match self {
            Self::Wallet(index) => get_bytes(&tables.wallets, index),
            Self::Account(index) => get_bytes(&tables.accounts, index),
            Self::Asset(index) => get_bytes(&tables.assets, index),
            Self::Policy(index) => get_bytes(&tables.policies, index),
            Self::TradeSequence(index) => get_bytes(&tables.trade_sequences, index),
            Self::Hold(index) => get_bytes(&tables.holds, index),
            Self::Limits(index) => tables.get_record_bytes(TableId::Limits, index),
            Self::HoldTerms(index) => tables.get_record_bytes(TableId::HoldTerms, index),
            Self::TemporarySequence(index) => tables.get_record_bytes(TableId::TemporarySequences, index),
            Self::PaymentLog(index) => tables.get_record_bytes(TableId::PaymentLogs, index),
            Self::PaymentPage(index) => tables.get_record_bytes(TableId::PaymentPages, index),
            Self::PaymentRecord(index) => tables.get_record_bytes(TableId::PaymentRecords, index),
            Self::Market(id) => get_market(id).map(|tables| bytemuck::bytes_of(&tables.market)),
            Self::Seat { market, index } => {
                get_market(market).and_then(|tables| get_bytes(&tables.seats, index))
            }
            Self::Order { market, index } => {
                get_market(market).and_then(|tables| get_bytes(&tables.orders, index))
            }
        };
        bytes.unwrap_or_default()
    }
}

/// A record on which the executors disagree after the block. A value is empty if the record does not exist.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RecordDifference {
    /// The record.
    pub key: RecordKey,
    /// The primary's value.
    #[serde(with = "hex")]
    pub primary: Vec<u8>,
    /// The auditor's value.
    #[serde(with = "hex")]
    pub auditor: Vec<u8>,
}

impl RecordDifference {
    /// Returns the record's bytes after a replay that ended in `tables`.
    pub(super) fn read_replayed_value<'a>(&'a self, tables: &'a StateTables) -> &'a [u8] {
        let value = self.key.read_record(tables);
        // A wallet, account or payment record is zero only if the bundle omits it. The block cannot write it, so it keeps its value.
        let is_omitted =
            matches!(self.key, RecordKey::Wallet(_) | RecordKey::Account(_) | RecordKey::PaymentRecord(_))
                && !value.is_empty()
                && value.iter().all(|byte| *byte == 0);
        if is_omitted { &self.auditor } else { value }
    }
}

/// Compares the records that either executor wrote in the auditor's latest block.
pub(super) fn list_record_differences(delta: &StateDelta, auditor: &Auditor) -> Vec<RecordDifference> {
    fn iter_records<R: Pod>(
        table: Table,
        delta: &TableDelta<R>,
    ) -> impl Iterator<Item = (Table, u32, &[u8])> {
        delta.iter_records().map(move |(index, record)| (table, index, record))
    }
    let auditor_writes = auditor.list_last_changes();
    let market_records = delta.markets.iter().flat_map(|market| {
        std::iter::once((Table::Markets, market.id.0, bytemuck::bytes_of(&market.market)))
            .chain(iter_records(Table::Seats(market.id.0), &market.seats))
            .chain(iter_records(Table::Orders(market.id.0), &market.orders))
    });
    let primary_writes = (TableId::ALL.into_iter())
        .flat_map(|table| {
            delta.iter_records(table).map(move |(index, record)| (to_auditor_table(table), index, record))
        })
        .chain(market_records);
    // Where only the auditor wrote, the primary still has the prior value.
    let prior_values = auditor_writes
        .iter()
        .map(|change| (change.table, change.index, change.before.as_deref().unwrap_or_default()));
    let mut values = BTreeMap::new();
    for (table, index, primary) in prior_values.chain(primary_writes) {
        values.insert(
            RecordKey::new(table, index),
            (primary, auditor.get_record(table, index).unwrap_or_default()),
        );
    }
    (values.into_iter().filter(|(_, (primary, auditor))| primary != auditor))
        .map(|(key, (primary, auditor))| RecordDifference { key, primary: primary.into(), auditor })
        .collect()
}

/// Some records of a table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EncodedTable {
    indexes: Vec<u32>,
    records: Vec<u8>,
}

impl EncodedTable {
    fn from_records<'a>(records: impl Iterator<Item = (u32, &'a [u8])>) -> Self {
        let (indexes, records): (Vec<u32>, Vec<&[u8]>) = records.unzip();
        Self { indexes, records: records.concat() }
    }

    fn new<R: Pod>(delta: &TableDelta<R>) -> Self {
        Self::from_records(delta.iter_records())
    }

    /// Validates the table for records of `record_size` bytes, and returns its length.
    fn check_length(&self, record_size: usize) -> Result<usize, IncidentError> {
        let (expected, actual) = (self.indexes.len() * record_size, self.records.len());
        if actual != expected {
            return Err(to_malformed(format!("a table has {actual} bytes, expected {expected}")));
        }
        match self.indexes.iter().copied().max() {
            Some(index @ MAX_TABLE_RECORDS..) => {
                Err(to_malformed(format!("a record index is {index}, expected below {MAX_TABLE_RECORDS}")))
            }
            last_index => Ok(last_index.map_or(0, |index| index as usize + 1)),
        }
    }

    fn write_records(&self, record_size: usize, table: &mut [u8]) {
        for (index, bytes) in self.indexes.iter().zip(self.records.chunks(record_size)) {
            table[*index as usize * record_size..][..record_size].copy_from_slice(bytes);
        }
    }

    /// Builds a table that is zero except for the encoded records.
    fn expand_records<R: Pod>(&self) -> Result<Vec<R>, IncidentError> {
        let mut table = bytemuck::zeroed_vec(self.check_length(size_of::<R>())?);
        self.write_records(size_of::<R>(), bytemuck::cast_slice_mut(&mut table));
        Ok(table)
    }
}

/// The part of a state that one block depends on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EncodedState {
    global: [u8; size_of::<Global>()],
    wallets: EncodedTable,
    accounts: EncodedTable,
    assets: EncodedTable,
    holds: EncodedTable,
    /// The record, seats and orders of every market.
    markets: Vec<([u8; 32], EncodedTable, EncodedTable)>,
}

impl EncodedState {
    pub(super) fn new(global: &Global, inputs: &StateDelta) -> Self {
        let markets = inputs.markets.iter().map(|market| {
            (
                bytemuck::cast(market.market),
                EncodedTable::new(&market.seats),
                EncodedTable::new(&market.orders),
            )
        });
        Self {
            global: bytemuck::cast(*global),
            wallets: EncodedTable::new(&inputs.wallets),
            accounts: EncodedTable::new(&inputs.accounts),
            assets: EncodedTable::new(&inputs.assets),
            holds: EncodedTable::new(&inputs.holds),
            markets: markets.collect(),
        }
    }

    pub(super) fn expand_records(&self) -> Result<StateTables, IncidentError> {
        let markets = self.markets.iter().map(|(market, seats, orders)| {
            Ok(MarketTables {
                market: bytemuck::cast(*market),
                seats: seats.expand_records()?,
                orders: orders.expand_records()?,
            })
        });
        Ok(StateTables {
            global: bytemuck::cast(self.global),
            wallets: self.wallets.expand_records()?,
            accounts: self.accounts.expand_records()?,
            assets: self.assets.expand_records()?,
            holds: self.holds.expand_records()?,
            markets: markets.collect::<Result<_, IncidentError>>()?,
            ..StateTables::default()
        })
    }
}

/// The inputs of a block that rules version 3 added.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct EncodedExtension {
    genesis: GenesisValidators,
    governance: Option<Governance>,
    policies: EncodedTable,
    /// The tables that follow the policies, unless they are empty. They follow the other fields: the trade sequences
    /// alone in version 3, and this list from version 4.
    #[borsh(skip)]
    pub(super) later_tables: Vec<(TableId, EncodedTable)>,
}

impl EncodedExtension {
    pub(super) fn new(genesis: &GenesisValidators, inputs: &StateDelta) -> Self {
        let (governance, policies) =
            (inputs.governance.as_deref().cloned(), EncodedTable::new(&inputs.policies));
        let later_tables = (TableId::ALL.into_iter().filter(|table| *table > TableId::Policies))
            .map(|table| (table, EncodedTable::from_records(inputs.iter_records(table))))
            .filter(|(_, records)| !records.indexes.is_empty());
        Self { genesis: genesis.clone(), governance, policies, later_tables: later_tables.collect() }
    }

    /// Adds the records to `tables`, and returns the genesis validators.
    pub(super) fn extend_tables(&self, tables: &mut StateTables) -> Result<GenesisValidators, IncidentError> {
        tables.policies = self.policies.expand_records()?;
        for (table, records) in &self.later_tables {
            let record_size = table.get_record_size();
            records
                .write_records(record_size, tables.reset_table(*table, records.check_length(record_size)?));
        }
        tables.governance = self.governance.clone().map(Into::into);
        Ok(self.genesis.clone())
    }
}
