//! Follows the validator set: stores its proofs, switches the peers, and ends the process of a removed validator.

mod abandoned_set;
mod discovery;
mod peers;
mod trusted_set;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mesa_consensus::{Input, RecoveryPhase};
use mesa_crypto::Committee;
pub(crate) use mesa_node::trusted_set::{discard_unscheduled_sets, is_unscheduled, wait_for_trusted_set};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Confirmation, Hash, SetProof, Slot, ValidatorId, ValidatorSet};
use parking_lot::Mutex;

use self::abandoned_set::{is_provisional, list_contradicting_members};
pub(crate) use self::discovery::{Discovery, SetServer};
pub(crate) use self::peers::{FormerPeers, build_peer_table, list_members};
pub use self::trusted_set::fetch_latest_set_hash;
pub(crate) use self::trusted_set::{require_trusted_set, update_trusted_set};
use crate::RestartRequired;
use crate::evidence::EvidenceStore;
use crate::health::Health;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;
use crate::routing::PeerSender;
use crate::sole_quorum::NeighborCheck;

/// A removed validator refuses transactions from this many slots before the new set, so that its outbox drains.
const DRAIN_SLOTS: u64 = 128;
/// A member with complete history releases the removed validators once this many slots of its set are finalized, and
/// disconnects them after twice as many.
const HANDOVER_SLOTS: u64 = 256;
/// Peers are asked for set proofs after this many window timeouts without a confirmed block.
const QUERY_WINDOW_TIMEOUTS: u32 = 5;
/// At this interval, unconnected peers are told where to ask for set proofs. They may know none of the current members.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

/// Ends [`crate::run_validator`] because the validator's work is over. It is not a failure.
#[derive(Debug)]
pub struct Retired {
    pub(crate) set_number: u32,
    pub(crate) pending_count: usize,
}

impl std::fmt::Display for Retired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { set_number, pending_count } = self;
        write!(
            formatter,
            "this validator has left the network: validator set {set_number} runs without its key"
        )?;
        if *pending_count > 0 {
            write!(
                formatter,
                "; {pending_count} accepted transactions were not confirmed, and their senders must submit them elsewhere"
            )?;
        }
        Ok(())
    }
}

impl std::error::Error for Retired {}

pub(crate) struct Membership {
    pub identity: Arc<Identity>,
    data_directory: PathBuf,
    peer_sender: PeerSender,
    mempool: MempoolHandle,
    /// The removed validators in the transport's table. It is held while a set is adopted or discarded.
    former_peers: Mutex<FormerPeers>,
    /// The slot from which transactions are refused.
    drain_slot: AtomicU64,
}

impl Membership {
    pub fn new(
        identity: Arc<Identity>,
        data_directory: PathBuf,
        peer_sender: PeerSender,
        mempool: MempoolHandle,
    ) -> Self {
        let (former_peers, drain_slot) = (Mutex::new(FormerPeers::INITIAL), u64::MAX.into());
        let membership = Self { identity, data_directory, peer_sender, mempool, former_peers, drain_slot };
        membership.update_drain_slot();
        membership
    }

    /// Whether the validator refuses transactions because it is about to leave.
    pub fn is_leaving(&self, confirmed_slot: Slot) -> bool {
        confirmed_slot.0 >= self.drain_slot.load(Ordering::Relaxed)
    }

    /// Makes the set of `proof` durable and known to the other threads, unless it is already. Returns whether it was new.
    pub fn adopt_set(&self, proof: Arc<SetProof>) -> anyhow::Result<bool> {
        let (mut former_peers, sets) = (self.former_peers.lock(), &self.identity.sets);
        if !sets.append_proof(proof)? {
            return Ok(false);
        }
        mesa_storage::write_set_proofs(&self.data_directory, &sets.list_proofs(1))?;
        let committee = sets.get_latest();
        let ValidatorSet { number, start_slot, .. } = committee.get_set();
        let stake = self.identity.get_stake(&committee);
        tracing::info!(
            "validator set {number} starts at slot {start_slot}, and gives this validator stake {stake}"
        );
        self.update_drain_slot();
        former_peers.includes_previous_set = true;
        self.peer_sender.network.update_peers(build_peer_table(&self.identity, *former_peers));
        self.peer_sender.set_committee(committee.clone());
        self.mempool.set_committee(committee);
        Ok(true)
    }

    fn update_drain_slot(&self) {
        let latest = self.identity.sets.get_latest();
        let slot = match self.identity.get_stake(&latest) {
            0 => latest.get_set().start_slot.0.saturating_sub(DRAIN_SLOTS),
            _ => u64::MAX,
        };
        self.drain_slot.store(slot, Ordering::Relaxed);
    }

    /// Disconnects removed validators, and looks for unknown sets while no block is confirmed. Fails with [`Retired`].
    pub fn follow_sets(
        &self,
        mut discovery: Discovery,
        server: &SetServer,
        store: &ChainStore,
        inbox: &Inbox,
        health: &Health,
        trusted_set: Option<Hash>,
    ) -> anyhow::Result<()> {
        let window_timeout = Duration::from_millis(self.identity.genesis.window_timeout_ms);
        let (mut last_slot, mut progress_time) = (Slot(0), Instant::now());
        let (evidence, mut checked_number) = (EvidenceStore::new(&self.data_directory), 0);
        let mut announcement_time = Instant::now();
        let mut neighbor_check = NeighborCheck::new(self.identity.genesis.validators.len());
        let (mut releasing_members, mut is_wait_logged) = (BTreeSet::new(), false);
        let mut contradicting_members = BTreeSet::new();
        loop {
            let latest = self.identity.sets.get_latest();
            let set_number = latest.get_set().number;
            if std::mem::replace(&mut checked_number, set_number) != set_number {
                releasing_members.clear();
                contradicting_members.clear();
                if let Err(error) = evidence.rename_former_proofs(&self.identity.sets) {
                    tracing::warn!(%error, "cannot rename a proof against a former validator");
                }
            }
            std::thread::sleep(window_timeout);
            {
                let _guard = self.former_peers.lock();
                discard_unscheduled_sets(&self.identity.sets, store, &self.data_directory)?;
            }
            self.check_key_is_exclusive(store, health, &mut neighbor_check)?;
            self.update_handover(server, store);
            if set_number > 0 && announcement_time.elapsed() >= ANNOUNCEMENT_INTERVAL {
                let network = &self.peer_sender.network;
                let mut peers = network.list_neighbors();
                peers.retain(|peer| !network.is_connected(*peer));
                discovery.announce_port(&self.identity.sets, self.identity.validator, peers);
                announcement_time = Instant::now();
            }
            let slot = store.get_position(ReadLevel::Confirmed).slot;
            if std::mem::replace(&mut last_slot, slot) != slot {
                progress_time = Instant::now();
            }
            let has_left = self.has_left(store);
            if !has_left && progress_time.elapsed() < window_timeout * QUERY_WINDOW_TIMEOUTS {
                continue;
            }
            discovery.announced_addresses = server.take_announced_addresses();
            let round = discovery.fetch_sets(&self.identity.sets, |proof| {
                let is_new = !is_unscheduled(store, &proof) && self.adopt_set(proof.clone())?;
                if is_new {
                    inbox.post_local(Input::SetProof(proof));
                }
                Ok(is_new)
            })?;
            progress_time = Instant::now();
            if self.identity.sets.get_latest().get_set().number != set_number {
                continue;
            }
            if is_provisional(store, &latest, trusted_set) {
                contradicting_members
                    .extend(list_contradicting_members(&latest, &round.confirmations_by_key));
                if holds_over_one_third(&latest, contradicting_members.iter().copied()) {
                    return self.discard_set(set_number);
                }
            }
            let releases =
                round.confirmations.into_iter().filter(|(_, confirmation)| self.is_release(confirmation));
            releasing_members.extend(releases.map(|(member, _)| member));
            self.check_retirement(&releasing_members)?;
            if has_left && !std::mem::replace(&mut is_wait_logged, true) {
                tracing::info!("removed; serving history until over 1/3 of the new stake has all of it");
            }
        }
    }

    /// Deletes the stored proofs from set `number` on, and fails with [`RestartRequired`].
    fn discard_set(&self, number: u32) -> anyhow::Result<()> {
        let _guard = self.former_peers.lock();
        let proofs = self.identity.sets.copy_prefix(number - 1).list_proofs(1);
        mesa_storage::write_set_proofs(&self.data_directory, &proofs)?;
        Err(RestartRequired::UnscheduledSet { number }.into())
    }

    /// Fails if over 1/3 of the stake, and so an honest validator, is connected to another process with our key. A start
    /// waits in rule R2 instead, because the peers may only be waiting for its predecessor's connections to time out.
    fn check_key_is_exclusive(
        &self,
        store: &ChainStore,
        health: &Health,
        neighbor_check: &mut NeighborCheck,
    ) -> anyhow::Result<()> {
        let committee = self.identity.sets.get_committee(store.get_position(ReadLevel::Confirmed).slot);
        let is_active = health.get_status().recovery == RecoveryPhase::Active;
        let refusing_peers = self.peer_sender.network.list_refusing_peers();
        anyhow::ensure!(
            !is_active || !holds_over_one_third(&committee, refusing_peers.into_iter()),
            "another process with this validator's key is connected to over 1/3 of the stake; run only one of the two"
        );
        neighbor_check.check_refusals(&committee, &self.peer_sender.network, is_active)
    }

    /// Whether the latest set has run without this validator for the whole handover, or the previous one did too.
    fn has_left(&self, store: &ChainStore) -> bool {
        let latest = self.identity.sets.get_latest();
        self.identity.get_stake(&latest) == 0
            && (count_finalized_slots(store, &latest) >= HANDOVER_SLOTS
                || self.identity.get_stake(&self.identity.get_previous_committee()) == 0)
    }

    /// Whether `confirmation` is valid, and belongs to a set after this validator's last.
    fn is_release(&self, confirmation: &Confirmation) -> bool {
        let (sets, slot) = (&self.identity.sets, confirmation.vote.slot);
        let committees = [sets.get_committee(slot), sets.get_latest()];
        let is_recent = committees[0].get_set().number + 1 >= committees[1].get_set().number;
        is_recent
            && committees.iter().all(|committee| self.identity.get_stake(committee) == 0)
            && sets.verify_confirmation(confirmation).is_ok()
    }

    /// Fails with [`Retired`] once `releasing_members` hold over 1/3 of the stake, or no peer can accept our id any more.
    fn check_retirement(&self, releasing_members: &BTreeSet<ValidatorId>) -> anyhow::Result<()> {
        self.identity.check_key()?;
        let latest = self.identity.sets.get_latest();
        if !holds_over_one_third(&latest, releasing_members.iter().copied()) {
            return Ok(());
        }
        let pending_count = self.mempool.outbox.lock().get_occupancy();
        Err(Retired { set_number: latest.get_set().number, pending_count }.into())
    }

    /// Releases and disconnects removed validators, unless this validator may still need their history.
    fn update_handover(&self, server: &SetServer, store: &ChainStore) {
        let (sets, finalized) = (&self.identity.sets, store.get_position(ReadLevel::Finalized));
        let is_complete = store.get_health().is_complete();
        let releases = is_complete
            && count_finalized_slots(store, &sets.get_committee(finalized.slot)) >= HANDOVER_SLOTS;
        server.set_confirmation(releases.then(|| store.find_finality(finalized.height)).flatten());
        let mut former_peers = self.former_peers.lock();
        let expected = FormerPeers {
            includes_previous_set: count_finalized_slots(store, &sets.get_latest()) < 2 * HANDOVER_SLOTS,
            accepts_removed: !is_complete,
        };
        if std::mem::replace(&mut *former_peers, expected) != expected {
            self.peer_sender.network.update_peers(build_peer_table(&self.identity, expected));
        }
    }
}

/// Counts the finalized slots from the start of `committee`.
fn count_finalized_slots(store: &ChainStore, committee: &Committee) -> u64 {
    store.get_position(ReadLevel::Finalized).slot.0.saturating_sub(committee.get_set().start_slot.0)
}

fn holds_over_one_third(committee: &Committee, validators: impl Iterator<Item = ValidatorId>) -> bool {
    let total_stake: u64 = committee.get_set().list_stakes().iter().sum();
    validators.map(|id| committee.get_stake(id)).sum::<u64>() > total_stake / 3
}
