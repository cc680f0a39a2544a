//! The node on a disk whose free space another program takes and returns.

use super::*;

impl Simulation {
    fn select_free_space(&mut self) {
        let max_bytes = *[0, 16 << 10, 128 << 10, 1 << 20].choose(&mut self.random).unwrap();
        let free_bytes = self.random.random_range(0..=max_bytes);
        self.steps.push(format!("leave {free_bytes} free bytes"));
        self.file_system.set_capacity(Some(self.file_system.count_used_bytes() + free_bytes));
    }

    pub fn run_full_disk_scenario(&mut self) {
        BlockLog::initialize(&self.open_directory().unwrap()).unwrap();
        for _ in 0..self.random.random_range(2..12) {
            if self.random.random() {
                self.config.history_retention_blocks = Some(self.random.random_range(8..120));
            }
            self.file_system.set_capacity(None);
            self.run_process();
            self.select_free_space();
            if self.random.random_ratio(1, 3) {
                self.file_system.schedule_fault(DiskFault::Crash, self.random.random_range(0..60));
            }
            let result = self.run_on_full_disk();
            self.steps.push(format!("exit on the full disk: {result:?}"));
            let is_expected = |error: &StorageError| {
                error.is_out_of_space()
                    || *error == StorageError::Closed
                    || error.to_string().contains("has crashed")
            };
            assert!(result.as_ref().err().is_none_or(is_expected), "{result:?}");
            self.file_system.clear_fault();
            if self.random.random() {
                self.cut_power();
            }
        }
        self.file_system.set_capacity(None);
        self.check_repair().expect("the disk has space");
    }

    fn run_on_full_disk(&mut self) -> Result<()> {
        let mut process = Process::start(self)?;
        if process.free_full_disk()?.is_some() {
            return process.check_nothing_to_free();
        }
        for _ in 0..process.simulation.random.random_range(0..30) {
            let result = process.run_random_step();
            // A snapshot that does not fit prunes too.
            process.simulation.update_prunable_height(&process.directory);
            if let Err(error @ StorageError::Io { path, .. }) = &result {
                let is_snapshot = process.simulation.steps.last().unwrap() == "finish the snapshot"
                    && path.iter().any(|name| name == "snapshots");
                assert!(
                    !(is_snapshot && error.is_out_of_space()),
                    "a snapshot has ended the process: {error}"
                );
            }
            result?;
        }
        Ok(())
    }
}

impl Process<'_> {
    /// A start may wait only if it keeps a single generation of segments, and hardly any block that it could prune.
    fn check_nothing_to_free(&mut self) -> Result<()> {
        let heights = self.directory.list_snapshot_heights()?;
        let files = self.directory.get_segments().list_files()?;
        let is_generation = |height: &&u64| {
            segments::Manifest::read(&self.directory.get_snapshot_path(**height)).is_ok_and(|manifest| {
                manifest.list_segments().iter().all(|segment| files.segments.contains(&(*segment, **height)))
            })
        };
        let height = heights.iter().find(is_generation).copied().unwrap_or(0);
        assert!(
            heights.iter().chain(files.segments.iter().map(|entry| &entry.1)).all(|other| *other >= height),
            "the start waits with files below the generation at height {height}: {files:?}"
        );
        let Simulation { config, objects, .. } = &*self.simulation;
        if let (Some(retention_blocks), false, None) =
            (config.history_retention_blocks, config.prunes_only_archived, objects)
        {
            // A volume that is not longer than the retention is deleted only as a whole.
            let end_height = self.get_expired_height().min(heights.last().copied().unwrap_or(0));
            let stored_height = (1..end_height.saturating_sub(retention_blocks + 1))
                .find(|height| self.stepped.store.read_block(*height).is_ok());
            assert_eq!(stored_height, None, "the start waits with expired blocks below height {end_height}");
        }
        Ok(())
    }
}

#[test]
fn a_full_disk_loses_nothing_and_no_snapshot_ends_the_process() {
    // A third of them each has a rotation per snapshot, fewer rotations, and a history store.
    let seeds = read_seed_range(0..90).map(|index| index / 3 + [0, 300, 450][index as usize % 3]);
    check_seeds(seeds, Simulation::run_full_disk_scenario);
}
