//! Finds the rows of a payout that the ledger shows as paid, whichever file, directory or machine paid them.

use std::collections::{HashMap, HashSet};

use anyhow::{bail, ensure};
use mesa_api::encoding::Base64;
use mesa_api::methods::GetBlock;
use mesa_api::{EventInfo, ReadOptions, Response, WalletInfo};
use mesa_types::{AccountId, Leg, Slot, TransactionId};

use super::sheet::MAX_REPORTED_ERRORS;
use crate::user::account_history::AccountHistory;
use crate::user::execution::Sender;
use crate::user::format::{escape_for_terminal, format_time};
use crate::user::journal::RowKey;
use crate::user::postings::Posting;

/// How long a list is recognized without its references: over a long weekend, but not until a weekly payout.
const COPY_PERIOD_MS: u64 = 5 * 24 * 3_600_000;

/// A row with its accounts.
#[derive(Clone, Copy)]
pub struct Transfer<'a> {
    pub line: u64,
    pub row: &'a RowKey,
    pub leg: Leg,
}

/// A transfer in the ledger with a row's recipient and amount.
pub struct EarlierPayment {
    pub id: TransactionId,
    pub transaction: Base64,
    pub slot: Slot,
    pub reference: String,
    timestamp_ms: u64,
}

/// Returns, for each of `transfers`, an earlier payment of `payer` with its recipient, amount and reference. Each
/// payment matches one row at most, and those in `journaled_ids` match none.
///
/// Saving a file again may rewrite its references. So recent payments match with any reference, if most of a list of
/// several rows then matches.
pub async fn find_earlier_payments(
    sender: &Sender,
    payer: &Response<WalletInfo>,
    transfers: &[Transfer<'_>],
    journaled_ids: &HashSet<TransactionId>,
    since_ms: Option<u64>,
) -> anyhow::Result<Vec<Option<EarlierPayment>>> {
    let client = sender.get_client();
    let legs: HashSet<_> = transfers.iter().map(|Transfer { leg, .. }| (leg.to, leg.amount)).collect();
    let mut payments: HashMap<_, Vec<_>> = HashMap::new();
    let is_source = |account: AccountId| transfers.iter().any(|transfer| transfer.leg.from == account);
    for account in payer.value.accounts.iter().filter(|account| is_source(account.id)) {
        let history = AccountHistory { client, latest: Response { context: payer.context, value: *account } };
        let first_height = match since_ms {
            Some(since_ms) => history.find_height(since_ms).await?,
            None => 1,
        };
        ensure!(
            since_ms.is_none() || first_height < history.get_end_height(),
            "--since is after the latest block, expected a time in the past"
        );
        if let (1, Some(predecessor)) = (first_height, &sender.state.predecessor) {
            bail!(
                "this chain was restored from chain {}, whose payments are only on its archive; look the rows up there, \
                 then set --since to a time after the restore",
                predecessor.chain_id
            );
        }
        let opening_balance = match first_height {
            1 => history.read_opening_balance(1).await?,
            // What precedes the period may be pruned.
            height => history.read_closing_balance(height).await?,
        };
        let collect_payments = async |postings: Vec<Posting<'_>>| {
            for Posting { record, kind, other_account, amount, .. } in postings {
                // An unknown instruction counts as a payment if it credits a row's recipient with the debited amount.
                let recipient = match kind {
                    "transfer" => other_account,
                    "unknown" => record.receipt.events.iter().find_map(|event| match event {
                        EventInfo::Credit(credit)
                            if i128::from(credit.amount) == -amount
                                && legs.contains(&(credit.account, credit.amount)) =>
                        {
                            Some(credit.account)
                        }
                        _ => None,
                    }),
                    _ => None,
                };
                if let (Some(to), Ok(amount)) = (recipient, u64::try_from(-amount))
                    && legs.contains(&(to, amount))
                    && !journaled_ids.contains(&record.receipt.id)
                {
                    payments.entry((to, amount, record.reference.clone())).or_default().push(
                        EarlierPayment {
                            id: record.receipt.id,
                            transaction: record.transaction.clone(),
                            slot: record.slot,
                            reference: record.reference.clone(),
                            timestamp_ms: record.timestamp_ms,
                        },
                    );
                }
            }
            Ok(())
        };
        history
            .visit_postings(first_height..history.get_end_height(), opening_balance, collect_payments)
            .await?;
    }
    let take_equal = |Transfer { row, leg, .. }: &Transfer<'_>| {
        payments.get_mut(&(leg.to, leg.amount, row.payment.reference.clone()))?.pop()
    };
    let mut matches: Vec<_> = transfers.iter().map(take_equal).collect();
    let now_ms = client.read(&GetBlock { height: None }, ReadOptions::CONFIRMED).await?.value.timestamp_ms;
    let mut recent_payments: HashMap<_, Vec<_>> = HashMap::new();
    for ((to, amount, _), mut remaining) in payments {
        remaining.retain(|payment| now_ms.saturating_sub(payment.timestamp_ms) < COPY_PERIOD_MS);
        recent_payments.entry((to, amount)).or_default().append(&mut remaining);
    }
    let unmatched = transfers.iter().enumerate().filter(|(index, _)| matches[*index].is_none());
    let recent_matches: Vec<_> = unmatched
        .filter_map(|(index, Transfer { leg, .. })| {
            Some((index, recent_payments.get_mut(&(leg.to, leg.amount))?.pop()?))
        })
        .collect();
    if matches.iter().flatten().count() + recent_matches.len() > (transfers.len() / 2).max(1) {
        recent_matches.into_iter().for_each(|(index, payment)| matches[index] = Some(payment));
    }
    Ok(matches)
}

/// Fails with the first few of `conflicts`, each under its line, unless there is none.
pub fn report_earlier_payments(conflicts: &[(u64, EarlierPayment)], row_count: usize) -> anyhow::Result<()> {
    let format_conflict = |(line, payment): &(u64, EarlierPayment)| {
        let (time, reference) = (format_time(payment.timestamp_ms), escape_for_terminal(&payment.reference));
        format!(
            "\n  line {line}: paid at {time} with reference \"{reference}\" by transaction {}",
            payment.id
        )
    };
    ensure!(
        conflicts.is_empty(),
        "the ledger already shows {} of the {row_count} unpaid rows as paid, so this run paid nothing:{}\n\
         Pass --pay-again=LINE,... for those that are new payments (--pay-again for all), \
         and --skip-paid to omit the others whose reference is equal too",
        conflicts.len(),
        conflicts.iter().take(MAX_REPORTED_ERRORS).map(format_conflict).collect::<String>()
    );
    Ok(())
}
