//! The validators' peer network: a mutual-TLS [`Transport`] with prioritized channels, and
//! erasure-coded block dissemination on top of it. See `docs/network.md`.

pub mod dissemination;
pub mod transport;

pub use dissemination::{DisseminationOptions, Disseminator};
pub use transport::{
    Channel, NetworkHandle, NetworkStatistics, PeerEntry, PeerRole, PeerTable, RunningTransport, Transport,
    TransportConfig, TransportError, TransportOptions, query_peer,
};
