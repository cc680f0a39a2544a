//! Routes ACKs and votes through a few collectors, who broadcast the certificate.
//!
//! This saves the all-to-all messages and costs one hop. A window's last slot is also broadcast within a slot, and
//! its certificates cover its ancestors, so faulty collectors delay a block at most until then.

use std::ops::RangeInclusive;
use std::sync::Arc;

use mesa_types::{Slot, ValidatorId};

use super::Core;
use crate::config::MAX_FULL_MESH_VALIDATORS;
use crate::message::Message;
use crate::statement::{BlockCertificate, Statement};
use crate::window::{get_window, is_last_slot};

/// In a smaller network, collectors save too few messages to be worth their hop.
const COLLECTING_VALIDATOR_COUNTS: RangeInclusive<usize> = 16..=MAX_FULL_MESH_VALIDATORS;
/// They are a third of the validators apart, so one site's outage leaves a collector.
const COLLECTOR_COUNT: usize = 3;
/// The distance to a late collector's replacement varies with the slot, so no validator replaces a whole run.
const REPLACEMENT_STRIDE_COUNT: usize = 13;
/// Later votes are not retained, because their results derive from the retained ones.
const MAX_RETAINED_VOTES: usize = 64;

impl Core {
    /// Lists the collectors of `slot`, or none if signatures are broadcast. A late validator is replaced. Validators
    /// need not agree on who is late, since any one common collector suffices.
    fn list_collectors(&self, slot: Slot) -> Vec<ValidatorId> {
        let members = self.protocol.get_stakes(get_window(slot)).list_members();
        let validator_count = members.len();
        let uses_collectors =
            self.config.uses_collectors.unwrap_or(COLLECTING_VALIDATOR_COUNTS.contains(&validator_count));
        let stride = 1 + slot.to_index() % REPLACEMENT_STRIDE_COUNT;
        let choose_collector = |index: usize| {
            let offset = slot.to_index() % validator_count + index * validator_count / COLLECTOR_COUNT;
            (0..validator_count)
                .map(|attempt| members[(offset + attempt * stride) % validator_count])
                .find(|candidate| !self.is_late(*candidate))
        };
        let mut collectors: Vec<_> =
            (0..COLLECTOR_COUNT).filter(|_| uses_collectors).filter_map(choose_collector).collect();
        collectors.sort_unstable();
        collectors.dedup();
        collectors
    }

    /// Sends our own signed `message` to its collectors if it has any, and otherwise to everyone.
    pub(super) fn send_signed(&mut self, message: &Message) {
        let (window, slot) = match message {
            Message::Ack(signed) => (signed.statement.get_window(), Some(signed.statement.slot)),
            Message::Vote(signed) => (signed.statement.get_window(), Some(signed.statement.slot)),
            Message::Timeout(signed, _) => (signed.statement.window, None),
            _ => (self.state.get_window(), None),
        };
        // C5. Its entry proofs leave when a member's would, so a joining validator is not late in its first window (W4).
        if !self.has_stake(self.config.validator, window) {
            return self.outputs.broadcast_message(None);
        }
        // A halted validator's vote may be dissent, which everyone must see at once (H2).
        let collected_slot = slot.filter(|_| self.state.halt.is_none());
        let collectors = collected_slot.map(|slot| self.list_collectors(slot)).unwrap_or_default();
        for collector in collectors.iter().filter(|collector| **collector != self.config.validator) {
            self.outputs.send_message(*collector, message.clone());
        }
        let is_broadcast = collectors.is_empty() || slot.is_some_and(is_last_slot);
        match message {
            Message::Vote(_) if is_broadcast => self.broadcast_collected_votes(),
            Message::Vote(signed) => {
                let (votes, reported_slot) = (&mut self.voting.collected_votes, self.execution.reported_slot);
                votes.retain(|vote| vote.statement.slot > reported_slot);
                if votes.len() < MAX_RETAINED_VOTES {
                    votes.push(signed.clone());
                }
            }
            _ => {}
        }
        if collectors.is_empty() {
            self.outputs.broadcast_message(Some(message.clone()));
            self.piggyback_read_messages();
        } else if is_broadcast {
            self.outputs.defer_broadcast(message.clone(), self.now);
        }
    }

    /// Broadcasts a new certificate of a recent window if we are one of its collectors, even if we received it
    /// whole: a Byzantine collector may have sent it to the other collectors only.
    pub(super) fn publish_collected(&mut self, certificate: &Arc<BlockCertificate>) {
        let slot = certificate.get_slot();
        let is_recent = self.recovery.is_replayed && get_window(slot) + 1 >= self.state.get_window();
        if is_recent && self.list_collectors(slot).contains(&self.config.validator) {
            self.outputs.broadcast_message(Some(Message::Certificate(certificate.clone())));
        }
    }

    /// Shows everyone the unconfirmed votes that only collectors saw. They may dissent, so call it on a halt and before
    /// a broadcast vote: peers re-run only the first block on which they see a validator dissent (H2).
    pub(super) fn broadcast_collected_votes(&mut self) {
        for vote in std::mem::take(&mut self.voting.collected_votes) {
            if vote.statement.slot > self.execution.reported_slot {
                self.outputs.defer_broadcast(Message::Vote(vote), self.now);
            }
        }
    }
}
