//! How a halt ends after a restart (H1), and what a restarted validator may vote for (V2).

mod common;

use common::*;
use mesa_consensus::*;
use mesa_types::{Hash, SignatureScheme};

/// The height of the last confirmed block of [`HaltedValidator`].
const CONFIRMED_HEIGHT: usize = 4;

fn start_harness() -> Harness {
    Harness::start(SignatureScheme::Ed25519, 4)
}

fn find_persisted_state(outputs: &[Output]) -> SafetyState {
    let state = outputs.iter().rev().find_map(|output| match output {
        Output::Persist { state, .. } => Some((**state).clone()),
        _ => None,
    });
    state.expect("the outputs have a Persist")
}

/// Delivers `proposal` and its certificate, and returns the outputs of the latter.
fn certify_block(harness: &mut Harness, proposal: &Proposal) -> Vec<Output> {
    harness.receive_proposal(proposal);
    harness.receive_message(1, Message::Certificate(harness.build_certificate(proposal)))
}

/// A validator with a confirmed chain and an abandoned sibling of its last block.
struct HaltedValidator {
    harness: Harness,
    chain: Vec<Proposal>,
    fork: Proposal,
    log: Vec<Input>,
}

impl HaltedValidator {
    fn new() -> Self {
        let (mut harness, mut chain, mut log) = (start_harness(), Vec::<Proposal>::new(), Vec::new());
        let mut fork = None;
        for height in 1..=CONFIRMED_HEIGHT {
            let template = harness.build_template(3 + height as u64, chain.last());
            let proposal = harness.sign_block(&template, 0);
            let vote = find_vote(&certify_block(&mut harness, &proposal)).unwrap();
            log.push(Input::StoredProposal(proposal.clone()));
            if height == CONFIRMED_HEIGHT {
                let twin = fork.insert(harness.sign_block(&template, 10));
                harness.receive_proposal(twin);
                log.push(Input::StoredProposal(twin.clone()));
            }
            let confirmation =
                mesa_types::Confirmation { vote, signature: harness.aggregate_shares(1..4, vote) };
            let certificate = BlockCertificate::Votes(confirmation.clone());
            harness.receive_message(1, Message::Certificate(certificate.into()));
            log.push(Input::StoredConfirmation(confirmation));
            chain.push(proposal);
        }
        assert_eq!(harness.core.get_status().confirmed_height, CONFIRMED_HEIGHT as u64);
        Self { harness, chain, fork: fork.unwrap(), log }
    }

    /// Restarts from `state` and a snapshot at `base_height`, and replays the log on a corrected build.
    fn restart(&mut self, state: SafetyState, base_height: usize) {
        let mut restore = Restore::from_genesis(&self.harness.protocol, Some(state));
        if let Some(base) = self.chain[..base_height].last() {
            restore.base_id = base.block.get_id();
            restore.headers =
                self.chain[..base_height].iter().rev().map(|proposal| *proposal.block.get_header()).collect();
        }
        self.harness.core = self.harness.restore_state(restore).unwrap();
        assert!(self.harness.core.get_status().halt.is_some());
        for input in self.log.iter().cloned().chain([Input::ReplayFinished]) {
            self.harness.handle_input(input);
        }
    }
}

/// A re-run can veto any unfinalized block, and the process can end during its tie-break.
#[test]
fn a_corrected_build_ends_the_halt_for_every_vetoed_block_and_snapshot() {
    for vetoed_index in 0..=CONFIRMED_HEIGHT {
        for base_height in 0..=CONFIRMED_HEIGHT {
            for has_tie_break_failed in [false, true] {
                let mut validator = HaltedValidator::new();
                let block_id = validator.chain.get(vetoed_index).unwrap_or(&validator.fork).block.get_id();
                let mut outputs = validator
                    .harness
                    .handle_input(Input::Vetoed { block_id, auditor_result_hash: Hash::ZERO });
                if has_tie_break_failed {
                    outputs = validator.harness.handle_input(Input::TieBreakFailed { block_id });
                }
                validator.restart(find_persisted_state(&outputs), base_height);
                let status = validator.harness.core.get_status();
                assert_eq!(
                    (status.halt, status.confirmed_height),
                    (None, CONFIRMED_HEIGHT as u64),
                    "vetoed_index {vetoed_index}, base_height {base_height}"
                );
            }
        }
    }
}

#[test]
fn a_corrected_build_ends_the_halt_if_the_log_lacks_the_vetoed_block() {
    let mut validator = HaltedValidator::new();
    let harness = &mut validator.harness;
    let vetoed = harness.sign_block(&harness.build_template(8, validator.chain.last()), 10);
    harness.receive_proposal(&vetoed);
    let outputs = harness.handle_input(Input::TieBreakFailed { block_id: vetoed.block.get_id() });
    validator.restart(find_persisted_state(&outputs), 0);
    assert_eq!(validator.harness.core.get_status().halt, None);
}

/// Another build may compute another result, whether or not the previous one had halted.
#[test]
fn a_restarted_validator_votes_only_above_its_stored_certificate() {
    let mut harness = start_harness();
    let (mut chain, mut outputs) = (Vec::<Proposal>::new(), Vec::new());
    for slot in 4..6 {
        chain.push(harness.sign_block(&harness.build_template(slot, chain.last()), 10));
        outputs = certify_block(&mut harness, &chain[chain.len() - 1]);
        assert!(find_vote(&outputs).is_some());
    }
    let restore = Restore::from_genesis(&harness.protocol, Some(find_persisted_state(&outputs)));
    harness.core = harness.restore_state(restore).unwrap();
    chain.iter().for_each(|proposal| drop(harness.handle_input(Input::StoredProposal(proposal.clone()))));
    let mut harness = harness.finish_start();
    for proposal in &chain {
        certify_block(&mut harness, proposal);
    }
    assert_eq!(harness.core.get_status().last_voted_slot, None);

    let next = harness.sign_block(&harness.build_template(6, chain.last()), 10);
    let vote = find_vote(&certify_block(&mut harness, &next)).unwrap();
    assert_eq!(vote.block_id, next.block.get_id());
}

/// An executor that runs ahead of a wrong result can panic before the guard has written that block's bundle.
#[test]
fn a_restart_executes_its_unconfirmed_blocks_one_at_a_time() {
    let mut validator = HaltedValidator::new();
    let (harness, mut outputs) = (&mut validator.harness, Vec::new());
    for slot in 8..11 {
        let proposal = harness.sign_block(&harness.build_template(slot, validator.chain.last()), 10);
        outputs = harness.receive_proposal(&proposal);
        validator.chain.push(proposal);
    }
    let restore = Restore::from_genesis(&harness.protocol, Some(find_persisted_state(&outputs)));
    harness.core = harness.restore_state(restore).unwrap();
    validator.log.iter().for_each(|input| drop(harness.handle_input(input.clone())));
    // The harness's own method would answer each execution at once.
    let mut list_executions = |inputs: Vec<Input>| {
        inputs.into_iter().for_each(|input| harness.core.handle_input(harness.now, input));
        let executions =
            std::iter::from_fn(|| harness.core.poll_output()).filter_map(|output| match output {
                Output::Execute(block) => Some(block.get_id()),
                _ => None,
            });
        Vec::from_iter(executions)
    };
    let unconfirmed = &validator.chain[CONFIRMED_HEIGHT..];
    let stored = unconfirmed.iter().cloned().map(Input::StoredProposal);
    let mut inputs = Vec::from_iter(stored.chain([Input::ReplayFinished]));
    for block_id in unconfirmed.iter().map(|proposal| proposal.block.get_id()) {
        assert_eq!(list_executions(inputs), [block_id]);
        inputs = vec![Input::Executed { block_id, result_hash: Hash::ZERO }];
    }
}

#[test]
fn a_halt_asks_for_a_corrected_build_only_after_this_build_has_failed() {
    let mut validator = HaltedValidator::new();
    let (harness, block_id) = (&mut validator.harness, validator.chain[0].block.get_id());
    let get_reason = |harness: &Harness| harness.core.get_status().describe_halt().unwrap();
    let outputs = harness.handle_input(Input::TieBreakFailed { block_id });
    assert!(get_reason(harness).ends_with("restart on a corrected build"));
    let restore = Restore::from_genesis(&harness.protocol, Some(find_persisted_state(&outputs)));
    harness.core = harness.restore_state(restore).unwrap();
    assert!(get_reason(harness).starts_with("replaying up to vetoed block"));
    harness.handle_input(Input::TieBreakFailed { block_id });
    assert!(get_reason(harness).ends_with("restart on a corrected build"));
}

/// The vetoers have halted, so the block may never get a certificate.
#[test]
fn vetoes_of_over_one_third_cause_a_rerun_of_an_uncertified_block() {
    let mut harness = start_harness();
    let proposal = harness.sign_block(&harness.build_template(4, None), 10);
    harness.receive_proposal(&proposal);
    let Ack { slot, block_id } = build_ack(&proposal);
    let recheck_counts = [(1, 1), (1, 2), (2, 1)].map(|(signer, hash_byte)| {
        let veto = Veto { slot, block_id, auditor_result_hash: Hash([hash_byte; 32]) };
        harness.receive_message(signer, Message::Veto(harness.sign_statement(signer, veto)));
        harness.core.get_status().counters.recheck_count
    });
    assert_eq!(recheck_counts, [0, 0, 1]);
}

/// The restart procedure can give up the blocks that finalized a snapshot, so no later block is confirmed yet.
#[test]
fn a_validator_on_a_snapshot_votes_for_a_root_below_it() {
    let HaltedValidator { mut harness, chain, .. } = HaltedValidator::new();
    let base = &chain[CONFIRMED_HEIGHT - 1];
    let next = harness.sign_block(&harness.build_template(8, Some(base)), 0);
    let state = find_persisted_state(&harness.receive_proposal(&next));
    let genesis_result_hash = Restore::from_genesis(&harness.protocol, None).base_result_hash;
    let results = chain.iter().rev().map(|proposal| Hash(proposal.block.get_id().0));
    let restore = Restore {
        base_id: base.block.get_id(),
        ancestor_result_hashes: results.skip(1).chain([genesis_result_hash]).collect(),
        headers: chain.iter().rev().map(|proposal| *proposal.block.get_header()).collect(),
        ..Restore::from_genesis(&harness.protocol, Some(state))
    };
    harness.core = harness.restore_state(restore).unwrap();
    harness.handle_input(Input::StoredProposal(next.clone()));
    let mut harness = harness.finish_start();
    let vote = find_vote(&certify_block(&mut harness, &next)).expect("the validator votes");
    let expected = (harness.get_genesis_id(), genesis_result_hash);
    assert_eq!((vote.root_id, vote.root_result_hash), expected);
}
