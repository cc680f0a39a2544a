//! An exact set of wallet ids that takes 4 bytes per member or one bit per wallet, whichever is less.

#[derive(Default)]
pub struct WalletSet {
    /// The members, until `bitmap` replaces them.
    members: Vec<u32>,
    bitmap: Vec<u64>,
    duplicate: Option<u32>,
}

impl WalletSet {
    /// `wallet` is below `wallet_count`, which is the same in every call.
    #[inline]
    pub fn insert(&mut self, wallet: u32, wallet_count: u32) {
        if let Some(word) = self.bitmap.get_mut(wallet as usize / 64) {
            if *word >> (wallet % 64) & 1 == 1 {
                self.duplicate = Some(wallet);
            }
            *word |= 1 << (wallet % 64);
        } else {
            self.members.push(wallet);
            if self.members.len() > wallet_count as usize / 32 {
                self.convert_to_bitmap(wallet_count);
            }
        }
    }

    #[cold]
    fn convert_to_bitmap(&mut self, wallet_count: u32) {
        self.bitmap = vec![0; wallet_count.div_ceil(64) as usize];
        std::mem::take(&mut self.members).into_iter().for_each(|wallet| self.insert(wallet, wallet_count));
    }

    /// Returns a wallet that was inserted twice.
    pub fn find_duplicate(self) -> Option<u32> {
        self.duplicate.or_else(|| find_duplicate(self.members))
    }
}

pub fn find_duplicate<T: Copy + Ord>(mut items: Vec<T>) -> Option<T> {
    items.sort_unstable();
    items.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_is_found_before_across_and_after_the_conversion() {
        const WALLET_COUNT: u32 = 321;
        let create_set = |count: u32| {
            let mut set = WalletSet::default();
            (1..=count).for_each(|index| set.insert(WALLET_COUNT - index, WALLET_COUNT));
            set
        };
        for count in 1..=WALLET_COUNT {
            assert_eq!(create_set(count).find_duplicate(), None, "count {count}");
            for wallet in [WALLET_COUNT - 1, WALLET_COUNT - count] {
                let mut set = create_set(count);
                set.insert(wallet, WALLET_COUNT);
                assert_eq!(set.find_duplicate(), Some(wallet), "count {count}");
            }
        }
    }
}
