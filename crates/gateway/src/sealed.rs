//! A sealed archive serves a chain that a disaster recovery has ended (`journal/successor-clients.md`).
//!
//! The successor's genesis has the height and the result hash of the last block. That hash covers every earlier block,
//! so it replaces the validators: the archive replays up to it, finalizes everything, and only then serves clients.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use crossbeam_channel::Sender;
use mesa_api::{ChainEnd, EncodedConfirmation, ResultProof};
use mesa_node::read_genesis;
use mesa_storage::{ChainStore, ReadLevel, SnapshotSidecar};
use mesa_sync::ChainVerifier;
use mesa_types::predecessor::PredecessorTip;
use mesa_types::{BlockResult, ChainId, Genesis, Hash, ValidatorSet};
use tokio::runtime::Handle;

use crate::GatewayConfig;
use crate::block_log::{ArchiveLog, ConfirmedBlock};
use crate::endpoint::Endpoint;
use crate::publisher::{Publisher, ReceivedBlock};
use crate::sets::StoredSets;
use crate::sources::Sources;

/// The most blocks that are searched for the last confirmation. Their results are part of every `getGenesis`.
const MAX_UNCONFIRMED_BLOCKS: usize = 4096;
const SET_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The end of a chain, as its successor's genesis states it.
pub(crate) struct Seal {
    successor: Genesis,
    pub tip: PredecessorTip,
}

/// Sends the blocks up to the last one to the publisher.
pub(crate) struct Replay {
    /// The last block that was sent, or the snapshot's.
    pub height: u64,
    pub result: BlockResult,
    pub blocks: Sender<ReceivedBlock>,
    pub log: ArchiveLog,
    pub sources: Sources,
    pub runtime: Handle,
}

impl Seal {
    /// Reads the genesis at `path`, which must continue chain `chain_id`.
    pub fn read_file(path: &Path, chain_id: ChainId) -> anyhow::Result<Self> {
        let successor = read_genesis(path)?;
        let tip = successor.get_predecessor_tip();
        let actual = tip.map_or("no chain".into(), |tip| format!("chain {}", tip.chain_id));
        let tip = tip.filter(|tip| tip.chain_id == chain_id).with_context(|| {
            format!("successor_genesis_file continues {actual}, expected chain {chain_id} of genesis_file")
        })?;
        Ok(Self { successor, tip })
    }

    /// Publishes and finalizes the blocks up to the last one. Fails if they are not those that the successor continues.
    /// `base_proof` is that of [`prove_snapshot`] for the loaded snapshot.
    pub fn finalize_chain(
        self,
        replay: Replay,
        logged_blocks: impl Iterator<Item = anyhow::Result<ConfirmedBlock>>,
        publisher: Publisher,
        base_proof: Option<ResultProof>,
    ) -> anyhow::Result<()> {
        let (node, server, served_check) =
            (publisher.node.clone(), publisher.server.clone(), publisher.served_check.clone());
        let (sets, config) = (replay.sources.sets.clone(), replay.sources.config.clone());
        let runtime = replay.runtime.clone();
        let last_result = std::thread::scope(|scope| {
            let publication = scope.spawn(|| publisher.publish_blocks());
            let last_result = replay.send_blocks(logged_blocks, self.tip);
            publication.join().expect("a panic ends the process")?;
            match node.freshness.get_halt_reason() {
                Some(reason) => bail!("cannot replay the ended chain: {reason}"),
                None => last_result,
            }
        })?;
        served_check.finalize_block(last_result.block_id);
        node.store.finalize_block(&last_result.block_id)?;
        // The history omits the confirmations of some empty blocks.
        node.store.flush()?;
        server.notify_finalized();
        let successor_chain_id = self.successor.compute_chain_id();
        let last_confirmed = prove_last_confirmed(&node.store, self.tip.height, base_proof);
        node.freshness.chain_end.get_or_init(|| ChainEnd {
            successor_chain_id,
            successor: self.successor,
            last_confirmed,
        });
        let last_set = node
            .store
            .read_state(ReadLevel::Confirmed)
            .get_governance()
            .map(|governance| governance.set.clone());
        // Lost blocks have scheduled any later set. Its proof stays in the file, like those blocks in the log.
        sets.history.replace_sets(&sets.history.copy_prefix(last_set.as_ref().map_or(0, |set| set.number)));
        if let Some(last_set) = last_set {
            runtime.spawn(repair_set_proofs(sets, config, last_set));
        }
        tracing::info!(height = self.tip.height, %successor_chain_id, "serving the ended chain");
        Ok(())
    }
}

impl Replay {
    /// Returns the result of the block of `tip`, unless the publisher has stopped before it.
    fn send_blocks(
        mut self,
        logged_blocks: impl Iterator<Item = anyhow::Result<ConfirmedBlock>>,
        tip: PredecessorTip,
    ) -> anyhow::Result<BlockResult> {
        let mut logged_blocks = logged_blocks.fuse();
        for block in logged_blocks.by_ref().take((tip.height - self.height) as usize) {
            self.send_block(block.context("cannot replay the block log")?)?;
        }
        self.fetch_missing_blocks(tip)?;
        self.check_result(tip.result_hash)?;
        if let Some(Ok(_)) = logged_blocks.next() {
            tracing::warn!(
                height = tip.height,
                "the successor lacks this archive's later blocks; they are kept, but not served"
            );
        }
        Ok(self.result)
    }

    /// Fetches, stores and sends the blocks that the archive had not received when the chain ended.
    fn fetch_missing_blocks(&mut self, tip: PredecessorTip) -> anyhow::Result<()> {
        let mut verifier = ChainVerifier::default();
        verifier.insert_hash(tip.height, tip.result_hash);
        while self.height < tip.height {
            ensure!(
                !self.sources.config.source_addresses.is_empty(),
                "the archive ends at height {}, expected {} from successor_genesis_file; list an archive with the \
                 later blocks in source_addresses",
                self.height,
                tip.height
            );
            let fetch = self.sources.fetch_linked_blocks(self.height + 1, &mut verifier);
            let Some(blocks) = self.runtime.block_on(fetch) else { continue };
            self.check_result(blocks[0].result.parent_result_hash)?;
            let blocks = Vec::from_iter(blocks.into_iter().map(ConfirmedBlock::from));
            self.sources.sets.store_new_proofs().context("cannot write the set proofs")?;
            self.log.append_blocks(&blocks).context("cannot write the block log")?;
            blocks.into_iter().try_for_each(|block| self.send_block(block))?;
        }
        Ok(())
    }

    /// Fails unless the last block that was sent has the `expected` result hash, which leads to the successor's genesis.
    fn check_result(&self, expected: Hash) -> anyhow::Result<()> {
        let actual = self.result.compute_hash();
        ensure!(
            actual == expected,
            "the result at height {} is {actual}, expected {expected}; the successor continues other blocks, so serve \
             the archive that the recovery wrote",
            self.height
        );
        Ok(())
    }

    fn send_block(&mut self, block: ConfirmedBlock) -> anyhow::Result<()> {
        (self.height, self.result) = (block.block.get_header().height, block.result);
        self.blocks.send(ReceivedBlock::Confirmed(block)).ok().context("the publisher has stopped")
    }
}

/// Asks the sources until `sets` have the proofs up to `last_set`. Another archive gets them with its next blocks.
async fn repair_set_proofs(sets: Arc<StoredSets>, config: GatewayConfig, last_set: ValidatorSet) {
    let mut endpoints =
        Vec::from_iter(config.iter_sources().map(|(_, address)| Endpoint::new(address, None)));
    let endpoint_indexes = (0..endpoints.len()).cycle();
    for index in endpoint_indexes.take_while(|_| sets.history.get_latest().get_set().number < last_set.number)
    {
        if let Err(error) = sets.fetch_scheduled_set(&config, &mut endpoints[index], &last_set).await {
            tracing::debug!(%error, "cannot fetch the set proofs");
        }
        if let Err(error) = tokio::task::block_in_place(|| sets.store_new_proofs()) {
            tracing::warn!(%error, "cannot write the set proofs");
        }
        tokio::time::sleep(SET_POLL_INTERVAL).await;
    }
}

/// Proves the block of a snapshot with the confirmation that finalized it.
pub(crate) fn prove_snapshot(sidecar: &SnapshotSidecar) -> Option<ResultProof> {
    let (block, confirmation) = (sidecar.ancestors.last()?, EncodedConfirmation(sidecar.finality.clone()));
    Some(ResultProof { header: block.header, results: vec![block.result], confirmation: Some(confirmation) })
}

/// Builds [`ChainEnd::last_confirmed`]. Without it, clients accept only the proofs that lead to the last block.
fn prove_last_confirmed(
    store: &ChainStore,
    last_height: u64,
    base_proof: Option<ResultProof>,
) -> Option<ResultProof> {
    let mut results = Vec::new();
    for height in (1..=last_height).rev().take(MAX_UNCONFIRMED_BLOCKS) {
        let stored = store.read_block_without_receipts(height);
        let stored = stored.inspect_err(|error| tracing::warn!(height, %error, "cannot read a last block"));
        let Ok(Some(stored)) = stored else {
            // A chain that was recovered from a snapshot may lack the blocks up to it.
            let mut proof = base_proof.filter(|proof| height <= proof.header.height)?;
            results.truncate((last_height - proof.header.height) as usize);
            proof.results.extend(results.into_iter().rev());
            return Some(proof);
        };
        results.push(stored.result);
        if let Some(confirmation) = stored.confirmation {
            results.reverse();
            let confirmation = Some(EncodedConfirmation(confirmation));
            return Some(ResultProof { header: *stored.block.get_header(), results, confirmation });
        }
    }
    None
}
