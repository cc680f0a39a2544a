//! `mesa payout`: pays the rows of a CSV file. Interrupted, copied or run again, it pays each row once.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{Commitment, ErrorCode, ReadOptions, WalletInfo};
use mesa_client::Outcome;
use mesa_types::{AssetId, Instruction, Leg, WalletId};

use crate::output::OutputFormat;
use crate::payout::DecimalSeparator;
use crate::payout::earlier_payments::{Transfer, find_earlier_payments, report_earlier_payments};
use crate::payout::results::{Summary, count_rows, format_summary, has_unresolved_row, write_results};
use crate::payout::sheet::{Payment, Row, SheetOptions, parse_sheet, report_line_errors};
use crate::user::account_history::parse_time;
use crate::user::catalog::describe_missing_account;
use crate::user::execution::{KeyArguments, Sender, parse_reference};
use crate::user::journal::{Action, Contents, DuplicateOptions, Ending, Entry, Journal, Record, RowKey};
use crate::user::network::NetworkArguments;
use crate::user::run_future;
use crate::user::text_file::EncodingArguments;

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
    /// The payout's identity. Runs with one id continue one payout. The default is the file's absolute path.
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Confirm that the rows on these lines, or all rows, are new payments although the ledger has equal ones.
    #[arg(long, value_name = "LINE", num_args = 0..=1, require_equals = true, value_delimiter = ',')]
    pay_again: Option<Vec<u64>>,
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
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// What a run sends.
struct Plan<'a> {
    transfers: Vec<Transfer<'a>>,
    /// The rows that `--skip-paid` counts as paid.
    skipped: Vec<Entry>,
    /// The payer's nonce in the state that was searched for earlier payments.
    first_nonce: u64,
}

struct Payout<'a> {
    arguments: &'a Arguments,
    sender: Sender,
    /// Each row's line and identity.
    rows: Vec<(u64, RowKey)>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let text = arguments
            .encoding
            .read_text(&arguments.file)
            .with_context(|| format!("cannot read {}", arguments.file.display()))?;
        let payout = Payout::new(arguments.signer.open_sender(&arguments.network).await?, &text, &arguments)?;
        // A link shares the identity and the result file of its target.
        let path =
            if arguments.file.is_symlink() { arguments.file.canonicalize()? } else { arguments.file.clone() };
        let result_path = path.with_extension("result.csv");
        let mut journal = payout.open_journal(&path, &result_path)?;
        let (options, mut summary) = (payout.merge_options(journal.get_contents())?, Summary::default());
        payout.check_rows(journal.get_contents(), &options)?;
        if arguments.dry_run {
            let plan = payout.plan_transfers(journal.get_contents(), &options, &mut summary).await?;
            count_rows(&payout.rows, &journal.get_contents().index_rows(), &mut summary);
            summary.unpaid -= plan.skipped.len();
            summary.already_paid += plan.skipped.len();
            return output.print_result(&summary, || {
                format!("Dry run: nothing was paid\n{}", format_summary(&summary))
            });
        }
        journal.mark_pending(&payout.sender.state)?;
        let result = payout.pay_rows(&mut journal, options, &result_path, &mut summary).await;
        if !journal.get_contents().has_begun() {
            journal.mark_reported(&payout.sender.state);
            return result;
        }
        let attempts = journal.get_contents().index_rows();
        count_rows(&payout.rows, &attempts, &mut summary);
        write_results(&payout.rows, &payout.sender.catalog, &attempts, &result_path, false)?;
        summary.result_file = Some(result_path.to_string_lossy().into_owned());
        output.print_result(&summary, || format_summary(&summary))?;
        let remaining_count = summary.unpaid + summary.unresolved;
        if result.is_ok() && remaining_count == 0 {
            journal.append_record(Record::Completed)?;
        }
        journal.mark_reported(&payout.sender.state);
        result.context("the payout stopped; run the same command again to continue")?;
        ensure!(
            remaining_count == 0,
            "{remaining_count} rows are not paid; see the result file, then run the same command again"
        );
        Ok(())
    })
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
        Ok(Self { arguments, sender, rows })
    }

    fn open_journal(&self, path: &Path, result_path: &Path) -> anyhow::Result<Journal> {
        let (state, payer) = (&self.sender.state, self.sender.wallet.get_id());
        let id = self.arguments.id.as_deref();
        let mut journal = state.open_payout(payer, id.unwrap_or(&path.canonicalize()?.to_string_lossy()))?;
        if id.is_none() && !journal.get_contents().has_begun() {
            journal.import_payout_journal(&path.with_added_extension("journal"), payer)?;
        }
        ensure!(
            journal.get_contents().has_begun()
                || !result_path.exists()
                || id.is_some() && !has_unresolved_row(result_path)?,
            "{} exists, but the state directory has no journal of this file for wallet {payer}, so rows may be paid already; \
             use the path, --id, --key and --state-dir of that run, or remove the result file to check the rows against the ledger",
            result_path.display()
        );
        Ok(journal)
    }

    /// Adds this run's options to those of the payout's earlier runs.
    fn merge_options(&self, contents: &Contents) -> anyhow::Result<DuplicateOptions> {
        let (Arguments { pay_again, skip_paid, since, .. }, mut options) =
            (self.arguments, contents.options.clone().unwrap_or_default());
        // Rows that are added to a completed payout must not be skipped on an earlier run's word.
        options.skip_paid = *skip_paid || options.skip_paid && !contents.is_complete;
        options.since_ms = since.or(options.since_ms);
        let Some(lines) = pay_again else { return Ok(options) };
        let find_row = |line: &u64| {
            let index = self.rows.binary_search_by_key(line, |row| row.0).ok();
            index
                .map(|index| &self.rows[index])
                .with_context(|| format!("--pay-again names line {line}, which has no row"))
        };
        let rows = match &lines[..] {
            [] => self.rows.iter().collect(),
            lines => lines.iter().map(find_row).collect::<anyhow::Result<Vec<_>>>()?,
        };
        let attempts = contents.index_rows();
        let is_sent = |row: &RowKey| attempts.get(row).is_some_and(|attempt| attempt.may_have_applied());
        let is_unfinished_import = contents.options.is_none()
            && !(contents.list_unresolved().is_empty() && self.rows.iter().all(|(_, row)| is_sent(row)));
        for (line, row) in rows {
            let is_resumed = !options.confirmed_rows.insert(row.clone()) && !contents.is_complete;
            ensure!(
                is_resumed || is_unfinished_import || !is_sent(row),
                "--pay-again covers line {line}, which this payout has already sent, so this run paid nothing; \
                 give a new payout a new --id, or name only unpaid lines"
            );
        }
        Ok(options)
    }

    /// Refuses a file that holds its list twice, or whose paid rows have changed: an edited row is a new payment.
    fn check_rows(&self, contents: &Contents, options: &DuplicateOptions) -> anyhow::Result<()> {
        if let Some((line, _)) = self.rows.iter().find(|(_, row)| row.occurrence > 0) {
            let [distinct_count, repeated_count] = [0, 1]
                .map(|occurrence| self.rows.iter().filter(|(_, row)| row.occurrence == occurrence).count());
            let is_confirmed =
                |(_, row): &(u64, RowKey)| row.occurrence == 0 || options.confirmed_rows.contains(row);
            ensure!(
                distinct_count == 1 || repeated_count < distinct_count || self.rows.iter().all(is_confirmed),
                "every row is repeated, first on line {line}, so the file may hold the list twice; remove the copy, or pass --pay-again"
            );
            let copy_count = self.rows.len() - distinct_count;
            eprintln!(
                "warning: {copy_count} rows repeat an earlier row, first on line {line}; each is a payment"
            );
        }
        let mut attempts = contents.index_rows();
        for (_, row) in &self.rows {
            attempts.remove(row);
        }
        if let Some((row, _)) = attempts.iter().find(|(_, attempt)| attempt.may_have_applied()) {
            let Payment { wallet, asset, amount, reference } = &row.payment;
            bail!(
                "an earlier run sent {} to wallet {wallet} with reference {reference:?}, and the file no longer has that row; \
                 restore the row, or give a new payout a new --id",
                self.sender.catalog.format_funds(*asset, *amount)
            );
        }
        Ok(())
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
        contents: &Contents,
        options: &DuplicateOptions,
        summary: &mut Summary,
    ) -> anyhow::Result<Plan<'_>> {
        let (catalog, payer) = (&self.sender.catalog, self.sender.wallet.get_id());
        let (attempts, fee_payer) = (contents.index_rows(), self.sender.wallet.get_fee_payer());
        let is_unpaid = |row: &RowKey| !attempts.get(row).is_some_and(|attempt| attempt.may_have_applied());
        // A confirmed row keeps its earlier payment after it is paid, so that a resumed run matches as the first did.
        let rows: Vec<_> = self
            .rows
            .iter()
            .filter(|(_, row)| is_unpaid(row) || options.confirmed_rows.contains(row))
            .collect();
        let wallets = self
            .read_wallets(rows.iter().map(|(_, row)| row.payment.wallet).chain([payer, fee_payer]).collect())
            .await?;
        let find_account = |wallet, asset| {
            let info =
                wallets[&wallet].as_ref().with_context(|| format!("wallet {wallet} does not exist"))?;
            let asset = catalog.get_asset(asset)?;
            info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))
        };
        let (mut transfers, mut errors) = (Vec::new(), Vec::new());
        for &(line, ref row) in rows {
            let Payment { wallet, asset, amount, .. } = row.payment;
            match find_account(payer, asset)
                .and_then(|from| Ok(Leg { from: from.id, to: find_account(wallet, asset)?.id, amount }))
            {
                Ok(leg) => transfers.push(Transfer { line, row, leg }),
                Err(error) => errors.push((line, error.to_string())),
            }
        }
        report_line_errors(&errors)?;
        let plan = self.check_ledger(transfers, is_unpaid, contents, options).await?;
        let (transfers, mut totals) = (&plan.transfers, BTreeMap::<_, i128>::new());
        for Transfer { row, leg, .. } in transfers {
            *totals.entry((payer, row.payment.asset)).or_default() += i128::from(leg.amount);
        }
        let fees = i128::from(self.sender.get_client().get_genesis().min_fee) * transfers.len() as i128;
        let formatted_totals =
            totals.iter().map(|((_, asset), total)| catalog.format_funds(*asset, *total)).collect();
        *totals.entry((fee_payer, AssetId::FEE)).or_default() += fees;
        for ((payer, asset), total) in totals {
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
        is_unpaid: impl Fn(&RowKey) -> bool,
        contents: &Contents,
        options: &DuplicateOptions,
    ) -> anyhow::Result<Plan<'rows>> {
        let payer = self.sender.get_client().wait_until_unreserved(self.sender.wallet.get_id()).await;
        let payer = payer.context("cannot tell whether another payout of this wallet is running")?;
        let mut plan = Plan { transfers: Vec::new(), skipped: Vec::new(), first_nonce: payer.value.nonce };
        let is_confirmed = |transfer: &Transfer<'_>| options.confirmed_rows.contains(transfer.row);
        let mut matches = Vec::new();
        if !transfers.iter().all(is_confirmed) {
            let journaled_ids = contents.attempts.iter().map(|attempt| attempt.transaction.id).collect();
            matches = find_earlier_payments(&self.sender, &payer, &transfers, &journaled_ids, options.since_ms).await.context(
                "cannot search the ledger for earlier payments; limit the search with --since, or pass --pay-again",
            )?;
        }
        matches.resize_with(transfers.len(), || None);
        let mut conflicts = Vec::new();
        for (transfer, found) in transfers.iter().zip(matches).filter(|(transfer, _)| is_unpaid(transfer.row))
        {
            match found.filter(|_| !is_confirmed(transfer)) {
                Some(payment) if options.skip_paid && payment.reference == transfer.row.payment.reference => {
                    ensure!(
                        mesa_types::Transaction::decode(&payment.transaction.0).is_ok(),
                        "cannot skip line {}: transaction {} has an unknown version or instruction; upgrade mesa",
                        transfer.line,
                        payment.id
                    );
                    let (row, ending) =
                        (Some(transfer.row.clone()), Some(Ending::Applied { slot: payment.slot }));
                    plan.skipped.push(Entry { transaction: payment.transaction, row, ending })
                }
                Some(payment) => conflicts.push((transfer.line, payment)),
                None => plan.transfers.push(*transfer),
            }
        }
        report_earlier_payments(&conflicts, conflicts.len() + plan.skipped.len() + plan.transfers.len())?;
        plan.transfers.sort_by_key(|transfer| &transfer.row.payment);
        Ok(plan)
    }

    /// Signs, journals and sends `batch`, whose first row reserves the nonces of the others.
    async fn pay_batch(
        &self,
        journal: &mut Journal,
        batch: &[Transfer<'_>],
        expected_nonce: u64,
        summary: &mut Summary,
    ) -> anyhow::Result<()> {
        let wallet = &self.sender.wallet;
        let build_transfer = |&Transfer { row, leg, .. }: &Transfer<'_>| Instruction::Transfer {
            leg,
            reference: parse_reference(&row.payment.reference).expect("the sheet's references are valid"),
        };
        let transactions = wallet.sign_batch(batch.iter().map(build_transfer).collect()).await?;
        let nonce = transactions[0].envelope.nonce;
        ensure!(
            nonce == expected_nonce,
            "the wallet's nonce is {nonce}, expected {expected_nonce}; another process uses it"
        );
        let entries =
            transactions.iter().zip(batch).map(|(signed, transfer)| Entry::new(signed, Some(transfer.row)));
        journal.append_record(Record::Signed(entries.collect()))?;
        let (head, tail) = transactions.split_at(1);
        let mut outcomes = wallet.submit_transactions(head, Commitment::Confirmed).await?;
        if let Some(record) = outcomes[0].get_applied() {
            let (id, options) = (head[0].id, ReadOptions::CONFIRMED.with_min_slot(record.slot));
            let proven = wallet.get_client().get_verified_receipt(id, options).await?.value;
            ensure!(
                record.receipt.matches_proven(&proven),
                "the validator's record of transaction {id} differs from the proven one"
            );
            outcomes.extend(wallet.submit_transactions(tail, Commitment::Confirmed).await?);
            let records: Vec<_> = outcomes[1..].iter().filter_map(Outcome::get_applied).collect();
            wallet.get_client().verify_records(&records).await?;
        }
        let records: Vec<_> = outcomes.iter().filter_map(Outcome::get_applied).collect();
        let endings = records.iter().map(|record| (record.receipt.id, Ending::Applied { slot: record.slot }));
        journal.append_record(Record::Ended(endings.collect()))?;
        summary.paid += records.len();
        // Later rows would fail for the same cause, and each failure costs a fee.
        if let Some(outcome) = outcomes.iter().find(|outcome| outcome.get_applied().is_none()) {
            let result = journal.resolve_transactions(wallet, Action::Cancel, Commitment::Confirmed).await;
            result.with_context(|| format!("cannot prove that a payment is {outcome}"))?;
            bail!("a payment did not apply: {outcome}");
        }
        Ok(())
    }

    async fn pay_rows(
        &self,
        journal: &mut Journal,
        options: DuplicateOptions,
        result_path: &Path,
        summary: &mut Summary,
    ) -> anyhow::Result<()> {
        let Sender { wallet, state, .. } = &self.sender;
        state.end_interrupted(wallet).await?;
        journal.resolve_transactions(wallet, Action::Resend, Commitment::Confirmed).await?;
        let Plan { transfers, skipped, first_nonce } =
            self.plan_transfers(journal.get_contents(), &options, summary).await?;
        if Some(&options) != journal.get_contents().options.as_ref() {
            journal.append_record(Record::Options(options))?;
        }
        if !skipped.is_empty() {
            journal.append_record(Record::Signed(skipped))?;
        }
        // After an interruption, this stops a run that has the file's directory but not the journal.
        write_results(
            &self.rows,
            &self.sender.catalog,
            &journal.get_contents().index_rows(),
            result_path,
            true,
        )?;
        let progress = start_progress_bar("Paying", transfers.len());
        wallet.observe_chain_nonce(first_nonce);
        for (batch, expected_nonce) in transfers.chunks(BATCH_ROWS).zip((first_nonce..).step_by(BATCH_ROWS)) {
            self.pay_batch(journal, batch, expected_nonce, summary).await?;
            progress.inc(batch.len() as u64);
        }
        progress.finish_and_clear();
        let paid_slots = journal.get_contents().attempts.iter().filter_map(|attempt| match attempt.ending {
            Some(Ending::Applied { slot }) => Some(slot),
            _ => None,
        });
        if let Some(slot) = paid_slots.max() {
            state.write_last_slot(wallet.get_id(), slot);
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
