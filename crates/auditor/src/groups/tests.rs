//! An auditor with an external source that lags, lies or is written concurrently, against one with its own source.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{GroupMismatch, GroupSource, GroupedTable};
use crate::fault::Fault;
use crate::test_support::instructions::*;
use crate::test_support::version_7::encode_accept_hold;
use crate::test_support::{Draft, ZERO, build_snapshot, build_versioned_block, derive_key, encode};
use crate::{Auditor, BlockResult, CheckedBlock, ExecuteError, HashedTables, SnapshotError, Table};
use GroupedTable::{Accounts, Wallets};

const ASSET_COUNT: u32 = 3;
const FIRST_TABLE_OFFSET: usize = 212;
const BALANCE_OFFSET: usize = 8;

/// Changes the bytes of a group after it was copied. Its arguments are the table and the group.
type Corruption = Box<dyn FnMut(GroupedTable, u32, &mut [u8]) + Send>;

#[derive(Default)]
struct TestSource {
    tables: [Mutex<Vec<u8>>; 2],
    height: AtomicU64,
    corrupt_group: Mutex<Option<Corruption>>,
    copy_count: AtomicUsize,
}

fn get_record_size(table: GroupedTable) -> usize {
    table.get_group_bytes() / table.get_group_length()
}

impl TestSource {
    fn write_record(&self, table: GroupedTable, index: u32, record: &[u8]) {
        let (mut bytes, end) = (self.tables[table as usize].lock(), (index as usize + 1) * record.len());
        let length = bytes.len().max(end);
        bytes.resize(length, 0);
        bytes[end - record.len()..end].copy_from_slice(record);
    }

    /// Each record is garbage before it gets its value, as a torn one would be.
    fn apply_block(&self, result: &BlockResult) {
        for changes in result.iter_changes() {
            let table = match changes.table {
                Table::Wallets => Wallets,
                Table::Accounts => Accounts,
                _ => continue,
            };
            let garbage = vec![0xAB; changes.record_size];
            changes.indexes.iter().for_each(|index| self.write_record(table, *index, &garbage));
            changes.iter_records().for_each(|(index, _, after)| self.write_record(table, index, after));
        }
        self.height.store(result.head.height, Ordering::Release);
    }

    fn flip_byte(&self, table: GroupedTable, index: u32, offset: usize) {
        self.tables[table as usize].lock()[index as usize * get_record_size(table) + offset] ^= 1;
    }

    fn set_corruption(&self, corrupt_group: impl FnMut(GroupedTable, u32, &mut [u8]) + Send + 'static) {
        *self.corrupt_group.lock() = Some(Box::new(corrupt_group));
    }
}

impl GroupSource for TestSource {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        assert!(groups.len() <= 16 && bytes.len() == groups.len() * table.get_group_bytes());
        self.copy_count.fetch_add(groups.len(), Ordering::Relaxed);
        for (group, copy) in groups.iter().zip(bytes.chunks_mut(table.get_group_bytes())) {
            let stored = self.tables[table as usize].lock();
            let stored_group = stored.chunks(copy.len()).nth(*group as usize).unwrap_or_default();
            copy[..stored_group.len()].copy_from_slice(stored_group);
            self.corrupt_group.lock().iter_mut().for_each(|corrupt_group| corrupt_group(table, *group, copy));
        }
    }

    fn prefetch_groups(&self, _: GroupedTable, _: &[u32]) {}

    fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }
}

fn write_snapshot(auditor: &Auditor) -> Vec<u8> {
    let mut snapshot = Vec::new();
    auditor.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

/// `corrupt_source` runs after the records were hashed.
fn load_with_source(
    snapshot: &[u8],
    corrupt_source: impl FnOnce(&TestSource),
) -> (Result<Auditor, SnapshotError>, Arc<TestSource>) {
    let (prefix, mut remaining) = snapshot.split_at(FIRST_TABLE_OFFSET);
    let records = [Wallets, Accounts].map(|table| {
        let length: u32 = bytemuck::pod_read_unaligned(remaining.split_off(..4).unwrap());
        (length as usize, remaining.split_off(..length as usize * get_record_size(table)).unwrap())
    });
    let (tables, ()) = HashedTables::load(records.map(|(length, _)| length), |sinks| {
        sinks.into_iter().zip(records).for_each(|(sink, (_, bytes))| sink(0, bytes))
    })
    .unwrap();
    let source = Arc::new(TestSource {
        tables: records.map(|(_, bytes)| bytes.to_vec().into()),
        ..Default::default()
    });
    corrupt_source(&source);
    (Auditor::load_with_source(&[prefix, remaining].concat()[..], tables, source.clone()), source)
}

struct Pair {
    auditor: Auditor,
    source: Arc<TestSource>,
    /// Has its own source.
    reference: Auditor,
    key: [u8; 32],
    rules_version: u8,
}

impl Pair {
    fn new(wallet_count: usize) -> Self {
        let key = derive_key(0);
        Self::from_snapshot(&build_snapshot(&vec![key; wallet_count], ASSET_COUNT, u64::MAX))
    }

    fn from_snapshot(snapshot: &[u8]) -> Self {
        let (auditor, source) = load_with_source(snapshot, |_| ());
        Self {
            auditor: auditor.unwrap(),
            source,
            reference: Auditor::load_snapshot(snapshot).unwrap(),
            key: derive_key(0),
            rules_version: 1,
        }
    }

    fn draft_transaction(&self, wallet: u32, accounts: &[u32], instruction: Vec<u8>) -> Draft {
        let resources = [(0, wallet), (4, 0), (5, 0)].into_iter().chain(accounts.iter().map(|id| (1, *id)));
        Draft {
            signers: vec![(wallet, 0)],
            is_sponsored: false,
            nonce: self.reference.get_nonce(wallet).unwrap(),
            expiry_slot: u64::MAX,
            fee: 1,
            fee_account: ASSET_COUNT * wallet,
            writes: resources.collect(),
            reads: Vec::new(),
            instruction,
            envelope: None,
        }
    }

    /// Transfers 1 unit of asset 1.
    fn draft_transfer(&self, payer: u32, payee: u32) -> Draft {
        let [from, to] = [payer, payee].map(|wallet| ASSET_COUNT * wallet + 1);
        self.draft_transaction(payer, &[from, to], encode_transfer(from, to, 1))
    }

    fn check_block(&self, drafts: &[Draft]) -> CheckedBlock {
        let (head, signer) = (self.reference.get_head(), encode![self.key, ZERO, ZERO]);
        let entries =
            Vec::from_iter(drafts.iter().map(|draft| [draft.encode_body(), signer.clone()].concat()));
        let (header, payload) = build_versioned_block(self.rules_version, &head, head.slot + 1, &entries);
        self.reference
            .get_checker()
            .check_block_with_verdicts(&header, &payload, &vec![true; drafts.len()])
            .unwrap()
    }

    #[track_caller]
    fn execute_block(&mut self, drafts: &[Draft]) -> BlockResult {
        let block = self.check_block(drafts);
        let expected = self.reference.execute_block(&block).unwrap();
        assert!(self.auditor.execute_block(&block).unwrap() == expected, "the results differ");
        expected
    }

    #[track_caller]
    fn apply_transactions(&mut self, drafts: &[Draft]) -> BlockResult {
        let result = self.execute_block(drafts);
        assert!(result.iter_receipts().all(|receipt| receipt[32..34] == [0, 0]), "a transaction failed");
        result
    }

    fn finalize_block(&mut self, result: &BlockResult) {
        self.auditor.finalize_block(&result.block_id).unwrap();
    }

    /// Checks that the block has no result, and that the auditor refuses everything afterwards.
    #[track_caller]
    fn assert_mismatch(mut self, drafts: &[Draft], table: GroupedTable, index: u32) {
        let (block, head) = (self.check_block(drafts), self.auditor.get_head());
        let mismatch = GroupMismatch { table, group: index / table.get_group_length() as u32 };
        assert_eq!(self.auditor.execute_block(&block).err(), Some(ExecuteError::GroupMismatch(mismatch)));
        assert_eq!(self.auditor.rollback_to(&head.block_id), Ok(()));
        assert_eq!(self.auditor.execute_block(&self.check_block(&[])).err(), Some(mismatch.into()));
        assert_eq!(self.auditor.read_records(Table::Assets, 0, &mut [0; 32]), Err(mismatch));
        assert!(self.auditor.write_snapshot(Vec::new()).is_err());
        assert_eq!(self.auditor.get_head(), head);
    }

    /// Each of `payer_count` consecutive wallets transfers, settles with a failing leg, opens a wallet or places a hold.
    fn draw_block(&self, rng: &mut StdRng, wallet_count: u32, payer_count: u32) -> Vec<Draft> {
        let first_payer = rng.random_range(0..=wallet_count - payer_count);
        let draw_transaction = |payer: u32| {
            let payee = rng.random_range(0..wallet_count);
            let [from, to] = [payer, payee].map(|wallet| ASSET_COUNT * wallet + 1);
            let instruction = match rng.random_range(0..10) {
                0 => encode_settle(&[(from, to, 1), (from, to, u64::MAX)]),
                1 => encode_place_hold(from, to, 5, self.reference.get_head().slot + rng.random_range(1..5)),
                2 => {
                    return Draft {
                        fee: 100,
                        ..self.draft_transaction(0, &[], encode_open_wallet(rng.random()))
                    };
                }
                _ => encode_transfer(from, to, 1),
            };
            self.draft_transaction(payer, &[from, to], instruction)
        };
        (first_payer..first_payer + payer_count).map(draw_transaction).collect()
    }
}

#[test]
fn every_wrong_byte_of_a_used_group_is_a_mismatch() {
    let snapshot = write_snapshot(&Pair::new(40).reference);
    // Wallet 9 pays wallet 21. Wallet 10 and account 79 are siblings that no program reads. Account 0 is the treasury.
    for (table, index) in
        [(Wallets, 9), (Wallets, 10), (Accounts, 27), (Accounts, 64), (Accounts, 79), (Accounts, 0)]
    {
        for offset in 0..get_record_size(table) {
            let pair = Pair::from_snapshot(&snapshot);
            pair.source.flip_byte(table, index, offset);
            let drafts = [pair.draft_transfer(9, 21)];
            pair.assert_mismatch(&drafts, table, index);
        }
    }
}

#[test]
fn stale_record_is_a_mismatch() {
    let mut pair = Pair::new(40);
    let result = pair.apply_transactions(&[pair.draft_transfer(9, 21)]);
    let stale_accounts = pair.source.tables[Accounts as usize].lock()[64 * 32..].to_vec();
    pair.source.apply_block(&result);
    pair.source.tables[Accounts as usize].lock()[64 * 32..].copy_from_slice(&stale_accounts);
    pair.finalize_block(&result);
    pair.apply_transactions(&[]);
    let drafts = [pair.draft_transfer(21, 30)];
    pair.assert_mismatch(&drafts, Accounts, 64);
}

#[test]
fn overlay_is_kept_until_the_source_has_applied_a_finalized_block() {
    let mut pair = Pair::new(40);
    let result = pair.apply_transactions(&[pair.draft_transfer(9, 21)]);
    pair.finalize_block(&result);
    pair.apply_transactions(&[]);
    let unfinalized = pair.apply_transactions(&[pair.draft_transfer(9, 30)]);
    pair.source.apply_block(&result);
    // A source that reports too much releases no unfinalized block.
    pair.source.height.store(u64::MAX, Ordering::Release);
    pair.apply_transactions(&[]);
    assert_eq!(write_snapshot(&pair.auditor), write_snapshot(&pair.reference));
    pair.finalize_block(&unfinalized);
    pair.apply_transactions(&[]);
    let drafts = [pair.draft_transfer(9, 30)];
    pair.assert_mismatch(&drafts, Wallets, 9);
}

#[test]
fn sibling_that_changes_after_its_verification_reaches_no_hash() {
    let mut pair = Pair::new(40);
    let mut copied_groups = Vec::new();
    pair.source.set_corruption(move |table, group, bytes| {
        *bytes.last_mut().unwrap() ^= u8::from(copied_groups.contains(&(table, group)));
        copied_groups.push((table, group));
    });
    let parent = pair.auditor.get_head();
    pair.apply_transactions(&[pair.draft_transfer(9, 21)]);
    // The undo reads no record either.
    let copy_count = pair.source.copy_count.load(Ordering::Relaxed);
    pair.auditor.rollback_to(&parent.block_id).unwrap();
    pair.reference.rollback_to(&parent.block_id).unwrap();
    assert_eq!(pair.apply_transactions(&[]).state_hash, parent.state_hash);
    assert_eq!(pair.source.copy_count.load(Ordering::Relaxed), copy_count);
    // Each block verifies again.
    let drafts = [pair.draft_transfer(9, 21)];
    pair.assert_mismatch(&drafts, Wallets, 9);
}

#[test]
fn one_wrong_copy_is_retried() {
    let mut pair = Pair::new(40);
    let mut is_torn = true;
    pair.source.set_corruption(move |_, _, bytes| bytes[0] ^= u8::from(std::mem::take(&mut is_torn)));
    pair.apply_transactions(&[pair.draft_transfer(9, 21)]);
}

#[test]
fn source_cannot_change_the_length_of_a_table() {
    // The last groups have 2 wallets and 14 accounts.
    let mut pair = Pair::new(10);
    let records = pair.source.tables.each_ref().map(|table| table.lock().clone());
    pair.source.write_record(Wallets, 10, &records[0][..80]);
    pair.source.write_record(Accounts, 31, &records[1][32..64]);
    let result = pair.execute_block(&[pair.draft_transfer(9, 10)]);
    assert_eq!(crate::get_code_name(result.find_receipt(0).unwrap()[32].into()), Some("unknown_account"));
    assert_eq!((pair.auditor.read_wallet(10), pair.auditor.read_account(31)), (Ok(None), Ok(None)));
    pair.apply_transactions(&[pair.draft_transaction(0, &[], encode_open_wallet([5; 32]))]);
    assert_eq!(write_snapshot(&pair.auditor), write_snapshot(&pair.reference));

    let pair = Pair::new(10);
    pair.source.tables[Accounts as usize].lock().truncate(29 * 32);
    let drafts = [pair.draft_transfer(8, 1)];
    pair.assert_mismatch(&drafts, Accounts, 29);
}

#[test]
fn each_bug_of_the_overlay_is_a_mismatch() {
    for fault in [Fault::OverlayReleasesEarly, Fault::OverlayCorruptsRecords, Fault::OverlaySkipsUndo] {
        let mut pair = Pair::new(40);
        pair.auditor.set_fault(Some(fault));
        let parent = pair.auditor.get_head();
        pair.apply_transactions(&[pair.draft_transfer(9, 21)]);
        if fault == Fault::OverlaySkipsUndo {
            pair.auditor.rollback_to(&parent.block_id).unwrap();
            pair.reference.rollback_to(&parent.block_id).unwrap();
        }
        let drafts = [pair.draft_transfer(30, 21)];
        pair.assert_mismatch(&drafts, Accounts, 64);
    }
}

#[test]
fn groups_that_no_instruction_names_are_verified() {
    // The account of an expiring hold.
    let mut pair = Pair::new(40);
    let expiry_slot = pair.auditor.get_head().slot + 2;
    pair.apply_transactions(&[pair.draft_transaction(
        21,
        &[64, 4],
        encode_place_hold(64, 4, 5, expiry_slot),
    )]);
    pair.source.flip_byte(Accounts, 70, BALANCE_OFFSET);
    pair.assert_mismatch(&[], Accounts, 64);

    // The list of a wallet's accounts, in which the source has made a cycle.
    let pair = Pair::new(40);
    pair.source.tables[Accounts as usize].lock()[65 * 32 + 24] = 65;
    let mut draft = pair.draft_transaction(0, &[], encode_open_account(21, 0));
    draft.writes.extend([(0, 21), (2, 0)]);
    pair.assert_mismatch(&[draft], Accounts, 65);
}

#[test]
fn group_that_only_the_invariants_read_is_verified() {
    // The programs reject the nonce. The invariants copy the payee's wallet all the same.
    let pair = Pair { rules_version: 7, ..Pair::new(40) };
    pair.source.flip_byte(Wallets, 21, 0);
    let draft =
        Draft { nonce: 5, ..pair.draft_transaction(1, &[4, 64], encode_accept_hold(4, 64, 0, [1; 20])) };
    pair.assert_mismatch(&[draft], Wallets, 21);
}

#[test]
fn declared_groups_that_no_instruction_names_are_not_copied() {
    let mut pair = Pair::new(400);
    let accounts = Vec::from_iter((0..60).map(|group| 16 * group));
    let copy_count = pair.source.copy_count.load(Ordering::Relaxed);
    pair.apply_transactions(&[pair.draft_transaction(1, &accounts, encode_noop())]);
    assert_eq!(pair.source.copy_count.load(Ordering::Relaxed), copy_count + 2);
}

#[test]
fn reads_and_loads_report_a_mismatch() {
    let mut pair = Pair::new(40);
    let genesis = write_snapshot(&pair.reference);
    pair.apply_transactions(&[pair.draft_transaction(21, &[64, 4], encode_place_hold(64, 4, 5, 100))]);
    let expected = pair.reference.get_table_bytes(Table::Accounts);
    let mut bytes = [1; 32 * 110];
    pair.auditor.read_records(Table::Accounts, 15, &mut bytes).unwrap();
    assert_eq!(bytes[..], [&expected[32 * 15..], &[0; 32 * 5]].concat());

    let mismatch = GroupMismatch { table: Accounts, group: 4 };
    pair.source.flip_byte(Accounts, 70, BALANCE_OFFSET);
    assert_eq!(pair.auditor.read_records(Table::Accounts, 15, &mut bytes), Err(mismatch));
    assert_eq!(pair.auditor.read_account(64), Err(mismatch));
    assert_eq!(pair.auditor.read_account(63), pair.reference.read_account(63));
    assert_eq!(
        mismatch.to_string(),
        "accounts 64 to 79 in memory do not hash to the node in the auditor's tree"
    );
    for snapshot in [genesis, write_snapshot(&pair.reference)] {
        let (result, _) =
            load_with_source(&snapshot, |source| source.flip_byte(Accounts, 70, BALANCE_OFFSET));
        assert!(matches!(result, Err(SnapshotError::GroupMismatch(actual)) if actual == mismatch));
    }
}

/// The blocks are large enough for the helper threads. The reference is reloaded often, so that it uses no undo and
/// hardly any overlay.
#[test]
fn forks_and_a_concurrent_committer_change_no_result() {
    const WALLET_COUNT: u32 = 6000;
    let (mut pair, rng) = (Pair::new(WALLET_COUNT as usize), &mut StdRng::seed_from_u64(1));
    let (sender, finalized_blocks) = std::sync::mpsc::sync_channel::<BlockResult>(4);
    let source = pair.source.clone();
    let committer =
        std::thread::spawn(move || finalized_blocks.iter().for_each(|result| source.apply_block(&result)));
    // The last finalized block and its descendants, each with the snapshot after it.
    let mut chain = vec![(pair.apply_transactions(&[]), write_snapshot(&pair.reference))];
    let mut undone_count = 0;
    for _ in 0..60 {
        let payer_count = [0, 3, 40, 1500][rng.random_range(0..4)];
        let result = pair.execute_block(&pair.draw_block(rng, WALLET_COUNT, payer_count));
        chain.push((result, write_snapshot(&pair.reference)));
        let position = rng.random_range(0..chain.len());
        match rng.random_range(0..6) {
            0 => {
                undone_count += chain.drain(position + 1..).count();
                pair.auditor.rollback_to(&chain[position].0.block_id).unwrap();
                pair.reference = Auditor::load_snapshot(&chain[position].1[..]).unwrap();
            }
            1 | 2 => {
                // As in a node, the committer may be ahead of `finalize_block`.
                chain[1..=position].iter().for_each(|(result, _)| sender.send(result.clone()).unwrap());
                pair.auditor.finalize_block(&chain[position].0.block_id).unwrap();
                chain.drain(..position);
            }
            _ => {}
        }
        assert!(write_snapshot(&pair.auditor) == chain.last().unwrap().1, "the records differ");
        assert_eq!(
            pair.auditor.state.wallet_hold_counts.counts,
            pair.reference.state.wallet_hold_counts.counts
        );
    }
    drop(sender);
    committer.join().unwrap();
    assert!(undone_count > 10 && pair.auditor.get_table_length(Table::Wallets) > WALLET_COUNT + 4);
}

#[test]
fn mismatch_on_a_helper_thread_is_reported() {
    let pair = Pair::new(6000);
    pair.source.flip_byte(Accounts, 17_000, BALANCE_OFFSET);
    let drafts = Vec::from_iter((0..3000).map(|payer| pair.draft_transfer(payer, 2 * payer)));
    pair.assert_mismatch(&drafts, Accounts, 17_000);
}
