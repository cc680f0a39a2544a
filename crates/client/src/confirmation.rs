//! Confirms a statement that has no proof with so many validators that one of them is honest.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::ReadOptions;

use crate::response_signers::ResponseSigners;
use crate::{Client, ClientError, Connection};

/// Returns the lowest number of validators that hold over 1/3 of `stakes`, whichever they are.
fn count_required_validators(mut stakes: Vec<u64>) -> usize {
    stakes.retain(|stake| *stake > 0);
    stakes.sort_unstable();
    let (total_stake, mut stake_sum) = (stakes.iter().sum::<u64>(), 0);
    let is_insufficient = |stake: &&u64| {
        stake_sum += **stake;
        stake_sum <= total_stake / 3
    };
    stakes.iter().take_while(is_insufficient).count() + 1
}

impl Client {
    /// Returns the lowest number of current validators that hold over 1/3 of the stake, whichever they are.
    pub async fn count_required_validators(&self) -> Result<usize, ClientError> {
        // The proof fetches the sets up to its slot. It may be old, so that slot does not select the set.
        self.get_verified_catalog(ReadOptions::CONFIRMED).await?;
        if !self.get_options().trusts_node {
            self.poll_sets_of_all_nodes().await;
        }
        Ok(count_required_validators(self.get_set_history().get_latest().get_stakes().to_vec()))
    }

    /// Runs `confirm` on every listed node, and returns once the validators for which it is true hold over 1/3 of the
    /// stake. A validator counts if it has signed each of its responses, and with the lowest stakes of the set. With
    /// `trusts_node`, one node suffices unless another contradicts it. `subject` names the statement in the error.
    pub async fn confirm_by_stake(
        &self,
        subject: &str,
        confirm: impl AsyncFn(Connection) -> Result<bool, ClientError>,
    ) -> Result<(), ClientError> {
        self.count_required_validators().await?;
        self.collect_verdicts(subject, |connection| confirm(connection)).await
    }

    /// Like [`Self::confirm_by_stake`], with the latest set that the client has.
    pub(crate) async fn collect_verdicts<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        subject: &str,
        confirm: impl Fn(Connection) -> F,
    ) -> Result<(), ClientError> {
        let committee = &self.get_set_history().get_latest();
        let stakes = committee.get_stakes().to_vec();
        let (required_count, mut validators) = (count_required_validators(stakes), BTreeSet::new());
        let confirm = &confirm;
        let ask_node = |connection: Connection| async move {
            let signers = ResponseSigners::new(committee.clone());
            let connection = connection.with_signers(Some(signers.clone()));
            let is_confirmed = confirm(connection.clone()).await?;
            Ok((signers.identify_validator(&connection).await.unwrap_or(None), is_confirmed))
        };
        // A node that is listed twice could report two ids.
        let indexes = BTreeMap::from_iter(self.list_addresses().into_iter().zip(0..)).into_values();
        let mut answers =
            FuturesUnordered::from_iter(indexes.map(|index| self.call_endpoint(index, &ask_node)));
        let mut verdicts = BTreeSet::new();
        while let Some(answer) = answers.next().await {
            let Ok((validator, is_confirmed)) = answer else { continue };
            verdicts.insert(is_confirmed);
            validators.extend(validator.filter(|_| is_confirmed));
            if validators.len() >= required_count {
                return Ok(());
            }
        }
        if self.get_options().trusts_node && verdicts == BTreeSet::from([true]) {
            return Ok(());
        }
        Err(ClientError::from_insufficient_stake(subject, validators.len(), required_count))
    }
}

impl ClientError {
    /// Reports that `subject` has no proof, and that too few validators confirm it.
    pub fn from_insufficient_stake(subject: &str, validator_count: usize, required_count: usize) -> Self {
        Self::InvalidInput(format!(
            "no proof shows {subject}, and {validator_count} of the listed validators confirm it, expected \
             {required_count} (over 1/3 of the stake); list more validators of a release after 0.4.0 or, if you trust the \
             answering node, pass --trust-node (a program sets trusts_node)"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn required_validators_hold_over_a_third_with_the_lowest_stakes() {
        let sets = [vec![5], vec![1; 3], vec![1; 4], vec![1; 40], vec![0, 0, 1, 1], vec![10, 1, 1, 1]];
        assert_eq!(sets.map(count_required_validators), [1, 2, 2, 14, 1, 4]);
    }
}
