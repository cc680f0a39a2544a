//! Checks consecutive blocks against the auditor's results and the validators' confirmations. It does no I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use mesa_api::encoding::Base64;
use mesa_auditor::{Auditor, BlockResult, CheckedBlock, Genesis, Hash, Head, ValidatorSet, Vote};
use mesa_served_check::{Clock, Feed, Source};
use rayon::prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most blocks that are kept while they await finalization.
const MAX_RECENT_BLOCKS: usize = 100_000;

/// An element of the `getRawBlocks` response, left as bytes.
#[derive(Clone, Debug, Deserialize, JsonSchema, Serialize)]
#[allow(missing_docs, reason = "the fields are those of `mesa_api::RawBlock`")]
pub struct EncodedBlock {
    pub header: Base64,
    pub payload: Base64,
    pub receipts: Base64,
    pub result: Base64,
    pub confirmation: Option<Base64>,
}

/// Why a snapshot cannot be the starting point.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StartError {
    #[error("the snapshot has chain id {}, expected {}", hex::encode(.actual), hex::encode(.expected))]
    WrongChain { expected: Hash, actual: Hash },
    #[error("the snapshot has height 0 but is not the genesis state")]
    WrongGenesisState,
}

/// The first block that failed a check.
#[derive(Clone, Debug, Serialize, thiserror::Error)]
#[error("the block at height {height}{} is wrong: {cause}", slot.map_or(String::new(), |slot| format!(", slot {slot},")))]
pub struct Finding {
    /// The height at which the block was served.
    pub height: u64,
    /// The slot in its header, or `None` if the block is invalid.
    pub slot: Option<u64>,
    /// The failed check, with the expected and actual values.
    pub cause: String,
}

/// What has been verified. A block counts once a valid confirmation of it or of a descendant carries the
/// auditor's result.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The height of the starting snapshot.
    pub start_height: u64,
    /// The number of verified blocks after it.
    pub block_count: u64,
    /// The number of entries in those blocks.
    pub entry_count: u64,
    /// The number of verified confirmations.
    pub confirmation_count: u64,
    /// The height of the last verified block.
    pub confirmed_height: Option<u64>,
    /// Its slot.
    pub confirmed_slot: Option<u64>,
    /// Its state hash, in hexadecimal.
    pub state_hash: Option<String>,
    /// The highest replayed block that a verified confirmation finalizes.
    pub finalized_height: Option<u64>,
    /// The API answers that were compared with the replay.
    pub answer_count: u64,
    /// The requests for such answers that the validator refused or did not answer.
    pub unanswered_count: u64,
}

/// The last block of a range, and the totals up to it.
#[derive(Clone, Copy)]
pub(crate) struct Boundary {
    pub result_hash: Hash,
    entry_count: u64,
    confirmation_count: u64,
}

/// The state of an audit.
pub struct Replay {
    /// The height at which `boundary` is recorded.
    pub(crate) boundary_height: u64,
    pub(crate) boundary: Option<Boundary>,
    genesis: Genesis,
    clock: Clock,
    auditor: Auditor,
    report: Report,
    replayed_entry_count: u64,
    /// The rules version of the last replayed block, or 0 before the first.
    rules_version: u8,
    /// The highest validator set that `genesis` knows.
    set_number: u32,
    feed: Option<Arc<Feed>>,
    /// The height and the result hash of the last block of an ended chain.
    last_result: Option<(u64, Hash)>,
    /// The last finalized block or the snapshot's, and every block after it.
    recent_heads: VecDeque<Head>,
}

fn compare_hashes(subject: &str, actual: &[u8], expected: &Hash) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    Err(format!("{subject} is {}, expected {}", hex::encode(actual), hex::encode(expected)))
}

impl Replay {
    /// Starts at the snapshot that `auditor` has loaded. A snapshot other than the genesis is not trusted: every
    /// later result hash depends on it, so the first confirmation verifies it.
    pub fn new(genesis: Genesis, clock: Clock, mut auditor: Auditor) -> Result<Self, StartError> {
        auditor.set_genesis(genesis.get_validators());
        let (head, genesis_head) = (auditor.get_head(), genesis.get_head());
        if head.chain_id != genesis_head.chain_id {
            return Err(StartError::WrongChain { expected: genesis_head.chain_id, actual: head.chain_id });
        }
        if head.height == 0 && head != genesis_head {
            return Err(StartError::WrongGenesisState);
        }
        let report = Report { start_height: head.height, ..Report::default() };
        Ok(Self {
            boundary_height: u64::MAX,
            boundary: None,
            genesis,
            clock,
            auditor,
            report,
            replayed_entry_count: 0,
            rules_version: 0,
            set_number: 0,
            feed: None,
            last_result: None,
            recent_heads: [head].into(),
        })
    }

    /// Trusts the `result_hash` at `height` from a successor's genesis. It verifies the blocks without a confirmation.
    pub fn set_last_result(&mut self, height: u64, result_hash: Hash) {
        self.last_result = Some((height, result_hash));
    }

    pub(crate) fn compute_result_hash(&self) -> Hash {
        self.auditor.get_head().compute_result_hash()
    }

    /// Counts one of the ranges that lead from the genesis to the first state.
    pub(crate) fn add_earlier_range(&mut self, boundary: &Boundary) {
        self.report.start_height = 0;
        self.report.confirmation_count += boundary.confirmation_count;
        self.replayed_entry_count += boundary.entry_count;
    }

    /// Returns the height of [`Self::set_last_result`].
    pub(crate) fn get_last_height(&self) -> Option<u64> {
        self.last_result.map(|(height, _)| height)
    }

    /// Verifies the confirmations from the start of the trusted `set` with it.
    pub(crate) fn add_set(&mut self, set: &ValidatorSet) {
        self.genesis.add_set(set);
        self.set_number = self.set_number.max(set.number);
    }

    /// Returns a feed that receives each later block.
    pub(crate) fn attach_feed(&mut self) -> Arc<Feed> {
        self.feed.insert(Feed::new(Source::Remote, self.get_height())).clone()
    }

    pub(crate) fn get_feed(&self) -> Option<Arc<Feed>> {
        self.feed.clone()
    }

    /// Returns the checker of blocks. It verifies with a third-party library, which validators use only as a fallback.
    pub fn get_checker(&self) -> mesa_auditor::BlockChecker {
        self.auditor.get_checker().with_library_verifier()
    }

    /// Copies the feed's counts of answers into the report.
    pub(crate) fn update_answer_counts(&mut self) {
        if let Some(counters) = self.feed.as_deref().map(Feed::get_counters) {
            self.report.answer_count = counters.answer_count.load(Ordering::Relaxed);
            self.report.unanswered_count = counters.unanswered_count.load(Ordering::Relaxed);
        }
    }

    /// Returns what has been verified so far.
    pub fn get_report(&self) -> &Report {
        &self.report
    }

    pub(crate) fn get_chain_id(&self) -> Hash {
        self.auditor.get_head().chain_id
    }

    /// Returns the height of the last replayed block, verified or not.
    pub fn get_height(&self) -> u64 {
        self.auditor.get_head().height
    }

    /// Whether the state after the last replayed block is the genesis or a confirmed one.
    pub fn is_verified(&self) -> bool {
        self.get_height() == self.report.confirmed_height.unwrap_or(0)
    }

    /// Checks the next blocks. After a finding, only [`get_report`](Self::get_report) is meaningful.
    pub fn replay_blocks(&mut self, blocks: &[EncodedBlock]) -> Result<(), Finding> {
        let (checker, genesis, set_number) = (self.get_checker(), &self.genesis, self.set_number);
        let verify_vote = |genesis: &Genesis, block: &EncodedBlock| {
            block.confirmation.as_ref().map(|bytes| genesis.verify_confirmation(&bytes.0)).transpose()
        };
        let verify_signatures = |block: &EncodedBlock| {
            (checker.check_block(&block.header.0, &block.payload.0), verify_vote(genesis, block))
        };
        let verified: Vec<_> = blocks.par_iter().map(verify_signatures).collect();
        for (block, (checked, vote)) in blocks.iter().zip(verified) {
            let height = self.get_height().saturating_add(1);
            let checked =
                checked.map_err(|error| Finding { height, slot: None, cause: error.to_string() })?;
            let build_finding = |cause| Finding { height, slot: Some(checked.header.slot), cause };
            if let Some(last_height) = self.get_last_height().filter(|last_height| height > *last_height) {
                return Err(build_finding(format!(
                    "the successor has ended the chain at height {last_height}"
                )));
            }
            self.execute_block(block, &checked).map_err(build_finding)?;
            // The set in a snapshot must not verify that snapshot.
            let has_trusted_base = self.report.start_height == 0 || self.report.confirmation_count > 0;
            if let Some(governance) = self.auditor.find_governance().filter(|_| has_trusted_base) {
                self.add_set(&governance.set.clone());
            }
            let vote = if self.set_number == set_number { vote } else { verify_vote(&self.genesis, block) };
            if let Some(vote) = vote.map_err(|error| build_finding(error.to_string()))? {
                self.accept_vote(&vote).map_err(build_finding)?;
            }
            if let Some((_, expected)) = self.last_result.filter(|last| last.0 == height) {
                let actual = self.compute_result_hash();
                compare_hashes("the last result_hash", &actual, &expected).map_err(build_finding)?;
                self.report.finalized_height = Some(height);
                self.mark_head_verified();
            }
            if height == self.boundary_height {
                self.boundary = Some(Boundary {
                    result_hash: self.compute_result_hash(),
                    entry_count: self.replayed_entry_count,
                    confirmation_count: self.report.confirmation_count,
                });
            }
        }
        self.update_answer_counts();
        Ok(())
    }

    fn execute_block(&mut self, block: &EncodedBlock, checked: &CheckedBlock) -> Result<(), String> {
        let (parent, header) = (self.auditor.get_head(), checked.header);
        if Some(header.height) != parent.height.checked_add(1) {
            return Err(format!(
                "its height is {}, expected the successor of {}",
                header.height, parent.height
            ));
        }
        if parent.height == 0 {
            compare_hashes("it follows another genesis: the chain id", &header.parent_id, &parent.chain_id)?;
        }
        if header.slot <= parent.slot {
            return Err(format!("its slot is {}, expected more than {}", header.slot, parent.slot));
        }
        if header.version < self.rules_version {
            return Err(format!(
                "its rules version is {}, expected at least {}",
                header.version, self.rules_version
            ));
        }
        self.rules_version = header.version;
        self.clock.check_order(&header)?;
        self.clock.add_header(&header);
        if self.recent_heads.len() > MAX_RECENT_BLOCKS {
            return Err(format!("none of the preceding {MAX_RECENT_BLOCKS} blocks was finalized"));
        }
        let result = self.auditor.execute_block(checked).map_err(|error| error.to_string())?;
        // An audit never rolls back.
        self.auditor.finalize_block(&result.block_id).map_err(|error| error.to_string())?;
        let head = self.auditor.get_head();
        self.recent_heads.push_back(head);
        self.replayed_entry_count += checked.entry_count as u64;
        compare_result(block, &head, &result)?;
        if let Some(feed) = &self.feed {
            let result_hash = result.result_hash;
            feed.observe_block(&self.auditor, &block.header.0, block.payload.0.clone(), Arc::new(result));
            feed.confirm_block(head.block_id, head.height, result_hash);
        }
        Ok(())
    }

    fn accept_vote(&mut self, vote: &Vote) -> Result<(), String> {
        let head = self.auditor.get_head();
        compare_hashes("the confirmed block_id", &vote.block_id, &head.block_id)?;
        if vote.slot != head.slot {
            return Err(format!("the confirmed slot is {}, expected {}", vote.slot, head.slot));
        }
        compare_hashes("the confirmed result_hash", &vote.result_hash, &head.compute_result_hash())?;
        // A root that precedes the snapshot or the last root finalizes nothing new.
        if let Some(position) = self.recent_heads.iter().position(|head| head.block_id == vote.root_id) {
            let root = self.recent_heads[position];
            compare_hashes(
                "the finalized root_result_hash",
                &vote.root_result_hash,
                &root.compute_result_hash(),
            )?;
            self.recent_heads.drain(..position);
            self.feed.iter().for_each(|feed| feed.finalize_block(&root.block_id));
            self.report.finalized_height = Some(root.height);
        }
        self.report.confirmation_count += 1;
        self.mark_head_verified();
        Ok(())
    }

    fn mark_head_verified(&mut self) {
        let head = self.auditor.get_head();
        self.report = Report {
            block_count: head.height - self.report.start_height,
            entry_count: self.replayed_entry_count,
            confirmed_height: Some(head.height),
            confirmed_slot: Some(head.slot),
            state_hash: Some(hex::encode(head.state_hash)),
            ..self.report
        };
    }
}

/// Compares what the validator serves as the block's outcome with the auditor's.
fn compare_result(block: &EncodedBlock, head: &Head, result: &BlockResult) -> Result<(), String> {
    let ([parent_result_hash, block_id, state_hash, receipts_hash], []) = block.result.0.as_chunks::<32>()
    else {
        return Err(format!("the served result has {} bytes, expected 128", block.result.0.len()));
    };
    compare_hashes("the served parent_result_hash", parent_result_hash, &head.parent_result_hash)?;
    compare_hashes("the served block_id", block_id, &head.block_id)?;
    let mut served_receipts = &block.receipts.0[..];
    for (index, receipt) in result.iter_receipts().enumerate() {
        served_receipts = served_receipts.strip_prefix(receipt).ok_or_else(|| {
            format!("served receipt {index} (id {}) differs from the auditor's", hex::encode(&receipt[..32]))
        })?;
    }
    if !served_receipts.is_empty() {
        return Err(format!("{} bytes follow the served block receipt, expected 0", served_receipts.len()));
    }
    compare_hashes("the served state_hash", state_hash, &head.state_hash)?;
    compare_hashes("the served receipts_hash", receipts_hash, &head.receipts_hash)
}
