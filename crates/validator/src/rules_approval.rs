//! The operator's approval of a rules version (rule U1): its file, its admin request and its log records.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_consensus::{Input, RulesStatus};
use mesa_types::block::{FIRST_RULES_VERSION, MAX_SUPPORTED_RULES_VERSION};
use serde::{Deserialize, Serialize};

use crate::inbox::Inbox;

const FILE_NAME: &str = "rules-approval.json";
const FORMAT_VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
struct ApprovalFile {
    format_version: u8,
    approved_rules_version: u8,
}

/// Returns the version that [`RulesApproval::approve_version`] stored in `data_directory`.
pub(crate) fn read_approved_version(data_directory: &Path) -> anyhow::Result<u8> {
    let path = data_directory.join(FILE_NAME);
    let context = || format!("cannot read {}; delete it and run `mesa admin approve-rules`", path.display());
    let file: ApprovalFile = match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(FIRST_RULES_VERSION),
        bytes => serde_json::from_slice(&bytes.with_context(context)?).with_context(context)?,
    };
    let actual = file.format_version;
    ensure!(actual == FORMAT_VERSION, "format_version is {actual}, expected {FORMAT_VERSION}: {}", context());
    Ok(file.approved_rules_version)
}

/// Handles `mesa admin approve-rules`.
pub(crate) struct RulesApproval {
    pub data_directory: PathBuf,
    pub inbox: Inbox,
}

impl RulesApproval {
    /// Stores the approval of `version` durably, and passes it to the consensus thread.
    pub fn approve_version(
        &self,
        version: u8,
        allows_outdated: bool,
        status: &RulesStatus,
    ) -> anyhow::Result<()> {
        ensure!(status.active_version > 0, "this validator has no confirmed block; retry when it is ready");
        ensure!(
            (status.active_version..=MAX_SUPPORTED_RULES_VERSION).contains(&version),
            "version is {version}, expected from the active version {} to this build's {MAX_SUPPORTED_RULES_VERSION}",
            status.active_version
        );
        let outdated_peers = status.list_outdated_peers(version);
        ensure!(
            allows_outdated || version == status.active_version || outdated_peers.is_empty(),
            "validators {:?} have not announced a build with rules version {version}, and would \
             stop at the activation; wait for their upgrade, or pass --allow-outdated",
            list_indexes(&outdated_peers)
        );
        let content = ApprovalFile { format_version: FORMAT_VERSION, approved_rules_version: version };
        mesa_storage::replace_file(&self.data_directory.join(FILE_NAME), &serde_json::to_vec(&content)?)?;
        self.inbox.post_local(Input::RulesApproved { rules_version: version });
        tracing::info!("the operator approved rules version {version}");
        Ok(())
    }
}

fn list_indexes(validators: &[mesa_types::ValidatorId]) -> Vec<u16> {
    validators.iter().map(|validator| validator.0).collect()
}

/// Logs how `status` differs from `logged_status`, and then replaces that.
pub(crate) fn log_rules_changes(logged_status: &mut RulesStatus, status: &RulesStatus) {
    if status.active_version != logged_status.active_version {
        tracing::info!("rules version {} is active", status.active_version);
    }
    if status.awaits_version(MAX_SUPPORTED_RULES_VERSION) && status != logged_status {
        tracing::info!(
            approved_stake_percent = status.approved_stake_percent,
            approved_by = ?list_indexes(&status.approvers),
            outdated = ?list_indexes(&status.list_outdated_peers(MAX_SUPPORTED_RULES_VERSION)),
            "rules version {MAX_SUPPORTED_RULES_VERSION} awaits `mesa admin approve-rules` from over 2/3 of stake"
        );
    }
    logged_status.clone_from(status);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_approval_is_stored_unless_a_peer_is_outdated() {
        let directory = tempfile::tempdir().unwrap();
        let approval = RulesApproval { data_directory: directory.path().into(), inbox: Inbox::default() };
        let peer_versions = [(mesa_types::ValidatorId(3), 2)].into();
        let status = RulesStatus { active_version: 1, peer_versions, ..RulesStatus::default() };
        let error = approval.approve_version(3, false, &status).unwrap_err();
        assert!(error.to_string().starts_with("validators [3] have not announced"), "{error}");
        assert_eq!(read_approved_version(directory.path()).unwrap(), 1);
        for (version, allows_outdated) in [(3, true), (2, false), (1, false)] {
            approval.approve_version(version, allows_outdated, &status).unwrap();
            assert_eq!(read_approved_version(directory.path()).unwrap(), version);
        }
    }
}
