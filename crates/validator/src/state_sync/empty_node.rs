//! Downloads a state before any is loaded. Meanwhile the validator uses only the Sync channel, and signs nothing.

use mesa_crypto::SetHistory;
use mesa_network::{Channel, NetworkHandle};
use mesa_replica::Topology;
use mesa_storage::DataDirectory;
use mesa_storage::segments::StagedState;
use mesa_sync::protocol::{Reply, Request, SyncMessage};
use mesa_sync::{EmptyNode, EmptyNodeConfig, SyncEngine};
use mesa_types::ValidatorId;

use super::{SyncHandle, drive_engine, list_connected_peers};
use crate::Config;
use crate::identity::Identity;
use crate::membership::{Discovery, FormerPeers, build_peer_table};

struct EmptyValidator<'a> {
    identity: &'a Identity,
    discovery: &'a Discovery,
    directory: &'a DataDirectory,
    network: NetworkHandle,
}

impl EmptyNode for EmptyValidator<'_> {
    fn list_peers(&self) -> Vec<ValidatorId> {
        list_connected_peers(&self.identity.sets, &self.network)
    }

    fn fetch_sets(&self) -> anyhow::Result<Option<SetHistory>> {
        self.discovery.wait_for_sets(&self.identity.sets, self.directory, "the validator sets", || true)?;
        self.identity.check_key()?;
        self.network.update_peers(build_peer_table(self.identity, FormerPeers::INITIAL));
        Ok(Some(self.identity.sets.clone()))
    }
}

/// Fails with [`mesa_node::RestartRequired`] once the next start has a state to load.
pub(crate) fn download_state(
    config: &Config,
    identity: &Identity,
    discovery: &Discovery,
    directory: &DataDirectory,
) -> anyhow::Result<()> {
    let topology = Topology::from_protocol(&identity.build_protocol());
    let transport = crate::routing::bind_transport(config, identity, topology)?;
    let node = EmptyValidator { identity, discovery, directory, network: transport.get_handle() };
    let ((handle, queues), network) = (SyncHandle::new(), transport.get_handle());
    let _transport = transport.start(move |from, channel, frame| {
        // A peer that asks for data need not wait for its timeout.
        let refuse_request = |Request { id, .. }| {
            network.send_frame(from, Channel::Sync, SyncMessage::Reply(Reply { id, chunk: None }).encode())
        };
        if channel == Channel::Sync {
            handle.queue_reply(from, &frame, refuse_request);
        }
    })?;
    let (own_id, genesis, staged) = (identity.validator, &identity.genesis, StagedState::new(directory));
    let engine =
        SyncEngine::for_empty_node(EmptyNodeConfig { own_id, genesis, staged, seed: rand::random() }, &node);
    drive_engine(engine, queues.inputs, &node.network, drop, || {})
}
