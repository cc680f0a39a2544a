//! Runs blocking requests concurrently, on threads that exist only during the call.
//!
//! The idle threads of a work-stealing pool spin, which took 70% of a page's CPU time (`journal/history-store.md`).

use std::sync::atomic::{AtomicUsize, Ordering};

/// So small that the C library keeps the stacks of all threads for reuse.
const STACK_BYTES: usize = 512 << 10;

/// Bounds the threads that all calls have started.
pub(super) struct ThreadBudget {
    free_count: AtomicUsize,
}

impl ThreadBudget {
    /// `thread_count` includes one caller.
    pub fn new(thread_count: usize) -> Self {
        Self { free_count: thread_count.saturating_sub(1).into() }
    }

    fn take_thread(&self) -> bool {
        self.free_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1))
            .is_ok()
    }

    fn return_thread(&self) {
        self.free_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Maps `items` in their order. The caller takes part, so it never waits for the budget, and calls may nest.
    pub fn map_items<T: Sync, R: Send>(&self, items: &[T], map: impl Fn(&T) -> R + Sync) -> Vec<R> {
        let next_index = AtomicUsize::new(0);
        let map_next = || {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            Some((index, map(items.get(index)?)))
        };
        let run_thread = || {
            let results = Vec::from_iter(std::iter::from_fn(map_next));
            self.return_thread();
            results
        };
        let mut results = std::thread::scope(|scope| {
            let (mut threads, mut results) = (Vec::new(), Vec::new());
            loop {
                // Cached items are done before many threads have started.
                while threads.len() + 1 < items.len()
                    && next_index.load(Ordering::Relaxed) + 1 < items.len()
                    && self.take_thread()
                {
                    match std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run_thread)
                    {
                        Ok(thread) => threads.push(thread),
                        Err(_) => {
                            self.return_thread();
                            break;
                        }
                    }
                }
                let Some(result) = map_next() else { break };
                results.push(result);
            }
            results.extend(
                threads.into_iter().flat_map(|thread| thread.join().expect("a request does not panic")),
            );
            results
        });
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn items_run_concurrently_within_the_budget_and_keep_their_order() {
        let (budget, barrier, running_count) = (ThreadBudget::new(4), Barrier::new(4), AtomicUsize::new(0));
        let items = Vec::from_iter(0..40);
        let results = budget.map_items(&items, |item| {
            assert!(running_count.fetch_add(1, Ordering::SeqCst) < 4);
            barrier.wait();
            running_count.fetch_sub(1, Ordering::SeqCst);
            *item
        });
        assert_eq!(results, items);
        let sums =
            budget.map_items(&items, |item| budget.map_items(&[*item, 1], |term| *term).iter().sum::<i32>());
        assert_eq!((sums, budget.free_count.into_inner()), (Vec::from_iter(1..41), 3));
    }
}
