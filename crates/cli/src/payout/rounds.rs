//! Sends a payout's rows in rounds, so that no two payouts interleave (`journal/payout-rounds.md`).
//!
//! A round's transactions have consecutive nonces, which one of them reserves. Normally that is its first transfer, at
//! the nonce of the searched state, and each further one is sent once its predecessor is proven. So no unsearched
//! transaction of the payer precedes a payment.
//!
//! A busy payer on the wallet always consumes such a nonce first. The round then starts with `noop`s, of which any one
//! makes the reservation, searches up to that one, and sends the rest together.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::{Commitment, EventInfo, ReadOptions};
use mesa_client::{Outcome, Resolution, SignedTransaction, TransactionState, Wallet};
use mesa_types::batch::{self, split_payments};
use mesa_types::{Code, Instruction, Reference};

use super::accounts::check_funds;
use super::earlier_payments::Transfer;
use super::later_payments::{Checkpoint, LaterPayments};
use super::results::{Summary, Totals};
use crate::wallet::arguments::parse_reference;
use crate::wallet::journal::{Action, Attempt, Entry, FinalOutcome, Journal, Record};
use crate::wallet::sender::Sender;
use crate::wallet::terms::extract_transfer;

/// The fewest rows of a round, without batches and with them.
const MIN_ROUND_TRANSFERS: usize = 16;
const MIN_ROUND_ROWS: usize = MAX_BATCH_TRANSACTIONS;
/// The receipts of this many batched rows fit in one response.
const MAX_ROUND_ROWS: usize = 16_384;
/// A round gets the rows that the previous one would have paid in this time, which is half a request timeout.
const ROUND_DURATION: Duration = Duration::from_secs(4);
/// The rest of a sequential round is signed again if it expires within this time.
const EXPIRY_MARGIN: Duration = Duration::from_secs(5);
const MIN_NOOP_COUNT: usize = 8;
const MAX_NOOP_COUNT: usize = MAX_BATCH_TRANSACTIONS / 2;
/// One in this many `noop`s competes for the reservation. The others keep the payments' nonces free during the search.
const NOOPS_PER_RESERVATION: usize = 4;
/// A payout stops after this many consecutive rounds that paid no row.
const MAX_STALLED_ROUNDS: usize = 12;

fn build_reference(transfer: &Transfer<'_>) -> Reference {
    parse_reference(&transfer.row.payment.reference).expect("the sheet's references are valid")
}

pub fn build_instruction(transfer: &Transfer<'_>) -> Instruction {
    Instruction::Transfer { leg: transfer.leg, reference: build_reference(transfer) }
}

/// Returns the instructions that pay the `transfers` of one round, in order. The first is a single transfer, because
/// releases without batches must be able to decode its reservation.
fn build_round(transfers: &[Transfer<'_>], uses_batches: bool, wallet: &Wallet) -> Vec<Instruction> {
    let (singles, batched) = transfers.split_at(if uses_batches { 1 } else { transfers.len() });
    let mut instructions = Vec::from_iter(singles.iter().map(build_instruction));
    for group in batched.chunk_by(|first, second| first.leg.from == second.leg.from) {
        let (from, payments) = (
            group[0].leg.from,
            Vec::from_iter(group.iter().map(|transfer| batch::Payment {
                to: transfer.leg.to,
                amount: transfer.leg.amount,
                reference: build_reference(transfer),
            })),
        );
        instructions.extend(split_payments(from, &payments, wallet.count_cosigners()).map(|batch| {
            extract_transfer(&batch, 0).filter(|_| batch.get_payments().len() == 1).unwrap_or(batch)
        }));
    }
    instructions
}

/// Returns the fees of `transfers` on a fast link and without another payer.
pub async fn estimate_fees(
    transfers: &[Transfer<'_>],
    uses_batches: bool,
    wallet: &Wallet,
) -> anyhow::Result<i128> {
    let (first, others) = transfers.split_at(transfers.len().min(MIN_ROUND_ROWS));
    let (mut total, mut fees) = (0, HashMap::new());
    for round in first.chunks(MIN_ROUND_ROWS).chain(others.chunks(MAX_ROUND_ROWS)) {
        for instruction in build_round(round, uses_batches, wallet) {
            let size = (
                instruction.get_payments().len(),
                instruction.iter_references().map(<[u8]>::len).sum::<usize>(),
            );
            let fee = match fees.get(&size) {
                Some(fee) => *fee,
                None => wallet.estimate_fee(instruction).await?,
            };
            fees.insert(size, fee);
            total += i128::from(fee);
        }
    }
    Ok(total)
}

fn count_applied(results: &[(Outcome, Option<Resolution>)]) -> usize {
    results.iter().filter(|(outcome, _)| outcome.get_applied().is_some()).count()
}

/// How other payers affected a round.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Contention {
    /// They consumed none of its nonces.
    None,
    /// They consumed none of its nonces, but its last rows could not be sent before its expiry.
    Expired,
    /// It started with `noop`s, of which this many were consumed before it sent its payments, and it paid every row.
    Absorbed(usize),
    /// Some of its rows are proven to be unpaid, or were not sent.
    Superseded,
}

struct RoundReport {
    contention: Contention,
    /// The rows whose nonces were still unconsumed when the round's expiry ended it.
    late_row_count: usize,
    /// The nonce after the round.
    end_nonce: u64,
    /// The start of the block of its last transaction, with `end_nonce`, if all of them have applied.
    checkpoint: Option<Checkpoint>,
    /// Excludes the signing, because a signer's delay does not shrink with the round.
    duration: Duration,
}

/// What the rounds of one run share.
pub struct Rounds<'a> {
    pub sender: &'a Sender,
    pub journal: &'a mut Journal,
    pub later_payments: LaterPayments<'a>,
    pub uses_batches: bool,
    pub summary: &'a mut Summary,
    pub totals: &'a mut Totals,
    pub progress: ProgressBar,
}

impl Rounds<'_> {
    /// Pays the `unpaid` rows, which no payment below `next_nonce` matches. Earlier runs have `paid` the others.
    pub async fn pay_transfers<'r>(
        mut self,
        mut paid: Vec<Transfer<'r>>,
        mut unpaid: Vec<Transfer<'r>>,
        mut next_nonce: u64,
    ) -> anyhow::Result<()> {
        let min_row_count = if self.uses_batches { MIN_ROUND_ROWS } else { MIN_ROUND_TRANSFERS };
        let (mut row_limit, mut noop_count, mut stalled_count) = (min_row_count, 0, 0);
        let (sender, mut wallet_copy, mut previous_contention) = (self.sender, None, Contention::None);
        self.later_payments.check_new_blocks(&paid, &unpaid, self.journal).await?;
        while !unpaid.is_empty() {
            if previous_contention != Contention::None {
                ensure!(
                    stalled_count < MAX_STALLED_ROUNDS,
                    "other payers consumed the nonces of {stalled_count} consecutive rounds; slow them, or use another wallet"
                );
                if noop_count > 0 {
                    check_funds(sender, &unpaid, self.uses_batches, noop_count).await?;
                }
                next_nonce =
                    self.later_payments.advance_checkpoint(&unpaid, self.journal.get_state()).await?;
                // The previous wallet still assigns nonces to the transactions that were signed and not sent.
                wallet_copy = Some(sender.wallet.copy_with_chain_nonce().await?);
            }
            self.later_payments.record_checkpoint(self.journal)?;
            let wallet = wallet_copy.as_ref().unwrap_or(&sender.wallet);
            wallet.observe_chain_nonce(next_nonce);
            if !self.uses_batches {
                let batch_limit = wallet.get_client().get_batch_limit();
                row_limit =
                    row_limit.min(batch_limit).clamp(min_row_count, MAX_BATCH_TRANSACTIONS - noop_count);
            }
            let (row_count, earlier_paid_count) = (row_limit.min(unpaid.len()), paid.len());
            let first_attempt = self.journal.get_state().attempts.len();
            let result = self.pay_round(wallet, &unpaid, row_count, noop_count, next_nonce).await;
            paid.extend(self.remove_paid(&mut unpaid, first_attempt));
            let paid_count = paid.len() - earlier_paid_count;
            // A double payment may be why the round has failed. If a row has no outcome, the next run checks the round.
            let check_result = match self.journal.get_state().list_unresolved().is_empty() {
                true => self.later_payments.check_new_blocks(&paid, &unpaid, self.journal).await,
                false => Ok(()),
            };
            let RoundReport { contention, late_row_count, end_nonce, checkpoint, duration } =
                match (result, check_result) {
                    (Err(error), Err(check_error)) => return Err(check_error.context(format!("{error:#}"))),
                    (result, check_result) => check_result.and(result)?,
                };
            next_nonce = end_nonce;
            if let Some(checkpoint) = checkpoint {
                self.later_payments.set_checkpoint(checkpoint);
            }
            stalled_count = if paid_count == 0 { stalled_count + 1 } else { 0 };
            noop_count = match (previous_contention, contention) {
                // After one payment of another payer, a second attempt costs no fee.
                (_, Contention::None | Contention::Expired) | (Contention::None | Contention::Expired, _) => {
                    0
                }
                // An occasional payer does not justify sending payments together.
                _ if noop_count == 0 && 2 * paid_count >= row_count - late_row_count => 0,
                (_, Contention::Absorbed(count)) => (2 * count).clamp(MIN_NOOP_COUNT, MAX_NOOP_COUNT),
                (_, Contention::Superseded) => (2 * noop_count).clamp(MIN_NOOP_COUNT, MAX_NOOP_COUNT),
            };
            previous_contention = contention;
            let affordable_count = paid_count as f64 * ROUND_DURATION.div_duration_f64(duration);
            row_limit = (affordable_count as usize).clamp(min_row_count, MAX_ROUND_ROWS);
        }
        self.progress.finish_and_clear();
        Ok(())
    }

    /// Moves the rows that the attempts from `first_attempt` on have paid from `unpaid` to the totals, and returns them.
    fn remove_paid<'r>(&mut self, unpaid: &mut Vec<Transfer<'r>>, first_attempt: usize) -> Vec<Transfer<'r>> {
        // These attempts are those of the first rows, in order.
        let mut attempts = self.journal.get_state().attempts[first_attempt..].iter();
        let paid = Vec::from_iter(unpaid.extract_if(.., |_| {
            attempts
                .next()
                .is_some_and(|attempt| matches!(attempt.ending, Some(FinalOutcome::Applied { .. })))
        }));
        paid.iter().for_each(|transfer| self.totals.add_row(transfer.row));
        self.summary.paid += paid.len();
        self.progress.inc(paid.len() as u64);
        paid
    }

    /// Signs, journals and sends the first `row_count` of the `unpaid` rows. If this succeeds, each of them is proven to
    /// be paid or can never apply.
    async fn pay_round(
        &mut self,
        wallet: &Wallet,
        unpaid: &[Transfer<'_>],
        row_count: usize,
        noop_count: usize,
        searched_nonce: u64,
    ) -> anyhow::Result<RoundReport> {
        let mut instructions = vec![Instruction::Noop; noop_count];
        instructions.extend(build_round(&unpaid[..row_count], self.uses_batches, wallet));
        let payment_counts =
            Vec::from_iter(instructions[noop_count..].iter().map(|item| item.get_payments().len()));
        let transactions = wallet.sign_batch(instructions).await?;
        let (first_nonce, start_time) = (transactions[0].envelope.nonce, Instant::now());
        let end_nonce = first_nonce + transactions.len() as u64;
        let build_report = |contention, late_row_count, checkpoint| RoundReport {
            contention,
            late_row_count,
            end_nonce,
            checkpoint,
            duration: start_time.elapsed(),
        };
        let (first_index, mut applied_count) = match noop_count {
            0 => ((first_nonce == searched_nonce).then_some(0), 0),
            _ => {
                let noops = &transactions[..noop_count / NOOPS_PER_RESERVATION];
                let results = self.send_transactions(wallet, noops).await?;
                (self.check_reservations(wallet, noops, &results, unpaid).await?, count_applied(&results))
            }
        };
        let Some(first_index) = first_index.filter(|index| *index < transactions.len()) else {
            return Ok(build_report(Contention::Superseded, 0, None));
        };
        let first_attempt = self.journal.get_state().attempts.len();
        self.record_payments(&transactions[noop_count..], &payment_counts, unpaid)?;
        let (mut results, late_row_count) = match noop_count {
            0 => self.send_sequentially(wallet, &transactions, &payment_counts, &unpaid[..row_count]).await?,
            _ => (self.send_transactions(wallet, &transactions[first_index.min(noop_count)..]).await?, 0),
        };
        applied_count += count_applied(&results);
        results.drain(..noop_count.saturating_sub(first_index));
        let last_record = results.last().and_then(|(outcome, _)| outcome.get_applied());
        let checkpoint = last_record
            .filter(|_| applied_count == transactions.len())
            .map(|record| Checkpoint { end_height: record.height, slot: record.slot, nonce: end_nonce });
        let is_superseded = results.iter().any(|(outcome, _)| *outcome == Outcome::Superseded);
        self.record_results(wallet, results, first_attempt, noop_count == 0).await?;
        let attempts = &self.journal.get_state().attempts[first_attempt..];
        let contention = if checkpoint.is_some() {
            Contention::None
        } else if noop_count > 0 && attempts.iter().all(Attempt::may_have_applied) {
            Contention::Absorbed(first_index)
        } else if noop_count > 0 || is_superseded {
            Contention::Superseded
        } else {
            Contention::Expired
        };
        Ok(build_report(contention, late_row_count, checkpoint))
    }

    /// Sends each of `transactions`, which pay the `unsent` rows, once the preceding nonces are consumed by transactions
    /// that paid none of the remaining rows. Returns the results of those that were sent, and
    /// [`RoundReport::late_row_count`]. Journals the end of the others, which need no `noop`.
    async fn send_sequentially(
        &mut self,
        wallet: &Wallet,
        transactions: &[SignedTransaction],
        payment_counts: &[usize],
        mut unsent: &[Transfer<'_>],
    ) -> anyhow::Result<(Vec<(Outcome, Option<Resolution>)>, usize)> {
        let (mut results, mut unsent_endings, mut first_late_nonce) = (Vec::new(), Vec::new(), u64::MAX);
        let mut next_nonce = Some(transactions[0].envelope.nonce);
        for (transaction, payment_count) in transactions.iter().zip(payment_counts) {
            let nonce = transaction.envelope.nonce;
            unsent = &unsent[(*payment_count).max(1)..];
            if next_nonce != Some(nonce) {
                unsent_endings.push((transaction.id, None));
                continue;
            }
            results.extend(self.send_transactions(wallet, std::slice::from_ref(transaction)).await?);
            next_nonce = match &results[..] {
                _ if unsent.is_empty() => None,
                // Only an applied transaction reserves nonces.
                [(outcome, _)] => outcome.get_applied().map(|_| nonce + 1),
                [.., (Outcome::Executed(_), _)] => Some(nonce + 1),
                [.., (Outcome::Superseded, _)] => self.find_searched_nonce(wallet, nonce, unsent).await.ok(),
                _ => None,
            };
            if matches!(results.last(), Some((Outcome::Expired, _))) {
                first_late_nonce = nonce;
            }
            if let Some(unconsumed_nonce) = next_nonce {
                let slot = wallet.get_client().estimate_slot_after(EXPIRY_MARGIN).await;
                if !slot.is_ok_and(|slot| slot < transaction.envelope.expiry.get_last_slot()) {
                    (next_nonce, first_late_nonce) = (None, unconsumed_nonce);
                }
            }
        }
        if !unsent_endings.is_empty() {
            self.journal.record_resolutions(&unsent_endings)?;
        }
        let late_counts = transactions
            .iter()
            .zip(payment_counts)
            .filter(|(transaction, _)| transaction.envelope.nonce >= first_late_nonce);
        Ok((results, late_counts.map(|(_, count)| (*count).max(1)).sum()))
    }

    /// Returns the wallet's next nonce, and proves that no payment before it matches one of the `unsent` rows.
    async fn find_searched_nonce(
        &self,
        wallet: &Wallet,
        superseded_nonce: u64,
        unsent: &[Transfer<'_>],
    ) -> anyhow::Result<u64> {
        let (client, options) = (wallet.get_client(), ReadOptions::CONFIRMED);
        let next_nonce = wallet.refresh_nonce(options).await?.value.max(superseded_nonce + 1);
        let slot =
            client.get_verified_nonce_receipt(wallet.get_id(), next_nonce - 1, options).await?.context.slot;
        let has_match =
            self.later_payments.has_match_in_round(unsent, self.journal.get_state(), slot).await?;
        ensure!(!has_match, "a payment up to slot {slot} matches an unsent row");
        Ok(next_nonce)
    }

    /// Checks the `unpaid` rows against all that precedes the reservation of a round's first `noops`, which have `results`.
    /// Returns the index of the round's first unconsumed nonce, or `None` if another payout may use its nonces.
    async fn check_reservations(
        &self,
        wallet: &Wallet,
        noops: &[SignedTransaction],
        results: &[(Outcome, Option<Resolution>)],
        unpaid: &[Transfer<'_>],
    ) -> anyhow::Result<Option<usize>> {
        for (noop, (outcome, _)) in noops.iter().zip(results) {
            let Some(record) = outcome.get_applied() else {
                ensure!(
                    *outcome == Outcome::Superseded,
                    "a noop that reserves nonces did not apply: {outcome}"
                );
                continue;
            };
            let journal_state = self.journal.get_state();
            if !self
                .later_payments
                .check_reservation(unpaid, journal_state, record, noop.envelope.nonce)
                .await?
            {
                break;
            }
            let chain_nonce = wallet.refresh_nonce(ReadOptions::CONFIRMED).await?.value;
            return Ok(Some(noops.len().max(chain_nonce.saturating_sub(noops[0].envelope.nonce) as usize)));
        }
        Ok(None)
    }

    /// Journals `transactions` with the first of `transfers`. A single transfer has 0 in `payment_counts`.
    fn record_payments(
        &mut self,
        transactions: &[SignedTransaction],
        payment_counts: &[usize],
        transfers: &[Transfer<'_>],
    ) -> anyhow::Result<()> {
        let payments = transactions.iter().zip(payment_counts).flat_map(|(transaction, &count)| {
            (0..count.max(1)).map(move |index| (transaction, (count > 0).then_some(index as u8)))
        });
        let attempts = payments.zip(transfers).map(|((transaction, payment_index), transfer)| Attempt {
            transaction: transaction.clone(),
            payment_index,
            row: Some(transfer.row.clone()),
            ending: None,
            earlier_chain_id: None,
        });
        self.journal.append_record(Record::Signed(Entry::from_attempts(attempts)))
    }

    /// Returns the outcome of each of `transactions`, and counts their fees. Each executed one has its proof.
    async fn send_transactions(
        &mut self,
        wallet: &Wallet,
        transactions: &[SignedTransaction],
    ) -> anyhow::Result<Vec<(Outcome, Option<Resolution>)>> {
        let mut tracker = wallet.track_transactions(transactions, false);
        tracker.wait_for_outcomes(Commitment::Confirmed).await?;
        let mut outcomes = Vec::from_iter(tracker.iter_outcomes().cloned());
        if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Executed(_))) {
            let (proven, result) = tracker.prove_or_replace_outcomes(Commitment::Confirmed).await;
            outcomes = result.map(|()| proven)?;
        }
        if let Some(record) = outcomes.iter().rev().find_map(Outcome::get_applied) {
            self.sender.state.log_nonce(record);
        }
        for outcome in &outcomes {
            if let Outcome::Executed(record) = outcome
                && let Some(EventInfo::Fee(fee)) = record.receipt.events.first()
            {
                self.totals.fees += i128::from(fee.amount);
            }
        }
        let resolutions = tracker.get_states().iter().map(TransactionState::get_resolution);
        Ok(outcomes.into_iter().zip(resolutions.map(Option::<&_>::cloned)).collect())
    }

    /// Journals how each payment of a round ended. Fails if one is unpaid for another cause than a consumed nonce,
    /// because later rows would fail for the same cause, and each failure costs a fee. If the round `is_sequential`, its
    /// earlier payments may have used up the lifetime of an expired one.
    async fn record_results(
        &mut self,
        wallet: &Wallet,
        results: Vec<(Outcome, Option<Resolution>)>,
        first_attempt: usize,
        is_sequential: bool,
    ) -> anyhow::Result<()> {
        let (mut applied, mut others) = (Vec::new(), Vec::new());
        for (outcome, resolution) in results {
            match outcome.get_applied() {
                Some(record) => applied.push((record.receipt.id, Some(resolution.expect("it has a proof")))),
                None => others.push(outcome),
            }
        }
        self.journal.record_resolutions(&applied)?;
        let is_late = is_sequential && !applied.is_empty() && others.last() == Some(&Outcome::Expired);
        let failure = others[..others.len() - usize::from(is_late)]
            .iter()
            .find(|outcome| **outcome != Outcome::Superseded);
        if let Some(outcome) = failure.or(others.first()) {
            let result =
                self.journal.resolve_transactions(wallet, Action::Cancel, Commitment::Confirmed).await;
            let resolutions = result.with_context(|| format!("cannot prove that a payment is {outcome}"))?;
            // A `noop` has consumed the nonce of the expired payment.
            if let Some((_, Some(Resolution::Superseded(proven)))) = resolutions.last().filter(|_| is_late)
                && let (Code::Applied, [EventInfo::Fee(fee)]) = (proven.value.code, &proven.value.events[..])
            {
                self.totals.fees += i128::from(fee.amount);
            }
        }
        if let Some(outcome) = failure {
            bail!("a payment did not apply: {outcome}");
        }
        let applied_ids = HashSet::<_>::from_iter(applied.iter().map(|(id, _)| id));
        for attempt in &self.journal.get_state().attempts[first_attempt..] {
            if let Some(FinalOutcome::Unapplied { cause }) = &attempt.ending {
                ensure!(!applied_ids.contains(&attempt.transaction.id), "a payment did not apply: {cause}");
            }
        }
        Ok(())
    }
}
