//! Starts the guard, whose events go to the consensus thread.

use std::path::Path;
use std::sync::Arc;

use mesa_auditor::Auditor;
use mesa_guard::{BaseState, Guard, GuardConfig};
use mesa_node::read_genesis;
use mesa_replica::Event;
use mesa_storage::PackedSnapshot;
use mesa_types::GenesisValidators;

use crate::Config;
use crate::inbox::Inbox;

#[derive(Clone)]
pub(crate) struct Execution {
    pub guard: Arc<Guard>,
}

impl Execution {
    /// Loads `snapshot` into the primary executor. Both it and `auditor` are from the file at `snapshot_path`.
    pub fn start(
        config: &Config,
        snapshot: &PackedSnapshot,
        auditor: Auditor,
        snapshot_path: &Path,
        inbox: Inbox,
    ) -> anyhow::Result<Self> {
        let genesis = read_genesis(&config.genesis_file)?;
        let guard = Guard::start_with_auditor(
            GuardConfig {
                uses_library_verifier: false,
                strategy: config.tuning.execution_strategy,
                incident_directory: config.data_directory.join("incidents"),
            },
            snapshot.header.chain_id,
            BaseState {
                genesis: &GenesisValidators::new(&genesis),
                genesis_json: &serde_json::to_vec(&genesis)?,
                tables: &snapshot.tables,
                result: snapshot.header.get_result(),
                open_diff: mesa_storage::open_diff_snapshot,
                snapshot_path,
            },
            Some(auditor),
            move |event| inbox.post_event(Event::Guard(event)),
        )?;
        Ok(Self { guard: Arc::new(guard) })
    }
}
