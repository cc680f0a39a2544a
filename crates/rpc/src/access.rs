//! What a connection has shown about its identity (`docs/access.md`). [`rules`] decides what it may then see.

pub(crate) mod rules;
mod viewer;

use std::collections::HashMap;
use std::net::IpAddr;

use axum::http::{HeaderMap, HeaderValue, header};
use mesa_api::limits::{MAX_CALL_TOKENS, MAX_CONNECTION_TOKENS};
use mesa_api::{Challenge, ErrorCode, RpcError, TokenClaims, read_token_clock};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::PublicKey;

use self::viewer::Viewer;
use crate::backend::{Backend, RpcResult, check_limit};
use crate::client::ClientConnection;

/// The headers by which a request shows that it has passed a proxy.
const PROXY_HEADERS: [&str; 3] = ["x-real-ip", "x-forwarded-for", "forwarded"];

/// Which requests may read everything without a token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Those that reach a loopback listener without a proxy.
    #[default]
    Local,
    /// None.
    Private,
    /// All.
    Public,
}

/// An extension of every HTTP request.
#[derive(Clone, Copy, Debug)]
pub struct RequestOrigin {
    is_local: bool,
}

impl RequestOrigin {
    pub(crate) fn new(listen_address: IpAddr, headers: &HeaderMap) -> Self {
        let is_proxied = PROXY_HEADERS.iter().any(|name| headers.contains_key(*name));
        Self { is_local: listen_address.to_canonical().is_loopback() && !is_proxied }
    }

    /// Whether the request has reached a loopback listener without a proxy.
    pub(crate) fn is_local(self) -> bool {
        self.is_local
    }
}

/// Who may call a method or subscribe to a topic at all.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    Anyone,
    TokenHolders,
    Participants,
}

/// The keys for which a connection has presented a token. The default is that of the node's own sessions.
#[derive(Default)]
pub(crate) struct Credentials {
    needs_token: bool,
    /// Each key's expiry time, and whether it was a participant's when its token was presented.
    keys: HashMap<PublicKey, (u64, bool)>,
    /// The earliest of those times, or 0. One expired token refuses every call, so that no answer silently loses a part.
    expiry_time: u64,
    is_participant: bool,
    /// The `Authorization` header, if all of `keys` came from it.
    header: Option<HeaderValue>,
}

impl Credentials {
    fn is_restricted(&self) -> bool {
        self.needs_token && !self.is_participant
    }
}

pub(crate) fn build_forbidden_error(subject: impl std::fmt::Display, holders: &str) -> RpcError {
    RpcError::new(
        ErrorCode::Forbidden,
        format!("this node is private, and {subject} needs a token of {holders}"),
    )
}

impl ClientConnection {
    /// Fails unless the connection belongs to `audience`. `subject` names the request.
    pub fn check_audience(&self, subject: &str, audience: Audience) -> RpcResult<()> {
        let credentials = self.credentials.read();
        if audience == Audience::Anyone || !credentials.needs_token {
            return Ok(());
        }
        if read_token_clock() >= credentials.expiry_time {
            let message = match credentials.keys.is_empty() {
                true => format!("this node is private, and {subject} needs an access token"),
                false => {
                    format!("a token of this connection expired at Unix time {}", credentials.expiry_time)
                }
            };
            return Err(RpcError::new(ErrorCode::Unauthorized, message));
        }
        if audience == Audience::Participants && credentials.is_restricted() {
            return Err(build_forbidden_error(subject, "a participant"));
        }
        Ok(())
    }
}

impl Backend {
    pub fn build_challenge(&self) -> Challenge {
        Challenge {
            chain_id: self.chain_id,
            expiry_time: read_token_clock() + self.config.token_lifetime_seconds,
        }
    }

    fn is_participant(&self, view: &StateView<'_>, key: PublicKey) -> bool {
        let is_validator = |info: &mesa_types::ValidatorInfo| info.key == key && info.stake > 0;
        self.config.participant_keys.contains(&key)
            || match view.get_governance() {
                Some(governance) => governance.set.members.iter().any(|member| is_validator(&member.info)),
                None => self.genesis.validators.iter().any(is_validator),
            }
    }

    /// Adds the keys of `tokens` to the credentials of `client`, and removes the expired ones.
    pub fn add_tokens(&self, client: &ClientConnection, tokens: &[impl AsRef<str>]) -> RpcResult<()> {
        check_limit("the token count", tokens.len(), MAX_CALL_TOKENS)?;
        let tokens = tokens.iter().map(|token| TokenClaims::verify_token(token.as_ref(), self.chain_id));
        let (tokens, mut keys) = (tokens.collect::<RpcResult<Vec<_>>>()?, HashMap::new());
        for TokenClaims { key, wallet, challenge } in tokens {
            let view = self.store.read_state(ReadLevel::Confirmed);
            let (is_participant, wallet) =
                (self.is_participant(&view, key), wallet.and_then(|id| view.get_wallet(id)));
            // Keys cost nothing, so one without a wallet shares the limits of its address.
            if is_participant || wallet.is_some_and(|wallet| [wallet.key, wallet.trade_key].contains(&key)) {
                client.assign_to_key(key);
            }
            keys.insert(key, (challenge.expiry_time, is_participant));
        }
        let (credentials, now) = (&mut *client.credentials.write(), read_token_clock());
        for (key, entry) in credentials.keys.iter().filter(|(_, entry)| entry.0 > now) {
            keys.entry(*key).or_insert(*entry);
        }
        check_limit("the connection's token count", keys.len(), MAX_CONNECTION_TOKENS)?;
        credentials.expiry_time = keys.values().map(|entry| entry.0).min().unwrap_or(0);
        credentials.is_participant = keys.values().any(|entry| entry.1);
        (credentials.keys, credentials.header) = (keys, None);
        Ok(())
    }

    /// Replaces the credentials of `client` with those of an HTTP request, because a proxy may reuse the connection.
    pub fn authenticate_request(
        &self,
        client: &ClientConnection,
        origin: RequestOrigin,
        headers: &HeaderMap,
    ) -> RpcResult<()> {
        let needs_token = match self.config.access {
            Access::Local => !origin.is_local,
            Access::Private => true,
            Access::Public => false,
        };
        let (header, mut credentials) = (headers.get(header::AUTHORIZATION), client.credentials.write());
        if header.is_some() && (credentials.needs_token, credentials.header.as_ref()) == (needs_token, header)
        {
            return Ok(());
        }
        *credentials = Credentials { needs_token, ..Credentials::default() };
        drop(credentials);
        // Another scheme, or any header on a public node, may be meant for the proxy.
        if let Some((scheme, token)) = header.and_then(|value| value.to_str().ok()?.split_once(' '))
            && scheme.eq_ignore_ascii_case("bearer")
            && needs_token
        {
            self.add_tokens(client, &[token.trim()])?;
        }
        client.credentials.write().header = header.cloned();
        Ok(())
    }

    /// Runs `rule`, unless `client` may see everything.
    pub fn apply_rule(
        &self,
        client: &ClientConnection,
        rule: impl FnOnce(&Viewer<'_>) -> RpcResult<()>,
    ) -> RpcResult<()> {
        let credentials = client.credentials.read();
        match credentials.is_restricted() {
            true => rule(&Viewer::new(&credentials, self.store.read_state(ReadLevel::Confirmed))),
            false => Ok(()),
        }
    }
}
