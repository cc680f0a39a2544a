//! Reads the records that [`super::positions`] needs, and confirms those that are reported to the caller.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, TryStreamExt};
use mesa_api::limits::{MAX_LOOKUP_PAYMENT_IDS, MAX_PAGE_PAYMENT_RECORDS};
use mesa_api::methods::{GetPaymentLog, GetPaymentRecords, GetPayments};
use mesa_api::{ErrorCode, PaymentInfo, PaymentRecordInfo, PaymentRecords, ReadOptions, Response};
use mesa_types::payment_id::PaymentRecord;
use mesa_types::{LogPosition, PaymentId, Slot, WalletId};

use super::positions::{LogScan, LogSize, advance_position, is_terminal};
use crate::checks::require;
use crate::{Client, ClientError, Connection, Wallet};

const RECORD_BYTES: u64 = size_of::<PaymentRecord>() as u64;
/// The scan from index 0 takes about 100 bytes per record.
const MAX_SHARED_RECORDS: u64 = 1 << 26;
const CONCURRENT_LOOKUPS: usize = 8;

/// A scan, and how much of it is known to be on the chain.
#[derive(Default)]
pub(super) struct Search {
    scan: LogScan,
    /// Whether it started at index 0 and keeps every id, so that all calls share it.
    is_shared: bool,
    /// The records below this index are confirmed.
    confirmed_length: u64,
    /// A slot that has all records of the scan.
    slot: Slot,
}

/// A position for some ids, and the record of each that must not be signed with it.
pub(super) struct Findings {
    pub position: LogPosition,
    pub records: Vec<Option<PaymentRecordInfo>>,
    /// A slot that has those records.
    pub slot: Slot,
}

impl Search {
    pub(super) fn new_shared() -> Self {
        Self { is_shared: true, ..Self::default() }
    }

    pub(super) fn new(start: LogPosition, ids: &[PaymentId]) -> Self {
        Self { scan: LogScan::new(start, ids), ..Self::default() }
    }

    pub(super) fn get_end(&self) -> LogPosition {
        self.scan.get_end()
    }

    /// Whether the scan should move before its end is signed. The shared one takes short steps once it has started,
    /// because all calls wait for it.
    pub(super) fn should_advance(&self, size: &LogSize) -> bool {
        let index = self.get_end().index;
        size.should_advance(index)
            || self.is_shared
                && index > 0
                && size.length.saturating_sub(index) > MAX_PAGE_PAYMENT_RECORDS as u64
    }
}

/// Hashes the records of the file at `path`. A damaged file leads to a position that is not on the chain.
fn load_records(path: &Path) -> LogScan {
    let (mut scan, mut record) = (LogScan::default(), PaymentRecord::default());
    if let Ok(mut reader) = File::open(path).map(BufReader::new) {
        while reader.read_exact(bytemuck::bytes_of_mut(&mut record)).is_ok() {
            scan.append_record(&record);
        }
    }
    scan
}

/// Each record has a fixed offset, so several processes may write the file.
fn store_records(path: &Path, first_index: u64, bytes: &[u8]) -> std::io::Result<()> {
    path.parent().map(std::fs::create_dir_all).transpose()?;
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?
        .write_all_at(bytes, first_index * RECORD_BYTES)
}

impl Client {
    /// The log outlives a disaster recovery, but its evicted records stay in the archive of the chain that has them.
    async fn read_payment_records(
        &self,
        method: GetPaymentRecords,
    ) -> Result<Response<PaymentRecords>, ClientError> {
        let error = match self.read_stored(&method, ReadOptions::CONFIRMED).await {
            Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => error,
            result => return result,
        };
        let mut client = self.clone();
        while client.has_old_archives()
            && let Some(predecessor) = client.connect_predecessor().await?
        {
            if let Ok(page) = predecessor.read_stored(&method, ReadOptions::FINALIZED).await
                && !page.value.records.0.is_empty()
            {
                let log = GetPaymentLog { wallet: method.wallet };
                let Response { context, value } = self.read(&log, ReadOptions::CONFIRMED).await?;
                return Ok(Response {
                    context,
                    value: PaymentRecords { log: value.ok_or(error)?, ..page.value },
                });
            }
            client = predecessor;
        }
        Err(error)
    }

    /// Returns the item of each of `ids`, and a slot that has them all.
    async fn read_payment_infos(
        &self,
        connection: &Connection,
        wallet: WalletId,
        ids: &[PaymentId],
        options: ReadOptions,
    ) -> Result<(Vec<PaymentInfo>, Slot), ClientError> {
        let (mut infos, mut slot) = (Vec::with_capacity(ids.len()), Slot::GENESIS);
        while infos.len() < ids.len() {
            let remaining = &ids[infos.len()..];
            let payment_ids = remaining[..remaining.len().min(MAX_LOOKUP_PAYMENT_IDS)].to_vec();
            let expected = payment_ids.len();
            let Response { context, value } =
                self.read_checked(connection.clone(), &GetPayments { wallet, payment_ids }, options).await?;
            require!(
                (1..=expected).contains(&value.len()),
                "getPayments has {} items, expected 1 to {expected}",
                value.len()
            );
            infos.extend(value);
            slot = slot.max(context.slot);
        }
        Ok((infos, slot))
    }
}

impl Wallet {
    /// Makes `search` the empty shared one, and selects another node. One of them has had a forged or a lost record.
    pub(super) fn discard_search(&self, search: &mut Search) {
        if let Some(path) = self.payments.options.record_cache.as_ref().filter(|_| search.is_shared) {
            std::fs::remove_file(path).ok();
        }
        *search = Search::new_shared();
        let endpoints = self.client.get_endpoints();
        endpoints.avoid_endpoint(endpoints.get_active_index());
    }

    /// Hashes the records up to the log's end.
    async fn advance_search(&self, search: &mut Search) -> Result<(), ClientError> {
        let cache = self.payments.options.record_cache.clone().filter(|_| search.is_shared);
        if let Some(path) = cache.clone().filter(|_| search.get_end().index == 0) {
            search.scan = tokio::task::spawn_blocking(move || load_records(&path)).await.unwrap_or_default();
        }
        let mut end_index = None;
        loop {
            let start = search.get_end();
            let method = GetPaymentRecords { wallet: self.id, first_index: start.index, limit: None };
            let page = self.client.read_payment_records(method).await;
            let is_beyond_end = page.as_ref().is_err_and(|error| {
                matches!(error.get_code(), Some(ErrorCode::InvalidParams | ErrorCode::NotFound))
            });
            require!(!is_beyond_end, "the payment log has no index {}", start.index);
            let Response { context, value: page } = page?;
            require!(
                page.chain_value.is_none_or(|value| value == start.chain_value),
                "the payment log has another chain value at index {}",
                start.index
            );
            if search.is_shared && page.log.end.index > MAX_SHARED_RECORDS {
                return Err(ClientError::InvalidInput(format!(
                    "the payment log has {} records, expected at most {MAX_SHARED_RECORDS} for an id without a start; \
                     use generated keys or creation times, or trust the node's index of ids",
                    page.log.end.index
                )));
            }
            page.iter_records().into_iter().flatten().for_each(|record| search.scan.append_record(&record));
            let end = search.get_end();
            search.slot = search.slot.max(context.slot);
            require!(
                end.index != page.log.end.index || end == page.log.end.into(),
                "the payment records do not lead to the log's chain value"
            );
            if let Some(path) = cache.as_ref().filter(|_| end != start) {
                // Without the file, the next process reads the records again.
                store_records(path, start.index, &page.records.0).ok();
            }
            if end.index >= *end_index.get_or_insert(page.log.end.index) {
                return Ok(());
            }
            require!(end != start, "the payment records from index {} are missing", start.index);
        }
    }

    /// Returns the position of `ids`, and the confirmed records that forbid it. A contradiction means that `search` or
    /// the node is wrong.
    pub(super) async fn search_records(
        &self,
        search: &mut Search,
        ids: &[PaymentId],
        passes_failures: bool,
        must_advance: bool,
    ) -> Result<Findings, ClientError> {
        let list_records = |search: &Search| {
            Vec::from_iter(ids.iter().map(|id| search.scan.find_outcome(id, passes_failures)))
        };
        let mut records = list_records(search);
        // A retry may have followed a failure.
        let is_settled =
            |record: &PaymentRecordInfo| is_terminal(record) && record.index < search.confirmed_length;
        if must_advance || !records.iter().flatten().all(is_settled) {
            self.advance_search(search).boxed().await?;
            records = list_records(search);
        }
        let position = search.get_end();
        if records.iter().flatten().any(|record| record.index >= search.confirmed_length) {
            let method = &GetPaymentRecords { wallet: self.id, first_index: position.index, limit: Some(0) };
            let options = ReadOptions::CONFIRMED.with_min_slot(search.slot);
            let confirm_position = |connection: Connection| async move {
                let page = self.client.read_checked(connection, method, options).await?.value;
                Ok(page.chain_value == Some(position.chain_value))
            };
            self.client.confirm_statement("the payment log's records", confirm_position).boxed().await?;
            search.confirmed_length = position.index;
        }
        Ok(Findings { position, records, slot: search.slot })
    }

    /// Returns one node's item for each of `ids`, and a slot that has them all.
    pub(super) async fn look_up_ids(
        &self,
        ids: &[PaymentId],
    ) -> Result<(Vec<PaymentInfo>, Slot), ClientError> {
        let look_up = |start: usize| {
            let ids = &ids[start..ids.len().min(start + MAX_LOOKUP_PAYMENT_IDS)];
            self.client.retry_call(move |connection| async move {
                self.client.read_payment_infos(&connection, self.id, ids, ReadOptions::CONFIRMED).await
            })
        };
        let lookups = futures_util::stream::iter((0..ids.len()).step_by(MAX_LOOKUP_PAYMENT_IDS)).map(look_up);
        let lists: Vec<_> = lookups.buffered(CONCURRENT_LOOKUPS).try_collect().await?;
        let slot = lists.iter().map(|(_, slot)| *slot).max().unwrap_or_default();
        Ok((lists.into_iter().flat_map(|(infos, _)| infos).collect(), slot))
    }

    /// Fails unless enough validators have the records of `infos`, which [`Self::look_up_ids`] has returned for `ids`.
    pub(super) async fn confirm_infos(
        &self,
        ids: &[PaymentId],
        infos: &[PaymentInfo],
        slot: Slot,
    ) -> Result<(), ClientError> {
        let recorded = ids.iter().zip(infos).filter(|(_, info)| info.record.is_some());
        let (ids, records): &(Vec<_>, Vec<_>) = &recorded.map(|(id, info)| (*id, info.record)).unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let confirm_records = |connection: Connection| async move {
            let options = ReadOptions::CONFIRMED.with_min_slot(slot);
            let (others, _) = self.client.read_payment_infos(&connection, self.id, ids, options).await?;
            Ok(others.iter().map(|other| &other.record).eq(records))
        };
        self.client.confirm_statement("the payment log's records", confirm_records).boxed().await
    }

    /// Fails unless a confirmed block has reached `creation_time_ms`. Every record of the id then has that time or a
    /// later one.
    pub(super) async fn check_creation_time(&self, creation_time_ms: u64) -> Result<(), ClientError> {
        const TOLERANCE_MS: u64 = 5_000;
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        let (mut time_ms, _) = self.read_block_time(Duration::from_secs(3_600)).await?;
        while time_ms < creation_time_ms {
            (time_ms, _) = self.read_block_time(Duration::ZERO).await?;
            if creation_time_ms.saturating_sub(time_ms) > TOLERANCE_MS {
                return Err(ClientError::InvalidInput(format!(
                    "the payment's creation time is {creation_time_ms}, expected at most the block time {time_ms}"
                )));
            } else if time_ms < creation_time_ms {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Returns the position after the last retained record that is older than `creation_time_ms`, if there is one.
    pub(super) async fn find_older_position(
        &self,
        creation_time_ms: u64,
        size: &LogSize,
    ) -> Result<Option<LogPosition>, ClientError> {
        let mut latest = self.payments.timed_position.lock().await;
        let is_usable = |(position, time_ms): &(LogPosition, u64)| {
            *time_ms < creation_time_ms && !size.should_advance(position.index)
        };
        if let Some((position, _)) = latest.filter(is_usable) {
            return Ok(Some(position));
        }
        let (mut indexes, mut found) = (size.first_index..size.length, None);
        while !indexes.is_empty() {
            let index = indexes.start.midpoint(indexes.end);
            let method = GetPaymentRecords { wallet: self.id, first_index: index, limit: Some(1) };
            let page = self.client.read_payment_records(method).await?.value;
            match page.iter_records().into_iter().flatten().next() {
                Some(record) if record.time_ms < creation_time_ms => {
                    let start = page.chain_value.map(|chain_value| LogPosition { index, chain_value });
                    found = start.map(|start| (advance_position(start, &record), record.time_ms));
                    indexes.start = index + 1;
                }
                _ => indexes.end = index,
            }
        }
        *latest = found.or(*latest);
        Ok(found.map(|(position, _)| position))
    }
}
