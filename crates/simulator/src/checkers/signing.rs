//! An honest validator's messages never contradict each other, across any restarts, and it acks only stored blocks.

use mesa_consensus::window::get_window;
use mesa_consensus::{Message, Proposal, Timeout, Window};
use mesa_types::{BlockId, Slot};
use rustc_hash::FxHashMap;

use super::Violation;
use crate::disk::Disk;

#[derive(Default)]
struct History {
    acked: FxHashMap<Slot, BlockId>,
    proposed: FxHashMap<Slot, BlockId>,
    highest_voted_slot: Slot,
    /// The lowest `high_slot` reported for each window.
    timeouts: std::collections::BTreeMap<Window, Slot>,
}

#[derive(Default)]
pub(crate) struct ConsistentSigning {
    histories: FxHashMap<usize, History>,
}

impl ConsistentSigning {
    pub fn check_proposal(&mut self, process: usize, proposal: &Proposal) -> Result<(), Violation> {
        let (slot, block_id) = (proposal.block.get_header().slot, proposal.block.get_id());
        let first_id = *self.histories.entry(process).or_default().proposed.entry(slot).or_insert(block_id);
        require_condition(first_id == block_id, process, || format!("proposed two blocks in slot {slot}"))
    }

    pub fn check_message(&mut self, process: usize, disk: &Disk, message: &Message) -> Result<(), Violation> {
        let history = self.histories.entry(process).or_default();
        match message {
            Message::Ack(signed) => {
                let (slot, block_id) = (signed.statement.slot, signed.statement.block_id);
                let is_below_snapshot =
                    disk.snapshot.headers.first().is_some_and(|header| slot <= header.slot);
                require_condition(disk.is_durable(block_id) || is_below_snapshot, process, || {
                    format!("acked slot {slot} before storing it")
                })?;
                let first_id = *history.acked.entry(slot).or_insert(block_id);
                require_condition(first_id == block_id, process, || {
                    format!("acked two blocks in slot {slot}")
                })
            }
            Message::Vote(signed) => {
                let slot = signed.statement.slot;
                history.highest_voted_slot = history.highest_voted_slot.max(slot);
                let is_reported =
                    history.timeouts.range(get_window(slot)..).all(|(_, high_slot)| *high_slot >= slot);
                require_condition(is_reported, process, || {
                    format!("voted in slot {slot}, which an earlier TIMEOUT omits")
                })
            }
            Message::Timeout(signed, _) => {
                let (Timeout { window, high_slot }, voted_slot) =
                    (signed.statement, history.highest_voted_slot);
                history.timeouts.entry(window).or_insert(high_slot);
                let is_reported = high_slot >= voted_slot || window < get_window(voted_slot);
                require_condition(is_reported, process, || {
                    format!("reported high_slot {high_slot} after voting in slot {voted_slot}")
                })
            }
            _ => Ok(()),
        }
    }
}

fn require_condition(
    condition: bool,
    process: usize,
    describe: impl Fn() -> String,
) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(Violation::Signing { process, description: describe() }) }
}
