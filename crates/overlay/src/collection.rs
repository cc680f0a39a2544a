//! Sets of disjoint signatures, verified as a sum and traced by bisection when the sum is invalid.

use std::collections::BTreeMap;

use mesa_consensus::{PartialSignature, SumVerifier};
use mesa_types::{QuorumSignature, ValidatorId};

/// A share or a row's aggregate.
pub struct Part {
    pub signature: PartialSignature,
    /// The stake of the claimed signers.
    pub stake: u64,
    /// The peer that sent it, and is blamed if it is invalid.
    pub sender: ValidatorId,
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
        verifier: &SumVerifier,
        faulty_senders: &mut Vec<ValidatorId>,
    ) -> Option<QuorumSignature> {
        // BLS errors can cancel within a half, so the remainder is verified again.
        while !self.parts.is_empty() {
            let parts: Vec<_> = self.parts.iter().map(|(index, part)| (*index, &part.signature)).collect();
            let mut verdicts = Vec::new();
            let sum = verifier.verify_or_bisect(&parts, &mut verdicts);
            verdicts.retain(|(_, is_valid)| !is_valid);
            if verdicts.is_empty() {
                return sum;
            }
            for part in verdicts.iter().filter_map(|(index, _)| self.parts.remove(index)) {
                self.stake -= part.stake;
                faulty_senders.push(part.sender);
            }
        }
        None
    }
}
