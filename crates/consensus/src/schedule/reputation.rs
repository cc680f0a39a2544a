//! What a chain's missed windows imply for its next leaders, under the rule of the chain's rules version.

use std::sync::Arc;

use mesa_types::{Slot, ValidatorId};
use rustc_hash::FxHashSet;

use super::demotions::{Demotions, SHUFFLED_RULES_VERSION};
use super::exclusions::Exclusions;
use crate::protocol::Protocol;
use crate::window::{Window, get_first_slot, get_next_slot, get_window, is_last_slot};

/// A function of one block's chain. Cloning shares the tables.
#[derive(Clone, Debug)]
pub(crate) enum Reputation {
    /// S2, for the block's epoch and the next one.
    Exclusions { epoch: u64, tables: [Arc<Exclusions>; 2] },
    /// S4.
    Demotions(Arc<Demotions>),
}

impl Reputation {
    /// Computes the reputation of the chain whose blocks have the slots and rules versions `blocks`, newest first.
    /// They reach back to genesis or to `Protocol::get_first_relevant_slot`.
    pub fn new(protocol: &Protocol, blocks: impl Iterator<Item = (Slot, u8)> + Clone) -> Self {
        let slots = blocks.clone().map(|(slot, _)| slot);
        match blocks.take_while(|(_, version)| *version >= SHUFFLED_RULES_VERSION).last() {
            Some((oldest_slot, _)) => Self::compute_demotions(protocol, get_window(oldest_slot) + 1, slots),
            None => Self::compute_exclusions(protocol, slots.clone().next().unwrap_or(Slot::GENESIS), slots),
        }
    }

    /// Returns the reputation of a child at `slot`. `self` is its parent's, and `ancestor_slots` start at the parent.
    pub fn extend_chain(
        &self,
        protocol: &Protocol,
        slot: Slot,
        rules_version: u8,
        ancestor_slots: impl Iterator<Item = Slot>,
    ) -> Self {
        let mut ancestor_slots = ancestor_slots.peekable();
        let has_gap = ancestor_slots.peek().is_some_and(|parent_slot| get_next_slot(*parent_slot) < slot);
        let slots = std::iter::once(slot).chain(ancestor_slots);
        match self {
            Self::Demotions(demotions) if has_gap => {
                Self::compute_demotions(protocol, demotions.first_window, slots)
            }
            Self::Exclusions { .. } if rules_version >= SHUFFLED_RULES_VERSION => {
                Self::compute_demotions(protocol, get_window(slot) + 1, slots)
            }
            Self::Exclusions { epoch, .. } if *epoch != protocol.get_epoch(slot) => {
                Self::compute_exclusions(protocol, slot, slots)
            }
            _ => self.clone(),
        }
    }

    /// Returns the leader of a later `window` whose first block is a child of this chain's tip. `root_slot` is the slot
    /// of the tip's root: once finality has stalled for two epochs, every fork follows the base schedule.
    pub fn get_leader(
        &self,
        protocol: &Protocol,
        window: Window,
        root_slot: Slot,
        is_eligible: impl Fn(ValidatorId) -> bool,
    ) -> ValidatorId {
        let schedule = protocol.get_schedule(window);
        let window_epoch = protocol.get_epoch(get_first_slot(window));
        let is_root_recent = protocol.get_epoch(root_slot) + 1 >= window_epoch;
        match self {
            Self::Exclusions { epoch, tables } => {
                match tables.get(window_epoch.saturating_sub(*epoch) as usize) {
                    Some(exclusions) if is_root_recent => schedule.get_unexcluded_leader(window, exclusions),
                    _ => schedule.get_base_leader(window),
                }
            }
            Self::Demotions(demotions) => {
                schedule.select_leader(window, is_root_recent.then_some(demotions), is_eligible)
            }
        }
    }

    /// Returns the leader of `window` if nobody is excluded or demoted.
    pub fn get_base_leader(&self, protocol: &Protocol, window: Window) -> ValidatorId {
        match self {
            Self::Exclusions { .. } => protocol.get_base_leader(window),
            Self::Demotions(_) => protocol.get_shuffled_leader(window),
        }
    }

    /// Lists the leaders that lose their windows in the epoch of `slot`, which is that of the chain's tip.
    pub fn list_demoted(&self, protocol: &Protocol, slot: Slot) -> Vec<ValidatorId> {
        match self {
            Self::Exclusions { tables, .. } => tables[0].excluded.iter().copied().collect(),
            Self::Demotions(demotions) => demotions.list_demoted(protocol.get_epoch(slot)),
        }
    }

    fn compute_demotions(
        protocol: &Protocol,
        first_window: Window,
        slots: impl Iterator<Item = Slot>,
    ) -> Self {
        let mut slots = slots.peekable();
        let window = slots.peek().copied().map_or(0, get_window);
        let (stakes, set_start) =
            (protocol.get_stakes(window), get_window(protocol.get_set(window).start_slot));
        let demotions =
            protocol.get_schedule(window).compute_demotions(stakes, first_window, set_start, slots);
        Self::Demotions(Arc::new(demotions))
    }

    fn compute_exclusions(protocol: &Protocol, tip_slot: Slot, slots: impl Iterator<Item = Slot>) -> Self {
        // Rules version 1 has only the genesis set.
        let (schedule, stakes) = (protocol.get_schedule(0), protocol.get_stakes(0));
        let first_slot = protocol.get_first_relevant_slot(tip_slot);
        let slots = slots.take_while(|slot| *slot >= first_slot);
        let complete: FxHashSet<Window> = slots.filter(|slot| is_last_slot(*slot)).map(get_window).collect();
        let epoch = protocol.get_epoch(tip_slot);
        let tables = [epoch, epoch + 1].map(|epoch| {
            Arc::new(schedule.compute_exclusions(stakes, epoch, |window| complete.contains(&window)))
        });
        Self::Exclusions { epoch, tables }
    }
}
