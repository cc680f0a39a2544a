//! The simulated directory entries, and those of them that are durable.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::rngs::StdRng;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Entry {
    Directory,
    /// The index of its inode.
    File(usize),
}

/// Entries that are set or removed atomically.
type Change = Vec<(PathBuf, Option<Entry>)>;

pub(super) struct Namespace {
    pub entries: BTreeMap<PathBuf, Entry>,
    durable_entries: BTreeMap<PathBuf, Entry>,
    /// By directory, oldest first.
    unsynced_changes: BTreeMap<PathBuf, Vec<Change>>,
}

impl Namespace {
    pub fn new(root: &Path) -> Self {
        let entries = BTreeMap::from([(root.to_owned(), Entry::Directory)]);
        Self { durable_entries: entries.clone(), entries, unsynced_changes: BTreeMap::new() }
    }

    pub fn get_entry(&self, path: &Path) -> io::Result<Entry> {
        self.entries.get(path).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn get_inode_index(&self, path: &Path) -> io::Result<usize> {
        match self.get_entry(path)? {
            Entry::File(index) => Ok(index),
            Entry::Directory => Err(io::ErrorKind::IsADirectory.into()),
        }
    }

    /// Applies `change`. A sync of the directory of its last path makes it durable.
    pub fn apply_change(&mut self, change: &[(&Path, Option<Entry>)]) -> io::Result<()> {
        let directory = mesa_files::get_parent(change[change.len() - 1].0);
        self.get_entry(directory)?;
        let change = Change::from_iter(change.iter().map(|(path, entry)| (path.to_path_buf(), *entry)));
        update_entries(&mut self.entries, &change);
        self.unsynced_changes.entry(directory.to_owned()).or_default().push(change);
        Ok(())
    }

    pub fn sync_directory(&mut self, directory: &Path) {
        for change in self.unsynced_changes.remove(directory).unwrap_or_default() {
            update_entries(&mut self.durable_entries, &change);
            for (removed_path, _) in change.iter().filter(|(_, entry)| entry.is_none()) {
                self.unsynced_changes.retain(|path, _| !path.starts_with(removed_path));
            }
        }
    }

    /// Keeps a prefix of each directory's unsynced changes, independently of the other directories.
    pub fn cut_power(&mut self, random: &mut StdRng) {
        while let Some(mut unsynced) = self.unsynced_changes.first_entry() {
            let kept_count = random.random_range(0..=unsynced.get().len());
            unsynced.get_mut().truncate(kept_count);
            let directory = unsynced.key().clone();
            self.sync_directory(&directory);
        }
        self.entries.clone_from(&self.durable_entries);
    }
}

fn update_entries(entries: &mut BTreeMap<PathBuf, Entry>, change: &Change) {
    for (path, entry) in change {
        match entry {
            Some(entry) => drop(entries.insert(path.clone(), *entry)),
            None => entries.retain(|other, _| !other.starts_with(path)),
        }
    }
}
