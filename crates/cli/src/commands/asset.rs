//! `mesa asset`: lists, creates, mints and burns assets.

use anyhow::ensure;
use mesa_types::Instruction;

use crate::output::OutputFormat;
use crate::user::amount::format_amount;
use crate::user::catalog::{Catalog, FundsArguments, find_account};
use crate::user::execution::SignerArguments;
use crate::user::format::format_table;
use crate::user::keys::{WalletArgument, parse_wallet};
use crate::user::network::NetworkArguments;
use crate::user::run_future;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the assets.
    List,
    /// Create an asset. The sender must be the operator.
    Create {
        /// 1 to 16 characters of A-Z and 0-9.
        #[arg(value_parser = parse_symbol)]
        symbol: [u8; 16],
        /// The number of decimals in an amount.
        #[arg(long, value_parser = clap::value_parser!(u8).range(..=18))]
        decimals: u8,
        /// The wallet that may mint and burn. The default is the sender.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        issuer: Option<WalletArgument>,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Create units of an asset. The sender must be its issuer.
    Mint {
        /// The recipient. The default is the sender.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        to: Option<WalletArgument>,
        #[command(flatten)]
        funds: FundsArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Destroy units in the issuer's own account.
    Burn {
        #[command(flatten)]
        funds: FundsArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
}

fn parse_symbol(text: &str) -> Result<[u8; 16], &'static str> {
    let mut symbol = [0; 16];
    let is_valid =
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
    let prefix = symbol
        .get_mut(..text.len())
        .filter(|_| is_valid)
        .ok_or("expected 1 to 16 characters of A-Z and 0-9")?;
    prefix.copy_from_slice(text.as_bytes());
    Ok(symbol)
}

pub fn run(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::List => {
                let catalog = Catalog::read(&network.connect_client().await?).await?;
                let rows = catalog.assets.iter().map(|asset| {
                    let supply = format_amount(asset.supply, asset.decimals);
                    [
                        asset.id.to_string(),
                        asset.symbol.clone(),
                        asset.decimals.to_string(),
                        catalog.format_wallet(asset.issuer),
                        supply,
                    ]
                });
                output.print_result(&catalog.assets, || {
                    format_table([">ID", "SYMBOL", ">DECIMALS", ">ISSUER", ">SUPPLY"], rows)
                })
            }
            Command::Create { symbol, decimals, issuer, signer } => {
                let sender = signer.open_sender(&network).await?;
                let name = mesa_api::encoding::decode_symbol(&symbol);
                ensure!(
                    sender.catalog.assets.iter().all(|asset| asset.symbol != name),
                    "asset {name} already exists"
                );
                let issuer = sender.select_wallet(issuer).await?;
                sender
                    .execute_instruction(Instruction::CreateAsset { issuer, decimals, symbol }, output)
                    .await
            }
            Command::Mint { to, funds, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (asset, amount) = funds.resolve_funds(&sender.catalog)?;
                let account =
                    find_account(sender.get_client(), sender.select_wallet(to).await?, asset).await?.id;
                sender
                    .execute_instruction(Instruction::Mint { asset: asset.id, account, amount }, output)
                    .await
            }
            Command::Burn { funds, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (asset, amount) = funds.resolve_funds(&sender.catalog)?;
                let account = sender.find_own_account(asset).await?;
                sender
                    .execute_instruction(Instruction::Burn { asset: asset.id, account, amount }, output)
                    .await
            }
        }
    })
}
