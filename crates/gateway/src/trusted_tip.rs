//! Finds a result that validators with over 1/3 of the current stake have, to which a catch-up links its blocks.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::ReadOptions;
use mesa_api::methods::GetBlock;
use mesa_client::{ClientError, Connection};
use mesa_crypto::{Committee, SetHistory};
use mesa_storage::ChainPosition;
use mesa_sync::{StakeTally, TrustedResult, get_current_committee};
use mesa_types::{Hash, Slot, ValidatorId};

use crate::GatewayConfig;
use crate::endpoint::Endpoint;

/// The validators are asked for their sets again after this time.
const SET_REPORT_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct TipFinder {
    validators: Vec<(ValidatorId, Endpoint)>,
    trusted_set: Option<Hash>,
    stored_sets: SetHistory,
    /// Whether the archive has once caught up, so that it may trust its own disk as a validator does.
    pub has_been_current: bool,
    /// The sets that most of the listed validators have proven, and when.
    reported_sets: Option<(SetHistory, Instant)>,
}

impl TipFinder {
    pub fn new(config: &GatewayConfig, stored_sets: SetHistory) -> Self {
        let chain_id = stored_sets.get_latest().get_chain_id();
        let validators = ((0..).map(ValidatorId).zip(&config.validator_addresses))
            .filter(|(_, address)| !address.is_empty())
            .map(|(id, address)| (id, Endpoint::new(address, Some((chain_id, id)))));
        Self {
            validators: validators.collect(),
            trusted_set: config.trusted_set,
            stored_sets,
            has_been_current: false,
            reported_sets: None,
        }
    }

    /// Returns the sets of the validators' chain, which may be more than the stored ones.
    pub fn get_sets(&self) -> &SetHistory {
        self.reported_sets.as_ref().map_or(&self.stored_sets, |(sets, _)| sets)
    }

    /// Returns the validators' result at `preferred_height`. If they lack that, it returns their latest above `tip`.
    pub async fn fetch_trusted_result(
        &mut self,
        tip: &ChainPosition,
        preferred_height: u64,
    ) -> anyhow::Result<TrustedResult> {
        let committee = self.fetch_committee(tip).await?;
        if let Some(result) = self.fetch_result(&committee, preferred_height).await {
            return Ok(result);
        }
        let (mut tally, mut height) = (StakeTally::new(committee.clone()), u64::MAX);
        let add_report = |id, (reported_height, _)| {
            height = height.min(Some(reported_height).filter(|height| *height > tip.height)?);
            tally.add_report(id, ()).map(|()| height)
        };
        let result = match self.query_validators(|connection| fetch_block(connection, None), add_report).await
        {
            Some(height) => self.fetch_result(&committee, height).await,
            None => None,
        };
        result.with_context(|| {
            format!(
                "at most 1/3 of the stake of set {} reports one block above height {}; check validator_addresses, or \
                 add the last block that you trust to trusted_results",
                committee.get_set().number,
                tip.height
            )
        })
    }

    /// Returns the set whose stakes count. The stored sets may have retired, so a new archive without `trusted_set`
    /// relies on a majority of the addresses that the operator has listed.
    pub async fn fetch_committee(&mut self, tip: &ChainPosition) -> anyhow::Result<Arc<Committee>> {
        if self.reported_sets.as_ref().is_none_or(|(_, time)| time.elapsed() > SET_REPORT_LIFETIME) {
            let (genesis_sets, trusted_set) = (&self.stored_sets.copy_prefix(0), self.trusted_set);
            let fetch_sets = |connection: Connection| async move {
                let sets = genesis_sets.copy_prefix(0);
                connection.fetch_set_proofs(&sets).await.map(|_| sets)
            };
            let (listed_count, mut counts) = (self.validators.len(), HashMap::<Hash, usize>::new());
            let add_report = |_, sets: SetHistory| {
                let count = counts.entry(sets.get_latest().get_set().compute_hash()).or_default();
                *count += 1;
                (2 * *count > listed_count && trusted_set.is_none_or(|hash| sets.find_number(hash).is_some()))
                    .then(|| (sets, Instant::now()))
            };
            self.reported_sets = self.query_validators(fetch_sets, add_report).await;
        }
        if let Some((sets, _)) = &self.reported_sets {
            return Ok(sets.get_latest());
        }
        anyhow::ensure!(
            self.trusted_set.is_some() || self.has_been_current,
            "at most half of validator_addresses prove one validator set; set trusted_set to the hash that \
             `mesa admin validators` prints, or add the last block that you trust to trusted_results"
        );
        Ok(get_current_committee(&self.stored_sets, self.trusted_set, tip.slot))
    }

    async fn fetch_result(&mut self, committee: &Arc<Committee>, height: u64) -> Option<TrustedResult> {
        let mut tally = StakeTally::new(committee.clone());
        let add_report = |id, (_, result_hash)| tally.add_report(id, result_hash).copied();
        let result_hash =
            self.query_validators(|connection| fetch_block(connection, Some(height)), add_report).await?;
        Some(TrustedResult { height, result_hash })
    }

    /// Sends a request to every validator, and returns the first value that `add_report` derives from their answers.
    async fn query_validators<T, U, F: Future<Output = Result<T, ClientError>>>(
        &mut self,
        send_request: impl Fn(Connection) -> F + Copy,
        mut add_report: impl FnMut(ValidatorId, T) -> Option<U>,
    ) -> Option<U> {
        let mut requests = FuturesUnordered::from_iter(
            (self.validators.iter_mut())
                .map(|(id, endpoint)| async move { (*id, endpoint.run_request(send_request).await) }),
        );
        while let Some((id, answer)) = requests.next().await {
            if let Some(value) = answer.ok().and_then(|answer| add_report(id, answer)) {
                return Some(value);
            }
        }
        None
    }
}

/// Returns the height and the result hash of the block at `height`, or of the latest one, even from a stale validator.
async fn fetch_block(connection: Connection, height: Option<u64>) -> Result<(u64, Hash), ClientError> {
    let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
    let block = connection.read(&GetBlock { height }, options).await?.value;
    Ok((block.height, block.result_hash))
}
