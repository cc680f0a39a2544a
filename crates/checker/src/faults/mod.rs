//! Applies a seeded sequence of faults to a local cluster, through signals, files, proxies and `mesa admin` only.

mod disk;
mod partition;

use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_testnet::LocalCluster;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

pub use self::partition::GatewayPartition;

/// The distance from the current slot to the first slot of an injected fault.
const INJECTION_SLOT_OFFSET: u64 = 40;

/// A kind of fault. Those from `Stall` on need a build with the `fault-injection` feature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Kills any number of validators, and restarts them on their data.
    Kill,
    /// Kills all validators at once, and restarts them on their data.
    KillAll,
    /// Stops any number of validators with SIGSTOP, and continues them.
    Pause,
    /// Kills under 1/3 of the validators, and restarts them with empty data directories.
    Wipe,
    /// Restarts under 1/3 of the validators on an earlier copy of their data directories.
    StaleDisk,
    /// Waits until no validator is repairing, and restarts under 1/3 of them after damaging one of their files.
    CorruptDisk,
    /// Kills any number of gateways, and restarts them on their data.
    KillGateway,
    /// Stops any number of gateways with SIGSTOP, and continues them.
    PauseGateway,
    /// Kills any number of gateways, and restarts them without data.
    WipeGateway,
    /// Silently cuts any number of gateways off from the validators and from each other, but not from their clients.
    PartitionGateway,
    /// Stalls every executor at the same slot.
    Stall,
    /// Stalls the executors of under 1/3 of the validators, which then report early outcomes.
    StallMinority,
    /// Activates a scheduler bug in every validator, and later re-enables parallel execution.
    SchedulerRace,
    /// Activates a program bug in every validator, which halts the network, and restarts all without it.
    ProgramBug,
    /// Makes every primary executor accept a forged signature, waits for the halt, and restarts all without the bug.
    /// It occurs once per run.
    ForgedSignature,
    /// Makes under 1/3 of the validators propose conflicting blocks, and restarts them.
    Equivocate,
    /// Makes under 1/3 of the validators vote for wrong results, and restarts them.
    WrongHash,
    /// Makes under 1/3 of the validators veto correct results, and restarts them.
    FalseVeto,
}

/// Applies faults to one cluster.
pub struct FaultInjector<'a> {
    cluster: &'a mut LocalCluster,
    partitions: &'a [GatewayPartition],
    program: &'a Path,
    rng: StdRng,
    duration_range_ms: Range<u64>,
    start_time: Instant,
}

impl<'a> FaultInjector<'a> {
    /// Each fault, and each pause between two, lasts up to `max_duration`. `program` is the `mesa` binary.
    /// `partitions` has one entry per gateway.
    pub fn new(
        cluster: &'a mut LocalCluster,
        partitions: &'a [GatewayPartition],
        program: &'a Path,
        seed: u64,
        max_duration: Duration,
    ) -> Self {
        let duration_range_ms = 0..max_duration.as_millis() as u64 + 1;
        Self {
            cluster,
            partitions,
            program,
            rng: StdRng::seed_from_u64(seed),
            duration_range_ms,
            start_time: Instant::now(),
        }
    }

    /// Applies every one of `kinds` in random order, and repeats that until `duration` has passed.
    /// Fails if a validator exits by itself or does not become ready.
    pub fn run_faults(&mut self, kinds: &[FaultKind], duration: Duration) -> anyhow::Result<()> {
        let mut kinds = kinds.to_vec();
        loop {
            kinds.shuffle(&mut self.rng);
            for &kind in &kinds {
                self.sleep_randomly();
                self.run_fault(kind).with_context(|| format!("the cluster did not recover from {kind:?}"))?;
            }
            // After one forgery in the chain, leaders verify what they pack, so a second one would halt nobody.
            kinds.retain(|kind| !matches!(kind, FaultKind::ForgedSignature));
            self.sleep_randomly();
            if self.start_time.elapsed() >= duration {
                return self.cluster.wait_until_ready();
            }
        }
    }

    fn run_gateway_fault(&mut self, kind: FaultKind) -> anyhow::Result<()> {
        ensure!(!self.partitions.is_empty(), "the fault requires --gateways");
        let mut targets = Vec::from_iter(0..self.partitions.len());
        targets.shuffle(&mut self.rng);
        targets.truncate(self.rng.random_range(1..=targets.len()));
        self.cluster.check_processes()?;
        eprintln!("{:8.3} s: {kind:?} on gateways {targets:?}", self.start_time.elapsed().as_secs_f64());
        for is_active in [true, false] {
            for &index in &targets {
                let gateway = &mut self.cluster.get_gateways_mut()[index];
                match kind {
                    FaultKind::PauseGateway => gateway.set_paused(is_active)?,
                    FaultKind::PartitionGateway => self.partitions[index].set_active(is_active),
                    _ if !is_active => gateway.start_process()?,
                    FaultKind::WipeGateway => gateway.wipe_data()?,
                    _ => gateway.kill_process()?,
                }
            }
            if is_active {
                self.sleep_randomly();
            }
        }
        Ok(())
    }

    fn run_fault(&mut self, kind: FaultKind) -> anyhow::Result<()> {
        use FaultKind::{KillGateway, PartitionGateway, PauseGateway, WipeGateway};
        if matches!(kind, KillGateway | PauseGateway | WipeGateway | PartitionGateway) {
            return self.run_gateway_fault(kind);
        }
        let targets = self.select_targets(kind);
        // Kills and pauses may hit a validator that is still recovering. The other faults count against the 1/3 bound.
        if !matches!(kind, FaultKind::Kill | FaultKind::KillAll | FaultKind::Pause) {
            self.cluster.wait_until_ready()?;
        }
        if kind == FaultKind::CorruptDisk {
            for index in 0..self.cluster.get_validator_count() {
                self.cluster.wait_until_status(index, |status| !status.is_repairing)?;
            }
        }
        self.cluster.check_processes()?;
        eprintln!("{:8.3} s: {kind:?} on validators {targets:?}", self.start_time.elapsed().as_secs_f64());
        match kind {
            FaultKind::Kill | FaultKind::KillAll => {
                self.cluster.kill_together(targets.into_iter())?;
                self.sleep_randomly();
            }
            FaultKind::Pause => {
                targets.iter().try_for_each(|&index| self.cluster.pause_validator(index))?;
                self.sleep_randomly();
                targets.iter().try_for_each(|&index| self.cluster.resume_validator(index))?;
            }
            FaultKind::Wipe => {
                targets.iter().try_for_each(|&index| self.cluster.wipe_validator(index))?;
                self.sleep_randomly();
            }
            FaultKind::StaleDisk => self.restore_stale_disks(&targets)?,
            FaultKind::CorruptDisk => {
                self.cluster.kill_together(targets.iter().copied())?;
                for &index in &targets {
                    let damage =
                        disk::damage_file(&self.cluster.get_config(index).data_directory, &mut self.rng)?;
                    eprintln!("            {damage}");
                }
            }
            KillGateway | PauseGateway | WipeGateway | PartitionGateway => unreachable!("handled above"),
            FaultKind::Stall => self.inject_fault("stall:500", &targets)?,
            FaultKind::StallMinority => self.inject_fault("stall:1000", &targets)?,
            FaultKind::SchedulerRace => {
                self.inject_fault("scheduler-race", &targets)?;
                self.cluster.wait_until_ready()?;
                targets.iter().try_for_each(|&index| self.run_admin_command(index, &["enable-parallel"]))?;
            }
            FaultKind::ProgramBug => self.inject_until_restart("program-bug", &targets)?,
            FaultKind::ForgedSignature => {
                self.inject_fault("forged-signature", &targets)?;
                self.cluster.wait_until_status(0, |status| status.node.halt_reason.is_some())?;
                self.cluster.kill_together(targets.into_iter())?;
            }
            FaultKind::Equivocate => self.inject_until_restart("equivocate", &targets)?,
            FaultKind::WrongHash => self.inject_until_restart("wrong-hash", &targets)?,
            FaultKind::FalseVeto => self.inject_until_restart("false-veto", &targets)?,
        }
        self.cluster.start_stopped()
    }

    fn select_targets(&mut self, kind: FaultKind) -> Vec<usize> {
        let validator_count = self.cluster.get_validator_count();
        let max_faulty_count = (validator_count - 1) / 3;
        let target_count = match kind {
            FaultKind::Kill | FaultKind::Pause => self.rng.random_range(1..=validator_count),
            FaultKind::KillAll
            | FaultKind::Stall
            | FaultKind::SchedulerRace
            | FaultKind::ProgramBug
            | FaultKind::ForgedSignature => validator_count,
            _ => max_faulty_count,
        };
        // Validator 0 keeps its disk, because a disk may be replaced while another validator still backfills.
        let is_disk_fault = matches!(kind, FaultKind::Wipe | FaultKind::StaleDisk);
        let mut targets: Vec<_> = (usize::from(is_disk_fault)..validator_count).collect();
        targets.shuffle(&mut self.rng);
        targets.truncate(target_count);
        targets.sort_unstable();
        targets
    }

    fn restore_stale_disks(&mut self, targets: &[usize]) -> anyhow::Result<()> {
        let paths: Vec<_> =
            targets.iter().map(|&index| self.cluster.get_config(index).data_directory.clone()).collect();
        self.cluster.kill_together(targets.iter().copied())?;
        paths.iter().try_for_each(|path| disk::copy_directory(path, &path.with_extension("copy")))?;
        self.cluster.start_stopped()?;
        self.cluster.wait_until_ready()?;
        self.sleep_randomly();
        for (&index, path) in targets.iter().zip(paths) {
            self.cluster.wipe_validator(index)?;
            std::fs::rename(path.with_extension("copy"), path)?;
        }
        Ok(())
    }

    /// Activates a fault, and waits until its slot has passed.
    fn inject_fault(&mut self, name: &str, targets: &[usize]) -> anyhow::Result<()> {
        let slot = self.cluster.wait_until_status(0, |_| true)?.node.current_slot.0 + INJECTION_SLOT_OFFSET;
        for &index in targets {
            self.run_admin_command(index, &["inject-fault", name, "--slot", &slot.to_string()])?;
        }
        self.cluster.wait_until_status(0, |status| {
            status.node.current_slot.0 > slot || status.node.halt_reason.is_some()
        })?;
        self.sleep_randomly();
        Ok(())
    }

    fn inject_until_restart(&mut self, name: &str, targets: &[usize]) -> anyhow::Result<()> {
        self.inject_fault(name, targets)?;
        self.cluster.check_processes()?;
        self.cluster.kill_together(targets.iter().copied())
    }

    fn run_admin_command(&self, index: usize, arguments: &[&str]) -> anyhow::Result<()> {
        let config_path = self.cluster.get_directory().get_config_path(index);
        let output = Command::new(self.program)
            .args(["admin", "--config"])
            .arg(config_path)
            .args(arguments)
            .output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "mesa admin {arguments:?} failed on validator {index}: {message}");
        Ok(())
    }

    fn sleep_randomly(&mut self) {
        sleep(Duration::from_millis(self.rng.random_range(self.duration_range_ms.clone())));
    }
}
