//! Decides whether the archive's chain is current, by comparing it with the heights that validators report.
//!
//! Reports are signed together with a nonce, but one validator can report any height. The chain counts as current as of a time once it
//! has reached the heights that over 1/3 of the stake reported after that time, because one of those reports is honest.
//! A report counts only if the validator has the archive's block at its height.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::ensure;
use mesa_api::methods::GetSignedHeight;
use mesa_api::{Commitment, Context, Response, SignedHeight, compute_height_digest};
use mesa_client::ClientError;
use mesa_crypto::{Committee, SetHistory};
use mesa_rpc::Unavailable;
use mesa_storage::{ChainStore, ConfirmationVerifier, ReadLevel};
use mesa_sync::LocalChain;
use mesa_types::{BlockId, ChainId, Confirmation, Hash, SigningDomain, Slot, ValidatorId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::error::Elapsed;

use crate::endpoint::Endpoint;

/// The interval between requests for each validator's confirmed height, and before a failed request is repeated.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// By validator, when the archive sent the latest request whose reported height it has reached.
type ReportTimes = Vec<Option<Instant>>;

pub(crate) struct Freshness {
    pub sets: SetHistory,
    /// The slot of the latest published block.
    confirmed_slot: AtomicU64,
    /// The slot of the latest confirmed block, which may await its execution.
    pub received_slot: AtomicU64,
    stall_timeout: Duration,
    halt_reason: OnceLock<String>,
    /// Set once the store has finalized the last block of an ended chain, which is then current forever.
    pub chain_end: OnceLock<mesa_api::ChainEnd>,
    /// When the latest block was published, or the start.
    progress_time: Mutex<Instant>,
    /// Changes when the store advances.
    publications: watch::Sender<()>,
    confirmed_reports: watch::Sender<ReportTimes>,
    /// Whether `confirmed_reports` are too old to end a catch-up, although they may not have expired. Their lock guards it.
    is_lagging: AtomicBool,
    finalized_reports: Mutex<ReportTimes>,
    /// By validator, the first confirmed height that it has reported to this process.
    first_reported_heights: Mutex<Vec<Option<u64>>>,
    /// When the latest read barrier began.
    barrier_time: watch::Sender<Instant>,
    /// The same for the latest one that asks the validators for their finalized heights.
    height_request_time: watch::Sender<Instant>,
    /// Every barrier that began before this has passed.
    passed_time: watch::Sender<Instant>,
    passed_barrier_count: AtomicU64,
    /// The rounds of root reports that have passed.
    pub passed_round_count: AtomicU64,
}

/// Whether the `stakes` whose `flags` are set hold over 1/3 of the total.
fn includes_honest_stake(stakes: &[u64], flags: impl Iterator<Item = bool>) -> bool {
    let selected: u128 =
        stakes.iter().zip(flags).filter(|(_, flag)| *flag).map(|(stake, _)| u128::from(*stake)).sum();
    3 * selected > stakes.iter().copied().map(u128::from).sum()
}

fn raise_time(sender: &watch::Sender<Instant>, time: Instant) {
    sender.send_if_modified(|current| std::mem::replace(current, time.max(*current)) < time);
}

/// Checks that `addresses`, in the order of `stakes`, can show that the archive is current. A longer list is of a
/// set that the archive has yet to fetch.
pub(crate) fn check_validator_addresses(addresses: &[String], stakes: &[u64]) -> anyhow::Result<()> {
    for (index, address) in addresses.iter().enumerate().filter(|(_, address)| !address.is_empty()) {
        ensure!(
            !addresses[..index].contains(address),
            "validator_addresses has {} twice",
            mesa_client::redact_address(address)
        );
    }
    ensure!(
        addresses.iter().skip(stakes.len()).any(|address| !address.is_empty())
            || includes_honest_stake(stakes, addresses.iter().map(|address| !address.is_empty())),
        "validator_addresses covers at most 1/3 of the stake, expected more; if the validators have changed, set trusted_set"
    );
    Ok(())
}

impl Freshness {
    pub fn new(sets: SetHistory, address_count: usize, stall_timeout: Duration) -> Self {
        let now = Instant::now();
        Self {
            sets,
            confirmed_slot: AtomicU64::new(0),
            received_slot: AtomicU64::new(0),
            stall_timeout,
            halt_reason: OnceLock::new(),
            chain_end: OnceLock::new(),
            progress_time: Mutex::new(Instant::now()),
            publications: watch::Sender::new(()),
            confirmed_reports: watch::Sender::new(vec![None; address_count]),
            is_lagging: AtomicBool::new(false),
            finalized_reports: Mutex::new(vec![None; address_count]),
            first_reported_heights: Mutex::new(vec![None; address_count]),
            barrier_time: watch::Sender::new(now),
            height_request_time: watch::Sender::new(now),
            passed_time: watch::Sender::new(now),
            passed_barrier_count: AtomicU64::new(0),
            passed_round_count: AtomicU64::new(0),
        }
    }

    /// Stops following the chain until the next start. Only the first `reason` is kept.
    pub fn record_halt(&self, reason: String) {
        tracing::error!(reason, "halted");
        self.halt_reason.set(reason).ok();
    }

    pub fn get_halt_reason(&self) -> Option<&String> {
        self.halt_reason.get()
    }

    /// Call it before the server starts, and before the store gets a block.
    pub fn record_progress(&self) {
        *self.progress_time.lock() = Instant::now();
    }

    /// Call it after the store has advanced.
    pub fn notify_published(&self, slot: Slot) {
        self.confirmed_slot.store(slot.0, Ordering::SeqCst);
        self.publications.send_replace(());
    }

    fn has_reports(&self, reports: &ReportTimes, is_recent: impl Fn(Instant) -> bool) -> bool {
        self.includes_honest_validator(reports.iter().map(|time| time.is_some_and(&is_recent)))
    }

    /// Whether a chain of `height` blocks has every block that was confirmed before this process started.
    pub fn has_reached_first_reports(&self, height: u64) -> bool {
        let reports = self.first_reported_heights.lock();
        self.includes_honest_validator(
            reports.iter().map(|report| report.is_some_and(|report| report <= height)),
        )
    }

    /// Whether the validators whose `flags` are set, by id, have over 1/3 of the stake.
    fn includes_honest_validator(&self, flags: impl Iterator<Item = bool>) -> bool {
        includes_honest_stake(self.get_committee().get_stakes(), flags)
    }

    fn get_committee(&self) -> Arc<Committee> {
        // The latest set counts once it has started. Its predecessor has started in any case.
        let previous_slot = self.sets.get_latest().get_set().start_slot.0.saturating_sub(1);
        self.sets.get_committee(Slot(previous_slot.max(self.confirmed_slot.load(Ordering::SeqCst))))
    }

    /// Whether the confirmed chain was current within the stall timeout.
    pub fn is_current(&self) -> bool {
        self.chain_end.get().is_some() || self.shows_current_chain(&self.confirmed_reports.borrow())
    }

    fn shows_current_chain(&self, reports: &ReportTimes) -> bool {
        !self.is_lagging.load(Ordering::SeqCst)
            && self.has_reports(reports, |time| time.elapsed() <= self.stall_timeout)
    }

    /// Records that the store has the confirmed height that validator `index` reported after `request_time`.
    fn record_confirmed_report(&self, index: usize, request_time: Instant) {
        self.confirmed_reports.send_modify(|reports| {
            let was_current = self.shows_current_chain(reports);
            reports[index] = reports[index].max(Some(request_time));
            // If any of the reports that are needed is about to expire, the catch-up would end only for a moment.
            let ends_catch_up =
                self.has_reports(reports, |time| time.elapsed() <= self.stall_timeout * 5 / 8);
            self.is_lagging.store(!was_current && !ends_catch_up, Ordering::SeqCst);
        });
    }

    /// Fails while the archive is halted or catching up. Without progress it passes, because the server then counts as
    /// stalled by its own timeout: it marks its answers as stale, and still serves blocks while every validator is down.
    pub fn check_readable(&self) -> Result<(), Unavailable> {
        match self.get_halt_reason() {
            Some(reason) => Err(Unavailable::Halted { reason: reason.clone() }),
            None if self.is_current() || self.progress_time.lock().elapsed() > 2 * self.stall_timeout => {
                Ok(())
            }
            None => Err(Unavailable::CatchingUp),
        }
    }

    /// Waits until the store has every block that was finalized anywhere before this call.
    pub async fn wait_for_barrier(&self) {
        let (start_time, mut passed_times) = (Instant::now(), self.passed_time.subscribe());
        raise_time(&self.barrier_time, start_time);
        // An archive has no rounds of root reports.
        if self.barrier_time.is_closed() {
            self.request_signed_heights();
        }
        let has_passed = |time: &Instant| self.chain_end.get().is_some() || *time > start_time;
        passed_times.wait_for(has_passed).await.expect("self owns the sender");
        self.passed_barrier_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns the start of the latest barrier. The receiver must pass each, or call [`Self::request_signed_heights`].
    pub fn subscribe_to_barriers(&self) -> watch::Receiver<Instant> {
        self.barrier_time.subscribe()
    }

    pub fn subscribe_to_publications(&self) -> watch::Receiver<()> {
        self.publications.subscribe()
    }

    /// Asks for the validators' finalized heights, unless every barrier has passed. Each runs its own barrier first.
    pub fn request_signed_heights(&self) {
        let barrier_time = *self.barrier_time.borrow();
        if barrier_time >= *self.passed_time.borrow() {
            raise_time(&self.height_request_time, barrier_time);
        }
    }

    /// Records that the store has every block that was finalized anywhere before `time`.
    pub fn pass_barriers(&self, time: Instant) {
        raise_time(&self.passed_time, time);
    }

    /// Returns the validators of `slot` if they are the current ones, and are known to have this chain.
    pub fn find_current_committee(&self, slot: Slot) -> Option<Arc<Committee>> {
        Some(self.get_committee())
            .filter(|committee| committee.get_set().start_slot <= slot && self.is_current())
    }

    /// Records that the store has the finalized height that validator `index` reported after `request_time`.
    fn record_finalized_report(&self, index: usize, request_time: Instant) {
        let mut reports = self.finalized_reports.lock();
        reports[index] = reports[index].max(Some(request_time));
        let mut times = Vec::from_iter(reports.iter().flatten().copied());
        times.sort_unstable();
        let count = times.partition_point(|min_time| self.has_reports(&reports, |time| time >= *min_time));
        times[..count].last().inspect(|time| self.pass_barriers(**time));
    }

    pub fn count_passed_barriers(&self) -> u64 {
        self.passed_barrier_count.load(Ordering::SeqCst)
    }

    /// Starts two tasks per validator on `runtime`, so that a silent or Byzantine validator delays no other report.
    pub fn start_polling(
        self: &Arc<Self>,
        chain_id: ChainId,
        addresses: &[String],
        store: &Arc<ChainStore>,
        runtime: &Handle,
    ) {
        for (index, address) in addresses.iter().enumerate().filter(|(_, address)| !address.is_empty()) {
            for level in [ReadLevel::Confirmed, ReadLevel::Finalized] {
                runtime.spawn(self.clone().poll_validator(
                    index,
                    chain_id,
                    address.clone(),
                    store.clone(),
                    level,
                ));
            }
        }
    }

    /// Requests the height and the id of the latest block of `validator` at `commitment`.
    async fn fetch_signed_report(
        &self,
        endpoint: &mut Endpoint,
        validator: ValidatorId,
        commitment: Commitment,
    ) -> anyhow::Result<(u64, BlockId)> {
        let nonce = Hash(rand::random());
        let method = GetSignedHeight { nonce, commitment };
        let Response { context, value: SignedHeight { block_id, signature } } =
            endpoint.run_request(|connection| async move { connection.call(&method).await }).await?;
        // An intermediary may have lowered the commitment of the request.
        let (context, committee) = (Context { commitment, ..context }, self.get_committee());
        let digest = compute_height_digest(&committee.get_chain_id(), nonce, context, block_id);
        ensure!(
            committee.verify_signature(validator, SigningDomain::Height, &digest, &signature),
            "its report lacks the signature of validator {validator} of set {}",
            committee.get_set().number
        );
        Ok((context.height, block_id))
    }

    async fn poll_validator(
        self: Arc<Self>,
        index: usize,
        chain_id: ChainId,
        address: String,
        store: Arc<ChainStore>,
        level: ReadLevel,
    ) {
        let validator = ValidatorId(index as u16);
        let mut endpoint = Endpoint::new(&address, Some((chain_id, validator)));
        let commitment = match level {
            ReadLevel::Confirmed => Commitment::Confirmed,
            ReadLevel::Finalized => Commitment::Finalized,
        };
        let mut barriers = self.height_request_time.subscribe();
        let mut last_failure = None;
        loop {
            if level == ReadLevel::Finalized {
                barriers.changed().await.expect("self owns the sender");
            }
            let request_time = Instant::now();
            // A finalized read covers every block that was finalized before it.
            let min_height = if level == ReadLevel::Finalized { store.get_position(level).height } else { 0 };
            let result = self.fetch_signed_report(&mut endpoint, validator, commitment).await;
            if let (ReadLevel::Confirmed, Ok((height, _))) = (level, &result) {
                self.first_reported_heights.lock()[index].get_or_insert(*height);
            }
            // A failed request is ordinary, but a wrong entry of `validator_addresses` needs the operator.
            let failure =
                result.as_ref().err().filter(|error| !error.is::<ClientError>() && !error.is::<Elapsed>());
            if let Some(failure) = failure.map(ToString::to_string)
                && last_failure.replace(failure.clone()).as_ref() != Some(&failure)
            {
                tracing::warn!("ignoring entry {index} of validator_addresses: {failure}");
            }
            let report = result.ok().filter(|(height, _)| *height >= min_height);
            let record = report
                .map(|report| self.clone().record_report(index, store.clone(), level, request_time, report));
            let is_accepted = match record {
                // The next request must not wait for this height, or the age of a report would reach twice the
                // archive's lag. At most `stall_timeout / POLL_INTERVAL + 1` such tasks run.
                Some(record) if level == ReadLevel::Confirmed => {
                    tokio::spawn(record);
                    tokio::time::sleep_until((request_time + POLL_INTERVAL).into()).await;
                    true
                }
                Some(record) => record.await,
                None => false,
            };
            if !is_accepted {
                tokio::time::sleep(POLL_INTERVAL).await;
                let barrier_time = *barriers.borrow();
                if barrier_time.elapsed() < self.stall_timeout && barrier_time >= *self.passed_time.borrow() {
                    barriers.mark_changed();
                }
            }
        }
    }

    /// Records the report of validator `index` once `store` has its block. Returns false if `store` has another block,
    /// or lacks `height` for `stall_timeout`.
    async fn record_report(
        self: Arc<Self>,
        index: usize,
        store: Arc<ChainStore>,
        level: ReadLevel,
        request_time: Instant,
        (height, block_id): (u64, BlockId),
    ) -> bool {
        let mut publications = self.publications.subscribe();
        let wait = publications.wait_for(|()| store.get_position(level).height >= height);
        let has_height = tokio::time::timeout(self.stall_timeout, wait).await.is_ok();
        if !has_height || (height > 0 && store.find_block_id(height) != Some(block_id)) {
            return false;
        }
        match level {
            ReadLevel::Finalized => self.record_finalized_report(index, request_time),
            ReadLevel::Confirmed => self.record_confirmed_report(index, request_time),
        }
        true
    }
}

impl ConfirmationVerifier for Freshness {
    fn is_signed_by_current_set(&self, confirmation: &Confirmation) -> bool {
        let (current, signing) = (self.get_committee(), self.sets.get_committee(confirmation.vote.slot));
        // A change of the minimum fee or of an address retires no key.
        let [current, signing] = [&current, &signing]
            .map(|committee| committee.get_set().members.iter().map(|member| &member.info));
        self.is_current() && signing.eq(current) && self.sets.verify_confirmation(confirmation).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use mesa_testnet::{NetworkDirectory, TestNetwork};

    use super::*;

    const STAKES: [u64; 4] = [2, 2, 1, 1];

    fn build_freshness() -> Freshness {
        let temporary = tempfile::tempdir().unwrap();
        let mut genesis =
            TestNetwork::new_local(4).write_genesis(&NetworkDirectory::new(temporary.path())).unwrap();
        genesis.validators.iter_mut().zip(STAKES).for_each(|(validator, stake)| validator.stake = stake);
        Freshness::new(
            SetHistory::new(Committee::new(&genesis).unwrap().into()),
            4,
            Duration::from_secs(3600),
        )
    }

    #[test]
    fn a_barrier_needs_later_reports_from_over_a_third_of_the_stake() {
        let freshness = build_freshness();
        (0..4).for_each(|index| freshness.record_finalized_report(index, Instant::now()));
        let mut barrier = Box::pin(freshness.wait_for_barrier());
        assert_eq!((&mut barrier).now_or_never(), None);
        let later_time = Instant::now() + Duration::from_millis(1);
        freshness.record_finalized_report(0, later_time);
        assert_eq!((&mut barrier).now_or_never(), None);
        freshness.record_finalized_report(3, later_time);
        assert_eq!(barrier.now_or_never(), Some(()));
    }

    #[test]
    fn an_advancing_archive_is_catching_up_until_over_a_third_of_the_stake_agrees() {
        let freshness = build_freshness();
        let now = Some(Instant::now());
        freshness.confirmed_reports.send_replace(vec![None, None, now, now]);
        assert_eq!(freshness.check_readable(), Err(Unavailable::CatchingUp));
        freshness.confirmed_reports.send_replace(vec![None, now, now, None]);
        assert_eq!(freshness.check_readable(), Ok(()));
        freshness.record_halt("cause".into());
        assert_eq!(freshness.check_readable(), Err(Unavailable::Halted { reason: "cause".into() }));
    }

    #[test]
    fn a_catch_up_ends_only_if_no_necessary_report_is_about_to_expire() {
        let freshness = Freshness { stall_timeout: Duration::from_secs(100), ..build_freshness() };
        let old_time = Instant::now() - Duration::from_secs(70);
        freshness.confirmed_reports.send_replace(vec![Some(old_time), None, None, None]);
        freshness.record_confirmed_report(1, Instant::now());
        assert!(!freshness.is_current());
        freshness.record_confirmed_report(0, Instant::now());
        assert!(freshness.is_current());
    }

    #[test]
    fn addresses_must_be_distinct_and_cover_over_a_third_of_the_stake() {
        let check_addresses = |addresses: &[&str]| {
            let addresses = Vec::from_iter(addresses.iter().map(|address| address.to_string()));
            check_validator_addresses(&addresses, &STAKES).map_err(|error| error.to_string())
        };
        assert_eq!(check_addresses(&["a:1", "", "", "b:1"]), Ok(()));
        assert_eq!(check_addresses(&["", "", "", "", "c:1"]), Ok(()));
        assert!(check_addresses(&["a:1"]).unwrap_err().contains("1/3"));
        assert!(check_addresses(&[""; 5]).unwrap_err().contains("1/3"));
        assert!(check_addresses(&["a:1", "a:1", "", ""]).unwrap_err().contains("twice"));
        assert!(check_addresses(&["a:1", "", "", ""]).unwrap_err().contains("1/3"));
    }
}
