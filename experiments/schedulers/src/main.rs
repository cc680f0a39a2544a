//! Times four schedulers on the same blocks, and checks that they reach the same state.
//!
//! Batch locking and conflict components leave their receipts unmerged and treat reads as writes. The first
//! favors them; the second affects only the cosigners of settlements.

#[path = "../../../crates/differential/examples/benchmark/workload.rs"]
mod workload;

use std::time::{Duration, Instant};

use clap::Parser;
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use mesa_differential::{CHAIN_ID, Chain};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_ledger::{Entry, ExecutionOutput, State, WriteSet};
use mesa_types::{Block, Hash, Resource};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    workload: workload::WorkloadArguments,
}

/// Stages run one after another. The groups of a stage run in parallel, and each group runs in order.
type Plan = Vec<Vec<Vec<usize>>>;

fn list_resources(entry: &Entry, resources: &mut Vec<Resource>) {
    resources.clear();
    entry.as_transaction().unwrap().visit_accesses(|resource, _| resources.push(resource));
}

/// Locks consecutive transactions as one batch, and starts the next batch at the first conflict.
fn plan_batches(entries: &[Entry]) -> Plan {
    let (mut plan, mut locked, mut resources) = (vec![Vec::new()], HashSet::new(), Vec::new());
    for (index, entry) in entries.iter().enumerate() {
        list_resources(entry, &mut resources);
        if resources.iter().any(|resource| locked.contains(resource)) {
            locked.clear();
            plan.push(Vec::new());
        }
        locked.extend(resources.iter().copied());
        plan.last_mut().unwrap().push(vec![index]);
    }
    plan
}

/// Groups the transactions that are connected through shared resources.
fn plan_components(entries: &[Entry]) -> Plan {
    fn find_root(parents: &mut [usize], mut index: usize) -> usize {
        while parents[index] != index {
            parents[index] = parents[parents[index]];
            index = parents[index];
        }
        index
    }
    let mut parents = Vec::from_iter(0..entries.len());
    let (mut owners, mut resources) = (HashMap::with_capacity(3 * entries.len()), Vec::new());
    for (index, entry) in entries.iter().enumerate() {
        list_resources(entry, &mut resources);
        for resource in &resources {
            let owner = *owners.entry(*resource).or_insert(index);
            let (first, second) = (find_root(&mut parents, owner), find_root(&mut parents, index));
            parents[first.max(second)] = first.min(second);
        }
    }
    let mut groups = vec![Vec::new(); entries.len()];
    (0..entries.len()).for_each(|index| groups[find_root(&mut parents, index)].push(index));
    groups.retain(|group| !group.is_empty());
    vec![groups]
}

fn prepare_block(block: &Block, strategy: Strategy) -> (PreparedBlock, Duration) {
    let start_time = Instant::now();
    let prepared =
        PreparedBlock::with_verifier(&CHAIN_ID, block.clone(), strategy, |checks| vec![true; checks.len()]);
    (prepared, start_time.elapsed())
}

fn print_median(name: &str, mut samples: Vec<[Duration; 2]>, block: &Block) {
    let [planning, running] = [0, 1].map(|stage| {
        samples.sort_by_key(|sample| sample[stage]);
        samples[samples.len() / 2][stage].as_nanos() / block.get_entry_count() as u128
    });
    print!("  {name} {planning}+{running}");
}

fn measure_executor(genesis: &Chain, executor: &mut Executor, blocks: &[Block], strategy: Strategy) -> Hash {
    let samples = blocks.iter().map(|block| {
        prepare_block(block, Strategy::Serial);
        let ((_, serial_duration), (prepared, duration)) =
            (prepare_block(block, Strategy::Serial), prepare_block(block, strategy));
        [duration.saturating_sub(serial_duration), executor.execute_block(&prepared, false).1.run_duration]
    });
    print_median(&format!("{strategy:?}"), samples.collect(), &blocks[0]);
    let state_hash = executor.get_tip().state_hash;
    executor.roll_back_to(genesis.result.block_id);
    state_hash
}

fn measure_plan(name: &str, state: &mut State, blocks: &[Block], build_plan: fn(&[Entry]) -> Plan) -> Hash {
    let (mut stage_count, mut largest_group) = (0, 0);
    let samples = blocks.iter().map(|block| {
        let (prepared, _) = prepare_block(block, Strategy::Serial);
        let (entries, header) = (&Vec::from_iter(prepared.iter_entries().cloned())[..], block.get_header());
        let (write_set, start_time) = (WriteSet::new(entries), Instant::now());
        let plan = build_plan(entries);
        let planning = start_time.elapsed();
        state.begin_block(&write_set);
        let mut output = ExecutionOutput::default();
        for stage in &plan {
            let outputs = stage.par_iter().fold(ExecutionOutput::default, |mut output, group| {
                group.iter().for_each(|index| state.execute_shared(header, &entries[*index], &mut output));
                output
            });
            output.fee_total += outputs.map(|output| output.fee_total).sum::<u64>();
        }
        state.finish_block(header, block.get_id(), &mut output);
        let running = start_time.elapsed() - planning;
        state.commit_block();
        (stage_count, largest_group) = (plan.len(), plan.iter().flatten().map(Vec::len).max().unwrap());
        [planning, running]
    });
    print_median(name, samples.collect(), &blocks[0]);
    print!(" ({stage_count} stages, largest group {largest_group})");
    let state_hash = state.compute_hash();
    blocks.iter().for_each(|_| state.roll_back_block());
    state_hash
}

fn main() {
    let workload = Arguments::parse().workload;
    let genesis = workload.build_genesis();
    let mut state = State::new(&genesis.tables).unwrap();
    let mut executor = Executor::new(State::new(&genesis.tables).unwrap(), genesis.result);
    for name in &workload.workload {
        for block_size in &workload.block_size {
            println!("{name:?}, blocks of {block_size}: median ns per transaction, planning+running");
            let blocks = workload.build_blocks(&genesis, *name, *block_size);
            for _ in 0..3 {
                let state_hashes = rayon::scope(|_| {
                    [
                        measure_executor(&genesis, &mut executor, &blocks, Strategy::Serial),
                        measure_executor(&genesis, &mut executor, &blocks, Strategy::Parallel),
                        measure_executor(&genesis, &mut executor, &blocks, Strategy::Auto),
                        measure_plan("Batches", &mut state, &blocks, plan_batches),
                        measure_plan("Components", &mut state, &blocks, plan_components),
                    ]
                });
                println!();
                assert_eq!(state_hashes, [state_hashes[0]; 5]);
            }
        }
    }
}
