//! Decides what each outgoing proposal and each frame of the shard channel causes, without I/O.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_crypto::Committee;
use mesa_types::{Slot, ValidatorId};
use parking_lot::{Mutex, RwLock};

use super::encoder::{SetPlanners, encode_direct};
use super::{DecodeJob, DisseminationConfig, OutgoingProposal, ReceivedProposal, ShardAssembler, ShardError};

/// A command of the [`ShardDispatcher`].
#[derive(Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum ShardAction {
    /// Send `frame` to `to` on the shard channel.
    Send { to: ValidatorId, frame: Bytes },
    /// Pass a proposal that arrived whole to consensus.
    Deliver(ReceivedProposal),
    /// Run it through a [`ProposalEncoder`](super::ProposalEncoder), and send the frames.
    Encode(OutgoingProposal),
    /// Run it through a [`ProposalDecoder`](super::ProposalDecoder), and pass the proposal to consensus.
    Decode(DecodeJob),
}

/// The part of dissemination that runs on the caller's thread. Erasure coding is left to the caller.
pub struct ShardDispatcher {
    planners: RwLock<SetPlanners>,
    assembler: Mutex<ShardAssembler>,
}

impl ShardDispatcher {
    /// See [`ShardAssembler::new`] for `is_plausible`.
    pub fn new(
        config: &DisseminationConfig,
        is_plausible: impl Fn(ValidatorId, Slot) -> bool + Send + 'static,
    ) -> Self {
        let DisseminationConfig { committee, own_id, max_block_bytes, .. } = config;
        Self {
            planners: RwLock::new(SetPlanners::new(config.clone())),
            assembler: Mutex::new(
                ShardAssembler::new(committee.clone(), *own_id, *max_block_bytes, is_plausible)
                    .with_grid(config.grid),
            ),
        }
    }

    /// Adopts the next validator set, which need not have started.
    pub fn set_committee(&self, committee: Arc<Committee>) {
        self.planners.write().set_committee(committee.clone());
        self.assembler.lock().set_committee(committee);
    }

    /// Sends this validator's `proposal` to all others.
    pub fn send_proposal(&self, proposal: OutgoingProposal, mut run_action: impl FnMut(ShardAction)) {
        let planners = self.planners.read();
        if planners.get_planner(proposal.slot).is_direct(proposal.bytes.len()) {
            encode_direct(&proposal, planners.list_recipients(), |to, frame| {
                run_action(ShardAction::Send { to, frame })
            });
        } else {
            run_action(ShardAction::Encode(proposal));
        }
    }

    /// Handles a frame from the authenticated peer `sender`. `now` is monotonic, from any origin.
    pub fn receive_frame(
        &self,
        now: Duration,
        sender: ValidatorId,
        frame: &Bytes,
        mut run_action: impl FnMut(ShardAction),
    ) -> Result<(), ShardError> {
        let reception = self.assembler.lock().receive_frame(now, sender, frame)?;
        if let Some(leader) = reception.relay_except {
            let peers = self.planners.read().list_shard_recipients(leader).into_iter();
            peers.for_each(|peer| run_action(ShardAction::Send { to: peer, frame: frame.clone() }));
        }
        let delivery = reception.proposal.map(ShardAction::Deliver);
        delivery.into_iter().chain(reception.decode_job.map(ShardAction::Decode)).for_each(run_action);
        Ok(())
    }

    /// Returns the number of header signatures that were verified.
    pub fn count_verifications(&self) -> u64 {
        self.assembler.lock().count_verifications()
    }
}
