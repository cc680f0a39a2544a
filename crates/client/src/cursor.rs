//! The block after which a subscription resumes.

use mesa_api::Notification;
use mesa_types::{BlockId, Slot};

/// The last block that a subscription has reported. The restart procedure reuses the heights of the blocks that it
/// abandons, so only `slot` and `block_id` show whether a validator's chain has this block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The block's height.
    pub height: u64,
    /// The block's slot, if it is known.
    pub slot: Option<Slot>,
    /// The block's id, if it is known. Release 0.3.0 does not report it.
    pub block_id: Option<BlockId>,
}

impl Cursor {
    /// Returns a cursor that matches any block at `height`.
    pub fn from_height(height: u64) -> Self {
        Self { height, slot: None, block_id: None }
    }

    pub(crate) fn from_notification(Notification { context, block_id, .. }: &Notification) -> Self {
        Self { height: context.height, slot: Some(context.slot), block_id: *block_id }
    }
}
