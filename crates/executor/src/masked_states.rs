//! Keeps the masked commitments of recent states, because a client asks one validator to confirm another's proof.

use std::collections::{HashMap, VecDeque};

use mesa_types::Hash;
use mesa_types::masked_state::MaskedState;
use parking_lot::Mutex;

/// The states of over a minute if each slot of 4 ms changes the state. They take about 5 MB.
const MAX_STATE_COUNT: usize = 16_384;

/// The masked commitments of the latest distinct states that an executor has reached, on any fork.
#[derive(Default)]
pub struct MaskedStates(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    states: HashMap<Hash, Box<MaskedState>>,
    /// The keys of `states`, from the oldest.
    state_hashes: VecDeque<Hash>,
}

impl MaskedStates {
    /// Returns the masked commitment of the state with `state_hash`, unless it is unknown or was evicted.
    pub fn find_state(&self, state_hash: &Hash) -> Option<MaskedState> {
        self.0.lock().states.get(state_hash).map(|state| **state)
    }

    pub(crate) fn record_state(&self, state_hash: Hash, state: MaskedState) {
        let Entries { states, state_hashes } = &mut *self.0.lock();
        if states.insert(state_hash, Box::new(state)).is_none() {
            state_hashes.push_back(state_hash);
        }
        if state_hashes.len() > MAX_STATE_COUNT {
            states.remove(&state_hashes.pop_front().expect("the queue is not empty"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_states_evict_the_oldest() {
        let states = MaskedStates::default();
        let state = MaskedState { commitment: Default::default(), markets_root: Hash::ZERO };
        let compute_key = |index: usize| Hash::digest(&[&index.to_le_bytes()]);
        (0..2 * MAX_STATE_COUNT).for_each(|index| states.record_state(compute_key(index / 2), state));
        assert_eq!(states.find_state(&compute_key(0)), Some(state));
        states.record_state(compute_key(MAX_STATE_COUNT), state);
        assert_eq!([0, 1].map(|index| states.find_state(&compute_key(index))), [None, Some(state)]);
    }
}
