//! Keeps a second process with the key of a validator that is a quorum alone from signing. Any other validator needs
//! replies for its start (rule R2), which a refused process does not get.

use std::time::Duration;

use mesa_crypto::Committee;
use mesa_network::NetworkHandle;
use mesa_types::ValidatorId;

/// A peer that has neither accepted nor refused the process after this time counts as down.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether `validator` may start to sign, as far as its peers' handshakes after `uptime` show.
pub(crate) fn is_start_permitted(
    committee: &Committee,
    validator: ValidatorId,
    network: &NetworkHandle,
    uptime: Duration,
) -> bool {
    if committee.get_stake(validator) < committee.get_quorum_stake() {
        return true;
    }
    let peers = network.list_neighbors();
    let sum_stake = |is_counted: &dyn Fn(ValidatorId) -> bool| -> u64 {
        peers.iter().filter(|peer| is_counted(**peer)).map(|peer| committee.get_stake(*peer)).sum()
    };
    let (total_stake, accepting_stake) =
        (sum_stake(&|_| true), sum_stake(&|peer| network.is_connected(peer)));
    let refusing_stake = sum_stake(&|peer| network.is_key_in_use(peer));
    // One faulty peer must not keep the only process from starting.
    2 * accepting_stake >= total_stake || (uptime >= HANDSHAKE_TIMEOUT && refusing_stake <= accepting_stake)
}
