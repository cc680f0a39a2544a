//! The table of temporary sequences. A record is read and written under its wallet's lock. The scheduler orders the
//! entries that can open one, because each takes the lowest vacant index.

use std::collections::BTreeMap;

use mesa_types::state::TemporarySequence;
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::{BlockClock, Expiry, WalletId};

use crate::expiry_queue::ExpiryQueue;
use crate::sparse_table::{RecordIndex, SparseTable};

const MAX_REMOVALS_PER_BLOCK: usize = 4096;

#[derive(Default)]
pub(crate) struct SequenceIndex {
    /// An integer is faster to compare than the name's bytes.
    by_name: BTreeMap<(u128, WalletId), u32>,
    by_deadline: ExpiryQueue,
}

impl RecordIndex<TemporarySequence> for SequenceIndex {
    fn insert_record(&mut self, index: u32, record: &TemporarySequence) {
        self.by_name.insert((bytemuck::cast(record.name), record.wallet), index);
        self.by_deadline.insert_index(Expiry::Deadline(record.get_deadline_ms()), index);
    }

    fn remove_record(&mut self, index: u32, record: &TemporarySequence) {
        self.by_name.remove(&(bytemuck::cast(record.name), record.wallet));
        self.by_deadline.remove_index(Expiry::Deadline(record.get_deadline_ms()), index);
    }
}

pub(crate) type TemporarySequences = SparseTable<TemporarySequence, SequenceIndex>;

impl TemporarySequences {
    /// Returns the table index and the next nonce of a sequence. It has no index until it is opened.
    pub(crate) fn find_nonce(&self, wallet: WalletId, name: SequenceName) -> (Option<u32>, u64) {
        let index = self.get_index().by_name.get(&(bytemuck::cast(name), wallet)).copied();
        (index, index.map_or(0, |index| self.read_record(index).get_nonce()))
    }

    /// Writes `record` at the `index` that [`Self::find_nonce`] returned.
    pub(crate) fn store_sequence(&mut self, index: Option<u32>, record: &TemporarySequence) {
        match index {
            Some(index) => self.update_record(index, record),
            None => _ = self.insert_record(record),
        }
    }

    /// Runs step 6 of the end of a block.
    pub(crate) fn remove_expired(&mut self, clock: BlockClock) {
        for index in Vec::from_iter(self.get_index().by_deadline.iter_due(clock).take(MAX_REMOVALS_PER_BLOCK))
        {
            self.remove_record(index);
        }
    }
}
