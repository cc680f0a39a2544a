//! Collecting real Ed25519 and BLS signatures.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::validator_set::wrap_assets_root;
use mesa_types::{
    BlockResult, Confirmation, Hash, SetOpening, SetProof, Slot, ValidatorId, ValidatorSet, Vote,
};

/// Starts a network in which the core has acked the first block.
fn start_with_block(scheme: mesa_types::SignatureScheme, validator_count: usize) -> (Harness, Ack) {
    let mut harness = Harness::start(scheme, validator_count);
    let proposal = harness.sign_block(&harness.build_template(4, None), 10);
    assert!(has_ack(&harness.receive_proposal(&proposal)));
    (harness, build_ack(&proposal))
}

#[test]
fn quorums_of_acks_and_votes_confirm_a_block() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        assert_eq!(
            find_vote(&harness.receive_message(1, Message::Ack(harness.sign_statement(1, ack)))),
            None
        );
        let vote =
            find_vote(&harness.receive_message(2, Message::Ack(harness.sign_statement(2, ack)))).unwrap();
        harness.receive_message(1, Message::Vote(harness.sign_statement(1, vote)));
        harness.receive_message(1, Message::Vote(harness.sign_statement(1, vote)));
        assert_eq!(harness.core.get_status().confirmed_height, 0);
        harness.receive_message(3, Message::Vote(harness.sign_statement(3, vote)));
        assert_eq!(harness.core.get_status().confirmed_height, 1);
    }
}

#[test]
fn an_invalid_share_is_traced_and_does_not_shadow_the_real_one() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        let PartialSignature::Share(_, share) = harness.sign_statement(3, ack).signature else {
            unreachable!()
        };
        harness.receive_message(
            3,
            Message::Ack(Signed {
                statement: ack,
                signature: PartialSignature::Share(ValidatorId(2), share),
            }),
        );
        assert_eq!(
            find_vote(&harness.receive_message(1, Message::Ack(harness.sign_statement(1, ack)))),
            None
        );
        assert_eq!(harness.core.get_status().counters.invalid_signature_count, 1);
        assert!(
            find_vote(&harness.receive_message(2, Message::Ack(harness.sign_statement(2, ack)))).is_some()
        );
    }
}

#[test]
fn relayed_aggregates_combine_without_counting_a_signer_twice() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 10);
        let mut relay = |from, signers| {
            let signature = PartialSignature::Aggregate(harness.aggregate_shares(signers, ack));
            find_vote(&harness.receive_message(from, Message::Ack(Signed { statement: ack, signature })))
                .is_some()
        };
        assert!(!relay(1, 1..5));
        assert!(!relay(2, 2..5));
        assert!(!relay(5, 5..6));
        assert!(relay(5, 5..7));
    }
}

#[test]
fn a_certificate_below_the_quorum_is_refused_and_mutes_its_sender() {
    for scheme in SCHEMES {
        let (mut harness, ack) = start_with_block(scheme, 4);
        let [partial, whole] = [1..3, 1..4]
            .map(|signers| Arc::new(BlockCertificate::Acks(ack, harness.aggregate_shares(signers, ack))));
        harness.receive_message(1, Message::Certificate(partial));
        harness.receive_message(1, Message::Certificate(whole.clone()));
        assert_eq!(harness.core.get_status().certified_slot, Slot::GENESIS);
        harness.receive_message(2, Message::Certificate(whole));
        assert_eq!(harness.core.get_status().certified_slot, ack.slot);
    }
}

#[test]
fn timeouts_with_different_high_slots_form_one_certificate() {
    for scheme in SCHEMES {
        // Without W4, the core signs no TIMEOUT of its own, so all three peers are needed.
        let mut harness = Harness::new(scheme, 4, |config| config.uses_early_timeouts = false).finish_start();
        let certificate = harness.build_certificate(&harness.sign_block(&harness.build_template(4, None), 0));
        let genesis = Arc::new(BlockCertificate::Genesis(harness.get_genesis_id()));
        let mut send_timeout = |signer, high_slot, certificate: &Arc<BlockCertificate>| {
            let timeout = harness.sign_statement(signer, Timeout { window: 1, high_slot: Slot(high_slot) });
            harness.receive_message(signer, Message::Timeout(timeout, certificate.clone()));
            harness.core.get_status().window
        };
        assert_eq!(send_timeout(1, 3, &genesis), 1);
        assert_eq!(send_timeout(2, 4, &certificate), 1);
        assert_eq!(send_timeout(3, 5, &certificate), 1, "no certificate backs slot 5");
        assert_eq!(send_timeout(3, 3, &genesis), 2);
    }
}

const NEXT_SET_SLOT: Slot = Slot(640);

/// Builds the proof of a set without validator 1, from a confirmation by `signers` at `slot`.
fn build_set_proof(harness: &Harness, signers: std::ops::Range<u16>, slot: Slot) -> SetProof {
    let mut set =
        ValidatorSet { number: 1, start_slot: NEXT_SET_SLOT, ..harness.protocol.get_latest_set().clone() };
    set.members[1].info.stake = 0;
    prove_set(harness, set, signers, slot)
}

/// Builds the proof of `set` from a confirmation by `signers` at `slot`, under the core's latest set.
fn prove_set(harness: &Harness, set: ValidatorSet, signers: std::ops::Range<u16>, slot: Slot) -> SetProof {
    let mut opening = SetOpening::default();
    opening.commitment.assets.root = wrap_assets_root(&Hash::ZERO, &Hash::ZERO, &set.compute_hash());
    let (block_id, state_hash) = (harness.get_genesis_id(), opening.commitment.compute_hash());
    let first =
        BlockResult { parent_result_hash: Hash::ZERO, block_id, state_hash, receipts_hash: Hash::ZERO };
    let root = BlockResult { parent_result_hash: first.compute_hash(), ..first };
    let vote = Vote {
        slot,
        block_id,
        result_hash: Hash::ZERO,
        root_id: block_id,
        root_result_hash: root.compute_hash(),
    };
    let signature = sign_under_set(harness, harness.core.get_protocol().get_latest_set(), signers, vote);
    SetProof { set, opening, results: vec![first, root], confirmation: Confirmation { vote, signature } }
}

fn sign_under_set<S: Statement>(
    harness: &Harness,
    set: &ValidatorSet,
    signers: std::ops::Range<u16>,
    statement: S,
) -> mesa_types::QuorumSignature {
    let digest = statement.compute_digest(&harness.protocol.get_chain_id());
    let select_set = |signer| harness.build_authenticator(signer).select_set(set).unwrap();
    let sign_share = |signer| {
        PartialSignature::Share(ValidatorId(signer), select_set(signer).sign_share(S::DOMAIN, &digest))
    };
    let shares = Vec::from_iter(signers.map(sign_share));
    select_set(0).combine_parts(&Vec::from_iter(&shares)).unwrap()
}

/// Builds a certificate for [`NEXT_SET_SLOT`] that all four validators sign under `set`.
fn certify_under_set(harness: &Harness, set: &ValidatorSet) -> Arc<BlockCertificate> {
    let ack = Ack { slot: NEXT_SET_SLOT, block_id: mesa_types::BlockId([1; 32]) };
    Arc::new(BlockCertificate::Acks(ack, sign_under_set(harness, set, 0..4, ack)))
}

#[test]
fn only_an_intact_set_proof_is_adopted() {
    for scheme in SCHEMES {
        let mut harness = Harness::start(scheme, 4);
        let valid = build_set_proof(&harness, 1..4, Slot(100));
        let mutations: [fn(&mut SetProof); 6] = [
            |proof| proof.set.members[2].info.stake += 1,
            |proof| proof.set.start_slot.0 += 64,
            |proof| proof.opening.commitment.global.min_fee += 1,
            |proof| proof.results[0].receipts_hash.0[0] ^= 1,
            |proof| proof.results.truncate(1),
            |proof| proof.results.clear(),
        ];
        let mut proofs = vec![valid.clone(); mutations.len()];
        proofs.iter_mut().zip(mutations).for_each(|(proof, mutate)| mutate(proof));
        proofs.extend([
            build_set_proof(&harness, 2..4, Slot(100)),
            build_set_proof(&harness, 1..4, NEXT_SET_SLOT),
        ]);
        for (index, proof) in proofs.into_iter().enumerate() {
            harness.handle_input(Input::SetProof(proof.into()));
            assert_eq!(harness.core.get_protocol().get_latest_set().number, 0, "proof {index} was adopted");
        }
        harness.handle_input(Input::SetProof(SetProof::decode(&valid.encode()).unwrap().into()));
        assert_eq!(*harness.core.get_protocol().get_latest_set(), valid.set);
    }
}

#[test]
fn a_certificate_is_valid_only_under_the_set_that_signed_it() {
    for scheme in SCHEMES {
        let mut harness = Harness::start(scheme, 4);
        let proof = Arc::new(build_set_proof(&harness, 1..4, Slot(100)));
        let [old, new] = [harness.protocol.get_latest_set(), &proof.set]
            .map(|set| Message::Certificate(certify_under_set(&harness, set)));
        let outputs = harness.receive_message(2, new.clone());
        assert!(matches!(
            outputs[..],
            [Output::Send { to: ValidatorId(2), message: Message::SetRequest { number: 1 } }]
        ));
        harness.receive_message(2, Message::SetProof(proof));
        harness.receive_message(3, old);
        assert_eq!(harness.core.get_status().certified_slot, Slot::GENESIS);
        harness.receive_message(2, new);
        assert_eq!(harness.core.get_status().certified_slot, NEXT_SET_SLOT);
    }
}

#[test]
fn restart_replies_of_an_unknown_set_give_no_fence() {
    let mut harness = Harness::start(mesa_types::SignatureScheme::Ed25519, 4);
    harness.core = harness.restore_state(Restore::from_genesis(&harness.protocol, None)).unwrap();
    let certificate = certify_under_set(&harness, &build_set_proof(&harness, 1..4, Slot(100)).set);
    let reply = StartupReply {
        nonce: NONCE,
        certificate,
        timeout_certificate: None,
        history: SignedHistory::default(),
    };
    for peer in 1..4 {
        harness.receive_message(peer, Message::StartupReply(Arc::new(reply.clone())));
    }
    assert_eq!(harness.core.get_status().recovery, RecoveryPhase::CollectingReplies);
    (1..4).for_each(|peer| {
        harness.advance_time(1_000);
        harness.reply_to_restart(peer)
    });
    assert_eq!(harness.core.get_status().recovery, RecoveryPhase::AwaitingCertificate { fence: 2 });
}

/// Removes validators 1 to 3, a quorum of the genesis set, and then gives their ids to new keys with 3% of stake.
fn reassign_ids(harness: &mut Harness) {
    let mut set = harness.protocol.get_latest_set().clone();
    let infos = build_genesis(mesa_types::SignatureScheme::Ed25519, &[100, 0, 0, 0, 1, 1, 1]).validators;
    for indexes in [[0, 1, 2, 3], [0, 4, 5, 6]] {
        let slot = Slot(set.start_slot.0 + 100);
        (set.number, set.start_slot) = (set.number + 1, Slot(set.start_slot.0 + NEXT_SET_SLOT.0));
        set.members.iter_mut().zip(indexes).for_each(|(member, index)| member.info = infos[index].clone());
        harness.handle_input(Input::SetProof(prove_set(harness, set.clone(), 0..4, slot).into()));
    }
    assert_eq!(harness.core.get_protocol().get_latest_set().number, 2);
}

#[test]
fn restart_replies_of_reassigned_ids_have_no_stake_of_their_former_holders() {
    let mut harness = Harness::start(mesa_types::SignatureScheme::Ed25519, 4);
    harness.core = harness.restore_state(Restore::from_genesis(&harness.protocol, None)).unwrap();
    reassign_ids(&mut harness);
    (1..4).for_each(|peer| harness.reply_to_restart(peer));
    assert_eq!(harness.core.get_status().recovery, RecoveryPhase::CollectingReplies);
}

#[test]
fn read_replies_of_reassigned_ids_have_no_stake_of_their_former_holders() {
    let mut harness = Harness::start(mesa_types::SignatureScheme::Ed25519, 4);
    reassign_ids(&mut harness);
    let outputs = harness.handle_input(Input::ReadBarrier { request: 1 });
    assert!(matches!(list_broadcasts(&outputs)[..], [Message::RootRequest { nonce: NONCE }]));
    for peer in 1..4 {
        let outputs = harness.receive_message(peer, Message::RootReply { nonce: NONCE, root_height: 0 });
        assert!(!outputs.iter().any(|output| matches!(output, Output::ReadReady { .. })));
    }
}

/// The block's certificate can appear at any time, and windows must then remain in which to finalize the block.
#[test]
fn an_acked_change_without_a_certificate_lengthens_the_windows_before_its_start() {
    for schedules_set in [false, true] {
        let (mut harness, Ack { block_id, .. }) = start_with_block(mesa_types::SignatureScheme::Ed25519, 4);
        if schedules_set {
            harness.handle_input(Input::SetScheduled { block_id, start_slot: NEXT_SET_SLOT });
        }
        let (window, high_slot) = (window::get_window(NEXT_SET_SLOT) - 50, Slot::GENESIS);
        let groups = vec![(high_slot, harness.aggregate_shares(1..4, Timeout { window, high_slot }))];
        let certificate = BlockCertificate::Genesis(harness.get_genesis_id());
        let proof = Arc::new(TimeoutCertificate { window, groups, certificate });
        harness.receive_message(1, Message::TimeoutCertificate(proof));
        harness.advance_time(10_000);
        assert_eq!(harness.core.get_status().counters.timeout_count, u64::from(!schedules_set));
        harness.advance_time(20_000);
        assert_eq!(harness.core.get_status().counters.timeout_count, 1);
    }
}
