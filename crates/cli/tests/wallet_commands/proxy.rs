//! A WebSocket proxy in front of a validator that alters, delays or withholds messages.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use serde_json::Value;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::Instant;
use tokio_rustls::TlsAcceptor;
use tokio_tungstenite::tungstenite::Message;

pub type Alteration = fn(&mut Value);

#[derive(Clone, Copy, Default)]
pub struct Faults {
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
    let (mut methods, mut delayed) = (HashMap::new(), std::collections::VecDeque::new());
    let get_faults = || *faults.lock().unwrap();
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
                        methods.insert(request["id"].as_u64(), request["method"].clone());
                        if get_faults().dropped_method != request["method"].as_str() {
                            server.send(Message::Text(text)).await?;
                        }
                    }
                    response = server.next() => {
                        let Some(Ok(Message::Text(text))) = response else { return Ok(()) };
                        let (mut message, faults): (Value, _) = (serde_json::from_str(&text)?, get_faults());
                        let (method, pointer) = match methods.get(&message["id"].as_u64()) {
                            Some(method) => (method.clone(), "/result/value"),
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
