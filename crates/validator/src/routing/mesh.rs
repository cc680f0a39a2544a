//! The topology of a small network, in which every validator is connected to every other.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{Input, LeaderView, Message, Proposal, window};
use mesa_network::dissemination::{DisseminationConfig, ReceivedProposal};
use mesa_network::{Channel, Disseminator, NetworkHandle};
use mesa_types::{Slot, ValidatorId};
use parking_lot::RwLock;

use super::deliver_proposal;
use crate::Config;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;

/// Shards are collected for slots this close to the next one. Consensus repairs any other block.
const MAX_SLOT_DISTANCE: u64 = 64;

#[derive(Clone)]
pub(super) struct Mesh {
    disseminator: Disseminator,
    view: Arc<RwLock<LeaderView>>,
    inbox: Inbox,
    mempool: MempoolHandle,
}

impl Mesh {
    pub fn start(
        config: &Config,
        identity: &Identity,
        network: NetworkHandle,
        inbox: Inbox,
        mempool: MempoolHandle,
    ) -> std::io::Result<Self> {
        let view = Arc::new(RwLock::new(LeaderView::default()));
        let dissemination_config = DisseminationConfig {
            committee: identity.committee.clone(),
            own_id: identity.validator,
            key: identity.keys.signing_key().clone(),
            options: config.tuning.dissemination.clone(),
        };
        let (shard_view, shard_inbox, chain_id) = (view.clone(), inbox.clone(), identity.chain_id);
        let disseminator = Disseminator::start(
            dissemination_config,
            network,
            move |_, slot: Slot| slot.0.abs_diff(shard_view.read().next_slot.0) <= MAX_SLOT_DISTANCE,
            move |ReceivedProposal { leader, bytes, .. }| {
                deliver_proposal(&shard_inbox, &chain_id, leader, bytes)
            },
        )?;
        Ok(Self { disseminator, view, inbox, mempool })
    }

    pub fn handle_frame(&self, from: ValidatorId, channel: Channel, frame: Bytes) {
        match channel {
            Channel::Shard => self.disseminator.handle_frame(from, frame),
            Channel::Transaction => self.mempool.receive_forwarded(from, frame),
            _ => match Message::decode_list(&frame) {
                Ok(messages) => self.inbox.post_from_peer(
                    from,
                    messages.into_iter().map(|message| Input::Message { from, message }),
                ),
                Err(error) => tracing::debug!(%from, %error, "consensus frame discarded"),
            },
        }
    }

    pub fn update_view(&self, view: &LeaderView) {
        self.view.write().clone_from(view);
    }

    /// Sends our own proposal to everyone. The next leader waits for a window's last block, so it is served first.
    pub fn disseminate_proposal(&self, proposal: &Proposal) {
        let slot = proposal.block.header().slot;
        let next_window = window::get_window(slot) + 1;
        let next_leader = self
            .view
            .read()
            .leaders
            .iter()
            .find(|(window, _)| *window == next_window)
            .map(|(_, leader)| *leader);
        self.disseminator.disseminate(
            slot,
            proposal.encode(),
            next_leader.filter(|_| window::is_last_slot(slot)),
        );
    }
}
