//! What the wallet commands share: connecting, resolving names, amounts, signing and reporting.

pub mod account_history;
pub mod amount;
pub mod arguments;
pub mod catalog;
mod chain_pins;
pub mod execution_report;
pub mod format;
pub mod journal;
pub mod keys;
mod local_cluster;
pub mod network;
pub mod payment_ids;
pub mod pending_file;
pub mod postings;
pub mod predecessors;
pub mod sender;
pub mod stored_reads;
pub mod terms;
pub mod text_file;
pub mod wallet_key;

pub use pending_file::PendingFile;

/// Runs a command's future on a single-threaded runtime.
pub fn run_future<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // Dropping it would wait for abandoned DNS lookups. A command that is killed meanwhile has already deleted its journal.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;
    use std::time::Duration;

    #[test]
    fn a_command_does_not_wait_for_an_abandoned_blocking_task() {
        let (sender, receiver) = sync_channel(0);
        let start_lookup = async {
            tokio::task::spawn_blocking(move || {
                receiver.recv().unwrap();
                receiver.recv_timeout(Duration::from_secs(30))
            });
            Ok(sender.send(())?)
        };
        super::run_future(start_lookup).unwrap();
        assert!(sender.send(()).is_ok(), "run_future returned only after the task had ended");
    }
}
