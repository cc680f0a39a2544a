//! Fetches blocks from a validator, one page ahead of the replay.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_api::methods::{GetRawBlocks, GetStatus, Method, ReadMethod};
use mesa_api::{ErrorCode, ReadOptions, Response};
use mesa_auditor::GenesisError;
use mesa_client::{ClientError, Connection};
use mesa_served_check::{Feed, Mismatch};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::replay::{EncodedBlock, Finding, Replay, Report};

/// An answer about the state is compared only once the replay has reached its block.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Why an audit did not succeed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AuditError {
    #[error(transparent)]
    Finding(#[from] Finding),
    #[error("the validator gave a wrong answer to {0}")]
    WrongAnswer(Box<Mismatch>),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Client(ClientError),
    #[error("{0}; use a validator that stores more history, or start from a later snapshot")]
    HistoryUnavailable(ClientError),
    #[error(
        "the validator reports confirmed height {confirmed_height} but served no block at height {height}"
    )]
    MissingBlock { height: u64, confirmed_height: u64 },
    #[error(
        "the validator serves chain {actual}, expected {expected}; after a restore, use the new genesis.json"
    )]
    WrongChain { expected: String, actual: String },
    #[error(
        "the validator served no confirmation that verifies the state at height {0}; for an ended chain, pass --successor-genesis"
    )]
    Unconfirmed(u64),
    #[error(
        "the validator serves blocks up to height {height}, but the successor has ended the chain at height {last_height}; audit the archive that was written with that successor"
    )]
    Incomplete { height: u64, last_height: u64 },
    #[error("0 API answers were compared, expected at least 1; {0} requests were unanswered")]
    NothingCompared(u64),
    #[error("the history store's snapshot at height {0} is not the state that the served blocks yield")]
    WrongSnapshot(u64),
}

/// What [`audit_history`] reports while it runs.
pub enum Progress<'a> {
    /// A page of blocks passed, and the validator has confirmed blocks up to `served_height`.
    #[allow(missing_docs)]
    Replayed { report: &'a Report, served_height: u64 },
    /// A request failed while following, and will be repeated.
    Retrying(&'a ClientError),
}

/// `getRawBlocks`, with an output that the primary implementation's decoders do not touch.
#[derive(Deserialize, JsonSchema, Serialize)]
#[serde(transparent)]
struct GetEncodedBlocks(GetRawBlocks);

impl Method for GetEncodedBlocks {
    const NAME: &str = GetRawBlocks::NAME;
    type Output = Vec<EncodedBlock>;
}

impl ReadMethod for GetEncodedBlocks {}

/// `getStatus`, of whose output only the chain id is decoded.
#[derive(Deserialize, JsonSchema, Serialize)]
#[serde(transparent)]
struct GetChainStatus(GetStatus);

#[derive(Deserialize, JsonSchema, Serialize)]
#[serde(rename_all = "camelCase")]
struct ChainStatus {
    chain_id: String,
}

impl Method for GetChainStatus {
    const NAME: &str = GetStatus::NAME;
    type Output = ChainStatus;
}

type Page = Result<Response<Vec<EncodedBlock>>, AuditError>;

/// Fails unless `address` serves the hexadecimal `chain_id`. A restored chain starts at height 0, so its pages would be empty.
async fn connect_to_chain(address: &str, chain_id: &str) -> Result<Connection, AuditError> {
    let connection = Connection::connect(address).await.map_err(AuditError::Client)?;
    let actual =
        connection.call(&GetChainStatus(GetStatus {})).await.map_err(AuditError::Client)?.value.chain_id;
    if actual != chain_id {
        return Err(AuditError::WrongChain { expected: chain_id.into(), actual });
    }
    Ok(connection)
}

async fn fetch_page(
    connection: &mut Option<Connection>,
    address: &str,
    chain_id: &str,
    first_height: u64,
) -> Page {
    let connection = match connection {
        Some(open) if open.is_open() => open,
        // The replay compares the parent of block 1 with the chain id.
        _ if first_height == 1 => {
            connection.insert(Connection::connect(address).await.map_err(AuditError::Client)?)
        }
        _ => connection.insert(connect_to_chain(address, chain_id).await?),
    };
    let method = GetEncodedBlocks(GetRawBlocks { first_height, limit: None, omit_receipts: false });
    connection.read(&method, ReadOptions::CONFIRMED).await.map_err(AuditError::Client)
}

/// Sends the pages of blocks after `height`, and any errors, until `pages` is closed. It tells `feed` of each page.
async fn fetch_pages(
    address: String,
    chain_id: String,
    mut height: u64,
    pages: mpsc::Sender<Page>,
    feed: Option<Arc<Feed>>,
) {
    let mut connection = None;
    while let Ok(permit) = pages.reserve().await {
        let request_time = Instant::now();
        let page = fetch_page(&mut connection, &address, &chain_id, height.saturating_add(1)).await;
        let delay = match &page {
            Ok(response) => {
                feed.iter().for_each(|feed| feed.record_page(request_time, response.context.height));
                height = height.saturating_add(response.value.len() as u64);
                let has_backlog = !response.value.is_empty() && height < response.context.height;
                if has_backlog { Duration::ZERO } else { POLL_INTERVAL }
            }
            Err(_) => {
                connection = None;
                RETRY_INTERVAL
            }
        };
        permit.send(page);
        tokio::time::sleep(delay).await;
    }
}

/// Replays the confirmed blocks of the validator at `address`.
///
/// Without `follow` it returns once it has verified the height that the validator first reported, and the last one
/// of an ended chain. With `follow` it
/// retries failed requests and returns only an error. It blocks its thread while it replays a page, so it needs a
/// multi-threaded runtime. `replay` stays consistent if the future is dropped.
pub async fn audit_history(
    replay: &mut Replay,
    address: &str,
    follow: bool,
    mut report_progress: impl FnMut(Progress),
) -> Result<(), AuditError> {
    let (sender, mut pages) = mpsc::channel(1);
    // Dropping the set aborts the task.
    let mut fetcher = JoinSet::new();
    fetcher.spawn(fetch_pages(
        address.to_owned(),
        hex::encode(replay.get_chain_id()),
        replay.get_height(),
        sender,
        replay.get_feed(),
    ));
    let mut target_height = None;
    loop {
        let Response { context, value: blocks } =
            match pages.recv().await.expect("the fetcher outlives the receiver") {
                Ok(response) => response,
                Err(AuditError::Client(error)) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => {
                    return Err(AuditError::HistoryUnavailable(error));
                }
                Err(AuditError::Client(error)) if follow && error.is_retryable() => {
                    report_progress(Progress::Retrying(&error));
                    continue;
                }
                Err(error) => return Err(error),
            };
        tokio::task::block_in_place(|| replay.replay_blocks(&blocks))?;
        report_progress(Progress::Replayed { report: replay.get_report(), served_height: context.height });
        let height = replay.get_height();
        if blocks.is_empty() && height < context.height {
            return Err(AuditError::MissingBlock { height: height + 1, confirmed_height: context.height });
        }
        // The next range cannot compare its first header with the parent's.
        if height > replay.boundary_height {
            return Ok(());
        }
        if !follow {
            let last_height = replay.get_last_height();
            if height >= *target_height.get_or_insert(context.height.max(last_height.unwrap_or(0)))
                && replay.is_verified()
            {
                return Ok(());
            }
            if let Some(last_height) =
                last_height.filter(|last_height| blocks.is_empty() && height < *last_height)
            {
                return Err(AuditError::Incomplete { height, last_height });
            }
            if blocks.is_empty() {
                return Err(AuditError::Unconfirmed(height.max(target_height.unwrap_or(0))));
            }
        }
    }
}
