//! `mesa payout`: pays the rows of a CSV file. Interrupted, copied or run again, it pays each row once.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::Commitment;
use mesa_client::{PaymentCosts, PaymentKey, PaymentOptions, PaymentOutcome};
use mesa_types::{AssetId, Code, Instruction, Leg};

use crate::migration::journals::import_for_payout;
use crate::output::OutputFormat;
use crate::payout::accounts::{Accounts, check_funds};
use crate::payout::file_arguments::FileArguments;
use crate::payout::manifest::{Confirmations, MAX_MANIFEST_TRANSACTIONS, Manifest};
use crate::payout::payment_ids::{IdScheme, check_identifiers, derive_row_keys};
use crate::payout::results::{Summary, clear_results, has_old_paid_rows, sum_rows, write_results};
use crate::payout::sheet::{Payment, Row, report_line_errors};
use crate::wallet::arguments::parse_reference;
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{KeyArguments, Sender};
use crate::wallet::text_file::EncodingArguments;

const MAX_ROWS_WITHOUT_DEPOSIT: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the columns wallet, amount, asset and optionally reference and payment_id.
    file: PathBuf,
    /// The payout's name, such as payroll-2027-01. Runs with one name continue one payout, on any machine.
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Check the file, the recipients and the funds, and pay nothing.
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    confirmations: Confirmations,
    /// Pay the rows whose earlier attempt has failed, too.
    #[arg(long)]
    retry_failed: bool,
    /// Pay each row with its own transaction, for payees whose software cannot read a batch. It costs more fees.
    #[arg(long)]
    single_transfers: bool,
    #[command(flatten)]
    file_arguments: FileArguments,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

/// The result of a run that has found every row paid. It has an exit status of its own, because a new payout with an
/// old name would otherwise pass for paid.
#[derive(Debug, thiserror::Error)]
#[error("every row was already paid, so this run paid nothing; give a new payout a new --id")]
pub struct NothingPaid;

impl NothingPaid {
    pub const EXIT_STATUS: u8 = 3;
}

struct Payout<'a> {
    arguments: &'a Arguments,
    sender: &'a Sender,
    rows: &'a [Row],
    keys: Vec<PaymentKey>,
    outcomes: Vec<Option<PaymentOutcome>>,
}

/// A row to send.
struct Transfer {
    index: usize,
    instruction: Instruction,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let path = arguments.file.canonicalize().unwrap_or_else(|_| arguments.file.clone());
        // A link shares the result file of its target.
        let result_path =
            if arguments.file.is_symlink() { &path } else { &arguments.file }.with_extension("result.csv");
        // It may be the only sign of a journal on another machine.
        let has_old_results = has_old_paid_rows(&result_path);
        if arguments.id.is_some() && !arguments.dry_run && !has_old_results {
            clear_results(&result_path)?;
        }
        let text = arguments.encoding.read_text(&arguments.file);
        let text = text.with_context(|| format!("cannot read {}", arguments.file.display()))?;
        let mut sender = arguments.signer.open_sender(&arguments.network).await?;
        let rows = arguments.file_arguments.parse_rows(
            &text,
            &sender.catalog,
            sender.wallet.get_id(),
            arguments.dry_run,
        )?;
        sender.wallet.check_payment_support().await.context(
            "mesa payout needs payment ids; until the network has them, use release 0.5.0 for payouts",
        )?;
        let options = sender.wallet.get_payment_options().clone();
        let options = PaymentOptions {
            sends_single_transfers: arguments.single_transfers,
            is_migrated: true,
            ..options
        };
        sender.wallet.set_payment_options(options);
        let imported_name =
            import_for_payout(&sender, arguments.id.as_deref(), &path, arguments.dry_run).await?;
        let name = arguments.id.as_deref().or(imported_name.as_deref()).or(arguments.dry_run.then_some(""));
        let name = name.context(
            "a payout needs a name, such as --id payroll-2027-01, by which a rerun finds its paid rows",
        )?;
        let manifest = Manifest::read(&sender.wallet, name, &rows, arguments.confirmations).await?;
        if manifest.is_new && !arguments.dry_run {
            sender.wallet.check_migration().await?;
        }
        ensure!(
            !(manifest.is_new && has_old_results) || arguments.confirmations.pay_again,
            "{} has rows that an earlier release has paid, and no journal of payout {name} is imported, so nothing \
             was sent; run `mesa migrate` on the machine that paid them, or remove that result file if this payout \
             is a new one",
            result_path.display()
        );
        if has_old_results && !arguments.dry_run {
            clear_results(&result_path)?;
        }
        let keys = derive_row_keys(&rows, name, manifest.scheme)?;
        let outcomes = match manifest.is_new && manifest.scheme == IdScheme::Payee {
            true => vec![None; rows.len()],
            false => sender.wallet.get_payment_statuses(&keys, sender.commitment).await?,
        };
        let paid_count = outcomes.iter().flatten().filter(|outcome| outcome.is_applied()).count() as u64;
        ensure!(
            manifest
                .imported_count
                .is_none_or(|count| count <= paid_count || manifest.scheme == IdScheme::Column),
            "an earlier release has paid a row of payout {name} that the file no longer has; undo that edit of the \
             file, or give a new payout a new --id"
        );
        let mut payout = Payout { arguments: &arguments, sender: &sender, rows: &rows, keys, outcomes };
        let transfers = payout.plan_transfers().await?;
        sender.state.check_unresolved(
            sender.wallet.get_id(),
            transfers.iter().map(|transfer| &transfer.instruction),
        )?;
        let costs = payout.check_costs(&transfers).await?;
        if arguments.dry_run {
            let totals = sum_rows(transfers.iter().map(|transfer| &rows[transfer.index]));
            let mut summary = Summary::new(&payout.outcomes, &sender.catalog, &totals, costs);
            summary.unpaid += std::mem::take(&mut summary.unresolved);
            return output
                .print_result(&summary, || format!("Dry run: nothing was paid\n{}", summary.format_text()));
        }
        manifest.record_rows().await?;
        let result = payout.pay_transfers(transfers).await;
        payout.report_results(result, &result_path, output).await
    })
}

impl Payout<'_> {
    fn build_transfer(&self, row: &Row, accounts: &Accounts<'_>) -> anyhow::Result<Instruction> {
        let Payment { wallet, asset, amount, ref reference } = row.payment;
        let [from, to] =
            [self.sender.wallet.get_id(), wallet].map(|wallet| accounts.find_account(wallet, asset));
        let reference = parse_reference(reference).map_err(anyhow::Error::msg)?;
        Ok(Instruction::Transfer { leg: Leg { from: from?.id, to: to?.id, amount }, reference })
    }

    /// Refuses a row that may name an unintended wallet, or that the network would not execute.
    fn check_unpaid_row(&self, row: &Row, accounts: &Accounts<'_>) -> anyhow::Result<()> {
        let Payment { wallet, asset, .. } = row.payment;
        check_identifiers(row)?;
        if !row.has_address {
            self.sender.id_policy.check_id(wallet)?;
        }
        for wallet in [self.sender.wallet.get_id(), wallet] {
            ensure!(
                !accounts.find_account(wallet, asset)?.is_frozen,
                "the {} account of wallet {wallet} is frozen",
                self.sender.catalog.get_asset(asset)?.symbol
            );
        }
        Ok(())
    }

    /// Checks every row against the accounts and its record, and returns those to send.
    async fn plan_transfers(&self) -> anyhow::Result<Vec<Transfer>> {
        let payees = self.rows.iter().map(|row| (row.payment.wallet, row.payment.asset));
        let accounts = Accounts::read_accounts(self.sender, payees).await?;
        let (mut transfers, mut errors) = (Vec::new(), Vec::new());
        for (index, (row, outcome)) in self.rows.iter().zip(&self.outcomes).enumerate() {
            let mut plan_row = || {
                let instruction = self.build_transfer(row, &accounts)?;
                match outcome {
                    Some(outcome) if outcome.is_applied() => ensure!(
                        !outcome.has_other_terms(instruction.compute_terms_hash(None)),
                        "its id is paid with another wallet, amount or reference; undo the edit, and pay a \
                         difference or a new payment with a new id"
                    ),
                    Some(outcome)
                        if outcome.code == Code::PaymentCancelled || !self.arguments.retry_failed => {}
                    _ => {
                        self.check_unpaid_row(row, &accounts)?;
                        transfers.push(Transfer { index, instruction });
                    }
                }
                Ok(())
            };
            errors.extend(plan_row().err().map(|error| (row.line, error.to_string())));
        }
        report_line_errors(&errors).map(|()| transfers)
    }

    /// Checks that the payer and the sponsor can afford `transfers`, and returns what they cost besides their amounts.
    async fn check_costs(&self, transfers: &[Transfer]) -> anyhow::Result<PaymentCosts> {
        let Some(first) = transfers.first() else { return Ok(PaymentCosts::default()) };
        let wallet = &self.sender.wallet;
        let instructions = Vec::from_iter(transfers.iter().map(|transfer| transfer.instruction.clone()));
        let mut costs = wallet.estimate_payment_costs(&instructions).await?;
        // A record of the manifest costs at most as much as a payout of one row.
        let record_costs = wallet.estimate_payment_costs(std::slice::from_ref(&first.instruction)).await?;
        costs.fees += MAX_MANIFEST_TRANSACTIONS * record_costs.fees;
        costs.deposit += record_costs.deposit;
        let totals = sum_rows(transfers.iter().map(|transfer| &self.rows[transfer.index]));
        // A sponsored wallet may have no funds for a deposit. Its log then takes one row per round.
        let spends_fee_asset =
            wallet.get_fee_payer() == wallet.get_id() || totals.contains_key(&AssetId::FEE);
        let needs_deposit = spends_fee_asset || transfers.len() > MAX_ROWS_WITHOUT_DEPOSIT;
        let required = PaymentCosts { deposit: if needs_deposit { costs.deposit } else { 0 }, ..costs };
        check_funds(self.sender, &totals, required).await.map(|()| costs)
    }

    async fn pay_transfers(&mut self, transfers: Vec<Transfer>) -> anyhow::Result<()> {
        let Sender { wallet, commitment, .. } = self.sender;
        let (retries, others): (Vec<_>, Vec<_>) =
            transfers.into_iter().partition(|transfer| self.outcomes[transfer.index].take().is_some());
        for (transfers, is_retry) in [(others, false), (retries, true)] {
            let (indexes, payments): (Vec<_>, Vec<_>) = (transfers.into_iter())
                .map(|Transfer { index, instruction }| (index, (self.keys[index], instruction)))
                .unzip();
            let outcomes = match is_retry {
                true => wallet.retry_payments(payments, *commitment).await?,
                false => wallet.submit_payments(payments, *commitment).await?,
            };
            indexes
                .into_iter()
                .zip(outcomes)
                .for_each(|(index, outcome)| self.outcomes[index] = Some(outcome));
        }
        Ok(())
    }

    /// Looks up the rows that an error has left without an outcome, and the transactions of repeated ones.
    async fn complete_outcomes(&mut self) -> anyhow::Result<()> {
        let is_incomplete = |index: &usize| {
            self.outcomes[*index]
                .as_ref()
                .is_none_or(|outcome| outcome.is_applied() && outcome.terms_hash.is_none())
        };
        let indexes = Vec::from_iter((0..self.rows.len()).filter(is_incomplete));
        let keys = Vec::from_iter(indexes.iter().map(|index| self.keys[*index]));
        let statuses = self.sender.wallet.get_payment_statuses(&keys, Commitment::Confirmed).await?;
        for (index, status) in indexes.into_iter().zip(statuses) {
            match (&mut self.outcomes[index], status) {
                (Some(outcome), status) => {
                    outcome.transaction_id = status.and_then(|status| status.transaction_id)
                }
                (outcome, status) => *outcome = status.filter(PaymentOutcome::is_applied),
            }
        }
        Ok(())
    }

    async fn report_results(
        mut self,
        result: anyhow::Result<()>,
        result_path: &Path,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        // After a failure, the rows stay unresolved.
        self.complete_outcomes().await.ok();
        let Sender { wallet, catalog, .. } = self.sender;
        let is_paid_now = |outcome: &PaymentOutcome| outcome.is_applied() && !outcome.is_repeated;
        let paid = self
            .rows
            .iter()
            .zip(&self.outcomes)
            .filter(|(_, outcome)| outcome.as_ref().is_some_and(is_paid_now));
        let totals = sum_rows(paid.map(|(row, _)| row));
        let mut summary = Summary::new(&self.outcomes, catalog, &totals, wallet.get_spent_costs());
        write_results(result_path, catalog, self.rows, &self.keys, &self.outcomes)?;
        summary.result_file = Some(result_path.to_string_lossy().into_owned());
        output.print_result(&summary, || summary.format_text())?;
        result.context("the payout stopped; run the same command again to continue")?;
        ensure!(
            summary.unpaid == 0,
            "{} rows are not paid; see the result file, and pass --retry-failed to try the failed ones again",
            summary.unpaid
        );
        ensure!(summary.paid > 0, NothingPaid);
        Ok(())
    }
}
