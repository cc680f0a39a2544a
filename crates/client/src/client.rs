//! Calls with retries and failover between validators of one chain.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, TryFutureExt};
use mesa_api::limits::{MIN_READ_TIMEOUT, compute_read_timeout};
use mesa_api::methods::{GetSlot, GetStatus};
use mesa_api::{
    AddressError, ErrorCode, GenesisInfo, InheritedAddresses, Method, ReadMethod, ReadOptions, Response,
    ServedResponse, WalletAddress, WalletName,
};
use mesa_crypto::{Committee, SetHistory};
use mesa_types::{ChainId, Hash, Slot, WalletId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::access::Keyring;
use crate::chain_selection::{Answers, SelectedChain};
use crate::checks::{check_response, require};
use crate::failover::{Endpoints, compute_deadline, select_error};
use crate::item_limit::ItemLimit;
use crate::predecessor::OldArchives;
use crate::routing::DEFAULT_HEDGE_DELAY;
use crate::subscription::sockets::SocketPool;
use crate::validator_sets::KnownSets;
use crate::{ClientError, Connection};

/// The age up to which a slot reading serves as the base of an expiry slot.
const SLOT_CACHE_LIFETIME: Duration = Duration::from_secs(1);

/// The settings of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The chain to use. With `None`, the client uses the chain of over half of the listed nodes, or else the one chain
    /// of all that are not definitely down, so that a timeout fails with [`ClientError::AmbiguousChain`]. It then
    /// trusts them for the stake table that checks proofs.
    pub chain_id: Option<ChainId>,
    /// Whether the listed nodes may be archives of a chain that has ended, whose balances are out of date. Their word
    /// for the last block has no proof, so this has no effect with `chain_id`.
    pub allows_ended_chain: bool,
    /// The hash of a recent validator set. The client then accepts signatures only from that set and its successors,
    /// so the keys of retired validators cannot forge a proof.
    pub trusted_set: Option<Hash>,
    /// Whether one listed node suffices for an answer that has no proof. Otherwise such an answer needs validators
    /// with over 1/3 of the stake.
    pub trusts_node: bool,
    /// Whether a call fails with `forbidden` if a private node withholds a proof. Otherwise its answer counts as one
    /// that has no proof.
    pub requires_proofs: bool,
    /// The longest wait for one validator's response. Where 96 slots exceed 5 s, a validator may hold a read for
    /// that long, so reads wait longer by the difference. A request to an unresponsive validator is also sent to
    /// the next one much sooner. The download of a large message does not count.
    pub request_timeout: Duration,
    /// How long a call is retried. Each validator is tried at least once.
    pub retry_timeout: Duration,
    /// How long a submission waits for a final outcome. It should exceed `transaction_lifetime`.
    pub outcome_timeout: Duration,
    /// The approximate time from signing a transaction to its expiry slot.
    pub transaction_lifetime: Duration,
    /// A client that submits regularly uses the nearest healthy validator, and also another one once a probe's reply is
    /// at least this late. With `None`, it measures nothing and keeps the order of the list.
    pub hedge_delay: Option<Duration>,
    /// Whether every transaction has version 3 or 4, whose salt is a field. It is off because
    /// clients from before rules version 5 cannot decode those: they cannot capture such a hold, and show no
    /// counterparty. Turn it on once the network runs that version and every reader is upgraded
    /// (`journal/rules-version-5.md`). A transaction that needs that version anyway always has the field.
    pub uses_transaction_version_3: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            chain_id: None,
            allows_ended_chain: false,
            trusted_set: None,
            trusts_node: false,
            requires_proofs: false,
            request_timeout: Duration::from_secs(8),
            retry_timeout: Duration::from_secs(15),
            outcome_timeout: Duration::from_secs(120),
            transaction_lifetime: Duration::from_secs(30),
            hedge_delay: Some(DEFAULT_HEDGE_DELAY),
            uses_transaction_version_3: false,
        }
    }
}

impl ClientOptions {
    pub(crate) fn compute_call_timeout(&self, slot_duration_ms: u64) -> Duration {
        self.request_timeout.saturating_add(compute_read_timeout(slot_duration_ms) - MIN_READ_TIMEOUT)
    }
}

/// A client of one chain. It uses one validator until that fails or stops responding, then the next, except as
/// [`ClientOptions::hedge_delay`] describes. It checks each answer against its request. Clones share the connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    options: ClientOptions,
    genesis: GenesisInfo,
    chain: SelectedChain,
    sets: KnownSets,
    old_archives: OldArchives,
    confirming_client: std::sync::OnceLock<Client>,
    endpoints: Arc<Endpoints>,
    item_limit: ItemLimit,
    subscription_sockets: SocketPool,
    /// The latest confirmed slot that was read, and when.
    slot_reading: Mutex<Option<(Instant, Slot)>>,
    /// Held during a read of the slot. It keeps the latest failure, with its time, for the callers that waited.
    slot_read_lock: tokio::sync::Mutex<Option<(Instant, ClientError)>>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.endpoints.prober.stop_probing();
    }
}

impl Client {
    /// Connects to the first of `addresses` that answers and serves the chain of [`ClientOptions::chain_id`]. It
    /// retries for [`ClientOptions::retry_timeout`] while a node is busy.
    pub async fn connect(addresses: &[impl AsRef<str>], options: ClientOptions) -> Result<Self, ClientError> {
        let chain = options.chain_id.map(|chain_id| SelectedChain { chain_id, tip: None });
        Self::connect_to_chain(addresses, options, chain, Arc::default()).await
    }

    /// Like [`Self::connect`], with `chain` instead of the chain id in `options`.
    pub(crate) async fn connect_to_chain(
        addresses: &[impl AsRef<str>],
        options: ClientOptions,
        chain: Option<SelectedChain>,
        keyring: Arc<Keyring>,
    ) -> Result<Self, ClientError> {
        let endpoints = Endpoints::new(addresses, options.request_timeout, keyring)?;
        let deadline = compute_deadline(options.retry_timeout);
        let (index, chain, sets, genesis) = loop {
            match Self::open_first_endpoint(&endpoints, &options, chain).await {
                Err(_) if endpoints.has_busy_node() && Instant::now() < deadline => {
                    endpoints.wait_for_retry(deadline).await
                }
                result => break result?,
            }
        };
        // The others may lack the trusted set.
        endpoints.close_other_connections(index);
        let (slot_reading, slot_read_lock, old_archives, subscription_sockets) = Default::default();
        let shared = Shared {
            options,
            genesis,
            chain,
            sets,
            old_archives,
            confirming_client: Default::default(),
            endpoints: endpoints.into(),
            item_limit: ItemLimit::new(options.request_timeout),
            subscription_sockets,
            slot_reading,
            slot_read_lock,
        };
        Ok(Self(Arc::new(shared)))
    }

    /// Returns the index of the first node that serves the chain, with that chain, its sets and its genesis.
    async fn open_first_endpoint(
        endpoints: &Endpoints,
        options: &ClientOptions,
        chain: Option<SelectedChain>,
    ) -> Result<(usize, SelectedChain, KnownSets, GenesisInfo), ClientError> {
        let (chain, answers) = match chain {
            Some(chain) => (chain, Answers::new()),
            None => endpoints.select_chain(options).await?,
        };
        let answers = &answers;
        let open_endpoint = |index| async move {
            let answer = match answers.get(&index) {
                Some(answer) => answer.clone(),
                None => endpoints.fetch_genesis(index).await?,
            };
            let connection = endpoints.adopt_connection(index, chain, &answer)?;
            Ok((
                KnownSets::start(&answer.info, &connection, options.trusted_set, chain.tip).await?,
                answer.info,
            ))
        };
        let (index, (sets, genesis)) = endpoints.race_attempts(0, open_endpoint).await?;
        Ok((index, chain, sets, genesis))
    }

    /// Returns a client of the node at `address` alone, with this client's chain, keys and other options. This client's
    /// nodes confirm each answer whose proof that node withholds.
    pub async fn connect_node(&self, address: &str, retry_timeout: Duration) -> Result<Self, ClientError> {
        let (options, keyring) =
            (ClientOptions { retry_timeout, ..self.0.options }, self.0.endpoints.keyring.clone());
        let client = Self::connect_to_chain(&[address], options, Some(self.0.chain), keyring).await?;
        client.0.confirming_client.get_or_init(|| self.get_confirming_client().clone());
        Ok(client)
    }

    pub(crate) fn get_confirming_client(&self) -> &Self {
        self.0.confirming_client.get().unwrap_or(self)
    }

    pub(crate) fn get_subscription_sockets(&self) -> &SocketPool {
        &self.0.subscription_sockets
    }

    pub(crate) fn get_item_limit(&self) -> &ItemLimit {
        &self.0.item_limit
    }

    pub(crate) fn get_chain(&self) -> SelectedChain {
        self.0.chain
    }

    pub(crate) fn get_old_archives(&self) -> &OldArchives {
        &self.0.old_archives
    }

    /// Returns the address of the validator that the next read goes to.
    pub fn get_active_address(&self) -> &str {
        self.0.endpoints.get_address(self.0.endpoints.get_active_index())
    }

    /// Returns the listed addresses.
    pub fn list_addresses(&self) -> Vec<&str> {
        (0..self.0.endpoints.get_count()).map(|index| self.0.endpoints.get_address(index)).collect()
    }

    /// Returns the chain's parameters. The chain id does not cover `min_fee`, so use [`Self::read_min_fee`].
    pub fn get_genesis(&self) -> &GenesisInfo {
        &self.0.genesis
    }

    /// Returns the address of `wallet` on this chain. Give it to payers instead of the id, which has no checksum.
    pub fn get_wallet_address(&self, wallet: WalletId) -> WalletAddress {
        WalletAddress::new(&self.0.genesis.chain_id, wallet)
    }

    /// Parses an address of this chain, or a decimal wallet id.
    pub fn parse_wallet(&self, text: &str) -> Result<WalletId, AddressError> {
        self.resolve_wallet(text.parse()?)
    }

    /// Returns the id of the wallet, unless `name` is an address of another chain.
    pub fn resolve_wallet(&self, name: WalletName) -> Result<WalletId, AddressError> {
        InheritedAddresses::from_genesis(&self.0.genesis.genesis)
            .resolve_wallet(&self.0.genesis.chain_id, name)
    }

    /// Returns the validators of the genesis. [`Self::get_set_history`] has those of every slot.
    pub fn get_committee(&self) -> &Committee {
        &self.0.sets.genesis_committee
    }

    /// Returns the validator sets that the client has verified. [`Self::refresh_sets`] extends them.
    pub fn get_set_history(&self) -> &SetHistory {
        &self.0.sets.history
    }

    pub(crate) fn get_known_sets(&self) -> &KnownSets {
        &self.0.sets
    }

    /// Returns the client's settings.
    pub fn get_options(&self) -> &ClientOptions {
        &self.0.options
    }

    /// Calls a method. A read uses the default options, which request finalized state.
    pub async fn call<M: Method>(&self, method: &M) -> Result<Response<M::Output>, ClientError> {
        self.retry_call(|connection| async move {
            let response = connection.call(method).await?;
            check_response(&self.get_genesis().chain_id, method, None, &response).map(|()| response)
        })
        .await
    }

    /// Calls a read method with `options`.
    pub async fn read<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        self.retry_call(|connection| self.read_checked(connection, method, options)).await
    }

    /// Like [`Self::read`], and also returns whether the validator is stale. It then answers only with a minimum slot.
    pub async fn read_with_staleness<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<ServedResponse<M::Output>, ClientError> {
        self.retry_call(|connection| async move {
            let ServedResponse { context, value, stale } =
                connection.read_with_staleness(method, options).await?;
            let response = Response { context, value };
            check_response(&self.get_genesis().chain_id, method, Some(options), &response)?;
            Ok(ServedResponse { context, value: response.value, stale })
        })
        .await
    }

    /// Like [`Self::read`], but asks each validator at most once.
    pub async fn read_once<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        self.race_calls(|connection| self.read_checked(connection, method, options))
            .await
            .map(|(_, response)| response)
    }

    /// Like [`Self::read`], but returns `history_unavailable` without a retry, because pruned history does not return.
    pub async fn read_stored<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        let attempt = |connection| self.read_checked(connection, method, options);
        let is_final = |error: &ClientError| error.get_code() == Some(ErrorCode::HistoryUnavailable);
        Ok(self.retry_race_until(attempt, is_final).await?.1)
    }

    pub(crate) async fn read_checked<M: ReadMethod>(
        &self,
        connection: Connection,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        let outcome_slot = self.0.endpoints.get_outcome_slot().filter(|_| options == ReadOptions::CONFIRMED);
        let mut response = connection.read(method, options).await?;
        // The first request has no minimum slot, because a stale node would answer one that has.
        if let Some(slot) = outcome_slot.filter(|slot| response.context.slot < *slot) {
            response = connection.read(method, options.with_min_slot(slot)).await?;
        }
        check_response(&self.get_genesis().chain_id, method, Some(options), &response).map(|()| response)
    }

    /// Returns the slot that is about `duration` ahead of the confirmed slot.
    pub async fn estimate_slot_after(&self, duration: Duration) -> Result<Slot, ClientError> {
        let start_time = Instant::now();
        let mut failure = self.0.slot_read_lock.lock().await;
        if self.0.slot_reading.lock().is_none_or(|(time, _)| time.elapsed() >= SLOT_CACHE_LIFETIME) {
            // The wait for another caller's retries counts as this caller's.
            if let Some((time, error)) = &*failure
                && time.saturating_duration_since(start_time) > self.0.options.retry_timeout / 2
            {
                return Err(error.clone());
            }
            let read_slot = async {
                self.refresh_fees_if_due().await?;
                self.read_bounded_slot().await
            };
            let slot =
                read_slot.await.inspect_err(|error| *failure = Some((Instant::now(), error.clone())))?;
            *self.0.slot_reading.lock() = Some((Instant::now(), slot));
        }
        Ok(self.extrapolate_slot(duration).expect("the slot has been read"))
    }

    /// Returns the slot that is about `duration` from now, if a slot has been read.
    pub(crate) fn extrapolate_slot(&self, duration: Duration) -> Option<Slot> {
        let (read_time, slot) = (*self.0.slot_reading.lock())?;
        let duration_ms = duration.saturating_add(read_time.elapsed()).as_millis();
        let slot_count = duration_ms.div_ceil(self.get_genesis().genesis.slot_duration_ms.into());
        Some(Slot(slot.0.saturating_add(slot_count.try_into().unwrap_or(u64::MAX))))
    }

    /// Runs `attempt` on one validator after another until it succeeds, fails permanently or `retry_timeout` passes.
    /// A contradiction or an error with `isPermanent` is returned once every validator has been tried.
    pub(crate) async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<T, ClientError> {
        Ok(self.retry_race(attempt).await?.1)
    }

    /// Like [`Self::retry_call`], but also returns the validator's index.
    pub(crate) async fn retry_race<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<(usize, T), ClientError> {
        self.retry_race_until(attempt, |_| false).await
    }

    pub(crate) async fn retry_race_until<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
        is_final: impl Fn(&ClientError) -> bool,
    ) -> Result<(usize, T), ClientError> {
        let deadline = compute_deadline(self.0.options.retry_timeout);
        loop {
            match self.race_calls(&attempt).await {
                Err(error)
                    if error.is_retryable()
                        && !error.is_permanent()
                        && !is_final(&error)
                        && Instant::now() < deadline =>
                {
                    self.0.endpoints.wait_for_retry(deadline).await
                }
                result => return result,
            }
        }
    }

    /// Like [`Self::retry_verified_call`], but returns `None` if a node lacks the history and no other supplies it. No error
    /// has a proof, so none outranks another: a node that answers with any other error is retried for `retry_timeout`.
    pub(crate) async fn retry_history_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<Option<T>, ClientError> {
        let (endpoints, deadline) = (&self.0.endpoints, compute_deadline(self.0.options.retry_timeout));
        let lacks_history = |error: &ClientError| error.get_code() == Some(ErrorCode::HistoryUnavailable);
        loop {
            let errors = Mutex::new(Vec::new());
            // The race continues after a retryable error, so it asks each node even after a denial.
            let record_error = |error| {
                errors.lock().push(error);
                ClientError::InvalidResponse(String::new())
            };
            let call_node = |index| self.call_endpoint(index, &attempt).map_err(record_error);
            if let Ok((_, value)) = endpoints.race_attempts(endpoints.get_active_index(), call_node).await {
                return Ok(Some(value));
            }
            let (errors, has_timed_out) = (errors.into_inner(), Instant::now() >= deadline);
            if errors.iter().any(lacks_history) {
                let is_final = |error| lacks_history(error) || matches!(error, ClientError::Transport { .. });
                if has_timed_out || errors.iter().all(is_final) {
                    return Ok(None);
                }
            } else if has_timed_out
                || errors.iter().all(|error| !error.is_retryable() || error.is_permanent())
            {
                return Err(select_error(errors));
            }
            endpoints.wait_for_retry(deadline).await;
        }
    }

    /// Runs `attempt` on each validator at most once, and returns the first result with the validator's index.
    pub(crate) async fn race_calls<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<(usize, T), ClientError> {
        let endpoints = &self.0.endpoints;
        endpoints
            .race_attempts(endpoints.get_active_index(), |index| self.call_endpoint(index, &attempt))
            .await
    }

    /// Runs `attempt` on the node at `index`.
    pub(crate) async fn call_endpoint<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        index: usize,
        attempt: &impl Fn(Connection) -> F,
    ) -> Result<T, ClientError> {
        let Shared { endpoints, genesis, options, .. } = &*self.0;
        let timeout = options.compute_call_timeout(genesis.genesis.slot_duration_ms);
        let attempt = |connection: Connection| attempt(connection.with_timeout(timeout));
        endpoints.call_endpoint(index, self.0.chain, attempt).await
    }

    /// Runs `attempt` on every listed node at once, and yields each success with the node's index. It ends when each
    /// node has answered, has failed or is frozen.
    pub(crate) fn call_all_nodes<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: &impl Fn(Connection) -> F,
    ) -> impl Stream<Item = (usize, T)> + Unpin {
        let call_node = move |index| async move {
            tokio::select! {
                biased;
                result = self.call_endpoint(index, attempt) => result.ok().map(|value| (index, value)),
                _ = self.0.endpoints.wait_until_frozen(index) => None,
            }
        };
        FuturesUnordered::from_iter((0..self.0.endpoints.get_count()).map(call_node))
            .filter_map(std::future::ready)
    }

    /// Like [`Self::retry_call`] for an `attempt` that verifies its result. An error that denies the result has no
    /// proof, so it is returned only if no other node supplies one.
    pub(crate) async fn retry_verified_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<T, ClientError> {
        Ok(self.retry_verified_race(attempt).await?.1)
    }

    /// Like [`Self::retry_verified_call`], but also returns the validator's index.
    pub(crate) async fn retry_verified_race<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<(usize, T), ClientError> {
        match self.retry_race(&attempt).await {
            Err(error) if error.is_denial() && self.0.endpoints.get_count() > 1 => {
                let (index, value) = self.call_all_nodes(&attempt).next().await.ok_or(error)?;
                self.0.endpoints.set_active_index(index);
                Ok((index, value))
            }
            result => result,
        }
    }

    /// Returns a validator that follows the chain, other than the one at `first_index`, with its index. Without
    /// `skips_frozen`, a frozen one is awaited until the request times out.
    pub(crate) async fn find_second_validator(
        &self,
        first_index: usize,
        skips_frozen: bool,
    ) -> Option<(usize, Connection)> {
        let endpoints = &self.0.endpoints;
        let next_index = (first_index + 1) % endpoints.get_count();
        if next_index == first_index {
            return None;
        }
        let attempt = |index| async move {
            tokio::select! {
                biased;
                result = self.synchronize_validator(index) => result,
                error = endpoints.wait_until_frozen(index), if skips_frozen => Err(error),
            }
        };
        endpoints.race_range(next_index, first_index, false, attempt).await.ok()
    }

    /// Returns the connection to the validator at `index`, once that has every block that was finalized before.
    pub(crate) async fn synchronize_validator(&self, index: usize) -> Result<Connection, ClientError> {
        let probe = |connection: Connection| async move {
            let is_archive = connection.call(&GetStatus {}).await?.value.node.is_archive;
            require!(!is_archive, "the node is an archive, expected a validator");
            connection.read(&GetSlot {}, ReadOptions::FINALIZED).await.map(|_| connection)
        };
        self.call_endpoint(index, &probe).await
    }

    pub(crate) fn get_endpoints(&self) -> &Arc<Endpoints> {
        &self.0.endpoints
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_call_timeout_exceeds_the_longest_wait_on_the_server() {
        // 320 ms is the slot of 3,000 validators, where a server holds a read for up to 30.72 s.
        let timeouts = [16, 320].map(|slot_ms| ClientOptions::default().compute_call_timeout(slot_ms));
        assert_eq!(timeouts, [Duration::from_secs(8), Duration::from_millis(33_720)]);
    }
}
