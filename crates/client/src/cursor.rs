//! The block after which a subscription resumes.

use mesa_api::{GenesisInfo, is_own_cursor};
use mesa_types::ChainId;

use crate::ClientError;

/// The last block that a subscription has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Cursor {
    /// The block's height.
    pub height: u64,
    /// The block's chain. A successor chain reuses the heights of its predecessor, so it requires this above height 0.
    pub chain_id: Option<ChainId>,
}

impl Cursor {
    /// Returns the cursor of the block at `height` of chain `chain_id`.
    pub fn new(chain_id: ChainId, height: u64) -> Self {
        Self { height, chain_id: Some(chain_id) }
    }

    /// Returns a cursor that names no chain.
    pub fn from_height(height: u64) -> Self {
        Self { height, chain_id: None }
    }

    /// Fails if the cursor may belong to another chain than that of `info`.
    pub(crate) fn check_chain(self, info: &GenesisInfo) -> Result<(), ClientError> {
        (self == Self::from_height(0) || is_own_cursor(&info.genesis, info.chain_id, self.chain_id))
            .then_some(())
            .ok_or(ClientError::AbandonedCursor { chain_id: info.chain_id, height: self.height })
    }
}
