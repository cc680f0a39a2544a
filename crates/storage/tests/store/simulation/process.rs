//! One process of the simulated node. It makes the calls that a validator makes, and `MODEL` stands for its peers.

use super::*;

/// The most blocks in one answer of a peer.
const BATCH_BLOCKS: u64 = 8;

pub struct Process<'a> {
    pub simulation: &'a mut Simulation,
    pub stepped: SteppedStore,
    log: BlockLog,
    pub directory: DataDirectory,
    /// The heights of the proposals that the start has read, or that were appended since.
    replayable_heights: BTreeSet<u64>,
}

impl<'a> Process<'a> {
    pub fn start(simulation: &'a mut Simulation) -> Result<Self> {
        let directory = simulation.open_directory()?;
        let mut config = simulation.config.clone();
        let (snapshot, sidecar) = MODEL.load_state(&directory, &mut config)?;
        let height = snapshot.header.height;
        config.history_store = simulation.objects.as_ref().map(|objects| HistoryStoreConfig {
            serves_reads: simulation.serves_reads,
            ..objects.build_config(simulation.random.random_range(1..12))
        });
        simulation
            .steps
            .push(format!("start at {height} with retention {:?}", config.history_retention_blocks));
        let (log, recovered) = BlockLog::open_for_signer(&directory, height)?;
        let replayable_heights = simulation.check_log(recovered, height)?;
        let hooks = StoreHooks {
            verify_snapshot: Box::new(|path| MODEL.read_verified_snapshot(path).map(drop)),
            handle_event: Box::new(drop),
        };
        let stepped =
            SteppedStore::open(&directory, log.get_reader(), snapshot, sidecar.as_ref(), config, hooks);
        simulation.update_prunable_height(&directory);
        Ok(Self { simulation, stepped: stepped?, log, directory, replayable_heights })
    }

    /// Returns the shortage that remains.
    pub fn free_full_disk(&mut self) -> Result<Option<StorageError>> {
        let result = self.stepped.store.free_full_disk(&mut self.log);
        self.record_step(format!("free the full disk: {result:?}"));
        self.simulation.update_prunable_height(&self.directory);
        result
    }

    pub fn get_height(&self, level: ReadLevel) -> u64 {
        self.stepped.store.get_position(level).height
    }

    /// Returns the highest height that the retention excludes.
    pub fn get_expired_height(&self) -> u64 {
        let retention = self.simulation.config.history_retention_blocks.unwrap_or(u64::MAX);
        self.get_height(ReadLevel::Finalized).saturating_sub(retention)
    }

    fn record_step(&mut self, step: impl Into<String>) -> &mut Self {
        self.simulation.steps.push(step.into());
        self
    }

    pub fn run_random_step(&mut self) -> Result<()> {
        let (kind, count) =
            (self.simulation.random.random_range(0..20), self.simulation.random.random_range(1..24));
        let height = LAST_HEIGHT.min(self.get_height(ReadLevel::Confirmed) + count);
        match kind {
            0..6 => self.advance_to(height),
            6..9 => self.record_step("finish the snapshot").stepped.finish_snapshot(),
            9..12 => self.run_maintenance(),
            12 => self.record_step("start a segment").log.start_segment(),
            13 => self.record_step("scrub").stepped.run_scrub(1 + count % 2),
            14 => self.install_snapshot(height),
            15..17 => match self.stepped.store.list_backfill_heights().choose(&mut self.simulation.random) {
                Some(heights) => self.backfill_heights(heights.start..heights.end.min(heights.start + count)),
                None => Ok(()),
            },
            _ => {
                self.check_random_reads();
                Ok(())
            }
        }
    }

    /// Logs, confirms and finalizes as consensus does, up to the confirmed `last_height`.
    pub fn advance_to(&mut self, last_height: u64) -> Result<()> {
        self.record_step(format!("advance to {last_height}"));
        for height in self.get_height(ReadLevel::Confirmed) + 1..=last_height {
            let executed = MODEL.get_block(height);
            if self.replayable_heights.insert(height) {
                self.simulation.appended_state += 1;
                self.log.isolate_damage()?;
                self.log.append_records(&[
                    LogRecord::Proposal {
                        block_id: executed.block.get_id(),
                        height,
                        bytes: MODEL.build_proposal(height),
                    },
                    LogRecord::SafetyState(self.simulation.appended_state.to_string().into()),
                ])?;
                self.simulation.durable_state = self.simulation.appended_state;
                self.simulation.is_state_lost = false;
                self.simulation.logged_heights.insert(height);
            }
            self.stepped.store.confirm_block(executed.clone())?;
            if let Some(confirmation) = MODEL.build_confirmation(height) {
                self.stepped.store.record_confirmation(&confirmation);
                self.simulation.stored_height =
                    self.simulation.stored_height.max(height.saturating_sub(ROOT_DEPTH));
                self.stepped.finalize_block(&confirmation.vote.root_id)?;
            }
        }
        Ok(())
    }

    pub fn run_maintenance(&mut self) -> Result<()> {
        if self.simulation.config.prunes_only_archived {
            let lag = self.simulation.random.random_range(0..100);
            let height = self
                .get_height(ReadLevel::Finalized)
                .saturating_sub(lag)
                .max(self.simulation.archived_height);
            self.simulation.archived_height = height;
            self.stepped.store.set_archive_tip_height(height);
            set_archived_height(&self.stepped.store, height);
        }
        self.run_store_threads();
        let result = self.record_step("run the maintenance").stepped.run_maintenance();
        self.simulation.update_prunable_height(&self.directory);
        result
    }

    /// Publishes a peer's snapshot at `height`, if a confirmation has that root. It then ends the process with
    /// [`StorageError::Closed`], and the next start loads it.
    fn install_snapshot(&mut self, height: u64) -> Result<()> {
        let finality_height = Some(height + ROOT_DEPTH).filter(|height| *height <= LAST_HEIGHT);
        let Some(finality) = finality_height.and_then(|height| MODEL.build_confirmation(height)) else {
            return Ok(());
        };
        self.record_step(format!("install a snapshot at {height}"));
        let (path, executed) = (self.directory.get_download_path(), MODEL.get_block(height));
        MODEL.build_snapshot(height).write(&path)?;
        self.simulation.stored_height = self.simulation.stored_height.max(height);
        self.stepped.store.flush_below_snapshot(height)?;
        self.simulation.skipped_heights.extend(self.get_height(ReadLevel::Confirmed) + 1..=height);
        let ancestors = vec![BlockSummary { header: *executed.block.get_header(), result: executed.result }];
        self.directory.publish_snapshot(&path, SnapshotSidecar { finality, ancestors })?;
        Err(StorageError::Closed)
    }

    /// Requests the first two batches of every listed range, from peers that have pruned the blocks below `first_peer_height`.
    pub fn run_backfill_pass(&mut self, first_peer_height: u64) -> Result<()> {
        for heights in self.stepped.store.list_backfill_heights() {
            if heights.start < first_peer_height {
                let is_pruned = self.stepped.store.record_pruned_heights(heights.start..first_peer_height);
                self.record_step(format!("peers deny {heights:?} below {first_peer_height}: {is_pruned}"));
            }
            for start in
                (heights.start.max(first_peer_height)..heights.end).step_by(BATCH_BLOCKS as usize).take(2)
            {
                self.backfill_heights(start..heights.end.min(start + BATCH_BLOCKS))?;
            }
        }
        Ok(())
    }

    pub fn backfill_heights(&mut self, heights: Range<u64>) -> Result<()> {
        self.record_step(format!("backfill {heights:?}"));
        let store = &self.stepped.store;
        store.backfill_blocks(&Vec::from_iter(heights.map(|height| MODEL.build_stored_block(height))))?;
        if store.get_health().is_complete() && self.simulation.objects.is_none() {
            let gaps = store.list_history_gaps();
            self.simulation.skipped_heights.retain(|height| gaps.iter().any(|gap| gap.contains(height)));
        }
        Ok(())
    }
}
