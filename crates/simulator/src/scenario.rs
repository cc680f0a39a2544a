//! The description of one simulated run.

use std::time::Duration;

use mesa_consensus::SafetyRule;
use mesa_crypto::SigningKey;
use mesa_types::genesis::GENESIS_VERSION;
use mesa_types::transaction::MAX_TRANSACTION_BYTES;
use mesa_types::{Genesis, Hash, SignatureScheme, ValidatorInfo};

use crate::byzantine::BehaviorKind;
use crate::from_millis;

pub(crate) const SLOT_DURATION: Duration = from_millis(20);

/// Returns a validator's genesis key. Only the overlay signs with it.
pub(crate) fn derive_key(validator: usize) -> SigningKey {
    SigningKey::from_seed(Hash::digest(&[&(validator as u64).to_le_bytes()]).0)
}

/// A network, its load and its faults. Processes are numbered like validators; twins follow the last validator.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds every random choice during the run.
    pub seed: u64,
    /// The stake table.
    pub stakes: Vec<u64>,
    /// The genesis epoch length.
    pub epoch_length_windows: u64,
    /// The links when no fault degrades them.
    pub links: LinkQuality,
    /// The largest deviation of a clock's rate, in percent.
    pub clock_skew_percent: u32,
    /// The mean interval between client transactions.
    pub transaction_interval: Duration,
    /// The mean interval between finalized reads, each at a random validator.
    pub read_interval: Duration,
    /// Replaces the default of `Config::shared_read_interval`.
    pub shared_read_interval: Option<Duration>,
    /// The time that a leader takes to pack and encode a block.
    pub packing_duration: Duration,
    /// Whether validators delete the blocks below their snapshot.
    pub prunes_history: bool,
    /// Whether validators abandon the windows of silent leaders early.
    pub skips_silent_leaders: bool,
    /// Whether most ACKs and votes go through collectors. `None` leaves it to the number of validators.
    pub uses_collectors: Option<bool>,
    /// Whether messages travel through the grid overlay instead of a full mesh.
    pub uses_overlay: bool,
    /// The Byzantine validators. One may have several behaviors.
    pub byzantine: Vec<(usize, BehaviorKind)>,
    /// Rules that no validator enforces.
    pub removed_rules: Vec<SafetyRule>,
    /// What goes wrong, and when.
    pub faults: Vec<(Duration, Fault)>,
}

/// The behavior of every link.
#[derive(Clone, Copy, Debug)]
pub struct LinkQuality {
    /// The minimum one-way delay.
    pub delay: Duration,
    /// The maximum extra delay. It reorders messages.
    pub jitter: Duration,
    /// The probability that a message is lost.
    pub loss: f64,
    /// The probability that a message arrives twice.
    pub duplication: f64,
}

/// What a stall blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant names a component")]
pub enum StallScope {
    Executor,
    Consensus,
    Disk,
    Process,
}

/// One event in a fault schedule. A list of numbers names processes.
#[derive(Clone, Debug)]
pub enum Fault {
    /// The listed processes and the others cannot reach each other.
    Partition(Vec<usize>),
    /// What the listed processes send to the others is lost.
    OneWayPartition(Vec<usize>),
    /// Replaces the link quality.
    DegradeLinks(LinkQuality),
    /// Ends partitions and restores the links.
    HealNetwork,
    /// Kills processes. Their unsynced writes survive.
    Kill(Vec<usize>),
    /// Kills processes, and keeps a random prefix of each one's unsynced writes.
    CutPower(Vec<usize>),
    /// Kills processes and erases their disks.
    Wipe(Vec<usize>),
    /// Like [`Fault::Wipe`], unless Byzantine and recovering stake would reach 1/3 and so halt the ledger.
    WipeWithinBound(usize),
    /// Copies a disk, for a later [`Fault::RestoreBackup`].
    BackUp(usize),
    /// Kills a process and replaces its disk with the copy.
    RestoreBackup(usize),
    /// Starts those of the listed processes that are stopped.
    Start(Vec<usize>),
    /// Blocks a component of each listed process.
    Stall(Vec<usize>, StallScope, Duration),
    /// Moves a clock forward.
    JumpClock(usize, Duration),
    /// The next execution on each listed process is vetoed, and the tie-break settles it.
    SchedulerRace(Vec<usize>),
    /// From the next height on, the listed processes' primary programs are wrong, so the tie-break fails.
    ProgramBug(Vec<usize>),
    /// Restarts the listed processes without their [`Fault::ProgramBug`].
    FixBuild(Vec<usize>),
    /// Both executors of a process agree on a wrong result for the next block.
    CorruptResult(usize),
    /// Kills all processes and applies the operator procedure of R4 to their disks.
    ApplyRestartPoint,
}

impl Scenario {
    /// Builds a fault-free scenario with equal stakes, 20 ms slots and a 3 ms round trip.
    pub fn new(seed: u64, validator_count: usize) -> Self {
        let delay = Duration::from_micros(1_500);
        Self {
            seed,
            stakes: vec![1; validator_count],
            epoch_length_windows: 1_000,
            links: LinkQuality { delay, jitter: delay, loss: 0.0, duplication: 0.0 },
            clock_skew_percent: 0,
            transaction_interval: from_millis(10),
            packing_duration: Duration::from_micros(300),
            read_interval: from_millis(50),
            shared_read_interval: None,
            prunes_history: false,
            skips_silent_leaders: true,
            uses_collectors: None,
            uses_overlay: false,
            byzantine: Vec::new(),
            removed_rules: Vec::new(),
            faults: Vec::new(),
        }
    }

    /// Lists the first process of every validator.
    pub fn list_validators(&self) -> Vec<usize> {
        (0..self.stakes.len()).collect()
    }

    pub(crate) fn build_genesis(&self) -> Genesis {
        let build_validator = |(index, stake): (usize, &u64)| ValidatorInfo {
            stake: *stake,
            key: derive_key(index).get_public_key(),
            bls: None,
        };
        Genesis {
            version: GENESIS_VERSION,
            name: "simulation".to_owned(),
            state_hash: Hash::ZERO,
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: SLOT_DURATION.as_millis() as u64,
            window_timeout_ms: 200,
            epoch_length_windows: self.epoch_length_windows,
            max_block_bytes: 2 * MAX_TRANSACTION_BYTES as u32,
            validators: self.stakes.iter().enumerate().map(build_validator).collect(),
        }
    }
}
