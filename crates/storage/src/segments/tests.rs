//! Imports states, and reads them back.

use std::io::Read;
use std::path::Path;

use mesa_types::state::*;
use mesa_types::*;

use super::*;
use crate::{Snapshot, SnapshotContent, SnapshotHeader, StorageError};

/// Has two segments of accounts, the second with a partial page, and two of books.
fn build_snapshot() -> Snapshot {
    let build_account =
        |index: u32| Account::new(WalletId(index / 2), AssetId(index % 2), index.into(), AccountId(7));
    let build_market = |index: u32| MarketTables {
        market: Market { tick_size: index.into(), ..Market::default() },
        seats: vec![Seat { base_free: index.into(), ..Seat::default() }; index as usize % 3],
        orders: vec![Order { price: 5, ..Order::default() }; index as usize % 2],
    };
    let tables = StateTables {
        wallets: Vec::from_iter((0..40_000).map(|nonce| Wallet { nonce, ..Wallet::default() })),
        accounts: (0..(1 << 20) + 20_000).map(build_account).collect(),
        markets: (0..70).map(build_market).collect(),
        trade_sequences: vec![TradeSequence::new(WalletId(3))],
        ..StateTables::default()
    };
    let (zero, block_id) = (Hash::ZERO, BlockId([1; 32]));
    let result = BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
    Snapshot { header: SnapshotHeader::new(ChainId([1; 32]), Slot(0), 0, &result), tables }
}

/// Returns the state hash that the auditor's reader of whole snapshots computes.
fn compute_state_hash(path: &Path) -> Hash {
    match mesa_auditor::verify_snapshot(&std::fs::read(path).unwrap()[..]) {
        Err(mesa_auditor::SnapshotError::StateHash { actual, .. }) => Hash(actual),
        result => panic!("the result is {result:?}, expected a wrong state hash"),
    }
}

#[test]
fn an_imported_snapshot_streams_as_its_file_and_its_segments_are_verified_one_at_a_time() {
    let (root, mut snapshot) = (tempfile::tempdir().unwrap(), build_snapshot());
    let (path, directory) = (root.path().join("full"), SegmentDirectory::new(root.path()));
    let import_file = || directory.import_snapshot(&SnapshotContent::open(&path)?, None, Manifest::verify);
    snapshot.write(&path).unwrap();
    assert!(import_file().unwrap_err().is_damage());
    assert_eq!(crate::files::list_names(root.path()).unwrap(), ["full"]);

    snapshot.header.state_hash = compute_state_hash(&path);
    snapshot.write(&path).unwrap();
    let (manifest, expected) = (import_file().unwrap(), std::fs::read(&path).unwrap());
    let (content, mut actual) = (SnapshotContent::open(&directory.get_manifest_path(0)).unwrap(), Vec::new());
    for offset in (0..expected.len() - 3000).step_by(999_983).chain([expected.len() - 3000]) {
        let mut bytes = [0; 3000];
        content.read_into(&mut bytes, offset as u64).unwrap();
        assert_eq!(bytes, expected[offset..][..3000], "offset {offset}");
    }
    content.into_reader().read_to_end(&mut actual).unwrap();
    assert!(actual == expected);
    assert_eq!(manifest.list_segments().len(), 6);

    let (log, copy_root) = (directory.open_changes(0).unwrap(), tempfile::tempdir().unwrap());
    let copy = SegmentDirectory::new(copy_root.path());
    for segment in manifest.list_segments() {
        assert!(copy.publish_manifest(&manifest, None).unwrap_err().is_damage());
        let bytes = log.open_segment(segment).unwrap().encode_segment(&manifest, segment).unwrap();
        assert!(bytes.len() as u64 <= manifest.get_max_file_length(segment));
        let reader = SegmentReader::from_bytes(bytes).unwrap();
        let read_wrong_page =
            |page, records: &mut [u8]| reader.read_page(page, records).map(|()| records[0] ^= 1);
        let result = copy.install_segment(&manifest, segment, read_wrong_page);
        assert!(matches!(result, Err(StorageError::Inconsistent { .. })), "{result:?}");
        copy.install_segment(&manifest, segment, |page, records| reader.read_page(page, records)).unwrap();
    }
    copy.publish_manifest(&manifest, None).unwrap();
    assert!(Snapshot::read(&copy.get_manifest_path(0)).unwrap() == snapshot);
}
