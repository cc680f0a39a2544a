//! Turns an account's receipts into one row per change of its balance.

use mesa_api::{EventInfo, TransactionRecord, WalletAddress};
use mesa_client::Client;
use mesa_types::{AccountId, Instruction, Leg, PaymentId, Slot, Transaction, TransactionId, WalletId};

use super::catalog::read_accounts;
use super::format::{get_instruction_name, get_tag_name};

/// One change of an account's balance.
pub struct Posting<'a> {
    pub record: &'a TransactionRecord,
    /// `fee`, or the name of the instruction. A payment of a batch is a `transfer`.
    pub kind: &'static str,
    /// The reference of the instruction, or of the batch's payment.
    pub reference: String,
    /// The id that the sender gave the payment.
    pub payment_id: Option<PaymentId>,
    /// The other account of a payment.
    pub other_account: Option<AccountId>,
    /// The owner of `other_account`, or the sender of a sponsored fee, once [`resolve_counterparties`] has run.
    pub counterparty: Option<WalletId>,
    pub counterparty_address: Option<WalletAddress>,
    /// Negative for a debit.
    pub amount: i128,
    /// The balance afterwards.
    pub balance: u64,
}

/// A [`Posting`] as a row of CSV or JSON.
#[derive(Default, serde::Serialize)]
pub struct PostingRow {
    pub time: String,
    pub slot: Option<Slot>,
    #[serde(rename = "type")]
    pub kind: &'static str,
    pub counterparty: Option<WalletId>,
    /// Only in JSON, because the columns of a statement are fixed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty_address: Option<WalletAddress>,
    pub reference: String,
    pub amount: Option<String>,
    pub balance: String,
    pub transaction_id: Option<TransactionId>,
    /// Only in JSON too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<PaymentId>,
}

impl Posting<'_> {
    /// A fee has no id.
    fn with_payment_id(self, payment_id: Option<PaymentId>) -> Self {
        Self { payment_id: payment_id.filter(|_| self.kind != "fee"), ..self }
    }

    pub fn to_row(&self, decimals: u8) -> PostingRow {
        PostingRow {
            time: super::format::format_time(self.record.timestamp_ms),
            slot: Some(self.record.slot),
            kind: self.kind,
            counterparty: self.counterparty,
            counterparty_address: self.counterparty_address,
            reference: self.reference.clone(),
            amount: Some(super::amount::format_amount(self.amount, decimals)),
            balance: super::amount::format_amount(self.balance, decimals),
            transaction_id: Some(self.record.receipt.id),
            payment_id: self.payment_id,
        }
    }
}

/// Lists the changes that `record` made to `account`, in order.
pub fn list_postings(record: &TransactionRecord, account: AccountId) -> Vec<Posting<'_>> {
    let events =
        Vec::from_iter(record.receipt.events.iter().copied().filter(|event| *event != EventInfo::Unknown));
    if record.transaction.0.is_empty() && !record.credit_references.is_empty() {
        return list_hidden_batch_postings(record, account, &events);
    }
    let Ok(transaction) = Transaction::decode(&record.transaction.0) else {
        let name = get_instruction_name(record);
        return list_group_postings(record, account, name, record.reference.as_bytes(), &events);
    };
    let groups = transaction.body.instruction.split_events(&events);
    let payment_ids = Vec::from_iter(transaction.body.get_identity().iter_ids());
    Vec::from_iter(groups.enumerate().flat_map(|(group_index, group)| {
        let is_batched = matches!(group.instruction, Instruction::TransferBatch { .. });
        let name = if is_batched { "transfer" } else { get_tag_name(group.instruction) };
        // The first group is the fee.
        let payment_index = group_index.checked_sub(1).filter(|_| is_batched);
        let postings = list_group_postings(record, account, name, group.reference, group.events);
        let payment_id = payment_ids.get(payment_index.unwrap_or(0)).copied();
        postings.into_iter().map(move |posting| posting.with_payment_id(payment_id))
    }))
}

/// Lists the changes of `account` in a batch of which a private node shows only the payee's `events`.
fn list_hidden_batch_postings<'a>(
    record: &'a TransactionRecord,
    account: AccountId,
    events: &[EventInfo],
) -> Vec<Posting<'a>> {
    let (mut references, mut payment_ids) =
        (record.credit_references.iter(), record.credit_payment_ids.iter().copied());
    Vec::from_iter(events.split_inclusive(|event| matches!(event, EventInfo::Credit(_))).flat_map(|events| {
        let is_transfer = matches!(events, [.., EventInfo::Debit(_), EventInfo::Credit(_)]);
        let name = if is_transfer { "transfer" } else { get_instruction_name(record) };
        let (reference, payment_id) =
            (references.next().map_or(&[][..], String::as_bytes), payment_ids.next());
        list_group_postings(record, account, name, reference, events)
            .into_iter()
            .map(move |posting| posting.with_payment_id(payment_id))
    }))
}

/// Lists the changes of `account` among the `events` of one instruction, or of one payment of a batch.
fn list_group_postings<'a>(
    record: &'a TransactionRecord,
    account: AccountId,
    name: &'static str,
    reference: &[u8],
    events: &[EventInfo],
) -> Vec<Posting<'a>> {
    // A payment emits each debit directly before its credit.
    let get_other_account = |index: Option<usize>| match events.get(index?)? {
        EventInfo::Debit(other) | EventInfo::Credit(other)
            if matches!(name, "transfer" | "settle" | "capture_hold" | "accept_hold") =>
        {
            Some(other.account)
        }
        _ => None,
    };
    let postings = events.iter().enumerate().filter_map(|(index, event)| {
        let (kind, sign, change, other_index) = match event {
            EventInfo::Fee(change) => ("fee", -1, change, None),
            EventInfo::Debit(change) => (name, -1, change, Some(index + 1)),
            EventInfo::Credit(change) => (name, 1, change, index.checked_sub(1)),
            _ => return None,
        };
        let (amount, other_account) = (sign * i128::from(change.amount), get_other_account(other_index));
        (change.account == account).then(|| Posting {
            record,
            kind,
            reference: String::from_utf8_lossy(reference).into(),
            payment_id: None,
            other_account,
            counterparty: None,
            counterparty_address: None,
            amount,
            balance: change.balance,
        })
    });
    postings.collect()
}

/// Checks that the signed instruction of `postings`, which share a record, moves each amount from or to the other account.
/// A private node's record of a batch has no instruction.
fn check_other_accounts(postings: &[Posting<'_>]) -> anyhow::Result<()> {
    let is_checked =
        |posting: &&Posting<'_>| posting.other_account.is_some() && !posting.record.transaction.0.is_empty();
    let Some(first) = postings.iter().find(is_checked) else { return Ok(()) };
    let legs = match Transaction::decode(&first.record.transaction.0)?.body.instruction {
        // An acceptance signs no amount.
        Instruction::AcceptHold { from, to, .. } => {
            vec![Leg { from, to, amount: first.amount.unsigned_abs() as u64 }]
        }
        instruction => super::terms::list_legs(&instruction),
    };
    for posting in postings {
        let Some(other_account) = posting.other_account else { continue };
        let is_match = |leg: &Leg| {
            i128::from(leg.amount) == posting.amount.abs()
                && other_account == if posting.amount < 0 { leg.to } else { leg.from }
        };
        anyhow::ensure!(
            legs.iter().any(is_match),
            "transaction {} has no payment of {} minor units with account {other_account}",
            posting.record.receipt.id,
            posting.amount
        );
    }
    Ok(())
}

pub async fn resolve_counterparties(client: &Client, postings: &mut [Posting<'_>]) -> anyhow::Result<()> {
    let slot = postings.iter().map(|posting| posting.record.slot).max().unwrap_or_default();
    let accounts =
        read_accounts(client, postings.iter().filter_map(|posting| posting.other_account), slot).await?;
    postings
        .chunk_by(|first, second| std::ptr::eq(first.record, second.record))
        .try_for_each(check_other_accounts)?;
    for posting in postings {
        let customer =
            posting.record.wallet.filter(|_| posting.kind == "fee" && posting.record.sponsor.is_some());
        posting.counterparty = posting.other_account.map(|account| accounts[&account].wallet).or(customer);
        posting.counterparty_address = posting.counterparty.map(|wallet| client.get_wallet_address(wallet));
    }
    Ok(())
}
