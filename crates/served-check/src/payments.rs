//! Derives payment records and their terms from a stored receipt, with the auditor's decoders, after checking the receipt.

use mesa_api::{PaymentTerms, RpcError};
use mesa_auditor::records::PaymentRecord;
use mesa_auditor::transaction::{Instruction, TransactionView};
use mesa_auditor::{Event, Receipt};
use mesa_types::{AccountId, Reason, TransactionId, WalletId};

use crate::endings::{Execution, VerifiedReceipts};
use crate::parts::{ATOMIC_BATCH_TAG, TRANSFER_BATCH_TAG};
use crate::reference::Reference;
use crate::verdict::{Failure, ensure_correct, require_known};

const SUBJECT: &str = "a payment record";

/// A record of a payment log, with what its transaction says about it.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct AuditedPayment {
    /// The record's index in the log.
    pub index: u64,
    /// The record.
    pub record: mesa_types::state::PaymentRecord,
    /// The transaction that appended it.
    pub transaction_id: TransactionId,
    /// Set for a transfer, a batch's payment, a hold and a capture.
    pub terms: Option<PaymentTerms>,
    /// The hold that the payment has placed.
    pub hold_id: Option<u64>,
    /// Set for a return.
    pub reason: Option<Reason>,
}

/// Yields each record that `receipt` appends to the log of `owner`: its index, its id's position in the transaction, and
/// its bytes.
fn iter_records(
    receipt: &Receipt,
    owner: WalletId,
    height: u64,
    time_ms: u64,
) -> impl Iterator<Item = (u64, usize, PaymentRecord)> {
    let transaction_prefix = *receipt.id.first_chunk().expect("an id has 32 bytes");
    let height_bytes = *height.to_le_bytes().first_chunk().expect("a height has 8 bytes");
    let (mut next_position, mut failed_position) = (0, None);
    receipt.iter_events().filter_map(move |event| match event {
        Event::PaymentFailed { index, code } => {
            (next_position, failed_position) = (usize::from(index) + 1, Some((usize::from(index), code)));
            None
        }
        Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code } if wallet == owner.0 => {
            // A payment that ran and failed is recorded with its code. An id that failed its check is not recorded.
            let is_failure = |&(_, failure_code): &(usize, u16)| {
                failure_code == code && code != mesa_auditor::records::PAYMENT_CANCELLED
            };
            let position =
                failed_position.take().filter(is_failure).map_or(next_position, |failure| failure.0);
            next_position = position + 1;
            Some((
                index,
                position,
                PaymentRecord { payment_id, terms_hash, transaction_prefix, time_ms, height_bytes, code },
            ))
        }
        _ => None,
    })
}

fn build_terms(instruction: &Instruction, reference: &[u8]) -> Option<PaymentTerms> {
    let (from, to, amount) = match instruction {
        Instruction::Transfer(leg) | Instruction::PlaceHold { leg, .. } => (leg.from, leg.to, leg.amount),
        Instruction::CaptureHold { hold, amount, .. } => (hold.from, hold.to, *amount),
        _ => return None,
    };
    let reference = String::from_utf8_lossy(reference).into();
    Some(PaymentTerms { from: AccountId(from), to: AccountId(to), amount, reference })
}

impl Reference {
    /// Returns the records that `execution`, in a block at `time_ms`, has appended to the log of `wallet`, each with its index.
    pub fn audit_payment_records(
        &self,
        wallet: WalletId,
        execution: Execution<'_>,
        time_ms: u64,
        verified: Option<&VerifiedReceipts>,
    ) -> Result<Vec<(u64, mesa_types::state::PaymentRecord)>, RpcError> {
        self.run_check(SUBJECT, || {
            self.compare_receipt(execution, verified)?;
            let receipt = require_known(Receipt::decode(execution.receipt))?;
            let records = iter_records(&receipt, wallet, execution.height, time_ms);
            Ok(records.map(|(index, _, record)| (index, bytemuck::cast(record))).collect())
        })
    }

    /// Like [`Self::audit_payment_records`], and adds what the transaction says about each.
    pub fn audit_payments(
        &self,
        wallet: WalletId,
        execution: Execution<'_>,
        time_ms: u64,
        verified: Option<&VerifiedReceipts>,
    ) -> Result<Vec<AuditedPayment>, RpcError> {
        self.run_check(SUBJECT, || {
            self.compare_receipt(execution, verified)?;
            let receipt = require_known(Receipt::decode(execution.receipt))?;
            let view = TransactionView::decode(execution.entry)
                .filter(|view| blake3::keyed_hash(&self.chain_id, view.body) == *receipt.id)
                .ok_or_else(|| {
                    Failure::Wrong(format!("receipt {} has another entry", hex::encode(receipt.id)))
                })?;
            let parts = if view.instruction_tag == ATOMIC_BATCH_TAG { Vec::new() } else { view.list_parts() };
            let hold_id =
                receipt.iter_events().take_while(|_| view.instruction_tag != TRANSFER_BATCH_TAG).find_map(
                    |event| {
                        if let Event::HoldPlaced(hold) = event { Some(hold.hold_id) } else { None }
                    },
                );
            let original = view.transaction.envelope.as_ref().and_then(|envelope| envelope.original);
            let reason = original.and_then(|original| Reason::from_bytes(&original.reason).ok());
            let build_payment = |(index, position, record): (u64, usize, PaymentRecord)| {
                let signed_id = view.transaction.get_payments().get(position).map(|payment| payment.id);
                ensure_correct!(
                    signed_id == Some(record.payment_id),
                    "record {index} has id {}, expected id {position} of its transaction",
                    hex::encode(record.payment_id)
                );
                let terms = parts
                    .get(position)
                    .and_then(|(instruction, reference)| build_terms(instruction, reference));
                let (record, transaction_id) = (bytemuck::cast(record), TransactionId(*receipt.id));
                Ok(AuditedPayment { index, record, transaction_id, terms, hold_id, reason })
            };
            iter_records(&receipt, wallet, execution.height, time_ms).map(build_payment).collect()
        })
    }
}
