//! Deliberate bugs, for tests of the guard. Each depends only on the chain, so every validator that is
//! given the same [`Fault`] computes the same wrong result in the same block.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_ledger::LedgerFault;
use mesa_types::{Block, ChainId, Code, ExecutedBlock, ReceiptList, Slot};

/// A cause of a wrong or late result. `docs/guard.md` lists the names that parse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// The scheduler drops a dependency, and the later transaction runs first.
    SchedulerRace,
    /// The first pass takes a nonce and a fee before an earlier transaction that accesses the same records.
    FirstPassRace,
    /// A bug in the primary's store or programs, which recurs in the tie-break.
    Ledger(LedgerFault),
    /// The same bug occurs once, as a hardware error would, and so not in the tie-break.
    Transient(LedgerFault),
    /// A bug in what the primary publishes, which changes no hash.
    Output(OutputFault),
    /// The same bug occurs once.
    TransientOutput(OutputFault),
    /// The primary's verifier accepts every signature.
    ForgedSignature,
    /// A bug in the auditor's programs or in its overlay.
    Auditor(mesa_auditor::Fault),
    /// Transfers create value in both executors alike.
    CreateValue,
    /// Execution pauses once.
    Stall(Duration),
    /// The auditor's result is ignored. This is the control for the other faults.
    RemoveGate,
}

/// A change to the primary's output after it is hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputFault {
    /// The delta omits its last account.
    MissingRecord,
    /// The delta lists an account that the block did not write.
    ExtraRecord,
    /// The last wallet in the delta has a wrong nonce.
    WrongRecord,
    /// The delta omits its last market.
    MissingMarket,
    /// The first entry's receipt has another code.
    WrongCode,
}

impl OutputFault {
    /// Applies the change to `executed`.
    pub fn corrupt_output(self, executed: &mut ExecutedBlock) {
        let delta = Arc::make_mut(&mut executed.delta);
        match self {
            Self::MissingRecord => drop(delta.accounts.0.pop()),
            Self::ExtraRecord => {
                let extra = delta.accounts.0.last().map(|&(index, record)| (index + 1, record));
                delta.accounts.0.extend(extra);
            }
            Self::WrongRecord => {
                delta.wallets.0.last_mut().into_iter().for_each(|(_, wallet)| wallet.nonce += 1)
            }
            Self::MissingMarket => drop(delta.markets.pop()),
            Self::WrongCode if executed.block.get_entry_count() > 0 => {
                let mut bytes = executed.receipts.as_bytes().to_vec();
                bytes[32] = if bytes[32] == 0 { Code::InsufficientFunds as u8 } else { 0 };
                executed.receipts = ReceiptList::decode(bytes).expect("both codes exist");
            }
            Self::WrongCode => {}
        }
    }
}

/// A name is not that of a [`FaultKind`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "fault kind is {0:?}, expected scheduler-race, forged-signature, auditor-bug, auditor-early-release, \
     auditor-wrong-overlay, auditor-skipped-undo, create-value, remove-gate, stall:MS, or one of stale-read, \
     early-release, lost-write, wrong-merkle-node, program-bug, wrong-receipt, delta-missing-record, \
     delta-extra-record, delta-wrong-record, delta-missing-market and unhashed-code, optionally prefixed with \
     transient-"
)]
pub struct UnknownFault(String);

impl FromStr for FaultKind {
    type Err = UnknownFault;

    fn from_str(name: &str) -> Result<Self, UnknownFault> {
        let parse_ledger_fault = |name| match name {
            "stale-read" => Some(LedgerFault::StaleRead),
            "early-release" => Some(LedgerFault::EarlyRelease),
            "lost-write" => Some(LedgerFault::LostWrite),
            "wrong-merkle-node" => Some(LedgerFault::WrongMerkleNode),
            "program-bug" => Some(LedgerFault::WrongRemainder),
            "wrong-receipt" => Some(LedgerFault::WrongReceipt),
            _ => None,
        };
        let parse_output_fault = |name| match name {
            "delta-missing-record" => Some(OutputFault::MissingRecord),
            "delta-extra-record" => Some(OutputFault::ExtraRecord),
            "delta-wrong-record" => Some(OutputFault::WrongRecord),
            "delta-missing-market" => Some(OutputFault::MissingMarket),
            "unhashed-code" => Some(OutputFault::WrongCode),
            _ => None,
        };
        let kind = match name {
            "scheduler-race" => Some(Self::SchedulerRace),
            "first-pass-race" => Some(Self::FirstPassRace),
            "forged-signature" => Some(Self::ForgedSignature),
            "auditor-bug" => Some(Self::Auditor(mesa_auditor::Fault::WrongFee)),
            "auditor-early-release" => Some(Self::Auditor(mesa_auditor::Fault::OverlayReleasesEarly)),
            "auditor-wrong-overlay" => Some(Self::Auditor(mesa_auditor::Fault::OverlayCorruptsRecords)),
            "auditor-skipped-undo" => Some(Self::Auditor(mesa_auditor::Fault::OverlaySkipsUndo)),
            "create-value" => Some(Self::CreateValue),
            "remove-gate" => Some(Self::RemoveGate),
            _ => (parse_ledger_fault(name).map(Self::Ledger))
                .or_else(|| parse_ledger_fault(name.strip_prefix("transient-")?).map(Self::Transient))
                .or_else(|| parse_output_fault(name).map(Self::Output))
                .or_else(|| parse_output_fault(name.strip_prefix("transient-")?).map(Self::TransientOutput))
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
    inject_race: Option<fn(&mut PreparedBlock)>,
    /// Whether a race recurs, which needs the scheduler that its last occurrence disabled.
    pub(crate) enables_scheduler: bool,
    output_fault: Option<OutputFault>,
    /// If set, the primary accepts every signature of this chain.
    forged_chain_id: Option<ChainId>,
    ledger_fault: Option<LedgerFault>,
    pub(crate) auditor_fault: Option<mesa_auditor::Fault>,
}

impl ArmedFaults {
    /// A ledger fault takes its first opportunity, which is the same everywhere only in serial order.
    pub(crate) fn requires_serial_order(self) -> bool {
        self.ledger_fault.is_some()
    }

    pub(crate) fn inject_into_output(self, mut executed: ExecutedBlock) -> ExecutedBlock {
        self.output_fault.into_iter().for_each(|fault| fault.corrupt_output(&mut executed));
        executed
    }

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
        if let Some(inject_race) = self.inject_race {
            inject_race(&mut prepared);
        }
        executor.set_fault(self.ledger_fault);
        prepared
    }
}

impl FaultInjector {
    /// Activates the faults of the block that is about to run.
    pub(crate) fn arm_faults(&self, block: &Block, chain_id: ChainId) -> ArmedFaults {
        let mut faults = ArmedFaults::default();
        for scheduled in self.0.iter().filter(|scheduled| scheduled.is_active(block.get_header().slot)) {
            match scheduled.fault.kind {
                kind @ (FaultKind::SchedulerRace | FaultKind::FirstPassRace) => {
                    faults.enables_scheduler |= scheduled.has_occurred;
                    faults.inject_race = Some(match kind {
                        FaultKind::SchedulerRace => PreparedBlock::inject_scheduler_race,
                        _ => PreparedBlock::inject_first_pass_race,
                    });
                }
                FaultKind::Ledger(fault) | FaultKind::Transient(fault) => faults.ledger_fault = Some(fault),
                FaultKind::Output(fault) | FaultKind::TransientOutput(fault) => {
                    faults.output_fault = Some(fault)
                }
                FaultKind::ForgedSignature => faults.forged_chain_id = Some(chain_id),
                FaultKind::Auditor(fault) => faults.auditor_fault = Some(fault),
                FaultKind::CreateValue => {
                    faults.ledger_fault = Some(LedgerFault::CreateValue);
                    faults.auditor_fault = Some(mesa_auditor::Fault::TransferCreatesValue);
                }
                FaultKind::Stall(duration) => std::thread::sleep(duration),
                FaultKind::RemoveGate => {}
            }
        }
        faults
    }

    /// Retires the one-time faults that occurred in this block, and returns whether the block is vetoed.
    pub(crate) fn observe_faults(&mut self, block: &Block, is_disputed: bool) -> bool {
        let mut is_vetoed = is_disputed;
        for scheduled in &mut self.0 {
            let is_active = scheduled.is_active(block.get_header().slot);
            let has_occurred = match scheduled.fault.kind {
                FaultKind::SchedulerRace
                | FaultKind::FirstPassRace
                | FaultKind::Transient(_)
                | FaultKind::TransientOutput(_) => is_active && is_disputed,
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
