//! Finds the payer's payments with the recipient and the amount of a payout's row, however they were made.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use mesa_api::encoding::Base64;
use mesa_api::methods::{FindHeight, GetBlock, GetTransactionByNonce};
use mesa_api::{ErrorCode, EventInfo, ReadOptions, TransactionRecord};
use mesa_client::Client;
use mesa_types::{AccountId, AssetId, Instruction, Leg, Slot, Transaction, TransactionId};

use super::sheet::Payment;
use crate::user::account_history::{AccountHistory, MAX_LAG_BLOCKS};
use crate::user::catalog::read_account_holds;
use crate::user::execution::{Sender, check_against_proof};
use crate::user::journal::{Contents, Cutoff, RowKey};
use crate::user::postings::Posting;

/// How long a list is recognized without its references: over a long weekend, but not until a weekly payout.
const COPY_PERIOD_MS: u64 = 5 * 24 * 3_600_000;
const CONCURRENT_PROOFS: usize = 16;

/// A row with its accounts.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub line: u64,
    pub row: &'a RowKey,
    pub leg: Leg,
}

/// A transfer, a leg of a settlement, a capture or a live hold.
pub struct EarlierPayment {
    pub payment: Payment,
    pub id: TransactionId,
    pub transaction: Base64,
    pub slot: Slot,
    pub timestamp_ms: u64,
    /// Whether it is in the last [`COPY_PERIOD_MS`].
    pub is_recent: bool,
    /// Whether the recipient has yet to capture it.
    pub is_live_hold: bool,
    height: u64,
    /// `None` if the payer is not the transaction's sender.
    nonce: Option<u64>,
}

impl EarlierPayment {
    pub fn is_before(&self, cutoff: Cutoff) -> bool {
        match cutoff {
            Cutoff::Height(height) => self.height < height,
            Cutoff::Nonce(end_nonce) => self.nonce.is_some_and(|nonce| nonce < end_nonce),
        }
    }
}

/// Returns the first height that can hold a payment which was made from `since_ms` on.
pub async fn find_first_height(
    sender: &Sender,
    since_ms: Option<u64>,
    options: ReadOptions,
) -> anyhow::Result<u64> {
    let height = match since_ms {
        Some(timestamp_ms) => (sender.get_client().read(&FindHeight { timestamp_ms }, options).await?.value)
            .context("--since is after the latest block, expected a time in the past")?,
        None => 1,
    };
    if let (1, Some(predecessor)) = (height, sender.state.predecessors.first()) {
        bail!(
            "this chain was restored from chain {}, whose payments are only on its archive; look the rows up there, \
             then set --since to a time after the restore",
            predecessor.chain_id
        );
    }
    // The first blocks after an outage are dated at its start.
    Ok(height.saturating_sub(MAX_LAG_BLOCKS).max(1))
}

/// Proves the records of `postings`, so that a validator can neither alter nor invent one.
async fn verify_postings(client: &Client, postings: &[Posting<'_>], asset: AssetId) -> anyhow::Result<()> {
    let mut records = Vec::new();
    for Posting { record, amount, .. } in postings {
        // A block receipt credits the treasury in every block with a fee, and pays nothing.
        let is_treasury_credit = record.wallet.is_none() && *amount > 0 && asset == AssetId::FEE;
        records.extend((!is_treasury_credit).then_some(*record));
    }
    records.dedup_by_key(|record| record.receipt.id);
    let verify_block = async |records: &[&TransactionRecord]| match records {
        // This avoids the download of the whole block.
        [record] => check_against_proof(client, record).await,
        records => Ok(client.verify_records(records).await?),
    };
    let blocks = futures_util::stream::iter(records.chunk_by(|first, second| first.slot == second.slot));
    blocks.map(verify_block).buffer_unordered(CONCURRENT_PROOFS).try_collect().await
}

/// A search of the sender's history.
pub struct Search<'a> {
    pub sender: &'a Sender,
    pub transfers: &'a [Transfer<'a>],
    /// The payments that this journal assigns to a row are omitted.
    pub contents: &'a Contents,
    pub first_height: u64,
    /// The oldest state at which the search may end.
    pub options: ReadOptions,
}

impl Search<'_> {
    /// Returns the record that placed hold `hold_id`, unless it precedes the search and is pruned.
    async fn read_hold_record(&self, hold_id: u64) -> anyhow::Result<Option<TransactionRecord>> {
        let (client, wallet) = (self.sender.get_client(), self.sender.wallet.get_id());
        let method = GetTransactionByNonce { wallet, nonce: hold_id };
        // Pruned history does not return, so a retry would only wait for its timeout.
        match client.read_once(&method, self.options).await {
            Ok(response) => Ok(response.value),
            Err(error)
                if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                    && (self.first_height > 1 || !self.sender.state.predecessors.is_empty()) =>
            {
                Ok(None)
            }
            Err(_) => Ok(client.read(&method, self.options).await?.value),
        }
    }

    /// Lists the payments, oldest first. Without `verifies_records`, they are one validator's word, which suffices
    /// to refuse a row, but not to send or skip one.
    pub async fn list_payments(&self, verifies_records: bool) -> anyhow::Result<Vec<EarlierPayment>> {
        let (client, payer) = (self.sender.get_client(), self.sender.wallet.get_id());
        let rows: HashMap<(AccountId, u64), &Payment> = self
            .transfers
            .iter()
            .map(|Transfer { leg, row, .. }| ((leg.to, leg.amount), &row.payment))
            .collect();
        // A settlement pays several rows with one id.
        let mut assigned_counts = HashMap::<_, usize>::new();
        for attempt in self.contents.attempts.iter().filter(|attempt| attempt.may_have_applied()) {
            let Some(RowKey { payment, .. }) = &attempt.row else { continue };
            let key = (attempt.transaction.id, payment.wallet, payment.asset, payment.amount);
            *assigned_counts.entry(key).or_default() += 1;
        }
        let build_payment = |record: &TransactionRecord, row: &Payment, is_live_hold| EarlierPayment {
            payment: Payment { reference: record.reference.clone(), ..*row },
            id: record.receipt.id,
            transaction: record.transaction.clone(),
            slot: record.slot,
            timestamp_ms: record.timestamp_ms,
            is_recent: false,
            is_live_hold,
            height: record.height,
            nonce: record.nonce.filter(|_| record.wallet == Some(payer)),
        };
        let mut payments = Vec::new();
        for account in BTreeSet::from_iter(self.transfers.iter().map(|transfer| transfer.leg.from)) {
            // Before the balance, so that a hold that is captured meanwhile is in the history.
            let (holds, slot) = read_account_holds(client, account, self.options).await?;
            for hold in holds.iter().filter(|hold| hold.from == account) {
                if let Some(row) = rows.get(&(hold.to, hold.amount))
                    && let Some(record) = self.read_hold_record(hold.hold_id).await?
                {
                    payments.push(build_payment(&record, row, true));
                }
            }
            let latest = client.get_verified_balance(account, self.options.with_min_slot(slot)).await?;
            let (asset, history) = (latest.value.asset, AccountHistory { client, latest });
            let opening_balance = match self.first_height {
                1 => history.read_opening_balance(1).await?,
                // What precedes the period may be pruned.
                height => history.read_closing_balance(height).await?,
            };
            let collect_payments = async |postings: Vec<Posting<'_>>| {
                if verifies_records {
                    verify_postings(client, &postings, asset).await?;
                }
                for Posting { record, kind, other_account, amount, .. } in postings {
                    let Ok(amount) = u64::try_from(-amount) else { continue };
                    // An unknown instruction counts as a payment if it credits a row's recipient with the debited amount.
                    let find_credited_row = |event: &EventInfo| match event {
                        EventInfo::Credit(credit) if kind == "unknown" && credit.amount == amount => {
                            rows.get(&(credit.account, amount))
                        }
                        _ => None,
                    };
                    let row = match other_account {
                        Some(recipient) => rows.get(&(recipient, amount)),
                        None => record.receipt.events.iter().find_map(find_credited_row),
                    };
                    let Some(row) = row else { continue };
                    let key = (record.receipt.id, row.wallet, row.asset, amount);
                    if let Some(count @ 1..) = assigned_counts.get_mut(&key) {
                        *count -= 1;
                        continue;
                    }
                    let mut payment = build_payment(record, row, false);
                    // This capture does not repeat the reference of its hold.
                    if let Ok(transaction) = Transaction::decode(&record.transaction.0)
                        && let Instruction::CaptureHold { hold_id, .. } = transaction.body.instruction
                        && let Some(hold_record) = self.read_hold_record(hold_id).await?
                    {
                        if verifies_records {
                            check_against_proof(client, &hold_record).await?;
                        }
                        payment.payment.reference = hold_record.reference;
                    }
                    payments.push(payment);
                }
                Ok(())
            };
            let heights = self.first_height..history.get_end_height();
            history.visit_postings(heights, opening_balance, collect_payments).await?;
        }
        let now_ms =
            client.read(&GetBlock { height: None }, ReadOptions::CONFIRMED).await?.value.timestamp_ms;
        for payment in &mut payments {
            payment.is_recent = now_ms.saturating_sub(payment.timestamp_ms) < COPY_PERIOD_MS;
        }
        payments.sort_by_key(|payment| payment.height);
        Ok(payments)
    }

    /// Fails unless the transaction before `nonce` precedes the end of the search. A validator could otherwise combine
    /// the current nonce with a proven but old balance.
    pub async fn verify_nonce(&self, nonce: u64) -> anyhow::Result<()> {
        let has_whole_history = self.first_height == 1 && self.sender.state.predecessors.is_empty();
        let Some(last_nonce) = nonce.checked_sub(1).filter(|_| has_whole_history) else { return Ok(()) };
        let (client, wallet) = (self.sender.get_client(), self.sender.wallet.get_id());
        let actual = client.get_verified_nonce_receipt(wallet, last_nonce, self.options).await?.context.slot;
        let expected = self.options.min_context_slot.unwrap_or_default();
        ensure!(
            actual <= expected,
            "nonce {last_nonce} was consumed in slot {actual}, expected at most {expected}"
        );
        Ok(())
    }
}
