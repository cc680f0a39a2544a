//! Stable error codes and the JSON-RPC error object.

use std::fmt::Display;

macro_rules! define_error_codes {
    ($(#[doc = $description:literal] $name:ident = $number:literal,)*) => {
        /// The cause of an error. Names and numbers never change.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorCode {
            $(#[doc = $description] $name = $number,)*
            /// An error of a later release. [`RpcError::code`] has its number.
            #[serde(other)]
            #[schemars(skip)]
            Unknown = 0,
        }

        impl ErrorCode {
            /// Every code with its description.
            pub const ALL: &[(Self, &str)] = &[$((Self::$name, $description.trim_ascii()),)*];
        }
    };
}

define_error_codes! {
    /// The request is not JSON.
    ParseError = -32700,
    /// The request is not a JSON-RPC 2.0 request.
    InvalidRequest = -32600,
    /// The method does not exist on this transport.
    MethodNotFound = -32601,
    /// A parameter is missing, unknown or of the wrong type.
    InvalidParams = -32602,
    /// The validator could not read its own storage, or withholds an answer that failed a check.
    InternalError = -32603,
    /// The bytes are not exactly one transaction.
    Malformed = 1000,
    /// A signature does not verify on this chain.
    InvalidSignature = 1001,
    /// The expiry slot has passed.
    Expired = 1002,
    /// The fee is below the minimum.
    FeeTooLow = 1004,
    /// The fee account is not the fee payer's account in asset 0, or cannot pay the fee.
    FeeUnaffordable = 1005,
    /// A signer's wallet does not exist.
    UnknownSigner = 1006,
    /// A key is not permitted to sign this transaction for its wallet.
    UnauthorizedKey = 1007,
    /// The nonce is consumed in a block that has not reached the commitment.
    NonceConsumed = 1008,
    /// The nonce is further ahead of the wallet's than the validator holds.
    NonceTooFarAhead = 1009,
    /// Another pending transaction has this nonce.
    NonceConflict = 1010,
    /// A signer's policy requires the signatures of more guardians.
    ApprovalRequired = 1011,
    /// A queue is full. Retry after `retryAfterMs`.
    Overloaded = 2000,
    /// The validator stopped voting because two results differ.
    Halted = 2001,
    /// The validator is behind the network, or cannot tell whether it is.
    CatchingUp = 2002,
    /// No quorum answered the round of a finalized read.
    QuorumUnavailable = 2003,
    /// The awaited slot or commitment was not reached in time.
    Timeout = 2004,
    /// The validator does not store or has not indexed the requested blocks.
    HistoryUnavailable = 2005,
    /// The requested object does not exist.
    NotFound = 3000,
    /// The request exceeds a stated limit.
    LimitExceeded = 3001,
    /// The client read too slowly, and the server closes the connection.
    SlowConsumer = 3002,
    /// The chain has ended, and `actual` is the chain id of its successor.
    ChainEnded = 3003,
    /// The node is private, and an access token is missing, invalid or expired.
    Unauthorized = 3004,
    /// The node is private, and the connection's tokens do not cover the request.
    Forbidden = 3005,
}

const RETRYABLE_NUMBERS: std::ops::Range<i32> = 2000..3000;

impl ErrorCode {
    /// Whether the same request may succeed later or on another validator.
    pub fn is_retryable(self) -> bool {
        RETRYABLE_NUMBERS.contains(&(self as i32)) || matches!(self, Self::InternalError | Self::SlowConsumer)
    }
}

impl Display for ErrorCode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        serde::Serialize::serialize(self, formatter)
    }
}

define_objects! {
    /// A JSON-RPC error object.
    #[derive(thiserror::Error)]
    pub struct RpcError {
        /// The number of `data.name`.
        pub code: i32,
        /// A description for people. Its wording may change.
        pub message: String,
        /// The fields for programs.
        pub data: ErrorData,
    }

    /// The machine-readable part of an error.
    pub struct ErrorData {
        /// The cause.
        pub name: ErrorCode,
        /// The value or bound that the server requires.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub expected: Option<String>,
        /// The value that the server found.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub actual: Option<String>,
        /// The suggested delay before a retry.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub retry_after_ms: Option<u64>,
        /// If the unavailable history is pruned: the highest block time that the node pruned, in Unix milliseconds.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pruned_timestamp_ms: Option<u64>,
        /// True if no node of this chain stores or indexes the unavailable history, so a retry does not help.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub is_permanent: Option<bool>,
        /// In an error that ends a search of `findTransactions`: the page's `isRestricted` for the searched blocks.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub is_restricted: Option<bool>,
    }
}

impl Display for RpcError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.data.name {
            ErrorCode::Unknown => write!(formatter, "{} (unknown error {})", self.message, self.code),
            name => write!(formatter, "{} ({name})", self.message),
        }
    }
}

impl RpcError {
    /// Like [`ErrorCode::is_retryable`], and classifies an unknown error by its number.
    pub fn is_retryable(&self) -> bool {
        self.data.name.is_retryable() || RETRYABLE_NUMBERS.contains(&self.code)
    }

    /// Builds an error without values.
    pub fn new(name: ErrorCode, message: impl Into<String>) -> Self {
        let data = ErrorData {
            name,
            expected: None,
            actual: None,
            retry_after_ms: None,
            pruned_timestamp_ms: None,
            is_permanent: None,
            is_restricted: None,
        };
        Self { code: name as i32, message: message.into(), data }
    }

    /// Builds the error "`subject` is `actual`, expected `relation` `expected`".
    pub fn from_values(
        name: ErrorCode,
        subject: &str,
        actual: impl Display,
        relation: &str,
        expected: impl Display,
    ) -> Self {
        let separator = if relation.is_empty() { "" } else { " " };
        let mut error =
            Self::new(name, format!("{subject} is {actual}, expected {relation}{separator}{expected}"));
        error.data.expected = Some(expected.to_string());
        error.data.actual = Some(actual.to_string());
        error
    }

    /// Builds an `overloaded` error for the queue called `queue_name`.
    pub fn from_full_queue(queue_name: &str, retry_after_ms: u64) -> Self {
        let mut error =
            Self::new(ErrorCode::Overloaded, format!("{queue_name} is full, retry in {retry_after_ms} ms"));
        error.data.retry_after_ms = Some(retry_after_ms);
        error
    }

    /// Builds a `history_unavailable` error for history that no node of this chain can serve.
    pub fn from_permanent_gap(message: String) -> Self {
        let mut error = Self::new(ErrorCode::HistoryUnavailable, message);
        error.data.is_permanent = Some(true);
        error
    }

    /// Returns the cause.
    pub fn get_name(&self) -> ErrorCode {
        self.data.name
    }
}
