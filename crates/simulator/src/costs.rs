//! The CPU time of a validator's work, and the threads that it occupies.

use std::time::Duration;

use mesa_types::ValidatorId;

const IO_THREAD_COUNT: usize = 4;
const THREADS_PER_PROCESS: usize = IO_THREAD_COUNT + 5;

/// What work costs in virtual time. `journal/replica.md` gives the source of each figure.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Verifying the Ed25519 signature of a proposal or a shard header.
    pub signature: Duration,
    /// Verifying an aggregate, apart from its signers.
    pub aggregate: Duration,
    /// Each signer of an aggregate.
    pub aggregate_per_signer: Duration,
    /// Sending or receiving one frame.
    pub frame: Duration,
    /// Sending or receiving one byte.
    pub byte: Duration,
    /// Encoding or decoding one byte of a sharded proposal.
    pub coded_byte: Duration,
    /// The least time in which both executors run a block.
    pub min_execution: Duration,
    /// The most. The time is uniformly distributed.
    pub max_execution: Duration,
    /// The longest fsync of the log. The time is uniformly distributed.
    pub max_fsync: Duration,
    /// What each byte of a block's payload adds.
    pub payload: PayloadCosts,
    /// Running a block again, serially and without pipelining.
    pub rerun: Duration,
    /// The same without its signature checks.
    pub replay: Duration,
    /// Publishing a confirmed or a finalized block to the store and to clients.
    pub commit: Duration,
    /// How many processes share one core for all their threads. `None` gives each thread its own core.
    pub processes_per_core: Option<usize>,
    /// The percentage by which work takes longer on the slowest core. The cores are spread evenly up to it.
    pub speed_spread_percent: u32,
}

/// The time per byte of a block's payload.
#[derive(Clone, Copy, Debug)]
pub struct PayloadCosts {
    /// Packing it, on the leader.
    pub packing: Duration,
    /// Writing it to the log.
    pub fsync: Duration,
    /// Running it on both executors.
    pub execution: Duration,
}

impl PayloadCosts {
    /// Returns the costs on an 8-core machine if each simulated transaction represents `weight` real ones.
    pub const fn with_weight(weight: u64) -> Self {
        Self {
            packing: Duration::from_nanos(4 * weight),
            fsync: Duration::from_nanos(6 * weight),
            execution: Duration::from_nanos(7 * weight),
        }
    }
}

impl Costs {
    /// An 8-core machine with Ed25519 keys, at 50,000 transactions a second.
    pub const DEDICATED_MACHINE: Self = Self {
        signature: Duration::from_micros(57),
        aggregate: Duration::from_micros(47),
        aggregate_per_signer: Duration::from_micros(10),
        frame: Duration::from_micros(27),
        byte: Duration::from_nanos(1),
        coded_byte: Duration::ZERO,
        min_execution: Duration::ZERO,
        max_execution: Duration::from_millis(6),
        max_fsync: Duration::from_millis(3),
        payload: PayloadCosts::with_weight(1),
        rerun: Duration::from_micros(6_400),
        replay: Duration::from_micros(2_400),
        commit: Duration::from_micros(300),
        processes_per_core: None,
        speed_spread_percent: 0,
    };

    /// Three validators with BLS keys on one core. `journal/overlay.md` fits it to 3,000 real validators.
    pub const SHARED_CORE: Self = Self {
        signature: Duration::from_micros(57),
        aggregate: Duration::from_micros(1_700),
        aggregate_per_signer: Duration::ZERO,
        frame: Duration::from_micros(135),
        byte: Duration::from_nanos(16),
        coded_byte: Duration::from_nanos(8),
        min_execution: Duration::from_millis(5),
        max_execution: Duration::from_millis(5),
        max_fsync: Duration::from_millis(3),
        payload: PayloadCosts { execution: Duration::from_nanos(55), ..PayloadCosts::with_weight(1) },
        rerun: Duration::from_micros(6_400),
        replay: Duration::from_micros(2_400),
        commit: Duration::ZERO,
        processes_per_core: Some(3),
        speed_spread_percent: 70,
    };

    /// Multiplies every CPU cost by `factor`.
    pub fn scale_costs(self, factor: f64) -> Self {
        Self {
            signature: self.signature.mul_f64(factor),
            aggregate: self.aggregate.mul_f64(factor),
            aggregate_per_signer: self.aggregate_per_signer.mul_f64(factor),
            frame: self.frame.mul_f64(factor),
            byte: self.byte.mul_f64(factor),
            coded_byte: self.coded_byte.mul_f64(factor),
            min_execution: self.min_execution.mul_f64(factor),
            max_execution: self.max_execution.mul_f64(factor),
            payload: PayloadCosts {
                packing: self.payload.packing.mul_f64(factor),
                fsync: self.payload.fsync.mul_f64(factor),
                execution: self.payload.execution.mul_f64(factor),
            },
            rerun: self.rerun.mul_f64(factor),
            replay: self.replay.mul_f64(factor),
            commit: self.commit.mul_f64(factor),
            ..self
        }
    }

    pub(crate) fn compute_frame_cost(&self, byte_count: usize) -> Duration {
        self.frame + self.byte * byte_count as u32
    }
}

/// A thread of the validator that the simulator charges.
#[derive(Clone, Copy)]
pub(crate) enum Thread {
    /// The I/O thread that owns the connection to this peer.
    Io(ValidatorId),
    Consensus,
    Overlay,
    Guard,
    Committer,
    /// The kernel and the hypervisor, which handle one packet at a time. Only a deployment charges it.
    NetworkStack,
}

/// Each core runs its work in the order of submission.
pub(crate) struct Cores {
    processes_per_core: Option<usize>,
    speed_spread_percent: u32,
    busy_until: Vec<Duration>,
    pub total_cost: Duration,
}

impl Cores {
    pub fn new(costs: &Costs, process_count: usize) -> Self {
        Self {
            processes_per_core: costs.processes_per_core,
            speed_spread_percent: costs.speed_spread_percent,
            busy_until: vec![Duration::ZERO; process_count * THREADS_PER_PROCESS],
            total_cost: Duration::ZERO,
        }
    }

    /// Queues work of `cost` on a thread of `process`, and returns the time at which it ends.
    pub fn charge_thread(
        &mut self,
        process: usize,
        thread: Thread,
        now: Duration,
        cost: Duration,
    ) -> Duration {
        let thread_index = match thread {
            Thread::Io(peer) => peer.to_index() % IO_THREAD_COUNT,
            Thread::Consensus => IO_THREAD_COUNT,
            Thread::Overlay => IO_THREAD_COUNT + 1,
            Thread::Guard => IO_THREAD_COUNT + 2,
            Thread::Committer => IO_THREAD_COUNT + 3,
            Thread::NetworkStack => IO_THREAD_COUNT + 4,
        };
        let core = match self.processes_per_core {
            Some(process_count) => process / process_count,
            None => process * THREADS_PER_PROCESS + thread_index,
        };
        let percentile = (((core as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) * 100) >> 32;
        let cost = cost + cost * (self.speed_spread_percent * percentile as u32) / 10_000;
        self.total_cost += cost;
        self.busy_until[core] = self.busy_until[core].max(now) + cost;
        self.busy_until[core]
    }

    /// Makes the later work of each thread of `process` wait for a pause of `duration`. Its threads must have their own cores.
    pub fn pause_process(&mut self, process: usize, now: Duration, duration: Duration) {
        let times = &mut self.busy_until[process * THREADS_PER_PROCESS..][..THREADS_PER_PROCESS];
        times.iter_mut().for_each(|time| *time = now.max(*time) + duration);
    }

    /// Forgets the work that a killed process had queued on its own cores.
    pub fn reset_process(&mut self, process: usize) {
        if self.processes_per_core.is_none() {
            self.busy_until[process * THREADS_PER_PROCESS..][..THREADS_PER_PROCESS].fill(Duration::ZERO);
        }
    }
}
