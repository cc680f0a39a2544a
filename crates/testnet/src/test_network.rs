//! A network whose keys all derive from a seed, so that every host can build the same genesis by itself.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use mesa_crypto::{KeyFile, SigningKey, ValidatorKeys};
use mesa_storage::segments::GenesisState;
use mesa_storage::{BlockLog, DataDirectory, DirectoryOwner};
use mesa_types::state::Wallet;
use mesa_types::{Genesis, ValidatorId, WalletId};
use mesa_validator::Tuning;
use rayon::prelude::*;

use crate::directory::{InitialTables, Listeners, create_directory, select_peer_bind_address};
use crate::state::{
    build_global, build_small_tables, derive_demo_key, derive_key, derive_wallet_key, fill_accounts,
    fill_wallets,
};
use crate::{ChainParameters, DEMO_WALLET_NAMES, InitialState, NetworkDirectory, TlsMode};

const PROGRESS_STEP_PERCENT: u64 = 2;
const STAKE: u64 = 1_000;
/// Each validator listens for clients, for peers and for monitoring.
pub(crate) const PORTS_PER_VALIDATOR: usize = 3;

/// The inputs that determine a test network. Whoever knows `seed` knows every private key.
#[derive(Clone, Debug)]
pub struct TestNetwork {
    /// The names or addresses under which the hosts reach each other.
    pub hosts: Vec<String>,
    /// Host `h` runs the validators `h * K` to `h * K + K - 1`.
    pub validators_per_host: usize,
    /// A host's validator `k` serves RPC on `base_port + k`, peers on `base_port + K + k` and monitoring on
    /// `base_port + 2 * K + k`.
    pub base_port: u16,
    /// The address on which RPC and monitoring listen.
    pub rpc_bind: IpAddr,
    /// Whether RPC has TLS, with certificates from an authority that `seed` determines.
    pub tls: TlsMode,
    /// Determines the validators' and demo wallets' keys.
    pub seed: String,
    /// The stakes by validator index. The remaining validators get 1,000.
    pub stakes: Vec<u64>,
    /// The ledger's first state.
    pub state: InitialState,
    /// Overrides of the genesis defaults.
    pub parameters: ChainParameters,
    /// Every validator's settings. Without `core_count`, a host's validators divide its cores. Without `rpc.access`, a
    /// network that is entirely on loopback is public.
    pub tuning: Tuning,
}

impl TestNetwork {
    /// Describes `validator_count` validators on the loopback interface, with the demo state and random keys.
    pub fn new_local(validator_count: usize) -> Self {
        Self {
            hosts: vec![Ipv4Addr::LOCALHOST.to_string()],
            validators_per_host: validator_count,
            base_port: 8900,
            rpc_bind: Ipv4Addr::LOCALHOST.into(),
            tls: TlsMode::Off,
            seed: mesa_types::Hash(rand::random()).to_string(),
            stakes: Vec::new(),
            state: InitialState::Demo,
            parameters: ChainParameters::default(),
            tuning: Tuning::default(),
        }
    }

    /// Lists every validator's stake.
    pub fn list_stakes(&self) -> anyhow::Result<Vec<u64>> {
        let validator_count = self.count_validators()?;
        let stake_count = self.stakes.len();
        ensure!(
            stake_count <= validator_count,
            "stakes has {stake_count} values, expected at most {validator_count}"
        );
        Ok((0..validator_count).map(|index| self.stakes.get(index).copied().unwrap_or(STAKE)).collect())
    }

    /// Writes `genesis.json`, `genesis.snapshot` and `peers.json`.
    pub fn write_genesis(&self, directory: &NetworkDirectory) -> anyhow::Result<Genesis> {
        let stakes = self.list_stakes()?;
        let scheme = self.parameters.get_scheme(stakes.len());
        let build_validator = |(index, stake): (usize, u64)| {
            let host = &self.hosts[index / self.validators_per_host];
            let address = format!("{host}:{}", self.get_listeners(index).peer.port());
            (ValidatorKeys::new(self.derive_validator_key(index)).to_validator_info(stake, scheme), address)
        };
        let validators = stakes.into_par_iter().enumerate().map(build_validator).collect();
        let min_fee = self.parameters.min_fee.unwrap_or(self.state.get_default_min_fee());
        let block_cost_limit = self.parameters.get_block_cost_limit();
        let layout = match &self.state {
            InitialState::Workload(layout) | InitialState::Trace(layout)
                if GenesisState::is_large(layout.wallet_count.into(), layout.account_count) =>
            {
                layout
            }
            state => {
                let tables = state.build_tables(&self.seed, min_fee, block_cost_limit);
                return directory.write_genesis(&self.parameters, InitialTables::Loaded(tables), validators);
            }
        };
        let (wallet_count, derived_count) = (layout.wallet_count, AtomicU64::new(0));
        let derive_wallets = |first_id, wallets: &mut [Wallet]| {
            fill_wallets(layout, first_id, wallets);
            let previous_count = derived_count.fetch_add(wallets.len() as u64, Ordering::Relaxed);
            let [previous, percent] = [previous_count, previous_count + wallets.len() as u64]
                .map(|count| 100 * count / u64::from(wallet_count));
            if percent / PROGRESS_STEP_PERCENT > previous / PROGRESS_STEP_PERCENT {
                eprintln!("derived {percent}% of {wallet_count} wallets");
            }
        };
        let state = GenesisState {
            tables: build_small_tables(build_global(min_fee, block_cost_limit), layout),
            wallets: (wallet_count, &derive_wallets),
            accounts: (layout.count_accounts_before(wallet_count) as u32, &|first_id, accounts| {
                fill_accounts(layout, first_id, accounts)
            }),
        };
        directory.write_genesis(&self.parameters, InitialTables::Derived(state), validators)
    }

    /// Writes the keys and configurations of one host's validators and initializes their data directories.
    /// `directory` must hold the output of [`Self::write_genesis`], which may come from another machine.
    pub fn write_host(&self, directory: &NetworkDirectory, host_index: usize) -> anyhow::Result<()> {
        let (expected_count, host_count) = (self.count_validators()?, self.hosts.len());
        ensure!(host_index < host_count, "host index is {host_index}, expected less than {host_count}");
        let genesis = directory.read_genesis()?;
        let actual_count = genesis.validators.len();
        ensure!(
            actual_count == expected_count,
            "genesis has {actual_count} validators, expected {expected_count}"
        );
        let shared_core_count = (Tuning::default().get_core_count() / self.validators_per_host).max(1);
        let core_count =
            self.tuning.core_count.or((self.validators_per_host > 1).then_some(shared_core_count));
        let mut tuning = Tuning { core_count, ..self.tuning.clone() };
        if self.rpc_bind.is_loopback()
            && self.hosts.iter().all(|host| select_peer_bind_address(host).is_loopback())
        {
            tuning.rpc.access.get_or_insert(mesa_node::Access::Public);
        }
        if self.tls != TlsMode::Off {
            directory.write_certificates(&self.seed, self.list_names(&self.hosts))?;
        } else if !self.rpc_bind.is_loopback() {
            tuning.rpc.allows_plaintext = true;
            tuning.rpc.host_names.extend(self.list_names(&self.hosts[host_index..=host_index]));
        }
        let chain_id = genesis.compute_chain_id();
        let first_index = host_index * self.validators_per_host;
        (first_index..first_index + self.validators_per_host).into_par_iter().try_for_each(|index| {
            let key = self.derive_validator_key(index);
            let (actual, expected) = (key.get_public_key(), genesis.validators[index].key);
            ensure!(
                actual == expected,
                "the seed gives validator {index} the key {actual}, expected {expected}"
            );
            let config = directory.write_config(index, self.get_listeners(index), &[], None, &tuning)?;
            KeyFile { key, wallet: None }.write(&config.key_file)?;
            let data_directory = DataDirectory::open(&config.data_directory, chain_id)?;
            BlockLog::initialize(&data_directory)?;
            Ok(data_directory.bind_owner(DirectoryOwner::Validator(ValidatorId(index as u16)))?)
        })
    }

    /// Writes the demo wallets' key files, or as `spare` that of the wallet that no benchmark workload uses.
    pub fn write_wallets(&self, directory: &NetworkDirectory) -> anyhow::Result<()> {
        let wallets = match self.state {
            InitialState::Demo => (0..)
                .map(WalletId)
                .zip(DEMO_WALLET_NAMES)
                .map(|(wallet, name)| (wallet, name, derive_demo_key(&self.seed, wallet)))
                .collect(),
            InitialState::Workload(layout) | InitialState::Trace(layout) => {
                let wallet = WalletId(layout.wallet_count - 1);
                vec![(wallet, "spare", derive_wallet_key(wallet))]
            }
        };
        for (wallet, name, key) in wallets {
            let path = directory.get_wallet_path(name);
            create_directory(path.parent().context("the wallet path has no parent")?)?;
            if !path.exists() {
                KeyFile { key, wallet: Some(wallet) }.write(&path)?;
            }
        }
        Ok(())
    }

    /// Writes the files of every host into `directory`.
    pub fn write_all(&self, directory: &NetworkDirectory) -> anyhow::Result<Genesis> {
        let genesis = self.write_genesis(directory)?;
        self.write_wallets(directory)?;
        (0..self.hosts.len()).try_for_each(|host_index| self.write_host(directory, host_index))?;
        Ok(genesis)
    }

    /// Returns the validator count after checking that the validators and their ports fit in 16 bits.
    fn count_validators(&self) -> anyhow::Result<usize> {
        let (count, limit) =
            (self.hosts.len().saturating_mul(self.validators_per_host), usize::from(u16::MAX));
        ensure!((1..=limit).contains(&count), "validator count is {count}, expected 1 to {limit}");
        let (first_port, port_count) =
            (usize::from(self.base_port), PORTS_PER_VALIDATOR * self.validators_per_host);
        let highest_base = (limit + 1).saturating_sub(port_count);
        ensure!(
            (1..=highest_base).contains(&first_port),
            "base port is {first_port}, expected 1 to {highest_base}"
        );
        Ok(count)
    }

    /// Lists the names under which clients reach the nodes of `hosts`, also from the same machine.
    fn list_names(&self, hosts: &[String]) -> Vec<String> {
        let names = hosts.iter().map(|host| host.trim_matches(['[', ']']).to_owned());
        let bind_name = (!self.rpc_bind.is_unspecified()).then(|| self.rpc_bind.to_string());
        let names = names.chain(bind_name).chain(["localhost", "127.0.0.1", "::1"].map(String::from));
        Vec::from_iter(BTreeSet::from_iter(names))
    }

    fn derive_validator_key(&self, index: usize) -> SigningKey {
        derive_key("test-validator", &self.seed, index as u32)
    }

    fn get_listeners(&self, index: usize) -> Listeners {
        let count = self.validators_per_host;
        let get_port = |group: usize| self.base_port + (group * count + index % count) as u16;
        Listeners {
            rpc: SocketAddr::new(self.rpc_bind, get_port(0)),
            peer: SocketAddr::new(select_peer_bind_address(&self.hosts[index / count]), get_port(1)),
            monitoring: SocketAddr::new(self.rpc_bind, get_port(2)),
            tls: self.tls.build_test_config(),
        }
    }
}
