//! Identifiers, transactions, blocks, receipts and state records, with the canonical encodings of
//! `docs/specification.md`. Every crate except the auditor shares these types.

pub mod batch;
pub mod block;
pub mod block_time;
pub mod capacity;
pub mod catalog;
pub mod confirmation;
pub mod cost;
mod encoding;
mod expiry;
pub mod extension;
mod fees;
pub mod genesis;
pub mod governance;
pub mod hold;
pub mod ids;
pub mod instruction;
pub mod limits;
pub mod masked_state;
pub mod merkle;
pub mod payment_id;
mod policy;
pub mod predecessor;
pub mod receipt;
mod receipt_proof;
mod rule_set;
pub mod sequence;
pub mod signing;
pub mod state;
mod summary;
pub mod tables;
pub mod temporary_sequence;
pub mod transaction;
pub mod validator_set;

pub use block::{Block, BlockError, BlockHeader, BlockResult, ExecutedBlock, PayloadBuilder};
pub use confirmation::{Confirmation, QuorumSignature, SignerSet, Vote};
pub use encoding::{ListTooLong, ShortList};
pub use expiry::{BlockClock, Expiry};
pub use genesis::{Genesis, SignatureScheme, ValidatorInfo};
pub use governance::{ChangeApproval, GenesisValidators, Governance};
pub use ids::{
    AccountId, AssetId, BlockId, ChainId, Hash, MarketId, Slot, TransactionId, ValidatorId, WalletId,
};
pub use instruction::{Funding, Instruction, Leg, Quote, Reference, Resource, SelfTrade, Side, TimeInForce};
pub use payment_id::{Identity, LogPosition, PaymentId, Reason, TermsHash};
pub use receipt::{Code, Event, ReceiptList, ReceiptView};
pub use receipt_proof::{ReceiptProof, ReceiptSubtree};
pub use rule_set::RuleSet;
pub use sequence::{FIRST_TRADE_NONCE, SequenceId, SequenceKind, is_trade_nonce};
pub use signing::{PublicKey, Signature, SigningDomain, build_signed_message};
pub use summary::TransactionSummary;
pub use tables::{StateDelta, TableId};
pub use transaction::{Envelope, MalformedTransaction, Transaction, TransactionBody};
pub use validator_set::{Member, ScheduledSet, SetOpening, SetProof, ValidatorChange, ValidatorSet};
