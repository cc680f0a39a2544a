//! Reads a snapshot once into the base tables, both executors' trees and the served check's sums, and starts the guard.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use mesa_auditor::Auditor;
use mesa_guard::{Guard, GuardConfig, GuardEvent, SharedState};
use mesa_ledger::TreeLoader;
use mesa_served_check::LoadedSums;
use mesa_storage::{PackedSnapshot, RecordObserver};
use mesa_types::GenesisValidators;
use mesa_types::state::{Account, Wallet};

use crate::threads::Supervisor;
use crate::{NodeSettings, RestartRequired};

/// What is computed from each piece of the wallets and accounts while it is in the cache.
struct Digests {
    trees: TreeLoader,
    sums: LoadedSums,
}

impl RecordObserver for Digests {
    fn new(wallet_count: u32, account_count: u32) -> Self {
        Self {
            trees: TreeLoader::new(wallet_count, account_count),
            sums: LoadedSums::new(wallet_count, account_count),
        }
    }

    fn observe_wallets(&self, first_index: u32, wallets: &[Wallet]) {
        self.trees.add_wallets(first_index, wallets);
        self.sums.add_wallets(first_index, bytemuck::cast_slice(wallets));
    }

    fn observe_accounts(&self, first_index: u32, accounts: &[Account]) {
        self.trees.add_accounts(first_index, accounts);
        self.sums.add_accounts(first_index, bytemuck::cast_slice(accounts));
    }
}

/// A snapshot that the auditor has accepted.
pub struct LoadedState {
    /// The state, which the chain store takes over.
    pub snapshot: PackedSnapshot,
    auditor: Auditor,
    digests: Digests,
}

/// A snapshot that both executors have accepted.
pub struct GuardedState {
    /// The state. The executors read its base tables, so a chain store must apply each finalized block to them.
    pub snapshot: PackedSnapshot,
    /// The executors.
    pub guard: Arc<Guard>,
    /// The input of [`crate::served_check::ServedCheck::new`].
    pub sums: LoadedSums,
}

impl LoadedState {
    pub(super) fn read(path: &Path) -> mesa_storage::Result<Self> {
        let start_time = Instant::now();
        let (snapshot, auditor, digests) = PackedSnapshot::read_with_auditor(path)?;
        tracing::info!(height = snapshot.header.height, duration = ?start_time.elapsed(), "read and hashed the state");
        Ok(Self { snapshot, auditor, digests })
    }

    /// Returns the length of the account table.
    pub fn count_accounts(&self) -> usize {
        self.snapshot.tables.base.accounts.get_length()
    }

    /// Completes the primary executor, and starts the guard. `handle_event` runs on the guard's thread.
    pub fn start_guard(
        self,
        settings: &NodeSettings<'_>,
        uses_library_verifier: bool,
        supervisor: &Supervisor,
        handle_event: impl FnMut(GuardEvent) + Send + 'static,
    ) -> anyhow::Result<GuardedState> {
        let Self { snapshot, auditor, digests: Digests { trees, sums } } = self;
        let config = GuardConfig {
            uses_library_verifier,
            strategy: settings.tuning.execution_strategy,
            incident_directory: settings.get_incident_directory(),
        };
        let supervisor = supervisor.clone();
        let handle_corruption = Box::new(move |mismatch| {
            tracing::error!(%mismatch, "the state in memory is corrupted, so the node signs nothing and restarts");
            supervisor.report_fatal_error(RestartRequired::CorruptedState.into());
        });
        let state = SharedState {
            handle_corruption,
            genesis: &GenesisValidators::new(settings.genesis),
            genesis_json: &serde_json::to_vec(settings.genesis)?,
            tables: &snapshot.tables,
            trees,
            auditor,
            result: snapshot.header.get_result(),
        };
        let guard = Guard::start_on_base(config, snapshot.header.chain_id, state, handle_event)?;
        Ok(GuardedState { snapshot, guard: Arc::new(guard), sums })
    }
}
