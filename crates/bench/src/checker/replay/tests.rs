//! Plants each kind of violation in an otherwise correct chain.

use std::fs::File;

use mesa_client::api::encoding::Base64;
use mesa_storage::{Snapshot, SnapshotHeader};
use mesa_testnet::{InitialState, StateLayout};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{BlockHeader, BlockId, BlockResult, ChainId, Code, PayloadBuilder, WalletId};

use super::*;
use crate::history::HistoryRecord;
use crate::operation::Class;
use crate::schedule::{Arrival, SigningContext, sign_for_test};
use crate::{Workload, WorkloadName};

const CHAIN_ID: ChainId = ChainId([7; 32]);
const BLOCK_LENGTH: usize = 100;

/// What validators served and what clients saw.
struct Evidence {
    genesis_file: tempfile::NamedTempFile,
    schedule: Vec<Arrival>,
    /// Produces the correct results.
    producer: Auditor,
    blocks: Vec<RawBlock>,
    records: Vec<HistoryRecord>,
}

impl Evidence {
    fn generate_history(name: WorkloadName, transaction_count: usize) -> Self {
        let layout = StateLayout::new(300, 2000).unwrap();
        let tables = InitialState::Workload(layout).build_tables("", 1, 8_000_000);
        let state_hash = mesa_ledger::compute_state_hash(&tables);
        let result = BlockResult {
            parent_result_hash: Hash::ZERO,
            block_id: BlockId(CHAIN_ID.0),
            state_hash,
            receipts_hash: Hash::ZERO,
        };
        let genesis_file = tempfile::NamedTempFile::new().unwrap();
        Snapshot { header: SnapshotHeader::new(CHAIN_ID, Slot::GENESIS, 0, &result), tables }
            .write(genesis_file.path())
            .unwrap();
        let workload = Workload { name, rate: 1000, duration_us: u64::MAX, seed: 1 };
        let operations = workload.generate_operations(layout).unwrap().take(transaction_count);
        let schedule = sign_for_test(&SigningContext::new_for_test(CHAIN_ID, layout, 1), operations);
        let producer = Auditor::load_snapshot_file(genesis_file.path()).unwrap();
        let mut evidence = Self { genesis_file, schedule, producer, blocks: Vec::new(), records: Vec::new() };
        let indexes: Vec<_> = (0..transaction_count).collect();
        indexes.chunks(BLOCK_LENGTH).for_each(|block| evidence.append_block(block));
        evidence
    }

    fn new() -> Self {
        Self::generate_history(WorkloadName::Reference, 3 * BLOCK_LENGTH)
    }

    fn append_block(&mut self, indexes: &[usize]) {
        let mut payload = PayloadBuilder::default();
        indexes.iter().for_each(|index| payload.push(&self.schedule[*index].transaction.bytes));
        let (payload, head) = (payload.finish(), self.producer.get_head());
        let header = BlockHeader {
            rules_version: FIRST_RULES_VERSION,
            slot: Slot(head.slot + 1),
            height: head.height + 1,
            parent_id: BlockId(head.block_id),
            confirmed_id: BlockId(head.block_id),
            timestamp_ms: 0,
            payload_hash: Hash::digest(&[&payload]),
        };
        let checked = self.producer.get_checker().check_block(&header.encode(), &payload).unwrap();
        let executed = self.producer.execute_block(&checked).unwrap();
        let receipts = ReceiptList::decode(executed.receipt_bytes.clone()).unwrap();
        for (entry_index, receipt) in (0..indexes.len() as u32)
            .zip(receipts.iter())
            .filter(|(_, receipt)| !receipt.get_code().is_rejection())
        {
            let outcome = Some(Outcome { slot: header.slot, entry_index, code: receipt.get_code() as u16 });
            let id = self.schedule[indexes[entry_index as usize]].transaction.id;
            self.records.push(HistoryRecord {
                id,
                wallet: WalletId(0),
                nonce: 0,
                scheduled_us: 0,
                confirmed_us: None,
                finalized_us: None,
                outcome,
            });
        }
        let result = BlockResult {
            parent_result_hash: Hash(head.compute_result_hash()),
            block_id: BlockId(executed.block_id),
            state_hash: Hash(executed.state_hash),
            receipts_hash: Hash(executed.receipts_hash),
        };
        let receipts = Base64(executed.receipt_bytes.into());
        self.blocks.push(RawBlock { header, payload: Base64(payload), receipts, result, confirmation: None });
    }

    /// Makes the last block's served receipts claim that its first entry applied.
    fn claim_first_entry_applied(&mut self) {
        let receipts = &mut self.blocks.last_mut().unwrap().receipts;
        let mut bytes = receipts.0.to_vec();
        assert_eq!(bytes[32], Code::WrongNonce as u8);
        bytes[32] = Code::Applied as u8;
        receipts.0 = bytes.into();
    }

    fn run_replay(&self) -> Replay {
        self.run_replay_to_file(tempfile::tempfile().unwrap())
    }

    fn run_replay_to_file(&self, outcomes_file: File) -> Replay {
        let auditor = Auditor::load_snapshot_file(self.genesis_file.path()).unwrap();
        let mut replay = Replay::new(auditor, Outcomes::create(outcomes_file, CHAIN_ID).unwrap());
        for block in &self.blocks {
            replay
                .apply_block(PreparedBlock::new(replay.get_checker(), block.clone()), Commitment::Finalized);
        }
        self.records.iter().for_each(|record| replay.check_outcome(record.id, record.outcome.unwrap()));
        replay
    }

    fn list_events(&self) -> Vec<Event> {
        let decode_receipts = |block: &RawBlock| ReceiptList::decode(block.receipts.0.to_vec()).unwrap();
        let lists: Vec<_> = self.blocks.iter().map(decode_receipts).collect();
        lists.iter().flat_map(ReceiptList::iter).flat_map(|receipt| receipt.iter_events()).collect()
    }
}

fn assert_violations(replay: &Replay, expected: &[ViolationKind]) {
    let mut kinds: Vec<_> = replay.violations.0.iter().map(|violation| violation.kind).collect();
    kinds.dedup();
    assert_eq!(kinds, expected, "{:?}", replay.violations);
}

#[test]
fn correct_chain_has_no_violation_and_everything_is_compared() {
    let evidence = Evidence::new();
    let mut replay = evidence.run_replay();
    let accounts = replay.list_touched_accounts(0, usize::MAX);
    assert_eq!(replay.list_touched_accounts(accounts[9].0 + 1, 5), accounts[10..15]);
    accounts
        .iter()
        .for_each(|account| replay.check_balance(*account, 3, evidence.producer.get_balance(account.0)));
    replay.check_agreement("validator", 2, evidence.blocks[1].result.compute_hash());
    assert_violations(&replay, &[]);
    assert!(accounts.len() > 100);
    assert_eq!(
        replay.report,
        CheckReport {
            payment_ids: 0,
            blocks: 3,
            entries: 300,
            outcomes: 300,
            balances: accounts.len() as u64,
            validators: 1
        }
    );
}

#[test]
fn wrong_finalized_state_hash_is_reported() {
    let mut evidence = Evidence::new();
    evidence.blocks[1].result.state_hash.0[0] ^= 1;
    assert_violations(&evidence.run_replay(), &[ViolationKind::WrongFinalizedResult]);
}

#[test]
fn wrong_served_event_is_reported() {
    let mut evidence = Evidence::new();
    let mut bytes = evidence.blocks[1].receipts.0.to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    evidence.blocks[1].receipts.0 = bytes.into();
    assert_violations(&evidence.run_replay(), &[ViolationKind::WrongReceipt]);
}

#[test]
fn wrong_code_at_the_client_is_reported() {
    let mut evidence = Evidence::new();
    evidence.records[150].outcome.as_mut().unwrap().code = Code::Overflow as u16;
    assert_violations(&evidence.run_replay(), &[ViolationKind::WrongReceipt]);
}

#[test]
fn confirmed_transaction_that_the_chain_lost_or_moved_is_reported() {
    let mut evidence = Evidence::new();
    evidence.blocks.pop();
    assert_violations(&evidence.run_replay(), &[ViolationKind::MissingTransaction]);
    let mut evidence = Evidence::new();
    evidence.records[150].outcome.as_mut().unwrap().entry_index += 1;
    assert_violations(&evidence.run_replay(), &[ViolationKind::MissingTransaction]);
}

#[test]
fn outcomes_file_detects_the_same_wrong_records_as_the_replay() {
    let mut evidence = Evidence::new();
    evidence.records[50].outcome.as_mut().unwrap().code = Code::Overflow as u16;
    evidence.records[250].id.0[13] ^= 1;
    let file = tempfile::NamedTempFile::new().unwrap();
    let expected = evidence.run_replay_to_file(file.reopen().unwrap());
    let (chain_id, outcomes) = Outcomes::open(file.reopen().unwrap()).unwrap();
    let (mut report, mut violations) = (outcomes.count_contents(), Violations::default());
    for record in &evidence.records {
        outcomes.check_outcome(record.id, record.outcome.unwrap(), &mut report, &mut violations);
    }
    assert_violations(&expected, &[ViolationKind::WrongReceipt, ViolationKind::MissingTransaction]);
    assert_eq!((chain_id, report, violations.0), (CHAIN_ID, expected.report, expected.violations.0));
    let bytes = std::fs::read(file.path()).unwrap();
    let open_bytes = |bytes| {
        std::fs::write(file.path(), bytes).unwrap();
        Outcomes::open(file.reopen().unwrap())
    };
    let error = open_bytes(&bytes[..bytes.len() - 1]).err().unwrap();
    let slot = evidence.blocks[2].header.slot;
    assert_eq!(error.to_string(), format!("slot {slot} has 1599 bytes of entries, expected 1600"));
    assert!(open_bytes(&bytes[1..]).is_err());
}

#[test]
fn second_execution_is_reported() {
    let mut evidence = Evidence::new();
    evidence.append_block(&[0]);
    assert_violations(&evidence.run_replay(), &[]);
    evidence.claim_first_entry_applied();
    assert_violations(
        &evidence.run_replay(),
        &[ViolationKind::WrongReceipt, ViolationKind::DuplicateExecution],
    );
}

#[test]
fn skipped_nonce_is_reported() {
    let mut evidence = Evidence::new();
    (evidence.blocks, evidence.records) = (Vec::new(), Vec::new());
    evidence.producer = Auditor::load_snapshot_file(evidence.genesis_file.path()).unwrap();
    evidence.append_block(&[(0..).find(|index| evidence.schedule[*index].transaction.nonce == 1).unwrap()]);
    evidence.claim_first_entry_applied();
    assert_violations(&evidence.run_replay(), &[ViolationKind::WrongReceipt, ViolationKind::NonceOrder]);
}

#[test]
fn block_that_does_not_extend_the_chain_is_reported() {
    let mut evidence = Evidence::new();
    evidence.blocks.remove(1);
    assert_violations(&evidence.run_replay(), &[ViolationKind::InvalidBlock]);
}

#[test]
fn wrong_balance_and_disagreeing_validator_are_reported() {
    let evidence = Evidence::new();
    let mut replay = evidence.run_replay();
    let account = replay.list_touched_accounts(0, 6)[5];
    replay.check_balance(account, 3, evidence.producer.get_balance(account.0).map(|balance| balance + 1));
    replay.check_agreement("validator", 3, evidence.blocks[1].result.compute_hash());
    assert_violations(&replay, &[ViolationKind::WrongBalance, ViolationKind::Disagreement]);
}

#[test]
fn market_workloads_produce_fills_and_few_failures() {
    for (name, transactions_per_fill) in [(WorkloadName::Reference, 4), (WorkloadName::DeepBook, 15)] {
        let evidence = Evidence::generate_history(name, 20_000);
        let market_count =
            (0..20_000).filter(|index| evidence.schedule[*index].transaction.class == Class::Market).count();
        let fill_count =
            evidence.list_events().iter().filter(|event| matches!(event, Event::Fill { .. })).count();
        let failure_count =
            evidence.records.iter().filter(|record| record.outcome.unwrap().code != 0).count();
        assert_eq!(evidence.records.len(), 20_000);
        assert!(
            fill_count > market_count / transactions_per_fill && failure_count < market_count / 20,
            "{name:?}: {fill_count} fills, {failure_count} failures"
        );
    }
}
