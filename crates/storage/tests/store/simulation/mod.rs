//! Runs the log and the store on a simulated file system, through crashes, I/O errors and damage that a seed selects.

mod checks;
mod deletion;
mod full_disk;
mod history_store;
mod process;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use mesa_storage::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::process::Process;
use crate::chain_model::*;
use crate::memory_objects::MemoryObjects;

const LAST_HEIGHT: u64 = 400;
const DISK_BLOCK_BYTES: usize = 4096;
/// Each round scrubs, backfills every listed range, and runs the maintenance.
const MAX_REPAIR_ROUNDS: usize = 100;

static MODEL: LazyLock<ChainModel> =
    LazyLock::new(|| ChainModel::with_rules_version(4, 300, 6).with_idle_blocks(LAST_HEIGHT - 300));

/// The files that one seed damages.
#[derive(Clone, Copy)]
enum DamageScope {
    AnyFile,
    /// A start continues it.
    NewestSegment,
    /// It has the retention boundary and the trim record.
    OldestVolume,
}

/// One node's disk, and what the node may have lost of it.
struct Simulation {
    random: StdRng,
    file_system: SimulatedFileSystem,
    config: StoreConfig,
    /// The numbers of the last safety state that was reported as durable, and of the last one that was appended.
    durable_state: u64,
    appended_state: u64,
    /// The heights of the proposals that were reported as durable.
    logged_heights: BTreeSet<u64>,
    /// The heights that a snapshot of a peer has skipped, until the history is complete again.
    skipped_heights: BTreeSet<u64>,
    /// The highest height that any retention so far, the archive and the older snapshot have allowed to be pruned.
    prunable_height: u64,
    archived_height: u64,
    /// The height of the snapshot of the last start.
    start_height: u64,
    /// The highest height that any process has given to the history.
    stored_height: u64,
    /// The heights that any damage so far may have made unavailable.
    damaged_heights: BTreeSet<u64>,
    /// Whether the log or a snapshot was damaged since the last start. An older snapshot may need a pruned segment.
    has_new_log_damage: bool,
    /// Whether a start has lost the safety state since the last append.
    is_state_lost: bool,
    /// The history store, from seed 450 on.
    objects: Option<Arc<MemoryObjects>>,
    /// Whether the node reads its pruned heights from the history store.
    serves_reads: bool,
    /// The heights of the objects with blocks that were damaged.
    damaged_sealed_heights: BTreeSet<u64>,
    steps: Vec<String>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let config = StoreConfig {
            snapshot_interval_blocks: random.random_range(5..80),
            index_memory_entries: random.random_range(50..2000),
            empty_confirmation_interval: random.random_range(1..40),
            min_compaction_bytes: if random.random() { 0 } else { u64::MAX },
            prunes_only_archived: random.random(),
            // From seed 300 on, only the length of the change log makes a rotation due.
            rotation_bytes_per_block: if seed < 300 { u64::MAX } else { 0 },
            max_duplicated_state_bytes: if seed % 4 == 3 { 0 } else { u64::MAX },
            scrub_bytes_per_second: u64::MAX,
            scrub_interval: Duration::ZERO,
            ..build_config()
        };
        Self {
            random,
            file_system: SimulatedFileSystem::new(seed),
            config,
            durable_state: 0,
            appended_state: 0,
            logged_heights: BTreeSet::new(),
            skipped_heights: BTreeSet::new(),
            prunable_height: 0,
            archived_height: 0,
            start_height: 0,
            stored_height: 0,
            damaged_heights: BTreeSet::new(),
            has_new_log_damage: false,
            is_state_lost: false,
            objects: (seed >= 450).then(|| MemoryObjects::new(seed)),
            serves_reads: true,
            damaged_sealed_heights: BTreeSet::new(),
            steps: Vec::new(),
        }
    }

    fn open_directory(&self) -> Result<DataDirectory> {
        DataDirectory::open(&self.file_system.get_root().join("data"), CHAIN_ID)
    }

    /// Call it after anything that may prune, which may first remove the older snapshot.
    fn update_prunable_height(&mut self, directory: &DataDirectory) {
        let heights = directory.list_snapshot_heights().unwrap();
        let second_height = heights.get(1).filter(|_| self.config.max_duplicated_state_bytes == 0);
        let snapshot_height = second_height.or(heights.last()).copied().unwrap_or(0);
        let height =
            self.stored_height.saturating_sub(self.config.history_retention_blocks.unwrap_or(u64::MAX));
        let max_height = if self.config.prunes_only_archived { self.archived_height } else { u64::MAX };
        self.prunable_height = self.prunable_height.max(height.min(max_height).min(snapshot_height));
    }

    fn run_scenario(&mut self) {
        use DamageScope::*;
        BlockLog::initialize(&self.open_directory().unwrap()).unwrap();
        let damage_probability = *[0.0, 0.0, 0.1, 0.4].choose(&mut self.random).unwrap();
        let scope = *[AnyFile, AnyFile, AnyFile, NewestSegment, OldestVolume, OldestVolume]
            .choose(&mut self.random)
            .unwrap();
        for _ in 0..self.random.random_range(1..20) {
            if self.random.random_ratio(1, 3) {
                self.config.history_retention_blocks =
                    self.random.random_ratio(2, 3).then(|| self.random.random_range(8..120));
            }
            self.run_process();
            if self.random.random() {
                self.cut_power();
            }
            while self.random.random_bool(damage_probability) {
                self.damage_file(scope);
            }
        }
        self.check_repair().expect("no fault is injected");
    }

    /// Runs a process until it is killed, or an injected fault ends it.
    fn run_process(&mut self) {
        use DiskFault::*;
        let fault = *[None, Some(Crash), Some(Crash), Some(NoSpace), Some(FailedWrite), Some(FailedSync)]
            .choose(&mut self.random)
            .unwrap();
        if let Some(fault) = fault {
            let max_count = *[30, 150, 600].choose(&mut self.random).unwrap();
            self.file_system.schedule_fault(fault, self.random.random_range(0..max_count));
        }
        self.select_store_faults();
        let step_count = self.random.random_range(0..30);
        let result = Process::start(self)
            .and_then(|mut process| (0..step_count).try_for_each(|_| process.run_random_step()));
        self.steps.push(format!("exit with fault {fault:?}: {result:?}"));
        assert!(
            matches!(
                (&result, fault),
                (Ok(()) | Err(StorageError::Closed), _) | (Err(StorageError::Io { .. }), Some(_))
            ),
            "{result:?}"
        );
        self.file_system.clear_fault();
    }

    fn cut_power(&mut self) {
        self.steps.push("power loss".into());
        self.file_system.cut_power();
    }

    fn select_file(&mut self, scope: DamageScope) -> Option<PathBuf> {
        let mut paths = self.file_system.list_files();
        match scope {
            DamageScope::AnyFile => {}
            DamageScope::NewestSegment => return paths.into_iter().rfind(|path| is_segment(path)),
            DamageScope::OldestVolume => {
                let volume = paths.iter().find(|path| path.ends_with("rows"))?.parent()?.to_owned();
                paths.retain(|path| path.starts_with(&volume));
            }
        }
        paths.choose(&mut self.random).cloned()
    }

    fn damage_file(&mut self, scope: DamageScope) {
        let Some(path) = self.select_file(scope) else { return };
        let bytes = self.file_system.read_file(&path);
        let Some(last_offset) = bytes.iter().rposition(|byte| *byte != 0) else { return };
        let is_history = path.iter().any(|name| name == "history");
        let max_offset = if self.random.random_ratio(1, 4) { 0 } else { last_offset as u64 };
        let offset = self.random.random_range(0..=max_offset);
        let kind = match self.random.random_range(0..2 + u8::from(is_history)) {
            0 => {
                self.file_system.add_unreadable_block(&path, offset);
                "EIO"
            }
            1 => {
                self.file_system.flip_bits(&path, offset, 1 << self.random.random_range(0..8));
                "a bit flip"
            }
            _ => {
                self.file_system.remove_file(&path);
                "removal"
            }
        };
        self.steps.push(format!("damage {} at {offset} by {kind}", path.display()));
        if is_segment(&path) {
            self.damaged_heights.extend(list_proposal_heights(&bytes, offset as usize));
        } else if !path.iter().any(|name| name == "snapshots") {
            self.damaged_heights.extend(1..=LAST_HEIGHT);
        }
        self.has_new_log_damage |= !is_history;
    }

    /// Without further faults, the repair ends with all retained blocks, and a power loss keeps them.
    fn check_repair(&mut self) -> Result<()> {
        // At `LAST_HEIGHT`, most damage has expired, and most retained blocks are empty.
        let added_block_count = *[0, 0, 10, LAST_HEIGHT].choose(&mut self.random).unwrap();
        let last_height = LAST_HEIGHT.min(self.stored_height + ROOT_DEPTH + added_block_count);
        self.clear_store_faults();
        let mut process = Process::start(self)?;
        process.advance_to(last_height)?;
        let have_peers_pruned = process.simulation.random.random() && process.simulation.objects.is_none();
        let first_peer_height = if have_peers_pruned { process.get_expired_height() + 1 } else { 1 };
        for round in 0.. {
            process.stepped.run_scrub(2)?;
            let health = process.stepped.store.get_health();
            if health.is_complete() {
                break;
            }
            assert!(round < MAX_REPAIR_ROUNDS, "the repair does not end: {health:?}");
            process.run_backfill_pass(first_peer_height)?;
            process.run_maintenance()?;
        }
        process.check_retained_history();
        drop(process);
        self.cut_power();
        // A damaged log does not replay the blocks that the history has not synced, so peers supply them again.
        let mut process = Process::start(self)?;
        process.advance_to(last_height)?;
        process.check_retained_history();
        process.check_sealed_history()
    }
}

fn is_segment(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "segment")
}

/// Lists the heights whose proposals overlap the disk block of `segment` that contains `offset`.
fn list_proposal_heights(segment: &[u8], offset: usize) -> impl Iterator<Item = u64> {
    let start = offset - offset % DISK_BLOCK_BYTES;
    (1..=LAST_HEIGHT).filter(move |height| {
        let proposal = MODEL.build_proposal(*height);
        let end = segment.len().min(start + DISK_BLOCK_BYTES + proposal.len() - 1);
        segment[start.saturating_sub(proposal.len() - 1)..end]
            .windows(proposal.len())
            .any(|bytes| bytes == proposal)
    })
}

/// Returns the hash of the seed's I/O, or prints its steps if it fails.
fn run_seed(seed: u64) -> Option<u64> {
    run_seed_with(seed, Simulation::run_scenario)
}

fn run_seed_with(seed: u64, run_scenario: fn(&mut Simulation)) -> Option<u64> {
    let mut simulation = Simulation::new(seed);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_scenario(&mut simulation)));
    if let Err(payload) = &result {
        let message = payload.downcast_ref::<String>().map_or("", String::as_str);
        eprintln!("seed {seed} failed: {message}\n    {}", simulation.steps.join("\n    "));
    }
    result.ok().map(|()| simulation.file_system.get_trace_hash())
}

/// It uses plain threads. A rayon worker that waits for the store's pool would start further seeds on its own stack.
fn check_seeds(seeds: impl Iterator<Item = u64> + Send, run_scenario: fn(&mut Simulation)) {
    let seeds = parking_lot::Mutex::new(seeds);
    let list_failed_seeds = || {
        let seeds = std::iter::from_fn(|| seeds.lock().next());
        Vec::from_iter(seeds.filter(|seed| run_seed_with(*seed, run_scenario).is_none()))
    };
    let failed_seeds: Vec<u64> = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..rayon::current_num_threads()).map(|_| scope.spawn(list_failed_seeds)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failed_seeds.is_empty(), "{} seeds failed: {failed_seeds:?}", failed_seeds.len());
}

/// `MESA_STORAGE_SEEDS=START..END` selects other seeds.
fn read_seed_range(default_seeds: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("MESA_STORAGE_SEEDS") else { return default_seeds };
    let (start, end) = text.split_once("..").expect("MESA_STORAGE_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_faults_lose_nothing_durable_and_the_repair_ends() {
    check_seeds(read_seed_range(0..650), Simulation::run_scenario);
}

#[test]
fn an_index_whose_blocks_are_damaged_delays_no_other_rebuild() {
    assert!([510, 711, 738, 779, 890, 1015, 1061].into_iter().all(|seed| run_seed(seed).is_some()));
}

#[test]
fn a_seed_repeats_its_io() {
    let hashes = Vec::from_iter((0..8).map(|seed| run_seed(seed).unwrap()));
    assert_eq!(hashes, Vec::from_iter((0..8).map(|seed| run_seed(seed).unwrap())));
    assert_eq!(BTreeSet::from_iter(&hashes).len(), hashes.len());
}
