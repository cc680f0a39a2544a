//! Signature verdicts, alone and inside batches.

use hex::FromHex;
use mesa_auditor::{
    SignatureAssignment, SignedDigest, VerdictCache, verify_signatures, verify_signatures_with_library,
};

use crate::support::instructions::*;
use crate::support::*;

#[test]
fn invalid_signatures_reject_only_their_own_entries() {
    let mut chain = Chain::new();
    let is_corrupted = |index: usize| index == 7 || index == 2499 || (900..1000).contains(&index);
    let mut draft = chain.draft_transaction(1, encode_noop());
    let mut entries = Vec::new();
    for index in 0..2500 {
        draft.fee = 2;
        draft.signers.resize(1 + index % 3, (2, 2));
        let mut entry = chain.sign_draft(&draft);
        if is_corrupted(index) {
            let offset = entry.len() - 1 - index % (96 * draft.signers.len());
            entry[offset] ^= 1;
        } else {
            draft.nonce += 1;
        }
        entries.push(entry);
    }
    let parent = chain.auditor.get_head();
    for (version, thread_count) in
        [1, 2, 3].into_iter().flat_map(|version| [0, 1, 2, 5, 64].map(|count| (version, count)))
    {
        let (header, payload) = build_versioned_block(version, &parent, chain.slot, &entries);
        let block =
            chain.auditor.get_checker().check_block_on_threads(&header, &payload, thread_count).unwrap();
        for (index, receipt) in chain.run_block(&block).iter().enumerate() {
            let expected = if version > 1 && index > 7 {
                1
            } else if is_corrupted(index) {
                3
            } else {
                0
            };
            assert_eq!(receipt.code, expected, "entry {index}, thread_count {thread_count}");
        }
        chain.auditor.rollback_to(&parent.block_id).unwrap();
    }
}

/// The ZIP-215 edge cases that the primary verifier is tested with. Only this data is shared.
const EDGE_CASES: &str = include_str!("../../../crypto/tests/data/ed25519-edge-cases.txt");

fn parse_edge_case(line: &str) -> (SignedDigest, bool) {
    let [_, verdict, key, signature, message] = line.split(' ').collect::<Vec<_>>()[..] else {
        panic!("{line}")
    };
    let digest = FromHex::from_hex(message.strip_prefix("046d65736100").unwrap()).unwrap();
    let (key, signature) = (FromHex::from_hex(key).unwrap(), FromHex::from_hex(signature).unwrap());
    (SignedDigest::new(&key, &signature, 0, &digest), verdict == "valid")
}

#[test]
fn zip215_edge_cases_get_the_same_verdict_alone_and_in_batches() {
    let lines: Vec<&str> = EDGE_CASES.lines().filter(|line| !line.starts_with('#')).collect();
    let valid_lines: Vec<&str> = lines.iter().copied().filter(|line| parse_edge_case(line).1).collect();
    assert!(valid_lines.len() > 200 && lines.len() - valid_lines.len() > 50);
    let assert_verdicts = |lines: &[&str]| {
        let (items, expected): (Vec<_>, Vec<_>) = lines.iter().copied().map(parse_edge_case).unzip();
        assert_eq!(verify_signatures(&items), expected, "batch starting with {}", lines[0]);
        assert_eq!(verify_signatures_with_library(&items), expected, "batch starting with {}", lines[0]);
    };
    assert_verdicts(&lines);
    assert_verdicts(&valid_lines);
    // Two consecutive cases may have errors that cancel in an unweighted batch.
    for cases in lines.chunks(1).chain(lines.windows(2)) {
        assert_verdicts(cases);
        assert_verdicts(&[cases, &valid_lines[..9]].concat());
    }
    assert_eq!(mesa_auditor::get_false_batch_failure_count(), 0);
}

#[test]
fn only_assigned_signatures_are_verified() {
    let chain = Chain::new();
    let draft = Draft { signers: vec![(1, 1), (2, 2), (3, 3)], ..chain.draft_transaction(1, encode_noop()) };
    for forged_position in 0..3 {
        let mut entry = chain.sign_draft(&draft);
        entry[draft.encode_body().len() + 96 * forged_position + 70] ^= 1;
        let (header, payload) = build_versioned_block(2, &chain.auditor.get_head(), chain.slot, &[entry]);
        let mut rejection_count = 0;
        for validator_index in 0..40 {
            let assignment = SignatureAssignment::new(&[1; 40], validator_index);
            let block = chain
                .auditor
                .get_checker()
                .check_assigned_signatures(&header, &payload, 1, &assignment)
                .unwrap();
            let is_assigned = assignment.is_assigned(&derive_key(draft.signers[forged_position].1));
            assert_eq!(block.has_only_valid_signatures(), !is_assigned);
            rejection_count += usize::from(is_assigned);
        }
        assert_eq!(rejection_count, 27);
    }
}

#[test]
fn one_invalid_signature_is_found_anywhere_in_a_large_block() {
    let chain = Chain::new();
    let entry = chain.sign_draft(&Draft { writes: Vec::new(), ..chain.draft_transaction(1, encode_noop()) });
    let checker = chain.auditor.get_checker();
    for forged_index in [0, 2048, 3399, 3400, 16_000, 16_999] {
        let mut entries = vec![entry.clone(); 17_000];
        entries[forged_index][entry.len() - 10] ^= 1;
        let (header, payload) = build_versioned_block(3, &chain.auditor.get_head(), chain.slot, &entries);
        for thread_count in [1, 3] {
            let block = checker.check_block_on_threads(&header, &payload, thread_count).unwrap();
            assert!(!block.has_only_valid_signatures(), "forged_index {forged_index}");
        }
        assert_eq!(checker.verify_batches(&[&payload], None, &VerdictCache::default()), [0]);
    }
}
