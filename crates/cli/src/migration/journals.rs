//! Imports the journals of payouts: versions 2 and 3 in the state directory, and version 1 beside a CSV file.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use mesa_api::encoding::Base64;
use mesa_client::{PaymentKey, SignedTransaction};
use mesa_types::{ChainId, Instruction, TermsHash, Transaction, TransactionId, WalletId};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{end_transactions, has_applied, import_paid};
use crate::output::print_diagnostic;
use crate::payout::manifest::{build_imported_payout, get_imported_rows_id};
use crate::payout::payment_ids::IdScheme;
use crate::payout::sheet::Payment;
use crate::wallet::arguments::parse_reference;
use crate::wallet::journal::{FinalOutcome, PayoutFile, iter_complete_lines, lock_if_idle};
use crate::wallet::sender::Sender;
use crate::wallet::terms::extract_transfer;

/// A row, and how many equal rows precede it. With a `payment_id`, its reference ends in `id=ID`.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
struct RowKey {
    payment: Payment,
    occurrence: u32,
    payment_id: Option<String>,
}

#[derive(Deserialize)]
struct Entry {
    /// `None` for a further payment of the preceding entry's batch.
    transaction: Option<Base64>,
    payment_index: Option<u8>,
    row: RowKey,
    ending: Option<FinalOutcome>,
    /// The ended chain on which it is proven to have applied.
    earlier_chain_id: Option<ChainId>,
}

/// A record of version 1 has one item where later ones have a list.
#[derive(Deserialize)]
#[serde(untagged)]
enum Versioned<Later, First> {
    Later(Later),
    First(First),
}

#[derive(Deserialize)]
struct EndedRow {
    row: RowKey,
    ending: FinalOutcome,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Header {
        version: u32,
        chain_id: Option<ChainId>,
        payer: Option<WalletId>,
    },
    Signed(Versioned<Vec<Entry>, Entry>),
    #[serde(alias = "inherited")]
    Skipped {
        entries: Vec<Entry>,
    },
    PaymentsFailed(Vec<(TransactionId, u8, FinalOutcome)>),
    Ended(Versioned<Vec<(TransactionId, FinalOutcome)>, EndedRow>),
    #[serde(
        alias = "decisions",
        alias = "inherited_comparison",
        alias = "searched",
        alias = "compared",
        alias = "compared_range"
    )]
    Options(IgnoredAny),
    #[serde(alias = "compared_earlier_chains")]
    Completed,
    /// The chain whose log has the paid rows. Earlier releases refuse a journal with this record.
    Imported(ChainId),
}

struct Attempt {
    transaction: SignedTransaction,
    entry: Entry,
}

#[derive(Serialize)]
pub struct ImportedPayout {
    /// The `--id` that continues it.
    id: String,
    /// `None` if an earlier run has imported it.
    paid: Option<usize>,
}

impl ImportedPayout {
    pub fn format_text(&self) -> String {
        let state = self.paid.map_or("is imported".into(), |count| format!("has paid {count} rows"));
        format!("A payout {state}; continue it with --id {:?}", self.id)
    }
}

/// Returns the chain of the journal in `bytes`, and its attempts in the order of signing.
fn parse_journal(
    bytes: &[u8],
    mut chain_id: ChainId,
    wallet: WalletId,
) -> anyhow::Result<(ChainId, Vec<Attempt>)> {
    let (mut attempts, mut indexes) = (Vec::<Attempt>::new(), HashMap::<TransactionId, Vec<usize>>::new());
    let mut row_indexes = HashMap::new();
    let mut replay_line = |line: &[u8]| {
        let entries = match serde_json::from_slice(line)? {
            Record::Header { version, chain_id: own_chain_id, payer } => {
                ensure!((1..=3).contains(&version), "version is {version}, expected 1 to 3");
                ensure!(payer.is_none_or(|payer| payer == wallet), "its payer is not wallet {wallet}");
                chain_id = own_chain_id.unwrap_or(chain_id);
                Vec::new()
            }
            Record::Signed(Versioned::Later(entries)) | Record::Skipped { entries } => entries,
            Record::Signed(Versioned::First(entry)) => {
                row_indexes.insert(entry.row.clone(), attempts.len());
                vec![entry]
            }
            Record::PaymentsFailed(failures) => {
                for (id, payment_index, ending) in failures {
                    for index in indexes.get(&id).context("its transaction is not signed")? {
                        if attempts[*index].entry.payment_index == Some(payment_index) {
                            attempts[*index].entry.ending = Some(ending.clone());
                        }
                    }
                }
                Vec::new()
            }
            Record::Ended(Versioned::Later(endings)) => {
                for (id, ending) in endings {
                    for index in indexes.get(&id).context("its transaction is not signed")? {
                        let entry = &mut attempts[*index].entry;
                        if entry.payment_index.is_none() || entry.ending.is_none() {
                            entry.ending = Some(ending.clone());
                        }
                    }
                }
                Vec::new()
            }
            Record::Ended(Versioned::First(EndedRow { row, ending })) => {
                attempts[*row_indexes.get(&row).context("its row is not signed")?].entry.ending =
                    Some(ending);
                Vec::new()
            }
            Record::Options(_) | Record::Completed | Record::Imported(_) => Vec::new(),
        };
        for mut entry in entries {
            let transaction = match entry.transaction.take() {
                Some(bytes) => {
                    SignedTransaction::decode(&entry.earlier_chain_id.unwrap_or(chain_id), bytes.0)?
                }
                None => attempts.last().context("the first entry has no transaction")?.transaction.clone(),
            };
            indexes.entry(transaction.id).or_default().push(attempts.len());
            attempts.push(Attempt { transaction, entry });
        }
        Ok(())
    };
    for (number, line) in (1..).zip(iter_complete_lines(bytes)) {
        replay_line(line).with_context(|| format!("line {number} is invalid"))?;
    }
    Ok((chain_id, attempts))
}

/// Returns the attempts that have applied, one per row.
async fn list_paid(
    sender: &Sender,
    chain_id: ChainId,
    attempts: Vec<Attempt>,
) -> anyhow::Result<Vec<Attempt>> {
    let client = sender.get_client();
    let is_current = chain_id == client.get_genesis().chain_id;
    if !is_current {
        client.connect_ancestor(chain_id).await?;
    }
    // A recovery may have lost or changed the blocks of the recorded endings.
    let is_open = |Attempt { entry, .. }: &Attempt| {
        entry.earlier_chain_id.is_none() && (entry.ending.is_none() || !is_current)
    };
    let (mut ids, open) = (HashSet::new(), attempts.iter().filter(|attempt| is_open(attempt)));
    let open =
        Vec::from_iter(open.map(|attempt| &attempt.transaction).filter(|open| ids.insert(open.id)).cloned());
    let resolutions = end_transactions(&sender.wallet, &open).await?;
    let resolutions = HashMap::<_, _>::from_iter(open.iter().map(|open| open.id).zip(resolutions));
    let (mut rows, mut paid) = (HashSet::new(), Vec::new());
    for attempt in attempts {
        let is_applied = match is_open(&attempt) {
            true => has_applied(
                &resolutions[&attempt.transaction.id],
                attempt.entry.payment_index.map(Into::into),
            )?,
            false => matches!(attempt.entry.ending, Some(FinalOutcome::Applied { .. })),
        };
        if is_applied && rows.insert(attempt.entry.row.clone()) {
            paid.push(attempt);
        }
    }
    Ok(paid)
}

/// Returns the records of the `paid` rows of the payout `name`, with the ids and the terms that this release gives them.
fn build_records(name: &str, paid: &[Attempt]) -> anyhow::Result<Vec<(PaymentKey, TermsHash)>> {
    let mut records = Vec::new();
    for attempts in paid.chunk_by(|first, second| first.transaction.id == second.transaction.id) {
        let signed = Transaction::decode(&attempts[0].transaction.bytes)?.body.instruction;
        for Attempt { entry: Entry { row, payment_index, .. }, .. } in attempts {
            let mut payment = row.payment.clone();
            let key = match &row.payment_id {
                Some(id) => {
                    let reference =
                        payment.reference.strip_suffix(&format!("id={id}")).unwrap_or(&payment.reference);
                    payment.reference = reference.trim_end().to_owned();
                    PaymentKey::from_name(id)
                }
                None => payment.derive_content_id(name, row.occurrence).into(),
            };
            let transfer = payment_index.and_then(|index| extract_transfer(&signed, index.into()));
            let terms_hash = match transfer.as_ref().unwrap_or(&signed) {
                &Instruction::Transfer { leg, .. } => {
                    let reference = parse_reference(&payment.reference).map_err(anyhow::Error::msg)?;
                    Instruction::Transfer { leg, reference }.compute_terms_hash(None)
                }
                // `--skip-paid` has counted a settlement's leg or a capture as the row.
                _ => TermsHash::ZERO,
            };
            records.extend([(key, terms_hash), (payment.derive_imported_id().into(), TermsHash::ZERO)]);
        }
    }
    Ok(records)
}

/// Returns the chain on which the journal at `path` was last imported.
fn read_marker(path: &Path) -> anyhow::Result<Option<ChainId>> {
    const MAX_MARKER_BYTES: u64 = 128;
    let (mut file, mut tail) = (File::open(path)?, Vec::new());
    let start = file.metadata()?.len().saturating_sub(MAX_MARKER_BYTES);
    std::io::Seek::seek(&mut file, std::io::SeekFrom::Start(start))?;
    file.read_to_end(&mut tail)?;
    Ok(match iter_complete_lines(&tail).last().map(serde_json::from_slice) {
        Some(Ok(Record::Imported(chain_id))) => Some(chain_id),
        _ => None,
    })
}

async fn import_journal(sender: &Sender, journal: &PayoutFile) -> anyhow::Result<ImportedPayout> {
    let (PayoutFile { path, name, .. }, chain_id) = (journal, sender.state.chain_id);
    let import_rows = async {
        // The lock stops a run of an earlier release from starting.
        let mut file = lock_if_idle(path)?.context("its payout is running; end that process")?;
        let mut paid_count = None;
        if read_marker(path)? != Some(chain_id) {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let (own_chain_id, attempts) = parse_journal(&bytes, journal.chain_id, sender.wallet.get_id())?;
            let paid = list_paid(sender, own_chain_id, attempts).await?;
            if let Some(last) = paid.last() {
                let scheme =
                    if last.entry.row.payment_id.is_some() { IdScheme::Column } else { IdScheme::Content };
                import_paid(&sender.wallet, build_records(name, &paid)?).await?;
                // Another machine continues the payout once it finds these.
                let summary = build_imported_payout(name, scheme, paid.len() as u64);
                import_paid(&sender.wallet, vec![(get_imported_rows_id().into(), TermsHash::ZERO), summary])
                    .await?;
            }
            file.set_len(iter_complete_lines(&bytes).map(|line| line.len() as u64).sum())?;
            file.write_all(format!("{}\n", serde_json::json!({ "imported": chain_id })).as_bytes())?;
            file.sync_all()?;
            paid_count = Some(paid.len());
        }
        journal.mark_ended()?;
        anyhow::Ok(ImportedPayout { id: name.clone(), paid: paid_count })
    };
    import_rows
        .await
        .with_context(|| format!("cannot import {}, the journal of payout {name}", path.display()))
}

/// Describes the journal of version 1 at `path`, whose payout has the path of its CSV file as its name.
fn describe_first_version(sender: &Sender, path: &Path) -> anyhow::Result<PayoutFile> {
    let path = path.canonicalize().with_context(|| format!("cannot read {}", path.display()))?;
    let name = path.with_extension("").to_string_lossy().into_owned();
    Ok(PayoutFile { path, name, chain_id: sender.state.chain_id })
}

/// Lists the wallet's journals. That of a later chain has inherited the rows of an earlier one with its name.
fn list_journals(sender: &Sender) -> anyhow::Result<Vec<PayoutFile>> {
    let (mut names, mut journals) = (HashSet::new(), Vec::new());
    for directory in [&sender.state].into_iter().chain(&sender.state.predecessors) {
        let payouts = directory.list_payouts(sender.wallet.get_id())?.into_iter();
        journals.extend(payouts.filter(|journal| names.insert(journal.name.clone())));
    }
    Ok(journals)
}

/// Imports the wallet's journals in the state directory, and those of version 1 at `paths`.
pub async fn import_all(sender: &Sender, paths: &[PathBuf]) -> anyhow::Result<Vec<ImportedPayout>> {
    let (mut journals, mut payouts) = (list_journals(sender)?, Vec::new());
    for path in paths {
        journals.push(describe_first_version(sender, path)?);
    }
    for journal in &journals {
        payouts.push(import_journal(sender, journal).await?);
    }
    Ok(payouts)
}

/// Imports those of `journals` that this chain's log may lack. After a recovery that needs the old archive, so only
/// the payout `own_name` is then imported again.
async fn import_needed(
    sender: &Sender,
    journals: &[PayoutFile],
    own_name: Option<&str>,
    is_dry_run: bool,
) -> anyhow::Result<()> {
    for journal in journals {
        let marker =
            read_marker(&journal.path).with_context(|| format!("cannot read {}", journal.path.display()))?;
        if marker.is_none_or(|chain_id| chain_id != sender.state.chain_id && own_name == Some(&journal.name))
        {
            if is_dry_run {
                bail!("a dry run does not import {}; run `mesa migrate` first", journal.path.display());
            }
            print_diagnostic(import_journal(sender, journal).await?.format_text());
        }
    }
    Ok(())
}

/// Imports the wallet's journals that were never imported.
pub async fn import_new_journals(sender: &Sender) -> anyhow::Result<()> {
    import_needed(sender, &list_journals(sender)?, None, false).await
}

/// Imports what precedes a payout of the file at the canonical `path`. Without `id`, it returns the name of the
/// payout that an earlier release has made from that file.
pub async fn import_for_payout(
    sender: &Sender,
    id: Option<&str>,
    path: &Path,
    is_dry_run: bool,
) -> anyhow::Result<Option<String>> {
    let (mut journals, path_name) = (list_journals(sender)?, path.to_string_lossy());
    let first_version_path = path.with_added_extension("journal");
    // A later release has copied that journal into its own.
    if first_version_path.exists() && journals.iter().all(|journal| journal.name != path_name) {
        journals.push(describe_first_version(sender, &first_version_path)?);
    }
    let name = id.unwrap_or(&path_name);
    import_needed(sender, &journals, Some(name), is_dry_run).await?;
    Ok(journals.into_iter().map(|journal| journal.name).find(|own_name| own_name == name))
}
