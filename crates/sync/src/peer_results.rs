//! Fetches the results that a [`crate::ChainVerifier`] needs from whichever peer has them.

use std::ops::Range;
use std::time::Duration;

use mesa_types::{BlockResult, ValidatorId};

use crate::ResultSource;
use crate::fetcher::transfer::Transfers;
use crate::fetcher::{Fetcher, OVERDUE_TIMEOUT_DIVISOR};
use crate::peer_selector::PeerSelector;
use crate::protocol::Object;

pub(crate) struct PeerResults<'a> {
    pub fetcher: &'a mut Fetcher,
    pub selector: &'a mut PeerSelector,
    pub peers: &'a [ValidatorId],
    pub deadline: Duration,
    pub is_catching_up: &'a dyn Fn() -> bool,
}

impl ResultSource for PeerResults<'_> {
    async fn fetch_results(
        &mut self,
        heights: Range<u64>,
        mut link_results: impl FnMut(&[BlockResult]) -> u64,
    ) -> bool {
        let (port, timeout) = (self.fetcher.port.clone(), self.fetcher.get_timeout());
        let mut unasked_peers = self.selector.order_peers(self.peers, &mut *port.get_random()).into_iter();
        let mut transfers = Transfers::new(self.fetcher);
        while unasked_peers.len() > 0 || !transfers.active.is_empty() {
            if let Some(peer) = unasked_peers.next() {
                self.selector.record_duration(peer, timeout);
                transfers.start_transfer(peer, Object::Results { heights: heights.clone() });
            }
            let deadline = port.get_time() + timeout / OVERDUE_TIMEOUT_DIVISOR;
            let Some(completion) = transfers.wait_for_completion(Some(deadline)).await else { continue };
            let linked_count = link_results(&completion.decode_object::<Vec<_>>().unwrap_or_default());
            if linked_count > 0 {
                self.selector.record_duration(completion.peer, completion.duration / linked_count as u32);
                return true;
            }
        }
        false
    }

    fn is_interrupted(&self) -> bool {
        self.fetcher.port.get_time() >= self.deadline || (self.is_catching_up)()
    }
}
