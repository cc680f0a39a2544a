//! Parses JSON-RPC messages and routes each call to its method.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use mesa_api::limits::MAX_BATCH_CALLS;
use mesa_api::methods::*;
use mesa_api::{Commitment, ErrorCode, ReadOptions, Response, RpcError, ServedResponse, Staleness};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::backend::{Backend, RETRY_AFTER_MS, RpcResult, check_limit};
use crate::finalized_reads::ReadResponder;
use crate::freshness::ReadSemantics;
use crate::history::read_history;
use crate::state::{self, StateRead, read_state};
use crate::{proofs, submission};

/// What a call counts against the request budget at least: its task and its response.
const MIN_REQUEST_COST: usize = 2048;
/// While the response budget is exhausted, only results up to this length are sent.
const MAX_RESPONSE_BYTES_UNDER_PRESSURE: usize = 8 << 10;
/// Error messages quote the request, so they are cut to this many characters.
const MAX_MESSAGE_CHARACTERS: usize = 400;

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

/// Where a response goes: the request's id, or null if it could not be read.
#[derive(Clone)]
pub(crate) struct Responder(Option<Box<RawValue>>);

fn convert_json_error(name: ErrorCode, error: &serde_json::Error) -> RpcError {
    let name = if error.is_data() { name } else { ErrorCode::ParseError };
    RpcError::new(name, error.to_string().chars().take(MAX_MESSAGE_CHARACTERS).collect::<String>())
}

impl<'a> Message<'a> {
    pub fn parse(text: &'a [u8]) -> RpcResult<Self> {
        if !text.trim_ascii_start().starts_with(b"[") {
            return Call::parse(text).map(Self::Single);
        }
        let calls: Vec<_> = serde_json::from_slice(text)
            .map_err(|error| convert_json_error(ErrorCode::InvalidRequest, &error))?;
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
    fn parse(text: &'a [u8]) -> RpcResult<Self> {
        let call: Self = serde_json::from_slice(text)
            .map_err(|error| convert_json_error(ErrorCode::InvalidRequest, &error))?;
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

    pub fn get_responder(&self) -> Responder {
        Responder(self.id.map(ToOwned::to_owned))
    }

    pub fn parse_params<P: DeserializeOwned>(&self) -> RpcResult<P> {
        let text = self.params.map(RawValue::get).filter(|text| *text != "[]").unwrap_or("{}");
        if !text.starts_with('{') {
            return Err(RpcError::new(
                ErrorCode::InvalidParams,
                "params is not an object, expected parameters by name",
            ));
        }
        serde_json::from_str(text).map_err(|error| convert_json_error(ErrorCode::InvalidParams, &error))
    }

    /// Separates the read options from the method's own parameters, which allow no unknown field.
    fn parse_read_params<M: ReadMethod>(&self) -> RpcResult<(M, ReadOptions)> {
        let mut params: Map<String, Value> = self.parse_params()?;
        let options = ["commitment", "minContextSlot"]
            .into_iter()
            .filter_map(|name| params.remove_entry(name))
            .collect();
        let parse =
            || Ok((serde_json::from_value(params.into())?, serde_json::from_value(Value::Object(options))?));
        parse().map_err(|error| convert_json_error(ErrorCode::InvalidParams, &error))
    }
}

impl Responder {
    pub const UNKNOWN: Self = Self(None);

    /// Encodes the result of `read`, which a stale validator marks, or withholds if it denies an existence.
    fn encode_read<M: ReadSemantics>(
        &self,
        backend: &Backend,
        read: impl FnOnce() -> RpcResult<Response<M::Output>>,
    ) -> Bytes {
        // Before the read, because a validator that catches up meanwhile has not read its new state.
        let staleness = backend.get_staleness();
        let result = backend.check_absence::<M>(read(), staleness);
        self.encode_response(backend, backend.check_suspension().and(result), staleness)
    }

    pub fn encode_result<T: Serialize>(&self, backend: &Backend, result: RpcResult<Response<T>>) -> Bytes {
        self.encode_response(backend, backend.check_suspension().and(result), None)
    }

    fn encode_response<T: Serialize>(
        &self,
        backend: &Backend,
        result: RpcResult<Response<T>>,
        stale: Option<Staleness>,
    ) -> Bytes {
        #[derive(Serialize)]
        struct Envelope<'a, T> {
            jsonrpc: &'static str,
            id: Option<&'a RawValue>,
            #[serde(skip_serializing_if = "Option::is_none")]
            result: Option<&'a T>,
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<&'a RpcError>,
        }
        let result = result.map(|Response { context, value }| ServedResponse { context, value, stale });
        let (result, error) = (result.as_ref().ok(), result.as_ref().err());
        let budget = &backend.response_budget;
        let is_under_pressure = budget.is_exhausted();
        let response = budget.encode_json(&Envelope { jsonrpc: "2.0", id: self.0.as_deref(), result, error });
        if is_under_pressure && result.is_some() && response.len() > MAX_RESPONSE_BYTES_UNDER_PRESSURE {
            return self
                .encode_error(backend, RpcError::from_full_queue("the response buffer", RETRY_AFTER_MS));
        }
        response
    }

    pub fn encode_error(&self, backend: &Backend, error: RpcError) -> Bytes {
        self.encode_response::<()>(backend, Err(error), None)
    }
}

/// Handles a message and returns its response, or `None` if it holds only notifications.
pub(crate) async fn handle_message(backend: &Arc<Backend>, text: &[u8]) -> Option<Bytes> {
    let message = match Message::parse(text) {
        Ok(message) => message,
        Err(error) => return Some(Responder::UNKNOWN.encode_error(backend, error)),
    };
    let permit = backend.request_bytes.try_acquire_many(message.estimate_cost(text.len()));
    let has_budget = permit.is_ok();
    let calls = match message {
        Message::Single(call) => return handle_call(backend, call, has_budget).await,
        Message::Batch(calls) => calls,
    };
    let responses = join_all(calls.into_iter().map(|text| async move {
        match Call::parse(text.get().as_bytes()) {
            Ok(call) => handle_call(backend, call, has_budget).await,
            Err(error) => Some(Responder::UNKNOWN.encode_error(backend, error)),
        }
    }));
    let responses: Vec<_> = responses.await.into_iter().flatten().collect();
    (!responses.is_empty())
        .then(|| backend.response_budget.charge_buffer([b"[", &responses.join(&b',')[..], b"]"].concat()))
}

async fn handle_call(backend: &Arc<Backend>, call: Call<'_>, has_budget: bool) -> Option<Bytes> {
    let result = if has_budget {
        route_call(backend, &call).await
    } else {
        Err(RpcError::from_full_queue("the request buffer", RETRY_AFTER_MS))
    };
    call.id.map(|_| result.unwrap_or_else(|error| call.get_responder().encode_error(backend, error)))
}

type ReadHandler<M> = fn(&Backend, M, Commitment) -> RpcResult<Response<<M as Method>::Output>>;

/// Answers a read whose work is small and bounded on the connection's task.
async fn read_inline<M: ReadSemantics>(
    backend: &Backend,
    call: &Call<'_>,
    read: ReadHandler<M>,
) -> RpcResult<Bytes> {
    let (method, options) = call.parse_read_params()?;
    backend.wait_until_readable::<M>(options).await?;
    Ok(call.get_responder().encode_read::<M>(backend, || read(backend, method, options.commitment)))
}

/// Prepares `call` if it is a valid request for an inline read that needs a read barrier.
pub(crate) fn prepare_finalized_read(call: &Call<'_>) -> Option<ReadResponder> {
    fn prepare_read<M: StateRead + ReadSemantics>(call: &Call<'_>) -> Option<ReadResponder> {
        let (method, options) = call.parse_read_params::<M>().ok()?;
        (options == ReadOptions::FINALIZED && call.id.is_some()).then(|| {
            let responder = call.get_responder();
            Box::new(move |backend: &Backend, barrier: RpcResult<()>| {
                let read = || barrier.and_then(|()| read_state(backend, method, Commitment::Finalized));
                responder.encode_read::<M>(backend, read)
            }) as ReadResponder
        })
    }
    // Only methods with small parameters and results, so that a batch neither holds the task nor fills the outbox.
    match &*call.method {
        GetSlot::NAME => prepare_read::<GetSlot>(call),
        GetBalance::NAME => prepare_read::<GetBalance>(call),
        _ => None,
    }
}

/// Answers and encodes a read on a blocking thread.
async fn read_blocking<M: ReadSemantics>(
    backend: &Arc<Backend>,
    call: &Call<'_>,
    read: ReadHandler<M>,
) -> RpcResult<Bytes> {
    let (method, options) = call.parse_read_params()?;
    backend.wait_until_readable::<M>(options).await?;
    let responder = call.get_responder();
    backend
        .run_blocking(move |backend| {
            Ok(responder.encode_read::<M>(backend, || read(backend, method, options.commitment)))
        })
        .await
}

async fn route_call(backend: &Arc<Backend>, call: &Call<'_>) -> RpcResult<Bytes> {
    let responder = call.get_responder();
    match &*call.method {
        GetStatus::NAME => call.parse_params().map(|GetStatus {}| {
            responder.encode_response(backend, Ok(state::get_status(backend)), backend.get_staleness())
        }),
        GetGenesis::NAME => call
            .parse_params()
            .map(|GetGenesis {}| responder.encode_response(backend, Ok(state::get_genesis(backend)), None)),
        Submit::NAME => Ok(responder
            .encode_result(backend, submission::submit_transactions(backend, call.parse_params()?).await)),
        SubmitAndWait::NAME => Ok(responder
            .encode_result(backend, submission::submit_and_wait(backend, call.parse_params()?).await)),
        GetSlot::NAME => read_inline::<GetSlot>(backend, call, read_state).await,
        GetBalance::NAME => read_inline::<GetBalance>(backend, call, read_state).await,
        GetBalances::NAME => read_inline::<GetBalances>(backend, call, read_state).await,
        GetNonces::NAME => read_inline::<GetNonces>(backend, call, read_state).await,
        GetWallet::NAME => read_inline::<GetWallet>(backend, call, read_state).await,
        GetAssets::NAME => read_inline::<GetAssets>(backend, call, read_state).await,
        GetMarkets::NAME => read_inline::<GetMarkets>(backend, call, read_state).await,
        GetBook::NAME => read_blocking::<GetBook>(backend, call, read_state).await,
        GetOrders::NAME => read_blocking::<GetOrders>(backend, call, read_state).await,
        GetHolds::NAME => read_blocking::<GetHolds>(backend, call, read_state).await,
        GetTransaction::NAME => read_blocking::<GetTransaction>(backend, call, read_history).await,
        GetTransactionStatuses::NAME => read_blocking(backend, call, Backend::read_statuses).await,
        LookUpTransaction::NAME => read_blocking(backend, call, Backend::look_up_transaction).await,
        GetGenesisBalance::NAME => read_blocking::<GetGenesisBalance>(backend, call, read_history).await,
        GetTransactionByNonce::NAME => {
            read_blocking::<GetTransactionByNonce>(backend, call, read_history).await
        }
        GetHistory::NAME => read_blocking::<GetHistory>(backend, call, read_history).await,
        FindTransactions::NAME => read_blocking::<FindTransactions>(backend, call, read_history).await,
        GetBlock::NAME => read_blocking::<GetBlock>(backend, call, read_history).await,
        FindHeight::NAME => read_blocking::<FindHeight>(backend, call, read_history).await,
        GetRawBlocks::NAME => read_blocking::<GetRawBlocks>(backend, call, read_history).await,
        GetReceiptProof::NAME => read_blocking::<GetReceiptProof>(backend, call, read_history).await,
        GetAccountProof::NAME => {
            let (method, options) = call.parse_read_params()?;
            backend.wait_until_readable::<GetAccountProof>(options).await?;
            let proof = Box::pin(proofs::prove_account(backend, method, options.commitment)).await;
            Ok(responder.encode_read::<GetAccountProof>(backend, || proof))
        }
        name @ (StreamTransactions::NAME | Subscribe::NAME | Unsubscribe::NAME) => Err(RpcError::new(
            ErrorCode::MethodNotFound,
            format!("{name} needs a WebSocket and cannot be part of a batch"),
        )),
        name => {
            let name: String = name.chars().take(MAX_MESSAGE_CHARACTERS).collect();
            Err(RpcError::new(ErrorCode::MethodNotFound, format!("method {name:?} does not exist")))
        }
    }
}
