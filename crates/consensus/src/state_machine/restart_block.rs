//! Certifies the block of an operator's restart point (R4).
//!
//! When 2/3 of stake loses its disks, every certificate of a confirmed block may be gone while a survivor still holds
//! the block. All validators therefore ack the survivors' highest acked block before they sign any TIMEOUT, so
//! that the restarted chain extends it.

use std::time::Duration;

use super::Core;
use super::outbox::Held;
use crate::message::Message;
use crate::statement::Ack;
use crate::window::get_window;

impl Core {
    /// Returns the restart point's block, until a certificate reaches its slot.
    pub(super) fn get_restart_block(&self) -> Option<Ack> {
        self.state.restart_block.filter(|ack| ack.slot > self.state.highest_certificate.get_slot())
    }

    /// Signs and resends the ACK, once repair has fetched the block and the highest certified one.
    pub(super) fn ack_restart_block(&mut self, ack: Ack) -> Option<Duration> {
        let node = self.tree.get(ack.block_id)?;
        let certified = self.tree.get(self.state.highest_certificate.get_block_id())?;
        // A3 makes a block of a later window extend every confirmed block. In the same window, only an equivocating
        // leader makes the two conflict, and then the certified one may be confirmed.
        let is_consistent =
            get_window(node.slot) > get_window(certified.slot) || self.tree.descends_from(node, certified);
        if !is_consistent || !self.is_lockout_respected(node) {
            self.state.restart_block = None;
            self.needs_advance = true;
            return None;
        }
        if self.voting.restart_ack_due_at <= self.now {
            self.voting.restart_ack_due_at = self.now + self.protocol.window_timeout;
            let sequence = self.outbox.request_persist();
            self.send_after(sequence, Held::Message(Message::Ack(self.sign_statement(ack))));
        }
        Some(self.voting.restart_ack_due_at)
    }
}
