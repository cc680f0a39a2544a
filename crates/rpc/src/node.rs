//! What the server needs from the validator besides the chain store.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::{ErrorCode, NodeStatus, RpcError};
use mesa_types::masked_state::MaskedState;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{
    AccountId, BlockClock, Expiry, PublicKey, SequenceId, TransactionId, TransactionSummary, WalletId,
};

/// The validator behind a server. The server applies its own timeout to each future.
pub trait Node: Send + Sync + 'static {
    /// Decodes `transactions`, checks their signatures and admits them to the mempool. Returns one result for
    /// each, in order. Resubmitting a pending transaction is accepted. Runs on the server's submission threads.
    ///
    /// It calls `wait_for_predecessors` between the checks and the first insertion, which keeps a connection's order.
    /// `refuses_gap` says for an index whether a transaction behind a missing nonce should get [`Refusal::BehindGap`].
    fn submit(
        &self,
        transactions: &[Bytes],
        wait_for_predecessors: &dyn Fn(),
        refuses_gap: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>>;

    /// Whether the admitted transactions exceed what the chain will soon take. The heaviest connections then wait.
    fn is_congested(&self) -> bool {
        false
    }

    /// Returns for each of `transactions` whether its sequence has a standing backlog, so that it is refused at once.
    /// Their signatures are not checked, so this changes no state.
    fn find_backlogged(&self, transactions: &[Bytes]) -> Vec<bool> {
        vec![false; transactions.len()]
    }

    /// The same for those that are refused last: they fill a nonce gap, cancel orders or revoke a key.
    fn find_urgent(&self, transactions: &[Bytes]) -> Vec<bool> {
        vec![false; transactions.len()]
    }

    /// Looks up a transaction in the mempool.
    fn find_pending(&self, id: &TransactionId) -> Option<PendingStatus>;

    /// Resolves once the chain store reflects every slot that was finalized anywhere before this call.
    /// The server calls it for each read or batch of reads, so concurrent calls should share quorum rounds.
    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>>;

    /// Proves `query` in the state after the last executed block, or returns `None` if its account does not exist there.
    fn prove_account(&self, query: ProofQuery) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>>;

    /// Returns the masked commitment of the recently executed state with `state_hash`.
    fn find_masked_state(&self, _state_hash: &mesa_types::Hash) -> Option<MaskedState> {
        None
    }

    /// Reads the balance of `account` in the genesis state, or `None` if it is not in it. This may read the disk.
    fn read_genesis_balance(&self, account: AccountId) -> mesa_storage::Result<Option<u64>>;

    /// Reads the nonce of `sequence` in the genesis state. It is above the first only on a chain that continues an earlier one.
    /// This may read the disk.
    fn read_genesis_nonce(&self, _sequence: SequenceId) -> mesa_storage::Result<u64> {
        Ok(0)
    }

    /// Fails while the validator is halted, or known to be far behind the network.
    /// The server calls this for every read, so it must be cheap.
    fn check_readable(&self) -> Result<(), Unavailable>;

    /// Lists the proofs of the validator sets from `first_number` on.
    fn list_set_proofs(&self, _first_number: u32) -> Vec<std::sync::Arc<mesa_types::SetProof>> {
        Vec::new()
    }

    /// Signs the `digest` of a [`mesa_api::SignedHeight`], or returns `None` if the node has no key.
    fn sign_height(&self, _digest: &[u8; 32]) -> Option<mesa_types::Signature> {
        None
    }

    /// Signs the `digest` of a response, or returns `None` if the node has no key.
    fn sign_response(&self, _digest: &[u8; 32]) -> Option<mesa_api::Attestation> {
        None
    }

    /// Serves a gateway that follows this node, until its connection ends.
    fn serve_follower(&self, _socket: crate::FollowerSocket) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns how the chain ended, if the store has finalized its last block.
    fn get_chain_end(&self) -> Option<&mesa_api::ChainEnd> {
        None
    }

    /// Returns the validator's state and counters.
    fn get_status(&self) -> NodeStatus;
}

/// A transaction that the validator retries until its nonce is consumed or it expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    /// The transaction id.
    pub id: TransactionId,
    /// The sequence, nonce and expiry.
    pub summary: TransactionSummary,
}

/// A transaction in the mempool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingStatus {
    /// The lowest earlier nonce for which the mempool holds no transaction.
    pub missing_nonce: Option<u64>,
}

/// Why the validator cannot serve a request now.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`ErrorCode` describes each variant under the same name")]
pub enum Unavailable {
    Overloaded {
        retry_after_ms: u64,
    },
    /// The free disk space is below the reserve. The code is `overloaded`.
    DiskFull,
    Halted {
        reason: String,
    },
    CatchingUp,
    /// The validator is about to leave the set. The code is `catching_up`, on which clients fail over.
    Leaving,
    QuorumUnavailable,
}

/// Why the validator did not admit a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`ErrorCode` describes each variant under the same name")]
pub enum Refusal {
    Malformed {
        reason: String,
    },
    InvalidSignature,
    /// `next_block` is the earliest clock of a block that is not confirmed.
    Expired {
        expiry: Expiry,
        next_block: BlockClock,
    },
    FeeTooLow {
        fee: u64,
        min_fee: u64,
    },
    /// `available` is 0 if the fee account is not the fee payer's account in asset 0.
    FeeUnaffordable {
        fee: u64,
        available: u64,
    },
    UnknownSigner {
        wallet: WalletId,
    },
    UnauthorizedKey {
        wallet: WalletId,
        expected: PublicKey,
        actual: PublicKey,
    },
    /// The sender's key is its wallet's, but belongs to the other nonce sequence.
    WrongSequence {
        nonce: u64,
        other_nonce: u64,
    },
    ApprovalRequired {
        wallet: WalletId,
    },
    NonceConsumed {
        nonce: u64,
        next_nonce: u64,
    },
    NonceTooFarAhead {
        nonce: u64,
        max_nonce: u64,
    },
    NonceConflict {
        nonce: u64,
        pending_id: TransactionId,
    },
    /// The code is `overloaded`.
    BehindGap {
        missing_nonce: u64,
    },
    Unavailable(Unavailable),
    /// The node is an archive. The code is `method_not_found`, which clients do not retry.
    ReadOnly,
    ChainEnded {
        successor: mesa_types::ChainId,
    },
}

impl From<Unavailable> for RpcError {
    fn from(cause: Unavailable) -> Self {
        match cause {
            Unavailable::Overloaded { retry_after_ms } => {
                Self::from_full_queue("the validator's queue", retry_after_ms)
            }
            Unavailable::DiskFull => Self::from_full_queue("the validator's disk", 1000),
            Unavailable::Halted { reason } => {
                Self::new(ErrorCode::Halted, format!("the validator is halted: {reason}"))
            }
            Unavailable::CatchingUp => Self::new(ErrorCode::CatchingUp, "the validator is catching up"),
            Unavailable::Leaving => Self::new(
                ErrorCode::CatchingUp,
                "the validator is leaving the validator set; use another one",
            ),
            Unavailable::QuorumUnavailable => Self::new(
                ErrorCode::QuorumUnavailable,
                "the node has no report of the finalized slot from validators with over 2/3 of the stake, so its state may be outdated",
            ),
        }
    }
}

impl From<Refusal> for RpcError {
    fn from(refusal: Refusal) -> Self {
        use ErrorCode as Name;
        match refusal {
            Refusal::Malformed { reason } => Self::new(Name::Malformed, reason),
            Refusal::InvalidSignature => Self::new(
                Name::InvalidSignature,
                "a signature does not verify; check the chain id and the signed message",
            ),
            Refusal::Expired { expiry: Expiry::Slot(slot), next_block } => {
                Self::from_values(Name::Expired, "expiry_slot", slot, "at least", next_block.slot)
            }
            Refusal::Expired { expiry: Expiry::Deadline(deadline_ms), next_block } => {
                Self::from_values(Name::Expired, "deadline_ms", deadline_ms, "above", next_block.time_ms)
            }
            Refusal::FeeTooLow { fee, min_fee } => {
                Self::from_values(Name::FeeTooLow, "fee", fee, "at least", min_fee)
            }
            Refusal::FeeUnaffordable { fee, available } => Self::from_values(
                Name::FeeUnaffordable,
                "the available amount of fee_account",
                available,
                "at least",
                fee,
            ),
            Refusal::UnknownSigner { wallet } => {
                Self::from_values(Name::UnknownSigner, "the signer", wallet, "", "an existing wallet")
            }
            Refusal::UnauthorizedKey { wallet, expected, actual } => Self::from_values(
                Name::UnauthorizedKey,
                &format!("the key for wallet {wallet}"),
                actual,
                "",
                expected,
            ),
            Refusal::WrongSequence { nonce, other_nonce } => Self::new(
                Name::UnauthorizedKey,
                format!(
                    "the key may not sign nonce {nonce}, expected its own sequence's nonce {other_nonce}; open the wallet again with a client of rules version 5"
                ),
            ),
            Refusal::ApprovalRequired { wallet } => Self::new(
                Name::ApprovalRequired,
                format!("wallet {wallet} requires more of its guardians as cosigners"),
            ),
            Refusal::NonceConsumed { nonce, next_nonce } => {
                Self::from_values(Name::NonceConsumed, "nonce", nonce, "at least", next_nonce)
            }
            Refusal::NonceTooFarAhead { nonce, max_nonce } => {
                Self::from_values(Name::NonceTooFarAhead, "nonce", nonce, "at most", max_nonce)
            }
            Refusal::NonceConflict { nonce, pending_id } => {
                Self::new(Name::NonceConflict, format!("pending transaction {pending_id} has nonce {nonce}"))
            }
            Refusal::BehindGap { missing_nonce } => Self {
                message: format!("nonce {missing_nonce} is missing after an overload; submit it first"),
                ..Unavailable::Overloaded { retry_after_ms: crate::backend::RETRY_AFTER_MS }.into()
            },
            Refusal::Unavailable(cause) => cause.into(),
            Refusal::ChainEnded { successor } => mesa_api::build_chain_ended_error(successor),
            Refusal::ReadOnly => Self::new(
                Name::MethodNotFound,
                "this node is an archive and accepts no transactions; submit them to a validator",
            ),
        }
    }
}
