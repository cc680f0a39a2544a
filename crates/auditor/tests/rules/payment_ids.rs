//! Payment ids and their logs. Wallet 1 pays from account 4 to account 7, and its deposit from account 3.

use mesa_auditor::records::PaymentRecord;
use mesa_auditor::{Auditor, Table, verify_snapshot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

fn create_chain(page_count: u32) -> Chain {
    let mut chain = Chain::with_version_7();
    chain.reserve_pages(1, page_count);
    chain
}

fn pay_amount(chain: &mut Chain, amount: u64, position: Position, id: u8) -> Receipt {
    chain.run_with_ids(1, encode_transfer(4, 7, amount), position, &[id])
}

fn cancel_ids(chain: &mut Chain, ids: impl IntoIterator<Item = u8>) -> Receipt {
    chain.run_with_ids(1, encode_cancellation(), chain.get_log_end(1), &Vec::from_iter(ids))
}

#[test]
fn record_chain_and_events_have_the_defined_bytes() {
    let (mut chain, transfer) = (create_chain(1), encode_transfer(4, 7, 5));
    let draft = chain.draft_enveloped(1, transfer.clone(), Envelope::from_ids(LOG_START, &[8]));
    let (receipt, head) = (chain.run_draft(&draft), chain.auditor.get_head());
    let terms_hash = hash_terms(&transfer);
    assert_eq!(receipt.events[42..], encode![28u8, 1u32, 0u64, [8u8; 20], terms_hash, 0u16]);
    let id = blake3::keyed_hash(&head.chain_id, &draft.encode_body());
    let record = [&[8; 20], &terms_hash, &id.as_bytes()[..8], &encode![START_TIME_MS, head.height]].concat();
    assert_eq!(chain.auditor.get_record(Table::PaymentRecords, 0).unwrap(), record);
    let chain_value: ShortHash = *blake3::keyed_hash(&ZERO, &record).as_bytes().first_chunk().unwrap();
    let log = encode![1u32, 1u32, 1u64, 0u64, 2u64, chain_value, [0u8; 12]];
    assert_eq!(chain.auditor.get_record(Table::PaymentLogs, 0).unwrap(), log);
    assert_eq!(chain.auditor.get_record(Table::PaymentPages, 0).unwrap(), encode![1u32, 2u64, [0u8; 20]]);
    assert_eq!(pay_amount(&mut chain, 5, LOG_START, 8).events, encode![29u8, 1u32, 0u64, head.height, 0u16]);
}

#[test]
fn applied_and_cancelled_ids_are_final_at_every_position() {
    let mut chain = create_chain(1);
    assert_eq!(pay_amount(&mut chain, 5, LOG_START, 1).code, 0);
    assert_eq!(cancel_ids(&mut chain, [2]).index, 0);
    assert_eq!(chain.run_with_ids(1, encode_import(&[[0; 20], [1; 20]]), LOG_START, &[3, 4]).index, 0);
    for position in [LOG_START, chain.get_log_end(1), (99, [1; 20])] {
        for (amount, id, code) in [(5, 1, 130), (6, 1, 131), (5, 2, 132), (5, 3, 130), (5, 4, 131)] {
            assert_eq!(pay_amount(&mut chain, amount, position, id).code, code, "id {id}");
        }
    }
    assert_eq!([1, 2].map(|id| cancel_ids(&mut chain, [id]).index), [130, 132]);
    assert_eq!((chain.auditor.get_balance(7), chain.get_log_end(1).0), (Some(INITIAL_BALANCE + 5), 4));
    // The id belongs to its wallet.
    assert_eq!(chain.run_with_ids(2, encode_transfer(7, 4, 5), LOG_START, &[1]).code, 135);
    chain.reserve_pages(2, 1);
    assert_eq!(chain.run_with_ids(2, encode_transfer(7, 4, 5), LOG_START, &[1]).code, 0);
}

#[test]
fn recorded_failure_is_retried_only_beyond_its_record() {
    let mut chain = create_chain(1);
    let receipt = pay_amount(&mut chain, u64::MAX, LOG_START, 1);
    assert_eq!((receipt.code, receipt.event_count), (110, 1));
    assert_eq!([u64::MAX, 5].map(|amount| pay_amount(&mut chain, amount, LOG_START, 1).code), [139, 131]);
    let position = chain.get_log_end(1);
    assert_eq!([0, 130], [(); 2].map(|()| pay_amount(&mut chain, 5, position, 1).code));
    assert_eq!(
        chain.auditor.find_payment(1, [1; 20]).map(|(index, record)| (index, record.code)),
        Some((1, 0))
    );
    // A cancellation passes a failure from any position.
    assert_eq!(pay_amount(&mut chain, 0, LOG_START, 2).code, 103);
    assert_eq!(chain.run_with_ids(1, encode_cancellation(), LOG_START, &[2]).index, 0);
    let receipt = chain.run_with_ids(1, encode_settle(&[(4, 7, 1), (4, 7, 0)]), LOG_START, &[3]);
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (103, 1, 1));
}

#[test]
fn position_must_be_retained_and_on_the_chain() {
    let mut chain = create_chain(2);
    cancel_ids(&mut chain, 0..20);
    let position = (18, chain.auditor.compute_chain_value(1, 18).unwrap());
    for wrong_position in [(18, [0; 20]), (17, position.1), (21, chain.get_log_end(1).1)] {
        let receipt = pay_amount(&mut chain, 5, wrong_position, 99);
        assert_eq!((receipt.code, receipt.event_count), (134, 0));
    }
    cancel_ids(&mut chain, 20..33);
    assert_eq!(chain.auditor.find_payment_log(1).unwrap().first_index, 16);
    assert_eq!([15, 16].map(|id| pay_amount(&mut chain, 5, LOG_START, id).code), [133, 132]);
    // The 16th of these evicts the position.
    let receipt = chain.run_with_ids(1, encode_cancellation(), position, &Vec::from_iter(100..117));
    assert_eq!((receipt.index, &receipt.events[16 * 55..]), (133, &encode![18u8, 16u8, 133u16][..]));
}

#[test]
fn log_without_pages_accepts_only_its_end() {
    let mut chain = create_chain(0);
    assert_eq!([0, 133], [(); 2].map(|()| pay_amount(&mut chain, 5, LOG_START, 1).code));
    assert_eq!(cancel_ids(&mut chain, [2, 3]).index, 133);
    assert_eq!((chain.get_log_end(1).0, chain.auditor.get_table_length(Table::PaymentRecords)), (2, 0));
}

#[test]
fn batch_checks_and_records_each_payment_as_a_transfer() {
    let mut chain = create_chain(1);
    let batch = encode_transfer_batch(4, &[(7, 5), (8, 5), (7, 5), (7, 6)]);
    let receipt = chain.run_with_ids(1, batch, LOG_START, &[1, 2, 1, 3]);
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (0, 108, 3 + 2 + 2 + 3));
    assert_eq!(chain.auditor.get_balance(7), Some(INITIAL_BALANCE + 11));
    let transfer = encode![1u8, 4u32, 7u32, 6u64, 1u8, 3u8];
    assert_eq!(chain.run_with_ids(1, transfer, LOG_START, &[3]).code, 130);
    // With ids, a payer that did not sign fails each payment and not the batch.
    let receipt = chain.run_with_ids(1, encode_transfer_batch(7, &[(4, 1)]), LOG_START, &[4]);
    assert_eq!(
        (receipt.code, receipt.index, chain.auditor.find_payment_record(1, 3).unwrap().code),
        (0, 109, 109)
    );
}

#[test]
fn terms_cover_the_attachment_digest_and_no_hold_deadline() {
    let (mut chain, deadline_ms) = (create_chain(1), START_TIME_MS + 50);
    let hold_id = (1 << 51) + 1;
    for (id, signed, hashed) in [
        (0, encode_transfer_batch(4, &[(7, 5)]), encode![1u8, 4u32, 7u32, 5u64, 1u8, 0u8]),
        (1, encode_timed_hold(4, 7, 5, deadline_ms), encode_timed_hold(4, 7, 5, 0)),
        (
            2,
            encode_timed_extension(4, 7, hold_id, 1, deadline_ms + 1),
            encode_timed_extension(4, 7, hold_id, 1, 0),
        ),
        (3, encode_place_hold(4, 7, 5, 99), encode_place_hold(4, 7, 5, 0)),
        (4, encode_atomic_batch(&[encode_deposit(4, 9)]), encode_atomic_batch(&[encode_deposit(4, 9)])),
    ] {
        let envelope = Envelope::from_ids(LOG_START, &[id]).with_attachment([3; 32], 10);
        assert_eq!(chain.run_draft(&chain.draft_enveloped(1, signed, envelope)).code, 0, "id {id}");
        let record = chain.auditor.find_payment_record(1, id.into()).unwrap();
        assert_eq!(record.terms_hash, hash_short(&[b"mesa-terms", &hashed, &[3; 32]]), "id {id}");
    }
}

#[test]
fn return_derives_its_id_from_the_original() {
    let mut chain = create_chain(1);
    for (reason, code) in [(*b"AC04", 0), (*b"MD06", 130), (*b"ac04", 2)] {
        let envelope = Envelope {
            identity: encode![2u8, 0u64, [0u8; 20], 2u32, [6u8; 20], reason],
            ..Envelope::create_empty()
        };
        assert_eq!(chain.run_draft(&chain.draft_enveloped(1, encode_transfer(4, 7, 5), envelope)).code, code);
    }
    assert!(
        chain.auditor.find_payment(1, hash_short(&[b"mesa-return", &encode![2u32, [6u8; 20]]])).is_some()
    );
}

#[test]
fn reservation_and_release_move_the_deposit_and_the_pages() {
    let mut chain = Chain::with_version_7();
    chain.set_capacity([99, 99, 99, 1, 8, 99]);
    for (instruction, code) in [
        (encode_release(3, 0, 1), 135),
        (encode_reservation(15, 1, 1, 9), 105),
        (encode_reservation(6, 1, 1, 9), 109),
        (encode_reservation(4, 1, 1, 9), 108),
        (encode_reservation(3, 9, 9, u64::MAX), 138),
        (encode_reservation(3, 9, 4, 7), 112),
        (encode_reservation(3, 8, 8, u64::MAX), 110),
        (encode_reservation(3, 9, 4, 8), 0),
    ] {
        assert_eq!(chain.run_signed(&[1], instruction).code, code);
    }
    assert_eq!(chain.run_signed(&[2], encode_reservation(6, 0, 0, 0)).code, 138);
    // Five of eight pages are 20/32.
    let events = chain.run_signed(&[1], encode_reservation(3, 5, 9, 32)).events;
    assert_eq!(
        (&events[..13], &events[21..]),
        (&encode![1u8, 3u32, 32u64][..], &encode![30u8, 1u32, 5u32, 0u64, 40u64][..])
    );
    assert_eq!(chain.run_signed(&[1], encode_reservation(3, 2, 9, 0)).event_count, 1);
    assert_eq!(chain.run_signed(&[1], encode_release(3, 9, 9)).event_count, 1);
    cancel_ids(&mut chain, 0..20);
    let list_statuses = |chain: &Chain| {
        Vec::from_iter(chain.auditor.get_table_bytes(Table::PaymentPages).chunks(32).map(|page| page[4]))
    };
    assert_eq!(
        chain.run_signed(&[1], encode_release(3, 0, 2)).events[21..],
        encode![30u8, 1u32, 3u32, 0u64, 24u64]
    );
    assert_eq!(list_statuses(&chain), [2, 2, 1, 0, 0]);
    assert_eq!(
        chain.run_signed(&[1], encode_release(3, 1, 9)).events[21..],
        encode![30u8, 1u32, 1u32, 16u64, 8u64]
    );
    assert_eq!(list_statuses(&chain), [0, 2, 0, 0, 0]);
    assert_eq!(
        chain.run_signed(&[1], encode_release(3, 0, 9)).events[21..],
        encode![30u8, 1u32, 0u32, 20u64, 0u64]
    );
    chain.reserve_pages(1, 1);
    assert_eq!(
        (list_statuses(&chain), chain.auditor.get_table_length(Table::PaymentRecords)),
        (vec![1, 0, 0, 0, 0], 80)
    );
}

/// Every block is also checked by the invariants, the scan and a rollback, and a reloaded auditor must agree.
#[test]
fn random_blocks_keep_the_index_equal_to_the_retained_records() {
    let (mut chain, rng) = (create_chain(2), &mut StdRng::seed_from_u64(1));
    chain.reserve_pages(2, 1);
    let mut codes = std::collections::BTreeSet::new();
    for _ in 0..150 {
        let mut nonces = [0, 1, 2].map(|wallet| chain.auditor.get_nonce(wallet).unwrap());
        let entries = Vec::from_iter((0..rng.random_range(1..8)).map(|_| {
            let wallet = rng.random_range(1..3);
            let log = chain.auditor.find_payment_log(wallet).unwrap();
            let index = log.length.saturating_sub(rng.random_range(0..20) * rng.random_range(0..2));
            let position = (
                index,
                chain
                    .auditor
                    .compute_chain_value(wallet, index + rng.random_range(0..9) / 8)
                    .unwrap_or_default(),
            );
            let mut ids = Vec::from_iter((0..rng.random_range(1..20)).map(|_| rng.random_range(0..60)));
            let payments = Vec::from_iter(ids.iter().map(|_| (1, rng.random_range(0..3))));
            let instruction = match rng.random_range(0..10) {
                0 => encode_release(3 * wallet, rng.random_range(0..3), 2),
                1 | 2 => encode_reservation(3 * wallet, rng.random_range(0..5), 2, 99),
                3 => encode_cancellation(),
                4..7 => encode_transfer_batch(3 * wallet + 1, &payments),
                _ => encode_transfer(3 * wallet + 1, 1, payments[0].1),
            };
            ids.truncate(if instruction[0] == 1 { 1 } else { 99 });
            let envelope = if matches!(instruction[0], 45 | 46) {
                Envelope::create_empty()
            } else {
                Envelope::from_ids(position, &ids)
            };
            nonces[wallet as usize] += 1;
            chain.sign_draft(&Draft {
                nonce: nonces[wallet as usize] - 1,
                ..chain.draft_enveloped(wallet, instruction, envelope)
            })
        }));
        let mut reloaded = Auditor::load_snapshot(&chain.write_snapshot()[..]).unwrap();
        reloaded.execute_block(&chain.check_entries(&entries)).unwrap();
        codes.extend(chain.run_entries(&entries).iter().flat_map(|receipt| [receipt.code, receipt.index]));
        assert_eq!(reloaded.get_head(), chain.auditor.get_head());
        for wallet in 1..3 {
            let log = chain.auditor.find_payment_log(wallet).unwrap();
            let get_record = |index| (index, *chain.auditor.find_payment_record(wallet, index).unwrap());
            let records: Vec<(u64, PaymentRecord)> = (log.first_index..log.length).map(get_record).collect();
            for id in (0..60).map(|id| [id; 20]) {
                let expected = records.iter().rfind(|(_, record)| record.payment_id == id);
                assert_eq!(chain.auditor.find_payment(wallet, id).as_ref(), expected);
            }
        }
    }
    assert_eq!(Vec::from_iter(codes), [0, 103, 130, 131, 132, 133, 134, 139]);
}

#[test]
fn scan_refuses_a_change_to_any_retained_byte_of_a_log() {
    let mut chain = create_chain(3);
    cancel_ids(&mut chain, 0..18);
    let snapshot = chain.write_snapshot();
    let records_start = snapshot.len() - 48 * 64;
    let (pages_start, log_start) = (records_start - 4 - 3 * 32, records_start - 8 - 3 * 32 - 64);
    let offsets = (log_start..log_start + 64).chain(pages_start..pages_start + 96);
    for offset in offsets.chain((records_start..snapshot.len()).step_by(13)) {
        let mut corrupted = snapshot.clone();
        corrupted[offset] ^= 1;
        seal_snapshot(&mut corrupted);
        let errors = [verify_snapshot(&corrupted[..]).err(), Auditor::load_snapshot(&corrupted[..]).err()];
        let verdicts = errors.map(|error| error.is_some_and(|error| error.is_invariant_violation()));
        assert_eq!(verdicts, [offset < records_start + 18 * 64; 2], "offset {offset}");
    }
}
