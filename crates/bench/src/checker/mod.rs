//! The history checker: fetches the chain from the validators and feeds it to a [`Replay`].

mod download;
mod outcomes;
mod payment_ids;
mod replay;
mod violations;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use mesa_auditor::{Auditor, BlockChecker, GenesisValidators};
use mesa_client::api::limits::MAX_PAGE_ITEMS;
use mesa_client::api::methods::{GetBalances, GetBlock, GetGenesis};
use mesa_client::api::{Commitment, GenesisInfo, RawBlock, ReadOptions};
use mesa_storage::{Snapshot, SnapshotHeader};
use mesa_testnet::{ChainParameters, InitialState, JsonLinesReader, StateLayout};
use mesa_types::{AccountId, ChainId, Slot, TransactionId};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use self::download::{QueuedBlocks, fetch_blocks, split_heights, start_download};
use self::outcomes::Outcomes;
use self::replay::{PreparedBlock, Replay};
pub(crate) use self::violations::Violations;
pub use self::violations::{Violation, ViolationKind};
use crate::endpoints::{BULK_CALL_COUNT, Endpoint, Endpoints};
use crate::history::{HistoryHeader, HistoryRecord, Outcome, open_history};

/// The balances that are in memory at one time.
const MAX_COMPARED_BALANCES: usize = 1 << 22;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// How much the history check compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// The replayed blocks.
    pub blocks: u64,
    /// The entries in those blocks. Each one's served receipt was compared.
    pub entries: u64,
    /// The outcomes that clients received.
    pub outcomes: u64,
    /// The records of payment ids in those blocks.
    #[serde(default)]
    pub payment_ids: u64,
    /// The balances that were read and compared.
    pub balances: u64,
    /// The validators whose finalized result was compared.
    pub validators: u64,
}

impl CheckReport {
    /// Combines the checks of two shards, which replay the same chain.
    pub(crate) fn merge_reports(self, other: Self) -> Self {
        Self {
            blocks: self.blocks.max(other.blocks),
            entries: self.entries.max(other.entries),
            outcomes: self.outcomes + other.outcomes,
            payment_ids: self.payment_ids.max(other.payment_ids),
            balances: self.balances.max(other.balances),
            validators: self.validators.max(other.validators),
        }
    }
}

impl std::fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { blocks, entries, outcomes, payment_ids, balances, validators } = self;
        write!(
            formatter,
            "{blocks} blocks, {entries} receipts, {outcomes} outcomes, {payment_ids} payment ids, {balances} balances, {validators} validators"
        )
    }
}

pub(crate) struct Checker {
    addresses: Vec<String>,
    replay: Replay,
}

impl Checker {
    /// Loads the genesis state from `snapshot_path`, or else rebuilds it from `layout`. The replayed outcomes go to
    /// the new file `outcomes_path`, or else to a temporary one.
    pub fn new(
        addresses: &[String],
        genesis: &GenesisInfo,
        layout: Option<StateLayout>,
        snapshot_path: Option<&Path>,
        outcomes_path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let file = match outcomes_path {
            Some(path) => {
                File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?
            }
            None => tempfile::tempfile()?,
        };
        let outcomes = Outcomes::create(file, genesis.chain_id)?;
        let mut auditor = match snapshot_path {
            Some(path) => {
                load_genesis_snapshot(path).with_context(|| format!("cannot load {}", path.display()))?
            }
            None => rebuild_genesis_state(
                genesis,
                layout.context("without a history, --genesis-snapshot is required")?,
            )?,
        };
        let (actual, expected) = (
            mesa_types::Hash(auditor.get_head().compute_result_hash()),
            genesis.genesis.compute_result().compute_hash(),
        );
        ensure!(
            actual == expected,
            "the genesis snapshot has result_hash {actual}, expected the chain's {expected}"
        );
        auditor.set_genesis(&GenesisValidators::parse_json(&serde_json::to_vec(&genesis.genesis)?)?);
        Ok(Self { addresses: addresses.to_vec(), replay: Replay::new(auditor, outcomes) })
    }

    /// Replays the blocks that any validator has finalized.
    pub async fn replay_finalized_blocks(&mut self) -> anyhow::Result<Arc<Endpoints>> {
        let endpoints = Arc::new(Endpoints::open_connections(&self.addresses).await?);
        let status = endpoints.find_highest_status(|status| status.finalized_height);
        let options = ReadOptions::FINALIZED.with_min_slot(status.finalized_slot);
        self.replay_blocks(&endpoints, status.finalized_height, options).await?;
        Ok(endpoints)
    }

    /// Replays the blocks of a download, until it ends.
    async fn follow_chain(&mut self, mut queue: mpsc::Receiver<QueuedBlocks>) -> anyhow::Result<()> {
        let checker = self.replay.get_checker();
        let spawn_preparation = |(blocks, _permit)| tokio::spawn(prepare_blocks(checker, blocks));
        let queued_ranges = stream::poll_fn(|context| queue.poll_recv(context));
        let mut ranges = queued_ranges.map(spawn_preparation).buffered(BULK_CALL_COUNT);
        let mut progress_time = Instant::now();
        while let Some(blocks) = ranges.try_next().await?.transpose()?
            && !self.replay.is_broken
        {
            self.apply_blocks(blocks, Commitment::Finalized);
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                progress_time = Instant::now();
                let CheckReport { blocks, entries, .. } = self.replay.report;
                let violation_count = self.replay.violations.0.len();
                eprintln!(
                    "replayed {blocks} blocks and {entries} entries, with {violation_count} violations"
                );
            }
        }
        Ok(())
    }

    /// Replays the whole chain and compares the validators' results and balances with it.
    pub async fn check_chain(&mut self) -> anyhow::Result<()> {
        // The first pass may take minutes, and the later steps need recent statuses.
        self.replay_finalized_blocks().await?;
        let endpoints = self.replay_finalized_blocks().await?;
        self.check_agreement(&endpoints).await;
        self.check_balances(&endpoints).await?;
        // A halted network has confirmed blocks that it has not finalized.
        let status = endpoints.find_highest_status(|status| status.confirmed_height);
        let options = ReadOptions::CONFIRMED.with_min_slot(status.confirmed_slot);
        self.replay_blocks(&endpoints, status.confirmed_height, options).await
    }

    /// Checks an outcome that a client received before [`Self::check_chain`] ran.
    pub fn check_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        self.replay.check_outcome(id, outcome);
    }

    pub fn finish_check(self) -> (CheckReport, Violations) {
        (self.replay.report, self.replay.violations)
    }

    async fn replay_blocks(
        &mut self,
        endpoints: &Arc<Endpoints>,
        last_height: u64,
        options: ReadOptions,
    ) -> anyhow::Result<()> {
        let checker = self.replay.get_checker();
        let spawn_fetch = |heights| {
            let fetch = fetch_blocks(endpoints.clone(), heights, options, Duration::MAX);
            tokio::spawn(async move { prepare_blocks(checker, fetch.await?).await })
        };
        let heights = stream::iter(split_heights(self.replay.get_height() + 1..last_height + 1));
        let mut ranges = heights.map(spawn_fetch).buffered(BULK_CALL_COUNT);
        while let Some(blocks) = ranges.try_next().await?.transpose()?
            && !self.replay.is_broken
        {
            self.apply_blocks(blocks, options.commitment);
        }
        Ok(())
    }

    fn apply_blocks(&mut self, blocks: Vec<PreparedBlock>, commitment: Commitment) {
        for block in blocks {
            self.replay.apply_block(block, commitment);
            if self.replay.is_broken {
                break;
            }
        }
    }

    async fn check_agreement(&mut self, endpoints: &Endpoints) {
        let replayed_height = self.replay.get_height();
        let fetch_block = async |endpoint: &Endpoint| {
            let height = endpoint.status.finalized_height.min(replayed_height);
            let options = ReadOptions::FINALIZED.with_min_slot(endpoint.status.finalized_slot);
            (height, endpoint.connection.read(&GetBlock { height: Some(height) }, options).await)
        };
        for (endpoint, (height, result)) in
            endpoints.0.iter().zip(join_all(endpoints.0.iter().map(fetch_block)).await)
        {
            match result {
                Ok(block) => self.replay.check_agreement(&endpoint.address, height, block.value.result_hash),
                Err(error) => {
                    eprintln!("warning: cannot compare {} with the replay: {error}", endpoint.address)
                }
            }
        }
    }

    async fn check_balances(&mut self, endpoints: &Arc<Endpoints>) -> anyhow::Result<()> {
        let mut first_account = 0;
        while let accounts = self.replay.list_touched_accounts(first_account, MAX_COMPARED_BALANCES)
            && let Some(last_account) = accounts.last()
        {
            first_account = last_account.0 + 1;
            self.compare_balances(endpoints, &accounts).await?;
        }
        Ok(())
    }

    async fn compare_balances(
        &mut self,
        endpoints: &Arc<Endpoints>,
        accounts: &[AccountId],
    ) -> anyhow::Result<()> {
        let options = ReadOptions::FINALIZED.with_min_slot(self.replay.get_slot());
        let spawn_fetch = |(call_index, page): (usize, &[AccountId])| {
            let (endpoints, method) = (endpoints.clone(), GetBalances { accounts: page.to_vec() });
            tokio::spawn(async move {
                let response = endpoints.read(call_index, &method, options).await?;
                let (actual, expected) = (response.value.len(), method.accounts.len());
                ensure!(actual == expected, "getBalances returned {actual} accounts, expected {expected}");
                let balances = response.value.iter().map(|account| Some(account.as_ref()?.balance));
                Ok((response.context, method.accounts.into_iter().zip(balances).collect::<Vec<_>>()))
            })
        };
        let pages = stream::iter(accounts.chunks(MAX_PAGE_ITEMS).enumerate()).map(spawn_fetch);
        let pages: Vec<_> = pages.buffer_unordered(BULK_CALL_COUNT).try_collect().await?;
        let pages = pages.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let (height, slot) =
            pages.iter().map(|(context, _)| (context.height, context.slot)).max().unwrap_or((0, Slot(0)));
        self.replay_blocks(endpoints, height, ReadOptions::FINALIZED.with_min_slot(slot)).await?;
        for (context, balances) in pages {
            balances
                .into_iter()
                .for_each(|(account, balance)| self.replay.check_balance(account, context.height, balance));
        }
        Ok(())
    }
}

async fn prepare_blocks(checker: BlockChecker, blocks: Vec<RawBlock>) -> anyhow::Result<Vec<PreparedBlock>> {
    let prepare_all = move || blocks.into_iter().map(|raw| PreparedBlock::new(checker, raw)).collect();
    Ok(tokio::task::spawn_blocking(prepare_all).await?)
}

fn load_genesis_snapshot(path: &Path) -> anyhow::Result<Auditor> {
    Ok(match mesa_storage::open_diff_snapshot(&mesa_storage::segments::resolve_genesis_path(path))? {
        Some(reader) => Auditor::load_snapshot(reader)?,
        None => Auditor::load_snapshot_file(path)?,
    })
}

fn rebuild_genesis_state(genesis: &GenesisInfo, layout: StateLayout) -> anyhow::Result<Auditor> {
    let block_cost_limit = ChainParameters::default().get_block_cost_limit();
    let tables = InitialState::Trace(layout).build_tables("", genesis.min_fee, block_cost_limit);
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("genesis.snapshot");
    Snapshot { header: SnapshotHeader::from_genesis(&genesis.genesis), tables }.write(&path)?;
    Auditor::load_snapshot_file(&path).context(
        "the chain's genesis state differs from the one that the workload describes; pass --genesis-snapshot",
    )
}

/// The open history files of one check.
struct Histories<'a>(Vec<(&'a Path, HistoryHeader, JsonLinesReader)>);

impl<'a> Histories<'a> {
    fn open_files(paths: &'a [PathBuf]) -> anyhow::Result<Self> {
        let open_file =
            |path: &'a PathBuf| open_history(path).map(|(header, reader)| (path.as_path(), header, reader));
        paths.iter().map(open_file).collect::<anyhow::Result<_>>().map(Self)
    }

    fn check_chain_ids(&self, expected: ChainId) -> anyhow::Result<()> {
        for (path, HistoryHeader { chain_id: actual, .. }, _) in &self.0 {
            ensure!(*actual == expected, "{} has chain_id {actual}, expected {expected}", path.display());
        }
        Ok(())
    }

    fn visit_outcomes(self, mut visit: impl FnMut(TransactionId, Outcome)) -> anyhow::Result<()> {
        self.0.into_iter().try_for_each(|(_, _, reader)| {
            reader.visit_records(|record: HistoryRecord| {
                record.outcome.inspect(|outcome| visit(record.id, *outcome));
                Ok(())
            })
        })
    }
}

/// How [`check_history_files`] obtains and replays the chain.
pub struct ReplayOptions<'a> {
    /// The validators' RPC addresses.
    pub addresses: &'a [String],
    /// The chain's `genesis.snapshot`. Without it, the state is rebuilt from the first history's header.
    pub snapshot_path: Option<&'a Path>,
    /// If present, new blocks are replayed until this time.
    pub end_time: Option<SystemTime>,
    /// Receives the replayed outcomes, for [`compare_history_files`].
    pub outcomes_path: Option<&'a Path>,
}

/// Checks the chain that the validators serve, and the history files of earlier runs against it.
pub fn check_history_files(
    options: ReplayOptions<'_>,
    history_paths: &[PathBuf],
) -> anyhow::Result<(CheckReport, Vec<Violation>)> {
    let ReplayOptions { addresses, snapshot_path, end_time, outcomes_path } = options;
    let histories = Histories::open_files(history_paths)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let genesis = runtime.block_on(async {
        anyhow::Ok(
            Endpoints::open_connections(addresses).await?.0[0].connection.call(&GetGenesis {}).await?.value,
        )
    })?;
    histories.check_chain_ids(genesis.chain_id)?;
    let layout = histories.0.first().map(|(_, header, _)| header.layout);
    // The validators may prune the first blocks while a large state is loaded.
    let start_queue = |end_time| runtime.block_on(async { start_download(addresses.to_vec(), end_time) });
    let queue = end_time.map(start_queue).transpose()?;
    let mut checker = Checker::new(addresses, &genesis, layout, snapshot_path, outcomes_path)?;
    if let Some(queue) = queue {
        runtime.block_on(checker.follow_chain(queue))?;
    }
    match runtime.block_on(checker.check_chain()) {
        Ok(()) => histories.visit_outcomes(|id, outcome| checker.check_outcome(id, outcome))?,
        // The findings of the replayed blocks are kept, because the validators may have pruned those.
        Err(error) => {
            checker.replay.violations.add_violation(ViolationKind::IncompleteCheck, || format!("{error:#}"))
        }
    }
    let (report, violations) = checker.finish_check();
    Ok((report, violations.0))
}

/// Compares history files with the outcomes that an earlier [`check_history_files`] has written.
pub fn compare_history_files(
    outcomes_path: &Path,
    history_paths: &[PathBuf],
) -> anyhow::Result<(CheckReport, Vec<Violation>)> {
    let histories = Histories::open_files(history_paths)?;
    let read_outcomes = || Outcomes::open(File::open(outcomes_path)?);
    let (chain_id, outcomes) =
        read_outcomes().with_context(|| format!("cannot read {}", outcomes_path.display()))?;
    histories.check_chain_ids(chain_id)?;
    let (mut report, mut violations) = (outcomes.count_contents(), Violations::default());
    histories
        .visit_outcomes(|id, outcome| outcomes.check_outcome(id, outcome, &mut report, &mut violations))?;
    Ok((report, violations.0))
}
