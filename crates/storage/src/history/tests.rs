//! Unreadable sectors in a volume, and the rows that a start reads.

use mesa_types::{Block, BlockHeader, BlockId, BlockResult, ChainId, Hash, Slot};

use super::derivation::build_empty_receipts;
use super::row::{ROW_BYTES, ROWS_FILE};
use super::*;
use crate::file_system::simulated::SimulatedFileSystem;
use crate::{BlockLog, StoredBlock, StoredSafetyState};

const CHAIN_ID: ChainId = ChainId([7; 32]);
const BLOCK_COUNT: u64 = 200;

fn build_block(height: u64) -> StoredBlock {
    let (parent_id, zero) = (BlockId::ZERO, Hash::ZERO);
    let header = BlockHeader {
        rules_version: 1,
        slot: Slot(height),
        height,
        parent_id,
        confirmed_id: parent_id,
        timestamp_ms: height,
        payload_hash: zero,
    };
    let block = Block::from_payload(&CHAIN_ID, header, Bytes::new()).unwrap();
    let block_id = block.get_id();
    let result = BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
    StoredBlock { block, result, receipts: build_empty_receipts(block_id), confirmation: None }
}

fn store_heights(history: &History, heights: Range<u64>) {
    for StoredBlock { block, result, receipts, .. } in heights.map(build_block) {
        let parts = BlockParts { block: &block, result: &result, receipts: &receipts, confirmation: None };
        history.store_blocks(&[parts], None, &StopSignal::default()).unwrap();
    }
}

#[test]
fn a_volume_with_an_unreadable_block_opens_and_is_repaired() {
    for (name, is_last_block) in
        [(ROWS_FILE, false), (ROWS_FILE, true), (DATA_FILE, false), (DATA_FILE, true)]
    {
        let file_system = SimulatedFileSystem::new(0);
        let directory = DataDirectory::open(&file_system.get_root().join("data"), CHAIN_ID).unwrap();
        let open_history = || {
            let log = BlockLog::open(&directory, 0).unwrap().0.get_reader();
            History::open(&directory, log, &StoreConfig::default(), crossbeam_channel::bounded(1).0).unwrap()
        };
        let history = open_history();
        store_heights(&history, 1..BLOCK_COUNT + 1);
        history.write_checkpoint(&StopSignal::default()).unwrap();
        let path = history.list_volumes()[0].path.join(name);
        let length = files::find_length(&path).unwrap().unwrap();
        file_system.add_unreadable_block(&path, if is_last_block { length - 1 } else { length / 2 });
        drop(history);

        let history = open_history();
        let count_unreadable = || {
            let read_block =
                |height| history.read_with_row(height, |volume, row| volume.files.read_block(row));
            (1..=BLOCK_COUNT).filter(|height| read_block(*height) != Ok(build_block(*height))).count()
        };
        assert!((1..=4096 / ROW_BYTES + 2).contains(&count_unreadable()), "{name}");
        history
            .list_defects(BLOCK_COUNT)
            .concat()
            .into_iter()
            .for_each(|heights| store_heights(&history, heights));
        store_heights(&history, BLOCK_COUNT + 1..BLOCK_COUNT + 2);
        assert_eq!(count_unreadable(), 0, "{name}");
    }
}

#[test]
fn a_log_without_blocks_opens_with_a_bounded_search_of_the_history() {
    const VOLUME_ROW_COUNT: u64 = 50_000;
    // Every field is nonzero, so it has the location of a proposal.
    let logged_row: Row = borsh::from_slice(&[1; ROW_BYTES - 4]).unwrap();
    for logged_height in [None, Some(5), Some(3 * VOLUME_ROW_COUNT - 5)] {
        let file_system = SimulatedFileSystem::new(0);
        let directory = DataDirectory::open(&file_system.get_root().join("data"), CHAIN_ID).unwrap();
        BlockLog::initialize(&directory).unwrap();
        for first_height in [0, 1, 2].map(|index| 1 + index * VOLUME_ROW_COUNT) {
            let encode_row = |height| {
                let proposal =
                    if Some(height) == logged_height { logged_row.proposal } else { Default::default() };
                Row { height, proposal, ..logged_row }.encode()
            };
            let rows = Vec::from_iter((first_height..first_height + VOLUME_ROW_COUNT).flat_map(encode_row));
            let path = directory.get_history_path().join(format!("{first_height:016}"));
            files::create_directory(&path).unwrap();
            files::replace_file(&path.join(ROWS_FILE), &rows).unwrap();
        }
        let state = BlockLog::open(&directory, 0).unwrap().1.safety_state;
        assert_eq!(matches!(state, StoredSafetyState::Lost { .. }), logged_height.is_some(), "{state:?}");
        let byte_count = file_system.get_read_byte_count();
        assert!(byte_count < 3 << 20, "the start has read {byte_count} bytes, expected under 3 MiB");
    }
}

#[test]
fn stores_with_different_stagger_percentages_end_no_volume_at_the_same_height() {
    let [first_heights, second_heights] = [0, 3].map(|history_stagger_percent| {
        let file_system = SimulatedFileSystem::new(0);
        let directory = DataDirectory::open(&file_system.get_root().join("data"), CHAIN_ID).unwrap();
        let config = StoreConfig {
            history_stagger_percent,
            history_retention_blocks: Some(800),
            ..StoreConfig::default()
        };
        let log = BlockLog::open(&directory, 0).unwrap().0.get_reader();
        let history = History::open(&directory, log, &config, crossbeam_channel::bounded(1).0).unwrap();
        store_heights(&history, 1..700);
        Vec::from_iter(history.list_volumes().iter().map(|volume| volume.get_heights().start))
    });
    assert_eq!((first_heights, second_heights), (vec![1, 201, 401, 601], vec![1, 195, 389, 583]));
}
