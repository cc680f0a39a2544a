//! The scripted blocks of rules version 7, for the cases that short random blocks do not reach.

use mesa_differential::{
    ExecutorPair, Signing, build_capacity_approval, build_payment_id, get_account, get_key,
};
use mesa_executor::Strategy;
use mesa_types::batch::Payment;
use mesa_types::capacity::{Capacity, CapacityChange};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::{
    Code, ExecutedBlock, Identity, Instruction, Leg, LogPosition, MarketId, Reason, Reference, ShortList,
    Slot, TermsHash,
};

/// Executes one block per transaction, each 10 ms after its parent.
pub fn execute_version_7_blocks(pair: &mut ExecutorPair) -> Vec<ExecutedBlock> {
    let (from, to, reference, start_ms) =
        (get_account(1, 1), get_account(2, 1), Reference::default, pair.chain.time_ms);
    let leg = Leg { from, to, amount: 9 };
    let build_payment = |amount| Payment { to, amount, reference: reference() };
    let pay = |amount| build_payment(amount).to_transfer(from);
    let batch = Instruction::TransferBatch {
        from,
        payments: ShortList::try_from_iter((0..18).map(build_payment)).expect("18 payments"),
    };
    let reserve = |wallet, page_count| Instruction::ReservePaymentLog {
        account: get_account(wallet, 0),
        page_count,
        max_step: 2,
        max_deposit: 1 << 20,
    };
    let request = |deadline_ms| Instruction::RequestAcceptance { leg, deadline_ms, reference: reference() };
    let (hold_ids, terms_hash) =
        ([3, 4, 5, 6].map(|index| FIRST_PAYMENT_HOLD_ID + index), request(0).compute_terms_hash(None));
    let accept = |hold_id, terms_hash| Instruction::AcceptHold {
        from,
        to,
        hold_id,
        terms_hash,
        reference: reference(),
    };
    let reject = |hold_id| Instruction::RejectHold {
        from,
        to,
        hold_id,
        terms_hash,
        reason: Reason::from_bytes(b"AC01").expect("it is valid"),
    };
    let extend = |deadline_ms| Instruction::ExtendTimedHold {
        from,
        to,
        hold_id: hold_ids[3],
        added_amount: 1,
        deadline_ms,
    };
    let approve = |number, validator: u16, capacity| {
        let change = CapacityChange { set_number: 0, number, proposal_slot: Slot(number.into()), capacity };
        build_capacity_approval(change, validator, get_key(validator.into()))
    };
    let small = Capacity {
        max_wallets: 4,
        max_accounts: 12,
        max_policies: 0,
        max_payment_logs: 1,
        max_payment_pages: 2,
        max_seats: 0,
    };
    let deposit = |wallet, asset| Instruction::Deposit {
        market: MarketId(0),
        account: get_account(wallet, asset),
        amount: 1_000_000,
    };
    let (opening, require_acceptance) = (
        Instruction::OpenWallet { key: get_key(5) },
        Instruction::SetAcceptance { requires_acceptance: true },
    );
    let (applied, exhausted) = (Code::Applied, Code::CapacityExhausted);
    let transactions = [
        (1, reserve(1, 1), 0..0, applied),
        (1, pay(5), 1..2, applied),
        (1, pay(5), 1..2, Code::DuplicatePayment),
        (1, pay(6), 1..2, Code::PaymentConflict),
        (1, pay(0), 2..3, Code::InvalidAmount),
        (1, pay(0), 2..3, Code::EarlierFailure),
        (1, Instruction::CancelPayments, 1..3, applied),
        (1, pay(0), 2..3, Code::PaymentCancelled),
        (1, request(start_ms + 9_000), 3..4, applied),
        (1, request(start_ms + 9_000), 4..5, applied),
        (1, request(start_ms + 120), 5..6, applied),
        (2, accept(hold_ids[2], terms_hash), 0..0, Code::HoldExpired),
        (1, accept(hold_ids[0], terms_hash), 0..0, Code::NotAuthorized),
        (2, accept(hold_ids[0], TermsHash::ZERO), 0..0, Code::PaymentConflict),
        (2, Instruction::VoidHold { from, to, hold_id: hold_ids[0] }, 0..0, Code::WrongHoldKind),
        (2, accept(hold_ids[0], terms_hash), 0..0, applied),
        (2, reject(hold_ids[1]), 0..0, applied),
        (
            1,
            Instruction::PlaceTimedHold { leg, deadline_ms: start_ms + 400, reference: reference() },
            6..7,
            applied,
        ),
        (1, extend(start_ms + 500), 0..0, applied),
        (1, extend(u64::MAX), 0..0, Code::InvalidParameter),
        (
            2,
            Instruction::CaptureHoldPart {
                from,
                to,
                hold_id: hold_ids[3],
                amount: 1,
                reference: reference(),
            },
            0..0,
            applied,
        ),
        (1, batch, 10..28, applied),
        (1, pay(1), 30..31, Code::PositionEvicted),
        (3, approve(1, 2, small), 0..0, applied),
        (3, approve(1, 3, small), 0..0, applied),
        (1, reserve(1, 3), 0..0, exhausted),
        (1, reserve(1, 2), 0..0, applied),
        (2, reserve(2, 0), 0..0, exhausted),
        (2, opening.clone(), 0..0, exhausted),
        (2, require_acceptance.clone(), 0..0, exhausted),
        (2, deposit(2, 0), 0..0, exhausted),
        (3, approve(2, 2, Capacity::DEFAULT), 0..0, applied),
        (3, approve(2, 3, Capacity::DEFAULT), 0..0, applied),
        (0, Instruction::RestrictOpening { is_opening_restricted: true }, 0..0, applied),
        (2, opening, 0..0, Code::NotAuthorized),
        (2, require_acceptance, 0..0, applied),
        (1, pay(1), 0..0, Code::AcceptanceRequired),
        (2, deposit(2, 0), 0..0, applied),
        (1, deposit(1, 1), 0..0, applied),
    ];
    Vec::from(transactions.map(|(sender, instruction, id_numbers, expected_code)| {
        pair.chain.time_ms += 10;
        let wallet = pair.chain.tables.wallets[sender as usize];
        let mut body = pair.chain.build_body(sender, wallet.nonce, instruction);
        if !id_numbers.is_empty() {
            let identity = Identity::new(LogPosition::default(), id_numbers.map(build_payment_id));
            body.set_deadline(pair.chain.time_ms + 1).identity = identity.expect("at most 18 ids");
        }
        body.envelope.fee = body.compute_required_fee(7, pair.chain.tables.global.min_fee);
        let entry = Signing::Real.sign_transaction(&body, |_| wallet.key);
        let executed = pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial);
        assert_eq!(
            executed.receipts.get(0).map(|receipt| receipt.get_code()),
            Some(expected_code),
            "{body:?}"
        );
        executed
    }))
}
