//! Two independent ZIP-215 verifiers, for the differential tests and the benchmark.

use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use mesa_crypto::SignatureCheck;
use mesa_types::build_signed_message;

/// Whether commonware accepts all of `checks`.
pub fn verify_with_commonware(checks: &[SignatureCheck]) -> bool {
    let decode = |check: &SignatureCheck| {
        let key = VerifyingKey::decode(commonware_codec::Copying(&check.public_key.0[..])).ok()?;
        let signature = Signature::decode(commonware_codec::Copying(&check.signature.0[..])).ok()?;
        Some((key, signature, build_signed_message(check.domain, &check.digest)))
    };
    let Some(entries) = checks.iter().map(decode).collect::<Option<Vec<_>>>() else { return false };
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &entries,
        |_, (public_key, signature, message)| BatchEntry {
            namespace: b"mesa",
            message: &message[5..],
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// Whether ed25519-zebra accepts all of `checks`.
pub fn verify_with_zebra(checks: &[SignatureCheck]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for check in checks {
        let key = ed25519_zebra::VerificationKeyBytes::from(check.public_key.0);
        let signature = ed25519_zebra::Signature::from_bytes(&check.signature.0);
        let item = ed25519_zebra::batch::Item::from((
            key,
            signature,
            &build_signed_message(check.domain, &check.digest),
        ));
        if checks.len() == 1 {
            return item.verify_single().is_ok();
        }
        verifier.queue(item);
    }
    verifier.verify(rand::rng()).is_ok()
}
