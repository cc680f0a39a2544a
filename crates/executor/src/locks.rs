//! Lock bookkeeping: one FIFO read/write queue per resource, resolved into a dependency graph.
//!
//! Tasks request their locks in block order, so the order of every queue is known before execution. A writer
//! follows the readers since the previous writer, or that writer if there are none; a reader follows the
//! previous writer. This module has no threads.

use foldhash::{HashMap, HashMapExt};
use mesa_types::Resource;
use mesa_types::instruction::Access;

const NONE: u32 = u32::MAX;

/// The tail of one resource's queue.
struct Queue {
    writer: u32,
    /// The head of the list, in `LockTable::readers`, of the readers that follow `writer`.
    reader_list: u32,
}

/// Builds a [`DependencyGraph`]. Tasks are numbered from 0 in the order in which they are added.
pub(crate) struct LockTable {
    // The hasher is seeded randomly, because transactions choose the keys.
    queues: HashMap<u64, Queue>,
    /// Linked lists of (task, next element).
    readers: Vec<(u32, u32)>,
    /// (predecessor, successor), sorted by successor.
    edges: Vec<(u32, u32)>,
    task_count: u32,
}

impl LockTable {
    pub(crate) fn with_capacity(task_count: usize) -> Self {
        let queues = HashMap::with_capacity(3 * task_count);
        Self { queues, readers: Vec::new(), edges: Vec::with_capacity(task_count), task_count: 0 }
    }

    /// Starts the next task.
    pub(crate) fn add_task(&mut self) {
        self.task_count += 1;
    }

    /// Queues the latest task on `resource`. A task may request a resource repeatedly.
    pub(crate) fn request_lock(&mut self, resource: Resource, access: Access) {
        let task = self.task_count - 1;
        let queue =
            self.queues.entry(pack_resource(resource)).or_insert(Queue { writer: NONE, reader_list: NONE });
        if queue.writer == task {
            return;
        }
        let mut add_edge = |predecessor| {
            if predecessor != NONE && predecessor != task && self.edges.last() != Some(&(predecessor, task)) {
                self.edges.push((predecessor, task));
            }
        };
        if access == Access::Read || queue.reader_list == NONE {
            add_edge(queue.writer);
        }
        match access {
            Access::Read => {
                self.readers.push((task, queue.reader_list));
                queue.reader_list = self.readers.len() as u32 - 1;
            }
            Access::Write => {
                while let Some(&(reader, next)) = self.readers.get(queue.reader_list as usize) {
                    add_edge(reader);
                    queue.reader_list = next;
                }
                queue.writer = task;
            }
        }
    }

    pub(crate) fn finish_graph(self) -> DependencyGraph {
        let mut predecessor_counts = vec![0; self.task_count as usize];
        let mut offsets = vec![0; self.task_count as usize + 1];
        for &(predecessor, successor) in &self.edges {
            predecessor_counts[successor as usize] += 1;
            offsets[predecessor as usize] += 1;
        }
        for task in 1..offsets.len() {
            offsets[task] += offsets[task - 1];
        }
        let mut successors = vec![0; self.edges.len()];
        for &(predecessor, successor) in self.edges.iter().rev() {
            offsets[predecessor as usize] -= 1;
            successors[offsets[predecessor as usize] as usize] = successor;
        }
        DependencyGraph { predecessor_counts, offsets, successors }
    }
}

fn pack_resource(resource: Resource) -> u64 {
    let (kind, id) = match resource {
        Resource::Wallet(id) => (0, id.0),
        Resource::Account(id) => (1, id.0),
        Resource::Asset(id) => (2, id.0),
        Resource::Market(id) => (3, id.0),
        Resource::Holds(_) => (4, 0),
        Resource::Registry(_) => (5, 0),
    };
    kind << 32 | u64::from(id)
}

/// For each task, the later tasks that wait for one of its locks. An edge may repeat.
pub(crate) struct DependencyGraph {
    pub(crate) predecessor_counts: Vec<u32>,
    offsets: Vec<u32>,
    successors: Vec<u32>,
}

impl DependencyGraph {
    pub(crate) fn get_successors(&self, task: u32) -> &[u32] {
        &self.successors[self.offsets[task as usize] as usize..self.offsets[task as usize + 1] as usize]
    }

    /// Computes the largest sum of `weights` over a set of tasks that edges connect, in either direction.
    pub(crate) fn compute_largest_component(&self, weights: &[u32]) -> u64 {
        fn find_root(parents: &mut [u32], mut task: u32) -> u32 {
            while parents[task as usize] != task {
                parents[task as usize] = parents[parents[task as usize] as usize];
                task = parents[task as usize];
            }
            task
        }
        let mut parents = Vec::from_iter(0..weights.len() as u32);
        for task in 0..weights.len() as u32 {
            for successor in self.get_successors(task) {
                let roots = [task, *successor].map(|task| find_root(&mut parents, task));
                parents[roots[0].max(roots[1]) as usize] = roots[0].min(roots[1]);
            }
        }
        let mut component_weights = vec![0; weights.len()];
        for (task, weight) in (0..).zip(weights) {
            component_weights[find_root(&mut parents, task) as usize] += u64::from(*weight);
        }
        component_weights.into_iter().max().unwrap_or(0)
    }

    /// Computes, for each task, the largest sum of `weights` along a path that starts at it.
    pub(crate) fn compute_path_weights(&self, weights: &[u32]) -> Vec<u64> {
        let mut path_weights = vec![0; weights.len()];
        for task in (0..weights.len()).rev() {
            let successors = self.get_successors(task as u32).iter();
            let longest = successors.map(|successor| path_weights[*successor as usize]).max();
            path_weights[task] = u64::from(weights[task]) + longest.unwrap_or(0);
        }
        path_weights
    }
}
