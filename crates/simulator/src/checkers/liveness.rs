//! Once faults end, the network recovers without help.

use std::time::Duration;

use mesa_consensus::{RecoveryPhase, Status};

use super::Violation;
use crate::from_millis;
use crate::simulation::Simulation;

const RECOVERY_TIMEOUT: Duration = from_millis(60_000);
const POLL_INTERVAL: Duration = from_millis(100);

impl Simulation {
    /// Runs until every running honest validator has voted for and finalized a block that is not confirmed yet,
    /// every transaction submitted so far is confirmed, and another read barrier has passed.
    pub fn check_liveness(&mut self) -> Result<(), Violation> {
        let (start, read_count) = (self.now, self.list_read_latencies().len());
        let confirmed_slot =
            self.list_confirmed_headers().last().map(|header| header.slot).unwrap_or_default();
        let has_recovered = |status: &Status| {
            status.recovery == RecoveryPhase::Active
                && status.finalized_height > 0
                && status.finalized_slot > confirmed_slot
                && status.last_voted_slot > Some(confirmed_slot)
        };
        loop {
            self.run_for(POLL_INTERVAL)?;
            let honest = (0..self.processes.len()).filter(|index| self.processes[*index].is_honest);
            let mut statuses = honest.filter_map(|index| Some((index, self.get_status(index)?)));
            let description = if let Some((index, status)) =
                statuses.find(|(_, status)| !has_recovered(status))
            {
                format!("process {index} has not voted and finalized above slot {confirmed_slot}: {status:?}")
            } else if let Some(time) = self.clients.get_oldest_pending_time().filter(|time| *time < start) {
                format!("a transaction submitted at {time:?} is not confirmed")
            } else if self.list_read_latencies().len() == read_count {
                "no read barrier has passed".to_owned()
            } else {
                self.report.recovery_time = self.now - start;
                return Ok(());
            };
            if self.now >= start + RECOVERY_TIMEOUT {
                return Err(Violation::Liveness { description });
            }
        }
    }
}
