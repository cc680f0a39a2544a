//! Queries to the members of the current validator set.

use std::sync::Arc;

use borsh::BorshDeserialize;
use mesa_crypto::Committee;
use mesa_types::{BlockResult, ValidatorId};

use crate::StakeTally;
use crate::fetcher::Fetcher;
use crate::fetcher::transfer::Transfers;
use crate::protocol::Object;

/// The other validators that have stake.
pub(crate) struct Members {
    pub committee: Arc<Committee>,
    /// The connected ones come first. In an overlay they have under 1/3 of the stake, and a request dials the others.
    ids: Vec<ValidatorId>,
}

impl Members {
    pub fn new(committee: Arc<Committee>, own_id: ValidatorId, connected_peers: &[ValidatorId]) -> Self {
        let mut ids = Vec::from_iter((0..committee.get_validator_count() as u16).map(ValidatorId));
        ids.retain(|id| *id != own_id && committee.get_stake(*id) > 0);
        ids.sort_by_cached_key(|id| !connected_peers.contains(id));
        Self { committee, ids }
    }

    /// Passes each member's `object` to `handle_report`, until that returns true.
    pub async fn collect_reports<T: BorshDeserialize>(
        &self,
        fetcher: &mut Fetcher,
        object: &Object,
        handle_report: impl FnMut(ValidatorId, T) -> bool,
    ) {
        Transfers::new(fetcher).query_peers(&self.ids, object, handle_report).await
    }

    /// Returns the result at `height` that over 1/3 of the stake has.
    pub async fn fetch_trusted_result(&self, fetcher: &mut Fetcher, height: u64) -> Option<BlockResult> {
        let mut tally = StakeTally::new(self.committee.clone());
        let add_report = |member, results: Vec<BlockResult>| {
            results.first().is_some_and(|result| tally.add_report(member, *result).is_some())
        };
        let object = Object::Results { heights: height..height.saturating_add(1) };
        self.collect_reports(fetcher, &object, add_report).await;
        tally.get_trusted_value().copied()
    }
}
