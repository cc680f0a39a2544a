//! Lets a plan rebuild each validator's signer state only once.
//!
//! A directory that has lost its state cannot know whether it has applied the same exports before, and signed since.
//! So `apply` gives it a nonce, and it signs only after one survivor, the plan's witness, has recorded that nonce.
//! The witness records one nonce per validator and export, and if it loses its own disk it admits nobody.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use mesa_consensus::Window;
use mesa_types::{Hash, Slot, ValidatorId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "restart-plan.json";
const FORMAT_VERSION: u8 = 1;

/// Identifies one rebuilt signer state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub(crate) struct AdmissionRequest {
    /// The id of the witness's export.
    pub export_id: Hash,
    pub nonce: u64,
}

/// The survivor that admits the rebuilt validators of a plan.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub validator: ValidatorId,
    pub export_id: Hash,
}

/// The last plan that a data directory has applied.
#[derive(Clone, Serialize, Deserialize)]
struct PlanFile {
    format_version: u8,
    certified_slot: Slot,
    /// The lowest `certified_slot` of the earlier plans, whose abandoned blocks may still exist.
    earlier_slot: Option<Slot>,
    /// The fence of the signer state that the plan has stored.
    fence: Window,
    witness: Option<Witness>,
    /// Set while this validator awaits its admission.
    nonce: Option<u64>,
    /// Whom this validator has admitted, under any plan.
    admissions: Vec<(ValidatorId, AdmissionRequest)>,
}

impl PlanFile {
    fn get_lowest_slot(&self) -> Slot {
        self.earlier_slot.map_or(self.certified_slot, |slot| slot.min(self.certified_slot))
    }
}

/// The file `restart-plan.json` of a locked data directory.
pub(crate) struct AppliedPlan {
    path: PathBuf,
    validator: ValidatorId,
    file: Mutex<Option<PlanFile>>,
}

impl AppliedPlan {
    pub fn read(data_directory: &Path, validator: ValidatorId) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let context = || {
            format!(
                "cannot read {}; delete it if the ledger has resumed, and otherwise also repeat the restart procedure",
                path.display()
            )
        };
        let file: Option<PlanFile> = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => Some(serde_json::from_slice(&bytes.with_context(context)?).with_context(context)?),
        };
        let actual = file.as_ref().map_or(FORMAT_VERSION, |file| file.format_version);
        ensure!(
            actual == FORMAT_VERSION,
            "format_version is {actual}, expected {FORMAT_VERSION}: {}",
            context()
        );
        Ok(Self { path, validator, file: Mutex::new(file) })
    }

    /// Makes `updated` durable, and then visible in `file`.
    fn replace_file(&self, file: &mut Option<PlanFile>, updated: PlanFile) -> anyhow::Result<()> {
        mesa_storage::replace_file(&self.path, &serde_json::to_vec(&updated)?)?;
        *file = Some(updated);
        Ok(())
    }

    /// Records a plan. Call it before the plan's signer state is stored; `is_rebuilt` says that it replaces a lost one.
    pub fn record_plan(
        &self,
        certified_slot: Slot,
        fence: Window,
        witness: Option<Witness>,
        is_rebuilt: bool,
    ) -> anyhow::Result<()> {
        let mut file = self.file.lock();
        let (nonce, admissions) = file.clone().map(|file| (file.nonce, file.admissions)).unwrap_or_default();
        let nonce = if is_rebuilt { Some(rand::random()) } else { nonce };
        let nonce = nonce.filter(|_| witness.is_some_and(|witness| witness.validator != self.validator));
        let earlier_slot = file.as_ref().map(PlanFile::get_lowest_slot);
        self.replace_file(
            &mut file,
            PlanFile {
                format_version: FORMAT_VERSION,
                certified_slot,
                earlier_slot,
                fence,
                witness,
                nonce,
                admissions,
            },
        )
    }

    /// Returns the slot from which the plan has resumed, if the directory has applied one.
    pub fn get_certified_slot(&self) -> Option<Slot> {
        self.file.lock().as_ref().map(|file| file.certified_slot)
    }

    /// Returns the lowest slot from which any plan of the directory has resumed.
    pub fn get_lowest_slot(&self) -> Option<Slot> {
        self.file.lock().as_ref().map(PlanFile::get_lowest_slot)
    }

    /// Returns whom to ask for this validator's admission, and with what, while it awaits one.
    pub fn get_request(&self) -> Option<(ValidatorId, AdmissionRequest)> {
        let file = self.file.lock();
        let (Witness { validator, export_id }, nonce) =
            file.as_ref().and_then(|file| file.witness.zip(file.nonce))?;
        Some((validator, AdmissionRequest { export_id, nonce }))
    }

    /// Returns the plan's fence while this validator awaits its admission.
    pub fn get_admission_fence(&self) -> Option<Window> {
        self.file.lock().as_ref().filter(|file| file.nonce.is_some()).map(|file| file.fence)
    }

    /// Records that this validator no longer awaits its admission.
    pub fn clear_request(&self) -> anyhow::Result<()> {
        let mut file = self.file.lock();
        let Some(current) = file.clone() else { return Ok(()) };
        self.replace_file(&mut file, PlanFile { nonce: None, ..current })
    }

    /// Returns whether `request` is the first of `peer` for its export. Fails unless this validator is the witness of it.
    pub fn admit_validator(&self, peer: ValidatorId, request: AdmissionRequest) -> anyhow::Result<bool> {
        let mut file = self.file.lock();
        let is_own =
            |witness: Witness| (witness.validator, witness.export_id) == (self.validator, request.export_id);
        let current = file.as_ref().filter(|file| file.witness.is_some_and(is_own));
        let current = current
            .with_context(|| format!("this validator is not the witness of export {}", request.export_id))?;
        let mut admissions = current.admissions.iter();
        if let Some((_, first)) =
            admissions.find(|(id, first)| (*id, first.export_id) == (peer, request.export_id))
        {
            return Ok(*first == request);
        }
        let mut updated = current.clone();
        updated.admissions.push((peer, request));
        self.replace_file(&mut file, updated).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_plan_keeps_the_slot_of_the_lowest_one() {
        let directory = tempfile::tempdir().unwrap();
        let read_plan = || AppliedPlan::read(directory.path(), ValidatorId(0)).unwrap();
        assert_eq!(read_plan().get_lowest_slot(), None);
        for (slot, expected) in [(50, 50), (900, 50), (950, 50), (40, 40)] {
            read_plan().record_plan(Slot(slot), 2, None, false).unwrap();
            assert_eq!(read_plan().get_lowest_slot(), Some(Slot(expected)));
        }
    }

    #[test]
    fn a_witness_admits_one_rebuilt_state_per_validator_and_export() {
        let [witness_directory, rebuilt_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (witness_id, rebuilt_id) = (ValidatorId(0), ValidatorId(2));
        let read_witness = || AppliedPlan::read(witness_directory.path(), witness_id).unwrap();
        let apply_export = |export_id, is_rebuilt| {
            let witness = Some(Witness { validator: witness_id, export_id });
            read_witness().record_plan(Slot(4), 2, witness, false).unwrap();
            let plan = AppliedPlan::read(rebuilt_directory.path(), rebuilt_id).unwrap();
            plan.record_plan(Slot(4), 2, witness, is_rebuilt).unwrap();
            plan.get_request().unwrap().1
        };
        let is_admitted = |request| read_witness().admit_validator(rebuilt_id, request).ok();
        let [first_id, second_id] = [1, 2].map(|byte| Hash([byte; 32]));

        let first = apply_export(first_id, true);
        assert_eq!([first, apply_export(first_id, false)].map(is_admitted), [Some(true); 2]);
        assert_eq!(is_admitted(apply_export(first_id, true)), Some(false));
        assert_eq!(is_admitted(apply_export(second_id, true)), Some(true));
        assert_eq!(is_admitted(first), None);
        assert_eq!(is_admitted(apply_export(first_id, true)), Some(false));
        std::fs::remove_file(witness_directory.path().join(FILE_NAME)).unwrap();
        assert_eq!(is_admitted(first), None);
    }
}
