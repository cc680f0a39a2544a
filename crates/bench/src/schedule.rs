//! Turns an operation into a signed transaction with a send time.

use bytes::Bytes;
use mesa_client::api::GenesisInfo;
use mesa_crypto::SigningKey;
use mesa_testnet::{StateLayout, derive_wallet_key};
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::{
    ChainId, Envelope, Hash, Identity, Instruction, PaymentId, Slot, TransactionBody, TransactionId, WalletId,
};
use rustc_hash::FxHashMap;

use crate::operation::{Class, Cosigners, Operation};
use crate::payment_logs::LogPositions;

const MAX_CACHED_KEYS: usize = 14_000;

#[derive(Clone, Debug)]
pub(crate) struct SignedTransaction {
    pub id: TransactionId,
    pub bytes: Bytes,
    pub nonce: u64,
    pub wallet: WalletId,
    pub class: Class,
    pub unaffected: bool,
    pub retry: bool,
    /// The number of payments in a `transfer_batch`, and otherwise 0.
    pub batch_payment_count: u8,
}

/// One entry of the schedule.
#[derive(Clone, Debug)]
pub(crate) struct Arrival {
    pub time_us: u64,
    pub transaction: SignedTransaction,
}

/// Recently used wallet keys. Deriving one takes as long as a signature.
#[derive(Default)]
pub(crate) struct KeyCache(FxHashMap<WalletId, SigningKey>);

impl KeyCache {
    fn get_key(&mut self, wallet: WalletId) -> &SigningKey {
        if self.0.len() >= MAX_CACHED_KEYS {
            self.0.clear();
        }
        self.0.entry(wallet).or_insert_with(|| derive_wallet_key(wallet))
    }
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

    /// Signs `operation` with `nonce`. It gets its payment id only if `positions` has its wallet.
    pub fn sign_operation(
        &self,
        operation: &Operation,
        nonce: u64,
        positions: &LogPositions,
        keys: &mut KeyCache,
    ) -> anyhow::Result<Arrival> {
        let Operation { time_us, wallet, unaffected, retry, .. } = *operation;
        let slot = Slot(self.first_slot.0 + time_us / 1_000 / self.slot_duration_ms);
        let (instruction, cosigners) = operation.build_instruction(&self.layout, slot)?;
        let fee_account = self.layout.get_fee_account(wallet);
        let envelope = Envelope { wallet, nonce, expiry: Slot(u64::MAX).into(), fee: 0, fee_account };
        let batch_payment_count = instruction.get_payments().len() as u8;
        let mut body = self.build_body(envelope, cosigners, instruction);
        if let Some(position) = operation.has_payment_id.then(|| positions.get_position(wallet)).flatten() {
            // A wallet uses each nonce once, in this run and in any earlier one.
            let hash = Hash::digest(&[b"mesa-bench-payment", &nonce.to_le_bytes()]);
            let payment_id = PaymentId(*hash.0.first_chunk().expect("a hash is longer than an id"));
            body.set_deadline(u64::MAX).identity = Identity::new(position, [payment_id])?;
            body.envelope.fee = body.compute_required_fee(LATEST_RULES_VERSION, self.min_fee);
        }
        let (id, bytes) =
            body.encode_signed(&self.chain_id, |signer, id| keys.get_key(signer).authorize_transaction(id));
        let (bytes, class) = (bytes.into_boxed_slice().into(), operation.get_class());
        let transaction =
            SignedTransaction { id, bytes, nonce, wallet, class, unaffected, retry, batch_payment_count };
        Ok(Arrival { time_us, transaction })
    }
}

/// Signs `operations` for a chain on which no wallet has sent anything.
#[cfg(test)]
pub(crate) fn sign_for_test(
    context: &SigningContext,
    operations: impl Iterator<Item = Operation>,
) -> Vec<Arrival> {
    let mut nonces = crate::nonces::NonceTable::new(crate::Shard::WHOLE, context.layout.wallet_count);
    let mut keys = KeyCache::default();
    let sign_operation = |operation: Operation| {
        let nonce = nonces.take_nonce(operation.wallet).unwrap();
        context.sign_operation(&operation, nonce, &LogPositions::default(), &mut keys).unwrap()
    };
    operations.map(sign_operation).collect()
}
