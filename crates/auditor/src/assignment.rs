//! The signatures that one validator's auditor verifies when validators divide that work (specification, "Signature
//! assignment").

/// Says which signatures are assigned to the auditor of one validator.
#[derive(Clone, Debug)]
pub struct SignatureAssignment {
    /// Indexed by pivot.
    is_pivot_assigned: Vec<bool>,
}

impl SignatureAssignment {
    /// `stakes` are in genesis order.
    ///
    /// # Panics
    ///
    /// If `validator_index` is not an index of `stakes`.
    pub fn new(stakes: &[u64], validator_index: usize) -> Self {
        let validator_count = stakes.len();
        assert!(
            validator_index < validator_count,
            "validator_index is {validator_index}, expected below {validator_count}"
        );
        let quorum = 2 * stakes.iter().copied().map(u128::from).sum::<u128>() / 3 + 1;
        // The run that descends from a pivot reaches this validator unless those in between already hold a quorum.
        let (mut is_pivot_assigned, mut stake_between) = (vec![false; validator_count], 0);
        for pivot in (1..=validator_count).map(|distance| (validator_index + distance) % validator_count) {
            is_pivot_assigned[pivot] = stake_between < quorum;
            stake_between += u128::from(stakes[pivot]);
        }
        Self { is_pivot_assigned }
    }

    /// Whether this auditor verifies the signatures beside `public_key`.
    pub fn is_assigned(&self, public_key: &[u8; 32]) -> bool {
        let prefix = u16::from_le_bytes([public_key[0], public_key[1]]);
        self.is_pivot_assigned[usize::from(prefix) % self.is_pivot_assigned.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifiers_are_the_shortest_descending_run_with_a_quorum() {
        let small_sets = (1..=5).flat_map(|count| {
            (1..4usize.pow(count)).map(move |digits| {
                (0..count).map(|index| [0, 1, 2, u64::MAX][digits >> (2 * index) & 3]).collect()
            })
        });
        for stakes in small_sets.chain([vec![1; 40], (1..300).collect()]) {
            let count = stakes.len();
            let assignments: Vec<_> =
                (0..count).map(|index| SignatureAssignment::new(&stakes, index)).collect();
            let total_stake: u128 = stakes.iter().copied().map(u128::from).sum();
            for prefix in (0..count as u16).chain([256, u16::MAX]) {
                let mut key = [0xff; 32];
                key[..2].copy_from_slice(&prefix.to_le_bytes());
                let (mut expected, mut index, mut run_stake) =
                    (vec![false; count], usize::from(prefix) % count, 0);
                while 3 * run_stake <= 2 * total_stake {
                    index = (index + count - 1) % count;
                    expected[index] = true;
                    run_stake += u128::from(stakes[index]);
                }
                let actual: Vec<_> =
                    assignments.iter().map(|assignment| assignment.is_assigned(&key)).collect();
                assert_eq!(actual, expected, "stakes {stakes:?}, prefix {prefix}");
            }
        }
    }
}
