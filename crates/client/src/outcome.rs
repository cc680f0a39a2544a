//! Signed transactions, and how they end.

use bytes::Bytes;
use mesa_api::{Context, Receipt, Response, RpcError, TransactionRecord};
use mesa_crypto::{SignatureCheck, verify_signatures};
use mesa_types::{ChainId, Code, Envelope, SigningDomain, Transaction, TransactionId};

use crate::ClientError;

/// A well-formed transaction. Submitting it any number of times applies it at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction {
    /// The transaction id.
    pub id: TransactionId,
    /// The sender, nonce, expiry and fee.
    pub envelope: Envelope,
    /// The encoding.
    pub bytes: Bytes,
}

impl SignedTransaction {
    /// Decodes `bytes` without checking the signatures.
    pub fn decode(chain_id: &ChainId, bytes: Bytes) -> Result<Self, ClientError> {
        let transaction =
            Transaction::decode(&bytes).map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        let (id, envelope) = (transaction.compute_id(chain_id), transaction.body.envelope);
        Ok(Self { id, envelope, bytes })
    }

    pub(crate) fn has_invalid_signature(&self) -> bool {
        Transaction::decode(&self.bytes).is_ok_and(|transaction| {
            let checks = transaction.authorizations.iter().map(|authorization| SignatureCheck {
                public_key: authorization.public_key,
                signature: authorization.signature,
                domain: SigningDomain::Transaction,
                digest: self.id.0,
            });
            verify_signatures(&Vec::from_iter(checks)).contains(&false)
        })
    }
}

/// How a transaction ended. Sign its payment again only after `Superseded` or a failure code, which are proven, or
/// after [`crate::Wallet::resolve_transaction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It consumed its nonce. The receipt's code tells whether it applied or failed. A failure is proven, and so is
    /// each failed payment of a batch.
    Executed(Box<TransactionRecord>),
    /// A proof shows that another transaction consumed its nonce. It had no effect.
    Superseded,
    /// A proof shows that its expiry slot passed. That it did not execute before is unverified.
    Expired,
    /// Every validator that received it refused it: two, if a second one answers. It has no effect unless one of them
    /// forwards it dishonestly.
    Refused(Box<RpcError>),
}

impl Outcome {
    /// Returns the record if the transaction applied. A batch may still have failed payments: see [`Receipt::list_payment_codes`].
    pub fn get_applied(&self) -> Option<&TransactionRecord> {
        match self {
            Self::Executed(record) if record.receipt.code == Code::Applied => Some(record),
            _ => None,
        }
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Executed(record) if record.receipt.code == Code::Applied => formatter.write_str("applied"),
            Self::Executed(record) => {
                formatter.write_str("failed with ")?;
                serde::Serialize::serialize(&record.receipt.code, formatter)
            }
            Self::Superseded => formatter.write_str("superseded by another transaction with the same nonce"),
            Self::Expired => formatter.write_str("expired"),
            Self::Refused(error) => write!(formatter, "refused: {error}"),
        }
    }
}

/// How a transaction ended, proven by the signatures of over 2/3 of the stake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It consumed its nonce. The receipt's code tells whether it applied or failed.
    Executed(Response<Receipt>),
    /// The transaction with this receipt consumed its nonce, so it has not applied and never will.
    Superseded(Response<Receipt>),
    /// Its nonce was unconsumed in this block, which reached its expiry slot, so it has not applied and never will.
    /// This is the result only if no `noop` applies, as for a wallet without fee funds, a revoked key or a far nonce.
    /// For a transaction of an earlier chain, the block is the last one of that chain.
    Expired(Context),
}

impl Resolution {
    /// If this is false, the transaction has not applied and never will. If it is true, a batch may still have failed
    /// payments: see [`Receipt::list_payment_codes`].
    pub fn is_applied(&self) -> bool {
        matches!(self, Self::Executed(proven) if proven.value.code == Code::Applied)
    }

    /// Returns the proven block.
    pub fn get_context(&self) -> Context {
        match self {
            Self::Executed(proven) | Self::Superseded(proven) => proven.context,
            Self::Expired(context) => *context,
        }
    }

    /// `proven` is the receipt of the transaction that consumed the nonce of `transaction`.
    pub(crate) fn from_nonce_receipt(transaction: &SignedTransaction, proven: Response<Receipt>) -> Self {
        if proven.value.id == transaction.id { Self::Executed(proven) } else { Self::Superseded(proven) }
    }
}
