//! The roots of aligned subtrees, by which a node verifies the parts of a stored state one at a time.
//!
//! Tables have numbers here, so that the caller needs no list of them. The governance record counts as a table of bytes.

use std::sync::Arc;

use bytemuck::Pod;

use crate::commitment::{Commit, Commitment, encode_commit, hash_market, hash_state};
use crate::extensions::EXTENSION_TABLES;
use crate::merkle::{DEPTH, compute_root, hash_records};
use crate::records::{Global, MAX_MARKETS, Market};
use crate::state::{StateChanges, Table, TableChanges};
use crate::validators::Governance;
use crate::{Hash, ZERO};

/// A subtree has 4 to this power records.
pub const SUBTREE_LEVEL_COUNT: usize = 10;
/// The number of the market table.
pub const MARKET_TABLE: u32 = 4;
/// The number of the governance record.
pub const GOVERNANCE_TABLE: u32 = 6;
/// The number of the seats of market 0. Its orders follow, and then the tables of the other markets.
pub const FIRST_BOOK_TABLE: u32 = 1 << 16;
const BOOK_RECORD_SIZE: usize = 48;

/// The tables outside the books in the order of a snapshot, each with its record size and the first snapshot version that
/// has it. The index is the table's number, which stored files contain, so a new table must be appended.
const GLOBAL_TABLES: &[(Option<Table>, usize, u32)] = &[
    (Some(Table::Wallets), 80, 1),
    (Some(Table::Accounts), 32, 1),
    (Some(Table::Assets), 32, 1),
    (Some(Table::Holds), 32, 1),
    (Some(Table::Markets), 32, 1),
    (Some(Table::Policies), 32, 2),
    (None, 1, 2),
    (Some(Table::TradeSequences), 32, 3),
    (Some(Table::Limits), 32, 4),
    (Some(Table::HoldTerms), 32, 4),
    (Some(Table::TemporarySequences), 32, 4),
    (Some(Table::PaymentLogs), 64, 4),
    (Some(Table::PaymentPages), 32, 4),
    (Some(Table::PaymentRecords), 64, 4),
];

/// How a snapshot stores one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableLayout {
    /// The table's number.
    pub number: u32,
    /// The bytes per record.
    pub record_size: usize,
    /// The first snapshot version that has the table.
    pub version: u32,
}

impl TableLayout {
    /// Returns `None` if no table has `number`.
    pub fn find(number: u32) -> Option<Self> {
        let (record_size, version) = match number.checked_sub(FIRST_BOOK_TABLE) {
            Some(index) => (index < 2 * MAX_MARKETS as u32).then_some((BOOK_RECORD_SIZE, 1))?,
            None => GLOBAL_TABLES.get(number as usize).map(|(_, size, version)| (*size, *version))?,
        };
        Some(Self { number, record_size, version })
    }

    /// Yields the tables of a snapshot of `version` with `market_count` markets, in its order.
    pub fn iter_tables(version: u32, market_count: u32) -> impl Iterator<Item = Self> {
        let books = FIRST_BOOK_TABLE..FIRST_BOOK_TABLE + 2 * market_count.min(MAX_MARKETS as u32);
        let numbers = (0..=MARKET_TABLE).chain(books).chain(MARKET_TABLE + 1..GLOBAL_TABLES.len() as u32);
        numbers.filter_map(Self::find).filter(move |layout| layout.version <= version)
    }

    /// Returns `None` for the governance record.
    pub fn get_table(self) -> Option<Table> {
        match self.number.checked_sub(FIRST_BOOK_TABLE) {
            Some(index) => Some([Table::Seats, Table::Orders][index as usize % 2](index / 2)),
            None => GLOBAL_TABLES[self.number as usize].0,
        }
    }

    /// Whether subtree roots stand for the records. Otherwise the state hash needs the records themselves.
    pub fn has_subtrees(self) -> bool {
        ![MARKET_TABLE, GOVERNANCE_TABLE].contains(&self.number)
    }
}

impl Table {
    /// Returns the number of the table's [`TableLayout`].
    pub fn get_number(self) -> u32 {
        match self {
            Self::Seats(market) => FIRST_BOOK_TABLE + 2 * market,
            Self::Orders(market) => FIRST_BOOK_TABLE + 2 * market + 1,
            _ => (GLOBAL_TABLES.iter().position(|entry| entry.0 == Some(self)))
                .expect("GLOBAL_TABLES lists every table outside the books") as u32,
        }
    }
}

/// Returns the node that is `level_count` levels above the leaves of `records`, on the calling thread. Nodes may be passed
/// as records of 32 bytes.
pub fn compute_subtree_root(record_size: usize, records: &[u8], level_count: usize) -> Hash {
    fn hash_leaves<T: Pod>(bytes: &[u8], level_count: usize) -> Hash {
        let records: &[T] = bytemuck::cast_slice(bytes);
        let mut leaves = vec![ZERO; records.len()];
        hash_records(&mut leaves, records, records.len(), |index| index);
        compute_root(&leaves, level_count)
    }
    assert!(records.len() / record_size <= 1 << (2 * level_count), "the records exceed {level_count} levels");
    match record_size {
        32 => compute_root(bytemuck::cast_slice(records), level_count),
        48 => hash_leaves::<[[u8; 16]; 3]>(records, level_count),
        64 => hash_leaves::<[[u8; 16]; 4]>(records, level_count),
        80 => hash_leaves::<[[u8; 16]; 5]>(records, level_count),
        _ => panic!("record_size is {record_size}, expected that of a table with subtrees"),
    }
}

/// Computes `state_hash`. For a table's number, `get_table` returns its length, and its subtree roots or else its records.
/// The result is `None` if those are malformed.
pub fn compute_state_hash<'a>(global: &[u8], get_table: impl Fn(u32) -> (u32, &'a [u8])) -> Option<Hash> {
    let compute_commit = |table: Table| -> Option<Commit> {
        let (length, roots) = get_table(table.get_number());
        let is_complete =
            roots.len() == size_of::<Hash>() * length.div_ceil(1 << (2 * SUBTREE_LEVEL_COUNT)) as usize;
        let compute_top = || compute_root(bytemuck::cast_slice(roots), DEPTH - SUBTREE_LEVEL_COUNT);
        is_complete.then(|| encode_commit(length as usize, compute_top()))
    };
    let get_records = |number, record_size| {
        let (length, bytes) = get_table(number);
        (bytes.len() == length as usize * record_size).then_some(bytes)
    };
    let mut market_leaves = Vec::new();
    for (id, bytes) in (0..).zip(get_records(MARKET_TABLE, size_of::<Market>())?.chunks(size_of::<Market>()))
    {
        let (seats, orders) = (compute_commit(Table::Seats(id))?, compute_commit(Table::Orders(id))?);
        market_leaves.push(hash_market(&bytemuck::pod_read_unaligned(bytes), seats, orders));
    }
    let governance = match get_records(GOVERNANCE_TABLE, 1)? {
        [] => None,
        bytes => Some(Governance::decode(bytes)?.compute_hashes()),
    };
    let commits = [
        compute_commit(Table::Wallets)?,
        compute_commit(Table::Accounts)?,
        compute_commit(Table::Assets)?,
        compute_commit(Table::Holds)?,
        encode_commit(market_leaves.len(), compute_root(&market_leaves, DEPTH)),
        compute_commit(Table::Policies)?,
        compute_commit(Table::TradeSequences)?,
    ];
    let extensions = Option::<Vec<_>>::from_iter(EXTENSION_TABLES.map(compute_commit))?.try_into().ok()?;
    Some(hash_state(
        &bytemuck::try_pod_read_unaligned::<Global>(global).ok()?,
        commits,
        extensions,
        governance,
    ))
}

/// The records that one block wrote.
pub trait ChangeList: Send + Sync {
    /// Returns the tables that have a written record.
    fn list_tables(&self) -> Vec<TableChanges<'_>>;
}

impl ChangeList for StateChanges {
    fn list_tables(&self) -> Vec<TableChanges<'_>> {
        self.iter_tables().collect()
    }
}

/// The lengths and the subtree roots of some tables.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubtreeRoots {
    /// The number and the length of each table.
    pub tables: Vec<(u32, u32)>,
    /// The roots of all subtrees of those tables, in the same order.
    pub roots: Vec<Hash>,
}

impl SubtreeRoots {
    /// Lists every table outside the books, and the books that have `changes`. `commitment` has been updated with those.
    pub(crate) fn from_commitment(commitment: &Commitment, changes: &StateChanges) -> Self {
        let mut listed = Self::default();
        let markets = changes.books.iter_markets();
        commitment.visit_subtree_roots(markets, |table, length, roots| {
            listed.tables.push((table.get_number(), length as u32));
            listed.roots.extend_from_slice(roots);
        });
        listed
    }
}

/// What a stored state needs to follow one block.
#[derive(Clone)]
pub struct StateUpdate {
    /// The written records.
    pub changes: Arc<dyn ChangeList>,
    /// The global record after the block.
    pub global: Global,
    /// The encoded governance record, if the block changed it.
    pub governance: Option<Vec<u8>>,
    /// After the block, for at least the tables that it changed.
    pub subtrees: Arc<SubtreeRoots>,
}

impl StateUpdate {
    pub(crate) fn new(changes: &StateChanges, global: Global, subtrees: Arc<SubtreeRoots>) -> Self {
        let [before, after] = changes.minor.settings.each_ref().map(|settings| &settings.governance);
        let governance = after.as_deref().filter(|_| before != after).map(Governance::encode);
        Self { changes: Arc::new(changes.clone()), global, governance, subtrees }
    }
}
