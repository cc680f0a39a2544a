//! Deliberate bugs, for tests of the guard. Each depends only on the chain, so every validator that is
//! given the same [`Fault`] computes the same wrong result in the same block.

use std::str::FromStr;
use std::time::Duration;

use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_ledger::LedgerFault;
use mesa_types::{Block, ChainId, Slot};

use crate::engine::Engine;
use crate::executors::{Outcome, RunOptions};

/// A cause of a wrong or late result. `docs/guard.md` lists the names that parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// The scheduler drops a dependency, and the later transaction runs first.
    SchedulerRace,
    /// A bug in the primary's store or programs, which recurs in the tie-break.
    Ledger(LedgerFault),
    /// The same bug occurs once, as a hardware error would, and so not in the tie-break.
    Transient(LedgerFault),
    /// The primary's verifier accepts every signature.
    ForgedSignature,
    /// The auditor takes a wrong fee.
    AuditorBug,
    /// Transfers create value in both executors alike.
    CreateValue,
    /// Execution pauses once.
    Stall(Duration),
    /// The auditor's result is ignored. This is the control for the other faults.
    RemoveGate,
}

/// A name is not that of a [`FaultKind`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "fault kind is {0:?}, expected scheduler-race, forged-signature, auditor-bug, create-value, remove-gate, \
     stall:MS, or one of stale-read, lost-write, wrong-merkle-node, program-bug and wrong-receipt, \
     optionally prefixed with transient-"
)]
pub struct UnknownFault(String);

impl FromStr for FaultKind {
    type Err = UnknownFault;

    fn from_str(name: &str) -> Result<Self, UnknownFault> {
        let parse_ledger_fault = |name| match name {
            "stale-read" => Some(LedgerFault::StaleRead),
            "lost-write" => Some(LedgerFault::LostWrite),
            "wrong-merkle-node" => Some(LedgerFault::WrongMerkleNode),
            "program-bug" => Some(LedgerFault::WrongRemainder),
            "wrong-receipt" => Some(LedgerFault::WrongReceipt),
            _ => None,
        };
        let kind = match name {
            "scheduler-race" => Some(Self::SchedulerRace),
            "forged-signature" => Some(Self::ForgedSignature),
            "auditor-bug" => Some(Self::AuditorBug),
            "create-value" => Some(Self::CreateValue),
            "remove-gate" => Some(Self::RemoveGate),
            _ => (parse_ledger_fault(name).map(Self::Ledger))
                .or_else(|| parse_ledger_fault(name.strip_prefix("transient-")?).map(Self::Transient))
                .or_else(|| {
                    Some(Self::Stall(Duration::from_millis(name.strip_prefix("stall:")?.parse().ok()?)))
                }),
        };
        kind.ok_or_else(|| UnknownFault(name.into()))
    }
}

/// A bug and the blocks in which it is active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// The bug.
    pub kind: FaultKind,
    /// The first affected slot. A race or a transient fault stays active until it has changed a result.
    pub from_slot: Slot,
    /// If set, a race, a transient fault or a stall recurs after this many further transactions.
    /// A recurring race re-enables the scheduler, as an operator would.
    pub repeat_interval_transactions: Option<u64>,
}

struct ScheduledFault {
    fault: Fault,
    has_occurred: bool,
    /// The transactions that must execute before the fault recurs, or `None` if it will not.
    remaining_transactions: Option<u64>,
}

impl ScheduledFault {
    fn is_active(&self, slot: Slot) -> bool {
        slot >= self.fault.from_slot && self.remaining_transactions == Some(0)
    }
}

#[derive(Default)]
pub(crate) struct FaultInjector(Vec<ScheduledFault>);

impl FaultInjector {
    pub(crate) fn add_fault(&mut self, fault: Fault) {
        self.0.push(ScheduledFault { fault, has_occurred: false, remaining_transactions: Some(0) });
    }

    /// Whether a block's faults depend on the outcome of earlier blocks that are not vetoed. Such a block cannot
    /// start before they have finished.
    pub(crate) fn requires_earlier_outcomes(&self) -> bool {
        self.0.iter().any(|scheduled| {
            let Fault { kind, repeat_interval_transactions, .. } = scheduled.fault;
            scheduled.remaining_transactions.is_some()
                && (repeat_interval_transactions.is_some()
                    || matches!(kind, FaultKind::Stall(_) | FaultKind::RemoveGate))
        })
    }
}

/// The faults of one block.
#[derive(Clone, Copy, Default)]
pub(crate) struct ArmedFaults {
    has_scheduler_race: bool,
    /// If set, the primary accepts every signature of this chain.
    forged_chain_id: Option<ChainId>,
    ledger_fault: Option<LedgerFault>,
    pub(crate) auditor_fault: Option<mesa_auditor::Fault>,
}

impl ArmedFaults {
    pub(crate) fn inject_into_primary(
        self,
        executor: &mut Executor,
        mut prepared: PreparedBlock,
    ) -> PreparedBlock {
        if let Some(chain_id) = &self.forged_chain_id {
            let block = prepared.as_block().clone();
            prepared = PreparedBlock::with_verifier(chain_id, block, Strategy::Serial, |checks| {
                vec![true; checks.len()]
            });
        }
        if self.has_scheduler_race {
            prepared.inject_scheduler_race();
        }
        executor.set_fault(self.ledger_fault);
        prepared
    }
}

impl Engine {
    /// Activates the faults of the block that is about to run.
    pub(crate) fn build_options(&self, block: &Block, mut is_serial: bool) -> RunOptions {
        let mut faults = ArmedFaults::default();
        for scheduled in self.faults.0.iter().filter(|scheduled| scheduled.is_active(block.get_header().slot))
        {
            match scheduled.fault.kind {
                FaultKind::SchedulerRace => {
                    if scheduled.has_occurred {
                        is_serial = false;
                        self.status.lock().is_serial = false;
                    }
                    faults.has_scheduler_race = true;
                }
                FaultKind::Ledger(fault) | FaultKind::Transient(fault) => faults.ledger_fault = Some(fault),
                FaultKind::ForgedSignature => faults.forged_chain_id = Some(self.verifier.chain_id),
                FaultKind::AuditorBug => faults.auditor_fault = Some(mesa_auditor::Fault::WrongFee),
                FaultKind::CreateValue => {
                    faults.ledger_fault = Some(LedgerFault::CreateValue);
                    faults.auditor_fault = Some(mesa_auditor::Fault::TransferCreatesValue);
                }
                FaultKind::Stall(duration) => std::thread::sleep(duration),
                FaultKind::RemoveGate => {}
            }
        }
        // A ledger fault takes its first opportunity, which is the same everywhere only in serial order.
        RunOptions { is_serial: is_serial || faults.ledger_fault.is_some(), faults }
    }

    /// Retires the one-time faults that occurred in this block, and returns whether the block is vetoed.
    pub(crate) fn observe_faults(&mut self, outcome: &Outcome, is_disputed: bool) -> bool {
        let (block, mut is_vetoed) = (&outcome.primary.executed.block, is_disputed);
        for scheduled in &mut self.faults.0 {
            let is_active = scheduled.is_active(block.get_header().slot);
            let has_occurred = match scheduled.fault.kind {
                FaultKind::SchedulerRace | FaultKind::Transient(_) => is_active && is_disputed,
                FaultKind::Stall(_) => is_active,
                _ => false,
            };
            if has_occurred {
                scheduled.has_occurred = true;
                scheduled.remaining_transactions =
                    scheduled.fault.repeat_interval_transactions.map(|count| count.max(1));
            } else if let Some(count) = &mut scheduled.remaining_transactions {
                *count = count.saturating_sub(block.get_entry_count() as u64);
            }
            is_vetoed &= !(is_active && scheduled.fault.kind == FaultKind::RemoveGate);
        }
        is_vetoed
    }
}
