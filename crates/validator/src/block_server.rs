//! Reads finalized blocks from disk for validators that are catching up.

use std::ops::Range;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_replica::Outbound;
use mesa_storage::ChainStore;
use mesa_types::ValidatorId;

use crate::routing::Router;

/// The number of queued requests above which new ones are dropped. The requester then asks another peer.
pub(crate) const QUEUE_CAPACITY: usize = 64;

pub(crate) fn run_block_server(
    store: Arc<ChainStore>,
    router: Router,
    requests: Receiver<(ValidatorId, Range<u64>)>,
) -> anyhow::Result<()> {
    for (peer, heights) in requests {
        for height in heights {
            match store.read_proposal(height) {
                Ok(Some(bytes)) => router.send_outbound(Outbound::StoredProposal { to: peer, bytes }),
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!(%peer, height, %error, "cannot serve a stored block");
                    break;
                }
            }
        }
    }
    Ok(())
}
