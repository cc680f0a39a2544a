//! `mesa token`: prints an access token for a program that has no client library. It is for the host of the first `--rpc`.

use std::path::PathBuf;

use mesa_api::methods::GetChallenge;
use mesa_crypto::KeyFile;

use crate::output::OutputFormat;
use crate::wallet::keys::read_access_key;
use crate::wallet::network::NetworkArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key file of a wallet, a guardian or a participant, or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    network: NetworkArguments,
}

async fn print_token(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let KeyFile { key, wallet } = read_access_key(&arguments.key)?;
    let client = arguments.network.connect_for_history().await?;
    let challenge = client.call(&GetChallenge {}).await?.value;
    let (address, chain_id) = (client.list_addresses()[0], client.get_genesis().chain_id);
    let token = mesa_client::sign_challenge(address, challenge, chain_id, &key, wallet)?;
    output.print_result(&serde_json::json!({ "token": token, "expiry_time": challenge.expiry_time }), || {
        token.clone()
    })
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    crate::wallet::run_future(print_token(arguments, output))
}
