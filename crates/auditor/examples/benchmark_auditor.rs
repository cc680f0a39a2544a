//! Measures snapshot loading and both stages of the auditor.
//!
//! `cargo run --release -p mesa-auditor --example benchmark_auditor [WALLET_COUNT]`; each wallet has 7 accounts.
//! `RAYON_NUM_THREADS` sets the size of the pool.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use mesa_auditor::{Auditor, Head, verify_snapshot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use support::instructions::*;
use support::{Draft, ZERO, build_block, build_snapshot, decode_receipts, derive_key, encode};

const ASSET_COUNT: u32 = 7;
const MAKER_COUNT: u32 = 40;
const BLOCK_COUNT: usize = 41;

fn draft_transaction(wallet: u32, nonce: u64, writes: Vec<(u8, u32)>, instruction: Vec<u8>) -> Draft {
    let (signers, fee_account) = (vec![(wallet, wallet)], wallet * ASSET_COUNT);
    Draft {
        signers,
        nonce,
        expiry_slot: u64::MAX,
        fee: 1,
        fee_account,
        writes,
        reads: Vec::new(),
        instruction,
    }
}

fn measure_ms<T>(action: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (action(), start.elapsed().as_secs_f64() * 1e3)
}

fn print_samples(label: &str, entry_count: usize, mut samples_ms: Vec<f64>) {
    samples_ms.sort_by(f64::total_cmp);
    let (median, worst) = (samples_ms[samples_ms.len() / 2], samples_ms[samples_ms.len() - 1]);
    let rate = entry_count as f64 / median / 1e3;
    println!(
        "{label:<28} {entry_count:>6} tx: median {median:>8.3} ms, worst {worst:>8.3} ms, {rate:.2}M tx/s"
    );
}

struct Workload {
    auditor: Auditor,
    nonces: Vec<u64>,
    rng: StdRng,
}

impl Workload {
    fn draft_next(&mut self, wallet: u32, writes: Vec<(u8, u32)>, instruction: Vec<u8>) -> Draft {
        self.nonces[wallet as usize] += 1;
        draft_transaction(wallet, self.nonces[wallet as usize] - 1, writes, instruction)
    }

    /// Draws a uniformly random transfer, or with `market_share` a replacement of ten quotes.
    fn draw_transaction(&mut self, market_share: f64) -> Draft {
        if self.rng.random_bool(market_share) {
            let quotes = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]
                .map(|id| (id, id as u8 % 2, 5 * (self.rng.random_range(1..100) + id % 2 * 100), 1));
            let maker = self.rng.random_range(0..MAKER_COUNT);
            return self.draft_next(maker, vec![(3, 0)], encode_replace_quotes(&quotes));
        }
        let [payer, payee] = [(); 2].map(|()| self.rng.random_range(0..self.nonces.len() as u32));
        let asset = self.rng.random_range(1..ASSET_COUNT);
        let (from, to) = (payer * ASSET_COUNT + asset, payee * ASSET_COUNT + asset);
        self.draft_next(payer, vec![(1, from), (1, to)], encode_transfer(from, to, 1))
    }

    /// Executes `drafts` with supplied verdicts and returns the time that `execute` took.
    fn execute_drafts(&mut self, drafts: &[Draft]) -> f64 {
        let signer = encode![derive_key(0), ZERO, ZERO];
        let entries: Vec<_> =
            drafts.iter().map(|draft| [&draft.encode_body(), &signer[..]].concat()).collect();
        let head = self.auditor.get_head();
        let (header, payload) = build_block(&head, head.slot + 1, &entries);
        let verdicts = vec![true; entries.len()];
        let block =
            self.auditor.get_checker().check_block_with_verdicts(&header, &payload, &verdicts).unwrap();
        let (result, elapsed_ms) = measure_ms(|| self.auditor.execute_block(&block).unwrap());
        assert!(decode_receipts(&result).iter().all(|receipt| receipt.code == 0));
        self.auditor.finalize_block(&result.block_id).unwrap();
        elapsed_ms
    }
}

/// Builds a block of transactions with distinct keys, of which every `invalid_interval`th is invalid.
fn build_signed_block(head: &Head, entry_count: usize, invalid_interval: usize) -> (Vec<u8>, Vec<u8>) {
    let sign_transfer = |index: usize| {
        let draft = draft_transaction(index as u32, 0, vec![(1, 1), (1, 2)], encode_transfer(1, 2, 1));
        draft.sign_transaction(if (index + 1).is_multiple_of(invalid_interval) {
            &ZERO
        } else {
            &head.chain_id
        })
    };
    build_block(head, head.slot + 1, &(0..entry_count).into_par_iter().map(sign_transfer).collect::<Vec<_>>())
}

fn measure_checker(auditor: &Auditor, label: &str, entry_count: usize, invalid_interval: usize) {
    let (header, payload) = build_signed_block(&auditor.get_head(), entry_count, invalid_interval);
    let measure_block = |_| measure_ms(|| auditor.get_checker().check_block(&header, &payload).unwrap()).1;
    print_samples(label, entry_count, (0..BLOCK_COUNT).map(measure_block).collect());
}

fn measure_execution(workload: &mut Workload, label: &str, market_share: f64) {
    for entry_count in [0, 100, 1000, 8000] {
        let measure_block = |_| {
            let drafts: Vec<_> = (0..entry_count).map(|_| workload.draw_transaction(market_share)).collect();
            workload.execute_drafts(&drafts)
        };
        print_samples(label, entry_count, (0..BLOCK_COUNT).map(measure_block).collect());
    }
}

fn main() {
    let wallet_count = std::env::args().nth(1).map_or(3_000_000, |text| text.parse().expect("WALLET_COUNT"));
    let snapshot = build_snapshot(&vec![derive_key(0); wallet_count], ASSET_COUNT, u64::MAX);
    println!("{} MB snapshot, {} threads", snapshot.len() / 1_000_000, rayon::current_num_threads());
    println!("verify_snapshot: {:.0} ms", measure_ms(|| verify_snapshot(&snapshot[..]).unwrap()).1);
    let (auditor, load_ms) = measure_ms(|| Auditor::load_snapshot(&snapshot[..]).unwrap());
    drop(snapshot);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    println!(
        "load_snapshot: {load_ms:.0} ms, {}",
        status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or("")
    );

    for entry_count in [100, 1000, 8000] {
        measure_checker(&auditor, "check_block", entry_count, usize::MAX);
    }
    measure_checker(&auditor, "check_block, 0.1% invalid", 8000, 1000);
    measure_checker(&auditor, "check_block, all invalid", 8000, 1);

    let mut workload = Workload { auditor, nonces: vec![0; wallet_count], rng: StdRng::seed_from_u64(1) };
    for (maker, asset) in (0..MAKER_COUNT).flat_map(|maker| [(maker, 1), (maker, 2)]) {
        let account = maker * ASSET_COUNT + asset;
        let draft = workload.draft_next(maker, vec![(3, 0), (1, account)], encode_deposit(account, 100_000));
        workload.execute_drafts(&[draft]);
    }
    measure_execution(&mut workload, "execute, transfers", 0.0);
    measure_execution(&mut workload, "execute, 8% replace_quotes", 0.08);

    let checker = workload.auditor.get_checker();
    let (header, payload) = build_signed_block(&workload.auditor.get_head(), 8000, usize::MAX);
    std::thread::scope(|scope| {
        let executor = scope.spawn(|| measure_execution(&mut workload, "execute beside check_block", 0.0));
        while !executor.is_finished() {
            checker.check_block(&header, &payload).unwrap();
        }
    });
}
