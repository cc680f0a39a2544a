//! Selects among the validators of one chain: retries after an error, and hedges while one is unresponsive.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::methods::GetGenesis;
use mesa_api::{Context, ErrorCode, ServedResponse};
use mesa_types::Slot;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::access::{Keyring, TokenScope};
use crate::chain_selection::{GenesisAnswer, SelectedChain};
use crate::prober::{Prober, Route};
use crate::socket::backoff::ConnectBackoff;
use crate::{ClientError, Connection};

/// The pause after every validator has failed once.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a validator gets no submission after it has failed one.
pub(crate) const ERROR_SUSPENSION: Duration = Duration::from_secs(1);
/// How long a validator gets no submission after it has reported an outcome that the chain contradicts.
const CONTRADICTION_SUSPENSION: Duration = Duration::from_secs(60);
/// How long confirmed reads wait for the slot of an outcome. It is unproven, and a node that lags longer is stale.
const OUTCOME_SLOT_LIFETIME: Duration = Duration::from_secs(10);
/// How long a connection attempt runs before the next validator is tried too.
const CONNECT_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// A validator that stays unresponsive for this much longer counts as frozen.
const FROZEN_TIMEOUT: Duration = Duration::from_secs(1);
/// The age below which a working connection is not replaced.
const MIN_CONNECTION_LIFETIME: Duration = Duration::from_secs(5);

/// The connections to a list of validators, of which one is active.
pub(crate) struct Endpoints {
    pub keyring: Arc<Keyring>,
    endpoints: Vec<Endpoint>,
    active_index: AtomicUsize,
    /// The highest block in an answer to a submission.
    outcome_height: AtomicU64,
    /// The highest recent slot in such an answer, and when it was reported.
    outcome_slot: Mutex<Option<(Slot, Instant)>>,
    /// The node that gave the latest such answer.
    reporter_index: AtomicUsize,
    pub prober: Prober,
    request_timeout: Duration,
    reported_end: Mutex<Option<ClientError>>,
}

struct Endpoint {
    address: String,
    /// With the time at which it was opened.
    connection: Mutex<Option<(Connection, Instant)>>,
    connect_lock: tokio::sync::Mutex<()>,
    backoff: ConnectBackoff,
}

/// Returns the time `timeout` from now. Unlike an addition, it accepts [`Duration::MAX`].
pub(crate) fn compute_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(u32::MAX.into()))
}

/// Returns the most informative of `errors`, which several nodes returned for one request.
///
/// Missing history gets a `retry_after_ms` if a node that may have it was unavailable.
pub(crate) fn select_error(errors: Vec<ClientError>) -> ClientError {
    let lacks_history = |error: &ClientError| error.get_code() == Some(ErrorCode::HistoryUnavailable);
    let outage = errors.iter().find(|error| {
        matches!(error, ClientError::Transport { .. } | ClientError::Rpc(_))
            && error.is_retryable()
            && !lacks_history(error)
    });
    let outage = outage.map(ToString::to_string);
    let mut selected = errors.into_iter().max_by_key(rank_error).expect("each attempt has failed");
    if let Some(outage) = outage.filter(|_| lacks_history(&selected) && !selected.is_permanent())
        && let ClientError::Rpc(error) = &mut selected
    {
        error.message += &format!("; another node may have it, but is unavailable: {outage}");
        error.data.retry_after_ms = Some(RETRY_DELAY.as_millis() as u64);
    }
    selected
}

/// Orders the errors of several nodes: a contradiction precedes an RPC error, and that a transport error. Callers act on
/// pruned or missing history, so a node that lags must not hide it. A node that is only busy may have that history.
fn rank_error(error: &ClientError) -> [bool; 8] {
    [
        error.is_contradiction(),
        error.is_chain_end(),
        !matches!(error, ClientError::Transport { .. }),
        error.is_retryable(),
        error.is_permanent(),
        error.get_code() == Some(ErrorCode::Overloaded),
        matches!(error, ClientError::Rpc(error) if error.data.pruned_timestamp_ms.is_some()),
        error.get_code() == Some(ErrorCode::HistoryUnavailable),
    ]
}

impl Endpoints {
    pub(crate) fn new(
        addresses: &[impl AsRef<str>],
        request_timeout: Duration,
        keyring: Arc<Keyring>,
    ) -> Result<Self, ClientError> {
        if addresses.is_empty() {
            return Err(ClientError::InvalidInput("addresses is empty, expected at least one".into()));
        }
        let endpoints = addresses.iter().map(|address| Endpoint {
            address: address.as_ref().to_owned(),
            connection: None.into(),
            connect_lock: ().into(),
            backoff: ConnectBackoff::default(),
        });
        Ok(Self {
            keyring,
            endpoints: endpoints.collect(),
            active_index: 0.into(),
            outcome_height: 0.into(),
            outcome_slot: None.into(),
            reporter_index: 0.into(),
            prober: Prober::new(addresses.len()),
            request_timeout,
            reported_end: None.into(),
        })
    }

    pub(crate) fn get_count(&self) -> usize {
        self.endpoints.len()
    }

    pub(crate) fn get_address(&self, index: usize) -> &str {
        &self.endpoints[index].address
    }

    pub(crate) fn get_backoff(&self, index: usize) -> &ConnectBackoff {
        &self.endpoints[index].backoff
    }

    /// Whether a node has refused its latest connection because it is busy.
    pub(crate) fn has_busy_node(&self) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.backoff.is_busy())
    }

    /// Pauses after every node has failed, until one may be tried again or until `deadline`.
    pub(crate) async fn wait_for_retry(&self, deadline: Instant) {
        let delays = self.endpoints.iter().map(|endpoint| endpoint.backoff.get_delay());
        tokio::time::sleep(delays.fold(deadline - Instant::now(), Duration::min).max(RETRY_DELAY)).await;
    }

    pub(crate) fn get_active_index(&self) -> usize {
        self.active_index.load(Ordering::Relaxed)
    }

    /// Returns the validator that the next submission goes to.
    pub(crate) fn get_submission_index(&self) -> usize {
        self.prober.get_target_index().unwrap_or_else(|| self.get_active_index())
    }

    /// Records that `index` reported an outcome at `context`. While measurements select the validator of a submission,
    /// reads follow the highest report, so that they include every outcome.
    pub(crate) fn record_outcome(&self, index: usize, Context { slot, height, .. }: Context) {
        self.reporter_index.store(index, Ordering::Relaxed);
        let mut latest = self.outcome_slot.lock();
        if latest.is_none_or(|(other, time)| other < slot || time.elapsed() >= OUTCOME_SLOT_LIFETIME) {
            *latest = Some((slot, Instant::now()));
        }
        if self.outcome_height.fetch_max(height, Ordering::Relaxed) <= height
            && self.prober.get_target_index().is_some()
        {
            self.active_index.store(index, Ordering::Relaxed);
        }
    }

    /// Returns the slot that a confirmed read must reach to include every reported outcome.
    pub(crate) fn get_outcome_slot(&self) -> Option<Slot> {
        self.outcome_slot
            .lock()
            .filter(|(_, time)| time.elapsed() < OUTCOME_SLOT_LIFETIME)
            .map(|(slot, _)| slot)
    }

    /// Moves submissions and reads away from the node that reported the latest outcome.
    pub(crate) fn avoid_reporter(&self) {
        self.avoid_endpoint(self.reporter_index.load(Ordering::Relaxed));
        self.outcome_height.store(0, Ordering::Relaxed);
        *self.outcome_slot.lock() = None;
    }

    /// Moves submissions and reads away from the node at `index`, whose report the chain contradicts.
    pub(crate) fn avoid_endpoint(&self, index: usize) {
        self.prober.suspend_endpoint(index, CONTRADICTION_SUSPENSION);
        self.fail_over(index);
    }

    pub(crate) fn set_active_index(&self, index: usize) {
        self.active_index.store(index, Ordering::Relaxed);
    }

    /// Makes the endpoint after `failed_index` active, unless another call has replaced `failed_index` already.
    pub(crate) fn fail_over(&self, failed_index: usize) {
        self.replace_active_index(failed_index, (failed_index + 1) % self.get_count());
    }

    fn replace_active_index(&self, old_index: usize, new_index: usize) {
        self.active_index.compare_exchange(old_index, new_index, Ordering::Relaxed, Ordering::Relaxed).ok();
    }

    fn find_connection(&self, index: usize) -> Option<Connection> {
        self.endpoints[index]
            .connection
            .lock()
            .clone()
            .map(|(connection, _)| connection)
            .filter(Connection::is_open)
    }

    /// Makes later calls to `index` reconnect, because a load balancer there may then select another validator.
    /// Calls in progress continue.
    pub(crate) fn retire_connection(&self, index: usize) {
        self.endpoints[index]
            .connection
            .lock()
            .take_if(|(_, time)| time.elapsed() >= MIN_CONNECTION_LIFETIME);
    }

    pub(crate) fn close_other_connections(&self, kept_index: usize) {
        for index in (0..self.get_count()).filter(|index| *index != kept_index) {
            *self.endpoints[index].connection.lock() = None;
        }
    }

    /// Opens a new connection to the node at `index`, and returns it with the node's unchecked genesis.
    pub(crate) async fn fetch_genesis(&self, index: usize) -> Result<GenesisAnswer, ClientError> {
        let connect = async {
            let connection = Connection::connect(self.get_address(index)).await?;
            let connection =
                connection.with_timeout(self.request_timeout).with_token_scope(TokenScope::Unchecked);
            let ServedResponse { value: info, stale, .. } =
                connection.call_with_staleness(&GetGenesis {}).await?;
            Ok(GenesisAnswer { connection, info, is_stale: stale.is_some() })
        };
        self.get_backoff(index).run_attempt(connect).await
    }

    /// Replaces the connection to the node at `index`, after checking that `info` describes `chain`.
    pub(crate) fn adopt_connection(
        &self,
        index: usize,
        chain: SelectedChain,
        GenesisAnswer { connection, info, .. }: &GenesisAnswer,
    ) -> Result<Connection, ClientError> {
        chain.check_node(self.get_address(index), info).inspect_err(|error| {
            if error.is_chain_end() {
                *self.reported_end.lock() = Some(error.clone());
            }
        })?;
        // An ended chain refuses a read of the current state.
        let connection =
            connection.clone().with_default_min_slot(chain.tip.map(|_| Slot::GENESIS)).with_read_limit();
        let connection =
            connection.with_token_scope(TokenScope::Client(chain.chain_id, self.keyring.clone()));
        *self.endpoints[index].connection.lock() = Some((connection.clone(), Instant::now()));
        Ok(connection)
    }

    /// Returns the latest report of any node that the chain has ended.
    pub(crate) fn get_reported_end(&self) -> Option<ClientError> {
        self.reported_end.lock().clone()
    }

    /// Returns the connection to `index`, or a new one if that is closed, or is idle and answers no probe.
    async fn connect_endpoint(&self, index: usize, chain: SelectedChain) -> Result<Connection, ClientError> {
        let _guard = self.endpoints[index].connect_lock.lock().await;
        if let Some(connection) = self.find_connection(index)
            && (!connection.is_idle() || connection.check_liveness().await)
        {
            return Ok(connection);
        }
        match self.fetch_genesis(index).await {
            Ok(answer) => self.adopt_connection(index, chain, &answer),
            // The node may only be slow.
            Err(error) => self.find_connection(index).ok_or(error),
        }
    }

    /// Runs `attempt` on the validator at `index`, connecting first if needed.
    pub(crate) async fn call_endpoint<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        index: usize,
        chain: SelectedChain,
        attempt: impl FnOnce(Connection) -> F,
    ) -> Result<T, ClientError> {
        let endpoint = &self.endpoints[index];
        // The timeout also bounds the wait behind other callers' connection attempts.
        let connection = match self.find_connection(index) {
            Some(connection) if !connection.is_idle() && endpoint.connect_lock.try_lock().is_ok() => {
                connection
            }
            _ => tokio::time::timeout(self.request_timeout, self.connect_endpoint(index, chain))
                .await
                .map_err(|error| ClientError::from_transport(&endpoint.address, error))??,
        };
        let result = attempt(connection).await;
        use ErrorCode::{CatchingUp, Halted, QuorumUnavailable, Timeout};
        match &result {
            Err(ClientError::Transport { .. }) => *endpoint.connection.lock() = None,
            Err(error)
                if matches!(error.get_code(), Some(CatchingUp | Halted | QuorumUnavailable | Timeout)) =>
            {
                self.retire_connection(index)
            }
            _ => {}
        }
        result
    }

    async fn wait_until_unresponsive(&self, index: usize) {
        if self.find_connection(index).is_none() {
            tokio::time::sleep(CONNECT_HEDGE_DELAY).await;
        }
        if let Some(connection) = self.find_connection(index) {
            connection.wait_until_unresponsive().await;
        }
    }

    /// Returns an error once `index` has answered neither a handshake nor a probe for over [`FROZEN_TIMEOUT`].
    pub(crate) async fn wait_until_frozen(&self, index: usize) -> ClientError {
        loop {
            self.wait_until_unresponsive(index).await;
            tokio::time::sleep(FROZEN_TIMEOUT).await;
            if self.find_connection(index).is_none_or(|connection| connection.is_unresponsive()) {
                return ClientError::from_transport(self.get_address(index), "it answers no probe");
            }
        }
    }

    /// Runs `attempt` on each validator at most once, from `first_index`, and returns the first result with its index.
    ///
    /// The next attempt starts when the latest one fails or its validator is unresponsive. Earlier attempts
    /// continue, so a validator that is only slow still answers first and stays active.
    pub(crate) async fn race_attempts<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        first_index: usize,
        attempt: impl Fn(usize) -> F,
    ) -> Result<(usize, T), ClientError> {
        self.race_range(first_index, first_index, false, attempt).await
    }

    /// Like [`Self::race_attempts`] for the validators from `first_index` up to the one before `end_index`.
    /// A submission also goes to each new target of the [`Prober`], and a read does if its validator has failed.
    pub(crate) async fn race_range<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        first_index: usize,
        end_index: usize,
        is_submission: bool,
        attempt: impl Fn(usize) -> F,
    ) -> Result<(usize, T), ClientError> {
        let start_attempt = |index| {
            let future = attempt(index);
            async move { (index, future.await) }
        };
        let mut attempts = FuturesUnordered::from_iter([start_attempt(first_index)]);
        let (mut latest_index, mut errors) = (first_index, Vec::new());
        let later_indexes = (1..).map(|offset| (first_index + offset) % self.get_count());
        let mut unstarted = Vec::from_iter(later_indexes.take_while(|index| *index != end_index));
        loop {
            let (mut next_index, has_next) = (unstarted.first().copied(), !unstarted.is_empty());
            let is_next = |route: &Route| {
                (is_submission || route.has_failed[latest_index]) && unstarted.contains(&route.target_index)
            };
            tokio::select! {
                biased;
                Some((index, result)) = attempts.next() => match result {
                    Err(error) if error.is_retryable() || error.is_unsupported() || error.is_chain_end() => {
                        if !error.is_unsupported() {
                            self.fail_over(index);
                        }
                        if is_submission {
                            self.prober.suspend_endpoint(index, ERROR_SUSPENSION);
                        }
                        errors.push(error);
                        if index != latest_index || !has_next {
                            continue;
                        }
                    }
                    result => {
                        let active_index = self.get_active_index();
                        if index != first_index
                            && (self.prober.has_failed(active_index)
                                || self.find_connection(active_index).is_none_or(|active| active.is_unresponsive()))
                        {
                            self.replace_active_index(active_index, index);
                        }
                        return Ok((index, result?));
                    }
                },
                index = self.prober.wait_for_target(is_next), if has_next => next_index = Some(index),
                () = self.wait_until_unresponsive(latest_index), if has_next => {}
                else => return Err(select_error(errors)),
            }
            latest_index = next_index.expect("each branch that ends here requires has_next");
            unstarted.retain(|index| *index != latest_index);
            attempts.push(start_attempt(latest_index));
        }
    }
}
