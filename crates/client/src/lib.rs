//! The Rust client of the JSON-RPC API (`docs/api.md`).
//!
//! - [`Wallet`] signs instructions, manages nonces and gives every transaction a final [`Outcome`].
//! - [`Wallet::submit_payment`] pays an id at most once, from any number of workers.
//! - [`Client`] calls whichever of several validators answers, checks proofs and opens [`Subscription`]s.
//! - [`TransactionTracker`] follows signed transactions to a proven end. Both of the above submit through it.
//! - [`Signer`] lets an HSM or a key service sign.
//! - [`Draft`] collects the signatures of a sponsor, guardians or other payers from several machines.
//! - [`Connection`] makes typed calls to one validator, without retries.
//! - [`start_forwarder`] submits pre-signed transactions at high rates, through the best of several validators.
//! - [`open_stream`] submits them to one validator.
//! - [`open_read_pipeline`] reads at high rates.
//!
//! `examples/` holds a wallet and a market maker.

mod access;
mod book;
mod catalog;
mod chain_selection;
mod checks;
mod client;
mod confirmation;
mod connection;
mod cursor;
mod deadlines;
mod draft;
mod ended_chain;
mod error;
mod failover;
mod forwarder;
mod headers;
mod holds;
mod item_limit;
mod node_retries;
mod nonces;
mod orders;
mod outcome;
mod past_balances;
mod predecessor;
mod prober;
mod proof;
mod read_pipeline;
mod refusal;
mod response_signers;
mod result_proof;
pub mod routing;
mod rules_version;
mod searches;
mod signer;
mod slot_bound;
mod socket;
mod stream;
mod subscription;
mod tls;
mod tracker;
mod validator_change;
mod validator_sets;
mod wallet;
mod wallet_keys;
mod withheld_proofs;

pub use access::{add_process_chain, add_process_key, sign_challenge};
pub use book::LocalBook;
pub use catalog::VerifiedCatalog;
pub use client::{Client, ClientOptions};
pub use connection::Connection;
pub use cursor::Cursor;
pub use deadlines::{build_expiring_order, build_hold, build_scheduled_cancel};
pub use draft::Draft;
pub use error::ClientError;
pub use forwarder::{
    Forwarder, ForwarderEvent, ForwarderEvents, ForwarderOptions, StreamEnding, start_forwarder,
    start_forwarder_with_key,
};
pub use mesa_api as api;
pub use orders::LocalOrders;
pub use outcome::{Outcome, Resolution, SignedTransaction};
pub use proof::{verify_account_proof, verify_receipt_proof};
pub use read_pipeline::{ReadReceiver, ReadSender, open_read_pipeline};
pub use result_proof::ProofRoot;
pub use signer::{CommandSigner, Signer, SigningMessage, authorize_transactions};
pub use socket::{NodeStream, connect_stream, connect_websocket, redact_address};
pub use stream::{StreamEvent, StreamReceiver, StreamSender, open_stream};
pub use subscription::Subscription;
pub use subscription::postings::{PostingBatch, PostingFeed};
pub use tls::{TlsOptions, set_node_tls, set_process_tls};
pub use tracker::{TransactionState, TransactionTracker};
pub use validator_change::{build_approval, check_change};
pub use wallet::payments::{
    LogStart, PAYMENT_ID_RULES_VERSION, PaymentCosts, PaymentKey, PaymentOptions, PaymentOutcome,
    hash_payment_id,
};
pub use wallet::{Revocation, Wallet, add_salt, generate_salt};
