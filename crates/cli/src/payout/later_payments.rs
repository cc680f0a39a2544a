//! Continues a payout's search through the blocks that follow it.

use std::collections::HashMap;

use anyhow::{Context, bail, ensure};
use mesa_api::{ErrorCode, ReadOptions, TransactionRecord};
use mesa_types::{Instruction, Slot};

use super::duplicates::{format_conflicts, has_later_match, list_conflicts};
use super::earlier_payments::{EarlierPayment, NodeCache, Search, Transfer};
use super::node_searches::{NodeSearches, UnconfirmedSearch};
use super::own_transactions::{NonceBounds, RunningPayout};
use super::results::find_last_paid_slot;
use crate::wallet::journal::{FinalOutcome, Journal, JournalState, Record, RowKey};
use crate::wallet::sender::Sender;

const SEARCH_ERROR: &str = "cannot search the payments of another payer";

/// Lists the payments from the first height of `search` on that any of the asked nodes shows.
async fn list_new_payments(search: &Search<'_>) -> anyhow::Result<Vec<EarlierPayment>> {
    let mut payments = search.list_unproven_payments().await.context(SEARCH_ERROR)?;
    if search.client.list_addresses().len() > 1 {
        match NodeSearches::run_searches(search, &payments).await {
            // A run whose rows are all confirmed needs no stake.
            Err(error) if error.is::<UnconfirmedSearch>() => {}
            searches => searches.context(SEARCH_ERROR)?.extend_payments(&mut payments),
        }
    }
    payments.retain(|payment| payment.height >= search.first_height);
    payments.sort_by_key(|payment| payment.height);
    Ok(payments)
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

/// Reports the rows that `run_name` has `paid` and that match one of `payments`, and then fails.
fn check_paid_rows(
    paid: &[Transfer<'_>],
    payments: &[EarlierPayment],
    run_name: &str,
    journal: &mut Journal,
) -> anyhow::Result<()> {
    let conflicts = list_conflicts(paid, payments);
    if conflicts.is_empty() {
        return Ok(());
    }
    // No later run repeats this report once the record is durable, so it is complete and comes first.
    for (line, payment) in &conflicts {
        eprintln!("May be paid twice: line {line}: {payment}");
    }
    journal.append_record(Record::Decisions(journal.get_state().decisions.clone()))?;
    bail!(
        "{} rows that {run_name} paid may be paid twice, because another payer made a matching payment meanwhile:{}",
        conflicts.len(),
        format_conflicts(&conflicts)
    )
}

/// Fails once if another payer has also paid one of the `rows` that an unfinished run paid, before that run's last
/// payment. Every transaction of `journal` must have its ending.
pub async fn check_earlier_run(
    sender: &Sender,
    node_cache: &NodeCache,
    rows: &[(u64, RowKey)],
    journal: &mut Journal,
) -> anyhow::Result<()> {
    let journal_state = journal.get_state();
    let Some((first_height, slot)) =
        journal_state.decisions.end_height.zip(find_last_paid_slot(journal_state))
    else {
        return Ok(());
    };
    let lines = HashMap::<_, _>::from_iter(rows.iter().map(|(line, row)| (row, *line)));
    let attempts = journal_state.list_instructions(|_, _| true)?;
    let paid = Vec::from_iter(attempts[journal_state.checked_attempt_count..].iter().filter_map(
        |(attempt, instruction)| match (&attempt.ending, instruction) {
            (Some(FinalOutcome::Applied { .. }), Instruction::Transfer { leg, .. }) => {
                let (row, line) = lines.get_key_value(attempt.row.as_ref()?)?;
                Some(Transfer { line: *line, row, leg: *leg })
            }
            _ => None,
        },
    ));
    if paid.is_empty() {
        return Ok(());
    }
    let search = Search::new(sender, node_cache, &paid, journal_state, first_height, slot);
    let error = search.client.read_header(first_height, search.options).await.err();
    if error.is_some_and(|error| error.get_code() == Some(ErrorCode::HistoryUnavailable)) {
        eprintln!(
            "Warning: the listed nodes have pruned height {first_height}, so the {} rows that the previous run paid \
             were not compared with other payers' payments",
            paid.len()
        );
        return Ok(());
    }
    let mut payments = list_new_payments(&search).await?;
    // A later payment was not in flight with the row. It may be next month's.
    payments.retain(|payment| payment.record.as_ref().is_some_and(|record| record.slot <= slot));
    check_paid_rows(&paid, &payments, "an earlier run", journal)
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
        let end = Checkpoint::read_unreserved(self.sender).await?;
        self.payments = self.check_transfers(transfers, journal_state, end).await?;
        self.payments.retain(|payment| payment.height < end.end_height);
        self.checkpoint = end;
        Ok(end.nonce)
    }

    /// Starts the next search at `checkpoint`, because earlier blocks may be pruned by then. [`Self::check_new_blocks`]
    /// must have covered those, and each lower nonce must be searched or consumed by this run.
    pub fn set_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.checkpoint = checkpoint;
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

    /// Fails if a payment since the last call matches one of the rows that this run has `paid`, or an `unpaid` one.
    /// Only payouts respect a reservation, and a payee's settlement or capture consumes no nonce of the payer.
    pub async fn check_new_blocks(
        &mut self,
        paid: &[Transfer<'_>],
        unpaid: &[Transfer<'_>],
        journal: &mut Journal,
    ) -> anyhow::Result<()> {
        let transfers = [paid, unpaid].concat();
        let Some(account) = transfers.first().map(|transfer| transfer.leg.from) else { return Ok(()) };
        let slot = find_last_paid_slot(journal.get_state()).unwrap_or_default();
        let search = self.build_search(&transfers, journal.get_state(), slot);
        // Its height is proven, so that a validator cannot make the next search skip a block.
        let end =
            search.client.get_verified_balance(account, search.options).await.context(SEARCH_ERROR)?.context;
        let first_height = self.checked_height;
        let payments = list_new_payments(&Search {
            first_height,
            options: search.options.with_min_slot(end.slot),
            ..search
        })
        .await?;
        self.checked_height = end.height + 1;
        check_paid_rows(paid, &payments, "this run", journal)?;
        check_unpaid_rows(unpaid, &payments)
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
        check_unpaid_rows(transfers, &payments)?;
        Ok(payments)
    }
}
