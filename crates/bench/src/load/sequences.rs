//! Maps one connection's sequence numbers to schedule indexes.

use std::collections::VecDeque;

use anyhow::Context;

/// Holds the range from the oldest unreported sequence number to the newest.
#[derive(Default)]
pub(super) struct SequenceTable {
    first_sequence: u64,
    indexes: VecDeque<Option<u32>>,
}

impl SequenceTable {
    /// Numbers `indexes` consecutively and returns the first number.
    pub fn append(&mut self, indexes: &[u32]) -> u64 {
        let sequence = self.first_sequence + self.indexes.len() as u64;
        self.indexes.extend(indexes.iter().copied().map(Some));
        sequence
    }

    /// Returns the index of `sequence`, which the validator must report only once.
    pub fn remove(&mut self, sequence: u64) -> anyhow::Result<u32> {
        let index = (sequence.checked_sub(self.first_sequence))
            .and_then(|offset| self.indexes.get_mut(offset as usize)?.take())
            .with_context(|| {
                format!("the validator reported sequence {sequence}, which is not outstanding")
            })?;
        while self.indexes.pop_front_if(|index| index.is_none()).is_some() {
            self.first_sequence += 1;
        }
        Ok(index)
    }
}
