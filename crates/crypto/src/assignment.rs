//! The signatures that one validator's primary executor verifies when validators divide the work
//! (`docs/specification.md`, "Signature assignment"). The auditor computes its own side.

use mesa_types::PublicKey;

/// Holds, for each pivot, whether its signatures are assigned to this validator.
#[derive(Clone, Debug)]
pub struct SignatureAssignment(Vec<bool>);

impl SignatureAssignment {
    /// `stakes` is in genesis order. Panics if `validator_index` is not an index of it.
    pub fn new(stakes: &[u64], validator_index: usize) -> Self {
        let validator_count = stakes.len();
        assert!(
            validator_index < validator_count,
            "validator_index is {validator_index}, expected below {validator_count}"
        );
        let quorum_stake = stakes.iter().copied().map(u128::from).sum::<u128>() * 2 / 3 + 1;
        let mut is_assigned = vec![false; validator_count];
        // The sequence from `pivot` includes this validator if the validators before it are not yet a quorum.
        let (mut pivot, mut preceding_stake) = (validator_index, 0);
        while preceding_stake < quorum_stake && !is_assigned[pivot] {
            is_assigned[pivot] = true;
            pivot = (pivot + validator_count - 1) % validator_count;
            preceding_stake += u128::from(stakes[pivot]);
        }
        Self(is_assigned)
    }

    /// Whether the primary executor must verify the signatures of `public_key`.
    #[inline]
    pub fn is_assigned(&self, public_key: &PublicKey) -> bool {
        self.0[usize::from(u16::from_le_bytes([public_key.0[0], public_key.0[1]])) % self.0.len()]
    }
}
