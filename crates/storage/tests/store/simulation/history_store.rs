//! The node as the writer and a reader of a history store that fails, fills and loses data.

use super::checks::check_reads;
use super::*;

impl Simulation {
    /// Selects the store's faults for the next process, and may damage an object whose content still exists elsewhere.
    pub fn select_store_faults(&mut self) {
        let Some(objects) = self.objects.clone() else { return };
        let probability = *[0.0, 0.0, 0.005, 0.05, 1.0].choose(&mut self.random).unwrap();
        let mut state = objects.0.lock();
        (state.failure_probability, state.is_full) = (probability, self.random.random_ratio(1, 8));
        drop(state);
        let prefix = *["index", "blocks", "none"].choose(&mut self.random).unwrap();
        let parse_heights = |name: &str| {
            let mut numbers =
                name.strip_prefix("blocks/")?.split('-').map(|number| number.parse::<u64>().unwrap());
            Some(numbers.next()?..numbers.next()?)
        };
        let mut names = objects.list_objects(prefix);
        names.retain(|name| parse_heights(name).is_none_or(|heights| heights.start > self.prunable_height));
        let Some(name) = names.choose(&mut self.random) else { return };
        self.steps.push(format!("damage the object {name}"));
        self.damaged_sealed_heights.extend(parse_heights(name).unwrap_or_default());
        match self.random.random() {
            true => objects.corrupt_object(name, self.random.random_range(0..1 << 20)),
            false => drop(objects.0.lock().objects.remove(name)),
        }
    }

    pub fn clear_store_faults(&self) {
        if let Some(objects) = &self.objects {
            let mut state = objects.0.lock();
            (state.failure_probability, state.is_full) = (0.0, false);
        }
    }
}

impl Process<'_> {
    /// A failure of the history store does not end the process. Returns whether there was none.
    pub fn run_store_threads(&mut self) -> bool {
        if self.simulation.objects.is_none() {
            return true;
        }
        let results =
            [self.stepped.run_sealing_with_retries(5), self.stepped.run_merges(), self.stepped.run_sealing()];
        self.simulation.steps.push(format!("seal and merge: {results:?}"));
        results.iter().all(Result::is_ok)
    }

    /// Checks that pruning has lost no block, and that the store's repairs end with a complete index.
    pub fn check_sealed_history(&mut self) -> Result<()> {
        if self.simulation.objects.is_none() {
            return Ok(());
        }
        let last_height = self.get_height(ReadLevel::Confirmed);
        for round in 0.. {
            assert!(round < MAX_REPAIR_ROUNDS, "the repair of the history store does not end");
            let list_catalogs =
                |process: &Self| process.simulation.objects.as_ref().unwrap().list_objects("catalogs");
            let (catalogs, is_idle) = (list_catalogs(self), self.run_store_threads());
            // Only reads find the damage of an index that is not merged.
            check_reads(&self.stepped.store, 1..=last_height, |_| true);
            self.run_backfill_pass(1)?;
            self.run_maintenance()?;
            let is_rebuild_blocked =
                !self.simulation.damaged_sealed_heights.is_empty() && self.stepped.run_sealing().is_ok();
            if (is_idle || is_rebuild_blocked) && list_catalogs(self) == catalogs {
                break;
            }
        }
        let Simulation { damaged_heights, damaged_sealed_heights, skipped_heights, .. } = &*self.simulation;
        for height in 1..=last_height {
            let has_lost_both_copies = damaged_sealed_heights.contains(&height)
                && (damaged_heights.contains(&height) || skipped_heights.contains(&height));
            let result = self.stepped.store.read_block(height).map(drop);
            assert!(result.is_ok() || has_lost_both_copies, "the read of block {height} is {result:?}");
        }
        check_reads(&self.stepped.store, 1..=last_height, |height| {
            damaged_heights.contains(&height) || damaged_sealed_heights.contains(&height)
        });
        Ok(())
    }
}
