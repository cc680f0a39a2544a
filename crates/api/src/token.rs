//! Access tokens (`docs/access.md`). A token is a JSON Web Token that a client's own key signs, so nodes share no secret.

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation, get_current_timestamp};
use mesa_types::{ChainId, PublicKey, WalletId};

use crate::{ErrorCode, RpcError};

/// No node accepts a token that expires later than this many seconds from now.
pub const MAX_TOKEN_LIFETIME_SECONDS: u64 = 24 * 3600;
/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

define_objects! {
    /// The claims that a node asks a client to sign.
    #[derive(Copy)]
    pub struct Challenge {
        /// The chain id.
        #[serde(rename = "aud")]
        pub chain_id: ChainId,
        /// The Unix time, in seconds, from which the token is invalid.
        #[serde(rename = "exp")]
        pub expiry_time: u64,
    }

    /// The claims of a token.
    pub struct TokenClaims {
        /// The key that signs the token.
        #[serde(rename = "iss")]
        pub key: PublicKey,
        /// A wallet that has the key. It gives the token its own limits, and no further access.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub wallet: Option<WalletId>,
        /// The name or IP address in the URL of the node for which the token is meant, in lower case. Without it, every
        /// node of the chain accepts the token, also from another node.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub host: Option<String>,
        /// What the node asked for.
        #[serde(flatten)]
        pub challenge: Challenge,
    }
}

/// Returns the Unix time in seconds.
pub fn read_token_clock() -> u64 {
    get_current_timestamp()
}

/// Returns the retryable error of a node by only one of whose clocks a token's `expiry_time` has passed.
pub fn build_clock_error(expiry_time: u64, offset_seconds: u64) -> RpcError {
    let message = format!(
        "this node cannot judge the token's exp {expiry_time}, because its clock differs from the block times by {offset_seconds} s"
    );
    RpcError::new(ErrorCode::CatchingUp, message)
}

impl TokenClaims {
    /// Returns the token. `seed` is that of `self.key`.
    pub fn sign_token(&self, seed: &[u8; 32]) -> String {
        let key = EncodingKey::from_ed_der(&[&PKCS8_PREFIX[..], seed].concat());
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), self, &key)
            .expect("every seed is an Ed25519 key")
    }

    /// Returns the claims of `token` if it is valid on the chain `chain_id`. The Unix time is between `earliest_time`
    /// and `latest_time`, and the error is retryable if the verdict depends on it.
    pub fn verify_token(
        token: &str,
        chain_id: ChainId,
        (earliest_time, latest_time): (u64, u64),
    ) -> Result<Self, RpcError> {
        let decode_claims = || {
            let key = jsonwebtoken::dangerous::insecure_decode::<Self>(token)?.claims.key;
            let mut validation = Validation::new(Algorithm::EdDSA);
            validation.set_audience(&[chain_id]);
            validation.validate_exp = false;
            jsonwebtoken::decode::<Self>(token, &DecodingKey::from_ed_der(&key.0), &validation)
        };
        let build_error = |error| {
            let message = format!(
                "the token is invalid: {error:.200}; expected an unexpired EdDSA JWT for chain {chain_id}"
            );
            RpcError::new(ErrorCode::Unauthorized, message)
        };
        let claims = decode_claims().map_err(|error| build_error(error.to_string()))?.claims;
        // It stands for an absent trade key, and has a small order, so anyone can sign for it.
        if claims.key == PublicKey::ZERO {
            return Err(build_error("iss is the zero key".into()));
        }
        let (actual, max_time) = (claims.challenge.expiry_time, latest_time + MAX_TOKEN_LIFETIME_SECONDS);
        if actual > max_time {
            return Err(RpcError::from_values(
                ErrorCode::Unauthorized,
                "the token's exp",
                actual,
                "at most",
                max_time,
            ));
        }
        if actual <= earliest_time {
            return Err(build_error(format!("it expired at Unix time {actual}")));
        }
        if actual <= latest_time {
            return Err(build_clock_error(actual, latest_time - earliest_time));
        }
        Ok(claims)
    }
}
