//! Secret keys on disk.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use mesa_types::{PublicKey, WalletId};
use serde::{Deserialize, Serialize};

use crate::SigningKey;

const KEY_FILE_VERSION: u32 = 1;
const MAX_KEY_FILE_BYTES: u64 = 4096;

/// A secret key, and the wallet that it controls if that is known.
#[derive(Clone, Debug)]
pub struct KeyFile {
    /// The secret key.
    pub key: SigningKey,
    /// The wallet for which `key` signs. Validator keys have none.
    pub wallet: Option<WalletId>,
}

#[derive(Deserialize)]
struct VersionField {
    version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFileFields {
    version: u32,
    public_key: PublicKey,
    #[serde(with = "hex")]
    seed: [u8; 32],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    wallet: Option<WalletId>,
}

/// Why a key file could not be read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum KeyFileError {
    #[error("cannot access key file {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("key file {path} already exists and is never overwritten")]
    AlreadyExists { path: PathBuf },
    #[error(
        "key file {path} has mode {mode:03o}, expected no access for group and others: run `chmod 600 {path}`"
    )]
    Permissions { path: PathBuf, mode: u32 },
    #[error("{path} is not a key file: {cause}")]
    Malformed { path: PathBuf, cause: serde_json::Error },
    #[error("key file {path} has version {actual}, expected {KEY_FILE_VERSION}")]
    Version { path: PathBuf, actual: u32 },
    #[error("key file {path} is corrupt: public_key is {actual}, expected {expected} for its seed")]
    KeyMismatch { path: PathBuf, expected: PublicKey, actual: PublicKey },
}

impl KeyFile {
    /// Reads the file at `path`, unless its group or other users have access to it.
    pub fn read(path: &Path) -> Result<Self, KeyFileError> {
        let to_io_error = |cause| KeyFileError::Io { path: path.into(), cause };
        let to_malformed_error = |cause| KeyFileError::Malformed { path: path.into(), cause };
        let file = File::open(path).map_err(to_io_error)?;
        let mode = file.metadata().map_err(to_io_error)?.permissions().mode() & 0o777;
        let mut bytes = Vec::new();
        file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes).map_err(to_io_error)?;

        let VersionField { version } = serde_json::from_slice(&bytes).map_err(to_malformed_error)?;
        if version != KEY_FILE_VERSION {
            return Err(KeyFileError::Version { path: path.into(), actual: version });
        }
        let fields: KeyFileFields = serde_json::from_slice(&bytes).map_err(to_malformed_error)?;
        if mode & 0o077 != 0 {
            return Err(KeyFileError::Permissions { path: path.into(), mode });
        }
        let key = SigningKey::from_seed(fields.seed);
        if key.get_public_key() != fields.public_key {
            let (expected, actual) = (key.get_public_key(), fields.public_key);
            return Err(KeyFileError::KeyMismatch { path: path.into(), expected, actual });
        }
        Ok(Self { key, wallet: fields.wallet })
    }

    /// Creates a file with mode 0600 at `path` and makes it durable. Fails if `path` exists.
    pub fn write(&self, path: &Path) -> Result<(), KeyFileError> {
        mesa_files::create_file(path, &self.encode_json(), mesa_files::PRIVATE_MODE).map_err(|cause| {
            match cause.kind() {
                io::ErrorKind::AlreadyExists => KeyFileError::AlreadyExists { path: path.into() },
                _ => KeyFileError::Io { path: path.into(), cause },
            }
        })
    }

    /// Atomically sets the wallet id in the existing file at `path`. The key is preserved.
    pub fn record_wallet(path: &Path, wallet: WalletId) -> Result<Self, KeyFileError> {
        let key_file = Self { wallet: Some(wallet), ..Self::read(path)? };
        mesa_files::replace_file(path, &key_file.encode_json())
            .map_err(|cause| KeyFileError::Io { path: path.into(), cause })?;
        Ok(key_file)
    }

    fn encode_json(&self) -> Vec<u8> {
        let fields = KeyFileFields {
            version: KEY_FILE_VERSION,
            public_key: self.key.get_public_key(),
            seed: self.key.get_seed(),
            wallet: self.wallet,
        };
        (serde_json::to_string_pretty(&fields).expect("the fields are strings and integers") + "\n")
            .into_bytes()
    }
}
