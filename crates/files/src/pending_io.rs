//! Lists this process's writes and syncs while they run, because one that hangs adds no sample to a histogram.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

/// Oldest first, and at most one per thread.
static OPERATIONS: Mutex<BTreeMap<u64, PendingIo>> = Mutex::new(BTreeMap::new());

/// A system call that has not returned.
#[derive(Clone, Debug)]
pub struct PendingIo {
    /// Such as `fdatasync`.
    pub name: &'static str,
    /// The file or directory.
    pub path: PathBuf,
    /// When the call began.
    pub start_time: Instant,
}

fn lock_operations() -> MutexGuard<'static, BTreeMap<u64, PendingIo>> {
    OPERATIONS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Runs `call`, the system call `name` on `path`, and lists it meanwhile.
pub fn track_io<T>(name: &'static str, path: &Path, call: impl FnOnce() -> T) -> T {
    let operation = PendingIo { name, path: path.to_owned(), start_time: Instant::now() };
    let mut operations = lock_operations();
    let key = operations.last_key_value().map_or(0, |(key, _)| key + 1);
    operations.insert(key, operation);
    drop(operations);
    let result = call();
    lock_operations().remove(&key);
    result
}

/// Returns the call of [`track_io`] that has been running for the longest time.
pub fn find_oldest_io() -> Option<PendingIo> {
    lock_operations().values().next().cloned()
}
