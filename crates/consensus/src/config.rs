//! The core's parameters, and what it restores from disk.

use std::sync::Arc;
use std::time::Duration;

use mesa_types::block::{FIRST_RULES_VERSION, MAX_SUPPORTED_RULES_VERSION};
use mesa_types::{BlockHeader, BlockId, Hash, Slot, ValidatorId};

use crate::protocol::Protocol;
use crate::safety_state::SafetyState;

/// The largest network in which every validator hears every other one directly.
pub const MAX_FULL_MESH_VALIDATORS: usize = 64;

/// Returns the longest interval between the batches of a loaded lane. It bounds a validator's writes per second.
pub fn compute_broadcast_interval(validator_count: usize) -> Duration {
    Duration::from_micros(400) * validator_count as u32
}
/// About the CPU time of a message. With 40 validators, reads then add about one broadcast per slot.
/// A shorter interval congested 40 machines and made writes slower (`journal/finalized-reads.md`).
const SHARED_READ_INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(300);

/// One validator's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The network's parameters.
    pub protocol: Arc<Protocol>,
    /// This validator.
    pub validator: ValidatorId,
    /// A random number, fresh on every start, from which nonces derive.
    pub nonce_seed: u64,
    /// The highest rules version that the executors implement.
    pub supported_rules_version: u8,
    /// The highest rules version that the operator has approved (U1).
    pub approved_rules_version: u8,
    /// The version that a chain's first block must have (U1). It needs no approval.
    pub initial_rules_version: u8,
    /// The peers that are asked for missing blocks. With an overlay, list the direct neighbors.
    pub repair_peers: Vec<ValidatorId>,
    /// With an overlay, the neighbors: only they see our signatures, so only they can reveal a stale disk. A start
    /// with an intact disk then needs replies from over 2/3 of their stake, or soon over 1/3, and asks everyone only
    /// if those do not come. `None` asks everyone. R3 always needs a real quorum.
    pub startup_peers: Option<Vec<ValidatorId>>,
    /// Whether to abandon the windows of late leaders early (W4 to W7). It needs a full mesh, where lateness is observable.
    pub uses_early_timeouts: bool,
    /// Whether to abandon the window of a leader that sends no block (W8). An overlay uses it in place of W4 to W7.
    pub uses_idle_timeout: bool,
    /// Whether most ACKs and votes go through collectors instead of to everyone. It needs a full mesh.
    /// `None` leaves it to the number of validators of each slot.
    pub uses_collectors: Option<bool>,
    /// The lag, in blocks, above which the core asks for a snapshot.
    pub snapshot_lag_blocks: u64,
    /// The minimum interval between frames that are sent only for read barriers.
    pub read_round_interval: Duration,
    /// The same while many validators read, when each such frame goes to every peer and delays ACKs and votes.
    pub shared_read_interval: Duration,
    /// Whether read-barrier requests and replies may share broadcasts. It needs a full mesh.
    pub coalesces_read_rounds: bool,
    /// The time after which a read barrier fails.
    pub read_timeout: Duration,
}

impl Config {
    /// Builds the default settings.
    pub fn new(protocol: Arc<Protocol>, validator: ValidatorId, nonce_seed: u64) -> Self {
        let row_count = protocol.get_latest_set().members.len();
        Self {
            validator,
            nonce_seed,
            supported_rules_version: MAX_SUPPORTED_RULES_VERSION,
            approved_rules_version: FIRST_RULES_VERSION,
            initial_rules_version: protocol.initial_rules_version,
            repair_peers: (0..row_count as u16).map(ValidatorId).filter(|peer| *peer != validator).collect(),
            uses_early_timeouts: row_count <= MAX_FULL_MESH_VALIDATORS,
            uses_idle_timeout: false,
            startup_peers: None,
            uses_collectors: None,
            snapshot_lag_blocks: 500,
            read_round_interval: protocol.slot_duration / 4,
            shared_read_interval: (protocol.slot_duration / 4)
                .max(SHARED_READ_INTERVAL_PER_VALIDATOR * row_count as u32),
            coalesces_read_rounds: row_count <= MAX_FULL_MESH_VALIDATORS,
            read_timeout: protocol.window_timeout * 5,
            protocol,
        }
    }
}

/// What the disk held at startup. The blocks above the base follow as [`Input`](crate::Input)s.
#[derive(Clone, Debug)]
pub struct Restore {
    /// The last persisted state. `None`, for an empty or corrupt disk, starts recovery (R3).
    pub safety_state: Option<SafetyState>,
    /// The finalized block whose state the executors hold.
    pub base_id: BlockId,
    /// The base's result.
    pub base_result_hash: Hash,
    /// The results of the base's parent and of its ancestors, newest first. Without them, the core cannot vote for a
    /// block whose root is below the base.
    pub ancestor_result_hashes: Vec<Hash>,
    /// The base's header, then its parent's, for as long as [`Protocol::needs_older_header`] holds.
    /// Empty if the base is genesis. The core verifies them against `base_id`.
    pub headers: Vec<BlockHeader>,
    /// The lowest height that [`Output::ServeStored`](crate::Output::ServeStored) may ask for.
    pub first_stored_height: u64,
}

impl Restore {
    /// Starts from the genesis block.
    pub fn from_genesis(protocol: &Protocol, safety_state: Option<SafetyState>) -> Self {
        Self {
            safety_state,
            base_id: BlockId(protocol.chain_id.0),
            base_result_hash: protocol.genesis_result_hash,
            ancestor_result_hashes: Vec::new(),
            headers: Vec::new(),
            first_stored_height: 1,
        }
    }

    pub(crate) fn validate(&self, protocol: &Protocol) -> Result<(), RestoreError> {
        let mut expected = self.base_id;
        for header in &self.headers {
            let actual = header.compute_id(&protocol.chain_id);
            if actual != expected {
                return Err(RestoreError::BrokenChain { slot: header.slot, expected, actual });
            }
            expected = header.parent_id;
        }
        let lacks_base = self.headers.is_empty() && self.base_id.0 != protocol.chain_id.0;
        if lacks_base || protocol.needs_older_header(&self.headers) {
            return Err(RestoreError::MissingHeader { block_id: expected });
        }
        Ok(())
    }
}

/// Why the core cannot start.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum RestoreError {
    #[error("the header at slot {slot} has id {actual}, expected {expected}")]
    BrokenChain { slot: Slot, expected: BlockId, actual: BlockId },
    #[error("the leader schedule needs the header of block {block_id}")]
    MissingHeader { block_id: BlockId },
    #[error("a validator set has an invalid key")]
    InvalidSet,
}
