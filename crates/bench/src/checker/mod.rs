//! The history checker: fetches the chain from the validators and feeds it to a [`Replay`].

mod replay;
mod violations;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use mesa_auditor::{Auditor, BlockChecker, GenesisValidators};
use mesa_client::api::limits::MAX_PAGE_ITEMS;
use mesa_client::api::methods::{GetBalances, GetBlock, GetGenesis, GetRawBlocks};
use mesa_client::api::{GenesisInfo, ReadOptions};
use mesa_storage::{Snapshot, SnapshotHeader};
use mesa_testnet::{ChainParameters, InitialState, StateLayout};
use mesa_types::{AccountId, Slot};
use serde::{Deserialize, Serialize};

use self::replay::{PreparedBlock, Replay};
pub(crate) use self::violations::Violations;
pub use self::violations::{Violation, ViolationKind};
use crate::endpoints::{BULK_CALL_COUNT, Endpoint, Endpoints};
use crate::history::{HistoryRecord, open_history};

/// The blocks that one task fetches and prepares.
const RANGE_LENGTH: u64 = 16;

/// How much the history check compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// The replayed blocks.
    pub blocks: u64,
    /// The entries in those blocks. Each one's served receipt was compared.
    pub entries: u64,
    /// The outcomes that clients received.
    pub outcomes: u64,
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
            balances: self.balances.max(other.balances),
            validators: self.validators.max(other.validators),
        }
    }
}

impl std::fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { blocks, entries, outcomes, balances, validators } = self;
        write!(
            formatter,
            "{blocks} blocks, {entries} receipts, {outcomes} outcomes, {balances} balances, {validators} validators"
        )
    }
}

pub(crate) struct Checker {
    addresses: Vec<String>,
    replay: Replay,
}

impl Checker {
    /// Loads the genesis state from `snapshot_path`, or else rebuilds it from `layout`.
    pub fn new(
        addresses: &[String],
        genesis: &GenesisInfo,
        layout: StateLayout,
        snapshot_path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let mut auditor = match snapshot_path {
            Some(path) => Auditor::load_snapshot_file(path)
                .with_context(|| format!("cannot load {}", path.display()))?,
            None => rebuild_genesis_state(genesis, layout)?,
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
        Ok(Self { addresses: addresses.to_vec(), replay: Replay::new(auditor) })
    }

    /// Replays the blocks that any validator has finalized.
    pub async fn replay_finalized_blocks(&mut self) -> anyhow::Result<Arc<Endpoints>> {
        let endpoints = Arc::new(Endpoints::open_connections(&self.addresses).await?);
        let status = endpoints.find_highest_status(|status| status.finalized_height);
        let options = ReadOptions::FINALIZED.with_min_slot(status.finalized_slot);
        self.replay_blocks(&endpoints, status.finalized_height, options).await?;
        Ok(endpoints)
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

    /// Checks one client's record. [`Self::check_chain`] must have run after the record was made.
    pub fn check_record(&mut self, record: &HistoryRecord) {
        self.replay.check_record(record);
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
        let first_heights = (self.replay.get_height() + 1..=last_height).step_by(RANGE_LENGTH as usize);
        let spawn_fetch = |first_height: u64| {
            let heights = first_height..(first_height + RANGE_LENGTH).min(last_height + 1);
            tokio::spawn(fetch_blocks(endpoints.clone(), checker, heights, options))
        };
        let mut ranges = stream::iter(first_heights).map(spawn_fetch).buffered(BULK_CALL_COUNT);
        while let Some(range) = ranges.try_next().await? {
            for block in range? {
                if self.replay.is_broken {
                    return Ok(());
                }
                self.replay.apply_block(block, options.commitment);
            }
        }
        Ok(())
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
        let options = ReadOptions::FINALIZED.with_min_slot(self.replay.get_slot());
        let accounts = self.replay.list_touched_accounts();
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

async fn fetch_blocks(
    endpoints: Arc<Endpoints>,
    checker: BlockChecker,
    heights: std::ops::Range<u64>,
    options: ReadOptions,
) -> anyhow::Result<Vec<PreparedBlock>> {
    let mut blocks = Vec::new();
    while let first_height = heights.start + blocks.len() as u64
        && first_height < heights.end
    {
        let limit = (heights.end - first_height) as usize;
        let method = GetRawBlocks { first_height, limit: Some(limit as u32), omit_receipts: false };
        let page = endpoints.read((heights.start / RANGE_LENGTH) as usize, &method, options).await?.value;
        ensure!(
            (1..=limit).contains(&page.len()),
            "getRawBlocks returned {} blocks from height {first_height}, expected 1 to {limit}",
            page.len()
        );
        blocks.extend(page);
    }
    let prepare_blocks = move || blocks.into_iter().map(|raw| PreparedBlock::new(checker, raw)).collect();
    Ok(tokio::task::spawn_blocking(prepare_blocks).await?)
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

/// Checks the history files of earlier runs against the chain that `addresses` serve.
pub fn check_history_files(
    addresses: &[String],
    history_paths: &[PathBuf],
    snapshot_path: Option<&Path>,
) -> anyhow::Result<(CheckReport, Vec<Violation>)> {
    let histories =
        history_paths.iter().map(|path| open_history(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let layout = histories.first().context("there are 0 history files, expected at least 1")?.0.layout;
    let runtime = tokio::runtime::Runtime::new()?;
    let genesis = runtime.block_on(async {
        anyhow::Ok(
            Endpoints::open_connections(addresses).await?.0[0].connection.call(&GetGenesis {}).await?.value,
        )
    })?;
    for (path, (header, _)) in history_paths.iter().zip(&histories) {
        let (actual, expected) = (header.chain_id, genesis.chain_id);
        ensure!(actual == expected, "{} has chain_id {actual}, expected {expected}", path.display());
    }
    let mut checker = Checker::new(addresses, &genesis, layout, snapshot_path)?;
    runtime.block_on(checker.check_chain())?;
    for (_, reader) in histories {
        reader.visit_records(|record| {
            checker.check_record(&record);
            Ok(())
        })?;
    }
    let (report, violations) = checker.finish_check();
    Ok((report, violations.0))
}
