//! The directory `evidence/`, which keeps the first proof of each offense of each validator.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crossbeam_channel::Receiver;
use mesa_crypto::SetHistory;
use mesa_replica::{Evidence, Offense};
use mesa_types::ValidatorId;

use super::EvidenceFile;

/// The unverified conflicts that may wait for the `evidence` thread. Further ones are dropped.
pub(crate) const QUEUE_CAPACITY: usize = 1_024;

/// The files are the only state, so an operator acknowledges a proof by moving it elsewhere.
#[derive(Clone)]
pub(crate) struct EvidenceStore {
    path: PathBuf,
}

fn format_file_name(validator: ValidatorId, offense: Offense) -> String {
    format!("validator-{validator}-{}.json", offense.get_name())
}

fn parse_file_name(name: &str) -> Option<(ValidatorId, Offense)> {
    let (index, offense_name) = name.strip_prefix("validator-")?.strip_suffix(".json")?.split_once('-')?;
    let offense = Offense::ALL.into_iter().find(|offense| offense.get_name() == offense_name)?;
    Some((ValidatorId(index.parse().ok()?), offense))
}

impl EvidenceStore {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join("evidence") }
    }

    /// Lists each stored proof's offender, offense and file name, in ascending order.
    pub fn list_proofs(&self) -> Vec<(ValidatorId, Offense, String)> {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        let parse_entry = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            parse_file_name(&name).map(|(validator, offense)| (validator, offense, name))
        };
        let mut proofs: Vec<_> = entries.filter_map(parse_entry).collect();
        proofs.sort_unstable();
        proofs
    }

    /// Reads the proof with the file name `name`. Any other name gives `None`.
    pub fn read_proof(&self, name: &str) -> Option<Vec<u8>> {
        let (validator, offense) = parse_file_name(name)?;
        fs::read(self.path.join(format_file_name(validator, offense))).ok()
    }

    /// Renames the proofs against validators whose ids now belong to other keys, so that those are not accused.
    pub fn rename_former_proofs(&self, sets: &SetHistory) -> io::Result<()> {
        for (validator, _, name) in self.list_proofs() {
            let file =
                self.read_proof(&name).and_then(|json| serde_json::from_slice::<EvidenceFile>(&json).ok());
            if let Some(EvidenceFile { slot, .. }) = file
                && sets.get_committee(slot).get_key(validator) != sets.get_latest().get_key(validator)
            {
                mesa_files::rename_durably(
                    &self.path.join(&name),
                    &self.path.join(format!("former-{slot}-{name}")),
                )?;
            }
        }
        Ok(())
    }

    /// Verifies and stores conflicts until the consensus thread ends. A failed write does not stop the validator.
    pub fn record_conflicts(&self, sets: &SetHistory, conflicts: Receiver<Evidence>) {
        for evidence in conflicts {
            if let Err(error) = self.record_conflict(sets, &evidence) {
                tracing::error!(%error, path = %self.path.display(), "cannot store a proof of misbehavior");
            }
        }
    }

    fn record_conflict(&self, sets: &SetHistory, evidence: &Evidence) -> anyhow::Result<()> {
        let Some(accusation) = evidence.derive_accusation() else { return Ok(()) };
        let get_path = |validator| self.path.join(format_file_name(validator, accusation.offense));
        let validators = accusation.validators.iter().copied();
        let new_offenders: Vec<_> = validators.filter(|validator| !get_path(*validator).exists()).collect();
        if new_offenders.is_empty() {
            return Ok(());
        }
        let committee = sets.get_committee(accusation.slot);
        if let Err(error) = evidence.verify(&*committee) {
            tracing::debug!(%error, "discarded a forged conflict");
            return Ok(());
        }
        let json =
            serde_json::to_vec_pretty(&EvidenceFile::new(committee.get_chain_id(), evidence, &accusation))?;
        let (offense, slot) = (accusation.offense, accusation.slot);
        for validator in new_offenders {
            let path = get_path(validator);
            tracing::error!(%validator, %slot, proof = %path.display(), "validator {validator} {offense}");
            mesa_storage::create_directory(&self.path)?;
            mesa_storage::replace_file(&path, &json)?;
        }
        Ok(())
    }
}
