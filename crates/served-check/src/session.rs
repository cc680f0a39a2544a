//! Requests to the server. Every awaited message passes the checks of `messages` first.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_api::methods::GetRawBlocks;
use mesa_api::{Method, ServedResponse, ServerMessage};
use mesa_auditor::{Genesis, GenesisError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::budget::get_thread_cpu_time;
use crate::clock::Clock;
use crate::feed::{Feed, Source};
use crate::kinds::Kinds;
use crate::messages::{MessageChecker, get_message_height};
use crate::verdict::{
    CheckResult, Failure, Mismatch, compare_json, ensure_correct, format_subject, read_number, require_known,
};
use crate::window::Window;

/// The longest wait for one message, or for the block that it names.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A remote server must serve the block of an answer within this time.
const MAX_BLOCK_DELAY: Duration = Duration::from_secs(5);
/// While it waits for a message, the session takes the confirmed blocks this often.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Longer messages are not decoded a second time with the clients' types.
const MAX_DECODED_BYTES: usize = 64 << 10;
/// The copy of the small tables is requested again after this many blocks, since its block may have been abandoned.
const TABLE_REQUEST_INTERVAL_BLOCKS: u64 = 32;
const NOT_FOUND: i64 = 3000;
const INTERNAL_ERROR: i64 = -32603;

/// A WebSocket session with the checked server. After an error, the next `send_text` opens a new one.
pub trait Connection: Send {
    /// Sends one message.
    fn send_text(&mut self, text: String) -> io::Result<()>;

    /// Returns the next message, or `None` after `timeout`.
    fn receive_text(&mut self, timeout: Duration) -> io::Result<Option<Bytes>>;

    /// Returns how many answers the server has refused as contradictory, or 0 if that is unknown.
    fn count_contradictions(&self) -> u64 {
        0
    }

    /// Returns the CPU time that the server has spent on the requests, or 0 if that is unknown.
    fn get_server_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns how many quorum rounds for reads have succeeded, or `None` if that is unknown.
    fn count_read_barriers(&self) -> Option<u64> {
        None
    }
}

/// The read options of a request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct View {
    pub is_finalized: bool,
    /// A read without it may cost a round to a quorum.
    pub min_slot: Option<u64>,
}

impl View {
    pub const CONFIRMED: Self = Self { is_finalized: false, min_slot: Some(0) };
    pub const FINALIZED: Self = Self { is_finalized: true, min_slot: Some(0) };

    pub fn get_commitment(self) -> &'static str {
        if self.is_finalized { "finalized" } else { "confirmed" }
    }
}

/// The result of a read.
pub(crate) struct Answer {
    pub slot: u64,
    pub height: u64,
    pub value: Value,
}

pub(crate) struct Session {
    pub feed: Arc<Feed>,
    pub genesis: Genesis,
    pub requires_cursor_chain: bool,
    pub clock: Clock,
    pub window: Window,
    pub kinds: Kinds,
    connection: Box<dyn Connection>,
    last_number: u64,
    last_request: Value,
    last_answer: Bytes,
}

impl Session {
    pub fn new(
        feed: Arc<Feed>,
        genesis_json: &[u8],
        connection: Box<dyn Connection>,
    ) -> Result<Self, GenesisError> {
        let (genesis, clock) =
            (Genesis::parse_verified_json(genesis_json)?, Clock::from_genesis_json(genesis_json)?);
        let (window, kinds, last_request) = (Window::default(), Kinds::new(), Value::Null);
        Ok(Self {
            feed,
            genesis,
            requires_cursor_chain: mesa_api::requires_cursor_chain(&serde_json::from_slice(genesis_json)?),
            clock,
            window,
            kinds,
            connection,
            last_number: 0,
            last_request,
            last_answer: Bytes::new(),
        })
    }

    /// Takes the confirmed blocks from the feed, and waits up to `timeout` for the first.
    pub fn ingest_blocks(&mut self, timeout: Duration) {
        let queue = &self.feed.confirmed_blocks.1;
        for observed in queue.recv_timeout(timeout).into_iter().chain(queue.try_iter().take(queue.len())) {
            self.kinds.add_block(&observed.block, self.feed.source);
            self.clock.add_header(&observed.block.header);
            let previous_index = self.window.hold_copy.get_missing_index();
            self.window.push_block(observed);
            let repeats_requests = self.window.get_tip_height().is_multiple_of(TABLE_REQUEST_INTERVAL_BLOCKS);
            if !self.window.has_tables() && repeats_requests {
                self.feed.request_tables();
            }
            if let Some(index) = self
                .window
                .hold_copy
                .get_missing_index()
                .filter(|index| repeats_requests || Some(*index) != previous_index)
            {
                self.feed.request_holds(index);
            }
        }
    }

    /// Returns the CPU time of this thread and of the server's answers to it.
    pub fn get_cpu_time(&self) -> Duration {
        get_thread_cpu_time() + self.connection.get_server_cpu_time()
    }

    /// Waits until the window has reached `height`.
    pub fn wait_for_height(&mut self, height: u64) -> CheckResult {
        let start_time = Instant::now();
        let mut deadline = start_time + ANSWER_TIMEOUT;
        while self.window.get_tip_height() < height {
            // The replay may lag, but the server's own blocks must not.
            if let Some((request_time, served_height)) =
                self.feed.get_last_page().filter(|page| page.1 < height)
            {
                if request_time >= start_time + MAX_BLOCK_DELAY {
                    ensure_correct!(
                        self.serves_block(height)?,
                        "context.height is {height}, expected at most {served_height}, where the server's blocks \
                         ended {MAX_BLOCK_DELAY:?} later"
                    );
                    return Err(self.count_unanswered());
                }
                deadline = deadline.max(request_time + ANSWER_TIMEOUT);
            }
            // A local server has no block that the feed was not given, unless the feed had to drop it.
            let is_announced = height <= self.feed.get_bounds(false).announced;
            if Instant::now() > deadline || is_announced && self.feed.confirmed_blocks.1.is_empty() {
                let is_remote = self.feed.source == Source::Remote;
                return Err(if is_remote { self.count_unanswered() } else { Failure::Inconclusive });
            }
            self.ingest_blocks(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Whether the node of this connection has the block at `height`. The feed's pages may come from another node behind
    /// the same address. Afterwards, a mismatch still names the preceding request.
    fn serves_block(&mut self, height: u64) -> CheckResult<bool> {
        let checked_exchange = (self.last_request.take(), self.last_answer.clone());
        let params = json!({"firstHeight": height, "limit": 1, "omitReceipts": true});
        let answer = self.read_optional::<GetRawBlocks>(View::CONFIRMED, params)?;
        (self.last_request, self.last_answer) = checked_exchange;
        Ok(answer.is_some_and(|answer| answer.value.get(0).is_some()))
    }

    /// Reserves `count` numbers for requests, subscriptions or streamed transactions, and returns the first.
    pub fn take_numbers(&mut self, count: u64) -> u64 {
        self.last_number += count;
        self.last_number - count + 1
    }

    fn count_unanswered(&self) -> Failure {
        self.feed.counters.unanswered_count.fetch_add(1, Ordering::Relaxed);
        Failure::Inconclusive
    }

    /// Sends a request whose answer is ignored, so that a mismatch still names the preceding one.
    pub fn send_unchecked_request<M: Method>(&mut self, params: Value) {
        let checked_request = self.last_request.take();
        _ = self.send_request::<M>(params);
        self.last_request = checked_request;
    }

    /// Sends a request, and returns its id.
    pub fn send_request<M: Method>(&mut self, params: Value) -> CheckResult<u64> {
        let id = self.take_numbers(1);
        self.last_request = json!({"jsonrpc": "2.0", "id": id, "method": M::NAME, "params": params});
        self.connection.send_text(self.last_request.to_string()).map_err(|_| self.count_unanswered())?;
        Ok(id)
    }

    /// Returns the next message that `is_awaited` accepts. Others belong to checks that have ended.
    pub fn receive_message(&mut self, is_awaited: impl Fn(&Value) -> bool) -> CheckResult<Value> {
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        while Instant::now() < deadline {
            let Some(text) =
                self.connection.receive_text(POLL_INTERVAL).map_err(|_| self.count_unanswered())?
            else {
                self.ingest_blocks(Duration::ZERO);
                continue;
            };
            let message = self.parse_message(text)?;
            let finalized_height = self.get_max_finalized_height();
            if is_awaited(&message) {
                self.feed.counters.answer_count.fetch_add(1, Ordering::Relaxed);
                if message.get("method").is_some() {
                    self.compare_decoded::<ServerMessage>(
                        &json!({"method": message["method"], "params": message["params"]}),
                    )?;
                }
                // A remote server is usually ahead of the feed, so only checks that need the state wait for it.
                if let Some(height) =
                    get_message_height(&message).filter(|_| self.feed.source == Source::Local)
                {
                    self.check_confirmed_height(height)?;
                    self.wait_for_height(height)?;
                }
                self.get_message_checker().check_message(&message, finalized_height)?;
                return Ok(message);
            }
        }
        Err(self.count_unanswered())
    }

    fn parse_message(&mut self, text: Bytes) -> CheckResult<Value> {
        self.last_answer = text;
        serde_json::from_slice(&self.last_answer)
            .map_err(|error| Failure::Wrong(format!("invalid JSON: {error}")))
    }

    pub fn get_max_finalized_height(&self) -> u64 {
        if self.feed.source == Source::Local { self.feed.get_bounds(true).announced } else { u64::MAX }
    }

    fn check_confirmed_height(&self, height: u64) -> CheckResult {
        let max_height = self.feed.get_bounds(false).announced;
        ensure_correct!(
            height <= max_height,
            "the height is {height}, expected at most the confirmed height {max_height}"
        );
        Ok(())
    }

    /// Checks that the clients' type `T` decodes `json` without a change. That doubles the cost of an answer, so half are skipped.
    fn compare_decoded<T: DeserializeOwned + Serialize>(&self, json: &Value) -> CheckResult {
        if self.feed.source == Source::Remote
            || self.last_answer.len() > MAX_DECODED_BYTES
            || !rand::random_ratio(1, 2)
        {
            return Ok(());
        }
        let decoded = serde_json::from_str::<T>(&json.to_string()).and_then(serde_json::to_value);
        let decoded = decoded
            .map_err(|error| Failure::Wrong(format!("the client cannot decode the answer: {error}")))?;
        compare_json("compared with the client's decoding, answer", json, &decoded)
    }

    /// Returns the result of a call, or `None` for the error `not_found`.
    pub fn call_method<M: Method>(&mut self, params: Value) -> CheckResult<Option<Value>> {
        let exchange_messages = |session: &mut Self| {
            let id = session.send_request::<M>(params.clone())?;
            session.receive_message(|message| message["id"] == id)
        };
        let mut response = exchange_messages(self)?;
        // The server refuses an answer on which its state and its indexes disagree. If that recurs, one of them is wrong.
        if response["error"]["code"] == INTERNAL_ERROR {
            let contradiction_count = self.connection.count_contradictions();
            response = exchange_messages(self)?;
            ensure_correct!(
                response["error"]["code"] != INTERNAL_ERROR
                    || self.connection.count_contradictions() == contradiction_count,
                "the server's own data contradict each other: {}",
                response["error"]["message"]
            );
        }
        match response["error"]["code"].as_i64() {
            None => self
                .compare_decoded::<ServedResponse<M::Output>>(&response["result"])
                .map(|()| Some(response["result"].take())),
            Some(NOT_FOUND) => Ok(None),
            // Any other error tells the client nothing about the ledger.
            Some(_) => Err(self.count_unanswered()),
        }
    }

    /// Returns the answer to a read, or `None` for the error `not_found`.
    pub fn read_optional<M: Method>(&mut self, view: View, mut params: Value) -> CheckResult<Option<Answer>> {
        params["commitment"] = view.get_commitment().into();
        if let Some(min_slot) = view.min_slot {
            params["minContextSlot"] = min_slot.into();
        }
        let min_height = self.get_min_height(view);
        let needs_barrier = view.is_finalized && view.min_slot.is_none();
        let barrier_count = needs_barrier.then(|| self.connection.count_read_barriers()).flatten();
        let Some(mut result) = self.call_method::<M>(params)? else { return Ok(None) };
        ensure_correct!(
            barrier_count.is_none() || barrier_count != self.connection.count_read_barriers(),
            "the finalized read took no quorum round, expected one"
        );
        let context = &result["context"];
        let (slot, height) = (read_number(context, "slot")?, read_number(context, "height")?);
        compare_json("context.commitment", &context["commitment"], &view.get_commitment().into())?;
        ensure_correct!(height >= min_height, "context.height is {height}, expected at least {min_height}");
        let min_slot = view.min_slot.unwrap_or(0);
        ensure_correct!(slot >= min_slot, "context.slot is {slot}, expected at least {min_slot}");
        // The answer could not be compared at a height that the replay never reaches. Each block has a later slot.
        if let Some(tip) = self.window.get_tip().map(|tip| &tip.head).filter(|tip| tip.height < height) {
            let max_height = tip.height.saturating_add(slot.saturating_sub(tip.slot));
            ensure_correct!(
                height <= max_height,
                "context.height is {height}, expected at most {max_height} in slot {slot}"
            );
        }
        Ok(Some(Answer { slot, height, value: result["value"].take() }))
    }

    /// Returns the answer to a read of something that exists at `view`.
    pub fn read_value<M: Method>(&mut self, view: View, params: Value) -> CheckResult<Answer> {
        self.read_optional::<M>(view, params)?
            .ok_or_else(|| Failure::Wrong("the error is not_found, expected a value".into()))
    }

    /// Like [`Self::read_value`], and waits until the window has the answer's block.
    pub fn read_state<M: Method>(&mut self, view: View, params: Value) -> CheckResult<Answer> {
        let answer = self.read_value::<M>(view, params)?;
        self.wait_for_height(answer.height).map(|()| answer)
    }

    /// Returns a height that the server has reached at the commitment of `view`.
    pub fn get_min_height(&self, view: View) -> u64 {
        if self.feed.source == Source::Local { self.feed.get_bounds(view.is_finalized).published } else { 0 }
    }

    pub fn get_block(&self, height: u64) -> CheckResult<Arc<AuditedBlock>> {
        require_known(self.window.get_block(height).cloned())
    }

    pub fn get_message_checker(&self) -> MessageChecker<'_> {
        MessageChecker {
            window: &self.window,
            clock: &self.clock,
            source: self.feed.source,
            requested_reference: self.last_request["params"]["reference"].as_str(),
        }
    }

    /// Turns the failure of the last check into a report.
    pub fn conclude_check(&self, result: CheckResult) -> Result<(), Box<Mismatch>> {
        let Err(Failure::Wrong(difference)) = result else { return Ok(()) };
        self.feed.counters.mismatch_count.fetch_add(1, Ordering::Relaxed);
        Err(Box::new(Mismatch {
            subject: format_subject(&self.last_request),
            difference,
            request: self.last_request.clone(),
            answer: String::from_utf8_lossy(&self.last_answer).into(),
        }))
    }
}
