//! Keeps a validator without a signer state from applying the exports of an earlier restart.
//!
//! It would sign again where it has signed since that restart. Its disk cannot show that, so each use is recorded
//! outside it: beside the key and beside the exports.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_types::PublicKey;

use super::RestartExport;

/// Each line of this file has a validator's key and the id of an export that it has applied.
const FILE_NAME: &str = "applied-exports.txt";
/// The limit for an export whose records of use are lost too.
const MAX_AGE_HOURS: u64 = 24;
const REMEDY: &str = "export every validator again, and apply the new files everywhere. If the ledger has resumed, \
                      start this validator on an empty data directory instead";

pub(super) struct AppliedExports<'a> {
    key: PublicKey,
    exports: &'a [RestartExport],
    paths: BTreeSet<PathBuf>,
    /// Those of `paths` that are writable.
    files: Vec<File>,
}

impl<'a> AppliedExports<'a> {
    /// Fails unless the use can be recorded beside `key_file` or one of `export_files`.
    pub fn open(
        key_file: &Path,
        export_files: &[PathBuf],
        key: PublicKey,
        exports: &'a [RestartExport],
    ) -> anyhow::Result<Self> {
        let paths = export_files.iter().map(PathBuf::as_path).chain([key_file]);
        let paths = BTreeSet::from_iter(paths.map(|path| path.with_file_name(FILE_NAME)));
        let open_file = |path| File::options().create(true).append(true).open(path);
        let files = Vec::from_iter(paths.iter().flat_map(open_file));
        ensure!(!files.is_empty(), "cannot write any of {paths:?}; copy the exports to a writable directory");
        Ok(Self { key, exports, paths, files })
    }

    fn format_line(&self, export: &RestartExport) -> String {
        format!("{} {}\n", self.key, export.compute_id())
    }

    /// Fails if the validator has applied one of the exports before, or if one is too old.
    pub fn check_unused(&self) -> anyhow::Result<()> {
        let records = String::from_iter(self.paths.iter().flat_map(std::fs::read_to_string));
        for export in self.exports {
            let (validator, age) = (export.validator, export.get_age());
            ensure!(
                !records.contains(&self.format_line(export)),
                "this validator applied the export of validator {validator} before it lost its signer state, so it would sign twice; {REMEDY}"
            );
            ensure!(
                age <= Duration::from_secs(MAX_AGE_HOURS * 3600),
                "the export of validator {validator} is {} hours old, expected at most {MAX_AGE_HOURS}; {REMEDY}",
                age.as_secs().div_ceil(3600)
            );
        }
        Ok(())
    }

    pub fn record_use(&self) -> anyhow::Result<()> {
        let lines = String::from_iter(self.exports.iter().map(|export| self.format_line(export)));
        let append_lines = |mut file: &File| file.write_all(lines.as_bytes()).and_then(|()| file.sync_all());
        (self.files.iter().try_for_each(append_lines)).with_context(|| {
            format!("the exports are applied, but {FILE_NAME} does not record it; repeat the command")
        })
    }
}
