//! Disaster recovery: continues a ledger on a **successor** chain, whose new id invalidates every earlier signature
//! (`docs/recovery.md`). No source directory is changed.
//!
//! 1. `scan` reads the sources into a temporary `index` on disk, with the help of `damaged_records`. The index is keyed
//!    by hashes and holds only verified signatures, so it does not matter which source supplied an entry.
//! 2. `tip` selects the last block, `losses` finds evidence of blocks that its chain lacks, and `replay` executes it.
//!    `chain` repeats these steps until the validator `sets` and the usable snapshots are settled. `unconfirmed` finds
//!    the last blocks that may conflict with lost ones.
//! 3. `successor` builds the genesis, and `output` writes it with the predecessor's `archive` and `evidence`.
//! 4. `retire` checks a successor against one validator's own disk, and retires the predecessor for its key.
#![forbid(unsafe_code)]

mod archive;
mod chain;
mod damaged_records;
mod evidence;
mod index;
mod losses;
mod output;
mod replay;
mod retire;
mod scan;
mod sets;
mod successor;
mod tip;
mod unconfirmed;

pub use output::{RecoveryOptions, RecoveryReport, write_successor};
pub use retire::{RetirementOptions, RetirementReport, retire_predecessor};
pub use successor::Membership;
pub use unconfirmed::UnconfirmedBlocks;
