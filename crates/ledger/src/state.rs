//! The tables and their trees, and the life cycle of a block: begin, commit, roll back.

use std::collections::VecDeque;
use std::sync::Arc;

use mesa_memory::{BaseTables, PackedTables};
use mesa_types::catalog::{CATALOG_ACCOUNT, CatalogOpening};
use mesa_types::masked_state::MaskedState;
use mesa_types::merkle::compute_list_root;
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::state::{
    Account, AccountListProof, AccountProof, Asset, Global, Limits, PolicyProof, ProofQuery, StateCommitment,
    StateTables, TableCommitment, TableDelta, TemporarySequence, TradeSequence, Wallet,
};
use mesa_types::tables::wrap_extension_tables;
use mesa_types::{
    AccountId, BlockResult, GenesisValidators, Governance, Hash, MarketId, ScheduledSet, SetOpening,
    StateDelta, WalletId,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::book::{Book, BookUndo};
use crate::book_commit::{commit_books, roll_back_books};
use crate::commitment::{HashedGovernance, extend_commitment};
use crate::entry::WriteSet;
use crate::fault::{FaultTrigger, LedgerFault};
use crate::holds::{Holds, HoldsUndo};
use crate::leaf_table::LeafTable;
use crate::merkle::HashedTree;
use crate::overlay_table::OverlayTable;
use crate::payment_logs::{PaymentLogs, PaymentLogsUndo};
use crate::policies::{Policies, PoliciesUndo};
use crate::record_tree::RecordTree;
use crate::table::Table;
use crate::temporary_sequences::TemporarySequences;
use crate::trade_sequences::TradeSequences;
use crate::tree_loader::TreeLoader;
use crate::undo::{Checkpoint, Journal, list_indexes};

/// A commit of fewer records runs on the calling thread, which saves wake-ups and takes about 2 ms at most.
const PARALLEL_COMMIT_RECORD_COUNT: usize = 4096;
/// The next block waits for a rollback, so that uses the pool from this many accounts and books.
const PARALLEL_ROLLBACK_RECORD_COUNT: usize = 512;

/// A record refers to one that does not exist.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} is {actual}, expected an index below {length}")]
pub struct InvalidState {
    field: &'static str,
    actual: u32,
    length: usize,
}

/// The number of records in each table that registry instructions append to.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each field is the length of the table that it names")]
pub struct TableLengths {
    pub wallet_count: u32,
    pub account_count: u32,
    pub asset_count: u32,
    pub market_count: u32,
}

/// The prior values of the records that a block's entries can write.
pub(crate) struct BlockCheckpoint {
    wallets: Checkpoint<Wallet>,
    pub(crate) accounts: Checkpoint<Account>,
    assets: Checkpoint<Asset>,
    market_count: usize,
    min_fee: u64,
    governance: Option<HashedGovernance>,
}

struct BlockUndo {
    /// The changed wallets and accounts, if the state owns its base tables.
    base_delta: Option<Box<StateDelta>>,
    checkpoint: BlockCheckpoint,
    holds: HoldsUndo,
    policies: PoliciesUndo,
    limits: Journal<Limits>,
    temporary_sequences: Journal<TemporarySequence>,
    payment_logs: PaymentLogsUndo,
    trade_sequences: Journal<TradeSequence>,
    books: Vec<(MarketId, BookUndo)>,
}

/// The state after the latest block, with the undo of every block that is not finalized.
pub struct State {
    pub(crate) global: Global,
    pub(crate) wallets: OverlayTable<Wallet>,
    pub(crate) accounts: OverlayTable<Account>,
    pub(crate) assets: Table<Asset>,
    pub(crate) policies: Policies,
    pub(crate) limits: LeafTable<Limits>,
    pub(crate) temporary_sequences: Mutex<TemporarySequences>,
    /// A transaction that takes this mutex holds no other.
    pub(crate) payment_logs: Mutex<PaymentLogs>,
    /// Only trade keys and key changes take this mutex, for one record at a time.
    pub(crate) trade_sequences: Mutex<TradeSequences>,
    pub(crate) governance: Option<HashedGovernance>,
    pub(crate) genesis: GenesisValidators,
    // The scheduler keeps these mutexes uncontended.
    pub(crate) holds: Mutex<Holds>,
    pub(crate) books: Vec<Mutex<Book>>,
    wallet_tree: RecordTree,
    account_tree: RecordTree,
    asset_tree: RecordTree,
    market_tree: HashedTree,
    /// The tree of [`MaskedState::markets_root`].
    masked_market_tree: HashedTree,
    /// Present between `begin_block` and `commit_block`.
    pub(crate) checkpoint: Option<BlockCheckpoint>,
    undo_log: VecDeque<BlockUndo>,
    base: BaseTables,
    owns_base: bool,
    /// The height of the last block without an undo.
    finalized_height: u64,
    /// `wallets` and `accounts` retain the records of each block above this height.
    released_height: u64,
    pub(crate) fault: FaultTrigger,
}

impl State {
    /// Copies, indexes and hashes `tables` on the global rayon pool. The state is the committer of its own base tables.
    pub fn new(tables: &StateTables, genesis: GenesisValidators) -> Result<Self, InvalidState> {
        let base = BaseTables::from_tables(0, tables);
        let trees = TreeLoader::from_tables(tables);
        Ok(Self { owns_base: true, ..Self::from_parts(base, tables, trees, genesis)? })
    }

    /// Reads the wallets and accounts from the base of `tables`, whose records `trees` has hashed, and copies the rest. The
    /// committer must apply a block to that base only once the block will not be rolled back.
    pub fn with_base(
        tables: &PackedTables,
        trees: TreeLoader,
        genesis: GenesisValidators,
    ) -> Result<Self, InvalidState> {
        Self::from_parts(tables.base.clone(), &tables.others, trees, genesis)
    }

    fn from_parts(
        base: BaseTables,
        tables: &StateTables,
        trees: TreeLoader,
        genesis: GenesisValidators,
    ) -> Result<Self, InvalidState> {
        validate_references(tables, base.accounts.get_length())?;
        let ((wallets, wallet_tree), (accounts, account_tree)) = rayon::join(
            || (OverlayTable::from_base(base.wallets.clone()), RecordTree::from(trees.wallets)),
            || (OverlayTable::from_base(base.accounts.clone()), RecordTree::from(trees.accounts)),
        );
        let assets = Table::from_records(&tables.assets);
        let books = (tables.markets.par_iter().enumerate())
            .map(|(index, market)| Mutex::new(Book::new(MarketId(index as u32), market)));
        let mut state = Self {
            global: tables.global,
            asset_tree: RecordTree::build_tree(&assets),
            holds: Mutex::new(Holds::new(&tables.holds, &tables.hold_terms, &accounts)),
            policies: Policies::new(&tables.policies, &wallets),
            wallets,
            accounts,
            assets,
            limits: LeafTable::new(&tables.limits),
            temporary_sequences: Mutex::new(TemporarySequences::new(&tables.temporary_sequences)),
            payment_logs: Mutex::new(PaymentLogs::new(tables)),
            trade_sequences: Mutex::new(TradeSequences::new(&tables.trade_sequences)),
            governance: tables.governance.clone().map(HashedGovernance::new),
            genesis,
            books: books.collect(),
            wallet_tree,
            account_tree,
            market_tree: HashedTree::default(),
            masked_market_tree: HashedTree::default(),
            checkpoint: None,
            undo_log: VecDeque::new(),
            owns_base: false,
            finalized_height: base.get_height(),
            released_height: base.get_height(),
            base,
            fault: FaultTrigger::default(),
        };
        state.rehash_markets(&Vec::from_iter(0..state.books.len() as u32));
        Ok(state)
    }

    /// Returns the global record.
    pub fn get_global(&self) -> &Global {
        &self.global
    }

    /// Returns the genesis validators.
    pub fn get_genesis(&self) -> &GenesisValidators {
        &self.genesis
    }

    /// Returns the governance record, which is absent until the first approval.
    pub fn get_governance(&self) -> Option<&Arc<Governance>> {
        self.governance.as_ref().map(|governance| &governance.record)
    }

    /// Returns the current lengths of the tables.
    pub fn get_table_lengths(&self) -> TableLengths {
        TableLengths {
            wallet_count: self.wallets.len(),
            account_count: self.accounts.len(),
            asset_count: self.assets.len(),
            market_count: self.books.len() as u32,
        }
    }

    /// Returns the wallet of `account`, if that exists.
    pub fn find_owner(&self, account: AccountId) -> Option<WalletId> {
        Some(self.accounts.get(account.0)?.wallet)
    }

    /// Computes `state_hash` as of the last commit.
    pub fn compute_hash(&self) -> Hash {
        self.get_commitment().compute_hash()
    }

    /// Returns the masked commitment as of the last commit.
    pub fn get_masked_state(&self) -> MaskedState {
        let accounts = TableCommitment { root: Hash::ZERO, ..self.account_tree.get_commitment() };
        let markets = self.masked_market_tree.get_commitment();
        let commitment = self.build_commitment(accounts, TableCommitment::default(), markets);
        MaskedState { commitment, markets_root: markets.root }
    }

    /// Returns `commit(holds)` with the extension tables hashed into its root.
    fn commit_holds(&self) -> TableCommitment {
        let [logs, pages, records] = self.payment_logs.lock().get_commitments();
        let (holds, sequences) = (self.holds.lock(), self.temporary_sequences.lock().get_commitment());
        let extensions =
            [self.limits.get_commitment(), holds.get_terms_commitment(), sequences, logs, pages, records];
        TableCommitment {
            root: wrap_extension_tables(holds.get_commitment().root, &extensions),
            ..holds.get_commitment()
        }
    }

    fn get_commitment(&self) -> StateCommitment {
        let holds = self.commit_holds();
        self.build_commitment(self.account_tree.get_commitment(), holds, self.market_tree.get_commitment())
    }

    fn build_commitment(
        &self,
        accounts: TableCommitment,
        holds: TableCommitment,
        markets: TableCommitment,
    ) -> StateCommitment {
        let commitment = StateCommitment {
            global: self.global,
            wallets: self.wallet_tree.get_commitment(),
            accounts,
            assets: self.asset_tree.get_commitment(),
            holds,
            markets,
        };
        let trade_sequences = self.trade_sequences.lock().get_commitment();
        extend_commitment(
            commitment,
            self.policies.as_records().get_commitment(),
            trade_sequences,
            self.governance.as_ref(),
        )
    }

    /// Proves an account against `result`, the latest block's. Returns `None` if it does not exist.
    pub fn prove_account(&self, query: impl Into<ProofQuery>, result: BlockResult) -> Option<AccountProof> {
        let ProofQuery { account_id, listed_ids } = query.into();
        let account = self.accounts.get(account_id.0)?;
        let path = self.account_tree.get_path(&self.accounts, account_id.0);
        let wallet = self.wallets.read(account.wallet.0);
        let owner = Some(Box::new((wallet, self.wallet_tree.get_path(&self.wallets, account.wallet.0))));
        let prove_policy = |index| PolicyProof {
            policy: self.policies.as_table().read(index),
            path: self.policies.as_records().get_path(index),
            policy_count: self.policies.as_table().len(),
            markets_root: self.market_tree.get_commitment().root,
        };
        let policy = wallet.get_policy_index().map(prove_policy).map(Box::new);
        let catalog = (account_id == CATALOG_ACCOUNT).then(|| Box::new(self.open_catalog()));
        let holds_root = self.commit_holds().root;
        let trade_sequence =
            self.trade_sequences.lock().prove_sequence(account.wallet, holds_root).map(Box::new);
        Some(AccountProof {
            account_id,
            account,
            path,
            commitment: self.get_commitment(),
            result,
            owner,
            policy,
            catalog,
            trade_sequence,
            list: self.prove_account_list(&listed_ids),
        })
    }

    fn prove_account_list(&self, ids: &[AccountId]) -> AccountListProof {
        let read_leaf = |id: &AccountId| Some((id.0, bytemuck::cast(self.accounts.get(id.0)?)));
        let (leaves, mut siblings) = (Vec::from_iter(ids.iter().filter_map(read_leaf)), Vec::new());
        compute_list_root(leaves.clone(), |level, index| {
            siblings.push(self.account_tree.get_node(&self.accounts, level, index));
            siblings.last().copied()
        });
        AccountListProof { leaves, siblings }
    }

    fn open_catalog(&self) -> CatalogOpening {
        CatalogOpening {
            assets: (0..self.assets.len()).map(|index| self.assets.read(index)).collect(),
            markets: self.books.iter().map(|book| book.lock().get_opening()).collect(),
            policies: self.policies.as_records().get_commitment(),
            governance: self.governance.as_ref().map(|hashed| (hashed.approvals_hash, hashed.set_hash)),
        }
    }

    /// Arms `fault` for one occurrence, or disarms with `None`.
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<LedgerFault>) {
        self.fault = FaultTrigger::new(fault);
    }

    /// Starts a block by saving the records in `write_set`, which also loads them into the cache. If `is_parallel`,
    /// it uses the current rayon pool.
    pub fn begin_block(&mut self, write_set: &WriteSet, is_parallel: bool) {
        assert!(self.checkpoint.is_none(), "begin_block was called before the previous commit_block");
        let mut account_indexes = write_set.accounts.clone();
        // Adding the treasury in `finish_block` would move every saved record.
        if let Err(position) = account_indexes.binary_search(&self.global.treasury.0) {
            account_indexes.insert(position, self.global.treasury.0);
        }
        self.wallets.begin_block();
        self.accounts.begin_block();
        let save_wallets = || Checkpoint::new(&mut self.wallets, write_set.wallets.clone());
        let save_accounts = || Checkpoint::new(&mut self.accounts, account_indexes);
        let (wallets, accounts) = if is_parallel {
            rayon::join(save_wallets, save_accounts)
        } else {
            ({ save_wallets }(), { save_accounts }())
        };
        if self.fault.is_armed(LedgerFault::EarlyRelease) {
            for &index in &write_set.accounts {
                self.base
                    .accounts
                    .get_record(index as usize)
                    .inspect(|account| self.accounts.write(index, account));
            }
        }
        let assets = Checkpoint::new(&mut self.assets, write_set.assets.clone());
        self.checkpoint = Some(BlockCheckpoint {
            wallets,
            accounts,
            assets,
            market_count: self.books.len(),
            min_fee: self.global.min_fee,
            governance: self.governance.clone(),
        });
    }

    /// Hashes the block's changes, keeps their undo, and returns exactly the appended and the changed records.
    pub fn commit_block(&mut self) -> StateDelta {
        self.commit_block_with_threshold(PARALLEL_COMMIT_RECORD_COUNT)
    }

    /// Like [`Self::commit_block`], but the tables are hashed in parallel from `min_parallel_record_count` written records.
    pub fn commit_block_with_threshold(&mut self, min_parallel_record_count: usize) -> StateDelta {
        let checkpoint = self.checkpoint.take().expect("commit_block follows begin_block");
        let mut changed_books: Vec<&mut Book> = (self.books.iter_mut().map(Mutex::get_mut))
            .filter(|book| book.count_writes() > 0 || book.id.to_index() >= checkpoint.market_count)
            .collect();
        let book_write_count: usize = changed_books.iter().map(|book| book.count_writes()).sum();
        let payment_logs = self.payment_logs.get_mut();
        let is_parallel = rayon::current_num_threads() > 1
            && checkpoint.accounts.count_records() + book_write_count + payment_logs.count_writes()
                >= min_parallel_record_count;

        let commit_wallets = || {
            let (table, saved) = (&self.wallets, &checkpoint.wallets);
            concatenate_deltas(self.wallet_tree.update_parts(table, &saved.list_candidates(table), |part| {
                let delta = saved.find_changes(table, part);
                (list_indexes(&delta), delta)
            }))
        };
        let commit_accounts = || {
            let (table, saved) = (&self.accounts, &checkpoint.accounts);
            let candidates = saved.list_candidates(table);
            concatenate_deltas(self.account_tree.update_parts(table, &candidates, |part| {
                let delta = saved.find_changes(table, part);
                let mut changed = list_indexes(&delta);
                if let Some(&last_index) = changed.last()
                    && part.last() == candidates.last()
                    && self.fault.try_fire(LedgerFault::WrongMerkleNode)
                {
                    changed.retain(|index| index / 4 != last_index / 4);
                }
                (changed, delta)
            }))
        };
        let mut commit_books = || commit_books(&mut changed_books, checkpoint.market_count, is_parallel);
        let mut commit_logs = || payment_logs.commit_changes();
        let ((accounts, (log_delta, log_undo)), (wallets, (markets, book_undos))) = match is_parallel {
            true => rayon::join(
                || rayon::join(commit_accounts, commit_logs),
                || rayon::join(commit_wallets, commit_books),
            ),
            false => (({ commit_accounts }(), commit_logs()), ({ commit_wallets }(), commit_books())),
        };

        let candidates = checkpoint.assets.list_candidates(&self.assets);
        let assets = checkpoint.assets.find_changes(&self.assets, &candidates);
        self.asset_tree.update_table(&self.assets, &list_indexes(&assets));
        let mut delta = StateDelta::default();
        let hold_undo = self.holds.get_mut().commit_changes(&mut delta);
        (delta.payment_logs, delta.payment_pages, delta.payment_records) = log_delta;
        let (limits, limits_undo) = self.limits.commit_changes();
        let (temporary_sequences, temporary_undo) = self.temporary_sequences.get_mut().commit_changes();
        self.rehash_markets(&Vec::from_iter(markets.iter().map(|market| market.id.0)));
        let books = markets.iter().map(|market| market.id).zip(book_undos).collect();
        let (policies, policy_undo) = self.policies.commit_changes();
        let (trade_sequences, sequence_undo) = self.trade_sequences.get_mut().commit_changes();
        let min_fee = Some(self.global.min_fee).filter(|min_fee| *min_fee != checkpoint.min_fee);
        let governance = self.get_governance().filter(|_| self.governance != checkpoint.governance).cloned();
        let scheduled_set = self
            .open_scheduled_set(checkpoint.governance.as_ref().map_or(0, |prior| prior.record.set.number));
        let copy_changes = || {
            Box::new(StateDelta {
                wallets: wallets.clone(),
                accounts: accounts.clone(),
                ..StateDelta::default()
            })
        };
        self.undo_log.push_back(BlockUndo {
            base_delta: self.owns_base.then(copy_changes),
            checkpoint,
            holds: hold_undo,
            policies: policy_undo,
            limits: limits_undo,
            temporary_sequences: temporary_undo,
            payment_logs: log_undo,
            trade_sequences: sequence_undo,
            books,
        });
        StateDelta {
            wallets,
            accounts,
            assets,
            limits,
            temporary_sequences,
            markets,
            policies,
            trade_sequences,
            governance,
            min_fee,
            scheduled_set,
            ..delta
        }
    }

    /// Returns the validator set with the rest of the state's preimage, unless its number is `prior_number`.
    fn open_scheduled_set(&self, prior_number: u32) -> Option<Arc<ScheduledSet>> {
        let governance =
            self.governance.as_ref().filter(|governance| governance.record.set.number != prior_number)?;
        let opening = SetOpening {
            commitment: self.get_commitment(),
            assets_root: self.asset_tree.get_commitment().root,
            approvals_hash: governance.approvals_hash,
        };
        Some(Arc::new(ScheduledSet { set: governance.record.set.clone(), opening }))
    }

    /// Reverts the latest committed block.
    ///
    /// # Panics
    /// If its undo was discarded.
    pub fn roll_back_block(&mut self) {
        let undo = self.undo_log.pop_back().expect("a finalized block is never rolled back");
        let BlockCheckpoint { wallets, accounts, assets, market_count, min_fee, governance } =
            undo.checkpoint;
        (self.global.min_fee, self.governance) = (min_fee, governance);
        self.policies.roll_back(&undo.policies);
        self.limits.roll_back(&undo.limits);
        self.temporary_sequences.get_mut().roll_back(&undo.temporary_sequences, |_, _| {});
        self.payment_logs.get_mut().roll_back(&undo.payment_logs);
        self.trade_sequences.get_mut().roll_back(&undo.trade_sequences);
        self.holds.get_mut().roll_back(&undo.holds, &self.accounts);
        let changed = assets.restore_records(&mut self.assets);
        self.asset_tree.update_table(&self.assets, &changed);
        let is_parallel = accounts.count_records() + undo.books.len() >= PARALLEL_ROLLBACK_RECORD_COUNT;
        let restore_wallets = || {
            let changed = wallets.restore_records(&mut self.wallets);
            self.wallets.release_newest_block();
            self.wallet_tree.update_table(&self.wallets, &changed);
        };
        let restore_accounts = || {
            let changed = accounts.restore_records(&mut self.accounts);
            self.accounts.release_newest_block();
            self.account_tree.update_table(&self.accounts, &changed);
        };
        let changed = Vec::from_iter(undo.books.iter().map(|(id, _)| id.0));
        let restore_books =
            || roll_back_books(self.books.iter_mut().map(Mutex::get_mut), undo.books, is_parallel);
        match is_parallel {
            true => _ = rayon::join(restore_accounts, || rayon::join(restore_wallets, restore_books)),
            false => _ = (restore_accounts(), restore_wallets(), restore_books()),
        }
        self.books.truncate(market_count);
        self.rehash_markets(&changed);
    }

    /// Discards the undo of the oldest block that has one, which can then not be rolled back. It also releases the records
    /// of the earlier such blocks that the committer has applied.
    pub fn discard_oldest_undo(&mut self) {
        let Some(undo) = self.undo_log.pop_front() else { return };
        undo.base_delta.iter().for_each(|delta| self.base.apply_delta(delta));
        self.finalized_height += 1;
        let height = self.finalized_height.min(self.base.get_height());
        for _ in std::mem::replace(&mut self.released_height, height)..height {
            self.wallets.release_oldest_block();
            self.accounts.release_oldest_block();
        }
    }

    /// Returns the number of wallets and accounts that are not read from the base tables.
    pub fn count_retained_records(&self) -> usize {
        self.wallets.count_retained_records() + self.accounts.count_retained_records()
    }

    fn rehash_markets(&mut self, changed: &[u32]) {
        let update_tree = |tree: &mut HashedTree, get_leaf: fn(&Book) -> Hash| {
            tree.update_leaves(self.books.len() as u32, changed, |batch, leaves| {
                for (index, leaf) in batch.iter().zip(leaves) {
                    *leaf = self.books.get(*index as usize).map_or(Hash::ZERO, |book| get_leaf(&book.lock()));
                }
            });
        };
        update_tree(&mut self.market_tree, |book| book.leaf);
        update_tree(&mut self.masked_market_tree, |book| book.masked_leaf);
    }
}

fn concatenate_deltas<R: Copy>(parts: Vec<TableDelta<R>>) -> TableDelta<R> {
    TableDelta(Vec::from_iter(parts.into_iter().map(|part| part.0)).concat())
}

/// Checks the indexes that execution uses without an existence check.
fn validate_references(tables: &StateTables, account_count: usize) -> Result<(), InvalidState> {
    let check_index = |field, actual: u32, length: usize| {
        if (actual as usize) < length { Ok(()) } else { Err(InvalidState { field, actual, length }) }
    };
    check_index("treasury", tables.global.treasury.0, account_count)?;
    for hold in tables.holds.iter().filter(|hold| hold.amount != 0) {
        check_index("a hold's source account", hold.get_from().0, account_count)?;
        check_index("a hold's destination account", hold.get_to().0, account_count)?;
    }
    if let Some(last_index) = (tables.payment_pages.len() * RECORDS_PER_PAGE as usize).checked_sub(1) {
        check_index("the last payment page's last record", last_index as u32, tables.payment_records.len())?;
    }
    for market in &tables.markets {
        for order in market.orders.iter().filter(|order| order.quantity != 0) {
            check_index("an order's seat", order.seat, market.seats.len())?;
        }
    }
    Ok(())
}
