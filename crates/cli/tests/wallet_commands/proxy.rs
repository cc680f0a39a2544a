//! A WebSocket proxy in front of a validator that alters, delays or withholds messages.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use mesa_api::{
    Attestation, Commitment, Context, SignedHeight, compute_height_digest, compute_response_digest,
};
use mesa_crypto::SigningKey;
use mesa_types::{BlockId, ChainId, SigningDomain, Slot};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::tungstenite::Message;

pub type Alteration = fn(&mut Value);

type Identity = (ChainId, SigningKey);

/// The validator behind each address. A proxy plays that validator, so it signs what it has altered.
pub static IDENTITIES: LazyLock<Mutex<HashMap<String, Identity>>> = LazyLock::new(Mutex::default);

/// What a proxy does with a signed response.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Signing {
    /// It has the validator's key.
    #[default]
    Own,
    /// It is another operator's, and keeps the signature.
    Relayed,
    /// It is another operator's, and removes the signature.
    Removed,
    /// It is a validator of release 0.4.0, which signs any `getSignedHeight` and nothing else.
    UnsignedRelease,
}

fn sign_response((chain_id, key): &Identity, signing: Signing, request: &Value, response: &mut Value) {
    let Some(members) = response.as_object_mut() else { return };
    let method = request["method"].as_str().unwrap_or_default();
    if matches!(signing, Signing::Removed | Signing::UnsignedRelease) {
        members.remove(Attestation::MEMBER_NAME);
    }
    if signing == Signing::UnsignedRelease && method == "getSignedHeight" {
        let context = Context { slot: Slot(0), height: 0, commitment: Commitment::Confirmed };
        let (nonce, block_id) =
            (serde_json::from_value(request["params"]["nonce"].clone()), BlockId([0; 32]));
        let digest = compute_height_digest(chain_id, nonce.unwrap(), context, block_id);
        let value = SignedHeight { block_id, signature: key.sign_digest(SigningDomain::Height, &digest) };
        members.remove("error");
        members.insert("result".into(), json!({"context": context, "value": value}));
    } else if signing == Signing::Own && members.contains_key(Attestation::MEMBER_NAME) {
        let challenge = serde_json::from_value(request["challenge"].clone()).unwrap();
        let digest = compute_response_digest(chain_id, challenge, method, &request["params"], members);
        members[Attestation::MEMBER_NAME]["signature"] =
            json!(key.sign_digest(SigningDomain::Response, &digest));
    }
}

#[derive(Clone, Copy, Default)]
pub struct Faults {
    pub signing: Signing,
    /// Alters the `value` of each response to a method, or the `update` of each `subscription` notification.
    pub alteration: Option<(&'static str, Alteration)>,
    /// Alters each whole response to a method.
    pub response_alteration: Option<(&'static str, Alteration)>,
    /// Gets the validator's address and each request, which it may alter. Its result is sent to the client.
    pub intercept_request: Option<fn(&str, &mut Value) -> Option<Value>>,
    /// Requests for this method do not reach the validator.
    pub dropped_method: Option<&'static str>,
    /// No message reaches the client.
    pub is_frozen: bool,
    /// From the submission with this number on, no message reaches the client, and unless the flag is set, none the validator.
    pub last_submission: Option<(usize, bool)>,
    pub delay: Duration,
    /// A further delay for each byte of a message to the client.
    pub delay_per_byte: Duration,
}

pub struct Proxy {
    pub address: String,
    faults: Arc<Mutex<Faults>>,
    requests: Arc<Mutex<Vec<Value>>>,
    _runtime: Runtime,
}

impl Proxy {
    pub fn start(upstream: &str, tls: Option<TlsAcceptor>) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, faults) = (listener.local_addr().unwrap().to_string(), Arc::<Mutex<Faults>>::default());
        let mut identities = IDENTITIES.lock().unwrap();
        match identities.get(upstream).cloned() {
            Some(identity) => identities.insert(address.clone(), identity),
            None => identities.remove(&address),
        };
        drop(identities);
        let (upstream, shared_faults) = (upstream.to_owned(), faults.clone());
        let requests = Arc::<Mutex<Vec<Value>>>::default();
        let shared_requests = requests.clone();
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (upstream, faults, tls) = (upstream.clone(), shared_faults.clone(), tls.clone());
                let requests = shared_requests.clone();
                tokio::spawn(async move {
                    socket.set_nodelay(true)?;
                    match tls {
                        Some(tls) => {
                            relay_messages(tls.accept(socket).await?, &upstream, &faults, &requests).await
                        }
                        None => relay_messages(socket, &upstream, &faults, &requests).await,
                    }
                });
            }
        });
        Self { address, faults, requests, _runtime: runtime }
    }

    /// Lists the parameters of the requests for `method`, oldest first.
    pub fn list_parameters(&self, method: &str) -> Vec<Value> {
        let requests = self.requests.lock().unwrap();
        requests
            .iter()
            .filter(|request| request["method"] == method)
            .map(|request| request["params"].clone())
            .collect()
    }

    pub fn set_faults(&self, faults: Faults) {
        *self.faults.lock().unwrap() = faults;
    }

    pub fn freeze_at_submission(&self, number: usize, is_delivered: bool) {
        self.set_faults(Faults { last_submission: Some((number, is_delivered)), ..Faults::default() });
    }

    pub fn alter_values(&self, method: &'static str, alter: Alteration) {
        self.set_faults(Faults { alteration: Some((method, alter)), ..Faults::default() });
    }
}

async fn relay_messages(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    upstream: &str,
    faults: &Mutex<Faults>,
    requests: &Mutex<Vec<Value>>,
) -> anyhow::Result<()> {
    let mut client = tokio_tungstenite::accept_async(socket).await?;
    let upstream_socket = TcpStream::connect(upstream).await?;
    let (mut server, _) =
        tokio_tungstenite::client_async(format!("ws://{upstream}"), upstream_socket).await?;
    let (mut sent_requests, mut delayed) = (HashMap::new(), std::collections::VecDeque::new());
    let identity = IDENTITIES.lock().unwrap().get(upstream).cloned();
    let get_faults = || *faults.lock().unwrap();
    let count_submissions =
        || requests.lock().unwrap().iter().filter(|request| request["method"] == "submitAndWait").count();
    loop {
        let due_time = delayed.front().map(|(time, _)| *time);
        tokio::select! {
                    request = client.next() => {
                        let Some(Ok(Message::Text(text))) = request else { return Ok(()) };
                        let mut request: Value = serde_json::from_str(&text)?;
                        let mut text = text;
                        let intercept = get_faults().intercept_request;
                        if let Some(reply) = intercept.and_then(|intercept| intercept(upstream, &mut request)) {
                            client.send(Message::text(reply.to_string())).await?;
                            text = request.to_string().into();
                        }
                        requests.lock().unwrap().push(request.clone());
                        sent_requests.insert(request["id"].as_u64(), request.clone());
                        let mut is_dropped = get_faults().dropped_method == request["method"].as_str();
                        if let Some((number, is_delivered)) = get_faults().last_submission
                            && count_submissions() >= number
                        {
                            faults.lock().unwrap().is_frozen = true;
                            is_dropped |= !is_delivered;
                        }
                        if !is_dropped {
                            server.send(Message::Text(text)).await?;
                        }
                    }
                    response = server.next() => {
                        let Some(Ok(Message::Text(text))) = response else { return Ok(()) };
                        let (mut message, faults): (Value, _) = (serde_json::from_str(&text)?, get_faults());
                        let request = sent_requests.get(&message["id"].as_u64());
                        let (method, pointer) = match request {
                            Some(request) => (request["method"].clone(), "/result/value"),
                            None => (message["method"].clone(), "/params/update"),
                        };
                        if let (Some((name, alter)), Some(value)) = (faults.alteration, message.pointer_mut(pointer))
                            && method == name
                        {
                            alter(value);
                        }
                        if let Some((_, alter)) = faults.response_alteration.filter(|(name, _)| method == *name) {
                            alter(&mut message);
                        }
                        if let Some((identity, request)) = identity.as_ref().zip(request) {
                            sign_response(identity, faults.signing, request, &mut message);
                        }
                        if !faults.is_frozen {
                            let text = message.to_string();
        let delay = faults.delay + faults.delay_per_byte * text.len() as u32;
        delayed.push_back((Instant::now() + delay, text));
                        }
                    }
                    () = tokio::time::sleep_until(due_time.unwrap_or_else(Instant::now)), if due_time.is_some() => {
                        client.send(Message::text(delayed.pop_front().unwrap().1)).await?;
                    }
                }
    }
}
