//! `mesa keygen`: creates a key file.

use std::path::PathBuf;

use mesa_crypto::{KeyFile, SigningKey, ValidatorKeys};
use mesa_types::SignatureScheme;
use serde_json::json;

use crate::output::OutputFormat;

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
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    if !arguments.show {
        KeyFile { key: SigningKey::generate(), wallet: None }.write(&arguments.file)?;
        eprintln!("Wrote {}", arguments.file.display());
    }
    let key = KeyFile::read(&arguments.file)?.key;
    let scheme = if arguments.validator { SignatureScheme::Bls } else { SignatureScheme::Ed25519 };
    let info = ValidatorKeys::new(key).to_validator_info(0, scheme);
    output.print_result(
        &json!({ "file": arguments.file.to_string_lossy(), "key": info.key, "bls": info.bls }),
        || match info.bls {
            Some(bls) => format!(
                "key = \"{}\"\nbls = {{ key = \"{}\", proof_of_possession = \"{}\" }}",
                info.key, bls.key, bls.proof_of_possession
            ),
            None => info.key.to_string(),
        },
    )
}
