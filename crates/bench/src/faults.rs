//! Injects faults into a local cluster in the middle of a run.

mod replacement;

use std::ops::Range;
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_client::api::{AuditorState, Readiness};
use mesa_testnet::LocalCluster;
use mesa_types::Slot;
use mesa_validator::admin::AdminRequest;
use tokio::runtime::Handle;

use self::replacement::Replacement;
use crate::load::{LoadContext, LoadRecord};
use crate::measurements::{find_longest_gap, list_confirmation_times};
use crate::report::FaultReport;

/// An in-process fault starts this many slots ahead, so that every validator has the request before then.
const INJECTION_LEAD_SLOTS: u64 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq)]
enum FaultKind {
    Kill,
    Restart,
    Wipe,
    Replace,
    Pause(Duration),
    /// A kind that the validator interprets.
    InProcess(String),
}

/// One `--fault` argument: `KIND[:VALUE][@COUNT]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    specification: String,
    kind: FaultKind,
    /// The number of affected validators, or `None` for all. They are the ones with the highest indexes.
    validator_count: Option<usize>,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(specification: &str) -> Result<Self, String> {
        let parse_number = |text: &str| {
            (text.parse::<usize>().ok().filter(|number| *number > 0)).ok_or_else(|| {
                format!("fault {specification:?} has the value {text:?}, expected a positive integer")
            })
        };
        let (text, validator_count) = match specification.split_once('@') {
            Some((text, count)) => (text, Some(parse_number(count)?)),
            None => (specification, None),
        };
        let (name, value) = text.split_once(':').unwrap_or((text, ""));
        let (kind, validator_count) = match name {
            "kill" => (FaultKind::Kill, Some(parse_number(value)?)),
            "restart" => (FaultKind::Restart, Some(parse_number(value)?)),
            "wipe" => (FaultKind::Wipe, Some(parse_number(value)?)),
            "replace-validator" => (FaultKind::Replace, Some(parse_number(value)?)),
            "equivocate" | "wrong-hash" | "false-veto" | "deep-veto" | "invalid-proofs" | "censor"
            | "withhold-blocks" | "split-last-block" => {
                (FaultKind::InProcess(name.to_owned()), Some(parse_number(value)?))
            }
            _ if name.ends_with("-lane") => {
                (FaultKind::InProcess(name.to_owned()), Some(parse_number(value)?))
            }
            "slow-leader" => {
                parse_number(value)?;
                (FaultKind::InProcess(text.to_owned()), validator_count.or(Some(1)))
            }
            "power-loss" => (FaultKind::Restart, validator_count),
            "pause" => {
                (FaultKind::Pause(Duration::from_millis(parse_number(value)? as u64)), validator_count)
            }
            _ => (FaultKind::InProcess(text.to_owned()), validator_count),
        };
        Ok(Self { specification: specification.to_owned(), kind, validator_count })
    }
}

/// The faults of one run. All start together, except that a replacement starts with the load.
#[derive(Clone, Debug, Default)]
pub struct FaultPlan {
    /// The faults, in the order of injection.
    pub faults: Vec<Fault>,
    /// When they start. The default is the middle of the schedule.
    pub start_offset: Option<Duration>,
    /// In-process faults repeat after this many transactions.
    pub repeat_interval_transactions: Option<u64>,
}

impl FaultPlan {
    /// Checks the faults' validator counts against the cluster's.
    pub fn validate_counts(&self, cluster_size: usize) -> anyhow::Result<()> {
        for Fault { specification, validator_count, .. } in &self.faults {
            let count = validator_count.unwrap_or(cluster_size);
            ensure!(
                count <= cluster_size,
                "fault {specification} affects {count} validators, expected at most {cluster_size}"
            );
        }
        ensure!(
            self.count_replacements() == 0 || cluster_size >= 4,
            "replace-validator has {cluster_size} validators, expected at least 4 so that one holds under 1/3 of the stake"
        );
        Ok(())
    }

    /// Returns the number of validators that are replaced.
    pub(crate) fn count_replacements(&self) -> usize {
        let replacements = self.faults.iter().filter(|fault| fault.kind == FaultKind::Replace);
        replacements.filter_map(|fault| fault.validator_count).max().unwrap_or(0)
    }

    /// Injects the faults and re-enables parallel mode after each veto until `is_finished` is set. Then it
    /// restarts the killed validators, so that the history check includes them.
    pub(crate) fn run_schedule(
        &self,
        runtime: &Handle,
        cluster: &mut LocalCluster,
        context: &LoadContext,
        is_finished: &AtomicBool,
    ) -> anyhow::Result<Vec<FaultReport>> {
        if self.faults.is_empty() {
            return Ok(Vec::new());
        }
        let offset = self.start_offset.unwrap_or(Duration::from_micros(context.duration_us / 2));
        ensure!(
            offset.as_micros() < context.duration_us.into(),
            "the faults start after {offset:?}, expected a time within the run"
        );
        let (cluster_size, replacement_count) = (context.home_count, self.count_replacements());
        let (genesis, indexes) =
            (cluster.get_directory().read_genesis()?, cluster_size - replacement_count..cluster_size);
        let mut replacement = Replacement::new(runtime.clone(), genesis, context.layout, indexes);
        let sleep_until = |time: Instant| std::thread::sleep(time.saturating_duration_since(Instant::now()));
        sleep_until(context.start_time);
        while !replacement.is_complete() && context.start_time.elapsed() + POLL_INTERVAL < offset {
            replacement.run_step(cluster)?;
            std::thread::sleep(POLL_INTERVAL);
        }
        sleep_until(context.start_time + offset);
        let slot = Slot(fetch_current_slot(cluster)?.0 + INJECTION_LEAD_SLOTS);
        let get_time_ms = || context.start_time.elapsed().as_micros() as f64 / 1e3;
        let build_report = |fault, effect, injected_at_ms| FaultReport {
            fault,
            effect,
            injected_at_ms,
            resume_ms: None,
            ready_ms: None,
        };
        let faults = self.faults.iter().filter(|fault| fault.kind != FaultKind::Replace);
        let mut reports = Vec::new();
        for fault in faults.clone() {
            let injected_at_ms = get_time_ms();
            let effect = (self.inject_fault(cluster, cluster_size, &replacement, fault, slot))
                .with_context(|| format!("cannot inject {}", fault.specification))?;
            eprintln!("{:.3} s: {effect}", injected_at_ms / 1e3);
            reports.push(build_report(fault.specification.clone(), effect, injected_at_ms));
        }
        let (mut deadline, mut loaded_count) = (None, replacement.count_replaced());
        loop {
            if !is_finished.load(Ordering::Relaxed) {
                loaded_count = replacement.count_replaced();
            } else if deadline.is_none() && replacement.is_complete() {
                cluster.start_stopped()?;
                deadline = Some(Instant::now() + RECOVERY_TIMEOUT);
            }
            if replacement_count > 0 {
                replacement.run_step(cluster)?;
            }
            let readiness = poll_validators(cluster);
            for (fault, report) in faults.clone().zip(&mut reports) {
                let is_ready = fault
                    .list_indexes(cluster_size)
                    .all(|index| readiness[replacement.get_current_index(index)] == Some(Readiness::Ready));
                if is_ready && matches!(fault.kind, FaultKind::Restart | FaultKind::Wipe) {
                    report.ready_ms.get_or_insert(get_time_ms() - report.injected_at_ms);
                }
            }
            let is_settled = readiness.iter().enumerate().all(|(index, readiness)| {
                matches!(readiness, Some(Readiness::Ready | Readiness::Halted | Readiness::Unavailable))
                    || cluster.is_retired(index)
            });
            if deadline.is_some_and(|deadline| is_settled || Instant::now() > deadline) {
                break;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        if replacement_count > 0 {
            let effect = format!(
                "replaced {replacement_count} of {cluster_size} validators, {loaded_count} of them before the load ended; \
                 a client that knew only the genesis verified a balance under validator set {}",
                replacement.verify_balance(cluster)?
            );
            reports.push(build_report(format!("replace-validator:{replacement_count}"), effect, 0.0));
        }
        Ok(reports)
    }

    /// Returns a description of what happened.
    fn inject_fault(
        &self,
        cluster: &mut LocalCluster,
        cluster_size: usize,
        replacement: &Replacement,
        fault: &Fault,
        slot: Slot,
    ) -> anyhow::Result<String> {
        let indexes = fault.list_indexes(cluster_size).map(|index| replacement.get_current_index(index));
        let validators = format!("{} of {cluster_size} validators", indexes.len());
        Ok(match &fault.kind {
            FaultKind::Kill => {
                cluster.kill_together(indexes)?;
                format!("killed {validators} for the rest of the load")
            }
            FaultKind::Restart => {
                cluster.kill_together(indexes.clone())?;
                indexes.clone().try_for_each(|index| cluster.restart_validator(index))?;
                format!(
                    "killed {validators} at once and restarted them; the page cache survives, so fsync is not tested"
                )
            }
            FaultKind::Wipe => {
                cluster.kill_together(indexes.clone())?;
                indexes.clone().try_for_each(|index| {
                    cluster.wipe_validator(index).and_then(|()| cluster.restart_validator(index))
                })?;
                format!("restarted {validators} with an empty data directory")
            }
            FaultKind::Replace => unreachable!("a replacement runs in steps"),
            FaultKind::Pause(duration) => {
                indexes.clone().try_for_each(|index| cluster.pause_validator(index))?;
                std::thread::sleep(*duration);
                indexes.clone().try_for_each(|index| cluster.resume_validator(index))?;
                format!("stopped {validators} for {duration:?}")
            }
            FaultKind::InProcess(kind) => {
                let repeat_interval_transactions = self.repeat_interval_transactions;
                let request =
                    AdminRequest::InjectFault { kind: kind.clone(), slot, repeat_interval_transactions };
                indexes.clone().try_for_each(|index| cluster.send_admin_request(index, &request))?;
                format!("injected {kind} into {validators} at slot {slot}")
            }
        })
    }
}

impl Fault {
    fn list_indexes(&self, cluster_size: usize) -> Range<usize> {
        cluster_size - self.validator_count.unwrap_or(cluster_size)..cluster_size
    }
}

fn fetch_current_slot(cluster: &LocalCluster) -> anyhow::Result<Slot> {
    let status = (0..cluster.get_validator_count()).find_map(|index| cluster.fetch_status(index).ok());
    Ok(status.context("no validator answers")?.node.current_slot)
}

/// Re-enables parallel mode where a tie-break disabled it, and returns each answering validator's readiness.
fn poll_validators(cluster: &LocalCluster) -> Vec<Option<Readiness>> {
    let poll_validator = |index| {
        let status = cluster.fetch_status(index).ok()?.node;
        if status.auditor == AuditorState::Serial
            && let Err(error) = cluster.send_admin_request(index, &AdminRequest::EnableParallel)
        {
            eprintln!("warning: cannot re-enable parallel mode on validator {index}: {error:#}");
        }
        Some(status.readiness)
    };
    (0..cluster.get_validator_count()).map(poll_validator).collect()
}

/// Sets each `resume_ms` to the longest interval without a confirmation after the injection, unless the
/// confirmations ended before the schedule did.
pub(crate) fn add_resume_times(reports: &mut [FaultReport], record: &LoadRecord, duration_us: u64) {
    let times_us = list_confirmation_times(record);
    let has_resumed = times_us.last().is_some_and(|time_us| *time_us >= duration_us);
    for report in reports {
        let gap_us = find_longest_gap(&times_us, (report.injected_at_ms * 1e3) as u64);
        report.resume_ms = has_resumed.then_some(gap_us as f64 / 1e3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specifications_select_the_kind_and_the_validators() {
        let in_process = |kind: &str| FaultKind::InProcess(kind.to_owned());
        for (specification, kind, indexes) in [
            ("kill:1", FaultKind::Kill, 6..7),
            ("replace-validator:3", FaultKind::Replace, 4..7),
            ("power-loss", FaultKind::Restart, 0..7),
            ("wrong-hash:2", in_process("wrong-hash"), 5..7),
            ("deep-veto:2", in_process("deep-veto"), 5..7),
            ("flood-lane:2", in_process("flood-lane"), 5..7),
            ("slow-leader:150", in_process("slow-leader:150"), 6..7),
            ("slow-leader:150@2", in_process("slow-leader:150"), 5..7),
            ("stall:100", in_process("stall:100"), 0..7),
            ("stale-read@1", in_process("stale-read"), 6..7),
        ] {
            let fault: Fault = specification.parse().unwrap();
            assert_eq!((fault.list_indexes(7), fault.kind), (indexes, kind));
        }
        assert!("kill".parse::<Fault>().unwrap_err().contains("expected a positive integer"));
        assert!(
            FaultPlan { faults: vec!["kill:5".parse().unwrap()], ..FaultPlan::default() }
                .validate_counts(4)
                .is_err()
        );
    }
}
