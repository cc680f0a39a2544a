//! Queries to the members of the current validator set.

use std::ops::Range;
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
        self.fetch_trusted_results(fetcher, height..height.checked_add(1)?).await?.pop()
    }

    /// Returns the results of all `heights`, ascending, if over 1/3 of the stake has them.
    pub async fn fetch_trusted_results(
        &self,
        fetcher: &mut Fetcher,
        heights: Range<u64>,
    ) -> Option<Vec<BlockResult>> {
        let mut tally = StakeTally::new(self.committee.clone());
        let mut pending_stake: u64 = self.ids.iter().map(|id| self.committee.get_stake(*id)).sum();
        let add_report = |member, results: Vec<BlockResult>| {
            pending_stake -= self.committee.get_stake(member);
            let is_complete = results.len() as u64 == heights.end - heights.start;
            (is_complete && tally.add_report(member, results).is_some()) || !tally.can_succeed(pending_stake)
        };
        self.collect_reports(fetcher, &Object::Results { heights: heights.clone() }, add_report).await;
        Some(tally.get_trusted_value()?.iter().rev().copied().collect())
    }
}
