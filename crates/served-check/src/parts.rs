//! Assigns the events of a receipt to the payments or instructions of its batch (`docs/batches.md`).

use mesa_auditor::transaction::TransactionView;
use mesa_auditor::{Event, Receipt};

pub(crate) const TRANSFER_BATCH_TAG: u8 = 32;
pub(crate) const ATOMIC_BATCH_TAG: u8 = 33;

/// Returns the index in `view.list_parts()` of the cause of each event. A batch's fee and its log's events have none.
pub(crate) fn list_part_indexes(view: &TransactionView, receipt: &Receipt) -> Vec<Option<usize>> {
    let mut current_index = 0;
    let indexes = receipt.iter_events().map(|event| match (view.instruction_tag, event) {
        (TRANSFER_BATCH_TAG | ATOMIC_BATCH_TAG, Event::Fee(_)) => None,
        (TRANSFER_BATCH_TAG, Event::Credit(_) | Event::PaymentFailed { .. }) => {
            current_index += 1;
            Some(current_index - 1)
        }
        (TRANSFER_BATCH_TAG, Event::PaymentRecorded { .. } | Event::PaymentRepeated { .. }) => None,
        (_, Event::InstructionStarted { index }) => {
            current_index = index.into();
            Some(current_index)
        }
        _ => Some(current_index),
    });
    indexes.collect()
}

/// Returns the references by which `findTransactions` finds the transaction.
pub(crate) fn list_indexed_references<'a>(view: &TransactionView<'a>, receipt: &Receipt) -> Vec<&'a [u8]> {
    let mut references = Vec::from_iter(view.list_parts().into_iter().map(|(_, reference)| reference));
    for event in receipt.iter_events() {
        if let Event::PaymentFailed { index, .. } = event
            && let Some(reference) = references.get_mut(usize::from(index))
        {
            *reference = &[];
        }
    }
    references.retain(|reference| !reference.is_empty());
    references
}
