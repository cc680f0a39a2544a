//! Checks that a directory's files restore a state, and is the only code that removes one of them.
//!
//! A rotation that selects the wrong file would do so on every validator, and no read-back would show it. So this module
//! repeats the loader's rules on purpose: it has its own file names, list of segments and walk of the log.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use mesa_auditor::segments::{FIRST_BOOK_TABLE, GOVERNANCE_TABLE, MARKET_TABLE};

use super::batch::Batch;
use super::{Manifest, SegmentId};
use crate::background::remove_file_gradually;
use crate::error::{Result, StorageError};
use crate::files;

pub(crate) struct RestoreCheck {
    path: PathBuf,
    /// By height, each batch's `parent_height` and `new_segments`. A published batch never changes.
    links: HashMap<u64, (u64, Vec<SegmentId>)>,
}

impl RestoreCheck {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned(), links: HashMap::new() }
    }

    fn list_paths(&self) -> Result<HashSet<PathBuf>> {
        Ok(files::list_names(&self.path)?.iter().map(|name| self.path.join(name)).collect())
    }

    /// Fails with damage unless the directory has a file or the first change of each segment, and all later batches.
    pub fn check_manifest(&mut self, manifest: &Manifest) -> Result<()> {
        self.check_paths(manifest, &self.list_paths()?)
    }

    fn check_paths(&mut self, manifest: &Manifest, paths: &HashSet<PathBuf>) -> Result<()> {
        let mut missing = HashSet::new();
        for (&table, summary) in
            manifest.tables.iter().filter(|entry| ![MARKET_TABLE, GOVERNANCE_TABLE].contains(entry.0))
        {
            match table >= FIRST_BOOK_TABLE {
                true => missing.extend([(table & !127, 0)]),
                false => missing.extend((0..=(summary.length - 1) >> 20).map(|index| (table, index))),
            }
        }
        let mut height = manifest.header.height;
        let mut lowest_height = height;
        while paths.contains(&self.path.join(format!("{height:016}.changes"))) {
            if !self.links.contains_key(&height) {
                match Batch::open(&self.path.join(format!("{height:016}.changes")), height) {
                    Ok(Batch { index, .. }) => {
                        self.links.insert(height, (index.parent_height, index.new_segments))
                    }
                    Err(error) if error.is_damage() => break,
                    Err(error) => return Err(error),
                };
            }
            let (parent_height, new_segments) = &self.links[&height];
            new_segments.iter().for_each(|segment| _ = missing.remove(&(segment.table, segment.index)));
            (height, lowest_height) = (*parent_height, *parent_height);
        }
        for path in
            paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "records"))
        {
            let stem = path.file_stem().unwrap_or_default().to_string_lossy();
            if let [Ok(height), Ok(table), Ok(index)] =
                Vec::from_iter(stem.split('-').map(str::parse::<u64>))[..]
                && (lowest_height..=manifest.header.height).contains(&height)
            {
                missing.remove(&(table as u32, index as u32));
            }
        }
        let Some((table, index)) = missing.iter().min() else { return Ok(()) };
        let (count, height) = (missing.len(), manifest.header.height);
        let reason = format!(
            "no files restore {count} segments at height {height}, such as index {index} of table {table}"
        );
        Err(StorageError::from_corruption(&self.path, reason))
    }

    /// Fails unless `paths` has each of the `kept` manifests and what restores it.
    fn check_kept(&mut self, kept: &[&Manifest], paths: &HashSet<PathBuf>) -> Result<()> {
        assert!(!kept.is_empty(), "a removal must keep a state");
        for manifest in kept {
            let names = match manifest.header.height {
                0 => vec!["genesis.manifest".to_owned()],
                height => vec![format!("{height:016}.snapshot"), format!("{height:016}.sidecar")],
            };
            if let Some(name) = names.iter().find(|name| !paths.contains(&self.path.join(name))) {
                return Err(StorageError::from_corruption(&self.path, format!("{name} would be missing")));
            }
            self.check_paths(manifest, paths)?;
        }
        Ok(())
    }

    /// Removes `removed_paths` durably and in their order, if the other files restore each of the `kept` manifests.
    /// Otherwise it removes nothing, and fails with damage to the directory.
    pub fn remove_files(&mut self, removed_paths: &[PathBuf], kept: &[&Manifest]) -> Result<()> {
        if removed_paths.is_empty() {
            return Ok(());
        }
        let mut paths = self.list_paths()?;
        removed_paths.iter().for_each(|path| _ = paths.remove(path));
        self.check_kept(kept, &paths)?;
        removed_paths.iter().try_for_each(|path| remove_file_gradually(path))?;
        files::sync_directory(&self.path)
    }

    /// Like [`Self::remove_files`], if the files in `download_path` count as this directory's, into which they are moving.
    pub fn remove_files_beside(
        &mut self,
        removed_paths: &[PathBuf],
        kept: &Manifest,
        download_path: &Path,
    ) -> Result<()> {
        let mut paths = self.list_paths()?;
        removed_paths.iter().for_each(|path| _ = paths.remove(path));
        paths.extend(files::list_names(download_path)?.iter().map(|name| self.path.join(name)));
        self.check_kept(&[kept], &paths)?;
        removed_paths.iter().try_for_each(|path| files::remove_file(path))
    }

    /// Removes the segment files `removed_paths`, if this directory keeps another file of each one's segment. A replacement in
    /// place has no state at one height, so this is all that can be checked.
    pub fn remove_predecessors(&self, removed_paths: &[PathBuf]) -> Result<()> {
        let get_segment_name = |path: &PathBuf| {
            Some(path.file_name()?.to_str()?.strip_suffix(".records")?.split_once('-')?.1.to_owned())
        };
        let mut paths = self.list_paths()?;
        removed_paths.iter().for_each(|path| _ = paths.remove(path));
        let kept_names = HashSet::<String>::from_iter(paths.iter().filter_map(get_segment_name));
        let has_successor =
            |path: &&PathBuf| get_segment_name(path).is_some_and(|name| kept_names.contains(&name));
        if let Some(path) = removed_paths.iter().find(|path| !has_successor(path)) {
            return Err(StorageError::from_corruption(
                &self.path,
                format!("no file replaces {}", path.display()),
            ));
        }
        removed_paths.iter().try_for_each(|path| files::remove_file(path))
    }

    /// Like [`Self::remove_files`], for a file that moves from `source` to `target`.
    pub fn rename_file(&mut self, source: &Path, target: &Path, kept: &[&Manifest]) -> Result<()> {
        let mut paths = self.list_paths()?;
        paths.remove(source);
        paths.insert(target.to_owned());
        self.check_kept(kept, &paths)?;
        files::rename_durably(source, target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_predecessor_is_removed_only_if_its_own_successor_remains() {
        let (own, download) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [replaced, unreplaced, batch] =
            ["5-0-1.records", "5-0-11.records", "5.changes"].map(|name| own.path().join(name));
        let successor = download.path().join("9-0-1.records");
        [&replaced, &unreplaced, &batch, &successor]
            .iter()
            .for_each(|path| std::fs::write(path, []).unwrap());
        let check = RestoreCheck::new(download.path());
        for path in [unreplaced, batch, successor] {
            assert!(check.remove_predecessors(&[replaced.clone(), path.clone()]).is_err());
            assert!(replaced.exists() && path.exists());
        }
        check.remove_predecessors(std::slice::from_ref(&replaced)).unwrap();
        assert!(!replaced.exists());
    }
}
