//! Keeps `log/` and `history/` on a second volume (`docs/storage.md#a-second-volume`).
//!
//! The data directory has symbolic links to them, so every reader of a data directory finds them. Both directories have an
//! empty file with the same random name, which tells a missing volume from a lost log, and one node's blocks from another's.

use std::path::{Path, PathBuf};

use mesa_types::ChainId;

use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, NamedFile};

const LINKED_NAMES: [&str; 2] = ["log", "history"];
const MARKER_PREFIX: &str = "volume-";

fn build_error(path: &Path, reason: String) -> StorageError {
    StorageError::BlockVolume { path: path.to_owned(), reason }
}

fn find_marker(path: &Path) -> Result<Option<String>> {
    let names = if files::is_present(path)? { files::list_names(path)? } else { Vec::new() };
    Ok(names.into_iter().find(|name| name.starts_with(MARKER_PREFIX)))
}

fn create_marker(path: &Path, name: &str) -> Result<()> {
    NamedFile::open_writable(&path.join(name))?.sync_data()?;
    files::sync_directory(path)
}

/// Fails unless the links of `data_path`, if it has any, lead to its own blocks. Returns the directory that has them.
pub fn check_block_volume(data_path: &Path) -> Result<Option<PathBuf>> {
    for name in LINKED_NAMES {
        if let Ok(target) = data_path.join(name).read_link()
            && !files::is_present(&data_path.join(name))?
        {
            let reason = format!(
                "{name} links to {}, which is missing; mount that volume, or remove the links log and history if it is \
                 lost; a copy of a data directory must follow links, as cp -rL does",
                target.display()
            );
            return Err(build_error(data_path, reason));
        }
    }
    let (Ok(target), Some(expected)) = (data_path.join("log").read_link(), find_marker(data_path)?) else {
        return Ok(None);
    };
    let block_path = mesa_files::get_parent(&data_path.join(target)).to_owned();
    if find_marker(&block_path)?.as_ref() != Some(&expected) {
        let reason =
            format!("{} lacks the file {expected}, so its blocks are another node's", block_path.display());
        return Err(build_error(data_path, reason));
    }
    Ok(Some(block_path))
}

/// Links the log and the history of `data_path` to the subdirectory for `chain_id` of `block_directory`, unless they are.
pub(crate) fn link_block_volume(data_path: &Path, block_directory: &Path, chain_id: ChainId) -> Result<()> {
    check_block_volume(data_path)?;
    // Creating it could put the blocks below the mount point of a missing volume.
    let root = block_directory.canonicalize().add_context("find block_directory", block_directory)?;
    let block_path = root.join(chain_id.to_string());
    let [data_marker, block_marker] = [find_marker(data_path)?, find_marker(&block_path)?];
    if block_marker.is_some() && block_marker != data_marker {
        let reason = format!(
            "{} belongs to another data directory; mount that one, or remove these blocks if it is lost",
            block_path.display()
        );
        return Err(build_error(data_path, reason));
    }
    let is_linked =
        |name: &&str| data_path.join(name).canonicalize().is_ok_and(|path| path == block_path.join(name));
    let unlinked_names = Vec::from_iter(LINKED_NAMES.into_iter().filter(|name| !is_linked(name)));
    for name in &unlinked_names {
        if files::is_present(&data_path.join(name))? {
            let reason = format!(
                "it has its own {name}; to use block_directory, move that into {}",
                block_path.display()
            );
            return Err(build_error(data_path, reason));
        }
    }
    // A crash after any step leaves a state from which this function continues.
    let marker = data_marker.unwrap_or_else(|| format!("{MARKER_PREFIX}{:016x}", rand::random::<u64>()));
    if block_marker.is_none() {
        files::create_directory(&block_path)?;
        [data_path, &block_path].into_iter().try_for_each(|path| create_marker(path, &marker))?;
    }
    for name in unlinked_names {
        let (target, link) = (block_path.join(name), data_path.join(name));
        files::create_directory(&target)?;
        std::os::unix::fs::symlink(&target, &link).add_context("create the link", &link)?;
    }
    files::sync_directory(data_path)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{BlockLog, DataDirectory};

    const CHAIN_ID: ChainId = ChainId([1; 32]);

    #[track_caller]
    fn assert_refused(result: Result<DataDirectory>, expected: &str) {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }

    #[test]
    fn missing_or_foreign_volume_is_refused_and_never_counts_as_a_lost_log() {
        let root = tempfile::tempdir().unwrap();
        let [data, other_data, blocks, unmounted] =
            ["data", "other", "blocks", "unmounted"].map(|name| root.path().join(name));
        let open_linked = |path| DataDirectory::open_with_blocks(path, Some(&blocks), CHAIN_ID);
        assert_refused(open_linked(&data), "cannot find block_directory");
        fs::create_dir(&blocks).unwrap();
        BlockLog::initialize(&open_linked(&data).unwrap()).unwrap();
        assert!(blocks.join(CHAIN_ID.to_string()).join("log").read_dir().unwrap().next().is_some());
        assert!(DataDirectory::open(&data, CHAIN_ID).unwrap().has_chain().unwrap());
        assert_refused(open_linked(&other_data), "belongs to another data directory");

        fs::rename(&blocks, &unmounted).unwrap();
        fs::create_dir(&blocks).unwrap();
        assert_refused(open_linked(&data), "mount that volume");
        assert_refused(DataDirectory::open(&data, CHAIN_ID), "mount that volume");
        drop(open_linked(&other_data).unwrap());
        assert_refused(open_linked(&data), "its blocks are another node's");

        fs::remove_dir_all(&blocks).unwrap();
        fs::create_dir(&blocks).unwrap();
        LINKED_NAMES.iter().for_each(|name| fs::remove_file(data.join(name)).unwrap());
        assert!(!open_linked(&data).unwrap().has_chain().unwrap());
    }

    #[test]
    fn existing_blocks_are_adopted_once_moved_and_locked_against_a_copy_of_the_links() {
        let root = tempfile::tempdir().unwrap();
        let [data, copy] = ["data", "copy"].map(|name| root.path().join(name));
        let block_path = root.path().join(CHAIN_ID.to_string());
        let open_linked = |path| DataDirectory::open_with_blocks(path, Some(root.path()), CHAIN_ID);
        BlockLog::initialize(&DataDirectory::open(&data, CHAIN_ID).unwrap()).unwrap();
        fs::create_dir(&block_path).unwrap();
        for name in LINKED_NAMES {
            assert_refused(open_linked(&data), &format!("it has its own {name}"));
            fs::rename(data.join(name), block_path.join(name)).unwrap();
        }
        let directory = open_linked(&data).unwrap();
        assert!(directory.has_chain().unwrap());
        assert!(std::process::Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
        assert_refused(open_linked(&copy), "is locked by another process");
    }
}
