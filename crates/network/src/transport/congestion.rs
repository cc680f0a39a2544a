//! Keeps a connection on BBR, and out of its PROBE_RTT state (`journal/packet-loss.md`).
//!
//! CUBIC cannot carry a lane at 0.5% packet loss. BBR can, but every 10 s it limits a connection to four packets per
//! round trip for 200 ms, which delays frames between two sites by up to 140 ms without any loss. That drains the queue
//! of a bulk transfer. A connection without a backlog has no such queue, so it restarts BBR before then.

use std::io;
use std::sync::Once;
use std::time::Duration;

use mio::net::TcpStream;

/// Version 3 of BBR enters PROBE_RTT after 5 s.
pub const RESTART_INTERVAL: Duration = Duration::from_secs(4);

/// Selects BBR with a new state. If that is refused, the socket keeps the system's default.
pub fn restart_bbr(socket: &TcpStream) {
    static WARNING: Once = Once::new();
    // Selecting the current algorithm has no effect, and every process may select Reno.
    if let Err(error) = ["bbr", "reno", "bbr"].into_iter().try_for_each(|name| select_algorithm(socket, name))
    {
        WARNING.call_once(|| {
            tracing::info!(%error, "BBR is unavailable; between sites, add it to net.ipv4.tcp_allowed_congestion_control")
        });
    }
}

#[cfg(target_os = "linux")]
fn select_algorithm(socket: &TcpStream, name: &str) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_congestion(name.as_bytes())
}

#[cfg(not(target_os = "linux"))]
fn select_algorithm(_socket: &TcpStream, _name: &str) -> io::Result<()> {
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn restart_selects_bbr_if_the_system_allows_it_and_otherwise_changes_nothing() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let get_algorithm = || socket2::SockRef::from(&socket).tcp_congestion().unwrap();
        let is_allowed = select_algorithm(&socket, "bbr").is_ok();
        let expected = get_algorithm();
        if is_allowed {
            select_algorithm(&socket, "reno").unwrap();
        }
        restart_bbr(&socket);
        assert_eq!(get_algorithm(), expected);
    }
}
