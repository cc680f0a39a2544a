//! The counters of a server.

use std::sync::atomic::Ordering::Relaxed;

use crate::Resource;
use crate::backend::Backend;

/// The state of one [`Resource`].
#[derive(Clone, Copy, Debug)]
pub struct ResourceStatistics {
    /// The resource.
    pub resource: Resource,
    /// What all connections hold.
    pub used: u64,
    /// The configured capacity.
    pub capacity: u64,
    /// The calls that were refused because their connection had its share.
    pub refusal_count: u64,
}

/// The server's load, and its totals since the start.
#[derive(Clone, Copy, Debug)]
pub struct RpcStatistics {
    /// The open connections.
    pub connection_count: u64,
    /// Their limit.
    pub max_connections: u64,
    /// One entry per resource.
    pub resources: [ResourceStatistics; Resource::ALL.len()],
    /// The connections that were closed to make room for others.
    pub eviction_count: u64,
    /// The WebSockets that were closed as idle.
    pub idle_timeout_count: u64,
    /// The connections beyond `max_address_connections`.
    pub refused_connection_count: u64,
    /// The TLS handshakes that failed or timed out.
    pub failed_handshake_count: u64,
    /// The last Unix time at which the TLS certificate is valid.
    pub certificate_expiry_time: Option<u64>,
    /// The requests whose `Origin` is not allowed.
    pub refused_origin_count: u64,
    /// The transactions that the node accepted.
    pub admitted_count: u64,
    /// The transactions that the node refused as `overloaded`.
    pub overloaded_count: u64,
    /// The transactions with an invalid signature.
    pub invalid_signature_count: u64,
    /// The answers that were withheld because stored data is contradictory.
    pub contradiction_count: u64,
}

impl Backend {
    pub fn get_statistics(&self) -> RpcStatistics {
        let (clients, admission) = (&self.clients, &self.admission_queue.counters);
        RpcStatistics {
            connection_count: clients.count_connections() as u64,
            max_connections: clients.max_connections as u64,
            resources: Resource::ALL.map(|resource| ResourceStatistics {
                resource,
                used: clients.usage[resource as usize].load(Relaxed) as u64,
                capacity: clients.capacities[resource as usize] as u64,
                refusal_count: clients.refusal_counts[resource as usize].load(Relaxed),
            }),
            eviction_count: clients.eviction_count.load(Relaxed),
            idle_timeout_count: clients.idle_timeout_count.load(Relaxed),
            refused_connection_count: clients.endpoint.refused_connection_count.load(Relaxed),
            failed_handshake_count: clients.endpoint.failed_handshake_count.load(Relaxed),
            certificate_expiry_time: clients.endpoint.tls.get().map(|tls| tls.get_expiry_time()),
            refused_origin_count: self.refused_origin_count.load(Relaxed),
            admitted_count: admission.admitted.load(Relaxed),
            overloaded_count: admission.overloaded.load(Relaxed),
            invalid_signature_count: admission.invalid_signatures.load(Relaxed),
            contradiction_count: self.contradiction_count.load(Relaxed),
        }
    }
}
