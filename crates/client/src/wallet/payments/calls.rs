//! Drives the ids of one call to their outcomes: selects a position, sends, and repeats after any doubt.

use std::time::Duration;

use futures_util::FutureExt;
use mesa_api::{ErrorCode, PaymentStatus, RpcError};
use mesa_types::{Code, LogPosition, PaymentId, Slot};
use tokio::time::Instant;

use super::attempts::{Attempt, AttemptResult, Operation};
use super::capacity::HEADER_LIFETIME;
use super::keys::{LogStart, PaymentOutcome};
use super::positions::{LogSize, is_terminal};
use super::rounds::MAX_ROUND_ATTEMPTS;
use super::search::{Findings, Search};
use crate::failover::{RETRY_DELAY, compute_deadline};
use crate::{ClientError, Wallet};

/// A refusal may come from an old fee, a lagging node, or another call's transaction in the round.
const MAX_REFUSAL_COUNT: usize = 2;

/// Ids with one start.
pub(super) struct Call<'a> {
    wallet: &'a Wallet,
    start: LogStart,
    /// The search from a start other than index 0.
    own_search: Option<Search>,
    /// Whether a position may pass a recorded failure.
    passes_failures: bool,
    ids: Vec<PaymentId>,
    pub outcomes: Vec<Option<PaymentOutcome>>,
    /// A slot that has the record of each outcome.
    pub slot: Slot,
}

impl<'a> Call<'a> {
    pub(super) fn new(
        wallet: &'a Wallet,
        start: LogStart,
        ids: Vec<PaymentId>,
        passes_failures: bool,
    ) -> Self {
        let own_search = match start {
            LogStart::Position(position) => Some(Search::new(position.into(), &ids)),
            LogStart::Zero | LogStart::CreationTime(_) => None,
        };
        let outcomes = vec![None; ids.len()];
        Self { wallet, start, own_search, passes_failures, ids, outcomes, slot: Slot::GENESIS }
    }

    fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.ids.len()).filter(|index| self.outcomes[*index].is_none()).collect()
    }

    /// Continues from index 0 after `position` has turned out not to be on the chain.
    async fn discard_position(&mut self, position: LogPosition) {
        self.start = LogStart::Zero;
        if let Some(mut search) = self.own_search.take() {
            self.wallet.discard_search(&mut search);
            *self.wallet.payments.timed_position.lock().await = None;
            self.wallet.read_log_header(Duration::ZERO).await.ok();
            return;
        }
        let mut search = self.wallet.payments.search.lock().await;
        if search.get_end() == position {
            self.wallet.discard_search(&mut search);
        }
    }

    /// Takes the position from the node's index of ids.
    async fn look_up_position(&self, ids: &[PaymentId]) -> Result<Findings, ClientError> {
        let ((infos, slot), mut positions) = (self.wallet.look_up_ids(ids).await?, Vec::new());
        let mut records = Vec::new();
        for (id, info) in ids.iter().zip(infos) {
            let record = info.record.filter(|record| is_terminal(record) || !self.passes_failures);
            if record.is_none() {
                let position = info.position.filter(|_| info.status == PaymentStatus::NotFound);
                positions.push(position.or(info.retry_position).ok_or_else(|| {
                    let message =
                        format!("the node's index of ids is incomplete, so it has no position for {id}");
                    RpcError::new(ErrorCode::HistoryUnavailable, message)
                })?);
            }
            records.push(record);
        }
        let position = positions.into_iter().min_by_key(|position| position.index).unwrap_or_default().into();
        Ok(Findings { position, records, slot })
    }

    /// With `must_advance`, the position is the log's end.
    async fn find_position(
        &mut self,
        ids: &[PaymentId],
        size: &LogSize,
        must_advance: bool,
    ) -> Result<Findings, ClientError> {
        let (wallet, passes_failures) = (self.wallet, self.passes_failures);
        for _ in 0..=wallet.client.get_endpoints().get_count() {
            let mut shared_search = None;
            if self.own_search.is_none() {
                let search = wallet.payments.search.lock().await;
                let is_at_start =
                    search.get_end().index == 0 && (must_advance || search.should_advance(size));
                match self.start {
                    _ if is_at_start && wallet.payments.options.trusts_id_index => {
                        drop(search);
                        return self.look_up_position(ids).boxed().await;
                    }
                    LogStart::CreationTime(time_ms) if is_at_start => {
                        drop(search);
                        let position = wallet.find_older_position(time_ms, size).boxed().await?;
                        self.own_search = position.map(|position| Search::new(position, &self.ids));
                        if position.is_none() {
                            shared_search = Some(wallet.payments.search.lock().await);
                        }
                    }
                    _ => shared_search = Some(search),
                }
            }
            let search = self.own_search.as_mut().or(shared_search.as_deref_mut()).expect("one is set");
            let must_advance = must_advance || search.should_advance(size);
            match wallet.search_records(search, ids, passes_failures, must_advance).await {
                Err(error) if error.is_contradiction() => {
                    let position = search.get_end();
                    drop(shared_search);
                    self.discard_position(position).boxed().await;
                }
                result => return result,
            }
        }
        Err(ClientError::InvalidResponse("no node supplies payment records that are on the chain".into()))
    }

    /// Sets the outcome of each id that has a record. It sends nothing.
    pub(super) async fn read_outcomes(&mut self) -> Result<(), ClientError> {
        let (wallet, ids) = (self.wallet, self.ids.clone());
        let Some(header) = wallet.read_log_header(Duration::ZERO).await? else { return Ok(()) };
        let size = wallet.payments.log.compute_size(Some(header));
        let (infos, slot) = wallet.look_up_ids(&ids).await?;
        let is_retained = |index: u64| index >= size.first_index;
        let is_complete = is_retained(self.own_search.as_ref().map_or(0, |search| search.get_end().index))
            && infos.iter().all(|info| info.record.is_none_or(|record| is_retained(record.index)))
            || infos.iter().all(|info| info.record.is_some_and(|record| is_retained(record.index)));
        let (records, slot) = if is_complete {
            wallet.confirm_infos(&ids, &infos, slot).await?;
            (Vec::from_iter(infos.iter().map(|info| info.record)), slot)
        } else {
            let Findings { records, slot, .. } = self.find_position(&ids, &size, true).await?;
            (records, slot)
        };
        self.slot = slot;
        for ((outcome, record), info) in self.outcomes.iter_mut().zip(records).zip(infos) {
            let transaction_id = info.transaction_id.filter(|_| info.record == record);
            *outcome = record.map(|record| PaymentOutcome { transaction_id, ..record.into() });
        }
        Ok(())
    }

    /// Gives each id an outcome. `operations` has the operation of each.
    pub(super) async fn run_operations(&mut self, operations: &[Operation]) -> Result<(), ClientError> {
        let timeout = self.wallet.client.get_options().outcome_timeout;
        let mut progress = Progress {
            must_advance: self.passes_failures && matches!(operations.first(), Some(Operation::Pay(_))),
            header_lifetime: HEADER_LIFETIME,
            refusal_count: 0,
            last_status: "pending".into(),
        };
        let (mut open_count, mut deadline) = (usize::MAX, Instant::now());
        while let indexes @ [first_index, ..] = &self.list_open_indexes()[..] {
            if indexes.len() < open_count {
                (open_count, deadline) = (indexes.len(), compute_deadline(timeout));
            }
            let attempt = self.run_attempt(indexes, operations, &mut progress);
            match tokio::time::timeout_at(deadline, attempt).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) if error.is_retryable() && !error.is_history_gap() => {
                    progress.last_status = error.to_string();
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Ok(Err(error)) => return Err(error),
                Err(_) => {
                    let (id, last_status) = (self.ids[*first_index], progress.last_status);
                    return Err(ClientError::PaymentUnresolved { id, last_status });
                }
            }
        }
        Ok(())
    }

    async fn run_attempt(
        &mut self,
        indexes: &[usize],
        operations: &[Operation],
        progress: &mut Progress,
    ) -> Result<(), ClientError> {
        let (wallet, ids) = (self.wallet, Vec::from_iter(indexes.iter().map(|index| self.ids[*index])));
        let pending_ids = wallet.payments.log.add_pending(ids.len());
        let size =
            wallet.prepare_log(std::mem::replace(&mut progress.header_lifetime, HEADER_LIFETIME)).await?;
        let Findings { position, records, slot } =
            match self.find_position(&ids, &size, progress.must_advance).await {
                // A retained record needs no history.
                Err(error) if error.is_history_gap() => {
                    let (infos, slot) = wallet.look_up_ids(&ids).boxed().await?;
                    let is_final = |record| is_terminal(&record) || !self.passes_failures;
                    if !infos.iter().all(|info| info.record.is_some_and(is_final)) {
                        return Err(error);
                    }
                    wallet.confirm_infos(&ids, &infos, slot).boxed().await?;
                    Findings {
                        position: LogPosition::default(),
                        records: infos.iter().map(|info| info.record).collect(),
                        slot,
                    }
                }
                findings => findings?,
            };
        progress.must_advance = false;
        let mut sent_indexes = Vec::new();
        for (&index, record) in indexes.iter().zip(records) {
            let Some(mut outcome) = record.map(PaymentOutcome::from) else {
                sent_indexes.push(index);
                continue;
            };
            if outcome.has_other_terms(operations[index].compute_terms_hash()) {
                outcome.code = Code::PaymentConflict;
            }
            (self.outcomes[index], self.slot) = (Some(outcome), self.slot.max(slot));
        }
        sent_indexes.truncate(size.count_sendable(position.index));
        let rounds = sent_indexes.chunks(MAX_ROUND_ATTEMPTS).map(|indexes| {
            let build_attempt = |index: &usize| Attempt {
                id: self.ids[*index],
                position,
                operation: operations[*index].clone(),
            };
            wallet.send_attempts(indexes.iter().map(build_attempt).collect())
        });
        let results = futures_util::future::join_all(Vec::from_iter(rounds)).await;
        drop(pending_ids);
        let (mut is_invalid, mut refusal, mut is_unknown) = (false, None, false);
        for (index, result) in sent_indexes.into_iter().zip(results.into_iter().flatten()) {
            match result {
                AttemptResult::Recorded(outcome) => {
                    wallet.payments.log.observe_record(outcome.log_index);
                    self.slot =
                        outcome.transaction.iter().fold(self.slot, |slot, record| slot.max(record.slot));
                    self.outcomes[index] = Some(outcome);
                }
                AttemptResult::Unrecorded(
                    code @ (Code::PositionEvicted | Code::InvalidPosition | Code::NoPaymentLog),
                ) => {
                    progress.last_status = format_failure(code);
                    progress.header_lifetime = Duration::ZERO;
                    progress.must_advance |= code == Code::PositionEvicted;
                    is_invalid |= code == Code::InvalidPosition;
                    if code == Code::NoPaymentLog {
                        wallet.client.get_endpoints().avoid_reporter();
                    }
                }
                AttemptResult::Unrecorded(code) => {
                    return Err(ClientError::PaymentUnresolved {
                        id: self.ids[index],
                        last_status: format_failure(code),
                    });
                }
                AttemptResult::Refused(error) => refusal = Some((self.ids[index], error)),
                AttemptResult::Unknown(cause) => (progress.last_status, is_unknown) = (cause, true),
            }
        }
        if is_invalid {
            self.discard_position(position).boxed().await;
        }
        if let Some((id, error)) = refusal {
            (progress.refusal_count, progress.header_lifetime) = (progress.refusal_count + 1, Duration::ZERO);
            if progress.refusal_count >= MAX_REFUSAL_COUNT {
                return Err(ClientError::PaymentUnresolved { id, last_status: format!("refused: {error}") });
            }
        } else if is_unknown {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }
}

/// What the attempts of a call have learned.
struct Progress {
    must_advance: bool,
    header_lifetime: Duration,
    refusal_count: usize,
    last_status: String,
}

fn format_failure(code: Code) -> String {
    format!("failed with {}", crate::error::format_code(&code))
}
