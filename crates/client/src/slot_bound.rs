//! Bounds the slot that one node reports by a proven one, because every signed deadline starts from it.

use std::ops::RangeInclusive;
use std::time::Duration;

use mesa_api::methods::GetSlot;
use mesa_api::{Context, ReadOptions, Response};
use mesa_types::Slot;
use mesa_types::state::Global;
use tokio::time::Instant;

use crate::{Client, ClientError};

/// How far a reported slot may exceed the proven slot plus the time since its proof.
const SLOT_TOLERANCE: Duration = Duration::from_secs(2);
/// How far it may be below that. A lower one would make a transaction expire early.
const LAG_TOLERANCE: Duration = Duration::from_secs(5);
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

    /// Returns the number of whole slots in `duration`.
    pub(crate) fn count_slots(&self, duration: Duration) -> u64 {
        duration.as_millis() as u64 / self.get_genesis().genesis.slot_duration_ms
    }

    /// Returns the slots that the chain can be at, and the age of the proof that shows them.
    fn find_slot_range(&self) -> Option<(RangeInclusive<Slot>, Duration)> {
        let (time, Slot(slot)) = (*self.get_known_sets().proven_slot.lock())?;
        let expected = slot.saturating_add(self.count_slots(time.elapsed()));
        let (first, last) = (
            expected.saturating_sub(self.count_slots(LAG_TOLERANCE)),
            expected.saturating_add(self.count_slots(SLOT_TOLERANCE)),
        );
        Some((Slot(first)..=Slot(last), time.elapsed()))
    }

    /// Returns the confirmed slot. One that is far from a recent proof's is replaced by a newly proven one.
    pub async fn read_bounded_slot(&self) -> Result<Slot, ClientError> {
        let slot = self.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.value;
        let is_bounded =
            self.find_slot_range().is_some_and(|(range, age)| age < PROOF_LIFETIME && range.contains(&slot));
        Ok(if is_bounded { slot } else { self.prove_current_state().await?.context.slot })
    }

    /// Returns the `context` that the node at `index` has reported with an outcome, which later reads wait for. One
    /// beyond the bound is replaced by the state that this node proves, or is `None` without a proof.
    pub(crate) async fn bound_outcome_context(&self, index: usize, context: Context) -> Option<Context> {
        if self.find_slot_range().is_none_or(|(range, _)| context.slot <= *range.end()) {
            return Some(context);
        }
        let read_global =
            |connection| async move { self.read_proven_global(&connection, ReadOptions::CONFIRMED).await };
        Some(Box::pin(self.call_endpoint(index, &read_global)).await.ok()?.context)
    }
}
