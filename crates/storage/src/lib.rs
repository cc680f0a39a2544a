//! A validator's durable data and the read view of its chain. `docs/storage.md` gives an overview.
//!
//! - [`DataDirectory`] locks a directory and lists its snapshots.
//! - [`BlockLog`] is the only data that a signed message waits for.
//! - [`ChainStore`] serves reads of the state and the history, and writes snapshots. Everything that it stores can
//!   be rebuilt from a snapshot and the log.

mod background;
mod base_groups;
mod block_volume;
mod chain;
mod checkpoints;
mod checksum;
mod config;
mod direct_io;
mod directory;
mod disk_space;
mod error;
mod file_system;
mod files;

mod history;
mod history_reader;
mod log;
mod records;
pub mod salvage;
pub mod segments;
mod set_proofs;
mod snapshot;
mod state;
#[cfg(feature = "fault-injection")]
mod stepped_store;
mod store;
mod time_descents;
mod workers;

pub use base_groups::BaseGroups;
pub use block_volume::check_block_volume;
pub use checkpoints::{CHECKPOINT_INTERVAL, Checkpoints, SHARED_CHECKPOINT_INTERVAL};
#[cfg(feature = "fault-injection")]
pub use config::SnapshotBug;
pub use config::{SnapshotVerifier, StateAuditor, StorageEvent, StoreConfig, StoreHooks};
pub use direct_io::DirectReader;
pub use directory::{DataDirectory, DirectoryOwner, StoredSnapshot};
pub use disk_space::DiskSpace;
pub use error::{Result, StorageError};
pub use file_system::FileSystemInfo;
#[cfg(feature = "fault-injection")]
pub use file_system::simulated::{DiskFault, SimulatedFileSystem};
pub use files::{create_directory, replace_file};

pub use history::keys::EXTENDED_INDEX_RULES_VERSION;
pub use history::read_back::ReadBack;
pub use history::receipt_groups::ReceiptGroup;
pub use history::sealed::confirmations::{MAX_CONFIRMATION_DISTANCE, MAX_CONFIRMATION_GAP};
pub use history::sealed::objects::{
    ConfirmationVerifier, HistoryStoreConfig, HistoryStoreStatus, ObjectStore,
};
pub use history::sealed::snapshots::SealedSnapshots;
pub use history_reader::HistoryReader;
pub use log::{BlockLog, LogReader, LogRecord, LogReplay, RecoveredLog, StoredSafetyState};
pub use mesa_types::block_time::BlockTimeRule;
pub use records::*;
pub use set_proofs::{read_set_proofs, write_set_proofs};
pub use snapshot::content::{SnapshotContent, open_diff_snapshot};
pub use snapshot::diff::is_diff_snapshot;
pub use snapshot::download::DownloadFile;
pub use snapshot::file::{PackedSnapshot, RecordObserver, Snapshot, SnapshotHeader};
pub use snapshot::genesis::GenesisSnapshot;
pub use snapshot::sidecar::{BlockSummary, SnapshotSidecar};
pub use state::view::StateView;
#[cfg(feature = "fault-injection")]
pub use stepped_store::SteppedStore;
pub use store::{ChainStore, IdleStore};
