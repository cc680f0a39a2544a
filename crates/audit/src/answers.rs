//! Compares a validator's API answers with the replay, with the check that validators run on themselves.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use mesa_served_check::{Checker, Connection};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::replay::Replay;
use crate::sets::fetch_proven_sets;
use crate::source::{AuditError, Progress, audit_history};

/// Enough rounds for each rarer method to have two turns.
const SWEEP_ROUND_COUNT: u64 = 8;
const SWEEP_TIMEOUT: Duration = Duration::from_secs(60);
/// The share of a core that the check uses while it follows a validator.
const FOLLOW_CPU_SHARE: f64 = 0.05;
const QUORUM_READ_INTERVAL: Duration = Duration::from_secs(5);
/// While following, answers are checked once the replay is this close to the validator.
const MAX_LAG_BLOCKS: u64 = 64;
const INGEST_TIMEOUT: Duration = Duration::from_millis(20);
const SEND_TIMEOUT: Duration = Duration::from_secs(3);

/// Like [`audit_history`]. Once the replay has caught up, it also requests answers about a receipt of every kind in
/// the history and about random records, and compares them with the replay.
pub async fn audit_validator(
    replay: &mut Replay,
    genesis_json: &[u8],
    address: &str,
    follow: bool,
    mut report_progress: impl FnMut(Progress),
) -> Result<(), AuditError> {
    if replay.get_height() > 0 {
        let sets = fetch_proven_sets(genesis_json, address).await.map_err(AuditError::Client)?;
        sets.iter().for_each(|set| replay.add_set(set));
    }
    let connection = SocketConnection::new(address);
    let mut checker = Checker::new(replay.attach_feed(), genesis_json, Box::new(connection))?;
    if replay.get_last_height().is_some() {
        checker.mark_chain_ended();
    }
    // The thread stops when this function drops the flag.
    let has_caught_up = Arc::new(AtomicBool::new(false));
    let flag = Arc::downgrade(&has_caught_up);
    let check = tokio::task::spawn_blocking(move || {
        while flag.upgrade().is_some_and(|has_caught_up| !has_caught_up.load(Ordering::Relaxed)) {
            checker.ingest_blocks(INGEST_TIMEOUT);
        }
        let (is_stopping, start_time) = (|| flag.strong_count() == 0, Instant::now());
        checker.run_sweep(SWEEP_ROUND_COUNT, || is_stopping() || start_time.elapsed() > SWEEP_TIMEOUT)?;
        checker.run_continuously(FOLLOW_CPU_SHARE, QUORUM_READ_INTERVAL, || !follow || is_stopping())
    });
    if !follow {
        audit_history(replay, address, false, &mut report_progress).await?;
        has_caught_up.store(true, Ordering::Relaxed);
    }
    let report_progress = |progress: Progress| {
        if let Progress::Replayed { report, served_height } = &progress
            && report.confirmed_height.unwrap_or(report.start_height) + MAX_LAG_BLOCKS >= *served_height
        {
            has_caught_up.store(true, Ordering::Relaxed);
        }
        report_progress(progress);
    };
    let result = tokio::select! {
        result = audit_history(replay, address, true, report_progress) => result,
        result = check => result.expect("the check does not panic").map_err(AuditError::WrongAnswer),
    };
    result.and(require_compared_answers(replay))
}

/// Updates the report's answer counts, and fails if no answer was compared. Call it after cancelling [`audit_validator`].
pub fn require_compared_answers(replay: &mut Replay) -> Result<(), AuditError> {
    replay.update_answer_counts();
    let report = replay.get_report();
    if report.answer_count == 0 { Err(AuditError::NothingCompared(report.unanswered_count)) } else { Ok(()) }
}

/// A WebSocket whose messages no decoder of the client library touches.
struct SocketConnection {
    address: String,
    socket: Option<WebSocketStream<MaybeTlsStream<TcpStream>>>,
    /// The check's thread outlives a cancelled audit, and a timer of the caller's runtime panics once that shuts down.
    /// That thread also builds this one, because an asynchronous caller must not drop a runtime.
    runtime: LazyLock<Runtime>,
}

impl SocketConnection {
    fn new(address: &str) -> Self {
        let build_runtime = || Builder::new_current_thread().enable_all().build().expect("a runtime starts");
        Self { address: address.into(), socket: None, runtime: LazyLock::new(build_runtime) }
    }
}

impl Connection for SocketConnection {
    fn send_text(&mut self, text: String) -> io::Result<()> {
        let send = async {
            let mut socket = match self.socket.take() {
                Some(socket) => socket,
                None => mesa_client::connect_websocket(&self.address).await.map_err(io::Error::other)?,
            };
            socket
                .send(Message::text(text))
                .await
                .map(|()| self.socket = Some(socket))
                .map_err(io::Error::other)
        };
        self.runtime.block_on(async { tokio::time::timeout(SEND_TIMEOUT, send).await })?
    }

    fn receive_text(&mut self, timeout: Duration) -> io::Result<Option<Bytes>> {
        let socket = self.socket.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        match self.runtime.block_on(async { tokio::time::timeout(timeout, socket.next()).await }) {
            Ok(Some(Ok(Message::Text(text)))) => {
                // Only a new handshake renews the token.
                self.socket.take_if(|_| text.contains(r#""name":"unauthorized""#));
                Ok(Some(text.into()))
            }
            Ok(Some(Ok(_))) | Err(_) => Ok(None),
            Ok(_) => {
                self.socket = None;
                Err(io::ErrorKind::ConnectionAborted.into())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_connection_of_the_check_outlives_the_runtime_of_the_audit() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let server = std::thread::spawn(move || {
            let mut socket = tokio_tungstenite::tungstenite::accept(listener.accept().unwrap().0).unwrap();
            let message = socket.read().unwrap();
            socket.send(message).unwrap();
            socket
        });
        let mut connection = Runtime::new().unwrap().block_on(async { SocketConnection::new(&address) });
        connection.send_text("request".into()).unwrap();
        assert_eq!(connection.receive_text(SWEEP_TIMEOUT).unwrap(), Some("request".into()));
        server.join().unwrap();
    }

    #[test]
    fn the_check_reconnects_after_its_token_expires() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut connection = SocketConnection::new(&listener.local_addr().unwrap().to_string());
        let server = std::thread::spawn(move || {
            for stream in listener.incoming().take(2) {
                let mut socket = tokio_tungstenite::tungstenite::accept(stream.unwrap()).unwrap();
                let message = socket.read().unwrap();
                socket.send(message).unwrap();
            }
        });
        let error = mesa_api::RpcError::new(mesa_api::ErrorCode::Unauthorized, "the token expired");
        for text in [serde_json::to_string(&error).unwrap(), "request".into()] {
            connection.send_text(text.clone()).unwrap();
            assert_eq!(connection.receive_text(SWEEP_TIMEOUT).unwrap(), Some(text.into()));
        }
        server.join().unwrap();
    }
}
