//! Records wrong answers and wrong derived data in files, which outlast a restart (`docs/guard.md`).

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use mesa_served_check::Mismatch;
use mesa_storage::DataDirectory;
use parking_lot::Mutex;

use crate::NodeSettings;

/// This file in the incident directory makes the next start rebuild the derived data.
const PENDING_REBUILD_FILE: &str = "rebuild.pending";
const INCIDENT_PREFIX: &str = "served-answer-";
const INCIDENT_VERSION: u32 = 1;

static HAS_MISMATCH: AtomicBool = AtomicBool::new(false);

/// Whether this process has recorded a mismatch, so that its derived data awaits a rebuild.
pub fn has_mismatch() -> bool {
    HAS_MISMATCH.load(Ordering::Relaxed)
}

/// Discards the derived data if a mismatch asked for that. Call it before the store is opened.
pub fn run_pending_rebuild(settings: &NodeSettings<'_>, directory: &DataDirectory) -> anyhow::Result<()> {
    let pending_path = settings.get_incident_directory().join(PENDING_REBUILD_FILE);
    if pending_path.try_exists().with_context(|| format!("cannot read {}", pending_path.display()))? {
        tracing::warn!("rebuilding the chain store and the history indexes after a wrong answer");
        directory.discard_derived_data()?;
        std::fs::remove_file(&pending_path)
            .with_context(|| format!("cannot remove {}", pending_path.display()))?;
    }
    Ok(())
}

pub(crate) struct IncidentLog {
    directory: PathBuf,
    /// A client can repeat a request at any rate, so a process records each subject once.
    subjects: Mutex<BTreeSet<String>>,
}

impl IncidentLog {
    pub fn new(settings: &NodeSettings<'_>) -> Self {
        Self { directory: settings.get_incident_directory(), subjects: Mutex::default() }
    }

    /// Logs `mismatch`, writes its file, and requests a rebuild at the next start.
    pub fn record_mismatch(&self, mismatch: &Mismatch) {
        if !self.subjects.lock().insert(mismatch.subject.clone()) {
            return;
        }
        HAS_MISMATCH.store(true, Ordering::Relaxed);
        tracing::error!(%mismatch, "the served-answer check failed; a restart rebuilds the derived data");
        if let Err(error) = self.write_files(mismatch) {
            tracing::error!(%error, "cannot write the incident to {}", self.directory.display());
        }
    }

    fn write_files(&self, mismatch: &Mismatch) -> io::Result<()> {
        mesa_files::create_directory(&self.directory)?;
        mesa_files::replace_file(&self.directory.join(PENDING_REBUILD_FILE), &[])?;
        let time_us = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        let incident = serde_json::json!({"version": INCIDENT_VERSION, "mismatch": mismatch});
        mesa_files::replace_file(
            &self.directory.join(format!("{INCIDENT_PREFIX}{time_us}.json")),
            &serde_json::to_vec_pretty(&incident)?,
        )
    }
}

/// Counts the incident files in `directory`, also those of earlier processes.
pub fn count_incidents(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(INCIDENT_PREFIX)).count() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_process_adds_one_file_per_subject() {
        let directory = tempfile::tempdir().unwrap();
        for process_count in 1..=2 {
            let log = IncidentLog { directory: directory.path().into(), subjects: Mutex::default() };
            for subject in ["a balance", "getBlock", "a balance"] {
                log.record_mismatch(&Mismatch { subject: subject.into(), ..Mismatch::default() });
            }
            assert_eq!(count_incidents(directory.path()), 2 * process_count);
        }
    }
}
