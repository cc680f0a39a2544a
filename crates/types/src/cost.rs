//! What a transaction counts towards `block_cost_limit` (specification, "Cost").

use crate::instruction::MAX_GUARDIANS;
use crate::limits::MAX_MARKETS;
use crate::{Instruction, TimeInForce, Transaction};

/// The cost of one signature.
pub const SIGNATURE_COST: u64 = 100;
/// The cost of one receipt event.
pub const EVENT_COST: u64 = 25;
/// `open_account` reads up to 1,024 accounts, and `freeze_wallet` as many markets.
const SCAN_COST: u64 = 2_000;
/// A fill-or-kill order reads up to 256 orders even if it fails.
const FILL_OR_KILL_COST: u64 = 1_000;
/// An approval's signature is verified on the executing thread.
const APPROVE_CHANGE_COST: u64 = 20_000;
/// An atomic batch that fails has run and reverted instructions up to its event limit.
const ATOMIC_BATCH_COST: u64 = 4_000;
/// The discard costs are the slower executor's worst times at a transfer's time per unit
/// (`crates/differential/examples/measure_failures.rs`). A fill-or-kill order reads 256 orders.
const READ_DISCARD_COST: u64 = 10_000;
/// An atomic batch removes and restores 512 orders.
pub const REVERSAL_DISCARD_COST: u64 = 60_000;
/// A payment id is looked up, hashed into its log's chain and stored.
const PAYMENT_ID_COST: u64 = 100;
/// Only this cost and their lifetime bound the number of temporary sequences.
const OPEN_SEQUENCE_COST: u64 = 4_000;
const RESIZE_LOG_COST: u64 = 2_000;
/// A reservation can append a page's 16 records, and a release evicts them.
const PAGE_COST: u64 = 400;

impl Instruction {
    /// Returns the cost of the work on resting orders that a failure can discard. The rules charge it from version 6.
    pub fn get_discard_cost(&self) -> u64 {
        let can_remove_orders = |part: &Self| {
            matches!(
                part,
                Self::PlaceOrder { .. }
                    | Self::PlaceExpiringOrder { .. }
                    | Self::PlaceTimedOrder { .. }
                    | Self::ReplaceQuotes { .. }
            )
        };
        match self {
            Self::PlaceOrder { time_in_force: TimeInForce::Fok, .. } => READ_DISCARD_COST,
            Self::AtomicBatch(parts) if parts.iter().any(can_remove_orders) => REVERSAL_DISCARD_COST,
            _ => 0,
        }
    }
}

impl Transaction<'_> {
    /// Computes the part of the cost that does not depend on execution, without the discard cost.
    pub fn compute_static_cost(&self) -> u64 {
        let length = self.body_bytes.len() + size_of_val(self.authorizations);
        let surcharge = match self.body.instruction {
            Instruction::OpenAccount { .. } | Instruction::FreezeWallet { .. } => SCAN_COST,
            Instruction::PlaceOrder { time_in_force: TimeInForce::Fok, .. } => FILL_OR_KILL_COST,
            Instruction::ApproveChange(_) | Instruction::ApproveCapacity(_) => APPROVE_CHANGE_COST,
            Instruction::ReservePaymentLog { max_step, .. }
            | Instruction::ReleasePaymentLog { max_step, .. } => {
                RESIZE_LOG_COST + PAGE_COST * u64::from(max_step)
            }
            Instruction::AtomicBatch(_) => ATOMIC_BATCH_COST,
            _ => 0,
        };
        let extension_cost = PAYMENT_ID_COST * self.body.get_identity().count_ids() as u64
            + OPEN_SEQUENCE_COST * u64::from(self.body.opens_sequence());
        length as u64 + extension_cost + SIGNATURE_COST * self.authorizations.len() as u64 + surcharge
    }

    /// Computes the cost bound by which a leader packs blocks. From rules version 2, a block costs at most the sum
    /// of its bounds and discard costs, plus [`EVENT_COST`] per order of an earlier block that it removes.
    pub fn compute_cost_bound(&self) -> u64 {
        const FEE_EVENT_COUNT: u64 = 1;
        // An id adds `payment_recorded` or `payment_repeated`, and in a list also `payment_failed`.
        let id_event_count = self.body.get_identity().count_ids() as u64
            * match self.body.instruction {
                Instruction::CancelPayments | Instruction::ImportPayments { .. } => 2,
                _ => 1,
            };
        self.compute_static_cost()
            + EVENT_COST * (FEE_EVENT_COUNT + id_event_count + count_max_events(&self.body.instruction))
    }
}

/// The event that removes an order is counted for the instruction that places the order.
fn count_max_events(instruction: &Instruction) -> u64 {
    match instruction {
        Instruction::Noop
        | Instruction::CancelOrder { .. }
        | Instruction::ScheduleCancel { .. }
        | Instruction::RotateKey { .. }
        | Instruction::SetTradeKey { .. }
        | Instruction::GrantTradeKey { .. }
        | Instruction::RevokeTradeKey { .. }
        | Instruction::ScheduleTimedCancel { .. }
        | Instruction::CancelPayments
        | Instruction::ImportPayments { .. } => 0,
        Instruction::SetGuardians { guardians, .. } => (MAX_GUARDIANS + guardians.len()) as u64,
        Instruction::Mint { .. }
        | Instruction::Burn { .. }
        | Instruction::OpenAccount { .. }
        | Instruction::CreateAsset { .. }
        | Instruction::CreateMarket { .. }
        | Instruction::Deposit { .. }
        | Instruction::Withdraw { .. }
        | Instruction::PlaceHold { .. }
        | Instruction::VoidHold { .. }
        | Instruction::ApproveChange(_)
        | Instruction::CreateFreezableAsset { .. }
        | Instruction::FreezeAccount { .. }
        | Instruction::FreezeSeat { .. }
        | Instruction::RecoverWallet { .. }
        | Instruction::ExtendHold { .. }
        | Instruction::SetMarketStatus { .. }
        | Instruction::PlaceTimedHold { .. }
        | Instruction::ExtendTimedHold { .. }
        | Instruction::SetAcceptance { .. }
        | Instruction::ApproveCapacity(_)
        | Instruction::SetRegistrar { .. }
        | Instruction::RestrictOpening { .. }
        | Instruction::ReduceOrder { .. } => 1,
        Instruction::Transfer { .. }
        | Instruction::OpenWallet { .. }
        | Instruction::RequestAcceptance { .. }
        | Instruction::RejectHold { .. }
        | Instruction::ReservePaymentLog { .. }
        | Instruction::ReleasePaymentLog { .. } => 2,
        // At most a partial fill, a debit and a credit; an order that rests has had no partial fill.
        Instruction::PlaceOrder { .. }
        | Instruction::PlaceExpiringOrder { .. }
        | Instruction::PlaceTimedOrder { .. }
        | Instruction::AcceptHold { .. }
        | Instruction::CaptureHold { .. }
        | Instruction::CaptureHoldPart { .. }
        | Instruction::CaptureHoldWithReference { .. } => 3,
        Instruction::FreezeWallet { .. } => 1 + MAX_MARKETS as u64,
        Instruction::TransferBatch { payments, .. } => 2 * payments.len() as u64,
        Instruction::AtomicBatch(parts) => parts.iter().map(|part| 1 + count_max_events(part)).sum(),
        Instruction::Settle { legs, .. } => 2 * legs.len() as u64,
        Instruction::ReplaceQuotes { quotes, .. } => 2 * quotes.len() as u64,
    }
}
