//! A transaction that its signers sign on their own machines.

use std::collections::BTreeMap;

use mesa_api::ReadOptions;
use mesa_api::encoding::Base64;
use mesa_api::methods::GetWallet;
use mesa_crypto::SigningKey;
use mesa_types::transaction::Authorization;
use mesa_types::{ChainId, PublicKey, Signature, TransactionBody, TransactionId, WalletId};
use serde::{Deserialize, Serialize};

use crate::{Client, ClientError, Connection, SignedTransaction, Signer, authorize_transactions};

const FILE_VERSION: u32 = 1;

/// The file holds no description of the terms, so what a signer sees is decoded from what it signs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftFile {
    version: u32,
    chain_id: ChainId,
    body: Base64,
    signatures: BTreeMap<WalletId, (PublicKey, Signature)>,
}

/// A transaction body with the signatures collected so far. The commands and the Python client read its JSON.
#[derive(Clone, Debug)]
pub struct Draft {
    file: DraftFile,
    body: TransactionBody,
}

fn check_input(is_valid: bool, describe: impl FnOnce() -> String) -> Result<(), ClientError> {
    is_valid.then_some(()).ok_or_else(|| ClientError::InvalidInput(describe()))
}

fn format_wallets(wallets: impl IntoIterator<Item = WalletId>) -> String {
    Vec::from_iter(wallets.into_iter().map(|wallet| format!("wallet {wallet}"))).join(", ")
}

impl Draft {
    /// Builds a draft without signatures.
    pub fn new(chain_id: ChainId, body: TransactionBody) -> Self {
        let encoding = Base64(body.encode().into());
        Self {
            file: DraftFile { version: FILE_VERSION, chain_id, body: encoding, signatures: BTreeMap::new() },
            body,
        }
    }

    /// Decodes a draft of the chain `chain_id`. The validator checks its signatures.
    pub fn decode_json(chain_id: &ChainId, json: &[u8]) -> Result<Self, ClientError> {
        let file: DraftFile =
            serde_json::from_slice(json).map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        check_input(file.version == FILE_VERSION, || {
            format!("version is {}, expected {FILE_VERSION}", file.version)
        })?;
        check_input(file.chain_id == *chain_id, || {
            format!("chain_id is {}, expected {chain_id}", file.chain_id)
        })?;
        let body = TransactionBody::decode_prefix(&mut &file.body.0[..])
            .map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        check_input(body.encode() == file.body.0, || "body has trailing bytes".into())?;
        Ok(Self { file, body })
    }

    /// Encodes the draft for the other signers.
    pub fn encode_json(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(&self.file).expect("a wallet id is a valid JSON key")
    }

    /// Returns what is signed.
    pub fn get_body(&self) -> &TransactionBody {
        &self.body
    }

    /// Computes the transaction id.
    pub fn compute_id(&self) -> TransactionId {
        TransactionId(self.file.chain_id.hash_keyed(&self.file.body.0))
    }

    /// Returns the signers that have not signed.
    pub fn list_missing_signers(&self) -> Vec<WalletId> {
        self.body.iter_signers().filter(|signer| !self.file.signatures.contains_key(signer)).collect()
    }

    fn check_signer(&self, wallet: WalletId) -> Result<(), ClientError> {
        check_input(self.body.iter_signers().any(|signer| signer == wallet), || {
            format!(
                "the key belongs to wallet {wallet}, expected {}",
                format_wallets(self.body.iter_signers())
            )
        })
    }

    /// Signs for `wallet`. This authorizes the instruction to spend that wallet's funds, so check the body first.
    pub fn add_signature(&mut self, wallet: WalletId, key: &SigningKey) -> Result<(), ClientError> {
        self.check_signer(wallet)?;
        let Authorization { public_key, signature } = key.authorize_transaction(&self.compute_id());
        self.file.signatures.insert(wallet, (public_key, signature));
        Ok(())
    }

    /// Like [`Self::add_signature`] for any [`Signer`].
    pub async fn request_signature(&mut self, wallet: WalletId, key: &dyn Signer) -> Result<(), ClientError> {
        self.check_signer(wallet)?;
        let Authorization { public_key, signature } =
            authorize_transactions(key, &[self.compute_id()]).await?[0];
        self.file.signatures.insert(wallet, (public_key, signature));
        Ok(())
    }

    /// Signs for `wallet` only if that authorizes nothing but a fee of at most `max_fee`. A signature is valid for
    /// every signer that has its key, so this reads the keys of the others.
    pub async fn add_sponsor_signature(
        &mut self,
        client: &Client,
        wallet: WalletId,
        key: &dyn Signer,
        max_fee: u64,
    ) -> Result<(), ClientError> {
        let fee = self.body.envelope.fee;
        check_input(!self.body.is_authorized_by(wallet), || {
            format!("wallet {wallet} would authorize the instruction, expected it only as the sponsor")
        })?;
        check_input(fee <= max_fee, || format!("fee is {fee} minor units, expected at most {max_fee}"))?;
        let (actual, expected) = (self.file.chain_id, client.get_genesis().chain_id);
        check_input(actual == expected, || format!("chain_id is {actual}, expected {expected}"))?;
        client.add_signer_key(key, wallet);
        client.ensure_access_key();
        let check_keys = |connection| self.check_sponsor_key(connection, wallet, key.get_public_key());
        let (index, ()) = client.retry_race(check_keys).await?;
        // No proof shows that a wallet's keys are current.
        if let Some((_, connection)) = client.find_second_validator(index, false).await
            && let Err(error @ ClientError::InvalidInput(_)) = check_keys(connection).await
        {
            return Err(error);
        }
        self.request_signature(wallet, key).await
    }

    /// Fails with [`ClientError::InvalidInput`] if the node reports that a signer other than `sponsor` has `key`.
    pub async fn check_sponsor_key(
        &self,
        connection: Connection,
        sponsor: WalletId,
        key: mesa_types::PublicKey,
    ) -> Result<(), ClientError> {
        for signer in Vec::from_iter(self.body.iter_signers().filter(|signer| *signer != sponsor)) {
            let info = connection.read(&GetWallet { wallet: signer }, ReadOptions::CONFIRMED).await?.value;
            check_input(info.key != key && info.trade_key != Some(key), || {
                format!(
                    "wallet {signer} has the key of wallet {sponsor}, so the signature would authorize the \
                     instruction; sponsor from a wallet with a key of its own"
                )
            })?;
        }
        Ok(())
    }

    /// Adds the signatures of a `copy` of this draft.
    pub fn merge_signatures(&mut self, copy: Self) -> Result<(), ClientError> {
        let (actual, expected) = (copy.compute_id(), self.compute_id());
        check_input(actual == expected, || {
            format!("the copy holds transaction {actual}, expected {expected}")
        })?;
        self.file.signatures.extend(copy.file.signatures);
        Ok(())
    }

    /// Returns the transaction, unless a signature is missing.
    pub fn build_transaction(&self) -> Result<SignedTransaction, ClientError> {
        let missing = self.list_missing_signers();
        check_input(missing.is_empty(), || format!("missing signatures: {}", format_wallets(missing)))?;
        let (id, bytes) = self.body.encode_signed(&self.file.chain_id, |signer, _| {
            let (public_key, signature) = self.file.signatures[&signer];
            Authorization { public_key, signature }
        });
        Ok(SignedTransaction { id, envelope: self.body.envelope, bytes: bytes.into() })
    }
}
