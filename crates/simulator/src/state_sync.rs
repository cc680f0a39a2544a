//! Applies the replica's sync policy. The download itself is instant, and every snapshot is valid.

use std::time::Duration;

use mesa_replica::{REPLAY_SAMPLE_DURATION, ReplaySample};

use crate::checkers::Violation;
use crate::simulation::{LocalEvent, Simulation};

const SNAPSHOT_BYTES: u64 = 1 << 20;

impl Simulation {
    pub(crate) fn start_replay_sample(&mut self, index: usize) {
        let running = self.get_running(index);
        // A halted validator must replay the disputed block, not skip it.
        if !running.is_sampling_replay && running.replica.get_core().get_status().halt.is_none() {
            running.is_sampling_replay = true;
            let event =
                LocalEvent::ReplaySampled { start_height: running.store.confirmed.height, start: self.now };
            self.schedule_local(index, self.now + REPLAY_SAMPLE_DURATION, event);
        }
    }

    /// Restarts the process from the highest snapshot that a peer offers, if that is faster than replay.
    pub(crate) fn finish_replay_sample(
        &mut self,
        index: usize,
        start_height: u64,
        start: Duration,
    ) -> Result<(), Violation> {
        let (elapsed, running) = (self.now - start, self.get_running(index));
        running.is_sampling_replay = false;
        let sample = ReplaySample { start_height, height: running.store.confirmed.height, elapsed };
        let is_reachable =
            |peer: usize| !self.network.is_cut(index, peer) && !self.network.is_cut(peer, index);
        let peers = self.processes.iter().enumerate();
        let offers = peers.filter(|(peer, process)| process.running.is_some() && is_reachable(*peer));
        let Some((snapshot, protocol)) = offers
            .map(|(_, process)| &process.disk)
            .filter(|disk| sample.is_download_faster(disk.snapshot.state.height, SNAPSHOT_BYTES))
            .max_by_key(|disk| disk.snapshot.state.height)
            .map(|disk| (disk.snapshot.clone(), disk.protocol.clone()))
        else {
            return Ok(());
        };
        self.report.state_sync_count += 1;
        if snapshot.state.set_number > self.processes[index].disk.protocol.get_latest_set().number {
            self.processes[index].disk.protocol = protocol;
        }
        let first_stored_height = snapshot.state.height + 1;
        self.processes[index].disk.install_snapshot(snapshot, first_stored_height);
        self.stop_process(index);
        self.start_process(index)
    }
}
