//! The JSON-RPC server of a validator (`docs/api.md`).

mod node;

pub use node::{Admission, Node, PendingTransaction, Refusal, Unavailable};
