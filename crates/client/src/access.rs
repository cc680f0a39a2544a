//! Signs and presents the access tokens that a private node asks for (`docs/access.md`).
//!
//! A socket presents none until the node answers `unauthorized`, which it does again when they expire.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures_util::FutureExt;
use mesa_api::limits::{MAX_CALL_TOKENS, MAX_CONNECTION_TOKENS};
use mesa_api::methods::{Authenticate, GetChallenge, GetWallet};
use mesa_api::{
    Challenge, ErrorCode, MAX_TOKEN_LIFETIME_SECONDS, Method, ReadOptions, RpcError, TokenClaims,
    read_token_clock,
};
use mesa_crypto::SigningKey;
use mesa_types::{ChainId, WalletId};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::IgnoredAny;
use tokio_tungstenite::tungstenite::Utf8Bytes;

use crate::checks::require;
use crate::connection::decode_response;
use crate::socket::{CONNECT_TIMEOUT, NodeUrl};
use crate::{Client, ClientError, Connection, Signer};

/// A socket presents the keys of the process and those of its client.
pub(crate) const MAX_KEYRING_KEYS: usize = MAX_CONNECTION_TOKENS / 2;
/// A longer response is not the error `unauthorized`.
const MAX_REFUSAL_BYTES: usize = 512;
/// The attempts of one request. New tokens can expire too, if the node or this process is paused, so the refusal of the
/// last ones is retryable.
const MAX_ATTEMPT_COUNT: usize = 4;

static PROCESS_KEYS: Keyring = Keyring(Mutex::new(Vec::new()));
static PROCESS_CHAINS: Mutex<Vec<ChainId>> = Mutex::new(Vec::new());

/// A key, with a wallet that has it.
type AccessKey = (SigningKey, Option<WalletId>);

#[derive(Default)]
pub(crate) struct Keyring(Mutex<Vec<AccessKey>>);

impl Keyring {
    /// Returns whether the keyring now has `key`. It does not if it is full.
    fn add_key(&self, key: &SigningKey, wallet: Option<WalletId>) -> bool {
        let mut keys = self.0.lock();
        if keys.iter().any(|(other, _)| other.get_public_key() == key.get_public_key()) {
            return true;
        }
        let has_capacity = keys.len() < MAX_KEYRING_KEYS;
        keys.extend(has_capacity.then(|| (key.clone(), wallet)));
        has_capacity
    }
}

pub(crate) fn build_key_limit_error() -> ClientError {
    ClientError::InvalidInput(format!(
        "the client already has {MAX_KEYRING_KEYS} access keys, which is the maximum; use another client, or add a \
         guardian's or a participant's key first"
    ))
}

/// Like [`Client::add_access_key`] for every client, connection and pipeline of this process. It suits a program with
/// one identity, such as a node or a command.
pub fn add_process_key(key: &SigningKey, wallet: Option<WalletId>) {
    PROCESS_KEYS.add_key(key, wallet);
}

/// Lets the sockets that belong to no [`Client`] sign tokens for `chain_id`. A process that names no chain signs them
/// only for that of its first challenge.
pub fn add_process_chain(chain_id: ChainId) {
    let mut chain_ids = PROCESS_CHAINS.lock();
    if !chain_ids.contains(&chain_id) {
        chain_ids.push(chain_id);
    }
}

/// Returns the chain that a socket without a [`Client`] expects in `challenge`.
fn select_process_chain(challenge: Challenge) -> ChainId {
    let mut chain_ids = PROCESS_CHAINS.lock();
    if chain_ids.is_empty() {
        chain_ids.push(challenge.chain_id);
    }
    if chain_ids.contains(&challenge.chain_id) { challenge.chain_id } else { chain_ids[0] }
}

impl Client {
    /// Lets this client read on private nodes what `key` may see. `wallet` has that key, and gives it its own limits.
    /// [`crate::Wallet`] adds its keys itself. A client holds at most 2,048 keys, so a program with more wallets needs
    /// to add a guardian's or a participant's first.
    pub fn add_access_key(&self, key: &SigningKey, wallet: Option<WalletId>) -> Result<(), ClientError> {
        self.get_endpoints().keyring.add_key(key, wallet).then_some(()).ok_or_else(build_key_limit_error)
    }

    /// Returns a wallet of one of this client's keys that the nodes of `chain` hide, and so omit from a search. `chain`
    /// is this client or that of an ancestor, which knows only the keys at its end.
    pub async fn find_hidden_wallet(&self, chain: &Self) -> Result<Option<WalletId>, ClientError> {
        let keys = [&PROCESS_KEYS, &self.get_endpoints().keyring].map(|keyring| keyring.0.lock().clone());
        for (key, wallet) in keys.concat() {
            let wallets = match wallet {
                Some(wallet) => vec![wallet],
                None => self.find_wallets(key.get_public_key(), ReadOptions::CONFIRMED).await?,
            };
            for wallet in wallets {
                let accounts = match chain.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await {
                    Err(error) if error.get_code() == Some(ErrorCode::NotFound) => continue,
                    response => response?.value.accounts,
                };
                if accounts.iter().any(|account| account.is_hidden) {
                    return Ok(Some(wallet));
                }
            }
        }
        Ok(None)
    }

    /// Adds the key of `signer` if it is local. Returns false if the key limit prevents that.
    pub(crate) fn add_signer_key(&self, signer: &dyn Signer, wallet: WalletId) -> bool {
        signer.get_local_key().is_none_or(|key| self.get_endpoints().keyring.add_key(key, Some(wallet)))
    }

    /// Adds a new key if the client has none, for the reads that need the token of any key.
    pub(crate) fn ensure_access_key(&self) {
        let keyring = &self.get_endpoints().keyring;
        if keyring.0.lock().is_empty() {
            keyring.add_key(&SigningKey::generate(), None);
        }
    }
}

/// Returns the token of `key` for `challenge`, which must be for `chain_id`. `wallet` has that key. Only the node at
/// `address`, and others with its host name, accept it.
pub fn sign_challenge(
    address: &str,
    challenge: Challenge,
    chain_id: ChainId,
    key: &SigningKey,
    wallet: Option<WalletId>,
) -> Result<String, ClientError> {
    // A node could otherwise obtain a token for another network on which the key has a wallet.
    require!(
        challenge.chain_id == chain_id,
        "the challenge's aud is {}, expected {chain_id}",
        challenge.chain_id
    );
    // A node could otherwise collect tokens for a time when it is no longer a participant.
    let (actual, max_time) = (challenge.expiry_time, read_token_clock() + MAX_TOKEN_LIFETIME_SECONDS);
    require!(
        actual <= max_time,
        "the challenge's exp is {actual}, expected at most {max_time}; check this machine's clock"
    );
    let host = Some(NodeUrl::parse(address)?.host);
    Ok(TokenClaims { key: key.get_public_key(), wallet, host, challenge }.sign_token(&key.get_seed()))
}

/// Returns a token of the first key of the process, if it has one and the node at `address` knows tokens.
pub(crate) async fn fetch_process_token(address: &str) -> Result<Option<String>, ClientError> {
    let Some((key, wallet)) = PROCESS_KEYS.0.lock().first().cloned() else { return Ok(None) };
    match Connection::connect(address).await?.with_timeout(CONNECT_TIMEOUT).call(&GetChallenge {}).await {
        Err(error) if error.is_unsupported() => Ok(None),
        response => {
            let challenge = response?.value;
            sign_challenge(address, challenge, select_process_chain(challenge), &key, wallet).map(Some)
        }
    }
}

/// A socket, or a part of one.
pub(crate) trait Transport: Send {
    /// Sends one request, and returns the text of its response.
    fn exchange_messages(
        &mut self,
        method: &'static str,
        params: &(impl Serialize + Sync),
    ) -> impl Future<Output = Result<Utf8Bytes, ClientError>> + Send;
}

/// The chain for which a socket signs tokens.
pub(crate) enum TokenScope {
    /// See [`add_process_chain`].
    Process,
    /// None, because the socket's client has not checked the node's chain.
    Unchecked,
    /// That of the socket's client, which has these keys.
    Client(ChainId, Arc<Keyring>),
}

/// What one socket has presented.
pub(crate) struct Authenticator {
    /// The address that the socket has dialed.
    address: String,
    scope: TokenScope,
    /// Whether the node has asked for tokens. It is set before the first presentation, which may be cancelled.
    is_private: AtomicBool,
    /// The number of times that all tokens were presented.
    round: AtomicU64,
    /// The lengths of the two keyrings at the last presentation. It is locked during one.
    presented_counts: tokio::sync::Mutex<[usize; 2]>,
}

/// Returns the error of the response `text` if it is `unauthorized`.
fn find_refusal(text: &str) -> Option<ClientError> {
    let is_candidate = text.len() <= MAX_REFUSAL_BYTES && text.contains(r#""unauthorized""#);
    let error = is_candidate.then(|| decode_response::<IgnoredAny>(text))?.err();
    error.filter(|error| error.get_code() == Some(ErrorCode::Unauthorized))
}

fn build_renewal_error(refusal: ClientError) -> ClientError {
    RpcError::new(ErrorCode::Timeout, format!("the node has repeatedly refused new tokens: {refusal}")).into()
}

impl Authenticator {
    pub fn new(address: &str, scope: TokenScope) -> Self {
        Self {
            address: address.into(),
            scope,
            is_private: false.into(),
            round: 0.into(),
            presented_counts: [0; 2].into(),
        }
    }

    /// Whether the node needs tokens, and there are keys beyond the first `presented_count`.
    pub fn has_later_keys(&self, presented_count: usize) -> bool {
        self.is_private.load(Ordering::SeqCst)
            && presented_count < self.iter_keyrings().map(|keyring| keyring.0.lock().len()).sum()
    }

    fn iter_keyrings(&self) -> impl Iterator<Item = &Keyring> {
        let keyrings = match &self.scope {
            TokenScope::Process => [Some(&PROCESS_KEYS), None],
            TokenScope::Unchecked => [None, None],
            TokenScope::Client(_, keyring) => [Some(&PROCESS_KEYS), Some(&**keyring)],
        };
        keyrings.into_iter().flatten()
    }

    /// Returns the response to a request, which is repeated with new tokens if the node asks for them.
    pub async fn send_request(
        &self,
        transport: &mut impl Transport,
        method: &'static str,
        params: &(impl Serialize + Sync),
    ) -> Result<Utf8Bytes, ClientError> {
        // The box ends the nesting of futures, which would exceed the recursion limit in a caller's check of `Send`.
        Ok(self.send_counted_request(transport, method, params).boxed().await?.0)
    }

    /// Like [`Self::send_request`], and also returns the number of keys that were presented before the request.
    pub async fn send_counted_request(
        &self,
        transport: &mut impl Transport,
        method: &'static str,
        params: &(impl Serialize + Sync),
    ) -> Result<(Utf8Bytes, usize), ClientError> {
        let (mut refused_round, mut attempt_count) = (None, 0);
        loop {
            attempt_count += 1;
            let may_repeat = attempt_count < MAX_ATTEMPT_COUNT;
            let (round, key_count) = match self.is_private.load(Ordering::SeqCst) {
                true => match self.present_tokens(transport, refused_round).boxed().await {
                    Err(error) if error.get_code() == Some(ErrorCode::Unauthorized) => match may_repeat {
                        true => continue,
                        false => return Err(build_renewal_error(error)),
                    },
                    result => result?,
                },
                false => (0, 0),
            };
            let text = transport.exchange_messages(method, params).await?;
            let is_refused = match find_refusal(&text) {
                Some(error) if !may_repeat && key_count > 0 => return Err(build_renewal_error(error)),
                refusal => may_repeat && refusal.is_some(),
            };
            // The node may have answered a read between two `authenticate` calls of the first presentation.
            let is_read = method.starts_with("get") || method.starts_with("find");
            if !(is_refused || (is_read && key_count == 0 && self.has_later_keys(MAX_CALL_TOKENS))) {
                return Ok((text, key_count));
            }
            self.is_private.store(true, Ordering::SeqCst);
            refused_round = Some(round);
        }
    }

    /// Presents the keys that are new, or all if the tokens of `refused_round` are still the latest. Returns the round,
    /// and the number of presented keys.
    async fn present_tokens(
        &self,
        transport: &mut impl Transport,
        refused_round: Option<u64>,
    ) -> Result<(u64, usize), ClientError> {
        let mut presented_counts = self.presented_counts.lock().await;
        let is_renewal = refused_round == Some(self.round.load(Ordering::Acquire));
        if is_renewal {
            *presented_counts = [0; 2];
        }
        let (mut counts, mut keys) = (*presented_counts, Vec::new());
        for (keyring, count) in self.iter_keyrings().zip(&mut counts) {
            let all_keys = keyring.0.lock();
            keys.extend_from_slice(&all_keys[std::mem::replace(count, all_keys.len())..]);
        }
        for keys in keys.chunks(MAX_CALL_TOKENS) {
            let text = transport.exchange_messages(GetChallenge::NAME, &GetChallenge {}).await?;
            let challenge = decode_response(&text)?.value;
            let chain_id = match self.scope {
                TokenScope::Client(chain_id, _) => chain_id,
                _ => select_process_chain(challenge),
            };
            let tokens = keys
                .iter()
                .map(|(key, wallet)| sign_challenge(&self.address, challenge, chain_id, key, *wallet))
                .collect::<Result<_, _>>()?;
            decode_response::<()>(
                &transport.exchange_messages(Authenticate::NAME, &Authenticate { tokens }).await?,
            )?;
        }
        *presented_counts = counts;
        self.round.fetch_add(is_renewal.into(), Ordering::Release);
        Ok((self.round.load(Ordering::Acquire), counts.iter().sum()))
    }
}
