//! Missing and damaged history comes back without a reader.

use std::collections::{HashMap, HashSet};

use mesa_api::{ErrorCode, Readiness, TransactionStatus};

use super::responses::list_recovered_validators;
use crate::history::is_history_audited;
use crate::observations::{Answer, Observations};
use crate::replay::Replay;
use crate::report::CheckReport;

/// In the audit, each selected validator ends its repair before any read of its history, and then serves every transaction.
pub fn check_history_repair(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    if observations.audit_start_us.is_none() {
        return;
    }
    let (mut intact_since_us, mut served_ids) = (HashMap::new(), HashMap::<_, HashSet<_>>::new());
    for call in observations.calls.iter().filter(|call| call.is_audit) {
        let validator = call.source.validator;
        if matches!(&call.answer, Answer::GetStatus(_, status) if !status.is_repairing && status.node.readiness == Readiness::Ready)
        {
            intact_since_us.entry(validator).or_insert(call.source.time_us);
        }
        let statuses = call.list_statuses().into_iter();
        let served = statuses.filter(|(_, status)| !matches!(status, TransactionStatus::Refused { .. }));
        served_ids.entry(validator).or_default().extend(served.map(|(id, _)| id));
    }
    for call in &observations.failed_calls {
        if matches!(call.error.get_name(), ErrorCode::HistoryUnavailable | ErrorCode::InternalError)
            && let Some(time_us) = intact_since_us.get(&call.source.validator)
        {
            report.require_condition(call.invoked_us < *time_us, || {
                format!(
                    "{}: {} failed with {}, although isRepairing was false at {time_us} us",
                    call.source, call.method, call.error
                )
            });
        }
    }
    let header = &observations.header;
    let count_unserved = |validator: usize| {
        let served = served_ids.get(&validator);
        observations.transactions.keys().filter(|id| !served.is_some_and(|ids| ids.contains(id))).count()
    };
    let validators =
        (0..header.addresses.len()).filter(|index| is_history_audited(*index, header.addresses.len()));
    let counts: Vec<_> = validators.map(|validator| (validator, count_unserved(validator))).collect();
    let mut audited = list_recovered_validators(observations);
    audited.retain(|validator| !counts.iter().any(|(index, count)| index == validator && *count > 0));
    let is_tolerated = header.addresses.len() - audited.len() <= header.max_unreachable_count;
    for (validator, unserved_count) in counts {
        report.require_condition(is_tolerated || unserved_count == 0, || {
            format!("validator {validator} is still repairing or did not serve {unserved_count} transactions")
        });
    }
}
