//! Runs one segment on the current rayon pool.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use mesa_ledger::{Entry, ExecutionOutput, State};
use mesa_types::BlockHeader;
use parking_lot::Mutex;

use crate::dispatch::Dispatcher;
use crate::schedule::Segment;

/// A worker adds its cost to the shared total in steps of this size, which bounds the work past the limit.
const COST_REPORT_STEP: u64 = 20_000;
const PREFETCH_DISTANCE: usize = 4;

/// The block's cost limit was reached, so the receipts may depend on the execution order.
pub(crate) struct CostLimitReached;

struct Workers<'a> {
    state: &'a State,
    header: &'a BlockHeader,
    entries: &'a [Entry],
    segment: &'a Segment,
    dispatcher: Dispatcher<'a, AtomicU32>,
    reported_cost: AtomicU64,
    /// For each finished chunk, the indexes of the entries that it ran, and their output.
    results: Mutex<Vec<(Vec<u32>, ExecutionOutput)>>,
}

/// Executes `segment` and appends its receipts to `output` in block order.
pub(crate) fn run_segment(
    state: &State,
    header: &BlockHeader,
    entries: &[Entry],
    segment: &Segment,
    output: &mut ExecutionOutput,
) -> Result<(), CostLimitReached> {
    let workers = Workers {
        state,
        header,
        entries,
        segment,
        dispatcher: Dispatcher::new(&segment.graph, &segment.weights, segment.chunk_weight),
        reported_cost: AtomicU64::new(output.cost),
        results: Mutex::default(),
    };
    rayon::in_place_scope(|scope| workers.dispatcher.start(|chunk| workers.spawn_chunk(scope, chunk)));

    let results = workers.results.into_inner();
    let mut locations = vec![(0, 0); segment.range.len()];
    for (result_index, (entry_indexes, chunk_output)) in (0u32..).zip(&results) {
        output.cost += chunk_output.cost;
        output.fee_total += chunk_output.fee_total;
        for (position, entry_index) in (0u32..).zip(entry_indexes) {
            locations[*entry_index as usize - segment.range.start] = (result_index, position);
        }
    }
    if output.cost >= state.get_global().block_cost_limit {
        return Err(CostLimitReached);
    }
    for (result_index, position) in locations {
        let receipt = results[result_index as usize].1.receipts.get(position as usize);
        output.receipts.push_encoded(receipt.expect("below the cost limit, every task ran"));
    }
    Ok(())
}

impl Workers<'_> {
    fn spawn_chunk<'scope>(&'scope self, scope: &rayon::Scope<'scope>, chunk: Vec<u32>) {
        scope.spawn(move |scope| self.run_chunk(scope, chunk));
    }

    fn run_chunk<'scope>(&'scope self, scope: &rayon::Scope<'scope>, chunk: Vec<u32>) {
        let cost_limit = self.state.get_global().block_cost_limit;
        if self.reported_cost.load(Ordering::Relaxed) >= cost_limit {
            return;
        }
        let mut output = ExecutionOutput::with_capacity(2 * chunk.len());
        let mut entry_indexes = Vec::with_capacity(2 * chunk.len());
        let mut own_reported_cost = 0;
        let mut report_cost = |cost: u64| {
            let increase = cost - std::mem::replace(&mut own_reported_cost, cost);
            self.reported_cost.fetch_add(increase, Ordering::Relaxed) + increase
        };
        let mut next_report_cost = COST_REPORT_STEP;
        let execute = |tasks: &[u32]| {
            let get_entry_index = |task: u32| self.segment.entry_indexes[task as usize];
            if let Some(upcoming) = tasks.get(PREFETCH_DISTANCE) {
                self.state.prefetch_entry(&self.entries[get_entry_index(*upcoming) as usize]);
            }
            let entry_index = get_entry_index(tasks[0]);
            self.state.execute_shared(self.header, &self.entries[entry_index as usize], &mut output);
            entry_indexes.push(entry_index);
            if output.cost >= next_report_cost {
                next_report_cost = output.cost + COST_REPORT_STEP;
                if report_cost(output.cost) >= cost_limit {
                    return ControlFlow::Break(());
                }
            }
            ControlFlow::Continue(())
        };
        self.dispatcher.run_chunk(chunk, execute, |chunk| self.spawn_chunk(scope, chunk));
        report_cost(output.cost);
        self.results.lock().push((entry_indexes, output));
    }
}
