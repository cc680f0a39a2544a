//! An acked block that is not yet executed may schedule a validator set (C4).

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::*;
use mesa_consensus::window::get_first_slot;
use mesa_consensus::*;
use mesa_types::{BlockId, Hash, SignatureScheme, ValidatorId};

/// The first window of a set that a block of window 1 schedules with the shortest delay.
const START_WINDOW: Window = 144;
const STALL_DURATION: Duration = Duration::from_secs(3_600);

/// A core whose executors answer only on request, and whose peers sign a TIMEOUT whenever it does.
struct StalledNetwork {
    harness: Harness,
    requested_ids: Vec<BlockId>,
}

impl StalledNetwork {
    fn start() -> Self {
        Self { harness: Harness::start(SignatureScheme::Ed25519, 4), requested_ids: Vec::new() }
    }

    fn get_window(&self) -> Window {
        self.harness.core.get_status().window
    }

    fn handle_input(&mut self, input: Input) -> Vec<Output> {
        let Harness { core, now, .. } = &mut self.harness;
        core.handle_input(*now, input);
        let mut outputs = Vec::new();
        while let Some(output) = core.poll_output() {
            match &output {
                Output::Persist { sequence, .. } => {
                    core.handle_input(*now, Input::Durable { sequence: *sequence })
                }
                Output::Execute(block) => self.requested_ids.push(block.get_id()),
                _ => {}
            }
            outputs.push(output);
        }
        outputs
    }

    fn receive_message(&mut self, message: Message) {
        self.handle_input(Input::Message { from: ValidatorId(1), message });
    }

    fn receive_proposal(&mut self, proposal: &Proposal) -> Vec<Output> {
        self.handle_input(Input::Proposal { from: ValidatorId(1), proposal: proposal.clone() })
    }

    fn finish_executions(&mut self) {
        while !self.requested_ids.is_empty() {
            let block_id = self.requested_ids.remove(0);
            self.handle_input(Input::Executed { block_id, result_hash: Hash(block_id.0) });
        }
    }

    fn receive_timeout_certificate(&mut self, window: Window) {
        let certificate = BlockCertificate::Genesis(self.harness.get_genesis_id());
        let timeout = Timeout { window, high_slot: certificate.get_slot() };
        let groups = vec![(timeout.high_slot, self.harness.aggregate_shares(1..4, timeout))];
        let proof = TimeoutCertificate { window, groups, certificate };
        self.receive_message(Message::TimeoutCertificate(Arc::new(proof)));
    }

    /// Runs for [`STALL_DURATION`], or until timeout certificates have reached [`START_WINDOW`].
    fn run_timeouts(&mut self, executes_blocks: bool) {
        while self.harness.now < STALL_DURATION && self.get_window() < START_WINDOW {
            self.harness.now += Duration::from_millis(200);
            let outputs = self.handle_input(Input::Tick);
            if list_broadcasts(&outputs).iter().any(|message| matches!(message, Message::Timeout(..))) {
                self.receive_timeout_certificate(self.get_window());
            }
            if executes_blocks {
                self.finish_executions();
            }
        }
    }
}

#[test]
fn timeouts_leave_windows_for_a_change_whose_certificate_is_withheld_during_an_executor_stall() {
    let mut network = StalledNetwork::start();
    let proposal = network.harness.sign_block(&network.harness.build_template(4, None), 100);
    assert!(has_ack(&network.receive_proposal(&proposal)));
    network.run_timeouts(false);
    let (block_id, start_slot) = (proposal.block.get_id(), get_first_slot(START_WINDOW));
    network.handle_input(Input::SetScheduled { block_id, start_slot });
    network.finish_executions();
    network.receive_message(Message::Certificate(network.harness.build_certificate(&proposal)));
    let window = network.get_window();
    assert!(window + 32 <= START_WINDOW, "window is {window}, expected 32 windows before {START_WINDOW}");
}

#[test]
fn an_acked_fork_that_schedules_no_set_prolongs_no_timeout() {
    let mut network = StalledNetwork::start();
    // After its TIMEOUT the core does not vote in window 1, and it executes the higher block instead.
    network.harness.now += Duration::from_millis(200);
    network.handle_input(Input::Tick);
    let [head, fork] =
        [8, 4].map(|slot| network.harness.sign_block(&network.harness.build_template(slot, None), 100));
    network.receive_proposal(&head);
    assert!(has_ack(&network.receive_proposal(&fork)));
    assert_eq!(network.requested_ids, [head.block.get_id()]);
    network.run_timeouts(true);
    assert_eq!(network.get_window(), START_WINDOW);
}

#[test]
fn abandoned_windows_end_on_time_only_until_32_remain() {
    let mut network = StalledNetwork::start();
    let proposal = network.harness.sign_block(&network.harness.build_template(4, None), 100);
    assert!(has_ack(&network.receive_proposal(&proposal)));
    while network.harness.now < STALL_DURATION && network.get_window() < START_WINDOW {
        let (window, certificate) =
            (network.get_window(), BlockCertificate::Genesis(network.harness.get_genesis_id()));
        network.harness.now += Duration::from_millis(200);
        let mut outputs = network.handle_input(Input::Tick);
        // Half of the stake abandons each window at once (W6).
        for signer in [1, 2] {
            let timeout =
                network.harness.sign_statement(signer, Timeout { window, high_slot: certificate.get_slot() });
            let message = Message::Timeout(timeout, certificate.clone().into());
            outputs.extend(network.handle_input(Input::Message { from: ValidatorId(signer), message }));
        }
        if list_broadcasts(&outputs).iter().any(|message| matches!(message, Message::Timeout(..))) {
            network.receive_timeout_certificate(window);
        }
    }
    assert_eq!(network.get_window(), START_WINDOW - 32);
}
