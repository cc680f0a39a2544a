//! Follows the validator sets from the genesis, each proven by its predecessor.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use mesa_api::methods::GetSetProofs;
use mesa_api::{GenesisInfo, ResultProof};
use mesa_crypto::{Committee, SetHistory};
use mesa_types::predecessor::PredecessorTip;
use mesa_types::{Hash, SetProof, Slot};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ended_chain::EndedChain;
use crate::{Client, ClientError, Connection, ProofRoot};

/// A client that signs asks for new sets this often, because a set can change the minimum fee.
const POLL_INTERVAL: Duration = Duration::from_secs(30);

impl Connection {
    /// Verifies and appends the sets that this node has beyond those of `history`. Returns whether there were any.
    pub async fn fetch_set_proofs(&self, history: &SetHistory) -> Result<bool, ClientError> {
        let mut has_new_set = false;
        loop {
            let first_number = history.get_latest().get_set().number.saturating_add(1);
            for bytes in self.call(&GetSetProofs { first_number }).await?.value {
                let proof = SetProof::decode(&bytes.0)
                    .map_err(|error| ClientError::InvalidProof(error.to_string()))?;
                history
                    .append_proof(proof.into())
                    .map_err(|error| ClientError::InvalidProof(error.to_string()))?;
            }
            if history.get_latest().get_set().number < first_number {
                return Ok(has_new_set);
            }
            has_new_set = true;
        }
    }
}

pub(crate) struct KnownSets {
    pub genesis_committee: Arc<Committee>,
    pub history: SetHistory,
    /// The start of the trusted set. No earlier confirmation is accepted.
    first_trusted_slot: Slot,
    /// The highest set that is trusted or has signed a verified proof. A later one may have been scheduled by a block
    /// that the restart procedure then abandoned.
    settled_number: Mutex<u32>,
    poll_time: Mutex<Option<Instant>>,
    /// When every listed node was last asked. It is locked during that poll.
    full_poll_time: tokio::sync::Mutex<Option<Instant>>,
    /// The minimum fee of a proven state. Neither the chain id nor the hash of set 0 covers that set's fee.
    proven_fee: OnceLock<u64>,
    /// The slot of the latest proven state, and when it was proven.
    pub proven_slot: Mutex<Option<(Instant, Slot)>>,
    /// The header from which deadlines count, and when it was proven. It is locked during that proof.
    pub proven_header: tokio::sync::Mutex<Option<(Instant, mesa_types::BlockHeader)>>,
    /// Present if the chain has ended.
    pub ended_chain: Option<EndedChain>,
}

impl KnownSets {
    /// Starts at the genesis. With `trusted_set`, the sets that `connection` proves must include that one.
    pub async fn start(
        genesis: &GenesisInfo,
        connection: &Connection,
        trusted_set: Option<Hash>,
        tip: Option<PredecessorTip>,
    ) -> Result<Self, ClientError> {
        // A validator refuses a genesis whose proofs of possession fail, and the chain id covers them.
        let genesis_committee = Committee::from_verified_genesis(&genesis.genesis)
            .map(Arc::new)
            .map_err(|error| ClientError::InvalidResponse(error.to_string()))?;
        let (history, mut first_trusted_slot) = (SetHistory::new(genesis_committee.clone()), Slot(0));
        if let Some(hash) = trusted_set.filter(|hash| *hash != genesis_committee.get_set().compute_hash()) {
            connection.fetch_set_proofs(&history).await?;
            let proof = history.list_proofs(1).into_iter().find(|proof| proof.set.compute_hash() == hash);
            let build_error =
                || ClientError::InvalidProof(format!("no proven validator set has the trusted hash {hash}"));
            first_trusted_slot = proof.ok_or_else(build_error)?.set.start_slot;
        }
        let settled_number = history.get_committee(first_trusted_slot).get_set().number.into();
        Ok(Self {
            genesis_committee,
            history,
            first_trusted_slot,
            settled_number,
            poll_time: None.into(),
            full_poll_time: None.into(),
            proven_fee: OnceLock::new(),
            proven_slot: None.into(),
            proven_header: None.into(),
            ended_chain: tip.map(EndedChain::new),
        })
    }

    /// Calls `verify` with the set that signed `proof`. If that fails, it tries once more with this node's sets
    /// above the settled one, and adopts them if that succeeds.
    pub async fn verify_signed_proof<T>(
        &self,
        connection: &Connection,
        proof: &ResultProof,
        verify: impl Fn(ProofRoot<'_>) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let confirmation = (proof.confirmation.as_ref())
            .ok_or_else(|| ClientError::InvalidProof("confirmation is missing".into()))?;
        let (slot, expected) = (confirmation.0.vote.slot, self.first_trusted_slot);
        if slot < expected {
            return Err(ClientError::InvalidProof(format!(
                "the confirmation is at slot {slot}, expected at least {expected}, where the trusted set starts"
            )));
        }
        let committee = self.history.get_committee(slot);
        if let Ok(value) = verify(ProofRoot::Committee(&committee)) {
            let mut settled_number = self.settled_number.lock();
            *settled_number = committee.get_set().number.max(*settled_number);
            return Ok(value);
        }
        let candidate = self.history.copy_prefix(*self.settled_number.lock());
        connection.fetch_set_proofs(&candidate).await?;
        let committee = candidate.get_committee(slot);
        let value = verify(ProofRoot::Committee(&committee))?;
        // A concurrent proof may have settled another set.
        let mut settled_number = self.settled_number.lock();
        let compute_hash =
            |history: &SetHistory| history.copy_prefix(*settled_number).get_latest().get_set().compute_hash();
        if compute_hash(&candidate) != compute_hash(&self.history) {
            let message =
                format!("the node lacks validator set {}, which has signed a proof", *settled_number);
            return Err(ClientError::InvalidProof(message));
        }
        self.history.replace_sets(&candidate);
        *settled_number = committee.get_set().number.max(*settled_number);
        Ok(value)
    }
}

impl Client {
    /// Fetches and verifies the validator sets that the client lacks. Returns the latest, which may not have started.
    pub async fn refresh_sets(&self) -> Result<Arc<Committee>, ClientError> {
        let history = self.get_set_history();
        self.retry_call(|connection| async move { connection.fetch_set_proofs(history).await }).await?;
        *self.get_known_sets().poll_time.lock() = Some(Instant::now());
        Ok(history.get_latest())
    }

    /// Fetches the sets of every listed node that is not frozen, unless it has done so recently. Stake counts in the
    /// latest set, and a node could hide that one to lower the threshold.
    pub(crate) async fn poll_sets_of_all_nodes(&self) {
        let mut poll_time = self.get_known_sets().full_poll_time.lock().await;
        if poll_time.is_none_or(|time| time.elapsed() >= POLL_INTERVAL) {
            let history = self.get_set_history();
            let fetch_sets =
                |connection: Connection| async move { connection.fetch_set_proofs(history).await };
            self.call_all_nodes(&fetch_sets).count().await;
            *poll_time = Some(Instant::now());
        }
    }

    pub(crate) async fn refresh_fees_if_due(&self) -> Result<(), ClientError> {
        let sets = self.get_known_sets();
        if sets.poll_time.lock().is_some_and(|time| time.elapsed() < POLL_INTERVAL)
            && sets.proven_fee.get().is_some()
        {
            return Ok(());
        }
        // The proof also settles a set that has started, or drops an abandoned one with its fee.
        if sets.proven_fee.get().is_none()
            || sets.history.get_latest().get_set().number > *sets.settled_number.lock()
        {
            let min_fee = self.prove_current_state().await?.value.min_fee;
            sets.proven_fee.get_or_init(|| min_fee);
        }
        self.refresh_sets().await.map(drop)
    }

    /// Returns the current minimum fee, which a quorum's signatures prove.
    pub async fn read_min_fee(&self) -> Result<u64, ClientError> {
        Ok(self.list_min_fees(self.estimate_slot_after(Duration::ZERO).await?)[0])
    }

    /// Returns the highest minimum fee from now until `expiry_slot`. Call [`Self::estimate_slot_after`] first, which
    /// proves the fees; before that, this is the first validator's unverified response.
    pub fn get_min_fee(&self, expiry_slot: Slot) -> u64 {
        let [first_fee, last_fee] = self.list_min_fees(expiry_slot);
        first_fee.max(last_fee)
    }

    /// Returns the minimum fees in the current slot and in `expiry_slot`.
    pub(crate) fn list_min_fees(&self, expiry_slot: Slot) -> [u64; 2] {
        let get_fee = |slot| match self.get_set_history().get_committee(slot).get_set() {
            set if set.number > 0 => set.min_fee,
            _ => *self.get_known_sets().proven_fee.get().unwrap_or(&self.get_genesis().min_fee),
        };
        [self.extrapolate_slot(Duration::ZERO).unwrap_or(expiry_slot), expiry_slot].map(get_fee)
    }
}
