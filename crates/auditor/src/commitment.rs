//! The state hash, maintained at a cost proportional to what changed.

use bytemuck::Pod;
use parking_lot::Mutex;

use crate::book_copies::BookCopies;
use crate::column::Column;
use crate::extensions::{EXTENSION_TABLES, ExtensionTrees};
use crate::groups::GroupTree;
use crate::merkle::{DEPTH, Tree, build_column, compute_parents, hash_records, replace_with_parents};
use crate::records::{Global, Market, Record};
use crate::segments::SUBTREE_LEVEL_COUNT;
use crate::state::{MinorChanges, State, StateChanges, Table};
use crate::validators::Governance;
use crate::{Hash, ZERO, hash_parts};

/// `commit(table)` of the specification.
pub type Commit = [u8; 36];

pub const EMPTY_COMMIT: Commit = [0; 36];

pub fn encode_commit(length: usize, root: Hash) -> Commit {
    let mut commit = [0; 36];
    commit[..4].copy_from_slice(&(length as u32).to_le_bytes());
    commit[4..].copy_from_slice(&root);
    commit
}

pub fn hash_market(market: &Market, seats: Commit, orders: Commit) -> Hash {
    hash_parts(&[bytemuck::bytes_of(market), &seats, &orders])
}

/// `governance_hashes` are the result of `Governance::compute_hashes`.
pub fn hash_state(
    global: &Global,
    [wallets, accounts, mut assets, mut holds, mut markets, policies, trade_sequences]: [Commit; 7],
    extensions: [Commit; 6],
    governance_hashes: Option<[Hash; 2]>,
) -> Hash {
    let extend_root = |commit: &mut Commit, prefix: &[u8], suffix: &[u8]| {
        let root = hash_parts(&[prefix, &commit[4..], suffix]);
        commit[4..].copy_from_slice(&root);
    };
    if let Some(hashes) = governance_hashes {
        extend_root(&mut assets, b"mesa-validators", hashes.as_flattened());
    }
    if policies[..4] != [0; 4] {
        extend_root(&mut markets, b"mesa-policies", &policies);
    }
    if extensions != [EMPTY_COMMIT; 6] {
        extend_root(&mut holds, b"mesa-extensions", extensions.as_flattened());
    }
    if trade_sequences[..4] != [0; 4] {
        extend_root(&mut holds, b"mesa-trade-sequences", &trade_sequences);
    }
    hash_parts(&[b"mesa-state", bytemuck::bytes_of(global), &wallets, &accounts, &assets, &holds, &markets])
}

/// Whether a record of type `T` is its own leaf.
pub const fn is_leaf<T>() -> bool {
    size_of::<T>() == size_of::<Hash>()
}

/// Whether the tree of a table of `T` starts at the leaves' parents. That saves 32 bytes per payment record, and costs
/// little time because those are written in order.
const fn omits_leaves<T>() -> bool {
    size_of::<T>() == 64
}

/// Returns the node above the four records from `4 * group`, for each of `groups`.
fn hash_record_groups<T: Pod>(records: &[T], groups: impl Iterator<Item = usize>) -> Vec<Hash> {
    let copy_group = |group: usize| {
        [0, 1, 2, 3].map(|offset| records.get(4 * group + offset).copied().unwrap_or(T::zeroed()))
    };
    let copies = Vec::from_iter(groups.map(copy_group)).into_flattened();
    let mut leaves = vec![ZERO; copies.len()];
    hash_records(&mut leaves, &copies, copies.len(), |index| index);
    compute_parents(&leaves)
}

pub struct TableTree {
    /// Empty if the records are their own leaves. For records of 64 bytes, the node above each four.
    leaves: Column<Hash>,
    tree: Tree,
    length: usize,
}

impl TableTree {
    pub fn from_table<T: Record>(records: &[T]) -> Self {
        Self::from_records(records, T::MAX_COUNT)
    }

    pub fn from_records<T: Pod + Sync>(records: &[T], max_count: usize) -> Self {
        let length = records.len();
        if is_leaf::<T>() {
            return Self {
                leaves: Column::new(0),
                tree: Tree::from_leaves(bytemuck::cast_slice(records), max_count, DEPTH),
                length,
            };
        }
        if omits_leaves::<T>() {
            let leaves = build_column(length.div_ceil(4), max_count / 4, |start, nodes| {
                nodes.copy_from_slice(&hash_record_groups(records, start..start + nodes.len()))
            });
            return Self { tree: Tree::from_leaves(&leaves, max_count / 4, DEPTH - 1), leaves, length };
        }
        let leaves = build_column(length, max_count, |start, leaves| {
            hash_records(leaves, &records[start..], leaves.len(), |index| index)
        });
        Self { tree: Tree::from_leaves(&leaves, max_count, DEPTH), leaves, length }
    }

    pub fn update_records<T: Pod>(&mut self, records: &[T], changed_indexes: &[u32]) {
        self.length = records.len();
        if is_leaf::<T>() {
            return self.tree.update_leaves(bytemuck::cast_slice(records), changed_indexes);
        }
        if omits_leaves::<T>() {
            let mut groups = changed_indexes.to_vec();
            replace_with_parents(&mut groups, 4);
            self.leaves.resize(records.len().div_ceil(4));
            let stored_groups =
                groups.iter().map(|group| *group as usize).take_while(|group| 4 * group < records.len());
            for (group, node) in stored_groups.clone().zip(hash_record_groups(records, stored_groups)) {
                self.leaves[group] = node;
            }
            return self.tree.update_leaves(&self.leaves, &groups);
        }
        let stored_count = changed_indexes.partition_point(|index| (*index as usize) < records.len());
        self.leaves.resize(records.len());
        hash_records(&mut self.leaves, records, stored_count, |position| changed_indexes[position] as usize);
        self.tree.update_leaves(&self.leaves, changed_indexes)
    }

    pub fn get_commit(&self) -> Commit {
        encode_commit(self.length, self.tree.get_root())
    }
}

/// The trees of every table but wallets, accounts and markets.
pub struct MinorTrees {
    governance_hashes: Option<[Hash; 2]>,
    policies: TableTree,
    trade_sequences: TableTree,
    assets: TableTree,
    holds: TableTree,
    extensions: ExtensionTrees,
}

impl MinorTrees {
    pub fn update_tables(&mut self, state: &State, changes: &MinorChanges) {
        if changes.settings[0].governance != changes.settings[1].governance {
            self.governance_hashes = state.governance.as_deref().map(Governance::compute_hashes);
        }
        self.policies.update_records(&state.policies, &changes.policies.indexes);
        self.trade_sequences.update_records(&state.trade_sequences, &changes.trade_sequences.indexes);
        self.assets.update_records(&state.assets, &changes.assets.indexes);
        self.holds.update_records(&state.holds, &changes.holds.indexes);
        self.extensions.update_tables(&state.extensions, &changes.extensions);
    }
}

/// The fields can be updated concurrently.
pub struct Commitment {
    pub wallets: Mutex<GroupTree>,
    pub accounts: Mutex<GroupTree>,
    pub minor: Mutex<MinorTrees>,
    pub books: Mutex<BookCopies>,
}

impl Commitment {
    /// `wallets` and `accounts` are the trees of those tables of `state`.
    pub fn from_state(state: &State, wallets: GroupTree, accounts: GroupTree) -> Self {
        let minor = MinorTrees {
            governance_hashes: state.governance.as_deref().map(Governance::compute_hashes),
            policies: TableTree::from_table(&state.policies),
            trade_sequences: TableTree::from_table(&state.trade_sequences),
            assets: TableTree::from_table(&state.assets),
            holds: TableTree::from_table(&state.holds),
            extensions: ExtensionTrees::from_tables(&state.extensions),
        };
        Self {
            wallets: wallets.into(),
            accounts: accounts.into(),
            minor: minor.into(),
            books: BookCopies::from_books(&state.markets, &state.books).into(),
        }
    }

    /// Follows `state` after `changes` were reverted, and with them the nodes of those groups of wallets and of accounts.
    pub fn revert_changes(&self, state: &State, changes: &StateChanges, [wallets, accounts]: [Vec<u32>; 2]) {
        self.wallets.lock().update_groups(&wallets);
        self.accounts.lock().update_groups(&accounts);
        self.minor.lock().update_tables(state, &changes.minor);
        self.books.lock().revert_changes(&changes.minor.markets, &changes.books);
    }

    /// Calls `visit_roots` with the length and the subtree roots of every table outside the books but the market table, and
    /// of the books of `markets`.
    pub fn visit_subtree_roots(
        &self,
        markets: impl Iterator<Item = u32>,
        mut visit_roots: impl FnMut(Table, usize, &[Hash]),
    ) {
        for (table, tree) in [(Table::Wallets, &self.wallets), (Table::Accounts, &self.accounts)] {
            let tree = tree.lock();
            visit_roots(table, tree.length, tree.tree.get_nodes(DEPTH - SUBTREE_LEVEL_COUNT));
        }
        let mut visit = |table, tree: &TableTree| {
            visit_roots(table, tree.length, tree.tree.get_nodes(DEPTH - SUBTREE_LEVEL_COUNT))
        };
        let minor = self.minor.lock();
        visit(Table::Assets, &minor.assets);
        visit(Table::Holds, &minor.holds);
        visit(Table::Policies, &minor.policies);
        visit(Table::TradeSequences, &minor.trade_sequences);
        EXTENSION_TABLES
            .into_iter()
            .zip(minor.extensions.list_trees())
            .for_each(|(table, tree)| visit(table, tree));
        let copies = self.books.lock();
        for market in markets {
            for (table, tree) in [Table::Seats(market), Table::Orders(market)]
                .into_iter()
                .zip(&copies.books[market as usize].trees)
            {
                visit_roots(table, tree.get_length(), tree.get_subtree_roots());
            }
        }
    }

    pub fn compute_state_hash(&self, global: &Global) -> Hash {
        let (wallets, accounts, minor) = (self.wallets.lock(), self.accounts.lock(), self.minor.lock());
        let books = self.books.lock();
        let commits = [
            wallets.get_commit(),
            accounts.get_commit(),
            minor.assets.get_commit(),
            minor.holds.get_commit(),
            books.tree.get_commit(),
            minor.policies.get_commit(),
            minor.trade_sequences.get_commit(),
        ];
        hash_state(global, commits, minor.extensions.list_commits(), minor.governance_hashes)
    }
}
