//! One core with real signatures, whose peers the test plays.

#![allow(dead_code, reason = "each test file uses a part")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::window::get_window;
use mesa_consensus::*;
use mesa_crypto::{Committee, ValidatorKeys};
use mesa_types::block::{FIRST_RULES_VERSION, LATEST_RULES_VERSION};
use mesa_types::*;

pub const SCHEMES: [SignatureScheme; 2] = [SignatureScheme::Ed25519, SignatureScheme::Bls];
pub const RULES_VERSIONS: std::ops::RangeInclusive<u8> = FIRST_RULES_VERSION..=LATEST_RULES_VERSION;
pub const NONCE: u64 = 7;

fn build_keys(validator: u16) -> ValidatorKeys {
    ValidatorKeys::from_seed(Hash::digest(&[&validator.to_le_bytes()]).0)
}

pub fn build_genesis(scheme: SignatureScheme, stakes: &[u64]) -> Genesis {
    Genesis {
        version: 1,
        rules_version: None,
        predecessor: None,
        name: "test".to_owned(),
        state_hash: Hash::ZERO,
        scheme,
        slot_duration_ms: 20,
        window_timeout_ms: 200,
        epoch_length_windows: 16,
        max_block_bytes: 16_384,
        validators: (0..)
            .zip(stakes)
            .map(|(index, stake)| build_keys(index).to_validator_info(*stake, scheme))
            .collect(),
    }
}

/// Validator 0 of a network with equal stakes. Its disk and executors answer at once.
pub struct Harness {
    pub protocol: Arc<Protocol>,
    pub core: Core,
    pub now: Duration,
    committee: Arc<Committee>,
    /// The version of the chain's first block.
    rules_version: u8,
}

impl Harness {
    /// Creates the core, which then waits for R2 replies.
    pub fn new(scheme: SignatureScheme, validator_count: usize, configure: impl FnOnce(&mut Config)) -> Self {
        Self::from_genesis(build_genesis(scheme, &vec![1; validator_count]), configure)
    }

    pub fn with_epoch_length(
        validator_count: usize,
        epoch_length_windows: u64,
        configure: impl FnOnce(&mut Config),
    ) -> Self {
        let genesis = build_genesis(SignatureScheme::Ed25519, &vec![1; validator_count]);
        Self::from_genesis(Genesis { epoch_length_windows, ..genesis }, configure)
    }

    pub fn from_genesis(genesis: Genesis, configure: impl FnOnce(&mut Config)) -> Self {
        let (protocol, committee) =
            (Arc::new(Protocol::new(&genesis)), Arc::new(Committee::new(&genesis).unwrap()));
        let restore =
            Restore::from_genesis(&protocol, Some(SafetyState::for_genesis(&protocol.get_chain_id())));
        let mut config = Config::new(protocol.clone(), ValidatorId(0), NONCE);
        configure(&mut config);
        let rules_version = config.initial_rules_version.min(config.supported_rules_version);
        let authenticator = Arc::new(CommitteeAuthenticator::new(committee.clone(), build_keys(0)));
        let core = Core::new(config, authenticator, restore, Duration::ZERO).unwrap();
        Self { protocol, core, now: Duration::ZERO, committee, rules_version }
    }

    /// Creates a core that is ready to sign.
    pub fn start(scheme: SignatureScheme, validator_count: usize) -> Self {
        Self::new(scheme, validator_count, |_| ()).finish_start()
    }

    /// Creates a core that is ready to sign, on a chain of `rules_version`.
    pub fn start_version(scheme: SignatureScheme, validator_count: usize, rules_version: u8) -> Self {
        Self::new(scheme, validator_count, |config| config.supported_rules_version = rules_version)
            .finish_start()
    }

    pub fn finish_start(self) -> Self {
        let (validator_count, mut harness) = (self.committee.get_validator_count(), self);
        harness.handle_input(Input::ReplayFinished);
        (1..validator_count as u16).for_each(|peer| harness.reply_to_restart(peer));
        assert_eq!(harness.core.get_status().recovery, RecoveryPhase::Active);
        harness
    }

    pub fn restore_state(&self, restore: Restore) -> Result<Core, RestoreError> {
        let config = Config::new(self.protocol.clone(), ValidatorId(0), NONCE);
        Core::new(config, Arc::new(self.build_authenticator(0)), restore, Duration::ZERO)
    }

    pub fn reply_to_restart(&mut self, peer: u16) {
        self.reply_with_history(peer, SignedHistory::default());
    }

    pub fn reply_with_history(&mut self, peer: u16, history: SignedHistory) {
        let certificate = Arc::new(BlockCertificate::Genesis(self.get_genesis_id()));
        let reply = StartupReply { nonce: NONCE, certificate, timeout_certificate: None, history };
        self.receive_message(peer, Message::StartupReply(Arc::new(reply)));
    }

    pub fn get_genesis_id(&self) -> BlockId {
        BlockId(self.protocol.get_chain_id().0)
    }

    pub fn build_authenticator(&self, validator: u16) -> CommitteeAuthenticator {
        CommitteeAuthenticator::new(self.committee.clone(), build_keys(validator))
    }

    pub fn sign_statement<S: Statement>(&self, signer: u16, statement: S) -> Signed<S> {
        let digest = statement.compute_digest(&self.protocol.get_chain_id());
        let share = self.build_authenticator(signer).sign_share(S::DOMAIN, &digest);
        Signed { statement, signature: PartialSignature::Share(ValidatorId(signer), share) }
    }

    pub fn aggregate_shares<S: Statement>(
        &self,
        signers: impl IntoIterator<Item = u16>,
        statement: S,
    ) -> QuorumSignature {
        let shares: Vec<_> =
            signers.into_iter().map(|signer| self.sign_statement(signer, statement).signature).collect();
        self.build_authenticator(0).combine_parts(&shares.iter().collect::<Vec<_>>()).unwrap()
    }

    /// Builds a valid template for a child of `parent`, or of genesis.
    pub fn build_template(&self, slot: u64, parent: Option<&Proposal>) -> BlockTemplate {
        BlockTemplate {
            rules_version: parent
                .map_or(self.rules_version, |parent| parent.block.get_header().rules_version),
            slot: Slot(slot),
            height: parent.map_or(0, |parent| parent.block.get_header().height) + 1,
            parent_id: parent.map_or(self.get_genesis_id(), |parent| parent.block.get_id()),
            confirmed_id: parent
                .map_or(self.get_genesis_id(), |parent| parent.block.get_header().confirmed_id),
            timestamp_ms: parent.map_or(0, |parent| parent.block.get_header().timestamp_ms),
            max_payload_bytes: 0,
            pending_ancestors: Vec::new(),
        }
    }

    /// Signs a block as the base schedule's leader. It has one entry of `entry_length` bytes, unless that is 0.
    pub fn sign_block(&self, template: &BlockTemplate, entry_length: usize) -> Proposal {
        let mut payload = PayloadBuilder::default();
        payload.push(&vec![1; entry_length]);
        let payload = if entry_length == 0 { Bytes::new() } else { payload.finish() };
        let block = template.build_block(&self.protocol.get_chain_id(), payload).unwrap();
        let window = get_window(template.slot);
        // The version of the block before the window selects the schedule, and genesis has the first version.
        let follows_genesis = template.height <= template.slot.0 % Slot::PER_WINDOW + 1 || window == 1;
        let leader = if follows_genesis || template.rules_version == FIRST_RULES_VERSION {
            self.protocol.get_base_leader(window)
        } else {
            self.protocol.get_shuffled_leader(window)
        };
        let signature = self.build_authenticator(leader.0).sign_proposal(block.get_id());
        Proposal { block, leader, signature, proofs: Arc::default() }
    }

    pub fn build_certificate(&self, proposal: &Proposal) -> Arc<BlockCertificate> {
        let ack = build_ack(proposal);
        Arc::new(BlockCertificate::Acks(
            ack,
            self.aggregate_shares(1..self.committee.get_validator_count() as u16, ack),
        ))
    }

    pub fn receive_message(&mut self, from: u16, message: Message) -> Vec<Output> {
        self.handle_input(Input::Message { from: ValidatorId(from), message })
    }

    pub fn receive_proposal(&mut self, proposal: &Proposal) -> Vec<Output> {
        self.handle_input(Input::Proposal { from: ValidatorId(1), proposal: proposal.clone() })
    }

    pub fn handle_input(&mut self, input: Input) -> Vec<Output> {
        self.core.handle_input(self.now, input);
        let mut outputs = Vec::new();
        while let Some(output) = self.core.poll_output() {
            match &output {
                Output::Persist { sequence, .. } => {
                    self.core.handle_input(self.now, Input::Durable { sequence: *sequence })
                }
                Output::Execute(block) => self.core.handle_input(
                    self.now,
                    Input::Executed { block_id: block.get_id(), result_hash: Hash(block.get_id().0) },
                ),
                _ => {}
            }
            outputs.push(output);
        }
        outputs
    }

    pub fn advance_time(&mut self, milliseconds: u64) -> Vec<Output> {
        self.now += Duration::from_millis(milliseconds);
        self.handle_input(Input::Tick)
    }
}

pub fn build_ack(proposal: &Proposal) -> Ack {
    Ack { slot: proposal.block.get_header().slot, block_id: proposal.block.get_id() }
}

pub fn list_broadcasts(outputs: &[Output]) -> Vec<&Message> {
    outputs
        .iter()
        .flat_map(|output| match output {
            Output::Broadcast(messages) => messages.as_slice(),
            Output::DeferredBroadcast(message) => std::slice::from_ref(message),
            _ => &[],
        })
        .collect()
}

pub fn has_ack(outputs: &[Output]) -> bool {
    list_broadcasts(outputs).iter().any(|message| matches!(message, Message::Ack(_)))
}

pub fn find_vote(outputs: &[Output]) -> Option<Vote> {
    list_broadcasts(outputs)
        .iter()
        .find_map(|message| if let Message::Vote(signed) = message { Some(signed.statement) } else { None })
}
