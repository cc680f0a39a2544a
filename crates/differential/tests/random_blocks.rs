//! The primary executor equals the auditor on seeded random histories, at several thread counts.

use mesa_differential::{
    Chain, CodeCounts, Coverage, ExecutorPair, Generator, Profile, Scenario, Signing, maximize_balances,
};
use mesa_executor::Strategy;
use mesa_types::state::StateTables;
use mesa_types::{Code, FIRST_TRADE_NONCE, RuleSet};
use rand::SeedableRng;
use rand::rngs::StdRng;

const THREAD_COUNTS: [usize; 4] = [1, 2, 4, 8];
const BASE: Profile = Profile {
    wallet_count: 500,
    max_entry_count: 600,
    error_rate: 4,
    block_cost_limit: u64::MAX,
    signing: Signing::Simulated,
};

fn run_on_pool<T: Send>(thread_count: usize, function: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap().install(function)
}

/// Runs version 1 alone, version 2 alone, and two activations, with rollbacks across them.
fn run_seeds(profile: Profile, block_count: usize) -> CodeCounts {
    run_seeds_from(|_| {}, profile, block_count)
}

fn run_seeds_from(
    configure_genesis: fn(&mut StateTables),
    profile: Profile,
    block_count: usize,
) -> CodeCounts {
    let mut total_counts = CodeCounts::new();
    let activation_heights = [u64::MAX, 0, 2, block_count as u64 / 8];
    for ((seed, thread_count), activation_height) in (0..).zip(THREAD_COUNTS).zip(activation_heights) {
        println!("seed {seed}, {thread_count} threads, activation height {activation_height}");
        let scenario = Scenario { profile, block_count, activation_height, configure_genesis };
        let counts = run_on_pool(thread_count, || scenario.run_history(&mut StdRng::seed_from_u64(seed)));
        counts.into_iter().for_each(|(code, count)| *total_counts.entry(code).or_default() += count);
    }
    total_counts
}

fn compute_applied_percent(counts: &CodeCounts) -> u64 {
    100 * counts[&Code::Applied] / counts.values().sum::<u64>()
}

#[test]
fn executors_agree_on_random_blocks() {
    let counts = run_seeds(BASE, 150);
    assert!(compute_applied_percent(&counts) > 40, "{counts:?}");
}

#[test]
fn executors_agree_on_high_conflict_blocks() {
    let counts = run_seeds(Profile { wallet_count: 4, error_rate: 1, ..BASE }, 150);
    assert!(compute_applied_percent(&counts) > 30, "{counts:?}");
}

#[test]
fn executors_agree_on_amounts_above_2_to_the_53_and_overflowing_orders() {
    let counts = run_seeds_from(maximize_balances, Profile { wallet_count: 4, ..BASE }, 100);
    assert!(compute_applied_percent(&counts) > 20 && counts[&Code::Overflow] > 100, "{counts:?}");
}

#[test]
fn executors_agree_on_blocks_large_enough_for_parallel_hashing() {
    let counts = run_seeds(Profile { wallet_count: 20_000, max_entry_count: 8_000, ..BASE }, 10);
    assert!(compute_applied_percent(&counts) > 30, "{counts:?}");
}

#[test]
fn executors_agree_on_mostly_failing_blocks_and_reach_every_code() {
    let counts =
        run_seeds(Profile { wallet_count: 30, error_rate: 50, block_cost_limit: 200_000, ..BASE }, 200);
    assert!(compute_applied_percent(&counts) < 25, "{counts:?}");
    // The codes of a payment log need a longer history, which the next test has.
    for code in (0..=Code::CancelOnly as u16)
        .filter_map(Code::from_number)
        .filter(|code| *code != Code::LimitExceeded)
    {
        assert!(counts.contains_key(&code), "no entry ended with {code:?}");
    }
}

#[test]
fn executors_agree_on_every_case_of_versions_3_to_7() {
    let profile = Profile { wallet_count: 12, max_entry_count: 400, error_rate: 12, ..BASE };
    let scenario = Scenario { profile, block_count: 3_000, activation_height: 40, configure_genesis: |_| {} };
    let (mut coverage, mut min_fee_change_count) = (Coverage::default(), 0);
    run_on_pool(2, || {
        scenario.run_observed_history(&mut StdRng::seed_from_u64(0), |executed| {
            coverage.record_block(executed);
            min_fee_change_count += usize::from(executed.delta.min_fee.is_some());
        })
    });
    assert_eq!(coverage.list_missing_cases(RuleSet::MAX_VERSION), [""; 0]);
    assert!(min_fee_change_count > 5, "min_fee_change_count is {min_fee_change_count}");
}

#[test]
fn executors_agree_with_real_signatures() {
    let counts = run_seeds(Profile { error_rate: 12, signing: Signing::Real, ..BASE }, 10);
    assert!(counts[&Code::InvalidSignature] > 0 && counts[&Code::Applied] > 0, "{counts:?}");
}

#[test]
fn failing_blocks_have_one_result_at_every_thread_count() {
    let profile = Profile { wallet_count: 30, error_rate: 50, ..BASE };
    let result_hashes = THREAD_COUNTS.map(|thread_count| {
        run_on_pool(thread_count, || {
            let mut random = StdRng::seed_from_u64(9);
            let mut pair = ExecutorPair::new(Chain::new(profile.wallet_count, |_| {}), profile.signing);
            for _ in 0..30 {
                let entries = Generator::new(&mut random, profile, &pair.chain).generate_entries(500);
                pair.execute_block(pair.chain.build_block(&entries), Strategy::Parallel);
                assert!(pair.report.is_parallel);
            }
            pair.chain.result.compute_hash()
        })
    });
    assert_eq!(result_hashes, [result_hashes[0]; THREAD_COUNTS.len()]);
}

#[test]
fn a_consumed_nonce_is_never_consumed_again() {
    let profile = Profile { wallet_count: 30, error_rate: 30, ..BASE };
    let mut random = StdRng::seed_from_u64(3);
    let mut pair = ExecutorPair::new(Chain::new(profile.wallet_count, |_| {}), profile.signing);
    let mut consumed_ids = std::collections::HashSet::new();
    // A temporary sequence's record outlasts the last block that uses it, but not its deadline.
    let mut temporary_nonces = std::collections::HashMap::new();
    for _ in 0..40 {
        let entries = Generator::new(&mut random, profile, &pair.chain).generate_entries(200);
        let parent = pair.chain.clone();
        // An abandoned fork consumes nothing.
        pair.execute_block(parent.build_block(&entries), Strategy::Parallel);
        pair.roll_back_to(parent);
        // The entries then repeat in one block, in a later block, and after a restart.
        for repeat_count in [2, 1, 1] {
            let executed = pair.execute_block(
                pair.chain.build_block(&vec![entries.clone(); repeat_count].concat()),
                Strategy::Parallel,
            );
            for receipt in executed.receipts.iter().take(executed.block.get_entry_count()) {
                assert!(
                    receipt.get_code().is_rejection() || consumed_ids.insert(receipt.get_id()),
                    "{:?}",
                    receipt.get_code()
                );
            }
            let records = pair.chain.tables.temporary_sequences.iter();
            temporary_nonces
                .extend(records.filter_map(|record| Some((record.get_sequence()?, record.get_nonce()))));
            if repeat_count == 1 {
                pair.restart_executors();
            }
        }
    }
    let nonce_total: u64 = pair.chain.tables.wallets.iter().map(|wallet| wallet.nonce).sum();
    let trade_total: u64 =
        pair.chain.tables.trade_sequences.iter().map(|sequence| sequence.nonce - FIRST_TRADE_NONCE).sum();
    let temporary_total: u64 = temporary_nonces.values().sum();
    assert_eq!(nonce_total + trade_total + temporary_total, consumed_ids.len() as u64);
    assert!(nonce_total > 1_000 && trade_total > 100 && temporary_total > 100);
}
