//! A connection to another node's API.

use std::time::{Duration, Instant};

use anyhow::ensure;
use mesa_api::methods::GetStatus;
use mesa_api::{ReadMethod, ReadOptions, Response};
use mesa_client::{ClientError, Connection, redact_address};
use mesa_types::{ChainId, ValidatorId};
use tokio::task::JoinHandle;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that fails after this long has timed out. A connection attempt does so before [`REQUEST_TIMEOUT`].
const MIN_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection that is opened when it is needed, and closed after a transport failure.
pub(crate) struct Endpoint {
    pub address: String,
    /// The node that each new connection must reach. A source of blocks needs none, because blocks are verified.
    expected_validator: Option<(ChainId, ValidatorId)>,
    connection: Option<Connection>,
    /// Opens a source's next connection before its turn.
    connection_task: Option<JoinHandle<Option<Connection>>>,
    /// Runs from a timeout of a source until it responds again. Meanwhile its turns fail at once.
    probe: Option<JoinHandle<()>>,
}

impl Endpoint {
    pub fn new(address: &str, expected_validator: Option<(ChainId, ValidatorId)>) -> Self {
        Self {
            address: address.to_owned(),
            expected_validator,
            connection: None,
            connection_task: None,
            probe: None,
        }
    }

    pub fn close_connection(&mut self) {
        self.connection = None;
    }

    pub fn start_connection_task(&mut self) {
        let address = self.address.clone();
        let connect = async move {
            tokio::time::timeout(REQUEST_TIMEOUT, Connection::connect(&address)).await.ok()?.ok()
        };
        self.connection_task.get_or_insert_with(|| tokio::spawn(connect));
    }

    async fn open_connection(&mut self) -> anyhow::Result<Connection> {
        if let Some(task) = self.connection_task.take().filter(JoinHandle::is_finished)
            && let Some(connection) = task.await?.filter(Connection::is_open)
        {
            return Ok(connection);
        }
        let (address, connection) =
            (redact_address(&self.address), Connection::connect(&self.address).await?);
        if let Some((chain_id, validator)) = self.expected_validator {
            let status = connection.call(&GetStatus {}).await?.value;
            ensure!(
                status.chain_id == chain_id,
                "{address} has chain {}, expected {chain_id}",
                status.chain_id
            );
            ensure!(!status.node.is_archive, "{address} is an archive, expected validator {validator}");
            ensure!(!status.node.is_gateway, "{address} is a gateway, expected validator {validator}");
            let actual = status.node.validator;
            ensure!(actual == validator, "{address} is validator {actual}, expected validator {validator}");
        }
        Ok(connection)
    }

    pub async fn read<M: ReadMethod>(
        &mut self,
        method: &M,
        options: ReadOptions,
    ) -> anyhow::Result<Response<M::Output>> {
        self.run_request(|connection| async move { connection.read(method, options).await }).await
    }

    pub async fn run_request<T, F: Future<Output = Result<T, ClientError>>>(
        &mut self,
        send_request: impl FnOnce(Connection) -> F,
    ) -> anyhow::Result<T> {
        ensure!(
            self.probe.as_ref().is_none_or(JoinHandle::is_finished),
            "it has not responded since a timeout"
        );
        let request = async {
            let connection = match self.connection.take().filter(Connection::is_open) {
                Some(connection) => connection,
                None => self.open_connection().await?,
            };
            self.connection = Some(connection.clone());
            Ok(send_request(connection).await?)
        };
        let start_time = Instant::now();
        let result =
            tokio::time::timeout(REQUEST_TIMEOUT, request).await.inspect_err(|_| self.connection = None);
        // A query of the validators must not miss one that has just returned, so only sources are probed.
        if self.expected_validator.is_none()
            && !matches!(result, Ok(Ok(_)))
            && start_time.elapsed() >= MIN_TIMEOUT
        {
            self.probe = Some(tokio::spawn(wait_for_response(self.address.clone())));
        }
        result?
    }
}

/// Returns once a request to `address` succeeds, or fails without a timeout.
async fn wait_for_response(address: String) {
    let fetch_status = || async { Connection::connect(&address).await?.call(&GetStatus {}).await };
    loop {
        let start_time = Instant::now();
        let result = tokio::time::timeout(REQUEST_TIMEOUT, fetch_status()).await;
        if matches!(result, Ok(Ok(_))) || start_time.elapsed() < MIN_TIMEOUT {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_paused_source_times_out_once_and_is_used_again_when_it_responds() {
        // Like that of a paused process, this socket accepts connections and reads nothing.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut endpoint = Endpoint::new(&listener.local_addr().unwrap().to_string(), None);
        let fetch_status = |connection: Connection| async move { connection.call(&GetStatus {}).await };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            endpoint.run_request(fetch_status).await.unwrap_err();
            let result = endpoint.run_request(fetch_status).now_or_never();
            assert!(result.expect("the second request waits too").is_err());
            drop(listener);
            while !endpoint.run_request(fetch_status).await.unwrap_err().is::<ClientError>() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }
}
