//! The validators' peer network: a mutual-TLS [`Transport`] with prioritized channels, [`forwarding`] through other
//! validators, and erasure-coded block dissemination on top of both. See `docs/network.md`.

pub mod dissemination;
pub mod forwarding;
pub mod transport;

pub use dissemination::{DisseminationOptions, Disseminator};
pub use transport::{
    Channel, LaneRelays, NetworkHandle, NetworkStatistics, PeerEntry, PeerRole, PeerTable, RunningTransport,
    Transport, TransportConfig, TransportError, TransportOptions, query_peer,
};
