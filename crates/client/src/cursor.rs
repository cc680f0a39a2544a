//! The block after which a subscription resumes.

use mesa_api::{GenesisInfo, is_own_cursor};
use mesa_types::{BlockId, ChainId};

use crate::ClientError;

/// The last block that a subscription has reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Cursor {
    /// The block's height.
    pub height: u64,
    /// The block's chain. A successor chain reuses the heights of its predecessor, so it requires this above height 0.
    pub chain_id: Option<ChainId>,
    /// The block's id. An ended chain requires it for its last heights, at which the recovery may have lost other blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block_id: Option<BlockId>,
}

impl Cursor {
    /// Returns the cursor of the block at `height` of chain `chain_id`.
    pub fn new(chain_id: ChainId, height: u64) -> Self {
        Self { height, chain_id: Some(chain_id), block_id: None }
    }

    /// Returns a cursor that names no chain.
    pub fn from_height(height: u64) -> Self {
        Self { height, chain_id: None, block_id: None }
    }

    /// Returns the cursor of the block at `height` that a node of the chain of `info` has just reported.
    pub(crate) fn from_report(info: &GenesisInfo, height: u64) -> Self {
        let block_id = info.end.as_ref().and_then(|end| end.find_block_id(height));
        Self { block_id, ..Self::new(info.chain_id, height) }
    }

    /// Fails if the cursor may belong to another chain than that of `info`, or to a block that its recovery has lost.
    pub(crate) fn check_chain(self, info: &GenesisInfo) -> Result<(), ClientError> {
        if self != Self::from_height(0) && !is_own_cursor(&info.genesis, info.chain_id, self.chain_id) {
            return Err(ClientError::AbandonedCursor { chain_id: info.chain_id, height: self.height });
        }
        match info.end.as_deref().filter(|end| self.height > end.get_confirmed_height()) {
            Some(end) if self.block_id.is_none() || self.block_id != end.find_block_id(self.height) => {
                Err(end.build_cursor_error(self.height).into())
            }
            _ => Ok(()),
        }
    }
}
