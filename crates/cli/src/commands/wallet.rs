//! `mesa wallet`: opens wallets and accounts, and manages keys.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::methods::GetWallet;
use mesa_api::{EventInfo, ReadOptions, WalletAddress, WalletInfo, WalletName};
use mesa_crypto::KeyFile;
use mesa_types::{Instruction, PublicKey, WalletId};

use crate::output::OutputFormat;
use crate::user::execution::{Sender, SignerArguments};
use crate::user::keys::{OwnerArguments, WalletArgument, parse_wallet, read_unlinked_key};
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
    /// Open a wallet for a new key. The sender pays the fee.
    Open {
        #[command(flatten)]
        new_key: NewKeyArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Record in a key file the wallet that someone else opened for it.
    Link {
        /// The key file.
        file: PathBuf,
        /// The wallet's address or id.
        wallet: WalletName,
    },
    /// Show a wallet's address, keys and nonce.
    Show(OwnerArguments),
    /// Open an account in an asset.
    OpenAccount {
        /// A symbol or an id.
        asset: String,
        /// The wallet that gets the account. The default is the sender.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        owner: Option<WalletArgument>,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Replace the sender's key. This also revokes its trade key.
    RotateKey {
        /// A file from `mesa keygen`. A public key is not accepted, because a mistyped one would lose the wallet.
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Let a second key place and cancel orders. It cannot withdraw or pay.
    SetTradeKey {
        #[command(flatten)]
        new_key: NewKeyArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Revoke the sender's trade key.
    RevokeTradeKey(SignerArguments),
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct NewKeyArguments {
    /// A file from `mesa keygen`. The wallet id is recorded in it.
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    /// Someone else's public key. They record the wallet id with `mesa wallet link`.
    #[arg(long, value_name = "HEX")]
    public_key: Option<PublicKey>,
}

#[derive(serde::Serialize)]
struct WalletReport<'a> {
    #[serde(flatten)]
    info: &'a WalletInfo,
    address: WalletAddress,
}

/// Records `wallet` in the key file before the chain knows the key, so that an interruption cannot strand it.
fn link_new_key(path: &Path, wallet: WalletId) -> anyhow::Result<PublicKey> {
    read_unlinked_key(path, Some(wallet))?;
    Ok(KeyFile::record_wallet(path, wallet)?.key.get_public_key())
}

impl NewKeyArguments {
    fn get_key(
        &self,
        read_file: impl FnOnce(&Path) -> anyhow::Result<PublicKey>,
    ) -> anyhow::Result<PublicKey> {
        self.new_key
            .as_deref()
            .map_or_else(|| self.public_key.context("expected --new-key or --public-key"), read_file)
    }
}

pub fn run(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::Open { new_key, signer } => {
                open_wallet(&signer.open_sender(&network).await?, &new_key, output).await
            }
            Command::Link { file, wallet } => {
                let client = network.connect_client().await?;
                let wallet = client.resolve_wallet(wallet)?;
                let key = read_unlinked_key(&file, Some(wallet))?.get_public_key();
                let info = client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value;
                ensure!(
                    info.key == key || info.trade_key == Some(key),
                    "wallet {wallet} has key {}, expected {key}",
                    info.key
                );
                KeyFile::record_wallet(&file, wallet)?;
                let address = client.get_wallet_address(wallet);
                output.print_result(&WalletReport { info: &info, address }, || {
                    format!("Linked {} to wallet {wallet} ({address})", file.display())
                })
            }
            Command::Show(owner) => {
                let client = network.connect_client().await?;
                let wallet = owner.resolve_wallet(&client).await?;
                let address = client.get_wallet_address(wallet);
                let info = client.call(&GetWallet { wallet }).await?.value;
                let trade_key = info.trade_key.map_or("none".to_owned(), |key| key.to_string());
                output.print_result(&WalletReport { info: &info, address }, || {
                    format!(
                        "Wallet     {wallet}\nAddress    {address}\nKey        {}\nTrade key  {trade_key}\nNonce      {}",
                        info.key, info.nonce
                    )
                })
            }
            Command::OpenAccount { asset, owner, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (wallet, asset) =
                    (sender.select_wallet(owner).await?, sender.catalog.find_asset(Some(&asset))?.id);
                sender.execute_instruction(Instruction::OpenAccount { wallet, asset }, output).await
            }
            Command::RotateKey { new_key, signer } => {
                let sender = signer.open_sender(&network).await?;
                let key = link_new_key(&new_key, sender.wallet.get_id())?;
                sender.execute_instruction(Instruction::RotateKey { key }, output).await
            }
            Command::SetTradeKey { new_key, signer } => {
                let sender = signer.open_sender(&network).await?;
                let key = new_key.get_key(|path| link_new_key(path, sender.wallet.get_id()))?;
                sender.execute_instruction(Instruction::SetTradeKey { key }, output).await
            }
            Command::RevokeTradeKey(signer) => {
                signer
                    .open_sender(&network)
                    .await?
                    .execute_instruction(Instruction::SetTradeKey { key: PublicKey::ZERO }, output)
                    .await
            }
        }
    })
}

async fn open_wallet(sender: &Sender, new_key: &NewKeyArguments, output: OutputFormat) -> anyhow::Result<()> {
    let key = new_key.get_key(|path| Ok(read_unlinked_key(path, None)?.get_public_key()))?;
    let report = sender.submit_instruction(Instruction::OpenWallet { key }).await?;
    let events = report.get_applied().map_or(&[][..], |record| &record.receipt.events);
    for event in events {
        if let (EventInfo::WalletOpened { wallet }, Some(path)) = (event, &new_key.new_key) {
            KeyFile::record_wallet(path, *wallet)
                .with_context(|| format!("opened wallet {wallet}, but cannot record it"))?;
        }
    }
    report.print_outcome(sender.get_client(), &sender.catalog, &sender.state, output).await
}
