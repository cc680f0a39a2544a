//! Finds key files and wallet ids from what the user typed.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::methods::GetWallet;
use mesa_api::{AddressError, ReadOptions, WalletName};
use mesa_client::Client;
use mesa_crypto::KeyFile;
use mesa_testnet::{DEMO_WALLET_NAMES, NetworkDirectory};
use mesa_types::{PublicKey, WalletId};

use super::network::LOCAL_DIRECTORY;
use super::predecessors::find_generation;
use super::wallet_key::WalletKey;

/// Returns `name` if it is a file, and otherwise the demo wallet of that name if there is one.
fn resolve_key_path(name: &Path) -> PathBuf {
    let demo_path = Path::new(LOCAL_DIRECTORY).join("wallets").join(name).with_added_extension("json");
    if !name.is_file() && demo_path.is_file() { demo_path } else { name.to_owned() }
}

/// Decides which wallets may be paid or trusted by their id, which has no checksum.
pub struct IdPolicy {
    allows_all: bool,
    /// The network directories of this chain and its ancestors. The holder of their demo key files controls those wallets.
    demo_directories: Vec<NetworkDirectory>,
    demo_wallets: OnceCell<Vec<WalletId>>,
}

impl IdPolicy {
    pub fn new(client: &Client, allows_all: bool, sender_key: Option<&Path>) -> Self {
        let info = client.get_genesis();
        let has_chain = |directory: &NetworkDirectory| {
            let chain_id = directory.read_genesis().map(|genesis| genesis.compute_chain_id());
            chain_id.is_ok_and(|id| id == info.chain_id || find_generation(&info.genesis, id).is_some())
        };
        let key_path = sender_key.and_then(|path| std::path::absolute(path).ok());
        let paths =
            key_path.iter().filter_map(|path| path.ancestors().nth(2)).chain([Path::new(LOCAL_DIRECTORY)]);
        let demo_directories = paths.map(NetworkDirectory::new).filter(has_chain).collect();
        Self { allows_all, demo_directories, demo_wallets: OnceCell::new() }
    }

    pub fn check_id(&self, wallet: WalletId) -> anyhow::Result<()> {
        let list_demo_wallets = || {
            let read_keys =
                |directory: &NetworkDirectory| DEMO_WALLET_NAMES.map(|name| directory.read_wallet(name));
            self.demo_directories.iter().flat_map(read_keys).filter_map(|key| key.ok()?.wallet).collect()
        };
        ensure!(
            self.allows_all || self.demo_wallets.get_or_init(list_demo_wallets).contains(&wallet),
            "wallet id {wallet} has no checksum, so a mistyped one names an unintended wallet; ask its owner for the address, \
             or pass --allow-wallet-ids"
        );
        Ok(())
    }

    pub fn check_argument(&self, argument: WalletArgument) -> anyhow::Result<()> {
        match argument {
            WalletArgument::Name(WalletName::Id(wallet)) => self.check_id(wallet),
            _ => Ok(()),
        }
    }
}

/// Reads a key file. The command then reads on private nodes what that key may see.
pub fn read_access_key(name: &Path) -> anyhow::Result<KeyFile> {
    Ok(KeyFile::read(&resolve_key_path(name))
        .inspect(|file| mesa_client::add_process_key(&file.key, file.wallet))?)
}

/// Reads a key that is linked to a wallet.
pub fn read_wallet_key(name: &Path) -> anyhow::Result<(WalletId, WalletKey)> {
    let path = resolve_key_path(name);
    let key = WalletKey::read_file(&path)?;
    let wallet = key.wallet.with_context(|| {
        format!("key file {} has no wallet; use `mesa wallet open` or `mesa wallet link`", path.display())
    })?;
    Ok((wallet, key))
}

/// Reads a key that is about to be linked to `wallet`, or to a new wallet if that is `None`.
pub fn read_unlinked_key(path: &Path, wallet: Option<WalletId>) -> anyhow::Result<WalletKey> {
    let key_file = WalletKey::read_file(path)?;
    if let Some(linked) = key_file.wallet {
        ensure!(Some(linked) == wallet, "key file {} already belongs to wallet {linked}", path.display());
    }
    Ok(key_file)
}

/// A wallet as the user named it.
#[derive(Clone, Copy)]
pub enum WalletArgument {
    Name(WalletName),
    KeyFile(WalletId, PublicKey),
    /// A key file that selects what a command reads, so it may hold the trade key.
    ReaderKeyFile(WalletId, PublicKey),
}

impl WalletArgument {
    /// Returns the wallet's id. A key file's id may belong to someone else on this chain, so its key must match too.
    pub async fn resolve_wallet(self, client: &Client) -> anyhow::Result<WalletId> {
        self.resolve_wallet_with(client, ReadOptions::CONFIRMED).await
    }

    /// Like [`Self::resolve_wallet`], and reads the keys of a [`Self::ReaderKeyFile`] with `options`.
    pub async fn resolve_wallet_with(
        self,
        client: &Client,
        options: ReadOptions,
    ) -> anyhow::Result<WalletId> {
        match self {
            Self::Name(name) => Ok(client.resolve_wallet(name)?),
            Self::KeyFile(wallet, key) | Self::ReaderKeyFile(wallet, key) => {
                let is_reader = matches!(self, Self::ReaderKeyFile(..));
                let (main_key, trade_key) = if is_reader {
                    let info = client.read(&GetWallet { wallet }, options).await?.value;
                    (info.key, info.trade_key)
                } else {
                    let keys = client.get_verified_keys(wallet).await;
                    keys.with_context(|| format!("no validator proves the key of wallet {wallet}"))?
                };
                // Anyone can make any key the trade key of their own wallet.
                ensure!(
                    main_key == key || trade_key != Some(key) || is_reader,
                    "the key file has only the trade key of wallet {wallet}, which does not own its funds; name the wallet by its address"
                );
                ensure!(
                    main_key == key || trade_key == Some(key),
                    "wallet {wallet} has key {main_key}, expected the key file's {key}; the file is of another chain, or its key was replaced"
                );
                Ok(wallet)
            }
        }
    }
}

fn read_wallet_argument(name: &Path) -> anyhow::Result<WalletArgument> {
    read_wallet_key(name).map(|(wallet, key)| WalletArgument::KeyFile(wallet, key.public_key))
}

/// Parses an address, a wallet id, the name of a demo wallet or the path of a key file.
pub fn parse_wallet(text: &str) -> Result<WalletArgument, String> {
    match text.parse() {
        Ok(name) => Ok(WalletArgument::Name(name)),
        Err(_) if resolve_key_path(Path::new(text)).is_file() => {
            read_wallet_argument(Path::new(text)).map_err(|error| format!("{error:#}"))
        }
        Err(AddressError::Prefix(_)) => Err(format!(
            "expected a wallet id, an address, a key file or a name in {LOCAL_DIRECTORY}/wallets"
        )),
        Err(error) => Err(error.to_string()),
    }
}

/// Returns the wallet that `text` names, with its key if `text` is a key file.
pub async fn read_cosigner(text: &str, client: &Client) -> anyhow::Result<(WalletId, Option<WalletKey>)> {
    let name = parse_wallet(text)
        .map_err(anyhow::Error::msg)
        .with_context(|| format!("signer {text:?} is invalid"))?;
    let key =
        matches!(name, WalletArgument::KeyFile(..)).then(|| read_wallet_key(Path::new(text))).transpose()?;
    Ok((name.resolve_wallet(client).await?, key.map(|(_, key)| key)))
}

/// Selects the wallet of a command that only reads.
#[derive(clap::Args)]
pub struct OwnerArguments {
    /// An address, a wallet id, a key file or the name of a demo wallet. The default is the wallet of --key.
    #[arg(value_parser = parse_wallet)]
    wallet: Option<WalletArgument>,
    /// A key file or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
}

impl OwnerArguments {
    pub async fn resolve_wallet(&self, client: &Client) -> anyhow::Result<WalletId> {
        self.get_wallet()?.resolve_wallet(client).await
    }

    pub fn get_wallet(&self) -> anyhow::Result<WalletArgument> {
        let read_key = || read_wallet_argument(self.key.as_deref().context("expected a WALLET or --key")?);
        // It may be a guardian's key.
        self.key
            .as_deref()
            .filter(|_| self.wallet.is_some())
            .map(|name| WalletKey::read_file(&resolve_key_path(name)))
            .transpose()?;
        Ok(match self.wallet.map_or_else(read_key, Ok)? {
            WalletArgument::KeyFile(wallet, key) => WalletArgument::ReaderKeyFile(wallet, key),
            argument => argument,
        })
    }
}
