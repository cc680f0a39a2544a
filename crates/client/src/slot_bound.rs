//! Bounds the slot that one node reports by a proven one, because every signed deadline starts from it.

use std::time::Duration;

use mesa_api::methods::GetSlot;
use mesa_api::{ReadOptions, Response};
use mesa_types::Slot;
use mesa_types::state::Global;
use tokio::time::Instant;

use crate::{Client, ClientError};

/// How far a reported slot may exceed the proven slot plus the time since its proof.
const SLOT_TOLERANCE: Duration = Duration::from_secs(2);
/// The age at which a proof is replaced, because a chain with skipped or late slots falls behind the bound.
const PROOF_LIFETIME: Duration = Duration::from_secs(300);

impl Client {
    /// Returns the global record of a proven confirmed state, whose slot becomes the base of the bound.
    pub(crate) async fn prove_current_state(&self) -> Result<Response<Global>, ClientError> {
        let read_global =
            |connection| async move { self.read_proven_global(&connection, ReadOptions::CONFIRMED).await };
        let global = self.retry_verified_call(read_global).await?;
        *self.get_known_sets().proven_slot.lock() = Some((Instant::now(), global.context.slot));
        Ok(global)
    }

    /// Returns the confirmed slot. A node can understate it, but cannot overstate it beyond a recent proof's bound.
    pub async fn read_bounded_slot(&self) -> Result<Slot, ClientError> {
        let slot = self.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.value;
        let slot_duration_ms = u128::from(self.get_genesis().genesis.slot_duration_ms);
        let is_bounded = self.get_known_sets().proven_slot.lock().is_some_and(|(time, proven_slot)| {
            let lead_ms = u128::from(slot.0.saturating_sub(proven_slot.0)) * slot_duration_ms;
            time.elapsed() < PROOF_LIFETIME && lead_ms <= (time.elapsed() + SLOT_TOLERANCE).as_millis()
        });
        Ok(if is_bounded { slot } else { self.prove_current_state().await?.context.slot })
    }
}
