//! `mesa payout`: pays the rows of a CSV file. Interrupted, copied or run again, it pays each row once.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use mesa_api::methods::{GetSlot, GetWallet};
use mesa_api::{Commitment, ReadOptions};
use mesa_client::ClientError;
use mesa_types::batch::BATCH_RULES_VERSION;
use mesa_types::{Hash, Leg, Slot};

use crate::output::OutputFormat;
use crate::payout::accounts::{Accounts, check_funds};
use crate::payout::duplicates::{Choices, MatchedRows, Plan, describe_conflicts, select_action};
use crate::payout::earlier_chains::EarlierChains;
use crate::payout::earlier_payments::{
    EarlierPayment, NodeCache, Search, Transfer, find_first_height, is_pruned,
};
use crate::payout::earlier_runs::check_earlier_runs;
use crate::payout::file_arguments::FileArguments;
use crate::payout::later_payments::{Checkpoint, LaterPayments};
use crate::payout::node_searches::{UnconfirmedSearch, check_node_count, find_latest_slot, retry_search};
use crate::payout::own_transactions::NonceBounds;
use crate::payout::payment_ids::check_identifiers;
use crate::payout::results::{
    REFUSAL_DETAIL, Summary, Totals, UnpaidRows, count_rows, find_last_paid_slot, format_summary,
    has_unresolved_row, is_refusal, start_progress_bar, write_early_refusal, write_results,
};
use crate::payout::rounds::{Rounds, build_instruction};
use crate::payout::sheet::{Payment, Row, report_line_errors};
use crate::wallet::account_history::parse_time;
use crate::wallet::journal::{
    Cutoff, Decisions, Entry, FinalOutcome, Journal, JournalState, Record, RowKey, StateDirectory,
};
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{KeyArguments, Sender};
use crate::wallet::text_file::EncodingArguments;

const SEARCH_ERROR: &str = "cannot search the ledger for earlier payments; limit the search with --since, \
                            or, for rows without a payment_id, pass --pay-again (as --pay-again=LINE,... if an earlier run had that option)";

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
    /// Confirm that the rows on these lines, or all rows, are new payments although they match an earlier payment or row.
    #[arg(long, value_name = "LINE", num_args = 0..=1, require_equals = true, value_delimiter = ',')]
    pay_again: Option<Vec<u64>>,
    /// Count the rows that equal earlier payments in the ledger as paid, and pay only the others.
    #[arg(long)]
    skip_paid: bool,
    /// Search the ledger for earlier payments only from this day (UTC) or RFC 3339 time.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = |text: &str| parse_time(text, 0))]
    since: Option<u64>,
    /// The wallet's first nonce that the search needs, if no proof shows that the earlier ones precede it.
    #[arg(long, value_name = "NONCE")]
    first_nonce: Option<u64>,
    /// Accept the answer of --old-archive, which no validator can confirm, that a row was not paid before the recovery.
    #[arg(long, env = "MESA_TRUST_OLD_ARCHIVE", value_parser = clap::builder::BoolishValueParser::new())]
    trust_old_archive: bool,
    /// Pay each row with its own transaction, for payees whose software cannot read a batch. It costs more fees.
    #[arg(long)]
    single_transfers: bool,
    /// On a network that an earlier release created, confirm that no such release makes this wallet's payouts. It enables batches and payment_id.
    #[arg(long, env = "MESA_PAYERS_UPGRADED", value_parser = clap::builder::BoolishValueParser::new())]
    payers_upgraded: bool,
    #[command(flatten)]
    file_arguments: FileArguments,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

struct Payout<'a> {
    arguments: &'a Arguments,
    sender: Sender,
    /// Each row's line and identity.
    rows: Vec<(u64, RowKey)>,
    /// The lines that name their recipient only by an id.
    id_lines: HashSet<u64>,
    /// See [`Decisions::search_digest`].
    search_digest: Hash,
    node_cache: NodeCache,
    rules_version: u8,
    uses_batches: bool,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        // A link shares the identity and the result file of its target.
        let target = arguments.file.canonicalize().ok().filter(|_| arguments.file.is_symlink());
        let path = target.unwrap_or_else(|| arguments.file.clone());
        let result_path = path.with_extension("result.csv");
        let payout = Payout::new(&arguments).await.inspect_err(|_| {
            if let Err(error) = replace_earlier_results(&arguments, &result_path) {
                eprintln!("warning: {} may be that of an earlier payout: {error:#}", result_path.display());
            }
        })?;
        let mut journal = payout.open_journal(&path, &result_path).await?;
        let (pay_again, mut summary) = (arguments.pay_again.as_deref(), Summary::default());
        let choices = Choices::new(&payout.rows, journal.get_state(), pay_again, arguments.skip_paid)
            .or_else(|error| Err(payout.write_refusal(journal.get_state(), &result_path, error)?))?;
        payout.check_sent_rows(journal.get_state())?;
        if arguments.dry_run {
            let (plan, totals, _) = payout.plan_transfers(journal.get_state(), &choices).await?;
            summary.set_totals(&payout.sender.catalog, &totals);
            let unpaid_rows = UnpaidRows::Matched(HashMap::new());
            count_rows(&payout.rows, &journal.get_state().index_rows(), &unpaid_rows, &mut summary);
            summary.unpaid -= plan.skipped.len();
            summary.already_paid += plan.skipped.len();
            return output.print_result(&summary, || {
                format!("Dry run: nothing was paid\n{}", format_summary(&summary))
            });
        }
        journal.mark_pending(&payout.sender.state)?;
        let mut totals = Totals::default();
        let result = payout.pay_rows(&mut journal, &choices, &result_path, &mut summary, &mut totals).await;
        summary.set_totals(&payout.sender.catalog, &totals);
        if !journal.get_state().has_begun() {
            let result = result
                .or_else(|error| Err(payout.write_refusal(journal.get_state(), &result_path, error)?));
            journal.mark_reported(&payout.sender.state);
            return result;
        }
        let unpaid_rows = payout.search_unpaid_rows(journal.get_state()).await.map_or(
            UnpaidRows::Unknown("the ledger was not searched for a payment by another run"),
            UnpaidRows::Matched,
        );
        let attempts = journal.get_state().index_rows();
        count_rows(&payout.rows, &attempts, &unpaid_rows, &mut summary);
        write_results(&payout.rows, &payout.sender.catalog, &attempts, &result_path, &unpaid_rows)?;
        summary.result_file = Some(result_path.to_string_lossy().into_owned());
        output.print_result(&summary, || format_summary(&summary))?;
        let remaining_count = summary.unpaid + summary.unresolved;
        if result.is_ok() && remaining_count == 0 {
            journal.append_record(Record::Completed)?;
        }
        journal.mark_reported(&payout.sender.state);
        let cause = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
        let remedy = match cause.is_some_and(ClientError::is_history_gap) {
            true => "add an archive or another node that has the missing history to --rpc, and ",
            false => "",
        };
        result
            .with_context(|| format!("the payout stopped; {remedy}run the same command again to continue"))?;
        ensure!(
            remaining_count == 0,
            "{remaining_count} rows are not paid; see the result file, then run the same command again"
        );
        Ok(())
    })
}

/// Replaces another payout's result file after a failure that precedes the opening of the journal, and may precede the
/// connection. Without `--id`, the path identifies the payout, so the result file is its own.
fn replace_earlier_results(arguments: &Arguments, result_path: &Path) -> anyhow::Result<()> {
    let Some(id) = arguments.id.as_deref().filter(|_| !arguments.dry_run && result_path.exists()) else {
        return Ok(());
    };
    let (root, payer) = (arguments.network.get_state_root()?, arguments.signer.read_wallet_id()?);
    let is_replaceable = is_refusal(result_path)? || !has_unresolved_row(result_path)?;
    if is_replaceable && !StateDirectory::has_payout(&root, payer, id)? {
        write_early_refusal(result_path)?;
    }
    Ok(())
}

/// The order of `rows` does not affect the result.
fn compute_search_digest(arguments: &Arguments, rows: &[(u64, RowKey)]) -> serde_json::Result<Hash> {
    let hash_row = |(_, row): &(u64, RowKey)| Ok(Hash::digest(&[&serde_json::to_vec(row)?]).0);
    let mut hashes = rows.iter().map(hash_row).collect::<serde_json::Result<Vec<_>>>()?;
    hashes.sort_unstable();
    Ok(Hash::digest(&[
        &serde_json::to_vec(&(arguments.since, arguments.first_nonce))?,
        hashes.as_flattened(),
    ]))
}

impl<'a> Payout<'a> {
    async fn new(arguments: &'a Arguments) -> anyhow::Result<Self> {
        let text = arguments
            .encoding
            .read_text(&arguments.file)
            .with_context(|| format!("cannot read {}", arguments.file.display()))?;
        let sender = arguments.signer.open_sender(&arguments.network).await?;
        let rows = arguments.file_arguments.parse_rows(
            &text,
            &sender.catalog,
            sender.wallet.get_id(),
            arguments.dry_run,
        )?;
        // Release ff3b092f matches neither a batch's references nor one with an id, so it would pay a copy of the file
        // again. It cannot connect to a network with a later genesis version.
        let are_payers_upgraded =
            arguments.payers_upgraded || sender.get_client().get_genesis().genesis.version > 1;
        ensure!(
            are_payers_upgraded || rows.iter().all(|row| row.payment_id.is_none()),
            "earlier releases of mesa can use this network, and would pay a row with a payment_id again; \
             pass --ignore-column with that column's title to pay or resume the file as they do, \
             or --payers-upgraded if none of them makes this wallet's payouts"
        );
        let id_lines = rows.iter().filter(|row| !row.has_address).map(|row| row.line).collect();
        let mut counts: HashMap<Payment, u32> = HashMap::new();
        let identify_row = |Row { line, payment, payment_id, .. }| {
            let occurrence = *counts.entry(payment.clone()).and_modify(|count| *count += 1).or_default();
            (line, RowKey { payment, occurrence, payment_id })
        };
        let rows: Vec<_> = rows.into_iter().map(identify_row).collect();
        let rules_version = sender.get_client().get_verified_rules_version(BATCH_RULES_VERSION).await?;
        let uses_batches =
            rules_version >= BATCH_RULES_VERSION && are_payers_upgraded && !arguments.single_transfers;
        Ok(Self {
            arguments,
            sender,
            search_digest: compute_search_digest(arguments, &rows)?,
            rows,
            id_lines,
            node_cache: NodeCache::default(),
            rules_version,
            uses_batches,
        })
    }

    async fn open_journal(&self, path: &Path, result_path: &Path) -> anyhow::Result<Journal> {
        let (state, payer) = (&self.sender.state, self.sender.wallet.get_id());
        let id = self.arguments.id.as_deref();
        let mut journal = state.open_payout(payer, id.unwrap_or(&path.canonicalize()?.to_string_lossy()))?;
        journal.inherit_payout(self.sender.get_client(), state, payer).await?;
        journal.inherit_comparison(self.sender.get_client(), state, payer)?;
        if id.is_none() && !journal.get_state().has_begun() {
            journal.import_payout_journal(&path.with_added_extension("journal"), payer)?;
        }
        self.check_result_file(journal.get_state(), result_path)?;
        Ok(journal)
    }

    /// Refuses a result file that a run with another journal wrote, unless that run has signed nothing.
    fn check_result_file(&self, journal_state: &JournalState, result_path: &Path) -> anyhow::Result<()> {
        ensure!(
            journal_state.has_begun()
                || !result_path.exists()
                || is_refusal(result_path)?
                || self.arguments.id.is_some() && !has_unresolved_row(result_path)?,
            "{} exists, but the state directory has no journal of this file for wallet {}, so rows may be paid already; \
             use the path, --id, --key and --state-dir of that run, or remove the result file to check the rows against the ledger",
            result_path.display(),
            self.sender.wallet.get_id()
        );
        Ok(())
    }

    /// Records the `error` of a payout that has not begun, so that no earlier payout's results remain, and returns it.
    fn write_refusal(
        &self,
        journal_state: &JournalState,
        result_path: &Path,
        error: anyhow::Error,
    ) -> anyhow::Result<anyhow::Error> {
        let unpaid_rows = match error.downcast_ref() {
            Some(MatchedRows { payments, .. }) => UnpaidRows::Matched(payments.clone()),
            None if result_path.exists() => UnpaidRows::Unknown(REFUSAL_DETAIL),
            None => return Ok(error),
        };
        // Another machine may have begun during the search.
        if !self.arguments.dry_run
            && !journal_state.has_begun()
            && self.check_result_file(journal_state, result_path).is_ok()
        {
            write_results(&self.rows, &self.sender.catalog, &HashMap::new(), result_path, &unpaid_rows)?;
        }
        Ok(error)
    }

    /// Refuses a file whose paid rows have changed: an edited row is a new payment.
    fn check_sent_rows(&self, journal_state: &JournalState) -> anyhow::Result<()> {
        let mut attempts = journal_state.index_rows();
        for (_, row) in &self.rows {
            attempts.remove(row);
        }
        if let Some((row, _)) = attempts.iter().find(|(_, attempt)| attempt.may_have_applied()) {
            let Payment { wallet, asset, amount, reference } = &row.payment;
            bail!(
                "an earlier run sent {} to wallet {wallet} with reference {reference:?}, and the file no longer has that row; \
                 a sent row cannot be changed or removed, so undo that edit of the file, or give a new payout a new --id",
                self.sender.catalog.format_funds(*asset, *amount)
            );
        }
        Ok(())
    }

    /// Reads the accounts that the unsent rows need, and returns those rows too.
    async fn read_unsent_rows(
        &self,
        journal_state: &JournalState,
    ) -> anyhow::Result<(Vec<&(u64, RowKey)>, Accounts<'_>)> {
        let attempts = journal_state.index_rows();
        let is_sent = |row: &RowKey| attempts.get(row).is_some_and(|attempt| attempt.may_have_applied());
        let rows = Vec::from_iter(self.rows.iter().filter(|(_, row)| !is_sent(row)));
        let payees = rows.iter().map(|(_, row)| (row.payment.wallet, row.payment.asset));
        let accounts = Accounts::read_accounts(&self.sender, payees).await?;
        Ok((rows, accounts))
    }

    fn build_transfer<'r>(
        &self,
        accounts: &Accounts<'_>,
        (line, row): &'r (u64, RowKey),
    ) -> anyhow::Result<Transfer<'r>> {
        let Payment { wallet, asset, amount, .. } = row.payment;
        let [from, to] =
            [self.sender.wallet.get_id(), wallet].map(|wallet| accounts.find_account(wallet, asset));
        Ok(Transfer { line: *line, row, leg: Leg { from: from?.id, to: to?.id, amount } })
    }

    /// Checks every unsent row, the ledger and the funds. Also returns the state that was searched.
    async fn plan_transfers<'r>(
        &'r self,
        journal_state: &JournalState,
        choices: &Choices<'r>,
    ) -> anyhow::Result<(Plan<'r>, Totals, Checkpoint)> {
        let (rows, accounts) = self.read_unsent_rows(journal_state).await?;
        let (mut transfers, mut errors) = (Vec::new(), Vec::new());
        for row in rows {
            match check_identifiers(&row.1).and_then(|()| self.build_transfer(&accounts, row)) {
                Ok(transfer) => transfers.push(transfer),
                Err(error) => errors.push((row.0, error.to_string())),
            }
        }
        report_line_errors(&errors)?;
        let (plan, checkpoint) = self.check_ledger(&transfers, journal_state, choices).await?;
        self.check_transfers(&plan.transfers, &accounts)?;
        let totals = check_funds(&self.sender, &plan.transfers, self.uses_batches, 0).await?;
        Ok((plan, totals, checkpoint))
    }

    /// Refuses the `transfers` that may name an unintended wallet, or that the network would not execute.
    fn check_transfers(&self, transfers: &[Transfer<'_>], accounts: &Accounts<'_>) -> anyhow::Result<()> {
        let rules_version = self.rules_version;
        let check_transfer = |transfer: &Transfer<'_>| {
            let Payment { wallet, asset, ref reference, .. } = transfer.row.payment;
            if self.id_lines.contains(&transfer.line) {
                self.sender.id_policy.check_id(wallet)?;
            }
            for wallet in [self.sender.wallet.get_id(), wallet] {
                ensure!(
                    !accounts.find_account(wallet, asset)?.is_frozen,
                    "the {} account of wallet {wallet} is frozen",
                    self.sender.catalog.get_asset(asset)?.symbol
                );
            }
            let min_version = build_instruction(transfer).get_min_rules_version();
            ensure!(
                min_version <= rules_version,
                "a reference of {} bytes needs rules version {min_version}, but the network runs version {rules_version}",
                reference.len()
            );
            Ok(())
        };
        let find_error =
            |transfer: &Transfer<'_>| Some((transfer.line, check_transfer(transfer).err()?.to_string()));
        let mut errors = Vec::from_iter(transfers.iter().filter_map(find_error));
        errors.sort();
        report_line_errors(&errors)
    }

    /// Returns the lowest height that a search needs for rows with `cutoffs`.
    async fn select_first_height(
        &self,
        cutoffs: &[Option<Cutoff>],
        options: ReadOptions,
    ) -> anyhow::Result<u64> {
        let get_height = |cutoff: &Option<Cutoff>| match cutoff {
            Some(Cutoff::Height(height)) => Some(*height),
            _ => None,
        };
        let since_height = find_first_height(self.sender.get_client(), self.arguments.since, options);
        match cutoffs.iter().map(get_height).min() {
            None => Ok(u64::MAX),
            // `--since` only narrows this search, so a time that has no height, such as a pruned one, is not an error.
            Some(Some(height)) if self.arguments.since.is_some() => {
                Ok(since_height.await.map_or(height, |since_height| since_height.max(height)))
            }
            Some(Some(height)) => Ok(height),
            Some(None) => since_height.await,
        }
    }

    /// Returns the `cutoffs` of a search, and its first height. If that is pruned, and an earlier run has searched for the
    /// same rows, the search continues that run's.
    async fn select_search_start(
        &self,
        cutoffs: Vec<Option<Cutoff>>,
        journal_state: &JournalState,
        options: ReadOptions,
    ) -> anyhow::Result<(Vec<Option<Cutoff>>, u64)> {
        let Decisions { end_height, search_digest, .. } = journal_state.decisions;
        let first_height = self.select_first_height(&cutoffs, options).await;
        if let Some(end_height) = end_height.filter(|_| search_digest == Some(self.search_digest))
            && match first_height {
                Ok(height) => {
                    height < end_height && is_pruned(self.sender.get_client(), height, options).await
                }
                Err(_) => true,
            }
        {
            return Ok((vec![Some(Cutoff::Height(end_height)); cutoffs.len()], end_height));
        }
        Ok((cutoffs, first_height?))
    }

    fn build_search<'s>(
        &'s self,
        transfers: &'s [Transfer<'s>],
        journal_state: &'s JournalState,
        first_height: u64,
        end_slot: Slot,
    ) -> Search<'s> {
        Search {
            since_ms: self.arguments.since,
            ..Search::new(&self.sender, &self.node_cache, transfers, journal_state, first_height, end_slot)
        }
    }

    /// Searches the ledger, and refuses the `transfers` that may be paid. Also returns the state before that.
    async fn check_ledger<'r>(
        &'r self,
        transfers: &[Transfer<'r>],
        journal_state: &JournalState,
        choices: &Choices<'r>,
    ) -> anyhow::Result<(Plan<'r>, Checkpoint)> {
        let build_plan = |payments: &[_], checkpoint: Checkpoint| {
            choices.plan_transfers(&self.rows, transfers, payments, journal_state, checkpoint.end_height)
        };
        // A confirmation counts once, so an old state would waste it.
        let min_slot = match choices.has_new_confirmation() {
            true => find_latest_slot(&self.build_search(&[], journal_state, 1, Slot::GENESIS)).await?,
            false => Slot::GENESIS,
        };
        let unproven_checkpoint = Cell::new(None);
        let search_ledger = async || {
            let checkpoint = Checkpoint::read_unreserved(&self.sender, min_slot).await?;
            let cutoffs = choices.list_search_cutoffs(transfers, journal_state, checkpoint.end_height);
            let start = self.select_search_start(cutoffs, journal_state, checkpoint.get_options()).await;
            let (cutoffs, first_height) = start.context(SEARCH_ERROR)?;
            let is_covered = |cutoff: &_| matches!(cutoff, Some(Cutoff::Height(height)) if *height >= checkpoint.end_height);
            if cutoffs.iter().all(is_covered) {
                return Ok((Vec::new(), checkpoint));
            }
            let search = self.build_search(transfers, journal_state, first_height, checkpoint.slot);
            let first_nonce = self.select_first_nonce(journal_state, &cutoffs, first_height);
            let earlier =
                EarlierChains::search_chains(&search, &cutoffs, first_nonce).await.context(SEARCH_ERROR)?;
            unproven_checkpoint.set(Some(checkpoint));
            let payments = self
                .prove_payments(&earlier.continue_search(search), &earlier, first_nonce, checkpoint)
                .await?;
            Ok((earlier.list_with(payments), checkpoint))
        };
        match retry_search(self.sender.get_client(), search_ledger).await {
            Ok((payments, checkpoint)) => Ok((build_plan(&payments, checkpoint)?, checkpoint)),
            Err(error) => {
                // A refusal needs no proof, and names the rows.
                if let Some(checkpoint) = unproven_checkpoint.get() {
                    let cutoffs =
                        choices.list_search_cutoffs(transfers, journal_state, checkpoint.end_height);
                    let payments =
                        self.list_unproven_payments(transfers, cutoffs, journal_state, checkpoint.slot).await;
                    build_plan(&payments.context(SEARCH_ERROR)?, checkpoint)?;
                }
                Err(error)
            }
        }
    }

    /// Lists the payments of `search`, with a proof of each nonce from `first_nonce` up to `checkpoint`.
    async fn prove_payments(
        &self,
        search: &Search<'_>,
        earlier: &EarlierChains,
        first_nonce: u64,
        checkpoint: Checkpoint,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        check_node_count(search.client).await?;
        earlier.check_trust(self.arguments.trust_old_archive || search.client.get_options().trusts_node)?;
        let (first_nonce, end_nonce) = (first_nonce.max(earlier.get_next_nonce()), checkpoint.nonce);
        ensure!(
            first_nonce <= end_nonce,
            "the first nonce of the search is {first_nonce}, expected at most the wallet's next nonce {end_nonce}"
        );
        let bounds = NonceBounds { first_nonce, end_nonce, slot: checkpoint.slot, is_exact: false };
        match search.list_all_payments(bounds).await {
            Err(error) if error.is::<UnconfirmedSearch>() => Err(error),
            payments => payments.context(SEARCH_ERROR),
        }
    }

    /// Lists the payments that one node shows up to at least `end_slot`, and those of the earlier chains.
    async fn list_unproven_payments(
        &self,
        transfers: &[Transfer<'_>],
        cutoffs: Vec<Option<Cutoff>>,
        journal_state: &JournalState,
        end_slot: Slot,
    ) -> anyhow::Result<Vec<EarlierPayment>> {
        let options = ReadOptions::CONFIRMED.with_min_slot(end_slot);
        let (cutoffs, first_height) = self.select_search_start(cutoffs, journal_state, options).await?;
        let search = self.build_search(transfers, journal_state, first_height, end_slot);
        let earlier = EarlierChains::search_chains(&search, &cutoffs, u64::MAX).await?;
        Ok(earlier.list_with(earlier.continue_search(search).list_unproven_payments().await?))
    }

    /// Returns a nonce below which a search from `first_height`, for rows with `cutoffs`, needs none.
    fn select_first_nonce(
        &self,
        journal_state: &JournalState,
        cutoffs: &[Option<Cutoff>],
        first_height: u64,
    ) -> u64 {
        let (Sender { state, wallet, .. }, attempts) = (&self.sender, journal_state.attempts.iter());
        let envelopes = attempts.map(|attempt| attempt.transaction.envelope);
        let sent_nonce = envelopes
            .filter(|envelope| envelope.wallet == wallet.get_id())
            .map(|envelope| envelope.nonce)
            .min();
        // The run that sent it checked these rows against the earlier nonces.
        let sent_nonce =
            sent_nonce.filter(|_| cutoffs.iter().all(|cutoff| matches!(cutoff, Some(Cutoff::Height(_)))));
        let logged_nonce = state.find_first_nonce(wallet.get_id(), first_height);
        self.arguments.first_nonce.max(sent_nonce).unwrap_or(0).max(logged_nonce)
    }

    /// Returns a current slot in which no other payout has reserved the payer's next nonce.
    async fn wait_for_other_payouts(&self, journal_state: &JournalState) -> anyhow::Result<Slot> {
        let (client, wallet) = (self.sender.get_client(), self.sender.wallet.get_id());
        // The quorum round excludes the state of a halted or lagging validator.
        let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
        let payer = client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
        let has_own_reservation = journal_state.attempts.iter().any(|attempt| {
            let (transaction, envelope) = (&attempt.transaction, attempt.transaction.envelope);
            matches!(attempt.ending, Some(FinalOutcome::Applied { .. }))
                && attempt.earlier_chain_id.is_none()
                && attempt.payment_index.is_none()
                && envelope.wallet == wallet
                && envelope.expiry.get_last_slot() > payer.context.slot
                && (1..=transaction.get_reserved_count())
                    .contains(&payer.value.nonce.saturating_sub(envelope.nonce))
        });
        let payer = if has_own_reservation { payer } else { client.wait_until_unreserved(wallet).await? };
        Ok(payer.context.slot)
    }

    /// Describes, by line, the payment that matches each unsent row and is not confirmed, such as another run's.
    async fn search_unpaid_rows(&self, journal_state: &JournalState) -> anyhow::Result<HashMap<u64, String>> {
        ensure!(journal_state.list_unresolved().is_empty(), "the payout's own transactions have no outcome");
        let (rows, accounts) = self.read_unsent_rows(journal_state).await?;
        let transfers =
            Vec::from_iter(rows.into_iter().filter_map(|row| self.build_transfer(&accounts, row).ok()));
        if transfers.is_empty() {
            return Ok(HashMap::new());
        }
        let end_slot = self.wait_for_other_payouts(journal_state).await?;
        let cutoffs = Choices::new(&self.rows, journal_state, None, false)?.list_search_cutoffs(
            &transfers,
            journal_state,
            0,
        );
        let payments =
            self.list_unproven_payments(&transfers, cutoffs.clone(), journal_state, end_slot).await?;
        let conflicts = transfers.iter().zip(describe_conflicts(&transfers, &cutoffs, &payments));
        Ok(conflicts.filter_map(|(transfer, conflict)| Some((transfer.line, conflict?))).collect())
    }

    async fn pay_rows<'r>(
        &'r self,
        journal: &mut Journal,
        choices: &Choices<'r>,
        result_path: &Path,
        summary: &mut Summary,
        totals: &mut Totals,
    ) -> anyhow::Result<()> {
        let Sender { wallet, state, .. } = &self.sender;
        state.end_interrupted(wallet).await?;
        let action = select_action(&self.sender, journal.get_state()).await?;
        journal.resolve_transactions(wallet, action, Commitment::Confirmed).await?;
        let (paid, resume_height) =
            check_earlier_runs(&self.sender, &self.node_cache, &self.rows, journal).await?;
        let (Plan { transfers, skipped, decisions }, _, checkpoint) =
            self.plan_transfers(journal.get_state(), choices).await?;
        // Another machine may have begun during the search.
        self.check_result_file(journal.get_state(), result_path)?;
        let decisions = Decisions { search_digest: Some(self.search_digest), ..decisions };
        // One record, because a later run may not repeat the search that found the skipped rows.
        journal.append_record(match skipped.is_empty() {
            true => Record::Decisions(decisions),
            false => Record::Skipped { entries: Entry::from_attempts(skipped), decisions },
        })?;
        // A run that fails its checks leaves the pruned blocks to a later one, which may list an archive.
        if let Some(height) = resume_height {
            journal.append_record(Record::Compared(height.min(checkpoint.end_height)))?;
        }
        // After an interruption, this stops a run that has the file's directory but not the journal.
        write_results(
            &self.rows,
            &self.sender.catalog,
            &journal.get_state().index_rows(),
            result_path,
            &UnpaidRows::Unknown("the payout is running or was interrupted"),
        )?;
        let rounds = Rounds {
            sender: &self.sender,
            journal,
            later_payments: LaterPayments::new(&self.sender, &self.node_cache, checkpoint),
            uses_batches: self.uses_batches,
            summary,
            totals,
            progress: start_progress_bar("Paying", transfers.len()),
        };
        let mut result = rounds.pay_transfers(paid, transfers, checkpoint.nonce).await;
        if let Some(slot) = find_last_paid_slot(journal.get_state()).filter(|_| result.is_ok()) {
            state.write_last_slot(wallet.get_id(), slot);
            let options = ReadOptions::from(self.sender.commitment).with_min_slot(slot);
            let response = wallet.get_client().read(&GetSlot {}, options).await;
            result = response.map(drop).context("the payments are confirmed, but not yet finalized");
        }
        // The result file of a stopped run reports its paid rows too.
        state.remove_repeated(wallet.get_client(), wallet.get_id(), journal.get_state(), None).await;
        result
    }
}
