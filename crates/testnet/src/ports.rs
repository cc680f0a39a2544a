//! Reserves consecutive loopback ports for a cluster.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use anyhow::Context;
use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no outgoing connection takes a port while its validator is down.
const FIRST_PORT: usize = 10_000;
const BLOCK_LENGTH: usize = 32;
const BLOCK_COUNT: usize = 700;
const MAX_ATTEMPTS: usize = 200;

/// Free TCP ports. The reservation holds the first UDP port of each block of ports, which excludes other
/// reservations, also in other processes, and leaves the TCP ports to the validators.
pub struct PortReservation {
    /// The first port.
    pub base_port: u16,
    _locks: Vec<UdpSocket>,
}

impl PortReservation {
    /// Reserves `port_count` consecutive ports until the result is dropped.
    pub fn reserve_ports(port_count: usize) -> anyhow::Result<Self> {
        let try_reserve = |_| {
            let first_block =
                rand::random_range(0..=BLOCK_COUNT.checked_sub(port_count.div_ceil(BLOCK_LENGTH))?);
            let base_port = (FIRST_PORT + first_block * BLOCK_LENGTH) as u16;
            let mut addresses =
                (base_port..base_port + port_count as u16).map(|port| (Ipv4Addr::LOCALHOST, port));
            let locks = addresses
                .clone()
                .step_by(BLOCK_LENGTH)
                .map(UdpSocket::bind)
                .collect::<Result<_, _>>()
                .ok()?;
            addresses
                .all(|address| probe_address(address.into()).is_ok())
                .then_some(Self { base_port, _locks: locks })
        };
        (0..MAX_ATTEMPTS)
            .find_map(try_reserve)
            .with_context(|| format!("cannot find {port_count} consecutive free ports"))
    }
}

/// Fails if `address` is in use. It does not listen, so a forked child's copy of the socket blocks no validator.
fn probe_address(address: SocketAddr) -> std::io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}
