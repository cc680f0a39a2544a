//! Payment logs, the lookup of payment ids, and the limits (specification, "Payment ids" and "Capacity").

use mesa_types::capacity::{Capacity, Limits};
use mesa_types::payment_id::{ChainValue, PaymentRecord, RECORDS_PER_PAGE};
use mesa_types::{AccountId, Code, LogPosition, Reason, TermsHash, TransactionId};

use crate::encoding::{Base64, Decimal};

define_objects! {
    /// An index of a payment log, with the chain value at that index.
    #[derive(Copy, Default)]
    pub struct PositionInfo {
        /// The number of records before the position.
        pub index: u64,
        /// The hash of those records.
        pub chain_value: ChainValue,
    }

    /// The header of a wallet's payment log.
    #[derive(Copy)]
    pub struct PaymentLogInfo {
        /// The log's capacity, in pages of 16 records.
        pub page_count: u32,
        /// What the pages have cost, in asset 0.
        #[serde(with = "Decimal")]
        pub deposit: u64,
        /// The lowest position that the ledger accepts. The records before it are evicted.
        pub first: PositionInfo,
        /// The position after the last record.
        pub end: PositionInfo,
    }

    /// Consecutive records of a payment log.
    pub struct PaymentRecords {
        /// The records from `firstIndex` on, each as the 64 bytes that the chain value hashes.
        pub records: Base64,
        /// The chain value at `firstIndex`, or null if that index is evicted and not 0.
        pub chain_value: Option<ChainValue>,
        /// The log's header in the same block.
        pub log: PaymentLogInfo,
    }

    /// What a node knows about one payment id.
    #[derive(Default)]
    pub struct PaymentInfo {
        /// The outcome.
        pub status: PaymentStatus,
        /// The id's latest record that the node has. A private node omits it for a payee.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub record: Option<PaymentRecordInfo>,
        /// The transaction that appended the record, unless its block is pruned.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub transaction_id: Option<TransactionId>,
        /// What that transaction pays with the id, if it is a transfer, a batch's payment, a hold or a capture.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub terms: Option<PaymentTerms>,
        /// The hold that the payment has placed.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub hold_id: Option<u64>,
        /// The reason of a `reject_hold` or of a return.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub reason: Option<Reason>,
        /// With `not_found`: the log's end. A client that trusts this node may sign the payment with it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub position: Option<PositionInfo>,
        /// With `failed`, if the node has searched the whole log: the position of a new attempt.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub retry_position: Option<PositionInfo>,
    }

    /// One record of a payment log.
    #[derive(Copy)]
    pub struct PaymentRecordInfo {
        /// The record's index in the log.
        pub index: u64,
        /// `applied`, `payment_cancelled` or the cause of the failure.
        pub code: Code,
        /// It is zero for a cancellation, and for an import whose terms are unknown.
        pub terms_hash: TermsHash,
        /// The block's height, on the chain that appended the record.
        pub height: u64,
        /// The block's Unix time.
        pub timestamp_ms: u64,
    }

    /// The accounts and the amount of a payment.
    pub struct PaymentTerms {
        /// The paying account.
        pub from: AccountId,
        /// The payee's account.
        pub to: AccountId,
        /// The signed amount.
        #[serde(with = "Decimal")]
        pub amount: u64,
        /// The payment reference. Bytes that are not UTF-8 become U+FFFD.
        pub reference: String,
    }

    /// The capacities of the state, and the price of a payment log.
    #[derive(Copy)]
    #[allow(missing_docs, reason = "the specification defines each field under the same name")]
    pub struct LimitsInfo {
        pub number: u32,
        pub max_wallets: u32,
        pub max_accounts: u32,
        pub max_policies: u32,
        pub max_payment_logs: u32,
        pub max_payment_pages: u32,
        pub max_seats: u32,
        pub is_opening_restricted: bool,
        /// The number of pages in all payment logs.
        pub payment_page_count: u32,
        /// The deposit per page of the largest reservation that fits, or null if no page is free.
        pub page_price: Option<crate::Amount>,
    }
}

/// The outcome of a payment id.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The log has no record of the id. A transaction with it may still apply.
    NotFound,
    /// The payment has placed a hold, which is live.
    Pending,
    /// The payment has applied or was imported, and any hold of it was captured.
    Settled,
    /// The latest attempt has failed. Only a position beyond its record can try again.
    Failed,
    /// The id will never be paid.
    Cancelled,
    /// The payee has rejected or voided the hold.
    Rejected,
    /// The hold has expired.
    Expired,
    /// The payment has settled, and a return has paid the same amount back to the same account.
    Returned,
    /// The answer depends on blocks that the node lacks.
    #[default]
    HistoryUnavailable,
    /// A value of a later release. No node sends this name.
    #[serde(other)]
    #[schemars(skip)]
    Unknown,
}

impl std::fmt::Display for PaymentStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}

impl From<LogPosition> for PositionInfo {
    fn from(LogPosition { index, chain_value }: LogPosition) -> Self {
        Self { index, chain_value }
    }
}

impl From<PositionInfo> for LogPosition {
    fn from(PositionInfo { index, chain_value }: PositionInfo) -> Self {
        Self { index, chain_value }
    }
}

impl PaymentLogInfo {
    /// Returns the number of records that fit in the pages. Eviction removes a whole page.
    pub fn get_capacity(&self) -> u64 {
        u64::from(self.page_count) * u64::from(RECORDS_PER_PAGE)
    }
}

impl PaymentRecords {
    /// Decodes the records, or returns `None` if the bytes end inside one.
    pub fn iter_records(&self) -> Option<impl ExactSizeIterator<Item = PaymentRecord>> {
        let (records, remainder) = self.records.0.as_chunks::<{ size_of::<PaymentRecord>() }>();
        remainder.is_empty().then(|| records.iter().map(|bytes| bytemuck::pod_read_unaligned(bytes)))
    }
}

impl PaymentRecordInfo {
    /// Converts the `record` at `index`.
    pub fn new(index: u64, record: &PaymentRecord) -> Self {
        let code = Code::from_number(record.code).unwrap_or(Code::Unknown);
        let PaymentRecord { terms_hash, time_ms: timestamp_ms, .. } = *record;
        Self { index, code, terms_hash, height: record.get_height(), timestamp_ms }
    }
}

impl LimitsInfo {
    /// Converts `limits` of a state with `payment_page_count` pages and `min_fee`.
    pub fn new(limits: &Limits, payment_page_count: u32, min_fee: u64) -> Self {
        let Capacity {
            max_wallets,
            max_accounts,
            max_policies,
            max_payment_logs,
            max_payment_pages,
            max_seats,
        } = limits.capacity;
        let total_count = payment_page_count.saturating_add(u8::MAX.into()).min(max_payment_pages);
        let page_price = (payment_page_count < max_payment_pages).then(|| {
            let price =
                mesa_types::payment_id::compute_page_price(min_fee, 1, total_count, max_payment_pages);
            crate::Amount(price.try_into().unwrap_or(u64::MAX))
        });
        Self {
            number: limits.number,
            max_wallets,
            max_accounts,
            max_policies,
            max_payment_logs,
            max_payment_pages,
            max_seats,
            is_opening_restricted: limits.is_opening_restricted != 0,
            payment_page_count,
            page_price,
        }
    }
}
