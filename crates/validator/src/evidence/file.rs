//! The JSON file that holds one proof.

use anyhow::{Context, ensure};
use mesa_crypto::SetHistory;
use mesa_replica::{Accusation, Evidence};
use mesa_types::{ChainId, Slot, ValidatorId};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

/// A proof with a readable summary. Only `proof` is signed, so verification recomputes the other fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct EvidenceFile {
    version: u32,
    chain_id: ChainId,
    offense: String,
    pub(super) slot: Slot,
    validators: Vec<ValidatorId>,
    /// The Borsh encoding of [`Evidence`].
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

#[derive(Deserialize)]
struct VersionField {
    version: u32,
}

impl EvidenceFile {
    pub(super) fn new(chain_id: ChainId, evidence: &Evidence, accusation: &Accusation) -> Self {
        Self {
            version: FORMAT_VERSION,
            chain_id,
            offense: accusation.offense.get_name().into(),
            slot: accusation.slot,
            validators: accusation.validators.clone(),
            proof: borsh::to_vec(evidence).expect("writing to a Vec cannot fail"),
        }
    }

    /// Returns what the file with the content `json` proves on the chain of `sets`.
    pub fn verify_json(json: &[u8], sets: &SetHistory) -> anyhow::Result<Accusation> {
        let VersionField { version } = serde_json::from_slice(json)?;
        ensure!(version == FORMAT_VERSION, "version is {version}, expected {FORMAT_VERSION}");
        let file: Self = serde_json::from_slice(json)?;
        let committee = sets.get_committee(file.slot);
        let chain_id = committee.get_chain_id();
        ensure!(file.chain_id == chain_id, "chainId is {}, expected {chain_id}", file.chain_id);
        let evidence: Evidence = borsh::from_slice(&file.proof).context("proof is malformed")?;
        let accusation = evidence.verify(&*committee)?;
        let expected = Self::new(chain_id, &evidence, &accusation);
        ensure!(
            file == expected,
            "the summary is {}, expected {}",
            file.format_summary(),
            expected.format_summary()
        );
        Ok(accusation)
    }

    fn format_summary(&self) -> String {
        let validators: Vec<_> = self.validators.iter().map(|validator| validator.0).collect();
        format!("{:?} by validators {validators:?} in slot {}", self.offense, self.slot)
    }
}
