//! Operator requests over a Unix socket in the data directory, which only the validator's user can open.
//! Each connection carries one JSON request line and one JSON response line.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use serde::{Deserialize, Serialize};

const MAX_LINE_BYTES: u64 = 65_536;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);

/// An operation that is not available over RPC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AdminRequest {
    /// Leaves the serial mode that a tie-break entered.
    EnableParallel,
    /// Approves the activation of a rules version. The active version withdraws an approval.
    ApproveRules {
        /// The highest version that may be activated.
        version: u8,
        /// Whether to approve although a peer has not announced a build with this build's highest version.
        allows_outdated: bool,
    },
    /// Activates a fault.
    #[cfg(feature = "fault-injection")]
    InjectFault {
        /// The fault kind, such as `scheduler-race` or `stall:100`.
        kind: String,
        /// The first slot that the fault affects.
        slot: mesa_types::Slot,
        /// If present, the fault repeats after this many transactions.
        repeat_interval_transactions: Option<u64>,
    },
}

/// Sends `request` to the validator that listens at `socket_path`.
pub fn send_admin_request(socket_path: &Path, request: &AdminRequest) -> anyhow::Result<()> {
    let stream = open_socket(socket_path, |path| UnixStream::connect(path))
        .with_context(|| format!("cannot connect to {}; is the validator running?", socket_path.display()))?;
    write_line(&stream, request)?;
    read_line::<Result<(), String>>(&stream)?.map_err(anyhow::Error::msg)
}

/// Listens at `socket_path` on a new thread. The caller holds the data directory's lock.
pub fn serve_admin_requests(
    socket_path: &Path,
    handle_request: impl Fn(AdminRequest) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    if socket_path.exists() {
        std::fs::remove_file(socket_path)?;
    }
    let listener = open_socket(socket_path, |path| UnixListener::bind(path))
        .with_context(|| format!("cannot bind {}", socket_path.display()))?;
    std::fs::set_permissions(socket_path, std::fs::Permissions::from_mode(0o600))?;
    std::thread::Builder::new().name("admin".into()).spawn(move || {
        for stream in listener.incoming().flatten() {
            let response = read_line(&stream).and_then(&handle_request).map_err(|error| format!("{error:#}"));
            if let Err(error) = write_line(&stream, &response) {
                tracing::warn!(%error, "cannot send the admin response");
            }
        }
    })?;
    Ok(())
}

/// Calls `open` with an address of the socket at `path`. An address holds 107 bytes, so on Linux it names the directory
/// by a descriptor.
fn open_socket<T>(path: &Path, open: impl FnOnce(&Path) -> std::io::Result<T>) -> std::io::Result<T> {
    let (Some(name), true) = (path.file_name(), cfg!(target_os = "linux")) else { return open(path) };
    let directory = std::fs::File::open(path.with_file_name("."))?;
    open(&Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name))
}

fn write_line(mut stream: &UnixStream, value: &impl Serialize) -> anyhow::Result<()> {
    Ok(stream.write_all(format!("{}\n", serde_json::to_string(value)?).as_bytes())?)
}

fn read_line<T: serde::de::DeserializeOwned>(stream: &UnixStream) -> anyhow::Result<T> {
    stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_socket_path_may_be_longer_than_a_socket_address() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("d".repeat(200));
        std::fs::create_dir(&directory).unwrap();
        let path = directory.join("admin.sock");
        serve_admin_requests(&path, |request| anyhow::bail!("received {request:?}")).unwrap();
        let error = send_admin_request(&path, &AdminRequest::EnableParallel).unwrap_err();
        assert_eq!(error.to_string(), "received EnableParallel");
    }
}
