//! Imports the store of a payment queue, in SQLite or PostgreSQL. Rust and Python wrote the same schema.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail, ensure};
use mesa_api::methods::GetTransaction;
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{PaymentKey, Resolution, SignedTransaction, Wallet};
use mesa_types::{ChainId, Code, Instruction, TermsHash};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use sqlx::any::AnyConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgSslMode};
use sqlx::{AnyConnection, ConnectOptions, Connection};

use super::{end_transactions, import_paid};
use crate::payout::sheet::MAX_REPORTED_ERRORS;

/// A worker opens only version 1, and takes or renews the lease only with the store's chain id or its own token.
const STOP_WORKERS: &str = "UPDATE mesa_queue SET version = 2, chain_id = 'stopped:' || chain_id, \
                            lease_token = 'stopped', last_error = '', revision = revision + 1 WHERE version = 1";
const READ_QUEUE: &str = "SELECT version, wallet, chain_id, last_error FROM mesa_queue";
const MARK_IMPORTED: &str = "UPDATE mesa_queue SET last_error = $1";
const READ_PAYMENTS: &str = "SELECT payment_id, instruction, chain_id FROM mesa_payments";
const READ_TRANSACTIONS: &str = "SELECT transaction_id, chain_id, COALESCE(revision, -1), COALESCE(height, 0), \
                                 COALESCE(codes, '[]'), recovery_status, payment_ids, COALESCE(encoding, '') \
                                 FROM mesa_transactions";

/// The columns of [`READ_TRANSACTIONS`].
type TransactionRow = (String, String, i64, i64, String, String, String, String);

#[derive(Default, serde::Serialize)]
pub struct ImportedQueue {
    paid: usize,
    /// The ids whose final outcome was a failure or a loss, after which the caller was to use a new id.
    cancelled: usize,
    /// The ids that the queue had accepted, and never paid. Nothing sends them now.
    unpaid_ids: Vec<String>,
    /// Whether an earlier run has imported the store on this chain.
    is_repeated: bool,
}

impl ImportedQueue {
    pub fn format_text(&self) -> String {
        let Self { paid, cancelled, unpaid_ids, .. } = self;
        let mut text =
            format!("A queue has paid {paid} ids, and {cancelled} have failed and are now cancelled");
        if !unpaid_ids.is_empty() {
            let (count, first_ids) =
                (unpaid_ids.len(), &unpaid_ids[..unpaid_ids.len().min(MAX_REPORTED_ERRORS)]);
            text +=
                &format!("\nSubmit its {count} unpaid ids again, which --output json lists: {first_ids:?}");
        }
        text
    }
}

/// Applies `search_path` as the Python driver did, and verifies the server wherever libpq does.
fn adapt_postgres_url(store: &str) -> anyhow::Result<String> {
    let mut url = store.parse::<AnyConnectOptions>()?.database_url;
    let pairs = Vec::from_iter(url.query_pairs().into_owned());
    let has_root_certificate = std::env::var_os("PGSSLROOTCERT").is_some()
        || pairs.iter().any(|(key, _)| ["sslrootcert", "ssl-root-cert", "ssl-ca"].contains(&key.as_str()));
    url.query_pairs_mut().clear().extend_pairs(pairs.iter().map(|(key, value)| {
        (if key == "search_path" { "options[search_path]" } else { key.as_str() }, value)
    }));
    // The driver always trusts the public authorities too, so without the name it would accept anyone's certificate.
    let mode = PgConnectOptions::from_url(&url)?.get_ssl_mode();
    if matches!(mode, PgSslMode::VerifyCa) || matches!(mode, PgSslMode::Require) && has_root_certificate {
        url.query_pairs_mut().append_pair("sslmode", "verify-full");
    }
    Ok(url.into())
}

async fn connect_store(store: &str) -> anyhow::Result<AnyConnection> {
    sqlx::any::install_default_drivers();
    let (url, setting) = match store.split_once("://") {
        Some(("postgres" | "postgresql", _)) => (adapt_postgres_url(store)?, "SET synchronous_commit = on"),
        Some((scheme, _)) => {
            bail!("its scheme is {scheme:?}, expected a postgres:// URL or the path of an SQLite file")
        }
        None => {
            let path = std::path::absolute(store)?;
            let path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
            (format!("sqlite:{path}?mode=rw"), "PRAGMA synchronous = FULL")
        }
    };
    let mut connection = AnyConnection::connect(&url).await?;
    sqlx::query(setting).execute(&mut connection).await?;
    Ok(connection)
}

/// Returns the ids that the transactions of `rows` have paid, and those that they have ended otherwise.
async fn read_outcomes(
    wallet: &Wallet,
    store_chain_id: ChainId,
    rows: &[TransactionRow],
) -> anyhow::Result<(HashSet<String>, HashSet<String>)> {
    let client = wallet.get_client();
    let archive = match store_chain_id == client.get_genesis().chain_id {
        true => None,
        false => Some(client.connect_ancestor(store_chain_id).await?),
    };
    // The blocks above it can differ from those that the workers saw.
    let confirmed_height = match &archive {
        Some(archive) => archive.prove_last_confirmed_height().await?,
        None => u64::MAX,
    };
    let (mut paid, mut ended, mut open, mut resolved) =
        (HashSet::new(), HashSet::new(), Vec::new(), Vec::new());
    for (id, chain_id, revision, height, codes, recovery_status, payment_ids, encoding) in rows {
        let payment_ids: Vec<String> = serde_json::from_str(payment_ids)?;
        let is_open =
            *chain_id == store_chain_id.to_string() && (*revision == -1 || *height as u64 > confirmed_height);
        if recovery_status == "forgotten" {
            paid.extend(serde_json::from_str::<Vec<String>>(encoding)?);
        } else if payment_ids.is_empty() {
            continue;
        } else if is_open && !encoding.is_empty() {
            open.push((
                SignedTransaction::decode(&store_chain_id, hex::decode(encoding)?.into())?,
                payment_ids,
            ));
        } else if let Some(archive) = archive.as_ref().filter(|_| is_open) {
            // Release 0.4.0 cleared the encoding of a transaction that had an outcome.
            let (id, options) = (id.parse()?, ReadOptions::FINALIZED);
            if archive.read(&GetTransaction { id }, options).await?.value.is_some() {
                resolved.push((
                    Resolution::Executed(archive.get_verified_receipt(id, options).await?),
                    payment_ids,
                ));
            }
        } else if recovery_status.is_empty() {
            for (payment_id, code) in payment_ids.into_iter().zip(serde_json::from_str::<Vec<Code>>(codes)?) {
                if code == Code::Applied { &mut paid } else { &mut ended }.insert(payment_id);
            }
        } else {
            ended.extend(payment_ids);
        }
    }
    let (transactions, id_lists): (Vec<_>, Vec<_>) = open.into_iter().unzip();
    resolved.extend(end_transactions(wallet, &transactions).await?.into_iter().zip(id_lists));
    for (resolution, payment_ids) in resolved {
        let Resolution::Executed(proven) = resolution else { continue };
        let codes = proven.value.list_payment_codes(payment_ids.len())?;
        for (payment_id, code) in payment_ids.into_iter().zip(codes) {
            if code == Code::Applied { &mut paid } else { &mut ended }.insert(payment_id);
        }
    }
    Ok((paid, ended))
}

/// Stops the workers of `store`, and records its outcomes. `further_paid_ids` were paid, whatever the store says.
pub async fn import_store(
    wallet: &Wallet,
    store: &str,
    further_paid_ids: Option<&[&str]>,
) -> anyhow::Result<ImportedQueue> {
    let connection = &mut connect_store(store).await?;
    let (version, owner, chain_id, marker): (i64, i64, String, String) =
        sqlx::query_as(READ_QUEUE).fetch_one(&mut *connection).await.context("it is no queue's store")?;
    ensure!((1..=2).contains(&version), "its version is {version}, expected 1 or 2");
    ensure!(
        owner == i64::from(wallet.get_id().0),
        "it belongs to wallet {owner}, expected {}",
        wallet.get_id()
    );
    let (client, parse_chain_id) =
        (wallet.get_client(), |text: &str| text.trim_start_matches("stopped:").parse());
    if parse_chain_id(&chain_id)? != client.get_genesis().chain_id {
        // The workers of another network must keep running.
        client.connect_ancestor(parse_chain_id(&chain_id)?).await?;
    }
    sqlx::query(STOP_WORKERS).execute(&mut *connection).await?;
    let (_, _, chain_id, _): (i64, i64, String, String) =
        sqlx::query_as(READ_QUEUE).fetch_one(&mut *connection).await?;
    let rows: Vec<TransactionRow> = sqlx::query_as(READ_TRANSACTIONS).fetch_all(&mut *connection).await?;
    if let Some((.., missing_id, _, _)) = rows.iter().find(|row| row.0 == "checkpoint" && !row.5.is_empty()) {
        ensure!(
            further_paid_ids.is_some(),
            "it lacks transaction {missing_id}, so it was restored from a backup; pass the ids that were paid since \
             that backup with --paid-ids"
        );
    }
    let (mut paid, mut ended) = read_outcomes(wallet, parse_chain_id(&chain_id)?, &rows).await?;
    paid.extend(further_paid_ids.into_iter().flatten().map(|id| (*id).to_owned()));
    let payments: Vec<(String, String, String)> =
        sqlx::query_as(READ_PAYMENTS).fetch_all(&mut *connection).await?;
    let current_chain_id = client.get_genesis().chain_id.to_string();
    let (mut report, mut terms) = (ImportedQueue::default(), HashMap::new());
    for (payment_id, instruction, own_chain_id) in payments {
        if paid.contains(&payment_id) {
            let instruction = borsh::from_slice::<Instruction>(&hex::decode(instruction)?).ok();
            terms.insert(
                payment_id,
                instruction.map_or(TermsHash::ZERO, |paid| paid.compute_terms_hash(None)),
            );
        } else if own_chain_id != current_chain_id {
            // Its payee's account id may be someone else's on this chain.
            ended.insert(payment_id);
        } else if !ended.contains(&payment_id) {
            report.unpaid_ids.push(payment_id);
        }
    }
    let cancelled = Vec::from_iter(ended.difference(&paid).map(PaymentKey::from));
    let imported_marker = format!("imported on chain {current_chain_id}");
    (report.paid, report.cancelled, report.is_repeated) =
        (paid.len(), cancelled.len(), marker == imported_marker);
    if !report.is_repeated || further_paid_ids.is_some() {
        let build_record = |id: &String| (PaymentKey::from(id), terms.get(id).copied().unwrap_or_default());
        import_paid(wallet, paid.iter().map(build_record).collect()).await?;
        wallet.cancel_payments(&cancelled, Commitment::Finalized).await?;
        sqlx::query(MARK_IMPORTED).bind(imported_marker).execute(&mut *connection).await?;
    }
    report.unpaid_ids.sort();
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_certificate_is_never_ignored() {
        let get_mode = |query| {
            let url = adapt_postgres_url(&format!("postgres://db.example/payments?{query}")).unwrap();
            url.parse::<PgConnectOptions>().unwrap().get_ssl_mode()
        };
        for query in ["sslmode=require&sslrootcert=/root.crt", "sslmode=verify-ca", "sslmode=verify-full"] {
            assert!(matches!(get_mode(query), PgSslMode::VerifyFull), "{query}");
        }
        assert!(matches!(get_mode("sslmode=require"), PgSslMode::Require));
    }
}
