//! The incident bundle: everything needed to examine a vetoed block on another machine.

mod records;
mod replay;

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_auditor::Auditor;
use mesa_executor::Executor;
use mesa_ledger::Entry;
use mesa_types::{BlockHeader, BlockResult, ChainId, Hash, ReceiptList, Resource, TableId};

use self::records::{EncodedExtension, EncodedState, list_record_differences};
pub use self::records::{RecordDifference, RecordKey};
pub use self::replay::{ReceiptDifference, ReplayReport};
use crate::executors::Outcome;

const MAGIC: &[u8; 8] = b"MESAINCD";
const VERSION: u32 = 4;

/// Why a bundle cannot be read or replayed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum IncidentError {
    #[error("the file is not an incident bundle: it does not start with MESAINCD")]
    Magic,
    #[error("incident bundle version is {actual}, expected 1 to {VERSION}")]
    Version { actual: u32 },
    #[error("incident bundle checksum is {actual}, expected {expected}: the file is truncated or corrupt")]
    Checksum { expected: Hash, actual: Hash },
    #[error("incident bundle is malformed: {0}")]
    Malformed(String),
}

fn to_malformed(error: impl ToString) -> IncidentError {
    IncidentError::Malformed(error.to_string())
}

/// One executor's result.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct RecordedResult {
    result_hash: Hash,
    state_hash: Hash,
    receipts: Vec<u8>,
}

/// A vetoed block with its prior values and both results.
///
/// The file is `"MESAINCD" || version:u32 || H(body) || body`, where the body is this struct in Borsh.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incident {
    chain_id: ChainId,
    header: BlockHeader,
    payload: Bytes,
    parent: BlockResult,
    /// The records that the block can read, before it ran.
    inputs: EncodedState,
    primary: RecordedResult,
    /// The error is the auditor's reason for refusing the block.
    auditor: Result<RecordedResult, String>,
    record_differences: Vec<RecordDifference>,
    /// The first entry whose receipts differ or, if none does, that writes a differing record.
    first_differing_index: Option<u32>,
    /// Present from rules version 3. It follows the other fields, and the bundle then has version 2.
    #[borsh(skip)]
    extension: Option<EncodedExtension>,
}

impl Incident {
    /// Collects the bundle. The primary is at the block's parent, and the auditor as `outcome` left it.
    pub(crate) fn new(chain_id: ChainId, primary: &Executor, auditor: &Auditor, outcome: &Outcome) -> Self {
        let executed = &outcome.primary.executed;
        let (block, state) = (&executed.block, primary.as_state());
        let entries = Vec::from_iter(outcome.primary.prepared.iter_entries().cloned());
        let (mut record_differences, mut first_differing_index) = (Vec::new(), None);
        let audit = outcome.audit.result.as_ref().map(|audit| &*audit.result);
        if let Ok(audit) = audit {
            record_differences = list_record_differences(&executed.delta, auditor);
            first_differing_index = find_differing_receipt(&executed.receipts, audit.iter_receipts())
                .or_else(|| find_first_writer(&entries, &record_differences));
        }
        let inputs = state.extract_inputs(block.get_header().get_clock(), &entries);
        Self {
            chain_id,
            header: *block.get_header(),
            payload: block.get_payload().clone(),
            parent: *primary.get_tip(),
            inputs: EncodedState::new(state.get_global(), &inputs),
            primary: RecordedResult {
                result_hash: executed.result.compute_hash(),
                state_hash: executed.result.state_hash,
                receipts: executed.receipts.as_bytes().to_vec(),
            },
            auditor: audit.map_err(String::clone).map(|audit| RecordedResult {
                result_hash: Hash(audit.result_hash),
                state_hash: Hash(audit.state_hash),
                receipts: audit.receipt_bytes.clone(),
            }),
            record_differences,
            first_differing_index,
            extension: (block.get_header().rules_version >= 3)
                .then(|| EncodedExtension::new(state.get_genesis(), &inputs)),
        }
    }

    /// Writes the bundle into `directory`, unless it is there already, and returns its path. It replaces no other bundle.
    pub(crate) fn write(&self, directory: &Path) -> std::io::Result<PathBuf> {
        let (version, body) = match &self.extension {
            Some(extension) if !extension.later_tables.is_empty() => {
                (VERSION, borsh::to_vec(&(self, extension, &extension.later_tables))?)
            }
            Some(extension) => (2, borsh::to_vec(&(self, extension))?),
            None => (1, borsh::to_vec(self)?),
        };
        let bytes = [&MAGIC[..], &version.to_le_bytes(), &Hash::digest(&[&body]).0, &body].concat();
        mesa_files::create_directory(directory)?;
        let (slot, mut number) = (self.header.slot, 1);
        let mut path = directory.join(format!("slot-{slot}.incident"));
        while path.try_exists()? {
            if std::fs::read(&path).is_ok_and(|stored| stored == bytes) {
                return Ok(path);
            }
            number += 1;
            path = directory.join(format!("slot-{slot}-{number}.incident"));
        }
        mesa_files::replace_file(&path, &bytes)?;
        Ok(path)
    }

    /// Decodes the contents of a bundle file.
    pub fn decode(bytes: &[u8]) -> Result<Self, IncidentError> {
        let mut body = bytes.strip_prefix(MAGIC).ok_or(IncidentError::Magic)?;
        let (version, expected) = <(u32, Hash)>::deserialize(&mut body).map_err(to_malformed)?;
        if !(1..=VERSION).contains(&version) {
            return Err(IncidentError::Version { actual: version });
        }
        let actual = Hash::digest(&[body]);
        if actual != expected {
            return Err(IncidentError::Checksum { expected, actual });
        }
        if version == 1 {
            return borsh::from_slice(body).map_err(to_malformed);
        }
        let (incident, mut extension): (Self, EncodedExtension) =
            BorshDeserialize::deserialize(&mut body).map_err(to_malformed)?;
        extension.later_tables = match version {
            2 => borsh::from_slice(body).map(|()| Vec::new()),
            3 => borsh::from_slice(body).map(|records| vec![(TableId::TradeSequences, records)]),
            _ => borsh::from_slice(body),
        }
        .map_err(to_malformed)?;
        Ok(Self { extension: Some(extension), ..incident })
    }
}

fn find_differing_receipt<'a>(receipts: &ReceiptList, others: impl Iterator<Item = &'a [u8]>) -> Option<u32> {
    receipts
        .iter()
        .zip(others)
        .position(|(receipt, other)| receipt.as_bytes() != other)
        .map(|index| index as u32)
}

fn find_first_writer(entries: &[Entry], differences: &[RecordDifference]) -> Option<u32> {
    let resources: std::collections::HashSet<Resource> =
        differences.iter().map(|difference| difference.key.to_resource()).collect();
    let index = entries.iter().position(|entry| {
        let mut is_writer = false;
        if let Some(transaction) = entry.as_transaction() {
            transaction.visit_accesses(|resource, access| {
                is_writer |=
                    access == mesa_types::instruction::Access::Write && resources.contains(&resource);
            });
        }
        is_writer
    });
    index.map(|index| index as u32)
}
