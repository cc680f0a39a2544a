//! Replays a bundle on this build's primary executor.

use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_ledger::State;
use mesa_types::{Block, BlockId, GenesisValidators, Hash, ReceiptList, Slot, TransactionId};
use serde::Serialize;

use super::{Incident, IncidentError, RecordDifference, find_differing_receipt, to_malformed};

/// What a bundle shows, and which recorded result this build reproduces.
#[derive(Clone, Debug, Serialize)]
pub struct ReplayReport {
    /// The block's slot.
    pub slot: Slot,
    /// The block.
    pub block_id: BlockId,
    /// The result that the primary computed at the time.
    pub primary_result_hash: Hash,
    /// The result that the auditor computed at the time, unless it refused the block.
    pub auditor_result_hash: Option<Hash>,
    /// Why the auditor refused the block.
    pub auditor_refusal: Option<String>,
    /// `None` if all receipts and records agree, which leaves a Merkle tree as the cause.
    pub first_differing_transaction: Option<ReceiptDifference>,
    /// The records on which the executors disagreed.
    pub record_differences: Vec<RecordDifference>,
    /// Whether the replay gives the primary's recorded receipts and records.
    pub replay_matches_primary: bool,
    /// Whether the replay gives the auditor's recorded receipts and records.
    pub replay_matches_auditor: bool,
}

/// One entry with its receipt from each source, as text.
#[derive(Clone, Debug, Serialize)]
pub struct ReceiptDifference {
    /// The position in the block. The entry count stands for the end-of-block steps.
    pub index: u32,
    /// The id in the replayed receipt.
    pub transaction_id: TransactionId,
    /// The decoded transaction, unless it is malformed or has an invalid signature.
    pub transaction: Option<String>,
    /// The primary's recorded receipt.
    pub primary_receipt: Option<String>,
    /// The auditor's recorded receipt.
    pub auditor_receipt: Option<String>,
    /// The replayed receipt.
    pub replay_receipt: Option<String>,
}

impl Incident {
    /// Runs the block serially on the recorded prior values.
    pub fn replay_incident(&self) -> Result<ReplayReport, IncidentError> {
        let block = Block::new(&self.chain_id, self.header, self.payload.clone()).map_err(to_malformed)?;
        let (actual, expected) = (self.header.parent_id, self.parent.block_id);
        if actual != expected {
            return Err(to_malformed(format!("parent_id is {actual}, expected {expected}")));
        }
        let mut tables = self.inputs.expand_records()?;
        let genesis = match &self.extension {
            Some(extension) => extension.extend_tables(&mut tables)?,
            None => GenesisValidators::without_validators(self.chain_id),
        };
        let mut executor = Executor::new(State::new(&tables, genesis).map_err(to_malformed)?, self.parent);
        let prepared = PreparedBlock::new(&self.chain_id, block, Strategy::Serial);
        let (replayed, _) = executor.execute_block(&prepared, true);
        tables.apply_delta(&replayed.delta);

        let decode_receipts = |bytes: &[u8]| ReceiptList::decode(bytes.to_vec()).map_err(to_malformed);
        let primary = decode_receipts(&self.primary.receipts)?;
        let auditor =
            self.auditor.as_ref().ok().map(|result| decode_receipts(&result.receipts)).transpose()?;
        let first_index = (self.first_differing_index).or_else(|| {
            find_differing_receipt(&primary, replayed.receipts.iter().map(|receipt| receipt.as_bytes()))
        });
        let first_differing_transaction = first_index.map(|index| {
            let describe_receipt = |receipts: &ReceiptList| {
                let receipt = receipts.get(index as usize)?;
                Some(format!("{:?} {:?}", receipt.get_code(), receipt.iter_events().collect::<Vec<_>>()))
            };
            let transaction =
                prepared.iter_entries().nth(index as usize).and_then(|entry| entry.as_transaction());
            ReceiptDifference {
                index,
                transaction_id: replayed
                    .receipts
                    .get(index as usize)
                    .map(|receipt| receipt.get_id())
                    .unwrap_or_default(),
                transaction: transaction
                    .map(|verified| format!("{:?} {:?}", verified.body.envelope, verified.body.instruction)),
                primary_receipt: describe_receipt(&primary),
                auditor_receipt: auditor.as_ref().and_then(describe_receipt),
                replay_receipt: describe_receipt(&replayed.receipts),
            }
        });
        let matches_records = |get_value: fn(&RecordDifference) -> &[u8]| {
            self.record_differences
                .iter()
                .all(|record| record.read_replayed_value(&tables) == get_value(record))
        };
        Ok(ReplayReport {
            slot: self.header.slot,
            block_id: replayed.block.get_id(),
            primary_result_hash: self.primary.result_hash,
            auditor_result_hash: self.auditor.as_ref().ok().map(|result| result.result_hash),
            auditor_refusal: self.auditor.as_ref().err().cloned(),
            first_differing_transaction,
            record_differences: self.record_differences.clone(),
            replay_matches_primary: primary == replayed.receipts && matches_records(|record| &record.primary),
            replay_matches_auditor: auditor.as_ref() == Some(&replayed.receipts)
                && matches_records(|record| &record.auditor),
        })
    }
}
