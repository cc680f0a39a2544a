//! The entries of the block log, and which of them need an fsync.

use mesa_consensus::{Proposal, SafetyState};
use mesa_types::Confirmation;

/// One record of the block log, before it is encoded.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
#[allow(clippy::large_enum_variant, reason = "a batch holds a few entries")]
pub enum LogEntry {
    /// A block as its leader signed it.
    Proposal(Proposal),
    /// The confirmation that names the block at `height`. It is logged only after this validator's guard has computed
    /// the same result, so a replay need not verify the block's signatures again.
    Confirmation { height: u64, confirmation: Confirmation },
    /// The state of the signer. The last one is valid.
    SafetyState(Box<SafetyState>),
}

/// The log writes of one pass of the consensus thread.
#[derive(Clone, Debug, Default)]
pub struct LogBatch {
    /// The entries, in log order.
    pub entries: Vec<LogEntry>,
    /// The sequence to report once the batch is durable.
    pub sequence: Option<u64>,
}

impl LogBatch {
    /// Removes the batch if it needs an fsync. Confirmations alone wait for the next one.
    pub(crate) fn take_if_urgent(&mut self) -> Option<Self> {
        let has_proposal = self.entries.iter().any(|entry| matches!(entry, LogEntry::Proposal(_)));
        (self.sequence.is_some() || has_proposal).then(|| std::mem::take(self))
    }
}
