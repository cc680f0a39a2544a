//! Detects the proof of a set that only abandoned blocks have scheduled, while that set rejects the chain's certificates.

use mesa_crypto::Committee;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Confirmation, Hash, PublicKey, ValidatorId};

/// Whether only a peer's proof shows `committee`: it is not `trusted_set`, and the finalized state has not scheduled it.
pub(super) fn is_provisional(store: &ChainStore, committee: &Committee, trusted_set: Option<Hash>) -> bool {
    let governance = store.read_state(ReadLevel::Finalized).get_governance();
    governance.map_or(0, |governance| governance.set.number) < committee.get_set().number
        && trusted_set != Some(committee.get_set().compute_hash())
}

/// Lists the members of `latest` whose finalized chain has passed its start with other signers, although they prove no
/// later set. One honest member among them shows that only abandoned blocks have scheduled `latest`. The confirmations
/// alone do not, because the keys of a retired set can sign them.
pub(super) fn list_contradicting_members(
    latest: &Committee,
    confirmations: &[(PublicKey, Confirmation)],
) -> Vec<ValidatorId> {
    let contradictions = confirmations.iter().filter(|(_, confirmation)| {
        confirmation.vote.slot >= latest.get_set().start_slot
            && latest.verify_confirmation(confirmation).is_err()
    });
    contradictions.filter_map(|(key, _)| latest.find_validator(key)).collect()
}

#[cfg(test)]
mod tests {
    use mesa_crypto::{SigningKey, ValidatorKeys};
    use mesa_types::validator_set::Member;
    use mesa_types::{BlockId, Genesis, SignatureScheme, SigningDomain, Slot, ValidatorSet, Vote};

    use super::*;

    const SCHEME: SignatureScheme = SignatureScheme::Ed25519;

    fn sign_confirmation(committee: &Committee, keys: &ValidatorKeys, slot: u64) -> Confirmation {
        let (block_id, result_hash) = (BlockId([1; 32]), Hash::ZERO);
        let vote = Vote {
            slot: Slot(slot),
            block_id,
            result_hash,
            root_id: block_id,
            root_result_hash: result_hash,
        };
        let digest = committee.bind_digest(&vote.compute_digest(&committee.get_chain_id()));
        let share = keys.sign_share(SCHEME, SigningDomain::Vote, &digest);
        Confirmation { vote, signature: committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap() }
    }

    #[test]
    fn only_a_member_with_another_sets_confirmation_beyond_the_start_contradicts_a_set() {
        let [retired, member] = [1, 2].map(|seed| ValidatorKeys::new(SigningKey::from_seed([seed; 32])));
        let genesis = Genesis {
            version: 1,
            name: "test".into(),
            predecessor: None,
            rules_version: None,
            state_hash: Hash::ZERO,
            scheme: SCHEME,
            slot_duration_ms: 20,
            window_timeout_ms: 200,
            epoch_length_windows: 16,
            max_block_bytes: 1 << 20,
            validators: vec![retired.to_validator_info(1, SCHEME)],
        };
        let previous = Committee::new(&genesis).unwrap();
        let members = vec![Member { info: member.to_validator_info(1, SCHEME), address: Default::default() }];
        let set = ValidatorSet { number: 1, start_slot: Slot(640), members, ..previous.get_set().clone() };
        let latest = previous.with_proven_set(set).unwrap();
        for (case, sender, confirmation, expected_count) in [
            ("a contradiction", &member, sign_confirmation(&previous, &retired, 640), 1),
            ("a retired sender", &retired, sign_confirmation(&previous, &retired, 640), 0),
            ("a lagging member", &member, sign_confirmation(&previous, &retired, 639), 0),
            ("a running set", &member, sign_confirmation(&latest, &member, 640), 0),
        ] {
            let members = list_contradicting_members(&latest, &[(sender.get_public_key(), confirmation)]);
            assert_eq!(members.len(), expected_count, "{case}");
        }
    }
}
