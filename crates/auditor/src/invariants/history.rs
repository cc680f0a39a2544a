//! What the payments' check remembers between blocks. It shows a record that the programs' indexes have lost, and
//! that they would therefore create a second time (invariants 6, 12 and 13).

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::acceptance_filter::AcceptanceFilter;
use crate::records::{PaymentPage, ShortHash, is_vacant};
use crate::state::State;

/// A table that grows moves only its own entries.
const SHARD_COUNT: usize = 1024;

/// Something of which the state may hold only one.
#[derive(Clone, Copy, Hash)]
pub enum UniqueKey {
    PaymentLog {
        wallet: u32,
    },
    /// A retained record of an applied or cancelled id.
    FinalPayment {
        wallet: u32,
        payment_id: ShortHash,
    },
    TemporarySequence {
        wallet: u32,
        name: [u8; 16],
    },
}

/// 96 bits of a hash with a random key. Among 2^24 keys, a new one collides with a probability of 2^-72, which would be
/// a false violation on this validator alone. No collision can hide a true one, unless it has first caused a false one.
type Fingerprint = [u32; 3];

fn get_table_hash(fingerprint: &Fingerprint) -> u64 {
    u64::from(fingerprint[0]) << 32 | u64::from(fingerprint[1])
}

pub struct History {
    hashers: [RandomState; 2],
    shards: Vec<HashTable<Fingerprint>>,
    /// For each block that can be undone, oldest first, the fingerprints that it inserted or removed.
    undo_log: VecDeque<Vec<Fingerprint>>,
    pub acceptance_filter: AcceptanceFilter,
}

impl History {
    pub fn from_state(state: &State) -> Self {
        let mut history = Self {
            hashers: [RandomState::new(), RandomState::new()],
            shards: vec![HashTable::new(); SHARD_COUNT],
            undo_log: VecDeque::new(),
            acceptance_filter: AcceptanceFilter::from_state(state),
        };
        let (tables, mut lengths) = (&state.extensions, foldhash::HashMap::default());
        for log in tables.payment_logs.iter() {
            history.set_presence(UniqueKey::PaymentLog { wallet: log.wallet }, true);
            lengths.extend((log.first_index < log.length).then_some((log.wallet, log.length)));
        }
        let page_records = tables.payment_records.chunks(PaymentPage::LENGTH as usize);
        for (page, records) in tables.payment_pages.iter().zip(page_records) {
            let (wallet, is_used) = (page.wallet, page.status == PaymentPage::USED);
            let length = lengths.get(&wallet).copied().filter(|_| is_used).unwrap_or(0);
            for (_, record) in
                (page.get_first_index()..length).zip(records).filter(|(_, record)| record.is_final())
            {
                history.set_presence(UniqueKey::FinalPayment { wallet, payment_id: record.payment_id }, true);
            }
        }
        for sequence in tables.temporary_sequences.iter().filter(|sequence| !is_vacant(*sequence)) {
            history.set_presence(
                UniqueKey::TemporarySequence { wallet: sequence.wallet, name: sequence.name },
                true,
            );
        }
        history
    }

    /// Starts the undo data of a block, and keeps that of its `unfinalized_count` latest ancestors.
    pub fn start_block(&mut self, unfinalized_count: usize) {
        self.undo_log.drain(..self.undo_log.len().saturating_sub(unfinalized_count));
        self.undo_log.push_back(Vec::new());
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_block(&mut self) {
        for fingerprint in self.undo_log.pop_back().expect("the block was started") {
            match self.find_entry(&fingerprint) {
                Entry::Occupied(entry) => drop(entry.remove()),
                Entry::Vacant(entry) => drop(entry.insert(fingerprint)),
            }
        }
    }

    fn find_entry(&mut self, fingerprint: &Fingerprint) -> Entry<'_, Fingerprint> {
        let shard = &mut self.shards[fingerprint[2] as usize % SHARD_COUNT];
        shard.entry(get_table_hash(fingerprint), |other| other == fingerprint, get_table_hash)
    }

    /// Inserts or removes `key`, and returns whether it was present.
    pub(super) fn set_presence(&mut self, key: UniqueKey, is_present: bool) -> bool {
        let [first, second] = self.hashers.each_ref().map(|hasher| hasher.hash_one(key));
        let fingerprint = [(first >> 32) as u32, first as u32, second as u32];
        match self.find_entry(&fingerprint) {
            Entry::Occupied(entry) if !is_present => drop(entry.remove()),
            Entry::Vacant(entry) if is_present => drop(entry.insert(fingerprint)),
            _ => return is_present,
        }
        if let Some(changes) = self.undo_log.back_mut() {
            changes.push(fingerprint);
        }
        !is_present
    }
}
