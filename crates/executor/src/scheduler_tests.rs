//! Checks schedules against their definition, and runs their tasks on a real state in seeded interleavings.

use std::collections::HashMap;

use mesa_differential::{
    CHAIN_ID, Chain, Generator, INITIAL_BALANCE, Profile, Signing, get_account, get_key,
};
use mesa_ledger::{ExecutionOutput, State};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::state::StateTables;
use mesa_types::{
    AccountId, Block, Code, ExecutedBlock, Instruction, Leg, MarketId, Quote, Reference, Resource, RuleSet,
    ShortList, Side,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::first_pass::charge_entries;
use crate::schedule::{Phases, Schedule};
use crate::{Executor, PreparedBlock, Strategy};

const PROFILE: Profile = Profile {
    wallet_count: 300,
    max_entry_count: 40,
    error_rate: 4,
    block_cost_limit: u64::MAX,
    signing: Signing::Simulated,
};

fn prepare_block(block: &Block, strategy: Strategy) -> PreparedBlock {
    PreparedBlock::with_verifier(&CHAIN_ID, block.clone(), strategy, |checks| vec![true; checks.len()])
}

fn execute_block(chain: &Chain, block: &Block, strategy: Strategy) -> (ExecutedBlock, bool) {
    let mut executor = Executor::new(chain.load_state(), chain.result);
    let (executed, report) = executor.execute_block(&prepare_block(block, strategy), false);
    (executed, report.is_parallel)
}

fn build_transfer(from: u32, to: AccountId) -> (u32, Instruction) {
    let leg = Leg { from: get_account(from, 0), to, amount: 1 };
    (from, Instruction::Transfer { leg, reference: Reference::default() })
}

fn build_block(chain: &Chain, instructions: impl IntoIterator<Item = (u32, Instruction)>) -> Block {
    chain.build_block(&chain.sign_all(Signing::Simulated, instructions))
}

/// Returns whether `phases` gives `expected` when `random` picks the task of each step. The state is restored.
fn matches_interleaving(
    state: &mut State,
    prepared: &PreparedBlock,
    phases: &Phases<'_>,
    expected: &ExecutedBlock,
    random: &mut StdRng,
) -> bool {
    let (header, entries) = (prepared.block.get_header(), Vec::from_iter(prepared.iter_entries()));
    let (mut tasks, mut output, mut order) =
        (phases.shared_tasks.clone(), ExecutionOutput::default(), Vec::new());
    state.begin_block(&prepared.write_set, true);
    let charges = charge_entries(state, header, &entries, phases.charged_entries, &mut output);
    let get_charge = |index: u32| *charges.get(index as usize)?;
    while !tasks.is_empty() {
        let task_index = random.random_range(0..tasks.len());
        let entry_index = *tasks[task_index].split_off_first().unwrap();
        tasks.retain(|task| !task.is_empty());
        let entry = entries[entry_index as usize];
        match get_charge(entry_index) {
            Some(charge) => state.execute_charged(header, entry, charge, &mut output),
            None => state.execute_shared(header, entry, &mut output),
        }
        order.push(entry_index);
    }
    for entry_index in &phases.exclusive_task {
        let entry = entries[*entry_index as usize];
        match get_charge(*entry_index) {
            Some(charge) => state.execute_charged(header, entry, charge, &mut output),
            None => state.execute_exclusive(header, entry, &mut output),
        }
        order.push(*entry_index);
    }
    state.finish_block(header, prepared.block.get_id(), &mut output);
    let is_equal = state.commit_block() == *expected.delta
        && state.compute_hash() == expected.result.state_hash
        && output.receipts.len() == expected.receipts.len()
        && (order.iter().zip(output.receipts.iter()))
            .all(|(entry_index, receipt)| expected.receipts.get(*entry_index as usize) == Some(receipt));
    state.roll_back_block();
    is_equal
}

#[test]
fn sampled_interleavings_of_random_blocks_equal_the_serial_result() {
    for rules_version in [FIRST_RULES_VERSION, RuleSet::MAX_VERSION] {
        let mut random = StdRng::seed_from_u64(rules_version.into());
        let mut chain = Chain { rules_version, ..Chain::new(PROFILE.wallet_count, |_| {}) };
        let (mut shared_count, mut exclusive_count, mut charged_count) = (0, 0, 0);
        // The shorter blocks have fewer entries in the registry's component.
        for entry_count in [PROFILE.max_entry_count, PROFILE.max_entry_count / 3].repeat(200) {
            let entries = Generator::new(&mut random, PROFILE, &chain).generate_entries(entry_count);
            let block = chain.build_block(&entries);
            let (expected, _) = execute_block(&chain, &block, Strategy::Serial);
            let (prepared, mut state) = (prepare_block(&block, Strategy::Parallel), chain.load_state());
            let schedule = prepared.schedule.as_ref().unwrap();
            let replacement = schedule.find_replacement(&state, &prepared.batches);
            let phases = replacement.as_ref().unwrap_or(schedule).split_phases(&state);
            for _ in 0..8 {
                assert!(matches_interleaving(&mut state, &prepared, &phases, &expected, &mut random));
            }
            shared_count += phases.shared_tasks.concat().len();
            exclusive_count += phases.exclusive_task.len();
            charged_count += phases.charged_entries.len();
            chain.advance_chain(&expected);
            chain.time_ms += 10;
        }
        assert!(
            shared_count.min(exclusive_count) > 1_000 && charged_count > 500,
            "{shared_count} shared, {exclusive_count} exclusive, {charged_count} charged first"
        );
    }
}

#[test]
fn an_excerpt_of_the_state_yields_the_same_receipts() {
    let mut random = StdRng::seed_from_u64(1);
    let profile = Profile { wallet_count: 8, ..PROFILE };
    let mut chain = Chain { rules_version: RuleSet::MAX_VERSION, ..Chain::new(profile.wallet_count, |_| {}) };
    for _ in 0..1_500 {
        let block = chain.build_block(&Generator::new(&mut random, profile, &chain).generate_entries(12));
        let entries = Vec::from_iter(prepare_block(&block, Strategy::Serial).iter_entries().cloned());
        let mut tables = StateTables { global: chain.tables.global, ..StateTables::default() };
        tables.apply_delta(&chain.load_state().extract_inputs(block.get_header().get_clock(), &entries));
        let (expected, _) = execute_block(&chain, &block, Strategy::Serial);
        let (actual, _) = execute_block(&Chain { tables, ..chain.clone() }, &block, Strategy::Serial);
        assert!(actual.receipts == expected.receipts, "the receipts of height {} differ", chain.height + 1);
        chain.advance_chain(&expected);
        chain.time_ms += 10;
    }
    assert!(chain.tables.payment_logs.iter().any(|log| log.first_index > 0));
}

#[test]
fn the_interleavings_expose_a_dropped_dependency() {
    let (chain, mut random) = (Chain::new(4, |_| {}), StdRng::seed_from_u64(0));
    let block = build_block(&chain, [1, 2].map(|from| build_transfer(from, get_account(3, 0))));
    let (expected, _) = execute_block(&chain, &block, Strategy::Serial);
    let (prepared, mut state) = (prepare_block(&block, Strategy::Serial), chain.load_state());
    let phases = Phases { charged_entries: &[], shared_tasks: vec![&[0], &[1]], exclusive_task: Vec::new() };
    let match_count = (0..32)
        .filter(|_| matches_interleaving(&mut state, &prepared, &phases, &expected, &mut random))
        .count();
    assert!((1..32).contains(&match_count), "match_count is {match_count}");
}

#[test]
fn each_entry_is_in_one_ordered_task_and_tasks_share_no_resource() {
    let profile = Profile { wallet_count: 20_000, ..PROFILE };
    let (chain, mut random) = (Chain::new(profile.wallet_count, |_| {}), StdRng::seed_from_u64(5));
    let state = chain.load_state();
    // The larger blocks have several batches.
    for entry_count in [2, 100, 1_000, 5_000] {
        let block =
            chain.build_block(&Generator::new(&mut random, profile, &chain).generate_entries(entry_count));
        let prepared = prepare_block(&block, Strategy::Parallel);
        let phases = prepared.schedule.as_ref().unwrap().split_phases(&state);
        let tasks = [&phases.shared_tasks[..], &[&phases.exclusive_task]].concat();
        let (entries, mut task_by_resource) = (Vec::from_iter(prepared.iter_entries()), HashMap::new());
        for (task_index, task) in tasks.iter().enumerate() {
            assert!(task.is_sorted());
            for index in *task {
                let Some(transaction) = entries[*index as usize].as_transaction() else { continue };
                let is_charged = phases.charged_entries.binary_search(index).is_ok();
                transaction.visit_accesses(|resource, _| {
                    if is_charged && !matches!(resource, Resource::Market(_)) {
                        return;
                    }
                    assert_eq!(
                        *task_by_resource.entry(resource).or_insert(task_index),
                        task_index,
                        "{resource:?}"
                    );
                });
            }
        }
        let mut entry_indexes = tasks.concat();
        entry_indexes.sort_unstable();
        assert_eq!(entry_indexes, Vec::from_iter(0..entry_count as u32));
    }
}

#[test]
fn entries_that_use_an_appended_record_keep_their_order_around_the_registry_write() {
    let chain = Chain::new(8, |_| {});
    let new_account = AccountId(chain.tables.accounts.len() as u32);
    let block = build_block(
        &chain,
        [
            build_transfer(1, new_account),
            (2, Instruction::OpenWallet { key: get_key(0) }),
            build_transfer(3, get_account(4, 0)),
            build_transfer(5, new_account),
        ],
    );
    let prepared = prepare_block(&block, Strategy::Parallel);
    let phases = prepared.schedule.as_ref().unwrap().split_phases(&chain.load_state());
    assert_eq!((phases.shared_tasks, phases.exclusive_task), (vec![&[2][..]], vec![0, 1, 3]));
    let (executed, is_parallel) = execute_block(&chain, &block, Strategy::Parallel);
    let codes = Vec::from_iter(executed.receipts.iter().take(4).map(|receipt| receipt.get_code()));
    assert_eq!(codes, [Code::UnknownAccount, Code::Applied, Code::Applied, Code::Applied]);
    assert!(is_parallel);
}

#[test]
fn auto_schedules_only_blocks_with_enough_work_outside_the_largest_component() {
    let chain = Chain::new(16_000, |_| {});
    let is_scheduled = |thread_count, transfer_count: u32, payee_count: u32| {
        let transfers =
            (0..transfer_count).map(|from| build_transfer(from, get_account(8_000 + from % payee_count, 0)));
        let block = build_block(&chain, transfers);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let (executed, is_parallel) = pool.install(|| execute_block(&chain, &block, Strategy::Auto));
        assert_eq!(executed.result, execute_block(&chain, &block, Strategy::Serial).0.result);
        is_parallel
    };
    assert!(is_scheduled(4, 8_000, 8_000) && is_scheduled(4, 8_000, 4));
    assert!(!is_scheduled(4, 8_000, 1) && !is_scheduled(4, 100, 100) && !is_scheduled(1, 8_000, 8_000));
}

fn build_requote(maker: u32, market: u32) -> (u32, Instruction) {
    let quote = Quote { client_order_id: 1, side: Side::Sell, price: 10, quantity: 1 };
    (
        maker,
        Instruction::ReplaceQuotes {
            market: MarketId(market),
            quotes: ShortList::try_from_iter([quote]).unwrap(),
        },
    )
}

/// Builds a chain in which wallets 1 and 2 have a seat in both markets. Wallet 2 can pay no further fee.
fn build_chain_with_makers() -> Chain {
    let mut chain = Chain::new(8, |_| {});
    let deposits = [(1, 0), (1, 1), (2, 0), (2, 1)].map(|(maker, market)| {
        (
            maker,
            Instruction::Deposit {
                market: MarketId(market),
                account: get_account(maker, market + 1),
                amount: 100,
            },
        )
    });
    let amount = INITIAL_BALANCE - 3 * chain.tables.global.min_fee;
    let leg = Leg { from: get_account(2, 0), to: get_account(7, 0), amount };
    let payout = (2, Instruction::Transfer { leg, reference: Reference::default() });
    let block = build_block(&chain, deposits.into_iter().chain([payout]));
    chain.advance_chain(&execute_block(&chain, &block, Strategy::Serial).0);
    assert_eq!(chain.tables.accounts[get_account(2, 0).to_index()].balance, 0);
    chain
}

#[test]
fn a_maker_is_charged_first_until_another_entry_accesses_its_records() {
    let (chain, mut random) = (build_chain_with_makers(), StdRng::seed_from_u64(0));
    let requotes = [(1, 0), (1, 1), (2, 0), (2, 1)].map(|(maker, market)| build_requote(maker, market));
    let credit = Leg { from: get_account(3, 0), to: get_account(2, 0), amount: 100 };
    let credit = (3, Instruction::Transfer { leg: credit, reference: Reference::default() });
    let rotation = (1, Instruction::RotateKey { key: get_key(9) });
    for (position, inserted, expected_entries, expected_task_count) in [
        (4, credit.clone(), &[0, 1, 2, 3][..], 3),
        (3, credit.clone(), &[0, 1, 2], 2),
        (0, credit, &[1, 2], 1),
        (1, rotation, &[0, 3, 4], 2),
    ] {
        let mut instructions = requotes.to_vec();
        instructions.insert(position, inserted);
        let block = build_block(&chain, instructions);
        let (expected, _) = execute_block(&chain, &block, Strategy::Serial);
        let (prepared, mut state) = (prepare_block(&block, Strategy::Parallel), chain.load_state());
        let phases = prepared.schedule.as_ref().unwrap().split_phases(&state);
        assert_eq!(
            (phases.charged_entries, phases.shared_tasks.len()),
            (expected_entries, expected_task_count)
        );
        assert!((0..16).all(|_| matches_interleaving(
            &mut state,
            &prepared,
            &phases,
            &expected,
            &mut random
        )));

        let race = Schedule::with_first_pass_race(&prepared.batches);
        let phases = race.split_phases(&state);
        let is_equal = matches_interleaving(&mut state, &prepared, &phases, &expected, &mut random);
        assert_eq!(is_equal, position == 4, "the race with an entry at position {position}");
    }
}

#[test]
fn a_wallet_that_its_block_opens_is_charged_after_that() {
    let chain = Chain::new(8, |_| {});
    let mut entries = chain.sign_all(Signing::Simulated, [(2, Instruction::OpenWallet { key: get_key(0) })]);
    let mut body = chain.build_body(8, 0, Instruction::Noop);
    body.envelope.fee_account = AccountId(chain.tables.accounts.len() as u32);
    entries.push(Signing::Simulated.sign_transaction(&body, |_| get_key(0)));
    let (executed, is_parallel) = execute_block(&chain, &chain.build_block(&entries), Strategy::Parallel);
    assert_eq!(
        (executed.receipts.get(1).unwrap().get_code(), is_parallel),
        (Code::InsufficientFeeFunds, true)
    );
}
