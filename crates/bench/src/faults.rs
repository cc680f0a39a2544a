//! Injects faults into a local cluster in the middle of a run.

mod replacement;
mod starvation;

use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mesa_client::api::{AuditorState, Readiness};
use mesa_emulation::{PauseModel, SiteMap, parse_loss_percent, spread_indexes};
use mesa_testnet::{LocalCluster, LocalGateway};
use mesa_types::Slot;
use mesa_validator::admin::AdminRequest;
use tokio::runtime::Handle;

use self::replacement::Replacement;
use self::starvation::Starvation;
use crate::endpoints::Endpoint;
use crate::load::LoadContext;
use crate::measurements::Measurements;
use crate::report::FaultReport;
use crate::sites::SiteNetwork;

/// An in-process fault starts this many slots ahead, so that every validator has the request before then.
const INJECTION_LEAD_SLOTS: u64 = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The length of the schedule's end, in which a transaction must be confirmed for a fault to count as overcome.
const SCHEDULE_END_US: u64 = 100_000;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
enum FaultKind {
    Kill,
    Restart,
    Wipe,
    Replace,
    Pause(Duration),
    /// The index of the site.
    SiteLoss(usize),
    /// The probability of a loss.
    PacketLoss(f64),
    /// Two sites, and the bits per second between them, which are 0 for a cut.
    LinkLimit([usize; 2], u64),
    Starve,
    /// The added milliseconds.
    SlowFsync(usize),
    /// A kind that the validator interprets.
    InProcess(String),
}

impl FaultKind {
    /// Whether [`FaultPlan::duration`] applies.
    fn has_duration(&self) -> bool {
        matches!(
            self,
            Self::SiteLoss(_) | Self::PacketLoss(_) | Self::LinkLimit(..) | Self::Starve | Self::SlowFsync(_)
        )
    }
}

/// One `--fault` argument: `KIND[:VALUE][@COUNT]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    specification: String,
    kind: FaultKind,
    /// The number of affected validators, or `None` for all.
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
        let parse_sites = |text: &str| {
            let parse_pair =
                |(first, second): (&str, &str)| Some([first.parse::<usize>().ok()?, second.parse().ok()?]);
            (text.split_once('-').and_then(parse_pair).filter(|[first, second]| first != second)).ok_or_else(|| {
                format!("fault {specification:?} has the sites {text:?}, expected A-B with two different indexes, counted from 0")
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
            "site-loss" | "packet-loss" | "site-cut" | "slow-link" if validator_count.is_some() => {
                return Err(format!(
                    "fault {specification:?} has a validator count, expected none for {name}"
                ));
            }
            "site-loss" => {
                let site = value.parse().map_err(|_| {
                    format!("fault {specification:?} has the value {value:?}, expected a site index, counted from 0")
                })?;
                (FaultKind::SiteLoss(site), None)
            }
            "packet-loss" => (FaultKind::PacketLoss(parse_loss_percent(value)?), None),
            "site-cut" => (FaultKind::LinkLimit(parse_sites(value)?, 0), None),
            "slow-link" => {
                let (sites, rate) = value.split_once(':').unwrap_or((value, ""));
                let (sites, bits_per_second) = (parse_sites(sites)?, rate.parse().unwrap_or(0.0) * 1e6);
                if !(1e3..=1e12).contains(&bits_per_second) {
                    return Err(format!(
                        "fault {specification:?} has the rate {rate:?}, expected 0.001 to 1000000 Mbit/s"
                    ));
                }
                (FaultKind::LinkLimit(sites, bits_per_second as u64), None)
            }
            "starve" => (FaultKind::Starve, Some(parse_number(value)?)),
            "slow-fsync" => (FaultKind::SlowFsync(parse_number(value)?), validator_count),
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
    /// How long `site-loss`, `site-cut`, `slow-link`, `packet-loss`, `starve` and `slow-fsync` last. The default is the rest of the load.
    pub duration: Option<Duration>,
    /// In-process faults repeat after this many transactions.
    pub repeat_interval_transactions: Option<u64>,
}

impl FaultPlan {
    /// Checks the faults' validator counts against the cluster's, and their kinds against its `sites`.
    pub fn validate_faults(&self, cluster_size: usize, sites: Option<&SiteMap>) -> anyhow::Result<()> {
        ensure!(
            self.duration.is_none() || self.faults.iter().any(|fault| fault.kind.has_duration()),
            "--fault-duration-ms requires one of the faults site-loss, site-cut, slow-link, packet-loss, starve and slow-fsync"
        );
        for Fault { specification, kind, validator_count } in &self.faults {
            match (kind, sites.map(|sites| sites.list_names().len())) {
                (FaultKind::SiteLoss(_) | FaultKind::PacketLoss(_) | FaultKind::LinkLimit(..), None) => {
                    bail!("fault {specification} requires --sites")
                }
                (
                    FaultKind::SiteLoss(site)
                    | FaultKind::LinkLimit([site, _], _)
                    | FaultKind::LinkLimit([_, site], _),
                    Some(count),
                ) if *site >= count => {
                    bail!("fault {specification} names site {site}, expected 0 to {}", count - 1)
                }
                (FaultKind::Replace, Some(_)) => {
                    bail!(
                        "fault {specification} cannot be used with --sites, because a joining validator has no site"
                    )
                }
                _ => {}
            }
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
    pub fn count_replacements(&self) -> usize {
        let replacements = self.faults.iter().filter(|fault| fault.kind == FaultKind::Replace);
        replacements.filter_map(|fault| fault.validator_count).max().unwrap_or(0)
    }

    /// Injects the faults and re-enables parallel mode after each veto until `is_finished` is set. Then it
    /// restarts the killed validators, so that the history check includes them.
    pub(crate) fn run_schedule(
        &self,
        runtime: &Handle,
        cluster: &mut LocalCluster,
        site_network: Option<&SiteNetwork>,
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
        let replacement_count = self.count_replacements();
        let cluster_size = cluster.get_validator_count() - replacement_count;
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
            ended_at_ms: None,
            resume_ms: None,
            ready_ms: None,
        };
        let faults = self.faults.iter().filter(|fault| fault.kind != FaultKind::Replace);
        let sites = site_network.map(|network| &network.sites);
        let list_indexes = |fault: &Fault, replacement: &Replacement| {
            let indexes = fault.list_indexes(cluster_size, sites).into_iter();
            Vec::from_iter(indexes.map(|index| replacement.get_current_index(index)))
        };
        let mut injector = Injector { plan: self, cluster_size, site_network, slot, starvations: Vec::new() };
        let (mut reports, mut ended_at_ms) = (Vec::new(), None);
        for fault in faults.clone() {
            let injected_at_ms = get_time_ms();
            let effect = (injector.inject_fault(cluster, &fault.kind, &list_indexes(fault, &replacement)))
                .with_context(|| format!("cannot inject {}", fault.specification))?;
            eprintln!("{:.3} s: {effect}", injected_at_ms / 1e3);
            reports.push(build_report(fault.specification.clone(), effect, injected_at_ms));
        }
        let (mut deadline, mut loaded_count) = (None, replacement.count_replaced());
        loop {
            let is_load_finished = is_finished.load(Ordering::Relaxed);
            let is_due =
                self.duration.is_some_and(|duration| context.start_time.elapsed() >= offset + duration);
            if ended_at_ms.is_none() && (is_due || is_load_finished) {
                ended_at_ms = Some(get_time_ms());
                for fault in faults.clone() {
                    (injector.end_fault(cluster, &fault.kind, &list_indexes(fault, &replacement)))
                        .with_context(|| format!("cannot end {}", fault.specification))?;
                }
            }
            if !is_load_finished {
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
                report.ended_at_ms = ended_at_ms.filter(|_| fault.kind.has_duration());
                let restarted_at_ms = match fault.kind {
                    FaultKind::Restart | FaultKind::Wipe => Some(report.injected_at_ms),
                    FaultKind::SiteLoss(_) => ended_at_ms,
                    _ => None,
                };
                if let Some(restarted_at_ms) = restarted_at_ms
                    && list_indexes(fault, &replacement)
                        .iter()
                        .all(|index| readiness[*index] == Some(Readiness::Ready))
                {
                    report.ready_ms.get_or_insert(get_time_ms() - restarted_at_ms);
                }
            }
            let is_settled = readiness.iter().enumerate().all(|(index, readiness)| {
                matches!(readiness, Some(Readiness::Ready | Readiness::Halted | Readiness::Unavailable))
                    || cluster.is_retired(index)
            });
            // A lost site's gateways have restarted too, and the history check compares only the nodes that answer.
            let has_site_loss = faults.clone().any(|fault| matches!(fault.kind, FaultKind::SiteLoss(_)));
            let is_complete = || is_settled && (!has_site_loss || are_gateways_settled(runtime, cluster));
            if deadline.is_some_and(|deadline| is_complete() || Instant::now() > deadline) {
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
}

/// Starts and ends single faults.
struct Injector<'a> {
    plan: &'a FaultPlan,
    cluster_size: usize,
    site_network: Option<&'a SiteNetwork>,
    /// The slot at which in-process faults start.
    slot: Slot,
    /// Each with the index of its validator.
    starvations: Vec<(usize, Starvation)>,
}

impl Injector<'_> {
    fn get_site_network(&self) -> anyhow::Result<&SiteNetwork> {
        self.site_network.context("the cluster has no sites")
    }

    fn select_gateways<'c>(
        &self,
        cluster: &'c mut LocalCluster,
        site: usize,
    ) -> anyhow::Result<&'c mut [LocalGateway]> {
        let gateways = cluster.get_gateways_mut();
        let indexes = self.get_site_network()?.sites.list_validators(site, gateways.len());
        Ok(&mut gateways[indexes])
    }

    fn send_fault(&self, cluster: &LocalCluster, index: usize, kind: String) -> anyhow::Result<()> {
        let (slot, repeat_interval_transactions) = (self.slot, self.plan.repeat_interval_transactions);
        cluster.send_admin_request(
            index,
            &AdminRequest::InjectFault { kind, slot, repeat_interval_transactions },
        )
    }

    /// Returns a description of what happened.
    fn inject_fault(
        &mut self,
        cluster: &mut LocalCluster,
        kind: &FaultKind,
        indexes: &[usize],
    ) -> anyhow::Result<String> {
        let running_indexes = list_running(cluster, indexes);
        let indexes = indexes.iter().copied();
        let validators = format!("{} of {} validators", indexes.len(), self.cluster_size);
        Ok(match kind {
            FaultKind::SiteLoss(site) => {
                // A starved validator would be continued.
                self.starvations
                    .retain(|(starved_index, _)| indexes.clone().all(|index| index != *starved_index));
                running_indexes.into_iter().try_for_each(|index| cluster.pause_validator(index))?;
                self.select_gateways(cluster, *site)?
                    .iter_mut()
                    .try_for_each(|gateway| gateway.set_paused(true))?;
                let name = &self.get_site_network()?.sites.list_names()[*site];
                format!("stopped site {name}, {validators}, without closing a connection")
            }
            FaultKind::PacketLoss(probability) => {
                self.get_site_network()?.set_packet_loss(*probability);
                "every connection of the validators and the clients loses packets in both directions"
                    .to_owned()
            }
            FaultKind::LinkLimit(sites, bits_per_second) => {
                let network = self.get_site_network()?;
                network.set_link_rate(*sites, Some(*bits_per_second));
                let [first, second] = sites.map(|site| &network.sites.list_names()[site]);
                let rate_mbit = *bits_per_second as f64 / 1e6;
                format!("the link between {first} and {second} carries {rate_mbit} Mbit/s in each direction")
            }
            FaultKind::Starve => {
                for index in running_indexes.iter().copied() {
                    let process_id = cluster.get_process_id(index).context("the validator is not running")?;
                    self.starvations.push((index, Starvation::start(process_id)?));
                }
                let PauseModel { paused_share, mean_pause } = PauseModel::STARVED;
                let percent = 100.0 * paused_share;
                format!(
                    "validators {running_indexes:?} stop for {percent:.0}% of the time, {mean_pause:?} at a time on average"
                )
            }
            FaultKind::SlowFsync(delay_ms) => {
                let send_delay =
                    |index: &usize| self.send_fault(cluster, *index, format!("slow-fsync:{delay_ms}"));
                running_indexes.iter().try_for_each(send_delay)?;
                format!("added {delay_ms} ms to each fsync of the block log on {validators}")
            }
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
                indexes.clone().try_for_each(|index| self.send_fault(cluster, index, kind.clone()))?;
                format!("injected {kind} into {validators} at slot {}", self.slot)
            }
        })
    }

    /// Ends a fault that has a duration.
    fn end_fault(
        &mut self,
        cluster: &mut LocalCluster,
        kind: &FaultKind,
        indexes: &[usize],
    ) -> anyhow::Result<()> {
        match kind {
            FaultKind::SiteLoss(site) => {
                for gateway in self.select_gateways(cluster, *site)? {
                    gateway.kill_process().and_then(|()| gateway.start_process())?;
                }
                cluster.kill_together(indexes.iter().copied())?;
                indexes.iter().try_for_each(|index| cluster.restart_validator(*index))?;
            }
            FaultKind::PacketLoss(_) => self.get_site_network()?.set_packet_loss(0.0),
            FaultKind::LinkLimit(sites, _) => self.get_site_network()?.set_link_rate(*sites, None),
            FaultKind::Starve => self.starvations.clear(),
            // A validator that another fault has restarted has no delay, and may not serve its admin socket yet.
            FaultKind::SlowFsync(_) => {
                for index in list_running(cluster, indexes) {
                    if let Err(error) = self.send_fault(cluster, index, "slow-fsync:0".to_owned()) {
                        eprintln!("warning: cannot end slow-fsync on validator {index}: {error:#}");
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// Lists those of `indexes` that no other fault has killed or stopped.
fn list_running(cluster: &LocalCluster, indexes: &[usize]) -> Vec<usize> {
    let is_running = |index: &usize| cluster.get_process_id(*index).is_some() && !cluster.is_paused(*index);
    indexes.iter().copied().filter(is_running).collect()
}

impl Fault {
    fn list_indexes(&self, cluster_size: usize, sites: Option<&SiteMap>) -> Vec<usize> {
        let count = self.validator_count.unwrap_or(cluster_size);
        match (&self.kind, sites) {
            (FaultKind::SiteLoss(site), Some(sites)) => sites.list_validators(*site, cluster_size).collect(),
            (FaultKind::Starve, _) => spread_indexes(count, cluster_size),
            _ => (cluster_size - count..cluster_size).collect(),
        }
    }
}

fn fetch_current_slot(cluster: &LocalCluster) -> anyhow::Result<Slot> {
    let status = (0..cluster.get_validator_count()).find_map(|index| cluster.fetch_status(index).ok());
    Ok(status.context("no validator answers")?.node.current_slot)
}

/// Re-enables parallel mode where a tie-break disabled it, and returns each answering validator's readiness.
fn poll_validators(cluster: &LocalCluster) -> Vec<Option<Readiness>> {
    let poll_validator = |index| {
        let status = (!cluster.is_paused(index)).then(|| cluster.fetch_status(index))?.ok()?.node;
        if status.auditor == AuditorState::Serial
            && let Err(error) = cluster.send_admin_request(index, &AdminRequest::EnableParallel)
        {
            eprintln!("warning: cannot re-enable parallel mode on validator {index}: {error:#}");
        }
        Some(status.readiness)
    };
    (0..cluster.get_validator_count()).map(poll_validator).collect()
}

fn are_gateways_settled(runtime: &Handle, cluster: &LocalCluster) -> bool {
    cluster.get_gateways().iter().all(|gateway| {
        let endpoint = runtime.block_on(Endpoint::open_connection(&gateway.get_rpc_address()));
        endpoint.is_ok_and(|endpoint| {
            matches!(endpoint.status.node.readiness, Readiness::Ready | Readiness::Halted)
        })
    })
}

/// Sets each `resume_ms` to the longest interval without a confirmation after the injection, unless no transaction from
/// the end of the schedule was confirmed. Late confirmations of earlier ones may precede a halt.
pub(crate) fn add_resume_times(reports: &mut [FaultReport], measurements: &Measurements) {
    let has_resumed = measurements
        .last_confirmed_arrival_us
        .is_some_and(|time_us| time_us + SCHEDULE_END_US >= measurements.last_arrival_us);
    for report in reports {
        let gaps = measurements.gaps_us.iter().filter(|gap| gap.end as f64 > report.injected_at_ms * 1e3);
        let gap_us = gaps.map(|gap| gap.end - gap.start).max().unwrap_or(0);
        report.resume_ms = has_resumed.then_some(gap_us as f64 / 1e3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specifications_select_the_kind_and_the_validators() {
        let sites = SiteMap::new_uniform(2, Duration::ZERO, Duration::ZERO);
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
            ("slow-fsync:20", FaultKind::SlowFsync(20), 0..7),
            ("slow-fsync:20@2", FaultKind::SlowFsync(20), 5..7),
            ("site-loss:0", FaultKind::SiteLoss(0), 0..4),
            ("packet-loss:0.5", FaultKind::PacketLoss(0.005), 0..7),
            ("site-cut:1-0", FaultKind::LinkLimit([1, 0], 0), 0..7),
            ("slow-link:0-1:2.5", FaultKind::LinkLimit([0, 1], 2_500_000), 0..7),
            ("starve:1", FaultKind::Starve, 3..4),
            ("stall:100", in_process("stall:100"), 0..7),
            ("stale-read@1", in_process("stale-read"), 6..7),
        ] {
            let fault: Fault = specification.parse().unwrap();
            assert_eq!((fault.list_indexes(7, Some(&sites)), fault.kind), (indexes.collect(), kind));
        }
        assert!("kill".parse::<Fault>().unwrap_err().contains("expected a positive integer"));
        assert!(
            FaultPlan { faults: vec!["kill:5".parse().unwrap()], ..FaultPlan::default() }
                .validate_faults(4, None)
                .is_err()
        );
    }

    #[test]
    fn late_confirmations_of_early_transactions_are_no_resumption() {
        for (last_confirmed_arrival_us, expected) in
            [(None, None), (Some(2_000_000), None), (Some(6_000_000), Some(5_500.0))]
        {
            let mut measurements = Measurements {
                last_arrival_us: 6_000_000,
                last_confirmed_arrival_us,
                ..Measurements::default()
            };
            measurements.record_gap(1_500_000..7_000_000);
            let (fault, effect, ended_at_ms, resume_ms, ready_ms) = Default::default();
            let mut reports =
                [FaultReport { fault, effect, injected_at_ms: 1_000.0, ended_at_ms, resume_ms, ready_ms }];
            add_resume_times(&mut reports, &measurements);
            assert_eq!(reports[0].resume_ms, expected);
        }
    }

    #[test]
    fn a_fault_that_does_not_fit_the_sites_is_refused() {
        let sites = SiteMap::new_uniform(2, Duration::ZERO, Duration::ZERO);
        for (specification, sites, expected) in [
            ("site-loss:0", None, "requires --sites"),
            ("packet-loss:1", None, "requires --sites"),
            ("site-loss:2", Some(&sites), "names site 2, expected 0 to 1"),
            ("site-cut:0-1", None, "requires --sites"),
            ("site-cut:0-2", Some(&sites), "names site 2, expected 0 to 1"),
            ("site-cut:1-1", Some(&sites), "two different indexes"),
            ("slow-link:2-0:10", Some(&sites), "names site 2, expected 0 to 1"),
            ("slow-link:0-1", Some(&sites), "expected 0.001 to 1000000 Mbit/s"),
            ("site-loss:paris", Some(&sites), "expected a site index"),
            ("site-loss:1@2", Some(&sites), "has a validator count"),
            ("packet-loss:NaN", Some(&sites), "expected a percentage from 0 to 50"),
            ("replace-validator:1", Some(&sites), "cannot be used with --sites"),
        ] {
            let result = specification.parse().map_err(anyhow::Error::msg).and_then(|fault| {
                FaultPlan { faults: vec![fault], ..FaultPlan::default() }.validate_faults(4, sites)
            });
            let actual = result.unwrap_err().to_string();
            assert!(actual.contains(expected), "{actual}");
        }
    }
}
