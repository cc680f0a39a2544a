//! Partitions a block into tasks that share no resource, and decides whether running them in parallel is faster.
//!
//! Entries that conflicts connect form a component. Each component belongs to one task, which runs its entries in
//! block order, so tasks need no synchronization. A [first pass](crate::first_pass) removes the conflicts of makers' wallets.

use mesa_ledger::{Entry, State, WriteSet};
use mesa_types::AccountId;
use serde::{Deserialize, Serialize};

use crate::accesses::{AccessList, TableKind};
use crate::first_pass::FirstPass;

/// Small components are collected into tasks of this estimated duration.
const TASK_DURATION_NS: u64 = 60_000;
/// A small block is split into about this many tasks.
const MIN_TASK_COUNT: u64 = 16;
/// The estimated work that must leave the calling thread to pay for waking the workers and joining them.
const MIN_OFFLOADED_NS: u64 = 800_000;
/// With a larger component, the tasks cost more CPU time than they save wall time (`journal/scheduler.md`).
const MAX_SERIAL_PERCENT: u64 = 66;

/// Returns the number of threads on which blocks should execute. More than four add wake-ups and little speed
/// (`journal/scheduler.md`).
pub fn count_execution_threads() -> usize {
    rayon::current_num_threads().min(4)
}

/// How a block's transactions are run. Every strategy gives the same result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Parallel if enough of the block is outside its largest conflict component, and serial otherwise.
    #[default]
    Auto,
    /// One thread, without the scheduler.
    Serial,
    /// Always through the scheduler. It is slower than `Auto` on small blocks, and serves to test the
    /// scheduler (`journal/scheduler.md`).
    Parallel,
}

/// Returns the records that the batches of `lists` can write, and their schedule unless they run serially.
pub(crate) fn plan_block(lists: &[AccessList], strategy: Strategy) -> (WriteSet, Option<Schedule>) {
    let accesses = AccessList::merge_lists(lists);
    (accesses.build_write_set(), Schedule::new(accesses, strategy))
}

fn list_accesses(batches: &[Vec<Entry>]) -> AccessList {
    AccessList::merge_lists(&Vec::from_iter(batches.iter().map(|batch| AccessList::new(batch))))
}

/// Whole conflict components.
#[derive(Default)]
struct Task {
    /// In block order.
    entry_indexes: Vec<u32>,
    duration_ns: u64,
}

/// The tasks of a block.
pub(crate) struct Schedule {
    /// Without the accesses of `first_pass`.
    accesses: AccessList,
    first_pass: FirstPass,
    tasks: Vec<Task>,
    task_by_entry: Vec<u32>,
}

/// The tasks of a block on a given state, as lists of entry indexes.
pub(crate) struct Phases<'a> {
    /// The entries that are charged before any task runs.
    pub(crate) charged_entries: &'a [u32],
    /// Tasks that may run in any interleaving, the longest first.
    pub(crate) shared_tasks: Vec<&'a [u32]>,
    /// The entries that need exclusive access to the state. They share no resource with `shared_tasks`.
    pub(crate) exclusive_task: Vec<u32>,
}

impl Schedule {
    fn new(mut accesses: AccessList, strategy: Strategy) -> Option<Self> {
        let total_ns: u64 = accesses.durations_ns.iter().copied().map(u64::from).sum();
        let entry_count = accesses.durations_ns.len();
        let is_selected = |serial_ns: u64| match strategy {
            Strategy::Auto => {
                count_execution_threads() > 1
                    && total_ns - serial_ns >= MIN_OFFLOADED_NS
                    && 100 * serial_ns <= MAX_SERIAL_PERCENT * total_ns
            }
            Strategy::Serial => false,
            Strategy::Parallel => entry_count > 1,
        };
        if !is_selected(0) {
            return None;
        }
        let first_pass = FirstPass::extract_entries(&mut accesses);
        let roots = find_components(&accesses);
        let mut component_durations = vec![0; roots.len()];
        for (root, duration_ns) in roots.iter().zip(&accesses.durations_ns) {
            component_durations[*root as usize] += u64::from(*duration_ns);
        }
        if !is_selected(component_durations.iter().copied().max()?) {
            return None;
        }
        let registry_root = accesses
            .get_accesses(TableKind::Registry)
            .first()
            .map(|access| roots[access.entry_index as usize]);
        let task_duration_ns = TASK_DURATION_NS.min(total_ns / MIN_TASK_COUNT);
        // A root precedes the other entries of its component, so they find its task in place of their root.
        let (mut tasks, mut open_task_index, mut task_by_entry) = (Vec::<Task>::new(), None, roots);
        for (entry_index, duration_ns) in (0..).zip(component_durations) {
            let root = task_by_entry[entry_index as usize];
            let task_index = if root == entry_index {
                let is_alone = duration_ns >= task_duration_ns || registry_root == Some(root);
                let task_index = open_task_index.take_if(|_| !is_alone).unwrap_or_else(|| {
                    tasks.push(Task::default());
                    tasks.len() - 1
                });
                tasks[task_index].duration_ns += duration_ns;
                if !is_alone && tasks[task_index].duration_ns < task_duration_ns {
                    open_task_index = Some(task_index);
                }
                task_index
            } else {
                task_by_entry[root as usize] as usize
            };
            tasks[task_index].entry_indexes.push(entry_index);
            task_by_entry[entry_index as usize] = task_index as u32;
        }
        Some(Self { accesses, first_pass, tasks, task_by_entry })
    }

    /// Returns the schedule that replaces this one on `state`, if the block may append a record of the first pass.
    pub(crate) fn find_replacement(&self, state: &State, batches: &[Vec<Entry>]) -> Option<Self> {
        if self.accesses.get_accesses(TableKind::Registry).is_empty()
            || self.first_pass.has_existing_records(state.get_table_lengths())
        {
            return None;
        }
        let mut accesses = list_accesses(batches);
        accesses.is_separable.clear();
        Self::new(accesses, Strategy::Parallel)
    }

    /// Returns the tasks for `state`. The registry's task is exclusive, and so is every task that accesses a record
    /// that the block may append, or that can read a policy or a limit that the block may change.
    pub(crate) fn split_phases(&self, state: &State) -> Phases<'_> {
        let mut is_exclusive = vec![false; self.tasks.len()];
        if !self.accesses.get_accesses(TableKind::Registry).is_empty() {
            let lengths = state.get_table_lengths();
            for (table, length) in [
                (TableKind::Wallets, lengths.wallet_count),
                (TableKind::Accounts, lengths.account_count),
                (TableKind::Assets, lengths.asset_count),
                (
                    TableKind::Markets,
                    if self.accesses.can_change_seat_limit { 0 } else { lengths.market_count },
                ),
                (TableKind::Registry, 0),
            ] {
                let accesses = self.accesses.get_accesses(table).iter().rev();
                for access in accesses.take_while(|access| access.record_index >= length) {
                    is_exclusive[self.task_by_entry[access.entry_index as usize] as usize] = true;
                }
            }
            let policy_wallets = &self.accesses.policy_wallets;
            if !policy_wallets.is_empty() {
                for access in self.accesses.get_accesses(TableKind::Accounts) {
                    let owner = state.find_owner(AccountId(access.record_index));
                    if owner.is_some_and(|wallet| policy_wallets.binary_search(&wallet).is_ok()) {
                        is_exclusive[self.task_by_entry[access.entry_index as usize] as usize] = true;
                    }
                }
            }
        }
        let (exclusive, mut shared): (Vec<_>, Vec<_>) =
            self.tasks.iter().zip(is_exclusive).partition(|(_, is_exclusive)| *is_exclusive);
        shared.sort_by_key(|(task, _)| std::cmp::Reverse(task.duration_ns));
        let mut exclusive_task =
            Vec::from_iter(exclusive.iter().flat_map(|(task, _)| &task.entry_indexes).copied());
        if exclusive.len() > 1 {
            exclusive_task.sort();
        }
        let shared_tasks = shared.into_iter().map(|(task, _)| &task.entry_indexes[..]).collect();
        Phases { charged_entries: &self.first_pass.entry_indexes, shared_tasks, exclusive_task }
    }

    /// Builds a schedule in which the later entry of the block's first conflict overtakes the earlier one. It has
    /// one task, so that every validator gets the same wrong result.
    #[cfg(feature = "fault-injection")]
    pub(crate) fn with_race(batches: &[Vec<Entry>]) -> Option<Self> {
        let accesses = list_accesses(batches);
        let entry_count = accesses.durations_ns.len();
        let mut entry_indexes = Vec::from_iter(0..entry_count as u32);
        if let Some((earlier, later)) = accesses.iter_conflicts().min() {
            entry_indexes[earlier as usize..=later as usize].rotate_right(1);
        }
        let tasks = vec![Task { entry_indexes, duration_ns: 0 }];
        (entry_count > 1).then(|| Self {
            accesses,
            first_pass: FirstPass::default(),
            tasks,
            task_by_entry: vec![0; entry_count],
        })
    }

    /// Builds a schedule of one task in block order, whose first pass overtakes earlier accesses to its records.
    #[cfg(any(test, feature = "fault-injection"))]
    pub(crate) fn with_first_pass_race(batches: &[Vec<Entry>]) -> Self {
        let mut accesses = list_accesses(batches);
        let (first_pass, entry_count) =
            (FirstPass::extract_all_separable(&mut accesses), accesses.durations_ns.len());
        let tasks = vec![Task { entry_indexes: Vec::from_iter(0..entry_count as u32), duration_ns: 0 }];
        Self { accesses, first_pass, tasks, task_by_entry: vec![0; entry_count] }
    }
}

/// Returns, for each entry, the lowest entry index of its conflict component.
fn find_components(accesses: &AccessList) -> Vec<u32> {
    fn find_root(parents: &mut [u32], mut index: u32) -> u32 {
        while parents[index as usize] != index {
            parents[index as usize] = parents[parents[index as usize] as usize];
            index = parents[index as usize];
        }
        index
    }
    let mut parents = Vec::from_iter(0..accesses.durations_ns.len() as u32);
    accesses.iter_conflicts().for_each(|(earlier, later)| {
        let (first, second) = (find_root(&mut parents, earlier), find_root(&mut parents, later));
        parents[first.max(second) as usize] = first.min(second);
    });
    // A parent is never above its child, so it already refers to the root.
    for index in 0..parents.len() {
        parents[index] = parents[parents[index] as usize];
    }
    parents
}
