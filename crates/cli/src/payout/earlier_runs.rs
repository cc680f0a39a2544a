//! Compares the rows that a stopped payout has paid with the payments since its last search.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::Context;
use mesa_api::ReadOptions;
use mesa_types::{Instruction, Slot};

use super::duplicates::list_conflicts;
use super::earlier_chains::{EarlierChains, restore_hold_references};
use super::earlier_payments::{COPY_PERIOD_MS, EarlierPayment, NodeCache, Search, Transfer, is_pruned};
use super::later_payments::{SEARCH_ERROR, report_repetitions, search_new_blocks};
use super::results::find_last_paid_slot;
use crate::wallet::journal::{FinalOutcome, Journal, JournalState, Record, RowKey};
use crate::wallet::sender::Sender;

/// How often a search of the retained blocks starts, if the nodes prune its first one meanwhile.
const MAX_RETAINED_SEARCHES: usize = 3;

/// Whether a payment in `slot` can repeat a row of a stopped run whose last row has `paid_slot`. A later payment may be
/// next week's.
fn is_in_copy_period(slot: Slot, paid_slot: Slot, slot_duration_ms: u64) -> bool {
    slot.0 <= paid_slot.0 + COPY_PERIOD_MS / slot_duration_ms
}

/// Lists the `rows` that the attempts at `indexes` have paid.
fn list_paid_rows<'r>(
    rows: &'r [(u64, RowKey)],
    journal_state: &JournalState,
    indexes: Range<usize>,
) -> anyhow::Result<Vec<Transfer<'r>>> {
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let lines = HashMap::<_, _>::from_iter(rows.iter().map(|(line, row)| (row, *line)));
    let attempts = journal_state.list_instructions(|_, _| true)?;
    let paid =
        attempts[indexes].iter().filter_map(|(attempt, instruction)| match (&attempt.ending, instruction) {
            (Some(FinalOutcome::Applied { .. }), Instruction::Transfer { leg, .. }) => {
                let (row, line) = lines.get_key_value(attempt.row.as_ref()?)?;
                Some(Transfer { line: *line, row, leg: *leg })
            }
            _ => None,
        });
    Ok(paid.collect())
}

/// Runs `search`, whose first height is pruned, from the first retained height up to `max_height`. Returns the heights
/// that it has covered, and the payments.
async fn search_retained_blocks(
    search: &Search<'_>,
    max_height: u64,
) -> anyhow::Result<(Range<u64>, Vec<EarlierPayment>)> {
    // Each request for a pruned height waits for every node of its client.
    let client = search.client.connect_responsive_nodes().await?;
    let (mut pruned_height, mut search_count) = (search.first_height, 0);
    loop {
        let mut first_height = max_height;
        while pruned_height + 1 < first_height {
            let height = pruned_height.midpoint(first_height);
            match is_pruned(&client, height, search.options).await {
                true => pruned_height = height,
                false => first_height = height,
            }
        }
        search_count += 1;
        match search_new_blocks(&Search { first_height, ..*search }).await {
            Err(_)
                if search_count < MAX_RETAINED_SEARCHES
                    && is_pruned(&client, first_height, search.options).await =>
            {
                pruned_height = first_height
            }
            result => return result.map(|(end_height, payments)| (first_height..end_height, payments)),
        }
    }
}

/// Returns the `rows` that the earlier runs of an unfinished payout have paid. If pruning has left a gap in their
/// comparison, also returns the height at which it resumes, or `u64::MAX` if no block was compared. Fails once if another
/// payer has also paid one of them. Every transaction of `journal` must have its ending.
pub async fn check_earlier_runs<'r>(
    sender: &Sender,
    node_cache: &NodeCache,
    rows: &'r [(u64, RowKey)],
    journal: &mut Journal,
) -> anyhow::Result<(Vec<Transfer<'r>>, Option<u64>)> {
    let (client, journal_state) = (sender.get_client(), journal.get_state());
    let compared_height = journal_state.compared_height.or(journal_state.decisions.end_height);
    let paid_indexes = journal_state.completed_attempt_count..journal_state.attempts.len();
    let paid = list_paid_rows(rows, journal_state, compared_height.map_or(0..0, |_| paid_indexes.clone()))?;
    // The rows of this chain were checked against the earlier chains before they were sent.
    let pending = journal_state.pending_comparison.as_ref();
    let inherited_indexes = pending.map_or(0..0, |pending| pending.attempt_indexes.clone());
    let inherited = list_paid_rows(rows, journal_state, inherited_indexes.clone())?;
    let transfers = [&paid[..], &inherited].concat();
    if transfers.is_empty() {
        return Ok((paid, None));
    }
    let latest = client.get_verified_catalog(ReadOptions::FINALIZED).await.context(SEARCH_ERROR)?.context;
    let paid_slot = find_last_paid_slot(journal_state);
    let first_height = compared_height.filter(|_| !paid.is_empty()).unwrap_or(latest.height + 1);
    let end_slot = paid_slot.unwrap_or_default().max(latest.slot);
    let search = Search::new(sender, node_cache, &transfers, journal_state, first_height, end_slot);
    let mut earlier_chains = None;
    if let Some(cutoff) = pending.map(|pending| pending.cutoff) {
        // An archive may lack those blocks for good, so the run continues.
        match EarlierChains::search_chains(
            &Search { transfers: &inherited, ..search },
            &[Some(cutoff)],
            u64::MAX,
        )
        .await
        {
            Ok(chains) => earlier_chains = Some((chains, cutoff)),
            Err(error) => eprintln!(
                "Warning: the {} rows that earlier runs paid were not compared with the payments before the \
                 recovery, which the next run tries again: {error:#}",
                inherited.len()
            ),
        }
    }
    let search = match &earlier_chains {
        Some((chains, _)) => chains.continue_search(search),
        None => search,
    };
    let has_gap = !paid.is_empty() && is_pruned(client, first_height, search.options).await;
    let (heights, found) = if has_gap {
        let warning = format!(
            "Warning: the listed nodes have pruned height {first_height}, so the {} rows that earlier runs paid \
             were not compared with the payments from there",
            paid.len()
        );
        match search_retained_blocks(&search, latest.height + 1).await {
            Ok((heights, found)) => {
                eprintln!("{warning} to height {}", heights.start - 1);
                (heights, found)
            }
            Err(error) => {
                eprintln!("{warning} on: {error:#}");
                return Ok((paid, Some(u64::MAX)));
            }
        }
    } else {
        let (end_height, found) = search_new_blocks(&search).await?;
        (first_height..end_height, found)
    };
    let slot_duration_ms = client.get_genesis().genesis.slot_duration_ms;
    let is_uncompared = |payment: &&EarlierPayment| {
        payment.height >= heights.start
            && !journal_state.compared_ranges.iter().any(|range| range.contains(&payment.height))
            && (paid_slot.zip(payment.record.as_ref()))
                .is_none_or(|(paid_slot, record)| is_in_copy_period(record.slot, paid_slot, slot_duration_ms))
    };
    let mut payments = Vec::from_iter(found.iter().filter(is_uncompared).cloned());
    restore_hold_references(&search, &mut payments).await;
    let (mut conflicts, mut records) = (list_conflicts(&paid, &payments), Vec::new());
    match has_gap {
        true => records.extend((!conflicts.is_empty()).then(|| Record::ComparedRange(heights.clone()))),
        false => records.extend((!paid.is_empty()).then_some(Record::Compared(heights.end))),
    }
    if let Some((chains, cutoff)) = &earlier_chains {
        let mut earlier_payments = chains.list_with_live_holds(&found);
        earlier_payments.retain(|payment| !payment.is_before(*cutoff));
        restore_hold_references(&search, &mut earlier_payments).await;
        // A copy of the list may span the recovery.
        if inherited_indexes == paid_indexes {
            earlier_payments.extend(payments);
        }
        conflicts.extend(list_conflicts(&inherited, &earlier_payments));
        conflicts.sort();
        conflicts.dedup_by_key(|(line, _)| *line);
        records.push(Record::ComparedEarlierChains);
    }
    report_repetitions(&conflicts, records, journal)?;
    Ok((paid, has_gap.then_some(heights.end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repetition_counts_until_five_days_after_the_last_paid_row() {
        for (slot_duration_ms, last_slot) in [(10, 43_201_000), (400, 1_081_000)] {
            let results = [999, last_slot, last_slot + 1]
                .map(|slot| is_in_copy_period(Slot(slot), Slot(1000), slot_duration_ms));
            assert_eq!(results, [true, true, false]);
        }
    }
}
