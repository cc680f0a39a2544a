//! The operator's command that ends a halt.

use anyhow::Context;
use mesa_storage::{BlockLog, DataDirectory, DirectoryOwner, LogRecord};

use crate::Config;
use crate::identity::Identity;
use crate::restore::decode_safety_state;

/// Ends the recorded halt of a stopped validator (rule H1), and returns its reason.
pub fn clear_halt(config: &Config) -> anyhow::Result<String> {
    let identity = Identity::load(config)?;
    let directory =
        DataDirectory::open(&config.data_directory, identity.chain_id).context("stop the validator first")?;
    let (mut log, stored) = BlockLog::open_for_signer(&directory, u64::MAX)?;
    let state = decode_safety_state(stored.safety_state, &identity.chain_id)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    let mut state = state.context("the signer state is lost")?;
    let reason = state.get_halt().context("the validator is not halted")?.to_string();
    state.clear_halt();
    log.append_records(&[LogRecord::SafetyState(state.encode().into())])?;
    Ok(reason)
}
