//! `mesa wallet`: opens wallets and accounts, and manages keys.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use mesa_api::methods::GetWallet;
use mesa_api::{EventInfo, ReadOptions, WalletAddress, WalletInfo, WalletName};
use mesa_client::Revocation;
use mesa_types::{Instruction, PublicKey, ShortList, WalletId};

use crate::output::OutputFormat;
use crate::wallet::catalog::Catalog;
use crate::wallet::execution_report::ExecutionReport;
use crate::wallet::format::format_table;
use crate::wallet::keys::{OwnerArguments, WalletArgument, parse_wallet, read_unlinked_key};
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{Sender, SignerArguments};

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
        /// The file holds the wallet's trade key. Its funds belong to whoever has its main key.
        #[arg(long)]
        trade_key: bool,
        /// A guardian that you trust, since it can replace the key and take the funds. Name each one that the wallet has.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        guardian: Vec<WalletArgument>,
    },
    /// Show a wallet's address, keys, guardians and nonce.
    Show(OwnerArguments),
    /// List the wallets that have a key. Anyone can give a wallet any key, and remain its guardian.
    Find {
        /// The key in hexadecimal.
        public_key: PublicKey,
    },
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
        /// The key uses the wallet's own nonces, as trading programs from before rules version 5 need. Its transactions can then supersede the owner's.
        #[arg(long)]
        shared_nonces: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Revoke the sender's trade key.
    RevokeTradeKey(SignerArguments),
    /// Name the wallets that can replace the sender's key. One guardian is a recovery key.
    SetGuardians {
        /// Up to 7 wallets.
        #[arg(value_parser = parse_wallet, required = true)]
        guardians: Vec<WalletArgument>,
        /// How many of them must sign. The default is all.
        #[arg(long)]
        threshold: Option<u8>,
        /// They must also cosign every transaction of the sender, starting with this one.
        #[arg(long)]
        require_approval: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Remove the sender's guardians.
    RemoveGuardians(SignerArguments),
    /// As a guardian, replace a wallet's key. Name further guardians with --cosigner.
    Recover {
        /// The wallet's address, or with --allow-wallet-ids its id.
        wallet: WalletName,
        #[command(flatten)]
        new_key: NewKeyArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Consume the sender's next nonce, which voids a draft. A trade key's draft needs that key as --key.
    SkipNonce {
        /// The draft is the main key's. A wallet with a trade key needs this, because that key's drafts stay valid.
        #[arg(long)]
        main_key_only: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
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
    let key = read_unlinked_key(path, Some(wallet))?;
    key.record_wallet(wallet).map(|()| key.public_key)
}

/// Fails unless only `key` and `trusted_guardians` control the wallet. Anyone can give a wallet any key or trade key.
fn check_ownership(
    catalog: &Catalog,
    info: &WalletInfo,
    key: PublicKey,
    trusted_guardians: &[WalletId],
) -> anyhow::Result<()> {
    let wallet = info.id;
    ensure!(
        info.key == key || info.trade_key != Some(key),
        "the key is only the trade key of wallet {wallet}, whose funds belong to key {}; to trade for that owner, pass --trade-key",
        info.key
    );
    ensure!(info.key == key, "wallet {wallet} has key {}, expected {key}", info.key);
    let mut guardians = info.policy.iter().flat_map(|policy| &policy.guardians);
    ensure!(
        guardians.all(|guardian| trusted_guardians.contains(guardian)),
        "wallet {wallet} has guardians, who can take its funds: {}. Do not use it unless you chose them; then pass --guardian for each",
        catalog.format_policy(info.policy.as_ref())
    );
    Ok(())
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

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::Open { new_key, signer } => {
                open_wallet(&signer.open_sender(&network).await?, &new_key, output).await
            }
            Command::Link { file, wallet, trade_key: is_trade_key, guardian: trusted_names } => {
                let client = network.connect_for_key(&file).await?;
                let wallet = client.resolve_wallet(wallet)?;
                let key_file = read_unlinked_key(&file, Some(wallet))?;
                let key = key_file.public_key;
                let info = client.get_verified_wallet(wallet).await?;
                let trusted_guardians =
                    try_join_all(trusted_names.iter().map(|name| name.resolve_wallet(&client))).await?;
                if is_trade_key {
                    ensure!(info.trade_key == Some(key), "wallet {wallet} does not have the trade key {key}");
                } else {
                    check_ownership(&Catalog::read(&client).await?, &info, key, &trusted_guardians)?;
                }
                key_file.record_wallet(wallet)?;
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
                let guardians = Catalog::read(&client).await?.format_policy(info.policy.as_ref());
                let (nonce, guardians) = match info.is_hidden {
                    true => ("hidden".to_owned(), "hidden".to_owned()),
                    false => (info.nonce.to_string(), guardians),
                };
                let trade_key = match info.trade_key {
                    Some(key) if info.is_hidden => key.to_string(),
                    Some(key) if info.is_trade_key_granted => {
                        format!("{key} (own nonce {})", info.trade_nonce)
                    }
                    Some(key) => format!("{key} (shares the wallet's nonce)"),
                    None => "none".to_owned(),
                };
                output.print_result(&WalletReport { info: &info, address }, || {
                    format!(
                        "Wallet     {wallet}\nAddress    {address}\nKey        {}\nTrade key  {trade_key}\nNonce      {nonce}\nGuardians  {guardians}",
                        info.key
                    )
                })
            }
            Command::Find { public_key } => show_wallets(public_key, &network, output).await,
            Command::SetGuardians {
                guardians: names,
                threshold,
                require_approval: requires_approval,
                signer,
            } => {
                let sender = signer.open_sender(&network).await?;
                names.iter().try_for_each(|name| sender.id_policy.check_argument(*name))?;
                let wallets =
                    try_join_all(names.iter().map(|name| name.resolve_wallet(sender.get_client()))).await?;
                let guardians = ShortList::try_from_iter(wallets).context("too many guardians")?;
                let (count, threshold) = (guardians.len() as u8, threshold.unwrap_or(guardians.len() as u8));
                ensure!(
                    (1..=count).contains(&threshold),
                    "--threshold is {threshold}, expected 1 to {count}"
                );
                sender
                    .execute_instruction(
                        Instruction::SetGuardians { guardians, threshold, requires_approval },
                        output,
                    )
                    .await
            }
            Command::RemoveGuardians(signer) => {
                let (guardians, threshold, requires_approval) = Default::default();
                let instruction = Instruction::SetGuardians { guardians, threshold, requires_approval };
                signer.open_sender(&network).await?.execute_instruction(instruction, output).await
            }
            Command::Recover { wallet, new_key, signer } => {
                let sender = signer.open_sender(&network).await?;
                sender.id_policy.check_argument(WalletArgument::Name(wallet))?;
                let wallet = sender.get_client().resolve_wallet(wallet)?;
                let key = new_key.get_key(|path| link_new_key(path, wallet))?;
                sender.execute_instruction(Instruction::RecoverWallet { wallet, key }, output).await
            }
            Command::SkipNonce { main_key_only, signer } => {
                let sender = signer.open_sender(&network).await?;
                let method = GetWallet { wallet: sender.wallet.get_id() };
                let info = sender.get_client().read(&method, ReadOptions::CONFIRMED).await?.value;
                ensure!(
                    main_key_only || !info.is_trade_key_granted || sender.wallet.get_sequence().is_trade(),
                    "nothing is voided, because the wallet's trade key has its own nonces, which the main key cannot \
                     consume. For a draft of the trade key, pass that key as --key, or run `mesa wallet \
                     revoke-trade-key`. For a draft of the main key, pass --main-key-only"
                );
                sender.execute_instruction(Instruction::Noop, output).await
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
                change_key(sender, Instruction::RotateKey { key }, output).await
            }
            Command::SetTradeKey { new_key, shared_nonces, signer } => {
                let sender = signer.open_sender(&network).await?;
                let key = new_key.get_key(|path| link_new_key(path, sender.wallet.get_id()))?;
                let grant = Instruction::GrantTradeKey { key };
                if !shared_nonces {
                    if sender.is_supported(&grant).await? {
                        return change_key(sender, grant, output).await;
                    }
                    eprintln!(
                        "warning: the trade key shares the wallet's nonces; set it again once rules version 5 is active"
                    );
                }
                change_key(sender, Instruction::SetTradeKey { key }, output).await
            }
            Command::RevokeTradeKey(signer) => {
                let mut sender = signer.open_sender(&network).await?;
                let Revocation { instruction, trade_signer } = sender.wallet.prepare_revocation().await?;
                sender.wallet = trade_signer.unwrap_or(sender.wallet);
                if sender.draft.is_some() {
                    return sender.execute_instruction(instruction, output).await;
                }
                print_key_change(&sender, sender.submit_instruction(instruction).await?, output).await
            }
        }
    })
}

/// Prints `report`. If a trade key may have prevented the change before rules version 5, the error names the remedies.
async fn print_key_change(
    sender: &Sender,
    report: ExecutionReport,
    output: OutputFormat,
) -> anyhow::Result<()> {
    let (client, is_applied) = (sender.get_client(), report.get_applied().is_some());
    let result = report.print_outcome(client, &sender.catalog, &sender.state, output).await;
    if !is_applied
        && let Err(error) = &result
        && let Ok(info) =
            client.read(&GetWallet { wallet: sender.wallet.get_id() }, ReadOptions::CONFIRMED).await
        && let Some(key) = info.value.trade_key
        && let Ok(false) = sender.is_supported(&Instruction::RevokeTradeKey { key }).await
    {
        bail!(
            "{error:#}; trade key {key} is still valid, and before rules version 5 it can consume this command's nonce \
             or fee funds. Stop its program and repeat the command. If you cannot stop it, have the guardians run \
             `mesa wallet recover`, or repeat the command once the validators have run `mesa admin approve-rules 5`"
        );
    }
    result
}

/// Executes `key_change`. If that is superseded while a trade key shares the wallet nonces, this revokes the key and
/// signs it once more.
async fn change_key(mut sender: Sender, key_change: Instruction, output: OutputFormat) -> anyhow::Result<()> {
    if sender.draft.is_some() {
        return sender.execute_instruction(key_change, output).await;
    }
    let report = sender.submit_instruction(key_change.clone()).await?;
    // If the read fails, the report is still true and must end its journal.
    let revocation =
        if report.is_superseded() { sender.wallet.prepare_revocation().await.ok() } else { None };
    let Some(Revocation { instruction, trade_signer: Some(trade_signer) }) = revocation else {
        return print_key_change(&sender, report, output).await;
    };
    eprintln!("The key change was superseded; revoking the trade key first");
    report.discard_outcome(&sender.state);
    let owner = std::mem::replace(&mut sender.wallet, trade_signer);
    let incomplete = "the new key is not set, and the trade key may be revoked";
    let report = sender.submit_instruction(instruction).await.context(incomplete)?;
    let Some((id, slot)) = report.get_applied().map(|record| (record.receipt.id, record.slot)) else {
        return print_key_change(&sender, report, output).await.context(incomplete);
    };
    report.discard_outcome(&sender.state);
    sender.wallet = owner;
    let repeat_change = async {
        sender.wallet.refresh_nonce(ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
        let mut report = sender.submit_instruction(key_change).await?;
        report.set_revocation(id);
        print_key_change(&sender, report, output).await
    };
    repeat_change
        .await
        .with_context(|| format!("transaction {id} revoked the trade key, but the key change is incomplete"))
}

async fn show_wallets(
    key: PublicKey,
    network: &NetworkArguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    let client = network.connect_client().await?;
    let (catalog, mut infos) = (Catalog::read(&client).await?, Vec::new());
    for wallet in client.find_wallets(key, ReadOptions::FINALIZED).await? {
        infos.push(client.get_verified_wallet(wallet).await?);
    }
    infos.retain(|info| info.key == key);
    ensure!(!infos.is_empty(), "no wallet has key {key}");
    let reports =
        Vec::from_iter(infos.iter().map(|info| WalletReport { info, address: catalog.get_address(info.id) }));
    let rows = infos
        .iter()
        .map(|info| [catalog.format_wallet(info.id), catalog.format_policy(info.policy.as_ref())]);
    output.print_result(&reports, || format_table(["WALLET", "GUARDIANS"], rows))
}

async fn open_wallet(sender: &Sender, new_key: &NewKeyArguments, output: OutputFormat) -> anyhow::Result<()> {
    let key = new_key.get_key(|path| Ok(read_unlinked_key(path, None)?.public_key))?;
    if sender.draft.is_some() {
        eprintln!(
            "Once the draft has applied, record the new wallet in its key file with `mesa wallet link`"
        );
        return sender.execute_instruction(Instruction::OpenWallet { key }, output).await;
    }
    let report = sender.submit_instruction(Instruction::OpenWallet { key }).await?;
    let events = report.get_applied().map_or(&[][..], |record| &record.receipt.events);
    for event in events {
        if let (EventInfo::WalletOpened { wallet }, Some(path)) = (event, &new_key.new_key) {
            read_unlinked_key(path, Some(*wallet))
                .and_then(|key| key.record_wallet(*wallet))
                .with_context(|| format!("opened wallet {wallet}, but cannot record it"))?;
        }
    }
    report.print_outcome(sender.get_client(), &sender.catalog, &sender.state, output).await
}
