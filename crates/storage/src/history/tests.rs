//! Unreadable sectors in a volume.

use mesa_types::{Block, BlockHeader, BlockId, BlockResult, ChainId, Hash, Slot};

use super::derivation::build_empty_receipts;
use super::row::{ROW_BYTES, ROWS_FILE};
use super::*;
use crate::file_system::simulated::SimulatedFileSystem;
use crate::{BlockLog, StoredBlock};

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
