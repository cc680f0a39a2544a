//! Measures snapshot loading and both stages of the auditor on the reference mix: Zipf payers and payees, 92%
//! transfers and 8% replacements of ten quotes on 12 markets.
//!
//! `cargo run --release -p mesa-auditor --example benchmark_auditor [arrival|batches|check|execute|grow] [ENTRY_COUNT]...`
//! `arrival` verifies each block in advance, 1,000 entries at a time. `grow` opens wallets until there are 45M accounts.
//! `batches` counts payments, which 40 wallets send in batches of 200 to uniformly distributed payees.
//! `RAYON_NUM_THREADS` sets the size of the pool. CPU time is that of the whole process.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use mesa_auditor::{Auditor, GenesisValidators, LATEST_RULES_VERSION, Table, VerdictCache, verify_snapshot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use support::instructions::*;
use support::{Draft, ZERO, build_snapshot, build_versioned_block, decode_receipts, derive_key, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLET_COUNT: u32 = 3_000_000;
const MARKET_COUNT: u32 = 12;
const ASSET_COUNT: u32 = 7;
const MAKER_COUNT: u32 = 40;
const BLOCK_COUNT: usize = 101;

fn draft_transaction(wallet: u32, nonce: u64, writes: Vec<(u8, u32)>, instruction: Vec<u8>) -> Draft {
    let (signers, fee_account) = (vec![(wallet, wallet)], wallet * ASSET_COUNT);
    Draft {
        signers,
        is_sponsored: false,
        nonce,
        expiry_slot: u64::MAX,
        fee: 1,
        fee_account,
        writes,
        reads: Vec::new(),
        instruction,
        envelope: None,
    }
}

/// Milliseconds: elapsed, CPU time of the process, and CPU time of the calling thread.
type Sample = [f64; 3];

fn measure_action<T>(action: impl FnOnce() -> T) -> (T, Sample) {
    let get_cpu_ms = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
    };
    let clocks = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime];
    let (start, start_cpu_ms) = (Instant::now(), clocks.map(get_cpu_ms));
    let output = action();
    let elapsed_ms = start.elapsed().as_secs_f64() * 1e3;
    // The kernel accounts for another thread's CPU time when that thread stops running.
    std::thread::sleep(std::time::Duration::from_micros(200));
    let cpu_ms = clocks.map(get_cpu_ms);
    (output, [elapsed_ms, cpu_ms[0] - start_cpu_ms[0], cpu_ms[1] - start_cpu_ms[1]])
}

fn print_samples(label: &str, entry_count: usize, samples: &[Sample]) {
    let [elapsed_ms, cpu_ms, thread_cpu_ms] = [0, 1, 2].map(|column| {
        let mut values: Vec<f64> = samples.iter().map(|sample| sample[column]).collect();
        values.sort_by(f64::total_cmp);
        values
    });
    let (median, worst) = (elapsed_ms[samples.len() / 2], elapsed_ms[samples.len() - 1]);
    let rate = entry_count as f64 / median / 1e3;
    let [cpu_us, thread_cpu_us] =
        [cpu_ms, thread_cpu_ms].map(|values| values[samples.len() / 2] * 1e3 / entry_count as f64);
    println!(
        "{label:<26} {entry_count:>6} tx: median {median:>7.3} ms, worst {worst:>7.3} ms, {rate:.2}M tx/s, CPU {cpu_us:.3} us/tx, of which the caller {thread_cpu_us:.3}"
    );
}

fn set_market(mut instruction: Vec<u8>, market: u32) -> Vec<u8> {
    instruction[1..5].copy_from_slice(&market.to_le_bytes());
    instruction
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

    /// Scatters the ranks over the table, so that busy wallets share no Merkle path.
    fn draw_wallet(&mut self, offset: u64) -> u32 {
        let rank = self.rng.sample(Zipf::new(f64::from(WALLET_COUNT), 1.0).unwrap()) as u64;
        ((rank * 2_654_435_761 + offset) % u64::from(WALLET_COUNT)) as u32
    }

    fn draw_transaction(&mut self) -> Draft {
        if self.rng.random_bool(0.08) {
            let quotes = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]
                .map(|id| (id, id as u8 % 2, 5 * (self.rng.random_range(1..100) + id % 2 * 100), 1));
            let [maker, market] = [MAKER_COUNT, MARKET_COUNT].map(|count| self.rng.random_range(0..count));
            return self.draft_next(
                maker,
                vec![(3, market)],
                set_market(encode_replace_quotes(&quotes), market),
            );
        }
        let [payer, payee] = [0, 1_000_003].map(|offset| self.draw_wallet(offset));
        let asset = self.rng.random_range(1..ASSET_COUNT);
        let (from, to) = (payer * ASSET_COUNT + asset, payee * ASSET_COUNT + asset);
        self.draft_next(payer, vec![(1, from), (1, to)], encode_transfer(from, to, 1))
    }

    fn draw_block(&mut self, entry_count: usize) -> Vec<Draft> {
        (0..entry_count).map(|_| self.draw_transaction()).collect()
    }

    /// Executes `drafts` with supplied verdicts. Returns the samples of decoding and of execution.
    fn execute_drafts(&mut self, drafts: &[Draft]) -> (Sample, Sample) {
        let signer = encode![derive_key(0), ZERO, ZERO];
        let entries: Vec<_> =
            drafts.iter().map(|draft| [&draft.encode_body(), &signer[..]].concat()).collect();
        let head = self.auditor.get_head();
        let (header, payload) = build_versioned_block(LATEST_RULES_VERSION, &head, head.slot + 1, &entries);
        let (checker, verdicts) = (self.auditor.get_checker(), vec![true; entries.len()]);
        let (block, decoding) =
            measure_action(|| checker.check_block_with_verdicts(&header, &payload, &verdicts).unwrap());
        let (result, execution) = measure_action(|| self.auditor.execute_block(&block).unwrap());
        assert!(decode_receipts(&result).iter().all(|receipt| (receipt.code, receipt.index) == (0, 0)));
        self.auditor.finalize_block(&result.block_id).unwrap();
        (decoding, execution)
    }

    fn open_markets(&mut self) {
        let mut drafts: Vec<Draft> = (1..MARKET_COUNT)
            .map(|_| self.draft_next(0, vec![(5, 0)], encode_create_market(1, 2, 5, 10)))
            .collect();
        for (maker, asset) in (0..MAKER_COUNT).flat_map(|maker| [(maker, 1), (maker, 2)]) {
            let account = maker * ASSET_COUNT + asset;
            for market in 0..MARKET_COUNT {
                let deposit = set_market(encode_deposit(account, 50_000), market);
                drafts.push(self.draft_next(maker, vec![(3, market), (1, account)], deposit));
            }
        }
        self.execute_drafts(&drafts);
    }

    fn measure_execution(&mut self, entry_count: usize) {
        let measure_block = |_| {
            let drafts = self.draw_block(entry_count);
            self.execute_drafts(&drafts)
        };
        let (decoding, execution): (Vec<_>, Vec<_>) = (0..BLOCK_COUNT).map(measure_block).unzip();
        print_samples("check_block_with_verdicts", entry_count, &decoding);
        print_samples("execute_block", entry_count, &execution);
    }

    fn measure_batches(&mut self, payment_count: usize) {
        const BATCH_LENGTH: usize = 200;
        let batch_count = payment_count.div_ceil(BATCH_LENGTH);
        let measure_block = |_| {
            let drafts = Vec::from_iter((0..batch_count).map(|_| {
                let payer = self.rng.random_range(0..40);
                let from = payer * ASSET_COUNT + 1;
                let payments = [(); BATCH_LENGTH]
                    .map(|()| (self.rng.random_range(0..WALLET_COUNT) * ASSET_COUNT + 1, 1));
                Draft {
                    fee: 30,
                    ..self.draft_next(payer, vec![(1, from)], encode_transfer_batch(from, &payments))
                }
            }));
            self.execute_drafts(&drafts).1
        };
        let samples = Vec::from_iter((0..BLOCK_COUNT).map(measure_block));
        print_samples("execute_block, by payment", batch_count * BATCH_LENGTH, &samples);
    }

    fn measure_growth(&mut self) {
        const ENTRY_COUNT: usize = 8000;
        let instruction = encode_open_wallet(derive_key(1));
        let mut samples = Vec::new();
        while self.auditor.get_table_length(Table::Accounts) < 45_000_000 {
            let draft_opening = |sender| self.draft_next(sender, vec![(5, 0)], instruction.clone());
            let drafts: Vec<Draft> = (0..ENTRY_COUNT as u32).map(draft_opening).collect();
            samples.push(self.execute_drafts(&drafts).1);
        }
        print_samples("execute_block, growing", ENTRY_COUNT, &samples);
        let mut costs: Vec<(f64, usize)> = samples.iter().map(|sample| sample[1]).zip(0..).collect();
        costs.sort_by(|left, right| right.0.total_cmp(&left.0));
        println!("of {} blocks, the costliest (CPU ms, number) were {:.1?}", costs.len(), &costs[..5]);
    }

    fn measure_arrival(&mut self, entry_count: usize) {
        let (head, checker, cache) =
            (self.auditor.get_head(), self.auditor.get_checker(), VerdictCache::default());
        let build_block =
            |entries: &[Vec<u8>]| build_versioned_block(LATEST_RULES_VERSION, &head, head.slot + 1, entries);
        let measure_block = |_| {
            let entries: Vec<_> = self
                .draw_block(entry_count)
                .par_iter()
                .map(|draft| draft.sign_transaction(&head.chain_id))
                .collect();
            let batches = Vec::from_iter(entries.chunks(100).map(|entries| build_block(entries).1));
            let batches = Vec::from_iter(batches.iter().map(Vec::as_slice));
            let ((header, payload), verdicts) = (build_block(&entries), vec![true; entry_count]);
            let verify_batches = |batches| assert!(checker.verify_batches(batches, None, &cache).is_empty());
            [
                measure_action(|| batches.chunks(10).for_each(verify_batches)).1,
                measure_action(|| {
                    checker.check_block_with_cache(&header, &payload, 1, None, &cache).unwrap()
                })
                .1,
                measure_action(|| checker.check_block_with_verdicts(&header, &payload, &verdicts).unwrap()).1,
            ]
        };
        let samples = Vec::from_iter((0..BLOCK_COUNT / 3).map(measure_block));
        for (column, label) in
            ["verify_batches", "check_block_with_cache", "check_block_with_verdicts"].iter().enumerate()
        {
            print_samples(label, entry_count, &Vec::from_iter(samples.iter().map(|row| row[column])));
        }
    }

    /// Measures a block in which every `invalid_interval`th signature is invalid.
    fn measure_checker(&mut self, label: &str, entry_count: usize, invalid_interval: usize) {
        let (head, checker) = (self.auditor.get_head(), self.auditor.get_checker());
        let sign_draft = |(index, draft): (usize, &Draft)| {
            draft.sign_transaction(if (index + 1).is_multiple_of(invalid_interval) {
                &ZERO
            } else {
                &head.chain_id
            })
        };
        let measure_block = |_| {
            let entries: Vec<_> =
                self.draw_block(entry_count).par_iter().enumerate().map(sign_draft).collect();
            let (header, payload) =
                build_versioned_block(LATEST_RULES_VERSION, &head, head.slot + 1, &entries);
            let (block, sample) = measure_action(|| checker.check_block(&header, &payload).unwrap());
            assert_eq!(block.has_only_valid_signatures(), invalid_interval > entry_count);
            sample
        };
        print_samples(label, entry_count, &(0..BLOCK_COUNT / 5).map(measure_block).collect::<Vec<_>>());
    }
}

fn main() {
    let stage = std::env::args().nth(1).unwrap_or_default();
    let is_execution = stage != "check" && stage != "arrival";
    let mut entry_counts: Vec<usize> =
        std::env::args().skip(2).map(|text| text.parse().expect("ENTRY_COUNT is not a number")).collect();
    if entry_counts.is_empty() {
        entry_counts = vec![800, 8000];
    }
    // The first stage reads no state.
    let wallet_count = if is_execution { WALLET_COUNT as usize } else { 1 };
    let snapshot = build_snapshot(&vec![derive_key(0); wallet_count], ASSET_COUNT, u64::MAX);
    let (_, [verify_ms, ..]) = measure_action(|| verify_snapshot(&snapshot[..]).unwrap());
    let (mut auditor, [load_ms, ..]) = measure_action(|| Auditor::load_snapshot(&snapshot[..]).unwrap());
    println!(
        "{} MB snapshot, {} threads, verify_snapshot {verify_ms:.0} ms, load_snapshot {load_ms:.0} ms",
        snapshot.len() / 1_000_000,
        rayon::current_num_threads()
    );
    drop(snapshot);
    let genesis = br#"{"scheme": "ed25519", "epoch_length_windows": 1, "validators": []}"#;
    auditor.set_genesis(&GenesisValidators::parse_json(genesis).unwrap());
    let mut workload =
        Workload { auditor, nonces: vec![0; WALLET_COUNT as usize], rng: StdRng::seed_from_u64(1) };
    if stage == "grow" {
        workload.measure_growth();
    } else if stage == "batches" {
        entry_counts.iter().for_each(|payment_count| workload.measure_batches(*payment_count));
    } else if is_execution {
        workload.open_markets();
        entry_counts.iter().for_each(|entry_count| workload.measure_execution(*entry_count));
    } else if stage == "arrival" {
        entry_counts.iter().for_each(|count| workload.measure_arrival(*count));
    } else {
        entry_counts.iter().for_each(|count| workload.measure_checker("check_block", *count, usize::MAX));
        workload.measure_checker("check_block, 0.1% invalid", 8000, 1000);
        workload.measure_checker("check_block, all invalid", 8000, 1);
    }
}
