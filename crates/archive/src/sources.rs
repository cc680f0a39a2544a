//! Fetches blocks from untrusted nodes, one node at a time, links them to the chain, and verifies them against confirmations.

mod trusted_anchor;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::join;
use mesa_api::methods::{GetRawBlocks, GetStatus};
use mesa_api::{RawBlock, ReadMethod, ReadOptions, Response};
use mesa_client::{ClientError, Connection};
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, StoredBlock};
use mesa_types::{ChainId, Slot, ValidatorId};
use mesa_validator::node_parts::{BatchBlock, LinkedIds, verify_batch, verify_batch_without_receipts};
use tokio::task::JoinHandle;

use crate::ArchiveConfig;
use crate::conflict::CONFLICT_REASON_PREFIX;
use crate::fork_check::{ForkCheck, LinkedPrefix};
use crate::freshness::Freshness;
use crate::sets::StoredSets;
use crate::validator_chain::ValidatorChain;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A request that fails after this long has timed out. A connection attempt does so before [`REQUEST_TIMEOUT`].
const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A source that has no new block for this long is replaced.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(500);
/// The source changes at this interval. That spreads the load, and bounds the delay that a slow one causes.
const MAX_TURN_DURATION: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A quarter of the shortest delay of a validator change.
const SET_POLL_INTERVAL_SLOTS: u64 = 128;
/// The limits on consecutive blocks without a confirmation.
const MAX_UNCONFIRMED_BYTES: usize = 512 << 20;
const MAX_UNCONFIRMED_BLOCKS: usize = 100_000;
/// A batch of pages ends once it has this size.
const MAX_BATCH_BYTES: usize = 128 << 20;
const MAX_BATCH_BLOCKS: usize = 100_000;

/// A connection that is opened when it is needed, and closed after a transport failure.
pub(crate) struct Endpoint {
    address: String,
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

    fn start_connection_task(&mut self) {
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
        let (address, connection) = (&self.address, Connection::connect(&self.address).await?);
        if let Some((chain_id, validator)) = self.expected_validator {
            let status = connection.call(&GetStatus {}).await?.value;
            ensure!(
                status.chain_id == chain_id,
                "{address} has chain {}, expected {chain_id}",
                status.chain_id
            );
            ensure!(!status.node.is_archive, "{address} is an archive, expected validator {validator}");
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

/// The chain to which the blocks of a page must be linked.
pub(crate) enum LinkTarget<'a> {
    /// That of the validators. If the archive `is_current`, over 1/3 of the stake answers, so the link must be proven.
    Validators { is_current: bool },
    /// That of the validators, for blocks that are only compared. They are verified with their source's sets, because
    /// abandoned blocks may have scheduled the stored ones.
    OtherChain,
    /// The stored chain, which has these blocks.
    Stored(&'a mut LinkedIds),
}

/// Consecutive blocks that a confirmation covers.
pub(crate) struct VerifiedPage {
    pub blocks: Vec<StoredBlock>,
    /// Whether over 1/3 of the stake has a descendant of them.
    pub is_proven: bool,
}

pub(crate) struct Sources {
    pub sets: Arc<StoredSets>,
    endpoints: Vec<Endpoint>,
    /// The first this many endpoints are validators.
    validator_count: usize,
    pub fork_check: ForkCheck,
    /// The first slot of `trusted_set`, or 0 without one.
    trusted_slot: Slot,
    /// A block that it or a later set has confirmed, with its ancestors.
    trusted_ids: Option<LinkedIds>,
    /// A caller that executes the blocks must not depend on the receipts that the sources have stored.
    omits_receipts: bool,
    index: usize,
    turn_start_time: Instant,
    /// Whether no validator answered for the last verified page. Each such query may take [`REQUEST_TIMEOUT`], so the
    /// next one covers a batch of pages.
    is_batching: bool,
    /// Whether the current source had no further blocks when it last answered.
    pub is_at_tip: bool,
    next_set_poll_slot: Slot,
    last_warning_time: Option<Instant>,
}

impl Sources {
    /// `config` must have a validator's address.
    pub fn new(
        sets: Arc<StoredSets>,
        freshness: Arc<Freshness>,
        config: &ArchiveConfig,
        omits_receipts: bool,
    ) -> Self {
        let addresses = config.validator_addresses.iter().chain(&config.source_addresses);
        let addresses = Vec::from_iter(addresses.filter(|address| !address.is_empty()));
        let chain_id = sets.history.get_latest().get_chain_id();
        let build_endpoints = || addresses.iter().map(|address| Endpoint::new(address, None)).collect();
        let validators = ValidatorChain::new(chain_id, &config.validator_addresses, freshness);
        let trusted_number = config.trusted_set.and_then(|hash| sets.history.find_number(hash));
        Self {
            trusted_slot: sets
                .history
                .copy_prefix(trusted_number.unwrap_or(0))
                .get_latest()
                .get_set()
                .start_slot,
            trusted_ids: None,
            validator_count: config.validator_addresses.iter().filter(|address| !address.is_empty()).count(),
            fork_check: ForkCheck::new(chain_id, validators, build_endpoints()),
            sets,
            endpoints: build_endpoints(),
            omits_receipts,
            index: rand::random_range(0..addresses.len()),
            turn_start_time: Instant::now(),
            is_batching: false,
            is_at_tip: false,
            next_set_poll_slot: Slot(0),
            last_warning_time: None,
        }
    }

    /// Returns verified blocks from `first_height`, or `None` after every source has failed once.
    pub async fn fetch_blocks(
        &mut self,
        first_height: u64,
        mut target: LinkTarget<'_>,
    ) -> Option<VerifiedPage> {
        if self.turn_start_time.elapsed() > MAX_TURN_DURATION {
            self.select_next_source();
            // The validators have just failed to answer, and each would time out in its turn.
            if self.is_batching && self.validator_count < self.endpoints.len() {
                self.index = self.index.max(self.validator_count);
            }
        }
        if self.is_at_tip && self.turn_start_time.elapsed() > MAX_TURN_DURATION / 2 {
            let next_index = (self.index + 1) % self.endpoints.len();
            self.endpoints[next_index].start_connection_task();
        }
        let mut failures = Vec::new();
        for _ in 0..self.endpoints.len() {
            match self.fetch_from_current_source(first_height, &mut target).await {
                Ok(page) => return Some(page),
                Err(error) => failures.push(format!("{}: {error:#}", self.endpoints[self.index].address)),
            }
            tracing::debug!(first_height, failure = failures.last(), "a source failed");
            self.select_next_source();
        }
        if self.last_warning_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) {
            tracing::warn!(first_height, ?failures, "no source supplies these blocks");
            self.last_warning_time = Some(Instant::now());
        }
        tokio::time::sleep(RETRY_DELAY).await;
        None
    }

    pub fn select_next_source(&mut self) {
        self.endpoints[self.index].connection = None;
        self.next_set_poll_slot = Slot(0);
        self.fork_check.validators.last_holders.clear();
        (self.index, self.turn_start_time) = ((self.index + 1) % self.endpoints.len(), Instant::now());
    }

    /// Fetches the sets up to that of `slot`, which validator `holder_id` has confirmed, or else the current source.
    async fn poll_sets(&mut self, slot: Slot, holder_id: Option<usize>) -> anyhow::Result<()> {
        if slot >= self.next_set_poll_slot {
            let history = &self.sets.history;
            let fetch_proofs =
                |connection: Connection| async move { connection.fetch_set_proofs(history).await };
            let holder = holder_id.and_then(|id| self.fork_check.validators.endpoints[id].as_mut());
            holder.unwrap_or(&mut self.endpoints[self.index]).run_request(fetch_proofs).await?;
            self.next_set_poll_slot = Slot(slot.0.saturating_add(SET_POLL_INTERVAL_SLOTS));
        }
        Ok(())
    }

    async fn fetch_from_current_source(
        &mut self,
        first_height: u64,
        target: &mut LinkTarget<'_>,
    ) -> anyhow::Result<VerifiedPage> {
        let is_batching = std::mem::take(&mut self.is_batching);
        let mut blocks = self.fetch_confirmed_page(first_height).await?;
        if is_batching {
            self.append_next_pages(first_height, &mut blocks).await;
        }
        let LinkedPrefix { block_count, is_proven, holder_id } =
            self.link_page(first_height, &blocks, target).await?;
        // The headers are not verified yet, so a confirmation must cover the linked one. It then covers its ancestors.
        let last_index = (block_count - 1..blocks.len())
            .find(|index| blocks[*index].confirmation.is_some())
            .context("it served no confirmation")?;
        blocks.truncate(last_index + 1);
        let mut sets = self.sets.history.clone();
        if matches!(target, LinkTarget::OtherChain) {
            sets = sets.copy_prefix(0);
            let fetch_proofs = async |connection: Connection| connection.fetch_set_proofs(&sets).await;
            self.endpoints[self.index].run_request(fetch_proofs).await?;
        } else {
            self.poll_sets(blocks[block_count - 1].header.slot, holder_id).await?;
        }
        let confirmation = &blocks[last_index].confirmation.as_ref().expect("the last block is confirmed").0;
        let mut blocks = if block_count < blocks.len() && sets.verify_confirmation(confirmation).is_err() {
            self.verify_with_other_descendants(&sets, first_height, &blocks[..block_count]).await?
        } else {
            verify_blocks(&sets, first_height, blocks, self.omits_receipts)?
        };
        blocks.truncate(block_count);
        self.is_batching = std::mem::take(&mut self.fork_check.is_unanswered);
        Ok(VerifiedPage { blocks, is_proven })
    }

    /// Verifies `blocks` together with the next confirmed page of any source. The current source may continue them
    /// with abandoned blocks, which only an abandoned set has confirmed.
    async fn verify_with_other_descendants(
        &mut self,
        sets: &SetHistory,
        first_height: u64,
        blocks: &[RawBlock],
    ) -> anyhow::Result<Vec<StoredBlock>> {
        let (index, is_at_tip, mut verified) = (self.index, self.is_at_tip, None);
        let next_height = first_height + blocks.len() as u64;
        for other_index in 0..self.endpoints.len() {
            self.index = other_index;
            if let Ok(descendants) = self.fetch_confirmed_page(next_height).await
                && let Ok(page) =
                    verify_blocks(sets, first_height, [blocks, &descendants].concat(), self.omits_receipts)
            {
                verified = Some(page);
                break;
            }
        }
        (self.index, self.is_at_tip) = (index, is_at_tip);
        verified
            .with_context(|| format!("no valid confirmation covers its blocks below height {next_height}"))
    }

    /// Extends `blocks`, which start at `first_height`, until the current source's tip, a failure or a batch limit.
    async fn append_next_pages(&mut self, first_height: u64, blocks: &mut Vec<RawBlock>) {
        let (mut byte_count, start_time) = (count_bytes(blocks), Instant::now());
        while !self.is_at_tip
            && byte_count < MAX_BATCH_BYTES
            && blocks.len() < MAX_BATCH_BLOCKS
            && start_time.elapsed() < MAX_TURN_DURATION
            && let Ok(page) = self.fetch_confirmed_page(first_height + blocks.len() as u64).await
        {
            byte_count += count_bytes(&page);
            blocks.extend(page);
        }
    }

    async fn link_page(
        &mut self,
        first_height: u64,
        page: &[RawBlock],
        target: &mut LinkTarget<'_>,
    ) -> anyhow::Result<LinkedPrefix> {
        let is_validator = self.index < self.validator_count;
        let build_prefix = |block_count| LinkedPrefix { block_count, is_proven: false, holder_id: None };
        match target {
            LinkTarget::Stored(ids) => {
                self.fork_check.link_to_ids(ids, first_height, page).await.map(build_prefix)
            }
            LinkTarget::Validators { .. } | LinkTarget::OtherChain => {
                let is_current = matches!(target, LinkTarget::Validators { is_current: true });
                // This check takes one round trip instead of two, which a distant archive needs to become current.
                let is_following_tip =
                    is_validator && self.is_at_tip && matches!(target, LinkTarget::Validators { .. });
                if (is_current || is_following_tip) && self.check_page_and_sets(page).await {
                    return Ok(LinkedPrefix { is_proven: true, ..build_prefix(page.len()) });
                }
                let prefix = self.fork_check.link_to_validators(first_height, page, !is_validator).await?;
                let mut prefix = prefix.unwrap_or(build_prefix(page.len()));
                if prefix.is_proven {
                    return Ok(prefix);
                }
                ensure!(!is_current, "at most 1/3 of the stake reports its block at height {first_height}");
                // A validator that had not pruned would supply the ancestors of its block itself.
                if !is_validator && prefix.holder_id.is_none() {
                    self.check_no_conflict().await?;
                }
                if page[0].header.slot < self.trusted_slot {
                    prefix.block_count =
                        self.link_to_trusted_set(first_height, &page[..prefix.block_count]).await?;
                }
                Ok(prefix)
            }
        }
    }

    /// Returns [`ForkCheck::is_page_held`]. In the same round trip it completes a due poll that finds no new set, because
    /// each further round trip ages the reports that keep the archive current.
    async fn check_page_and_sets(&mut self, page: &[RawBlock]) -> bool {
        let (slot, history) = (page[page.len() - 1].header.slot, &self.sets.history);
        if slot < self.next_set_poll_slot {
            return self.fork_check.is_page_held(page).await;
        }
        // The source may have the sets of an abandoned chain, so they go into a copy.
        let sets = history.copy_prefix(history.get_latest().get_set().number);
        let fetch_proofs = async |connection: Connection| connection.fetch_set_proofs(&sets).await;
        let poll = self.endpoints[self.index].run_request(fetch_proofs);
        let (is_held, has_new_set) = join(self.fork_check.is_page_held(page), poll).await;
        if is_held && matches!(has_new_set, Ok(false)) {
            self.next_set_poll_slot = Slot(slot.0.saturating_add(SET_POLL_INTERVAL_SLOTS));
        }
        is_held
    }

    /// Fails if the current source has halted on a conflicting chain.
    async fn check_no_conflict(&mut self) -> anyhow::Result<()> {
        let fetch_status = |connection: Connection| async move { connection.call(&GetStatus {}).await };
        let status = self.endpoints[self.index].run_request(fetch_status).await?.value;
        let reason = status.node.halt_reason.unwrap_or_default();
        ensure!(!reason.starts_with(CONFLICT_REASON_PREFIX), "it has halted, because {reason}");
        Ok(())
    }

    /// Fetches pages until one has a confirmation, and returns the blocks up to the last confirmation.
    async fn fetch_confirmed_page(&mut self, first_height: u64) -> anyhow::Result<Vec<RawBlock>> {
        let (mut blocks, mut byte_count, start_time) = (Vec::<RawBlock>::new(), 0, Instant::now());
        loop {
            if self.is_at_tip {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let next_height = first_height + blocks.len() as u64;
            let method =
                GetRawBlocks { first_height: next_height, limit: None, omit_receipts: self.omits_receipts };
            // A minimum slot makes a stale node answer too. Its blocks are as good as any.
            let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
            let Response { context, value: page } = self.endpoints[self.index].read(&method, options).await?;
            self.is_at_tip = page.is_empty() || next_height + page.len() as u64 > context.height;
            let timeout = if page.is_empty() { MAX_IDLE_DURATION } else { MAX_TURN_DURATION };
            byte_count += count_bytes(&page);
            blocks.extend(page);
            if let Some(last_index) = blocks.iter().rposition(|block| block.confirmation.is_some()) {
                blocks.truncate(last_index + 1);
                return Ok(blocks);
            }
            ensure!(
                start_time.elapsed() < timeout
                    && byte_count <= MAX_UNCONFIRMED_BYTES
                    && blocks.len() <= MAX_UNCONFIRMED_BLOCKS,
                "it served {} blocks and no confirmation",
                blocks.len()
            );
        }
    }
}

fn count_bytes(blocks: &[RawBlock]) -> usize {
    blocks.iter().map(|block| block.payload.0.len() + block.receipts.0.len()).sum()
}

/// The last of `blocks` has a confirmation.
fn verify_blocks(
    sets: &SetHistory,
    first_height: u64,
    blocks: Vec<RawBlock>,
    omits_receipts: bool,
) -> anyhow::Result<Vec<StoredBlock>> {
    let convert_block = |RawBlock { header, payload, receipts, result, confirmation }| BatchBlock {
        summary: BlockSummary { header, result },
        payload: payload.0.into(),
        receipts: receipts.0.into(),
        confirmation: confirmation.map(|encoded| encoded.0),
    };
    let blocks: Vec<_> = blocks.into_iter().map(convert_block).collect();
    let confirmation =
        blocks.last().and_then(|block| block.confirmation.clone()).expect("the last block is confirmed");
    let verify = if omits_receipts { verify_batch_without_receipts } else { verify_batch };
    verify(sets, &(first_height..first_height + blocks.len() as u64), blocks, &[], &confirmation)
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
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }
}
