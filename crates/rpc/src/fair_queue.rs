//! A queue of jobs for worker threads that divides their time among addresses, and then among each one's connections.
//!
//! Every address and connection has a virtual time, which its jobs' costs advance, and the lowest one is served next.
//! One that has used less than its share starts a little below the busy ones, so a light client passes their backlog.
//!
//! A connection's priority falls with over 32 KiB of requests in progress, a large response, or a batch of over 16
//! calls. One with over 2 KiB in progress counts the others of its address too. `streamTransactions` does not count.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashMap;

use crate::client::{ClientConnection, Source};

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
    /// That of the client when the flow began. A token can change the client's.
    source: Arc<Source>,
    jobs: VecDeque<T>,
    turn_count: usize,
    is_paused: bool,
    /// Whether its pause applies to all flows of `source`.
    pauses_source: bool,
    /// Its key in `ready_flows`, if it is there.
    ready_key: Option<ReadyKey>,
}

/// The address of a client's or a source's allocation, which its flows keep alive.
type Identity = usize;
/// A virtual time, and a sequence number that serves equal times in FIFO order.
type ReadyKey = (u64, u64);

fn get_identity<T>(value: &Arc<T>) -> Identity {
    Arc::as_ptr(value).addr()
}

/// The flows of one address.
#[derive(Default)]
struct SourceFlows {
    flow_count: usize,
    /// The flows with `pauses_source`.
    pause_count: usize,
    /// The flows that may start a turn.
    ready_flows: BTreeMap<ReadyKey, Identity>,
    /// Its key in `ready_sources`, if it is there.
    ready_key: Option<ReadyKey>,
}

struct State<T> {
    flows: FxHashMap<Identity, Flow<T>>,
    sources: FxHashMap<Identity, SourceFlows>,
    /// The sources that have a ready flow.
    ready_sources: BTreeMap<ReadyKey, Identity>,
    /// The paused flows, by the time at which they resume.
    resume_times: BTreeSet<(Instant, Identity)>,
    sequence_number: u64,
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

/// Moves `identity` from `key` to `next_key` in `order`, unless their virtual times are equal.
fn update_order(
    order: &mut BTreeMap<ReadyKey, Identity>,
    identity: Identity,
    key: &mut Option<ReadyKey>,
    next_key: Option<ReadyKey>,
) {
    if key.map(|key| key.0) != next_key.map(|key| key.0) {
        std::mem::replace(key, next_key).and_then(|key| order.remove(&key));
        order.extend(next_key.zip(Some(identity)));
    }
}

impl<T> FairQueue<T> {
    pub fn new(id: QueueId, max_turns: usize) -> Self {
        let (flows, sources, ready_sources, resume_times) = Default::default();
        let state = State {
            flows,
            sources,
            ready_sources,
            resume_times,
            sequence_number: 0,
            source_mean: 0,
            is_closed: false,
        };
        Self { index: id as usize, max_turns, state: state.into(), has_jobs: Condvar::new() }
    }

    /// Applies `change` to a flow, and then reorders it and its source, or removes it if it is idle.
    fn change_flow<R>(
        &self,
        state: &mut State<T>,
        identity: Identity,
        change: impl FnOnce(&mut Flow<T>) -> R,
    ) -> Option<R> {
        let flow = state.flows.get_mut(&identity)?;
        let was_pausing_source = flow.pauses_source;
        let output = change(flow);
        state.sequence_number += 1;
        let build_key = |time: &AtomicU64| (time.load(Relaxed), state.sequence_number);
        let source_identity = get_identity(&flow.source);
        let source = state.sources.get_mut(&source_identity).expect("a source lasts while it has a flow");
        source.pause_count =
            source.pause_count + usize::from(flow.pauses_source) - usize::from(was_pausing_source);
        let is_ready = !flow.jobs.is_empty() && flow.turn_count < self.max_turns && !flow.is_paused;
        let flow_key = is_ready.then(|| build_key(&flow.client.virtual_times[self.index]));
        update_order(&mut source.ready_flows, identity, &mut flow.ready_key, flow_key);
        let source_time = &flow.source.service_times[self.index].own;
        let source_key =
            (!source.ready_flows.is_empty() && source.pause_count == 0).then(|| build_key(source_time));
        update_order(&mut state.ready_sources, source_identity, &mut source.ready_key, source_key);
        if flow.jobs.is_empty() && flow.turn_count == 0 && !flow.is_paused {
            state.flows.remove(&identity);
            source.flow_count -= 1;
            if source.flow_count == 0 {
                state.sources.remove(&source_identity);
            }
        }
        Some(output)
    }

    pub fn push_job(&self, client: &Arc<ClientConnection>, job: T) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        state.flows.entry(get_identity(client)).or_insert_with(|| {
            let source = client.get_source().clone();
            let times = &source.service_times[self.index];
            times.own.fetch_max(state.source_mean.saturating_sub(MAX_LAG_US), Relaxed);
            let earliest_time = times.connection_mean.load(Relaxed).saturating_sub(MAX_LAG_US);
            client.virtual_times[self.index].fetch_max(earliest_time, Relaxed);
            state.sources.entry(get_identity(&source)).or_default().flow_count += 1;
            Flow {
                client: client.clone(),
                source,
                jobs: VecDeque::new(),
                turn_count: 0,
                is_paused: false,
                pauses_source: false,
                ready_key: None,
            }
        });
        self.change_flow(state, get_identity(client), |flow| flow.jobs.push_back(job));
        drop(guard);
        self.has_jobs.notify_one();
    }

    /// Blocks until a client has its turn, and returns it with its first job. Returns `None` once the queue is closed.
    pub fn wait_for_turn(&self) -> Option<(Arc<ClientConnection>, T)> {
        let mut state = self.state.lock();
        while !state.is_closed {
            if let Some(turn) = self.start_turn(&mut state) {
                return Some(turn);
            }
            match state.resume_times.first() {
                Some(&(deadline, _)) => drop(self.has_jobs.wait_until(&mut state, deadline)),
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
        while let Some(&(time, identity)) = state.resume_times.first()
            && time <= Instant::now()
        {
            state.resume_times.pop_first();
            self.change_flow(state, identity, |flow| (flow.is_paused, flow.pauses_source) = (false, false));
        }
        let source = &state.sources[state.ready_sources.first_key_value()?.1];
        self.change_flow(state, *source.ready_flows.first_key_value()?.1, |flow| {
            flow.turn_count += 1;
            Some((flow.client.clone(), flow.jobs.pop_front()?))
        })?
    }

    /// Takes the next job of `client`, which has its turn.
    pub fn pop_job(&self, client: &Arc<ClientConnection>) -> Option<T> {
        self.change_flow(&mut self.state.lock(), get_identity(client), |flow| flow.jobs.pop_front())?
    }

    /// Makes `job` the next one of `client`, which has its turn.
    pub fn return_job(&self, client: &Arc<ClientConnection>, job: T) {
        self.change_flow(&mut self.state.lock(), get_identity(client), |flow| flow.jobs.push_front(job));
    }

    /// Wakes a waiting thread if a turn is or will be due. Call it after [`Self::end_turn`] unless the caller is certain
    /// to look for the next turn itself.
    pub fn wake_worker(&self) {
        let state = self.state.lock();
        if !state.ready_sources.is_empty() || !state.resume_times.is_empty() {
            self.has_jobs.notify_one();
        }
    }

    /// Returns the number of clients that have queued or running jobs, or have just had some.
    pub fn count_flows(&self) -> usize {
        self.state.lock().flows.len()
    }

    /// Removes the first queued job of `client` that `is_selected` accepts. The caller drops it, outside the lock.
    pub fn take_job(&self, client: &Arc<ClientConnection>, is_selected: impl Fn(&T) -> bool) -> Option<T> {
        self.change_flow(&mut self.state.lock(), get_identity(client), |Flow { jobs, .. }| {
            jobs.remove(jobs.iter().position(is_selected)?)
        })?
    }

    /// Removes the queued jobs of the clients that `is_selected` accepts. The caller drops them, outside the lock.
    pub fn take_client_jobs(&self, is_selected: impl Fn(&ClientConnection) -> bool) -> Vec<T> {
        let mut state = self.state.lock();
        let flows = state.flows.iter().filter(|(_, flow)| is_selected(&flow.client));
        let identities = Vec::from_iter(flows.map(|(identity, _)| *identity));
        let take_jobs =
            |identity| self.change_flow(&mut state, identity, |flow| std::mem::take(&mut flow.jobs));
        identities.into_iter().filter_map(take_jobs).flatten().collect()
    }

    /// Extends the pause that ends the current turn of `client` to all connections of its address. That pause must not be zero.
    pub fn pause_source(&self, client: &Arc<ClientConnection>) {
        self.change_flow(&mut self.state.lock(), get_identity(client), |flow| flow.pauses_source = true);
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
        let source = state.flows[&get_identity(client)].source.clone();
        let (sibling_count, source) =
            (state.sources[&get_identity(&source)].flow_count, &source.service_times[self.index]);
        let connection_mean = source.connection_mean.load(Relaxed);
        let next_mean =
            advance_times(&client.virtual_times[self.index], connection_mean, sibling_count, cost_us);
        source.connection_mean.store(next_mean, Relaxed);
        state.source_mean = advance_times(&source.own, state.source_mean, state.sources.len(), cost_us);

        let is_paused = !pause.is_zero();
        state.resume_times.extend(is_paused.then(|| (Instant::now() + pause, get_identity(client))));
        self.change_flow(state, get_identity(client), |flow| {
            flow.turn_count -= 1;
            flow.is_paused |= is_paused;
            unfinished_job.into_iter().for_each(|job| flow.jobs.push_front(job));
        });
        // The caller looks for the next turn itself, so only further work needs another thread.
        let ready_counts =
            state.ready_sources.values().take(2).map(|source| state.sources[source].ready_flows.len());
        let has_further_work = ready_counts.sum::<usize>() + state.resume_times.len() > 1;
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
    fn paused_source_has_no_turn_on_any_connection_until_it_resumes() {
        for (pause, expected) in [(Duration::from_secs(3600), &[2][..]), (Duration::from_nanos(1), &[2, 1])] {
            let (queue, clients) = (FairQueue::new(QueueId::Admission, 1), register_clients([1, 1, 2]));
            queue.push_job(&clients[0].0, 0);
            let (client, _) = queue.try_start_turn().unwrap();
            queue.pause_source(&client);
            queue.end_turn(&client, 1, pause, None);
            (1..3).for_each(|index| queue.push_job(&clients[index].0, index));
            let jobs = Vec::from_iter(expected.iter().map(|_| queue.wait_for_turn().unwrap().1));
            assert_eq!((&jobs[..], queue.try_start_turn().is_none()), (expected, true));
        }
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
            if queue.state.lock().flows.values().filter(|flow| !flow.jobs.is_empty()).count() == 1 {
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
