//! Sets of disjoint signatures, verified as a sum and traced by bisection when the sum is invalid.

use std::collections::BTreeMap;

use mesa_consensus::{Authenticator, PartialSignature};
use mesa_types::{QuorumSignature, SigningDomain, ValidatorId};

/// A share or a row's aggregate.
pub struct Part {
    pub signature: PartialSignature,
    /// The stake of the claimed signers.
    pub stake: u64,
    /// The peer that sent it, and is blamed if it is invalid.
    pub sender: ValidatorId,
}

/// Checks signatures of one statement.
pub struct Verifier<'a> {
    pub authenticator: &'a dyn Authenticator,
    pub domain: SigningDomain,
    pub digest: [u8; 32],
}

impl Verifier<'_> {
    /// Returns the sum of `signatures` if it is valid.
    pub fn verify_sum(&self, signatures: &[&PartialSignature]) -> Option<QuorumSignature> {
        let sum = self.authenticator.combine_parts(signatures)?;
        self.authenticator.verify_aggregate(self.domain, &self.digest, &sum).then_some(sum)
    }
}

/// Parts with disjoint signers, by column (shares) or by row (aggregates).
#[derive(Default)]
pub struct PartSet {
    parts: BTreeMap<usize, Part>,
    stake: u64,
}

impl PartSet {
    /// Returns the claimed stake of all parts.
    pub fn get_stake(&self) -> u64 {
        self.stake
    }

    pub fn get_part(&self, index: usize) -> Option<&Part> {
        self.parts.get(&index)
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = &Part> {
        self.parts.values()
    }

    /// Stores `part` at `index`, replacing the part there.
    pub fn insert_part(&mut self, index: usize, part: Part) {
        self.stake += part.stake;
        self.stake -= self.parts.insert(index, part).map_or(0, |previous| previous.stake);
    }

    /// Returns the verified sum, unless no part is valid. Invalid parts are removed, and their senders are
    /// appended to `faulty_senders`.
    pub fn aggregate_parts(
        &mut self,
        verifier: &Verifier,
        faulty_senders: &mut Vec<ValidatorId>,
    ) -> Option<QuorumSignature> {
        // BLS errors can cancel within a half, so the remainder is verified again.
        while !self.parts.is_empty() {
            let indexes: Vec<_> = self.parts.keys().copied().collect();
            let part_count = indexes.len();
            match self.verify_or_trace(&indexes, verifier, faulty_senders) {
                None if self.parts.len() < part_count => {}
                sum => return sum,
            }
        }
        None
    }

    fn verify_or_trace(
        &mut self,
        indexes: &[usize],
        verifier: &Verifier,
        faulty_senders: &mut Vec<ValidatorId>,
    ) -> Option<QuorumSignature> {
        let sum = verifier
            .verify_sum(&indexes.iter().map(|index| &self.parts[index].signature).collect::<Vec<_>>());
        match indexes {
            _ if sum.is_some() => {}
            [index] => {
                let part = self.parts.remove(index)?;
                self.stake -= part.stake;
                faulty_senders.push(part.sender);
            }
            _ => {
                for half in indexes.chunks(indexes.len().div_ceil(2)) {
                    self.verify_or_trace(half, verifier, faulty_senders);
                }
            }
        }
        sum
    }
}
