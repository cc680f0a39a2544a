//! What the wallet commands share: connecting, resolving names, amounts, signing and reporting.

pub mod account_history;
pub mod amount;
pub mod catalog;
pub mod execution;
pub mod format;
pub mod journal;
pub mod keys;
pub mod network;
mod pending_file;
pub mod postings;
pub mod stored_reads;
pub mod terms;
pub mod text_file;

pub use pending_file::PendingFile;

/// Runs a command's future on a single-threaded runtime.
pub fn run_future<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}
