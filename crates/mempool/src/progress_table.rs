//! The nonces that the unconfirmed blocks consume, by sequence.
//!
//! Each entry of each block visits its row three times, and the rows exceed the L2 cache from about 100,000 tx/s. The table
//! of the permanent sequences is therefore addressed openly, which lets callers prefetch a row (`journal/idle-cores.md`).

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use mesa_memory::prefetch_line;
use mesa_types::SequenceId;

const MIN_SLOT_COUNT: usize = 1 << 10;
/// The key of no sequence.
const VACANT: u64 = 0;

/// The nonces of one sequence that the unconfirmed blocks consume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Progress {
    pub confirmed_nonce: u64,
    pub tip_nonce: u64,
    /// Whether a key other than the wallet's `key` has the temporary sequence. It is false for a permanent one.
    pub is_trade: bool,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    key: u64,
    confirmed_nonce: u64,
    tip_nonce: u64,
}

pub(crate) struct ProgressTable {
    /// Linear probing without tombstones. The length is a power of two, and at most half of the slots are used.
    slots: Vec<Slot>,
    used_count: usize,
    /// Secretly seeded, so that nobody can choose wallets that form a long run of slots.
    hasher: RandomState,
    temporary: HashMap<SequenceId, Progress>,
}

impl Default for ProgressTable {
    fn default() -> Self {
        let (hasher, temporary) = Default::default();
        Self { slots: vec![Slot::default(); MIN_SLOT_COUNT], used_count: 0, hasher, temporary }
    }
}

#[inline]
fn encode_key(sequence: SequenceId) -> u64 {
    u64::from(sequence.wallet.0) << 2 | u64::from(sequence.is_trade()) << 1 | 1
}

impl ProgressTable {
    #[inline]
    fn compute_home(&self, key: u64) -> usize {
        self.hasher.hash_one(key) as usize & (self.slots.len() - 1)
    }

    /// Returns the index of the slot of `key`, or of the vacant one that it would take.
    #[inline]
    fn find_slot(&self, key: u64) -> usize {
        let mut index = self.compute_home(key);
        while self.slots[index].key != key && self.slots[index].key != VACANT {
            index = (index + 1) & (self.slots.len() - 1);
        }
        index
    }

    /// Starts loading the row of `sequence` and the following slots.
    #[inline]
    pub fn prefetch_row(&self, sequence: SequenceId) {
        let address = self.slots.as_ptr().wrapping_add(self.compute_home(encode_key(sequence)));
        [0, 64].into_iter().for_each(|offset| prefetch_line(address.wrapping_byte_add(offset).cast()));
    }

    #[inline]
    pub fn get_row(&self, sequence: SequenceId) -> Option<Progress> {
        if sequence.is_temporary() {
            return self.temporary.get(&sequence).copied();
        }
        let Slot { key, confirmed_nonce, tip_nonce } = self.slots[self.find_slot(encode_key(sequence))];
        (key != VACANT).then_some(Progress { confirmed_nonce, tip_nonce, is_trade: false })
    }

    #[inline]
    pub fn set_row(
        &mut self,
        sequence: SequenceId,
        row @ Progress { confirmed_nonce, tip_nonce, .. }: Progress,
    ) {
        if sequence.is_temporary() {
            self.temporary.insert(sequence, row);
            return;
        }
        let key = encode_key(sequence);
        let index = self.find_slot(key);
        let prior = std::mem::replace(&mut self.slots[index], Slot { key, confirmed_nonce, tip_nonce });
        self.used_count += usize::from(prior.key == VACANT);
        if self.used_count > self.slots.len() / 2 {
            self.grow_table();
        }
    }

    #[cold]
    fn grow_table(&mut self) {
        let slots = vec![Slot::default(); 2 * self.slots.len()];
        for slot in std::mem::replace(&mut self.slots, slots).into_iter().filter(|slot| slot.key != VACANT) {
            let index = self.find_slot(slot.key);
            self.slots[index] = slot;
        }
    }

    #[inline]
    pub fn remove_row(&mut self, sequence: SequenceId) {
        if sequence.is_temporary() {
            self.temporary.remove(&sequence);
            return;
        }
        let (mask, mut gap) = (self.slots.len() - 1, self.find_slot(encode_key(sequence)));
        if self.slots[gap].key == VACANT {
            return;
        }
        // Each later slot of the run moves into the gap, unless that precedes its home.
        let mut index = (gap + 1) & mask;
        while self.slots[index].key != VACANT {
            if index.wrapping_sub(self.compute_home(self.slots[index].key)) & mask
                >= index.wrapping_sub(gap) & mask
            {
                (self.slots[gap], gap) = (self.slots[index], index);
            }
            index = (index + 1) & mask;
        }
        (self.slots[gap].key, self.used_count) = (VACANT, self.used_count - 1);
    }

    /// Takes time in proportion to the removed rows, except for the first call after a peak.
    pub fn clear_rows(&mut self) {
        let slot_count = (2 * self.used_count).next_power_of_two().clamp(MIN_SLOT_COUNT, self.slots.len());
        self.slots.clear();
        self.slots.resize(slot_count, Slot::default());
        self.used_count = 0;
        self.temporary.clear();
    }

    #[cfg(test)]
    pub fn count_rows(&self) -> usize {
        self.used_count + self.temporary.len()
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::WalletId;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_table_equals_a_map_through_growth_removals_and_clearing() {
        let (mut table, mut expected) = (ProgressTable::default(), HashMap::default());
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        // With 340 wallets, the smallest table stays almost half full.
        for wallet_count in [340, 3_000, 340, 1] {
            let build_sequence = |index: u32| SequenceId::new_permanent(WalletId(index / 2), index % 2 == 1);
            for step in 0..40_000 {
                let sequence = build_sequence(random.random_range(0..2 * wallet_count));
                if random.random_ratio(7, 10) {
                    let row = Progress { confirmed_nonce: step, tip_nonce: step + 1, is_trade: false };
                    table.set_row(sequence, row);
                    expected.insert(sequence, row);
                } else {
                    table.remove_row(sequence);
                    expected.remove(&sequence);
                }
                assert_eq!(table.count_rows(), expected.len());
            }
            for sequence in (0..2 * wallet_count).map(build_sequence) {
                assert_eq!(table.get_row(sequence), expected.get(&sequence).copied());
            }
            table.clear_rows();
            expected.clear();
        }
    }
}
