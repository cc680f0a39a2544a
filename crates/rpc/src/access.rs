//! What a connection has shown about its identity (`docs/access.md`). [`rules`] decides what it may then see.

pub(crate) mod masked_proof;
pub(crate) mod nonces;
pub(crate) mod rules;
pub(crate) mod token_clock;
mod viewer;

use std::collections::HashMap;

use axum::http::{HeaderMap, HeaderValue, header};
use mesa_api::limits::{MAX_CALL_TOKENS, MAX_CONNECTION_TOKENS};
use mesa_api::{Challenge, ErrorCode, RpcError, TokenClaims, build_clock_error};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::PublicKey;

use self::viewer::Viewer;
use crate::backend::{Backend, RpcResult, check_limit};
use crate::client::ClientConnection;

/// Whether requests need tokens. It never depends on their address, because a proxy or a tunnel can make any request
/// look local.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Every request needs one. Configurations of release 0.5.0 can have the value `local`.
    #[serde(alias = "local")]
    Private,
    /// Every request may read everything.
    Public,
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
    /// Each key's expiry time. An expired key stays until it is renewed.
    keys: HashMap<PublicKey, u64>,
    /// The earliest of those times, or 0. One expired token refuses every call, so that no answer silently loses a part.
    expiry_time: u64,
    /// The `Authorization` header, if all of `keys` came from it.
    header: Option<HeaderValue>,
}

pub(crate) fn build_forbidden_error(subject: impl std::fmt::Display, holders: &str) -> RpcError {
    RpcError::new(
        ErrorCode::Forbidden,
        format!("this node is private, and {subject} needs a token of {holders}"),
    )
}

impl Backend {
    /// Fails unless `client` belongs to `audience`. `subject` names the request.
    pub fn check_audience(
        &self,
        client: &ClientConnection,
        subject: &str,
        audience: Audience,
    ) -> RpcResult<()> {
        let credentials = client.credentials.read();
        if audience == Audience::Anyone || !credentials.needs_token {
            return Ok(());
        }
        let (earliest_time, latest_time) = self.token_clock.read_bounds();
        if latest_time >= credentials.expiry_time {
            if earliest_time < credentials.expiry_time {
                let error = build_clock_error(credentials.expiry_time, latest_time - earliest_time);
                // Only `unauthorized` or a new connection makes a client renew its tokens.
                client.eviction.set(error.clone()).ok();
                return Err(error);
            }
            let message = match credentials.keys.is_empty() {
                true => format!("this node is private, and {subject} needs an access token"),
                false => {
                    format!(
                        "a token of this connection expired at Unix time {}; renew the token of each key, or reconnect",
                        credentials.expiry_time
                    )
                }
            };
            return Err(RpcError::new(ErrorCode::Unauthorized, message));
        }
        if audience == Audience::Participants && self.build_viewer(&credentials).is_some() {
            return Err(build_forbidden_error(subject, "a participant"));
        }
        Ok(())
    }

    pub fn build_challenge(&self) -> Challenge {
        Challenge {
            chain_id: self.chain_id,
            expiry_time: self.token_clock.read_time() + self.config.token_lifetime_seconds,
        }
    }

    /// Whether `has_key` accepts a configured participant's key, or that of a validator in the latest set of `view`.
    /// An ended chain counts no validator, because it cannot learn which ones its successors remove.
    fn has_participant(&self, view: &StateView<'_>, has_key: impl Fn(&PublicKey) -> bool) -> bool {
        let is_validator = |info: &mesa_types::ValidatorInfo| info.stake > 0 && has_key(&info.key);
        self.config.participant_keys.iter().any(&has_key)
            || match (self.node.get_chain_end(), view.get_governance()) {
                (Some(_), _) => false,
                (None, Some(governance)) => {
                    governance.set.members.iter().any(|member| is_validator(&member.info))
                }
                (None, None) => self.genesis.validators.iter().any(is_validator),
            }
    }

    /// Returns `None` if `credentials` may see everything in the current confirmed state.
    fn build_viewer<'a>(&'a self, credentials: &'a Credentials) -> Option<Viewer<'a>> {
        let view = credentials.needs_token.then(|| self.store.read_state(ReadLevel::Confirmed))?;
        let is_participant = self.has_participant(&view, |key| credentials.keys.contains_key(key));
        (!is_participant).then(|| Viewer::new(credentials, view, self))
    }

    /// Adds the keys of `tokens` to the credentials of `client`, or renews them.
    pub fn add_tokens(&self, client: &ClientConnection, tokens: &[impl AsRef<str>]) -> RpcResult<()> {
        check_limit("the token count", tokens.len(), MAX_CALL_TOKENS)?;
        let times = self.token_clock.read_bounds();
        let tokens =
            tokens.iter().map(|token| TokenClaims::verify_token(token.as_ref(), self.chain_id, times));
        let (tokens, mut keys) = (tokens.collect::<RpcResult<Vec<_>>>()?, HashMap::new());
        for TokenClaims { key, wallet, host, challenge } in tokens {
            host.map_or(Ok(()), |host| self.check_token_host(&host))?;
            let view = self.store.read_state(ReadLevel::Confirmed);
            let is_participant = self.has_participant(&view, |other| *other == key);
            let wallet = wallet.and_then(|id| view.get_wallet(id));
            // Keys cost nothing, so one without a wallet shares the limits of its address.
            if is_participant || wallet.is_some_and(|wallet| [wallet.key, wallet.trade_key].contains(&key)) {
                client.assign_to_key(key);
            }
            keys.insert(key, challenge.expiry_time);
        }
        let credentials = &mut *client.credentials.write();
        let new_count = keys.keys().filter(|key| !credentials.keys.contains_key(key)).count();
        check_limit(
            "the connection's token count",
            credentials.keys.len() + new_count,
            MAX_CONNECTION_TOKENS,
        )?;
        credentials.keys.extend(keys);
        credentials.expiry_time = credentials.keys.values().copied().min().unwrap_or(0);
        credentials.header = None;
        Ok(())
    }

    /// Replaces the credentials of `client` with those of an HTTP request, because a proxy may reuse the connection.
    pub fn authenticate_request(&self, client: &ClientConnection, headers: &HeaderMap) -> RpcResult<()> {
        let needs_token = self.config.is_private();
        let (header, mut credentials) = (headers.get(header::AUTHORIZATION), client.credentials.write());
        if header.is_some()
            && (credentials.needs_token, credentials.header.as_ref()) == (needs_token, header)
            && self.token_clock.read_time() < credentials.expiry_time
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

    /// Whether [`Self::apply_rule`] now runs a rule for `client`.
    pub fn is_restricted(&self, client: &ClientConnection) -> bool {
        self.build_viewer(&client.credentials.read()).is_some()
    }

    /// Runs `rule`, unless `client` may see everything.
    pub fn apply_rule(
        &self,
        client: &ClientConnection,
        rule: impl FnOnce(&Viewer<'_>) -> RpcResult<()>,
    ) -> RpcResult<()> {
        self.build_viewer(&client.credentials.read()).map_or(Ok(()), |viewer| rule(&viewer))
    }
}
