//! Forwards signed transactions at high rates: connects a [`Router`] to one submission stream per validator.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::{BlockOutcomes, ErrorCode, Refusals, RpcError, Watermark};
use mesa_crypto::SigningKey;
use mesa_types::transaction::MAX_TRANSACTION_BYTES;
use mesa_types::{ChainId, Slot, TransactionSummary, WalletId};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::checks::peek_envelope;
use crate::routing::{DEFAULT_HEDGE_DELAY, RefusalAction, Router, RouterStatistics, TransactionKey};
use crate::stream::StreamMessage;
use crate::{ClientError, StreamEvent, StreamReceiver, StreamSender, open_stream};

const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// The tick interval while no transaction is pending.
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A tick that is later than this shows a pause of this process.
const TICK_TOLERANCE: Duration = Duration::from_millis(2);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);
/// A silent connection is replaced after this long, because its host may have restarted without a reset.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_AFTER_MS: u64 = 20;
/// The messages that an idle link sends without a pause.
const SEND_BURST_COUNT: u32 = 4;

/// The settings of a [`Forwarder`].
#[derive(Clone, Copy, Debug)]
pub struct ForwarderOptions {
    /// The limit of pending transactions and unread events together.
    pub capacity: usize,
    /// A sender's transactions time out when none of them has ended for this long.
    pub timeout: Duration,
    /// The least delay of a validator at which its transactions also go to another.
    pub hedge_delay: Duration,
    /// The least mean interval between two messages to one validator.
    pub send_interval: Duration,
    /// See [`StreamSender::set_early_outcomes`].
    pub early_outcomes: bool,
    /// See [`Router::hedges_refusals`].
    pub hedges_refusals: bool,
    /// Whether a second near gateway gets a standby copy of each transaction, and also reports its outcome. A pause of
    /// either gateway then delays no outcome. Validators get no such copies.
    pub uses_standby: bool,
    /// See [`Selector::max_preferred_count`](crate::routing::Selector::max_preferred_count).
    pub max_preferred_count: Option<NonZeroUsize>,
}

impl Default for ForwarderOptions {
    fn default() -> Self {
        Self {
            capacity: 1 << 18,
            timeout: Duration::from_secs(60),
            hedge_delay: DEFAULT_HEDGE_DELAY,
            send_interval: Duration::from_millis(1),
            early_outcomes: false,
            hedges_refusals: false,
            uses_standby: true,
            max_preferred_count: None,
        }
    }
}

/// How a confirmed block ended a streamed transaction, according to one validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnding {
    /// It consumed its nonce.
    Executed {
        /// The number of the receipt's code. 0 is applied.
        code: u16,
        /// Its position in the block.
        entry_index: u32,
        /// Whether it applied with a failed payment or a skipped quote.
        is_partial: bool,
    },
    /// Another transaction consumed its nonce.
    Superseded,
    /// Its expiry slot has passed.
    Expired,
}

/// A report of a [`Forwarder`]. Each submission gets exactly one of `Ended`, `Refused` and `TimedOut`, with its `tag`.
/// An `endpoint` is an index into the addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum ForwarderEvent {
    /// The first outcome of a transaction, from the block at `slot` and `height`.
    Ended { tag: u64, endpoint: usize, slot: Slot, height: u64, ending: StreamEnding },
    /// The outcome of another copy, or of a transaction that was reported as refused or timed out.
    Repeated { tag: u64, endpoint: usize, slot: Slot, height: u64, ending: StreamEnding },
    /// A validator refused the transaction. If a copy on another one may still apply, `error` is `overloaded`.
    Refused { tag: u64, error: RpcError },
    /// See [`ForwarderOptions::timeout`]. The transaction may still apply.
    TimedOut { tag: u64 },
    /// Every outcome up to this height is finalized. Only a validator that reported an outcome sends its watermark, so
    /// if that one fails, it comes with a later transaction's.
    Finalized(Watermark),
    /// A connection has failed, and will be reopened. Further failed attempts are not reported.
    Disconnected { endpoint: usize, error: ClientError },
}

/// Sends each transaction to a near and healthy validator, and to a second one if that is late or fails. Clones share
/// the connections.
#[derive(Clone)]
pub struct Forwarder(Arc<Shared>);

/// The reports of a [`Forwarder`]. Dropping it closes the connections.
pub struct ForwarderEvents {
    shared: Arc<Shared>,
    _tasks: JoinSet<Infallible>,
}

struct Shared {
    options: ForwarderOptions,
    chain_id: ChainId,
    access_key: Option<(SigningKey, WalletId)>,
    start_time: Instant,
    state: Mutex<State>,
    /// Per validator, signals that it has a batch.
    batch_signals: Vec<Notify>,
    event_signal: Notify,
}

#[derive(Clone, Copy)]
struct SentCopy {
    key: TransactionKey,
    tag: u64,
    is_standby: bool,
}

struct State {
    /// The payloads are the tag and the encoding.
    router: Router<(u64, Bytes)>,
    /// Per validator, the sequence numbers that await a report.
    copies: Vec<FxHashMap<u64, SentCopy>>,
    events: Vec<ForwarderEvent>,
    finalized_height: u64,
    /// Time after this, and before the next tick, is a pause of this process.
    tick_deadline: Duration,
}

/// Starts a forwarder to the validators of `chain_id` at `addresses`, with tasks on the current Tokio runtime.
/// Transactions wait while no validator is reachable.
pub fn start_forwarder(
    addresses: &[impl AsRef<str>],
    chain_id: ChainId,
    options: ForwarderOptions,
) -> Result<(Forwarder, ForwarderEvents), ClientError> {
    start_forwarder_with_key(addresses, chain_id, options, None)
}

/// Like [`start_forwarder`]. With a key and its wallet, each connection presents a token, and so counts against that key's
/// limits instead of its address's.
pub fn start_forwarder_with_key(
    addresses: &[impl AsRef<str>],
    chain_id: ChainId,
    options: ForwarderOptions,
    access_key: Option<(SigningKey, WalletId)>,
) -> Result<(Forwarder, ForwarderEvents), ClientError> {
    if addresses.is_empty() {
        return Err(ClientError::InvalidInput("addresses is empty, expected at least one".into()));
    }
    let mut router = Router::new(addresses.len(), options.hedge_delay, options.timeout);
    router.hedges_refusals = options.hedges_refusals;
    router.get_selector().max_preferred_count = options.max_preferred_count.map_or(usize::MAX, usize::from);
    let state = State {
        router,
        copies: vec![FxHashMap::default(); addresses.len()],
        events: Vec::new(),
        finalized_height: 0,
        tick_deadline: Duration::ZERO,
    };
    let shared = Arc::new(Shared {
        options,
        chain_id,
        access_key,
        start_time: Instant::now(),
        state: state.into(),
        batch_signals: addresses.iter().map(|_| Notify::new()).collect(),
        event_signal: Notify::new(),
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(shared.clone().run_ticks());
    for (index, address) in addresses.iter().enumerate() {
        tasks.spawn(shared.clone().maintain_connection(index, address.as_ref().to_owned()));
    }
    Ok((Forwarder(shared.clone()), ForwarderEvents { shared, _tasks: tasks }))
}

impl Forwarder {
    /// Queues the signed transaction `bytes`, whose events will carry `tag`. It does not block, and fails with
    /// `malformed` or, at the capacity, with `overloaded`.
    pub fn submit_transaction(&self, tag: u64, bytes: Bytes) -> Result<(), RpcError> {
        // A transaction of a later version has only the envelope in common.
        let summary = TransactionSummary::peek(&bytes)
            .or_else(|| peek_envelope(&bytes).map(TransactionSummary::from_permanent));
        let Some(summary) = summary.filter(|_| bytes.len() <= MAX_TRANSACTION_BYTES) else {
            let message = format!("the {} bytes are not a transaction", bytes.len());
            return Err(RpcError::new(ErrorCode::Malformed, message));
        };
        let (mut state, now) = self.0.lock_state();
        if state.router.get_statistics().pending_count + state.events.len() >= self.0.options.capacity {
            return Err(RpcError::from_full_queue("the forwarding queue", RETRY_AFTER_MS));
        }
        let index = state.router.submit_transaction(summary.sequence, summary.nonce, (tag, bytes), now);
        drop(state);
        if let Some(index) = index {
            self.0.batch_signals[index].notify_one();
        }
        Ok(())
    }

    /// Frees the capacity that the transactions of `sequence` from `first_nonce` on hold. They may still apply, but get
    /// no further event except `Repeated`.
    pub fn cancel_transactions(&self, sequence: mesa_types::SequenceId, first_nonce: u64) {
        self.0.state.lock().router.cancel_transactions(sequence, first_nonce);
    }

    /// Avoids the validator at `endpoint` for `duration`, unless no other is usable.
    pub fn suspend_validator(&self, endpoint: usize, duration: Duration) {
        self.0
            .update_state(|state, now| state.router.get_selector().suspend_endpoint(endpoint, now, duration));
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> RouterStatistics {
        self.0.state.lock().router.get_statistics()
    }
}

impl ForwarderEvents {
    /// Waits for at least one event, and returns all. It is safe to cancel.
    pub async fn receive_events(&mut self) -> Vec<ForwarderEvent> {
        loop {
            let events = std::mem::take(&mut self.shared.state.lock().events);
            if !events.is_empty() {
                return events;
            }
            self.shared.event_signal.notified().await;
        }
    }
}

impl Shared {
    /// Also returns the current time.
    fn lock_state(&self) -> (MutexGuard<'_, State>, Duration) {
        let (mut state, now) = (self.state.lock(), self.start_time.elapsed());
        if now > state.tick_deadline {
            let pause = now - std::mem::replace(&mut state.tick_deadline, now + TICK_TOLERANCE);
            state.router.get_selector().record_own_pause(now, pause);
        }
        (state, now)
    }

    /// Runs `update` with the current time, and wakes the tasks that then have work.
    fn update_state<T>(&self, update: impl FnOnce(&mut State, Duration) -> T) -> T {
        let (mut state, now) = self.lock_state();
        let result = update(&mut state, now);
        let signals = self.batch_signals.iter().enumerate();
        signals
            .filter(|(index, _)| state.router.has_batch(*index))
            .for_each(|(_, signal)| signal.notify_one());
        if !state.events.is_empty() {
            self.event_signal.notify_one();
        }
        result
    }

    async fn run_ticks(self: Arc<Self>) -> Infallible {
        loop {
            let interval = self.update_state(|state, now| {
                let timed_out = state.router.handle_tick(now);
                state.events.extend(timed_out.into_iter().map(|(tag, _)| ForwarderEvent::TimedOut { tag }));
                let is_idle = state.router.get_statistics().pending_count == 0;
                let interval = if is_idle { IDLE_TICK_INTERVAL } else { TICK_INTERVAL };
                state.tick_deadline = now + interval + TICK_TOLERANCE;
                interval
            });
            tokio::time::sleep(interval).await;
        }
    }

    async fn maintain_connection(self: Arc<Self>, index: usize, address: String) -> Infallible {
        let mut delay = Duration::ZERO;
        loop {
            let (start_time, mut was_open) = (Instant::now(), false);
            let Err(error) = async {
                let (mut sender, mut receiver) = open_stream(&address).await?;
                sender.check_chain(self.chain_id)?;
                if let Some((key, wallet)) = &self.access_key {
                    sender.present_token(&mut receiver, key, *wallet).await?;
                }
                sender.set_early_outcomes(self.options.early_outcomes);
                let has_alternative = self.batch_signals.len() > 1;
                let accepts_standby =
                    self.options.uses_standby && has_alternative && sender.check_standby(&mut receiver).await?;
                was_open = true;
                self.update_state(|state, now| {
                    state.router.handle_connection(index, now);
                    if accepts_standby {
                        state.router.enable_standby(index);
                    }
                });
                tokio::select! {
                    result = self.write_batches(index, sender) => result,
                    result = self.read_messages(index, receiver) => result,
                    cause = self.wait_until_broken(index) => Err(ClientError::from_transport(&address, cause)),
                }
            }
            .await;
            let is_new_failure = delay.is_zero() || was_open && start_time.elapsed() > MAX_RECONNECT_DELAY;
            let has_alternative = self.update_state(|state, now| {
                state.copies[index] = FxHashMap::default();
                state.router.handle_disconnection(index, now);
                if is_new_failure && state.events.len() < self.options.capacity {
                    state.events.push(ForwarderEvent::Disconnected { endpoint: index, error });
                }
                state.router.get_statistics().preferred_count > 0
            });
            delay = if is_new_failure || !has_alternative { MIN_RECONNECT_DELAY } else { 2 * delay };
            delay = delay.min(MAX_RECONNECT_DELAY);
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns the reason to replace the connection to `index`.
    async fn wait_until_broken(&self, index: usize) -> String {
        loop {
            tokio::time::sleep(CONNECTION_CHECK_INTERVAL).await;
            let (mut state, now) = self.lock_state();
            let silence = state.router.get_selector().get_silence(index, now);
            if silence > SILENCE_TIMEOUT && state.router.get_selector().is_silent(index, now) {
                return format!("no message for {silence:.1?}");
            }
            let copy_count = state.copies[index].len() + state.router.count_queued(index);
            if copy_count / 2 > self.options.capacity {
                return format!("{copy_count} transactions have no report");
            }
        }
    }

    async fn write_batches(&self, index: usize, mut sender: StreamSender) -> Result<Infallible, ClientError> {
        let (mut next_sequence, mut due_time) = (0, Instant::now());
        loop {
            self.batch_signals[index].notified().await;
            let batch = {
                let (mut state, now) = self.lock_state();
                let batch = state.router.take_batch(index, MAX_BATCH_TRANSACTIONS, now);
                let [primary, standby] = [(&batch.transactions, false), (&batch.standby_copies, true)].map(
                    |(list, is_standby)| {
                        list.iter().map(move |&(key, (tag, _))| SentCopy { key, tag, is_standby })
                    },
                );
                state.copies[index].extend((next_sequence..).zip(primary.chain(standby)));
                batch
            };
            let lists = [&batch.transactions, &batch.standby_copies]
                .map(|list| Vec::from_iter(list.iter().map(|(_, (_, bytes))| bytes)));
            sender.send_batch(next_sequence, lists, batch.has_probe).await?;
            next_sequence += (batch.transactions.len() + batch.standby_copies.len()) as u64;
            if batch.transactions.len() == MAX_BATCH_TRANSACTIONS {
                // A backlog must not delay the ticks or the replies.
                self.batch_signals[index].notify_one();
                tokio::task::yield_now().await;
            } else if !batch.transactions.is_empty() {
                // A token bucket, so that only a busy link pauses.
                let (now, burst_time) = (Instant::now(), self.options.send_interval * SEND_BURST_COUNT);
                due_time = due_time.max(now) + self.options.send_interval;
                if due_time > now + burst_time {
                    tokio::time::sleep_until((due_time - burst_time).into()).await;
                }
            }
        }
    }

    async fn read_messages(
        &self,
        index: usize,
        mut receiver: StreamReceiver,
    ) -> Result<Infallible, ClientError> {
        loop {
            let message = receiver.receive_message().await?;
            self.update_state(|state, now| match message {
                StreamMessage::Reply(reply) => state.router.handle_reply(index, reply, now),
                StreamMessage::Event(StreamEvent::Outcomes(block)) => {
                    state.handle_outcomes(index, block, now)
                }
                StreamMessage::Event(StreamEvent::Refusals(refusals)) => {
                    state.handle_refusals(index, refusals, now)
                }
                StreamMessage::Event(StreamEvent::Finalized(watermark)) => {
                    if watermark.height > state.finalized_height && state.events.len() < self.options.capacity
                    {
                        state.finalized_height = watermark.height;
                        state.events.push(ForwarderEvent::Finalized(watermark));
                    }
                }
            });
        }
    }
}

impl State {
    fn remove_copy(&mut self, index: usize, sequence: u64) -> SentCopy {
        self.copies[index].remove(&sequence).expect("the stream reports only sent numbers, and each once")
    }

    fn handle_outcomes(&mut self, endpoint: usize, block: BlockOutcomes, now: Duration) {
        let BlockOutcomes { slot, height, .. } = block;
        self.router.get_selector().record_height(endpoint, now, height);
        let mut partial_sequences = block.partial.into_iter().peekable();
        let executions = (block.sequences.into_iter().zip(block.codes).zip(block.entry_indexes)).map(
            |((sequence, code), entry_index)| {
                let is_partial = partial_sequences.next_if_eq(&sequence).is_some();
                (sequence, StreamEnding::Executed { code, entry_index, is_partial })
            },
        );
        let endings = executions
            .chain(block.superseded.into_iter().map(|sequence| (sequence, StreamEnding::Superseded)))
            .chain(block.expired.into_iter().map(|sequence| (sequence, StreamEnding::Expired)));
        for (sequence, ending) in endings {
            let SentCopy { key, tag, .. } = self.remove_copy(endpoint, sequence);
            self.events.push(match self.router.handle_outcome(endpoint, key, now) {
                true => ForwarderEvent::Ended { tag, endpoint, slot, height, ending },
                false => ForwarderEvent::Repeated { tag, endpoint, slot, height, ending },
            });
        }
    }

    fn handle_refusals(&mut self, index: usize, Refusals { sequences, error }: Refusals, now: Duration) {
        self.router.get_selector().record_height(index, now, 0);
        for sequence in sequences {
            let SentCopy { key, tag, is_standby: false } = self.remove_copy(index, sequence) else {
                continue;
            };
            let error = match self.router.handle_refusal(index, key, &error, now) {
                RefusalAction::Ignore => continue,
                // Any other error would tell the submitter that the transaction was not admitted.
                RefusalAction::Report { has_other_copy: true }
                    if error.get_name() != ErrorCode::Overloaded =>
                {
                    let message =
                        format!("one validator may hold the transaction, and another refused it: {error}");
                    RpcError { message, ..RpcError::from_full_queue("", RETRY_AFTER_MS) }
                }
                RefusalAction::Report { .. } => error.clone(),
            };
            self.events.push(ForwarderEvent::Refused { tag, error });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::routing::ProbeReply;

    /// Returns the error that the submitter gets if the transaction's current validator refuses it with `code`.
    fn report_refusal(code: ErrorCode, has_other_copy: bool) -> ErrorCode {
        let (mut router, now) = (Router::new(2, DEFAULT_HEDGE_DELAY, Duration::MAX), Duration::ZERO);
        for index in 0..2 {
            router.handle_connection(index, now);
            router.handle_reply(index, ProbeReply { height: 1, is_stale: false }, now);
        }
        let mut index = router.submit_transaction(WalletId(0).into(), 0, (7, Bytes::new()), now).unwrap();
        let (key, _) = router.take_batch(index, 1, now).transactions.remove(0);
        if has_other_copy {
            router.handle_disconnection(index, now);
            index = 1 - index;
        }
        let copies = vec![FxHashMap::from_iter([(0, SentCopy { key, tag: 7, is_standby: false })]); 2];
        let mut state = State { router, copies, events: Vec::new(), finalized_height: 0, tick_deadline: now };
        state.handle_refusals(index, Refusals { sequences: vec![0], error: RpcError::new(code, "") }, now);
        match &state.events[..] {
            [ForwarderEvent::Refused { tag: 7, error }] => error.get_name(),
            events => panic!("events is {events:?}, expected one refusal"),
        }
    }

    #[test]
    fn refusal_is_inconclusive_while_another_validator_may_hold_a_copy() {
        for code in [ErrorCode::FeeTooLow, ErrorCode::InvalidSignature] {
            assert_eq!(report_refusal(code, false), code);
            assert_eq!(report_refusal(code, true), ErrorCode::Overloaded);
        }
        assert_eq!(report_refusal(ErrorCode::Overloaded, true), ErrorCode::Overloaded);
    }

    #[test]
    fn cancellation_frees_only_the_later_nonces_of_its_sequence() {
        let mut router = Router::new(1, DEFAULT_HEDGE_DELAY, Duration::ZERO);
        for (wallet, nonce) in [(0, 0), (0, 2), (0, 3), (1, 2), (2, 2)] {
            router.submit_transaction(WalletId(wallet).into(), nonce, (wallet, nonce), Duration::ZERO);
        }
        [0, 2].into_iter().for_each(|wallet| router.cancel_transactions(WalletId(wallet).into(), 2));
        assert_eq!(router.get_statistics().pending_count, 2);
        let mut timed_out = router.handle_tick(Duration::from_secs(1));
        timed_out.sort_unstable();
        assert_eq!(timed_out, [(0, 0), (1, 2)]);
    }
}
