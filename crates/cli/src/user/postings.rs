//! Turns an account's receipts into one row per change of its balance.

use mesa_api::{EventInfo, TransactionRecord, WalletAddress};
use mesa_client::Client;
use mesa_types::{AccountId, Leg, Slot, Transaction, TransactionId, WalletId};

use super::catalog::read_accounts;
use super::format::get_instruction_name;

/// One change of an account's balance.
pub struct Posting<'a> {
    pub record: &'a TransactionRecord,
    /// `fee`, or the name of the instruction.
    pub kind: &'static str,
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
}

impl Posting<'_> {
    pub fn to_row(&self, decimals: u8) -> PostingRow {
        PostingRow {
            time: super::format::format_time(self.record.timestamp_ms),
            slot: Some(self.record.slot),
            kind: self.kind,
            counterparty: self.counterparty,
            counterparty_address: self.counterparty_address,
            reference: self.record.reference.clone(),
            amount: Some(super::amount::format_amount(self.amount, decimals)),
            balance: super::amount::format_amount(self.balance, decimals),
            transaction_id: Some(self.record.receipt.id),
        }
    }
}

/// Lists the changes that `record` made to `account`, in order.
pub fn list_postings(record: &TransactionRecord, account: AccountId) -> Vec<Posting<'_>> {
    let events: Vec<_> = record.receipt.events.iter().filter(|event| **event != EventInfo::Unknown).collect();
    let name = get_instruction_name(record);
    // A payment emits each debit directly before its credit.
    let get_other_account = |index: Option<usize>| match events.get(index?)? {
        EventInfo::Debit(other) | EventInfo::Credit(other)
            if matches!(name, "transfer" | "settle" | "capture_hold") =>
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
        (change.account == account).then_some(Posting {
            record,
            kind,
            other_account,
            counterparty: None,
            counterparty_address: None,
            amount,
            balance: change.balance,
        })
    });
    postings.collect()
}

/// Checks that the signed instruction moves the posting's amount from or to `other_account`.
fn check_other_account(posting: &Posting<'_>, other_account: AccountId) -> anyhow::Result<()> {
    let legs = super::terms::list_legs(&Transaction::decode(&posting.record.transaction.0)?.body.instruction);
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
    Ok(())
}

pub async fn resolve_counterparties(client: &Client, postings: &mut [Posting<'_>]) -> anyhow::Result<()> {
    let slot = postings.iter().map(|posting| posting.record.slot).max().unwrap_or_default();
    let accounts =
        read_accounts(client, postings.iter().filter_map(|posting| posting.other_account), slot).await?;
    for posting in postings {
        if let Some(other_account) = posting.other_account {
            check_other_account(posting, other_account)?;
        }
        let customer =
            posting.record.wallet.filter(|_| posting.kind == "fee" && posting.record.sponsor.is_some());
        posting.counterparty = posting.other_account.map(|account| accounts[&account].wallet).or(customer);
        posting.counterparty_address = posting.counterparty.map(|wallet| client.get_wallet_address(wallet));
    }
    Ok(())
}
