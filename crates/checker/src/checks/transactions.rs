//! What a client is told about a transaction stays true.

use std::collections::{HashMap, HashSet};

use mesa_api::{ErrorCode, TransactionStatus};
use mesa_types::{Instruction, TimeInForce};

use crate::model::NewOrder;
use crate::observations::{Answer, Observations};
use crate::replay::{Replay, is_same_execution};
use crate::report::CheckReport;

/// Every record that a client saw, at either commitment, equals the one in the final audit.
pub fn check_confirmed_durability(
    observations: &Observations,
    replay: &Replay<'_>,
    report: &mut CheckReport,
) {
    for (source, record) in observations.list_records() {
        match replay.records.get(&record.receipt.id) {
            Some((final_source, _)) if final_source.line_number == source.line_number => {}
            Some((final_source, final_record)) => report
                .require_condition(is_same_execution(record, final_record), || {
                    format!("{source}: {record:?} changed to {final_record:?} at {final_source}")
                }),
            None => report.require_condition(false, || {
                format!("{source}: {record:?} is not executed in the final audit")
            }),
        }
    }
}

/// Each receipt equals that of the model, which runs the transactions one at a time in block order.
pub fn check_serial_execution(_: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for (_, block) in replay.blocks.range(..=replay.complete_height) {
        for (record, expected) in &block.transactions {
            let source = replay.records[&record.receipt.id].0;
            report.require_equal(source, "receipt", &record.receipt, expected);
        }
    }
}

/// Each sender's executed transactions are its own, unexpired, and have consecutive nonces in chain order.
pub fn check_nonce_order(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let (mut next_nonces, mut positions) = (HashMap::new(), HashSet::new());
    for (source, record) in replay.list_ordered_records() {
        let (id, slot, height) = (record.receipt.id, record.slot, record.height);
        let Some(signed) = observations.transactions.get(&id) else {
            report.require_condition(false, || format!("{source}: no client signed {record:?}"));
            continue;
        };
        let envelope = signed.body.envelope;
        let sequence = envelope.get_permanent_sequence();
        let first_nonce = if sequence.is_trade() { mesa_types::FIRST_TRADE_NONCE } else { 0 };
        let expected_nonce = next_nonces.insert(sequence, envelope.nonce + 1).unwrap_or(first_nonce);
        // A transaction with an unknown outcome may fill a gap, but no nonce is consumed twice.
        let is_unresolved_gap = height > replay.complete_height && envelope.nonce > expected_nonce;
        let defect = if envelope.nonce != expected_nonce && !is_unresolved_gap {
            Some(format!("has nonce {}, expected {expected_nonce}", envelope.nonce))
        } else if slot > envelope.expiry.get_last_slot() {
            Some(format!("has slot {slot}, expected at most expiry_slot {}", envelope.expiry.get_last_slot()))
        } else if !positions.insert((height, record.entry_index)) {
            Some(format!("shares height {height} and entry index {} with another", record.entry_index))
        } else {
            let fields = (
                record.wallet,
                record.nonce,
                record.sponsor,
                &record.transaction,
                record.reference.as_bytes(),
            );
            let expected = (
                Some(envelope.wallet),
                Some(envelope.nonce),
                signed.body.is_sponsored.then(|| signed.body.cosigners[0]),
                &signed.bytes,
                signed.body.instruction.get_reference(),
            );
            (fields != expected).then(|| format!("differs from the signed transaction: {record:?}"))
        };
        report.require_none(
            defect.map(|defect| format!("{source}: transaction {id} of wallet {} {defect}", envelope.wallet)),
        );
    }
}

/// A transaction reported as superseded or expired never executes.
pub fn check_final_statuses(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for call in &observations.calls {
        for (id, status) in call.list_statuses() {
            let is_ended = match status {
                TransactionStatus::Superseded | TransactionStatus::Expired => true,
                TransactionStatus::Refused { error } => error.get_name() == ErrorCode::Expired,
                _ => false,
            };
            if is_ended {
                report.require_none(replay.records.get(&id).map(|(source, record)| {
                    format!(
                        "{}: {id} is {status:?}, but executed at height {} at {source}",
                        call.source, record.height
                    )
                }));
            }
        }
    }
}

/// A transaction with a corrupt signature, a key that may not sign it or too low a fee never executes.
pub fn check_invalid_transactions(
    observations: &Observations,
    replay: &Replay<'_>,
    report: &mut CheckReport,
) {
    for (id, transaction) in &observations.transactions {
        if let Some(defect) = transaction.defect {
            let execution = replay.records.get(id);
            report.require_none(
                execution.map(|(source, _)| format!("{source}: {id} executed despite {defect:?}")),
            );
        }
    }
}

/// A submission of bytes that have executed returns the original record, or no final status.
pub fn check_idempotent_retries(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let mut records = observations.list_records();
    records.sort_by_key(|(source, _)| std::cmp::Reverse(source.time_us));
    let first_records: HashMap<_, _> =
        records.into_iter().map(|(source, record)| (record.receipt.id, (source, record))).collect();
    for call in observations.calls.iter().filter(|call| matches!(call.answer, Answer::Submission(..))) {
        for (id, status) in call.list_statuses().into_iter().filter(|(_, status)| status.is_final()) {
            let original = first_records.get(&id).filter(|(source, _)| source.time_us < call.invoked_us);
            let Some((source, original)) = original else { continue };
            let is_original =
                matches!(status, TransactionStatus::Executed(record) if is_same_execution(record, original));
            report.require_condition(is_original, || {
                format!("{}: {status:?}, expected {original:?} of {source}", call.source)
            });
        }
    }
}

/// Within a block, no cancel, reduction, reprice or post-only order follows an order that may take liquidity,
/// unless its own wallet has such an order or a key change before it.
pub fn check_cancel_priority(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    use Instruction::{
        CancelOrder, GrantTradeKey, RecoverWallet, ReduceOrder, ReplaceQuotes, RevokeTradeKey, RotateKey,
        SetGuardians, SetTradeKey,
    };
    for (height, block) in replay.blocks.range(..=replay.complete_height) {
        let (mut first_taker, mut delayed_wallets, mut violation) = (None, HashSet::new(), None);
        for (record, receipt) in &block.transactions {
            let (id, instruction) = (receipt.id, &observations.transactions[&receipt.id].body.instruction);
            match (instruction, NewOrder::from_instruction(instruction).map(|order| order.time_in_force)) {
                (CancelOrder { .. } | ReduceOrder { .. } | ReplaceQuotes { .. }, _)
                | (_, Some(TimeInForce::PostOnly)) => {
                    if let Some(taker) = first_taker.filter(|_| !delayed_wallets.contains(&record.wallet)) {
                        let source = replay.records[&id].0;
                        violation = Some(format!(
                            "{source}: {instruction:?} of {id} follows the taker {taker} at height {height}"
                        ));
                    }
                }
                (_, Some(_)) => {
                    first_taker.get_or_insert(id);
                    delayed_wallets.insert(record.wallet);
                }
                (
                    RotateKey { .. }
                    | GrantTradeKey { .. }
                    | RevokeTradeKey { .. }
                    | SetTradeKey { .. }
                    | SetGuardians { .. }
                    | RecoverWallet { .. },
                    _,
                ) => {
                    delayed_wallets.insert(record.wallet);
                }
                _ => {}
            }
        }
        report.require_none(violation);
    }
}
