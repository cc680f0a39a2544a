//! `mesa payout`: pays the rows of a CSV file. Interrupted, copied or run again, it pays each row once.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{Commitment, ErrorCode, ReadOptions, Response, WalletInfo};
use mesa_client::{Outcome, SignedTransaction};
use mesa_types::{AssetId, Code, Instruction, Leg, WalletId};

use crate::output::OutputFormat;
use crate::payout::DecimalSeparator;
use crate::payout::earlier_payments::{
    EarlierPayment, Transfer, find_earlier_payments, report_earlier_payments,
};
use crate::payout::journal::{Attempt, Ending, Journal, RowKey};
use crate::payout::results::{Summary, count_rows, format_summary, write_results};
use crate::payout::sheet::{Payment, Row, SheetOptions, parse_sheet, report_line_errors};
use crate::user::account_history::parse_time;
use crate::user::catalog::describe_missing_account;
use crate::user::execution::{Sender, SignerArguments, parse_reference};
use crate::user::network::NetworkArguments;
use crate::user::run_future;

const MAX_FILE_BYTES: u64 = 256 << 20;
/// The rows that are signed, journaled and confirmed together.
const BATCH_ROWS: usize = mesa_api::limits::MAX_BATCH_TRANSACTIONS;
const CONCURRENT_LOOKUPS: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns wallet, amount, asset and optionally reference.
    file: PathBuf,
    /// Check the file, the recipients and the funds, and pay nothing.
    #[arg(long)]
    dry_run: bool,
    /// Confirm that rows which equal earlier payments in the ledger are new payments.
    #[arg(long, conflicts_with_all = ["skip_paid", "since"])]
    pay_again: bool,
    /// Count the rows that equal earlier payments in the ledger as paid, and pay only the others.
    #[arg(long)]
    skip_paid: bool,
    /// Search the ledger for earlier payments only from this day (UTC) or RFC 3339 time.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = |text: &str| parse_time(text, 0))]
    since: Option<u64>,
    /// The asset of every row, if the file has no asset column.
    #[arg(long)]
    asset: Option<String>,
    /// Settles how amounts such as 1,500 are read.
    #[arg(long, value_enum)]
    decimal_separator: Option<DecimalSeparator>,
    /// The file's encoding if it has no byte order mark, such as windows-1252.
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static encoding_rs::Encoding,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

fn parse_encoding(label: &str) -> Result<&'static encoding_rs::Encoding, &'static str> {
    encoding_rs::Encoding::for_label(label.as_bytes())
        .ok_or("expected an encoding such as utf-8 or windows-1252")
}

/// What a run sends.
struct Plan<'a> {
    transfers: Vec<Transfer<'a>>,
    /// The rows that `--skip-paid` counts as paid.
    skipped: Vec<(&'a RowKey, EarlierPayment)>,
    /// The payer's nonce in the state that was searched for earlier payments.
    first_nonce: u64,
}

struct Payout<'a> {
    arguments: &'a Arguments,
    sender: Sender,
    /// Each row's line and identity.
    rows: Vec<(u64, RowKey)>,
}

pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let text =
            read_text(&arguments).with_context(|| format!("cannot read {}", arguments.file.display()))?;
        let payout = Payout::new(arguments.signer.open_sender(&arguments.network).await?, &text, &arguments)?;
        // A link shares the journal of its target.
        let path =
            if arguments.file.is_symlink() { arguments.file.canonicalize()? } else { arguments.file.clone() };
        let (journal_path, result_path) =
            (path.with_added_extension("journal"), path.with_extension("result.csv"));
        ensure!(
            journal_path.exists() || !result_path.exists(),
            "{} exists without {}, so rows may be paid already; restore the journal, or remove the result file to check the rows against the ledger",
            result_path.display(),
            journal_path.display()
        );
        if arguments.dry_run {
            let summary = payout.simulate_run(&journal_path).await?;
            return output.print_result(&summary, || {
                format!("Dry run: nothing was paid\n{}", format_summary(&summary))
            });
        }
        let mut journal = payout.open_journal(&journal_path)?;
        let mut summary = Summary::default();
        let result = payout.pay_rows(&mut journal, &mut summary).await;
        if journal.get_attempts().is_empty() {
            return result;
        }
        count_rows(&payout.rows, journal.get_attempts(), &mut summary);
        write_results(&payout.rows, &payout.sender.catalog, journal.get_attempts(), &result_path)?;
        summary.result_file = Some(result_path.to_string_lossy().into_owned());
        output.print_result(&summary, || format_summary(&summary))?;
        result.context("the payout stopped; run the same command again to continue")?;
        let remaining_count = summary.unpaid + summary.unresolved;
        ensure!(
            remaining_count == 0,
            "{remaining_count} rows are not paid; see the result file, then run the same command again"
        );
        Ok(())
    })
}

fn read_text(arguments: &Arguments) -> anyhow::Result<String> {
    let metadata = arguments.file.metadata()?;
    ensure!(
        metadata.is_file(),
        "it is not a regular file; save it first, because its journal is kept beside it"
    );
    ensure!(
        metadata.len() <= MAX_FILE_BYTES,
        "it has {} bytes, expected at most {MAX_FILE_BYTES}",
        metadata.len()
    );
    let bytes = std::fs::read(&arguments.file)?;
    let (text, encoding, has_errors) = arguments.encoding.decode(&bytes);
    ensure!(
        !has_errors,
        "it is not {} text; save it as CSV UTF-8, or set --encoding windows-1252 or another",
        encoding.name()
    );
    Ok(text.into_owned())
}

fn start_progress_bar(action: &'static str, count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len}, {eta} left")
        .expect("the template is valid");
    ProgressBar::new(count as u64).with_style(style).with_message(action)
}

impl<'a> Payout<'a> {
    fn new(sender: Sender, text: &str, arguments: &'a Arguments) -> anyhow::Result<Self> {
        let catalog = &sender.catalog;
        let asset = arguments.asset.as_deref().map(|name| catalog.find_asset(Some(name))).transpose()?;
        let rows = parse_sheet(
            text,
            &SheetOptions { catalog, asset, decimal_separator: arguments.decimal_separator },
        )?;
        let mut counts: HashMap<Payment, u32> = HashMap::new();
        let identify_row = |Row { line, payment }| {
            let occurrence = *counts.entry(payment.clone()).and_modify(|count| *count += 1).or_default();
            (line, RowKey { payment, occurrence })
        };
        let rows: Vec<_> = rows.into_iter().map(identify_row).collect();
        if let Some((line, _)) = rows.iter().find(|(_, row)| row.occurrence > 0) {
            ensure!(
                arguments.pay_again
                    || counts.len() == 1
                    || counts.values().any(|repeat_count| *repeat_count == 0),
                "every row is repeated, first on line {line}, so the file may hold the list twice; remove the copy, or pass --pay-again"
            );
            eprintln!(
                "warning: {} rows repeat an earlier row, first on line {line}; each is a payment",
                rows.len() - counts.len()
            );
        }
        Ok(Self { arguments, sender, rows })
    }

    /// Refuses a file whose paid rows have changed, because an edited row would count as a new payment.
    fn open_journal(&self, path: &Path) -> anyhow::Result<Journal> {
        let journal = Journal::open(
            path,
            self.sender.get_client().get_genesis().chain_id,
            self.sender.wallet.get_id(),
        )?;
        let rows: HashSet<_> = self.rows.iter().map(|(_, row)| row).collect();
        if let Some((row, _)) = journal
            .get_attempts()
            .iter()
            .find(|(row, attempt)| attempt.may_have_paid() && !rows.contains(row))
        {
            let Payment { wallet, asset, amount, reference } = &row.payment;
            bail!(
                "an earlier run sent {} to wallet {wallet} with reference {reference:?}, and the file no longer has that row; \
                 restore the row, or give a new payout a new file name",
                self.sender.catalog.format_funds(*asset, *amount)
            );
        }
        Ok(journal)
    }

    async fn simulate_run(&self, journal_path: &Path) -> anyhow::Result<Summary> {
        let mut attempts = if journal_path.exists() {
            self.open_journal(journal_path)?.into_attempts()
        } else {
            HashMap::new()
        };
        let mut summary = Summary::default();
        for (row, EarlierPayment { transaction, slot, .. }) in
            self.plan_transfers(&attempts, &mut summary).await?.skipped
        {
            attempts.insert(row.clone(), Attempt { transaction, ending: Some(Ending::Paid { slot }) });
        }
        count_rows(&self.rows, &attempts, &mut summary);
        Ok(summary)
    }

    async fn read_wallets(
        &self,
        ids: BTreeSet<WalletId>,
    ) -> anyhow::Result<HashMap<WalletId, Option<WalletInfo>>> {
        let progress = start_progress_bar("Checking recipients", ids.len());
        let read_wallet = async |wallet| match self
            .sender
            .get_client()
            .read(&GetWallet { wallet }, ReadOptions::CONFIRMED)
            .await
        {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok((wallet, None)),
            response => response.map(|response| (wallet, Some(response.value))),
        };
        let lookups = futures_util::stream::iter(ids).map(read_wallet).buffer_unordered(CONCURRENT_LOOKUPS);
        Ok(lookups.inspect(|_| progress.inc(1)).try_collect().await?)
    }

    /// Returns the transfer of each unpaid row, after checking every recipient, the ledger and the payer's funds.
    async fn plan_transfers(
        &self,
        attempts: &HashMap<RowKey, Attempt>,
        summary: &mut Summary,
    ) -> anyhow::Result<Plan<'_>> {
        let (catalog, payer) = (&self.sender.catalog, self.sender.wallet.get_id());
        let unpaid: Vec<_> = self
            .rows
            .iter()
            .filter(|(_, row)| !attempts.get(row).is_some_and(Attempt::may_have_paid))
            .collect();
        let wallets = self
            .read_wallets(unpaid.iter().map(|(_, row)| row.payment.wallet).chain([payer]).collect())
            .await?;
        let find_account = |wallet, asset| {
            let info =
                wallets[&wallet].as_ref().with_context(|| format!("wallet {wallet} does not exist"))?;
            let asset = catalog.get_asset(asset)?;
            info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))
        };
        let (mut transfers, mut errors) = (Vec::new(), Vec::new());
        for &(line, ref row) in unpaid {
            let Payment { wallet, asset, amount, .. } = row.payment;
            match find_account(payer, asset)
                .and_then(|from| Ok(Leg { from: from.id, to: find_account(wallet, asset)?.id, amount }))
            {
                Ok(leg) => transfers.push(Transfer { line, row, leg }),
                Err(error) => errors.push((line, error.to_string())),
            }
        }
        report_line_errors(&errors)?;
        let plan = self.check_ledger(transfers, attempts).await?;
        let (transfers, mut totals) = (&plan.transfers, BTreeMap::<AssetId, i128>::new());
        for Transfer { row, leg, .. } in transfers {
            *totals.entry(row.payment.asset).or_default() += i128::from(leg.amount);
        }
        let fees = i128::from(self.sender.get_client().get_genesis().min_fee) * transfers.len() as i128;
        let formatted_totals =
            totals.iter().map(|(asset, total)| catalog.format_funds(*asset, *total)).collect();
        *totals.entry(AssetId::FEE).or_default() += fees;
        for (asset, total) in totals {
            let account = find_account(payer, asset)?;
            let available = i128::from(account.balance.saturating_sub(account.held));
            let [actual, expected] = [available, total].map(|amount| catalog.format_funds(asset, amount));
            ensure!(
                available >= total,
                "wallet {payer} has {actual} available, expected at least {expected} for the unpaid rows and fees"
            );
        }
        (summary.totals, summary.fees) = (formatted_totals, catalog.format_funds(AssetId::FEE, fees));
        Ok(plan)
    }

    /// Refuses the `transfers` that the ledger shows as paid, unless an option says what they are.
    async fn check_ledger<'rows>(
        &self,
        transfers: Vec<Transfer<'rows>>,
        attempts: &HashMap<RowKey, Attempt>,
    ) -> anyhow::Result<Plan<'rows>> {
        let (client, Arguments { pay_again, skip_paid, since, .. }) =
            (self.sender.get_client(), self.arguments);
        // The quorum round excludes the state of a halted or lagging validator.
        let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
        let method = GetWallet { wallet: self.sender.wallet.get_id() };
        let payer = client.read(&method, ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
        let mut plan = Plan { transfers: Vec::new(), skipped: Vec::new(), first_nonce: payer.value.nonce };
        if *pay_again {
            plan.transfers = transfers;
        } else {
            let journaled_ids = attempts.values().map(|attempt| attempt.transaction.id).collect();
            let matches = find_earlier_payments(client, &payer, &transfers, &journaled_ids, *since).await.context(
                "cannot search the ledger for earlier payments; limit the search with --since, or pass --pay-again",
            )?;
            let mut conflicts = Vec::new();
            for (transfer, found) in transfers.iter().zip(matches) {
                match found {
                    Some(payment) if *skip_paid && payment.reference == transfer.row.payment.reference => {
                        plan.skipped.push((transfer.row, payment))
                    }
                    Some(payment) => conflicts.push((transfer.line, payment)),
                    None => plan.transfers.push(*transfer),
                }
            }
            report_earlier_payments(&conflicts, transfers.len())?;
        }
        // Concurrent runs of one list, in any row order, then sign the same row for each nonce, and only one applies.
        plan.transfers.sort_by_key(|transfer| &transfer.row.payment);
        Ok(plan)
    }

    /// Resubmits the transactions that an interrupted run left without an outcome, until the chain ends each.
    async fn resolve_attempts(&self, journal: &mut Journal) -> anyhow::Result<()> {
        let attempts = self.rows.iter().filter_map(|(_, row)| Some((row, journal.get_attempts().get(row)?)));
        let mut open_attempts: Vec<_> = attempts.filter(|(_, attempt)| attempt.ending.is_none()).collect();
        open_attempts.sort_by_key(|(_, attempt)| attempt.transaction.envelope.nonce);
        let (rows, transactions): (Vec<_>, Vec<_>) =
            open_attempts.into_iter().map(|(row, attempt)| (row, attempt.transaction.clone())).unzip();
        if !rows.is_empty() {
            eprintln!("Resolving {} transactions of an earlier run", rows.len());
            let outcomes =
                self.sender.wallet.resubmit_transactions(&transactions, Commitment::Confirmed).await?;
            self.record_outcomes(journal, &rows, &transactions, &outcomes).await?;
        }
        Ok(())
    }

    /// Journals the applied transactions, then proves how each other one ended.
    async fn record_outcomes(
        &self,
        journal: &mut Journal,
        rows: &[&RowKey],
        transactions: &[SignedTransaction],
        outcomes: &[Outcome],
    ) -> anyhow::Result<()> {
        let get_paid_ending =
            |index: usize| Some((rows[index], Ending::Paid { slot: outcomes[index].get_applied()?.slot }));
        journal.record_endings((0..rows.len()).filter_map(get_paid_ending))?;
        let indexes: Vec<_> =
            (0..rows.len()).filter(|index| outcomes[*index].get_applied().is_none()).collect();
        let Some(&first_index) = indexes.first() else { return Ok(()) };
        let nonces: Vec<_> = indexes.iter().map(|index| transactions[*index].envelope.nonce).collect();
        let receipts = self.sender.wallet.prove_nonces(&nonces, Commitment::Confirmed).await;
        let receipts =
            receipts.with_context(|| format!("cannot prove that a payment is {}", outcomes[first_index]))?;
        journal.record_endings(indexes.into_iter().zip(receipts).map(
            |(index, Response { context, value })| {
                let ending = match (value.id == transactions[index].id, value.code) {
                    (true, Code::Applied) => Ending::Paid { slot: context.slot },
                    _ => Ending::Unpaid { cause: outcomes[index].to_string() },
                };
                (rows[index], ending)
            },
        ))
    }

    async fn pay_rows(&self, journal: &mut Journal, summary: &mut Summary) -> anyhow::Result<()> {
        self.resolve_attempts(journal).await?;
        let Plan { transfers, skipped, first_nonce } =
            self.plan_transfers(journal.get_attempts(), summary).await?;
        let (rows, transactions): (Vec<_>, Vec<_>) =
            skipped.iter().map(|(row, payment)| (*row, payment.transaction.clone())).unzip();
        journal.record_transactions(&rows, &transactions)?;
        journal.record_endings(
            skipped.iter().map(|(row, payment)| (*row, Ending::Paid { slot: payment.slot })),
        )?;
        let (wallet, progress) = (&self.sender.wallet, start_progress_bar("Paying", transfers.len()));
        wallet.observe_chain_nonce(first_nonce);
        for (batch, expected_nonce) in transfers.chunks(BATCH_ROWS).zip((first_nonce..).step_by(BATCH_ROWS)) {
            let build_transfer = |&Transfer { row, leg, .. }: &Transfer<'_>| Instruction::Transfer {
                leg,
                reference: parse_reference(&row.payment.reference).expect("the sheet's references are valid"),
            };
            let rows: Vec<_> = batch.iter().map(|transfer| transfer.row).collect();
            let transactions = wallet.sign_instructions(batch.iter().map(build_transfer)).await?;
            let nonce = transactions[0].envelope.nonce;
            ensure!(
                nonce == expected_nonce,
                "the wallet's nonce is {nonce}, expected {expected_nonce}; another process uses it"
            );
            journal.record_transactions(&rows, &transactions)?;
            let outcomes = wallet.submit_transactions(&transactions, Commitment::Confirmed).await?;
            summary.paid += outcomes.iter().filter_map(Outcome::get_applied).count();
            self.record_outcomes(journal, &rows, &transactions, &outcomes).await?;
            // Later rows would fail for the same cause, and each failure costs a fee.
            if let Some(outcome) = outcomes.iter().find(|outcome| outcome.get_applied().is_none()) {
                bail!("a payment did not apply: {outcome}");
            }
            progress.inc(batch.len() as u64);
        }
        progress.finish_and_clear();
        let paid_slots = journal.get_attempts().values().filter_map(|attempt| match attempt.ending {
            Some(Ending::Paid { slot }) => Some(slot),
            _ => None,
        });
        if let Some(slot) = paid_slots.max() {
            let options = ReadOptions::from(self.sender.commitment).with_min_slot(slot);
            wallet
                .get_client()
                .read(&GetSlot {}, options)
                .await
                .context("the payments are confirmed, but not yet finalized")?;
        }
        Ok(())
    }
}
