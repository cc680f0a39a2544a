//! Differential tests of Ed25519 verification, on every backend that the CPU supports.

mod support;

use std::collections::BTreeSet;
use std::io::Write;

use aws_lc_rs::digest::SHA512;
use curve25519_dalek::{EdwardsPoint, Scalar};
use mesa_crypto::{
    Backend, SignatureCheck, SigningKey, VerdictScope, is_weak_key, verify_signature, verify_signatures,
};
use mesa_types::{PublicKey, Signature, SigningDomain, build_signed_message};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use support::{verify_with_commonware, verify_with_zebra};

/// Sizes on both sides of the lane count, of each window plan's range, and of the retry and maximum batch sizes.
const BATCH_SIZES: [usize; 17] = [1, 2, 7, 8, 9, 12, 16, 17, 27, 64, 128, 256, 257, 400, 1024, 4096, 4101];

struct EdgeCase {
    category: &'static str,
    is_valid: bool,
    check: SignatureCheck,
}

fn load_edge_cases() -> Vec<EdgeCase> {
    let parse_line = |line: &'static str| {
        let [category, verdict, key, signature, message] =
            line.split(' ').collect::<Vec<_>>().try_into().unwrap();
        let message = hex::decode(message).unwrap();
        let (domain, digest) = (SigningDomain::Transaction, message[6..].try_into().unwrap());
        assert_eq!(message, build_signed_message(domain, &digest));
        let check = SignatureCheck {
            public_key: key.parse().unwrap(),
            signature: signature.parse().unwrap(),
            domain,
            digest,
        };
        EdgeCase { category, is_valid: verdict == "valid", check }
    };
    include_str!("data/ed25519-edge-cases.txt")
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(parse_line)
        .collect()
}

fn build_valid_checks(count: usize, key_count: usize, generator: &mut StdRng) -> Vec<SignatureCheck> {
    let keys: Vec<_> = (0..key_count).map(|_| SigningKey::from_seed(generator.random())).collect();
    let build_check = |index: usize| {
        let domain = [SigningDomain::Transaction, SigningDomain::Vote, SigningDomain::Reply][index % 3];
        let (key, digest) = (&keys[index % key_count], generator.random());
        SignatureCheck {
            public_key: key.get_public_key(),
            signature: key.sign_digest(domain, &digest),
            domain,
            digest,
        }
    };
    (0..count).map(build_check).collect()
}

/// Asserts that all backends give the same verdicts in both scopes.
fn find_invalid_indices(checks: &[SignatureCheck]) -> Vec<usize> {
    let verdicts = verify_signatures(checks);
    assert_eq!(verdicts.len(), checks.len());
    let invalid_indices = Vec::from_iter((0..checks.len()).filter(|&index| !verdicts[index]));
    let mut backends = Backend::list_supported();
    // After a failed batch, ed25519-zebra verifies each signature alone, which would make these tests slow.
    if checks.len() > 27 && backends.len() > 1 {
        backends.retain(|backend| backend.get_name() != "ed25519-zebra");
    }
    for backend in backends {
        assert_eq!(backend.verify_signatures(checks, VerdictScope::All), verdicts, "{backend:?}");
        let partial_verdicts = backend.verify_signatures(checks, VerdictScope::UntilInvalid);
        assert_eq!(
            partial_verdicts.iter().position(|verdict| !verdict),
            invalid_indices.first().copied(),
            "{backend:?}"
        );
        assert!(invalid_indices.iter().all(|index| !partial_verdicts[*index]), "{backend:?}");
    }
    assert_eq!(mesa_crypto::get_false_batch_failure_count(), 0);
    invalid_indices
}

#[test]
fn three_verifiers_give_the_expected_verdict_for_each_edge_case() {
    for EdgeCase { category, is_valid, check } in load_edge_cases() {
        let verdicts =
            [verify_signature(&check), verify_with_zebra(&[check]), verify_with_commonware(&[check])];
        assert_eq!(verdicts, [is_valid; 3], "{category} {check:?}");
    }
}

#[test]
fn each_edge_case_keeps_its_verdict_among_valid_signatures() {
    let mut generator = StdRng::seed_from_u64(1);
    let valid_checks = build_valid_checks(400, 300, &mut generator);
    for EdgeCase { category, is_valid, check } in load_edge_cases() {
        for batch_size in [1, 2, 8, 9, 27, 64, 400] {
            let mut batch = valid_checks[..batch_size].to_vec();
            let index = generator.random_range(0..batch_size);
            batch[index] = check;
            let expected = if is_valid { vec![] } else { vec![index] };
            assert_eq!(find_invalid_indices(&batch), expected, "{category} {batch_size} {check:?}");
            if batch_size == 27 {
                assert_eq!(
                    [verify_with_zebra(&batch), verify_with_commonware(&batch)],
                    [is_valid; 2],
                    "{check:?}"
                );
            }
        }
    }
}

#[test]
fn batches_of_edge_cases_get_the_expected_verdicts() {
    let cases = load_edge_cases();
    for includes_invalid in [false, true] {
        let selected_cases = cases.iter().filter(|case| case.is_valid || includes_invalid).cycle().take(4101);
        let (checks, expected): (Vec<_>, Vec<_>) =
            selected_cases.map(|case| (case.check, case.is_valid)).unzip();
        for batch_size in BATCH_SIZES {
            let count = cases.len().max(batch_size);
            for backend in Backend::list_supported() {
                let verify = |batch| backend.verify_signatures(batch, VerdictScope::All);
                let verdicts: Vec<_> = checks[..count].chunks(batch_size).flat_map(verify).collect();
                assert_eq!(verdicts, expected[..count], "batch size {batch_size}, {backend:?}");
            }
        }
    }
}

#[test]
fn cancelling_errors_are_rejected_in_every_batch_size() {
    let valid_checks = build_valid_checks(4101, 1000, &mut StdRng::seed_from_u64(2));
    let cases = load_edge_cases().into_iter().filter(|case| case.category == "cancelling_pair");
    let checks: Vec<_> = cases.map(|case| case.check).collect();
    assert_eq!(checks.len(), 32);
    for (pair, &batch_size) in checks.chunks(2).zip(&BATCH_SIZES[1..]) {
        let mut batch = valid_checks[..batch_size].to_vec();
        (batch[0], batch[batch_size / 2]) = (pair[0], pair[1]);
        assert_eq!(find_invalid_indices(&batch), [0, batch_size / 2]);
    }
}

#[test]
fn every_single_bit_flip_is_rejected() {
    let mut checks = build_valid_checks(1024, 5, &mut StdRng::seed_from_u64(3));
    for (bit, check) in checks.iter_mut().enumerate() {
        let mut bytes = check.public_key.0.iter_mut().chain(&mut check.signature.0).chain(&mut check.digest);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
    }
    assert_eq!(find_invalid_indices(&checks).len(), 1024);
}

#[test]
fn random_batches_report_exactly_the_corrupted_signatures() {
    let mut generator = StdRng::seed_from_u64(4);
    assert!(verify_signatures(&[]).is_empty());
    for batch_size in (1..=40).chain(BATCH_SIZES) {
        for key_count in [1, batch_size.div_ceil(3), batch_size] {
            let mut batch = build_valid_checks(batch_size, key_count, &mut generator);
            assert_eq!(find_invalid_indices(&batch), [0; 0], "{batch_size} signatures, {key_count} keys");
            let corrupted: BTreeSet<usize> = (0..3).map(|_| generator.random_range(0..batch_size)).collect();
            corrupted.iter().for_each(|&index| batch[index].domain = SigningDomain::Veto);
            assert_eq!(find_invalid_indices(&batch), Vec::from_iter(corrupted));
        }
    }
}

#[test]
fn weak_keys_are_exactly_the_small_order_encodings() {
    let mut weak_keys = BTreeSet::new();
    for EdgeCase { check, .. } in load_edge_cases() {
        let point = curve25519_dalek::edwards::CompressedEdwardsY(check.public_key.0).decompress();
        assert_eq!(is_weak_key(&check.public_key), point.is_some_and(|point| point.is_small_order()));
        weak_keys.extend(Some(check.public_key).filter(is_weak_key));
    }
    assert_eq!(weak_keys.len(), 14);
}

fn add_to_response(check: &mut SignatureCheck, addend: Scalar) {
    let response = check.signature.0.last_chunk_mut().unwrap();
    *response = (Scalar::from_bytes_mod_order(*response) + addend).to_bytes();
}

/// Such a pair passes if its two equations get the same weight.
#[test]
fn cancelling_errors_are_rejected_at_each_distance_with_equal_and_distinct_keys() {
    let mut generator = StdRng::seed_from_u64(5);
    for key_count in [1, 2052] {
        let checks = build_valid_checks(2052, key_count, &mut generator);
        for distance in (1..=32).chain([64, 128, 256, 512, 1024, 2048]) {
            let mut batch = checks[..distance + 4].to_vec();
            let error = Scalar::from_bytes_mod_order(generator.random());
            add_to_response(&mut batch[0], error);
            add_to_response(&mut batch[distance], -error);
            assert_eq!(find_invalid_indices(&batch), [0, distance], "{key_count} keys");
        }
    }
}

#[test]
fn the_last_signature_of_a_large_batch_is_verified() {
    let checks = build_valid_checks(4097, 100, &mut StdRng::seed_from_u64(6));
    for last_index in [1024, 2048, 4095, 4096] {
        let mut batch = checks[..=last_index].to_vec();
        add_to_response(&mut batch[last_index], Scalar::ONE);
        assert_eq!(find_invalid_indices(&batch), [last_index]);
    }
}

/// The second signature passes if its key is merged with, or cached as, the first one's.
#[test]
fn keys_that_differ_in_one_bit_are_not_merged() {
    let mut generator = StdRng::seed_from_u64(7);
    let checks = build_valid_checks(130, 130, &mut generator);
    for bit in 0..256 {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(generator.random()));
        let [key, commitment] = [secret, nonce].map(|scalar| EdwardsPoint::mul_base(&scalar).compress().0);
        let mut other_key = key;
        other_key[bit / 8] ^= 1 << (bit % 8);
        let pair = [key, other_key].map(|key| {
            let message = build_signed_message(checks[0].domain, &checks[0].digest);
            let hash = aws_lc_rs::digest::digest(&SHA512, &[&commitment[..], &key, &message].concat());
            let response =
                nonce + Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap()) * secret;
            let signature = Signature(bytemuck::cast([commitment, response.to_bytes()]));
            SignatureCheck { public_key: PublicKey(key), signature, ..checks[0] }
        });
        for valid_count in [2, 130] {
            assert_eq!(find_invalid_indices(&[&pair, &checks[..valid_count]].concat()), [1], "bit {bit}");
        }
    }
}

/// `MESA_REQUIRED_BACKENDS` is a comma-separated list of the backends that the tests must run.
#[test]
fn required_backends_are_tested_and_the_other_missing_ones_are_reported() {
    let has_verifier = |name| Backend::list_supported().iter().any(|backend| backend.get_name() == name);
    let mut tested = Vec::new();
    for (name, is_supported) in [
        ("avx512-ifma", has_verifier("avx512-ifma")),
        ("avx512", mesa_crypto::has_avx512_hashing()),
        ("avx2", has_verifier("avx2-fma")),
    ] {
        match is_supported {
            true => tested.push(name),
            // The test harness would capture `eprintln!`.
            false => {
                writeln!(std::io::stderr(), "mesa-crypto: backend {name} is unavailable and was NOT tested")
                    .unwrap()
            }
        }
    }
    let required = std::env::var("MESA_REQUIRED_BACKENDS").unwrap_or_default();
    for name in required.split(',').map(str::trim).filter(|name| !name.is_empty()) {
        assert!(tested.contains(&name), "MESA_REQUIRED_BACKENDS has {name}, expected a subset of {tested:?}");
    }
}
