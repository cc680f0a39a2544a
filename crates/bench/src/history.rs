//! The record of what the clients sent and received.
//!
//! The file is JSON Lines: a [`HistoryHeader`], and then one [`HistoryRecord`] per transaction. Times are microseconds
//! since the start of the run, and what the client never saw is null.

use std::path::Path;

use anyhow::ensure;
use mesa_testnet::{JsonLinesReader, StateLayout};
use mesa_types::{ChainId, Slot, TransactionId, WalletId};
use serde::{Deserialize, Serialize};

pub(crate) const HISTORY_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HistoryHeader {
    pub history_version: u32,
    pub chain_id: ChainId,
    pub layout: StateLayout,
}

/// A validator's statement of where and how a transaction executed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub slot: Slot,
    pub entry_index: u32,
    pub code: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HistoryRecord {
    pub id: TransactionId,
    pub wallet: WalletId,
    pub nonce: u64,
    pub scheduled_us: u64,
    pub confirmed_us: Option<u64>,
    pub finalized_us: Option<u64>,
    pub outcome: Option<Outcome>,
}

pub(crate) fn open_history(path: &Path) -> anyhow::Result<(HistoryHeader, JsonLinesReader)> {
    JsonLinesReader::open(path, |header: &HistoryHeader| {
        let version = header.history_version;
        ensure!(version == HISTORY_VERSION, "history_version is {version}, expected {HISTORY_VERSION}");
        header.layout.check_values()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixture_round_trips_byte_for_byte() {
        let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures/history-v1.jsonl");
        let (header, reader) = open_history(&fixture_path).unwrap();
        let mut records: Vec<HistoryRecord> = Vec::new();
        let collect_record = |record| {
            records.push(record);
            Ok(())
        };
        reader.visit_records(collect_record).unwrap();
        assert_eq!(records[0].outcome, Some(Outcome { slot: Slot(70), entry_index: 2, code: 0 }));
        let file = tempfile::NamedTempFile::new().unwrap();
        crate::write_json_lines(file.path(), &header, &records).unwrap();
        assert_eq!(std::fs::read(file.path()).unwrap(), std::fs::read(fixture_path).unwrap());
    }
}
