//! Payment ids, their terms, and the records of a payment log (specification, "Payment ids").

use std::io::{self, Read};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use crate::encoding::{append_encoded, decode_uint, define_bytes, encode_uint};
use crate::{Code, Hash, Instruction, ShortList, TransactionBody, TransactionId, WalletId};

/// The maximum number of payment ids in one transaction.
pub const MAX_PAYMENT_IDS: usize = 255;
/// The number of payment records in a page.
pub const RECORDS_PER_PAGE: u32 = 16;

define_bytes!(
    /// Names a payment of one wallet, which applies at most once.
    PaymentId, 20
);
define_bytes!(
    /// The hash of what a payment does. It is zero for a cancellation, and for an import whose terms are unknown.
    TermsHash, 20
);
define_bytes!(
    /// The hash of a payment log's records below one index. It is zero at index 0.
    ChainValue, 20
);

/// Returns the first 20 bytes of `hash`.
fn truncate_hash(hash: &[u8; 32]) -> [u8; 20] {
    *hash.first_chunk().expect("a hash has 32 bytes")
}

impl PaymentId {
    /// Derives the id of the return of a payment.
    pub fn derive_return_id(original_wallet: WalletId, original_id: &Self) -> Self {
        Self(truncate_hash(
            &Hash::digest(&[b"mesa-return", &original_wallet.0.to_le_bytes(), &original_id.0]).0,
        ))
    }
}

impl From<Hash> for TermsHash {
    fn from(hash: Hash) -> Self {
        Self(truncate_hash(&hash.0))
    }
}

impl ChainValue {
    /// Computes the chain value that follows `record`, which has this one.
    #[inline]
    pub fn compute_next(&self, record: &PaymentRecord) -> Self {
        let mut key = [0; 32];
        key[..20].copy_from_slice(&self.0);
        Self(truncate_hash(blake3::keyed_hash(&key, bytemuck::bytes_of(record)).as_bytes()))
    }
}

/// A claim that some ids have no applied or cancelled record below `index`. The default is the log's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    /// An index of the sender's payment log.
    pub index: u64,
    /// The chain value at `index`.
    pub chain_value: ChainValue,
}

/// The reason of a return or a rejection: 4 characters of `A-Z` and `0-9`, such as an ISO 20022 code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Reason([u8; 4]);

/// A value is not a [`Reason`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("reason is {0:?}, expected 4 characters of A-Z and 0-9")]
pub struct InvalidReason(String);

impl Reason {
    /// Validates `bytes`.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidReason> {
        let is_valid =
            |bytes: &[u8; 4]| bytes.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        let reason = bytes.try_into().ok().filter(is_valid);
        reason.map(Self).ok_or_else(|| InvalidReason(String::from_utf8_lossy(bytes).into()))
    }

    /// Returns the characters.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("the characters are ASCII")
    }
}

impl BorshDeserialize for Reason {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_bytes(&<[u8; 4]>::deserialize_reader(reader)?).map_err(io::Error::other)
    }
}

impl TryFrom<String> for Reason {
    type Error = InvalidReason;

    fn try_from(text: String) -> Result<Self, InvalidReason> {
        Self::from_bytes(text.as_bytes())
    }
}

impl From<Reason> for String {
    fn from(reason: Reason) -> Self {
        reason.as_str().into()
    }
}

impl std::fmt::Debug for Reason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl schemars::JsonSchema for Reason {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "Reason".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        schemars::json_schema!({ "type": "string", "pattern": "^[A-Z0-9]{4}$" })
    }
}

/// The payment ids of a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the specification defines each field under the same name")]
pub enum Identity {
    /// The transaction has no id.
    #[default]
    None,
    /// At least one id.
    Ids { position: LogPosition, payment_ids: ShortList<PaymentId, MAX_PAYMENT_IDS, 1> },
    /// A return, whose one id derives from its original.
    Return { position: LogPosition, original_wallet: WalletId, original_id: PaymentId, reason: Reason },
}

impl Identity {
    /// Builds the identity with `payment_ids`, of which there are 1 to [`MAX_PAYMENT_IDS`].
    pub fn new(
        position: LogPosition,
        payment_ids: impl IntoIterator<Item = PaymentId>,
    ) -> Result<Self, crate::ListTooLong> {
        Ok(Self::Ids { position, payment_ids: ShortList::try_from_iter(payment_ids)? })
    }

    /// Returns the position, unless there is no id.
    pub fn get_position(&self) -> Option<LogPosition> {
        match *self {
            Self::None => None,
            Self::Ids { position, .. } | Self::Return { position, .. } => Some(position),
        }
    }

    /// Returns the number of ids.
    pub fn count_ids(&self) -> usize {
        match self {
            Self::None => 0,
            Self::Ids { payment_ids, .. } => payment_ids.len(),
            Self::Return { .. } => 1,
        }
    }

    /// Iterates over the ids.
    pub fn iter_ids(&self) -> impl Iterator<Item = PaymentId> + '_ {
        let (listed_ids, return_id) = match self {
            Self::None => (&[][..], None),
            Self::Ids { payment_ids, .. } => (&**payment_ids, None),
            Self::Return { original_wallet, original_id, .. } => {
                (&[][..], Some(PaymentId::derive_return_id(*original_wallet, original_id)))
            }
        };
        listed_ids.iter().copied().chain(return_id)
    }
}

impl Instruction {
    /// Returns the numbers of payment ids that a well-formed transaction may have, and whether it may also have none.
    pub(crate) fn get_id_counts(&self, has_temporary_nonce: bool) -> (RangeInclusive<usize>, bool) {
        match self {
            Self::TransferBatch { payments, .. } => (payments.len().max(1)..=payments.len(), true),
            Self::ImportPayments { terms_hashes } => (terms_hashes.len().max(1)..=terms_hashes.len(), false),
            Self::CancelPayments => (1..=MAX_PAYMENT_IDS, false),
            Self::RequestAcceptance { .. } => (1..=1, false),
            Self::PlaceHold { .. } | Self::PlaceTimedHold { .. } => (1..=1, !has_temporary_nonce),
            Self::Transfer { .. }
            | Self::Settle { .. }
            | Self::Mint { .. }
            | Self::Burn { .. }
            | Self::Deposit { .. }
            | Self::Withdraw { .. }
            | Self::CaptureHold { .. }
            | Self::CaptureHoldWithReference { .. }
            | Self::AtomicBatch(_)
            | Self::ExtendHold { .. }
            | Self::CaptureHoldPart { .. }
            | Self::ExtendTimedHold { .. } => (1..=1, true),
            _ => (RangeInclusive::new(1, 0), true),
        }
    }

    /// Whether each id has its own result, as in `transfer_batch`, `cancel_payments` and `import_payments`.
    pub fn has_result_per_id(&self) -> bool {
        matches!(self, Self::TransferBatch { .. } | Self::CancelPayments | Self::ImportPayments { .. })
    }

    /// Appends the preimage of the terms hash of this instruction, which is not a `transfer_batch`, to `buffer`.
    pub fn append_terms(&self, attachment_digest: Option<&Hash>, buffer: &mut Vec<u8>) {
        /// The tag and a leg, or the tag and the fields of `extend_hold` up to its `added_amount`.
        const HOLD_EXPIRY_OFFSET: usize = 17;
        const EXTENSION_EXPIRY_OFFSET: usize = 25;
        buffer.extend_from_slice(b"mesa-terms");
        let start = buffer.len();
        append_encoded(buffer, self);
        let expiry_offset = match self {
            Self::PlaceHold { .. } | Self::PlaceTimedHold { .. } | Self::RequestAcceptance { .. } => {
                Some(HOLD_EXPIRY_OFFSET)
            }
            Self::ExtendHold { .. } | Self::ExtendTimedHold { .. } => Some(EXTENSION_EXPIRY_OFFSET),
            _ => None,
        };
        if let Some(offset) = expiry_offset {
            buffer[start + offset..][..size_of::<u64>()].fill(0);
        }
        buffer.extend_from_slice(attachment_digest.map_or(&[], |digest| &digest.0));
    }

    /// Computes the terms hash of this instruction, which is not a `transfer_batch`.
    pub fn compute_terms_hash(&self, attachment_digest: Option<&Hash>) -> TermsHash {
        let mut buffer = Vec::with_capacity(128);
        self.append_terms(attachment_digest, &mut buffer);
        Hash::digest(&[&buffer]).into()
    }
}

impl TransactionBody {
    /// Lists the terms hash of each payment id.
    pub fn list_terms_hashes(&self) -> Vec<TermsHash> {
        self.list_terms_hashes_with(|inputs| inputs.iter().map(|input| Hash::digest(&[input])).collect())
    }

    /// Like [`Self::list_terms_hashes`]. `hash_inputs` computes `H` of each payment of a batch.
    pub fn list_terms_hashes_with(&self, hash_inputs: impl FnOnce(&[&[u8]]) -> Vec<Hash>) -> Vec<TermsHash> {
        let digest = self.get_attachment().map(|attachment| &attachment.digest);
        match (&self.instruction, self.get_identity().count_ids()) {
            (_, 0) => Vec::new(),
            (Instruction::CancelPayments, id_count) => vec![TermsHash::ZERO; id_count],
            (Instruction::ImportPayments { terms_hashes }, _) => terms_hashes.to_vec(),
            (Instruction::TransferBatch { from, payments }, id_count) => {
                let (mut buffer, mut offsets) = (Vec::with_capacity(64 * id_count), vec![0]);
                for payment in payments.iter() {
                    payment.to_transfer(*from).append_terms(digest, &mut buffer);
                    offsets.push(buffer.len());
                }
                let inputs =
                    Vec::from_iter(offsets.array_windows().map(|[start, end]| &buffer[*start..*end]));
                hash_inputs(&inputs).into_iter().map(TermsHash::from).collect()
            }
            (instruction, _) => vec![instruction.compute_terms_hash(digest)],
        }
    }
}

/// The header of one wallet's payment log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PaymentLog {
    /// The owner.
    pub wallet: WalletId,
    /// The number of its pages, spare ones included.
    pub page_count: u32,
    /// The number of records that it has appended.
    pub length: u64,
    /// The lowest index that is not evicted.
    pub first_index: u64,
    /// What its pages have cost, in asset 0.
    pub deposit: u64,
    /// The chain value at `length`.
    pub chain_value: ChainValue,
    /// Zero.
    pub padding: [u8; 12],
}

impl PaymentLog {
    /// Returns the position at the log's end.
    pub fn get_end(&self) -> LogPosition {
        LogPosition { index: self.length, chain_value: self.chain_value }
    }
}

/// Computes the price of `added_count` pages that raise the number of all pages to `total_count`, which is from
/// `added_count` to `max_payment_pages`.
pub fn compute_page_price(min_fee: u64, added_count: u8, total_count: u32, max_payment_pages: u32) -> u128 {
    let occupancy = (32 * u64::from(total_count)).checked_div(max_payment_pages.into()).unwrap_or(0);
    (u128::from(min_fee) * 2 * u128::from(added_count)) << occupancy.saturating_sub(16)
}

/// The owner of [`RECORDS_PER_PAGE`] payment records. It is vacant if it is all zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(8))]
pub struct PaymentPage {
    /// The owner of the log.
    pub wallet: WalletId,
    status: u8,
    first_index: [u8; 7],
    chain_value: ChainValue,
}

impl PaymentPage {
    const SPARE_STATUS: u8 = 1;
    const USED_STATUS: u8 = 2;

    /// Builds a page that has no record yet.
    pub fn new_spare(wallet: WalletId) -> Self {
        Self { wallet, status: Self::SPARE_STATUS, ..Self::default() }
    }

    /// Builds a page whose first record is at `start`.
    pub fn new_used(wallet: WalletId, start: LogPosition) -> Self {
        Self {
            wallet,
            status: Self::USED_STATUS,
            first_index: encode_uint(start.index),
            chain_value: start.chain_value,
        }
    }

    /// Whether the page belongs to a log, and has no record yet.
    pub fn is_spare(&self) -> bool {
        self.status == Self::SPARE_STATUS
    }

    /// Returns the position of the page's first record, if it is used.
    #[inline]
    pub fn get_start(&self) -> Option<LogPosition> {
        (self.status == Self::USED_STATUS)
            .then(|| LogPosition { index: decode_uint(self.first_index), chain_value: self.chain_value })
    }
}

/// One outcome of a payment id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PaymentRecord {
    /// The id.
    pub payment_id: PaymentId,
    /// Its terms.
    pub terms_hash: TermsHash,
    /// The first bytes of the transaction id.
    pub transaction_prefix: [u8; 8],
    /// The block's time.
    pub time_ms: u64,
    height: [u8; 6],
    /// The number of a [`Code`].
    pub code: u16,
}

impl PaymentRecord {
    /// Builds the record of a `payment_recorded` event of `transaction_id`, in the block at `time_ms` and `height`.
    #[inline]
    pub fn new(
        payment_id: PaymentId,
        terms_hash: TermsHash,
        code: Code,
        transaction_id: &TransactionId,
        time_ms: u64,
        height: u64,
    ) -> Self {
        let transaction_prefix = *transaction_id.0.first_chunk().expect("an id has 32 bytes");
        Self {
            payment_id,
            terms_hash,
            transaction_prefix,
            time_ms,
            height: encode_uint(height),
            code: code as u16,
        }
    }

    /// Returns the low 48 bits of the block's height.
    pub fn get_height(&self) -> u64 {
        decode_uint(self.height)
    }

    /// Whether the id is applied or cancelled, so that no later record of it may follow.
    #[inline]
    pub fn is_terminal(&self) -> bool {
        self.code == Code::Applied as u16 || self.code == Code::PaymentCancelled as u16
    }
}
