//! Calls with retries and failover between validators of one chain.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use mesa_api::limits::{MIN_READ_TIMEOUT, compute_read_timeout};
use mesa_api::methods::{GetGenesis, GetSlot};
use mesa_api::{GenesisInfo, Method, ReadMethod, ReadOptions, Response};
use mesa_crypto::Committee;
use mesa_types::{ChainId, Slot};
use tokio::time::Instant;

use crate::{ClientError, Connection};

/// The pause after every validator has failed once.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The age up to which a slot reading serves as the base of an expiry slot.
const SLOT_CACHE_LIFETIME: Duration = Duration::from_secs(1);

/// The settings of a [`Client`].
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// The chain to use. With `None`, the client trusts the first validator that answers, also for the stake
    /// table that checks proofs.
    pub chain_id: Option<ChainId>,
    /// The longest wait for one validator's response. Where 96 slots exceed 5 s, a validator may hold a read for
    /// that long, so reads wait longer by the difference.
    pub request_timeout: Duration,
    /// How long a call is retried. Each validator is tried at least once.
    pub retry_timeout: Duration,
    /// How long a submission waits for a final outcome. It should exceed `transaction_lifetime`.
    pub outcome_timeout: Duration,
    /// The approximate time from signing a transaction to its expiry slot.
    pub transaction_lifetime: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            chain_id: None,
            request_timeout: Duration::from_secs(8),
            retry_timeout: Duration::from_secs(15),
            outcome_timeout: Duration::from_secs(120),
            transaction_lifetime: Duration::from_secs(30),
        }
    }
}

impl ClientOptions {
    fn compute_call_timeout(&self, slot_duration_ms: u64) -> Duration {
        self.request_timeout.saturating_add(compute_read_timeout(slot_duration_ms) - MIN_READ_TIMEOUT)
    }
}

/// A client of one chain. It uses one validator until that fails, then the next. Clones share the connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    options: ClientOptions,
    genesis: GenesisInfo,
    committee: Committee,
    endpoints: Vec<Endpoint>,
    active_index: AtomicUsize,
    slot_cache: tokio::sync::Mutex<Option<(Instant, Slot)>>,
}

struct Endpoint {
    address: String,
    connection: tokio::sync::Mutex<Option<Connection>>,
}

/// Checks that `info`, which `address` sent, is consistent and describes the chain `expected`.
pub(crate) fn check_chain(
    address: &str,
    info: &GenesisInfo,
    expected: Option<ChainId>,
) -> Result<(), ClientError> {
    let actual = info.genesis.compute_chain_id();
    let expected = expected.unwrap_or(actual);
    if actual != expected || info.chain_id != expected {
        return Err(ClientError::WrongChain { address: address.to_owned(), expected, actual });
    }
    Ok(())
}

async fn connect_checked(
    address: &str,
    options: &ClientOptions,
    chain_id: Option<ChainId>,
) -> Result<(Connection, GenesisInfo), ClientError> {
    let connection = Connection::connect(address).await?.with_timeout(options.request_timeout);
    let info = connection.call(&GetGenesis {}).await?.value;
    check_chain(address, &info, chain_id)?;
    Ok((connection, info))
}

impl Client {
    /// Connects to the first of `addresses` that answers and serves the chain.
    pub async fn connect(addresses: &[impl AsRef<str>], options: ClientOptions) -> Result<Self, ClientError> {
        let mut last_error = ClientError::InvalidInput("addresses is empty, expected at least one".into());
        let mut endpoints: Vec<_> = addresses
            .iter()
            .map(|address| Endpoint { address: address.as_ref().to_owned(), connection: None.into() })
            .collect();
        for index in 0..endpoints.len() {
            match connect_checked(&endpoints[index].address, &options, options.chain_id).await {
                Ok((connection, genesis)) => {
                    *endpoints[index].connection.get_mut() = Some(connection);
                    // A validator refuses a genesis whose proofs of possession fail, and the chain id covers them.
                    let committee = Committee::from_verified_genesis(&genesis.genesis)
                        .map_err(|error| ClientError::InvalidResponse(error.to_string()))?;
                    let (active_index, slot_cache) = (index.into(), None.into());
                    return Ok(Self(Arc::new(Shared {
                        options,
                        genesis,
                        committee,
                        endpoints,
                        active_index,
                        slot_cache,
                    })));
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    /// Returns the chain's parameters.
    pub fn get_genesis(&self) -> &GenesisInfo {
        &self.0.genesis
    }

    /// Returns the stake table that checks confirmations.
    pub fn get_committee(&self) -> &Committee {
        &self.0.committee
    }

    /// Returns the client's settings.
    pub fn get_options(&self) -> &ClientOptions {
        &self.0.options
    }

    /// Calls a method. A read uses the default options, which request finalized state.
    pub async fn call<M: Method>(&self, method: &M) -> Result<Response<M::Output>, ClientError> {
        self.retry_call(|connection| async move { connection.call(method).await }).await
    }

    /// Calls a read method with `options`.
    pub async fn read<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        self.retry_call(|connection| async move { connection.read(method, options).await }).await
    }

    /// Returns the slot that is about `duration` ahead of the confirmed slot.
    pub async fn estimate_slot_after(&self, duration: Duration) -> Result<Slot, ClientError> {
        let mut cache = self.0.slot_cache.lock().await;
        let (read_time, slot) = match *cache {
            Some(entry) if entry.0.elapsed() < SLOT_CACHE_LIFETIME => entry,
            _ => {
                let slot = self.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.context.slot;
                *cache.insert((Instant::now(), slot))
            }
        };
        let duration_ms = duration.saturating_add(read_time.elapsed()).as_millis();
        let slot_count = duration_ms.div_ceil(self.get_genesis().genesis.slot_duration_ms.into());
        Ok(Slot(slot.0.saturating_add(slot_count.try_into().unwrap_or(u64::MAX))))
    }

    /// Runs `attempt` on one validator after another until it succeeds, fails permanently or `retry_timeout` passes.
    pub(crate) async fn retry_call<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        attempt: impl Fn(Connection) -> F,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + self.0.options.retry_timeout;
        let timeout = self.0.options.compute_call_timeout(self.get_genesis().genesis.slot_duration_ms);
        let attempt = |connection: Connection| attempt(connection.with_timeout(timeout));
        loop {
            let mut last_error = None;
            for index in self.iter_endpoint_indexes() {
                match self.call_endpoint(index, &attempt).await {
                    Err(error) if error.is_retryable() => {
                        self.fail_over(index);
                        // A validator's own answer says more than another one's dead socket.
                        if last_error.is_none() || !matches!(error, ClientError::Transport { .. }) {
                            last_error = Some(error);
                        }
                    }
                    result => return result,
                }
            }
            if let Some(error) = last_error.filter(|_| Instant::now() >= deadline) {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Runs `attempt` on the validator at `index`, connecting first if needed.
    pub(crate) async fn call_endpoint<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        index: usize,
        attempt: impl FnOnce(Connection) -> F,
    ) -> Result<T, ClientError> {
        let endpoint = &self.0.endpoints[index];
        // The timeout also bounds the wait behind other callers' connection attempts.
        let connect = async {
            let mut slot = endpoint.connection.lock().await;
            if let Some(connection) = slot.as_ref().filter(|connection| connection.is_open()) {
                return Ok::<_, ClientError>(connection.clone());
            }
            let (connection, _) =
                connect_checked(&endpoint.address, self.get_options(), Some(self.get_genesis().chain_id))
                    .await?;
            Ok(slot.insert(connection).clone())
        };
        let connection = tokio::time::timeout(self.0.options.request_timeout, connect)
            .await
            .map_err(|error| ClientError::from_transport(&endpoint.address, error))??;
        let result = attempt(connection).await;
        if let (Err(ClientError::Transport { .. }), Ok(mut slot)) = (&result, endpoint.connection.try_lock())
        {
            *slot = None;
        }
        result
    }

    /// Iterates over every endpoint once, starting at the active one.
    pub(crate) fn iter_endpoint_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        let (first_index, count) = (self.0.active_index.load(Ordering::Relaxed), self.0.endpoints.len());
        (first_index..count).chain(0..first_index)
    }

    /// Makes the endpoint after `failed_index` active, unless another call already has.
    pub(crate) fn fail_over(&self, failed_index: usize) {
        let next_index = (failed_index + 1) % self.0.endpoints.len();
        self.0
            .active_index
            .compare_exchange(failed_index, next_index, Ordering::Relaxed, Ordering::Relaxed)
            .ok();
    }

    pub(crate) fn get_address(&self, index: usize) -> &str {
        &self.0.endpoints[index].address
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
