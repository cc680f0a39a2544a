//! Proves that a search has seen every transaction that the payer sent: each consumed one nonce, and they are consecutive.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::pin::pin;

use anyhow::{Context, bail, ensure};
use futures_util::{Stream, StreamExt};
use mesa_api::methods::GetTransactionByNonce;
use mesa_api::{ErrorCode, EventInfo, HoldInfo, ReadOptions, TransactionRecord};
use mesa_client::{ClientError, Connection, SignedTransaction};
use mesa_types::{AccountId, Code, Slot, TransactionId};

use super::earlier_payments::{Search, verify_records};
use crate::wallet::execution_report::check_against_proof;
use crate::wallet::postings::list_postings;

const CONCURRENT_LOOKUPS: usize = 64;
/// The most records that await their proofs.
const PROOF_BATCH_RECORDS: usize = 4096;

/// The payer's nonces that a search must cover.
#[derive(Clone, Copy)]
pub struct NonceBounds {
    /// The user, or an earlier proof, shows that lower nonces need no search.
    pub first_nonce: u64,
    /// The nonce of the payout's reservation. It needs no proof, because no transaction applies with another one.
    pub end_nonce: u64,
    /// A slot in which `end_nonce` was the next one.
    pub slot: Slot,
    /// Whether `first_nonce` was the next one at the search's first height, so that no later one may precede the search.
    pub is_exact: bool,
}

/// The transaction with this id has reserved the nonce at which a search ends.
#[derive(Debug, thiserror::Error)]
#[error("the validator's history omitted the running payout that sent transaction {0}")]
pub struct RunningPayout(TransactionId);

/// What the proven records show of the payer's transactions.
pub struct OwnTransactions<'a> {
    search: &'a Search<'a>,
    bounds: NonceBounds,
    /// The accounts whose history is searched.
    accounts: HashSet<AccountId>,
    /// The source, the recipient and the amount of each row.
    legs: HashSet<(AccountId, AccountId, u64)>,
    proven_nonces: HashSet<u64>,
    /// The holds that match a row, with the records that placed them.
    holds: Vec<(HoldInfo, TransactionRecord)>,
    closed_holds: HashSet<(AccountId, u64)>,
    /// The latest expiry slot of each changed hold, by source account and hold id.
    expiry_slots: HashMap<(AccountId, u64), Slot>,
}

impl<'a> OwnTransactions<'a> {
    pub fn new(search: &'a Search<'a>, bounds: NonceBounds) -> Self {
        let legs = search.transfers.iter().map(|transfer| transfer.leg);
        Self {
            search,
            bounds,
            accounts: legs.clone().map(|leg| leg.from).collect(),
            legs: legs.map(|leg| (leg.from, leg.to, leg.amount)).collect(),
            proven_nonces: HashSet::new(),
            holds: Vec::new(),
            closed_holds: HashSet::new(),
            expiry_slots: HashMap::new(),
        }
    }

    /// Adds a proven `record`.
    pub fn insert_record(&mut self, record: &TransactionRecord) -> anyhow::Result<()> {
        for event in &record.receipt.events {
            if let EventInfo::HoldClosed { from, hold_id, .. } = *event {
                self.closed_holds.insert((from, hold_id));
            } else if let EventInfo::HoldChanged { from, hold_id, expiry_slot, .. } = *event {
                let latest_slot = self.expiry_slots.entry((from, hold_id)).or_default();
                *latest_slot = expiry_slot.max(*latest_slot);
            }
        }
        let (sender, NonceBounds { end_nonce, slot, .. }) = (self.search.sender, self.bounds);
        let Some(nonce) = record.nonce.filter(|_| record.wallet == Some(sender.wallet.get_id())) else {
            return Ok(());
        };
        // A later transaction supersedes the payout's first.
        if nonce >= end_nonce || !self.proven_nonces.insert(nonce) {
            return Ok(());
        }
        // A validator could otherwise combine the current nonce with a proven but old balance.
        ensure!(
            record.slot <= slot,
            ClientError::InvalidResponse(format!(
                "nonce {nonce} was consumed in slot {}, expected at most {slot}",
                record.slot
            ))
        );
        let chain_id = &sender.get_client().get_genesis().chain_id;
        if record.receipt.code == Code::Applied
            && let Ok(transaction) = SignedTransaction::decode(chain_id, record.transaction.0.clone())
        {
            ensure!(
                transaction.envelope.expiry.get_last_slot() <= slot
                    || transaction.get_reserved_count() < end_nonce - nonce,
                RunningPayout(transaction.id)
            );
        }
        for event in &record.receipt.events {
            if let EventInfo::HoldPlaced { from, to, hold_id, amount, expiry_slot } = *event
                && self.legs.contains(&(from, to, amount))
            {
                self.holds.push((
                    HoldInfo { from, to, hold_id, amount, expiry_slot, deadline_ms: None, terms_hash: None },
                    record.clone(),
                ));
            }
        }
        Ok(())
    }

    /// Proves and adds `records`, which the searched history lacks.
    async fn insert_omitted(&mut self, records: Vec<TransactionRecord>) -> anyhow::Result<()> {
        verify_records(self.search.client, &Vec::from_iter(&records)).await?;
        for record in &records {
            self.insert_record(record)?;
            if let Some(account) = self.accounts.iter().find(|id| !list_postings(record, **id).is_empty()) {
                bail!(ClientError::InvalidResponse(format!(
                    "the validator's history of account {account} omits transaction {}",
                    record.receipt.id
                )));
            }
        }
        Ok(())
    }

    /// Proves each nonce that the history lacks, from the latest down to one that precedes the search.
    pub async fn verify_nonces(&mut self) -> anyhow::Result<()> {
        let (search, mut records) = (self.search, Vec::new());
        let mut lookups = pin!(self.read_unproven_nonces());
        while let Some((nonce, result)) = lookups.next().await {
            match result? {
                Some(record) if record.height >= search.first_height => records.push(record),
                record => {
                    ensure!(
                        !self.bounds.is_exact,
                        ClientError::InvalidResponse(format!(
                            "nonce {nonce} is pruned or precedes height {}, at which it was unconsumed",
                            search.first_height
                        ))
                    );
                    verify_boundary(search, nonce, record).await?;
                    break;
                }
            }
            if records.len() == PROOF_BATCH_RECORDS {
                self.insert_omitted(std::mem::take(&mut records)).await?;
            }
        }
        self.insert_omitted(records).await
    }

    /// Reads the record of each nonce within the bounds that has no proof yet, latest first.
    fn read_unproven_nonces(
        &self,
    ) -> impl Stream<Item = (u64, anyhow::Result<Option<TransactionRecord>>)> + use<'a> {
        let (search, mut known_nonces) = (self.search, self.proven_nonces.clone());
        let nonces = (self.bounds.first_nonce..self.bounds.end_nonce).rev();
        futures_util::stream::iter(nonces.filter(move |nonce| !known_nonces.remove(nonce)))
            .map(move |nonce| async move { (nonce, search.read_nonce_record(nonce).await) })
            .buffered(CONCURRENT_LOOKUPS)
    }

    /// Returns the matching holds that no proven record closes, each with its latest proven expiry slot.
    pub fn into_holds(mut self) -> Vec<(HoldInfo, TransactionRecord)> {
        self.holds.retain(|(hold, _)| !self.closed_holds.contains(&(hold.from, hold.hold_id)));
        for (hold, _) in &mut self.holds {
            hold.expiry_slot =
                *self.expiry_slots.get(&(hold.from, hold.hold_id)).unwrap_or(&hold.expiry_slot);
        }
        self.holds
    }
}

/// Fails unless `nonce` was consumed before the search. A `record` that is pruned, or precedes a restore or the trusted
/// set, has no proof.
async fn verify_boundary(
    search: &Search<'_>,
    nonce: u64,
    record: Option<TransactionRecord>,
) -> anyhow::Result<()> {
    let (client, wallet) = (search.client, search.sender.wallet.get_id());
    if let Some(record) = record
        && check_against_proof(client, &record).await.is_ok()
    {
        return Ok(());
    }
    let (first_height, is_contradicted) = (search.first_height, Cell::new(false));
    let confirm_boundary = async |connection: Connection| {
        // Without this block, the validator may have pruned the transaction although the search includes it.
        connection.read_header(first_height, ReadOptions::CONFIRMED).await?;
        match connection.read(&GetTransactionByNonce { wallet, nonce }, search.options).await {
            Ok(response) => {
                let is_earlier = response.value.is_some_and(|record| record.height < first_height);
                is_contradicted.set(is_contradicted.get() || !is_earlier);
                Ok(is_earlier)
            }
            Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Ok(true),
            Err(error) => Err(error),
        }
    };
    let subject = format!("that nonce {nonce} of wallet {wallet} precedes the search");
    let mut result = client.confirm_by_stake(&subject, confirm_boundary).await.map_err(anyhow::Error::from);
    if is_contradicted.get() {
        result = result.context(ClientError::InvalidResponse(format!("a listed node denies {subject}")));
    }
    result.with_context(|| {
        format!("list an archive in --rpc, or pass --first-nonce {} if your own records show that the lower nonces precede the search", nonce + 1)
    })
}
