//! Checks clients' transactions as a validator does, and passes them to the client library's forwarder.
//!
//! Outcomes come only from the gateway's own chain. A validator whose report that chain contradicts is suspended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_api::RpcError;
use mesa_client::{Forwarder, ForwarderEvent, ForwarderEvents, ForwarderOptions, start_forwarder};
use mesa_crypto::SetHistory;
use mesa_node::admission::{OVERLOADED, validate_transactions};
use mesa_rpc::{Admission, Refusal, RpcServer};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::{ExecutedBlock, Slot, TransactionSummary};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::GatewayConfig;
use crate::freshness::Freshness;
use crate::pending::{OutcomeReport, PendingTable, compute_tag};

const SWEEP_INTERVAL_HEIGHTS: u64 = 64;
/// No confirmed height is this far above a finalized one of the same time.
const MAX_REPORT_LEAD_HEIGHTS: u64 = 512;
const FALSE_REPORT_SUSPENSION: Duration = Duration::from_secs(300);

pub(crate) struct Forwarding {
    pub forwarder: Forwarder,
    pub pending: Mutex<PendingTable>,
    /// By the forwarder's endpoint index.
    addresses: Vec<String>,
    store: Arc<ChainStore>,
    sets: SetHistory,
    /// That of the last published block.
    rules_version: AtomicU8,
    /// Signals a report that is over [`MAX_REPORT_LEAD_HEIGHTS`] above the gateway's height.
    distant_report_signal: Notify,
}

impl Forwarding {
    /// Connects to the validators of `config` on the current runtime. Pass the events to [`Self::handle_events`].
    pub fn start(
        config: &GatewayConfig,
        store: Arc<ChainStore>,
        sets: SetHistory,
    ) -> anyhow::Result<(Arc<Self>, ForwarderEvents)> {
        let validators = config.iter_sources().filter(|(validator, _)| validator.is_some());
        let addresses = Vec::from_iter(validators.map(|(_, address)| address.to_owned()));
        let capacity = config.tuning.mempool_capacity;
        let options = ForwarderOptions {
            capacity,
            hedges_refusals: true,
            uses_standby: false,
            send_interval: Duration::from_micros(config.tuning.forwarding_pause_us.unwrap_or(0)),
            max_preferred_count: config.tuning.site_origin_count,
            ..Default::default()
        };
        let (forwarder, events) = start_forwarder(&addresses, sets.get_latest().get_chain_id(), options)?;
        let (pending, rules_version) = (PendingTable::new(capacity).into(), LATEST_RULES_VERSION.into());
        let distant_report_signal = Notify::new();
        Ok((
            Arc::new(Self {
                forwarder,
                pending,
                addresses,
                store,
                sets,
                rules_version,
                distant_report_signal,
            }),
            events,
        ))
    }

    pub fn forward_transactions(
        &self,
        transactions: &[Bytes],
        received_slot: Slot,
        wait_for_predecessors: &dyn Fn(),
        refuses_gap: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>> {
        let committee = self.sets.get_committee(self.store.get_position(ReadLevel::Confirmed).slot);
        let (entries, rules_version) =
            (transactions.iter().map(AsRef::as_ref), self.rules_version.load(Ordering::Relaxed));
        let (clock, verdicts) = validate_transactions(&committee, &self.store, rules_version, entries);
        wait_for_predecessors();
        let (mut pending, mut results) = (self.pending.lock(), Vec::with_capacity(verdicts.len()));
        pending.record_received_slot(received_slot);
        // The server learns of this batch's refusals only afterwards.
        let mut has_overload = false;
        for (index, verdict) in verdicts.into_iter().enumerate() {
            let result = verdict.and_then(|(transaction, sender)| {
                if let Some(missing_nonce) = pending.find_gap(&transaction.summary, sender.nonce)
                    && (has_overload || refuses_gap(index))
                {
                    return Err(Refusal::BehindGap { missing_nonce });
                }
                let (admission, tag) = (
                    Admission { id: transaction.id, summary: transaction.summary },
                    compute_tag(&transaction.id),
                );
                if pending.insert_transaction(admission, transaction.bytes.clone(), sender, clock)?
                    && self.forwarder.submit_transaction(tag, transaction.bytes).is_err()
                {
                    pending.remove_transaction(tag);
                    return Err(Refusal::Unavailable(OVERLOADED));
                }
                Ok(admission)
            });
            has_overload |= matches!(result, Err(Refusal::Unavailable(_)));
            results.push(result);
        }
        results
    }

    /// Call it after the store has `executed`.
    pub fn handle_confirmed(
        &self,
        ExecutedBlock { block, receipts, .. }: &ExecutedBlock,
        server: &RpcServer,
    ) {
        let (header, mut pending) = (block.get_header(), self.pending.lock());
        self.rules_version.store(header.rules_version, Ordering::Relaxed);
        pending.start_slot(header.slot, block.get_entry_count());
        for (entry, receipt) in block.iter_entries().zip(receipts.iter()) {
            if let Some(summary) =
                TransactionSummary::peek(entry).filter(|_| !receipt.get_code().is_rejection())
            {
                pending.advance_sequence(summary.sequence, summary.nonce.saturating_add(1));
            }
        }
        if !header.height.is_multiple_of(SWEEP_INTERVAL_HEIGHTS) {
            return;
        }
        let state = self.store.read_state(ReadLevel::Confirmed);
        pending.remove_ended(header.get_clock(), |sequence| state.get_nonce(sequence).unwrap_or(0));
        drop(state);
        let mut dropped = pending.remove_excess_blocked();
        for backlog in dropped.chunk_by(|left, right| left.summary.sequence == right.summary.sequence) {
            self.forwarder.cancel_transactions(backlog[0].summary.sequence, backlog[0].summary.nonce);
        }
        let reports = pending.take_false_reports(header.height);
        for endpoint in BTreeSet::from_iter(reports.iter().map(|(endpoint, ..)| *endpoint)) {
            tracing::warn!(
                address = mesa_client::redact_address(&self.addresses[endpoint]),
                "a validator has reported an outcome that the chain lacks"
            );
            self.forwarder.suspend_validator(endpoint, FALSE_REPORT_SUSPENSION);
        }
        for (_, Admission { id, .. }, bytes) in reports {
            if self.forwarder.submit_transaction(compute_tag(&id), bytes).is_err() {
                dropped.extend(pending.remove_transaction(compute_tag(&id)));
            }
        }
        drop(pending);
        if !dropped.is_empty() {
            server.notify_dropped(&dropped);
        }
    }

    fn get_max_report_height(&self) -> u64 {
        self.store.get_position(ReadLevel::Confirmed).height + MAX_REPORT_LEAD_HEIGHTS
    }

    /// Lowers reported heights, so that a false one does not postpone its check. A true one can be far ahead while the
    /// gateway lags, so this first waits for the blocks that were finalized before the report. It never returns.
    pub async fn limit_report_heights(self: Arc<Self>, freshness: Arc<Freshness>) {
        loop {
            self.distant_report_signal.notified().await;
            let start_time = Instant::now();
            freshness.wait_for_barrier().await;
            let max_height = self.get_max_report_height();
            self.pending.lock().limit_report_heights(start_time, max_height);
        }
    }

    /// Records reported outcomes, and tells waiting clients which transactions the forwarder has given up. It never returns.
    pub async fn handle_events(self: Arc<Self>, mut events: ForwarderEvents, server: RpcServer) {
        loop {
            let events = events.receive_events().await;
            let (max_height, time) = (self.get_max_report_height(), Instant::now());
            // It is held until the server knows of a refusal, so that no successor is admitted in between.
            let mut pending = self.pending.lock();
            for event in events {
                let (tag, error) = match event {
                    ForwarderEvent::Ended { tag, endpoint, height, .. } => {
                        pending.record_report(tag, OutcomeReport { endpoint, height, time });
                        if height > max_height {
                            self.distant_report_signal.notify_one();
                        }
                        continue;
                    }
                    ForwarderEvent::Refused { tag, error } => (tag, convert_refusal(&error)),
                    ForwarderEvent::TimedOut { tag } => (tag, OVERLOADED.into()),
                    _ => continue,
                };
                let refused = pending.remove_refused(tag);
                if let Some(Admission { summary, .. }) = refused.first() {
                    self.forwarder.cancel_transactions(summary.sequence, summary.nonce);
                    server.notify_refused(&refused, &error);
                }
            }
        }
    }
}

/// Returns the client's error for a validator's `refusal`. It is retryable, because a validator that lies may still
/// include the transaction, and any other error tells the client that it was not admitted.
fn convert_refusal(refusal: &RpcError) -> RpcError {
    let name = serde_json::json!(refusal.get_name());
    RpcError {
        message: format!("a validator refused the transaction with {name}, but it may still apply"),
        ..OVERLOADED.into()
    }
}
