//! Finds a result that validators with over 1/3 of the current stake have, to which a catch-up links its blocks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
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
use crate::sets::StoredSets;

/// The validators are asked for their sets again after this time.
const SET_REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// The sets that several validators have proven.
struct SetReport {
    sets: SetHistory,
    /// The highest confirmed slot of those validators.
    slot: Slot,
    time: Instant,
    /// Whether they are most of the listed ones.
    has_majority: bool,
}

pub(crate) struct TipFinder {
    validators: Vec<(ValidatorId, Endpoint)>,
    trusted_set: Option<Hash>,
    stored_sets: Arc<StoredSets>,
    report: Option<SetReport>,
}

impl TipFinder {
    pub fn new(config: &GatewayConfig, stored_sets: Arc<StoredSets>) -> Self {
        let chain_id = stored_sets.history.get_latest().get_chain_id();
        let validators = ((0..).map(ValidatorId).zip(&config.validator_addresses))
            .filter(|(_, address)| !address.is_empty())
            .map(|(id, address)| (id, Endpoint::new(address, Some((chain_id, id)))));
        Self { validators: validators.collect(), trusted_set: config.trusted_set, stored_sets, report: None }
    }

    /// Returns the sets of the validators' chain, which may be more than the stored ones.
    pub fn get_sets(&self) -> &SetHistory {
        self.report.as_ref().map_or(&self.stored_sets.history, |report| &report.sets)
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

    /// Returns the latest set that may have started on the validators' chain. `slot` is that of the own chain.
    pub fn find_current_committee(&self, slot: Slot) -> Arc<Committee> {
        match &self.report {
            Some(report) => get_current_committee(&report.sets, self.trusted_set, report.slot),
            None => get_current_committee(&self.stored_sets.history, self.trusted_set, slot),
        }
    }

    /// Returns the set whose stakes count. The stored sets may have retired, so a new archive without `trusted_set`
    /// relies on a majority of the addresses that the operator has listed.
    pub async fn fetch_committee(&mut self, tip: &ChainPosition) -> anyhow::Result<Arc<Committee>> {
        let is_trusted =
            self.trusted_set.is_some() || self.stored_sets.has_been_current.load(Ordering::Relaxed);
        let stored_committee =
            is_trusted.then(|| get_current_committee(&self.stored_sets.history, self.trusted_set, tip.slot));
        if self
            .report
            .as_ref()
            .is_none_or(|report| !report.has_majority || report.time.elapsed() > SET_REPORT_LIFETIME)
        {
            self.report = self.fetch_set_report(stored_committee.clone()).await;
        }
        let report = self.report.as_ref().filter(|report| report.has_majority);
        report.map(|report| report.sets.get_latest()).or(stored_committee).context(
            "at most half of validator_addresses prove one validator set; set trusted_set to the hash that \
             `mesa admin validators` prints, or add the last block that you trust to trusted_results",
        )
    }

    /// Returns the sets that most of the listed validators prove, or else the successors of the stored sets that over
    /// 1/3 of the stake of `stored_committee` proves.
    async fn fetch_set_report(&mut self, stored_committee: Option<Arc<Committee>>) -> Option<SetReport> {
        let (genesis_sets, trusted_set) = (&self.stored_sets.history.copy_prefix(0), self.trusted_set);
        let fetch_sets = |connection: Connection| async move {
            let sets = genesis_sets.copy_prefix(0);
            connection.fetch_set_proofs(&sets).await?;
            let response = connection.read(&GetBlock { height: None }, build_read_options()).await;
            Ok((sets, response.map_or(Slot(u64::MAX), |response| response.context.slot)))
        };
        let stored_hash = self.stored_sets.history.get_latest().get_set().compute_hash();
        let (listed_count, mut counts) = (self.validators.len(), HashMap::<Hash, (usize, Slot)>::new());
        let (mut tally, mut stake_report) = (stored_committee.map(StakeTally::new), None);
        let add_report = |id, (sets, slot): (SetHistory, Slot)| {
            trusted_set.is_none_or(|hash| sets.find_number(hash).is_some()).then_some(())?;
            let hash = sets.get_latest().get_set().compute_hash();
            let (count, max_slot) = counts.entry(hash).or_insert((0, slot));
            (*count, *max_slot) = (*count + 1, slot.max(*max_slot));
            let has_majority = 2 * *count > listed_count;
            let report = SetReport { sets, slot: *max_slot, time: Instant::now(), has_majority };
            if has_majority {
                return Some(report);
            }
            if report.sets.find_number(stored_hash).is_some()
                && tally.as_mut()?.add_report(id, hash) == Some(&hash)
            {
                stake_report = Some(report);
            }
            None
        };
        self.query_validators(fetch_sets, add_report).await.or(stake_report)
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

/// With these options, a stale validator answers too.
fn build_read_options() -> ReadOptions {
    ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS)
}

/// Returns the height and the result hash of the block at `height`, or of the latest one.
async fn fetch_block(connection: Connection, height: Option<u64>) -> Result<(u64, Hash), ClientError> {
    let block = connection.read(&GetBlock { height }, build_read_options()).await?.value;
    Ok((block.height, block.result_hash))
}
