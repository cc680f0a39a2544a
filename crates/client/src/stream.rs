//! Streaming submission: many transactions in flight on one socket, and one notification per block.

use std::fmt::Write;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures_util::SinkExt;
use mesa_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_REQUEST_BYTES};
use mesa_api::methods::{Authenticate, GetChallenge, GetGenesis, StreamTransactions};
use mesa_api::{BlockOutcomes, Method, Refusals, ServerMessage, Watermark};
use mesa_crypto::SigningKey;
use mesa_types::transaction::MAX_TRANSACTION_BYTES;
use mesa_types::{ChainId, WalletId};
use parking_lot::Mutex;
use tokio_tungstenite::tungstenite::Message;

use crate::ClientError;
use crate::access::sign_challenge;
use crate::checks::{SentSequences, SentTransaction};
use crate::connection::{
    PROBE_ID, Request, decode_probe_reply, decode_response, encode_probe, find_response_id,
};
use crate::routing::ProbeReply;
use crate::socket::{CONNECT_TIMEOUT, SocketReader, SocketWriter, open_socket};

/// A message of this length still has room for the longest transaction.
const MESSAGE_TARGET_BYTES: usize = MAX_REQUEST_BYTES - 2 * MAX_TRANSACTION_BYTES;

/// Opens a submission stream to the validator at `address`. Neither half spawns a task.
///
/// While the connection lasts, each sequence number is reported exactly once, in `Outcomes` or `Refusals`.
/// After an error, send the unreported transactions again on a new stream: that is safe. An outcome whose id is not
/// that of the transaction sent under its number is an error. Before signing a `superseded` payment again, confirm
/// that with [`Client::find_outcome`](crate::Client::find_outcome).
pub async fn open_stream(address: &str) -> Result<(StreamSender, StreamReceiver), ClientError> {
    let (mut writer, mut reader) = open_socket(address).await?;
    let chain_id = call_method(address, &mut writer, &mut reader, GetGenesis {}).await?.chain_id;
    let sequences = Arc::default();
    Ok((
        StreamSender {
            address: address.to_owned(),
            writer,
            early_outcomes: false,
            chain_id,
            sequences: Arc::clone(&sequences),
        },
        StreamReceiver { reader, sequences },
    ))
}

/// Calls `method` on a socket that awaits no other message.
async fn call_method<M: Method>(
    address: &str,
    writer: &mut SocketWriter,
    reader: &mut SocketReader,
    method: M,
) -> Result<M::Output, ClientError> {
    let sent = writer.send(Message::text(Request::encode(0, M::NAME, method))).await;
    sent.map_err(|error| ClientError::from_transport(address, error))?;
    let text = tokio::time::timeout(CONNECT_TIMEOUT, reader.read_text()).await;
    let text = text.map_err(|error| ClientError::from_transport(address, error))??;
    Ok(decode_response(&text)?.value)
}

/// The sending half of a submission stream.
pub struct StreamSender {
    address: String,
    writer: SocketWriter,
    early_outcomes: bool,
    chain_id: ChainId,
    sequences: Arc<Mutex<SentSequences>>,
}

/// The receiving half of a submission stream. The server disconnects a client that does not read it.
pub struct StreamReceiver {
    reader: SocketReader,
    sequences: Arc<Mutex<SentSequences>>,
}

/// A report on streamed transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// A confirmed block ended these transactions. A retry may name an earlier block.
    Outcomes(BlockOutcomes),
    /// The validator did not admit these transactions.
    Refusals(Refusals),
    /// Every outcome up to this height is finalized.
    Finalized(Watermark),
}

#[expect(clippy::large_enum_variant, reason = "nearly every event is the largest variant")]
pub(crate) enum StreamMessage {
    Event(StreamEvent),
    Reply(ProbeReply),
}

impl StreamSender {
    /// Lets a validator that lags report the outcomes of later transactions before its own state includes their block.
    /// To read what such a transaction wrote, pass the outcome's slot as `min_context_slot`.
    pub fn set_early_outcomes(&mut self, early_outcomes: bool) {
        self.early_outcomes = early_outcomes;
    }

    /// Sends `transactions`, numbered from `first_sequence`, in as many messages as the limits require.
    pub async fn send_transactions(
        &mut self,
        first_sequence: u64,
        transactions: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), ClientError> {
        self.feed_transactions(first_sequence, transactions, false, &mut false).await?;
        self.flush_messages().await
    }

    /// Like [`Self::send_transactions`], for transactions that were submitted to another node. A gateway only reports
    /// those that execute within a second, and refuses the others. A validator ends the stream with an error.
    pub async fn send_standby_copies(
        &mut self,
        first_sequence: u64,
        transactions: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), ClientError> {
        self.feed_transactions(first_sequence, transactions, true, &mut false).await?;
        self.flush_messages().await
    }

    /// Asks whether the node accepts [`Self::send_standby_copies`], before the first transaction.
    pub(crate) async fn check_standby(&mut self, receiver: &mut StreamReceiver) -> Result<bool, ClientError> {
        let method = StreamTransactions {
            first_sequence: 0,
            transactions: vec![],
            early_outcomes: false,
            is_standby: true,
        };
        match call_method(&self.address, &mut self.writer, &mut receiver.reader, method).await {
            Err(ClientError::Rpc(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub(crate) fn check_chain(&self, expected: ChainId) -> Result<(), ClientError> {
        let (address, actual) = (self.address.clone(), self.chain_id);
        (actual == expected).then_some(()).ok_or(ClientError::WrongChain { address, expected, actual })
    }

    /// Presents a token of `key`, which `wallet` has, before the first transaction. A node without tokens is no error.
    pub(crate) async fn present_token(
        &mut self,
        receiver: &mut StreamReceiver,
        key: &SigningKey,
        wallet: WalletId,
    ) -> Result<(), ClientError> {
        let (address, writer, reader) = (&self.address, &mut self.writer, &mut receiver.reader);
        let challenge = match call_method(address, writer, reader, GetChallenge {}).await {
            Err(error) if error.is_unsupported() => return Ok(()),
            challenge => challenge?,
        };
        let tokens = vec![sign_challenge(address, challenge, self.chain_id, key, Some(wallet))?];
        call_method(address, writer, reader, Authenticate { tokens }).await
    }

    async fn feed_text(&mut self, text: String) -> Result<(), ClientError> {
        let result = self.writer.feed(Message::text(text)).await;
        result.map_err(|error| ClientError::from_transport(&self.address, error))
    }

    async fn flush_messages(&mut self) -> Result<(), ClientError> {
        self.writer.flush().await.map_err(|error| ClientError::from_transport(&self.address, error))
    }

    /// Sends `transactions` and then `standby_copies` in one write, numbered from `first_sequence`. With `has_probe`, the
    /// node sends one [`StreamMessage::Reply`].
    pub(crate) async fn send_batch(
        &mut self,
        first_sequence: u64,
        [transactions, standby_copies]: [Vec<&Bytes>; 2],
        mut has_probe: bool,
    ) -> Result<(), ClientError> {
        let standby_sequence = first_sequence + transactions.len() as u64;
        self.feed_transactions(first_sequence, transactions, false, &mut has_probe).await?;
        self.feed_transactions(standby_sequence, standby_copies, true, &mut has_probe).await?;
        if has_probe {
            self.feed_text(encode_probe()).await?;
        }
        self.flush_messages().await
    }

    /// The first message clears `has_probe`, and requests a reply if it was set.
    async fn feed_transactions(
        &mut self,
        first_sequence: u64,
        transactions: impl IntoIterator<Item = impl AsRef<[u8]>>,
        is_standby: bool,
        has_probe: &mut bool,
    ) -> Result<(), ClientError> {
        let mut transactions = transactions.into_iter().peekable();
        let mut sequence = first_sequence;
        while transactions.peek().is_some() {
            let mut text =
                String::with_capacity(128 + 256 * transactions.size_hint().0.min(MAX_BATCH_TRANSACTIONS));
            let method = StreamTransactions::NAME;
            let option = if self.early_outcomes { r#""earlyOutcomes":true,"# } else { "" };
            let standby = if is_standby { r#""isStandby":true,"# } else { "" };
            let id = if std::mem::take(has_probe) { r#""id":0,"# } else { "" };
            write!(text, r#"{{"jsonrpc":"2.0",{id}"method":"{method}","params":{{{option}{standby}"firstSequence":{sequence},"transactions":["#)
                .expect("writing to a String cannot fail");
            let mut sent = Vec::new();
            for transaction in transactions.by_ref().take(MAX_BATCH_TRANSACTIONS) {
                sent.push((sequence, SentTransaction::peek(&self.chain_id, transaction.as_ref())));
                text.push('"');
                STANDARD.encode_string(transaction, &mut text);
                text.push_str("\",");
                sequence = sequence.wrapping_add(1);
                if text.len() >= MESSAGE_TARGET_BYTES {
                    break;
                }
            }
            self.sequences.lock().record_sent(sent);
            text.pop();
            text.push_str("]}}");
            self.feed_text(text).await?;
        }
        Ok(())
    }
}

impl StreamReceiver {
    /// Waits for the next report. It is safe to cancel.
    pub async fn receive_event(&mut self) -> Result<StreamEvent, ClientError> {
        loop {
            if let StreamMessage::Event(event) = self.receive_message().await? {
                return Ok(event);
            }
        }
    }

    pub(crate) async fn receive_message(&mut self) -> Result<StreamMessage, ClientError> {
        let text = self.reader.read_text().await?;
        match serde_json::from_str(&text) {
            Ok(notification) => self.check_notification(notification).map(StreamMessage::Event),
            Err(_) if find_response_id(&text) == Ok(PROBE_ID) => {
                Ok(StreamMessage::Reply(decode_probe_reply(&text)))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn check_notification(&self, notification: ServerMessage) -> Result<StreamEvent, ClientError> {
        match notification {
            ServerMessage::Outcomes(outcomes) => {
                self.sequences.lock().check_outcomes(&outcomes).map(|()| StreamEvent::Outcomes(outcomes))
            }
            ServerMessage::Refusals(refusals) => self
                .sequences
                .lock()
                .check_reports(&refusals.sequences, &[])
                .map(|()| StreamEvent::Refusals(refusals)),
            ServerMessage::Finalized(watermark) => Ok(StreamEvent::Finalized(watermark)),
            ServerMessage::Termination(termination) => Err(termination.error.into()),
            ServerMessage::Subscription(_) => Err(ClientError::InvalidResponse(
                "a submission stream received a subscription message".into(),
            )),
        }
    }
}
