//! Names the validators that misbehave or fail, as this validator sees them.

use std::collections::BTreeMap;
use std::time::Duration;

use mesa_api::{ValidatorCondition, ValidatorFinding};
use mesa_types::ValidatorId;

use super::Monitor;
use crate::node::ValidatorNode;

/// A lost connection or a delay is reported after this many consecutive observations, so a start names nobody.
const MIN_TRANSIENT_OBSERVATION_COUNT: u32 = 3;
/// A peer counts as vetoing for this many window timeouts after its last veto.
const VETO_LIFETIME_WINDOW_TIMEOUTS: u32 = 15;

pub(super) fn list_vetoing_validators(node: &ValidatorNode) -> Vec<ValidatorId> {
    let window_timeout = Duration::from_millis(node.membership.identity.genesis.window_timeout_ms);
    node.health.list_vetoing_validators(window_timeout * VETO_LIFETIME_WINDOW_TIMEOUTS)
}

/// Lists the conditions that hold now.
pub(super) fn observe_findings(monitor: &Monitor) -> Vec<ValidatorFinding> {
    let (node, committee) = (&monitor.node, monitor.node.get_committee());
    let mut down = node.peer_sender.network.list_neighbors();
    // A scheduled member counts too, because `submit-approvals` relies on this finding from the set's first slot.
    let latest = node.membership.identity.sets.get_latest();
    let is_member = |peer| committee.get_stake(peer) > 0 || latest.get_stake(peer) > 0;
    down.retain(|peer| is_member(*peer) && !node.peer_sender.network.is_connected(*peer));
    let (mut late, demoted) = node.health.list_slow_leaders();
    late.retain(|peer| !down.contains(peer));
    let proven = monitor.evidence.list_proofs().into_iter().map(|(validator, offense, _)| {
        let condition = match offense.is_equivocation() {
            true => ValidatorCondition::Equivocating,
            false => ValidatorCondition::Dissenting,
        };
        ValidatorFinding { validator, condition }
    });
    let observed = [
        (ValidatorCondition::Vetoing, list_vetoing_validators(node)),
        (ValidatorCondition::Lagging, late),
        (ValidatorCondition::Demoted, demoted),
        (ValidatorCondition::Down, down),
    ];
    let observed = observed.into_iter().flat_map(|(condition, validators)| {
        validators.into_iter().map(move |validator| ValidatorFinding { validator, condition })
    });
    proven.chain(observed).collect()
}

/// Debounces findings, and logs when each begins and ends.
#[derive(Default)]
pub(super) struct FindingTracker {
    /// The number of consecutive observations of each current finding.
    observation_counts: BTreeMap<ValidatorFinding, u32>,
    reported: Vec<ValidatorFinding>,
}

impl FindingTracker {
    /// Returns the findings to report, in ascending order.
    pub fn update_findings(&mut self, observed: Vec<ValidatorFinding>) -> Vec<ValidatorFinding> {
        let count_observation = |finding| {
            (finding, self.observation_counts.get(&finding).map_or(1, |count| count.saturating_add(1)))
        };
        self.observation_counts = observed.into_iter().map(count_observation).collect();
        let is_reportable = |(finding, count): &(&ValidatorFinding, &u32)| {
            let is_transient =
                matches!(finding.condition, ValidatorCondition::Lagging | ValidatorCondition::Down);
            !is_transient || **count >= MIN_TRANSIENT_OBSERVATION_COUNT
        };
        let current: Vec<_> =
            self.observation_counts.iter().filter(is_reportable).map(|(finding, _)| *finding).collect();
        for ValidatorFinding { validator, condition } in list_missing(&current, &self.reported) {
            tracing::warn!(%validator, "validator {validator} is {}", condition.get_name());
        }
        for ValidatorFinding { validator, condition } in list_missing(&self.reported, &current) {
            tracing::info!(%validator, "validator {validator} is no longer {}", condition.get_name());
        }
        self.reported.clone_from(&current);
        current
    }
}

/// Lists the `findings` that are not in the sorted `others`.
fn list_missing(findings: &[ValidatorFinding], others: &[ValidatorFinding]) -> Vec<ValidatorFinding> {
    findings.iter().copied().filter(|finding| others.binary_search(finding).is_err()).collect()
}

#[cfg(test)]
mod tests {
    use mesa_types::ValidatorId;

    use super::*;

    #[test]
    fn only_transient_conditions_need_consecutive_observations() {
        let [proven, down] = [ValidatorCondition::Equivocating, ValidatorCondition::Down]
            .map(|condition| ValidatorFinding { validator: ValidatorId(2), condition });
        let mut tracker = FindingTracker::default();
        assert_eq!(tracker.update_findings(vec![down, proven, proven]), [proven]);
        assert_eq!(tracker.update_findings(vec![down]), []);
        assert_eq!(tracker.update_findings(vec![]), []);
        assert_eq!(tracker.update_findings(vec![down]), []);
        assert_eq!(tracker.update_findings(vec![down]), []);
        assert_eq!(tracker.update_findings(vec![down]), [down]);
        assert_eq!(tracker.update_findings(vec![]), []);
    }
}
