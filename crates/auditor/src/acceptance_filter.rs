//! A superset of the wallets that require acceptance. It spares a credit the lookup of its wallet's policy.

use crate::records::Policy;

/// No wallet is ever removed, so nothing needs to be undone.
#[derive(Clone, Default)]
pub struct AcceptanceFilter(Vec<u64>);

impl AcceptanceFilter {
    /// `wallet_policies` has the id and the `policy` of each wallet that has one.
    pub fn from_policies(wallet_policies: &[(u32, u32)], policies: &[Policy]) -> Self {
        let mut filter = Self::default();
        for &(wallet, number) in wallet_policies {
            if policies.get(number as usize - 1).is_some_and(Policy::requires_acceptance) {
                filter.insert(wallet);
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
