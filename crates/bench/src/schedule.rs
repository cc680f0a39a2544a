//! Signed transactions with their send times. All signing happens here, before the timed phase.

use bytes::Bytes;
use mesa_client::api::GenesisInfo;
use mesa_crypto::SigningKey;
use mesa_testnet::{StateLayout, derive_wallet_key};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::transaction::Authorization;
use mesa_types::{ChainId, Envelope, Instruction, Slot, TransactionBody, TransactionId, WalletId};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::operation::{Class, Cosigners, Operation};

/// The unit of parallel signing. Within a chunk, each wallet's key is derived once.
const CHUNK_LENGTH: usize = 1 << 14;

/// One scheduled transaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub time_us: u64,
    pub nonce: u64,
    pub wallet: WalletId,
    pub class: Class,
    pub unaffected: bool,
    pub retry: bool,
    /// The number of payments in a `transfer_batch`, and otherwise 0.
    pub batch_payment_count: u8,
    offset: u32,
    length: u16,
    signer_count: u8,
}

struct Chunk {
    entries: Vec<Entry>,
    bytes: Bytes,
}

/// What a transaction needs besides its operation and nonce.
#[derive(Clone, Copy)]
pub(crate) struct SigningContext {
    pub chain_id: ChainId,
    pub layout: StateLayout,
    pub min_fee: u64,
    pub slot_duration_ms: u64,
    /// A slot from before the timed phase.
    pub first_slot: Slot,
}

impl SigningContext {
    pub fn new(genesis: &GenesisInfo, layout: StateLayout, first_slot: Slot) -> Self {
        let (chain_id, min_fee, slot_duration_ms) =
            (genesis.chain_id, genesis.min_fee, genesis.genesis.slot_duration_ms);
        Self { chain_id, layout, min_fee, slot_duration_ms, first_slot }
    }

    #[cfg(test)]
    pub fn new_for_test(chain_id: ChainId, layout: StateLayout, min_fee: u64) -> Self {
        Self { chain_id, layout, min_fee, slot_duration_ms: 16, first_slot: Slot::GENESIS }
    }

    /// Builds a body whose fee is the required one instead of `envelope.fee`.
    pub fn build_body(
        &self,
        envelope: Envelope,
        cosigners: Cosigners,
        instruction: Instruction,
    ) -> TransactionBody {
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        body.envelope.fee = body.compute_required_fee(LATEST_RULES_VERSION, self.min_fee);
        body
    }
}

/// Signed transactions in order of send time.
pub(crate) struct Schedule {
    chain_id: ChainId,
    chunks: Vec<Chunk>,
}

impl Schedule {
    /// Signs `operations` on all cores. `next_nonces` is indexed by wallet and is advanced.
    pub fn sign_operations(
        context: &SigningContext,
        operations: &[Operation],
        next_nonces: &mut [u64],
    ) -> anyhow::Result<Self> {
        let assign_nonce = |operation: &Operation| {
            let next_nonce = &mut next_nonces[operation.wallet.to_index()];
            std::mem::replace(next_nonce, *next_nonce + 1)
        };
        let nonces: Vec<u64> = operations.iter().map(assign_nonce).collect();
        let chunks = operations
            .par_chunks(CHUNK_LENGTH)
            .zip(nonces.par_chunks(CHUNK_LENGTH))
            .map(|(operations, nonces)| sign_chunk(context, operations, nonces))
            .collect::<anyhow::Result<_>>()?;
        Ok(Self { chain_id: context.chain_id, chunks })
    }

    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_LENGTH + last.entries.len())
    }

    pub fn get_entry(&self, index: usize) -> &Entry {
        &self.chunks[index / CHUNK_LENGTH].entries[index % CHUNK_LENGTH]
    }

    pub fn get_bytes(&self, index: usize) -> &[u8] {
        let entry = self.get_entry(index);
        &self.chunks[index / CHUNK_LENGTH].bytes[entry.offset as usize..][..entry.length.into()]
    }

    /// Like [`Self::get_bytes`], with a reference count instead of a lifetime.
    pub fn share_bytes(&self, index: usize) -> Bytes {
        self.chunks[index / CHUNK_LENGTH].bytes.slice_ref(self.get_bytes(index))
    }

    pub fn compute_transaction_id(&self, index: usize) -> TransactionId {
        let bytes = self.get_bytes(index);
        let authorization_length =
            usize::from(self.get_entry(index).signer_count) * size_of::<Authorization>();
        TransactionId(self.chain_id.hash_keyed(&bytes[..bytes.len() - authorization_length]))
    }
}

fn sign_chunk(context: &SigningContext, operations: &[Operation], nonces: &[u64]) -> anyhow::Result<Chunk> {
    let mut keys: FxHashMap<WalletId, SigningKey> = FxHashMap::default();
    let (mut entries, mut chunk_bytes) = (Vec::with_capacity(operations.len()), Vec::new());
    for (operation, &nonce) in operations.iter().zip(nonces) {
        let Operation { time_us, wallet, unaffected, retry, .. } = *operation;
        let slot = Slot(context.first_slot.0 + time_us / 1_000 / context.slot_duration_ms);
        let (instruction, cosigners) = operation.build_instruction(&context.layout, slot)?;
        let fee_account = context.layout.get_fee_account(wallet);
        let envelope = Envelope { wallet, nonce, expiry_slot: Slot(u64::MAX), fee: 0, fee_account };
        let signer_count = 1 + cosigners.len() as u8;
        let batch_payment_count = instruction.get_payments().len() as u8;
        let body = context.build_body(envelope, cosigners, instruction);
        let (_, bytes) = body.encode_signed(&context.chain_id, |signer, id| {
            keys.entry(signer).or_insert_with(|| derive_wallet_key(signer)).authorize_transaction(id)
        });
        let (offset, length, class) = (chunk_bytes.len() as u32, bytes.len() as u16, operation.get_class());
        entries.push(Entry {
            time_us,
            nonce,
            wallet,
            class,
            unaffected,
            retry,
            batch_payment_count,
            offset,
            length,
            signer_count,
        });
        chunk_bytes.extend_from_slice(&bytes);
    }
    chunk_bytes.shrink_to_fit();
    Ok(Chunk { entries, bytes: chunk_bytes.into() })
}
