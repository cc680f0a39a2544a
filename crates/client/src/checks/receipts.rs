//! Checks a record's fields and events against the transaction that was signed.

use std::collections::HashMap;

use mesa_api::{BalanceEvent, EventInfo, OrderEvent, TransactionRecord};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::receipt::HoldCloseReason;
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::{
    AccountId, ChainId, Code, Envelope, Funding, Instruction, Leg, MarketId, Quote, Side, Slot, TermsHash,
    TimeInForce, Transaction, TransactionBody, WalletId,
};

use super::{peek_transaction, require, require_equal};
use crate::ClientError;

/// Checks that `record` describes its own `transaction`, and that its events are a possible result of it.
/// A value of a later rules version disables only the checks that depend on it. The id covers the version and the
/// instruction, so a known transaction cannot pass as an unknown one.
pub(crate) fn check_record(chain_id: &ChainId, record: &TransactionRecord) -> Result<(), ClientError> {
    let (id, code, events) = (record.receipt.id, record.receipt.code, &record.receipt.events[..]);
    require!(has_continuous_balances(events), "the balances in the receipt of {id} contradict its amounts");
    if record.transaction.0.is_empty() {
        // A private node omits the bytes of another wallet's batch. A fee of 0 has no event.
        let is_hidden_batch = match events {
            [EventInfo::Fee(change) | EventInfo::Debit(change), ..] => change.is_hidden,
            events => matches!(events, [EventInfo::InstructionStarted { .. }, ..]),
        };
        if is_hidden_batch {
            return require_equal("the code of a batch", code, Code::Applied);
        }
        require!(
            record.reference.is_empty()
                && record.credit_references.is_empty()
                && !events.iter().any(|event| matches!(event, EventInfo::Fee(_) | EventInfo::Debit(_))),
            "the record of {id} has a reference or a debit, but no transaction"
        );
        return require_equal(
            "the block receipt's sender, nonce, sponsor and code",
            (record.wallet, record.nonce, record.sponsor, code),
            (None, None, None, Code::Applied),
        );
    }
    require!(
        record.credit_references.is_empty() && record.credit_payment_ids.is_empty(),
        "the record of {id} has a transaction and creditReferences or creditPaymentIds"
    );
    let (computed_id, envelope) = peek_transaction(chain_id, &record.transaction.0).ok_or_else(|| {
        ClientError::InvalidResponse(format!("the record of {id} has a truncated transaction"))
    })?;
    require_equal("the receipt's id", id, computed_id)?;
    require_equal(
        "wallet and nonce",
        (record.wallet, record.nonce),
        (Some(envelope.wallet), Some(envelope.nonce)),
    )?;
    let transaction = Transaction::decode(&record.transaction.0).ok();
    if let Some(transaction @ Transaction { body, body_bytes, .. }) = &transaction {
        require_equal("sequence", record.sequence, get_sequence_name(transaction))?;
        require!(
            body.get_expiry().get_deadline_ms().is_none_or(|deadline_ms| record.timestamp_ms < deadline_ms),
            "transaction {id} ran at block time {}, expected a time before its deadline",
            record.timestamp_ms
        );
        require!(body.encode() == *body_bytes, "transaction {id} differs after decoding");
        require_equal("sponsor", record.sponsor, body.is_sponsored.then(|| body.get_fee_payer()))?;
        // `findTransactions` gives a batch the reference by which it was found.
        if !body.instruction.iter_references().any(|reference| reference == record.reference.as_bytes()) {
            require_equal(
                "reference",
                &*record.reference,
                &*String::from_utf8_lossy(body.instruction.get_reference()),
            )?;
        }
    }
    let body = transaction.as_ref().map(|transaction| &transaction.body);
    require!(
        !code.is_rejection()
            && (Transaction::peek_has_extension(&record.transaction.0)
                || record.slot <= envelope.expiry.get_last_slot()),
        "transaction {id} has code {code:?} in slot {}, which cannot consume its nonce",
        record.slot
    );
    let (fee, effects) = match events {
        [EventInfo::Fee(fee), effects @ ..] if fee.account == envelope.fee_account => (fee.amount, effects),
        effects => (0, effects),
    };
    let is_fee_valid = match code {
        Code::InvalidFeeAccount | Code::ApprovalRequired => fee == 0,
        Code::InsufficientFeeFunds => fee < envelope.fee,
        Code::Unknown => fee <= envelope.fee,
        // An exit runs even if its fee cannot be paid.
        _ if body.is_none_or(|body| body.instruction.is_exit()) => fee <= envelope.fee,
        _ => fee == envelope.fee,
    };
    require!(
        is_fee_valid,
        "transaction {id} paid fee {fee} with code {code:?}, but signed fee {}",
        envelope.fee
    );
    let effects: Vec<_> = effects.iter().copied().filter(|event| *event != EventInfo::Unknown).collect();
    require!(
        match record.is_log_hidden {
            true => !effects.iter().any(is_log_event),
            false => body.is_none_or(|body| matches_payment_ids(body, code, &effects)),
        },
        "the payment records of transaction {id} contradict its payment ids and its code {code:?}"
    );
    let recorded = effects.iter().find_map(|event| match *event {
        EventInfo::PaymentRecorded { index, terms_hash, .. } => Some((index, terms_hash)),
        EventInfo::HoldPlaced { hold_id, .. } | EventInfo::TimedHoldPlaced { hold_id, .. }
            if record.is_log_hidden =>
        {
            Some((hold_id.checked_sub(FIRST_PAYMENT_HOLD_ID)?, *body?.list_terms_hashes().first()?))
        }
        _ => None,
    });
    let effects = Vec::from_iter(effects.into_iter().filter(|event| !is_log_event(event)));
    let has_skipped_part = effects.iter().any(|event| {
        matches!(
            event,
            EventInfo::OrderCancelled(OrderEvent { quantity: 0, .. }) | EventInfo::PaymentFailed { .. }
        )
    });
    require!(
        code != Code::Applied || body.is_none() || has_skipped_part == (record.receipt.index != 0),
        "index {} of transaction {id} contradicts its skipped quotes or failed payments",
        record.receipt.index
    );
    require!(
        if code == Code::Applied {
            body.is_none_or(|body| matches_instruction(&envelope, &body.instruction, recorded, &effects))
        } else {
            effects.is_empty()
        },
        "the events of transaction {id} contradict its instruction and its code {code:?}"
    );
    Ok(())
}

fn get_sequence_name(transaction: &Transaction<'_>) -> Option<SequenceName> {
    mesa_api::TransactionKey::new(Default::default(), transaction.get_summary()).sequence
}

/// Whether each balance follows from the account's previous one in `events`.
fn has_continuous_balances(events: &[EventInfo]) -> bool {
    let mut balances = HashMap::new();
    events.iter().all(|event| {
        let (change, balance_before) = match event {
            EventInfo::Fee(change) | EventInfo::Debit(change) => {
                (change, change.balance.checked_add(change.amount))
            }
            EventInfo::Credit(change) => (change, change.balance.checked_sub(change.amount)),
            _ => return true,
        };
        let previous = balances.insert(change.account, change.balance);
        change.is_hidden || balance_before.is_some() && (previous.is_none() || previous == balance_before)
    })
}

fn matches_change(change: &BalanceEvent, account: AccountId, amount: u64) -> bool {
    (change.account, change.amount) == (account, amount)
}

fn matches_legs(legs: &[Leg], events: &[EventInfo]) -> bool {
    events.len() == 2 * legs.len()
        && legs.iter().zip(events.chunks(2)).all(|(leg, pair)| {
            matches!(pair, [EventInfo::Debit(debit), EventInfo::Credit(credit)]
                if matches_change(debit, leg.from, leg.amount) && matches_change(credit, leg.to, leg.amount))
        })
}

/// Whether `events` are exactly `group_count` groups of `batch`, and `matches_group` accepts each with its index.
fn matches_groups(
    batch: &Instruction,
    group_count: usize,
    events: &[EventInfo],
    matches_group: impl Fn(usize, &[EventInfo]) -> bool,
) -> bool {
    let groups = Vec::from_iter(batch.split_events(events).skip(1).map(|group| group.events));
    (groups.len(), groups.iter().map(|group| group.len()).sum()) == (group_count, events.len())
        && groups.into_iter().enumerate().all(|(index, group)| matches_group(index, group))
}

fn build_placement(market: MarketId, wallet: WalletId, quote: Quote) -> EventInfo {
    let Quote { client_order_id, side, price, quantity } = quote;
    EventInfo::OrderPlaced(OrderEvent { market, wallet, client_order_id, side, price, quantity })
}

fn is_own_cancellation(event: &EventInfo, market: MarketId, wallet: WalletId) -> bool {
    matches!(event, EventInfo::OrderCancelled(order) if (order.market, order.wallet) == (market, wallet))
}

fn is_log_event(event: &EventInfo) -> bool {
    matches!(event, EventInfo::PaymentRecorded { .. } | EventInfo::PaymentRepeated { .. })
}

/// Whether `events` record exactly the ids of `body` that ran, each with its terms and its result.
fn matches_payment_ids(body: &TransactionBody, code: Code, events: &[EventInfo]) -> bool {
    let mut records =
        events.iter().filter(|event| matches!(event, EventInfo::PaymentRecorded { .. })).peekable();
    let ids = body.get_identity().iter_ids().zip(body.list_terms_hashes());
    let failures = Vec::from_iter(events.iter().filter_map(|event| match *event {
        EventInfo::PaymentFailed { index, code } => Some((usize::from(index), code)),
        _ => None,
    }));
    let are_matched = ids.enumerate().all(|(position, (id, terms))| {
        let failure = failures.iter().find(|(index, _)| *index == position).map(|(_, code)| *code);
        let is_success = code == Code::Applied && failure.is_none();
        let expected_code = match body.instruction {
            Instruction::CancelPayments if is_success => Code::PaymentCancelled,
            _ => failure.unwrap_or(code),
        };
        let is_match = |event: &&EventInfo| {
            matches!(**event, EventInfo::PaymentRecorded { wallet, payment_id, terms_hash, code, .. }
                if (wallet, payment_id, terms_hash, code) == (body.envelope.wallet, id, terms, expected_code))
        };
        // An id that fails its check has no record.
        let is_refused = !is_success && expected_code == Code::PaymentCancelled;
        !is_refused && records.next_if(is_match).is_some() || !is_success
    });
    are_matched
        && records.next().is_none()
        && (body.get_identity().count_ids() > 0 || !events.iter().any(is_log_event))
}

/// `recorded` has the log index and the terms hash of the transaction's payment id.
fn matches_instruction(
    envelope: &Envelope,
    instruction: &Instruction,
    recorded: Option<(u64, TermsHash)>,
    events: &[EventInfo],
) -> bool {
    use EventInfo::*;
    let sender = envelope.wallet;
    let new_hold_id = recorded.map_or(envelope.nonce, |(index, _)| FIRST_PAYMENT_HOLD_ID.wrapping_add(index));
    match *instruction {
        Instruction::Noop
        | Instruction::RotateKey { .. }
        | Instruction::SetTradeKey { .. }
        | Instruction::GrantTradeKey { .. }
        | Instruction::RevokeTradeKey { .. }
        | Instruction::ScheduleTimedCancel { .. }
        | Instruction::ScheduleCancel { .. } => events.is_empty(),
        Instruction::SetGuardians { ref guardians, .. } => events.iter().all(|event| {
            matches!(*event, GuardiansChanged { wallet, guardian, is_added } if wallet == sender && is_added == guardians.contains(&guardian))
        }),
        Instruction::PlaceTimedHold { leg: Leg { from, to, amount }, deadline_ms, .. } => {
            events == [TimedHoldPlaced { from, to, hold_id: new_hold_id, amount, deadline_ms }]
        }
        Instruction::RequestAcceptance { leg: Leg { from, to, amount }, deadline_ms, .. } => recorded.is_some_and(|(_, terms_hash)| {
            let hold_id = new_hold_id;
            events == [TimedHoldPlaced { from, to, hold_id, amount, deadline_ms }, AcceptanceRequested { from, to, hold_id, terms_hash }]
        }),
        Instruction::AcceptHold { from, to, hold_id, .. } => {
            matches!(*events, [closing @ HoldClosed { amount, .. }, ref payment @ ..]
                if closing == HoldClosed { from, to, hold_id, amount, reason: HoldCloseReason::Captured }
                    && matches_legs(&[Leg { from, to, amount }], payment))
        }
        Instruction::RejectHold { from, to, hold_id, reason, .. } => {
            matches!(*events, [closing @ HoldClosed { amount, .. }, rejection]
                if closing == HoldClosed { from, to, hold_id, amount, reason: HoldCloseReason::Voided }
                    && rejection == HoldRejected { from, to, hold_id, reason })
        }
        Instruction::ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms: min_deadline_ms } => {
            let (key, amount, is_extended) = match *events {
                [TimedHoldChanged { from, to, hold_id, amount, deadline_ms }] => ((from, to, hold_id), amount, deadline_ms >= min_deadline_ms),
                [HoldChanged { from, to, hold_id, amount, .. }] => ((from, to, hold_id), amount, min_deadline_ms == 0),
                _ => return false,
            };
            key == (from, to, hold_id) && amount > added_amount && is_extended
        }
        Instruction::ExtendHold { from, to, hold_id, added_amount, expiry_slot: Slot(0) } => {
            let extension = Instruction::ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms: 0 };
            matches_instruction(envelope, &extension, recorded, events)
        }
        Instruction::PlaceTimedOrder { market, quote, time_in_force, .. } => {
            matches_order(market, sender, quote, time_in_force, Funding::Seat, events)
        }
        Instruction::SetAcceptance { requires_acceptance } => events == [AcceptanceSet { wallet: sender, requires_acceptance }],
        Instruction::ReservePaymentLog { account, max_deposit, .. } => match *events {
            [Debit(change), PaymentLogResized { wallet, .. }] => wallet == sender && change.account == account && change.amount <= max_deposit,
            _ => matches!(*events, [PaymentLogResized { wallet, .. }] if wallet == sender),
        },
        Instruction::ReleasePaymentLog { account, .. } => match *events {
            [Credit(change), PaymentLogResized { wallet, .. }] => wallet == sender && change.account == account,
            _ => matches!(*events, [PaymentLogResized { wallet, .. }] if wallet == sender),
        },
        Instruction::CancelPayments | Instruction::ImportPayments { .. } => events.iter().all(|event| matches!(event, PaymentFailed { .. })),
        Instruction::ApproveCapacity(ref approval) => events.is_empty() || events == [CapacitySet { number: approval.change.number }],
        Instruction::SetRegistrar { wallet, is_registrar } => events == [RegistrarSet { wallet, is_registrar }],
        Instruction::RestrictOpening { is_opening_restricted } => events == [OpeningRestricted { is_opening_restricted }],
        Instruction::Transfer { leg, .. } => matches_legs(&[leg], events),
        Instruction::Settle { ref legs, .. } => matches_legs(legs, events),
Instruction::TransferBatch { from, ref payments } => matches_groups(instruction, payments.len(), events, |index, group| {
    match *group {
        [PaymentFailed { index: actual, code }] => usize::from(actual) == index && code != Code::Applied,
        _ => matches_legs(&[payments[index].to_leg(from)], group),
    }
}),
Instruction::AtomicBatch(ref parts) => matches_groups(instruction, parts.len(), events, |index, group| {
    group[0] == InstructionStarted { index: index as u8 } && matches_instruction(envelope, &parts[index], None, &group[1..])
}),
Instruction::SetMarketStatus { market, is_cancel_only } => events == [MarketStatusSet { market, is_cancel_only }],
        Instruction::Mint { account, amount, .. } | Instruction::Withdraw { account, amount, .. } => {
            matches!(events, [Credit(change)] if matches_change(change, account, amount))
        }
        Instruction::Burn { account, amount, .. } | Instruction::Deposit { account, amount, .. } => {
            matches!(events, [Debit(change)] if matches_change(change, account, amount))
        }
        Instruction::OpenWallet { .. } => {
            matches!(events, [WalletOpened { wallet }, AccountOpened { wallet: owner, asset, .. }] if wallet == owner && asset.0 == 0)
        }
        Instruction::OpenAccount { wallet: owner, asset: expected_asset } => {
            matches!(*events, [AccountOpened { wallet, asset, .. }] if (wallet, asset) == (owner, expected_asset))
        }
        Instruction::CreateAsset { .. } | Instruction::CreateFreezableAsset { .. } => {
            matches!(events, [AssetCreated { .. }])
        }
        Instruction::CreateMarket { .. } => matches!(events, [MarketCreated { .. }]),
        Instruction::PlaceOrder { market, quote, time_in_force, funding, .. } => {
            matches_order(market, sender, quote, time_in_force, funding, events)
        }
        Instruction::CancelOrder { market, client_order_id } => {
            matches!(events, [event @ OrderCancelled(order)]
                if is_own_cancellation(event, market, sender) && order.client_order_id == client_order_id)
        }
        Instruction::ReplaceQuotes { market, ref quotes } => {
            // A kept quote has no event. Other wallets' orders may be evicted.
            let mut quotes = quotes.iter();
            events.iter().all(|event| match *event {
                OrderCancelled(order) if order.quantity > 0 => order.market == market,
                OrderCancelled(order) => quotes.any(|quote| {
                    OrderPlaced(order) == build_placement(market, sender, Quote { quantity: 0, ..*quote })
                }),
                _ => quotes.any(|quote| *event == build_placement(market, sender, *quote)),
            })
        }
        Instruction::PlaceHold { leg: Leg { from, to, amount }, expiry_slot, .. } => {
            events == [HoldPlaced { from, to, hold_id: new_hold_id, amount, expiry_slot }]
        }
        Instruction::CaptureHold { from, to, hold_id, amount }
        | Instruction::CaptureHoldWithReference { from, to, hold_id, amount, .. } => {
            matches!(*events, [closing @ HoldClosed { amount: held, .. }, ref payment @ ..]
                if closing == HoldClosed { from, to, hold_id, amount: held, reason: HoldCloseReason::Captured }
                    && amount <= held
                    && matches_legs(&[Leg { from, to, amount }], payment))
        }
        Instruction::CaptureHoldPart { from, to, hold_id, amount, .. } => {
            let Some((&change, payment)) = events.split_first() else { return false };
            let expected = match change {
                HoldChanged { amount, expiry_slot, .. } => HoldChanged { from, to, hold_id, amount, expiry_slot },
                TimedHoldChanged { amount, deadline_ms, .. } => TimedHoldChanged { from, to, hold_id, amount, deadline_ms },
                _ => HoldClosed { from, to, hold_id, amount, reason: HoldCloseReason::Captured },
            };
            change == expected && matches_legs(&[Leg { from, to, amount }], payment)
        }
        Instruction::ExtendHold { from, to, hold_id, added_amount, expiry_slot: min_expiry_slot } => {
            matches!(*events, [change @ HoldChanged { amount, expiry_slot, .. }]
                if change == HoldChanged { from, to, hold_id, amount, expiry_slot }
                    && amount > added_amount
                    && expiry_slot >= min_expiry_slot)
        }
        Instruction::VoidHold { from, to, hold_id } => {
            matches!(*events, [closing @ HoldClosed { amount, .. }]
                if closing == HoldClosed { from, to, hold_id, amount, reason: HoldCloseReason::Voided })
        }
        Instruction::ApproveChange(ref approval) => {
            events.is_empty()
                || matches!(*events, [SetScheduled { number, .. }] if number == approval.change.number)
        }
        Instruction::FreezeAccount { account, is_frozen, .. } => {
            events == [AccountFrozen { account, is_frozen }]
        }
        Instruction::FreezeSeat { asset, market, wallet, is_frozen } => {
            events.strip_prefix(&[SeatFrozen { market, wallet, asset, is_frozen }]).is_some_and(|rest| {
                rest.iter().all(|event| is_frozen && is_own_cancellation(event, market, wallet))
            })
        }
        Instruction::FreezeWallet { asset, account, is_frozen } => {
            events.strip_prefix(&[AccountFrozen { account, is_frozen }]).is_some_and(|rest| {
                rest.chunk_by(|_, next| !matches!(next, SeatFrozen { .. })).all(|seat_events| {
                    matches!((rest[0], seat_events[0]), (SeatFrozen { wallet, .. }, SeatFrozen { market, .. })
                        if matches_instruction(envelope, &Instruction::FreezeSeat { asset, market, wallet, is_frozen }, None, seat_events))
                })
            })
        }
        Instruction::RecoverWallet { wallet, .. } => events == [WalletRecovered { wallet }],
        Instruction::ReduceOrder { market, client_order_id, quantity } => match *events {
            [OrderReduced { order, remaining }] => {
                (order.market, order.wallet, order.client_order_id, remaining)
                    == (market, sender, client_order_id, quantity)
            }
            _ => events.is_empty(),
        },
        Instruction::PlaceExpiringOrder { market, quote, time_in_force, .. } => {
            matches_order(market, sender, quote, time_in_force, Funding::Seat, events)
        }
    }
}

/// Whether the fills respect the limit price, the quantity and price priority, and the rest of `events` follows from them.
fn matches_order(
    market: MarketId,
    sender: WalletId,
    quote: Quote,
    time_in_force: TimeInForce,
    funding: Funding,
    mut events: &[EventInfo],
) -> bool {
    let is_buy = quote.side == Side::Buy;
    let (mut open_quantity, mut quote_amount, mut previous_price) = (quote.quantity, 0u128, None);
    while let [event, rest @ ..] = events {
        match *event {
            EventInfo::Fill { maker, remaining } => {
                let prices = [previous_price.unwrap_or(maker.price), maker.price, quote.price];
                let is_valid = (maker.market == market && maker.wallet != sender && maker.side != quote.side)
                    && if is_buy { prices.is_sorted() } else { prices.iter().rev().is_sorted() }
                    && (1..=open_quantity).contains(&maker.quantity)
                    && (remaining == 0 || maker.quantity == open_quantity)
                    && time_in_force != TimeInForce::PostOnly;
                if !is_valid {
                    return false;
                }
                open_quantity -= maker.quantity;
                quote_amount += u128::from(maker.price) * u128::from(maker.quantity);
                previous_price = Some(maker.price);
            }
            EventInfo::OrderExpired(order) if order.market == market && order.side != quote.side => {}
            _ if is_own_cancellation(event, market, sender) => {}
            _ => break,
        }
        events = rest;
    }
    match (funding, events) {
        _ if time_in_force == TimeInForce::Fok && open_quantity > 0 => false,
        (
            Funding::Accounts { base_account, quote_account },
            [EventInfo::Debit(debit), EventInfo::Credit(credit)],
        ) => {
            let (base_change, quote_change) = if is_buy { (credit, debit) } else { (debit, credit) };
            (base_change.account, quote_change.account) == (base_account, quote_account)
                && u128::from(quote_change.amount) == quote_amount
                && base_change.amount.is_multiple_of(quote.quantity - open_quantity)
        }
        (Funding::Accounts { .. }, []) => quote_amount == 0,
        // A remainder may be discarded, except that of a post-only order.
        (Funding::Seat, []) => time_in_force != TimeInForce::PostOnly,
        (Funding::Seat, [evictions @ .., placement]) => {
            matches!(evictions, [] | [EventInfo::OrderCancelled(_)])
                && time_in_force.can_rest()
                && *placement == build_placement(market, sender, Quote { quantity: open_quantity, ..quote })
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use mesa_api::Commitment;
    use mesa_api::encoding::Base64;
    use mesa_types::{ReceiptView, Slot};
    use serde_json::Value;

    use super::*;

    /// The id of the vectors' chain.
    const CHAIN_ID: ChainId = ChainId([7; 32]);

    /// Returns the record of each transaction that consumed its nonce.
    fn list_records(vectors: &str) -> Vec<TransactionRecord> {
        let decode_hex = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
        let mut records = Vec::new();
        for block in serde_json::from_str::<Value>(vectors).unwrap()["blocks"].as_array().unwrap() {
            let mut payload = bytes::Bytes::from(decode_hex(&block["payload"]));
            for bytes in block["receipts"].as_array().unwrap().split_last().unwrap().1.iter().map(decode_hex)
            {
                let length = bytes::Buf::get_u16_le(&mut payload);
                let entry = payload.split_to(length.into());
                let receipt = mesa_api::Receipt::from(ReceiptView::decode_prefix(&mut &bytes[..]).unwrap());
                if !receipt.code.is_rejection() {
                    let body = Transaction::decode(&entry).unwrap().body;
                    records.push(TransactionRecord {
                        slot: Slot(0),
                        height: 0,
                        timestamp_ms: 0,
                        entry_index: 0,
                        commitment: Commitment::Finalized,
                        wallet: Some(body.envelope.wallet),
                        nonce: Some(body.envelope.nonce),
                        sponsor: Transaction::peek_sponsor(&entry),
                        reference: String::from_utf8_lossy(body.instruction.get_reference()).into(),
                        sequence: Transaction::decode(&entry)
                            .ok()
                            .and_then(|transaction| get_sequence_name(&transaction)),
                        transaction: Base64(entry),
                        receipt,
                        credit_references: Vec::new(),
                        credit_payment_ids: Vec::new(),
                        is_log_hidden: false,
                        original: None,
                    });
                }
            }
        }
        records
    }

    #[test]
    fn receipts_of_each_rules_version_pass_and_altered_ones_fail() {
        for vectors in [
            include_str!("../../../../docs/execution-vectors.json"),
            include_str!("../../../../docs/execution-vectors-2.json"),
            include_str!("../../../../docs/execution-vectors-3.json"),
            include_str!("../../../../docs/execution-vectors-4.json"),
            include_str!("../../../../docs/execution-vectors-5.json"),
            include_str!("../../../../docs/execution-vectors-7.json"),
        ] {
            let mut alteration_count = 0;
            for record in list_records(vectors) {
                check_record(&CHAIN_ID, &record).unwrap();
                for index in 0..record.receipt.events.len() {
                    let mut altered = record.clone();
                    match &mut altered.receipt.events[index] {
                        EventInfo::Debit(change) | EventInfo::Credit(change) => change.account.0 += 1,
                        EventInfo::OrderPlaced(order) => order.quantity += 1,
                        EventInfo::Fill { maker, .. } => maker.market.0 += 1,
                        EventInfo::HoldPlaced { hold_id, .. } | EventInfo::HoldClosed { hold_id, .. } => {
                            *hold_id += 1
                        }
                        _ => continue,
                    }
                    assert!(check_record(&CHAIN_ID, &altered).is_err(), "{altered:?}");
                    alteration_count += 1;
                }
            }
            assert!(alteration_count > 50, "alteration_count is {alteration_count}");
        }
    }
}
