//! Decides from the validators' denials whether no holder of a missing block remains.
//!
//! A validator with complete history has every block that awaits an archive, so its denial shows that the block is
//! archived or pruned. The denial of a `repairing` validator shows only that it is not a holder itself.

use std::collections::BTreeSet;

use mesa_crypto::{Committee, SetHistory};
use mesa_types::{Slot, ValidatorId};

use crate::fetcher::transfer::Transfers;
use crate::protocol::{BlockBatch, Object};
use crate::{ReceiptCheck, verify_batch};

/// Whether `peers` have stake, and with `own_id` are a quorum of the latest set or of the previous one.
fn completes_quorum(sets: &SetHistory, own_id: ValidatorId, peers: &BTreeSet<ValidatorId>) -> bool {
    let is_quorum = |committee: &Committee| {
        let stake: u64 = peers.iter().map(|peer| committee.get_stake(*peer)).sum();
        stake > 0 && stake + committee.get_stake(own_id) >= committee.get_quorum_stake()
    };
    let latest = sets.get_latest();
    is_quorum(&latest)
        || is_quorum(&sets.get_committee(Slot(latest.get_set().start_slot.0.saturating_sub(1))))
}

/// The peers that have denied having one block.
#[derive(Default)]
pub(super) struct Denials {
    peers: BTreeSet<ValidatorId>,
    /// Those whose history is complete without the block.
    complete_peers: BTreeSet<ValidatorId>,
    /// Where their histories resume.
    pub resume_heights: Vec<u64>,
}

impl Denials {
    /// Records `batch` if it is a denial of the block at `height`.
    pub fn record_reply(&mut self, peer: ValidatorId, height: u64, batch: &BlockBatch) {
        let (BlockBatch::Gap { next_height } | BlockBatch::GapWhileRepairing { next_height }) = batch else {
            return;
        };
        self.resume_heights.push((*next_height).max(height + 1));
        self.peers.insert(peer);
        if matches!(batch, BlockBatch::Gap { .. }) {
            self.complete_peers.insert(peer);
        }
    }

    /// Whether every other id has denied the block, those of removed validators too, or peers with complete history
    /// have, which with `own_id` are a quorum of the latest set or of the previous one.
    pub fn proves_absence(&self, sets: &SetHistory, own_id: ValidatorId) -> bool {
        self.list_remaining_peers(sets, own_id).is_empty()
            || completes_quorum(sets, own_id, &self.complete_peers)
    }

    fn list_remaining_peers(&self, sets: &SetHistory, own_id: ValidatorId) -> Vec<ValidatorId> {
        let ids = (0..sets.get_latest().get_validator_count() as u16).map(ValidatorId);
        ids.filter(|id| *id != own_id && !self.peers.contains(id)).collect()
    }

    /// Requests the block at `height` from the validators other than `asked_peers`, which the transport dials, until
    /// [`Self::proves_absence`] holds. It stops at a holder, which is then connected for the next pass.
    pub async fn query_remaining_peers(
        &mut self,
        transfers: &mut Transfers<'_>,
        sets: &SetHistory,
        own_id: ValidatorId,
        height: u64,
        asked_peers: &[ValidatorId],
    ) {
        if self.proves_absence(sets, own_id) {
            return;
        }
        let mut peers = self.list_remaining_peers(sets, own_id);
        peers.retain(|peer| !asked_peers.contains(peer));
        let heights = height..height + 1;
        let handle_batch = |peer, batch| match batch {
            BlockBatch::Blocks { blocks, results, confirmation } => {
                verify_batch(sets, &heights, blocks, (&results, &confirmation), ReceiptCheck::Verify).is_ok()
            }
            denial => {
                self.record_reply(peer, height, &denial);
                self.proves_absence(sets, own_id)
            }
        };
        transfers.query_peers(&peers, &Object::Blocks { heights: heights.clone() }, handle_batch).await
    }
}
