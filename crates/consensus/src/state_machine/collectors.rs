//! Routes ACKs and votes to collectors in each site, which send the certificate to their site.
//!
//! This saves the all-to-all messages and costs one hop within a site. A window's last slot is also broadcast within two
//! slots, and its certificates cover its ancestors, so faulty collectors delay a block at most until then.
//!
//! - A site needs three members, and has its share of six collectors, rounded up. They are the members with the lowest
//!   hash of the slot and their id, without silent ones and with unhealthy ones last. A false heartbeat therefore
//!   changes only its sender's slots, unless it moves a site across one of these limits.
//! - Unless there are several such sites that together form a quorum, three collectors broadcast the certificate. They
//!   rotate, are a third of the validator list apart, and are replaced if silent or unhealthy. A build that sends no
//!   heartbeats is in no site.
//! - Unconfirmed votes are broadcast on a halt and before each broadcast vote, so H2 sees a validator's first dissent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use mesa_types::{Hash, Slot, ValidatorId};

use super::Core;
use crate::config::MAX_FULL_MESH_VALIDATORS;
use crate::message::Message;
use crate::statement::{BlockCertificate, Statement};
use crate::window::{Window, get_window, is_last_slot};

/// In a smaller network, collectors save too few messages to be worth their hop.
const COLLECTING_VALIDATOR_COUNTS: RangeInclusive<usize> = 16..=MAX_FULL_MESH_VALIDATORS;
/// The collectors of a network without sites.
const COLLECTOR_COUNT: usize = 3;
/// A site has its share of this many collectors, rounded up. Each of five sites then has two, so the pause of one delays
/// nobody (`journal/randomized-switches.md`).
const SITE_COLLECTOR_COUNT: usize = 6;
/// The distance to a collector's replacement varies with the slot, so no validator replaces a whole run.
const REPLACEMENT_STRIDE_COUNT: usize = 13;
/// A smaller site has no collector, which bounds the frames that false sites add.
const MIN_SITE_SIZE: usize = 3;
/// Later votes are not retained, because their results derive from the retained ones.
const MAX_RETAINED_VOTES: usize = 64;

/// The members of each site.
pub(super) type SiteLists = Arc<[Vec<ValidatorId>]>;

impl Core {
    /// Returns [`Self::list_sites`], which changes only with the validator set or the assignment of sites.
    fn get_sites(&mut self, window: Window) -> SiteLists {
        let set_number = self.protocol.get_set(window).number;
        let cached = self.monitor.cached_sites.take().filter(|(number, _)| *number == set_number);
        let cached = cached.unwrap_or_else(|| (set_number, self.list_sites(window)));
        self.monitor.cached_sites.insert(cached).1.clone()
    }

    /// Lists the members of each site that has its own collectors in `window`. Returns no site unless there are several
    /// that form a quorum, because release ff3b092f is in no site, and sends its signatures to other collectors.
    fn list_sites(&self, window: Window) -> SiteLists {
        let stakes = self.protocol.get_stakes(window);
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for member in stakes.list_members() {
            sites.entry(self.get_peer_status(*member).site).or_default().push(*member);
        }
        sites.retain(|_, site| site.len() >= MIN_SITE_SIZE);
        let is_divided =
            sites.len() > 1 && stakes.is_quorum(stakes.sum_stake(sites.values().flatten().copied()));
        sites.into_values().filter(|_| is_divided).collect()
    }

    /// Lists the collectors of `slot`, or none if signatures are broadcast.
    fn list_collectors(&mut self, slot: Slot) -> Vec<ValidatorId> {
        let sites = self.get_sites(get_window(slot));
        let members = self.protocol.get_stakes(get_window(slot)).list_members();
        if !self.config.uses_collectors.unwrap_or(COLLECTING_VALIDATOR_COUNTS.contains(&members.len())) {
            return Vec::new();
        }
        if sites.is_empty() {
            return self.list_global_collectors(members, slot);
        }
        // With rendezvous hashing, validators that disagree about one member disagree only about that member's slots.
        let select_collectors = |mut site: Vec<ValidatorId>| {
            let collector_count = (SITE_COLLECTOR_COUNT * site.len()).div_ceil(members.len());
            site.retain(|member| !self.get_peer_status(*member).is_silent);
            site.sort_by_cached_key(|member| {
                let rank = Hash::digest(&[&slot.0.to_le_bytes(), &member.0.to_le_bytes()]);
                (self.get_peer_status(*member).is_unhealthy, rank)
            });
            site.into_iter().take(collector_count)
        };
        sites.iter().cloned().flat_map(select_collectors).collect()
    }

    /// Lists collectors that are a third of the `members` apart, as release ff3b092f does. Validators need not agree
    /// on who is unavailable, since any one common collector suffices.
    fn list_global_collectors(&self, members: &[ValidatorId], slot: Slot) -> Vec<ValidatorId> {
        let stride = 1 + slot.to_index() % REPLACEMENT_STRIDE_COUNT;
        let choose_collector = |index: usize| {
            let offset = slot.to_index() % members.len() + index * members.len() / COLLECTOR_COUNT;
            (0..members.len())
                .map(|attempt| members[(offset + attempt * stride) % members.len()])
                .find(|candidate| self.get_peer_status(*candidate).is_available())
        };
        let mut collectors = Vec::from_iter((0..COLLECTOR_COUNT).filter_map(choose_collector));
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

    /// Sends a new certificate of a recent window if we are one of its collectors, even if we received it whole: a
    /// Byzantine collector may have sent it to the other collectors only.
    pub(super) fn publish_collected(&mut self, certificate: &Arc<BlockCertificate>) {
        let (slot, own_id) = (certificate.get_slot(), self.config.validator);
        let is_recent = self.recovery.is_replayed && get_window(slot) + 1 >= self.state.get_window();
        if !is_recent || !self.list_collectors(slot).contains(&own_id) {
            return;
        }
        let message = Message::Certificate(certificate.clone());
        let sites = self.get_sites(get_window(slot));
        let other_sites = Vec::from_iter(sites.iter().filter(|site| !site.contains(&own_id)));
        if other_sites.is_empty() {
            return self.outputs.broadcast_message(Some(message));
        }
        // Every collector serves the validators that are in no site, which include joining and removed ones (C5).
        for peer in self.protocol.get_stakes(Window::MAX).iter_validators() {
            if peer != own_id && !other_sites.iter().any(|site| site.contains(&peer)) {
                self.outputs.send_message(peer, message.clone());
            }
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
