//! Records the chain that the commands first used at each node address, and selects it when no chain id is given
//! (`journal/chain-pins.md`).

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures_util::future::join_all;
use mesa_client::{Client, ClientError, ClientOptions};
use mesa_types::{ChainId, Hash};

use super::PendingFile;
use super::local_cluster::parse_loopback_port;

const DIRECTORY_NAME: &str = "pinned-chains";

/// The pins of a list of node addresses.
pub(super) struct ChainPins<'a> {
    addresses: &'a [String],
    /// The file of each address, with its pinned chain. It is empty without a state directory.
    pins: Vec<(PathBuf, Option<ChainId>)>,
}

fn read_pin(path: &Path) -> anyhow::Result<Option<ChainId>> {
    match std::fs::read_to_string(path) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
            ) =>
        {
            Ok(None)
        }
        text => Ok(Some(text?.trim().parse()?)),
    }
}

fn write_pin(path: &Path, chain_id: ChainId) -> anyhow::Result<()> {
    mesa_storage::create_directory(path.parent().expect("a pin is in a directory"))?;
    let mut file = PendingFile::create(path)?;
    writeln!(file.get_writer(), "{chain_id}")?;
    file.commit_file()
}

impl<'a> ChainPins<'a> {
    /// A file's name is a hash, because an address can contain credentials.
    pub fn read(state_root: Option<&Path>, addresses: &'a [String]) -> anyhow::Result<Self> {
        let mut pins = Vec::new();
        for (root, address) in addresses.iter().filter_map(|address| Some((state_root?, address))) {
            let location = address.split_once("://").map_or(&**address, |(_, location)| location);
            let name = Hash::digest(&[location.trim_end_matches('/').to_ascii_lowercase().as_bytes()]);
            let path = root.join(DIRECTORY_NAME).join(name.to_string());
            let pin =
                read_pin(&path).with_context(|| format!("cannot read the chain id in {}", path.display()))?;
            pins.push((path, pin));
        }
        Ok(Self { addresses, pins })
    }

    /// Connects to the chain of `options`, or else to the pinned one, and pins the chain that it uses.
    pub async fn connect_client(&self, options: ClientOptions) -> anyhow::Result<Client> {
        let pinned_ids = Vec::from_iter(self.pins.iter().filter_map(|(_, pin)| *pin));
        let connect = |chain_id| Client::connect(self.addresses, ClientOptions { chain_id, ..options });
        if options.chain_id.is_some() || pinned_ids.is_empty() {
            return Ok(self.pin_chain(connect(options.chain_id).await?, true));
        }
        let has_majority =
            |id: &&ChainId| 2 * pinned_ids.iter().filter(|other| other == id).count() > pinned_ids.len();
        let pinned_id = pinned_ids.iter().find(has_majority).copied();
        let error = match pinned_id {
            None => anyhow::anyhow!("earlier commands used different chains at the listed nodes; pass --chain-id"),
            Some(id) => match connect(Some(id)).await {
                Err(error @ (ClientError::WrongChain { .. } | ClientError::ChainEnded { .. })) => {
                    anyhow::Error::new(error).context(format!(
                        "earlier commands used chain {id} at these nodes; to change that, confirm the new chain id with \
                         the operators, and pass it once as --chain-id"
                    ))
                }
                result => return Ok(self.pin_chain(result?, false)),
            },
        };
        let Ok(client) = connect(None).await else { return Err(error) };
        let chain_id = client.get_genesis().chain_id;
        // Only a client without a chain id accepts the archive of an ended chain.
        if Some(chain_id) == pinned_id {
            return Ok(client);
        }
        if !self.is_development_network(chain_id, &options).await {
            return Err(error);
        }
        eprintln!("The local nodes now serve chain {chain_id}");
        Ok(self.pin_chain(client, true))
    }

    /// Whether every listed node is on this machine and serves `chain_id`, as after a cluster is created again.
    async fn is_development_network(&self, chain_id: ChainId, options: &ClientOptions) -> bool {
        let serves_chain = async |address: &String| {
            let result = Client::connect(&[address], *options).await;
            result.is_ok_and(|client| client.get_genesis().chain_id == chain_id)
        };
        self.addresses.iter().all(|address| parse_loopback_port(address).is_some())
            && !join_all(self.addresses.iter().map(serves_chain)).await.contains(&false)
    }

    /// A command that only reads also works with a read-only state directory.
    fn pin_chain(&self, client: Client, replaces_pins: bool) -> Client {
        let chain_id = client.get_genesis().chain_id;
        let mut outdated =
            self.pins.iter().filter(|(_, pin)| pin.is_none_or(|id| replaces_pins && id != chain_id));
        if let Err(error) = outdated.try_for_each(|(path, _)| write_pin(path, chain_id)) {
            eprintln!("warning: cannot pin chain {chain_id}, so set --chain-id or --state-dir: {error:#}");
        }
        client
    }
}
