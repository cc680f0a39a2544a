//! Decides whether the validator is ready, and reports each change to the log and to systemd.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_api::Readiness;
use mesa_consensus::{MAX_FULL_MESH_VALIDATORS, RecoveryPhase};
use mesa_rpc::RpcServer;
use mesa_types::{Genesis, Slot};
use parking_lot::Mutex;
use sd_notify::NotifyState;
use serde::Serialize;

use super::overload::{AdmissionSample, OverloadDetector};
use crate::membership::list_members;
use crate::node::ValidatorNode;

/// Longer than the longest window timeout (W3), so that one dead leader is not a stall.
const STALL_WINDOW_TIMEOUTS: u32 = 25;

/// [`Readiness`], with the causes that only an operator needs to tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "docs/operations.md describes each state")]
pub enum State {
    Starting,
    Recovering,
    CatchingUp,
    Ready,
    Stalled,
    Halted,
    Overloaded,
    Repairing,
    Leaving,
}

impl State {
    pub(super) const ALL: [Self; 9] = [
        Self::Starting,
        Self::Recovering,
        Self::CatchingUp,
        Self::Ready,
        Self::Stalled,
        Self::Halted,
        Self::Overloaded,
        Self::Repairing,
        Self::Leaving,
    ];

    /// Whether `systemctl start` returns in this state. A halt lasts until an operator acts, a repair may take hours, and
    /// a leaving validator never becomes ready.
    fn ends_start(self) -> bool {
        matches!(self, Self::Ready | Self::Repairing | Self::Halted | Self::Leaving)
    }

    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Recovering => "recovering",
            Self::CatchingUp => "catching_up",
            Self::Ready => "ready",
            Self::Stalled => "stalled",
            Self::Halted => "halted",
            Self::Overloaded => "overloaded",
            Self::Repairing => "repairing",
            Self::Leaving => "leaving",
        }
    }
}

impl Serialize for State {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.get_name())
    }
}

/// The response of `/health/ready`.
#[derive(Serialize)]
pub struct Condition {
    /// What the node can do.
    pub state: State,
    /// Why, for an operator.
    pub reason: String,
}

pub(super) struct ConditionTracker {
    node: Arc<ValidatorNode>,
    server: RpcServer,
    mempool_capacity: usize,
    overload_detector: Mutex<OverloadDetector>,
    stall_timeout: Duration,
    /// The confirmed slot, and when it was first observed.
    progress: Mutex<(Slot, Instant)>,
}

impl ConditionTracker {
    pub fn new(
        node: Arc<ValidatorNode>,
        server: RpcServer,
        genesis: &Genesis,
        mempool_capacity: usize,
    ) -> Self {
        Self {
            stall_timeout: Duration::from_millis(genesis.window_timeout_ms) * STALL_WINDOW_TIMEOUTS,
            progress: Mutex::new((node.get_confirmed_slot(), Instant::now())),
            node,
            server,
            mempool_capacity,
            overload_detector: Mutex::default(),
        }
    }

    pub fn get_condition(&self) -> Condition {
        let (slot, idle_time) = self.observe_progress();
        let (status, identity) = (self.node.health.get_status(), &self.node.membership.identity);
        let (is_overloaded, storage) = (self.observe_admissions(), self.node.store.get_health());
        let (state, reason) = match (status.describe_halt(), status.recovery) {
            (Some(reason), _) => (State::Halted, reason),
            _ if self.node.membership.is_leaving(slot) => (
                State::Leaving,
                "removed from the validator set; refusing transactions, and exiting once over 1/3 of the new stake has all history".into(),
            ),
            (None, RecoveryPhase::Starting) => {
                (State::Starting, "replaying the local log, or waiting for replies from a quorum".into())
            }
            (None, RecoveryPhase::CollectingReplies) => (
                State::Recovering,
                "the signer state is lost; waiting for a quorum of other validators".into(),
            ),
            (None, RecoveryPhase::AwaitingCertificate { fence }) => (
                State::Recovering,
                format!("the signer state is lost; waiting for a certificate above window {fence}"),
            ),
            _ if self.node.health.get_readiness(slot) != Readiness::Ready => (
                State::CatchingUp,
                format!(
                    "the confirmed slot is {slot}, and the network has certified {}",
                    status.certified_slot
                ),
            ),
            _ if idle_time > self.stall_timeout => {
                let peer_count = self.node.peer_sender.network.get_statistics().connected_peer_count;
                let reason = format!(
                    "no block was confirmed after slot {slot} within {:?}; connected peers: {peer_count}",
                    self.stall_timeout
                );
                (State::Stalled, reason)
            }
            _ if !self.has_quorum_connection() => (
                State::Stalled,
                "the connected validators are not a quorum, so no finalized read can succeed".into(),
            ),
            _ if is_overloaded => (
                State::Overloaded,
                format!("the mempool is full at {} transactions, and admits none", self.mempool_capacity),
            ),
            _ if !storage.is_complete() => (
                State::Repairing,
                format!(
                    "accepting transactions, with {} missing blocks, {} damaged blocks and {} damaged indexes",
                    storage.missing_block_count, storage.damaged_block_count, storage.damaged_index_count
                ),
            ),
            _ if identity.get_stake(&self.node.get_committee()) == 0 => {
                let start_slot = identity.sets.get_latest().get_set().start_slot;
                (State::Ready, format!("accepting transactions, and voting from slot {start_slot}"))
            }
            _ => (State::Ready, "voting and accepting transactions".into()),
        };
        Condition { state, reason }
    }

    /// An overlay reaches a quorum through its neighbors, so only a mesh needs these connections.
    fn has_quorum_connection(&self) -> bool {
        let (node, committee) = (&self.node, self.node.get_committee());
        let is_reachable = |id: &_| *id == node.validator || node.peer_sender.network.is_connected(*id);
        let stakes =
            list_members(&committee).into_iter().filter(is_reachable).map(|id| committee.get_stake(id));
        node.membership.identity.genesis.validators.len() > MAX_FULL_MESH_VALIDATORS
            || stakes.sum::<u64>() >= committee.get_quorum_stake()
    }

    /// Returns whether the validator refuses everyone's transactions.
    fn observe_admissions(&self) -> bool {
        let mut detector = self.overload_detector.lock();
        let statistics = self.server.get_statistics();
        let sample = AdmissionSample {
            is_mempool_full: self.node.mempool.outbox.lock().get_occupancy() >= self.mempool_capacity,
            admitted_count: statistics.admitted_count,
            overloaded_count: statistics.overloaded_count,
        };
        detector.observe_sample(sample, Instant::now())
    }

    /// Returns the confirmed slot, and the time for which it has not changed.
    fn observe_progress(&self) -> (Slot, Duration) {
        let mut progress = self.progress.lock();
        let slot = self.node.get_confirmed_slot();
        if slot != progress.0 {
            *progress = (slot, Instant::now());
        }
        (slot, progress.1.elapsed())
    }
}

pub(super) fn report_condition(Condition { state, reason }: &Condition) {
    let name = state.get_name();
    match state {
        // The consensus thread logs halts, because one may be shorter than `POLL_INTERVAL`.
        State::Halted => {}
        State::Stalled | State::Overloaded => {
            tracing::warn!(state = name, reason, "state changed")
        }
        _ => tracing::info!(state = name, reason, "state changed"),
    }
    let text = format!("{name}: {reason}").replace('\n', " ");
    let mut notifications = vec![NotifyState::Status(&text)];
    if state.ends_start() {
        notifications.push(NotifyState::Ready);
    }
    notify_service_manager(&notifications);
}

pub(super) fn notify_service_manager(notifications: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(notifications) {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}
