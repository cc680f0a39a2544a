//! `mesa keygen`: creates a key file.

use std::path::PathBuf;

use mesa_client::CommandSigner;
use mesa_crypto::{KeyFile, SigningKey, ValidatorKeys};
use mesa_types::{PublicKey, SignatureScheme};
use serde_json::json;

use crate::output::OutputFormat;
use crate::wallet::run_future;
use crate::wallet::wallet_key::WalletKey;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to create, with mode 0600. An existing file is never overwritten.
    file: PathBuf,
    /// Also print the BLS identity that a validator needs in a network description.
    #[arg(long)]
    validator: bool,
    /// Print the public values of an existing file instead of creating one.
    #[arg(long)]
    show: bool,
    /// Create a wallet's file for this key of an HSM or a key service, instead of a new secret key.
    #[arg(long, value_name = "HEX", requires = "signer_command", conflicts_with_all = ["validator", "show"])]
    public_key: Option<PublicKey>,
    /// The program that signs for --public-key. It must sign a test message.
    #[arg(long, env = "MESA_SIGNER_COMMAND", value_name = "PROGRAM")]
    signer_command: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    if !arguments.show {
        match arguments.public_key.zip(arguments.signer_command) {
            Some((public_key, program)) => run_future(WalletKey::create_external(
                &arguments.file,
                &CommandSigner { program, public_key },
            ))?,
            None => KeyFile { key: SigningKey::generate(), wallet: None }.write(&arguments.file)?,
        }
        eprintln!("Wrote {}", arguments.file.display());
    }
    let key = WalletKey::read_file(&arguments.file)?.public_key;
    let validator_key = arguments.validator.then(|| KeyFile::read(&arguments.file)).transpose()?;
    let bls = validator_key
        .and_then(|file| ValidatorKeys::new(file.key).to_validator_info(0, SignatureScheme::Bls).bls);
    output.print_result(&json!({ "file": arguments.file.to_string_lossy(), "key": key, "bls": bls }), || {
        match bls {
            Some(bls) => format!(
                "key = \"{}\"\nbls = {{ key = \"{}\", proof_of_possession = \"{}\" }}",
                key, bls.key, bls.proof_of_possession
            ),
            None => key.to_string(),
        }
    })
}
