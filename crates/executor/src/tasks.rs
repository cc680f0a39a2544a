//! Runs the tasks of a schedule on the current rayon pool.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use mesa_ledger::{Entry, ExecutionOutput, State, prefetch_bytes};
use mesa_types::{BlockHeader, ReceiptList};
use parking_lot::Mutex;

use crate::executor::PREFETCH_GROUP_LENGTH;
use crate::first_pass::charge_entries;
use crate::schedule::Phases;

/// A worker adds its cost to the shared total in steps of this size, which bounds the work past the limit.
const COST_REPORT_STEP: u64 = 50_000;

/// The block's cost limit was reached, so the receipts may depend on the execution order.
pub(crate) struct CostLimitReached;

/// What one thread has executed.
struct Worker {
    /// The entry of each receipt in `output`.
    entry_indexes: Vec<u32>,
    output: ExecutionOutput,
    reported_cost: u64,
}

impl Worker {
    fn with_capacity(entry_count: usize) -> Self {
        let output = ExecutionOutput::with_capacity(entry_count);
        Self { entry_indexes: Vec::with_capacity(entry_count), output, reported_cost: 0 }
    }

    /// Passes the indexes and the entries of `task` to `execute` in groups, until they end or the budget is spent.
    fn run_task(
        &mut self,
        task: &[u32],
        entries: &[&Entry],
        budget: &CostBudget,
        mut execute: impl FnMut(&[u32], &[&Entry], &mut ExecutionOutput),
    ) {
        let mut upcoming = task.iter().map(|index| entries[*index as usize]);
        let mut next_group = Vec::from_iter(upcoming.by_ref().take(PREFETCH_GROUP_LENGTH));
        let mut group = Vec::with_capacity(PREFETCH_GROUP_LENGTH);
        next_group.iter().for_each(|entry| prefetch_bytes(*entry));
        for indexes in task.chunks(PREFETCH_GROUP_LENGTH) {
            if budget.is_spent() {
                return;
            }
            std::mem::swap(&mut group, &mut next_group);
            next_group.clear();
            next_group.extend(upcoming.by_ref().take(PREFETCH_GROUP_LENGTH));
            next_group.iter().for_each(|entry| prefetch_bytes(*entry));
            execute(indexes, &group, &mut self.output);
            self.entry_indexes.extend(indexes);
            if self.output.cost - self.reported_cost >= COST_REPORT_STEP {
                budget.spent_cost.fetch_add(self.output.cost - self.reported_cost, Ordering::Relaxed);
                self.reported_cost = self.output.cost;
            }
        }
    }
}

struct CostBudget {
    cost_limit: u64,
    /// A lower bound of the cost so far.
    spent_cost: AtomicU64,
}

impl CostBudget {
    fn is_spent(&self) -> bool {
        self.spent_cost.load(Ordering::Relaxed) >= self.cost_limit
    }
}

/// The receipts of a block's entries, in the order in which the workers produced them.
pub(crate) struct UnmergedReceipts(Vec<Worker>);

impl UnmergedReceipts {
    /// Returns the receipts in block order, followed by `later_receipts`.
    pub(crate) fn merge_receipts(self, later_receipts: &ReceiptList) -> ReceiptList {
        let entry_count = self.0.iter().map(|worker| worker.entry_indexes.len()).sum();
        let mut views = vec![None; entry_count];
        let mut byte_count = later_receipts.as_bytes().len();
        for Worker { entry_indexes, output, .. } in &self.0 {
            byte_count += output.receipts.as_bytes().len();
            for (entry_index, receipt) in entry_indexes.iter().zip(output.receipts.iter()) {
                views[*entry_index as usize] = Some(receipt);
            }
        }
        let mut receipts = ReceiptList::with_capacity(entry_count + later_receipts.len(), byte_count);
        for view in views {
            receipts.push_encoded(view.expect("below the cost limit, every entry ran once"));
        }
        later_receipts.iter().for_each(|receipt| receipts.push_encoded(receipt));
        receipts
    }
}

/// Executes `entries`, and adds their cost and fees to `output`.
pub(crate) fn run_phases(
    state: &mut State,
    header: &BlockHeader,
    entries: &[&Entry],
    Phases { charged_entries, shared_tasks, exclusive_task }: &Phases<'_>,
    output: &mut ExecutionOutput,
) -> Result<UnmergedReceipts, CostLimitReached> {
    let budget =
        CostBudget { cost_limit: state.get_global().block_cost_limit, spent_cost: AtomicU64::new(0) };
    let charges = charge_entries(state, header, entries, charged_entries, output);
    let get_charge = |index: &u32| *charges.get(*index as usize)?;
    let (next_task_index, workers) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let run_worker = || {
        let mut worker = None;
        while let Some(task) = shared_tasks.get(next_task_index.fetch_add(1, Ordering::Relaxed)) {
            let worker =
                worker.get_or_insert_with(|| Worker::with_capacity(task.len().max(entries.len() / 2)));
            worker.run_task(task, entries, &budget, |indexes, group, output| {
                group.iter().for_each(|entry| state.prefetch_entry(entry));
                state.prefetch_books(group.iter().copied());
                for (index, entry) in indexes.iter().zip(group) {
                    match get_charge(index) {
                        Some(charge) => state.execute_charged(header, entry, charge, output),
                        None => state.execute_shared(header, entry, output),
                    }
                }
            });
        }
        workers.lock().extend(worker);
    };
    rayon::in_place_scope(|scope| {
        (1..rayon::current_num_threads().min(shared_tasks.len())).for_each(|_| scope.spawn(|_| run_worker()));
        run_worker();
    });

    let (mut workers, mut worker) = (workers.into_inner(), Worker::with_capacity(exclusive_task.len()));
    worker.run_task(exclusive_task, entries, &budget, |indexes, group, output| {
        group.iter().for_each(|entry| state.prefetch_entry(entry));
        state.prefetch_books(group.iter().copied());
        for (index, entry) in indexes.iter().zip(group) {
            match get_charge(index) {
                Some(charge) => state.execute_charged(header, entry, charge, output),
                None => state.execute_exclusive(header, entry, output),
            }
        }
    });
    workers.push(worker);
    output.cost = workers.iter().map(|worker| worker.output.cost).sum();
    output.fee_total += workers.iter().map(|worker| worker.output.fee_total).sum::<u64>();
    if output.cost < budget.cost_limit { Ok(UnmergedReceipts(workers)) } else { Err(CostLimitReached) }
}
