//! Follows the validator set: stores its proofs, switches the peers, and ends the process of a removed validator.

mod discovery;
mod peers;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mesa_consensus::Input;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Confirmation, SetProof, Slot, ValidatorSet};
use parking_lot::Mutex;

pub(crate) use self::discovery::{Discovery, SetServer};
pub(crate) use self::peers::{build_peer_table, list_members};
use crate::evidence::EvidenceStore;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;
use crate::routing::PeerSender;

/// A removed validator refuses transactions from this many slots before the new set, so that its outbox drains.
const DRAIN_SLOTS: u64 = 128;
/// It exits once this many slots of the new set are finalized. Its peers disconnect it after twice as many.
const HANDOVER_SLOTS: u64 = 256;
/// Peers are asked for set proofs after this many window timeouts without a confirmed block.
const QUERY_WINDOW_TIMEOUTS: u32 = 5;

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
    /// The number of the last set whose predecessor's members are disconnected. It is held while a set is adopted.
    settled_number: Mutex<u32>,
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
        let (settled_number, drain_slot) = (Mutex::new(0), u64::MAX.into());
        let membership = Self { identity, data_directory, peer_sender, mempool, settled_number, drain_slot };
        membership.update_drain_slot();
        membership
    }

    /// Whether the validator refuses transactions because it is about to leave.
    pub fn is_leaving(&self, confirmed_slot: Slot) -> bool {
        confirmed_slot.0 >= self.drain_slot.load(Ordering::Relaxed)
    }

    /// Makes the set of `proof` durable and known to the other threads, unless it is already. Returns whether it was new.
    pub fn adopt_set(&self, proof: Arc<SetProof>) -> anyhow::Result<bool> {
        let (_lock, sets) = (self.settled_number.lock(), &self.identity.sets);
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
        self.peer_sender.network.update_peers(build_peer_table(&self.identity, true));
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
        discovery: Discovery,
        server: &SetServer,
        store: &ChainStore,
        inbox: &Inbox,
    ) -> anyhow::Result<()> {
        let window_timeout = Duration::from_millis(self.identity.genesis.window_timeout_ms);
        let (mut last_slot, mut progress_time) = (Slot(0), Instant::now());
        let (evidence, mut checked_number) = (EvidenceStore::new(&self.data_directory), 0);
        loop {
            let set_number = self.identity.sets.get_latest().get_set().number;
            if std::mem::replace(&mut checked_number, set_number) != set_number
                && let Err(error) = evidence.rename_former_proofs(&self.identity.sets)
            {
                tracing::warn!(%error, "cannot rename a proof against a former validator");
            }
            std::thread::sleep(window_timeout);
            let mut confirmations = Vec::new();
            let slot = store.get_position(ReadLevel::Confirmed).slot;
            if std::mem::replace(&mut last_slot, slot) != slot {
                progress_time = Instant::now();
            } else if progress_time.elapsed() >= window_timeout * QUERY_WINDOW_TIMEOUTS {
                confirmations = discovery
                    .fetch_sets(&self.identity.sets, |proof| {
                        let is_new = self.adopt_set(proof.clone())?;
                        if is_new {
                            inbox.post_local(Input::SetProof(proof));
                        }
                        Ok(is_new)
                    })?
                    .confirmations;
                progress_time = Instant::now();
            }
            self.check_handover(server, store, &confirmations)?;
        }
    }

    /// `confirmations` are unverified ones from peers.
    fn check_handover(
        &self,
        server: &SetServer,
        store: &ChainStore,
        confirmations: &[Confirmation],
    ) -> Result<(), Retired> {
        let finalized = store.get_position(ReadLevel::Finalized);
        let mut settled_number = self.settled_number.lock();
        let latest = self.identity.sets.get_latest();
        let &ValidatorSet { number, start_slot, .. } = latest.get_set();
        let finalized_slot_count = finalized.slot.0.saturating_sub(start_slot.0);
        let is_by_latest = |confirmation| latest.verify_confirmation(confirmation).is_ok();
        if self.identity.get_stake(&latest) == 0
            && (finalized_slot_count >= HANDOVER_SLOTS
                || self.identity.get_stake(&self.identity.get_previous_committee()) == 0
                || confirmations.iter().any(is_by_latest))
        {
            return Err(Retired {
                set_number: number,
                pending_count: self.mempool.outbox.lock().get_occupancy(),
            });
        }
        if *settled_number < number
            && finalized_slot_count >= 2 * HANDOVER_SLOTS
            && let Some(confirmation) = store.find_finality(finalized.height)
        {
            *settled_number = number;
            server.set_confirmation(confirmation);
            self.peer_sender.network.update_peers(build_peer_table(&self.identity, false));
        }
        Ok(())
    }
}
