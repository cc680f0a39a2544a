//! `getPayments`: finds each id's latest record in the state or the history, and follows its hold and its return.
//!
//! `not_found` permits a client to pay, so it needs a search of every record (`journal/payment-lookups.md`).

use std::collections::{HashMap, HashSet};
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Instant;

use mesa_api::limits::{MAX_LOOKUP_PAYMENT_IDS, MAX_PAGE_PAYMENT_RECORDS};
use mesa_api::methods::{GetHold, GetPayments};
use mesa_api::{
    Commitment, Context, ErrorCode, EventInfo, PaymentInfo, PaymentLogInfo, PaymentRecordInfo, PaymentStatus,
    PaymentTerms, Response, RpcError,
};
use mesa_served_check::AuditedPayment;
use mesa_storage::{StorageError, TransactionRecord};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::payment_id::PaymentRecord;
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{AccountId, Code, PaymentId, Reason, WalletId};

use crate::backend::{Backend, RpcResult, check_limit, to_level};
use crate::payment_logs::{RetainedRecords, TURN_DURATION, build_search, read_retained_records};
use crate::records::build_execution;
use crate::state::StateRead;

/// Reading and hashing this many retained records costs about as much as searching the history's index for one id.
const SCANNED_RECORDS_PER_ID: u64 = 256;
/// A scan that may end at any record starts with this many.
const FIRST_SCAN_RECORD_COUNT: u64 = 64;

/// One call's search of one log.
struct PaymentSearch<'a> {
    backend: &'a Backend,
    wallet: WalletId,
    context: Context,
    log: PaymentLogInfo,
    /// The heights that the node serves, newest first. The first range, which may be empty, ends at the context.
    served_heights: Vec<RangeInclusive<u64>>,
    /// The latest of the scanned records of each requested id. The scan has covered at least the retained records that
    /// precede the first of `served_heights`.
    scanned: HashMap<PaymentId, (u64, PaymentRecord)>,
    has_scanned_all: bool,
    /// Whether the scan and the first of `served_heights` cover the whole log. It is determined on first use.
    is_complete: Option<bool>,
    /// The payments in the receipts that were read so far.
    audited: HashMap<PaymentId, AuditedPayment>,
}

/// Answers `getPayments`.
pub(crate) fn read_payments(
    backend: &Backend,
    GetPayments { wallet, payment_ids }: GetPayments,
    commitment: Commitment,
) -> RpcResult<Response<Vec<PaymentInfo>>> {
    check_limit("the id count", payment_ids.len(), MAX_LOOKUP_PAYMENT_IDS)?;
    backend.retry_pruned(|| {
        let mut search = match PaymentSearch::scan_log(backend, wallet, commitment, &payment_ids)? {
            ControlFlow::Continue(search) => search,
            ControlFlow::Break(context) => {
                let (status, position) = (PaymentStatus::NotFound, Some(Default::default()));
                let value =
                    vec![PaymentInfo { status, position, ..PaymentInfo::default() }; payment_ids.len()];
                return Ok(Response { context, value });
            }
        };
        let (start_time, mut value) = (Instant::now(), Vec::with_capacity(payment_ids.len()));
        for id in &payment_ids {
            value.push(search.describe_payment(*id)?);
            if start_time.elapsed() > TURN_DURATION {
                break;
            }
        }
        Ok(Response { context: search.context, value })
    })
}

impl<'a> PaymentSearch<'a> {
    /// Scans the retained records that the history lacks, or all if that is cheaper than the index. It returns `Break` for
    /// a wallet without a log.
    fn scan_log(
        backend: &'a Backend,
        wallet: WalletId,
        commitment: Commitment,
        ids: &[PaymentId],
    ) -> RpcResult<ControlFlow<Context, Self>> {
        let is_small = |log: &PaymentLogInfo| {
            log.end.index - log.first.index <= SCANNED_RECORDS_PER_ID * ids.len() as u64
        };
        let select_first = |log: &PaymentLogInfo| {
            let count = if is_small(log) { MAX_PAGE_PAYMENT_RECORDS as u64 } else { FIRST_SCAN_RECORD_COUNT };
            log.first.index..log.first.index + count
        };
        let RetainedRecords { context, log, mut records, .. } =
            match read_retained_records(backend, wallet, commitment, select_first)? {
                ControlFlow::Continue(retained) => retained,
                ControlFlow::Break(context) => return Ok(ControlFlow::Break(context)),
            };
        let mut served_heights = backend.list_served_heights(context.height);
        if served_heights.first().is_none_or(|heights| *heights.end() < context.height) {
            served_heights.insert(0, context.height + 1..=context.height);
        }
        // Block times never fall, even across a restore, whereas heights start again.
        let last_scanned_time_ms = match &served_heights[0] {
            heights if heights.is_empty() || is_small(&log) => u64::MAX,
            heights if has_all_blocks(backend, heights) => 0,
            heights => backend.get_block_time(*heights.start())?,
        };
        let (requested_ids, mut scanned, mut next_index) =
            (HashSet::<_>::from_iter(ids), HashMap::new(), log.first.index);
        loop {
            for (index, record) in
                (next_index..).zip(&records).filter(|(_, record)| requested_ids.contains(&record.payment_id))
            {
                scanned.insert(record.payment_id, (index, *record));
            }
            next_index += records.len() as u64;
            if next_index == log.end.index
                || records.last().is_some_and(|record| record.time_ms > last_scanned_time_ms)
            {
                break;
            }
            let indexes = next_index..log.end.index.min(next_index + MAX_PAGE_PAYMENT_RECORDS as u64);
            let later =
                read_retained_records(backend, wallet, commitment, |_| indexes.clone())?.continue_value();
            records =
                later.map(|later| later.records).filter(|records| !records.is_empty()).ok_or_else(|| {
                    RpcError::new(
                        ErrorCode::Timeout,
                        format!("record {next_index} was evicted during the lookup; retry"),
                    )
                })?;
        }
        let (has_scanned_all, is_complete, audited) = (next_index == log.end.index, None, HashMap::new());
        Ok(ControlFlow::Continue(Self {
            backend,
            wallet,
            context,
            log,
            served_heights,
            scanned,
            has_scanned_all,
            is_complete,
            audited,
        }))
    }

    fn check_completeness(&mut self) -> RpcResult<bool> {
        let Self { backend, wallet, .. } = *self;
        let heights = &self.served_heights[0];
        if self.is_complete.is_none() {
            let is_complete = self.log.first.index == 0
                || has_all_blocks(backend, heights)
                || !backend.read_stored_payment_records(wallet, 0, 1, heights.clone())?.is_empty();
            self.is_complete = Some(is_complete);
        }
        Ok(self.is_complete == Some(true))
    }

    /// Returns all payments of the latest transaction in `heights` that recorded `id` in the log of `wallet`.
    fn search_heights(
        &self,
        wallet: WalletId,
        id: PaymentId,
        heights: RangeInclusive<u64>,
    ) -> RpcResult<Vec<AuditedPayment>> {
        let backend = self.backend;
        let audit_transaction = |transaction: &TransactionRecord| {
            backend.run_receipt_check(transaction.get_location(), |verified| {
                backend.reference.audit_payments(
                    wallet,
                    build_execution(transaction),
                    transaction.block.timestamp_ms,
                    verified,
                )
            })
        };
        let payments = backend.search_history(
            build_search(heights),
            |request| backend.store.list_by_payment_id(wallet, id, request),
            |records| records.first().map(audit_transaction).transpose(),
        );
        Ok(payments?.unwrap_or_default())
    }

    /// Returns the latest record of `id` if the history has it.
    fn find_stored_payment(&mut self, id: PaymentId) -> RpcResult<Option<AuditedPayment>> {
        let scanned = self.scanned.get(&id).copied();
        let latest = scanned.filter(|_| self.has_scanned_all);
        let is_latest = |payment: &&AuditedPayment| match latest {
            Some((index, _)) => payment.index == index,
            None => payment.record.is_terminal(),
        };
        if let Some(payment) = self.audited.get(&id).filter(is_latest) {
            return Ok(Some(payment.clone()));
        }
        if self.has_scanned_all && scanned.is_none() && self.log.first.index == 0 {
            return Ok(None);
        }
        for (position, heights) in self.served_heights.clone().into_iter().enumerate() {
            let heights = match latest.map(|(_, record)| record.get_height()) {
                Some(height) if heights.contains(&height) => height..=height,
                Some(_) => continue,
                None => heights,
            };
            let payments = self.search_heights(self.wallet, id, heights)?;
            let found = payments.iter().rfind(|payment| payment.record.payment_id == id).cloned();
            self.audited.extend(payments.into_iter().map(|payment| (payment.record.payment_id, payment)));
            // A gap may hide a later attempt after a failure.
            let is_conclusive = |payment: &AuditedPayment| match scanned {
                Some((index, _)) => payment.index >= index,
                None => position == 0 || payment.record.is_terminal(),
            };
            if found.is_some() {
                return Ok(found.filter(is_conclusive));
            }
        }
        Ok(None)
    }

    fn describe_payment(&mut self, id: PaymentId) -> RpcResult<PaymentInfo> {
        let stored = self.find_stored_payment(id)?;
        let latest = stored.as_ref().map(|payment| (payment.index, payment.record));
        let Some((index, record)) = latest.or(self.scanned.get(&id).copied()) else {
            let position = self.check_completeness()?.then_some(self.log.end);
            let status = position.map_or(PaymentStatus::HistoryUnavailable, |_| PaymentStatus::NotFound);
            return Ok(PaymentInfo { status, position, ..PaymentInfo::default() });
        };
        let record = PaymentRecordInfo::new(index, &record);
        let mut info = PaymentInfo { record: Some(record), ..PaymentInfo::default() };
        (info.status, info.reason) = match (record.code, &stored) {
            (Code::PaymentCancelled, _) => (PaymentStatus::Cancelled, None),
            (Code::Applied, Some(payment)) => self.follow_payment(payment)?,
            // Only its transaction shows whether it placed a hold that has ended since.
            (Code::Applied, None) => {
                info.hold_id = self.find_live_hold(FIRST_PAYMENT_HOLD_ID + index)?;
                (info.hold_id.map_or(PaymentStatus::HistoryUnavailable, |_| PaymentStatus::Pending), None)
            }
            _ => {
                info.retry_position = self.check_completeness()?.then_some(self.log.end);
                (PaymentStatus::Failed, None)
            }
        };
        if let Some(AuditedPayment { transaction_id, terms, hold_id, .. }) = stored {
            (info.transaction_id, info.terms, info.hold_id) = (Some(transaction_id), terms, hold_id);
        }
        Ok(info)
    }

    /// Returns `hold_id` if an account of the wallet has that hold.
    fn find_live_hold(&self, hold_id: u64) -> RpcResult<Option<u64>> {
        let view = self.backend.store.read_state(to_level(self.context.commitment));
        for (from, _) in view.list_accounts(self.wallet) {
            if (GetHold { from, hold_id }).read_view(self.backend, &view)?.hold.is_some() {
                return Ok(Some(hold_id));
            }
        }
        Ok(None)
    }

    /// Returns the status of an applied payment, with the reason of a rejection or a return.
    fn follow_payment(&self, payment: &AuditedPayment) -> RpcResult<(PaymentStatus, Option<Reason>)> {
        let outcome = self.follow_hold(payment)?;
        let (Some(PaymentTerms { from, to, amount, .. }), PaymentStatus::Settled) =
            (&payment.terms, outcome.0)
        else {
            return Ok(outcome);
        };
        let view = self.backend.store.read_state(to_level(self.context.commitment));
        let payee_log = view.get_account(*to).and_then(|account| view.get_payment_log(account.wallet));
        drop(view);
        let Some(payee) = payee_log.filter(|log| log.length > 0).map(|log| log.wallet) else {
            return Ok(outcome);
        };
        let (heights, height) = (&self.served_heights[0], payment.record.get_height());
        if !heights.contains(&height) {
            return Ok((PaymentStatus::HistoryUnavailable, None));
        }
        let return_id = PaymentId::derive_return_id(self.wallet, &payment.record.payment_id);
        let is_return = |other: &&AuditedPayment| {
            (other.record.payment_id, other.record.code) == (return_id, Code::Applied as u16)
                && other.terms.as_ref().is_some_and(|terms| (terms.to, terms.amount) == (*from, *amount))
        };
        let payments = self.search_heights(payee, return_id, height..=*heights.end())?;
        let Some(returned) = payments.iter().find(is_return) else { return Ok(outcome) };
        Ok(match self.follow_hold(returned)?.0 {
            PaymentStatus::Settled => (PaymentStatus::Returned, returned.reason),
            PaymentStatus::HistoryUnavailable => (PaymentStatus::HistoryUnavailable, None),
            _ => outcome,
        })
    }

    /// Like [`Self::follow_payment`], without looking for a return.
    fn follow_hold(&self, payment: &AuditedPayment) -> RpcResult<(PaymentStatus, Option<Reason>)> {
        let Some((hold_id, terms)) = payment.hold_id.zip(payment.terms.as_ref()) else {
            return Ok((PaymentStatus::Settled, None));
        };
        let (backend, from) = (self.backend, terms.from);
        let view = backend.store.read_state(to_level(self.context.commitment));
        if (GetHold { from, hold_id }).read_view(backend, &view)?.hold.is_some() {
            return Ok((PaymentStatus::Pending, None));
        }
        drop(view);
        let ending = match backend.store.find_hold_ending(from, hold_id) {
            Ok(Some(record)) if record.block.height > self.context.height => {
                return Ok((PaymentStatus::Pending, None));
            }
            Ok(record) => record.map(|record| backend.build_checked_record(&record)).transpose()?,
            Err(StorageError::HistoryUnavailable { .. }) => {
                return Ok((PaymentStatus::HistoryUnavailable, None));
            }
            Err(error) => return Err(backend.convert_storage_error(error)),
        };
        ending.and_then(|(record, _)| classify_ending(&record.receipt.events, (from, hold_id))).ok_or_else(
            || {
                backend.report_contradiction(format!(
                    "hold {hold_id} of account {from} is neither live nor closed"
                ))
            },
        )
    }
}

/// Whether `heights` start with the first block that can have appended a record.
fn has_all_blocks(backend: &Backend, heights: &RangeInclusive<u64>) -> bool {
    *heights.start() == 1 && mesa_api::parse_predecessor(&backend.genesis).is_none()
}

fn classify_ending(events: &[EventInfo], hold: (AccountId, u64)) -> Option<(PaymentStatus, Option<Reason>)> {
    let rejection_reason = events.iter().find_map(|event| match *event {
        EventInfo::HoldRejected { reason, .. } => Some(reason),
        _ => None,
    });
    events.iter().find_map(|event| match *event {
        EventInfo::HoldClosed { from, hold_id, reason, .. } if (from, hold_id) == hold => match reason {
            HoldCloseReason::Captured => Some((PaymentStatus::Settled, None)),
            HoldCloseReason::Voided => Some((PaymentStatus::Rejected, rejection_reason)),
            HoldCloseReason::Expired => Some((PaymentStatus::Expired, None)),
            HoldCloseReason::Unknown => None,
        },
        _ => None,
    })
}
