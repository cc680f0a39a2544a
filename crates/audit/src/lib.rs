//! The logic of `mesa audit`: fetches a validator's blocks and replays them with the auditor alone.
//!
//! Only `genesis.json` is trusted. The client library carries bytes; `mesa-auditor` decodes and verifies all of
//! them. [`Replay`] checks blocks, [`audit_history`] feeds it from a validator, and
//! [`audit_validator`] also compares that validator's other answers with the replay.
#![forbid(unsafe_code)]

mod answers;
mod ranges;
mod replay;
mod sets;
mod source;

pub use answers::{audit_validator, require_compared_answers};
pub use mesa_served_check::Clock;
pub use ranges::audit_ranges;
pub use replay::{EncodedBlock, Finding, Replay, Report, StartError};
pub use source::{AuditError, Progress, audit_history};
