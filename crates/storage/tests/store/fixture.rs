//! `tests/fixtures/version-1` is a data directory with every disk format. Every later release must read it.
//!
//! For a new format version, keep that directory and add another one that `write_directory` produced. `segments-1` has
//! the files that replace its full snapshot.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::assert_history_matches;
use crate::state::assert_view_matches;

const SNAPSHOT_HEIGHT: u64 = 9;
const LAST_HEIGHT: u64 = 14;

pub fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1")
}

fn is_segment(name: &Path) -> bool {
    name.extension().is_some_and(|extension| extension == "segment")
}

fn build_model() -> ChainModel {
    ChainModel::new(LAST_HEIGHT + 6, 3)
}

fn write_directory(path: &Path, model: &ChainModel) {
    BlockLog::initialize(&DataDirectory::open(path, CHAIN_ID).unwrap()).unwrap();
    let mut node =
        Node::start(path, model, StoreConfig { snapshot_interval_blocks: SNAPSHOT_HEIGHT, ..build_config() });
    node.advance_to(model, LAST_HEIGHT);
    assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { height: SNAPSHOT_HEIGHT, .. }));
    node.store.maintain_segments().unwrap();
    let confirmation = LogRecord::Confirmation {
        height: LAST_HEIGHT,
        confirmation: model.build_confirmation(LAST_HEIGHT).unwrap(),
    };
    node.log.append_records(&[confirmation, LogRecord::SafetyState("signer state".into())]).unwrap();
}

/// Returns the content of each file under `root`, by relative path.
pub fn read_files(root: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let (mut files, mut directories) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(directory) = directories.pop() {
        for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                directories.push(path);
            } else {
                files.insert(path.strip_prefix(root).unwrap().to_owned(), std::fs::read(path).unwrap());
            }
        }
    }
    files
}

#[test]
fn the_committed_directory_opens_and_continues() {
    let (temporary, model) = (tempfile::tempdir().unwrap(), build_model());
    for (name, bytes) in read_files(&get_fixture_path()) {
        let path = temporary.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }
    {
        let directory = DataDirectory::open(temporary.path(), CHAIN_ID).unwrap();
        let (_, recovered) = BlockLog::open(&directory, 12).unwrap();
        assert_eq!(recovered.safety_state, StoredSafetyState::Intact("signer state".into()));
        let expected = [
            LogRecord::Proposal {
                block_id: model.get_block(13).block.get_id(),
                height: 13,
                bytes: model.build_proposal(13),
            },
            LogRecord::Confirmation { height: 14, confirmation: model.build_confirmation(14).unwrap() },
        ];
        assert_eq!(recovered.records.map(Result::unwrap).collect::<Vec<_>>(), expected);
    }
    let mut node = Node::start(temporary.path(), &model, build_config());
    assert_eq!(node.store.get_position(ReadLevel::Finalized).height, SNAPSHOT_HEIGHT);
    assert_view_matches(&node.store.read_state(ReadLevel::Finalized), &model);
    node.advance_to(&model, LAST_HEIGHT + 6);
    assert_history_matches(&node.store, &model, 1..=LAST_HEIGHT + 6);
}

#[test]
fn this_release_writes_the_committed_bytes() {
    let temporary = tempfile::tempdir().unwrap();
    write_directory(temporary.path(), &build_model());
    let segments_path = get_fixture_path().with_file_name("segments-1");
    assert!(read_files(&temporary.path().join("snapshots")) == read_files(&segments_path));
    assert_eq!(
        Snapshot::read(&segments_path.join("0000000000000009.snapshot")),
        Ok(build_model().build_snapshot(9))
    );
    let [actual, expected] = [temporary.path(), &get_fixture_path()].map(|root| {
        let mut files = read_files(root);
        files.retain(|name, _| {
            !name.starts_with("snapshots") || name.extension().is_some_and(|suffix| suffix == "sidecar")
        });
        // The first release has no such file.
        files.remove(Path::new("checkpoints"));

        // The number of zeros after a segment's last batch is not part of the format.
        for (_, segment) in files.iter_mut().filter(|(name, _)| is_segment(name)) {
            while segment.pop_if(|byte| *byte == 0).is_some() {}
        }
        files
    });
    assert!(actual.keys().eq(expected.keys()), "files are {:?}", actual.keys());
    for (name, actual) in &actual {
        let mut pairs = actual.iter().zip(&expected[name]).enumerate();
        // A segment's random salt determines its header's checksum and each batch's.
        let is_salted = |offset| {
            is_segment(name)
                && ((52..60).contains(&offset)
                    || (76..80).contains(&offset)
                    || (4..8).contains(&(offset % 512)))
        };
        let difference = pairs.find(|(offset, (actual, expected))| actual != expected && !is_salted(*offset));
        assert_eq!((actual.len(), difference), (expected[name].len(), None), "{}", name.display());
    }
}
