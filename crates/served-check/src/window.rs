//! The latest confirmed blocks, and the state after each of them.
//!
//! The small tables and the holds are copied whole. A wallet or an account is known from the last block that wrote or sampled it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytemuck::Pod;
use mesa_auditor::Table;
use mesa_auditor::records::{Account, Hold, HoldTerms, NONE, Policy, TradeSequence, Wallet};

use crate::block::{AuditedBlock, BlockState};
use crate::feed::{ObservedBlock, SmallTables};
use crate::hold_copy::{HoldCopy, iter_written_holds};
use crate::reference::RETAINED_FINALIZED_BLOCKS;

/// Beyond either limit, only the blocks that the reference retains too are kept.
const MAX_BLOCKS: usize = 1024;
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Window {
    /// Consecutive blocks, oldest first.
    blocks: VecDeque<Arc<AuditedBlock>>,
    byte_count: usize,
    /// The small tables after the block at this height.
    base: Option<(u64, SmallTables)>,
    pub hold_copy: HoldCopy,
    /// An earlier block that was fetched from the server.
    pub fetched_block: Option<Arc<AuditedBlock>>,
}

/// Writes the records of `table` that `state` changed into `records`.
fn apply_changes<R: Pod>(records: &mut Vec<R>, table: Table, state: &BlockState) {
    for changes in state.result.iter_changes().filter(|changes| changes.table == table) {
        let item_count = changes.record_size / size_of::<R>();
        for (index, _, after) in changes.iter_records() {
            let start = index as usize * item_count;
            records.resize(records.len().max(start + item_count), R::zeroed());
            bytemuck::cast_slice_mut(&mut records[start..][..item_count]).copy_from_slice(after);
        }
    }
}

impl Window {
    pub fn push_block(&mut self, ObservedBlock { block, tables, holds }: ObservedBlock) {
        if self.blocks.back().is_some_and(|tip| tip.head.block_id != block.header.parent_id) {
            *self = Self::default();
        }
        if self.base.is_none() {
            self.base = tables.map(|tables| (block.head.height, tables));
        }
        if let Some(state) = block.get_state() {
            self.hold_copy.add_block(state, holds);
        }
        self.byte_count += block.estimate_bytes();
        self.blocks.push_back(block);
    }

    /// Forgets what no answer at `finalized_height` or above needs.
    pub fn advance_base(&mut self, finalized_height: u64) {
        if let Some((mut height, mut tables)) = self.base.take() {
            while height < finalized_height
                && let Some(state) = self.get_state(height + 1)
            {
                let changed_tables = state.result.iter_changes().map(|changes| changes.table);
                for table in changed_tables.filter(|table| {
                    matches!(table, Table::Assets | Table::Markets | Table::Seats(_) | Table::Orders(_))
                }) {
                    apply_changes(tables.entry(table).or_default(), table, state);
                }
                height += 1;
            }
            self.base = Some((height, tables));
        }
        while let Some(height) = self.hold_copy.height.filter(|height| *height < finalized_height)
            && let Some(state) =
                self.find_position(height + 1).and_then(|position| self.blocks[position].get_state())
        {
            apply_changes(&mut self.hold_copy.holds, Table::Holds, state);
            self.hold_copy.height = Some(height + 1);
        }
        while (self.blocks.len() > MAX_BLOCKS || self.byte_count > MAX_BYTES)
            && self.blocks.len() > 1
            && let Some(block) = self
                .blocks
                .pop_front_if(|block| block.head.height + RETAINED_FINALIZED_BLOCKS <= finalized_height)
        {
            self.byte_count -= block.estimate_bytes();
        }
    }

    pub fn has_tables(&self) -> bool {
        self.base.is_some()
    }

    pub fn get_tip(&self) -> Option<&Arc<AuditedBlock>> {
        self.blocks.back()
    }

    pub fn get_tip_height(&self) -> u64 {
        self.get_tip().map_or(0, |tip| tip.head.height)
    }

    fn find_position(&self, height: u64) -> Option<usize> {
        let position = usize::try_from(height.checked_sub(self.blocks.front()?.head.height)?).ok()?;
        (position < self.blocks.len()).then_some(position)
    }

    pub fn get_block(&self, height: u64) -> Option<&Arc<AuditedBlock>> {
        let recent = self.find_position(height).map(|position| &self.blocks[position]);
        recent.or(self.fetched_block.as_ref().filter(|block| block.head.height == height))
    }

    pub fn get_state(&self, height: u64) -> Option<&BlockState> {
        self.blocks[self.find_position(height)?].get_state()
    }

    /// Returns a small table after the block at `height`.
    pub fn read_table<R: Pod>(&self, table: Table, height: u64) -> Option<Vec<R>> {
        let (base_height, tables) = self.base.as_ref().filter(|(base_height, _)| *base_height <= height)?;
        let mut records = bytemuck::pod_collect_to_vec(tables.get(&table).map_or(&[][..], Vec::as_slice));
        for height in base_height + 1..=height {
            apply_changes(&mut records, table, self.get_state(height)?);
        }
        Some(records)
    }

    /// Yields the live holds after the block at `height`, in any order. It does not copy the table, which can be large.
    pub fn iter_live_holds(&self, height: u64) -> Option<impl Iterator<Item = Hold>> {
        let base_height = self.hold_copy.height.filter(|base_height| *base_height <= height)?;
        let mut written = BTreeMap::new();
        for height in base_height + 1..=height {
            written.extend(iter_written_holds(self.get_state(height)?));
        }
        let mut written_indexes = Vec::from_iter(written.keys().copied()).into_iter().peekable();
        let base_records = self.hold_copy.holds.iter().copied().enumerate();
        let unwritten = base_records.filter(move |(index, _)| written_indexes.next_if_eq(index).is_none());
        Some(unwritten.chain(written).map(|(_, hold)| hold).filter(|hold| hold.amount > 0))
    }

    fn find_record<R: Pod>(
        &self,
        table: Table,
        id: u32,
        height: u64,
        get_samples: fn(&BlockState) -> &[(u32, R)],
    ) -> Option<R> {
        self.blocks.range(..=self.find_position(height)?).rev().find_map(|block| {
            let state = block.get_state()?;
            let changes = state.result.iter_changes().find(|changes| changes.table == table);
            match changes.and_then(|changes| changes.find_record(id)) {
                Some((_, after)) => Some(bytemuck::pod_read_unaligned(after)),
                None => get_samples(state).iter().find(|sample| sample.0 == id).map(|sample| sample.1),
            }
        })
    }

    /// Returns `None` if the value at `height` is unknown, and `Some(None)` if the wallet does not exist there.
    pub fn find_wallet(&self, id: u32, height: u64) -> Option<Option<Wallet>> {
        if id >= self.get_state(height)?.wallet_count {
            return Some(None);
        }
        self.find_record(Table::Wallets, id, height, |state| &state.sampled_wallets).map(Some)
    }

    /// Like [`Self::find_wallet`].
    pub fn find_account(&self, id: u32, height: u64) -> Option<Option<Account>> {
        if id >= self.get_state(height)?.account_count {
            return Some(None);
        }
        self.find_record(Table::Accounts, id, height, |state| &state.sampled_accounts).map(Some)
    }

    /// Returns `None` unless a retained block wrote the policy.
    pub fn find_policy(&self, index: u32, height: u64) -> Option<Policy> {
        self.find_record(Table::Policies, index, height, |_| &[])
    }

    /// Returns `None` unless a retained block wrote the trade sequence of `wallet`.
    pub fn find_trade_sequence(&self, wallet: u32, height: u64) -> Option<TradeSequence> {
        self.blocks.range(..=self.find_position(height)?).rev().find_map(|block| {
            let changes = block
                .get_state()?
                .result
                .iter_changes()
                .find(|changes| changes.table == Table::TradeSequences)?;
            let mut sequences =
                changes.iter_records().map(|(_, _, after)| bytemuck::pod_read_unaligned(after));
            sequences.find(|sequence: &TradeSequence| sequence.wallet == wallet)
        })
    }

    /// Returns `None` unless a retained block placed `hold` with its terms.
    pub fn find_terms_hash(&self, hold: &Hold) -> Option<[u8; 20]> {
        self.blocks.iter().rev().find_map(|block| {
            let result = &block.get_state()?.result;
            let find_changes = |table| result.iter_changes().find(|changes| changes.table == table);
            let (terms, holds) = (find_changes(Table::HoldTerms)?, find_changes(Table::Holds)?);
            terms.iter_records().find_map(|(_, _, after)| {
                let terms: HoldTerms = bytemuck::pod_read_unaligned(after);
                (holds.find_record(terms.hold.checked_sub(1)?)?.1 == bytemuck::bytes_of(hold))
                    .then_some(terms.terms_hash)
            })
        })
    }

    /// Returns all accounts of `wallet`, or `None` if one is unknown.
    pub fn list_accounts(&self, wallet: &Wallet, height: u64) -> Option<Vec<(u32, Account)>> {
        let (mut accounts, mut id) = (Vec::new(), wallet.last_account);
        while id != NONE {
            let account = self.find_account(id, height)??;
            accounts.push((id, account));
            id = account.previous_account;
        }
        Some(accounts)
    }
}
