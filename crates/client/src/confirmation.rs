//! Confirms a statement that has no proof with so many validators that one of them is honest.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::ReadOptions;
use mesa_api::methods::GetStatus;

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
        // The proof settles the set of its slot.
        let slot = self.get_verified_catalog(ReadOptions::CONFIRMED).await?.context.slot;
        let committee = self.get_set_history().get_committee(slot);
        let stakes = committee.get_set().members.iter().map(|member| member.info.stake);
        Ok(count_required_validators(stakes.collect()))
    }

    /// Runs `confirm` on every listed node, and returns once the validators for which it is true hold over 1/3 of the
    /// stake. RPC does not authenticate a validator, so they count with the lowest stakes of the set. With
    /// `trusts_node`, one node suffices unless another contradicts it. `subject` names the statement in the error.
    pub async fn confirm_by_stake(
        &self,
        subject: &str,
        confirm: impl AsyncFn(Connection) -> Result<bool, ClientError>,
    ) -> Result<(), ClientError> {
        let (required_count, mut validators) = (self.count_required_validators().await?, BTreeSet::new());
        let confirm = &confirm;
        let ask_node = |connection: Connection| async move {
            Ok((connection.call(&GetStatus {}).await?.value.node, confirm(connection).await?))
        };
        // A node that is listed twice could report two ids.
        let indexes = BTreeMap::from_iter(self.list_addresses().into_iter().zip(0..)).into_values();
        let mut answers =
            FuturesUnordered::from_iter(indexes.map(|index| self.call_endpoint(index, &ask_node)));
        let mut verdicts = BTreeSet::new();
        while let Some(answer) = answers.next().await {
            let Ok((node, is_confirmed)) = answer else { continue };
            verdicts.insert(is_confirmed);
            validators.extend((is_confirmed && !node.is_archive).then_some(node.validator));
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
             {required_count} (over 1/3 of the stake); list more validators or, if you trust the answering node, pass \
             --trust-node (a program sets trusts_node)"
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
