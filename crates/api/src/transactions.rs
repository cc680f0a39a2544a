//! Submission results and transaction outcomes.

use mesa_types::sequence::SequenceKind;
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::{Expiry, PaymentId, SequenceId, Slot, TransactionId, TransactionSummary, WalletId};

use crate::encoding::Base64;
use crate::{Commitment, HoldInfo, Receipt, RpcError};

define_objects! {
    /// A receipt with its position in the chain.
    #[serde(remote = "Self")]
    #[schemars(rename = "TransactionRecord")]
    pub struct TransactionRecord {
        /// The block's slot.
        pub slot: Slot,
        /// The block's height.
        pub height: u64,
        /// The block's Unix time, a median of recent leaders' clocks.
        pub timestamp_ms: u64,
        /// The receipt's index in the block.
        pub entry_index: u32,
        /// The block's commitment when the response was built.
        pub commitment: Commitment,
        /// The sender, or null for the block receipt.
        pub wallet: Option<WalletId>,
        /// The consumed nonce, or null for the block receipt.
        pub nonce: Option<u64>,
        /// The temporary sequence of `nonce`. Without it, that is a wallet nonce or a trade nonce.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub sequence: Option<SequenceName>,
        /// The wallet that paid the fee of a sponsored transaction.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub sponsor: Option<WalletId>,
        /// The payment reference. Bytes that are not UTF-8 become U+FFFD. A batch has none, except the requested one in `findTransactions`.
        pub reference: String,
        /// The reference of each `credit` event, in order, if a private node omits the bytes of another wallet's batch.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub credit_references: Vec<String>,
        /// The payment id of each `credit` event, in the same case, if the batch has ids.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub credit_payment_ids: Vec<PaymentId>,
        /// Whether a private node has removed the events `payment_recorded` and `payment_repeated` of another wallet.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub is_log_hidden: bool,
        /// The signed transaction. It is empty for the block receipt.
        pub transaction: Base64,
        /// The result.
        pub receipt: Receipt,
        /// The received JSON, if the receipt has an unknown code, event or reason. Serialization reproduces it.
        #[serde(skip)]
        pub original: Option<Box<serde_json::Value>>,
    }

    /// A hold's state. `hold` and `ending` are null if it was never placed.
    pub struct HoldState {
        /// The hold while it is live.
        pub hold: Option<HoldInfo>,
        /// The record with its `hold_closed` event.
        pub ending: Option<TransactionRecord>,
        /// The record that placed a hold with a payment id, unless its block is pruned.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub placement: Option<TransactionRecord>,
    }

    /// The fields of a transaction that determine its status.
    #[schemars(rename = "TransactionKey")]
    struct KeyFields {
        /// The transaction id.
        pub id: TransactionId,
        /// The sender.
        pub wallet: WalletId,
        /// The transaction's nonce.
        pub nonce: u64,
        /// The last slot in which it can apply. Pass either this or `deadlineMs`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub expiry_slot: Option<Slot>,
        /// From transaction version 5: the earlier of its own deadline and that of its temporary sequence.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub deadline_ms: Option<u64>,
        /// The name of its temporary sequence, if it has one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub sequence: Option<SequenceName>,
    }
}

/// The fields of a transaction that determine its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
#[serde(try_from = "KeyFields", into = "KeyFields")]
#[schemars(with = "KeyFields")]
pub struct TransactionKey {
    /// The transaction id.
    pub id: TransactionId,
    /// The sender.
    pub wallet: WalletId,
    /// The transaction's nonce.
    pub nonce: u64,
    /// The earlier of its own expiry and the deadline of its temporary sequence.
    pub expiry: Expiry,
    /// The name of its temporary sequence, if it has one.
    pub sequence: Option<SequenceName>,
}

impl TransactionKey {
    /// Builds the key of the transaction `id`.
    pub fn new(id: TransactionId, summary: TransactionSummary) -> Self {
        let TransactionSummary { sequence: SequenceId { wallet, kind }, nonce, expiry, .. } = summary;
        let sequence = if let SequenceKind::Temporary(name) = kind { Some(name) } else { None };
        Self { id, wallet, nonce, expiry, sequence }
    }

    /// Returns the sequence of `nonce`.
    #[inline]
    pub fn get_sequence(&self) -> SequenceId {
        match self.sequence {
            Some(name) => SequenceId { wallet: self.wallet, kind: SequenceKind::Temporary(name) },
            None => SequenceId::from_nonce(self.wallet, self.nonce),
        }
    }

    /// Returns the sequence and the nonce, which at most one transaction consumes.
    #[inline]
    pub fn get_nonce_key(&self) -> (SequenceId, u64) {
        (self.get_sequence(), self.nonce)
    }
}

impl TryFrom<KeyFields> for TransactionKey {
    type Error = &'static str;

    fn try_from(fields: KeyFields) -> Result<Self, Self::Error> {
        let KeyFields { id, wallet, nonce, expiry_slot, deadline_ms, sequence } = fields;
        let expiry = match (expiry_slot, deadline_ms, sequence) {
            (Some(slot), None, None) => Expiry::Slot(slot),
            (None, Some(deadline_ms), _) => Expiry::Deadline(deadline_ms),
            _ => return Err("expected either expirySlot, or deadlineMs with an optional sequence"),
        };
        Ok(Self { id, wallet, nonce, expiry, sequence })
    }
}

impl From<TransactionKey> for KeyFields {
    fn from(TransactionKey { id, wallet, nonce, expiry, sequence }: TransactionKey) -> Self {
        Self {
            id,
            wallet,
            nonce,
            expiry_slot: expiry.get_slot(),
            deadline_ms: expiry.get_deadline_ms(),
            sequence,
        }
    }
}

define_unions! {
    "status",
    /// What a validator knows about a transaction. Only `executed`, `superseded` and `expired` are final.
    pub enum TransactionStatus {
        /// The validator holds the transaction and retries it.
        Pending {
            /// The lowest earlier nonce of the sender for which the validator holds no transaction.
            missing_nonce: Option<u64>,
        },
        /// The transaction consumed its nonce. `receipt.code` tells whether it applied or failed.
        Executed(Box<TransactionRecord>),
        /// Another transaction consumed the nonce.
        Superseded,
        /// The expiry slot or the deadline has passed.
        Expired,
        /// The validator does not hold the transaction. It can still apply through another validator.
        Unknown,
        /// The validator did not admit the transaction. It can still apply through another validator.
        Refused {
            /// The cause.
            error: RpcError,
        },
    }
}

define_objects! {
    /// The result of submitting one transaction.
    pub struct SubmitResult {
        /// The transaction id, or null if the transaction is malformed.
        pub id: Option<TransactionId>,
        /// The transaction's status.
        #[serde(flatten)]
        pub status: TransactionStatus,
    }
}

impl serde::Serialize for TransactionRecord {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.original {
            Some(original) => original.serialize(serializer),
            None => Self::serialize(self, serializer),
        }
    }
}

impl<'de> serde::Deserialize<'de> for TransactionRecord {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        let record = Self::deserialize(&value).map_err(serde::de::Error::custom)?;
        Ok(Self { original: record.receipt.has_unknown_value().then(|| Box::new(value)), ..record })
    }
}

impl TransactionStatus {
    /// Whether the status can no longer change.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Executed(_) | Self::Superseded | Self::Expired)
    }
}
