//! Confirms a statement that has no proof with so many validators that one of them is honest.

use std::collections::BTreeSet;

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

    /// Runs `confirm` on every listed validator, and returns once those for which it is true hold over 1/3 of the stake.
    /// RPC does not authenticate a validator, so they count with the lowest stakes of the set.
    pub async fn confirm_by_stake(
        &self,
        confirm: impl AsyncFn(Connection) -> Result<bool, ClientError>,
    ) -> Result<(), ClientError> {
        let (expected, mut validators) = (self.count_required_validators().await?, BTreeSet::new());
        let confirm = &confirm;
        let ask_validator = |connection: Connection| async move {
            let node = connection.call(&GetStatus {}).await?.value.node;
            Ok((!node.is_archive && confirm(connection).await?).then_some(node.validator))
        };
        let indexes = 0..self.get_endpoints().get_count();
        let mut answers =
            FuturesUnordered::from_iter(indexes.map(|index| self.call_endpoint(index, &ask_validator)));
        while let Some(answer) = answers.next().await {
            validators.extend(answer.ok().flatten());
            if validators.len() >= expected {
                return Ok(());
            }
        }
        Err(ClientError::InvalidInput(format!(
            "{} of the listed validators confirm it, expected {expected}",
            validators.len()
        )))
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
