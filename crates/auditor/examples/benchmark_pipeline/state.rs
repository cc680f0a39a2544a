//! A generated state in a table like a validator's: 40 bytes per wallet and 16 per account.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use mesa_auditor::records::{ACTIVE, Account, NONE, Wallet};
use mesa_auditor::segments::{SUBTREE_LEVEL_COUNT, compute_state_hash, compute_subtree_root};
use mesa_auditor::{Auditor, BlockResult, GroupSource, GroupedTable, HashedTables, Table};
use rayon::prelude::*;

use crate::support::{INITIAL_BALANCE, ZERO, encode};

/// Wallet `w` owns account `3 * w + a` in asset `a`.
pub const ASSET_COUNT: u32 = 3;
const PIECE_LENGTH: usize = 1 << 14;

/// The fields that no workload changes are computed, but their memory is read.
pub struct Base {
    /// The last word is the nonce.
    wallets: Vec<[AtomicU64; 5]>,
    /// The first word is the balance.
    accounts: Vec<[AtomicU64; 2]>,
    height: AtomicU64,
}

impl Base {
    fn get_wallet(&self, id: usize) -> Wallet {
        let [key @ .., nonce] = self.wallets[id].each_ref().map(|word| word.load(Ordering::Relaxed));
        let last_account = ASSET_COUNT * (id as u32 + 1) - 1;
        Wallet { key: bytemuck::cast(key), trade_key: ZERO, nonce, last_account, policy: 0 }
    }

    fn get_account(&self, id: usize) -> Account {
        let [balance, held] = self.accounts[id].each_ref().map(|word| word.load(Ordering::Relaxed));
        let (wallet, asset) = (id as u32 / ASSET_COUNT, id as u32 % ASSET_COUNT);
        let previous_account = if asset == 0 { NONE } else { id as u32 - 1 };
        Account { wallet, asset, balance, held, previous_account, status: ACTIVE }
    }

    fn copy_records(&self, table: GroupedTable, start: usize, bytes: &mut [u8]) {
        match table {
            GroupedTable::Wallets => {
                (bytemuck::cast_slice_mut(bytes).iter_mut().zip(start..self.wallets.len()))
                    .for_each(|(record, id)| *record = self.get_wallet(id))
            }
            GroupedTable::Accounts => {
                (bytemuck::cast_slice_mut(bytes).iter_mut().zip(start..self.accounts.len()))
                    .for_each(|(record, id)| *record = self.get_account(id))
            }
        }
    }

    /// Maps the first index and the bytes of each piece of `table`, on the rayon pool.
    fn map_pieces<R: Send>(
        &self,
        table: GroupedTable,
        map_piece: impl Fn(usize, &[u8]) -> R + Sync,
    ) -> Vec<R> {
        let length = [self.wallets.len(), self.accounts.len()][table as usize];
        let record_size = table.get_group_bytes() / table.get_group_length();
        let read_piece = |buffer: &mut Vec<u64>, start: usize| {
            let bytes =
                &mut bytemuck::cast_slice_mut(buffer)[..record_size * PIECE_LENGTH.min(length - start)];
            self.copy_records(table, start, bytes);
            map_piece(start, bytes)
        };
        let starts = (0..length).into_par_iter().step_by(PIECE_LENGTH);
        starts.map_init(|| vec![0; PIECE_LENGTH * record_size / 8], read_piece).collect()
    }

    fn list_subtree_roots(&self, table: GroupedTable) -> Vec<u8> {
        let (record_size, level_count) =
            (table.get_group_bytes() / table.get_group_length(), PIECE_LENGTH.ilog(4) as usize);
        let nodes = self.map_pieces(table, |_, bytes| compute_subtree_root(record_size, bytes, level_count));
        let level_count = SUBTREE_LEVEL_COUNT - level_count;
        let subtrees = nodes.chunks(1 << (2 * level_count));
        subtrees.flat_map(|nodes| compute_subtree_root(32, nodes.as_flattened(), level_count)).collect()
    }

    pub fn apply_block(&self, result: &BlockResult) {
        for changes in result.iter_changes() {
            for (index, _, bytes) in changes.iter_records() {
                let (word, offset) = match changes.table {
                    Table::Wallets => (&self.wallets[index as usize][4], 64),
                    Table::Accounts => (&self.accounts[index as usize][0], 8),
                    _ => break,
                };
                word.store(bytemuck::pod_read_unaligned(&bytes[offset..offset + 8]), Ordering::Relaxed);
            }
        }
        self.height.store(result.head.height, Ordering::Release);
    }
}

#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch_words<const N: usize>(records: &[[AtomicU64; N]], group: u32, group_length: usize) {
    #[cfg(target_arch = "x86_64")]
    if let Some(words) = records.chunks(group_length).nth(group as usize).map(<[_]>::as_flattened) {
        words.iter().step_by(8).chain(words.last()).for_each(safe_arch::prefetch_t0);
    }
}

impl GroupSource for Base {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        for (group, bytes) in groups.iter().zip(bytes.chunks_mut(table.get_group_bytes())) {
            self.copy_records(table, *group as usize * table.get_group_length(), bytes);
        }
    }

    fn prefetch_groups(&self, table: GroupedTable, groups: &[u32]) {
        groups.iter().for_each(|group| match table {
            GroupedTable::Wallets => prefetch_words(&self.wallets, *group, table.get_group_length()),
            GroupedTable::Accounts => prefetch_words(&self.accounts, *group, table.get_group_length()),
        });
    }

    fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }
}

/// Returns 0 on other systems than Linux.
fn get_resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    4096 * text.split(' ').nth(1).map_or(0, |page_count| page_count.parse().unwrap())
}

/// Every wallet has `key`. Wallet 0 is the operator and every issuer, and market 0 trades asset 1 for asset 2. With a
/// `min_fee` of 0, the busy wallets pay no fees, and so never run out of funds.
pub fn load_state(wallet_count: u32, key: [u8; 32]) -> (Auditor, Arc<Base>) {
    let [first, second, third, fourth]: [u64; 4] = bytemuck::cast(key);
    let create_wallet = |_| [first, second, third, fourth, 0].map(AtomicU64::new);
    let create_account = |_| [INITIAL_BALANCE, 0].map(AtomicU64::new);
    let base = Arc::new(Base {
        wallets: (0..wallet_count).into_par_iter().map(create_wallet).collect(),
        accounts: (0..ASSET_COUNT * wallet_count).into_par_iter().map(create_account).collect(),
        height: AtomicU64::new(0),
    });
    let (tables, lengths) =
        ([GroupedTable::Wallets, GroupedTable::Accounts], [wallet_count, ASSET_COUNT * wallet_count]);
    let supply = u64::from(wallet_count) * INITIAL_BALANCE;
    let assets = encode![0u32, 0u32, supply, u128::from(b'A')].repeat(ASSET_COUNT as usize);
    let (global, market) = (encode![0u32, 0u32, 0u64, u64::MAX], encode![1u32, 2u32, 5u64, 10u64, 0u64]);
    let roots = tables.map(|table| base.list_subtree_roots(table));
    let asset_root = compute_subtree_root(32, &assets, SUBTREE_LEVEL_COUNT);
    let state_hash = compute_state_hash(&global, |number| match number {
        0 | 1 => (lengths[number as usize], &roots[number as usize]),
        2 => (ASSET_COUNT, &asset_root),
        4 => (1, &market),
        _ => (0, &[]),
    });
    let header =
        encode![*b"MESASNAP", 1u32, [7u8; 32], 3u64, 1u64, [7u8; 32], ZERO, state_hash.unwrap(), ZERO];
    let snapshot =
        [header, global, encode![ASSET_COUNT], assets, encode![0u32, 1u32], market, vec![0; 8]].concat();

    let (start, start_bytes) = (Instant::now(), get_resident_bytes());
    let (hashed, ()) = HashedTables::load(lengths.map(|length| length as usize), |sinks| {
        tables.into_iter().zip(sinks).for_each(|(table, sink)| drop(base.map_pieces(table, sink)))
    })
    .unwrap();
    let auditor = Auditor::load_with_source(&snapshot[..], hashed, base.clone()).unwrap();
    eprintln!(
        "loaded {wallet_count} wallets in {:.2?} on {} threads, into {} MiB",
        start.elapsed(),
        rayon::current_num_threads(),
        get_resident_bytes().saturating_sub(start_bytes) >> 20
    );
    (auditor, base)
}
