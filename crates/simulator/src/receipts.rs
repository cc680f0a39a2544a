//! Runs the replica's receipt exchange on a simulated process.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_network::Channel;
use mesa_replica::{ReceiptEvent, ReceiptHost};
use mesa_types::{Block, ExecutedBlock, Hash, ReceiptProof, ReceiptSubtree, ValidatorId};

use crate::checkers::Violation;
use crate::process::Running;
use crate::simulation::Simulation;
use crate::store::Store;

struct SimulatedHost<'a> {
    store: &'a Store,
    is_connected: &'a dyn Fn(ValidatorId) -> bool,
    has_clients: bool,
    frames: Vec<(ValidatorId, Channel, Bytes)>,
    early_results: Vec<(Block, ReceiptProof)>,
}

impl ReceiptHost for SimulatedHost<'_> {
    fn get_confirmed_height(&self) -> u64 {
        self.store.confirmed.height
    }

    fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        self.store.get_recent_block(height)
    }

    fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool> {
        // The checker hashes all receipts, including the block receipt.
        vec![self.has_clients; (block.get_entry_count() + 1).div_ceil(ReceiptSubtree::RECEIPT_COUNT)]
    }

    fn is_connected(&self, peer: ValidatorId) -> bool {
        (self.is_connected)(peer)
    }

    fn send_frame(&mut self, peer: ValidatorId, channel: Channel, frame: Bytes) {
        self.frames.push((peer, channel, frame));
    }

    fn publish_early_receipts(
        &mut self,
        block: Block,
        proof: ReceiptProof,
        _result_hash: Hash,
        _fetch_duration: Duration,
    ) {
        self.early_results.push((block, proof));
    }
}

impl Simulation {
    pub(crate) fn handle_receipt_event(
        &mut self,
        index: usize,
        event: ReceiptEvent,
    ) -> Result<(), Violation> {
        let (reading, has_clients) = (
            self.processes[index].read_clock(self.now),
            self.scenario.deployment.is_some() || self.clients.is_connected_to(index),
        );
        let Running { receipts, store, is_connected, .. } = self.get_running(index);
        let mut host =
            SimulatedHost { store, is_connected, has_clients, frames: Vec::new(), early_results: Vec::new() };
        receipts.handle_event(reading, event, &mut host);
        let SimulatedHost { frames, early_results, .. } = host;
        frames.into_iter().for_each(|(to, channel, frame)| self.send_frame(index, to, channel, frame));
        let is_honest = self.processes[index].is_honest;
        for (block, proof) in early_results.iter().filter(|_| is_honest) {
            self.report.early_outcome_count += 1;
            self.report_outcomes(index, block.get_id());
            self.checkers.agreement.check_early_receipts(index, block, proof)?;
        }
        Ok(())
    }
}
