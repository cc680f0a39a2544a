//! Determines the predecessor's last block and state.
//!
//! A replay can show that a snapshot is damaged, that a block does not execute, or that the validator sets were
//! guessed wrongly. Each finding is permanent and starts the selection again, so the loop ends.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use mesa_consensus::EvidenceVerifier;
use mesa_storage::salvage::{SalvagedItem, salvage_snapshots};
use mesa_storage::{BlockTimeRule, PackedSnapshot, SnapshotHeader};
use mesa_types::predecessor::Predecessor;
use mesa_types::{BlockId, Genesis, PublicKey, ScheduledSet, Slot, ValidatorId};
use mesa_validator::FileLock;
use mesa_validator::retirement::LogOwners;

use crate::evidence::Evidence;
use crate::index::{Index, has_entries};
use crate::losses::Comparison;
use crate::replay::Replayer;
use crate::scan::{SnapshotFile, Source, scan_source};
use crate::sets::Sets;
use crate::tip::{Tip, TipSelector};
use crate::unconfirmed::{
    Position, UnconfirmedBlocks, describe_transactions, find_last_confirmed_block, find_log_owners,
};

/// How far this machine's clock may be behind those of the validators.
const MAX_CLOCK_LAG_MS: u64 = 10_000;

/// What to read, and how to select the tip.
pub(crate) struct ChainRequest<'a> {
    pub genesis_snapshot_file: &'a Path,
    pub source_paths: &'a [PathBuf],
    /// Whether the blocks below every source's newest snapshot are skipped.
    pub skips_history: bool,
    /// Whether any confirmation suffices for the history below a missing header.
    pub trusts_earlier_blocks: bool,
    /// The tip of an existing successor. Without it, one is selected.
    pub tip_id: Option<BlockId>,
    pub kept_id: Option<BlockId>,
    pub approved_rules_version: Option<u8>,
    /// Where the chain ends if it would have [`RecoveredChain::disputed_transactions`]. The default keeps them.
    pub unconfirmed_blocks: Option<UnconfirmedBlocks>,
    /// The validators of the latest set that the successor omits.
    pub omitted_ids: &'a [ValidatorId],
    pub report_progress: &'a dyn Fn(&str),
}

pub(crate) struct RecoveredChain {
    /// The state after the tip.
    pub state: PackedSnapshot,
    pub rules_version: u8,
    pub block_time_ms: u64,
    /// The sets up to the latest that `state` has scheduled.
    pub sets: Sets,
    /// The sets that a replay has seen scheduled, by the height of their blocks.
    pub scheduled_sets: BTreeMap<u64, Arc<ScheduledSet>>,
    /// The snapshots of the tip's ancestors, ascending. The replay started at the last.
    pub snapshots: Vec<SnapshotFile>,
    /// Describes the evidence of other blocks.
    pub losses: Vec<String>,
    /// The height of the tip that the sources would give without `tip_id`, if the chain lacks transactions of it.
    pub omitted_height: Option<u64>,
    /// The slot of the highest block that is certified, or is the ancestor of a confirmed block.
    pub certified_slot: Slot,
    /// Describes the transactions of the last blocks, if those may conflict with a confirmed block that no source has.
    /// Each has its height.
    pub disputed_transactions: Vec<(u64, String)>,
    /// The validators whose logs have made an option unnecessary, for each set that may have signed later blocks.
    pub log_owners: Vec<LogOwners>,
    /// The validator whose log the last source has, if that log is complete and reaches the last confirmed block.
    pub last_source_owner: Option<PublicKey>,
    /// The number of wallets without those that such transactions opened.
    pub inherited_wallet_count: u32,
    /// The number of wallets after the last block that the first source has confirmed, or 0 if that was not replayed.
    pub min_wallet_count: u32,
    /// The statements that justify the unconfirmed blocks.
    pub evidence: Vec<Evidence>,
}

/// A selected and linked chain.
struct Selection {
    tip: Tip,
    /// The snapshots on the chain, ascending.
    snapshots: Vec<SnapshotFile>,
    losses: Vec<String>,
    confirmed: Position,
    certified_slot: Slot,
    /// Whether the sources leave open that a confirmed block is not on the chain.
    may_lack_blocks: bool,
    /// The validators whose logs exclude that, if unconfirmed transactions or a truncated log depend on it.
    log_owners: Vec<LogOwners>,
    disputed_transactions: Vec<(u64, String)>,
}

impl RecoveredChain {
    /// Whether the chain may lack a confirmed block of the attempt that continued `superseded`. A certified block extends
    /// every confirmed block of a lower slot.
    pub fn omits_blocks_of(&self, index: &Index, superseded: &Predecessor) -> Result<bool> {
        Ok(superseded.slot > self.certified_slot && !index.is_on_chain(superseded.block_id)?)
    }

    /// Fails if there are losses, unless `accepted_height` is the tip's.
    pub fn check_losses(&self, accepted_height: Option<u64>, remedy: &str) -> Result<()> {
        let SnapshotHeader { height, slot, .. } = self.state.header;
        match accepted_height {
            Some(accepted) => ensure!(accepted == height, "--accept-height is {accepted}, expected {height}"),
            None => ensure!(
                self.losses.is_empty(),
                "the chain would end at height {height} (slot {slot}), but:\n  {}\n{remedy}, or give up every other block \
                 with --accept-height {height}",
                self.losses.join("\n  ")
            ),
        }
        Ok(())
    }
}

/// Checks that `path` is a data directory that no node uses, and keeps nodes from opening it.
pub(crate) fn lock_source(path: &Path) -> Result<Option<FileLock>> {
    let mut entries = path.read_dir().with_context(|| format!("cannot read source {}", path.display()))?;
    ensure!(
        entries.next().is_none()
            || ["log", "history", "snapshots"].iter().any(|name| path.join(name).is_dir()),
        "source {} is not a data directory: it has no log/, history/ or snapshots/",
        path.display()
    );
    mesa_storage::check_block_volume(path)?;
    let lock = match File::open(path.join("lock")) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot open the lock of source {}", path.display()))?,
    };
    lock.try_lock_shared().with_context(|| {
        format!("cannot lock {}; stop every node whose data directory is a source", path.display())
    })?;
    Ok(Some(FileLock(lock)))
}

pub(crate) fn recover_chain(replayer: &Replayer<'_>, request: &ChainRequest<'_>) -> Result<RecoveredChain> {
    let (index, genesis) = (replayer.index, replayer.genesis);
    let mut sets = Sets::read(genesis, request.source_paths)?;
    let min_height =
        if request.skips_history { find_lowest_snapshot_height(request.source_paths)? } else { 0 };
    let mut search = Search::new(replayer, request, &sets, min_height)?;
    let mut scheduled_sets = BTreeMap::new();
    loop {
        // With skipped blocks, the tip is the same only if its replay and its leaders need none of them.
        let needs_no_skipped_block = |Selection { tip, snapshots, .. }: &Selection| {
            tip.unchecked_block.is_none()
                && snapshots.last().is_some_and(|base| base.header.height >= search.min_height)
        };
        let selection = match search.select_chain(&sets) {
            result if search.min_height > 0 && !result.as_ref().is_ok_and(needs_no_skipped_block) => {
                search.min_height = 0;
                search.scan_sources(&sets)?;
                continue;
            }
            result => result?,
        };
        let Selection {
            tip,
            mut snapshots,
            losses,
            confirmed,
            certified_slot,
            disputed_transactions,
            log_owners,
            ..
        } = selection;
        let (tip_id, tip) = (tip.block_id, index.headers.get(tip.block_id)?);
        let (tip_height, tip_slot) = tip.map_or((0, Slot::GENESIS), |tip| (tip.height, tip.slot));
        let base = snapshots.pop().with_context(|| format!("no usable snapshot precedes block {tip_id}"))?;
        (request.report_progress)(&format!("replaying from height {} to {tip_height}", base.header.height));
        let replay = match replayer.replay_blocks(&base, tip_height, false)? {
            Ok(replay) => replay,
            Err(reason) => {
                (request.report_progress)(&format!("skipping {}: {reason}", base.path.display()));
                search.damaged_paths.push(base.path);
                continue;
            }
        };
        if let Some((block_id, reason)) = replay.failure {
            ensure!(request.tip_id.is_none() && !search.failures.contains_key(&block_id), reason);
            search.failures.insert(block_id, reason);
            continue;
        }
        let header = replay.state.header;
        ensure!(
            header.block_id == tip_id,
            "the blocks after height {} are missing, up to block {tip_id}",
            header.height
        );
        scheduled_sets.extend(replay.scheduled_sets);
        if sets.correct_sets(&replay.sets, tip_slot)? {
            search.scan_sources(&sets)?;
            continue;
        }
        let (actual, expected) =
            (mesa_ledger::compute_packed_state_hash(&replay.state.tables), header.state_hash);
        ensure!(
            actual == expected,
            "the state at height {tip_height} has hash {actual}, expected {expected}"
        );
        let set_number = replay.sets.last().map_or(0, |set| set.number as usize);
        ensure!(set_number < sets.sets.len(), "no source proves validator set {}", sets.sets.len());
        sets.sets.truncate(set_number + 1);
        sets.proofs.truncate(set_number);
        snapshots.push(base);
        let count_wallets =
            |height| replay.wallet_counts.range(..=height).next_back().map_or(0, |(_, count)| *count);
        let inherited_height = if disputed_transactions.is_empty() { tip_height } else { confirmed.height };
        let mut evidence = Vec::new();
        for source in &search.sources {
            evidence.extend(source.evidence.list_statements(index, confirmed.slot, tip_slot)?);
        }
        return Ok(RecoveredChain {
            state: replay.state,
            rules_version: tip.map_or(genesis.get_initial_rules_version(), |tip| tip.rules_version),
            block_time_ms: compute_block_time(index, genesis, tip_id)?,
            sets,
            scheduled_sets,
            snapshots,
            losses,
            omitted_height: search.find_omitted_height()?,
            certified_slot,
            disputed_transactions,
            log_owners,
            last_source_owner: search
                .sources
                .last()
                .and_then(|source| source.find_complete_log_owner(&search.verifier, confirmed.slot)),
            inherited_wallet_count: count_wallets(inherited_height),
            min_wallet_count: search.find_first_confirmed_height()?.map_or(0, count_wallets),
            evidence,
        });
    }
}

/// Returns the lowest of the sources' newest snapshots. Any lower block is an ancestor of what each source claims.
fn find_lowest_snapshot_height(source_paths: &[PathBuf]) -> Result<u64> {
    let mut heights = Vec::new();
    for path in source_paths {
        let mut height = None;
        salvage_snapshots(path, &mut |item| {
            if let SalvagedItem::Sidecar(sidecar) = item {
                height = height.max(sidecar.ancestors.last().map(|last| last.header.height));
            }
            anyhow::Ok(())
        })?;
        let has_history = path.join("history").read_dir().is_ok_and(|mut entries| entries.next().is_some());
        heights.extend(height.or(has_history.then_some(0)));
    }
    Ok(heights.into_iter().min().unwrap_or(0))
}

fn compute_block_time(index: &Index, genesis: &Genesis, block_id: BlockId) -> Result<u64> {
    let Some(header) = index.headers.get(block_id)? else {
        return Ok(genesis.predecessor.as_ref().map_or(0, |predecessor| predecessor.block_time_ms));
    };
    let rule = BlockTimeRule::new(genesis);
    let ancestors = index.iter_ancestors(block_id).take(rule.list_input_heights(header.height).count());
    let mut timestamps =
        ancestors.map(|ancestor| Ok(ancestor?.1.timestamp_ms)).collect::<Result<Vec<_>>>()?;
    timestamps.reverse();
    Ok(header.get_time_ms().unwrap_or_else(|| rule.compute_time(&timestamps)))
}

/// What is known about the sources so far.
struct Search<'a> {
    replayer: &'a Replayer<'a>,
    request: &'a ChainRequest<'a>,
    min_height: u64,
    verifier: EvidenceVerifier,
    sources: Vec<Source>,
    /// The snapshots that the executors have refused.
    damaged_paths: Vec<PathBuf>,
    /// Why each of these blocks does not execute.
    failures: BTreeMap<BlockId, String>,
}

impl<'a> Search<'a> {
    fn new(
        replayer: &'a Replayer<'a>,
        request: &'a ChainRequest<'a>,
        sets: &Sets,
        min_height: u64,
    ) -> Result<Self> {
        let (verifier, (sources, damaged_paths, failures)) =
            (sets.build_verifier(replayer.genesis)?, Default::default());
        let mut search = Self { replayer, request, min_height, verifier, sources, damaged_paths, failures };
        search.scan_sources(sets)?;
        Ok(search)
    }

    fn scan_sources(&mut self, sets: &Sets) -> Result<()> {
        self.verifier = sets.build_verifier(self.replayer.genesis)?;
        self.replayer.index.clear_statements()?;
        let min_height =
            BlockTimeRule::new(self.replayer.genesis).list_input_heights(self.min_height).start - 1;
        let scan = |path: &PathBuf| {
            (self.request.report_progress)(&format!("reading {}", path.display()));
            scan_source(self.replayer.index, &self.verifier, path, min_height)
        };
        self.sources = self.request.source_paths.iter().map(scan).collect::<Result<_>>()?;
        Ok(())
    }

    /// Lists the genesis snapshot, and those whose header describes the root of a confirmation, ascending.
    fn list_snapshots(&self) -> Result<Vec<SnapshotFile>> {
        let (index, header) = (self.replayer.index, SnapshotHeader::from_genesis(self.replayer.genesis));
        let mut snapshots = vec![SnapshotFile {
            path: mesa_storage::segments::resolve_genesis_path(self.request.genesis_snapshot_file),
            header,
        }];
        for snapshot in self.sources.iter().flat_map(|source| &source.snapshots) {
            let (block_id, result) = (snapshot.header.block_id, snapshot.header.get_result());
            if let (Some(block), Some(finality)) =
                (index.headers.get(block_id)?, index.find_finality(block_id)?)
                && finality.vote.root_result_hash == result.compute_hash()
                && snapshot.header == SnapshotHeader::new(index.chain_id, block.slot, block.height, &result)
            {
                snapshots.push(snapshot.clone());
            }
        }
        snapshots.retain(|snapshot| !self.damaged_paths.contains(&snapshot.path));
        snapshots.sort_by_key(|snapshot| snapshot.header.height);
        Ok(snapshots)
    }

    fn select_tip(&self, snapshots: &[SnapshotFile]) -> Result<Tip> {
        if let Some(block_id) = self.request.tip_id {
            return Ok(Tip::from_certified_block(block_id));
        }
        self.select_highest_tip(snapshots)
    }

    fn find_omitted_height(&self) -> Result<Option<u64>> {
        if self.request.tip_id.is_none() {
            return Ok(None);
        }
        let (index, tip) = (self.replayer.index, self.select_highest_tip(&self.list_snapshots()?)?);
        for tip_id in [tip.block_id].into_iter().chain(tip.conflicting_ids) {
            let mut block_id = tip_id;
            while !index.is_on_chain(block_id)? {
                match index.headers.get(block_id)?.filter(|header| !has_entries(header)) {
                    Some(header) => block_id = header.parent_id,
                    None => return Ok(index.headers.get(tip_id)?.map(|header| header.height)),
                }
            }
        }
        Ok(None)
    }

    /// Returns the height of the first source's highest confirmed block, if that is on the chain.
    fn find_first_confirmed_height(&self) -> Result<Option<u64>> {
        let index = self.replayer.index;
        match self.sources.first().and_then(|source| source.confirmed) {
            Some((_, block_id)) if index.is_on_chain(block_id)? => {
                Ok(index.headers.get(block_id)?.map(|header| header.height))
            }
            _ => Ok(None),
        }
    }

    fn select_highest_tip(&self, snapshots: &[SnapshotFile]) -> Result<Tip> {
        let selector = TipSelector {
            index: self.replayer.index,
            verifier: &self.verifier,
            snapshot_ids: snapshots.iter().map(|snapshot| snapshot.header.block_id).collect(),
            failed_ids: self.failures.keys().copied().collect(),
            kept_id: self.request.kept_id,
            initial_rules_version: self.replayer.genesis.get_initial_rules_version(),
            approved_rules_version: self.request.approved_rules_version,
            max_time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 + MAX_CLOCK_LAG_MS,
        };
        selector.select_tip()
    }

    /// Selects the tip and links its chain.
    fn select_chain(&self, sets: &Sets) -> Result<Selection> {
        let (index, candidates) = (self.replayer.index, self.list_snapshots()?);
        let mut selection = self.link_chain(self.select_tip(&candidates)?, candidates, sets)?;
        let confirmed = selection.confirmed;
        if !selection.may_lack_blocks {
            return Ok(selection);
        }
        let transactions = describe_transactions(index, confirmed.height)?;
        let last_kept_id = match self.request.unconfirmed_blocks.filter(|_| !transactions.is_empty()) {
            None | Some(UnconfirmedBlocks::Keep) => None,
            Some(UnconfirmedBlocks::Drop) => Some(confirmed.block_id),
            Some(UnconfirmedBlocks::KeepThrough(height)) if height == confirmed.height => {
                Some(confirmed.block_id)
            }
            Some(UnconfirmedBlocks::KeepThrough(height)) => {
                let tip_height = index.headers.get(selection.tip.block_id)?.map_or(0, |tip| tip.height);
                let entry =
                    index.chain.get(height)?.filter(|_| height > confirmed.height).with_context(|| {
                        format!("keep-through is {height}, expected {} to {tip_height}", confirmed.height)
                    })?;
                Some(entry.header.compute_id(&index.chain_id))
            }
        };
        if let Some(block_id) = last_kept_id {
            // The losses stay those of the longer chain: the operator has given up only its last blocks.
            let tip =
                Tip { unchecked_block: selection.tip.unchecked_block, ..Tip::from_certified_block(block_id) };
            let shorter = self.link_chain(tip, selection.snapshots, sets)?;
            selection = Selection { losses: selection.losses, log_owners: Vec::new(), ..shorter };
        }
        Ok(Selection { disputed_transactions: transactions, ..selection })
    }

    /// Links the chain of `tip`, and compares the sources with it.
    fn link_chain(&self, tip: Tip, candidates: Vec<SnapshotFile>, sets: &Sets) -> Result<Selection> {
        let index = self.replayer.index;
        index.chain.clear()?;
        let lowest = index.link_chain(tip.block_id)?.filter(|lowest| lowest.height > 1);
        let first_slot = lowest.map_or(Slot(0), |lowest| lowest.slot);
        let tip_slot = index.headers.get(tip.block_id)?.map_or(Slot::GENESIS, |header| header.slot);
        let comparison = Comparison { index, sources: &self.sources, slots: first_slot..=tip_slot };
        let mut losses = comparison.list_losses(self.replayer.genesis)?;
        match comparison.find_conflict(self.request.kept_id)? {
            Some((slot, block_id)) if self.request.tip_id.is_some() => {
                losses.push(format!("block {block_id} at slot {slot} is confirmed, and is on another fork"));
            }
            Some((_, block_id)) => bail!(
                "the sources have two confirmed forks; after `mesa recover apply` of an earlier release, the one with the \
                 later time is current; omit the other's sources, or pass one of:\n  {}\n  {}",
                comparison.describe_fork(tip.certified_id, true)?,
                comparison.describe_fork(block_id, false)?
            ),
            None => {}
        }
        if !tip.conflicting_ids.is_empty() {
            let block_ids = [&tip.block_id].into_iter().chain(&tip.conflicting_ids);
            let forks = block_ids.map(|block_id| comparison.describe_extension(*block_id, tip.certified_id));
            bail!(
                "the sources have conflicting uncertified blocks, and one fork may be confirmed; add a source with its \
                 certificate, or select the fork that the sources with the most stake have acked:\n  {}",
                forks.collect::<Result<Vec<_>>>()?.join("\n  ")
            );
        }
        let confirmed = find_last_confirmed_block(index)?;
        let certified_slot = comparison.find_last_certified_slot()?.max(confirmed.slot);
        let signing_sets = &sets.sets[self.verifier.get_set(confirmed.slot).number as usize..];
        let members = &sets.sets.last().expect("a chain has a validator set").members;
        let omitted_members = self.request.omitted_ids.iter().filter_map(|id| members.get(id.to_index()));
        let omitted_keys = Vec::from_iter(omitted_members.map(|member| member.info.key));
        let log_owners = match self.request.tip_id {
            // Step 3 has one validator's log, and leaves this question to step 2.
            Some(_) => Some(Vec::new()),
            None => find_log_owners(
                &self.sources,
                &self.verifier,
                signing_sets,
                &omitted_keys,
                confirmed.slot,
                certified_slot,
            ),
        };
        let may_lack_blocks = log_owners.is_none();
        let incomplete_sources =
            comparison.list_incomplete_sources(may_lack_blocks.then_some(confirmed.height));
        let mut log_owners = log_owners.unwrap_or_default();
        if !log_owners.is_empty()
            && incomplete_sources == comparison.list_incomplete_sources(Some(confirmed.height))
            && describe_transactions(index, confirmed.height)?.is_empty()
        {
            log_owners.clear();
        }
        losses.extend(incomplete_sources);
        // Step 3 finds the transactions of known blocks in `find_omitted_height`.
        losses.extend(comparison.list_lost_acks(tip.first_uncertified_slot, self.request.tip_id.is_some())?);
        // Only earlier releases could abandon confirmed blocks without a new chain id.
        if self.request.tip_id.is_none()
            && self.replayer.genesis.version == 1
            && !self.sources.iter().any(|source| source.is_validator)
        {
            losses.push(
                "no validator's log shows that `mesa recover apply` has not abandoned these blocks".into(),
            );
        }
        losses.extend(self.failures.values().cloned());
        losses.extend(
            tip.unchecked_block.as_ref().map(|block| {
                format!("{block} is dated after this machine's clock, or its leader is unknown")
            }),
        );
        // A confirmation by the tip's own set is as good as the tip's, unless `mesa recover apply` can have abandoned it.
        let set_start_slot =
            (self.replayer.genesis.version > 1).then(|| self.verifier.get_set(tip_slot).start_slot);
        let first_trusted_slot = self.request.trusts_earlier_blocks.then_some(Slot(0)).or(set_start_slot);
        lowest
            .zip(first_trusted_slot)
            .map_or(Ok(()), |(lowest, slot)| index.link_below_gaps(lowest, slot))?;
        let mut snapshots = Vec::new();
        for snapshot in candidates {
            snapshots.extend(index.is_on_chain(snapshot.header.block_id)?.then_some(snapshot));
        }
        Ok(Selection {
            tip,
            snapshots,
            losses,
            confirmed,
            certified_slot,
            may_lack_blocks,
            log_owners,
            disputed_transactions: Vec::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use mesa_storage::{BlockLog, DataDirectory, StorageError};
    use mesa_types::ChainId;

    use super::lock_source;

    #[test]
    fn a_source_is_unlocked_despite_a_copy_of_the_descriptor() {
        let root = tempfile::tempdir().unwrap();
        let open_directory = || DataDirectory::open(root.path(), ChainId([1; 32]));
        BlockLog::initialize(&open_directory().unwrap()).unwrap();
        let lock = lock_source(root.path()).unwrap().unwrap();
        let _inherited_file = lock.0.try_clone().unwrap();
        assert!(matches!(open_directory(), Err(StorageError::Locked { .. })));
        drop(lock);
        open_directory().unwrap();
    }
}
