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

/// The significant digits that a spreadsheet keeps of a number.
const SPREADSHEET_DIGIT_COUNT: usize = 15;
/// The numbers under which a spreadsheet stores the days of the years 2000 to 2099.
const DATE_SERIALS: std::ops::Range<i32> = 36_526..73_051;
const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";

/// A row that no journal entry has paid.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub line: u64,
    pub row: &'a RowKey,
    pub leg: Leg,
}

/// A transfer in the ledger that resembles a row.
#[derive(Clone)]
pub struct EarlierPayment {
    pub transaction: SignedTransaction,
    pub slot: Slot,
    pub reference: String,
    timestamp_ms: u64,
}

/// Returns the day, the month and the year in the century, in any order, if `text` is a date as spreadsheets write it.
fn parse_date_fields(text: &str) -> Option<[i16; 3]> {
    if let Some(day_count) = text.parse().ok().filter(|number| DATE_SERIALS.contains(number)) {
        let date = jiff::civil::date(1899, 12, 30) + jiff::Span::new().days::<i32>(day_count);
        return Some([date.day().into(), date.month().into(), date.year() % 100]);
    }
    let parse_field = |field: &str| {
        let is_month = |name: &&str| field.len() >= 3 && name.starts_with(&field.to_lowercase());
        let month =
            (1..).zip(MONTH_NAMES.split(' ')).find(|(_, name)| is_month(name)).map(|(number, _)| number);
        month
            .or_else(|| field.parse::<i16>().ok().filter(|number| *number < 2100))
            .map(|number| number % 2000)
    };
    let fields = text.split(['-', '/', '.', ',', ' ']).filter(|field| !field.is_empty());
    fields.map(parse_field).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Removes what saving a file again may change in a reference: case, punctuation, leading zeros, the characters that
/// another encoding garbles, the format of a date and the digits that a spreadsheet rounds.
fn normalize_reference(reference: &str) -> String {
    if let Some(mut fields) = parse_date_fields(reference) {
        fields.sort();
        return format!("{fields:?}");
    }
    let mut characters = Vec::new();
    for character in reference.chars() {
        // A letter with a combining accent is the same as the accented letter, which is not ASCII.
        if let (Some(letter), '\u{300}'..='\u{36f}') = (characters.last_mut(), character) {
            *letter = char::REPLACEMENT_CHARACTER;
        } else {
            characters.push(character);
        }
    }
    let has_ascii_letter = characters.iter().any(char::is_ascii_alphabetic);
    characters.retain(|character| character.is_alphanumeric() && (character.is_ascii() || !has_ascii_letter));
    let mut text = String::from_iter(characters).trim_start_matches('0').to_lowercase();
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        text.truncate(SPREADSHEET_DIGIT_COUNT);
    }
    text
}

fn build_key(to: AccountId, amount: u64, reference: &str) -> (AccountId, u64, String) {
    (to, amount, normalize_reference(reference))
}

/// Returns, for each of `transfers`, an earlier payment of `payer` with its recipient, its amount and a similar
/// reference. Each payment matches one row at most, and those in `journaled_ids` match none. A whole list also
/// matches if it has gained or lost its references.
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
    // The last field tells whether the earlier payment has no reference.
    let get_loose_key =
        |Transfer { row, leg, .. }: &Transfer<'_>| (leg.to, leg.amount, !row.payment.reference.is_empty());
    let mut loose_candidates: HashMap<_, Vec<_>> =
        transfers.iter().map(|transfer| (get_loose_key(transfer), Vec::new())).collect();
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
                let lists = [
                    candidates.get_mut(&build_key(to, amount, &record.reference)),
                    loose_candidates.get_mut(&(to, amount, record.reference.is_empty())),
                ];
                for payments in
                    lists.into_iter().flatten().filter(|_| !journaled_ids.contains(&record.receipt.id))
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
    let whole_list = transfers.iter().zip(&matches).map(|(transfer, found)| {
        found.clone().or_else(|| loose_candidates.get_mut(&get_loose_key(transfer))?.pop()).map(Some)
    });
    Ok(whole_list.collect::<Option<Vec<_>>>().unwrap_or(matches))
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
        for (first, second) in [
            ("00123", "123"),
            ("2027-01-31", "1/31/27"),
            ("2027-01-31", "Jan 31, 2027"),
            ("2027-01-31", "46418"),
            ("Gebühr", "Gebu\u{308}hr"),
            ("1234567890123456", "1234567890123450"),
            ("Gebühr", "GebÃ¼hr"),
            ("Gebühr", "Geb?hr"),
            ("INV-1", "inv 1"),
        ] {
            assert_eq!(normalize_reference(first), normalize_reference(second));
        }
        for (first, second) in
            [("January", "February"), ("2027-01-31", "2027-03-31"), ("INV-1", "INV-10"), ("一月", "二月")]
        {
            assert_ne!(normalize_reference(first), normalize_reference(second));
        }
    }
}
