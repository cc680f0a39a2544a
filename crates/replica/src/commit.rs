//! The order in which blocks and finalized reads become visible to clients.

use std::sync::Arc;

use mesa_types::{BlockId, Confirmation, ExecutedBlock};

use crate::Effect;

/// A step of the published chain. Read barriers share the queue, so they resolve after the blocks that they cover.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Commit {
    /// A confirmed block, with the confirmation that names it if there is one.
    Confirmed(Arc<ExecutedBlock>, Option<Box<Confirmation>>),
    /// A finalized block, and a confirmation whose root covers it. The confirmed block may come later.
    Finalized(BlockId, Box<Confirmation>),
    /// Every read barrier up to `request` has passed, or has timed out.
    ReadBarrier { request: u64, is_ready: bool },
}

/// The state that clients read. It lags the core by the queued [`Commit`]s.
pub trait PublishedChain {
    /// Returns the height at which a finalized read is answered now.
    fn get_finalized_height(&self) -> u64;
}

/// Lets reads bypass the commit queue only if `published` has the last queued block, at `finalized_height`.
pub(crate) fn release_reads(request: u64, finalized_height: u64, published: &impl PublishedChain) -> Effect {
    if published.get_finalized_height() < finalized_height {
        return Effect::Commit(Commit::ReadBarrier { request, is_ready: true });
    }
    Effect::ReleaseReads { request }
}
