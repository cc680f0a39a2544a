//! What a caller passes to a payment, and what it gets back.

use std::sync::Arc;

use mesa_api::{PaymentRecordInfo, PositionInfo, TransactionRecord};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::{Code, Hash, PaymentId, TermsHash, TransactionId};
use serde::{Deserialize, Serialize};

/// The first 20 bytes of the hash of `parts` are an id.
pub fn hash_payment_id(parts: &[&[u8]]) -> PaymentId {
    PaymentId(TermsHash::from(Hash::digest(parts)).0)
}

/// A bound below which the log has no record of an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogStart {
    /// The log's start, which holds for every id. Once records are evicted, it needs their history.
    #[default]
    Zero,
    /// A position that was stored before the id's first use. **A later one can pay the id again.**
    Position(PositionInfo),
    /// The Unix time in ms at which the request was created. **Every use of the id must give the same time.**
    CreationTime(u64),
}

/// A payment id with its start. A name converts to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentKey {
    /// The id in the wallet's log.
    pub id: PaymentId,
    /// Where the search for its earlier records starts.
    pub start: LogStart,
}

impl PaymentKey {
    /// Derives the key of a name that the caller has chosen, such as an invoice number. Names are compared exactly.
    pub fn from_name(name: &str) -> Self {
        hash_payment_id(&[b"mesa-payment-id", name.as_bytes()]).into()
    }

    /// Returns this key with [`LogStart::CreationTime`].
    pub fn with_creation_time(self, time_ms: u64) -> Self {
        Self { start: LogStart::CreationTime(time_ms), ..self }
    }
}

impl From<PaymentId> for PaymentKey {
    fn from(id: PaymentId) -> Self {
        Self { id, start: LogStart::Zero }
    }
}

impl<T: AsRef<str> + ?Sized> From<&T> for PaymentKey {
    fn from(name: &T) -> Self {
        Self::from_name(name.as_ref())
    }
}

/// The recorded result of a payment id. A proof shows it, or validators with over 1/3 of the stake, or a trusted node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentOutcome {
    /// `Applied`, `PaymentCancelled`, the cause of a recorded failure, or `PaymentConflict` if the record has other terms.
    pub code: Code,
    /// Whether the record is older than the transaction that gave this outcome. That may be this call's own first attempt.
    pub is_repeated: bool,
    /// The record's index in the log.
    pub log_index: u64,
    /// The height of the record's block, on the chain that appended it.
    pub height: u64,
    /// The record's terms, unless the ledger has only compared them.
    pub terms_hash: Option<TermsHash>,
    /// The transaction that appended the record, if it is known. That of a status is one node's report.
    pub transaction_id: Option<TransactionId>,
    /// The transaction that gave this outcome, if one was sent. Other payments may share it.
    pub transaction: Option<Arc<TransactionRecord>>,
}

impl PaymentOutcome {
    /// Whether the payment has taken effect, now or earlier.
    pub fn is_applied(&self) -> bool {
        self.code == Code::Applied
    }

    /// Returns the `hold_id` of an applied hold.
    pub fn get_hold_id(&self) -> u64 {
        FIRST_PAYMENT_HOLD_ID + self.log_index
    }

    /// Whether the record forbids a payment with `terms_hash` because its own terms differ.
    pub fn has_other_terms(&self, terms_hash: TermsHash) -> bool {
        self.terms_hash.is_some_and(|own| own != terms_hash && ![own, terms_hash].contains(&TermsHash::ZERO))
    }
}

impl From<PaymentRecordInfo> for PaymentOutcome {
    fn from(PaymentRecordInfo { index, code, terms_hash, height, .. }: PaymentRecordInfo) -> Self {
        Self {
            code,
            is_repeated: true,
            log_index: index,
            height,
            terms_hash: Some(terms_hash),
            transaction_id: None,
            transaction: None,
        }
    }
}
