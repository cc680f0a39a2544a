//! Finds the rows of a payout that the ledger shows as paid, whichever file, directory or machine paid them.

use std::collections::{HashMap, HashSet};

use anyhow::bail;
use mesa_api::{Response, WalletInfo};
use mesa_client::{Client, SignedTransaction};
use mesa_types::{AccountId, Leg, Slot, TransactionId};

use super::journal::RowKey;
use super::sheet::MAX_REPORTED_ERRORS;
use crate::user::account_history::AccountHistory;
use crate::user::format::{escape_for_terminal, format_time};
use crate::user::postings::Posting;

/// A row that no journal entry has paid.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub line: u64,
    pub row: &'a RowKey,
    pub leg: Leg,
}

/// A transfer in the ledger that resembles a row.
pub struct EarlierPayment {
    pub transaction: SignedTransaction,
    pub slot: Slot,
    pub reference: String,
    timestamp_ms: u64,
}

/// Removes what saving a file again may change in a reference: case, punctuation, leading zeros, and the characters
/// that another encoding garbles.
fn normalize_reference(reference: &str) -> String {
    let has_ascii_letter = reference.contains(|character: char| character.is_ascii_alphabetic());
    let is_kept =
        |character: &char| character.is_alphanumeric() && (character.is_ascii() || !has_ascii_letter);
    let text: String = reference.chars().filter(is_kept).collect();
    text.trim_start_matches('0').to_lowercase()
}

fn build_key(to: AccountId, amount: u64, reference: &str) -> (AccountId, u64, String) {
    (to, amount, normalize_reference(reference))
}

/// Returns, for each of `transfers`, an earlier payment of `payer` with its recipient, its amount and a similar
/// reference. Each payment matches one row at most, and those in `journaled_ids` match none.
pub async fn find_earlier_payments(
    client: &Client,
    payer: &Response<WalletInfo>,
    transfers: &[Transfer<'_>],
    journaled_ids: &HashSet<TransactionId>,
    since_ms: Option<u64>,
) -> anyhow::Result<Vec<Option<EarlierPayment>>> {
    let get_key =
        |Transfer { row, leg, .. }: &Transfer<'_>| build_key(leg.to, leg.amount, &row.payment.reference);
    let mut candidates: HashMap<_, Vec<_>> =
        transfers.iter().map(|transfer| (get_key(transfer), Vec::new())).collect();
    let is_source = |account: AccountId| transfers.iter().any(|transfer| transfer.leg.from == account);
    for account in payer.value.accounts.iter().filter(|account| is_source(account.id)) {
        let history = AccountHistory { client, latest: Response { context: payer.context, value: *account } };
        let (first_height, opening_balance) = match since_ms {
            // What precedes the period may be pruned.
            Some(since_ms) => {
                let height = history.find_height(since_ms).await?;
                (height, history.read_closing_balance(height).await?)
            }
            None => (1, history.read_opening_balance(1).await?),
        };
        let collect_candidates = async |postings: Vec<Posting<'_>>| {
            for Posting { record, kind, other_account, amount, .. } in postings {
                let ("transfer", Some(to), Ok(amount)) = (kind, other_account, u64::try_from(-amount)) else {
                    continue;
                };
                if let Some(payments) = candidates.get_mut(&build_key(to, amount, &record.reference))
                    && !journaled_ids.contains(&record.receipt.id)
                {
                    payments.push(EarlierPayment {
                        transaction: SignedTransaction::decode(
                            &client.get_genesis().chain_id,
                            record.transaction.0.clone(),
                        )?,
                        slot: record.slot,
                        reference: record.reference.clone(),
                        timestamp_ms: record.timestamp_ms,
                    });
                }
            }
            Ok(())
        };
        history
            .visit_postings(first_height..history.get_end_height(), opening_balance, collect_candidates)
            .await?;
    }
    // Equal references match first, so that a similar row does not take another row's payment.
    let mut matches: Vec<_> = transfers
        .iter()
        .map(|transfer| {
            let payments = candidates.get_mut(&get_key(transfer))?;
            let index =
                payments.iter().rposition(|payment| payment.reference == transfer.row.payment.reference)?;
            Some(payments.remove(index))
        })
        .collect();
    for (transfer, found) in transfers.iter().zip(&mut matches).filter(|(_, found)| found.is_none()) {
        *found = candidates.get_mut(&get_key(transfer)).and_then(Vec::pop);
    }
    Ok(matches)
}

/// Fails with the first few of `conflicts`, each under its line, unless there is none.
pub fn report_earlier_payments(conflicts: &[(u64, EarlierPayment)], row_count: usize) -> anyhow::Result<()> {
    if conflicts.is_empty() {
        return Ok(());
    }
    let format_conflict = |(line, payment): &(u64, EarlierPayment)| {
        let (time, reference) = (format_time(payment.timestamp_ms), escape_for_terminal(&payment.reference));
        format!(
            "\n  line {line}: paid at {time} with reference \"{reference}\" by transaction {}",
            payment.transaction.id
        )
    };
    bail!(
        "the ledger already shows {} of the {row_count} unpaid rows as paid, so this run paid nothing:{}\n\
         Pass --pay-again if these are new payments, or --skip-paid to omit the rows whose reference is equal too",
        conflicts.len(),
        conflicts.iter().take(MAX_REPORTED_ERRORS).map(format_conflict).collect::<String>()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_match_across_saves_but_not_across_periods() {
        for (first, second) in
            [("00123", "123"), ("Gebühr", "GebÃ¼hr"), ("Gebühr", "Geb?hr"), ("INV-1", "inv 1")]
        {
            assert_eq!(normalize_reference(first), normalize_reference(second));
        }
        for (first, second) in [("January", "February"), ("INV-1", "INV-10"), ("一月", "二月")] {
            assert_ne!(normalize_reference(first), normalize_reference(second));
        }
    }
}
