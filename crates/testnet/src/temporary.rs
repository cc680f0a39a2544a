//! Temporary cluster directories, which can hold gigabytes and so are also removed on an interrupt.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tempfile::TempDir;

use crate::interrupt::handle_interrupt;

/// A validator that is still running may add a file while its directory is removed.
const MAX_REMOVAL_ATTEMPTS: usize = 10;
const INTERRUPTED_EXIT_CODE: i32 = 130;

static LIVE_PATHS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub(crate) struct TemporaryDirectory(TempDir);

impl TemporaryDirectory {
    pub fn create() -> io::Result<Self> {
        let directory = TempDir::with_prefix("mesa-")?;
        LIVE_PATHS.lock().push(directory.path().to_owned());
        Ok(Self(directory))
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        LIVE_PATHS.lock().retain(|path| path != self.get_path());
    }
}

/// Makes SIGINT and SIGTERM remove the directory of every temporary cluster and then end this process.
pub fn remove_clusters_on_interrupt() -> io::Result<()> {
    handle_interrupt(|| {
        // The lock is held until the exit, so a thread that drops a cluster cannot end the process first.
        let paths = LIVE_PATHS.lock();
        for path in paths.iter() {
            if !(0..MAX_REMOVAL_ATTEMPTS).any(|_| std::fs::remove_dir_all(path).is_ok()) {
                eprintln!("cannot remove {}", path.display());
            }
        }
        std::process::exit(INTERRUPTED_EXIT_CODE)
    })
}
