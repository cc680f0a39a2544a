//! The node as a writer whose history store and archive are damaged, replaced and unmounted at any time. At each
//! deletion, both have an intact copy of the deleted blocks.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::*;
use crate::history_store::SteppedNode;

/// The time that passes after a fault. Damage at the moment of a deletion is equivalent to damage after it.
const FAULT_INTERVAL: Duration = Duration::from_secs(10);
const RETENTION_BLOCKS: u64 = 24;

type Objects = BTreeMap<String, Bytes>;

fn count_objects(objects: &Objects, prefix: &str) -> usize {
    objects.keys().filter(|name| name.starts_with(prefix)).count()
}

/// The history store and the archive.
struct Destinations {
    mounted: Arc<MemoryObjects>,
    /// The real store, while a substitute is mounted.
    unmounted: Option<Objects>,
    /// An earlier state of the real store, with a height that it has.
    backup: (Objects, u64),
    /// The number of the real store's catalogs that the node has read.
    read_catalog_count: usize,
    rollback_count: u64,
    archive_read_back: ReadBack,
    is_archive_down: bool,
    /// The height of a block that the archive has lost.
    archive_lost_height: Option<u64>,
}

impl Destinations {
    fn get_real_objects(&self) -> Objects {
        self.unmounted.clone().unwrap_or_else(|| self.mounted.0.lock().objects.clone())
    }

    fn mount_real_store(&mut self) {
        if let Some(objects) = self.unmounted.take() {
            self.mounted.0.lock().objects = objects;
        }
    }

    fn check_copies(&self, heights: Range<u64>) {
        assert!(
            self.archive_lost_height.is_none_or(|height| !heights.contains(&height)),
            "the archive lacks a block of {heights:?}"
        );
        let objects = MemoryObjects::new(0);
        objects.0.lock().objects = self.get_real_objects();
        let reader = SteppedNode::start_reader(&MODEL, &objects, heights.end - 1);
        reader.stepped.run_sealing().unwrap();
        for height in heights {
            let result =
                reader.stepped.store.read_block(height).map(|stored| stored.map(|stored| stored.result));
            assert_eq!(
                result,
                Ok(Some(MODEL.get_block(height).result)),
                "the store's copy of height {height}"
            );
        }
    }
}

impl Process<'_> {
    fn get_first_stored_height(&self) -> u64 {
        self.stepped.store.list_history_gaps().first().map_or(1, |gap| gap.end)
    }

    fn poll_store(&mut self, destinations: &mut Destinations) {
        let catalog_count = destinations.mounted.list_objects("catalogs").len();
        let result = self.stepped.run_sealing_step();
        self.simulation.steps.push(format!("poll the store: {result:?}"));
        if result.is_ok() && destinations.unmounted.is_none() {
            destinations.read_catalog_count = catalog_count;
        }
    }

    fn poll_archive(&mut self, destinations: &mut Destinations) {
        let (store, read_back) = (&self.stepped.store, &mut destinations.archive_read_back);
        let mut has_failed = destinations.is_archive_down;
        while !has_failed && let Some(heights) = store.find_expired_heights(read_back, LAST_HEIGHT).unwrap() {
            has_failed = destinations.archive_lost_height.is_some_and(|height| heights.contains(&height));
            if !has_failed {
                read_back.record_heights(heights, read_clock()..read_clock());
            }
        }
        store.set_archived_heights(vec![if has_failed { ReadBack::default() } else { read_back.clone() }]);
        self.simulation.steps.push(format!("poll the archive: it has failed is {has_failed}"));
    }

    fn prune_and_check(&mut self, destinations: &Destinations) {
        let start = self.get_first_stored_height();
        self.stepped.store.prune_history().unwrap();
        let heights = start..self.get_first_stored_height();
        self.simulation.steps.push(format!("prune {heights:?}"));
        if !heights.is_empty() {
            destinations.check_copies(heights);
        }
    }

    fn inject_destination_fault(&mut self, destinations: &mut Destinations) {
        let first_height = self.get_first_stored_height();
        let Simulation { random, config, steps, .. } = &mut *self.simulation;
        let (kind, objects) = (random.random_range(0..12), destinations.mounted.clone());
        let (height, is_mounted) =
            (first_height + random.random_range(0..8), destinations.unmounted.is_none());
        steps.push(format!("inject fault {kind} with height {height}"));
        match kind {
            0..3 => {
                let mut names = objects.list_objects("blocks");
                names.retain(|name| {
                    let mut bounds =
                        name["blocks/".len()..].split('-').map(|number| number.parse::<u64>().unwrap());
                    (bounds.next().unwrap()..bounds.next().unwrap()).contains(&height)
                });
                match names.choose(random) {
                    Some(name) if kind == 0 => drop(objects.0.lock().objects.remove(name)),
                    Some(name) => objects.corrupt_object(name, random.random_range(0..1 << 20)),
                    None => {}
                }
            }
            3 if is_mounted => {
                let substitute = if random.random() { Objects::new() } else { destinations.backup.0.clone() };
                // No node can tell the real store from a copy with every catalog that it has read.
                if count_objects(&substitute, "catalogs") < destinations.read_catalog_count {
                    destinations.unmounted =
                        Some(std::mem::replace(&mut objects.0.lock().objects, substitute));
                }
            }
            4 if is_mounted && destinations.read_catalog_count > 0 => {
                let height = self.stepped.store.get_history_store_status().unwrap().height;
                destinations.backup = (destinations.get_real_objects(), height);
            }
            5 if is_mounted && destinations.backup.1 + 1 >= first_height => {
                (destinations.read_catalog_count, destinations.rollback_count) =
                    (0, destinations.rollback_count + 1);
                let mut restored = destinations.backup.0.clone();
                restored.insert(format!("rollbacks/{}", destinations.rollback_count), Bytes::new());
                objects.0.lock().objects = restored;
            }
            6 => objects.0.lock().failure_probability = *[0.01, 0.1, 1.0].choose(random).unwrap(),
            7 => destinations.is_archive_down = true,
            8 if config.prunes_only_archived => destinations.archive_lost_height = Some(height),
            _ => self.clear_destination_faults(destinations),
        }
        advance_clock(FAULT_INTERVAL);
    }

    fn clear_destination_faults(&self, destinations: &mut Destinations) {
        self.simulation.clear_store_faults();
        destinations.mount_real_store();
        (destinations.is_archive_down, destinations.archive_lost_height) = (false, None);
    }

    fn advance_by(&mut self, block_count: u64) {
        self.advance_to(LAST_HEIGHT.min(self.get_height(ReadLevel::Confirmed) + block_count)).unwrap();
        self.stepped.finish_snapshot().unwrap();
    }
}

impl Simulation {
    fn run_deletion_scenario(&mut self) {
        BlockLog::initialize(&self.open_directory().unwrap()).unwrap();
        (self.config.history_retention_blocks, self.config.snapshot_interval_blocks) =
            (Some(RETENTION_BLOCKS), 6);
        (self.config.rotation_bytes_per_block, self.serves_reads) = (u64::MAX, false);
        let mut destinations = Destinations {
            mounted: self.objects.clone().unwrap(),
            unmounted: None,
            backup: Default::default(),
            read_catalog_count: 0,
            rollback_count: 0,
            archive_read_back: ReadBack::default(),
            is_archive_down: false,
            archive_lost_height: None,
        };
        let destinations = &mut destinations;
        for remaining_count in (0..3).rev() {
            let last_height = self.stored_height + ROOT_DEPTH;
            let mut process = Process::start(self).unwrap();
            process.advance_to(last_height).unwrap();
            destinations.archive_read_back = ReadBack::default();
            for _ in 0..process.simulation.random.random_range(0..150) {
                let count = process.simulation.random.random_range(1..8);
                match process.simulation.random.random_range(0..12) {
                    0..2 => process.advance_by(count),
                    2..5 => (0..count).for_each(|_| process.poll_store(destinations)),
                    5..7 => process.poll_archive(destinations),
                    7..9 => process.prune_and_check(destinations),
                    9 => drop(process.stepped.run_merges()),
                    _ => process.inject_destination_fault(destinations),
                }
            }
            if remaining_count == 0 {
                process.check_pruning_resumes(destinations);
            }
            drop(process);
            self.cut_power();
        }
    }
}

impl Process<'_> {
    /// Without further faults, every block that has expired by now is pruned.
    fn check_pruning_resumes(&mut self, destinations: &mut Destinations) {
        self.clear_destination_faults(destinations);
        let expired_height = self.get_expired_height();
        for round in 0.. {
            if self.get_first_stored_height() > expired_height {
                break;
            }
            assert!(round < MAX_REPAIR_ROUNDS, "height {expired_height} is not pruned");
            self.advance_by(4);
            (0..20).for_each(|_| self.poll_store(destinations));
            self.poll_archive(destinations);
            self.prune_and_check(destinations);
        }
    }
}

#[test]
fn each_deletion_leaves_an_intact_copy_in_the_history_store_and_the_archive() {
    check_seeds(read_seed_range(450..600), Simulation::run_deletion_scenario);
}
