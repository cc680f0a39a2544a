//! Runs random histories through both executors until a transaction count is reached, and panics on any
//! difference. Signatures are simulated, except in one history of every 1,024.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use mesa_differential::{CodeCounts, Profile, Scenario, Signing, maximize_balances};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

#[derive(Parser)]
struct Arguments {
    /// Stop after this many entries.
    #[arg(long, default_value_t = 1_000_000_000)]
    transactions: u64,
    /// The seed of the first history.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The rayon thread count of each concurrent history.
    #[arg(long, value_delimiter = ',', default_value = "1,1,1,3")]
    pools: Vec<usize>,
}

fn run_history(seed: u64) -> CodeCounts {
    let mut random = SmallRng::seed_from_u64(seed);
    let profile = Profile {
        wallet_count: *[4, 50, 1_000, 10_000].choose(&mut random).unwrap(),
        max_entry_count: *[300, 2_000, 6_000].choose(&mut random).unwrap(),
        error_rate: *[0, 1, 1, 4, 30].choose(&mut random).unwrap(),
        block_cost_limit: *[u64::MAX, u64::MAX, u64::MAX, 2_000_000].choose(&mut random).unwrap(),
        signing: if seed.is_multiple_of(1024) { Signing::Real } else { Signing::Simulated },
    };
    let scenario = Scenario {
        profile,
        block_count: 100,
        activation_height: *[0, 0, 20, u64::MAX].choose(&mut random).unwrap(),
        configure_genesis: if seed % 5 == 4 { maximize_balances } else { |_| {} },
    };
    scenario.run_history(&mut random)
}

fn main() {
    let arguments = Arguments::parse();
    let (next_seed, entry_count) = (AtomicU64::new(arguments.first_seed), AtomicU64::new(0));
    let (code_counts, start_time) = (Mutex::new(CodeCounts::new()), Instant::now());
    let run_histories = || {
        while entry_count.load(Ordering::Relaxed) < arguments.transactions {
            let seed = next_seed.fetch_add(1, Ordering::Relaxed);
            eprintln!("seed {seed} starts after {} entries", entry_count.load(Ordering::Relaxed));
            for (code, count) in run_history(seed) {
                entry_count.fetch_add(count, Ordering::Relaxed);
                *code_counts.lock().unwrap().entry(code).or_default() += count;
            }
        }
    };
    std::thread::scope(|scope| {
        for thread_count in &arguments.pools {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(*thread_count).build().unwrap();
            scope.spawn(move || pool.install(run_histories));
        }
    });
    let mut code_counts = Vec::from_iter(code_counts.into_inner().unwrap());
    code_counts.sort_by_key(|(code, _)| *code as u16);
    println!("{entry_count:?} entries in {:.0?} without a difference: {code_counts:?}", start_time.elapsed());
}
