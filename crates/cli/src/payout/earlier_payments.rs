//! Finds the payer's payments with the recipient and the amount of a payout's row, however they were made.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt};
use mesa_api::encoding::Base64;
use mesa_api::methods::{FindHeight, GetBlock, GetHold, GetTransactionByNonce, GetWallet};
use mesa_api::{ErrorCode, EventInfo, HoldInfo, ReadOptions, TransactionRecord};
use mesa_client::{Client, ClientError};
use mesa_storage::BlockTimeRule;
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{AccountId, AssetId, ChainId, Instruction, Leg, Slot, Transaction, TransactionId, WalletId};
use tokio::sync::OnceCell;

use super::node_searches::{NodeSearches, UnconfirmedSearch};
use super::own_transactions::{NonceBounds, OwnTransactions};
use super::payment_ids::split_payment_id;
use super::sheet::Payment;
use crate::wallet::account_history::{AccountHistory, MAX_LAG_BLOCKS};
use crate::wallet::catalog::read_account_holds;
use crate::wallet::execution_report::check_against_proof;
use crate::wallet::format::format_time;
use crate::wallet::journal::{Cutoff, JournalState, RowKey};
use crate::wallet::postings::Posting;
use crate::wallet::sender::Sender;

/// How long a list is recognized without its references: over a long weekend, but not until a weekly payout.
pub const COPY_PERIOD_MS: u64 = 5 * 24 * 3_600_000;
pub const CONCURRENT_PROOFS: usize = 16;
const CONCURRENT_HOLD_LOOKUPS: usize = 64;

/// A row with its accounts.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub line: u64,
    pub row: &'a RowKey,
    pub leg: Leg,
}

/// The transaction that made a payment.
#[derive(Clone)]
pub struct PaymentRecord {
    pub id: TransactionId,
    pub transaction: Base64,
    /// The payment's index in a `transfer_batch`.
    pub payment_index: Option<u8>,
    pub slot: Slot,
    pub timestamp_ms: u64,
    /// Its chain, if a recovery has ended that.
    pub earlier_chain_id: Option<ChainId>,
}

/// A transfer, a leg of a settlement, a capture or a live hold.
#[derive(Clone)]
pub struct EarlierPayment {
    /// With the reference that the payer gave it.
    pub payment: Payment,
    /// The payment with another reference, which the recipient gave to its capture.
    pub capture: Option<Payment>,
    /// `None` for a live hold whose record is pruned, precedes a restore or has no proof.
    pub record: Option<PaymentRecord>,
    /// Whether it is such a hold, or the capture of one.
    pub has_unknown_reference: bool,
    /// Whether it is in the last [`COPY_PERIOD_MS`].
    pub is_recent: bool,
    /// Whether the recipient has yet to capture it.
    pub is_live_hold: bool,
    /// Whether it is the sum of several captures of one hold, each of which may also match a row.
    pub is_capture_total: bool,
    /// Whether it has only a row's `payment_id`. `payment` then has that row's recipient, asset and amount.
    pub has_other_terms: bool,
    /// 0 on an earlier chain.
    pub height: u64,
    /// On an earlier chain, the generation of that chain and the height there.
    pub earlier_position: Option<(usize, u64)>,
    /// `None` if the payer is not the transaction's sender.
    pub nonce: Option<u64>,
}

impl EarlierPayment {
    fn new(record: &TransactionRecord, row: &Payment, payer: WalletId, is_live_hold: bool) -> Self {
        Self {
            payment: Payment { reference: record.reference.clone(), ..*row },
            capture: None,
            record: Some(PaymentRecord {
                id: record.receipt.id,
                transaction: record.transaction.clone(),
                payment_index: None,
                slot: record.slot,
                timestamp_ms: record.timestamp_ms,
                earlier_chain_id: None,
            }),
            has_unknown_reference: false,
            is_recent: false,
            is_live_hold,
            is_capture_total: false,
            has_other_terms: false,
            height: record.height,
            earlier_position: None,
            nonce: record.nonce.filter(|_| record.wallet == Some(payer)),
        }
    }

    /// The hold precedes the searched history, which is not pruned, so its height is 0.
    fn from_pruned_hold(hold: &HoldInfo, row: &Payment) -> Self {
        Self {
            payment: Payment { reference: String::new(), ..*row },
            capture: None,
            record: None,
            has_unknown_reference: true,
            is_recent: false,
            is_live_hold: true,
            is_capture_total: false,
            has_other_terms: false,
            height: 0,
            earlier_position: None,
            nonce: Some(hold.hold_id),
        }
    }

    /// Returns the row that `--skip-paid` counts as paid by it. The recipient's reference never selects that row,
    /// because one capture would then pay a row of each of two files.
    pub fn get_paid_row(&self) -> Option<&Payment> {
        (!self.has_unknown_reference && !self.is_capture_total && !self.has_other_terms)
            .then_some(&self.payment)
    }

    pub fn is_before(&self, cutoff: Cutoff) -> bool {
        match cutoff {
            Cutoff::Height(height) => self.height < height,
            Cutoff::EarlierChain { generation, height } => {
                self.earlier_position.is_some_and(|position| position < (generation, height))
            }
            Cutoff::Nonce(end_nonce) => self.nonce.is_some_and(|nonce| nonce < end_nonce),
        }
    }
}

/// What a search knows of the payer's holds, by their ids. A hold outlives a recovery, but its records do not.
#[derive(Clone, Default)]
pub struct HoldHistory {
    /// The sum of each one's captures.
    pub captured_amounts: HashMap<u64, u64>,
    /// The live holds of earlier chains that have, or may have, a row's `payment_id`.
    pub id_holds: HashMap<u64, EarlierPayment>,
    /// The payer's lower nonces, which are also its hold ids, were consumed on the searched earlier chains.
    pub next_nonce: u64,
}

/// The rows that have a `payment_id`.
#[derive(Default)]
struct IdRows<'a> {
    by_id: HashMap<&'a str, &'a Payment>,
    /// One row for each recipient's account.
    by_recipient: HashMap<AccountId, &'a Payment>,
}

fn get_captured_hold_id(posting: &Posting<'_>) -> Option<u64> {
    if posting.kind != "capture_hold" || posting.amount > 0 {
        return None;
    }
    decode_captured_hold_id(&posting.record.transaction)
}

/// Returns the id of the hold that `transaction` captures.
pub fn decode_captured_hold_id(transaction: &Base64) -> Option<u64> {
    match Transaction::decode(&transaction.0).ok()?.body.instruction {
        Instruction::CaptureHold { hold_id, .. }
        | Instruction::CaptureHoldPart { hold_id, .. }
        | Instruction::CaptureHoldWithReference { hold_id, .. } => Some(hold_id),
        _ => None,
    }
}

/// Computes the time of the block at `height` from proven headers.
async fn prove_block_time(client: &Client, height: u64) -> anyhow::Result<u64> {
    let prove_headers = async |heights| {
        let headers = client.get_verified_headers(heights).await;
        headers.with_context(|| format!("no validator proves the time of height {height}"))
    };
    if let Some(time_ms) =
        prove_headers(height..height + 1).await?.first().and_then(|header| header.get_time_ms())
    {
        return Ok(time_ms);
    }
    let rule = BlockTimeRule::new(&client.get_genesis().genesis);
    let headers = prove_headers(rule.list_input_heights(height)).await?;
    Ok(rule.compute_time(&Vec::from_iter(headers.iter().map(|header| header.timestamp_ms))))
}

/// Proves that the blocks below `height`, which exceeds 1, precede `since_ms`.
pub async fn verify_since_height(client: &Client, since_ms: u64, height: u64) -> anyhow::Result<()> {
    let time_ms = prove_block_time(client, height - 1).await?;
    ensure!(
        time_ms < since_ms,
        ClientError::InvalidResponse(format!(
            "the validator reports that --since begins at height {height}, but the preceding block is dated {}",
            format_time(time_ms)
        ))
    );
    Ok(())
}

/// Returns the first height that can hold a payment which was made from `since_ms` on.
pub async fn find_first_height(
    client: &Client,
    since_ms: Option<u64>,
    options: ReadOptions,
) -> anyhow::Result<u64> {
    let height = match since_ms {
        Some(timestamp_ms) => {
            let find_height = async |client: &Client| {
                let height = client.read(&FindHeight { timestamp_ms }, options).await?.value;
                height.context("--since is after the latest block, expected a time in the past")
            };
            client.retry_on_each_node(find_height).await?
        }
        None => 1,
    };
    if let Some(since_ms) = since_ms.filter(|_| height > MAX_LAG_BLOCKS + 1) {
        verify_since_height(client, since_ms, height).await?;
    }
    // The first blocks after an outage are dated at its start.
    Ok(height.saturating_sub(MAX_LAG_BLOCKS).max(1))
}

/// Whether the nodes of `client` have pruned `height`. A search would report that only after its retry timeout.
pub async fn is_pruned(client: &Client, height: u64, options: ReadOptions) -> bool {
    let header = client.read_header(height, options).await;
    header.is_err_and(|error| error.get_code() == Some(ErrorCode::HistoryUnavailable))
}

/// Lists the records of `postings` that have a proof.
fn list_provable_records<'a>(postings: &[Posting<'a>], asset: AssetId) -> Vec<&'a TransactionRecord> {
    let mut records = Vec::new();
    for Posting { record, amount, .. } in postings {
        // A block receipt credits the treasury in every block with a fee, and pays nothing.
        let is_treasury_credit = record.wallet.is_none() && *amount > 0 && asset == AssetId::FEE;
        records.extend((!is_treasury_credit).then_some(*record));
    }
    records.dedup_by_key(|record| record.receipt.id);
    records
}

/// Proves `records`, so that a validator can neither alter nor invent one.
pub async fn verify_records(client: &Client, records: &[&TransactionRecord]) -> anyhow::Result<()> {
    let verify_block = async |records: &[&TransactionRecord]| match records {
        // This avoids the download of the whole block.
        [record] => check_against_proof(client, record).await,
        records => Ok(client.verify_records(records).await?),
    };
    let blocks = futures_util::stream::iter(records.chunk_by(|first, second| first.slot == second.slot));
    blocks.map(verify_block).buffer_unordered(CONCURRENT_PROOFS).try_collect().await
}

/// What the searches of one run remember of the listed nodes, so that a faulty node delays only the first search.
#[derive(Default)]
pub struct NodeCache {
    /// The nodes that failed to connect or to report a finalized slot.
    pub unavailable_addresses: RefCell<HashSet<String>>,
    responsive_client: OnceCell<Client>,
    /// Whether the nodes outside `responsive_client` have failed to supply the record of a hold.
    have_slow_nodes_failed: Cell<bool>,
}

/// A search of the sender's history.
pub struct Search<'a> {
    pub sender: &'a Sender,
    /// The sender's client, or that of one listed node.
    pub client: &'a Client,
    pub node_cache: &'a NodeCache,
    pub transfers: &'a [Transfer<'a>],
    /// The payments that this journal assigns to a row are omitted.
    pub journal_state: &'a JournalState,
    pub first_height: u64,
    /// The time of `--since`.
    pub since_ms: Option<u64>,
    /// What the earlier chains show of the holds that this one has inherited.
    pub earlier_holds: Option<&'a HoldHistory>,
    /// The oldest state at which the search may end.
    pub options: ReadOptions,
}

impl<'a> Search<'a> {
    /// Builds a search of the current chain, from `first_height` to at least `end_slot`.
    pub fn new(
        sender: &'a Sender,
        node_cache: &'a NodeCache,
        transfers: &'a [Transfer<'a>],
        journal_state: &'a JournalState,
        first_height: u64,
        end_slot: Slot,
    ) -> Self {
        Self {
            sender,
            client: sender.get_client(),
            node_cache,
            transfers,
            journal_state,
            first_height,
            since_ms: None,
            earlier_holds: None,
            options: ReadOptions::CONFIRMED.with_min_slot(end_slot),
        }
    }

    /// Returns the record that consumed `nonce` of the payer, unless it may precede the search and is pruned.
    pub async fn read_nonce_record(&self, nonce: u64) -> anyhow::Result<Option<TransactionRecord>> {
        let (client, wallet) = (self.client, self.sender.wallet.get_id());
        let method = GetTransactionByNonce { wallet, nonce };
        let record = match client.read_stored(&method, self.options).await {
            Ok(response) => response.value,
            Err(error) if error.get_code() != Some(ErrorCode::HistoryUnavailable) => return Err(error.into()),
            Err(error) if self.first_height > 1 || client.is_before_genesis(&error) => {
                return Ok(None);
            }
            Err(_) => client.read(&method, self.options).await?.value,
        };
        let message = || format!("the validator shows no transaction with nonce {nonce}");
        Ok(Some(record.ok_or_else(|| ClientError::InvalidResponse(message()))?))
    }

    /// Returns the record that placed a hold, unless it is pruned, or `needs_proof` and has none.
    async fn read_hold_record(
        &self,
        hold_id: u64,
        needs_proof: bool,
    ) -> anyhow::Result<Option<TransactionRecord>> {
        // A lookup that finds no record or no proof waits for every node of its client.
        let connect_client = || self.client.connect_responsive_nodes();
        let client = match self.client.list_addresses().len() {
            1 => self.client,
            _ => self.node_cache.responsive_client.get_or_try_init(connect_client).await?,
        };
        let read_record = async |client| {
            // The outer error is that of the proof, and the inner one that of the lookup.
            let prove_record = async || match (Search { client, ..*self }).read_nonce_record(hold_id).await {
                Ok(Some(record)) if needs_proof => {
                    check_against_proof(client, &record).await.map(|()| Ok(Some(record)))
                }
                result => Ok(result),
            };
            let is_false_record =
                |error: &anyhow::Error| error.downcast_ref().is_some_and(ClientError::is_contradiction);
            Client::retry_from_next_node(client, prove_record, is_false_record).await.unwrap_or(Ok(None))
        };
        let record = read_record(client).await?;
        let has_slow_node = client.list_addresses().len() < self.client.list_addresses().len();
        if record.is_some() || !has_slow_node || self.node_cache.have_slow_nodes_failed.get() {
            return Ok(record);
        }
        // The only archive may be one of them.
        let record = read_record(self.client).await.unwrap_or_default();
        self.node_cache.have_slow_nodes_failed.set(record.is_none());
        Ok(record)
    }

    /// Returns the ids of those `holds`, each with its recipient, whose reference has the id of one of `id_rows`, each
    /// with that row. A hold without a record may have the id of any row of its recipient.
    async fn find_id_holds<'r>(
        &self,
        holds: impl Iterator<Item = (u64, Option<AccountId>)>,
        id_rows: &IdRows<'r>,
    ) -> anyhow::Result<HashMap<u64, &'r Payment>> {
        if id_rows.by_id.is_empty() {
            return Ok(HashMap::new());
        }
        let first_hold_id = self.earlier_holds.map_or(0, |holds| holds.next_nonce);
        let find_row = async |(hold_id, recipient): (u64, Option<AccountId>)| {
            let row = match self.read_hold_record(hold_id, false).await? {
                Some(record) => split_payment_id(&record.reference).and_then(|(_, id)| id_rows.by_id.get(id)),
                None => recipient
                    .filter(|_| hold_id >= first_hold_id)
                    .and_then(|to| id_rows.by_recipient.get(&to)),
            };
            anyhow::Ok(row.map(|row| (hold_id, *row)))
        };
        let lookups = futures_util::stream::iter(BTreeSet::from_iter(holds)).map(find_row);
        let rows: Vec<_> = lookups.buffer_unordered(CONCURRENT_HOLD_LOOKUPS).try_collect().await?;
        Ok(rows.into_iter().flatten().collect())
    }

    /// Builds a payment for each amount with which one of the live `holds` matches one of `rows`: its funds, or those
    /// plus its `captured_amounts`. With the id of one of `id_rows`, it matches with any amount.
    async fn build_live_holds(
        &self,
        holds: &[HoldInfo],
        captured_amounts: &HashMap<u64, u64>,
        rows: &HashMap<(AccountId, u64), &Payment>,
        id_rows: &IdRows<'_>,
        needs_proof: bool,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        let id_holds =
            self.find_id_holds(holds.iter().map(|hold| (hold.hold_id, Some(hold.to))), id_rows).await?;
        let mut payments = Vec::new();
        for hold in holds {
            let total = captured_amounts.get(&hold.hold_id).map(|amount| amount.saturating_add(hold.amount));
            let amounts = total.into_iter().chain([hold.amount]);
            let equal_rows = Vec::from_iter(amounts.filter_map(|amount| rows.get(&(hold.to, amount))));
            let id_row = id_holds.get(&hold.hold_id).filter(|_| equal_rows.is_empty());
            for row in equal_rows.into_iter().chain(id_row) {
                let payment = match self.read_hold_record(hold.hold_id, needs_proof).await? {
                    Some(record) => EarlierPayment::new(&record, row, self.sender.wallet.get_id(), true),
                    None => EarlierPayment::from_pruned_hold(hold, row),
                };
                payments.push(EarlierPayment { has_other_terms: id_row.is_some(), ..payment });
            }
            payments.extend(self.find_inherited_id_hold(hold.hold_id));
        }
        Ok(payments)
    }

    fn find_inherited_id_hold(&self, hold_id: u64) -> Option<EarlierPayment> {
        self.earlier_holds?.id_holds.get(&hold_id).cloned()
    }

    /// Builds the payment of a capture with its hold's reference, because the recipient chooses that of `record`.
    async fn build_capture(
        &self,
        record: &TransactionRecord,
        row: &Payment,
        hold_id: u64,
        needs_proof: bool,
    ) -> anyhow::Result<EarlierPayment> {
        let mut payment = EarlierPayment::new(record, row, self.sender.wallet.get_id(), false);
        let hold_record = self.read_hold_record(hold_id, needs_proof).await?;
        payment.has_unknown_reference = hold_record.is_none();
        let reference = hold_record.map(|record| record.reference).unwrap_or_default();
        let is_distinct = !record.reference.is_empty() && record.reference != reference;
        payment.capture = is_distinct.then(|| payment.payment.clone());
        payment.payment.reference = reference;
        Ok(payment)
    }

    /// Lists the payments, oldest first, from one unverified response. That suffices to refuse a row, but not to send or
    /// skip one.
    pub async fn list_unproven_payments(&self) -> anyhow::Result<Vec<EarlierPayment>> {
        let payments = self.search_history(false, |_| Ok(())).await?;
        self.date_payments(payments, false).await
    }

    /// Lists the live holds, and the proven payments from the first height on, that any of the asked nodes shows, oldest
    /// first. It needs no stake, because a run whose rows are all confirmed may list less.
    pub async fn list_new_payments(&self) -> anyhow::Result<Vec<EarlierPayment>> {
        // Most of these histories have only the payout's own transactions, which are proven already.
        let mut payments = self.search_history(false, |_| Ok(())).await?;
        if !payments.is_empty() {
            payments = self.search_history(true, |_| Ok(())).await?;
        }
        if self.client.list_addresses().len() > 1 {
            match NodeSearches::run_searches(self, &payments).await {
                Err(error) if error.is::<UnconfirmedSearch>() => {}
                searches => searches?.extend_payments(&mut payments),
            }
        }
        self.date_payments(payments, true).await
    }

    /// Lists the proven payments that any of several nodes shows, oldest first.
    pub async fn list_proven_payments(&self) -> anyhow::Result<Vec<EarlierPayment>> {
        let mut payments = self.search_history(true, |_| Ok(())).await?;
        NodeSearches::run_searches(self, &payments).await?.extend_payments(&mut payments);
        self.date_payments(payments, true).await
    }

    /// Like [`Self::list_proven_payments`], and also proves that no transaction within `bounds` is omitted.
    pub async fn list_all_payments(&self, bounds: NonceBounds) -> anyhow::Result<Vec<EarlierPayment>> {
        let (mut own_transactions, rows) = (OwnTransactions::new(self, bounds), self.index_rows());
        let mut payments = self.search_history(true, |record| own_transactions.insert_record(record)).await?;
        own_transactions.verify_nonces().await?;
        let node_searches = NodeSearches::run_searches(self, &payments).await?;
        // Another sender may have extended a hold, so one that seems to have expired remains if a node lists it.
        let holds = own_transactions.into_holds().into_iter();
        for (hold, record) in holds.filter(|(hold, _)| hold.expiry_slot > bounds.slot) {
            let (row, is_released) = (rows[&(hold.to, hold.amount)], self.is_voided(&hold).await);
            // The list of holds has no proof. A changed hold also matches with its later amounts.
            payments.retain(|earlier| {
                let is_replaced = is_released || earlier.payment.amount == row.amount;
                !(earlier.is_live_hold && earlier.nonce == record.nonce && is_replaced)
            });
            if !is_released {
                payments.push(EarlierPayment::new(&record, row, self.sender.wallet.get_id(), true));
            }
        }
        node_searches.extend_payments(&mut payments);
        self.date_payments(payments, true).await
    }

    /// Whether a proof shows that `hold` was voided.
    async fn is_voided(&self, hold: &HoldInfo) -> bool {
        let (client, HoldInfo { from, to, hold_id, .. }) = (self.client, *hold);
        let state = client.read_once(&GetHold { from, hold_id }, self.options).await;
        let Some(ending) = state.ok().and_then(|state| state.value.ending) else { return false };
        let is_void = |event: &EventInfo| {
            matches!(*event, EventInfo::HoldClosed { amount, reason: reason @ HoldCloseReason::Voided, .. }
                if *event == EventInfo::HoldClosed { from, to, hold_id, amount, reason })
        };
        ending.receipt.events.iter().any(is_void) && check_against_proof(client, &ending).await.is_ok()
    }

    /// Sorts `payments`, and marks the recent ones.
    async fn date_payments(
        &self,
        mut payments: Vec<EarlierPayment>,
        verifies_times: bool,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        let client = self.client;
        let latest = client.read(&GetBlock { height: None }, ReadOptions::CONFIRMED).await?.value;
        payments.sort_by_key(|payment| payment.height);
        for payment in &mut payments {
            let Some(record) = &payment.record else { continue };
            payment.is_recent = latest.timestamp_ms.saturating_sub(record.timestamp_ms) < COPY_PERIOD_MS;
        }
        // The earlier ones are older still.
        let is_old = |payment: &&EarlierPayment| !payment.is_recent && payment.height >= self.first_height;
        if let Some(payment) = payments.iter().rfind(is_old).filter(|_| verifies_times)
            && let Some(record) = &payment.record
        {
            let latest_ms = prove_block_time(client, latest.height).await?;
            let time_ms = prove_block_time(client, payment.height).await?;
            ensure!(
                latest_ms.saturating_sub(time_ms) >= COPY_PERIOD_MS,
                ClientError::InvalidResponse(format!(
                    "the validator dates transaction {} five days before its latest block, but the proven times are {} and {}",
                    record.id,
                    format_time(time_ms),
                    format_time(latest_ms)
                ))
            );
        }
        Ok(payments)
    }

    /// Returns a row's payment by its recipient's account and its amount.
    fn index_rows(&self) -> HashMap<(AccountId, u64), &Payment> {
        self.transfers.iter().map(|Transfer { leg, row, .. }| ((leg.to, leg.amount), &row.payment)).collect()
    }

    /// Lists the payments in the accounts' histories and live holds. Passes each proven record to `visit_record`.
    pub async fn search_history(
        &self,
        verifies_records: bool,
        visit_record: impl FnMut(&TransactionRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        Ok(self.search_accounts(AccountId(u32::MAX), verifies_records, visit_record).await?.0)
    }

    /// Like [`Self::search_history`], on a chain on which the payer has no account above `last_account`. Also returns the
    /// sum of each hold's captures.
    pub async fn search_accounts(
        &self,
        last_account: AccountId,
        verifies_records: bool,
        mut visit_record: impl FnMut(&TransactionRecord) -> anyhow::Result<()>,
    ) -> anyhow::Result<(Vec<EarlierPayment>, HashMap<u64, u64>)> {
        let (client, payer) = (self.client, self.sender.wallet.get_id());
        let rows = self.index_rows();
        // A settlement or a batch pays several rows with one id.
        let mut assigned_rows = HashMap::<_, VecDeque<_>>::new();
        for attempt in self.journal_state.attempts.iter().filter(|attempt| attempt.may_have_applied()) {
            assigned_rows
                .entry(attempt.transaction.id)
                .or_default()
                .extend(attempt.row.iter().map(|row| &row.payment));
        }
        let mut payments = Vec::new();
        let mut id_rows = IdRows::default();
        for Transfer { row, leg, .. } in self.transfers {
            if let Some(id) = &row.payment_id {
                id_rows.by_id.insert(id, &row.payment);
                id_rows.by_recipient.insert(leg.to, &row.payment);
            }
        }
        let mut accounts = BTreeSet::from_iter(self.transfers.iter().map(|transfer| transfer.leg.from));
        if !id_rows.by_id.is_empty() {
            // An id may have been paid in another asset.
            let wallet = client.read(&GetWallet { wallet: payer }, self.options).await?.value;
            accounts.extend(wallet.accounts.iter().map(|account| account.id));
        }
        accounts.retain(|account| *account <= last_account);
        let mut captured_amounts =
            self.earlier_holds.map(|holds| holds.captured_amounts.clone()).unwrap_or_default();
        // Those that the lists of live holds already reflect.
        let mut listed_captures = captured_amounts.clone();
        for account in accounts {
            // Before the balance, so that a hold that is captured meanwhile is in the history.
            let (mut holds, page_slots, slot) = read_account_holds(client, account, self.options).await?;
            let latest = client.get_verified_balance(account, self.options.with_min_slot(slot)).await?;
            let held_amount = latest.value.held;
            holds.retain(|hold| hold.from == account && held_amount > 0);
            let (asset, history) = (latest.value.asset, AccountHistory { client, latest });
            let opening_balance = match self.first_height {
                1 => history.read_opening_balance(1).await?,
                // What precedes the period may be pruned.
                height => history.read_closing_balance(height).await?,
            };
            let collect_payments = async |postings: Vec<Posting<'_>>| {
                if verifies_records {
                    let records = list_provable_records(&postings, asset);
                    verify_records(client, &records).await?;
                    records.into_iter().try_for_each(&mut visit_record)?;
                }
                let captured_holds = postings
                    .iter()
                    .filter_map(|posting| Some((get_captured_hold_id(posting)?, posting.other_account)));
                let id_holds = self.find_id_holds(captured_holds, &id_rows).await?;
                for posting in postings {
                    let hold_id = get_captured_hold_id(&posting);
                    let Posting { record, kind, reference, payment_index, other_account, amount, .. } =
                        posting;
                    let Ok(amount) = u64::try_from(-amount) else { continue };
                    if let Some((hold_id, recipient)) = hold_id.zip(other_account) {
                        let total = captured_amounts.entry(hold_id).or_default();
                        *total = total.saturating_add(amount);
                        let is_listed = record.slot <= *page_slots.get(&hold_id).unwrap_or(&slot);
                        listed_captures.extend(is_listed.then_some((hold_id, *total)));
                        payments.extend(self.find_inherited_id_hold(hold_id));
                        if let Some(row) = rows.get(&(recipient, *total)).filter(|_| *total > amount) {
                            let payment = self.build_capture(record, row, hold_id, verifies_records).await?;
                            payments.push(EarlierPayment { is_capture_total: true, ..payment });
                        }
                    }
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
                    let find_id_row = || match hold_id {
                        Some(hold_id) => id_holds.get(&hold_id),
                        None => id_rows
                            .by_id
                            .get(split_payment_id(&reference)?.1)
                            .filter(|_| matches!(kind, "transfer" | "settle")),
                    };
                    let has_other_terms = row.is_none();
                    let Some(row) = row.or_else(find_id_row) else { continue };
                    // The recipient chooses the reference of a capture.
                    let is_assigned = |paid: &&Payment| {
                        (paid.wallet, paid.asset, paid.amount) == (row.wallet, row.asset, amount)
                            && (hold_id.is_some() || paid.reference == reference)
                    };
                    if let Some(paid_rows) = assigned_rows.get_mut(&record.receipt.id)
                        && let Some(index) = paid_rows.iter().position(is_assigned)
                    {
                        paid_rows.remove(index);
                        continue;
                    }
                    let mut payment = match hold_id {
                        Some(hold_id) => self.build_capture(record, row, hold_id, verifies_records).await?,
                        None => EarlierPayment {
                            payment: Payment { reference, ..**row },
                            ..EarlierPayment::new(record, row, payer, false)
                        },
                    };
                    payment.has_other_terms = has_other_terms;
                    payment.record.iter_mut().for_each(|record| record.payment_index = payment_index);
                    payments.push(payment);
                }
                Ok(())
            };
            let heights = self.first_height..history.get_end_height();
            history.visit_postings(heights, opening_balance, collect_payments).await?;
            // A partial capture between the list and the balance has lowered only `held_amount`.
            holds.retain(|hold| {
                let captured_amount = captured_amounts.get(&hold.hold_id).copied().unwrap_or(0);
                hold.amount <= held_amount.saturating_add(captured_amount)
            });
            payments.extend(
                self.build_live_holds(&holds, &listed_captures, &rows, &id_rows, verifies_records).await?,
            );
        }
        Ok((payments, captured_amounts))
    }
}
