//! Releases locks and groups ready tasks into chunks. This is all of the scheduler's synchronization.
//!
//! No worker waits or spins. The worker that releases a task's last lock owns that task, and hands tasks to
//! other workers only in chunks that are worth a wake-up.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, Ordering};

use crate::locks::DependencyGraph;

/// The number of predecessors that a task still waits for. Tests substitute a model-checked atomic.
pub(crate) trait PendingCount {
    fn new(count: u32) -> Self;
    /// Returns the count before the decrement.
    fn decrement(&self, ordering: Ordering) -> u32;
}

impl PendingCount for AtomicU32 {
    fn new(count: u32) -> Self {
        Self::new(count)
    }

    fn decrement(&self, ordering: Ordering) -> u32 {
        self.fetch_sub(1, ordering)
    }
}

pub(crate) struct Dispatcher<'a, C> {
    graph: &'a DependencyGraph,
    weights: &'a [u32],
    chunk_weight: u64,
    pending_counts: Vec<C>,
}

impl<'a, C: PendingCount> Dispatcher<'a, C> {
    pub(crate) fn new(graph: &'a DependencyGraph, weights: &'a [u32], chunk_weight: u64) -> Self {
        let pending_counts = graph.predecessor_counts.iter().map(|count| C::new(*count)).collect();
        Self { graph, weights, chunk_weight, pending_counts }
    }

    fn get_weight(&self, task: u32) -> u64 {
        self.weights[task as usize].into()
    }

    /// Passes the tasks that have no predecessor to `hand_off`, in chunks. A task counts with the longest chain
    /// that starts at it, so that long independent chains go to different workers.
    pub(crate) fn start(&self, mut hand_off: impl FnMut(Vec<u32>)) {
        let (mut chunk, mut weight) = (Vec::new(), 0);
        let path_weights = self.graph.compute_path_weights(self.weights);
        for (task, _) in (0..).zip(&self.graph.predecessor_counts).filter(|(_, count)| **count == 0) {
            chunk.push(task);
            weight += path_weights[task as usize];
            if weight >= self.chunk_weight {
                hand_off(std::mem::take(&mut chunk));
                weight = 0;
            }
        }
        if !chunk.is_empty() {
            hand_off(chunk);
        }
    }

    /// Runs `ready` and the tasks that become ready as a result, until `execute` breaks.
    /// `execute` receives the task to run, followed by those that are queued after it.
    pub(crate) fn run_chunk(
        &self,
        mut ready: Vec<u32>,
        mut execute: impl FnMut(&[u32]) -> ControlFlow<()>,
        mut hand_off: impl FnMut(Vec<u32>),
    ) {
        let mut queued_weight: u64 = ready.iter().map(|task| self.get_weight(*task)).sum();
        let mut position = 0;
        while let Some(&task) = ready.get(position) {
            if execute(&ready[position..]).is_break() {
                return;
            }
            position += 1;
            queued_weight -= self.get_weight(task);
            for &successor in self.graph.get_successors(task) {
                // Release publishes this task's writes; Acquire makes every predecessor's writes visible.
                if self.pending_counts[successor as usize].decrement(Ordering::AcqRel) == 1 {
                    ready.push(successor);
                    queued_weight += self.get_weight(successor);
                }
            }
            if queued_weight >= 2 * self.chunk_weight && ready.len() - position > 1 {
                let chunk = ready.split_off((position + ready.len()) / 2);
                queued_weight -= chunk.iter().map(|task| self.get_weight(*task)).sum::<u64>();
                hand_off(chunk);
            }
        }
    }
}
