//! Asks the validators whether a restart (rule R4) may have abandoned blocks that no header links to the stored chain.
//!
//! A validator that started empty after a restart has no plan. But a quorum has applied that plan, so the answers of
//! any quorum include it, and a confirmed block at or below its slot is on the resumed chain.

use std::collections::BTreeSet;

use mesa_crypto::SetHistory;
use mesa_types::{Slot, ValidatorId};

use super::denials::{MAX_REQUEST_COUNT, completes_quorum};
use crate::state_sync::fetcher::transfer::Transfers;
use crate::state_sync::protocol::Object;

/// Every build that runs this rules version answers [`Object::RestartSlot`]. Release 0.3.0 ignores it.
pub(super) const RESTART_SLOT_RULES_VERSION: u8 = 4;

/// Returns the slot above which a restart may have abandoned blocks, or `None` if no validator knows of a restart.
/// With `requires_quorum`, too few answers leave every slot in doubt.
pub(super) fn query_restart_slot(
    transfers: &mut Transfers<'_>,
    sets: &SetHistory,
    own_id: ValidatorId,
    requires_quorum: bool,
) -> Option<Slot> {
    // A removed validator may have the only plan.
    let ids = (0..sets.get_latest().get_validator_count() as u16).map(ValidatorId);
    let mut unasked_peers = ids.filter(|id| *id != own_id);
    let (mut answering_peers, mut restarts, mut is_complete) = (BTreeSet::new(), BTreeSet::new(), true);
    transfers.active.clear();
    loop {
        for peer in unasked_peers.by_ref().take(MAX_REQUEST_COUNT - transfers.active.len()) {
            transfers.start_transfer(peer, Object::RestartSlot);
        }
        let Some(completion) = transfers.wait_for_completion(None) else { break };
        match completion.bytes.and_then(|bytes| Ok(borsh::from_slice::<Option<Slot>>(&bytes)?)) {
            Ok(slot) => {
                answering_peers.insert(completion.peer);
                restarts.extend(slot.map(|slot| (slot, completion.peer)));
            }
            Err(_) => is_complete = false,
        }
    }
    if requires_quorum && !is_complete && !completes_quorum(sets, own_id, &answering_peers) {
        tracing::warn!(?answering_peers, "no quorum reports whether a restart has abandoned blocks");
        return Some(Slot(0));
    }
    let (slot, _) = *restarts.first()?;
    tracing::warn!(
        ?restarts,
        "a restart may have abandoned blocks above slot {slot}, so those that no header links need holders with over \
         1/3 of the stake; see \"Conflicting chains\" in docs/storage.md"
    );
    Some(slot)
}
