//! The client against scripted peers that send wrong data or none, in simulated time.

mod backfill;
mod engine;
mod formats;
mod linking;
mod retired_keys;
mod segments;
mod shared_link;
mod snapshots;
mod stores;
mod unlinked;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use mesa_crypto::{Committee, SetHistory, SigningKey, ValidatorKeys};
use mesa_storage::{BlockSummary, SHARED_CHECKPOINT_INTERVAL, SnapshotSidecar, StoredBlock};
use mesa_types::*;

use crate::backfill::Backfill;
use crate::engine::Port;
use crate::fetcher::Fetcher;
use crate::members::Members;
use crate::protocol::*;
use crate::*;

const TIMEOUT: Duration = Duration::from_secs(3);
const OWN_ID: ValidatorId = ValidatorId(99);
const HEIGHT: u64 = 3;

/// A chain of empty blocks with one validator.
struct Chain {
    genesis: Genesis,
    committee: Committee,
    keys: ValidatorKeys,
    blocks: Vec<BatchBlock>,
}

impl Chain {
    fn new() -> Self {
        Self::with_height(HEIGHT)
    }

    fn with_height(last_height: u64) -> Self {
        Self::with_fork(last_height, u64::MAX)
    }

    /// Builds a chain whose blocks from `fork_height` on differ from those of [`Chain::with_height`].
    fn with_fork(last_height: u64, fork_height: u64) -> Self {
        Self::with_states(last_height, fork_height, |_| Hash::ZERO)
    }

    fn with_states(last_height: u64, fork_height: u64, get_state_hash: impl Fn(u64) -> Hash) -> Self {
        let keys = ValidatorKeys::new(SigningKey::from_seed([1; 32]));
        let genesis = Genesis {
            version: 1,
            name: "sync".into(),
            predecessor: None,
            rules_version: None,
            state_hash: get_state_hash(0),
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: 20,
            window_timeout_ms: 200,
            epoch_length_windows: 100,
            max_block_bytes: 1 << 20,
            validators: vec![keys.to_validator_info(1, SignatureScheme::Ed25519)],
        };
        let (chain_id, mut result) = (genesis.compute_chain_id(), genesis.compute_result());
        let build_block = |height| {
            let header = BlockHeader {
                rules_version: 1,
                slot: Slot(3 + height),
                height,
                parent_id: result.block_id,
                confirmed_id: BlockId(chain_id.0),
                timestamp_ms: u64::from(height >= fork_height),
                payload_hash: Hash::digest(&[]),
            };
            let (block_id, mut receipts) = (header.compute_id(&chain_id), ReceiptList::default());
            receipts.push(TransactionId(block_id.0), Code::Applied, 0, &[]);
            let receipts_hash = mesa_ledger::compute_receipts_hash(&receipts);
            result = BlockResult {
                parent_result_hash: result.compute_hash(),
                block_id,
                receipts_hash,
                state_hash: get_state_hash(height),
            };
            let summary = BlockSummary { header, result };
            BatchBlock {
                summary,
                payload: Vec::new(),
                receipts: receipts.as_bytes().to_vec(),
                confirmation: None,
            }
        };
        let blocks = (1..=last_height).map(build_block).collect();
        Self { committee: Committee::new(&genesis).unwrap(), genesis, keys, blocks }
    }

    fn build_sets(&self) -> SetHistory {
        SetHistory::new(self.committee.clone().into())
    }

    /// Builds the chain of [`Chain::with_fork`] without the blocks at `missing_heights`.
    fn with_gap(last_height: u64, fork_height: u64, missing_heights: Range<u64>) -> Self {
        let mut chain = Self::with_fork(last_height, fork_height);
        chain.blocks.retain(|block| !missing_heights.contains(&block.summary.header.height));
        chain
    }

    /// Builds a set from `start_slot` on in which the ids have `stakes`, and id 0 has the key of the genesis.
    fn build_committee(&self, stakes: &[u64], start_slot: Slot) -> Arc<Committee> {
        let build_member = |(seed, stake): (u8, &u64)| {
            let keys = ValidatorKeys::new(SigningKey::from_seed([seed; 32]));
            validator_set::Member {
                info: keys.to_validator_info(*stake, SignatureScheme::Ed25519),
                address: Default::default(),
            }
        };
        let members = (1..).zip(stakes).map(build_member).collect();
        let set = ValidatorSet { members, start_slot, ..self.committee.get_set().clone() };
        self.committee.with_proven_set(set).unwrap().into()
    }

    /// Returns a sidecar with the last `block_count` blocks.
    fn build_sidecar(&self, block_count: usize) -> SnapshotSidecar {
        let ancestors =
            self.blocks[self.blocks.len() - block_count..].iter().map(|block| block.summary).collect();
        SnapshotSidecar { finality: self.build_confirmation(), ancestors }
    }

    fn read_batch(&self, heights: Range<u64>) -> Option<BlockBatch> {
        let index = self.blocks.partition_point(|block| block.summary.header.height < heights.start);
        let count = heights.take_while(|height| self.find_summary(*height).is_some()).count();
        if count == 0 {
            let next_height = self.blocks.get(index)?.summary.header.height;
            // Pruning removes only a prefix.
            return Some(match index {
                0 => BlockBatch::Gap { next_height },
                _ => BlockBatch::GapWhileRepairing { next_height },
            });
        }
        let blocks = self.blocks[index..][..count].to_vec();
        let confirmation = self.confirm_block(&blocks[count - 1].summary);
        Some(BlockBatch::Blocks { blocks, results: Vec::new(), confirmation })
    }

    /// Answers like a validator that has these blocks.
    fn serve_object(&self, object: &Object) -> Answer {
        Answer::Object(match object.clone() {
            Object::Blocks { heights } => match self.read_batch(heights) {
                Some(batch) => encode(&batch),
                None => return Answer::Refusal,
            },
            Object::Results { heights } => encode(&Vec::from_iter(
                heights.rev().map_while(|height| Some(self.find_summary(height)?.result)),
            )),
            Object::Checkpoints { numbers } => encode(&Vec::from_iter(
                numbers.map(|number| self.find_result_hash(number * SHARED_CHECKPOINT_INTERVAL)),
            )),
            _ => return Answer::Refusal,
        })
    }

    /// Confirms and finalizes the last block.
    fn build_confirmation(&self) -> Confirmation {
        self.confirm_block(&self.blocks.last().unwrap().summary)
    }

    fn confirm_block(&self, BlockSummary { header, result }: &BlockSummary) -> Confirmation {
        let (block_id, result_hash) = (result.block_id, result.compute_hash());
        let vote = Vote {
            slot: header.slot,
            block_id,
            result_hash,
            root_id: block_id,
            root_result_hash: result_hash,
        };
        let digest = vote.compute_digest(&self.committee.get_chain_id());
        let share = self.keys.sign_share(SignatureScheme::Ed25519, SigningDomain::Vote, &digest);
        Confirmation { vote, signature: self.committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap() }
    }
}

impl LocalChain for Chain {
    fn get_confirmed_height(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.summary.header.height)
    }

    fn find_checkpoint(&self, _height: u64) -> Option<Hash> {
        None
    }

    fn find_summary(&self, height: u64) -> Option<BlockSummary> {
        let index = self.blocks.binary_search_by_key(&height, |block| block.summary.header.height);
        Some(self.blocks[index.ok()?].summary)
    }
}

enum Answer {
    Object(Vec<u8>),
    Chunk(Chunk),
    Refusal,
    Silence,
}

/// Returns the answer to a request at a time, with the time of its arrival.
type AnswerRequest<'a> = Box<dyn FnMut(Duration, ValidatorId, &Object) -> (Duration, Answer) + 'a>;

/// Scripted peers and a simulated clock.
struct Peers<'a> {
    fetcher: Fetcher,
    time: Duration,
    answer_request: AnswerRequest<'a>,
    /// By the time of arrival and the id.
    replies: BTreeMap<(Duration, u64), Input>,
}

impl<'a> Peers<'a> {
    /// Every answer takes 1 ms.
    fn new(mut answer_request: impl FnMut(ValidatorId, &Object) -> Answer + 'a) -> Self {
        Self::with_delays(TIMEOUT, move |time, peer, object| {
            (time + Duration::from_millis(1), answer_request(peer, object))
        })
    }

    fn with_histories(histories: &'a [Chain]) -> Self {
        Self::new(|peer, object| {
            histories.get(peer.to_index()).map_or(Answer::Silence, |chain| chain.serve_object(object))
        })
    }

    fn with_delays(
        timeout: Duration,
        answer_request: impl FnMut(Duration, ValidatorId, &Object) -> (Duration, Answer) + 'a,
    ) -> Self {
        let (fetcher, answer_request) = (Fetcher::new(Port::new(1), timeout), Box::new(answer_request));
        Self { fetcher, time: Duration::ZERO, answer_request, replies: BTreeMap::new() }
    }

    fn run_task<T>(&mut self, task: impl AsyncFnOnce(&mut Fetcher) -> T) -> T {
        let port = self.fetcher.port.clone();
        let mut fetcher = std::mem::replace(&mut self.fetcher, Fetcher::new(Port::new(0), TIMEOUT));
        let result = self.run_engine(&mut SyncEngine::from_task(port, task(&mut fetcher)), || false);
        self.fetcher = fetcher;
        match result {
            Some(Output::Finished(result)) => result,
            _ => panic!("the task halted the node"),
        }
    }

    /// Returns the output that halts or ends `engine`, or `None` once `is_done` holds.
    fn run_engine<T>(
        &mut self,
        engine: &mut SyncEngine<'_, T>,
        is_done: impl Fn() -> bool,
    ) -> Option<Output<T>> {
        engine.handle_input(self.time, Input::Tick);
        loop {
            while let Some(output) = engine.poll_output() {
                match output {
                    Output::Request(peer, request) => self.send_request(peer, request),
                    Output::ReadClock => engine.handle_input(self.time, Input::Tick),
                    output => return Some(output),
                }
            }
            if is_done() {
                return None;
            }
            assert!(self.time < Duration::from_secs(3_600), "the engine makes no progress");
            let deadline = engine.get_next_deadline().max(self.time);
            let (time, input) = match self.replies.first_entry().filter(|entry| entry.key().0 <= deadline) {
                Some(entry) => (entry.key().0.max(self.time), entry.remove()),
                None => (deadline, Input::Tick),
            };
            self.time = time;
            engine.handle_input(time, input);
        }
    }

    fn send_request(&mut self, peer: ValidatorId, Request { id, object, offset }: Request) {
        let (time, answer) = (self.answer_request)(self.time, peer, &object);
        let chunk = match answer {
            Answer::Object(object) if offset > object.len() as u64 => None,
            Answer::Object(object) => {
                let bytes =
                    object[offset as usize..object.len().min((offset + CHUNK_BYTES) as usize)].to_vec();
                Some(Chunk { object_length: object.len() as u64, bytes })
            }
            Answer::Chunk(chunk) => Some(chunk),
            Answer::Refusal => None,
            Answer::Silence => return,
        };
        self.replies.insert((time, id), Input::Reply(peer, Reply { id, chunk }));
    }

    fn run_backfill_step(
        &mut self,
        backfill: &mut Backfill,
        target: &impl BackfillTarget,
        sets: &SetHistory,
        peers: &[ValidatorId],
    ) {
        self.run_task(async |fetcher| backfill.run_step(target, fetcher, sets, peers).await).unwrap();
    }
}

fn list_ids(count: usize) -> Vec<ValidatorId> {
    (0..count as u16).map(ValidatorId).collect()
}

/// A node that lacks some heights of `chain`. It asserts that each stored block is of that chain.
struct PartialHistory {
    chain: Chain,
    missing: RefCell<Vec<Range<u64>>>,
    checkpoints: RefCell<BTreeMap<u64, Hash>>,
    /// The heights of the blocks that were stored with a confirmation.
    confirmed_heights: RefCell<Vec<u64>>,
    is_catching_up: Cell<bool>,
    /// Whether heights without a holder count as pruned, and whether any did.
    is_pruned: Option<Cell<bool>>,
}

impl PartialHistory {
    fn new(last_height: u64, missing: impl IntoIterator<Item = Range<u64>>) -> Self {
        Self {
            chain: Chain::with_height(last_height),
            missing: Vec::from_iter(missing).into(),
            checkpoints: RefCell::default(),
            confirmed_heights: RefCell::default(),
            is_catching_up: false.into(),
            is_pruned: None,
        }
    }
}

impl LocalChain for PartialHistory {
    fn get_confirmed_height(&self) -> u64 {
        self.chain.get_confirmed_height()
    }

    fn find_summary(&self, height: u64) -> Option<BlockSummary> {
        self.chain
            .find_summary(height)
            .filter(|_| !self.missing.borrow().iter().any(|range| range.contains(&height)))
    }

    fn find_checkpoint(&self, height: u64) -> Option<Hash> {
        self.checkpoints.borrow().get(&height).copied()
    }
}

impl CheckpointTarget for PartialHistory {
    fn get_history_height(&self) -> u64 {
        self.get_confirmed_height()
    }

    fn read_checkpoints(&self, numbers: Range<u64>) -> Vec<Option<Hash>> {
        numbers.map(|number| self.find_checkpoint(number * SHARED_CHECKPOINT_INTERVAL)).collect()
    }

    fn store_checkpoints(&self, hashes: &[(u64, Hash)]) {
        for (height, hash) in hashes {
            assert_eq!(Some(*hash), self.chain.find_result_hash(*height), "a wrong checkpoint was stored");
            self.checkpoints.borrow_mut().insert(*height, *hash);
        }
    }
}

impl BackfillTarget for PartialHistory {
    fn get_chain(&self) -> &dyn LocalChain {
        self
    }

    fn list_heights(&self) -> Vec<Range<u64>> {
        self.missing.borrow().clone()
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        let mut ranges = self.missing.borrow_mut();
        for StoredBlock { block, result, confirmation, .. } in blocks {
            let (header, height) = (*block.get_header(), block.get_header().height);
            let actual = BlockSummary { header, result: *result };
            assert_eq!(Some(actual), self.chain.find_summary(height), "a block of another chain was stored");
            self.confirmed_heights.borrow_mut().extend(confirmation.as_ref().map(|_| height));
            let index =
                ranges.iter().position(|range| range.contains(&height)).expect("the block is missing");
            let Range { start, end } = ranges[index];
            ranges.splice(
                index..=index,
                [start..height, height + 1..end].into_iter().filter(|range| !range.is_empty()),
            );
        }
        Ok(())
    }

    fn record_unavailable_heights(&self, _: Range<u64>) -> bool {
        let Some(is_pruned) = &self.is_pruned else { return false };
        is_pruned.set(true);
        self.missing.borrow_mut().remove(0);
        true
    }

    fn is_catching_up(&self) -> bool {
        self.is_catching_up.get()
    }
}

/// Backfills `target` from one peer per history, and returns the first and the last height of each remaining range.
fn backfill_from(
    target: &PartialHistory,
    histories: &[Chain],
    sets: &SetHistory,
    trusted_results: &[TrustedResult],
) -> Vec<(u64, u64)> {
    let (mut peers, mut backfill) =
        (Peers::with_histories(histories), Backfill::new(OWN_ID, trusted_results.to_vec()));
    for _ in 0..12 {
        peers.run_backfill_step(&mut backfill, target, sets, &list_ids(histories.len()));
    }
    target.list_heights().iter().map(|range| (range.start, range.end - 1)).collect()
}
