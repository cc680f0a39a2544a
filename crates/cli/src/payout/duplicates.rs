//! The rule that keeps a payout from paying twice.
//!
//! A row that matches an earlier payment of the payer, or another row of the file, is sent only if the user confirmed
//! that row against that payment. A confirmation never covers a later row or a later payment.
//!
//! A row whose `payment_id` is in the ledger is never sent. It matches no payment with an unrelated id.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, bail, ensure};
use mesa_api::ReadOptions;
use mesa_api::methods::GetSlot;
use mesa_client::SignedTransaction;
use mesa_types::{Instruction, Transaction};

use super::earlier_payments::{EarlierPayment, NodeCache, PaymentRecord, Search, Transfer};
use super::matching::MatchIndex;
use super::node_searches::retry_search;
use super::payment_ids::split_payment_id;
use super::sheet::{MAX_REPORTED_ERRORS, Payment};
use crate::wallet::format::{escape_for_terminal, format_time};
use crate::wallet::journal::{Action, Attempt, Cutoff, Decisions, FinalOutcome, JournalState, RowKey};
use crate::wallet::sender::Sender;

/// Returns the index of the latest of `payments` whose reference each of `transfers` matches.
fn match_references(
    transfers: &[Transfer<'_>],
    payments: &[EarlierPayment],
    has_ids: bool,
) -> Vec<Option<usize>> {
    if payments.is_empty() {
        return vec![None; transfers.len()];
    }
    let mut match_index = MatchIndex::new(has_ids);
    for (index, earlier) in payments.iter().enumerate() {
        for payment in [&earlier.payment].into_iter().chain(&earlier.capture) {
            match_index.insert_payment(payment, earlier.is_recent, index);
        }
    }
    transfers.iter().map(|transfer| match_index.find_match(&transfer.row.payment)).collect()
}

/// Returns the latest payment that each of `transfers` matches. `payments` are oldest first.
///
/// An edit may change references beyond recognition. So recent payments match with any reference, if most of a list
/// of several rows then matches. A live or captured hold without a record matches with any reference, and a row
/// with a `payment_id` also with any amount.
fn match_payments<'a>(
    transfers: &[Transfer<'_>],
    payments: &'a [EarlierPayment],
) -> Vec<Option<&'a EarlierPayment>> {
    let has_ids = transfers.iter().any(|transfer| transfer.row.payment_id.is_some());
    let matches = match_references(transfers, payments, has_ids);
    let matched_indexes: HashSet<_> = matches.iter().flatten().collect();
    let mut recent_indexes = HashMap::<_, Vec<_>>::new();
    for (index, EarlierPayment { payment, is_recent, .. }) in payments.iter().enumerate() {
        let is_identified = has_ids && split_payment_id(&payment.reference).is_some();
        if *is_recent && !is_identified && !matched_indexes.contains(&index) {
            recent_indexes.entry((payment.wallet, payment.asset, payment.amount)).or_default().push(index);
        }
    }
    let list_matches = Vec::from_iter(transfers.iter().zip(&matches).map(|(transfer, found)| {
        let row = &transfer.row.payment;
        found.or_else(|| recent_indexes.get_mut(&(row.wallet, row.asset, row.amount))?.pop())
    }));
    let is_copy = list_matches.iter().flatten().count() > (transfers.len() / 2).max(1);
    let matches = if is_copy { list_matches } else { matches };
    let build_key = |payment: &Payment| (payment.wallet, payment.asset, (!has_ids).then_some(payment.amount));
    let pruned_holds: HashMap<_, _> = (payments.iter().filter(|earlier| earlier.has_unknown_reference))
        .map(|hold| (build_key(&hold.payment), hold))
        .collect();
    let select_payment = |(transfer, index): (&Transfer<'_>, Option<usize>)| {
        let pruned_hold = pruned_holds.get(&build_key(&transfer.row.payment)).copied();
        pruned_hold
            .into_iter()
            .chain(index.map(|index| &payments[index]))
            // An inherited hold has height 0, but may be later than every payment of the earlier chains.
            .max_by_key(|earlier| (earlier.height, earlier.earlier_position.is_none()))
    };
    transfers.iter().zip(matches).map(select_payment).collect()
}

fn index_payment_ids(payments: &[EarlierPayment]) -> HashMap<&str, &EarlierPayment> {
    (payments.iter())
        .filter_map(|earlier| Some((split_payment_id(&earlier.payment.reference)?.1, earlier)))
        .collect()
}

/// Describes, for each of `transfers`, a payment that it matches and that its item of `cutoffs` does not cover.
pub fn describe_conflicts(
    transfers: &[Transfer<'_>],
    cutoffs: &[Option<Cutoff>],
    payments: &[EarlierPayment],
) -> Vec<Option<String>> {
    let id_payments = index_payment_ids(payments);
    let describe_conflict = |(index, found): (usize, Option<&EarlierPayment>)| {
        let (row, cutoff) = (transfers[index].row, cutoffs[index]);
        if let Some(earlier) = row.payment_id.as_deref().and_then(|id| id_payments.get(id)) {
            let is_changed = earlier.has_other_terms || earlier.payment != row.payment;
            let note = if is_changed {
                ", which has its payment_id and other terms; if the row is a new payment, give it a new payment_id"
            } else {
                ", which has its payment_id"
            };
            return Some(describe_payment(earlier, row, false) + note);
        }
        let earlier = found.filter(|earlier| !cutoff.is_some_and(|cutoff| earlier.is_before(cutoff)))?;
        Some(describe_payment(earlier, row, cutoff.is_some()))
    };
    match_payments(transfers, payments).into_iter().enumerate().map(describe_conflict).collect()
}

/// Lists the lines of the `transfers` that match one of `payments`, in order, each with a description of it.
pub fn list_conflicts(transfers: &[Transfer<'_>], payments: &[EarlierPayment]) -> Vec<(u64, String)> {
    let conflicts =
        transfers.iter().zip(describe_conflicts(transfers, &vec![None; transfers.len()], payments));
    let mut conflicts =
        Vec::from_iter(conflicts.filter_map(|(transfer, conflict)| Some((transfer.line, conflict?))));
    conflicts.sort();
    conflicts
}

/// What the options of one run add to the decisions of the earlier runs.
pub struct Choices<'a> {
    /// The rows that `--pay-again` confirms in this run.
    confirmed_rows: HashSet<&'a RowKey>,
    used_lines: BTreeSet<u64>,
    has_confirmed_all: bool,
    skips_paid: bool,
}

/// The ledger shows rows as paid, so the run stops.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct MatchedRows {
    message: String,
    /// The payment that each line matches, even if the run would have counted that line as paid.
    pub payments: HashMap<u64, String>,
}

/// What a run sends and journals.
pub struct Plan<'a> {
    pub transfers: Vec<Transfer<'a>>,
    /// The rows that `--skip-paid` counts as paid.
    pub skipped: Vec<Attempt>,
    pub decisions: Decisions,
}

impl<'a> Choices<'a> {
    /// `pay_again` lists lines, or is empty for all `rows`. Until the payout is complete, each line and the empty list
    /// count once, so that the repetition of an interrupted command confirms nothing new.
    pub fn new(
        rows: &'a [(u64, RowKey)],
        journal_state: &JournalState,
        pay_again: Option<&[u64]>,
        skips_paid: bool,
    ) -> anyhow::Result<Self> {
        let Decisions { used_lines, has_confirmed_all, confirmations, .. } = &journal_state.decisions;
        let find_row = |line: &u64| {
            let index = rows.binary_search_by_key(line, |row| row.0).ok();
            index
                .map(|index| &rows[index])
                .with_context(|| format!("--pay-again names line {line}, which has no row"))
        };
        let mut named_rows = match pay_again {
            Some([]) if !has_confirmed_all => rows.iter().collect(),
            lines => {
                let lines = lines.into_iter().flatten().filter(|line| !used_lines.contains(line));
                lines.map(find_row).collect::<anyhow::Result<Vec<_>>>()?
            }
        };
        // Version 2 did not journal lines, so naming a row that it confirmed may be a repetition.
        let version_2_rows: HashSet<_> = confirmations
            .iter()
            .filter(|(_, cutoff)| matches!(cutoff, Cutoff::Nonce(_)))
            .map(|(row, _)| row)
            .collect();
        named_rows.retain(|(_, row)| !version_2_rows.contains(row));
        let attempts = journal_state.index_rows();
        let is_sent = |row: &RowKey| attempts.get(row).is_some_and(|attempt| attempt.may_have_applied());
        let is_unfinished_import = journal_state.is_import()
            && !(journal_state.list_unresolved().is_empty() && rows.iter().all(|(_, row)| is_sent(row)));
        for (line, row) in &named_rows {
            ensure!(
                is_unfinished_import || !is_sent(row),
                "--pay-again covers line {line}, which this payout has already sent, so this run paid nothing; \
                 give a new payout a new --id, or name only unpaid lines"
            );
        }
        Ok(Self {
            confirmed_rows: named_rows.into_iter().map(|(_, row)| row).collect(),
            used_lines: used_lines.iter().chain(pay_again.into_iter().flatten()).copied().collect(),
            has_confirmed_all: *has_confirmed_all || pay_again.is_some_and(<[_]>::is_empty),
            skips_paid,
        })
    }

    pub fn has_new_confirmation(&self) -> bool {
        !self.confirmed_rows.is_empty()
    }

    /// Returns the confirmation of each of `transfers`. Those of this run cover the blocks below `end_height`.
    fn list_cutoffs(
        &self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
        end_height: u64,
    ) -> Vec<Option<Cutoff>> {
        let cutoffs: HashMap<_, _> =
            journal_state.decisions.confirmations.iter().map(|(row, cutoff)| (row, *cutoff)).collect();
        let find_cutoff = |Transfer { row, .. }: &Transfer<'_>| {
            self.confirmed_rows
                .contains(row)
                .then_some(Cutoff::Height(end_height))
                .or(cutoffs.get(row).copied())
        };
        transfers.iter().map(find_cutoff).collect()
    }

    /// Returns the cutoffs below which a search may omit payments. No confirmation covers a `payment_id`.
    pub fn list_search_cutoffs(
        &self,
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
        end_height: u64,
    ) -> Vec<Option<Cutoff>> {
        let cutoffs = transfers.iter().zip(self.list_cutoffs(transfers, journal_state, end_height));
        cutoffs.map(|(transfer, cutoff)| cutoff.filter(|_| transfer.row.payment_id.is_none())).collect()
    }

    /// Selects the payment that `--skip-paid` assigns to each of `transfers`: an equal one that no confirmation covers.
    /// A row with a `payment_id` always gets an equal one.
    fn select_skipped<'p>(
        &self,
        transfers: &[Transfer<'_>],
        cutoffs: &[Option<Cutoff>],
        payments: &'p [EarlierPayment],
        journal_state: &JournalState,
    ) -> Vec<Option<&'p EarlierPayment>> {
        // Version 1 did not journal --pay-again, so the user may have confirmed every payment before its first.
        let import_cutoff = journal_state.attempts.first().filter(|_| journal_state.is_import());
        let import_cutoff = import_cutoff.map(|attempt| Cutoff::Nonce(attempt.transaction.envelope.nonce));
        let skips_paid =
            self.skips_paid || transfers.iter().any(|transfer| transfer.row.payment_id.is_some());
        let mut equal_payments = HashMap::<_, Vec<_>>::new();
        for (index, earlier) in payments.iter().enumerate() {
            if let Some(payment) = earlier.get_paid_row().filter(|_| skips_paid && !earlier.is_live_hold) {
                equal_payments.entry(payment).or_default().push(index);
            }
        }
        let take_payment = |(transfer, cutoff): (&Transfer<'_>, &Option<Cutoff>)| {
            let cutoff = cutoff.or(import_cutoff).filter(|_| transfer.row.payment_id.is_none());
            let indexes = equal_payments.get_mut(&transfer.row.payment)?;
            let index =
                indexes.pop_if(|index| !cutoff.is_some_and(|cutoff| payments[*index].is_before(cutoff)))?;
            Some(&payments[index])
        };
        transfers.iter().zip(cutoffs).map(take_payment).collect()
    }

    /// Applies the rule to `transfers`, which are the unsent ones of `rows`, and to the `payments` of a search that
    /// began when the chain ended below `end_height`.
    pub fn plan_transfers(
        &self,
        rows: &'a [(u64, RowKey)],
        transfers: &[Transfer<'a>],
        payments: &[EarlierPayment],
        journal_state: &JournalState,
        end_height: u64,
    ) -> anyhow::Result<Plan<'a>> {
        let cutoffs = self.list_cutoffs(transfers, journal_state, end_height);
        let skipped = self.select_skipped(transfers, &cutoffs, payments, journal_state);
        let decisions = Decisions {
            used_lines: self.used_lines.clone(),
            has_confirmed_all: self.has_confirmed_all,
            end_height: Some(end_height),
            ..Decisions::default()
        };
        let (mut plan, mut conflicts) =
            (Plan { transfers: Vec::new(), skipped: Vec::new(), decisions }, Vec::new());
        let (mut envelopes, id_payments) = (HashMap::new(), index_payment_ids(payments));
        let mut has_overridable_conflict = false;
        let descriptions = describe_conflicts(transfers, &cutoffs, payments);
        for (index, conflict) in descriptions.iter().enumerate() {
            let (transfer @ Transfer { line, row, .. }, cutoff) = (transfers[index], cutoffs[index]);
            if let Some(PaymentRecord { id, transaction, payment_index, slot, earlier_chain_id, .. }) =
                skipped[index].and_then(|earlier| earlier.record.as_ref())
            {
                let decode_envelope = || Some(Transaction::decode(&transaction.0).ok()?.body.envelope);
                let envelope = envelopes.entry(id).or_insert_with(decode_envelope).with_context(|| {
                    format!("cannot skip line {line}: transaction {id} has an unknown version or instruction; upgrade mesa")
                })?;
                let ending = Some(FinalOutcome::Applied { slot: *slot });
                plan.skipped.push(Attempt {
                    transaction: SignedTransaction { id: *id, envelope, bytes: transaction.0.clone() },
                    payment_index: *payment_index,
                    row: Some(row.clone()),
                    ending,
                    earlier_chain_id: *earlier_chain_id,
                });
                continue;
            }
            match conflict {
                Some(description) => {
                    has_overridable_conflict |=
                        row.payment_id.as_deref().is_none_or(|id| !id_payments.contains_key(id));
                    conflicts.push((line, description.clone()));
                }
                None => plan.transfers.push(transfer),
            }
            plan.decisions.confirmations.extend(cutoff.map(|cutoff| (row.clone(), cutoff)));
        }
        let import_note = if journal_state.is_import() {
            ". An earlier release began this payout, so --skip-paid omits only later payments; remove other paid rows"
        } else {
            ""
        };
        let remedy = if has_overridable_conflict {
            "Pass --pay-again=LINE,... for those that are new payments (--pay-again for all), \
             and --skip-paid to omit the others whose reference is equal too"
        } else {
            "No option pays a payment_id twice, so correct or remove these rows"
        };
        if !conflicts.is_empty() {
            let message = format!(
                "the ledger already shows {} of the {} unpaid rows as paid, so this run stopped:{}\n{remedy}{import_note}",
                conflicts.len(),
                transfers.len(),
                format_conflicts(&conflicts)
            );
            let payments = transfers
                .iter()
                .zip(descriptions)
                .filter_map(|(transfer, text)| Some((transfer.line, text?)));
            bail!(MatchedRows { message, payments: payments.collect() });
        }
        plan.decisions.repeated_rows = self.check_repeated_rows(rows, &plan.transfers, journal_state)?;
        // A batch pays from one account, and the journal stores it once for consecutive rows.
        plan.transfers.sort_by_key(|transfer| (transfer.leg.from, &transfer.row.payment));
        plan.skipped.sort_by_key(|attempt| attempt.transaction.id);
        Ok(plan)
    }

    /// Refuses each of `transfers` that matches a paid, accepted or preceding row, unless this run confirms it. Returns
    /// the rows that later runs accept.
    fn check_repeated_rows(
        &self,
        rows: &[(u64, RowKey)],
        transfers: &[Transfer<'_>],
        journal_state: &JournalState,
    ) -> anyhow::Result<HashSet<RowKey>> {
        let unsent_rows: HashSet<_> = transfers.iter().map(|transfer| transfer.row).collect();
        let is_new =
            |row: &RowKey| unsent_rows.contains(row) && !journal_state.decisions.repeated_rows.contains(row);
        // A row without a reference matches every other, but not the reverse.
        let mut indexes = Vec::from_iter(0..rows.len());
        indexes.sort_by_cached_key(|index| {
            (is_new(&rows[*index].1), rows[*index].1.payment.reference.is_empty())
        });
        let has_ids = rows.iter().any(|(_, row)| row.payment_id.is_some());
        let (mut row_index, mut repeated_rows, mut conflicts) =
            (MatchIndex::new(has_ids), HashSet::new(), Vec::new());
        for index in indexes {
            let (line, row) = &rows[index];
            if let Some((other_line, other_row)) =
                row_index.find_match(&row.payment).map(|index| &rows[index])
            {
                if is_new(row) && !self.confirmed_rows.contains(row) {
                    conflicts.push((*line, format!("matches line {other_line}")));
                }
                repeated_rows
                    .extend([row, other_row].into_iter().filter(|row| unsent_rows.contains(row)).cloned());
            }
            row_index.insert_row(&row.payment, index);
        }
        conflicts.sort();
        ensure!(
            conflicts.is_empty(),
            "{} rows repeat another row, so the file may hold the list twice, and this run stopped:{}\n\
             Remove them, or pass --pay-again=LINE,... for those that are further payments (--pay-again for all)",
            conflicts.len(),
            format_conflicts(&conflicts)
        );
        let accepted_rows =
            journal_state.decisions.repeated_rows.iter().filter(|row| unsent_rows.contains(row));
        repeated_rows.extend(accepted_rows.cloned());
        Ok(repeated_rows)
    }
}

fn describe_payment(earlier: &EarlierPayment, row: &RowKey, is_row_confirmed: bool) -> String {
    let Some(record) = earlier.record.as_ref().filter(|_| !earlier.has_unknown_reference) else {
        let subject = match earlier.is_live_hold {
            true => format!("live hold {}", earlier.nonce.unwrap_or_default()),
            false => format!("a hold that was captured at height {}", earlier.height),
        };
        let terms = if row.payment_id.is_some() { "recipient" } else { "recipient and amount" };
        return format!(
            "{subject} has its {terms}, and a reference that is pruned, or precedes a restore or --trusted-set"
        );
    };
    format!(
        "{} at {} with reference \"{}\"{} by transaction {}{}",
        if earlier.is_live_hold { "held for capture" } else { "paid" },
        format_time(record.timestamp_ms),
        escape_for_terminal(&earlier.payment.reference),
        earlier.capture.as_ref().map_or(String::new(), |capture| format!(
            " (captured as \"{}\")",
            escape_for_terminal(&capture.reference)
        )),
        record.id,
        if is_row_confirmed {
            ", after the --pay-again of an earlier run, whose repetition does not cover it"
        } else {
            ""
        }
    )
}

pub fn format_conflicts(conflicts: &[(u64, String)]) -> String {
    conflicts
        .iter()
        .take(MAX_REPORTED_ERRORS)
        .map(|(line, cause)| format!("\n  line {line}: {cause}"))
        .collect()
}

/// Selects how to end the unresolved transactions of a journal. A payout's are sent again only if no payment since its
/// search matches one of them.
pub async fn select_action(sender: &Sender, journal_state: &JournalState) -> anyhow::Result<Action> {
    let (mut transfers, mut expiry_slot) = (Vec::new(), None);
    for (attempt, instruction) in journal_state.list_instructions(|attempt, _| attempt.ending.is_none())? {
        if let (Some(row), Instruction::Transfer { leg, .. }) = (&attempt.row, instruction) {
            transfers.push(Transfer { line: 0, row, leg });
            expiry_slot = expiry_slot.max(Some(attempt.transaction.envelope.expiry.get_last_slot()));
        }
    }
    let Some(expiry_slot) = expiry_slot else { return Ok(Action::Resend) };
    // The quorum round excludes the state of a halted or lagging validator.
    let slot = sender.get_client().read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
    let Some(first_height) = journal_state.decisions.end_height.filter(|_| expiry_slot > slot) else {
        return Ok(Action::Cancel);
    };
    let node_cache = NodeCache::default();
    let search = Search::new(sender, &node_cache, &transfers, journal_state, first_height, slot);
    Ok(if has_later_match(&search).await? { Action::Cancel } else { Action::Resend })
}

/// Whether a payment from the first height of `search` on matches one of its rows.
pub async fn has_later_match(search: &Search<'_>) -> anyhow::Result<bool> {
    let payments = retry_search(search.client, async || search.list_proven_payments().await).await;
    let mut payments = payments.context("cannot search the ledger for later payments")?;
    payments.retain(|earlier| !earlier.is_before(Cutoff::Height(search.first_height)));
    Ok(!list_conflicts(search.transfers, &payments).is_empty())
}

#[cfg(test)]
mod tests {
    use mesa_types::{AccountId, AssetId, Leg, WalletId};

    use super::*;

    #[test]
    fn confirmed_payment_of_an_earlier_chain_hides_no_inherited_hold() {
        let payment =
            Payment { wallet: WalletId(2), asset: AssetId::FEE, amount: 7, reference: "RENT".into() };
        let row = RowKey { payment: payment.clone(), occurrence: 0, payment_id: None };
        let transfers =
            [Transfer { line: 2, row: &row, leg: Leg { from: AccountId(3), to: AccountId(6), amount: 7 } }];
        let paid = EarlierPayment {
            payment,
            capture: None,
            record: None,
            has_unknown_reference: false,
            is_recent: false,
            is_live_hold: false,
            is_capture_total: false,
            has_other_terms: false,
            height: 0,
            earlier_position: Some((0, 5)),
            nonce: Some(0),
        };
        let mut hold = EarlierPayment {
            has_unknown_reference: true,
            is_live_hold: true,
            earlier_position: None,
            nonce: Some(1),
            ..paid.clone()
        };
        hold.payment.reference.clear();
        let (cutoffs, payments) = ([Some(Cutoff::EarlierChain { generation: 0, height: 10 })], [paid, hold]);
        assert_eq!(describe_conflicts(&transfers, &cutoffs, &payments[..1]), [None]);
        assert!(
            describe_conflicts(&transfers, &cutoffs, &payments)[0].as_ref().unwrap().contains("live hold 1")
        );
    }
}
