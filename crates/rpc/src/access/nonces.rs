//! Hides how many transactions another wallet has sent (`journal/private-nonces.md`).
//!
//! Any answer that differs between a consumed and a free nonce reveals the count by a binary search. So a reader of
//! another wallet gets a record or a hold that concerns it, and in every other case, errors included, the same refusal.

use mesa_api::methods::{
    GetHold, GetPayments, GetTransactionByNonce, GetTransactionStatuses, LookUpTransaction,
};
use mesa_api::{Method, PaymentInfo, PaymentStatus, RpcError, TransactionKey, TransactionStatus};
use mesa_crypto::SignatureCheck;
use mesa_storage::ReadLevel;
use mesa_types::{SigningDomain, Transaction, WalletId};

use super::build_forbidden_error;
use super::viewer::{OWNERS, Viewer};
use crate::Refusal;
use crate::backend::{Backend, RpcResult};

/// A read whose outcome depends on whether a nonce or a payment id is used.
pub(crate) trait NonceRead: Method {
    /// Whether `viewer` may get `output`, which is `None` after an error.
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool;
}

impl Viewer<'_> {
    pub fn check_nonce_read<M: NonceRead>(&self, method: &M, output: Option<&M::Output>) -> RpcResult<()> {
        let build_error = || {
            build_forbidden_error(
                "a lookup by another wallet's nonce or payment id that finds nothing of yours",
                OWNERS,
            )
        };
        method.is_visible(output, self).then_some(()).ok_or_else(build_error)
    }

    fn can_see_status(&self, key: &TransactionKey, status: Option<&TransactionStatus>) -> bool {
        self.can_see_wallet(key.wallet)
            || match status {
                Some(TransactionStatus::Executed(record)) => self.is_party(record),
                // Any id is pending while its nonce is consumed only in a block below the commitment.
                Some(TransactionStatus::Pending { .. }) => self.backend.node.find_pending(&key.id).is_some(),
                _ => false,
            }
    }
}

impl NonceRead for GetTransactionByNonce {
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool {
        viewer.can_see_wallet(self.wallet)
            || match output {
                Some(record) => record.as_ref().is_some_and(|record| viewer.is_party(record)),
                // The error tells the recipient of a hold to look for its placement in an archive.
                None => viewer.receives_hold(self.wallet, self.nonce),
            }
    }
}

impl NonceRead for GetPayments {
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool {
        // As in the history, a failed payment concerns only its sender.
        let is_party = |payment: &PaymentInfo| {
            payment.status != PaymentStatus::Failed
                && payment.terms.as_ref().is_some_and(|terms| {
                    [terms.from, terms.to].into_iter().any(|id| viewer.can_see_account(id))
                })
        };
        viewer.can_see_wallet(self.wallet) || output.is_some_and(|payments| payments.iter().all(is_party))
    }
}

/// A hold's id is the nonce or the log index that placed it.
impl NonceRead for GetHold {
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool {
        // `read_hold` has checked the recipient of an ending.
        viewer.can_see_account(self.from)
            || output.is_some_and(|state| {
                state.ending.is_some() || state.hold.is_some_and(|hold| viewer.can_see_account(hold.to))
            })
    }
}

impl NonceRead for GetTransactionStatuses {
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool {
        let mut keys = self.transactions.iter().enumerate();
        keys.all(|(index, key)| viewer.can_see_status(key, output.map(|statuses| &statuses[index])))
    }
}

impl NonceRead for LookUpTransaction {
    fn is_visible(&self, output: Option<&Self::Output>, viewer: &Viewer<'_>) -> bool {
        let key = match (self.key, &self.transaction) {
            (Some(key), None) => Some(key),
            (None, Some(bytes)) if !viewer.backend.is_signed_by_sender(&bytes.0) => {
                viewer.backend.decode_key(&bytes.0)
            }
            _ => None,
        };
        key.is_none_or(|key| viewer.can_see_status(&key, output.map(|result| &result.status)))
    }
}

/// The refusal that replaces every ending but `executed` of a submission that anyone could have signed.
#[derive(Clone)]
pub(crate) struct Concealment {
    pub sender: WalletId,
    pub refusal: RpcError,
}

impl Backend {
    /// Returns the refusal of the transaction `bytes` if its sender does not have the key that it names.
    pub fn find_unauthorized_sender(&self, bytes: &[u8]) -> Option<Refusal> {
        let transaction = Transaction::decode(bytes).ok()?;
        let (wallet, actual) =
            (transaction.body.envelope.wallet, transaction.authorizations.first()?.public_key);
        let Some(record) = self.store.read_state(ReadLevel::Confirmed).get_wallet(wallet) else {
            return Some(Refusal::UnknownSigner { wallet });
        };
        // The zero key stands for an absent trade key, and anyone can sign for it.
        let is_current =
            actual != mesa_types::PublicKey::ZERO && [record.key, record.trade_key].contains(&actual);
        (!is_current).then_some(Refusal::UnauthorizedKey { wallet, expected: record.key, actual })
    }

    /// Whether a current key of its sender has signed the transaction `bytes`. Whoever has such bytes may learn how
    /// they have ended, as a sponsor or a cosigner must.
    pub fn is_signed_by_sender(&self, bytes: &[u8]) -> bool {
        let Ok(transaction) = Transaction::decode(bytes) else { return false };
        let digest = transaction.compute_id(&self.chain_id).0;
        self.find_unauthorized_sender(bytes).is_none()
            && transaction.authorizations.first().is_some_and(|authorization| {
                let (public_key, signature) = (authorization.public_key, authorization.signature);
                mesa_crypto::verify_signature(&SignatureCheck {
                    public_key,
                    signature,
                    domain: SigningDomain::Transaction,
                    digest,
                })
            })
    }

    /// Returns the refusal of `concealment` unless `client` may see its sender.
    pub fn apply_concealment(
        &self,
        client: &crate::client::ClientConnection,
        concealment: Option<&Concealment>,
    ) -> RpcResult<()> {
        let Some(Concealment { sender, refusal }) = concealment else { return Ok(()) };
        // A stream needs no token, so the connection's may have expired.
        (self.check_audience(client, "", super::Audience::TokenHolders))
            .and_then(|()| self.apply_rule(client, |viewer| viewer.check_wallet(*sender)))
            .map_err(|_| refusal.clone())
    }
}
