//! Transaction encoding and decoding (specification, section 3).

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Buf;

use crate::encoding::append_encoded;
use crate::extension::BodyExtension;
use crate::instruction::Access;
use crate::{
    AccountId, ChainId, Expiry, Instruction, ListTooLong, PublicKey, Resource, ShortList, Signature,
    TransactionId, WalletId,
};

/// The first transaction format version. A sponsor adds 1 to it, [`ClientFields`] add 2, and a [`BodyExtension`] 2 more.
pub const TRANSACTION_VERSION: u8 = 1;
const MAX_TRANSACTION_VERSION: u8 = 6;
const FIRST_EXTENDED_VERSION: u8 = 5;
/// The maximum number of signers, the sender included.
pub const MAX_SIGNERS: usize = 32;
/// The maximum length of a well-formed transaction.
pub const MAX_TRANSACTION_BYTES: usize = 8192;
/// The offset of the list of cosigners.
const ENVELOPE_END: usize = 33;

fn has_sponsor(version: u8) -> bool {
    matches!(version, 2 | 4 | 6)
}

/// What follows the instruction from version 3. It has no effect on execution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub struct ClientFields {
    /// A random value, which gives equal transactions of two processes different ids.
    pub salt: u32,
    /// The number of following nonces that belong to the same batch, until the expiry slot.
    pub reserved_nonce_count: u16,
}

/// The fixed-offset start of a transaction. It does not show a temporary sequence, so a reader of other clients'
/// transactions uses [`crate::TransactionSummary`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// The sender.
    pub wallet: WalletId,
    /// Must equal the sender's nonce.
    pub nonce: u64,
    /// A deadline if the body has an extension, and otherwise the last slot in which the transaction can apply.
    pub expiry: Expiry,
    /// The fee in minor units of asset 0.
    pub fee: u64,
    /// The account in asset 0 of the sponsor, or of the sender if there is none.
    pub fee_account: AccountId,
}

impl Envelope {
    /// Reads the envelope of `entry` without validating the rest.
    #[inline]
    pub fn peek(mut entry: &[u8]) -> Option<Self> {
        let version = entry.try_get_u8().ok()?;
        matches!(version, TRANSACTION_VERSION..=MAX_TRANSACTION_VERSION).then_some(())?;
        Some(Self {
            wallet: WalletId(entry.try_get_u32_le().ok()?),
            nonce: entry.try_get_u64_le().ok()?,
            expiry: Expiry::from_field(entry.try_get_u64_le().ok()?, version >= FIRST_EXTENDED_VERSION),
            fee: entry.try_get_u64_le().ok()?,
            fee_account: AccountId(entry.try_get_u32_le().ok()?),
        })
    }
}

impl BorshSerialize for Envelope {
    #[inline]
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.wallet, self.nonce, self.expiry.get_value(), self.fee, self.fee_account).serialize(writer)
    }
}

/// The unit of the expiry is in the version byte, so [`TransactionBody::decode_prefix`] sets it.
impl BorshDeserialize for Envelope {
    #[inline]
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (wallet, nonce, expiry_slot, fee, fee_account) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { wallet, nonce, expiry: Expiry::Slot(expiry_slot), fee, fee_account })
    }
}

/// The signed part of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionBody {
    /// Whether the first cosigner is the sponsor. The version byte encodes it.
    #[borsh(skip)]
    pub is_sponsored: bool,
    /// The sender, nonce, expiry and fee.
    pub envelope: Envelope,
    /// The wallets that sign besides the sender.
    pub cosigners: ShortList<WalletId, { MAX_SIGNERS - 1 }>,
    /// The declared write set.
    pub writes: ShortList<Resource, 255, 3>,
    /// The declared read set.
    pub reads: ShortList<Resource, 255>,
    /// What the transaction does.
    pub instruction: Instruction,
    /// Present from version 3, which needs rules version 5.
    #[borsh(skip)]
    pub client_fields: Option<ClientFields>,
    /// Present from version 5, which needs rules version 7. See [`Self::set_deadline`].
    #[borsh(skip)]
    pub extension: Option<Box<BodyExtension>>,
}

impl TransactionBody {
    /// Builds a body that declares exactly what `instruction` requires.
    pub fn new(
        envelope: Envelope,
        cosigners: ShortList<WalletId, { MAX_SIGNERS - 1 }>,
        instruction: Instruction,
    ) -> Self {
        let mut body = Self {
            is_sponsored: false,
            envelope,
            cosigners,
            writes: ShortList::default(),
            reads: ShortList::default(),
            instruction,
            client_fields: None,
            extension: None,
        };
        let (mut writes, mut reads) = (Vec::new(), Vec::new());
        body.instruction.visit_required_resources(|resource, access| {
            let list = if access == Access::Write { &mut writes } else { &mut reads };
            if !body.declares_access(resource, access) && !list.contains(&resource) {
                list.push(resource);
            }
        });
        body.writes = ShortList::try_from_iter(writes).expect("an instruction requires at most 128 writes");
        body.reads = ShortList::try_from_iter(reads).expect("an instruction requires at most one read");
        body
    }

    /// Inserts `sponsor` as the first cosigner, which pays the fee and authorizes nothing else. `envelope.fee_account`
    /// must already be the sponsor's.
    pub fn add_sponsor(&mut self, sponsor: WalletId) -> Result<(), ListTooLong> {
        self.cosigners = ShortList::try_from_iter([sponsor].iter().chain(&*self.cosigners).copied())?;
        self.is_sponsored = true;
        Ok(())
    }

    /// Returns the wallet that must own `fee_account`: the sponsor, or the sender if there is none.
    #[inline]
    pub fn get_fee_payer(&self) -> WalletId {
        if self.is_sponsored { self.cosigners[0] } else { self.envelope.wallet }
    }

    /// Whether `wallet` signs as the sender or as a cosigner other than the sponsor.
    #[inline]
    pub fn is_authorized_by(&self, wallet: WalletId) -> bool {
        wallet == self.envelope.wallet || self.is_cosigned_by(wallet)
    }

    /// Whether `wallet` signs as a cosigner other than the sponsor.
    #[inline]
    pub(crate) fn is_cosigned_by(&self, wallet: WalletId) -> bool {
        self.cosigners[usize::from(self.is_sponsored)..].contains(&wallet)
    }

    /// Returns the lowest rules version in which the transaction is well-formed.
    #[inline]
    pub fn get_min_rules_version(&self) -> u8 {
        let format_version = match (self.client_fields, self.is_sponsored) {
            _ if self.extension.is_some() => 7,
            (Some(_), _) => 5,
            (None, true) => 3,
            (None, false) => 1,
        };
        self.instruction.get_min_rules_version().max(format_version)
    }

    /// Whether the body declares `access` to `resource`, explicitly or implicitly.
    pub fn declares_access(&self, resource: Resource, access: Access) -> bool {
        let is_written = resource == Resource::Wallet(self.envelope.wallet)
            || resource == Resource::Account(self.envelope.fee_account)
            || self.writes.contains(&resource);
        is_written
            || access == Access::Read
                && (resource == Resource::REGISTRY
                    || self.reads.contains(&resource)
                    || self.cosigners.iter().any(|wallet| resource == Resource::Wallet(*wallet)))
    }

    /// Whether the body declares everything that its instruction must declare.
    #[inline]
    pub fn declares_required_resources(&self) -> bool {
        let mut is_declared = true;
        self.instruction.visit_required_resources(|resource, access| {
            is_declared &= self.declares_access(resource, access)
        });
        is_declared
    }

    /// Iterates over the sender and then the cosigners.
    pub fn iter_signers(&self) -> impl Iterator<Item = WalletId> + '_ {
        std::iter::once(self.envelope.wallet).chain(self.cosigners.iter().copied())
    }

    /// Returns the client fields, which a body with an extension always encodes.
    #[inline]
    pub(crate) fn get_encoded_client_fields(&self) -> Option<ClientFields> {
        self.client_fields.or(self.extension.as_ref().map(|_| ClientFields::default()))
    }

    /// Encodes the body. Appending one [`Authorization`] per signer makes it a transaction.
    pub fn encode(&self) -> Vec<u8> {
        let expiry = self.envelope.expiry;
        assert_eq!(
            expiry.is_timed(),
            self.extension.is_some(),
            "{expiry} needs the other transaction version"
        );
        let mut bytes = Vec::with_capacity(192);
        let client_fields = self.get_encoded_client_fields();
        let suffix_count = u8::from(client_fields.is_some()) + u8::from(self.extension.is_some());
        bytes.push(TRANSACTION_VERSION + u8::from(self.is_sponsored) + 2 * suffix_count);
        append_encoded(&mut bytes, self);
        bytes.extend_from_slice(bytemuck::cast_slice(client_fields.as_slice()));
        if let Some(extension) = &self.extension {
            append_encoded(&mut bytes, extension);
        }
        bytes
    }

    /// Decodes a body from the start of `bytes` and advances `bytes` past it.
    #[inline(always)]
    pub fn decode_prefix(bytes: &mut &[u8]) -> Result<Self, MalformedTransaction> {
        let version = u8::deserialize(bytes)?;
        if !(TRANSACTION_VERSION..=MAX_TRANSACTION_VERSION).contains(&version) {
            return Err(MalformedTransaction::Version { actual: version });
        }
        let mut body = Self::deserialize(bytes)?;
        body.is_sponsored = has_sponsor(version);
        if body.is_sponsored && body.cosigners.is_empty() {
            return Err(MalformedTransaction::MissingSponsor);
        }
        if version >= 3 {
            let (salt, reserved_nonce_count) = BorshDeserialize::deserialize(bytes)?;
            body.client_fields = Some(ClientFields { salt, reserved_nonce_count });
        }
        if version >= FIRST_EXTENDED_VERSION {
            body.extension = Some(BorshDeserialize::deserialize(bytes)?);
            body.envelope.expiry = Expiry::Deadline(body.envelope.expiry.get_value());
        }
        body.check_id_count()?;
        Ok(body)
    }

    /// Encodes the transaction, calling `authorize` with each signer and the transaction id.
    pub fn encode_signed(
        &self,
        chain_id: &ChainId,
        mut authorize: impl FnMut(WalletId, &TransactionId) -> Authorization,
    ) -> (TransactionId, Vec<u8>) {
        let mut bytes = self.encode();
        let id = TransactionId(chain_id.hash_keyed(&bytes));
        for signer in self.iter_signers() {
            bytes.extend_from_slice(bytemuck::bytes_of(&authorize(signer, &id)));
        }
        (id, bytes)
    }
}

/// One signer's key and its signature of the transaction id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Authorization {
    /// The key that signed.
    pub public_key: PublicKey,
    /// The signature in the transaction domain.
    pub signature: Signature,
}

/// Why a byte string is not a transaction.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum MalformedTransaction {
    #[error("transaction version is {actual}, expected {TRANSACTION_VERSION} to {MAX_TRANSACTION_VERSION}")]
    Version { actual: u8 },
    #[error("sponsored transaction has no cosigner, expected the sponsor as the first")]
    MissingSponsor,
    #[error("transaction has {actual} bytes, expected at most {MAX_TRANSACTION_BYTES}")]
    TooLong { actual: usize },
    #[error("transaction has {actual} payment ids, expected {expected} for its instruction")]
    IdCount { expected: String, actual: usize },
    #[error("transaction body is invalid: {0}")]
    Body(#[from] std::io::Error),
    #[error("transaction has {actual} bytes of keys and signatures, expected {expected}")]
    AuthorizationLength { expected: usize, actual: usize },
}

/// A well-formed transaction that borrows from its encoding. Its signatures are not yet verified.
#[derive(Clone, Debug)]
pub struct Transaction<'a> {
    /// The decoded body.
    pub body: TransactionBody,
    /// The encoded body.
    pub body_bytes: &'a [u8],
    /// One entry per signer, the sender first.
    pub authorizations: &'a [Authorization],
}

impl<'a> Transaction<'a> {
    /// Decodes `entry`, which must be exactly one transaction.
    pub fn decode(entry: &'a [u8]) -> Result<Self, MalformedTransaction> {
        let mut remainder = entry;
        let body = TransactionBody::decode_prefix(&mut remainder)?;
        let expected = (1 + body.cosigners.len()) * size_of::<Authorization>();
        if remainder.len() != expected {
            return Err(MalformedTransaction::AuthorizationLength { expected, actual: remainder.len() });
        }
        if entry.len() > MAX_TRANSACTION_BYTES {
            return Err(MalformedTransaction::TooLong { actual: entry.len() });
        }
        Ok(Self {
            body,
            body_bytes: &entry[..entry.len() - expected],
            authorizations: bytemuck::cast_slice(remainder),
        })
    }

    /// Returns the bytes of `entry` from its instruction's tag on. It validates nothing.
    #[inline]
    pub fn peek_instruction(entry: &[u8]) -> Option<&[u8]> {
        /// The length of an element of `cosigners`, `writes` and `reads`.
        const ELEMENT_LENGTHS: [usize; 3] = [4, 5, 5];
        let skip_list =
            |offset: usize, length: usize| Some(offset + 1 + usize::from(*entry.get(offset)?) * length);
        entry.get(ELEMENT_LENGTHS.into_iter().try_fold(ENVELOPE_END, skip_list)?..)
    }

    /// Returns the wallet whose keys `entry` may change. It reads only the instruction's tag, and validates nothing.
    #[inline]
    pub fn peek_key_change(entry: &[u8]) -> Option<WalletId> {
        /// The tags of `rotate_key`, `set_trade_key`, `grant_trade_key` and `revoke_trade_key`.
        const KEY_CHANGE_TAGS: [u8; 4] = [18, 19, 29, 30];
        let tag = Self::peek_instruction(entry)?.first()?;
        KEY_CHANGE_TAGS.contains(tag).then(|| Some(Envelope::peek(entry)?.wallet))?
    }

    /// Returns the discard cost of `entry`, or 0 if it is malformed. It decodes only the instructions that can have one.
    #[inline]
    pub fn peek_discard_cost(entry: &[u8]) -> u64 {
        /// The tags of `place_order` and `atomic_batch`.
        const DISCARDING_TAGS: [u8; 2] = [11, 33];
        match Self::peek_instruction(entry).and_then(<[u8]>::first) {
            Some(tag) if DISCARDING_TAGS.contains(tag) => Transaction::decode(entry)
                .map_or(0, |transaction| transaction.body.instruction.get_discard_cost()),
            _ => 0,
        }
    }

    /// Whether `entry` starts like a transaction of version 5 or 6, which has a deadline and a [`BodyExtension`].
    #[inline]
    pub fn peek_has_extension(entry: &[u8]) -> bool {
        matches!(entry.first(), Some(FIRST_EXTENDED_VERSION..=MAX_TRANSACTION_VERSION))
    }

    /// Returns the sender's key in the well-formed `entry` without decoding it.
    #[inline]
    pub fn peek_sender_key(entry: &[u8]) -> Option<PublicKey> {
        let signer_count = 1 + usize::from(*entry.get(ENVELOPE_END)?);
        let offset = entry.len().checked_sub(signer_count * size_of::<Authorization>())?;
        entry[offset..].first_chunk().copied().map(PublicKey)
    }

    /// Returns the sponsor of the well-formed `entry` without decoding it.
    #[inline]
    pub fn peek_sponsor(entry: &[u8]) -> Option<WalletId> {
        let cosigners = entry.get(ENVELOPE_END + 1..).filter(|_| has_sponsor(entry[0]))?;
        Some(WalletId(u32::from_le_bytes(*cosigners.first_chunk()?)))
    }

    /// Computes the transaction id.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        TransactionId(chain_id.hash_keyed(self.body_bytes))
    }
}
