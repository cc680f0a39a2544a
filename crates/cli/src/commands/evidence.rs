//! `mesa evidence`: verifies a proof that a validator signed conflicting statements.

use std::path::{Path, PathBuf};

use anyhow::Context;
use mesa_client::Connection;
use mesa_crypto::{Committee, SetHistory};
use mesa_types::Genesis;
use mesa_validator::evidence::EvidenceFile;
use serde_json::json;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file from a validator's `evidence` directory, or from `/evidence` on its monitoring port.
    file: PathBuf,
    /// The chain's genesis.json, from a source that you trust.
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    genesis: PathBuf,
    /// A node that supplies the set proofs, if the validator set has changed. It need not be trusted.
    #[arg(long, value_name = "URL")]
    rpc: Option<String>,
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let genesis: Genesis = serde_json::from_slice(&read_file(&arguments.genesis)?)
        .with_context(|| format!("{} is not a genesis", arguments.genesis.display()))?;
    let sets = SetHistory::new(Committee::new(&genesis)?.into());
    if let Some(address) = &arguments.rpc {
        let fetch_proofs = async { Connection::connect(address).await?.fetch_set_proofs(&sets).await };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(fetch_proofs)?;
    }
    let accusation = EvidenceFile::verify_json(&read_file(&arguments.file)?, &sets)
        .with_context(|| format!("{} is not a valid proof", arguments.file.display()))?;
    let (offense, slot) = (accusation.offense, accusation.slot);
    let committee = sets.get_committee(slot);
    let offenders =
        accusation.validators.iter().map(|id| (id, committee.get_set().members[id.to_index()].info.key));
    let validators: Vec<_> = offenders.clone().map(|(id, key)| json!({"index": id, "key": key})).collect();
    output.print_result(
        &json!({"offense": offense.get_name(), "slot": slot, "validators": validators}),
        || {
            let lines =
                offenders.map(|(id, key)| format!("Validator {id} (key {key}) {offense} in slot {slot}."));
            lines.collect::<Vec<_>>().join("\n")
        },
    )
}
