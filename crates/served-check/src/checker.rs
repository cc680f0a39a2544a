//! Decides what is checked when, within a budget of CPU time.
//!
//! It checks rare kinds of receipt as often as frequent ones, and the other methods every few seconds. An error causes
//! no alarm, unless it denies something that exists or reports contradictory indexes twice.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mesa_auditor::GenesisError;
use rand::seq::SliceRandom;

use crate::block::{AuditedBlock, Position};
use crate::budget::{Budget, Period};
use crate::checks::{
    blocks, genesis_balances, history, lookups, payments, postings, proofs, state, subscriptions,
    transactions,
};
use crate::expected::Topic;
use crate::feed::{Feed, Source};
use crate::session::{Connection, Session, View};
use crate::targets::Targets;
use crate::verdict::{CheckResult, Mismatch, allow_inconclusive, require_known};

/// The checks that do not depend on a new receipt run this often.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Holds and orders can end within a second, so they are sampled more often.
const SMALL_TABLES_INTERVAL: Duration = Duration::from_millis(250);
/// The most of the budget that each of these two uses. The rest is for new receipts.
const ROUND_BUDGET_SHARE: f64 = 0.4;
const SMALL_TABLES_BUDGET_SHARE: f64 = 0.15;
/// What the checks of the first receipt of a kind may cost besides the budget.
const NEW_KIND_CREDIT: Duration = Duration::from_millis(20);
/// The longest wait for a block, and the pause while the server does not answer.
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// A receipt is checked again when the finalized height exceeds its block's by these counts: once the store's base
/// state has it, and once only the history does.
const RECHECK_DISTANCES: [u64; 2] = [4, 48];
/// A search scans the wallets, so only one of this many rounds has one. It is odd, so that the commitments alternate.
const WALLET_SEARCH_ROUNDS: u64 = 7;
const MAX_DELAYED_CHECKS: usize = 1024;

/// A check that waits for the finalized height.
enum DelayedCheck {
    State(Targets, View),
    Receipt(Position),
}

/// Requests answers from one server and compares them with its [`Feed`].
pub struct Checker {
    session: Session,
    /// Keyed by the finalized height at which they are due, and by a unique number.
    delayed_checks: BTreeMap<(u64, u64), DelayedCheck>,
    /// The checked receipts that the rounds have yet to check again.
    revisits: Vec<Position>,
    genesis_snapshot: Option<File>,
    has_chain_ended: bool,
    round_count: u64,
}

fn draw_view() -> View {
    if rand::random() { View::FINALIZED } else { View::CONFIRMED }
}

/// Returns a height from 1 to `last_height`, whose distance from that is log-uniform.
fn draw_earlier_height(last_height: u64) -> u64 {
    (last_height + 1).saturating_sub((last_height as f64).powf(rand::random()) as u64).max(1)
}

/// Returns a view that includes `block`.
fn draw_view_of(block: &AuditedBlock) -> View {
    View { min_slot: Some(block.head.slot), ..draw_view() }
}

impl Checker {
    /// `connection` leads to the server whose blocks `feed` receives.
    pub fn new(
        feed: Arc<Feed>,
        genesis_json: &[u8],
        connection: Box<dyn Connection>,
    ) -> Result<Self, GenesisError> {
        Ok(Self {
            session: Session::new(feed, genesis_json, connection)?,
            delayed_checks: BTreeMap::new(),
            revisits: Vec::new(),
            genesis_snapshot: None,
            has_chain_ended: false,
            round_count: 0,
        })
    }

    /// Also checks `getGenesisBalance`, against this file.
    pub fn set_genesis_snapshot(&mut self, file: File) {
        self.genesis_snapshot = Some(file);
    }

    /// Stops requesting slots after the feed's last block, because the archive of an ended chain never reaches them.
    pub fn mark_chain_ended(&mut self) {
        self.has_chain_ended = true;
    }

    /// Takes the feed's confirmed blocks without checking anything, and waits up to `timeout` for the first.
    pub fn ingest_blocks(&mut self, timeout: Duration) {
        self.session.ingest_blocks(timeout);
        self.session.window.advance_base(self.get_finalized_height());
    }

    fn get_finalized_height(&self) -> u64 {
        self.session.feed.get_bounds(true).published
    }

    /// Checks answers until one is wrong or `is_stopping` returns true. It and the server use at most `cpu_share` of one
    /// core for that. Every `quorum_read_interval`, one read takes the round of a finalized read.
    pub fn run_continuously(
        &mut self,
        cpu_share: f64,
        quorum_read_interval: Duration,
        is_stopping: impl Fn() -> bool,
    ) -> Result<(), Box<Mismatch>> {
        let (mut budget, mut refill_time) = (Budget::new(cpu_share), Instant::now());
        let mut small_tables = Period::new(SMALL_TABLES_INTERVAL, cpu_share * SMALL_TABLES_BUDGET_SHARE);
        let mut rounds = Period::new(ROUND_INTERVAL, cpu_share * ROUND_BUDGET_SHARE);
        let mut quorum_reads = Period::new(quorum_read_interval, cpu_share);
        let (mut is_busy, mut charged_cpu_time) = (false, self.session.get_cpu_time());
        while !is_stopping() {
            self.ingest_blocks(if is_busy { Duration::ZERO } else { IDLE_INTERVAL });
            let (start_cpu_time, feed) = (self.session.get_cpu_time(), &self.session.feed);
            let elapsed = std::mem::replace(&mut refill_time, Instant::now()).elapsed();
            budget.refill_balance(elapsed);
            feed.counters.cpu_time_us.store(start_cpu_time.as_micros() as u64, Ordering::Relaxed);
            let (period, result) = if small_tables.is_due() {
                (Some(&mut small_tables), Some(self.check_small_tables()))
            } else if rounds.is_due() {
                (Some(&mut rounds), Some(self.run_round()))
            } else if quorum_reads.is_due() {
                (Some(&mut quorum_reads), Some(self.check_quorum_read()))
            } else if !budget.is_available() {
                (None, None)
            } else if self.session.kinds.has_new_kind() {
                // A kind is new only once, so this exceeds the budget by a bounded amount.
                budget.grant_credit(NEW_KIND_CREDIT);
                (
                    None,
                    self.session.kinds.take_candidate(false).map(|position| self.check_new_receipt(position)),
                )
            } else {
                (None, self.run_next_check())
            };
            is_busy = result.is_some();
            self.session.conclude_check(result.unwrap_or(Ok(())))?;
            let cpu_time = self.session.get_cpu_time();
            period.into_iter().for_each(|period| period.schedule_next(cpu_time - start_cpu_time));
            // This includes the classification of new blocks.
            budget.charge_time(cpu_time - std::mem::replace(&mut charged_cpu_time, cpu_time));
        }
        Ok(())
    }

    /// Checks the latest receipt of every kind that has not been checked, then runs `round_count` rounds and every
    /// delayed check. It has no budget, and ends early if `is_stopping` returns true.
    pub fn run_sweep(
        &mut self,
        round_count: u64,
        is_stopping: impl Fn() -> bool,
    ) -> Result<(), Box<Mismatch>> {
        self.ingest_blocks(Duration::ZERO);
        // New blocks bring new candidates, so the sweep takes those of its start.
        let candidates = Vec::from_iter(std::iter::from_fn(|| self.session.kinds.take_candidate(false)));
        let mut positions = std::collections::BTreeSet::from_iter(candidates);
        while let Some(position) = positions.pop_last().filter(|_| !is_stopping()) {
            let result = self.check_new_receipt(position);
            self.session.conclude_check(result)?;
            self.ingest_blocks(Duration::ZERO);
        }
        self.run_rounds(round_count, &is_stopping)?;
        for check in std::mem::take(&mut self.delayed_checks).into_values().take_while(|_| !is_stopping()) {
            self.ingest_blocks(Duration::ZERO);
            let result = self.run_delayed_check(check);
            self.session.conclude_check(result)?;
        }
        Ok(())
    }

    /// Runs the periodic checks `round_count` times without a pause, or until `is_stopping` returns true.
    pub fn run_rounds(
        &mut self,
        round_count: u64,
        is_stopping: impl Fn() -> bool,
    ) -> Result<(), Box<Mismatch>> {
        for _ in (0..round_count).take_while(|_| !is_stopping()) {
            self.ingest_blocks(Duration::ZERO);
            let result = allow_inconclusive(self.check_small_tables()).and_then(|()| self.run_round());
            self.session.conclude_check(result)?;
        }
        Ok(())
    }

    /// Returns `None` if nothing is due.
    fn run_next_check(&mut self) -> Option<CheckResult> {
        let finalized_height = self.get_finalized_height();
        if let Some(entry) =
            self.delayed_checks.first_entry().filter(|entry| entry.key().0 <= finalized_height)
        {
            let check = entry.remove();
            return Some(self.run_delayed_check(check));
        }
        let position = self.session.kinds.take_candidate(true)?;
        Some(self.check_new_receipt(position))
    }

    fn delay_check(&mut self, finalized_height: u64, check: DelayedCheck) {
        if self.delayed_checks.len() < MAX_DELAYED_CHECKS {
            self.delayed_checks.insert((finalized_height, self.session.take_numbers(1)), check);
        }
    }

    /// Has the auditor sample `targets`, and checks them once the sample is finalized.
    fn delay_state_check(&mut self, targets: Targets, view: View) {
        self.session.feed.request_samples(targets.iter_sample_requests());
        self.delay_check(
            self.session.window.get_tip_height() + RECHECK_DISTANCES[0],
            DelayedCheck::State(targets, view),
        );
    }

    fn run_delayed_check(&mut self, check: DelayedCheck) -> CheckResult {
        match check {
            DelayedCheck::State(targets, view) => state::check_targets(&mut self.session, view, &targets),
            DelayedCheck::Receipt((height, index)) => {
                let block = blocks::load_block(&mut self.session, height)?;
                let is_finalized = height <= self.get_finalized_height();
                let view = draw_view_of(&block);
                self.check_receipt(
                    View { is_finalized: view.is_finalized && is_finalized, ..view },
                    &block,
                    index,
                    true,
                )
            }
        }
    }

    /// Checks a receipt and its records while they are not finalized, and schedules the later checks.
    fn check_new_receipt(&mut self, (height, index): Position) -> CheckResult {
        let block = blocks::load_block(&mut self.session, height)?;
        let is_first = self.session.kinds.record_check(&block, index);
        let targets = Targets::from_receipt(&block, index);
        self.delay_state_check(targets.clone(), View::FINALIZED);
        self.delay_check(
            height + RECHECK_DISTANCES[1],
            DelayedCheck::State(targets.clone(), View::CONFIRMED),
        );
        self.delay_check(height + RECHECK_DISTANCES[1], DelayedCheck::Receipt((height, index)));
        let view = View { is_finalized: false, min_slot: Some(block.head.slot) };
        state::check_targets(&mut self.session, view, &targets)?;
        if is_first || rand::random_ratio(1, 4) {
            // Neither the transaction nor its changes may appear as finalized yet.
            allow_inconclusive(transactions::check_lookups(
                &mut self.session,
                View::FINALIZED,
                &block,
                index,
            ))?;
            state::check_targets(&mut self.session, View::FINALIZED, &targets)?;
        }
        self.check_receipt(view, &block, index, is_first)
    }

    /// Checks every answer that reports the receipt at `index`. `view` includes its block.
    fn check_receipt(
        &mut self,
        view: View,
        block: &AuditedBlock,
        index: u32,
        is_complete: bool,
    ) -> CheckResult {
        let session = &mut self.session;
        // This waits until the server has the block, which subscriptions cannot ask for.
        blocks::check_slot(session, view)?;
        allow_inconclusive(transactions::check_lookups(session, view, block, index))?;
        allow_inconclusive(history::check_history(session, view, block, index))?;
        allow_inconclusive(history::check_fills(session, view, block, index))?;
        allow_inconclusive(lookups::check_hold(session, view, block, index))?;
        allow_inconclusive(payments::check_payment(session, view, block, index))?;
        subscriptions::check_topics(session, view, block, index)?;
        // A remote server may be of a release without this method.
        if session.feed.source == Source::Local {
            allow_inconclusive(postings::check_page(session, view, block, index))?;
        }
        if is_complete {
            allow_inconclusive(lookups::check_new_key(session, view, block, index))?;
            allow_inconclusive(proofs::check_receipt_proof(session, view, block, index))?;
            allow_inconclusive(blocks::check_summary(session, view, Some(block.head.height)))?;
        }
        Ok(())
    }

    /// Checks random records, the latest block, an earlier receipt, and one of the costlier methods in turn.
    fn run_round(&mut self) -> CheckResult {
        let tip = require_known(self.session.window.get_tip().cloned())?;
        let min_slot = if self.has_chain_ended { tip.head.slot } else { tip.head.slot + 2 };
        let later_view = View { min_slot: Some(min_slot), ..View::CONFIRMED };
        allow_inconclusive(blocks::check_slot(&mut self.session, later_view))?;
        self.round_count += 1;
        let view = if self.round_count.is_multiple_of(2) { View::FINALIZED } else { View::CONFIRMED };
        let targets = Targets::draw_random(&self.session.window);
        let active_seats = Targets::draw_seats_and_holds(&self.session.window).seats;
        let (market, wallet) = active_seats.first().copied().unwrap_or_default();
        targets.into_iter().for_each(|targets| self.delay_state_check(targets, draw_view()));
        let (finalized_height, session) = (self.get_finalized_height(), &mut self.session);
        if session.feed.source == Source::Local {
            allow_inconclusive(blocks::check_time_search(
                session,
                view,
                draw_earlier_height(finalized_height),
            ))?;
        }
        let written = Targets::draw_written(&session.window, finalized_height);
        state::check_targets(session, view, &written)?;
        if let Some(&wallet) =
            written.wallets.first().filter(|_| self.round_count.is_multiple_of(WALLET_SEARCH_ROUNDS))
        {
            allow_inconclusive(lookups::check_wallet_search(session, view, wallet))?;
        }
        allow_inconclusive(blocks::check_summary(session, view, None))?;
        allow_inconclusive(subscriptions::check_start(session, view, &Topic::Book(market)))?;
        allow_inconclusive(subscriptions::check_start(session, view, &Topic::Orders(wallet)))?;
        let topic = if self.round_count % 4 < 2 { Topic::Slots } else { Topic::Blocks };
        allow_inconclusive(subscriptions::check_start(session, view, &topic))?;
        // Only a subscription at the latest block depends on the server's dispatcher. It can wait for a heartbeat.
        if session.feed.source == Source::Local
            && tip.count_receipts() > 1
            && self.round_count.is_multiple_of(3)
        {
            allow_inconclusive(subscriptions::check_start(
                session,
                view,
                &Topic::Accounts(written.accounts),
            ))?;
        }
        if let Some(snapshot) = &self.genesis_snapshot {
            allow_inconclusive(genesis_balances::check_genesis_balance(session, view, snapshot))?;
        }
        allow_inconclusive(match self.round_count % 3 {
            0 => allow_inconclusive(blocks::check_status(session))
                .and_then(|()| blocks::check_genesis(session)),
            1 => blocks::check_raw_blocks(session, View::CONFIRMED, tip.head.height, view.is_finalized),
            _ => {
                // A finalized proof takes as long as finality, during which nothing else is checked.
                let account_count = tip.get_state().map_or(1, |state| state.account_count);
                // Only the proof of account 0 has the catalog, and every client reads it.
                let id = if rand::random_ratio(1, 4) { 0 } else { rand::random_range(0..account_count) };
                proofs::check_account_proof(session, view, id)
            }
        })?;
        if view.is_finalized {
            self.check_remembered_receipt()
        } else {
            self.check_random_receipt(finalized_height)
        }
    }

    fn check_small_tables(&mut self) -> CheckResult {
        let targets = Targets::draw_seats_and_holds(&self.session.window);
        state::check_targets(&mut self.session, draw_view(), &targets)
    }

    /// Checks the receipts that the kinds remember in turn, as they move through the store's indexes.
    fn check_remembered_receipt(&mut self) -> CheckResult {
        if self.revisits.is_empty() {
            self.revisits = self.session.kinds.list_checked();
            self.revisits.shuffle(&mut rand::rng());
        }
        let (height, index) = require_known(self.revisits.pop())?;
        let block = blocks::load_block(&mut self.session, height)?;
        self.delay_state_check(Targets::from_receipt(&block, index), draw_view());
        self.run_delayed_check(DelayedCheck::Receipt((height, index)))
    }

    /// Checks a block of any age, also from before this process started.
    fn check_random_receipt(&mut self, finalized_height: u64) -> CheckResult {
        let block = blocks::load_block(&mut self.session, draw_earlier_height(finalized_height))?;
        require_known((block.head.height <= finalized_height).then_some(()))?;
        let index = rand::random_range(0..block.count_receipts().max(1));
        self.check_receipt(draw_view_of(&block), &block, index, false)
    }

    /// Reads through the path that waits for a quorum. The treasury changes in most blocks.
    fn check_quorum_read(&mut self) -> CheckResult {
        let treasury =
            require_known(self.session.window.get_state(self.get_finalized_height()))?.global.treasury;
        allow_inconclusive(state::check_balance(
            &mut self.session,
            View { min_slot: None, ..View::CONFIRMED },
            treasury,
        ))?;
        state::check_balance(&mut self.session, View { min_slot: None, ..View::FINALIZED }, treasury)
    }
}
