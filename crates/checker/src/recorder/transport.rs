//! HTTP calls. Each uses a new connection, is sent once, and is recorded whatever its result.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use mesa_api::limits::{MIN_READ_TIMEOUT, compute_read_timeout};
use mesa_api::{Commitment, Method, ReadMethod, ReadOptions, Response};
use mesa_client::NodeStream;
use mesa_types::{Genesis, Slot};
use rand::Rng;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::sender::RETRY_INTERVAL;
use crate::history::{Entry, Reply};

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the server's own waits, so that a read which spans a pause or a partition is answered.
const READ_TIMEOUT_MARGIN: Duration = Duration::from_secs(10);
/// The number of window timeouts after which the round of a finalized read fails.
const READ_ROUND_WINDOW_COUNT: u32 = 5;

/// The validators' addresses, the clock and the destination of entries.
pub struct Transport {
    pub addresses: Vec<String>,
    /// Whether the last call to each address ended with a connection error.
    is_unreachable: Vec<AtomicBool>,
    start_time: Instant,
    /// Unset during the setup, which is not recorded.
    entries: OnceLock<mpsc::WeakSender<Entry>>,
    /// The longest time that a validator may delay a read. Unset until the genesis is known.
    server_wait: OnceLock<Duration>,
    highest_slot: AtomicU64,
    highest_finalized_slot: AtomicU64,
    highest_height: AtomicU64,
    connection_count: AtomicU64,
}

impl Transport {
    pub fn new(addresses: Vec<String>) -> Self {
        Self {
            is_unreachable: addresses.iter().map(|_| AtomicBool::new(false)).collect(),
            addresses,
            start_time: Instant::now(),
            entries: OnceLock::new(),
            server_wait: OnceLock::new(),
            highest_slot: AtomicU64::new(0),
            highest_finalized_slot: AtomicU64::new(0),
            highest_height: AtomicU64::new(0),
            connection_count: AtomicU64::new(0),
        }
    }

    /// Sends later entries to `sender` for as long as the caller keeps it.
    pub fn start_recording(&self, sender: &mpsc::Sender<Entry>) {
        self.entries.get_or_init(|| sender.downgrade());
    }

    /// Derives the timeout of reads from the chain's slot duration and window timeout.
    pub fn set_read_timeout(&self, genesis: &Genesis) {
        let round_timeout = Duration::from_millis(genesis.window_timeout_ms) * READ_ROUND_WINDOW_COUNT;
        self.server_wait.get_or_init(|| compute_read_timeout(genesis.slot_duration_ms) + round_timeout);
    }

    fn get_read_timeout(&self) -> Duration {
        *self.server_wait.get().unwrap_or(&MIN_READ_TIMEOUT) + READ_TIMEOUT_MARGIN
    }

    pub fn allocate_connection_id(&self) -> u64 {
        self.connection_count.fetch_add(1, Ordering::Relaxed)
    }

    pub async fn record_entry(&self, entry: Entry) {
        if let Some(sender) = self.entries.get().and_then(mpsc::WeakSender::upgrade) {
            // The channel closes only if the writer fails, and the writer's result reports that.
            let _ = sender.send(entry).await;
        }
    }

    pub fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Returns the highest slot in the context of any response so far.
    pub fn get_highest_slot(&self) -> Slot {
        Slot(self.highest_slot.load(Ordering::Relaxed))
    }

    /// Returns the options of a finalized read that has no quorum round, and reflects every finalized response so far.
    pub fn build_local_options(&self) -> ReadOptions {
        ReadOptions::FINALIZED.with_min_slot(Slot(self.highest_finalized_slot.load(Ordering::Relaxed)))
    }

    /// Returns the highest height in the context of any response so far.
    pub fn get_highest_height(&self) -> u64 {
        self.highest_height.load(Ordering::Relaxed)
    }

    /// Draws a validator. An unreachable one is 20 times less likely, because it may have left or not yet joined.
    pub fn select_validator(&self, rng: &mut impl Rng) -> usize {
        loop {
            let validator = rng.random_range(0..self.addresses.len());
            if !self.is_unreachable[validator].load(Ordering::Relaxed) || rng.random_ratio(1, 20) {
                return validator;
            }
        }
    }

    /// Calls a read method with `options`.
    pub async fn call_read<M: ReadMethod>(
        &self,
        validator: usize,
        method: &M,
        options: ReadOptions,
    ) -> anyhow::Result<Response<M::Output>> {
        self.send_request::<M>(validator, build_read_params(method, options), self.get_read_timeout()).await
    }

    /// Repeats a finalized read on random validators until one answers. Every attempt is a recorded call.
    pub async fn read_with_retries<M: ReadMethod>(&self, rng: &mut impl Rng, method: &M) -> M::Output {
        self.repeat_read(rng, method, ReadOptions::FINALIZED).await
    }

    /// Like [`Self::read_with_retries`], with `options`.
    pub async fn repeat_read<M: ReadMethod>(
        &self,
        rng: &mut impl Rng,
        method: &M,
        options: ReadOptions,
    ) -> M::Output {
        loop {
            match self.call_read(self.select_validator(rng), method, options).await {
                Ok(response) => return response.value,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }

    pub async fn call_method<M: Method>(
        &self,
        validator: usize,
        method: &M,
        call_timeout: Duration,
    ) -> anyhow::Result<Response<M::Output>> {
        self.send_request::<M>(validator, json!(method), call_timeout).await
    }

    async fn send_request<M: Method>(
        &self,
        validator: usize,
        params: Value,
        call_timeout: Duration,
    ) -> anyhow::Result<Response<M::Output>> {
        let address = &self.addresses[validator];
        let request = encode_request(1, M::NAME, &params);
        let invoked_us = self.get_time_us();
        let result = timeout(call_timeout, post_request(address, request)).await;
        let completed_us = self.get_time_us();
        self.is_unreachable[validator].store(matches!(result, Ok(Err(_))), Ordering::Relaxed);
        let reply = match result {
            Ok(Ok(body)) => Reply::Body(body),
            Ok(Err(error)) => Reply::TransportError(format!("{error:#}")),
            Err(_) => Reply::TransportError("response timeout".into()),
        };
        let response = parse_reply::<M>(&reply).with_context(|| format!("{} on {address}", M::NAME));
        let method = M::NAME.to_owned();
        let connection = None;
        self.record_entry(Entry::Call {
            validator,
            invoked_us,
            completed_us,
            method,
            params,
            reply,
            connection,
        })
        .await;
        if let Ok(Response { context, .. }) = &response {
            self.highest_slot.fetch_max(context.slot.0, Ordering::Relaxed);
            self.highest_height.fetch_max(context.height, Ordering::Relaxed);
            if context.commitment == Commitment::Finalized {
                self.highest_finalized_slot.fetch_max(context.slot.0, Ordering::Relaxed);
            }
        }
        response
    }
}

pub fn build_read_params(method: &impl ReadMethod, options: ReadOptions) -> Value {
    let (mut params, options) = (json!(method), json!(options));
    for (name, value) in options.as_object().into_iter().flatten() {
        params[name] = value.clone();
    }
    params
}

pub fn encode_request(id: u64, method: &str, params: &Value) -> String {
    json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params }).to_string()
}

/// Keeps a body that is not JSON as a string, which the schema check then reports.
pub fn parse_body(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap_or_else(|_| String::from_utf8_lossy(bytes).into())
}

fn parse_reply<M: Method>(reply: &Reply) -> anyhow::Result<Response<M::Output>> {
    match reply {
        Reply::TransportError(cause) => bail!("{cause}"),
        Reply::Body(body) => match body.get("result") {
            Some(result) => Ok(serde::Deserialize::deserialize(result)?),
            None => bail!("{}", body.get("error").unwrap_or(body)),
        },
    }
}

pub async fn connect_stream(address: &str) -> anyhow::Result<NodeStream> {
    Ok(timeout(CONNECT_TIMEOUT, mesa_client::connect_stream(address)).await.context("connect timeout")??)
}

/// Returns the `host:port` of `address`, which may have a scheme.
pub fn get_authority(address: &str) -> &str {
    address.split_once("://").map_or(address, |(_, authority)| authority).trim_end_matches('/')
}

async fn post_request(address: &str, body: String) -> anyhow::Result<Value> {
    let stream = TokioIo::new(connect_stream(address).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let request = hyper::Request::post("/")
        .header("host", get_authority(address))
        .header("content-type", "application/json")
        .header("connection", "close")
        .body(Full::new(Bytes::from(body)))?;
    let exchange = async move {
        let response = sender.send_request(request).await?;
        ensure!(response.status() == 200, "HTTP status is {}, expected 200", response.status());
        Ok(parse_body(&response.into_body().collect().await?.to_bytes()))
    };
    tokio::join!(exchange, connection).0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::read_history;

    #[test]
    fn the_read_timeout_exceeds_the_servers_waits_on_a_chain_with_long_slots() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/history.jsonl.gz");
        let genesis = read_history(path.as_ref()).unwrap().0.genesis.genesis;
        let transport = Transport::new(Vec::new());
        transport.set_read_timeout(&Genesis { slot_duration_ms: 500, window_timeout_ms: 4_000, ..genesis });
        assert_eq!(transport.get_read_timeout(), Duration::from_secs(48 + 20 + 10));
    }
}
