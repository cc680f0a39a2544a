//! A superset of the wallets that require acceptance. It spares a credit the lookup of its wallet's policy.

use crate::state::State;

/// No wallet is ever removed, so nothing needs to be undone.
#[derive(Default)]
pub struct AcceptanceFilter(Vec<u64>);

impl AcceptanceFilter {
    pub fn from_state(state: &State) -> Self {
        let mut filter = Self::default();
        if state.policies.iter().any(|policy| policy.requires_acceptance()) {
            for (id, wallet) in (0..).zip(state.wallets.iter_records()) {
                let policy = wallet.policy.checked_sub(1).and_then(|index| state.policies.find_record(index));
                if policy.is_some_and(|policy| policy.requires_acceptance()) {
                    filter.insert(id);
                }
            }
        }
        filter
    }

    pub fn insert(&mut self, wallet: u32) {
        let position = wallet as usize / 64;
        self.0.resize(self.0.len().max(position + 1), 0);
        self.0[position] |= 1 << (wallet % 64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn may_contain(&self, wallet: u32) -> bool {
        self.0.get(wallet as usize / 64).is_some_and(|word| word >> (wallet % 64) & 1 == 1)
    }
}
