//! Keys that sign asynchronously and in batches, such as those of an HSM or a key service.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use mesa_crypto::{SignatureCheck, SigningKey, verify_signatures};
use mesa_types::transaction::Authorization;
use mesa_types::{PublicKey, Signature, SigningDomain, TransactionId, build_signed_message};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::ClientError;

/// Bounds the output of a [`CommandSigner`]'s program for each message. A signature takes 129.
const MAX_LINE_BYTES: u64 = 1_024;

/// What a [`Signer`] signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningMessage {
    /// The kind of message.
    pub domain: SigningDomain,
    /// For a transaction, its id.
    pub digest: [u8; 32],
}

impl SigningMessage {
    /// Returns the bytes to sign with pure Ed25519.
    pub fn encode(&self) -> [u8; 38] {
        build_signed_message(self.domain, &self.digest)
    }
}

/// An Ed25519 key. The library verifies every signature of one that is not local.
pub trait Signer: Send + Sync {
    /// Returns the public key.
    fn get_public_key(&self) -> PublicKey;

    /// Returns one signature per message, in order. Report a failure as [`ClientError::Signer`].
    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>>;

    /// Returns the secret key if this process has it.
    fn get_local_key(&self) -> Option<&SigningKey> {
        None
    }
}

impl Signer for SigningKey {
    fn get_public_key(&self) -> PublicKey {
        Self::get_public_key(self)
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        Box::pin(async {
            Ok(messages.iter().map(|message| self.sign_digest(message.domain, &message.digest)).collect())
        })
    }

    fn get_local_key(&self) -> Option<&SigningKey> {
        Some(self)
    }
}

impl<S: Signer + ?Sized> Signer for Arc<S> {
    fn get_public_key(&self) -> PublicKey {
        S::get_public_key(self)
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        S::sign_messages(self, messages)
    }

    fn get_local_key(&self) -> Option<&SigningKey> {
        S::get_local_key(self)
    }
}

/// Signs the transactions `ids` in one call, and fails unless each signature is valid.
pub async fn authorize_transactions(
    signer: &dyn Signer,
    ids: &[TransactionId],
) -> Result<Vec<Authorization>, ClientError> {
    let (domain, public_key) = (SigningDomain::Transaction, signer.get_public_key());
    let messages = Vec::from_iter(ids.iter().map(|id| SigningMessage { domain, digest: id.0 }));
    let signatures = signer.sign_messages(&messages).await?;
    if signatures.len() != ids.len() {
        return Err(ClientError::Signer(format!(
            "it returned {} signatures, expected {}",
            signatures.len(),
            ids.len()
        )));
    }
    if signer.get_local_key().is_none() {
        let checks = (ids.iter().zip(&signatures)).map(|(id, &signature)| SignatureCheck {
            public_key,
            signature,
            domain,
            digest: id.0,
        });
        if let Some(index) = verify_signatures(&Vec::from_iter(checks)).iter().position(|is_valid| !is_valid)
        {
            return Err(ClientError::Signer(format!("signature {index} is not valid for key {public_key}")));
        }
    }
    Ok(signatures.into_iter().map(|signature| Authorization { public_key, signature }).collect())
}

/// Runs `program PUBLIC_KEY` for each batch. The program reads one message per line, and prints one signature per
/// line. All values are hexadecimal.
#[derive(Clone, Debug)]
pub struct CommandSigner {
    /// The executable. No shell interprets it.
    pub program: PathBuf,
    /// The key that it must use.
    pub public_key: PublicKey,
}

impl CommandSigner {
    async fn run_program(&self, messages: &[SigningMessage]) -> std::io::Result<Vec<Signature>> {
        let mut command = tokio::process::Command::new(&self.program);
        command.arg(self.public_key.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn()?;
        let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let input = String::from_iter(messages.iter().map(|message| hex::encode(message.encode()) + "\n"));
        let read_output = async move {
            let mut output = String::new();
            stdout
                .take(MAX_LINE_BYTES * messages.len() as u64)
                .read_to_string(&mut output)
                .await
                .map(|_| output)
        };
        // If the program closes its input early, its exit status or its output shows why.
        let (_, output) = tokio::join!(async move { stdin.write_all(input.as_bytes()).await }, read_output);
        let (output, status) = (output?, child.wait().await?);
        if !status.success() {
            return Err(std::io::Error::other(status.to_string()));
        }
        let parse_line = |(line, number): (&str, usize)| {
            let message = || format!("output line {number} is not a signature of 128 hexadecimal digits");
            line.trim().parse().map_err(|_| std::io::Error::other(message()))
        };
        output.lines().zip(1..).map(parse_line).collect()
    }
}

impl Signer for CommandSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        Box::pin(async {
            let result = self.run_program(messages).await;
            result.map_err(|error| ClientError::Signer(format!("{}: {error}", self.program.display())))
        })
    }
}
