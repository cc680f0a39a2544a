//! A history, decoded into the API's types.

mod answer;
mod views;

use std::collections::{BTreeMap, HashMap};

use anyhow::Context as _;
use mesa_api::encoding::Base64;
use mesa_api::methods::{StreamTransactions, Submit, SubmitAndWait, Subscribe};
use mesa_api::{Context, Method, ReadOptions, RpcError, ServerMessage, Staleness};
use mesa_types::{Transaction, TransactionBody, TransactionId};
use serde::Deserialize;
use serde_json::Value;

pub use self::answer::Answer;
use crate::history::{Defect, Entry, Header, Reply};

/// Where and when a response arrived.
#[derive(Clone, Copy)]
pub struct Source {
    pub line_number: u64,
    pub validator: usize,
    pub time_us: u64,
}

impl std::fmt::Display for Source {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { line_number, validator, time_us } = self;
        write!(formatter, "line {line_number} (validator {validator}, {:.3} s)", *time_us as f64 / 1e6)
    }
}

pub struct SignedTransaction {
    pub body: TransactionBody,
    pub bytes: Base64,
    pub defect: Option<Defect>,
    /// A height that was confirmed before the transaction existed.
    pub prior_height: u64,
    /// The line of the `Signed` entry. Every response on an earlier line arrived before the transaction was sent.
    pub line_number: u64,
    /// The start of each request that carried the transaction, whether or not it got a response.
    pub submission_times_us: Vec<u64>,
}

/// A call with a result.
pub struct Call {
    pub source: Source,
    pub invoked_us: u64,
    /// `None` unless the method is a read.
    pub options: Option<ReadOptions>,
    pub context: Context,
    pub stale: Option<Staleness>,
    pub answer: Answer,
    pub is_audit: bool,
    /// The WebSocket that carried the call, or `None` for HTTP.
    pub connection: Option<u64>,
}

/// A call with a JSON-RPC error.
pub struct FailedCall {
    pub source: Source,
    pub invoked_us: u64,
    pub method: String,
    /// Null for the first request of a WebSocket.
    pub params: Value,
    pub error: RpcError,
}

pub enum SocketRequest {
    Subscribe(Subscribe),
    Stream { first_sequence: u64, ids: Vec<TransactionId>, early_outcomes: bool },
}

/// One WebSocket connection.
pub struct Socket {
    pub validator: usize,
    pub request: SocketRequest,
    /// The context of the request's response.
    pub context: Option<Context>,
    pub messages: Vec<(Source, ServerMessage)>,
}

pub struct Observations {
    pub header: Header,
    pub transactions: HashMap<TransactionId, SignedTransaction>,
    pub calls: Vec<Call>,
    pub failed_calls: Vec<FailedCall>,
    pub sockets: BTreeMap<u64, Socket>,
    /// The responses that do not match the API's schema, with the cause.
    pub malformed_responses: Vec<(Source, String)>,
    pub transport_error_count: u64,
    pub workload_end_us: Option<u64>,
    pub audit_start_us: Option<u64>,
    highest_height: u64,
}

impl Observations {
    pub fn from_entries(
        header: Header,
        entries: impl IntoIterator<Item = anyhow::Result<Entry>>,
    ) -> anyhow::Result<Self> {
        let mut observations = Self {
            highest_height: header.initial_height,
            header,
            transactions: HashMap::new(),
            calls: Vec::new(),
            failed_calls: Vec::new(),
            sockets: BTreeMap::new(),
            malformed_responses: Vec::new(),
            transport_error_count: 0,
            workload_end_us: None,
            audit_start_us: None,
        };
        for (entry, line_number) in entries.into_iter().zip(2..) {
            observations.add_entry(entry?, line_number).with_context(|| format!("line {line_number}"))?;
        }
        Ok(observations)
    }

    fn add_entry(&mut self, entry: Entry, line_number: u64) -> anyhow::Result<()> {
        let chain_id = self.header.genesis.chain_id;
        if let Entry::Call { invoked_us: time_us, method, params, .. }
        | Entry::SocketOpened { time_us, method, params, .. } = &entry
            && [Submit::NAME, SubmitAndWait::NAME, StreamTransactions::NAME].contains(&method.as_str())
        {
            for id in answer::compute_ids(&chain_id, &Vec::deserialize(&params["transactions"])?)? {
                self.transactions.entry(id).and_modify(|signed| signed.submission_times_us.push(*time_us));
            }
        }
        match entry {
            Entry::Signed { transaction: bytes, defect } => {
                let transaction = Transaction::decode(&bytes.0)?;
                let (id, body) = (transaction.compute_id(&chain_id), transaction.body);
                let prior_height = self.highest_height;
                self.transactions.entry(id).or_insert(SignedTransaction {
                    body,
                    bytes,
                    defect,
                    prior_height,
                    line_number,
                    submission_times_us: Vec::new(),
                });
            }
            Entry::Call { reply: Reply::TransportError(_), .. } => self.transport_error_count += 1,
            Entry::Call {
                validator,
                invoked_us,
                completed_us,
                method,
                params,
                reply: Reply::Body(body),
                connection,
            } => {
                let source = Source { line_number, validator, time_us: completed_us };
                if let Err(error) = self.add_call(source, invoked_us, connection, &method, params, &body) {
                    self.malformed_responses.push((source, format!("{method}: {error}")));
                }
            }
            Entry::SocketOpened { connection, validator, method, params, .. } => {
                let request = if method == Subscribe::NAME {
                    SocketRequest::Subscribe(Subscribe::deserialize(params)?)
                } else {
                    let StreamTransactions { first_sequence, transactions, early_outcomes, .. } =
                        Deserialize::deserialize(params)?;
                    SocketRequest::Stream {
                        first_sequence,
                        ids: answer::compute_ids(&chain_id, &transactions)?,
                        early_outcomes,
                    }
                };
                self.sockets
                    .insert(connection, Socket { validator, request, context: None, messages: Vec::new() });
            }
            Entry::SocketMessage { connection, time_us, message } => {
                let socket = self.sockets.get_mut(&connection).context("the connection was never opened")?;
                let source = Source { line_number, validator: socket.validator, time_us };
                let result = if let Some(error) = message.get("error") {
                    let method = "WebSocket request".to_owned();
                    RpcError::deserialize(error).map(|error| {
                        self.failed_calls.push(FailedCall {
                            source,
                            invoked_us: time_us,
                            method,
                            params: Value::Null,
                            error,
                        })
                    })
                } else if let Some(result) = message.get("result") {
                    Context::deserialize(&result["context"]).map(|context| socket.context = Some(context))
                } else {
                    ServerMessage::deserialize(&message)
                        .map(|message| socket.messages.push((source, message)))
                };
                self.malformed_responses.extend(result.err().map(|error| (source, error.to_string())));
            }
            Entry::SocketClosed { .. } => {}
            Entry::WorkloadEnded { time_us } => self.workload_end_us = Some(time_us),
            Entry::AuditStarted { time_us } => self.audit_start_us = Some(time_us),
        }
        Ok(())
    }

    fn add_call(
        &mut self,
        source: Source,
        invoked_us: u64,
        connection: Option<u64>,
        method: &str,
        mut params: Value,
        body: &Value,
    ) -> anyhow::Result<()> {
        if let Some(error) = body.get("error") {
            let (method, error) = (method.to_owned(), RpcError::deserialize(error)?);
            self.failed_calls.push(FailedCall { source, invoked_us, method, params, error });
            return Ok(());
        }
        let is_read = !method.starts_with("submit") && !["getStatus", "getSetProofs"].contains(&method);
        let options = is_read.then(|| ReadOptions::deserialize(&params)).transpose()?;
        if let Some(fields) = params.as_object_mut() {
            fields.retain(|name, _| name != "commitment" && name != "minContextSlot");
        }
        let context = Context::deserialize(&body["result"]["context"])?;
        let answer =
            answer::decode_answer(&self.header.genesis.chain_id, method, &params, &body["result"]["value"])?;
        self.highest_height = self.highest_height.max(context.height);
        let stale = Deserialize::deserialize(&body["result"]["stale"])?;
        let is_audit = self.audit_start_us.is_some();
        self.calls.push(Call { source, invoked_us, options, context, stale, answer, is_audit, connection });
        Ok(())
    }
}
