//! Decides whether a transaction could apply to the confirmed state, before the mempool takes it.

use bytes::Bytes;
use mesa_crypto::{Committee, SignatureCheck, verify_signatures};
use mesa_ledger::{check_approval, check_capacity_approval};
pub use mesa_mempool::{KeyGroups, QueuePosition, SenderState, Usage, has_discard_capacity};
use mesa_mempool::{Outbox, OutboxError, PendingTransaction};
use mesa_rpc::{Admission, Refusal, Unavailable};
use mesa_storage::{ChainStore, ReadLevel, StateView};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::temporary_sequence::MAX_SEQUENCE_LIFETIME_MS;
use mesa_types::{
    AssetId, BlockClock, ChainId, Envelope, Instruction, PublicKey, SequenceKind, SigningDomain, Slot,
    Transaction, TransactionBody, TransactionId, TransactionSummary,
};
use parking_lot::{Mutex, MutexGuard};

/// About one leader window, after which a full mempool has room again.
pub const OVERLOADED: Unavailable = Unavailable::Overloaded { retry_after_ms: 100 };
/// The number of insertions after which the outbox is released, so that a large batch does not delay the lane.
const INSERTIONS_PER_LOCK: usize = 128;

type ValidTransaction = (PendingTransaction, SenderState);

/// Validates `transactions` and inserts the valid ones into `outbox`. Returns one result per transaction.
/// It calls `wait_for_predecessors` before the first insertion.
pub fn admit_transactions(
    committee: &Committee,
    store: &ChainStore,
    outbox: &Mutex<Outbox>,
    transactions: &[Bytes],
    wait_for_predecessors: &dyn Fn(),
) -> Vec<Result<Admission, Refusal>> {
    let rules_version = outbox.lock().get_rules_version();
    let (clock, verdicts) =
        validate_transactions(committee, store, rules_version, transactions.iter().map(AsRef::as_ref));
    wait_for_predecessors();
    let mut verdicts = verdicts.into_iter();
    let mut results = Vec::with_capacity(transactions.len());
    while verdicts.len() > 0 {
        let mut outbox = outbox.lock();
        let chunk = verdicts.by_ref().take(INSERTIONS_PER_LOCK);
        results.extend(chunk.map(|verdict| insert_transaction(&mut outbox, verdict?, clock.slot)));
        MutexGuard::unlock_fair(outbox);
    }
    results
}

/// Implements [`mesa_rpc::Node::find_backlogged`], given each transaction's position.
pub fn find_backlogged(
    transactions: &[Bytes],
    find_position: impl Fn(&TransactionSummary) -> QueuePosition,
) -> Vec<bool> {
    let is_backlogged = |summary| find_position(&summary) == QueuePosition::BehindBacklog;
    transactions.iter().map(|bytes| TransactionSummary::peek(bytes).is_some_and(is_backlogged)).collect()
}

/// Implements [`mesa_rpc::Node::find_urgent`], given each transaction's position. Nothing behind a backlog is urgent, because
/// it would wait for that.
pub fn find_urgent(
    transactions: &[Bytes],
    find_position: impl Fn(&TransactionSummary) -> QueuePosition,
) -> Vec<bool> {
    let is_urgent =
        |bytes: &Bytes| match TransactionSummary::peek(bytes).map(|summary| find_position(&summary)) {
            Some(QueuePosition::InGap) => true,
            Some(QueuePosition::Other) => is_cancel(bytes),
            Some(QueuePosition::BehindBacklog) | None => false,
        };
    transactions.iter().map(is_urgent).collect()
}

/// Whether `entry` only removes orders or a trade key.
fn is_cancel(entry: &[u8]) -> bool {
    /// The tags of `cancel_order`, `replace_quotes`, `reduce_order` and `revoke_trade_key`.
    const CANCEL_TAGS: [u8; 4] = [12, 13, 27, 30];
    Transaction::peek_instruction(entry).and_then(<[u8]>::first).is_some_and(|tag| CANCEL_TAGS.contains(tag))
        && Transaction::decode(entry).is_ok_and(|transaction| match &transaction.body.instruction {
            Instruction::ReplaceQuotes { quotes, .. } => quotes.is_empty(),
            _ => true,
        })
}

fn insert_transaction(
    outbox: &mut Outbox,
    (transaction, sender): ValidTransaction,
    state_slot: Slot,
) -> Result<Admission, Refusal> {
    let (admission, nonce) =
        (Admission { id: transaction.id, summary: transaction.summary }, transaction.summary.nonce);
    outbox.insert_at_slot(transaction, sender, state_slot).map_err(|error| match error {
        OutboxError::NonceConsumed { expected, .. } => Refusal::NonceConsumed { nonce, next_nonce: expected },
        OutboxError::NonceTooFarAhead { limit, .. } => Refusal::NonceTooFarAhead { nonce, max_nonce: limit },
        OutboxError::NonceInUse { pending_id } => Refusal::NonceConflict { nonce, pending_id },
        OutboxError::FeeUnaffordable { fee, available } => Refusal::FeeUnaffordable { fee, available },
        OutboxError::Overloaded => Refusal::Unavailable(OVERLOADED),
    })?;
    Ok(admission)
}

/// Returns the amount from which the fee of `body` can be paid. `next_nonce` is the sender's.
fn read_fee_funds(
    body: &TransactionBody,
    next_nonce: u64,
    state: &StateView<'_>,
    rules_version: u8,
) -> Result<u64, Refusal> {
    let Envelope { nonce, fee, fee_account, .. } = body.envelope;
    let account = state
        .get_account(fee_account)
        .filter(|account| account.wallet == body.get_fee_payer() && account.asset == AssetId::FEE);
    let available = account.ok_or(Refusal::FeeUnaffordable { fee, available: 0 })?.get_available();
    // Funds for exactly one fee admit one unpaid exit at a time.
    let is_unpaid_exit = available < fee
        && !body.is_sponsored
        && nonce == next_nonce
        && is_admissible_exit(body, state, rules_version);
    Ok(if is_unpaid_exit { fee } else { available })
}

/// Whether `body` revokes, cancels or withdraws something that its sender has.
fn is_admissible_exit(body: &TransactionBody, state: &StateView<'_>, rules_version: u8) -> bool {
    let wallet = body.envelope.wallet;
    if let Instruction::RevokeTradeKey { key } = body.instruction {
        return body.is_exit(rules_version, state.get_global().min_fee)
            && body.can_run_unpaid()
            && key != PublicKey::ZERO
            && state.get_wallet(wallet).is_some_and(|record| record.trade_key == key);
    }
    let Some(id) = body.get_exit_market(rules_version, state.get_global().min_fee) else { return false };
    let (Some(market), Ok(Some(seat))) = (state.get_market(id), state.get_seat(id, wallet)) else {
        return false;
    };
    let has_order = |client_order_id| matches!(state.find_order(id, wallet, client_order_id), Ok(Some(_)));
    let get_own_asset = |account| {
        Some(
            state
                .get_account(account)
                .filter(|account| account.wallet == wallet && !account.is_frozen())?
                .asset,
        )
    };
    body.is_admissible_unpaid_exit(&market, &seat, has_order, get_own_asset)
}

/// Refuses an `approve_change` or an `approve_capacity` that would fail. Each has the cost of about 60 transfers, so a flood would stall a lane.
fn check_change_approval(
    body: &TransactionBody,
    state: &StateView<'_>,
    committee: &Committee,
) -> Result<(), Refusal> {
    if !matches!(body.instruction, Instruction::ApproveChange(_) | Instruction::ApproveCapacity(_)) {
        return Ok(());
    }
    let (governance, slot) = (state.get_governance(), Slot(state.get_position().slot.0 + 1));
    let (set, approvals) =
        governance.as_ref().map_or((committee.get_set(), &[][..]), |record| (&record.set, &record.approvals));
    let (chain_id, min_fee) = (&committee.get_chain_id(), state.get_global().min_fee);
    let (validator, result) = match &body.instruction {
        Instruction::ApproveChange(approval) => {
            (approval.validator, check_approval(chain_id, set, approvals, min_fee, slot, approval))
        }
        Instruction::ApproveCapacity(approval) => {
            let number = state.get_limits().number;
            (
                approval.validator,
                check_capacity_approval(chain_id, set, approvals, min_fee, slot, number, approval),
            )
        }
        _ => unreachable!("other instructions have returned"),
    };
    result.map(drop).map_err(|code| Refusal::Malformed {
        reason: format!("the approval of validator {validator} would fail with {}", serde_json::json!(code)),
    })
}

/// Appends the signatures of `transaction` to `checks`, and returns its id.
fn append_checks(
    chain_id: &ChainId,
    transaction: &Transaction<'_>,
    checks: &mut Vec<SignatureCheck>,
) -> TransactionId {
    let id = transaction.compute_id(chain_id);
    checks.extend(transaction.authorizations.iter().map(|authorization| SignatureCheck {
        public_key: authorization.public_key,
        signature: authorization.signature,
        domain: SigningDomain::Transaction,
        digest: id.0,
    }));
    id
}

/// Returns the state's clock, and each valid entry with its sender.
/// The outbox checks nonces that are not yet consumed, and fees.
pub fn validate_transactions<'a>(
    committee: &Committee,
    store: &ChainStore,
    rules_version: u8,
    entries: impl Iterator<Item = &'a [u8]>,
) -> (BlockClock, Vec<Result<ValidTransaction, Refusal>>) {
    let (chain_id, mut checks) = (&committee.get_chain_id(), Vec::new());
    let decoded: Vec<_> = entries
        .map(|entry| {
            let transaction = Transaction::decode(entry)
                .map_err(|error| Refusal::Malformed { reason: error.to_string() })?;
            let first_check = checks.len();
            let id = append_checks(chain_id, &transaction, &mut checks);
            Ok((entry, transaction, id, first_check..checks.len()))
        })
        .collect();
    let verdicts = verify_signatures(&checks);
    let state = store.read_state(ReadLevel::Confirmed);
    let results = decoded
        .into_iter()
        .map(|decoded| {
            let (entry, transaction, id, check_range) = decoded?;
            if verdicts[check_range].contains(&false) {
                return Err(Refusal::InvalidSignature);
            }
            let summary = transaction.get_summary();
            let nonce = check_against_state(&transaction, &summary, &state, rules_version)?;
            let fee_funds = read_fee_funds(&transaction.body, nonce, &state, rules_version)?;
            check_change_approval(&transaction.body, &state, committee)?;
            // A copy, because a slice would keep the whole request in memory.
            let bytes = Bytes::copy_from_slice(entry);
            Ok((PendingTransaction { id, summary, bytes }, SenderState { nonce, fee_funds }))
        })
        .collect();
    (state.get_clock(), results)
}

/// Returns the sender's nonce.
///
/// A consumed nonce is reported first, so a retry finds its receipt even after its expiry or a key rotation.
fn check_against_state(
    transaction: &Transaction<'_>,
    &TransactionSummary { sequence, nonce, expiry, fee, .. }: &TransactionSummary,
    state: &StateView<'_>,
    rules_version: u8,
) -> Result<u64, Refusal> {
    let mut next_nonce = 0;
    let (mut uses_trade_key, mut has_policy) = (false, false);
    let (min_fee, next_block) = (state.get_global().min_fee, state.get_clock().get_next());
    for (signer_index, (wallet, authorization)) in
        transaction.body.iter_signers().zip(transaction.authorizations).enumerate()
    {
        let record = state.get_wallet(wallet).ok_or(Refusal::UnknownSigner { wallet })?;
        let is_sender = signer_index == 0;
        if is_sender {
            uses_trade_key = authorization.public_key != record.key;
            next_nonce = match sequence.kind {
                SequenceKind::Wallet => record.nonce,
                _ => state.get_nonce(sequence).ok_or(Refusal::UnknownSigner { wallet })?,
            };
            if nonce < next_nonce {
                return Err(Refusal::NonceConsumed { nonce, next_nonce });
            }
        }
        has_policy |= record.get_policy_index().is_some();
        let actual = authorization.public_key;
        let is_granted = || state.get_trade_sequence(wallet).is_granted();
        let is_authorized = match is_sender {
            true => transaction.body.accepts_sender_key(&actual, &record, rules_version, min_fee, is_granted),
            false => actual == record.key,
        };
        if !is_authorized {
            let trade_sequence = state.get_trade_sequence(wallet);
            let has_trade_nonces = actual == record.trade_key && trade_sequence.is_granted();
            let is_wrong_sequence = !sequence.is_temporary() && has_trade_nonces != sequence.is_trade();
            if is_sender && [record.key, record.trade_key].contains(&actual) && is_wrong_sequence {
                let other_nonce = if sequence.is_trade() { record.nonce } else { trade_sequence.nonce };
                return Err(Refusal::WrongSequence { nonce, other_nonce });
            }
            return Err(Refusal::UnauthorizedKey { wallet, expected: record.key, actual });
        }
    }
    if expiry.has_passed(next_block) {
        return Err(Refusal::Expired { expiry, next_block });
    }
    let min_version = transaction.body.get_min_execution_version();
    if rules_version < min_version {
        let reason = format!(
            "the transaction needs rules version {min_version}, but the network runs {rules_version}"
        );
        return Err(Refusal::Malformed { reason });
    }
    if let Some(id) =
        transaction.body.get_temporary_sequence().filter(|id| id.is_too_long(next_block.time_ms))
    {
        let reason = format!(
            "sequence_too_long: the sequence's deadline_ms is {}, expected at most {MAX_SEQUENCE_LIFETIME_MS} above the \
             confirmed block's time {}",
            id.deadline_ms, next_block.time_ms
        );
        return Err(Refusal::Malformed { reason });
    }
    // Such a transaction would consume its nonce without paying a fee. Before version 4, execution would accept a
    // trade key as a guardian, so the latest rule applies here under every version.
    let get_policy = |wallet| state.get_policy(&state.get_wallet(wallet)?);
    if has_policy
        && let Some(wallet) =
            transaction.body.find_unapproved_signer(LATEST_RULES_VERSION, uses_trade_key, get_policy)
    {
        return Err(Refusal::ApprovalRequired { wallet });
    }
    let required_fee = transaction.body.compute_required_fee(rules_version, min_fee);
    if fee < required_fee {
        return Err(Refusal::FeeTooLow { fee, min_fee: required_fee });
    }
    Ok(next_nonce)
}
