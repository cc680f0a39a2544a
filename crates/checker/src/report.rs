//! The result of checking a history.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{Debug, Display};

use mesa_api::{Readiness, TransactionStatus};
use serde::Serialize;

use crate::checks::count_early_notifications;
use crate::observations::{Answer, Observations, Source};

const MAX_LISTED_VIOLATIONS: usize = 5;
const MAX_VIOLATION_CHARACTERS: usize = 2_000;

/// The result of one check.
#[derive(Debug, Serialize)]
pub struct CheckReport {
    /// The name in `docs/promises.md`.
    pub name: &'static str,
    /// The number of comparisons. A check with none has not passed.
    pub observation_count: u64,
    /// The number of comparisons that failed.
    pub violation_count: u64,
    /// The first violations, each with its line in the history.
    pub violations: Vec<String>,
}

impl CheckReport {
    pub(crate) fn new(name: &'static str) -> Self {
        Self { name, observation_count: 0, violation_count: 0, violations: Vec::new() }
    }

    /// Counts one observation, which is a violation unless `condition` holds.
    pub(crate) fn require_condition(&mut self, condition: bool, describe_violation: impl FnOnce() -> String) {
        self.observation_count += 1;
        self.violation_count += u64::from(!condition);
        if !condition && self.violations.len() < MAX_LISTED_VIOLATIONS {
            self.violations.push(describe_violation().chars().take(MAX_VIOLATION_CHARACTERS).collect());
        }
    }

    pub(crate) fn require_none(&mut self, violation: Option<String>) {
        self.require_condition(violation.is_none(), || violation.unwrap_or_default());
    }

    pub(crate) fn require_equal<T: Debug + PartialEq>(
        &mut self,
        source: Source,
        subject: &str,
        actual: &T,
        expected: &T,
    ) {
        self.require_condition(actual == expected, || {
            format!("{source}: {subject} is {actual:?}, expected {expected:?}")
        });
    }
}

/// The result of all checks, with the figures that show what the run exercised.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Whether every check has observations and no violation.
    pub passed: bool,
    /// The transactions that the clients signed.
    pub signed_count: usize,
    /// The executed transactions by receipt code.
    pub executed_by_code: BTreeMap<String, u64>,
    /// The errors and refusals by name. `transport` counts calls without a response.
    pub errors_by_name: BTreeMap<String, u64>,
    /// The `getStatus` responses of halted validators.
    pub halted_status_count: usize,
    /// The `outcomes` notifications that a read on the same connection showed to be ahead of the validator's state.
    /// It is a lower bound of the early outcomes, because the validator may catch up before the read.
    pub early_notification_count: usize,
    /// The longest time between the first confirmations of two transactions.
    pub longest_confirmation_gap_ms: u64,
    /// The start of that gap, counted from the start of the recording.
    pub longest_confirmation_gap_start_ms: u64,
    /// One report per check.
    pub checks: Vec<CheckReport>,
}

impl Report {
    pub(crate) fn new(observations: &Observations, checks: Vec<CheckReport>) -> Self {
        let (mut confirmation_times, mut executed_by_code) = (HashMap::new(), BTreeMap::new());
        for (source, record) in observations.list_records() {
            let time_us = confirmation_times.entry(record.receipt.id).or_insert_with(|| {
                let name = serde_json::json!(record.receipt.code).as_str().unwrap_or_default().to_owned();
                *executed_by_code.entry(name).or_default() += 1;
                source.time_us
            });
            *time_us = source.time_us.min(*time_us);
        }
        // The last transactions wait for finality, so their times do not measure confirmation.
        let end_us = observations.workload_end_us.unwrap_or(u64::MAX);
        let mut times: Vec<_> = confirmation_times.into_values().map(|time_us| time_us.min(end_us)).collect();
        times.extend(observations.workload_end_us);
        times.sort_unstable();
        let (gap_us, gap_start_us) =
            times.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).max().unwrap_or_default();
        let halted_statuses = observations.calls.iter().filter(
            |call| matches!(&call.answer, Answer::GetStatus(_, status) if status.node.readiness == Readiness::Halted),
        );
        Self {
            passed: checks.iter().all(|check| check.observation_count > 0 && check.violation_count == 0),
            signed_count: observations.transactions.len(),
            executed_by_code,
            errors_by_name: count_errors(observations),
            halted_status_count: halted_statuses.count(),
            early_notification_count: count_early_notifications(observations),
            longest_confirmation_gap_ms: gap_us / 1_000,
            longest_confirmation_gap_start_ms: gap_start_us / 1_000,
            checks,
        }
    }
}

fn count_errors(observations: &Observations) -> BTreeMap<String, u64> {
    let statuses = observations.calls.iter().flat_map(|call| call.list_statuses());
    let refusals = statuses.filter_map(|(_, status)| match status {
        TransactionStatus::Refused { error } => Some(error),
        _ => None,
    });
    let mut counts = BTreeMap::from([("transport".to_owned(), observations.transport_error_count)]);
    for error in refusals.chain(observations.failed_calls.iter().map(|call| &call.error)) {
        *counts.entry(error.get_name().to_string()).or_default() += 1;
    }
    counts
}

impl Display for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_counts = |counts: &BTreeMap<String, u64>| {
            counts.iter().map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ")
        };
        writeln!(formatter, "{:<24} {:>12} {:>10}", "check", "observations", "violations")?;
        for CheckReport { name, observation_count, violation_count, .. } in &self.checks {
            let note = if *observation_count == 0 { "  not exercised" } else { "" };
            writeln!(formatter, "{name:<24} {observation_count:>12} {violation_count:>10}{note}")?;
        }
        writeln!(formatter, "\nsigned: {}", self.signed_count)?;
        writeln!(formatter, "executed: {}", format_counts(&self.executed_by_code))?;
        writeln!(formatter, "errors: {}", format_counts(&self.errors_by_name))?;
        writeln!(formatter, "halted statuses: {}", self.halted_status_count)?;
        writeln!(formatter, "outcomes ahead of the validator's state: {}", self.early_notification_count)?;
        let (gap_ms, start_ms) = (self.longest_confirmation_gap_ms, self.longest_confirmation_gap_start_ms);
        writeln!(formatter, "longest confirmation gap: {gap_ms} ms, starting at {start_ms} ms")?;
        for CheckReport { name, violations, .. } in &self.checks {
            violations.iter().try_for_each(|violation| writeln!(formatter, "{name}: {violation}"))?;
        }
        write!(formatter, "{}", if self.passed { "PASSED" } else { "FAILED" })
    }
}
