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
