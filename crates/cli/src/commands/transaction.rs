//! `mesa transaction`: looks up transactions by id or by payment reference.

use anyhow::{Context, bail, ensure};
use mesa_api::methods::{FindTransactions, GetHold, GetSlot, GetTransaction};
use mesa_api::{ErrorCode, EventInfo, HoldState, ReadMethod, ReadOptions, Response, TransactionRecord};
use mesa_client::{Client, ClientError, Outcome, Resolution};
use mesa_types::{Code, Transaction, TransactionId};

use crate::output::OutputFormat;
use crate::wallet::catalog::Catalog;
use crate::wallet::execution_report::{check_against_proof, get_outcome_name, get_receipt_status};
use crate::wallet::format::{
    escape_for_terminal, format_events, format_name, format_time, get_instruction_name, list_batch_references,
};
use crate::wallet::network::{NetworkArguments, parse_predecessor};
use crate::wallet::predecessors::{
    describe_continuation, find_earlier_record, merge_restrictions, read_page_across_chains,
};
use crate::wallet::run_future;
use crate::wallet::stored_reads::find_stale_archive_options;

const PAGE_ITEMS: u32 = 100;
/// Earlier blocks have no index of the failed payments of batches.
const FAILED_PAYMENT_RULES_VERSION: u8 = 6;
const STALE_ARCHIVE_ERROR: &str = "the archive returned no such transaction from its blocks";

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id.
    #[arg(required_unless_present = "reference")]
    id: Option<TransactionId>,
    /// Check the receipt against a Merkle proof and a confirmation.
    #[arg(long, conflicts_with = "reference")]
    verify: bool,
    /// Find the transactions with this payment reference, newest first. Anyone can use any reference.
    #[arg(long, conflicts_with = "id")]
    reference: Option<String>,
    /// Continue a search by reference.
    #[arg(long, conflicts_with = "id")]
    cursor: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let network = &arguments.network;
        let client = if arguments.verify {
            network.connect_with_trusted_chain().await?
        } else {
            network.connect_for_history().await?
        };
        let stale_options = find_stale_archive_options(&client).await?;
        let catalog_options = stale_options.unwrap_or(ReadOptions::CONFIRMED);
        let catalog = match arguments.verify {
            true => Catalog::read_verified_with(&client, catalog_options).await?,
            false => Catalog::read_with(&client, catalog_options).await?,
        };
        if let Some(id) = arguments.id {
            let (source, mut record) = match stale_options {
                Some(options) => {
                    let response = client
                        .read_once(&GetTransaction { id }, options)
                        .await
                        .context(STALE_ARCHIVE_ERROR)?;
                    (client.clone(), response.value.context(STALE_ARCHIVE_ERROR)?)
                }
                None => find_record(&client, network, id, output).await?,
            };
            if arguments.verify {
                let options = ReadOptions::from(record.commitment).with_min_slot(record.slot);
                let proven = source.get_verified_receipt(id, options).await?;
                ensure!(
                    record.receipt.matches_proven(&proven.value)
                        && (proven.context.slot, proven.context.height) == (record.slot, record.height),
                    "the validator's receipt differs from the proven one"
                );
                if record.transaction.0.is_empty() {
                    check_against_proof(&source, &record).await?;
                }
                // Only the time has no proof.
                (record.receipt, record.original) = (proven.value, None);
                if record.receipt.has_unknown_value() {
                    eprintln!(
                        "warning: part of the receipt is of a later rules version, and shown as unknown; upgrade mesa"
                    );
                }
            } else {
                check_against_proof(&source, &record).await?;
            }
            let text = format_record(&client, &catalog, &record, arguments.verify).await?;
            match source.get_chain_tip() {
                _ if !arguments.verify => {}
                Some(tip) => {
                    eprintln!("The receipt is verified as part of the earlier chain {}", tip.chain_id)
                }
                None => eprintln!("The receipt is verified against the signatures of over 2/3 of the stake"),
            }
            return output.print_result(&record, || text);
        }
        let reference = arguments.reference.unwrap_or_default();
        let (is_first_page, cursor) = (arguments.cursor.is_none(), arguments.cursor);
        let build_method = |cursor, limit| FindTransactions {
            reference: reference.clone(),
            cursor,
            limit: Some(limit),
            include_failed: false,
        };
        let page = match stale_options {
            Some(options) => {
                client
                    .read_once(&build_method(cursor, PAGE_ITEMS), options)
                    .await
                    .context(STALE_ARCHIVE_ERROR)?
                    .value
            }
            None => {
                let options = read_current_options(&client).await?;
                read_page_across_chains(&client, options, cursor, PAGE_ITEMS, build_method).await?
            }
        };
        if page.items.is_empty() && is_first_page {
            bail!(
                "{}{}{}",
                describe_absence(
                    &client,
                    &reference,
                    page.is_restricted,
                    stale_options.unwrap_or(ReadOptions::CONFIRMED)
                )
                .await,
                if client.get_chain_tip().is_none() { "; one that was sent can still apply" } else { "" },
                describe_continuation(&page).map_or(String::new(), |line| format!(". {line}"))
            );
        }
        let (mut paragraphs, mut holds) = (Vec::new(), Vec::new());
        for record in &page.items {
            paragraphs.push(format_record(&client, &catalog, record, false).await?);
            if let Some(hold) = read_placed_hold(&client, record, catalog_options).await {
                paragraphs.push(format_placed_hold(&client, &catalog, &hold).await?);
                holds.push(hold);
            }
        }
        paragraphs.extend(describe_continuation(&page));
        output.print_result(&SearchReport { page: &page, holds }, || paragraphs.join("\n\n"))
    })
}

#[derive(serde::Serialize)]
struct SearchReport<'a, P> {
    #[serde(flatten)]
    page: &'a P,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    holds: Vec<PlacedHold>,
}

/// What has become of a hold. Its void or expiry has no reference, so the search does not list that.
#[derive(serde::Serialize)]
struct PlacedHold {
    #[serde(flatten)]
    key: GetHold,
    #[serde(flatten)]
    state: Option<HoldState>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

async fn read_placed_hold(
    client: &Client,
    record: &TransactionRecord,
    options: ReadOptions,
) -> Option<PlacedHold> {
    let key = record.receipt.events.iter().find_map(|event| match *event {
        EventInfo::HoldPlaced { from, hold_id, .. } | EventInfo::TimedHoldPlaced { from, hold_id, .. } => {
            Some(GetHold { from, hold_id })
        }
        _ => None,
    })?;
    Some(match client.read_once(&key, options).await {
        Ok(response) => PlacedHold { key, state: Some(response.value), error: None },
        Err(error) => PlacedHold { key, state: None, error: Some(error.to_string()) },
    })
}

async fn format_placed_hold(client: &Client, catalog: &Catalog, hold: &PlacedHold) -> anyhow::Result<String> {
    let id = hold.key.hold_id;
    Ok(match (&hold.state, &hold.error) {
        (Some(HoldState { hold: Some(_), .. }), _) => format!("Hold {id} is still open"),
        (Some(HoldState { ending: Some(ending), .. }), _) => {
            format!("Hold {id} has ended:\n{}", format_record(client, catalog, ending, false).await?)
        }
        (_, Some(error)) => format!("The state of hold {id} is unknown: {}", escape_for_terminal(error)),
        _ => format!("Hold {id} is no longer open"),
    })
}

/// Explains an empty search for `reference`. A batch in which that payment failed is not listed, because a script would
/// take the batch's code `applied` for the payment's. `is_restricted` is that of the search's page.
async fn describe_absence(
    client: &Client,
    reference: &str,
    is_restricted: Option<bool>,
    options: ReadOptions,
) -> String {
    let method =
        FindTransactions { reference: reference.into(), cursor: None, limit: Some(1), include_failed: true };
    let result = client.read_once(&method, options).await;
    let is_restricted = result
        .as_ref()
        .map_or(is_restricted, |response| merge_restrictions(is_restricted, response.value.is_restricted));
    let scope = match is_restricted {
        Some(true) => " that this private node shows to --access-key",
        Some(false) => "",
        None => " that this node shows",
    };
    let genesis = &client.get_genesis().genesis;
    let is_complete = result.is_ok() && genesis.get_initial_rules_version() >= FAILED_PAYMENT_RULES_VERSION;
    // A payment with the reference may have applied since the first search.
    let has_failed = |TransactionRecord { transaction, receipt, .. }: &TransactionRecord| {
        let Ok(Transaction { body, .. }) = Transaction::decode(&transaction.0) else { return false };
        let mut references = body.instruction.iter_references().enumerate();
        receipt.has_failed_payment()
            && references.all(|(index, other)| {
                other != reference.as_bytes()
                    || receipt.get_payment_code(index).is_ok_and(|code| code != Code::Applied)
            })
    };
    match result.ok().and_then(|response| response.value.items.into_iter().find(has_failed)) {
        Some(record) => format!(
            "no payment{scope} with reference {reference:?} has applied, and one has failed in batch {0}, which \
             `mesa transaction {0}` shows",
            record.receipt.id
        ),
        None if is_complete => format!("no confirmed transaction{scope} has reference {reference:?}"),
        None => format!(
            "no confirmed transaction{scope} has reference {reference:?}, unless as a batch's failed payment"
        ),
    }
}

/// Like [`Client::read`]. The inner error is a restored chain's refusal to report an absence, which no retry ends.
async fn read_stored_value<M: ReadMethod>(
    client: &Client,
    method: &M,
    options: ReadOptions,
) -> anyhow::Result<Result<Response<M::Output>, ClientError>> {
    if parse_predecessor(&client.get_genesis().genesis).is_some() {
        match client.read_stored(method, options).await {
            Err(error) if error.get_code() != Some(ErrorCode::HistoryUnavailable) => return Err(error.into()),
            result => return Ok(result),
        }
    }
    Ok(Ok(client.read(method, options).await?))
}

/// Returns the options of a read that reflects every finalized slot, so that an absence is not a validator's lag.
async fn read_current_options(client: &Client) -> anyhow::Result<ReadOptions> {
    let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await;
    let slot = slot.context(
        "no validator can show that it is up to date, so the transaction may have applied or may still apply",
    )?;
    Ok(ReadOptions::CONFIRMED.with_min_slot(slot.value))
}

/// Returns the record of transaction `id` with a client of its chain, or prints its status and fails with whether it can still apply.
async fn find_record(
    client: &Client,
    network: &NetworkArguments,
    id: TransactionId,
    output: OutputFormat,
) -> anyhow::Result<(Client, TransactionRecord)> {
    let state = network.open_state_directory(client)?;
    let (method, sent) = (GetTransaction { id }, state.find_transaction(id)?);
    let remedy = format!("do not pay again until `mesa resolve {id}` has ended it");
    let look_up = async {
        for directory in &state.predecessors {
            let Some(transaction) = directory.find_transaction(id)? else { continue };
            let archive = client.connect_ancestor(directory.chain_id).await?;
            let status = match archive.resolve_at_tip(&[transaction]).await?.remove(0) {
                Resolution::Executed(_) => {
                    let record = archive.read(&method, ReadOptions::FINALIZED).await?.value;
                    return Ok(Ok((
                        archive,
                        record.context("it executed, but the archive returned no record")?,
                    )));
                }
                Resolution::Superseded(_) => "superseded",
                Resolution::Expired(_) => "expired",
            };
            return Ok(Err((
                status,
                format!("will never apply: chain {} ended without it", directory.chain_id),
            )));
        }
        if let Ok(Response { value: Some(record), .. }) =
            read_stored_value(client, &method, ReadOptions::CONFIRMED).await?
        {
            return anyhow::Ok(Ok((client.clone(), record)));
        }
        let options = read_current_options(client).await?;
        let (slot, value) = match read_stored_value(client, &method, options).await? {
            Ok(Response { context, value }) => (context.slot, value),
            // A transaction in the state directory is of this chain, and its nonce shows its outcome.
            Err(_) if sent.is_some() => (options.min_context_slot.unwrap_or_default(), None),
            Err(error) if client.is_before_genesis(&error) => match find_earlier_record(client, id).await? {
                Some(found) => return Ok(Ok(found)),
                None => (options.min_context_slot.unwrap_or_default(), None),
            },
            // This chain's history is incomplete.
            Err(error) => {
                return Ok(Ok(find_earlier_record(client, id).await.ok().flatten().ok_or(error)?));
            }
        };
        let absence = format!("is not in a confirmed block up to slot {slot}");
        Ok(Err(match (value, &sent) {
            (Some(record), _) => return Ok(Ok((client.clone(), record))),
            (None, _) if client.get_chain_tip().is_some() => {
                ("unknown", "did not execute on this ended chain".into())
            }
            (None, None) => (
                "unknown",
                format!(
                    "is not in the validator's index up to slot {slot}, and has no record in the state directory; if it was sent from elsewhere, it may have applied or may still apply, so look it up there"
                ),
            ),
            (None, Some(transaction)) => match client.find_outcome(transaction).await?.value {
                Some(Outcome::Executed(record)) => return Ok(Ok((client.clone(), *record))),
                Some(outcome) => (
                    get_outcome_name(&outcome),
                    format!("will never apply: {outcome}, by one node's unproven report; {remedy}"),
                ),
                None => ("pending", format!("{absence}, and can still apply; {remedy}")),
            },
        }))
    };
    let result = look_up.await.with_context(|| {
        format!(
            "the status of transaction {id} is unknown{}",
            sent.as_ref().map_or(String::new(), |_| format!("; {remedy}"))
        )
    })?;
    result.or_else(|(status, message)| {
        if output == OutputFormat::Json {
            output.print_result(&serde_json::json!({ "id": id, "status": status }), String::new)?;
        }
        bail!("transaction {id} {message}")
    })
}

async fn format_record(
    client: &Client,
    catalog: &Catalog,
    record: &TransactionRecord,
    verifies_owners: bool,
) -> anyhow::Result<String> {
    let TransactionRecord { slot, commitment, receipt, .. } = record;
    let code = match (receipt.code, &record.original) {
        (Code::Unknown, Some(original)) => {
            format!(
                "failed with unknown code {}",
                escape_for_terminal(&original["receipt"]["code"].to_string())
            )
        }
        (Code::Unknown, None) => "failed with an unknown code".into(),
        (Code::Applied, _) => get_receipt_status(receipt).into(),
        (code, _) => format_name(&code),
    };
    let time = format_time(record.timestamp_ms);
    let mut text = format!(
        "Transaction {} {code} in slot {slot}, {commitment}\n{} at {time}",
        receipt.id,
        get_instruction_name(record)
    );
    text.extend(
        record
            .wallet
            .zip(record.nonce)
            .map(|(wallet, nonce)| format!(" by wallet {}, nonce {nonce}", catalog.format_wallet(wallet))),
    );
    // Each payment of a batch has its own reference.
    if !record.reference.is_empty() && list_batch_references(record).is_none() {
        text += &format!(", reference {}", escape_for_terminal(&record.reference));
    }
    Ok(text + &format_events(client, catalog, record, verifies_owners).await?)
}
