//! Measures the time and the peak memory of the invariant scan, on a generated state that is never held in memory.
//!
//! `cargo run --release -p mesa-auditor --example benchmark_scan [WALLET_COUNT] [ASSET_COUNT]`
//! Each wallet has an account in asset 0. Its second account is in one of the other assets, and those are opened in a
//! scattered order of wallets.

use std::time::Instant;

use bytemuck::{Pod, Zeroable};
use mesa_auditor::records::{ACTIVE, Account, Asset, Global, NONE, Wallet};
use mesa_auditor::{InvariantScan, Table};

const PIECE_LENGTH: u32 = 4096;

fn visit_table<T: Pod>(
    scan: &mut InvariantScan,
    table: Table,
    length: u32,
    create_record: impl Fn(u32) -> T,
) {
    for start in (0..length).step_by(PIECE_LENGTH as usize) {
        let records = Vec::from_iter((start..length.min(start + PIECE_LENGTH)).map(&create_record));
        scan.visit_records(table, bytemuck::cast_slice(&records)).unwrap();
    }
}

fn main() {
    let get_argument =
        |index, default: u32| std::env::args().nth(index).map_or(default, |text| text.parse().unwrap());
    let (wallet_count, asset_count) = (get_argument(1, 200_000_000), get_argument(2, 2));
    assert!(wallet_count.is_multiple_of(1000) && asset_count > 1, "expected whole thousands and two assets");
    // A matrix transposition, which the same call with the other dimension inverts.
    let transpose_index = |index: u32, width: u32| index % width * (wallet_count / width) + index / width;
    let (start, mut scan) = (Instant::now(), InvariantScan::new(Global::zeroed(), 0));
    visit_table(&mut scan, Table::Wallets, wallet_count, |wallet| Wallet {
        last_account: wallet_count + transpose_index(wallet, wallet_count / 1000),
        ..Wallet::zeroed()
    });
    visit_table(&mut scan, Table::Accounts, 2 * wallet_count, |id| {
        let (wallet, asset) = match id.checked_sub(wallet_count) {
            None => (id, 0),
            Some(index) => (transpose_index(index, 1000), 1 + index % (asset_count - 1)),
        };
        let previous_account = if asset == 0 { NONE } else { wallet };
        Account { wallet, asset, previous_account, status: ACTIVE, ..Account::zeroed() }
    });
    visit_table(&mut scan, Table::Assets, asset_count, |_| Asset::zeroed());
    scan.check_totals().unwrap();
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_memory = status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default();
    println!("{wallet_count} wallets, {asset_count} assets: {:.1?}, {peak_memory}", start.elapsed());
}
