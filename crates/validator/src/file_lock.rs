//! A file lock that ends with its owner.

use std::fs::File;

/// A locked file, which is unlocked on drop. Closing does not unlock it while a child that another thread has forked
/// holds a copy of the descriptor.
pub struct FileLock(pub File);

impl Drop for FileLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}
