//! Decides in which blocks this validator verifies only its assigned signatures (`docs/guard.md`).
//!
//! The decision is local, because verifying more signatures is always safe.

use mesa_types::transaction::Authorization;
use mesa_types::{Block, BlockId, Transaction};

/// A block of the reference load has about 800 signatures, and both libraries verify all of them.
pub const DEFAULT_MIN_DIVIDED_SIGNATURES: usize = 2_000;

/// The settings of [`Guard::divide_signature_checks`](crate::Guard::divide_signature_checks).
#[derive(Clone, Debug)]
pub struct DivisionConfig {
    /// The stakes in genesis order.
    pub stakes: Vec<u64>,
    /// This validator's index in `stakes`.
    pub validator_index: usize,
    /// A block with fewer signatures is verified completely.
    pub min_signature_count: usize,
    /// A block that this validator vetoed before its restart. It is verified completely, so that the halt ends only
    /// if both libraries now agree on it.
    pub vetoed_block_id: Option<BlockId>,
}

/// Each executor's assignment, computed by its own code.
pub(crate) struct Division {
    pub(crate) primary: mesa_crypto::SignatureAssignment,
    pub(crate) auditor: mesa_auditor::SignatureAssignment,
    min_signature_count: usize,
    vetoed_block_id: Option<BlockId>,
}

impl Division {
    pub(crate) fn new(config: &DivisionConfig) -> Self {
        Self {
            primary: mesa_crypto::SignatureAssignment::new(&config.stakes, config.validator_index),
            auditor: mesa_auditor::SignatureAssignment::new(&config.stakes, config.validator_index),
            min_signature_count: config.min_signature_count,
            vetoed_block_id: config.vetoed_block_id,
        }
    }

    pub(crate) fn applies_to(&self, block: &Block) -> bool {
        let count_signatures = || {
            let transactions = block.iter_entries().filter_map(|entry| Transaction::decode(entry).ok());
            transactions.map(|transaction| transaction.authorizations.len()).sum::<usize>()
        };
        // The bounds avoid decoding, except for few entries with many signers.
        let max_signature_count = block.get_payload().len() / size_of::<Authorization>();
        self.vetoed_block_id != Some(block.get_id())
            && max_signature_count >= self.min_signature_count
            && (block.get_entry_count() >= self.min_signature_count
                || count_signatures() >= self.min_signature_count)
    }
}
