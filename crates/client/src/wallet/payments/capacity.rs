//! Follows the size of the wallet's payment log, and reserves pages before it would evict.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use mesa_api::methods::GetPaymentLog;
use mesa_api::{EventInfo, PaymentLogInfo, ReadOptions};
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::{Code, Identity, Instruction};
use tokio::time::Instant;

use super::attempts::AttemptResult;
use super::positions::LogSize;
use crate::{ClientError, Wallet};

pub(super) const HEADER_LIFETIME: Duration = Duration::from_secs(1);
/// Each attempt costs a fee, so a log that cannot grow stays as it is for this long.
const RESERVATION_BACKOFF: Duration = Duration::from_secs(60);
/// The base price of a page, in minimum fees. It applies while the network has half of its pages free.
const BASE_PAGE_PRICE: u64 = 2;
/// A log of up to this many pages also pays a higher price.
const SMALL_LOG_PAGES: u32 = 16;
const MAX_SMALL_LOG_PAGE_PRICE: u64 = 64 * BASE_PAGE_PRICE;
/// The reservations of this many pages fit in one round.
const MAX_PAGE_COUNT: u32 = 1 << 18;

#[derive(Default)]
pub(super) struct LogState {
    /// The reported header, and when it was read.
    header: tokio::sync::Mutex<Option<(Option<PaymentLogInfo>, Instant)>>,
    /// Held during a reservation. It has the time of the last failed one.
    reservation: tokio::sync::Mutex<Option<Instant>>,
    /// The length that the proven receipts show.
    proven_length: AtomicU64,
    pending_count: AtomicU64,
}

/// Counts ids as pending until it is dropped.
pub(super) struct PendingIds<'a>(&'a AtomicU64, u64);

impl Drop for PendingIds<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl LogState {
    pub(super) fn add_pending(&self, count: usize) -> PendingIds<'_> {
        self.pending_count.fetch_add(count as u64, Ordering::Relaxed);
        PendingIds(&self.pending_count, count as u64)
    }

    pub(super) fn observe_record(&self, index: u64) {
        self.proven_length.fetch_max(index + 1, Ordering::Relaxed);
    }

    pub(super) fn compute_size(&self, header: Option<PaymentLogInfo>) -> LogSize {
        let pending_count = self.pending_count.load(Ordering::Relaxed);
        header.map_or(LogSize { pending_count, ..LogSize::default() }, |header| LogSize {
            capacity: header.get_capacity(),
            first_index: header.first.index,
            length: header.end.index.max(self.proven_length.load(Ordering::Relaxed)),
            pending_count,
        })
    }
}

impl Wallet {
    /// Returns the log's header from a read that started at most `max_age` before this call.
    pub(super) async fn read_log_header(
        &self,
        max_age: Duration,
    ) -> Result<Option<PaymentLogInfo>, ClientError> {
        let start_time = Instant::now();
        let mut header = self.payments.log.header.lock().await;
        if let Some((header, _)) = header.filter(|(_, time)| *time + max_age >= start_time) {
            return Ok(header);
        }
        let (method, read_time) = (GetPaymentLog { wallet: self.id }, Instant::now());
        let value = self.client.read(&method, ReadOptions::CONFIRMED).boxed().await?.value;
        Ok(header.insert((value, read_time)).0)
    }

    /// Opens the log, and grows it for the pending ids if that is affordable. Returns its size.
    pub(super) async fn prepare_log(&self, max_age: Duration) -> Result<LogSize, ClientError> {
        let (log, max_capacity) = (&self.payments.log, self.payments.options.max_log_records);
        let plan_page_count = |header: Option<PaymentLogInfo>| {
            log.compute_size(header).plan_page_count(max_capacity).or(header.is_none().then_some(0))
        };
        let header = self.read_log_header(max_age).await?;
        if plan_page_count(header).is_none() {
            return Ok(log.compute_size(header));
        }
        let mut failure_time = log.reservation.lock().await;
        let mut header = self.read_log_header(HEADER_LIFETIME).await?;
        let can_grow = failure_time.is_none_or(|time| time.elapsed() >= RESERVATION_BACKOFF);
        if let Some(page_count) = plan_page_count(header).filter(|_| can_grow || header.is_none()) {
            let result = self.reserve_pages(header, page_count).boxed().await;
            header = self.read_log_header(Duration::ZERO).await?;
            if let Err(ClientError::ReservationFailed(_)) = result {
                *failure_time = Some(Instant::now());
                // A log without pages needs no deposit, and still pays each id once.
                if header.is_none() {
                    self.reserve_pages(None, 0).boxed().await?;
                    header = self.read_log_header(Duration::ZERO).await?;
                }
            } else if header.is_none() {
                result?;
            }
        }
        Ok(log.compute_size(header))
    }

    /// Returns the instructions that grow the log to `page_count`, and their deposit at the base price.
    pub(super) async fn build_reservations(
        &self,
        header: Option<PaymentLogInfo>,
        page_count: u32,
    ) -> Result<(Vec<Instruction>, u64), ClientError> {
        let added_count = page_count.saturating_sub(header.map_or(0, |header| header.page_count));
        let min_fee = self.client.read_min_fee().await?;
        let max_price =
            if page_count <= SMALL_LOG_PAGES { MAX_SMALL_LOG_PAGE_PRICE } else { BASE_PAGE_PRICE };
        let steps = (0..added_count.max(1)).step_by(u8::MAX.into());
        let instructions = steps.map(|first_index| {
            let max_step = (added_count - first_index).min(u8::MAX.into()) as u8;
            let max_deposit = min_fee.saturating_mul(max_price * u64::from(max_step));
            Instruction::ReservePaymentLog { account: self.fee_account, page_count, max_step, max_deposit }
        });
        Ok((instructions.collect(), min_fee.saturating_mul(BASE_PAGE_PRICE * u64::from(added_count))))
    }

    async fn reserve_pages(
        &self,
        header: Option<PaymentLogInfo>,
        page_count: u32,
    ) -> Result<(), ClientError> {
        let (instructions, _) = self.build_reservations(header, page_count).await?;
        let contents = instructions.into_iter().map(|instruction| (instruction, Identity::None));
        for result in self.send_in_sequence(contents.collect()).await {
            match result {
                Ok(record) if record.receipt.code == Code::Applied => {
                    for event in &record.receipt.events {
                        if let EventInfo::Debit(debit) = event {
                            self.payments.spent.lock().deposit += debit.amount;
                        }
                    }
                }
                Ok(record) => return Err(ClientError::ReservationFailed(record.receipt.code)),
                Err(AttemptResult::Refused(error)) => return Err(error),
                Err(AttemptResult::Unknown(cause)) => {
                    return Err(ClientError::from_transport(self.client.get_active_address(), cause));
                }
                Err(result) => unreachable!("a transaction without a receipt has the result {result:?}"),
            }
        }
        Ok(())
    }

    /// Grows the log to at least `record_count` records, for a refundable deposit in asset 0. Payments do that as
    /// needed, but each process knows only its own, so call this before many workers start on a new wallet.
    pub async fn reserve_payment_log(&self, record_count: u64) -> Result<(), ClientError> {
        self.check_payment_support().await?;
        let page_count = record_count.div_ceil(RECORDS_PER_PAGE.into()).min(MAX_PAGE_COUNT.into()) as u32;
        let _reservation = self.payments.log.reservation.lock().await;
        let header = self.read_log_header(Duration::ZERO).await?;
        if header.is_none_or(|header| header.page_count < page_count) {
            self.reserve_pages(header, page_count).boxed().await?;
            self.read_log_header(Duration::ZERO).await?;
        }
        Ok(())
    }
}
