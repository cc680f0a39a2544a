//! Decides whether the store may lack blocks that the network has confirmed, and what a read may say meanwhile.
//!
//! A validator that was paused, cut off or slowed receives old blocks first, so progress alone does not show that it is
//! current. A verification does: a read barrier, and then a block whose root is above the barrier's. Only this machine's
//! monotonic clock and quorum rounds decide; block times can only start a verification.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mesa_api::methods::*;
use mesa_api::{Commitment, ErrorCode, ReadOptions, Response, RpcError, StaleCause, Staleness};
use mesa_storage::ChainPosition;
use rustix::time::ClockId;
#[cfg(not(all(test, target_os = "linux")))]
use rustix::time::clock_gettime;
use tokio::sync::Notify;

#[cfg(all(test, target_os = "linux"))]
use self::tests::clock_gettime;
use crate::Unavailable;
use crate::access::rules::AccessRule;
use crate::backend::{Backend, RpcResult};
use crate::client::ClientConnection;

/// The pause between two attempts of a verification.
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// How often per stall timeout the server checks whether it has fallen behind without a stall.
const LAG_CHECKS_PER_TIMEOUT: u32 = 4;

/// Unlike that of `Instant`, this clock advances while the host is suspended.
#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// Reads a monotonic clock that includes suspensions of the host.
pub fn read_uptime() -> Duration {
    clock_gettime(CLOCK).try_into().expect("the uptime is not negative")
}

/// Times are microseconds since `origin`.
pub(crate) struct StallDetector {
    origin: Duration,
    stall_timeout_us: u64,
    /// When the latest block was confirmed.
    progress_time: AtomicU64,
    /// When a block last ended a stall, or a verification was last overdue.
    stall_end_time: AtomicU64,
    /// When the latest verification that succeeded began.
    verification_time: AtomicU64,
    has_stall_ended: Notify,
}

impl StallDetector {
    pub fn new(stall_timeout: Duration) -> Self {
        let [progress_time, stall_end_time, verification_time] = Default::default();
        let (origin, stall_timeout_us) = (read_uptime(), stall_timeout.as_micros() as u64);
        Self {
            origin,
            stall_timeout_us,
            progress_time,
            stall_end_time,
            verification_time,
            has_stall_ended: Notify::new(),
        }
    }

    fn read_clock(&self) -> u64 {
        (read_uptime() - self.origin).as_micros() as u64
    }

    /// Returns the time since the latest block was confirmed.
    fn measure_age_us(&self) -> u64 {
        let progress_time = self.progress_time.load(Ordering::SeqCst);
        self.read_clock().saturating_sub(progress_time)
    }

    /// Only the thread that confirms blocks calls this.
    pub fn record_progress(&self) {
        let now = self.read_clock();
        if now - self.progress_time.load(Ordering::SeqCst) > self.stall_timeout_us {
            self.stall_end_time.fetch_max(now, Ordering::SeqCst);
            self.has_stall_ended.notify_one();
        }
        self.progress_time.store(now, Ordering::SeqCst);
    }

    fn awaits_verification(&self) -> bool {
        self.verification_time.load(Ordering::SeqCst) < self.stall_end_time.load(Ordering::SeqCst)
    }
}

/// What a method's answer means on a stale validator.
pub(crate) trait ReadSemantics: ReadMethod + AccessRule {
    /// Whether a later block cannot outdate an answer that is not [`Self::is_absent`].
    fn is_immutable(&self) -> bool {
        false
    }

    /// Whether `output` says that something does not exist.
    fn is_absent(_output: &Self::Output) -> bool {
        false
    }

    /// Returns the height above which no block changes the answer.
    fn get_max_height(&self) -> Option<u64> {
        None
    }

    /// Returns the cursor, if a page at a block below it would skip or repeat records.
    fn get_history_cursor(&self) -> Option<&str> {
        None
    }
}

impl ReadSemantics for GetHistory {
    fn is_absent(page: &Self::Output) -> bool {
        page.items.is_empty()
    }

    fn get_max_height(&self) -> Option<u64> {
        self.max_height
    }

    fn get_history_cursor(&self) -> Option<&str> {
        self.cursor.as_deref().filter(|_| !self.oldest_first)
    }
}

impl ReadSemantics for GetPostings {
    fn is_absent(page: &Self::Output) -> bool {
        page.items.is_empty()
    }

    fn get_max_height(&self) -> Option<u64> {
        self.max_height
    }

    fn get_history_cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }
}

impl ReadSemantics for FindTransactions {
    fn is_absent(page: &Self::Output) -> bool {
        page.items.is_empty()
    }

    fn get_history_cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }
}

impl ReadSemantics for GetFills {
    fn is_absent(page: &Self::Output) -> bool {
        page.items.is_empty()
    }

    fn get_history_cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }
}

impl ReadSemantics for GetBlock {
    fn is_immutable(&self) -> bool {
        self.height.is_some()
    }
}

macro_rules! define_semantics {
    ($($($method:ty),+: immutable $is_immutable:literal $(, absent $is_absent:expr)?;)*) => {$(
        define_semantics!(@each [$($method),+] $is_immutable [$($is_absent)?]);
    )*};
    (@each [$($method:ty),+] $is_immutable:literal $is_absent:tt) => {$(
        define_semantics!(@one $method, $is_immutable, $is_absent);
    )+};
    (@one $method:ty, $is_immutable:literal, [$($is_absent:expr)?]) => {
        impl ReadSemantics for $method {
            fn is_immutable(&self) -> bool {
                $is_immutable
            }
            $(fn is_absent(output: &Self::Output) -> bool {
                let is_absent: fn(&Self::Output) -> bool = $is_absent;
                is_absent(output)
            })?
        }
    };
}

define_semantics! {
    GetSlot, GetBalance, GetWallet, GetAssets, GetMarkets, GetBook, GetHolds, GetAccountProof: immutable false;
    GetBalances, GetBalancesAtHeight, GetNonces: immutable false, absent |items| items.iter().any(Option::is_none);
    GetValidators, GetStateProof, GetAccountListProof: immutable false;
    GetOrders, GetPaymentLog, GetTemporaryNonce: immutable false, absent Option::is_none;
    GetLimits, GetPaymentRecords: immutable false;
    GetPayments: immutable false, absent |items| items.iter().any(|item| item.status == mesa_api::PaymentStatus::NotFound);
    GetHold: immutable false, absent |state| state.hold.is_none() && state.ending.is_none();
    FindWallets: immutable false, absent |page| page.items.is_empty();
    GetTransaction, GetTransactionByNonce, FindHeight: immutable true, absent Option::is_none;
    // An open status says only that the transaction has not ended at the context.
    GetTransactionStatuses, LookUpTransaction: immutable true;
    GetRawBlocks, GetHeaders, GetReceiptProof, GetGenesisBalance: immutable true;
}

impl Backend {
    /// Returns `None` while the validator follows the network.
    pub fn get_staleness(&self) -> Option<Staleness> {
        let stall_detector = &self.stall_detector;
        let age_us = stall_detector.measure_age_us();
        let cause = match self.node.check_readable() {
            Err(Unavailable::Halted { .. }) => StaleCause::Halted,
            Err(_) => StaleCause::Behind,
            Ok(()) if self.node.get_chain_end().is_some() => return None,
            Ok(()) if age_us > stall_detector.stall_timeout_us || stall_detector.awaits_verification() => {
                StaleCause::Stalled
            }
            Ok(()) => return None,
        };
        Some(Staleness { cause, age_ms: age_us / 1000 })
    }

    /// Returns the `stale` field of a read on an ended chain, whose successor has the later state.
    pub fn get_end_staleness(&self) -> Option<Staleness> {
        self.node.get_chain_end()?;
        Some(Staleness { cause: StaleCause::Ended, age_ms: self.stall_detector.measure_age_us() / 1000 })
    }

    /// Replaces a claim that something does not exist with a retryable error if `staleness` is set.
    pub fn check_absence<M: ReadSemantics>(
        &self,
        result: RpcResult<Response<M::Output>>,
        staleness: Option<Staleness>,
        max_height: Option<u64>,
    ) -> RpcResult<Response<M::Output>> {
        let Some(Staleness { cause, .. }) = staleness else { return result };
        match &result {
            Ok(response) if max_height.is_some_and(|height| height <= response.context.height) => {
                return result;
            }
            Ok(response) if M::is_absent(&response.value) => {}
            Err(error) if error.get_name() == ErrorCode::NotFound => {}
            // On a restored chain, these lookups report an absence as a permanent gap.
            Err(error)
                if error.data.is_permanent == Some(true)
                    && [
                        GetTransaction::NAME,
                        GetReceiptProof::NAME,
                        FindTransactions::NAME,
                        GetFills::NAME,
                    ]
                    .contains(&M::NAME) => {}
            _ => return result,
        }
        self.build_stale_error(cause).map_or(result, Err)
    }

    /// Runs the access rule for the request `method`.
    pub fn check_request<M: ReadSemantics>(&self, client: &ClientConnection, method: &M) -> RpcResult<()> {
        self.apply_rule(client, |viewer| method.check_request(viewer))
            .map_err(|error| self.replace_stale_refusal(error))
    }

    /// A stale validator may lack the key or the account that permits a request, so its `refusal` becomes retryable.
    pub fn replace_stale_refusal(&self, refusal: RpcError) -> RpcError {
        self.get_staleness().and_then(|staleness| self.build_stale_error(staleness.cause)).unwrap_or(refusal)
    }

    /// Returns the retryable error that replaces an absence, unless the state is final.
    fn build_stale_error(&self, cause: StaleCause) -> Option<RpcError> {
        let (name, state) = match cause {
            StaleCause::Ended => return None,
            StaleCause::Halted => (ErrorCode::Halted, "halted"),
            StaleCause::Behind => (ErrorCode::CatchingUp, "catching up"),
            StaleCause::Stalled | StaleCause::Unknown => {
                (ErrorCode::CatchingUp, "not known to follow the network")
            }
        };
        let slot = self.get_context(Commitment::Confirmed).slot;
        let message = format!(
            "the validator is {state}, so it cannot tell whether this exists after slot {slot}; retry, or ask \
             another validator"
        );
        Some(RpcError::new(name, message))
    }

    /// Waits until the store reflects every slot that was finalized anywhere before the first poll.
    pub async fn wait_for_barrier(&self) -> RpcResult<()> {
        if self.node.check_readable() == Err(Unavailable::CatchingUp) {
            return Err(Unavailable::CatchingUp.into());
        }
        let result = tokio::time::timeout(self.config.read_timeout, self.node.wait_for_read_barrier()).await;
        // A halt explains the failure better than the missing quorum does.
        let find_cause = |cause| self.node.check_readable().err().unwrap_or(cause);
        Ok(result.unwrap_or(Err(Unavailable::QuorumUnavailable)).map_err(find_cause)?)
    }

    /// Whether the store may answer a read with `options` at once. `is_immutable` is [`ReadSemantics::is_immutable`].
    pub fn is_readable(&self, is_immutable: bool, options: ReadOptions) -> bool {
        match options.min_context_slot {
            Some(min_slot) => self.get_context(options.commitment).slot >= min_slot,
            None => {
                options.commitment == Commitment::Confirmed
                    && self
                        .get_staleness()
                        .is_none_or(|stale| is_immutable && stale.cause != StaleCause::Behind)
            }
        }
    }

    /// Waits until the store may answer a read with the arguments of [`Self::is_readable`].
    pub async fn wait_until_readable(&self, is_immutable: bool, options: ReadOptions) -> RpcResult<()> {
        if self.is_readable(is_immutable, options) {
            return Ok(());
        }
        let ReadOptions { commitment, min_context_slot } = options;
        let Some(min_slot) = min_context_slot else { return self.wait_for_barrier().await };
        let wait = self.wait_for_tip(commitment, |tip| tip.slot >= min_slot);
        tokio::time::timeout(self.config.read_timeout, wait).await.map(drop).map_err(|_| {
            let (subject, slot) = (format!("the {commitment} slot"), self.get_context(commitment).slot);
            RpcError::from_values(ErrorCode::Timeout, &subject, slot, "at least", min_slot)
        })
    }

    /// Waits until the latest block at `commitment` has reached the `height` of a cursor. A page at an earlier block
    /// would skip the records in between.
    pub async fn wait_for_cursor(&self, commitment: Commitment, height: u64) -> RpcResult<()> {
        if self.get_context(commitment).height >= height {
            return Ok(());
        }
        let wait = self.wait_for_tip(commitment, |tip| tip.height >= height);
        tokio::time::timeout(self.config.read_timeout, wait).await.map(drop).map_err(|_| {
            let (subject, actual) = (format!("the {commitment} height"), self.get_context(commitment).height);
            RpcError::from_values(ErrorCode::Timeout, &subject, actual, "at least the cursor's", height)
        })
    }

    /// Waits until the store has every block that was confirmed anywhere before the first poll.
    ///
    /// An honest voter of such a block answers the barrier, so the block's root is finalized here afterwards. Roots
    /// never fall along the chain, so a block with a higher root descends from it.
    async fn wait_until_current(&self) -> RpcResult<()> {
        self.wait_for_barrier().await?;
        let root_height = self.get_context(Commitment::Finalized).height + 1;
        let has_higher_root = |tip: &ChainPosition| {
            self.store.find_finality(root_height).is_some_and(|finality| finality.vote.slot <= tip.slot)
        };
        self.wait_for_tip(Commitment::Confirmed, has_higher_root).await;
        Ok(())
    }

    /// Repeats [`Self::wait_until_current`] until it succeeds within the stall timeout. The validator is stale from
    /// the first failure after that timeout.
    async fn verify_tip(&self) {
        let stall_detector = &self.stall_detector;
        let deadline = stall_detector.read_clock() + stall_detector.stall_timeout_us;
        loop {
            let start_time = stall_detector.read_clock();
            let result = tokio::time::timeout(self.config.stall_timeout, self.wait_until_current()).await;
            if matches!(result, Ok(Ok(()))) {
                return stall_detector.verification_time.store(start_time, Ordering::SeqCst);
            }
            let now = stall_detector.read_clock();
            if now >= deadline {
                stall_detector.stall_end_time.fetch_max(now, Ordering::SeqCst);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the time from the latest block's time to its confirmation here, plus the offset between the two clocks.
    fn measure_lag_ms(&self) -> Option<i128> {
        let progress_time = self.stall_detector.progress_time.load(Ordering::SeqCst);
        let tip = *self.confirmed_tip.borrow();
        (tip.height > 0).then(|| i128::from(progress_time / 1000) - i128::from(tip.timestamp_ms))
    }

    /// Verifies the tip after a stall, after a catch-up, and when the lag has grown by the stall timeout, even if no
    /// read needs it. It never returns.
    pub async fn verify_progress(&self) -> ! {
        let (stall_detector, stall_timeout) = (&self.stall_detector, self.config.stall_timeout);
        let check_interval = RETRY_DELAY.max(stall_timeout / LAG_CHECKS_PER_TIMEOUT);
        let mut min_lag_ms = None;
        loop {
            tokio::time::timeout(check_interval, stall_detector.has_stall_ended.notified()).await.ok();
            let has_lag_grown = self.measure_lag_ms().is_some_and(|lag_ms| {
                let min_lag_ms = min_lag_ms.insert(lag_ms.min(min_lag_ms.unwrap_or(lag_ms)));
                lag_ms - *min_lag_ms > stall_timeout.as_millis() as i128
            });
            let is_catching_up = self.node.check_readable() == Err(Unavailable::CatchingUp);
            if has_lag_grown || is_catching_up || stall_detector.awaits_verification() {
                self.verify_tip().await;
                min_lag_ms = self.measure_lag_ms();
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;

    use rustix::time::Timespec;

    use super::*;

    thread_local! {
        static SUSPENDED_SECONDS: Cell<i64> = const { Cell::new(0) };
    }

    /// Emulates a suspension of the host, which `CLOCK_BOOTTIME` includes and `CLOCK_MONOTONIC` does not.
    pub fn clock_gettime(id: ClockId) -> Timespec {
        let mut time = rustix::time::clock_gettime(id);
        time.tv_sec += if id == ClockId::Boottime { SUSPENDED_SECONDS.get() } else { 0 };
        time
    }

    #[test]
    fn a_suspension_of_the_host_is_a_stall() {
        let detector = StallDetector::new(Duration::from_secs(3_600));
        detector.record_progress();
        assert!(!detector.awaits_verification());
        SUSPENDED_SECONDS.set(7_200);
        detector.record_progress();
        assert!(detector.awaits_verification(), "a block after the suspension needs no verification");
    }
}
