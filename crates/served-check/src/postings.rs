//! Checks the rows of the postings feed against the auditor's receipts.

use mesa_api::RpcError;
use mesa_auditor::transaction::{Instruction, TransactionView};
use mesa_auditor::{Event, Receipt};
use serde::Serialize;

use crate::endings::{Execution, VerifiedReceipts};
use crate::parts::{TRANSFER_BATCH_TAG, list_part_indexes};
use crate::records::{Text, compare_serialized, get_posting};
use crate::reference::Reference;
use crate::verdict::{ensure_correct, require_known};

/// The fields of an account that never change. Only [`Reference::audit_owner`] builds it.
#[derive(Clone, Copy)]
pub struct AuditedOwner {
    pub(crate) account: u32,
    pub(crate) wallet: u32,
    pub(crate) asset: u32,
}

/// Its fields are in the server's order.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ExpectedPosting {
    height: u64,
    entry_index: u32,
    event_index: usize,
    timestamp_ms: u64,
    transaction_id: Text<blake3::Hash>,
    r#type: &'static str,
    wallet: u32,
    account: u32,
    asset: u32,
    amount: Text<u64>,
    balance: Text<u64>,
    counterparty: Option<u32>,
    reference: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    payment_id: Option<String>,
}

/// Returns the rows of `execution` for the selected accounts, or `None` if `find_owner` lacks one that they name.
pub(crate) fn list_postings(
    Execution { height, entry_index, entry, receipt, .. }: Execution<'_>,
    timestamp_ms: u64,
    is_selected: impl Fn(u32) -> bool,
    find_owner: impl Fn(u32) -> Option<AuditedOwner>,
) -> Option<Vec<ExpectedPosting>> {
    let (receipt, view) =
        (Receipt::decode(receipt)?, std::cell::LazyCell::new(|| TransactionView::decode(entry)));
    let parts = std::cell::LazyCell::new(|| {
        view.as_ref().map(|view| (view.list_parts(), list_part_indexes(view, &receipt)))
    });
    let find_owner = |account| find_owner(account).filter(|owner| owner.account == account);
    let (mut rows, mut previous, mut events) =
        (Vec::new(), None, receipt.iter_events().enumerate().peekable());
    while let Some((event_index, event)) = events.next() {
        let neighbors = (previous.replace(event), event, events.peek().map(|next| next.1));
        let Some((name, posting)) = get_posting(event).filter(|pair| is_selected(pair.1.account)) else {
            continue;
        };
        let transaction = view.as_ref().map(|view| &view.transaction);
        let part = parts.as_ref().and_then(|(parts, indexes)| parts.get(indexes[event_index]?));
        let is_payment = part.is_some_and(|(instruction, _)| {
            matches!(
                instruction,
                Instruction::Transfer { .. }
                    | Instruction::Settle { .. }
                    | Instruction::CaptureHold { .. }
                    | Instruction::AcceptHold { .. }
            )
        });
        let counterparty = match neighbors {
            (_, Event::Debit(_), Some(Event::Credit(other)))
            | (Some(Event::Debit(other)), Event::Credit(_), _)
                if is_payment =>
            {
                Some(find_owner(other.account)?.wallet)
            }
            (_, Event::Fee(_), _) => transaction
                .filter(|transaction| transaction.is_sponsored)
                .map(|transaction| transaction.sender.wallet),
            _ => None,
        };
        let payment = view.as_ref().zip(parts.as_ref()).filter(|_| !matches!(event, Event::Fee(_))).and_then(
            |(view, (_, indexes))| {
                let position =
                    if view.instruction_tag == TRANSFER_BATCH_TAG { indexes[event_index]? } else { 0 };
                view.transaction.get_payments().get(position)
            },
        );
        let AuditedOwner { account, wallet, asset } = find_owner(posting.account)?;
        rows.push(ExpectedPosting {
            height,
            entry_index,
            event_index,
            timestamp_ms,
            transaction_id: Text((*receipt.id).into()),
            r#type: name,
            wallet,
            account,
            asset,
            amount: Text(posting.amount),
            balance: Text(posting.balance),
            counterparty,
            reference: String::from_utf8_lossy(part.map_or(&[], |(_, reference)| reference)).into(),
            payment_id: payment.map(|payment| hex::encode(payment.id)),
        });
    }
    Some(rows)
}

impl Reference {
    /// Checks that `actual` are exactly the postings of `execution` for the accounts that `is_selected` accepts.
    pub fn check_postings(
        &self,
        actual: &[mesa_api::Posting],
        execution: Execution<'_>,
        verified: Option<&VerifiedReceipts>,
        is_selected: impl Fn(u32) -> bool,
        find_owner: impl Fn(u32) -> Option<AuditedOwner>,
    ) -> Result<(), RpcError> {
        self.run_check("a posting", || {
            let block_id = self.compare_receipt(execution, verified)?.block_id;
            let timestamp_ms = actual.first().map_or(0, |posting| posting.timestamp_ms);
            let expected = list_postings(execution, timestamp_ms, is_selected, find_owner);
            if actual.is_empty() && expected.as_ref().is_some_and(Vec::is_empty) {
                return Ok(());
            }
            let receipt_id = *require_known(Receipt::decode(execution.receipt))?.id;
            let entry_id = self.decode_submission(0, execution.entry).map(|entry| entry.get_key().id.0);
            ensure_correct!(
                entry_id.unwrap_or(block_id) == receipt_id,
                "the postings {actual:?} are of another entry than their receipt"
            );
            compare_serialized("postings", &actual, &expected)
        })
    }
}
