//! What one Byzantine peer can make a validator verify or re-run.

mod common;

use std::sync::Arc;

use common::*;
use mesa_consensus::*;
use mesa_types::{BlockId, Hash, SignatureScheme, Slot, ValidatorId};

const INPUTS_PER_MILLISECOND: u64 = 4;
const INPUT_COUNT: u32 = 2_000;

fn start() -> Harness {
    Harness::start(SignatureScheme::Ed25519, 7)
}

/// Sends the inputs of `build_input` for one second, and returns how many of them the budget did not refuse.
fn count_admitted(harness: &mut Harness, build_input: impl Fn(&Harness, u64) -> Input) -> u64 {
    let input_count = 1_000 * INPUTS_PER_MILLISECOND;
    for index in 0..input_count {
        harness.now += std::time::Duration::from_millis(1) / INPUTS_PER_MILLISECOND as u32;
        harness.handle_input(build_input(harness, index));
    }
    input_count - harness.core.get_status().counters.over_budget_count
}

/// Returns a correctly signed block whose parent does not exist.
fn sign_orphan(harness: &Harness, index: u64) -> Proposal {
    let parent_id = BlockId(Hash::digest(&[&index.to_le_bytes()]).0);
    harness.sign_block(&BlockTemplate { parent_id, ..harness.build_template(400, None) }, 0)
}

fn attach_forged_certificate(harness: &Harness, proposal: Proposal) -> Proposal {
    let ack = build_ack(&proposal);
    let forged =
        BlockCertificate::Acks(Ack { slot: Slot(1_000), ..ack }, harness.aggregate_shares(1..7, ack));
    Proposal {
        proofs: Arc::new(Proofs { certificate: Some(Arc::new(forged)), ..Proofs::default() }),
        ..proposal
    }
}

#[test]
fn a_forged_leader_signature_is_verified_once_a_second_and_before_the_proofs() {
    let mut harness = start();
    let signed = attach_forged_certificate(&harness, sign_orphan(&harness, 0));
    let proposal = Proposal { leader: ValidatorId((signed.leader.0 + 1) % 7), ..signed };
    let build_input = |_: &Harness, _| Input::Proposal { from: ValidatorId(1), proposal: proposal.clone() };
    assert_eq!(count_admitted(&mut harness, build_input), 2);
    assert_eq!(harness.core.get_status().counters.invalid_signature_count, 2);
}

#[test]
fn signed_blocks_that_cannot_join_the_tree_are_limited_to_two_per_slot() {
    let build_input = |harness: &Harness, index| Input::Proposal {
        from: ValidatorId(1),
        proposal: sign_orphan(harness, index),
    };
    let mut harness = start();
    count_admitted(&mut harness, build_input);
    // Beyond the burst of 60 blocks, 100 fit into 50 slots. Each of the others was refused unverified.
    assert!(harness.core.get_status().counters.over_budget_count >= 4_000 - 161);
    assert_eq!(harness.core.get_status().counters.invalid_signature_count, 0);
}

#[test]
fn invalid_proofs_cost_their_server_its_proofs_but_not_its_blocks_or_messages() {
    let mut harness = start();
    let first = attach_forged_certificate(&harness, harness.sign_block(&harness.build_template(4, None), 0));
    count_admitted(&mut harness, |_, _| Input::Proposal { from: ValidatorId(1), proposal: first.clone() });
    assert_eq!(harness.core.get_status().counters.invalid_signature_count, 12);
    let second = harness.sign_block(&harness.build_template(5, Some(&first)), 0);
    assert!(has_ack(&harness.receive_proposal(&second)));
    harness.receive_message(1, Message::Certificate(harness.build_certificate(&second)));
    assert_eq!(harness.core.get_status().certified_slot, Slot(5));
}

#[test]
fn invalid_aggregates_are_verified_ten_times_a_second() {
    let mut harness = start();
    let ack = Ack { slot: Slot(4), block_id: BlockId::ZERO };
    let signature = PartialSignature::Aggregate(harness.aggregate_shares(1..7, ack));
    let build_input = |_: &Harness, index| {
        let signed = Signed { statement: Ack { slot: Slot(5 + index), ..ack }, signature: signature.clone() };
        Input::Message { from: ValidatorId(1), message: Message::Ack(signed) }
    };
    assert!(count_admitted(&mut harness, build_input) <= 12);
}

#[test]
fn a_timeout_certificate_with_a_redundant_group_is_refused() {
    for (extra_signers, is_valid) in [(1..2, false), (6..7, true)] {
        let mut harness = start();
        let certificate =
            (*harness.build_certificate(&harness.sign_block(&harness.build_template(4, None), 0))).clone();
        let sign_group = |signers, high_slot| {
            (high_slot, harness.aggregate_shares(signers, Timeout { window: 1, high_slot }))
        };
        let groups = vec![sign_group(1..6, Slot(4)), sign_group(extra_signers, Slot::GENESIS)];
        let proof = Arc::new(TimeoutCertificate { window: 1, groups, certificate });
        harness.receive_message(1, Message::TimeoutCertificate(proof));
        assert_eq!(harness.core.get_status().window == 2, is_valid);
    }
}

#[test]
fn a_refuted_vetoer_causes_one_rerun_however_many_blocks_it_vetoes() {
    let (mut harness, mut chain) = (start(), Vec::<Proposal>::new());
    for slot in 4..24 {
        chain.push(harness.sign_block(&harness.build_template(slot, chain.last()), 0));
        harness.receive_proposal(&chain[chain.len() - 1]);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&chain[chain.len() - 1])));
    }
    let send_veto = |harness: &mut Harness, signer, proposal: &Proposal, auditor_result_hash| {
        let Ack { slot, block_id } = build_ack(proposal);
        let veto = harness.sign_statement(signer, Veto { slot, block_id, auditor_result_hash });
        harness.receive_message(signer, Message::Veto(veto));
        harness.core.get_status().counters.recheck_count
    };
    assert_eq!(send_veto(&mut harness, 3, &chain[1], Hash(chain[1].block.get_id().0)), 0, "our own result");
    assert!(chain.iter().rev().all(|proposal| send_veto(&mut harness, 2, proposal, Hash::ZERO) == 1));
    // Another validator's dissent survives the refutation.
    assert_eq!(send_veto(&mut harness, 3, &chain[5], Hash::ZERO), 1);
    for (settled_index, expected_indexes) in [(19, vec![5]), (5, vec![])] {
        let block_id = chain[settled_index].block.get_id();
        let outputs =
            harness.handle_input(Input::TieBreakResolved { block_id, result_hash: Hash(block_id.0) });
        let rechecks = outputs.iter().filter_map(|output| match output {
            Output::Recheck(id) => chain.iter().position(|proposal| proposal.block.get_id() == *id),
            _ => None,
        });
        assert_eq!(rechecks.collect::<Vec<_>>(), expected_indexes);
    }
}

#[test]
fn an_agreeing_veto_causes_one_rerun_of_a_divided_block_and_silences_no_other_dissent() {
    let (mut harness, mut parent) = (start(), None);
    harness.handle_input(Input::ChecksDivided { slot: Slot(7) });
    let steps = [(2, true, true), (2, true, false), (2, false, true), (3, true, true), (4, true, false)];
    for (slot, (signer, agrees, is_rerun_expected)) in (4..).zip(steps) {
        let proposal = harness.sign_block(&harness.build_template(slot, parent.as_ref()), 0);
        harness.receive_proposal(&proposal);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
        let (block_id, result_hash) = (proposal.block.get_id(), Hash(proposal.block.get_id().0));
        let auditor_result_hash = if agrees { result_hash } else { Hash::ZERO };
        let veto = harness.sign_statement(signer, Veto { slot: Slot(slot), block_id, auditor_result_hash });
        let outputs = harness.receive_message(signer, Message::Veto(veto));
        let is_rerun = outputs.iter().any(|output| matches!(output, Output::Recheck(id) if *id == block_id));
        assert_eq!(is_rerun, is_rerun_expected, "slot {slot}");
        if is_rerun {
            harness.handle_input(Input::TieBreakResolved { block_id, result_hash });
        }
        parent = Some(proposal);
    }
}

#[test]
fn copies_of_a_requested_invalid_block_exhaust_the_budget() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 40);
    let invalid = harness.sign_block(&BlockTemplate { height: 9, ..harness.build_template(4, None) }, 0);
    harness.receive_proposal(&harness.sign_block(&harness.build_template(5, Some(&invalid)), 0));
    harness.advance_time(20);
    (0..INPUT_COUNT).for_each(|_| drop(harness.receive_proposal(&invalid)));
    let counters = harness.core.get_status().counters;
    assert!(counters.over_budget_count > 0, "over_budget_count is 0 after {INPUT_COUNT} verified copies");
}

#[test]
fn vetoes_of_an_uncertified_block_exhaust_the_budget() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 40);
    let proposal = harness.sign_block(&harness.build_template(4, None), 0);
    harness.receive_proposal(&proposal);
    let sign_veto = |index| {
        let veto =
            Veto { slot: Slot(4), block_id: proposal.block.get_id(), auditor_result_hash: Hash([index; 32]) };
        Message::Veto(harness.sign_statement(1, veto))
    };
    let vetoes: Vec<_> = (0..129).map(sign_veto).collect();
    for veto in vetoes.iter().cycle().take(INPUT_COUNT as usize) {
        harness.receive_message(1, veto.clone());
    }
    let counters = harness.core.get_status().counters;
    assert!(counters.over_budget_count > 0, "over_budget_count is 0 after {INPUT_COUNT} verified vetoes");
}

#[test]
fn a_burst_of_useful_blocks_and_certificates_is_refunded() {
    let (mut harness, mut parent) = (start(), None);
    for slot in 4..60 {
        let proposal = harness.sign_block(&harness.build_template(slot, parent.as_ref()), 0);
        harness.receive_proposal(&proposal);
        harness.receive_message(1, Message::Certificate(harness.build_certificate(&proposal)));
        parent = Some(proposal);
    }
    let status = harness.core.get_status();
    assert_eq!((status.last_acked_slot, status.counters.over_budget_count), (Slot(59), 0));
}

#[test]
fn a_suspects_valid_aggregates_are_charged_by_their_signer_count() {
    let build_input = |harness: &Harness, index| {
        let statement = Ack { slot: Slot(5 + index), block_id: BlockId::ZERO };
        // The first aggregate is invalid, so the later ones are verified on arrival.
        let signed_slot = statement.slot.max(Slot(6));
        let aggregate =
            harness.aggregate_shares(1..6 - u16::from(index > 0), Ack { slot: signed_slot, ..statement });
        let signed = Signed { statement, signature: PartialSignature::Aggregate(aggregate) };
        Input::Message { from: ValidatorId(1), message: Message::Ack(signed) }
    };
    // A burst of 200 ms and one second pay for the invalid one at 100 ms, and 74 with four signers at 15 ms.
    assert_eq!(count_admitted(&mut start(), build_input), 75);
}
