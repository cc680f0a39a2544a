//! Verification with `ed25519-zebra`, which runs on every CPU.

use ed25519_zebra::{Signature, VerificationKey, VerificationKeyBytes, batch};

use super::{SignatureCheck, VerdictScope};

/// Larger batches gain little, and one invalid signature would waste more work.
const BATCH_SIZE: usize = 256;

fn verify_signature(check: &SignatureCheck) -> bool {
    VerificationKey::try_from(check.public_key.0)
        .and_then(|key| key.verify(&Signature::from_bytes(&check.signature.0), &check.build_message()))
        .is_ok()
}

pub(super) fn verify_signatures(checks: &[SignatureCheck], scope: VerdictScope) -> Vec<bool> {
    let mut verdicts = vec![false; checks.len()];
    scope.verify_parts(
        checks.chunks(BATCH_SIZE).zip(verdicts.chunks_mut(BATCH_SIZE)),
        |(batch, verdicts)| {
            let verify_part = |(check, verdict): (_, &mut bool)| {
                *verdict = verify_signature(check);
                *verdict
            };
            if batch.len() <= 2 {
                scope.verify_parts(batch.iter().zip(verdicts), verify_part)
            } else if verify_batch(batch) {
                verdicts.fill(true);
                true
            } else {
                scope.retry_failed_batch(batch.iter().zip(verdicts), verify_part)
            }
        },
    );
    verdicts
}

fn verify_batch(checks: &[SignatureCheck]) -> bool {
    let mut verifier = batch::Verifier::new();
    for check in checks {
        let key = VerificationKeyBytes::from(check.public_key.0);
        verifier.queue((key, Signature::from_bytes(&check.signature.0), &check.build_message()));
    }
    verifier.verify(rand::rng()).is_ok()
}

#[cfg(test)]
mod tests {
    use mesa_types::SigningDomain;

    use super::*;
    use crate::SigningKey;

    #[test]
    fn each_signature_gets_its_own_verdict() {
        let (key, domain, digest) = (SigningKey::from_seed([1; 32]), SigningDomain::Vote, [2; 32]);
        let check = SignatureCheck {
            public_key: key.get_public_key(),
            signature: key.sign_digest(domain, &digest),
            domain,
            digest,
        };
        assert!(verify_batch(&[check; 3]));
        for count in [1, 2, 3, BATCH_SIZE + 1, 2 * BATCH_SIZE + 3] {
            let mut checks = vec![check; count];
            checks[count / 2].digest[0] ^= 1;
            assert_eq!(
                verify_signatures(&checks, VerdictScope::All),
                Vec::from_iter((0..count).map(|index| index != count / 2))
            );
            assert_eq!(
                verify_signatures(&checks, VerdictScope::UntilInvalid),
                Vec::from_iter((0..count).map(|index| index < count / 2))
            );
        }
    }
}
