//! Signs one wallet's transactions and resubmits them, as `docs/api.md` prescribes, until each is final.

use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::methods::SubmitAndWait;
use mesa_api::{Commitment, ErrorCode, TransactionKey, TransactionStatus};
use mesa_crypto::SigningKey;
use mesa_types::{ChainId, PublicKey, TransactionBody, WalletId};
use rand::rngs::StdRng;

use super::transport::Transport;
use crate::history::{Defect, Entry};

/// The pause after a call that made no progress.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// A transaction that the history contains.
#[derive(Clone)]
pub struct SignedTransaction {
    pub key: TransactionKey,
    pub bytes: Base64,
}

/// Signs for a set of wallets.
pub struct Signer {
    pub chain_id: ChainId,
    pub keys: Vec<(WalletId, SigningKey)>,
    /// The trade key that any of the wallets may register.
    pub trade_key: SigningKey,
}

impl Signer {
    pub fn new(chain_id: ChainId, keys: Vec<(WalletId, SigningKey)>) -> Self {
        Self { chain_id, keys, trade_key: SigningKey::generate() }
    }

    /// Returns a signer that has a new key for `wallet`, and that key.
    pub fn replace_key(&self, wallet: WalletId) -> (Self, PublicKey) {
        let key = SigningKey::generate();
        let public_key = key.get_public_key();
        let other_keys = self.keys.iter().filter(|(owner, _)| *owner != wallet).cloned();
        (Self::new(self.chain_id, other_keys.chain([(wallet, key)]).collect()), public_key)
    }

    /// Signs `body`, applies a signature `defect`, and records the transaction.
    pub async fn sign_transaction(
        &self,
        transport: &Transport,
        body: &TransactionBody,
        defect: Option<Defect>,
    ) -> SignedTransaction {
        let (id, bytes) = body.encode_signed(&self.chain_id, |signer, id| {
            let is_foreign = defect == Some(Defect::ForeignKey);
            let (_, key) = (self.keys.iter().find(|(wallet, _)| (*wallet == signer) != is_foreign))
                .expect("every signer has a key, and there are at least two wallets");
            let is_trade =
                body.envelope.get_permanent_sequence().is_trade() && body.instruction.permits_trade_key();
            let key = if is_trade || defect == Some(Defect::TradeKey) { &self.trade_key } else { key };
            let mut authorization = key.authorize_transaction(id);
            if defect == Some(Defect::CorruptSignature) {
                corrupt_signature(&mut authorization.signature.0, id.0[0]);
            }
            authorization
        });
        let (envelope, bytes) = (body.envelope, Base64(bytes.into()));
        transport.record_entry(Entry::Signed { transaction: bytes.clone(), defect }).await;
        SignedTransaction {
            key: TransactionKey::new(id, mesa_types::TransactionSummary::from_permanent(envelope)),
            bytes,
        }
    }
}

/// Makes `signature`, which is `R || S`, invalid in the way that `selector` picks.
fn corrupt_signature(signature: &mut [u8; 64], selector: u8) {
    match selector % 6 {
        0 => signature[8] ^= 1,
        1 => signature[40] ^= 1,
        // S is not below the group order.
        2 => signature[63] |= 0xf0,
        3 => signature[32..].fill(0),
        4 => signature.fill(0),
        _ => signature.fill(0xff),
    }
}

pub fn list_encodings<'a>(transactions: impl IntoIterator<Item = &'a SignedTransaction>) -> Vec<Base64> {
    transactions.into_iter().map(|transaction| transaction.bytes.clone()).collect()
}

/// Calls `submitAndWait` once, and returns one status per transaction, or none if the call fails.
pub async fn submit_and_wait(
    transport: &Transport,
    validator: usize,
    transactions: Vec<Base64>,
    commitment: Commitment,
) -> Vec<TransactionStatus> {
    let timeout_ms = if commitment == Commitment::Confirmed { 1_000 } else { 3_000 };
    let method = SubmitAndWait { transactions, commitment, timeout_ms: Some(timeout_ms) };
    let response = transport.call_method(validator, &method, Duration::from_millis(timeout_ms + 1_000)).await;
    response
        .map(|response| response.value.into_iter().map(|result| result.status).collect())
        .unwrap_or_default()
}

/// Resubmits `transactions` to random validators until at least one has a final status.
/// Returns the final status of each, if it has one. A refusal because of expiry counts as `expired`.
pub async fn wait_for_final_status(
    transport: &Transport,
    rng: &mut StdRng,
    transactions: &[SignedTransaction],
    commitment: Commitment,
) -> Vec<Option<TransactionStatus>> {
    let select_final = |status| match status {
        TransactionStatus::Refused { error } if error.get_name() == ErrorCode::Expired => {
            Some(TransactionStatus::Expired)
        }
        TransactionStatus::Executed(record) if record.commitment < commitment => None,
        status => status.is_final().then_some(status),
    };
    loop {
        let validator = transport.select_validator(rng);
        let statuses = submit_and_wait(transport, validator, list_encodings(transactions), commitment).await;
        let statuses: Vec<_> = statuses.into_iter().map(select_final).collect();
        if statuses.len() == transactions.len() && statuses.iter().any(Option::is_some) {
            return statuses;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
