//! Payment ids and their logs.

use std::collections::HashMap;

use mesa_differential::{ExecutorPair, INITIAL_BALANCE, build_payment_id, find_position, get_account};
use mesa_types::batch::Payment;
use mesa_types::capacity::Capacity;
use mesa_types::extension::Attachment;
use mesa_types::state::{Limits, PaymentLog};
use mesa_types::{
    Code, Event, ExecutedBlock, Hash, Identity, Instruction, LogPosition, Reason, ShortList, TermsHash,
    WalletId,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

const PAYER: u32 = 1;

fn start_with_log(page_count: u32) -> ExecutorPair {
    let mut pair = start_pair(|_| {});
    assert_codes(&mut pair, [(PAYER, build_reservation(PAYER, page_count), Code::Applied)]);
    pair
}

fn get_log(pair: &ExecutorPair) -> PaymentLog {
    pair.chain.tables.payment_logs[0]
}

fn build_payment(amount: u64) -> Payment {
    Payment { to: get_account(2, 1), amount, reference: ShortList::default() }
}

fn build_single(amount: u64) -> Instruction {
    build_payment(amount).to_transfer(get_account(PAYER, 1))
}

fn build_batch(amounts: &[u64]) -> Instruction {
    let payments = ShortList::try_from_iter(amounts.iter().copied().map(build_payment)).unwrap();
    Instruction::TransferBatch { from: get_account(PAYER, 1), payments }
}

fn build_release(page_count: u32, max_step: u8) -> Instruction {
    Instruction::ReleasePaymentLog { account: get_account(PAYER, 0), page_count, max_step }
}

fn execute_ids(
    pair: &mut ExecutorPair,
    instruction: Instruction,
    position: LogPosition,
    id_numbers: &[u64],
) -> ExecutedBlock {
    let body = build_with_ids(&pair.chain, PAYER, instruction, position, id_numbers);
    execute_bodies(pair, [body])
}

/// Executes one transaction, and returns the result of each id.
fn list_id_codes(
    pair: &mut ExecutorPair,
    instruction: Instruction,
    position: LogPosition,
    id_numbers: &[u64],
) -> Vec<Code> {
    let executed = execute_ids(pair, instruction, position, id_numbers);
    let mut codes = vec![list_codes(&executed)[0]; id_numbers.len()];
    for event in list_effects(&executed, 0) {
        if let Event::PaymentFailed { index, code } = event {
            codes[usize::from(index)] = code;
        }
    }
    codes
}

#[test]
fn a_record_and_its_chain_value_have_the_specified_bytes() {
    let mut pair = start_with_log(1);
    pair.chain.time_ms = 0x0102_0304;
    let executed = execute_ids(&mut pair, build_single(5), LogPosition::default(), &[9]);
    let transfer = [&[1][..], &4u32.to_le_bytes(), &7u32.to_le_bytes(), &5u64.to_le_bytes(), &[0]].concat();
    let terms = Hash::digest(&[b"mesa-terms", &transfer]);
    let transaction_id = executed.receipts.get(0).unwrap().get_id();
    let record = [
        &build_payment_id(9).0[..],
        &terms.0[..20],
        &transaction_id.0[..8],
        &[4, 3, 2, 1, 0, 0, 0, 0],
        &[2, 0, 0, 0, 0, 0],
        &[0, 0],
    ]
    .concat();
    assert_eq!(bytemuck::bytes_of(&pair.chain.tables.payment_records[0]), record);
    assert_eq!(get_log(&pair).chain_value.0, mesa_types::ChainId::ZERO.hash_keyed(&record)[..20]);
    assert_eq!(pair.chain.tables.payment_records.len(), 16);
}

#[test]
fn a_repeat_reports_the_first_outcome_and_pays_nothing() {
    let (mut pair, start) = (start_with_log(1), LogPosition::default());
    for (instruction, id_number, expected) in [
        (build_single(5), 1, Code::Applied),
        (build_single(5), 1, Code::DuplicatePayment),
        (build_batch(&[5]), 1, Code::DuplicatePayment),
        (build_single(6), 1, Code::PaymentConflict),
        (Instruction::CancelPayments, 1, Code::DuplicatePayment),
        (Instruction::CancelPayments, 2, Code::Applied),
        (build_single(5), 2, Code::PaymentCancelled),
        (Instruction::CancelPayments, 2, Code::PaymentCancelled),
        (build_single(0), 3, Code::InvalidAmount),
        (build_single(0), 3, Code::EarlierFailure),
        (build_single(5), 3, Code::PaymentConflict),
        (Instruction::CancelPayments, 3, Code::Applied),
    ] {
        assert_eq!(
            list_id_codes(&mut pair, instruction.clone(), start, &[id_number]),
            [expected],
            "{instruction:?}"
        );
    }
    let end = get_log(&pair).get_end();
    let repeat = Event::PaymentRepeated { wallet: WalletId(PAYER), index: 0, height: 2, code: Code::Applied };
    assert_eq!(list_effects(&execute_ids(&mut pair, build_single(5), end, &[1]), 0), [repeat]);
    assert_eq!((end.index, get_balance(&pair, 2, 1)), (4, INITIAL_BALANCE + 5));
}

#[test]
fn only_a_position_beyond_a_failure_retries_it() {
    let (mut pair, start) = (start_with_log(1), LogPosition::default());
    let codes = list_id_codes(&mut pair, build_batch(&[u64::MAX, 1, u64::MAX, 1]), start, &[1, 2, 1, 2]);
    assert_eq!(codes, [Code::InsufficientFunds, Code::Applied, Code::EarlierFailure, Code::DuplicatePayment]);
    let position = find_position(&pair.chain.tables, WalletId(PAYER), 1).unwrap();
    assert_eq!(
        list_id_codes(&mut pair, build_batch(&[3, 3]), position, &[1, 1]),
        [Code::Applied, Code::DuplicatePayment]
    );
}

#[test]
fn a_position_is_retained_and_on_the_chain() {
    let mut pair = start_with_log(2);
    let mut positions = Vec::new();
    for number in 0..33 {
        positions.push(get_log(&pair).get_end());
        assert_eq!(
            list_id_codes(&mut pair, build_single(1), positions[number], &[number as u64]),
            [Code::Applied]
        );
    }
    pair.restart_executors();
    assert_eq!(get_log(&pair).first_index, 16);
    let end = get_log(&pair).get_end();
    for (position, id_number, expected) in [
        (positions[15], 15, Code::PositionEvicted),
        (positions[0], 16, Code::DuplicatePayment),
        (LogPosition { index: 34, ..end }, 40, Code::InvalidPosition),
        (LogPosition { index: 33, ..positions[32] }, 40, Code::InvalidPosition),
        (LogPosition { index: 20, ..positions[21] }, 40, Code::InvalidPosition),
        (positions[16], 40, Code::Applied),
        (positions[31], 41, Code::Applied),
        (positions[32], 42, Code::Applied),
    ] {
        assert_eq!(
            list_id_codes(&mut pair, build_single(1), position, &[id_number]),
            [expected],
            "{position:?}"
        );
    }
}

#[test]
fn a_log_without_pages_takes_one_id_per_position_and_no_log_takes_none() {
    let start = LogPosition::default();
    assert_eq!(list_id_codes(&mut start_pair(|_| {}), build_single(1), start, &[1]), [Code::NoPaymentLog]);
    let mut pair = start_with_log(0);
    assert_eq!(
        list_id_codes(&mut pair, build_batch(&[1, 1]), start, &[1, 2]),
        [Code::Applied, Code::PositionEvicted]
    );
    // The first page then starts at index 1.
    assert_codes(&mut pair, [(PAYER, build_reservation(PAYER, 1), Code::Applied)]);
    let (end, numbers) = (get_log(&pair).get_end(), Vec::from_iter(2..20));
    let expected = [&[Code::Applied; 17][..], &[Code::PositionEvicted]].concat();
    assert_eq!(list_id_codes(&mut pair, build_batch(&[1; 18]), end, &numbers), expected);
    assert_eq!((get_log(&pair).first_index, get_log(&pair).length), (17, 18));
}

#[test]
fn the_terms_cover_an_attachments_digest_but_not_its_ciphertext_and_an_import_may_omit_them() {
    let (mut pair, start) = (start_with_log(1), LogPosition::default());
    let bodies = [(1, 1), (1, 1_280), (2, 1)].map(|(digest, length)| {
        let mut body = build_with_ids(&pair.chain, PAYER, build_single(1), start, &[1]);
        body.set_deadline(u64::MAX).attachment =
            Some(Attachment::new(Hash([digest; 32]), vec![7; length]).unwrap());
        body
    });
    assert_eq!(bodies.each_ref().map(|body| body.count_fee_units(7)), [1, 7, 1]);
    assert_eq!(
        list_codes(&execute_bodies(&mut pair, bodies)),
        [Code::Applied, Code::DuplicatePayment, Code::PaymentConflict]
    );
    let terms_hashes =
        ShortList::try_from_iter([TermsHash::ZERO, build_single(1).compute_terms_hash(None)]).unwrap();
    assert_eq!(
        list_id_codes(&mut pair, Instruction::ImportPayments { terms_hashes }, start, &[2, 3]),
        [Code::Applied; 2]
    );
    let expected = [Code::DuplicatePayment, Code::DuplicatePayment, Code::PaymentConflict];
    assert_eq!(list_id_codes(&mut pair, build_batch(&[9, 1, 9]), start, &[2, 3, 3]), expected);
    assert_eq!(get_balance(&pair, 2, 1), INITIAL_BALANCE + 1);
}

#[test]
fn a_return_pays_once_whatever_its_reason() {
    let mut pair = start_with_log(1);
    let bodies = [(2, b"AC01"), (2, b"AM04"), (3, b"AC01")].map(|(wallet, reason)| {
        let mut body = pair.chain.build_body(PAYER, 0, build_single(1));
        let (original_wallet, original_id, reason) =
            (WalletId(wallet), build_payment_id(1), Reason::from_bytes(reason).unwrap());
        body.set_deadline(u64::MAX).identity =
            Identity::Return { position: LogPosition::default(), original_wallet, original_id, reason };
        body
    });
    assert_eq!(
        list_codes(&execute_bodies(&mut pair, bodies)),
        [Code::Applied, Code::DuplicatePayment, Code::Applied]
    );
}

#[test]
fn a_wrong_number_of_ids_is_malformed() {
    let mut pair = start_with_log(1);
    let import = |count| Instruction::ImportPayments {
        terms_hashes: ShortList::try_from_iter(vec![TermsHash::ZERO; count]).unwrap(),
    };
    for (instruction, id_numbers) in [
        (build_single(1), &[][..]),
        (build_single(1), &[1, 2]),
        (build_batch(&[]), &[]),
        (build_batch(&[1, 1]), &[1]),
        (import(0), &[]),
        (import(2), &[1]),
        (Instruction::CancelPayments, &[]),
        (Instruction::Noop, &[1]),
        (build_reservation(PAYER, 2), &[1]),
    ] {
        assert_eq!(
            list_codes(&execute_ids(&mut pair, instruction, LogPosition::default(), id_numbers)),
            [Code::Malformed]
        );
    }
    assert_codes(
        &mut pair,
        [(1, Instruction::CancelPayments, Code::Malformed), (2, import(0), Code::Malformed)],
    );
}

#[test]
fn the_price_of_pages_doubles_in_the_second_half_and_a_release_refunds_its_share() {
    let capacity = Capacity { max_payment_pages: 64, ..Capacity::DEFAULT };
    let mut pair = start_pair(|tables| tables.limits.push(Limits { capacity, ..Limits::default() }));
    let reserve = |page_count, max_step, max_deposit| Instruction::ReservePaymentLog {
        account: get_account(PAYER, 0),
        page_count,
        max_step,
        max_deposit,
    };
    for (instruction, expected_code, expected_log) in [
        (reserve(100, 33, 132), Code::Applied, (33, 132)),
        (reserve(34, 9, 7), Code::LimitExceeded, (33, 132)),
        (reserve(34, 9, 8), Code::Applied, (34, 140)),
        (reserve(3, 9, 0), Code::Applied, (34, 140)),
        (reserve(65, 255, u64::MAX), Code::CapacityExhausted, (34, 140)),
        (build_release(40, 9), Code::Applied, (34, 140)),
        (build_release(0, 10), Code::Applied, (24, 99)),
        (reserve(64, 255, u64::MAX), Code::Applied, (64, 99 + (160 << 16))),
        (build_release(0, 255), Code::Applied, (0, 0)),
    ] {
        assert_codes(&mut pair, [(PAYER, instruction, expected_code)]);
        assert_eq!((get_log(&pair).page_count, get_log(&pair).deposit), expected_log);
    }
    let mut pair = start_pair(|tables| {
        tables.limits.push(Limits { capacity, ..Limits::default() });
        tables.global.min_fee = 200;
    });
    assert_codes(
        &mut pair,
        [
            (PAYER, reserve(64, 64, u64::MAX), Code::InsufficientFunds),
            (PAYER, build_release(0, 1), Code::NoPaymentLog),
        ],
    );
}

#[test]
fn a_wallet_that_takes_released_pages_does_not_inherit_their_ids() {
    let (mut pair, start) = (start_with_log(1), LogPosition::default());
    assert_eq!(list_id_codes(&mut pair, build_batch(&[1, 1]), start, &[1, 2]), [Code::Applied; 2]);
    assert_codes(
        &mut pair,
        [(PAYER, build_release(0, 1), Code::Applied), (0, build_reservation(0, 1), Code::Applied)],
    );
    for id_number in [3, 2] {
        let body = build_with_ids(&pair.chain, 0, build_transfer(0, 2, 1), start, &[id_number]);
        assert_eq!(list_codes(&execute_bodies(&mut pair, [body])), [Code::Applied]);
        pair.restart_executors();
    }
    assert_eq!(pair.chain.tables.payment_pages.len(), 1);
    assert_eq!(list_id_codes(&mut pair, build_single(1), start, &[1]), [Code::PositionEvicted]);
}

/// Each id pays its own bit of the payee's balance. Its senders use any position that is not beyond its first applied or
/// cancelled record, so each claim is true.
#[test]
fn an_id_applies_at_most_once_under_any_true_positions_capacities_and_retries() {
    let (mut applied_count, mut refusal_counts) = (0, HashMap::<Code, u32>::new());
    for seed in 0..20 {
        let (mut random, mut pair) = (StdRng::seed_from_u64(seed), start_with_log(1));
        let (mut positions, mut final_records) =
            (vec![LogPosition::default()], HashMap::<u64, (usize, Code)>::new());
        for step in 0..150 {
            let numbers =
                Vec::from_iter((0..random.random_range(1..4)).map(|_| random.random_range(0..3 + step / 7)));
            let final_indexes = numbers.iter().filter_map(|number| Some(final_records.get(number)?.0));
            let last_index = final_indexes.fold(positions.len() - 1, usize::min);
            let position =
                positions[last_index.saturating_sub(random.random_range(0..3) * random.random_range(0..9))];
            let amounts = Vec::from_iter(
                numbers.iter().map(|number| if random.random_bool(0.5) { 1 << number } else { u64::MAX }),
            );
            let (instruction, numbers) = match random.random_range(0..12) {
                0 => (Instruction::CancelPayments, &numbers[..1]),
                1..6 => (build_single(amounts[0]), &numbers[..1]),
                _ => (build_batch(&amounts), &numbers[..]),
            };
            let parent = pair.chain.clone();
            execute_ids(&mut pair, instruction.clone(), position, numbers);
            pair.roll_back_to(parent);
            let executed = execute_ids(&mut pair, instruction, position, numbers);
            *refusal_counts.entry(list_codes(&executed)[0]).or_default() += 1;
            for event in list_effects(&executed, 0) {
                let Event::PaymentRecorded { index, payment_id, terms_hash, code, .. } = event else {
                    continue;
                };
                let (id, height) = (executed.receipts.get(0).unwrap().get_id(), pair.chain.height);
                let record =
                    mesa_types::state::PaymentRecord::new(payment_id, terms_hash, code, &id, 0, height);
                positions.push(LogPosition {
                    index: index + 1,
                    chain_value: positions[index as usize].chain_value.compute_next(&record),
                });
                if record.is_terminal() {
                    assert_eq!(
                        final_records.insert(payment_id.0[0].into(), (index as usize, code)),
                        None,
                        "seed {seed}"
                    );
                }
            }
            match random.random_range(0..16) {
                0 => _ = pair.execute_instructions([(PAYER, build_release(random.random_range(0..2), 9))]),
                1 | 2 => {
                    _ = pair
                        .execute_instructions([(PAYER, build_reservation(PAYER, random.random_range(0..3)))])
                }
                3 => pair.restart_executors(),
                _ => {}
            }
        }
        let applied = final_records.iter().filter(|(_, (_, code))| *code == Code::Applied);
        let paid_amount: u64 = applied.map(|(number, _)| 1 << number).sum();
        assert_eq!(get_balance(&pair, 2, 1), INITIAL_BALANCE + paid_amount, "seed {seed}");
        applied_count += paid_amount.count_ones();
    }
    assert!(applied_count > 100, "applied_count is {applied_count}");
    assert!(
        [Code::DuplicatePayment, Code::PositionEvicted, Code::PaymentCancelled]
            .iter()
            .all(|code| refusal_counts[code] > 10),
        "{refusal_counts:?}"
    );
}
