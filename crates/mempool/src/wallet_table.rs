//! What a leader needs to know about each confirmed wallet, in one cache line access and without a lock.

use std::hash::BuildHasher;

use bytemuck::Zeroable;
use foldhash::quality::RandomState;
use mesa_memory::MappedVec;
use mesa_types::state::Wallet;
use mesa_types::{PublicKey, WalletId};

#[derive(Clone, Copy, Zeroable)]
struct Row {
    nonce: u64,
    /// Secretly seeded hashes of the key and the trade key. A collision only wastes one block entry.
    key_fingerprints: [u32; 2],
}

/// Each wallet's nonce and keys in the confirmed state.
#[derive(Default)]
pub struct WalletTable {
    rows: MappedVec<Row>,
    hasher: RandomState,
}

impl WalletTable {
    fn compute_fingerprint(&self, key: &PublicKey) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    /// Stores the record of `wallet`.
    pub fn set_wallet(&mut self, wallet: WalletId, record: &Wallet) {
        let trade_key = if record.trade_key == PublicKey::ZERO { &record.key } else { &record.trade_key };
        let key_fingerprints = [&record.key, trade_key].map(|key| self.compute_fingerprint(key));
        self.rows.grow_zeroed(self.rows.len().max(wallet.to_index() + 1));
        self.rows[wallet.to_index()] = Row { nonce: record.nonce, key_fingerprints };
    }

    /// Reads the row of `wallet` into the cache. Consecutive calls overlap their misses, which packing itself cannot.
    pub(crate) fn preload_wallet(&self, wallet: WalletId) {
        std::hint::black_box(self.get_nonce(wallet));
    }

    pub(crate) fn get_nonce(&self, wallet: WalletId) -> Option<u64> {
        self.rows.get(wallet.to_index()).map(|row| row.nonce)
    }

    pub(crate) fn has_key(&self, wallet: WalletId, key: &PublicKey) -> bool {
        self.rows
            .get(wallet.to_index())
            .is_some_and(|row| row.key_fingerprints.contains(&self.compute_fingerprint(key)))
    }
}
