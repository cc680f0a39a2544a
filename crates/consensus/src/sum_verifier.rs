//! Verifies signatures of one statement as a sum, and finds the invalid ones by bisection.

use mesa_types::{QuorumSignature, SigningDomain};

use crate::authenticator::Authenticator;
use crate::statement::PartialSignature;

/// Verifies parts with disjoint signers against one statement.
pub struct SumVerifier<'a> {
    /// Combines and verifies.
    pub authenticator: &'a dyn Authenticator,
    /// The statement's type.
    pub domain: SigningDomain,
    /// The statement's digest.
    pub digest: [u8; 32],
}

impl SumVerifier<'_> {
    /// Returns the sum of `signatures` if it is valid.
    pub fn verify_sum(&self, signatures: &[&PartialSignature]) -> Option<QuorumSignature> {
        let sum = self.authenticator.combine_parts(signatures)?;
        self.authenticator.verify_aggregate(self.domain, &self.digest, &sum).then_some(sum)
    }

    /// Returns the sum of `parts` if it is valid, and bisects them otherwise. Appends to `verdicts` the key and
    /// validity of each part that was verified alone. BLS errors can cancel in a sum, so the other parts are not
    /// known to be valid.
    pub fn verify_or_bisect<K: Copy>(
        &self,
        parts: &[(K, &PartialSignature)],
        verdicts: &mut Vec<(K, bool)>,
    ) -> Option<QuorumSignature> {
        let sum = self.verify_sum(&parts.iter().map(|(_, signature)| *signature).collect::<Vec<_>>());
        match parts {
            [(key, _)] => verdicts.push((*key, sum.is_some())),
            [_, _, ..] if sum.is_none() => {
                for half in parts.chunks(parts.len().div_ceil(2)) {
                    self.verify_or_bisect(half, verdicts);
                }
            }
            _ => {}
        }
        sum
    }
}
