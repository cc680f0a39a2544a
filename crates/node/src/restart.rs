//! The error with which a node asks for a new process.

use mesa_types::ValidatorId;

/// Ends a node so that the caller starts the process again.
#[derive(Debug)]
pub enum RestartRequired {
    /// A downloaded snapshot is published.
    Snapshot {
        /// The height of the snapshot that the next start loads.
        height: u64,
    },
    /// No stored state is usable, so the next start downloads one.
    MissingState,
    /// A wallet or an account in memory does not hash to the auditor's tree.
    CorruptedState,
    /// The proof of a set that the finalized chain has not scheduled is deleted.
    UnscheduledSet {
        /// The set's number.
        number: u32,
    },
    /// A write has failed for lack of disk space. The next start frees space, or waits for it.
    DiskFull,
    /// A later validator set has readmitted the key under another id.
    NewId {
        /// That id.
        validator: ValidatorId,
    },
}

impl std::fmt::Display for RestartRequired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Snapshot { height } => {
                write!(formatter, "a restart is required to load the snapshot at height {height}")
            }
            Self::MissingState => write!(formatter, "a restart is required to download a state"),
            Self::CorruptedState => {
                write!(formatter, "a restart is required to load the state from the disk")
            }
            Self::DiskFull => write!(formatter, "a restart is required to free disk space"),
            Self::NewId { validator } => {
                write!(formatter, "a restart is required to run as validator {validator}")
            }
            Self::UnscheduledSet { number } => {
                write!(
                    formatter,
                    "a restart is required to drop validator set {number}, which the finalized chain has not scheduled"
                )
            }
        }
    }
}

impl std::error::Error for RestartRequired {}
