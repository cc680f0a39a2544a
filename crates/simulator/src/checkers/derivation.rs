//! A running validator has derived the same rules and schedule as one that starts from a snapshot of its chain.

use mesa_consensus::{Derivation, Restore};

use super::Violation;
use crate::simulation::Simulation;

impl Simulation {
    /// Compares at the last finalized block of the process's core, which may be ahead of its store.
    pub(crate) fn check_derivation(&self, process: usize) -> Result<(), Violation> {
        let Some(running) = &self.processes[process].running else { return Ok(()) };
        let core = running.replica.get_core();
        let height = core.get_status().finalized_height;
        // Only honest validators extend this list, so a Byzantine one may be ahead of it.
        let Some(chain) = self.list_confirmed_headers().get(..height as usize) else { return Ok(()) };
        let mut restore = Restore::from_genesis(&self.protocol, None);
        for header in chain.iter().rev() {
            restore.headers.push(*header);
            if !self.protocol.needs_older_header(&restore.headers) {
                break;
            }
        }
        restore.base_id = restore.headers[0].compute_id(&self.protocol.get_chain_id());
        let (running, restored) = (core.get_derivation(), Derivation::from_restore(&self.protocol, &restore));
        if running != restored {
            return Err(Violation::Derivation { process, height, running, restored });
        }
        Ok(())
    }
}
