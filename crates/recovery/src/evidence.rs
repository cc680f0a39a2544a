//! The statements that justify the predecessor's unconfirmed last blocks, which an archive's log cannot store.
//!
//! Step 2 writes them into the archive's data directory. Step 3 then selects the tip from the same evidence, and that
//! directory is a full source of a later attempt. A reader verifies each statement.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use mesa_consensus::{BlockCertificate, TimeoutCertificate};
use mesa_types::{BlockId, Signature, Slot, ValidatorId};

use crate::index::Index;

const FILE_NAME: &str = "tip-evidence";
const FORMAT_VERSION: u8 = 1;
/// A source keeps the statements of this many slots, which is twice the bound on uncertified blocks.
const MAX_SLOTS: usize = 1024;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Evidence {
    Certificate(BlockCertificate),
    Timeouts(TimeoutCertificate),
    Signature { block_id: BlockId, leader: ValidatorId, signature: Signature },
}

/// The latest verified statements that one source has added to the index.
#[derive(Default)]
pub(crate) struct RecentEvidence(BTreeMap<Slot, Vec<Evidence>>);

impl RecentEvidence {
    pub fn add_statement(&mut self, slot: Slot, evidence: Evidence) {
        self.0.entry(slot).or_default().push(evidence);
        if self.0.len() > MAX_SLOTS {
            self.0.pop_first();
        }
    }

    /// Lists the statements about the linked chain's blocks in `first_slot..=tip_slot`, and their switch proofs.
    pub fn list_statements(&self, index: &Index, first_slot: Slot, tip_slot: Slot) -> Result<Vec<Evidence>> {
        let mut statements = Vec::new();
        for evidence in self.0.range(first_slot..=tip_slot).flat_map(|(_, list)| list) {
            let is_relevant = match evidence {
                Evidence::Certificate(certificate) => index.is_on_chain(certificate.get_block_id())?,
                Evidence::Signature { block_id, .. } => index.is_on_chain(*block_id)?,
                Evidence::Timeouts(_) => true,
            };
            statements.extend(is_relevant.then(|| evidence.clone()));
        }
        Ok(statements)
    }
}

pub(crate) fn write_evidence(data_directory: &Path, statements: &[Evidence]) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    mesa_files::replace_file(&path, &borsh::to_vec(&(FORMAT_VERSION, statements))?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// An absent or damaged file has no statement, like any other unreadable part of a source.
pub(crate) fn read_evidence(data_directory: &Path) -> Vec<Evidence> {
    match borsh::from_slice(&std::fs::read(data_directory.join(FILE_NAME)).unwrap_or_default()) {
        Ok((FORMAT_VERSION, statements)) => statements,
        _ => Vec::new(),
    }
}
