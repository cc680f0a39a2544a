//! Routes each call to its method, on the connection's task if its work is small and otherwise on a read thread.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use mesa_api::methods::*;
use mesa_api::{Commitment, ErrorCode, Response, RpcError};

use crate::access::nonces::NonceRead;
use crate::access::rules::find_audience;
use crate::backend::{Backend, RpcResult};
use crate::client::{ClientConnection, Resource};
use crate::finalized_reads::ReadResponder;
use crate::freshness::ReadSemantics;
use crate::history::{HistoryRead, prepare_lookup, read_history};
use crate::large_messages::{LargeMessage, leave_runtime};
use crate::request::{Call, MAX_MESSAGE_CHARACTERS, Message, parse_read_params};
use crate::responder::{Reply, Responder};
use crate::state::{self, StateRead, read_state};
use crate::submission::SubmissionCall;
use crate::subscription::check_cursor;
use crate::{lookups, payment_logs, payments, proofs, signed_height, signed_response, submission};

/// A read with longer parameters, such as a list of over 50 ids, is parsed and answered on a read thread.
const MAX_INLINE_PARAMS_BYTES: usize = 512;

/// Handles a message and returns its response, or `None` if it holds only notifications.
pub(crate) async fn handle_message(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    text: &[u8],
) -> Option<Reply> {
    let encode_error = |error| Responder::new(client, None).encode_error(error);
    let _request = LargeMessage::register_part(client, text.len());
    leave_runtime(client).await;
    let message = match Message::parse(text) {
        Ok(message) => message,
        Err(error) => return Some(Reply::Single(encode_error(error))),
    };
    let cost = message.estimate_cost(text.len()) as usize;
    let charge =
        client.table.endpoint.check_open().and_then(|()| client.try_charge(Resource::RequestBytes, cost));
    // A batch of many short calls is large too.
    let _large_batch = LargeMessage::move_task(client, cost).await;
    let refusal = charge.as_ref().err();
    let calls = match message {
        Message::Single(call) => return handle_call(backend, client, call, refusal).await.map(Reply::Single),
        Message::Batch(calls) => calls,
    };
    let responses = join_all(calls.into_iter().map(|text| async move {
        match Call::parse(text.get().as_bytes()) {
            Ok(call) => handle_call(backend, client, call, refusal).await,
            Err(error) => Some(encode_error(error)),
        }
    }));
    let responses: Vec<_> = responses.await.into_iter().flatten().collect();
    (!responses.is_empty()).then_some(Reply::Batch(responses))
}

async fn handle_call(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    call: Call<'_>,
    refusal: Option<&RpcError>,
) -> Option<Bytes> {
    let responder = Responder::from_call(client, &call);
    let route = Route { backend, responder: &responder, call: &call };
    let result = match refusal {
        None if call.challenge.is_some() => {
            let result = Box::pin(route.answer_call()).await;
            let response = result.unwrap_or_else(|error| responder.encode_error(error));
            Box::pin(signed_response::sign_response(backend, client, &call, response)).await
        }
        None => route.answer_call().await,
        Some(error) => Err(error.clone()),
    };
    call.id.map(|_| result.unwrap_or_else(|error| responder.encode_error(error)))
}

/// A read that needs no task of its own.
pub(crate) enum SmallRead {
    Answered(Bytes),
    AwaitsBarrier(ReadResponder),
}

/// Starts `call` if it is a valid request for a small read that waits for nothing but a read barrier.
pub(crate) fn start_small_read(
    backend: &Backend,
    client: &Arc<ClientConnection>,
    call: &Call<'_>,
) -> Option<SmallRead> {
    fn start_read<M: StateRead + ReadSemantics>(
        backend: &Backend,
        client: &Arc<ClientConnection>,
        call: &Call<'_>,
    ) -> Option<SmallRead> {
        let params = Some(call.get_params()).filter(|params| params.len() <= MAX_INLINE_PARAMS_BYTES)?;
        let (method, options) = parse_read_params::<M>(params).ok()?;
        backend.check_audience(client, M::NAME, find_audience(M::NAME)?).ok()?;
        let responder = call.id.map(|_| Responder::from_call(client, call))?;
        let is_readable = backend.is_readable(method.is_immutable(), options);
        let respond = move |backend: &Backend, barrier: RpcResult<()>| {
            let barrier = backend.check_chain_end(&method, options).and(barrier);
            let read = || {
                barrier?;
                backend.check_request(&responder.client, &method)?;
                read_state(backend, method, options.commitment)
            };
            responder.encode_read::<M>(backend, None, read)
        };
        match is_readable {
            true => Some(SmallRead::Answered(respond(backend, Ok(())))),
            false => options.min_context_slot.is_none().then(|| SmallRead::AwaitsBarrier(Box::new(respond))),
        }
    }
    // Only methods with small parameters and results, so that a batch neither holds the task nor fills the send queue.
    match &*call.method {
        _ if call.challenge.is_some() => None,
        GetSlot::NAME => start_read::<GetSlot>(backend, client, call),
        GetBalance::NAME => start_read::<GetBalance>(backend, client, call),
        _ => None,
    }
}

type ReadHandler<M> = fn(&Backend, M, Commitment) -> RpcResult<Response<<M as Method>::Output>>;

/// One call, and what is needed to answer it.
struct Route<'a> {
    backend: &'a Arc<Backend>,
    responder: &'a Responder,
    call: &'a Call<'a>,
}

impl Route<'_> {
    /// Parses a read, and waits until the store may answer it.
    async fn prepare_read<M: ReadSemantics>(&self) -> RpcResult<(M, Commitment)> {
        let params = self.call.get_params();
        let (method, options) = if params.len() <= MAX_INLINE_PARAMS_BYTES {
            parse_read_params(params)?
        } else {
            let params = params.to_owned();
            self.backend.run_read(&self.responder.client, move |_| parse_read_params(&params)).await?
        };
        self.backend.check_chain_end(&method, options)?;
        self.backend.wait_until_readable(M::is_immutable(&method), options).await?;
        if let Some((height, _)) = self.backend.parse_cursor(method.get_history_cursor())? {
            let height = height.min(method.get_max_height().unwrap_or(u64::MAX));
            self.backend.wait_for_cursor(options.commitment, height).await?;
        }
        self.backend.check_request(&self.responder.client, &method)?;
        Ok((method, options.commitment))
    }

    /// Answers a read whose work is in proportion to its parameters.
    async fn read_inline<M: StateRead + ReadSemantics>(&self) -> RpcResult<Bytes> {
        if self.call.get_params().len() > MAX_INLINE_PARAMS_BYTES {
            return Box::pin(self.read_on_thread::<M>(read_state)).await;
        }
        let (method, commitment) = self.prepare_read::<M>().await?;
        Ok(self
            .responder
            .encode_read::<M>(self.backend, None, || read_state(self.backend, method, commitment)))
    }

    async fn read_on_thread<M: ReadSemantics>(&self, read: ReadHandler<M>) -> RpcResult<Bytes> {
        self.run_prepared_read(self.prepare_read::<M>().await?, read).await
    }

    /// Like [`Self::read_on_thread`], and conceals the nonces of other wallets.
    async fn read_by_nonce<M: ReadSemantics + NonceRead + Clone>(
        &self,
        read: impl FnOnce(&Backend, M, Commitment) -> RpcResult<Response<M::Output>> + Send + 'static,
    ) -> RpcResult<Bytes> {
        let ((method, commitment), responder) = (self.prepare_read::<M>().await?, self.responder.clone());
        let answer = move |backend: &Backend| {
            let read = || {
                let result = read(backend, method.clone(), commitment);
                let output = result.as_ref().ok().map(|response| &response.value);
                let verdict =
                    backend.apply_rule(&responder.client, |viewer| viewer.check_nonce_read(&method, output));
                verdict.map_err(|error| backend.replace_stale_refusal(error)).and(result)
            };
            Ok(responder.encode_read::<M>(backend, None, read))
        };
        self.backend.run_read(&self.responder.client, answer).await
    }

    async fn run_prepared_read<M: ReadSemantics>(
        &self,
        (method, commitment): (M, Commitment),
        read: ReadHandler<M>,
    ) -> RpcResult<Bytes> {
        let responder = self.responder.clone();
        let answer = move |backend: &Backend| {
            Ok(responder
                .encode_read::<M>(backend, method.get_max_height(), || read(backend, method, commitment)))
        };
        self.backend.run_read(&self.responder.client, answer).await
    }

    /// Any number of other references can collide with the requested one, and an empty page would deny the payment.
    /// So the search takes one turn of a read thread after another, all at the first one's context, until it has a
    /// record or ends. The client's rights can change meanwhile, so the answer is restricted if any turn was.
    async fn find_transactions(&self) -> RpcResult<Bytes> {
        let (mut method, commitment) = self.prepare_read::<FindTransactions>().await?;
        let (mut start, mut is_restricted) = (None, false);
        loop {
            let (responder, job_method) = (self.responder.clone(), method.clone());
            let search = move |backend: &Backend| {
                let (staleness, result) = match start {
                    None => (backend.get_staleness(), read_history(backend, job_method, commitment)),
                    Some((staleness, context)) => (
                        staleness,
                        job_method.read_chain(backend, context).map(|value| Response { context, value }),
                    ),
                };
                let mut result = result
                    .and_then(|response| responder.restrict_response::<FindTransactions>(backend, response));
                let field = match &mut result {
                    Ok(response) => &mut response.value.is_restricted,
                    Err(error) => &mut error.data.is_restricted,
                };
                is_restricted |= field.is_some() || backend.is_restricted(&responder.client);
                *field = Some(is_restricted);
                Ok(match result {
                    Ok(Response { context, value })
                        if value.items.is_empty() && value.next_cursor.is_some() =>
                    {
                        ControlFlow::Continue((Some((staleness, context)), value.next_cursor, is_restricted))
                    }
                    result => ControlFlow::Break(
                        responder.encode_read_result::<FindTransactions>(backend, None, staleness, result),
                    ),
                })
            };
            match self.backend.run_read(&self.responder.client, search).await? {
                ControlFlow::Continue(progress) => (start, method.cursor, is_restricted) = progress,
                ControlFlow::Break(response) => return Ok(response),
            }
        }
    }

    /// Builds the response one slice at a time. Unless it is small, each slice takes its own turn of a read thread.
    async fn encode_submissions(&self, call: SubmissionCall) -> RpcResult<Bytes> {
        let (is_small, permits) = (call.is_small(), &self.responder.client.partial_response_permits);
        let _permit = match is_small {
            true => None,
            false => Some(permits.acquire().await.expect("the semaphore is never closed")),
        };
        let staleness = self.backend.get_staleness();
        let mut builder = self.run_step(is_small, move |backend, _| call.start_response(backend)).await?;
        loop {
            let advance = move |backend: &Backend, responder: &Responder| {
                let progress = builder.advance_response(backend, &responder.client)?;
                Ok(progress.map_break(|response| responder.encode_response(Ok(response), staleness)))
            };
            match self.run_step(is_small, advance).await? {
                ControlFlow::Continue(next_builder) => builder = next_builder,
                ControlFlow::Break(response) => return Ok(response),
            }
        }
    }

    /// Runs `step` on this task if `is_inline`, and otherwise on a read thread.
    async fn run_step<T: Send + 'static>(
        &self,
        is_inline: bool,
        step: impl FnOnce(&Backend, &Responder) -> RpcResult<T> + Send + 'static,
    ) -> RpcResult<T> {
        if is_inline {
            return step(self.backend, self.responder);
        }
        let (backend, responder) = (self.backend.clone(), self.responder.clone());
        self.backend.read_pool.run_job(&self.responder.client, move || step(&backend, &responder)).await
    }

    async fn answer_call(&self) -> RpcResult<Bytes> {
        let Self { backend, responder, call } = *self;
        let client = &responder.client;
        let build_missing_error = || {
            let name: String = call.method.chars().take(MAX_MESSAGE_CHARACTERS).collect();
            RpcError::new(ErrorCode::MethodNotFound, format!("method {name:?} does not exist"))
        };
        backend.check_audience(
            client,
            &call.method,
            find_audience(&call.method).ok_or_else(build_missing_error)?,
        )?;
        match &*call.method {
            GetChallenge::NAME => call.parse_params().map(|GetChallenge {}| {
                let (context, value) =
                    (backend.get_context(Commitment::Confirmed), backend.build_challenge());
                responder.encode_response(Ok(Response { context, value }), None)
            }),
            Authenticate::NAME => {
                let Authenticate { tokens } = call.parse_params()?;
                let add_tokens = move |backend: &Backend, responder: &Responder| {
                    backend.add_tokens(&responder.client, &tokens)?;
                    let context = backend.get_context(Commitment::Confirmed);
                    Ok(responder.encode_response(Ok(Response { context, value: () }), None))
                };
                self.run_step(false, add_tokens).await
            }
            GetStatus::NAME => call.parse_params().map(|GetStatus {}| {
                responder.encode_response(Ok(state::get_status(backend)), backend.get_staleness())
            }),
            GetGenesis::NAME => call.parse_params().map(|GetGenesis {}| {
                responder.encode_response(Ok(state::get_genesis(backend)), backend.get_staleness())
            }),
            GetSetProofs::NAME => {
                let (method, responder) = (call.parse_params()?, responder.clone());
                let answer = move |backend: &Backend| {
                    Ok(responder
                        .encode_response(proofs::list_set_proofs(backend, method), backend.get_staleness()))
                };
                backend.run_read(client, answer).await
            }
            GetSignedHeight::NAME => {
                let (method, responder): (GetSignedHeight, _) = (call.parse_params()?, responder.clone());
                backend.wait_until_readable(false, method.commitment.into()).await?;
                let answer = move |backend: &Backend| {
                    let staleness = backend.get_staleness();
                    let result = signed_height::sign_height(backend, &method, staleness.is_some());
                    Ok(responder.encode_response(result, staleness))
                };
                backend.run_read(client, answer).await
            }
            Submit::NAME => {
                self.encode_submissions(
                    submission::submit_transactions(backend, client, call.parse_params()?).await?,
                )
                .await
            }
            SubmitAndWait::NAME => {
                self.encode_submissions(
                    submission::submit_and_wait(backend, client, call.parse_params()?).await?,
                )
                .await
            }
            GetSlot::NAME => self.read_inline::<GetSlot>().await,
            GetBalance::NAME => self.read_inline::<GetBalance>().await,
            GetBalances::NAME => self.read_inline::<GetBalances>().await,
            GetNonces::NAME => self.read_inline::<GetNonces>().await,
            GetWallet::NAME => self.read_inline::<GetWallet>().await,
            GetAssets::NAME => self.read_on_thread::<GetAssets>(read_state).await,
            GetMarkets::NAME => self.read_on_thread::<GetMarkets>(read_state).await,
            GetBook::NAME => self.read_on_thread::<GetBook>(read_state).await,
            GetOrders::NAME => self.read_on_thread::<GetOrders>(read_state).await,
            GetHolds::NAME => self.read_on_thread::<GetHolds>(read_state).await,
            GetHold::NAME => {
                let client = client.clone();
                self.read_by_nonce(move |backend, method, commitment| {
                    lookups::read_hold(backend, &client, method, commitment)
                })
                .await
            }
            GetLimits::NAME => self.read_on_thread::<GetLimits>(read_state).await,
            GetTemporaryNonce::NAME => self.read_inline::<GetTemporaryNonce>().await,
            GetPaymentLog::NAME => self.read_on_thread::<GetPaymentLog>(read_state).await,
            GetPaymentRecords::NAME => self.read_on_thread(payment_logs::read_payment_records).await,
            GetPayments::NAME => {
                let client = client.clone();
                self.read_by_nonce(move |backend, method: GetPayments, commitment| {
                    let wallet = method.wallet;
                    let mut response = payments::read_payments(backend, method, commitment)?;
                    backend.apply_rule(&client, |viewer| {
                        viewer.restrict_payments(wallet, &mut response.value);
                        Ok(())
                    })?;
                    Ok(response)
                })
                .await
            }
            FindWallets::NAME => self.read_on_thread::<FindWallets>(read_state).await,
            GetFills::NAME => self.read_on_thread::<GetFills>(read_history).await,
            GetTransactionStatuses::NAME => self.read_by_nonce(Backend::read_statuses).await,
            LookUpTransaction::NAME => self.read_by_nonce(Backend::look_up_transaction).await,
            GetBalancesAtHeight::NAME => self.read_on_thread::<GetBalancesAtHeight>(read_history).await,
            GetGenesisBalance::NAME => self.read_on_thread::<GetGenesisBalance>(read_history).await,
            GetTransaction::NAME => {
                let (method, commitment) = self.prepare_read::<GetTransaction>().await?;
                Box::pin(prepare_lookup(backend, client, method.id, commitment)).await?;
                self.run_prepared_read((method, commitment), read_history).await
            }
            GetTransactionByNonce::NAME => self.read_by_nonce(read_history::<GetTransactionByNonce>).await,
            GetHistory::NAME => self.read_on_thread::<GetHistory>(read_history).await,
            GetPostings::NAME => {
                let (method, commitment) = self.prepare_read::<GetPostings>().await?;
                check_cursor(backend, method.after_height, method.after_chain_id).await?;
                // A last page at an earlier block would move the client's cursor back.
                let height = method.after_height.min(method.max_height.unwrap_or(u64::MAX));
                backend.wait_for_cursor(commitment, height).await?;
                self.run_prepared_read((method, commitment), read_history).await
            }
            FindTransactions::NAME => Box::pin(self.find_transactions()).await,
            GetBlock::NAME => self.read_on_thread::<GetBlock>(read_history).await,
            FindHeight::NAME => self.read_on_thread::<FindHeight>(read_history).await,
            GetRawBlocks::NAME => self.read_on_thread::<GetRawBlocks>(read_history).await,
            GetReceiptProof::NAME => {
                let (method, commitment) = self.prepare_read::<GetReceiptProof>().await?;
                Box::pin(prepare_lookup(backend, client, method.id, commitment)).await?;
                self.run_prepared_read((method, commitment), read_history).await
            }
            GetValidators::NAME => self.read_on_thread::<GetValidators>(read_state).await,
            GetHeaders::NAME => self.read_on_thread::<GetHeaders>(read_history).await,
            GetStateProof::NAME => {
                let (GetStateProof { account }, commitment) = self.prepare_read().await?;
                let proof = Box::pin(proofs::prove_account(backend, client, account, commitment)).await;
                let proof = proof.and_then(|Response { context, value }| {
                    let mut response = Response { context, value: value.into() };
                    backend
                        .apply_rule(client, |viewer| viewer.restrict_state_proof(account, &mut response))?;
                    Ok(response)
                });
                Ok(responder.encode_read::<GetStateProof>(backend, None, || proof))
            }
            GetAccountProof::NAME => {
                let (GetAccountProof { account }, commitment) = self.prepare_read().await?;
                let proof = Box::pin(proofs::prove_account(backend, client, account, commitment)).await;
                Ok(responder.encode_read::<GetAccountProof>(backend, None, || proof))
            }
            GetAccountListProof::NAME => {
                let ((method, commitment), responder) = (self.prepare_read().await?, responder.clone());
                let proof = Box::pin(proofs::prove_account_list(backend, client, method, commitment)).await;
                let encode_proof = move |backend: &Backend| {
                    Ok(responder.encode_read::<GetAccountListProof>(backend, None, || proof))
                };
                backend.run_read(client, encode_proof).await
            }
            name @ (StreamTransactions::NAME | Subscribe::NAME | Unsubscribe::NAME) => Err(RpcError::new(
                ErrorCode::MethodNotFound,
                format!("{name} needs a WebSocket and cannot be part of a batch"),
            )),
            _ => Err(build_missing_error()),
        }
    }
}
