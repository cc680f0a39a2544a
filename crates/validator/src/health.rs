//! The consensus thread's latest status, and whether it permits transactions and current reads.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use mesa_api::{DiskStatus, ValidatorFinding, VetoInfo};
use mesa_consensus::window::Window;
use mesa_consensus::{Message, RecoveryPhase, Status};
use mesa_rpc::Unavailable;
use mesa_types::{Slot, ValidatorId};
use parking_lot::RwLock;

/// The number of latest vetoes that the status lists.
const MAX_LISTED_VETOES: usize = 512;

/// Twice the distance from a confirmed block to its root.
const MAX_HALTED_LAG_SLOTS: u64 = 64;

/// What monitoring has observed of the service to clients over time.
#[derive(Clone, Copy, Default)]
pub(crate) struct ServiceObservations {
    /// The confirmed slot, if it has not changed within the stall timeout.
    pub stalled_slot: Option<Slot>,
    /// Whether the server has marked its answers as stale for as long.
    pub is_stale: bool,
    /// Whether the validator refuses everyone's transactions.
    pub is_overloaded: bool,
}

struct HealthState {
    status: Status,
    update_time: Instant,
    leaders: Vec<(Window, ValidatorId)>,
    /// The highest certified slot when the start (R2, R3) ended. No earlier confirmation is above it.
    start_slot: Option<Slot>,
    vetoes: VecDeque<VetoInfo>,
    /// When each validator last sent a veto. It repeats its veto while it is halted.
    veto_times: BTreeMap<ValidatorId, Instant>,
    /// The late validators (W4), and the demoted ones (S2, S4).
    slow_leaders: (Vec<ValidatorId>, Vec<ValidatorId>),
    findings: Vec<ValidatorFinding>,
    disk: Option<DiskStatus>,
    service: ServiceObservations,
}

pub(crate) struct Health(RwLock<HealthState>);

impl Health {
    pub fn new(status: Status) -> Self {
        Self(RwLock::new(HealthState {
            status,
            update_time: Instant::now(),
            leaders: Vec::new(),
            start_slot: None,
            vetoes: VecDeque::new(),
            veto_times: BTreeMap::new(),
            slow_leaders: Default::default(),
            findings: Vec::new(),
            disk: None,
            service: ServiceObservations::default(),
        }))
    }

    pub fn update_status(&self, status: Status) {
        let mut state = self.0.write();
        if status.recovery == RecoveryPhase::Active {
            state.start_slot.get_or_insert(status.certified_slot);
        }
        (state.status, state.update_time) = (status, Instant::now());
    }

    /// Returns the time since the consensus thread published its status.
    pub fn get_status_age(&self) -> Duration {
        self.0.read().update_time.elapsed()
    }

    pub fn update_leaders(&self, leaders: &[(Window, ValidatorId)]) {
        leaders.clone_into(&mut self.0.write().leaders);
    }

    pub fn list_leaders(&self) -> Vec<(Window, ValidatorId)> {
        self.0.read().leaders.clone()
    }

    pub fn update_slow_leaders(&self, late: Vec<ValidatorId>, demoted: Vec<ValidatorId>) {
        self.0.write().slow_leaders = (late, demoted);
    }

    /// Lists the late validators, and the demoted ones.
    pub fn list_slow_leaders(&self) -> (Vec<ValidatorId>, Vec<ValidatorId>) {
        self.0.read().slow_leaders.clone()
    }

    /// Publishes what monitoring has observed.
    pub fn update_observations(&self, findings: Vec<ValidatorFinding>, disk: Option<DiskStatus>) {
        let mut state = self.0.write();
        (state.findings, state.disk) = (findings, disk);
    }

    pub fn update_service_observations(&self, service: ServiceObservations) {
        self.0.write().service = service;
    }

    pub fn get_service_observations(&self) -> ServiceObservations {
        self.0.read().service
    }

    pub fn list_findings(&self) -> Vec<ValidatorFinding> {
        self.0.read().findings.clone()
    }

    pub fn get_disk_status(&self) -> Option<DiskStatus> {
        self.0.read().disk
    }

    /// Lists `message` in the status if it is the own veto of `validator`. A relayed one is unverified here.
    pub fn record_veto(&self, validator: ValidatorId, message: &Message) {
        let Message::Veto(signed) = message else { return };
        if !signed.signature.is_share_of(validator) {
            return;
        }
        let veto = VetoInfo { validator, slot: signed.statement.slot };
        let HealthState { vetoes, veto_times, .. } = &mut *self.0.write();
        veto_times.insert(validator, Instant::now());
        if !vetoes.contains(&veto) {
            vetoes.push_front(veto);
            vetoes.truncate(MAX_LISTED_VETOES);
        }
    }

    pub fn list_vetoes(&self) -> Vec<VetoInfo> {
        self.0.read().vetoes.iter().rev().copied().collect()
    }

    /// Lists the validators that have sent a veto within `max_age`.
    pub fn list_vetoing_validators(&self, max_age: Duration) -> Vec<ValidatorId> {
        let veto_times = &self.0.read().veto_times;
        veto_times
            .iter()
            .filter(|(_, time)| time.elapsed() <= max_age)
            .map(|(validator, _)| *validator)
            .collect()
    }

    pub fn get_status(&self) -> Status {
        self.0.read().status.clone()
    }

    /// Fails if the validator is halted while the network has finalized later blocks, so no read barrier can pass.
    pub fn check_barrier_reachable(&self) -> Result<(), Unavailable> {
        let status = &self.0.read().status;
        match status.describe_halt() {
            Some(reason)
                if status.network_confirmed_slot.0 > status.confirmed_slot.0 + MAX_HALTED_LAG_SLOTS =>
            {
                Err(Unavailable::Halted { reason })
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the validator accepts transactions. `confirmed_slot` is that of the chain store, which answers clients.
    pub fn check_writable(&self, confirmed_slot: Slot) -> Result<(), Unavailable> {
        let HealthState { status, start_slot, .. } = &*self.0.read();
        if let Some(reason) = status.describe_halt() {
            Err(Unavailable::Halted { reason })
        } else if status.is_catching_up || start_slot.is_none_or(|slot| confirmed_slot < slot) {
            Err(Unavailable::CatchingUp)
        } else {
            Ok(())
        }
    }
}
