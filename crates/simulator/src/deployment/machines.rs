//! How fast each machine is, and when it pauses.

use std::time::Duration;

use mesa_emulation::{PauseModel, spread_indexes};
use mesa_replica::{LatencyCause, TraceEvent};
use rand::Rng;
use rand_distr::LogNormal;

use super::DeploymentEvent;
use crate::costs::Thread;
use crate::simulation::{Event, Simulation};

/// The time of a packet in the network stack of its sender, and again in that of its receiver.
const PACKET_COST: Duration = Duration::from_micros(27);
const PACKET_BYTE_COST: Duration = Duration::from_nanos(3);
/// Behind a backlog of this length, packets share wake-ups, which halves their cost.
const BATCHING_BACKLOG: Duration = Duration::from_millis(10);
/// A packet takes about 80 us of CPU time at each end. That is this much of the eight cores on which blocks run.
const PACKET_EXECUTION_COST: Duration = Duration::from_micros(10);
const EMPTY_BLOCK_COST: Duration = Duration::from_micros(500);
/// The standard deviation of the logarithm of a block's execution time.
const EXECUTION_SPREAD: f64 = 0.55;

/// An AMD EPYC processor of 8 virtual cores.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Processor {
    /// Without AVX-512.
    Avx2,
    /// With AVX-512 IFMA.
    Avx512,
}

impl Processor {
    /// Returns the time for which a byte of a block occupies all cores.
    pub(super) fn get_execution_cost_per_byte(self) -> Duration {
        Duration::from_nanos(match self {
            Self::Avx2 => 26,
            Self::Avx512 => 11,
        })
    }

    /// Returns the time to run one transaction again, with its signature checks and without them.
    pub(super) fn get_rerun_costs(self) -> (Duration, Duration) {
        let rerun_cost = Duration::from_micros(match self {
            Self::Avx2 => 18,
            Self::Avx512 => 8,
        });
        (rerun_cost, Duration::from_micros(4))
    }
}

/// One validator's virtual machine.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Multiplies the time of its executors.
    pub execution_slowdown: f64,
    /// Multiplies the time of its network stack.
    pub network_slowdown: f64,
    /// When all of its threads stop.
    pub pauses: PauseModel,
}

impl Machine {
    /// The median of the measured machines, which had 4% steal time.
    pub const TYPICAL: Self = Self {
        execution_slowdown: 1.0,
        network_slowdown: 1.0,
        pauses: PauseModel { paused_share: 0.04, mean_pause: Duration::from_millis(2) },
    };
    /// Its cores are slow all the time, without more steal time.
    pub const SLOW: Self = Self { execution_slowdown: 1.7, network_slowdown: 1.7, ..Self::TYPICAL };
    /// Its host is overcommitted. With the pauses, its executors are about as slow as those of [`Self::SLOW`].
    pub const STARVED: Self = Self { execution_slowdown: 1.15, pauses: PauseModel::STARVED, ..Self::SLOW };

    /// Lists `count` machines, among which the slow and the starved ones are evenly spaced. `contention` multiplies every
    /// machine's network costs, and the pauses of those that are not starved.
    pub fn list_machines(
        count: usize,
        slow_count: usize,
        starved_count: usize,
        contention: f64,
    ) -> Vec<Self> {
        let pauses = PauseModel {
            paused_share: Self::TYPICAL.pauses.paused_share * contention,
            ..Self::TYPICAL.pauses
        };
        let mut machines = vec![Self { pauses, ..Self::TYPICAL }; count];
        let indexes = spread_indexes(slow_count + starved_count, count);
        indexes.iter().for_each(|index| machines[*index] = Self { pauses, ..Self::SLOW });
        for position in spread_indexes(starved_count, indexes.len()) {
            machines[indexes[position]] = Self::STARVED;
        }
        machines.iter_mut().for_each(|machine| machine.network_slowdown *= contention);
        machines
    }
}

impl Simulation {
    fn get_machine(&self, index: usize) -> Machine {
        self.get_deployment().machines[self.processes[index].get_validator().to_index()]
    }

    pub(super) fn pause_machine(&mut self, index: usize, duration: Duration) {
        let end = self.now + duration;
        if let Some(running) = &mut self.processes[index].running {
            running.frozen_until = running.frozen_until.max(end);
            self.cores.pause_process(index, self.now, duration);
        }
        if let Some(event) = TraceEvent::from_delay(LatencyCause::OriginPause, duration) {
            self.trace_event_at(index, end, event);
        }
        let (interval, pause) = self.get_machine(index).pauses.draw_cycle(&mut self.random);
        self.deployment.next_pauses.insert(index, (end + interval, pause));
        self.schedule_event(end + interval, Event::Deployment(DeploymentEvent::Pause(index, pause)));
    }

    /// Passes `byte_count` bytes in `packet_count` new packets through a machine's network stack, and returns when they leave it.
    pub(super) fn charge_network_stack(
        &mut self,
        index: usize,
        packet_count: u32,
        byte_count: usize,
    ) -> Duration {
        let machine = self.get_machine(index);
        let execution_cost = (PACKET_EXECUTION_COST * packet_count).mul_f64(machine.execution_slowdown);
        self.cores.charge_thread(index, Thread::Guard, self.now, execution_cost);
        let backlog =
            self.cores.charge_thread(index, Thread::NetworkStack, self.now, Duration::ZERO) - self.now;
        let packet_cost = PACKET_COST.div_f64(1.0 + backlog.div_duration_f64(BATCHING_BACKLOG));
        let cost = packet_cost * packet_count + PACKET_BYTE_COST * byte_count as u32;
        self.cores.charge_thread(
            index,
            Thread::NetworkStack,
            self.now,
            cost.mul_f64(machine.network_slowdown),
        )
    }

    /// Returns the time for which a block of `byte_count` bytes occupies a machine's cores.
    pub(crate) fn draw_execution_cost(&mut self, index: usize, byte_count: usize) -> Duration {
        let distribution = LogNormal::new(-EXECUTION_SPREAD.powi(2) / 2.0, EXECUTION_SPREAD);
        let factor = self.random.sample(distribution.expect("the spread is finite"));
        let mean_cost = EMPTY_BLOCK_COST + self.scenario.costs.payload.execution * byte_count as u32;
        mean_cost.mul_f64(factor * self.get_machine(index).execution_slowdown)
    }
}
