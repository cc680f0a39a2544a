//! The methods, JSON types and error codes of the JSON-RPC API (`docs/api.md`), shared by the server and the
//! client. Field names are camelCase, amounts are decimal strings, and binary encodings are base64.

/// Defines JSON objects with camelCase field names.
macro_rules! define_objects {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
        #[serde(rename_all = "camelCase")]
        $item
    )*};
}

/// Defines JSON objects whose `$tag` field holds the snake_case name of the variant.
macro_rules! define_unions {
    ($tag:literal, $($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
        #[serde(tag = $tag, rename_all = "snake_case", rename_all_fields = "camelCase")]
        $item
    )*};
}

mod address;
mod blocks;
mod context;
pub mod encoding;
mod error;
mod events;
pub mod limits;
pub mod methods;
mod notifications;
mod openrpc;
mod order_updates;
mod payments;
mod postings;
mod proofs;
mod signed_height;
mod signed_response;
mod state;
mod status;
mod succession;
mod token;
mod transactions;

pub use address::{AddressError, InheritedAddresses, WalletAddress, WalletName, parse_predecessor};
pub use blocks::*;
pub use context::*;
pub use encoding::IdPrefix;
pub use error::*;
pub use events::*;
pub use methods::{Method, ReadMethod};
pub use notifications::*;
pub use openrpc::build_openrpc_document;
pub use order_updates::*;
pub use payments::*;
pub use postings::*;
pub use proofs::*;
pub use signed_height::*;
pub use signed_response::*;
pub use state::*;
pub use status::*;
pub use succession::*;
pub use token::*;
pub use transactions::*;

/// The address on which the first validator of a local cluster serves the API.
pub const DEFAULT_RPC_ADDRESS: &str = "127.0.0.1:8900";
