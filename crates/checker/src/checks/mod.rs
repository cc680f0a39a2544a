//! One named check per promise. `docs/promises.md` maps the promises to these names.

mod absence;
mod block_times;
mod chain;
mod proofs;
mod reads;
mod repair;
mod responses;
mod streams;
mod subscriptions;
mod transactions;
mod validator_sets;

use crate::observations::Observations;
use crate::replay::Replay;
use crate::report::CheckReport;

type Check = fn(&Observations, &Replay<'_>, &mut CheckReport);

const CHECKS: &[(&str, Check)] = &[
    ("confirmed_durability", transactions::check_confirmed_durability),
    ("block_agreement", chain::check_block_agreement),
    ("block_chain", chain::check_block_chain),
    ("commitment_depth", chain::check_commitment_depth),
    ("serial_execution", transactions::check_serial_execution),
    ("nonce_order", transactions::check_nonce_order),
    ("final_statuses", transactions::check_final_statuses),
    ("invalid_transactions", transactions::check_invalid_transactions),
    ("idempotent_retries", transactions::check_idempotent_retries),
    ("linearizable_reads", reads::check_linearizable_reads),
    ("read_context", reads::check_read_context),
    ("snapshot_reads", reads::check_snapshot_reads),
    ("transaction_lookups", reads::check_transaction_lookups),
    ("history_pages", reads::check_history_pages),
    ("proofs", proofs::check_proofs),
    ("subscription_continuity", subscriptions::check_subscription_continuity),
    ("subscription_content", subscriptions::check_subscription_content),
    ("stream_outcomes", streams::check_stream_outcomes),
    ("valid_responses", responses::check_valid_responses),
    ("recovery", responses::check_recovery),
    ("early_outcomes", streams::check_early_outcomes),
    ("stream_order", streams::check_stream_order),
    ("rules_version", chain::check_rules_version),
    ("block_times", block_times::check_block_times),
    ("lookup_verdicts", absence::check_lookup_verdicts),
    ("absence", absence::check_absence),
    ("heartbeats", subscriptions::check_heartbeats),
    ("history_repair", repair::check_history_repair),
];

/// The checks of a history whose setup ran under rules version 3.
const VERSION_3_CHECKS: &[(&str, Check)] = &[
    ("validator_sets", validator_sets::check_validator_sets),
    ("cancel_priority", transactions::check_cancel_priority),
];

pub use streams::count_early_notifications;

pub fn run_checks(observations: &Observations) -> Vec<CheckReport> {
    let replay = Replay::new(observations);
    let run_check = |&(name, check): &(&'static str, Check)| {
        let mut report = CheckReport::new(name);
        check(observations, &replay, &mut report);
        report
    };
    let version_3_checks = VERSION_3_CHECKS.iter().filter(|_| observations.header.freezing_issuer.is_some());
    CHECKS.iter().chain(version_3_checks).map(run_check).collect()
}
