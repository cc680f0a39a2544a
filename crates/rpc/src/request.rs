//! Parses JSON-RPC messages and their parameters.

use std::borrow::Cow;

use mesa_api::limits::MAX_BATCH_CALLS;
use mesa_api::{ErrorCode, ReadMethod, ReadOptions, RpcError};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::backend::{RpcResult, check_limit};

/// What a call counts against the request budget at least: its task and its response.
const MIN_REQUEST_COST: usize = 2048;
/// Error messages quote the request, so they are cut to this many characters.
pub(crate) const MAX_MESSAGE_CHARACTERS: usize = 400;

/// One JSON-RPC request.
#[derive(Deserialize)]
pub(crate) struct Call<'a> {
    #[serde(borrow)]
    jsonrpc: Cow<'a, str>,
    /// Absent in a notification, which gets no response.
    #[serde(borrow, default, deserialize_with = "deserialize_present")]
    pub id: Option<&'a RawValue>,
    #[serde(borrow)]
    pub method: Cow<'a, str>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
    /// Asks a validator to sign the response together with this.
    pub challenge: Option<mesa_types::Hash>,
}

fn deserialize_present<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

/// A request or a JSON-RPC batch of them.
pub(crate) enum Message<'a> {
    Single(Call<'a>),
    Batch(Vec<&'a RawValue>),
}

fn convert_json_error(name: ErrorCode, error: &serde_json::Error) -> RpcError {
    RpcError::new(name, error.to_string().chars().take(MAX_MESSAGE_CHARACTERS).collect::<String>())
}

/// The first error does not show whether `text` is JSON: a wrong type can precede a syntax error, and the parser reports
/// a number that is out of range as one.
fn parse_request<'a, T: Deserialize<'a>>(text: &'a [u8]) -> RpcResult<T> {
    serde_json::from_slice(text).map_err(|error| match serde_json::from_slice::<&RawValue>(text) {
        Ok(_) => convert_json_error(ErrorCode::InvalidRequest, &error),
        Err(error) => convert_json_error(ErrorCode::ParseError, &error),
    })
}

impl<'a> Message<'a> {
    pub fn parse(text: &'a [u8]) -> RpcResult<Self> {
        if !text.trim_ascii_start().starts_with(b"[") {
            return Call::parse(text).map(Self::Single);
        }
        let calls: Vec<_> = parse_request(text)?;
        if calls.is_empty() {
            return Err(RpcError::from_values(ErrorCode::InvalidRequest, "the call count", 0, "at least", 1));
        }
        check_limit("the call count", calls.len(), MAX_BATCH_CALLS).map(|()| Self::Batch(calls))
    }

    /// Returns the memory that the message may use while it is handled.
    pub fn estimate_cost(&self, text_length: usize) -> u32 {
        let call_count = if let Self::Batch(calls) = self { calls.len() } else { 1 };
        text_length.max(call_count * MIN_REQUEST_COST) as u32
    }
}

impl<'a> Call<'a> {
    pub fn parse(text: &'a [u8]) -> RpcResult<Self> {
        let call: Self = parse_request(text)?;
        if call.jsonrpc != "2.0" || !text.trim_ascii_start().starts_with(b"{") {
            return Err(RpcError::new(
                ErrorCode::InvalidRequest,
                r#"the request is not an object with "jsonrpc": "2.0""#,
            ));
        }
        if call.id.is_some_and(|id| id.get().starts_with(['{', '[', 't', 'f'])) {
            return Err(RpcError::new(ErrorCode::InvalidRequest, "id is not a number, a string or null"));
        }
        Ok(call)
    }

    /// Returns the JSON text of the parameters.
    pub fn get_params(&self) -> &'a str {
        self.params.map(RawValue::get).filter(|text| *text != "[]").unwrap_or("{}")
    }

    pub fn parse_params<P: DeserializeOwned>(&self) -> RpcResult<P> {
        parse_params(self.get_params())
    }
}

pub(crate) fn parse_params<P: DeserializeOwned>(text: &str) -> RpcResult<P> {
    if !text.starts_with('{') {
        return Err(RpcError::new(
            ErrorCode::InvalidParams,
            "params is not an object, expected parameters by name",
        ));
    }
    serde_json::from_str(text).map_err(|error| convert_json_error(ErrorCode::InvalidParams, &error))
}

/// Separates the read options from the method's own parameters, which allow no unknown field.
pub(crate) fn parse_read_params<M: ReadMethod>(text: &str) -> RpcResult<(M, ReadOptions)> {
    let mut params: Map<String, Value> = parse_params(text)?;
    let options =
        ["commitment", "minContextSlot"].into_iter().filter_map(|name| params.remove_entry(name)).collect();
    let parse =
        || Ok((serde_json::from_value(params.into())?, serde_json::from_value(Value::Object(options))?));
    parse().map_err(|error| convert_json_error(ErrorCode::InvalidParams, &error))
}
