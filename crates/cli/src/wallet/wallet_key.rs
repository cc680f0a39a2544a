//! A wallet's key file. Version 1 holds the secret key, and version 2 names a key that `--signer-command` holds.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use mesa_client::{CommandSigner, Signer, authorize_transactions};
use mesa_crypto::{KeyFile, KeyFileError, SigningKey};
use mesa_types::{PublicKey, TransactionId, WalletId};
use serde::{Deserialize, Serialize};

const EXTERNAL_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExternalKeyFile {
    version: u32,
    public_key: PublicKey,
    wallet: Option<WalletId>,
}

fn encode_external(public_key: PublicKey, wallet: Option<WalletId>) -> anyhow::Result<Vec<u8>> {
    let file = ExternalKeyFile { version: EXTERNAL_VERSION, public_key, wallet };
    Ok((serde_json::to_string_pretty(&file)? + "\n").into_bytes())
}

pub struct WalletKey {
    path: PathBuf,
    pub public_key: PublicKey,
    pub wallet: Option<WalletId>,
    pub secret_key: Option<SigningKey>,
}

impl WalletKey {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let (public_key, wallet, secret_key) = match KeyFile::read(path) {
            Err(KeyFileError::Version { actual: EXTERNAL_VERSION, .. }) => {
                let file: ExternalKeyFile = serde_json::from_slice(&std::fs::read(path)?)
                    .map_err(|cause| KeyFileError::Malformed { path: path.into(), cause })?;
                (file.public_key, file.wallet, None)
            }
            file => file.map(|KeyFile { key, wallet }| (key.get_public_key(), wallet, Some(key)))?,
        };
        // Private nodes then show what this key may see.
        secret_key.iter().for_each(|key| mesa_client::add_process_key(key, wallet));
        Ok(Self { path: path.into(), public_key, wallet, secret_key })
    }

    /// Creates the file of an external key, once `signer` has shown that it holds the key. A mistyped one would lose
    /// its wallet.
    pub async fn create_external(path: &Path, signer: &CommandSigner) -> anyhow::Result<()> {
        // No transaction has this id.
        authorize_transactions(signer, &[TransactionId::default()]).await?;
        mesa_files::create_file(path, &encode_external(signer.public_key, None)?, mesa_files::PRIVATE_MODE)
            .with_context(|| format!("cannot create key file {}", path.display()))
    }

    /// Atomically sets the wallet id in the file.
    pub fn record_wallet(&self, wallet: WalletId) -> anyhow::Result<()> {
        if self.secret_key.is_some() {
            return Ok(KeyFile::record_wallet(&self.path, wallet).map(drop)?);
        }
        mesa_files::replace_file(&self.path, &encode_external(self.public_key, Some(wallet))?)
            .with_context(|| format!("cannot write key file {}", self.path.display()))
    }

    pub fn into_signer(self, signer_command: Option<&Path>) -> anyhow::Result<Arc<dyn Signer>> {
        if let Some(key) = self.secret_key {
            return Ok(Arc::new(key));
        }
        let program = signer_command.with_context(|| {
            format!("key file {} has no secret key; pass --signer-command PROGRAM", self.path.display())
        })?;
        Ok(Arc::new(CommandSigner { program: program.into(), public_key: self.public_key }))
    }
}
