//! The Rust client of the JSON-RPC API (`docs/api.md`).
//!
//! - [`Connection`] makes typed calls to one validator.
//! - [`open_stream`] submits transactions at high rates.

mod connection;
mod error;
mod socket;
mod stream;

pub use connection::Connection;
pub use error::ClientError;
pub use mesa_api as api;
pub use stream::{StreamEvent, StreamReceiver, StreamSender, open_stream};
