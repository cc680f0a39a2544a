//! The engine and the server between real stores on simulated disks, with crashes, damage and a lying peer.

use std::path::Path;
use std::sync::LazyLock;

use mesa_storage::segments::{ModelAuditor, ModelStates};
use mesa_storage::*;
use mesa_types::state::{Account, StateTables};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const LAST_HEIGHT: u64 = 700;

/// No block changes the state.
fn build_tables() -> StateTables {
    let accounts = (0..100).map(|balance| Account { balance, ..Account::default() }).collect();
    StateTables { accounts, ..StateTables::default() }
}

static STATES: LazyLock<Arc<ModelStates>> =
    LazyLock::new(|| ModelStates::new(vec![build_tables(); 2 * LAST_HEIGHT as usize]));

/// A running node on a simulated disk.
pub(super) struct Node {
    pub stepped: SteppedStore,
    pub directory: DataDirectory,
    _log: BlockLog,
}

impl Node {
    /// Starts from the newest snapshot.
    pub fn start(disk: &SimulatedFileSystem, chain: &Chain, trusted_results: &[(u64, Hash)]) -> Result<Self> {
        let node = Self::start_with_states(disk, chain, (&build_tables(), &STATES), Self::build_config())?;
        node.stepped.store.hide_unlinked_blocks(trusted_results.to_vec()).map(|()| node)
    }

    pub fn build_config() -> StoreConfig {
        StoreConfig {
            snapshot_interval_blocks: LAST_HEIGHT - 10,
            snapshot_period_slots: 1,
            ancestor_slot_span: 2 * LAST_HEIGHT,
            empty_confirmation_interval: 1,
            scrub_bytes_per_second: u64::MAX,
            scrub_interval: Duration::ZERO,
            ..StoreConfig::default()
        }
    }

    pub fn start_with_states(
        disk: &SimulatedFileSystem,
        chain: &Chain,
        (genesis_tables, states): (&StateTables, &Arc<ModelStates>),
        config: StoreConfig,
    ) -> Result<Self> {
        let directory = DataDirectory::open(&disk.get_root().join("data"), chain.committee.get_chain_id())?;
        let loaded =
            directory.load_newest_snapshot(u64::MAX, ModelAuditor::accept_manifest, Snapshot::read)?;
        let (snapshot, stored) = match loaded {
            Some((snapshot, stored)) => (snapshot, Some(stored)),
            None => {
                let snapshot = Snapshot {
                    header: SnapshotHeader::from_genesis(&chain.genesis),
                    tables: genesis_tables.clone(),
                };
                ModelAuditor::import_snapshot(&directory, &snapshot, None).map(|()| (snapshot, None))?
            }
        };
        let (height, actual) = (snapshot.header.height, snapshot.header.get_result().compute_hash());
        assert_eq!(Some(actual), chain.find_result_hash(height), "a snapshot of another chain was installed");
        let log = BlockLog::open(&directory, height)?.0;
        let config =
            StoreConfig { auditor: Some(Arc::new(ModelAuditor::new(states.clone(), height))), ..config };
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let sidecar = stored.as_ref().map(|stored| &stored.sidecar);
        let stepped = SteppedStore::open(&directory, log.get_reader(), snapshot, sidecar, config, hooks)?;
        Ok(Self { stepped, directory, _log: log })
    }

    /// Confirms and finalizes the blocks of `chain` up to `last_height`, as consensus would.
    pub fn advance_to(&self, chain: &Chain, last_height: u64) -> Result<()> {
        let store = &self.stepped.store;
        for block in
            chain.blocks.iter().take(last_height as usize).skip(store.get_confirmed_height() as usize)
        {
            let BlockSummary { header, result } = block.summary;
            store.confirm_block(Arc::new(ExecutedBlock {
                block: Block::new(&self.directory.get_chain_id(), header, Default::default()).unwrap(),
                result,
                receipts: ReceiptList::decode(block.receipts.clone()).unwrap(),
                delta: Arc::default(),
            }))?;
            store.record_confirmation(&chain.confirm_block(&block.summary));
            self.stepped.finalize_block(&result.block_id)?;
        }
        self.stepped.finish_snapshot()?;
        store.flush()
    }
}

/// Consensus of a node whose peers have pruned the proposals below their snapshots.
impl SyncNode for Node {
    fn get_status(&self) -> HostStatus {
        HostStatus { is_halted: false, certified_slot: Slot(u64::MAX), is_log_replayed: true }
    }

    fn is_catching_up(&self) -> bool {
        self.stepped.store.get_confirmed_height() < LAST_HEIGHT
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        list_ids(4)
    }

    fn verify_snapshot(&self, path: &Path) -> std::result::Result<(), String> {
        let snapshot = Snapshot::read(path).map_err(|error| error.to_string())?;
        if snapshot.tables == build_tables() { Ok(()) } else { Err("the tables differ".into()) }
    }
}

/// Runs one process until its history is complete, and checks it. Returns false if the process has ended before.
fn run_process(
    disk: &SimulatedFileSystem,
    chain: &Chain,
    peers: &mut Peers<'_>,
    seed: u64,
) -> anyhow::Result<bool> {
    let node = Node::start(disk, chain, &[])?;
    let store = &node.stepped.store;
    // Without a snapshot, consensus replays only the blocks of its own log.
    node.advance_to(chain, if store.get_confirmed_height() > 0 { LAST_HEIGHT } else { seed % 50 })?;
    node.stepped.run_scrub(1)?;
    let host = StoreHost::new(store, &node.directory, &node);
    let mut engine = SyncEngine::new(engine::build_config(chain, seed), &host);
    let input_count = Cell::new(0);
    while node.is_catching_up() || !store.list_backfill_heights().is_empty() {
        if node.is_catching_up() {
            engine.handle_input(peers.time, Input::Lag);
        }
        input_count.set(0);
        match peers.run_engine(&mut engine, || input_count.replace(input_count.get() + 1) == 20) {
            Some(Output::Finished(result)) => return result.map(|_| false),
            output => assert!(output.is_none(), "{output:?}"),
        }
    }
    node.stepped.run_maintenance()?;
    for (height, expected) in (1..).zip(&chain.blocks) {
        let stored = store.read_block(height)?.unwrap();
        assert_eq!(
            BlockSummary { header: *stored.block.get_header(), result: stored.result },
            expected.summary
        );
        assert_eq!(stored.receipts.as_bytes(), expected.receipts);
    }
    Ok(true)
}

/// Syncs an empty node from `servers`, and then has it repair two flipped bits in turn.
fn simulate_node(chain: &Chain, servers: &mut [SyncServer<'_>], seed: u64) {
    let (disk, mut network_random) = (SimulatedFileSystem::new(seed), StdRng::seed_from_u64(seed));
    let mut random = StdRng::from_rng(&mut network_random);
    let mut peers = Peers::with_delays(TIMEOUT, |time, peer, object| {
        // Every object of this test fits in one chunk.
        let request = Request { id: 0, object: object.clone(), offset: 0 };
        let chunk = servers[peer.to_index()].answer_request(time, &request).0.chunk;
        engine::distort_answer(
            time,
            chunk.map_or(Answer::Refusal, |chunk| Answer::Object(chunk.bytes)),
            &mut network_random,
        )
    });
    for _ in 0..3 {
        for process_count in 0.. {
            assert!(process_count < 20, "the sync does not end");
            let faults =
                [DiskFault::Crash, DiskFault::NoSpace, DiskFault::FailedWrite, DiskFault::FailedSync];
            let has_fault = process_count < 8 && random.random_ratio(2, 3);
            if has_fault {
                disk.schedule_fault(*faults.choose(&mut random).unwrap(), random.random_range(0..150));
            }
            let result = run_process(&disk, chain, &mut peers, random.random());
            disk.clear_fault();
            if random.random() {
                disk.cut_power();
            }
            match result {
                Ok(true) => break,
                Ok(false) => {}
                Err(error) => {
                    let is_io_error = matches!(error.downcast_ref(), Some(StorageError::Io { .. }));
                    assert!(has_fault && is_io_error, "{error:#}");
                }
            }
        }
        let mut paths = disk.list_files();
        paths.retain(|path| {
            ["rows", "data", "checkpoints"].iter().any(|name| path.ends_with(name))
                && !disk.read_file(path).is_empty()
        });
        let path = paths.choose(&mut random).unwrap();
        disk.flip_bits(path, random.random_range(0..disk.read_file(path).len() as u64), 1);
    }
}

#[test]
fn an_empty_store_reaches_the_confirmed_chain_despite_crashes_damage_and_a_peer_with_another_chain() {
    let state_hash = mesa_ledger::compute_state_hash(&build_tables());
    let chains =
        [u64::MAX, 100].map(|fork_height| Chain::with_states(LAST_HEIGHT, fork_height, |_| state_hash));
    let disks = [0, 1].map(SimulatedFileSystem::new);
    let nodes = [0, 1].map(|index| {
        let node = Node::start(&disks[index], &chains[index], &[]).unwrap();
        node.advance_to(&chains[index], LAST_HEIGHT).unwrap();
        assert_eq!(node.directory.list_snapshots().unwrap().len(), 1);
        node
    });
    let mut servers =
        [0, 0, 0, 1].map(|index| SyncServer::new(&nodes[index].stepped.store, &nodes[index].directory));
    let seed_count = std::env::var("MESA_SYNC_SEEDS").map_or(24, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        simulate_node(&chains[0], &mut servers, seed);
    }
}

#[test]
fn a_downloaded_diff_is_refused() {
    let disk = SimulatedFileSystem::new(0);
    let node = Node::start(&disk, &Chain::with_height(1), &[]).unwrap();
    let host = StoreHost::new(&node.stepped.store, &node.directory, &node);
    host.write_chunk(0, b"MESADIFF").unwrap();
    assert_eq!(host.verify_download(), Err("the download is a diff, expected a full snapshot".into()));
}
