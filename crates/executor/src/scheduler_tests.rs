//! Checks the lock queues against their definition, and explores the dispatcher's interleavings with shuttle.
//!
//! Shuttle treats every atomic as sequentially consistent, so it checks the hand-off logic and not the choice
//! of memory orderings.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex};

use mesa_types::instruction::Access;
use mesa_types::{AccountId, Resource};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shuttle::sync::atomic::{AtomicU32, Ordering};

use crate::dispatch::{Dispatcher, PendingCount};
use crate::locks::{DependencyGraph, LockTable};

type Task = Vec<(u32, Access)>;

impl PendingCount for AtomicU32 {
    fn new(count: u32) -> Self {
        Self::new(count)
    }

    fn decrement(&self, ordering: Ordering) -> u32 {
        self.fetch_sub(1, ordering)
    }
}

fn generate_tasks(seed: u64, task_count: usize, account_count: u32) -> Vec<Task> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut generate_task = || {
        (0..random.random_range(0..4))
            .map(|_| {
                (
                    random.random_range(0..account_count),
                    if random.random() { Access::Read } else { Access::Write },
                )
            })
            .collect()
    };
    (0..task_count).map(|_| generate_task()).collect()
}

fn build_graph(tasks: &[Task]) -> DependencyGraph {
    let mut locks = LockTable::with_capacity(tasks.len());
    for task in tasks {
        locks.add_task();
        task.iter().for_each(|(id, access)| locks.request_lock(Resource::Account(AccountId(*id)), *access));
    }
    locks.finish_graph()
}

fn have_conflict(first: &Task, second: &Task) -> bool {
    first.iter().any(|(id, access)| {
        second.iter().any(|(other_id, other_access)| {
            id == other_id && [*access, *other_access].contains(&Access::Write)
        })
    })
}

#[test]
fn the_graph_orders_every_conflict_and_has_no_other_edge() {
    for seed in 0..500 {
        let tasks = generate_tasks(seed, 40, 8);
        let graph = build_graph(&tasks);
        let mut descendants = [0u64; 40];
        for task in (0..tasks.len()).rev() {
            for successor in graph.get_successors(task as u32).iter().map(|successor| *successor as usize) {
                assert!(successor > task && have_conflict(&tasks[task], &tasks[successor]), "seed {seed}");
                descendants[task] |= 1 << successor | descendants[successor];
            }
            for later in (task + 1..tasks.len()).filter(|later| have_conflict(&tasks[task], &tasks[*later])) {
                assert_ne!(descendants[task] & 1 << later, 0, "seed {seed}: task {later} may precede {task}");
            }
        }
    }
}

#[test]
fn a_task_that_writes_two_accounts_joins_their_components() {
    let build_task = |ids: &[u32]| Vec::from_iter(ids.iter().map(|id| (*id, Access::Write)));
    let mut tasks = Vec::from([0, 1, 2, 0, 1, 2].map(|id| build_task(&[id])));
    assert_eq!(build_graph(&tasks).compute_largest_component(&[1, 2, 4, 1, 2, 4]), 8);
    tasks.push(build_task(&[1, 2]));
    assert_eq!(build_graph(&tasks).compute_largest_component(&[1, 2, 4, 1, 2, 4, 16]), 28);
}

#[test]
fn long_independent_chains_start_in_separate_chunks() {
    let tasks = Vec::from_iter((0..30).map(|index| vec![(index % 3, Access::Write)]));
    let (graph, mut chunks) = (build_graph(&tasks), Vec::new());
    Dispatcher::<std::sync::atomic::AtomicU32>::new(&graph, &[1; 30], 10).start(|chunk| chunks.push(chunk));
    assert_eq!(chunks, [[0], [1], [2]]);
}

/// The state of one explored execution. Its mutexes are not modeled, so they add no interleavings.
struct Model {
    tasks: &'static [Task],
    dispatcher: Dispatcher<'static, AtomicU32>,
    run_counts: Mutex<Vec<u32>>,
    threads: Mutex<Vec<shuttle::thread::JoinHandle<()>>>,
}

fn spawn_chunk(model: &Arc<Model>, chunk: Vec<u32>) {
    let shared = model.clone();
    let thread = shuttle::thread::spawn(move || {
        let execute = |queued: &[u32]| {
            let task = queued[0] as usize;
            for earlier in
                (0..task).filter(|earlier| have_conflict(&shared.tasks[*earlier], &shared.tasks[task]))
            {
                assert_eq!(shared.run_counts.lock().unwrap()[earlier], 1, "task {task} ran before {earlier}");
            }
            // Other workers may run while this task holds its locks.
            shuttle::thread::sleep(std::time::Duration::ZERO);
            shared.run_counts.lock().unwrap()[task] += 1;
            ControlFlow::Continue(())
        };
        shared.dispatcher.run_chunk(chunk, execute, |chunk| spawn_chunk(&shared, chunk));
    });
    model.threads.lock().unwrap().push(thread);
}

/// Returns an execution that asserts that each task runs once, after every earlier conflicting task.
fn build_execution(tasks: Vec<Task>, graph: DependencyGraph, chunk_weight: u64) -> impl Fn() + Send + Sync {
    let (weights, tasks, graph) =
        (&*vec![1; tasks.len()].leak(), &*tasks.leak(), &*Box::leak(Box::new(graph)));
    move || {
        let model = Arc::new(Model {
            tasks,
            dispatcher: Dispatcher::new(graph, weights, chunk_weight),
            run_counts: Mutex::new(vec![0; tasks.len()]),
            threads: Mutex::default(),
        });
        model.dispatcher.start(|chunk| spawn_chunk(&model, chunk));
        std::iter::from_fn(|| model.threads.lock().unwrap().pop()).for_each(|thread| thread.join().unwrap());
        assert!(model.run_counts.lock().unwrap().iter().all(|count| *count == 1));
    }
}

/// Two writers, then a task that waits for both.
fn build_join_tasks() -> Vec<Task> {
    vec![vec![(0, Access::Write)], vec![(1, Access::Write)], vec![(0, Access::Write), (1, Access::Read)]]
}

#[test]
fn every_interleaving_of_a_join_respects_the_locks() {
    shuttle::check_dfs(build_execution(build_join_tasks(), build_graph(&build_join_tasks()), 1), None);
}

#[test]
#[should_panic(expected = "task 2 ran before 1")]
fn the_exploration_finds_a_dropped_dependency() {
    let mut incomplete_tasks = build_join_tasks();
    incomplete_tasks[2].pop();
    shuttle::check_dfs(build_execution(build_join_tasks(), build_graph(&incomplete_tasks), 1), None);
}

#[test]
fn sampled_interleavings_of_random_blocks_respect_the_locks() {
    for seed in 0..60 {
        let tasks = generate_tasks(seed, 16, 6);
        let graph = build_graph(&tasks);
        let scheduler = shuttle::scheduler::RandomScheduler::new_from_seed(seed, 300);
        shuttle::Runner::new(scheduler, shuttle::Config::new()).run(build_execution(
            tasks,
            graph,
            1 + seed % 3,
        ));
    }
}
