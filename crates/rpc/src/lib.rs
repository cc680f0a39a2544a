//! The JSON-RPC server of a validator (`docs/api.md`).
//!
//! Reads come from the [`ChainStore`](mesa_storage::ChainStore), and everything else from the [`Node`]. The server
//! keeps no record of a transaction beyond who waits for it: every outcome is read off the confirmed chain.

mod acceptor;
mod access;
mod admission;
mod backend;
mod block_time;
mod client;
mod client_table;
mod config;
mod cursors;
mod dispatch;
mod ended_chain;
mod endpoint;
mod fair_queue;
mod finalized_reads;
mod follower;
mod freshness;
mod history;
mod internal_session;
mod large_messages;
mod listener;
mod lookups;
mod method_metrics;
mod node;
mod origin;
mod outcomes;
mod page_completeness;
mod past_balances;
mod proofs;
mod read_pool;
mod records;
mod request;
mod responder;
mod send_queue;
mod server;
mod session;
mod signed_height;
mod signed_response;
mod state;
mod statistics;
mod statuses;
mod store_records;
mod stream;
mod submission;
mod subscription;
mod subscription_table;
mod tls;
mod topics;
mod tracker;
mod websocket;

pub use access::Access;
pub use client::Resource;
pub use config::RpcConfig;
pub use follower::{FOLLOWER_QUERY, FollowerSocket};
pub use freshness::read_uptime;
pub use internal_session::InternalSession;
pub use listener::serve_routes;
pub use method_metrics::MethodMetrics;
pub use node::{Admission, Node, PendingStatus, Refusal, Unavailable};
pub use server::{AnswerObserver, RpcServer};
pub use statistics::{ResourceStatistics, RpcStatistics};
pub use store_records::StoreRecords;
pub use tls::{ServerTls, TlsFiles};
