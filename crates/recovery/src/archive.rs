//! Writes the predecessor's chain as the data directory of an archive that ends at the tip.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use mesa_gateway::block_log::{ConfirmedBlock, open_log};
use mesa_node::NodeSettings;
use mesa_node::store::build_store_config;
use mesa_storage::{
    BlockSummary, ChainStore, DataDirectory, LogReader, Snapshot, SnapshotSidecar, StoreConfig, StoreHooks,
    StoredBlock, StoredSnapshot,
};

use crate::chain::RecoveredChain;
use crate::evidence::write_evidence;
use crate::index::Index;
use crate::replay::Replayer;
use crate::scan::SnapshotFile;
use crate::sets::build_set_proof;

/// A batch of blocks is written once it has either limit.
const BATCH_BLOCKS: usize = 1024;
const BATCH_BYTES: usize = 32 << 20;
/// More than the headers that a block time depends on. No consensus starts from the sidecar.
const SIDECAR_ANCESTORS: usize = 1024;

/// Returns the heights that the archive lacks. If `replays_history`, it first recomputes what no source has stored.
pub(crate) fn write_archive(
    replayer: &Replayer<'_>,
    chain: &mut RecoveredChain,
    settings: &NodeSettings<'_>,
    replays_history: bool,
) -> Result<Vec<RangeInclusive<u64>>> {
    let index = replayer.index;
    if replays_history {
        replay_history(replayer, chain)?;
    }
    let directory = DataDirectory::open(settings.data_directory, index.chain_id)?;
    let mut proofs = chain.sets.proofs.clone();
    for (height, scheduled) in &chain.scheduled_sets {
        if chain.sets.sets.get(proofs.len() + 1) == Some(&scheduled.set) {
            proofs.extend(build_set_proof(index, *height, scheduled)?.map(Arc::new));
        }
    }
    mesa_storage::write_set_proofs(settings.data_directory, &proofs)?;
    write_evidence(settings.data_directory, &chain.evidence)?;

    let base = chain.snapshots.last().expect("the replay had a snapshot");
    let (mut log, _) = open_log(&directory, 0, mesa_gateway::Role::Archive)?;
    let read_block = |height| {
        read_confirmed_block(index, height)?.with_context(|| format!("block {height} was not replayed"))
    };
    let blocks = (base.header.height + 1..=chain.state.header.height).map(read_block);
    write_batches(blocks, |confirmed| confirmed.block.get_payload().len(), |batch| log.append_blocks(batch))?;
    log.mark_complete()?;
    if base.header.height == 0 {
        return Ok(Vec::new());
    }
    let snapshot = copy_snapshot(index, &directory, base)?;
    write_history(index, &directory, log.get_reader(), &snapshot, build_store_config(settings))
}

/// Replays the blocks between two snapshots if the receipts of one, or the proof of a validator set, are missing.
fn replay_history(replayer: &Replayer<'_>, chain: &mut RecoveredChain) -> Result<()> {
    let (index, base_height) = (replayer.index, chain.snapshots.last().map_or(0, |base| base.header.height));
    let lacks_proof = chain.sets.proofs.len() + chain.scheduled_sets.len() + 1 < chain.sets.sets.len();
    let mut last_height = base_height;
    for snapshot in chain.snapshots.iter().rev() {
        let mut needed_height = None;
        for height in snapshot.header.height + 1..=last_height {
            let Some(entry) = index.chain.get(height)? else { break };
            if !index.has_payload(&entry.header)? {
                break;
            }
            if lacks_proof
                || !index.get_result(&entry)?.map_or(Ok(false), |result| index.has_receipts(&result))?
            {
                needed_height = Some(height);
            }
        }
        if let Some(height) = needed_height {
            // A lower snapshot covers the blocks of a damaged one.
            let Ok(replay) = replayer.replay_blocks(snapshot, height, true)? else { continue };
            if let Some((_, reason)) = replay.failure {
                bail!("{reason}; --skip-history continues from a later snapshot");
            }
            chain.scheduled_sets.extend(replay.scheduled_sets);
        }
        last_height = snapshot.header.height;
    }
    Ok(())
}

fn read_confirmed_block(index: &Index, height: u64) -> Result<Option<ConfirmedBlock>> {
    let Some(entry) = index.chain.get(height)? else { return Ok(None) };
    let confirmation = index.get_confirmation(&entry)?;
    let parts = index.read_block(&entry.header)?.zip(index.get_result(&entry)?);
    Ok(parts.map(|(block, result)| ConfirmedBlock { block, result, confirmation }))
}

fn write_batches<T>(
    blocks: impl Iterator<Item = Result<T>>,
    count_bytes: impl Fn(&T) -> usize,
    mut write_batch: impl FnMut(&[T]) -> Result<()>,
) -> Result<()> {
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    for block in blocks {
        let block = block?;
        byte_count += count_bytes(&block);
        batch.push(block);
        if batch.len() == BATCH_BLOCKS || byte_count >= BATCH_BYTES {
            write_batch(&std::mem::take(&mut batch))?;
            byte_count = 0;
        }
    }
    write_batch(&batch)
}

/// The sidecar is rebuilt, because the source's may be damaged.
fn copy_snapshot(index: &Index, directory: &DataDirectory, base: &SnapshotFile) -> Result<StoredSnapshot> {
    let mut ancestors = Vec::new();
    for height in (1..=base.header.height).rev().take(SIDECAR_ANCESTORS) {
        let Some(entry) = index.chain.get(height)? else { break };
        let own_result = (height == base.header.height).then(|| base.header.get_result());
        let Some(result) = own_result.or(index.get_result(&entry)?) else { break };
        ancestors.push(BlockSummary { header: entry.header, result });
    }
    ancestors.reverse();
    let finality =
        index.find_finality(base.header.block_id)?.context("no confirmation finalizes the snapshot")?;
    directory
        .get_segments()
        .link_snapshot(&base.path, Some(&SnapshotSidecar { finality, ancestors }))
        .with_context(|| format!("cannot copy {}", base.path.display()))?;
    Ok(directory.read_stored_snapshot(base.header.height)?)
}

/// Stores the blocks up to `snapshot`, and returns the heights of those that are missing.
fn write_history(
    index: &Index,
    directory: &DataDirectory,
    log: LogReader,
    snapshot: &StoredSnapshot,
    config: StoreConfig,
) -> Result<Vec<RangeInclusive<u64>>> {
    let confirmation_interval = config.empty_confirmation_interval;
    // A backfill reads no state and writes no snapshot, and its calls return every failure.
    let state = Snapshot { header: snapshot.header, tables: Default::default() };
    let hooks = StoreHooks {
        verify_snapshot: Box::new(|_| Err(mesa_storage::StorageError::Closed)),
        handle_event: Box::new(drop),
    };
    let config = StoreConfig { scrub_bytes_per_second: 0, ..config };
    let store = ChainStore::open(directory, log, state, Some(&snapshot.sidecar), config, hooks)?;
    // Skipped blocks must cost no time.
    let first_height = index.chain.find_next_number(1)?.unwrap_or(1).min(snapshot.header.height);
    let mut missing_heights = Vec::from_iter((first_height > 1).then(|| 1..=first_height - 1));
    let mut next_confirmation_height = 0;
    let mut read_block = |height| {
        if let Some(ConfirmedBlock { block, result, confirmation }) = read_confirmed_block(index, height)?
            && let Some(receipts) = index.read_receipts(&result)?
        {
            let confirmation =
                confirmation.filter(|_| block.get_entry_count() > 0 || height >= next_confirmation_height);
            if confirmation.is_some() {
                next_confirmation_height = height + confirmation_interval;
            }
            return Ok(Some(StoredBlock { block, result, receipts, confirmation }));
        }
        let first_height = missing_heights
            .pop_if(|heights| heights.end() + 1 == height)
            .map_or(height, |heights| *heights.start());
        missing_heights.push(first_height..=height);
        Ok(None)
    };
    let blocks = (first_height..=snapshot.header.height).filter_map(|height| read_block(height).transpose());
    let count_bytes =
        |stored: &StoredBlock| stored.block.get_payload().len() + stored.receipts.as_bytes().len();
    write_batches(blocks, count_bytes, |batch| Ok(store.backfill_blocks(batch)?))?;
    store.flush()?;
    Ok(missing_heights)
}
