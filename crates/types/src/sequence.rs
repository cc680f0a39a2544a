//! A wallet's nonce sequences, and the keys that may use each (specification, "Nonces and trade keys").

use bytemuck::{Pod, Zeroable};

use crate::merkle::MerklePath;
use crate::state::{StateCommitment, TableCommitment, Wallet};
use crate::temporary_sequence::{SequenceName, TemporarySequence};
use crate::{Envelope, Hash, Identity, Instruction, PublicKey, Resource, RuleSet, TransactionBody, WalletId};

/// The first rules version with trade nonces.
pub const TRADE_NONCE_RULES_VERSION: u8 = 5;
/// The first trade nonce of every wallet. The last one is 2^53 - 1, so each is exact as a JSON number.
pub const FIRST_TRADE_NONCE: u64 = 1 << 52;

/// Whether `nonce` belongs to a trade sequence.
#[inline]
pub fn is_trade_nonce(nonce: u64) -> bool {
    nonce / FIRST_TRADE_NONCE == 1
}

/// Distinguishes the sequences of one wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SequenceKind {
    /// The wallet nonces.
    Wallet,
    /// The trade nonces.
    Trade,
    /// The nonces of one temporary sequence.
    Temporary(SequenceName),
}

/// Names one sequence of nonces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SequenceId {
    /// The wallet that has the sequence.
    pub wallet: WalletId,
    /// Which of its sequences this is.
    pub kind: SequenceKind,
}

/// A permanent sequence is one word, because nodes hash one several times per transaction.
impl std::hash::Hash for SequenceId {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u64(u64::from(self.wallet.0) << 1 | u64::from(self.is_trade()));
        if let SequenceKind::Temporary(name) = self.kind {
            state.write_u128(u128::from_le_bytes(name.0));
        }
    }
}

impl SequenceId {
    /// Returns the trade sequence of `wallet` if `is_trade`, and otherwise that of its wallet nonces.
    #[inline]
    pub fn new_permanent(wallet: WalletId, is_trade: bool) -> Self {
        Self { wallet, kind: if is_trade { SequenceKind::Trade } else { SequenceKind::Wallet } }
    }

    /// Returns the permanent sequence of `wallet` that has `nonce`.
    #[inline]
    pub fn from_nonce(wallet: WalletId, nonce: u64) -> Self {
        Self::new_permanent(wallet, is_trade_nonce(nonce))
    }

    /// Returns both permanent sequences of `wallet`.
    pub fn list_both(wallet: WalletId) -> [Self; 2] {
        [false, true].map(|is_trade| Self::new_permanent(wallet, is_trade))
    }

    /// Whether its nonces are trade nonces.
    #[inline]
    pub fn is_trade(&self) -> bool {
        matches!(self.kind, SequenceKind::Trade)
    }

    /// Whether its nonces are temporary nonces.
    #[inline]
    pub fn is_temporary(&self) -> bool {
        matches!(self.kind, SequenceKind::Temporary(_))
    }
}

/// The sequence of wallet nonces.
impl From<WalletId> for SequenceId {
    #[inline]
    fn from(wallet: WalletId) -> Self {
        Self { wallet, kind: SequenceKind::Wallet }
    }
}

impl TemporarySequence {
    /// Returns the sequence of this record, unless it is vacant.
    #[inline]
    pub fn get_sequence(&self) -> Option<SequenceId> {
        (self.get_nonce() > 0)
            .then_some(SequenceId { wallet: self.wallet, kind: SequenceKind::Temporary(self.name) })
    }
}

impl Envelope {
    /// Returns the sequence of `nonce` in a transaction that is known to have no temporary sequence. For any other, use
    /// [`crate::Transaction::get_sequence`].
    #[inline]
    pub fn get_permanent_sequence(&self) -> SequenceId {
        SequenceId::from_nonce(self.wallet, self.nonce)
    }
}

/// The state record of one wallet's trade nonces. Few wallets have one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
#[repr(C)]
pub struct TradeSequence {
    /// The wallet that has the sequence.
    pub wallet: WalletId,
    is_granted: u8,
    padding: [u8; 3],
    /// The next trade nonce.
    pub nonce: u64,
    trailing_padding: [u8; 16],
}

impl TradeSequence {
    /// Builds the record as it is opened.
    pub fn new(wallet: WalletId) -> Self {
        Self { wallet, nonce: FIRST_TRADE_NONCE, ..Self::default() }
    }

    /// Whether the wallet's trade key uses this sequence.
    pub fn is_granted(&self) -> bool {
        self.is_granted != 0
    }

    /// Gives the sequence to the wallet's trade key, or takes it back.
    pub fn set_granted(&mut self, is_granted: bool) {
        self.is_granted = is_granted.into();
    }
}

/// Computes the root in `commit(holds)` from the result of [`crate::tables::wrap_extension_tables`].
pub fn wrap_holds_root(holds_root: Hash, trade_sequences: TableCommitment) -> Hash {
    match trade_sequences.length {
        0 => holds_root,
        _ => Hash::digest(&[b"mesa-trade-sequences", &holds_root.0, bytemuck::bytes_of(&trade_sequences)]),
    }
}

/// A trade sequence with the evidence that it is part of a state.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct TradeSequenceProof {
    /// The leaf.
    pub record: TradeSequence,
    /// The leaf index.
    pub index: u32,
    /// The leaf's siblings.
    pub path: MerklePath,
    /// The number of trade sequences.
    pub table_length: u32,
    /// The root of the holds' leaves, with the extension tables hashed into it.
    pub holds_root: Hash,
}

impl TradeSequenceProof {
    /// Whether `commitment` has the record.
    pub fn verify(&self, commitment: &StateCommitment) -> bool {
        let root = self.path.compute_root(self.index, bytemuck::cast(self.record));
        let table = TableCommitment { length: self.table_length, root };
        self.index < self.table_length && wrap_holds_root(self.holds_root, table) == commitment.holds.root
    }
}

/// In each method, `is_granted` tells whether the sender's trade key is granted. A payment does not call it.
impl TransactionBody {
    /// Whether a block of `rules_version` takes the nonce as a trade nonce.
    #[inline]
    pub fn has_trade_nonce(&self, rules_version: u8) -> bool {
        is_trade_nonce(self.envelope.nonce)
            && self.get_temporary_sequence().is_none()
            && RuleSet::from_version(rules_version).has_trade_nonces
    }

    /// Returns the lowest rules version that can execute the transaction. Before version 5, a trade nonce is
    /// well-formed, but no wallet has reached it.
    #[inline]
    pub fn get_min_execution_version(&self) -> u8 {
        let nonce_version = if is_trade_nonce(self.envelope.nonce) { TRADE_NONCE_RULES_VERSION } else { 0 };
        self.get_min_rules_version().max(nonce_version)
    }

    /// Whether the sender may sign with its `key`.
    #[inline]
    pub fn permits_main_key(&self, rules_version: u8, is_granted: impl FnOnce() -> bool) -> bool {
        !self.has_trade_nonce(rules_version)
            || matches!(self.instruction, Instruction::RevokeTradeKey { .. })
                && self.writes.contains(&Resource::REGISTRY)
                && !is_granted()
    }

    /// Whether the sender may sign with its `trade_key`.
    pub fn permits_trade_key(
        &self,
        rules_version: u8,
        min_fee: u64,
        is_granted: impl FnOnce() -> bool,
    ) -> bool {
        self.instruction.permits_trade_key()
            && self.has_exact_fee(rules_version, min_fee)
            && matches!(self.get_identity(), Identity::None)
            && self.get_attachment().is_none()
            && (self.has_trade_nonce(rules_version) || self.get_temporary_sequence().is_some())
                == is_granted()
    }

    /// Whether `key` may sign this body for `sender`.
    #[inline]
    pub fn accepts_sender_key(
        &self,
        key: &PublicKey,
        sender: &Wallet,
        rules_version: u8,
        min_fee: u64,
        is_granted: impl Fn() -> bool,
    ) -> bool {
        *key == sender.key && self.permits_main_key(rules_version, &is_granted)
            || *key == sender.trade_key
                && sender.trade_key != PublicKey::ZERO
                && self.permits_trade_key(rules_version, min_fee, is_granted)
    }
}
