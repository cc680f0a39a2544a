//! Pipelined reads on a dedicated WebSocket, without a future or a timer for each.

use std::marker::PhantomData;

use futures_util::SinkExt;
use mesa_api::{ReadMethod, ReadOptions, Response};
use tokio_tungstenite::tungstenite::Message;

use crate::ClientError;
use crate::access::fetch_process_token;
use crate::connection::{ReadParams, Request, decode_response, find_response_id};
use crate::socket::{SocketReader, SocketWriter, open_socket_with_token};

/// The sending half of a read pipeline.
pub struct ReadSender<M> {
    address: String,
    writer: SocketWriter,
    method: PhantomData<fn(M)>,
}

/// The receiving half of a read pipeline.
pub struct ReadReceiver<M> {
    reader: SocketReader,
    method: PhantomData<fn(M)>,
}

/// Opens a pipeline for reads of one method at high rates. It neither times out nor reconnects.
/// Poll both halves concurrently, because the server stops reading while its responses are unread.
pub async fn open_read_pipeline<M: ReadMethod>(
    address: &str,
) -> Result<(ReadSender<M>, ReadReceiver<M>), ClientError> {
    let (writer, reader) = open_socket_with_token(address, fetch_process_token(address).await?).await?;
    let sender = ReadSender { address: address.to_owned(), writer, method: PhantomData };
    Ok((sender, ReadReceiver { reader, method: PhantomData }))
}

impl<M: ReadMethod> ReadSender<M> {
    /// Sends `reads`, each with the id that its response will carry, and flushes the socket once.
    pub async fn send_reads(&mut self, reads: &[(u64, M)], options: ReadOptions) -> Result<(), ClientError> {
        let convert_error = |error| ClientError::from_transport(&self.address, error);
        for (id, method) in reads {
            let request = Request::encode(*id, M::NAME, ReadParams { method, options });
            self.writer.feed(Message::text(request)).await.map_err(convert_error)?;
        }
        self.writer.flush().await.map_err(convert_error)
    }
}

impl<M: ReadMethod> ReadReceiver<M> {
    /// Returns the id and the result of the next answered read, in any order. The outer error ends the pipeline.
    /// It is safe to cancel.
    pub async fn receive_response(
        &mut self,
    ) -> Result<(u64, Result<Response<M::Output>, ClientError>), ClientError> {
        let text = self.reader.read_text().await?;
        Ok((find_response_id(&text)?, decode_response(&text)))
    }
}
