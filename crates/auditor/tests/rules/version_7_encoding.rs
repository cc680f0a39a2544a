//! Which transactions rules version 7 decodes, and what they must pay.

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

#[test]
fn new_tags_and_versions_are_malformed_in_version_6() {
    let mut chain = Chain { version: 6, ..Chain::with_version_7() };
    assert_eq!(chain.run_signed(&[1], encode_noop()).code, 2);
    let nested = [encode_timed_cancel(0), encode_timed_order((1, BUY, 5, 1), GTC, 0)]
        .map(|part| encode_atomic_batch(&[part]));
    for instruction in
        nested.into_iter().chain([encode_timed_hold(4, 7, 1, 1), encode_restrict_opening(true)])
    {
        for version in [6, 7] {
            chain.version = version;
            assert_eq!(chain.run_instruction(1, instruction.clone()).code == 2, version == 6);
        }
    }
    chain.version = 6;
    assert!(chain.apply_instruction(1, encode_set_guardians(&[2], 1, false)).is_empty());
}

#[test]
fn id_count_depends_on_the_instruction() {
    let mut chain = Chain::with_version_7();
    for (instruction, has_sequence, valid_counts) in [
        (encode_noop(), false, &[0][..]),
        (encode_void_hold(4, 7, 0), false, &[0]),
        (encode_transfer(4, 7, 1), true, &[0, 1]),
        (encode_place_hold(4, 7, 1, 99), false, &[0, 1]),
        (encode_place_hold(4, 7, 1, 99), true, &[1]),
        (encode_timed_hold(4, 7, 1, 99), true, &[1]),
        (encode_request(4, 7, 1, 99), false, &[1]),
        (encode_transfer_batch(4, &[(7, 1); 2]), false, &[0, 2]),
        (encode_import(&[[0; 20]; 2]), false, &[2]),
        (encode_import(&[]), true, &[]),
        (encode_cancellation(), false, &[1, 2]),
    ] {
        for count in 0..3 {
            let mut envelope = if count == 0 {
                Envelope::create_empty()
            } else {
                Envelope::from_ids(LOG_START, &[1, 2][..count])
            };
            if has_sequence {
                envelope = envelope.with_sequence(0, 0);
            }
            let code = chain.run_draft(&chain.draft_enveloped(1, instruction.clone(), envelope)).code;
            assert_eq!(code != 2, valid_counts.contains(&count), "{count} ids for {instruction:?}");
        }
    }
    assert_eq!(chain.run_with_ids(1, encode_transfer(4, 7, 1), LOG_START, &[]).code, 2);
    assert_eq!(chain.run_instruction(1, encode_cancellation()).code, 2);
    for (length, code) in [(0, 2), (1, 0), (1280, 0), (1281, 2)] {
        let envelope = Envelope::create_empty().with_attachment(ZERO, length);
        assert_eq!(chain.run_draft(&chain.draft_enveloped(1, encode_noop(), envelope)).code, code);
    }
}

#[test]
fn fee_units_and_costs_are_exact() {
    let plain = Envelope::create_empty;
    for (instruction, envelope, units, extra_cost) in [
        (encode_noop(), plain().with_sequence(0, START_TIME_MS + 1), 2, 4000),
        (encode_noop(), plain().with_attachment(ZERO, 512), 3, 0),
        (encode_cancellation(), Envelope::from_ids(LOG_START, &[1; 16]), 3, 1600),
        (encode_release(3, 0, 9), plain(), 3, 2000 + 3600),
        (encode_atomic_batch(&[encode_timed_order((1, BUY, 5, 1), GTC, 0)]), plain(), 2, 64_000),
    ] {
        let mut chain = Chain::with_version_7();
        let draft = Draft { fee: units, ..chain.draft_enveloped(1, instruction, envelope) };
        assert_eq!(chain.run_draft(&Draft { fee: units - 1, ..draft.clone() }).code, 5);
        let entry = chain.sign_draft(&draft);
        let cost = entry.len() as u64 + 100 + extra_cost + 25;
        for (limit, code) in [(cost, 1), (cost + 1, 2)] {
            let mut chain = Chain { version: 7, time_ms: START_TIME_MS, ..Chain::with_cost_limit(limit) };
            let receipts = chain.run_entries(&[entry.clone(), Vec::new()]);
            assert_eq!((receipts[0].event_count, receipts[1].code), (1, code), "{:?}", draft.instruction);
        }
    }
}
