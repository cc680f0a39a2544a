//! Planted bugs in payment ids, temporary sequences, deadlines and acceptance. See `planted_bug_tests` for the method.

use std::sync::Arc;

use bytemuck::Zeroable;

use super::planted_bug_tests::{Case, ignore_field};
use crate::acceptance_filter::AcceptanceFilter;
use crate::block::CheckedBlock;
use crate::payment_index::PaymentIndex;
use crate::programs::run_block;
use crate::records::{Deadline, HoldTerms, PaymentPage, TemporarySequence};
use crate::state::State;
use crate::table::Index;
use crate::test_support::instructions::*;
use crate::test_support::version_7::*;
use crate::test_support::{Chain, Draft, derive_key};
use crate::transaction::{Envelope as DecodedEnvelope, Instruction, Signer, Transaction};

type EnvelopeBug = fn(&mut DecodedEnvelope);

const DEADLINE_MS: u64 = START_TIME_MS + 1000;
const HOLD_ID: u64 = (1 << 51) + 30;

/// The log of wallet 1 has two pages and 30 records. Id 0 is applied, and ids 1 to 29 are cancelled.
fn create_chain() -> Chain {
    let mut chain = Chain::with_version_7();
    chain.reserve_pages(1, 2);
    chain.run_with_ids(1, encode_transfer(4, 7, 5), LOG_START, &[0]);
    chain.run_with_ids(1, encode_cancellation(), LOG_START, &Vec::from_iter(1..30));
    chain
}

fn create_case(chain: Chain, wallet: u32, instruction: Vec<u8>, envelope: Envelope) -> Case {
    Case { entries: vec![chain.sign_draft(&chain.draft_enveloped(wallet, instruction, envelope))], chain }
}

fn create_plain_case(chain: Chain, wallet: u32, instruction: Vec<u8>) -> Case {
    create_case(chain, wallet, instruction, Envelope::create_empty())
}

fn create_payment_case(position: Position, id: u8) -> Case {
    create_case(create_chain(), 1, encode_transfer(4, 7, 5), Envelope::from_ids(position, &[id]))
}

fn get_envelope(transaction: &mut Transaction) -> &mut DecodedEnvelope {
    transaction.envelope.as_mut().unwrap()
}

fn add_signer(wallet: u32) -> impl Fn(&mut Transaction) {
    move |transaction| transaction.cosigners.push(Signer { wallet, key: derive_key(wallet) })
}

#[track_caller]
fn assert_corruption_violates(case: &Case, invariant: u8, corrupt: impl FnOnce(&mut State)) {
    case.assert_run_violates(invariant, |state, block| {
        let receipts = run_block(state, block, None);
        corrupt(state);
        receipts
    });
}

#[test]
fn index_that_loses_an_id_cannot_pay_it_again() {
    let clear_index =
        |state: &mut State, _: &mut CheckedBlock| state.payment_index = PaymentIndex::create_empty();
    for id in [0, 1, 29] {
        create_payment_case(LOG_START, id).assert_bug_violates(12, clear_index);
    }
    // The same id twice in one batch, which the programs see as two ids.
    create_case(
        create_chain(),
        1,
        encode_transfer_batch(4, &[(7, 1); 2]),
        Envelope::from_ids(LOG_START, &[50, 50]),
    )
    .assert_transaction_bug_violates(12, |transaction| get_envelope(transaction).payments[1].id[0] ^= 1);
}

#[test]
fn payment_has_an_effect_only_with_its_record_at_a_valid_position() {
    let bugs: [EnvelopeBug; 3] = [
        |envelope| envelope.payments.clear(),
        |envelope| envelope.payments[0].id[0] ^= 1,
        |envelope| envelope.payments[0].terms_hash[0] ^= 1,
    ];
    for plant_bug in bugs {
        create_payment_case(LOG_START, 50)
            .assert_transaction_bug_violates(12, |transaction| plant_bug(get_envelope(transaction)));
    }
    for position in [(0, [1; 20]), (18, [0; 20]), (30, [0; 20]), (31, [0; 20])] {
        create_payment_case(position, 50).assert_transaction_bug_violates(12, |transaction| {
            get_envelope(transaction).position = Default::default()
        });
    }
    let mut chain = create_chain();
    chain.run_with_ids(1, encode_cancellation(), LOG_START, &[30, 31, 32]);
    let (index, chain_value) = chain.get_log_end(1);
    create_case(chain, 1, encode_transfer(4, 7, 5), Envelope::from_ids(LOG_START, &[0]))
        .assert_transaction_bug_violates(12, |transaction| {
            get_envelope(transaction).position = crate::transaction::Position { index, chain_value }
        });
}

#[test]
fn false_refusal_of_an_id_is_detected() {
    let bugs: [(u8, EnvelopeBug); 3] = [
        (50, |envelope| envelope.payments[0].id = [0; 20]),
        (50, |envelope| envelope.position.index = 1),
        (0, |envelope| envelope.payments[0].terms_hash[0] ^= 1),
    ];
    for (id, plant_bug) in bugs {
        create_payment_case(LOG_START, id)
            .assert_transaction_bug_violates(8, |transaction| plant_bug(get_envelope(transaction)));
    }
}

#[test]
fn retained_records_pages_and_logs_change_only_by_appending() {
    // It appends records 30 to 32, and the last one evicts page 0.
    let case =
        create_case(create_chain(), 1, encode_cancellation(), Envelope::from_ids(LOG_START, &[50, 51, 52]));
    for (table_index, invariant) in [(16, 12), (30, 12), (0, 12), (5, 8)] {
        assert_corruption_violates(&case, invariant, |state| {
            state.extensions.payment_records.update_record(table_index, |record| record.time_ms += 1)
        });
    }
    for (table_index, invariant) in [(0, 13), (1, 12)] {
        assert_corruption_violates(&case, invariant, |state| {
            state.extensions.payment_pages.update_record(table_index, |page| page.chain_value[0] ^= 1)
        });
        assert_corruption_violates(&case, invariant, |state| {
            state
                .extensions
                .payment_pages
                .update_record(table_index, |page| *page = PaymentPage::create_spare(1))
        });
    }
    for offset in 0..64 {
        assert_corruption_violates(&case, if (24..32).contains(&offset) { 1 } else { 13 }, |state| {
            state.extensions.payment_logs.update_record(0, |log| bytemuck::bytes_of_mut(log)[offset] ^= 1)
        });
    }
    assert_corruption_violates(&create_plain_case(create_chain(), 2, encode_noop()), 12, |state| {
        state.extensions.payment_records.update_record(0, |record| record.code = 110)
    });
    let case = create_plain_case(create_chain(), 1, encode_reservation(3, 3, 1, 2));
    assert_corruption_violates(&case, 13, |state| {
        state.extensions.payment_pages.update_record(2, |page| *page = PaymentPage::zeroed())
    });
}

#[test]
fn second_log_of_a_wallet_and_an_unsigned_deposit_are_detected() {
    create_plain_case(create_chain(), 1, encode_reservation(3, 0, 0, 0))
        .assert_bug_violates(12, |state, _| state.extensions.payment_logs.get_lookup_mut().by_wallet.clear());
    create_plain_case(create_chain(), 1, encode_reservation(3, 3, 1, 1)).assert_transaction_bug_violates(
        7,
        |transaction| {
            transaction.instruction =
                Instruction::ReservePaymentLog { account: 3, page_count: 3, max_step: 1, max_deposit: 2 }
        },
    );
    create_plain_case(create_chain(), 1, encode_release(3, 1, 9)).assert_transaction_bug_violates(
        7,
        |transaction| {
            transaction.instruction =
                Instruction::ReleasePaymentLog { account: 3, page_count: 0, max_step: 9 }
        },
    );
}

#[test]
fn transaction_of_a_temporary_sequence_cannot_run_twice() {
    let mut case = create_case(
        Chain::with_version_7(),
        1,
        encode_noop(),
        Envelope::create_empty().with_sequence(1, DEADLINE_MS),
    );
    case.chain.run_entries(&case.entries);
    case.assert_bug_violates(6, |state, _| {
        state.extensions.temporary_sequences.get_lookup_mut().by_name.clear()
    });
    case.assert_transaction_bug_violates(6, |transaction| transaction.nonce = 1);
    assert_corruption_violates(&case, 6, |state| {
        state
            .extensions
            .temporary_sequences
            .update_record(0, |sequence| *sequence = TemporarySequence::zeroed())
    });
    assert_corruption_violates(&case, 6, |state| {
        state.extensions.temporary_sequences.update_record(0, TemporarySequence::increment_nonce)
    });
    let envelope = Envelope::create_empty().with_sequence(1, DEADLINE_MS);
    case.entries = vec![
        case.chain.sign_draft(&Draft { nonce: 1, ..case.chain.draft_enveloped(1, encode_noop(), envelope) }),
    ];
    case.chain.time_ms = DEADLINE_MS;
    case.assert_bug_violates(10, |_, block| block.header.timestamp_ms -= 1);
}

#[test]
fn trade_key_signs_no_payment_id_and_no_sequence_without_a_grant() {
    let plain = Envelope::create_empty();
    for (instruction, envelope) in [
        (encode_atomic_batch(&[]), Envelope::from_ids(LOG_START, &[50])),
        (encode_noop(), plain.with_sequence(1, DEADLINE_MS)),
    ] {
        let mut chain = create_chain();
        chain.apply_instruction(1, encode_set_trade_key(derive_key(9)));
        let mut draft =
            Draft { signers: vec![(1, 9)], fee: 2, ..chain.draft_enveloped(1, instruction, envelope) };
        draft.nonce *= u64::from(draft.instruction != encode_noop());
        Case { entries: vec![chain.sign_draft(&draft)], chain }
            .assert_transaction_bug_violates(5, |transaction| transaction.sender.key = derive_key(1));
    }
}

#[test]
fn deadlines_fire_at_their_time() {
    let sell = (1, SELL, 10, 1);
    for (setup, instruction) in [
        (vec![encode_timed_hold(4, 7, 9, DEADLINE_MS)], encode_capture_hold(4, 7, 1, 9)),
        (vec![encode_timed_order(sell, GTC, DEADLINE_MS)], encode_order((9, BUY, 10, 1), IOC)),
        (vec![encode_order(sell, GTC), encode_timed_cancel(DEADLINE_MS)], encode_order((9, BUY, 10, 1), IOC)),
    ] {
        for instruction in [instruction, encode_noop()] {
            let mut chain = Chain::with_version_7();
            chain.apply_instruction(2, encode_deposit(8, 99));
            for instruction in [encode_deposit(4, 99)].into_iter().chain(setup.clone()) {
                chain.apply_instruction(1, instruction);
            }
            let mut case = create_plain_case(Chain { time_ms: DEADLINE_MS, ..chain }, 2, instruction);
            case.assert_bug_violates(10, |_, block| block.header.timestamp_ms -= 1);
            case.chain.time_ms -= 1;
            case.assert_bug_violates(10, |_, block| block.header.timestamp_ms += 1);
        }
    }
    let chain = Chain::with_version_7();
    let draft = Draft {
        expiry_slot: START_TIME_MS,
        ..chain.draft_enveloped(1, encode_noop(), Envelope::create_empty())
    };
    Case { entries: vec![chain.sign_draft(&draft)], chain }
        .assert_transaction_bug_violates(10, |transaction| {
            transaction.expiry = Deadline::from_slot(START_TIME_MS)
        });
}

/// Wallet 2 has guardian 3 and requires acceptance. Wallet 1 has requested it for hold `HOLD_ID`, and placed hold 4.
fn create_acceptance_chain() -> (Chain, ShortHash) {
    let mut chain = create_chain();
    chain.apply_instruction(2, encode_set_guardians(&[3], 1, false));
    chain.apply_instruction(2, encode_set_acceptance(true));
    chain.run_with_ids(1, encode_request(4, 7, 9, DEADLINE_MS), LOG_START, &[50]);
    chain.apply_instruction(1, encode_place_hold(4, 7, 9, 500));
    (chain, hash_terms(&encode_request(4, 7, 9, 0)))
}

#[test]
fn credit_or_policy_change_without_acceptance_is_detected() {
    let terms_hash = create_acceptance_chain().1;
    for (wallet, instruction, is_credit) in [
        (1, encode_transfer(4, 7, 1), true),
        (1, encode_settle(&[(4, 7, 1)]), true),
        (1, encode_transfer_batch(4, &[(7, 1)]), true),
        (0, encode_mint(1, 7, 1), true),
        (2, encode_capture_hold(4, 7, 4, 9), true),
        (2, encode_accept_hold(4, 7, HOLD_ID, terms_hash), false),
        (2, encode_reject_hold(4, 7, HOLD_ID, terms_hash), false),
        (2, encode_set_acceptance(false), false),
        (2, encode_set_guardians(&[], 0, false), false),
    ] {
        let case = create_plain_case(create_acceptance_chain().0, wallet, instruction);
        case.assert_transaction_bug_violates(14, add_signer(3));
        if is_credit {
            case.assert_bug_violates(14, |state, _| state.acceptance_filter = AcceptanceFilter::default());
        }
    }
    // The flag is set earlier in the same block.
    let mut case = create_plain_case(Chain::with_version_7(), 2, encode_set_acceptance(true));
    case.entries.push(case.chain.sign_draft(&case.chain.draft_transaction(1, encode_transfer(4, 7, 1))));
    case.assert_transaction_bug_violates(14, add_signer(2));
}

#[test]
fn hold_with_terms_pays_only_whole_and_with_its_terms() {
    let terms_hash = create_acceptance_chain().1;
    let create_case =
        |wallet, instruction| create_plain_case(create_acceptance_chain().0, wallet, instruction);
    create_case(3, encode_accept_hold(4, 7, HOLD_ID, [1; 20])).assert_run_violates(14, |state, block| {
        let transaction = Arc::get_mut(&mut block.entries).unwrap()[0].transaction.as_mut().unwrap();
        let Instruction::AcceptHold { terms_hash: named_hash, .. } = &mut transaction.instruction else {
            unreachable!()
        };
        *named_hash = terms_hash;
        run_block(state, block, None)
    });
    for (wallet, instruction) in
        [(1, encode_extend_hold(4, 7, HOLD_ID, 1, 0)), (2, encode_void_hold(4, 7, HOLD_ID))]
    {
        create_case(wallet, instruction).assert_bug_violates(14, |state, _| {
            state.holds.update_record(0, |hold| *hold = hold.with_terms(false))
        });
    }
    create_case(3, encode_accept_hold(4, 7, HOLD_ID, terms_hash)).assert_run_violates(14, |state, block| {
        let (receipts, terms) =
            (run_block(state, block, None), HoldTerms { hold: 1, terms_hash, pad: [0; 8] });
        state.extensions.hold_terms.store_record(Some(0), terms);
        receipts
    });
    let mut case = create_case(3, encode_noop());
    case.chain.time_ms = DEADLINE_MS;
    case.assert_bug_violates(14, |state, _| {
        let terms = state.extensions.hold_terms[0];
        state.extensions.hold_terms.get_lookup_mut().remove(0, &terms);
    });
}

#[test]
fn limits_and_registrars_change_only_as_signed() {
    for instruction in [encode_restrict_opening(true), encode_set_registrar(1, true)] {
        create_plain_case(Chain::with_version_7(), 1, instruction)
            .assert_transaction_bug_violates(7, add_signer(0));
    }
    let mut chain = Chain::with_version_7();
    chain.set_capacity([9; 6]);
    for validator in 0..2 {
        chain.run_signed(&[1], encode_capacity_approval(2, [5; 6], validator));
    }
    let mut case = create_plain_case(chain, 1, encode_capacity_approval(2, [5; 6], 2));
    assert_corruption_violates(&case, 8, |state| {
        state.extensions.limits.update_record(0, |limits| limits.capacity.max_seats += 1)
    });
    case = create_plain_case(case.chain, 1, encode_capacity_approval(3, [5; 6], 2));
    case.assert_run_violates(7, ignore_field!(state => state.extensions.limits, 0, number = 2));
}

#[test]
fn every_byte_of_every_new_event_is_checked() {
    let (chain, terms_hash) = create_acceptance_chain();
    let (plain, with_ids) =
        (Envelope::create_empty, |ids: &[u8]| Envelope::from_ids(chain.get_log_end(1), ids));
    let mut nonces = [0, 1, 2, 3].map(|wallet| chain.auditor.get_nonce(wallet).unwrap());
    let transactions = [
        (1, encode_transfer_batch(4, &[(10, 1), (10, 0), (10, 1)]), with_ids(&[60, 61, 20])),
        (1, encode_request(4, 7, 9, DEADLINE_MS), with_ids(&[62])),
        (1, encode_timed_hold(4, 7, 9, DEADLINE_MS), plain()),
        (1, encode_timed_extension(4, 7, 7, 1, 0), plain()),
        (1, encode_reservation(3, 3, 1, 9), plain()),
        (1, encode_release(3, 1, 9), plain()),
        (3, encode_reject_hold(4, 7, HOLD_ID, terms_hash), plain()),
        (3, encode_set_guardians(&[1], 1, false), plain()),
        (3, encode_set_acceptance(true), plain()),
        (0, encode_set_registrar(1, true), plain()),
        (0, encode_restrict_opening(true), plain()),
    ];
    let approvals = (0..3).map(|validator| (0, encode_capacity_approval(1, [9; 6], validator), plain()));
    let entries =
        Vec::from_iter(transactions.into_iter().chain(approvals).map(|(wallet, instruction, envelope)| {
            nonces[wallet as usize] += 1;
            chain.sign_draft(&Draft {
                nonce: nonces[wallet as usize] - 1,
                ..chain.draft_enveloped(wallet, instruction, envelope)
            })
        }));
    Case { chain, entries }.assert_events_are_checked();
}
