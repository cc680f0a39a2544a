//! Continues a payout's search through the blocks that follow it, once another payer has used the wallet.

use anyhow::{Context, ensure};
use mesa_api::{ReadOptions, TransactionRecord};
use mesa_types::Slot;

use super::duplicates::{describe_conflicts, format_conflicts};
use super::earlier_payments::{EarlierPayment, NodeCache, Search, Transfer};
use super::own_transactions::{NonceBounds, RunningPayout};
use super::results::find_last_paid_slot;
use crate::wallet::journal::JournalState;
use crate::wallet::sender::Sender;

const SEARCH_ERROR: &str = "cannot search the payments of another payer";

/// Lists the lines of the `transfers` that match one of `payments`, in order, each with a description of it.
fn list_conflicts(transfers: &[Transfer<'_>], payments: &[EarlierPayment]) -> Vec<(u64, String)> {
    let conflicts =
        transfers.iter().zip(describe_conflicts(transfers, &vec![None; transfers.len()], payments));
    let mut conflicts =
        Vec::from_iter(conflicts.filter_map(|(transfer, conflict)| Some((transfer.line, conflict?))));
    conflicts.sort();
    conflicts
}

/// A state of the payer at which a search ends.
#[derive(Clone, Copy)]
pub struct Checkpoint {
    /// The height after its block.
    pub end_height: u64,
    pub slot: Slot,
    /// The payer's next nonce.
    pub nonce: u64,
}

impl Checkpoint {
    /// Returns a current state whose next nonce no payout has reserved.
    pub async fn read_unreserved(sender: &Sender) -> anyhow::Result<Self> {
        let payer = sender.get_client().wait_until_unreserved(sender.wallet.get_id()).await;
        let payer = payer.context("cannot tell whether another payout of this wallet is running")?;
        let checkpoint =
            Self { end_height: payer.context.height + 1, slot: payer.context.slot, nonce: payer.value.nonce };
        // A confirmation would otherwise cover later payments.
        let proven = sender.get_client().get_verified_catalog(checkpoint.get_options()).await?.context;
        ensure!(
            proven.height >= payer.context.height,
            "the validator reports height {}, but proves only height {}",
            payer.context.height,
            proven.height
        );
        Ok(checkpoint)
    }

    pub fn get_options(&self) -> ReadOptions {
        ReadOptions::CONFIRMED.with_min_slot(self.slot)
    }
}

/// The payments since a run's first search.
pub struct LaterPayments<'a> {
    sender: &'a Sender,
    node_cache: &'a NodeCache,
    checkpoint: Checkpoint,
    /// Those before `checkpoint`, oldest first.
    payments: Vec<EarlierPayment>,
}

impl<'a> LaterPayments<'a> {
    pub fn new(sender: &'a Sender, node_cache: &'a NodeCache, checkpoint: Checkpoint) -> Self {
        Self { sender, node_cache, checkpoint, payments: Vec::new() }
    }

    /// Searches up to an unreserved state, and returns its nonce. Fails if a payment matches one of `transfers`.
    pub async fn advance_checkpoint(
        &mut self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
    ) -> anyhow::Result<u64> {
        let end = Checkpoint::read_unreserved(self.sender).await?;
        self.payments = self.check_transfers(transfers, journal_state, end).await?;
        self.payments.retain(|payment| payment.height < end.end_height);
        self.checkpoint = end;
        Ok(end.nonce)
    }

    /// Searches up to the proven `reservation`, which consumed `nonce`. Returns false if an earlier reservation covers
    /// that nonce, and fails if a payment matches one of `transfers`.
    pub async fn check_reservation(
        &self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
        reservation: &TransactionRecord,
        nonce: u64,
    ) -> anyhow::Result<bool> {
        let end = Checkpoint { end_height: reservation.height + 1, slot: reservation.slot, nonce };
        match self.check_transfers(transfers, journal_state, end).await {
            Err(error) if error.is::<RunningPayout>() => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Fails if another payer has also paid one of the `paid` rows of a round. Only payouts respect a reservation.
    pub async fn check_paid_rows(
        &self,
        paid: &[Transfer<'_>],
        journal_state: &JournalState,
    ) -> anyhow::Result<()> {
        let Some(slot) = find_last_paid_slot(journal_state).filter(|_| !paid.is_empty()) else {
            return Ok(());
        };
        let search = self.build_search(paid, journal_state, slot);
        let mut payments = search.list_unproven_payments().await.context(SEARCH_ERROR)?;
        payments.retain(|payment| payment.height >= search.first_height);
        let conflicts = list_conflicts(paid, &payments);
        ensure!(
            conflicts.is_empty(),
            "{} rows that this run paid may be paid twice, because another payer made a matching payment meanwhile:{}",
            conflicts.len(),
            format_conflicts(&conflicts)
        );
        Ok(())
    }

    /// Builds the search from the checkpoint to at least `end_slot`.
    fn build_search<'s>(
        &'s self,
        transfers: &'s [Transfer<'s>],
        journal_state: &'s JournalState,
        end_slot: Slot,
    ) -> Search<'s> {
        let Self { sender, node_cache, checkpoint: start, .. } = *self;
        let (client, first_height) = (sender.get_client(), start.end_height);
        let options = ReadOptions::CONFIRMED.with_min_slot(end_slot.max(start.slot));
        Search { sender, client, node_cache, transfers, journal_state, first_height, since_ms: None, options }
    }

    /// Returns the payments since the first search, of which none matches one of `transfers`.
    async fn check_transfers(
        &self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
        end: Checkpoint,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        let (start, search) = (self.checkpoint, self.build_search(transfers, journal_state, end.slot));
        let bounds =
            NonceBounds { first_nonce: start.nonce, end_nonce: end.nonce, slot: end.slot, is_exact: true };
        let found = search.list_all_payments(bounds).await.context(SEARCH_ERROR)?;
        let later = found.into_iter().filter(|payment| payment.height >= search.first_height);
        let payments = Vec::from_iter(self.payments.iter().cloned().chain(later));
        let conflicts = list_conflicts(transfers, &payments);
        ensure!(
            conflicts.is_empty(),
            "another payer's payments during this run match {} of the {} unpaid rows:{}",
            conflicts.len(),
            transfers.len(),
            format_conflicts(&conflicts)
        );
        Ok(payments)
    }
}
