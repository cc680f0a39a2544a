//! Keeps the process alive while its disk is full (`docs/storage.md#a-full-disk`).

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use mesa_storage::StorageError;

use crate::RestartRequired;
use crate::monitoring::WaitReporter;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const POLLS_PER_WARNING: u64 = 30;

/// Whether a write has failed for lack of disk space.
pub fn is_out_of_space(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| {
        cause.downcast_ref().is_some_and(StorageError::is_out_of_space)
            || (cause.downcast_ref().map(std::io::Error::kind))
                .is_some_and(|kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
    })
}

/// Repeats `find_shortage` until it returns none. Meanwhile `monitoring_listen` reports the shortage.
pub fn wait_for_disk_space(
    monitoring_listen: Option<SocketAddr>,
    mut find_shortage: impl FnMut() -> anyhow::Result<Option<StorageError>>,
) -> anyhow::Result<()> {
    let (mut poll_count, mut reporter) = (0_u64, None);
    while let Some(shortage) = find_shortage()? {
        let reason = format!("the node does not start until its disk has more free space: {shortage}");
        if poll_count.is_multiple_of(POLLS_PER_WARNING) {
            tracing::error!("{reason}");
        }
        let reporter = match &reporter {
            Some(reporter) => reporter,
            None => reporter.insert(WaitReporter::start(monitoring_listen)?),
        };
        reporter.set_reason(reason);
        poll_count += 1;
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Turns a lack of disk space into a restart. Only a start can tell which of the failed writes are durable.
pub fn restart_if_out_of_space(error: anyhow::Error) -> anyhow::Error {
    if !is_out_of_space(&error) {
        return error;
    }
    tracing::error!("{error:#}");
    std::thread::sleep(POLL_INTERVAL);
    RestartRequired::DiskFull.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lack_of_space_restarts_the_process() {
        let build_error = |kind| {
            let error =
                StorageError::Io { operation: "write", path: "log".into(), kind, message: String::new() };
            anyhow::Error::from(error).context("cannot write the block log")
        };
        assert!(is_out_of_space(&build_error(ErrorKind::QuotaExceeded)));
        assert!(is_out_of_space(
            &anyhow::Error::from(std::io::Error::from(ErrorKind::StorageFull)).context("a file")
        ));
        assert!(!restart_if_out_of_space(build_error(ErrorKind::Other)).is::<RestartRequired>());
        assert!(restart_if_out_of_space(build_error(ErrorKind::StorageFull)).is::<RestartRequired>());
    }
}
