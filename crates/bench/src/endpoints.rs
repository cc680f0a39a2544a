//! Calls to the validators under test, outside the timed path.

use std::time::Duration;

use anyhow::anyhow;
use futures_util::future::join_all;
use mesa_client::api::methods::GetStatus;
use mesa_client::api::{ReadMethod, ReadOptions, Response, Status};
use mesa_client::{ClientError, Connection};
use mesa_types::Slot;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_ROUND_COUNT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The number of concurrent calls in a bulk read.
pub(crate) const BULK_CALL_COUNT: usize = 16;

/// A validator that answered, with the status that it reported on connecting.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub address: String,
    pub connection: Connection,
    pub status: Status,
}

impl Endpoint {
    pub async fn open_connection(address: &str) -> Result<Self, ClientError> {
        let connection = Connection::connect(address).await?.with_timeout(STATUS_TIMEOUT);
        let status = connection.call(&GetStatus {}).await?.value;
        Ok(Self { address: address.to_owned(), connection: connection.with_timeout(CALL_TIMEOUT), status })
    }
}

/// At least one reachable validator.
#[derive(Clone)]
pub(crate) struct Endpoints(pub Vec<Endpoint>);

impl Endpoints {
    /// Connects to each of `addresses` and keeps those that answer.
    pub async fn open_connections(addresses: &[String]) -> anyhow::Result<Self> {
        let results = join_all(addresses.iter().map(|address| Endpoint::open_connection(address))).await;
        let first_error = results.iter().find_map(|result| result.as_ref().err().cloned());
        let endpoints: Vec<_> = results.into_iter().flatten().collect();
        if endpoints.is_empty() {
            let error = first_error.map_or(anyhow!("the address list is empty"), anyhow::Error::from);
            return Err(error.context("no validator answers"));
        }
        Ok(Self(endpoints))
    }

    /// Returns the status with the highest value of `get_key`.
    pub fn find_highest_status(&self, get_key: impl Fn(&Status) -> u64) -> &Status {
        let statuses = self.0.iter().map(|endpoint| &endpoint.status);
        statuses.max_by_key(|status| get_key(status)).expect("there is at least one endpoint")
    }

    /// Reads from the first validator that answers, beginning with the one that `call_index` selects among
    /// those that had confirmed `options.min_context_slot` or are close to doing so.
    pub async fn read<M: ReadMethod>(
        &self,
        call_index: usize,
        method: &M,
        options: ReadOptions,
    ) -> anyhow::Result<Response<M::Output>> {
        const MAX_LAG_SLOTS: u64 = 64;
        let highest_slot = self.find_highest_status(|status| status.confirmed_slot.0).confirmed_slot;
        let required_slot = options.min_context_slot.unwrap_or(Slot(0)).min(highest_slot);
        let is_current =
            |endpoint: &&Endpoint| endpoint.status.confirmed_slot.0 + MAX_LAG_SLOTS >= required_slot.0;
        let candidates: Vec<_> = self.0.iter().filter(is_current).collect();
        let mut last_error = anyhow!("no validator was called");
        for _ in 0..RETRY_ROUND_COUNT {
            for offset in 0..candidates.len() {
                let endpoint = candidates[(call_index + offset) % candidates.len()];
                match endpoint.connection.read(method, options).await {
                    Ok(response) => return Ok(response),
                    Err(error) => last_error = anyhow!("{} failed on {}: {error}", M::NAME, endpoint.address),
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Err(last_error)
    }
}
