//! Validators answer valid requests validly, and all of them recover.

use std::collections::HashSet;

use mesa_api::{ErrorCode, ReadOptions, RpcError, TransactionStatus};
use mesa_types::{Instruction, TransactionBody};

use crate::observations::{Answer, Call, FailedCall, Observations, Source};
use crate::recorder::GUARDED_WALLET_INDEX;
use crate::replay::Replay;
use crate::report::CheckReport;

/// Responses match the schema, and no valid request or transaction gets an error that blames it.
pub fn check_valid_responses(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for (source, cause) in &observations.malformed_responses {
        report.require_condition(false, || format!("{source}: {cause}"));
    }
    for FailedCall { source, method, error, .. } in &observations.failed_calls {
        // The `absence` check covers `not_found`.
        let is_permitted = error.get_name().is_retryable() || error.get_name() == ErrorCode::NotFound;
        report.require_condition(is_permitted && error.code == error.get_name() as i32, || {
            format!("{source}: {method} failed with {error}")
        });
    }
    for call in &observations.calls {
        report.require_none(
            find_defect(observations, replay, call).map(|defect| format!("{}: {defect}", call.source)),
        );
    }
}

/// Whether `error` says that `body` has a defect, which no state of the workload explains.
/// The request started at `invoked_us` or later, and `source` is its response.
pub fn is_defect_error(
    observations: &Observations,
    replay: &Replay<'_>,
    body: &TransactionBody,
    error: &RpcError,
    (invoked_us, source): (u64, Source),
) -> bool {
    match error.get_name() {
        ErrorCode::UnauthorizedKey
            if body.envelope.get_permanent_sequence().is_trade()
                && !is_trade_key_settled(observations, replay, body, invoked_us, source) =>
        {
            false
        }
        ErrorCode::UnauthorizedKey | ErrorCode::ApprovalRequired => {
            body.iter_signers().all(|signer| signer != observations.header.wallets[GUARDED_WALLET_INDEX].id)
        }
        name => matches!(name, ErrorCode::Malformed | ErrorCode::InvalidSignature | ErrorCode::FeeTooLow),
    }
}

/// Whether the node had shown, before `invoked_us`, a state from which no key of `body`'s wallet can have changed
/// until `source`, and in which `body`'s nonce is unconsumed. Any other state may lack the grant, or have its revocation.
fn is_trade_key_settled(
    observations: &Observations,
    replay: &Replay<'_>,
    body: &TransactionBody,
    invoked_us: u64,
    source: Source,
) -> bool {
    let earlier_count =
        observations.calls.partition_point(|call| call.source.line_number < source.line_number);
    let is_earlier_read = |call: &&Call| {
        let has_own_height = call.options == Some(ReadOptions::CONFIRMED);
        has_own_height && call.source.validator == source.validator && call.source.time_us < invoked_us
    };
    let Some(Call { context, .. }) = observations.calls[..earlier_count].iter().rfind(is_earlier_read) else {
        return false;
    };
    let (wallet, nonce) = (body.envelope.wallet, body.envelope.nonce);
    let Some(state) = replay.get_state(context.height) else { return false };
    let is_unconsumed =
        |nonce| state.find_next_nonce(wallet, nonce).is_some_and(|next_nonce| next_nonce <= nonce);
    let has_pending_change = observations.transactions.values().any(|signed| {
        use Instruction::{GrantTradeKey, RevokeTradeKey, SetTradeKey};
        signed.line_number < source.line_number
            && signed.body.envelope.wallet == wallet
            && is_unconsumed(signed.body.envelope.nonce)
            && matches!(
                signed.body.instruction,
                GrantTradeKey { .. } | RevokeTradeKey { .. } | SetTradeKey { .. }
            )
    });
    is_unconsumed(nonce) && !has_pending_change
}

fn find_defect(observations: &Observations, replay: &Replay<'_>, call: &Call) -> Option<String> {
    let statuses = call.list_statuses();
    let (actual_count, expected_count) = match &call.answer {
        Answer::Submission(ids, results) => {
            if let Some((id, result)) = ids.iter().zip(results).find(|(id, result)| result.id != Some(**id)) {
                return Some(format!("id is {:?}, expected {id}", result.id));
            }
            (results.len(), ids.len())
        }
        Answer::GetTransactionStatuses(method, statuses) => (statuses.len(), method.transactions.len()),
        _ => return None,
    };
    if actual_count != expected_count {
        return Some(format!("result count is {actual_count}, expected {expected_count}"));
    }
    statuses.into_iter().find_map(|(id, status)| match status {
        TransactionStatus::Executed(record) if record.receipt.id != id => {
            Some(format!("receipt id is {}, expected {id}", record.receipt.id))
        }
        TransactionStatus::Refused { error } if observations.transactions.get(&id)?.defect.is_none() => {
            is_defect_error(
                observations,
                replay,
                &observations.transactions[&id].body,
                error,
                (call.invoked_us, call.source),
            )
            .then(|| format!("valid transaction {id} was refused with {error}"))
        }
        _ => None,
    })
}

/// After the faults, every transaction reaches a final status, and every validator is ready and serves the final state.
pub fn check_recovery(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    if observations.audit_start_us.is_none() {
        let cause =
            "the audit did not start: a transaction got no final status, or no validator served the blocks";
        return report.require_condition(false, || cause.to_owned());
    }
    let audit_calls = observations.calls.iter().filter(|call| call.is_audit);
    let statuses = audit_calls.flat_map(Call::list_statuses);
    let audited_ids: HashSet<_> = statuses.map(|(id, _)| id).collect();
    let missing_count = observations.transactions.keys().filter(|id| !audited_ids.contains(id)).count();
    report.require_condition(missing_count == 0, || {
        format!("no validator returned the status of {missing_count} transactions")
    });
    report.require_condition(replay.complete_height == u64::MAX, || {
        format!(
            "a block, its rules version or the transaction that consumed a nonce is missing above height {}",
            replay.complete_height
        )
    });
    let recovered = list_recovered_validators(observations);
    let addresses = &observations.header.addresses;
    let is_tolerated =
        addresses.len().saturating_sub(recovered.len()) <= observations.header.max_unreachable_count;
    for (validator, address) in addresses.iter().enumerate() {
        report.require_condition(is_tolerated || recovered.contains(&validator), || {
            format!("validator {validator} at {address} was not ready or did not serve the final state")
        });
    }
}

/// The audit of a validator's state ends with its balances, and stops earlier if it is not ready.
pub fn list_recovered_validators(observations: &Observations) -> HashSet<usize> {
    let is_last_read = |call: &&Call| call.is_audit && matches!(call.answer, Answer::GetBalances(..));
    observations.calls.iter().filter(is_last_read).map(|call| call.source.validator).collect()
}
