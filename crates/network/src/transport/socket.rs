//! Opens a TCP connection to a name that may have several addresses.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::net::TcpStream;

/// The delay between the attempts on consecutive addresses (RFC 8305).
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// Resolves `address`, and connects to the first result that answers. `timeout` applies to each attempt.
pub(super) async fn open_socket(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    connect_to_any(tokio::net::lookup_host(address).await?.collect(), timeout).await
}

async fn connect_to_any(addresses: Vec<SocketAddr>, timeout: Duration) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::Error::other("the name has no address"));
    }
    let attempts = (0..).zip(addresses).map(|(index, address)| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(ATTEMPT_DELAY * index).await;
            }
            tokio::time::timeout(timeout, TcpStream::connect(address)).await?
        })
    });
    Ok(select_ok(attempts).await?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next_one() {
        // The kernel drops the SYN packets of a listener whose accept queue is full.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let full_listener = socket.listen(0).unwrap();
        let silent_address = full_listener.local_addr().unwrap();
        let _queued_connection = TcpStream::connect(silent_address).await.unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();
        let stream = connect_to_any(vec![silent_address, expected], Duration::from_secs(60)).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), expected);
    }
}
