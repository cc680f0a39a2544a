//! The file that one validator sends to the others.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use mesa_consensus::{RestartPlan, RestartPoint};
use mesa_types::{BlockId, ChainId, Hash, PublicKey, SetProof, Slot, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::identity::Identity;

/// What one validator contributes to a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartExport {
    /// The network.
    pub chain_id: ChainId,
    /// The validator's id in its latest set.
    pub validator: ValidatorId,
    /// Its key. Another key may have held its id.
    pub key: PublicKey,
    /// The slot of the highest certified block that it holds.
    pub certified_slot: Slot,
    /// Whether it has the signer state with which it last signed, and so counts toward a quorum.
    pub is_intact: bool,
    /// The Unix time of the export.
    pub timestamp_ms: u64,
    /// The last block in its history.
    pub(super) history_tip: Option<HistoryTip>,
    /// Its encoded restart point, which carries the format version.
    #[serde(with = "hex")]
    point: Vec<u8>,
    /// The encoded proofs of the validator sets, in hex. A validator that lost its disk has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    set_proofs: Vec<String>,
}

/// The last block of a history. A log that has lost blocks ends below it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct HistoryTip {
    pub slot: Slot,
    pub block_id: BlockId,
}

impl HistoryTip {
    /// Returns its slot if it is above the certified block of `plan`, and none of the plan's uncertified blocks.
    pub fn get_abandoned_slot(self, plan: &RestartPlan) -> Option<Slot> {
        let is_proposed =
            plan.get_proposals().iter().any(|proposal| proposal.block.get_id() == self.block_id);
        (self.slot > plan.get_certified_slot() && !is_proposed).then_some(self.slot)
    }
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl RestartExport {
    pub(super) fn new(
        identity: &Identity,
        point: &RestartPoint,
        history_tip: Option<HistoryTip>,
        is_intact: bool,
    ) -> Self {
        Self {
            chain_id: identity.chain_id,
            validator: identity.validator,
            key: identity.keys.get_public_key(),
            certified_slot: point.certificate.get_slot(),
            history_tip,
            is_intact,
            timestamp_ms: get_unix_time().as_millis() as u64,
            point: point.encode(),
            set_proofs: identity
                .sets
                .list_proofs(1)
                .iter()
                .map(|proof| hex::encode(proof.encode()))
                .collect(),
        }
    }

    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is not an export of this release; export it again", path.display()))
    }

    pub(super) fn decode_point(&self, expected: &ChainId) -> anyhow::Result<RestartPoint> {
        ensure!(self.chain_id == *expected, "its chain is {}, expected {expected}", self.chain_id);
        Ok(RestartPoint::decode(expected, &self.point)?)
    }

    pub(super) fn iter_set_proofs(&self) -> impl Iterator<Item = anyhow::Result<Arc<SetProof>>> {
        self.set_proofs.iter().map(|text| Ok(SetProof::decode(&hex::decode(text)?)?.into()))
    }

    pub(super) fn get_age(&self) -> Duration {
        get_unix_time().saturating_sub(Duration::from_millis(self.timestamp_ms))
    }

    /// Distinguishes this export from any other, also from a later one of an unchanged disk.
    pub(super) fn compute_id(&self) -> Hash {
        Hash::digest(&[&self.validator.0.to_le_bytes(), &self.timestamp_ms.to_le_bytes(), &self.point])
    }

    pub(super) fn describe_invalid(&self) -> String {
        format!("the export of validator {} is invalid; export it again, or list it as lost", self.validator)
    }
}
