//! Measures the auditor as a validator runs it: each block starts while its parent is still hashed and checked, and
//! reaches the base table 50 blocks later. The latency is that of a block which starts after its parent is complete.
//!
//! `cargo run --release -p mesa-auditor --example benchmark_pipeline WORKLOAD [OPERATIONS_PER_BLOCK] [WALLET_COUNT]`
//!
//! | `WORKLOAD` | Operations |
//! | --- | --- |
//! | `transfers` | Transfers between uniformly distributed wallets |
//! | `markets` | 60% requotes of 2 to 6 orders by 40 makers in 1,000 markets, 3% takers' orders, and transfers |
//! | `national` | 25% of those market operations, and transfers whose payers and payees are 80% uniform and 20% Zipf-distributed |
//! | `ids` | Transfers of one wallet, each with a payment id. Its log is full, with 2^23 records |
//! | `id-batches` | The same payments in batches of 200 |
//! | `load` | None. It loads the state of `ids`, and builds its indexes |

mod state;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use mesa_auditor::{Auditor, BlockResult, CheckedBlock, Head, LATEST_RULES_VERSION};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use support::instructions::*;
use support::{ZERO, build_versioned_block, derive_key, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const UNFINALIZED_BLOCK_COUNT: usize = 50;
const MARKET_COUNT: u32 = 1000;
const MAKER_COUNT: u32 = 40;
const BLOCKS_PER_ROUND: usize = 20;
const ROUND_COUNT: usize = 21;
const BATCH_LENGTH: usize = 200;
const LOG_PAGE_COUNT: u32 = 1 << 19;

struct Workload {
    auditor: Auditor,
    base: Arc<state::Base>,
    /// Oldest first.
    unfinalized_blocks: VecDeque<BlockResult>,
    /// The key of every wallet, and a signature that is never verified.
    signer: Vec<u8>,
    nonces: Vec<u64>,
    rng: StdRng,
    /// The source of order ids and payment ids.
    last_id: u64,
    /// The encoded position of the payment ids.
    position: Vec<u8>,
}

fn get_cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn set_market(mut instruction: Vec<u8>, market: u32) -> Vec<u8> {
    instruction[1..5].copy_from_slice(&market.to_le_bytes());
    instruction
}

impl Workload {
    /// Returns a transaction with `id_count` new payment ids.
    fn encode_entry(
        &mut self,
        wallet: u32,
        writes: &[(u8, u32)],
        instruction: Vec<u8>,
        id_count: usize,
    ) -> Vec<u8> {
        let (version, nonce) = (if id_count > 0 { 5u8 } else { 1 }, self.nonces[wallet as usize]);
        self.nonces[wallet as usize] += 1;
        let mut bytes = encode![
            version,
            wallet,
            nonce,
            u64::MAX,
            u64::from(id_count == 0 && wallet >= MAKER_COUNT),
            3 * wallet,
            0u8,
            writes.len() as u8
        ];
        bytes.extend(writes.iter().flat_map(|(kind, id)| encode![*kind, *id]).chain([0]).chain(instruction));
        if id_count > 0 {
            bytes.extend([&[0, 0, 0, 0, 0, 0, 0, 1], &self.position[..], &[id_count as u8]].concat());
            (0..id_count).for_each(|_| bytes.extend(encode![self.take_id(), [0u8; 12]]));
            bytes.push(0);
        }
        [&bytes[..], &self.signer].concat()
    }

    fn take_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn draw_account(&mut self) -> u32 {
        3 * self.rng.random_range(MAKER_COUNT..self.nonces.len() as u32) + 1
    }

    fn draw_transfer(&mut self, from: u32, id_count: usize) -> Vec<u8> {
        let to = self.draw_account();
        self.encode_entry(from / 3, &[(1, from), (1, to)], encode_transfer(from, to, 1), id_count)
    }

    fn draw_skewed_account(&mut self) -> u32 {
        if self.rng.random_bool(0.8) {
            return self.draw_account();
        }
        let count = self.nonces.len() as u64 - u64::from(MAKER_COUNT);
        let rank = self.rng.sample(Zipf::new(count as f64, 1.0).unwrap()) as u64;
        3 * (MAKER_COUNT + (rank * 2_654_435_761 % count) as u32) + 1
    }

    fn draw_market_operation(&mut self) -> Vec<u8> {
        let (choice, account) = (self.rng.random_range(0..63), self.draw_account());
        // A third of the requotes belong to bursts, which are uniform.
        let market = match choice {
            ..20 => self.rng.random_range(0..MARKET_COUNT),
            _ => self.rng.sample(Zipf::new(f64::from(MARKET_COUNT), 1.0).unwrap()) as u32 - 1,
        };
        if choice < 60 {
            let (spread, level_count) = (self.rng.random_range(1..5), self.rng.random_range(1..=3));
            let quotes = Vec::from_iter(
                (spread..spread + level_count).flat_map(|level| [(BUY, 8 - level), (SELL, 8 + level)]),
            );
            let quotes = Vec::from_iter(
                quotes
                    .into_iter()
                    .map(|(side, ticks)| (self.take_id(), side, 5 * ticks, self.rng.random_range(1..4))),
            );
            let maker = self.rng.random_range(0..MAKER_COUNT);
            self.encode_entry(maker, &[(3, market)], set_market(encode_replace_quotes(&quotes), market), 0)
        } else {
            let (side, price) = if self.rng.random() { (BUY, 75) } else { (SELL, 5) };
            let order = set_market(
                encode_full_order((0, side, price, 2), IOC, 0, Some([account, account + 1])),
                market,
            );
            self.encode_entry(account / 3, &[(3, market), (1, account), (1, account + 1)], order, 0)
        }
    }

    fn draw_entries(&mut self, name: &str, operation_count: usize) -> Vec<Vec<u8>> {
        let entry_count = if name == "id-batches" { operation_count / BATCH_LENGTH } else { operation_count };
        let draw_entry = |_| match name {
            "markets" if self.rng.random_bool(0.63) => self.draw_market_operation(),
            "transfers" | "markets" => {
                let from = self.draw_account();
                self.draw_transfer(from, 0)
            }
            "national" if self.rng.random_bool(0.25) => self.draw_market_operation(),
            "national" => {
                let (from, to) = (self.draw_skewed_account(), self.draw_skewed_account());
                self.encode_entry(from / 3, &[(1, from), (1, to)], encode_transfer(from, to, 1), 0)
            }
            "ids" => self.draw_transfer(1, 1),
            "id-batches" => {
                let payments = [(); BATCH_LENGTH].map(|()| (self.draw_account(), 1));
                self.encode_entry(0, &[(1, 1)], encode_transfer_batch(1, &payments), BATCH_LENGTH)
            }
            _ => panic!("WORKLOAD is {name}, expected transfers, markets, national, ids, id-batches or load"),
        };
        (0..entry_count).map(draw_entry).collect()
    }

    /// Returns microseconds: the CPU time of decoding, and of execution the elapsed time, the CPU time of the calling
    /// thread and that of the process.
    fn run_blocks(&mut self, blocks: &[Vec<Vec<u8>>], is_pipelined: bool) -> [f64; 4] {
        let (mut head, checker, mut decoding_us) = (self.auditor.get_head(), self.auditor.get_checker(), 0.0);
        let check_block = |entries: &Vec<Vec<u8>>| {
            let (header, payload) =
                build_versioned_block(LATEST_RULES_VERSION, &head, head.slot + 1, entries);
            let start_us = get_cpu_us(ClockId::ThreadCPUTime);
            let block =
                checker.check_block_with_verdicts(&header, &payload, &vec![true; entries.len()]).unwrap();
            decoding_us += get_cpu_us(ClockId::ThreadCPUTime) - start_us;
            head = Head { slot: head.slot + 1, height: head.height + 1, block_id: block.block_id, ..head };
            block
        };
        let blocks: Vec<CheckedBlock> = blocks.iter().map(check_block).collect();
        let (clocks, (sender, receiver)) =
            ([ClockId::ThreadCPUTime, ClockId::ProcessCPUTime], mpsc::channel());
        let finalized_count =
            (self.unfinalized_blocks.len() + blocks.len()).saturating_sub(UNFINALIZED_BLOCK_COUNT);
        let finalized_blocks = Vec::from_iter(
            self.unfinalized_blocks.drain(..finalized_count.min(self.unfinalized_blocks.len())),
        );
        finalized_blocks.iter().for_each(|result| self.base.apply_block(result));
        let mut finalized_blocks = finalized_blocks.into_iter();
        let (start, start_us) = (Instant::now(), clocks.map(get_cpu_us));
        for (block, sender) in blocks.iter().zip(std::iter::repeat(sender)) {
            self.auditor
                .start_block(block)
                .unwrap()
                .deliver_result(move |result| sender.send(result.unwrap()).unwrap());
            if !is_pipelined {
                self.auditor.get_head();
            }
            finalized_blocks
                .next()
                .into_iter()
                .for_each(|result| self.auditor.finalize_block(&result.block_id).unwrap());
        }
        let results = Vec::from_iter(receiver);
        let (elapsed_us, end_us) = (start.elapsed().as_secs_f64() * 1e6, clocks.map(get_cpu_us));
        assert_eq!(results.len(), blocks.len());
        let is_applied = |receipt: &[u8]| receipt[32] == 0 && receipt[34] < 130;
        assert!(results.iter().flat_map(BlockResult::iter_receipts).all(is_applied), "an entry failed");
        self.unfinalized_blocks.extend(results);
        [decoding_us, elapsed_us, end_us[0] - start_us[0], end_us[1] - start_us[1]]
    }

    fn open_markets(&mut self) {
        let creations =
            (1..MARKET_COUNT).map(|_| self.encode_entry(0, &[(5, 0)], encode_create_market(1, 2, 5, 10), 0));
        let mut blocks = vec![Vec::from_iter(creations)];
        for account in (0..MAKER_COUNT).flat_map(|maker| [3 * maker + 1, 3 * maker + 2]) {
            let encode_entry = |market| {
                self.encode_entry(
                    account / 3,
                    &[(3, market), (1, account)],
                    set_market(encode_deposit(account, 1000), market),
                    0,
                )
            };
            blocks.push((0..MARKET_COUNT).map(encode_entry).collect());
        }
        self.run_blocks(&blocks, true);
    }

    fn fill_log(&mut self) {
        let reservation = support::version_7::encode_reservation(0, LOG_PAGE_COUNT, 255, 0);
        let mut entries = vec![self.encode_entry(0, &[(2, 1), (1, 1)], encode_mint(1, 1, 1 << 40), 0)];
        entries.extend(
            (0..LOG_PAGE_COUNT.div_ceil(255))
                .map(|_| self.encode_entry(0, &[(5, 0)], reservation.clone(), 0)),
        );
        self.run_blocks(&Vec::from_iter(entries.chunks(10).map(<[_]>::to_vec)), true);
        while self.auditor.find_payment_log(0).unwrap().first_index < 1 << 20 {
            self.update_position();
            let entries = self.draw_entries("id-batches", 50_000);
            self.run_blocks(&[entries], true);
        }
    }

    /// Takes a position in the middle of a page, shortly before the log's end.
    fn update_position(&mut self) {
        if let Some(log) = self.auditor.find_payment_log(0) {
            let index = log.length.saturating_sub(8);
            self.position = encode![index, self.auditor.compute_chain_value(0, index).unwrap()];
        }
    }
}

fn main() {
    let name = std::env::args().nth(1).expect("WORKLOAD is missing");
    let get_argument = |index, default| {
        std::env::args().nth(index).map_or(default, |text| text.parse().expect("expected a number"))
    };
    let (operation_count, wallet_count) = (get_argument(2, 4000), get_argument(3, 3_000_000));
    let (auditor, base) = state::load_state(wallet_count as u32, derive_key(0));
    let mut workload = Workload {
        auditor,
        base,
        unfinalized_blocks: VecDeque::new(),
        signer: encode![derive_key(0), ZERO, ZERO],
        nonces: vec![0; wallet_count],
        rng: StdRng::seed_from_u64(1),
        last_id: 0,
        position: Vec::new(),
    };
    match name.as_str() {
        "markets" | "national" => workload.open_markets(),
        "ids" | "id-batches" | "load" => workload.fill_log(),
        _ => {}
    }
    if name == "load" {
        let mut snapshot = Vec::new();
        workload.auditor.write_snapshot(&mut snapshot).unwrap();
        let start = Instant::now();
        let _auditor = Auditor::load_snapshot(&snapshot[..]).unwrap();
        return println!("loaded and scanned {} bytes in {:.2?}", snapshot.len(), start.elapsed());
    }
    let mut run_rounds = |is_pipelined| {
        let run_round = |_| {
            workload.update_position();
            let blocks = [(); BLOCKS_PER_ROUND].map(|()| workload.draw_entries(&name, operation_count));
            let totals_us = workload.run_blocks(&blocks, is_pipelined);
            totals_us.map(|total_us| total_us / (BLOCKS_PER_ROUND * operation_count) as f64)
        };
        // The first rounds fill the books and the overlay.
        let rounds = Vec::from_iter((0..ROUND_COUNT + 4).map(run_round)).split_off(4);
        [0, 1, 2, 3].map(|column| {
            let mut values = Vec::from_iter(rounds.iter().map(|round| round[column]));
            values.sort_by(f64::total_cmp);
            values[ROUND_COUNT / 2]
        })
    };
    let [decoding_us, elapsed_us, serial_us, total_us] = run_rounds(true);
    let [_, latency_us, _, unpipelined_us] = run_rounds(false);
    println!(
        "{name}, median us per operation: decoding {decoding_us:.3}, elapsed {elapsed_us:.3}, CPU of the serial thread \
         {serial_us:.3}, of all threads {total_us:.3}, unpipelined {unpipelined_us:.3}; {:.0} operations/s; latency {:.0} us",
        1e6 / elapsed_us,
        latency_us * operation_count as f64
    );
}
