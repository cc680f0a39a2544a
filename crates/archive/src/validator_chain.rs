//! Asks the validators which chain they run.
//!
//! Their answers are not signed, and a validator that missed a restart (rule R4) has the abandoned chain. An answer is
//! therefore proven only if over 1/3 of the stake gives it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use mesa_api::methods::{GetBlock, GetStatus};
use mesa_api::{ReadOptions, Readiness, Response};
use mesa_client::{ClientError, Connection};
use mesa_types::{BlockHeader, BlockId, ChainId, Slot, ValidatorId};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use crate::freshness::Freshness;
use crate::sources::Endpoint;

/// Once over 1/3 of the stake has answered, the other validators get this long.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// The first distance at which a block above the pruned ones is requested. It doubles with each request.
const FIRST_PROBE_DISTANCE: u64 = 64;

/// A block that validators have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Anchor {
    pub height: u64,
    pub block_id: BlockId,
    /// Whether they have over 1/3 of the stake.
    pub is_proven: bool,
    /// Whether over 1/3 of the stake has answered with another block or none.
    pub is_denied: bool,
}

/// The highest height that over 1/3 of the stake has reached or, unless `is_proven`, that any validator has.
pub(crate) struct ValidatorTip {
    pub height: u64,
    pub is_proven: bool,
    /// Whether over 1/3 of the stake has not reached the requested height.
    pub is_below_min_height: bool,
    /// A random validator that has reached it.
    pub holder_id: usize,
}

/// By validator id.
type Answers<T> = [Option<T>];

/// Whether the validators that have not denied having a block hold over 1/3 of the stake.
fn can_prove_block(freshness: &Freshness, ids: &Answers<Option<BlockId>>) -> bool {
    freshness.includes_honest_validator(ids.iter().map(|id| *id != Some(None)))
}

pub(crate) struct ValidatorChain {
    /// By validator id.
    pub endpoints: Vec<Option<Endpoint>>,
    /// By validator id, whether it had the last anchor. Queries end early, so those are the fastest to answer.
    pub last_holders: Vec<bool>,
    freshness: Arc<Freshness>,
}

impl ValidatorChain {
    pub fn new(chain_id: ChainId, addresses: &[String], freshness: Arc<Freshness>) -> Self {
        let build_endpoint = |(id, address): (u16, &String)| {
            (!address.is_empty()).then(|| Endpoint::new(address, Some((chain_id, ValidatorId(id)))))
        };
        Self {
            endpoints: (0..).zip(addresses).map(build_endpoint).collect(),
            last_holders: Vec::new(),
            freshness,
        }
    }

    /// Sends a request to every validator, and returns as soon as the answers satisfy `is_sufficient`. A result of
    /// `None` counts as no answer.
    async fn query_validators<T, F: Future<Output = Result<Option<T>, ClientError>>>(
        &mut self,
        send_request: impl Fn(Connection) -> F + Copy,
        is_sufficient: impl Fn(&Answers<T>) -> bool,
    ) -> Vec<Option<T>> {
        let mut answers = Vec::from_iter(self.endpoints.iter().map(|_| None));
        let mut requests = FuturesUnordered::from_iter(self.endpoints.iter_mut().enumerate().filter_map(
            |(id, endpoint)| {
                let request = endpoint.as_mut()?.run_request(send_request);
                Some(async move { (id, request.await.ok().flatten()) })
            },
        ));
        let mut deadline = None;
        while !is_sufficient(&answers) {
            let next = match deadline {
                Some(deadline) => tokio::time::timeout_at(deadline, requests.next()).await.ok().flatten(),
                None => requests.next().await,
            };
            let Some((id, answer)) = next else { break };
            answers[id] = answer;
            if self.freshness.includes_honest_validator(answers.iter().map(Option::is_some)) {
                deadline.get_or_insert(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        answers
    }

    /// Returns `None` if no validator with a chain answers. Slow validators are awaited only for a tip below `min_height`.
    pub async fn fetch_tip(&mut self, min_height: u64) -> Option<ValidatorTip> {
        let freshness = self.freshness.clone();
        let is_reached = |heights: &Answers<u64>, height| {
            freshness.includes_honest_validator(heights.iter().map(|other| *other >= Some(height)))
        };
        let fetch_height = |connection: Connection| async move {
            Ok(Some(connection.call(&GetStatus {}).await?.value.confirmed_height))
        };
        let heights = self.query_validators(fetch_height, |heights| is_reached(heights, min_height)).await;
        let reported = heights.iter().flatten().copied();
        if reported.clone().max()? == 0 && !self.has_validator_with_chain().await {
            return None;
        }
        let proven_height = reported.clone().filter(|height| is_reached(&heights, *height)).max();
        let height = proven_height.or(reported.max())?;
        let holder_id =
            (0..heights.len()).filter(|id| heights[*id] >= Some(height)).choose(&mut rand::rng())?;
        let is_below_min_height = freshness.includes_honest_validator(
            heights.iter().map(|other| other.is_some_and(|other| other < min_height)),
        );
        Some(ValidatorTip { height, is_proven: proven_height.is_some(), is_below_min_height, holder_id })
    }

    /// Whether over 1/3 of the stake among `last_holders` has the block of `header`, or confirms it shortly. Without
    /// any, it asks all validators.
    pub async fn is_block_held(&mut self, header: &BlockHeader, block_id: BlockId) -> bool {
        if self.last_holders.is_empty() {
            let anchor =
                tokio::time::timeout(STRAGGLER_TIMEOUT, self.fetch_anchor(header.height, true)).await;
            return matches!(anchor, Ok(Some(anchor)) if anchor.is_proven && anchor.block_id == block_id);
        }
        let (method, options) =
            (GetBlock { height: Some(header.height) }, ReadOptions::CONFIRMED.with_min_slot(header.slot));
        let check_holder = async |(endpoint, is_holder): (&mut Option<Endpoint>, &bool)| {
            let Some(endpoint) = endpoint.as_mut().filter(|_| *is_holder) else { return false };
            let result = tokio::time::timeout(STRAGGLER_TIMEOUT, endpoint.read(&method, options)).await;
            matches!(result, Ok(Ok(response)) if response.value.id == block_id)
        };
        let flags = join_all(self.endpoints.iter_mut().zip(&self.last_holders).map(check_holder)).await;
        self.freshness.includes_honest_validator(flags.into_iter())
    }

    /// Whether a validator answers that is not catching up from an empty disk, which shows nothing about the chain.
    async fn has_validator_with_chain(&mut self) -> bool {
        let check_status = |connection: Connection| async move {
            let status = connection.call(&GetStatus {}).await?.value;
            Ok((status.confirmed_height > 0 || status.node.readiness != Readiness::CatchingUp).then_some(()))
        };
        let has_answer = |answers: &Answers<()>| answers.iter().any(Option::is_some);
        has_answer(&self.query_validators(check_status, has_answer).await)
    }

    /// Returns the block at `height` that is proven, or else the one that most validators have. With
    /// `requires_proof`, slow validators are awaited only while they can complete a proof.
    pub async fn fetch_anchor(&mut self, height: u64, requires_proof: bool) -> Option<Anchor> {
        let freshness = self.freshness.clone();
        let select_anchor = |ids: &Answers<Option<BlockId>>| {
            let list_holders = |block_id| ids.iter().map(move |other| *other == Some(Some(block_id)));
            let build_anchor = |&block_id: &BlockId| Anchor {
                height,
                block_id,
                is_proven: freshness.includes_honest_validator(list_holders(block_id)),
                is_denied: freshness.includes_honest_validator(
                    ids.iter().map(|other| other.is_some_and(|other| other != Some(block_id))),
                ),
            };
            let count_holders = |block_id| list_holders(block_id).filter(|is_holder| *is_holder).count();
            let mut distinct_ids = Vec::from_iter(ids.iter().flatten().flatten());
            distinct_ids.dedup();
            let anchors = distinct_ids.into_iter().map(build_anchor);
            anchors.max_by_key(|anchor| (anchor.is_proven, count_holders(anchor.block_id)))
        };
        let fetch_id = move |connection: Connection| async move {
            let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
            match connection.read(&GetBlock { height: Some(height) }, options).await {
                Ok(Response { value, .. }) => Ok(Some(Some(value.id))),
                Err(error) if error.get_code().is_some() => Ok(Some(None)),
                Err(error) => Err(error),
            }
        };
        let is_sufficient = |ids: &Answers<_>| {
            select_anchor(ids).is_some_and(|anchor| anchor.is_proven)
                || (requires_proof && !can_prove_block(&freshness, ids))
        };
        let ids = self.query_validators(fetch_id, is_sufficient).await;
        let anchor = select_anchor(&ids)?;
        self.last_holders = ids.iter().map(|id| *id == Some(Some(anchor.block_id))).collect();
        Some(anchor)
    }

    /// Returns the block at `height`, or a higher one up to `tip` if the validators have pruned it.
    pub async fn find_anchor(&mut self, mut height: u64, tip: &ValidatorTip) -> Option<Anchor> {
        let mut distance = FIRST_PROBE_DISTANCE;
        loop {
            height = height.min(tip.height);
            let anchor = self.fetch_anchor(height, tip.is_proven && height < tip.height).await;
            if height == tip.height || anchor.is_some_and(|anchor| anchor.is_proven || !tip.is_proven) {
                return anchor.filter(|anchor| anchor.is_proven || !anchor.is_denied);
            }
            (height, distance) = (height.saturating_add(distance), distance.saturating_mul(2));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::freshness::tests::build_freshness;

    #[test]
    fn a_proof_is_possible_only_while_over_a_third_of_the_stake_has_not_denied_the_block() {
        // The stakes are 2, 2, 1 and 1.
        let (freshness, denied, held) = (build_freshness(), Some(None), Some(Some(BlockId::ZERO)));
        assert!(!can_prove_block(&freshness, &[None, denied, denied, denied]));
        assert!(!can_prove_block(&freshness, &[denied, denied, held, None]));
        assert!(can_prove_block(&freshness, &[None, denied, denied, None]));
        assert!(can_prove_block(&freshness, &[None, denied, held, denied]));
    }
}
