//! Continues a payout's search through the blocks that follow it.

use anyhow::{Context, bail, ensure};
use mesa_api::{ReadOptions, Response, TransactionRecord};
use mesa_client::ClientError;
use mesa_types::{SequenceId, Slot};

use super::duplicates::{format_conflicts, has_later_match, list_conflicts};
use super::earlier_chains::restore_hold_references;
use super::earlier_payments::{EarlierPayment, NodeCache, Search, Transfer};
use super::node_searches::retry_search;
use super::own_transactions::{NonceBounds, RunningPayout};
use super::results::find_last_paid_slot;
use crate::wallet::journal::{Journal, JournalState, Record};
use crate::wallet::sender::Sender;

pub const SEARCH_ERROR: &str = "cannot search the payments of another payer";

/// Returns a proven height after the end slot of `search`, and the payments up to at least there, with the live holds of
/// any height. The search must have a row.
pub async fn search_new_blocks(search: &Search<'_>) -> anyhow::Result<(u64, Vec<EarlierPayment>)> {
    let search_blocks = async || {
        // So no validator can make the next search skip a block.
        let end =
            search.client.get_verified_balance(search.transfers[0].leg.from, search.options).await?.context;
        let options = search.options.with_min_slot(end.slot);
        Ok((end.height + 1, Search { options, ..*search }.list_new_payments().await?))
    };
    retry_search(search.client, search_blocks).await.context(SEARCH_ERROR)
}

/// Fails if one of `payments` matches one of the `unpaid` rows.
fn check_unpaid_rows(unpaid: &[Transfer<'_>], payments: &[EarlierPayment]) -> anyhow::Result<()> {
    let conflicts = list_conflicts(unpaid, payments);
    ensure!(
        conflicts.is_empty(),
        "another payer's payments during this run match {} of the {} unpaid rows:{}",
        conflicts.len(),
        unpaid.len(),
        format_conflicts(&conflicts)
    );
    Ok(())
}

/// Reports the `conflicts` of paid rows, journals the `records` of their comparison, and fails if there was a conflict.
pub fn report_repetitions(
    conflicts: &[(u64, String)],
    records: impl IntoIterator<Item = Record>,
    journal: &mut Journal,
) -> anyhow::Result<()> {
    // No later run repeats this report once the records are durable, so it is complete and comes first.
    for (line, payment) in conflicts {
        eprintln!("May be paid twice: line {line}: {payment}");
    }
    records.into_iter().try_for_each(|record| journal.append_record(record))?;
    ensure!(
        conflicts.is_empty(),
        "{} rows that this payout paid may be paid twice, because another payer made a matching payment meanwhile:{}",
        conflicts.len(),
        format_conflicts(conflicts)
    );
    Ok(())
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
    /// Returns a state from `min_slot` on whose next nonce no payout has reserved. Its height is proven, because a false
    /// one would make a confirmation cover later payments, or omit earlier ones.
    pub async fn read_unreserved(sender: &Sender, min_slot: Slot) -> anyhow::Result<Self> {
        let (client, wallet) = (sender.get_client(), sender.wallet.get_id());
        let payer = client.wait_until_unreserved(wallet).await;
        let payer = payer.context("cannot tell whether another payout of this wallet is running")?;
        let (nonce, min_slot) = (payer.value.nonce, min_slot.max(payer.context.slot));
        let (sequence, options) =
            (SequenceId::new_permanent(wallet, false), ReadOptions::CONFIRMED.with_min_slot(min_slot));
        let account =
            payer.value.accounts.first().ok_or(ClientError::InvalidResponse("accounts is empty".into()))?;
        let proven = client.get_verified_nonce(sequence, account.id, options).await?;
        if proven.value == nonce {
            return Ok(Self { end_height: proven.context.height + 1, slot: proven.context.slot, nonce });
        }
        let message = format!(
            "the wallet's nonce in slot {min_slot} is reported as {nonce}, and proven as {} in slot {}",
            proven.value, proven.context.slot
        );
        ensure!(proven.value > nonce, ClientError::InvalidResponse(message));
        // Another payer has consumed it meanwhile, so the state precedes that block.
        match client.get_verified_nonce_receipt(wallet, nonce, options).await {
            Ok(Response { context, .. }) if context.slot > min_slot => {
                Ok(Self { end_height: context.height, slot: Slot(context.slot.0 - 1), nonce })
            }
            Ok(_) => bail!(ClientError::InvalidResponse(message)),
            Err(error) => Err(error).context(ClientError::InvalidResponse(message)),
        }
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
    /// [`Self::check_new_blocks`] has covered the blocks below this height.
    checked_height: u64,
}

impl<'a> LaterPayments<'a> {
    pub fn new(sender: &'a Sender, node_cache: &'a NodeCache, checkpoint: Checkpoint) -> Self {
        Self { sender, node_cache, checkpoint, payments: Vec::new(), checked_height: checkpoint.end_height }
    }

    /// Searches up to an unreserved state, and returns its nonce. Fails if a payment matches one of `transfers`.
    pub async fn advance_checkpoint(
        &mut self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
    ) -> anyhow::Result<u64> {
        let search_blocks = async || {
            let end = Checkpoint::read_unreserved(self.sender, self.checkpoint.slot).await?;
            Ok((end, self.list_payments(transfers, journal_state, end).await?))
        };
        let (end, payments) = retry_search(self.sender.get_client(), search_blocks).await?;
        check_unpaid_rows(transfers, &payments)?;
        self.payments = payments;
        self.payments.retain(|payment| payment.height < end.end_height);
        self.checkpoint = end;
        Ok(end.nonce)
    }

    /// Starts the next search at `checkpoint`, because earlier blocks may be pruned by then. [`Self::check_new_blocks`]
    /// must have covered those, and each lower nonce must be searched or consumed by this run.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoint = checkpoint;
    }

    /// Journals that no payment before the checkpoint matches an unpaid row, which a later run needs once those blocks are
    /// pruned.
    pub fn record_checkpoint(&self, journal: &mut Journal) -> anyhow::Result<()> {
        let height = self.checkpoint.end_height;
        match journal.get_state().decisions.end_height < Some(height) {
            true => journal.append_record(Record::Searched(height)),
            false => Ok(()),
        }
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
        let search_blocks = async || match self.list_payments(transfers, journal_state, end).await {
            Err(error) if error.is::<RunningPayout>() => Ok(None),
            payments => payments.map(Some),
        };
        let Some(payments) = retry_search(self.sender.get_client(), search_blocks).await? else {
            return Ok(false);
        };
        check_unpaid_rows(transfers, &payments).map(|()| true)
    }

    /// Fails if a payment since the last call matches one of the `paid` rows, or an `unpaid` one.
    /// Only payouts respect a reservation, and a payee's settlement or capture consumes no nonce of the payer.
    pub async fn check_new_blocks(
        &mut self,
        paid: &[Transfer<'_>],
        unpaid: &[Transfer<'_>],
        journal: &mut Journal,
    ) -> anyhow::Result<()> {
        let transfers = [paid, unpaid].concat();
        if transfers.is_empty() {
            return Ok(());
        }
        let (journal_state, checked_height) = (journal.get_state(), self.checked_height);
        // At the start of a run, it precedes `checked_height`.
        let compared_height =
            journal_state.compared_height.filter(|_| !paid.is_empty()).unwrap_or(checked_height);
        let search = self.build_search(
            &transfers,
            journal_state,
            find_last_paid_slot(journal_state).unwrap_or_default(),
        );
        let (end_height, payments) =
            search_new_blocks(&Search { first_height: compared_height.min(checked_height), ..search })
                .await?;
        let list_from =
            |height| Vec::from_iter(payments.iter().filter(|payment| payment.height >= height).cloned());
        let mut repetitions = list_from(compared_height);
        restore_hold_references(&Search { transfers: paid, ..search }, &mut repetitions).await;
        self.checked_height = end_height.max(checked_height);
        let record = Record::Compared(self.checked_height.max(compared_height));
        report_repetitions(&list_conflicts(paid, &repetitions), [record], journal)?;
        check_unpaid_rows(unpaid, &list_from(checked_height))
    }

    /// Whether a payment of the running round, up to at least `end_slot`, matches one of the `unsent` rows.
    pub async fn has_match_in_round(
        &self,
        unsent: &[Transfer<'_>],
        journal_state: &JournalState,
        end_slot: Slot,
    ) -> anyhow::Result<bool> {
        let search = self.build_search(unsent, journal_state, end_slot);
        has_later_match(&Search { first_height: self.checked_height, ..search }).await
    }

    /// Builds the search from the checkpoint to at least `end_slot`.
    fn build_search<'s>(
        &'s self,
        transfers: &'s [Transfer<'s>],
        journal_state: &'s JournalState,
        end_slot: Slot,
    ) -> Search<'s> {
        let Self { sender, node_cache, checkpoint: start, .. } = *self;
        Search::new(sender, node_cache, transfers, journal_state, start.end_height, end_slot.max(start.slot))
    }

    /// Returns the payments since the first search that may match one of `transfers`.
    async fn list_payments(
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
        Ok(self.payments.iter().cloned().chain(later).collect())
    }
}
