//! The deadlines of holds, orders and scheduled cancels: block times from rules version 7, and slots before.

use std::time::{Duration, SystemTime};

use mesa_api::HoldInfo;
use mesa_types::{BlockHeader, Expiry, Instruction, Leg, MarketId, Quote, Reference, SelfTrade, TimeInForce};
use tokio::time::Instant;

use crate::{Client, ClientError};

const DEADLINE_RULES_VERSION: u8 = 7;
/// How long a proven header stands for the chain's clock.
const HEADER_LIFETIME: Duration = Duration::from_secs(60);

impl Client {
    /// Returns a recently proven header, and its age. It is below rules version 7 only if no listed node proves that.
    async fn get_proven_header(&self) -> Result<(BlockHeader, Duration), ClientError> {
        let mut proven = self.get_known_sets().proven_header.lock().await;
        let (time, header) = match *proven {
            Some(cached @ (time, _)) if time.elapsed() < HEADER_LIFETIME => cached,
            _ => {
                let read_header = |connection| Box::pin(self.read_proven_header(connection));
                let has_deadlines = |header: &BlockHeader| header.rules_version >= DEADLINE_RULES_VERSION;
                let header = self.retry_until_complete(read_header, has_deadlines).await?;
                *proven.insert((Instant::now(), header))
            }
        };
        Ok((header, time.elapsed()))
    }

    /// Returns the time in ms that is `duration` after the later of this machine's clock and the chain's. The block time
    /// alone is old after an outage, and this machine's clock alone may be slow.
    pub async fn estimate_deadline_after(&self, duration: Duration) -> Result<u64, ClientError> {
        let (header, age) = self.get_proven_header().await?;
        let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let time = local_time.max(Duration::from_millis(header.timestamp_ms) + age);
        Ok(time.saturating_add(duration).as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Returns the expiry of a hold, an order or a scheduled cancel that is `duration` from now: a
    /// [deadline](Self::estimate_deadline_after), or below rules version 7 a [slot](Self::estimate_slot_after).
    pub async fn estimate_expiry_after(&self, duration: Duration) -> Result<Expiry, ClientError> {
        Ok(match self.get_proven_header().await?.0.rules_version >= DEADLINE_RULES_VERSION {
            true => Expiry::Deadline(self.estimate_deadline_after(duration).await?),
            false => Expiry::Slot(self.estimate_slot_after(duration).await?),
        })
    }

    /// Builds the instruction that adds `added_amount` to `hold`, and keeps it at least for `lifetime` from now. A hold
    /// keeps the unit with which it was placed.
    pub async fn build_hold_extension(
        &self,
        hold: &HoldInfo,
        added_amount: u64,
        lifetime: Option<Duration>,
    ) -> Result<Instruction, ClientError> {
        let HoldInfo { from, to, hold_id, .. } = *hold;
        let expiry_slot = match (lifetime, hold.get_expiry()) {
            (None, _) => Default::default(),
            (Some(lifetime), Expiry::Slot(_)) => self.estimate_slot_after(lifetime).await?,
            (Some(lifetime), Expiry::Deadline(_)) => {
                let deadline_ms = self.estimate_deadline_after(lifetime).await?;
                return Ok(Instruction::ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms });
            }
        };
        Ok(Instruction::ExtendHold { from, to, hold_id, added_amount, expiry_slot })
    }
}

/// Builds `place_timed_hold` or `place_hold`, whichever has the unit of `expiry`.
pub fn build_hold(leg: Leg, expiry: Expiry, reference: Reference) -> Instruction {
    match expiry {
        Expiry::Deadline(deadline_ms) => Instruction::PlaceTimedHold { leg, deadline_ms, reference },
        Expiry::Slot(expiry_slot) => Instruction::PlaceHold { leg, expiry_slot, reference },
    }
}

/// Builds `place_timed_order` or `place_expiring_order`, whichever has the unit of `expiry`.
pub fn build_expiring_order(
    market: MarketId,
    quote: Quote,
    time_in_force: TimeInForce,
    self_trade: SelfTrade,
    expiry: Expiry,
) -> Instruction {
    match expiry {
        Expiry::Deadline(deadline_ms) => {
            Instruction::PlaceTimedOrder { market, quote, time_in_force, self_trade, deadline_ms }
        }
        Expiry::Slot(expiry_slot) => {
            Instruction::PlaceExpiringOrder { market, quote, time_in_force, self_trade, expiry_slot }
        }
    }
}

/// Builds `schedule_timed_cancel` or `schedule_cancel`, whichever has the unit of `expiry`.
pub fn build_scheduled_cancel(market: MarketId, expiry: Expiry) -> Instruction {
    match expiry {
        Expiry::Deadline(deadline_ms) => Instruction::ScheduleTimedCancel { market, deadline_ms },
        Expiry::Slot(cancel_at_slot) => Instruction::ScheduleCancel { market, cancel_at_slot },
    }
}
