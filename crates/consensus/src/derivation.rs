//! What a finalized chain implies for its next blocks, so that a test can compare a running validator with a restored one.

use std::sync::Arc;

use mesa_types::ValidatorId;

use crate::config::Restore;
use crate::protocol::Protocol;
use crate::suspicion::SUBSTITUTE_RULES_VERSION;
use crate::tree::BlockTree;
use crate::window::{get_first_slot, get_window};

/// The rules and the schedule that follow a finalized block.
#[derive(Debug, PartialEq, Eq)]
pub struct Derivation {
    rules_version: u8,
    confirmed_height: u64,
    /// From the block's own window, unless a substitute may lead it, to the end of the next epoch.
    leaders: Vec<ValidatorId>,
}

impl Derivation {
    /// Derives them as a validator that starts from the valid `restore` does.
    pub fn from_restore(protocol: &Arc<Protocol>, restore: &Restore) -> Self {
        Self::from_tree(protocol, &BlockTree::new(protocol.clone(), restore))
    }

    pub(crate) fn from_tree(protocol: &Protocol, tree: &BlockTree) -> Self {
        let base = tree.get_base();
        let later_leaders = (get_window(base.slot) + 1..)
            .take_while(|window| {
                protocol.get_epoch(get_first_slot(*window)) <= protocol.get_epoch(base.slot) + 1
            })
            .map(|window| tree.get_leader(window, base, |_| true));
        let base_leader = (base.rules_version < SUBSTITUTE_RULES_VERSION).then_some(base.leader);
        Self {
            rules_version: base.rules_version,
            confirmed_height: base.confirmed_height,
            leaders: base_leader.into_iter().chain(later_leaders).collect(),
        }
    }
}
