//! Keeps a second process with one key from signing where the replies that its start needs (rule R2) do not: a validator
//! that is a quorum alone needs none, and in an overlay one neighbor can relay those of a quorum.

use std::time::Duration;

use mesa_crypto::Committee;
use mesa_network::NetworkHandle;
use mesa_replica::Topology;
use mesa_types::ValidatorId;

/// A peer that opens sockets, but has neither accepted nor refused the process after this time, counts as down.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);

/// Whether `validator` may start to sign, as far as its peers' handshakes after `uptime` show.
pub(crate) fn is_start_permitted(
    committee: &Committee,
    validator: ValidatorId,
    topology: Topology,
    network: &NetworkHandle,
    uptime: Duration,
) -> bool {
    let is_sole_quorum = committee.get_stake(validator) >= committee.get_quorum_stake();
    if !is_sole_quorum && matches!(topology, Topology::Mesh) {
        return true;
    }
    let peers = network.list_neighbors();
    let sum_stake = |is_counted: &dyn Fn(ValidatorId) -> bool| -> u64 {
        peers.iter().filter(|peer| is_counted(**peer)).map(|peer| committee.get_stake(*peer)).sum()
    };
    let (total_stake, accepting_stake) =
        (sum_stake(&|_| true), sum_stake(&|peer| network.is_connected(peer)));
    let refusing_stake = sum_stake(&|peer| network.is_key_in_use(peer));
    let is_decided = uptime >= HANDSHAKE_TIMEOUT || sum_stake(&|peer| !network.has_dial_result(peer)) == 0;
    if !is_sole_quorum {
        // Faulty validators may hold far more than 1/3 of the neighbors' stake.
        let [total, accepting, refusing] = [total_stake, accepting_stake, refusing_stake].map(u128::from);
        return 3 * accepting >= total || (is_decided && 3 * refusing <= 2 * total);
    }
    // One faulty peer must not keep the only process from starting.
    2 * accepting_stake >= total_stake || (is_decided && refusing_stake <= accepting_stake)
}

/// Ends a process that started while its neighbors were unreachable, if they return connected to another one.
pub(crate) struct NeighborCheck {
    /// Once a neighbor has accepted this process, faulty neighbors must not be able to end it.
    was_accepted: bool,
}

impl NeighborCheck {
    /// A process of a mesh cannot start in that way.
    pub fn new(genesis_validator_count: usize) -> Self {
        Self { was_accepted: Topology::from_validator_count(genesis_validator_count).get_grid().is_none() }
    }

    /// Fails if over 2/3 of the neighbors' stake refuses a process that `is_signing` although none has accepted it.
    pub fn check_refusals(
        &mut self,
        committee: &Committee,
        network: &NetworkHandle,
        is_signing: bool,
    ) -> anyhow::Result<()> {
        let (neighbors, refusing_peers) = (network.list_neighbors(), network.list_refusing_peers());
        let get_stake = |peer: &ValidatorId| u128::from(committee.get_stake(*peer));
        let refusing_stake =
            neighbors.iter().filter(|peer| refusing_peers.contains(peer)).map(get_stake).sum();
        self.was_accepted |= neighbors.iter().any(|peer| network.is_connected(*peer));
        self.check_stake(is_signing, refusing_stake, neighbors.iter().map(get_stake).sum())
    }

    fn check_stake(&self, is_signing: bool, refusing_stake: u128, total_stake: u128) -> anyhow::Result<()> {
        anyhow::ensure!(
            !is_signing || self.was_accepted || 3 * refusing_stake <= 2 * total_stake,
            "another process with this validator's key is connected to {refusing_stake} of its neighbors' stake of {total_stake}; run only one of the two"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_end_only_a_signing_process_that_no_neighbor_has_accepted() {
        let cases = [(false, true, 5), (false, true, 4), (false, false, 6), (true, true, 6)];
        let is_ended = cases.map(|(was_accepted, is_signing, refusing_stake)| {
            NeighborCheck { was_accepted }.check_stake(is_signing, refusing_stake, 6).is_err()
        });
        assert_eq!(is_ended, [true, false, false, false]);
    }
}
