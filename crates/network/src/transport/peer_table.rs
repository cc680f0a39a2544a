//! Who the other validators are. The table is replaced when the validator set changes.

use mesa_types::{PublicKey, ValidatorId};

/// How the transport treats a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// It is kept connected, and a broadcast reaches it.
    Neighbor,
    /// It is dialed when a frame is sent to it.
    OnDemand,
    /// It has left the validator set, and no frames are exchanged with it.
    Retired,
}

/// One validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerEntry {
    /// Authenticates its connections.
    pub key: PublicKey,
    /// Each dial tries these `host:port` values in order, and resolves their names. With none, only the peer dials.
    pub addresses: Vec<String>,
    /// How it is treated.
    pub role: PeerRole,
}

/// The validators, indexed by id. A later table may give an id to another key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerTable(pub Vec<PeerEntry>);

impl PeerTable {
    /// Returns the entry of `peer`, unless it is unknown or retired.
    pub(super) fn get_active(&self, peer: ValidatorId) -> Option<&PeerEntry> {
        self.0.get(peer.to_index()).filter(|entry| entry.role != PeerRole::Retired)
    }

    /// Returns the validator that has `key` and is not retired.
    pub(super) fn find_active(&self, key: PublicKey) -> Option<ValidatorId> {
        self.list_ids(|entry| entry.key == key && entry.role != PeerRole::Retired).pop()
    }

    /// Lists the validators whose entries satisfy `condition`.
    pub(super) fn list_ids(&self, condition: impl Fn(&PeerEntry) -> bool) -> Vec<ValidatorId> {
        let entries = (0..=u16::MAX).map(ValidatorId).zip(&self.0);
        entries.filter_map(|(id, entry)| condition(entry).then_some(id)).collect()
    }
}
