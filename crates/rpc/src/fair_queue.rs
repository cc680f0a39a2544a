//! A queue of jobs for worker threads that divides their time among addresses, and then among each one's connections.
//!
//! Every address and connection has a virtual time, which its jobs' costs advance, and the lowest one is served next.
//! One that has used less than its share starts a little below the busy ones, so a light client passes their backlog.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use smallvec::SmallVec;

use crate::client::ClientConnection;

#[derive(Clone, Copy)]
pub(crate) enum QueueId {
    Admission,
    Reads,
    LargeMessages,
}

pub(crate) const QUEUE_COUNT: usize = 3;

/// How far a client may fall below the mean virtual time by using less than its share, or stay above it by using more.
/// It is the cost, in microseconds, of a few typical jobs.
const MAX_LAG_US: u64 = 4_000;
const MAX_LEAD_US: u64 = 100_000;

/// The virtual times of an address in one queue. Only that queue's lock holder uses them.
#[derive(Default)]
pub(crate) struct ServiceTimes {
    own: AtomicU64,
    connection_mean: AtomicU64,
}

/// A client that has queued or running jobs. Each job holds a charge that bounds their number.
struct Flow<T> {
    client: Arc<ClientConnection>,
    jobs: VecDeque<T>,
    turn_count: usize,
    resume_time: Option<Instant>,
}

struct State<T> {
    flows: Vec<Flow<T>>,
    source_mean: u64,
    is_closed: bool,
}

pub(crate) struct FairQueue<T> {
    index: usize,
    /// The threads that one client may occupy at once.
    max_turns: usize,
    state: Mutex<State<T>>,
    has_jobs: Condvar,
}

/// Charges `cost` to the virtual `time` of one of `member_count` active members, and returns their next `mean`.
fn advance_times(time: &AtomicU64, mean: u64, member_count: usize, cost: u64) -> u64 {
    let next_mean = mean + cost / member_count as u64;
    // A busy member would otherwise keep the credit with which it started, and a light one could not pass it.
    let next_time = time.load(Relaxed).min(mean + MAX_LEAD_US) + cost;
    time.store(next_time.max(next_mean.min(next_time + cost / 32)), Relaxed);
    next_mean
}

impl<T> State<T> {
    fn find_flow(&mut self, client: &Arc<ClientConnection>) -> Option<&mut Flow<T>> {
        self.flows.iter_mut().find(|flow| Arc::ptr_eq(&flow.client, client))
    }

    fn remove_idle_flows(&mut self) {
        self.flows.retain(|flow| !flow.jobs.is_empty() || flow.turn_count > 0 || flow.resume_time.is_some());
    }
}

impl<T> FairQueue<T> {
    pub fn new(id: QueueId, max_turns: usize) -> Self {
        let state = Mutex::new(State { flows: Vec::new(), source_mean: 0, is_closed: false });
        Self { index: id as usize, max_turns, state, has_jobs: Condvar::new() }
    }

    pub fn push_job(&self, client: &Arc<ClientConnection>, job: T) {
        let mut state = self.state.lock();
        match state.find_flow(client) {
            Some(flow) => flow.jobs.push_back(job),
            None => {
                let source = &client.get_source().service_times[self.index];
                source.own.fetch_max(state.source_mean.saturating_sub(MAX_LAG_US), Relaxed);
                let earliest_time = source.connection_mean.load(Relaxed).saturating_sub(MAX_LAG_US);
                client.virtual_times[self.index].fetch_max(earliest_time, Relaxed);
                state.flows.push(Flow {
                    client: client.clone(),
                    jobs: [job].into(),
                    turn_count: 0,
                    resume_time: None,
                });
            }
        }
        drop(state);
        self.has_jobs.notify_one();
    }

    /// Blocks until a client has its turn, and returns it with its first job. Returns `None` once the queue is closed.
    pub fn wait_for_turn(&self) -> Option<(Arc<ClientConnection>, T)> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(turn) = self.start_turn(&mut state) {
                return Some(turn);
            }
            match state.flows.iter().filter_map(|flow| flow.resume_time).min() {
                Some(deadline) => drop(self.has_jobs.wait_until(&mut state, deadline)),
                None => self.has_jobs.wait(&mut state),
            }
        }
        None
    }

    /// Like [`Self::wait_for_turn`], without waiting.
    pub fn try_start_turn(&self) -> Option<(Arc<ClientConnection>, T)> {
        self.start_turn(&mut self.state.lock())
    }

    fn start_turn(&self, state: &mut State<T>) -> Option<(Arc<ClientConnection>, T)> {
        for flow in &mut state.flows {
            flow.resume_time.take_if(|time| *time <= Instant::now());
        }
        state.remove_idle_flows();
        let is_ready = |flow: &&mut Flow<T>| {
            !flow.jobs.is_empty() && flow.turn_count < self.max_turns && flow.resume_time.is_none()
        };
        let flow = state.flows.iter_mut().filter(is_ready).min_by_key(|Flow { client, .. }| {
            [&client.get_source().service_times[self.index].own, &client.virtual_times[self.index]]
                .map(|time| time.load(Relaxed))
        })?;
        flow.turn_count += 1;
        Some((flow.client.clone(), flow.jobs.pop_front()?))
    }

    /// Takes the next job of `client`, which has its turn.
    pub fn pop_job(&self, client: &Arc<ClientConnection>) -> Option<T> {
        self.state.lock().find_flow(client)?.jobs.pop_front()
    }

    /// Returns the number of clients that have queued or running jobs, or have just had some.
    pub fn count_flows(&self) -> usize {
        self.state.lock().flows.len()
    }

    /// Removes the first queued job of `client` that `is_selected` accepts. The caller drops it, outside the lock.
    pub fn take_job(&self, client: &Arc<ClientConnection>, is_selected: impl Fn(&T) -> bool) -> Option<T> {
        let mut state = self.state.lock();
        let jobs = &mut state.find_flow(client)?.jobs;
        let job = jobs.remove(jobs.iter().position(is_selected)?);
        state.remove_idle_flows();
        job
    }

    /// Removes the queued jobs of the clients that `is_selected` accepts. The caller drops them, outside the lock.
    pub fn take_client_jobs(&self, is_selected: impl Fn(&ClientConnection) -> bool) -> Vec<T> {
        let mut state = self.state.lock();
        let flows = state.flows.iter_mut().filter(|flow| is_selected(&flow.client));
        let jobs = flows.flat_map(|flow| flow.jobs.drain(..)).collect();
        state.remove_idle_flows();
        jobs
    }

    /// Charges `client` for its turn, makes `unfinished_job` its next job, and serves it no more during `pause`.
    pub fn end_turn(
        &self,
        client: &Arc<ClientConnection>,
        cost_us: u64,
        pause: Duration,
        unfinished_job: Option<T>,
    ) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let source = &client.get_source().service_times[self.index];
        let sibling_count = state
            .flows
            .iter()
            .filter(|flow| Arc::ptr_eq(flow.client.get_source(), client.get_source()))
            .count();
        let mut sources: SmallVec<[_; 16]> =
            state.flows.iter().map(|flow| Arc::as_ptr(flow.client.get_source())).collect();
        sources.sort_unstable();
        sources.dedup();
        let connection_mean = source.connection_mean.load(Relaxed);
        let next_mean =
            advance_times(&client.virtual_times[self.index], connection_mean, sibling_count, cost_us);
        source.connection_mean.store(next_mean, Relaxed);
        state.source_mean = advance_times(&source.own, state.source_mean, sources.len(), cost_us);

        let flow = state.find_flow(client).expect("a flow lasts while it has a turn");
        flow.turn_count -= 1;
        flow.resume_time = (!pause.is_zero()).then(|| Instant::now() + pause);
        unfinished_job.into_iter().for_each(|job| flow.jobs.push_front(job));
        // The caller looks for the next turn itself, so only further work needs another thread.
        let has_further_work = state.flows.iter().filter(|flow| !flow.jobs.is_empty()).count() > 1;
        drop(guard);
        if has_further_work {
            self.has_jobs.notify_one();
        }
    }

    /// Ends the worker threads.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_jobs.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RpcConfig;
    use crate::client_table::{ClientTable, Registration};

    fn register_clients<const N: usize>(hosts: [u8; N]) -> [Registration; N] {
        let table = ClientTable::new(&RpcConfig::default());
        hosts.map(|host| table.register_client([10, 0, 0, host].into()))
    }

    /// Runs one job, which is a pair of a client's index and a cost.
    fn run_job(queue: &FairQueue<(usize, u64)>) -> (usize, u64) {
        let (client, job) = queue.try_start_turn().unwrap();
        queue.end_turn(&client, job.1, Duration::ZERO, None);
        job
    }

    #[test]
    fn time_is_divided_among_addresses_and_then_connections_whatever_a_job_costs() {
        let (queue, clients) = (FairQueue::new(QueueId::Reads, 1), register_clients([1, 2, 2, 2]));
        for (index, cost) in [100, 50, 1000, 7000].into_iter().enumerate() {
            (0..40_000).for_each(|_| queue.push_job(&clients[index].0, (index, cost)));
        }
        let mut totals = [0; 4];
        while totals.iter().sum::<u64>() < 6_000_000 {
            let (index, cost) = run_job(&queue);
            totals[index] += cost;
        }
        for (actual, expected) in totals.into_iter().zip([3_000_000, 1_000_000, 1_000_000, 1_000_000]) {
            assert!(actual.abs_diff(expected) < expected / 20, "totals are {totals:?}");
        }
    }

    #[test]
    fn light_connection_passes_the_backlog_of_its_own_address() {
        let (queue, clients) = (FairQueue::new(QueueId::Reads, 1), register_clients([1; 17]));
        for (index, client) in clients.iter().enumerate().skip(1) {
            (0..1000).for_each(|_| queue.push_job(&client.0, (index, 800)));
        }
        (0..200).for_each(|_| _ = run_job(&queue));
        for _ in 0..100 {
            queue.push_job(&clients[0].0, (0, 5));
            assert_eq!(run_job(&queue).0, 0);
            (0..7).for_each(|_| _ = run_job(&queue));
        }
    }

    #[test]
    fn new_connections_do_not_starve_an_old_one() {
        let (queue, [old]) = (FairQueue::new(QueueId::Reads, 1), register_clients([1]));
        (0..1000).for_each(|_| queue.push_job(&old.0, (0, 1000)));
        let served_count = (0..1000).filter(|_| {
            if queue.state.lock().flows.iter().filter(|flow| !flow.jobs.is_empty()).count() == 1 {
                queue.push_job(&old.0.table.register_client([10, 0, 0, 1].into()).0, (1, 1000));
            }
            run_job(&queue).0 == 0
        });
        assert!((450..550).contains(&served_count.count()));
    }

    #[test]
    fn busy_or_paused_connection_gets_no_further_turn() {
        let (queue, [client]) = (FairQueue::new(QueueId::Reads, 2), register_clients([1]));
        (0..4).for_each(|job| queue.push_job(&client.0, job));
        assert_eq!([(); 3].map(|()| queue.try_start_turn().map(|turn| turn.1)), [Some(0), Some(1), None]);
        queue.end_turn(&client.0, 1, Duration::ZERO, Some(0));
        assert_eq!(queue.try_start_turn().map(|turn| turn.1), Some(0));
        queue.end_turn(&client.0, 1, Duration::from_secs(3600), None);
        assert!(queue.try_start_turn().is_none());
    }
}
