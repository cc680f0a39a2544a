//! The options that select validators and a chain.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
pub use mesa_api::parse_predecessor;
use mesa_api::{Commitment, DEFAULT_RPC_ADDRESS, ErrorCode};
use mesa_client::{Client, ClientError, ClientOptions};
use mesa_types::{ChainId, Genesis, Hash};

use super::chain_pins::ChainPins;
use super::journal::StateDirectory;
use super::local_cluster::find_local_chain;
use super::predecessors::find_generation;

/// The data directory of `mesa cluster`.
pub const LOCAL_DIRECTORY: &str = "mesa-data";

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkArguments {
    /// A node's RPC address, or its https:// URL. Repeat it, or separate addresses with commas, for failover.
    #[arg(long, global = true, env = "MESA_RPC", hide_env_values = true, value_name = "HOST:PORT", value_delimiter = ',', default_value = DEFAULT_RPC_ADDRESS)]
    rpc: Vec<String>,
    /// After a disaster recovery, the archive of each earlier chain.
    #[arg(
        long,
        global = true,
        env = "MESA_OLD_ARCHIVE",
        hide_env_values = true,
        value_name = "HOST:PORT",
        value_delimiter = ','
    )]
    old_archive: Vec<String>,
    /// Refuse validators of any other chain. The default is the chain that earlier commands used at these addresses.
    #[arg(long, global = true, env = "MESA_CHAIN_ID", value_name = "HEX")]
    chain_id: Option<ChainId>,
    /// Like --chain-id, from a genesis.json.
    #[arg(long, global = true, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Accept proofs only from the validator set with this hash and from its successors.
    #[arg(long, global = true, env = "MESA_TRUSTED_SET", value_name = "HEX")]
    trusted_set: Option<Hash>,
    /// Accept one node's answer where no proof exists. Otherwise validators with over 1/3 of the stake must give it.
    #[arg(long, global = true, env = "MESA_TRUST_NODE", value_parser = clap::builder::BoolishValueParser::new())]
    trust_node: bool,
    /// Take a node's word that an evicted payment id is unused, instead of reading the wallet's log. A wrong answer pays twice.
    #[arg(long, global = true, env = "MESA_TRUST_ID_INDEX", value_parser = clap::builder::BoolishValueParser::new())]
    pub trust_id_index: bool,
    /// Where a transaction without a payment id is recorded until it has ended [default: ~/.local/state/mesa].
    #[arg(long = "state-dir", global = true, env = "MESA_STATE_DIR", value_name = "DIR")]
    state_directory: Option<PathBuf>,
    /// Accept a wallet id as a payee, a guardian, an issuer, or a wallet to recover or freeze. Unlike an address, a mistyped id names an unintended wallet.
    #[arg(long, global = true, env = "MESA_ALLOW_WALLET_IDS", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_wallet_ids: bool,
    /// The program that signs for key files without a secret key, such as one that calls an HSM.
    #[arg(long, global = true, env = "MESA_SIGNER_COMMAND", value_name = "PROGRAM")]
    pub signer_command: Option<PathBuf>,
    /// Sign payments in transaction version 3, which needs rules version 5 and which earlier clients cannot decode.
    #[arg(long, global = true, env = "MESA_TRANSACTION_VERSION_3", value_parser = clap::builder::BoolishValueParser::new())]
    transaction_version_3: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum CommitmentArgument {
    /// More than 2/3 of the stake voted for the block.
    Confirmed,
    /// The block is rooted.
    Finalized,
}

impl From<CommitmentArgument> for Commitment {
    fn from(argument: CommitmentArgument) -> Self {
        match argument {
            CommitmentArgument::Confirmed => Self::Confirmed,
            CommitmentArgument::Finalized => Self::Finalized,
        }
    }
}

fn read_chain_id(path: &Path) -> anyhow::Result<ChainId> {
    let read_genesis = || anyhow::Ok(serde_json::from_slice::<Genesis>(&std::fs::read(path)?)?);
    Ok(read_genesis().with_context(|| format!("cannot read {}", path.display()))?.compute_chain_id())
}

/// Lists the ancestors of the chain of `genesis` that have journals in `root`, latest first.
fn list_predecessors(root: &Path, genesis: &Genesis) -> anyhow::Result<Vec<ChainId>> {
    let mut chain_ids = StateDirectory::list_chains(root)?;
    chain_ids.retain(|id| find_generation(genesis, *id).is_some());
    chain_ids.sort_by_key(|id| std::cmp::Reverse(find_generation(genesis, *id)));
    Ok(chain_ids)
}

/// The remedies for the errors of rustls, by their names.
const TLS_HINTS: [(&str, &str); 3] = [
    ("UnknownIssuer", "; for a private authority, pass --tls-ca FILE"),
    ("CertificateRequired", "; pass --tls-certificate FILE and --tls-key FILE"),
    ("InvalidContentType", "; that port does not serve TLS, so its address starts with http://"),
];

/// Returns the end of an error message that names the option which removes the cause of `error`.
pub fn get_option_hint(error: &anyhow::Error) -> &'static str {
    match error.downcast_ref() {
        Some(ClientError::ArchiveRequired { .. }) => "; pass --old-archive HOST:PORT for each earlier chain",
        Some(ClientError::AmbiguousChain(_) | ClientError::ChainEnded { .. }) => " (--chain-id and --rpc)",
        Some(ClientError::Transport { cause, .. }) => {
            TLS_HINTS.iter().find(|(name, _)| cause.contains(name)).map_or("", |(_, hint)| hint)
        }
        Some(ClientError::AbandonedCursor { .. }) => "; for a height of this chain, pass --after-chain",
        Some(error) if matches!(error.get_code(), Some(ErrorCode::Unauthorized | ErrorCode::Forbidden)) => {
            "; pass --access-key FILE"
        }
        Some(error) if error.get_code() == Some(ErrorCode::QuorumUnavailable) => {
            "; `mesa status` shows the cause"
        }
        _ => "",
    }
}

impl NetworkArguments {
    fn get_chain_id(&self) -> anyhow::Result<Option<ChainId>> {
        let genesis_chain_id = self.genesis.as_deref().map(read_chain_id).transpose()?;
        if let Some((actual, expected)) = genesis_chain_id.zip(self.chain_id) {
            ensure!(actual == expected, "--genesis has chain {actual}, expected {expected} from --chain-id");
        }
        Ok(genesis_chain_id.or(self.chain_id))
    }

    pub fn open_state_directory(&self, client: &Client) -> anyhow::Result<StateDirectory> {
        let (root, chain_id) = (self.get_state_root()?, client.get_genesis().chain_id);
        let predecessors = list_predecessors(&root, &client.get_genesis().genesis)?;
        Ok(StateDirectory::open(&root, chain_id, &predecessors))
    }

    /// Returns the absolute path of `--state-dir`.
    pub fn get_state_root(&self) -> anyhow::Result<PathBuf> {
        let directory =
            self.state_directory.clone().or_else(|| Some(std::env::home_dir()?.join(".local/state/mesa")));
        Ok(std::path::absolute(directory.context("the user has no home directory; set --state-dir")?)?)
    }

    pub async fn connect_client(&self) -> anyhow::Result<Client> {
        self.connect_to_chain(self.get_chain_id()?, self.trust_node).await
    }

    /// Connects for a command that uses the key file at `key_path`. It trusts the validators of a local cluster, whose
    /// directory is `mesa-data` or holds that file in `wallets`.
    pub async fn connect_for_key(&self, key_path: &Path) -> anyhow::Result<Client> {
        let directories = key_path.ancestors().nth(2).into_iter().chain([Path::new(LOCAL_DIRECTORY)]);
        for chain_id in directories.filter_map(|path| find_local_chain(path, &self.rpc)) {
            let client = self.connect_to_chain(self.get_chain_id()?, true).await?;
            if client.get_genesis().chain_id == chain_id {
                return Ok(client);
            }
        }
        self.connect_client().await
    }

    /// Connects with a chain id that does not come from the validator, as checking a proof requires.
    pub async fn connect_with_trusted_chain(&self) -> anyhow::Result<Client> {
        let read_local_chain_id = || {
            read_chain_id(&Path::new(LOCAL_DIRECTORY).join("genesis.json")).context(
                "--verify needs --chain-id or --genesis, because a proof is checked against that chain's validators",
            )
        };
        let chain_id = Some(self.get_chain_id()?.map_or_else(read_local_chain_id, Ok)?);
        self.connect_with_options(
            self.read_pins()?,
            ClientOptions { requires_proofs: true, ..self.build_options(chain_id, self.trust_node) },
        )
        .await
    }

    /// Like [`Self::connect_client`] for a command that reads the past, and so also accepts the archive of an ended chain.
    pub async fn connect_for_history(&self) -> anyhow::Result<Client> {
        self.connect_to_any_node(self.read_pins()?).await
    }

    /// Like [`Self::connect_for_history`], but ignores the pinned chain, to show which one the nodes serve.
    pub async fn connect_for_status(&self) -> anyhow::Result<Client> {
        self.connect_to_any_node(ChainPins::read(None, &self.rpc)?).await
    }

    fn read_pins(&self) -> anyhow::Result<ChainPins<'_>> {
        ChainPins::read(self.get_state_root().ok().as_deref(), &self.rpc)
    }

    async fn connect_to_any_node(&self, pins: ChainPins<'_>) -> anyhow::Result<Client> {
        let options = ClientOptions {
            allows_ended_chain: true,
            ..self.build_options(self.get_chain_id()?, self.trust_node)
        };
        let client = self.connect_with_options(pins, options).await?;
        if let Some((tip, end)) = client.get_chain_tip().zip(client.get_genesis().end.as_ref()) {
            eprintln!(
                "warning: chain {} ended at height {}, and the later transactions are on chain {}",
                tip.chain_id, tip.height, end.successor_chain_id
            );
        }
        Ok(client)
    }

    fn build_options(&self, chain_id: Option<ChainId>, trusts_node: bool) -> ClientOptions {
        ClientOptions {
            chain_id,
            trusted_set: self.trusted_set,
            trusts_node,
            uses_transaction_version_3: self.transaction_version_3,
            ..ClientOptions::default()
        }
    }

    async fn connect_to_chain(&self, chain_id: Option<ChainId>, trusts_node: bool) -> anyhow::Result<Client> {
        self.connect_with_options(self.read_pins()?, self.build_options(chain_id, trusts_node)).await
    }

    async fn connect_with_options(
        &self,
        pins: ChainPins<'_>,
        options: ClientOptions,
    ) -> anyhow::Result<Client> {
        match pins.connect_client(options).await.and_then(|client| {
            client.set_old_archives(&self.old_archive);
            // On a private node, even the catalog and a wallet's account ids need the token of some key.
            client.add_access_key(&mesa_crypto::SigningKey::generate(), None)?;
            Ok(client)
        }) {
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Transport { .. })) => {
                let hint = if self.rpc == [DEFAULT_RPC_ADDRESS] {
                    "; start `mesa cluster` or set --rpc"
                } else {
                    ""
                };
                let addresses =
                    Vec::from_iter(self.rpc.iter().map(|address| mesa_client::redact_address(address)));
                Err(error.context(format!("no node answers at {}{hint}", addresses.join(", "))))
            }
            result => result,
        }
    }
}
