//! The local states of one honest validator, and the transitions between them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::window::{get_first_slot, get_window};
use mesa_consensus::{
    Config, Core, Faults, Input, Message, Output, RecoveryPhase, Restore, SafetyState, SignedHistory,
    StartupReply,
};
use mesa_types::{Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Bounds;
use super::blocks::{CHANGE_BLOCK, CHANGE_WINDOW, SIGNER, Universe};

const ADVERSARY: ValidatorId = ValidatorId(3);
const NONCE: u64 = 0;
/// Longer than every timeout.
const TIMER_STEP: Duration = Duration::from_secs(3_600);

pub(super) type LocalId = u32;

/// An R2 reply: a certified block, and the window of a timeout certificate or 0.
pub(super) type Reply = (u8, u8);

/// One step of one honest validator. Blocks are named by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each variant names its step")]
pub enum Action {
    DeliverBlock {
        block: u8,
    },
    /// Delivers a block with another member's signature.
    DeliverCopy {
        block: u8,
    },
    DeliverCertificate {
        block: u8,
    },
    DeliverConfirmation {
        block: u8,
    },
    /// The highest `high_slot` is that of `block`.
    DeliverTimeoutCertificate {
        window: u8,
        block: u8,
    },
    FireTimer,
    /// Crashes, losing what was not persisted, and restarts with uninformative R2 replies.
    Restart,
    /// Receives a block, and restarts before the fsync.
    CrashBeforeFsync {
        block: u8,
    },
    /// Loses the disk, and gets R2 replies from the Byzantine validator and from these honest validators.
    Wipe {
        replies: [Option<Reply>; 2],
    },
}

/// Everything that a validator has ever signed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct SignedSet {
    pub acks: u16,
    pub votes: u16,
    /// The lowest `high_slot` signed for each window.
    pub timeouts: [Option<u8>; 5],
}

#[derive(Clone)]
pub(super) struct Local {
    core: Core,
    now: Duration,
    /// The blocks in the log, and those of them that are durable, as bit masks.
    stored: u16,
    durable_blocks: u16,
    durable_state: Option<SafetyState>,
    pub signed: SignedSet,
    pub window: u64,
    /// The answer to an R2 request. `None` during recovery.
    pub reply: Option<Reply>,
    pub lacks_replies: bool,
    pub restart_count: u8,
    pub wipe_count: u8,
}

impl Local {
    /// Whether `block` is new and would join the tree. Delivering it earlier only makes it wait as an orphan.
    pub fn can_receive(&self, universe: &Universe, block: u8) -> bool {
        let shape = universe.get_shape(block);
        self.stored & 1 << block == 0
            && self.stored & 1 << shape.parent != 0
            && get_window(Slot(shape.slot.into())) <= self.window + 1
    }
}

/// Interns local states and memoizes transitions. State 0 is the initial one.
pub(super) struct StateTable<'a> {
    pub bounds: &'a Bounds,
    pub universe: &'a Universe,
    locals: Vec<Local>,
    ids_by_fingerprint: FxHashMap<u64, LocalId>,
    transitions: FxHashMap<(LocalId, Action), LocalId>,
}

impl<'a> StateTable<'a> {
    pub fn new(bounds: &'a Bounds, universe: &'a Universe) -> Self {
        let (locals, ids_by_fingerprint, transitions) = Default::default();
        let mut table = Self { bounds, universe, locals, ids_by_fingerprint, transitions };
        let durable_state = Some(SafetyState::for_genesis(&universe.protocol.get_chain_id()));
        let mut local = Local {
            core: table.build_core(durable_state.clone()),
            now: Duration::ZERO,
            stored: 1,
            durable_blocks: 1,
            durable_state,
            signed: SignedSet::default(),
            window: 1,
            reply: None,
            lacks_replies: false,
            restart_count: 0,
            wipe_count: 0,
        };
        table.restart_core(&mut local, [Some((0, 0)); 2]);
        (1..=bounds.prefix)
            .for_each(|block| table.perform_action(&mut local, Action::DeliverBlock { block }));
        table.intern_state(local);
        table
    }

    pub fn get_state(&self, id: LocalId) -> &Local {
        &self.locals[id as usize]
    }

    pub fn apply_action(&mut self, id: LocalId, action: Action) -> LocalId {
        if let Some(next_id) = self.transitions.get(&(id, action)) {
            return *next_id;
        }
        let mut local = self.get_state(id).clone();
        self.perform_action(&mut local, action);
        let next_id = self.intern_state(local);
        self.transitions.insert((id, action), next_id);
        next_id
    }

    fn intern_state(&mut self, mut local: Local) -> LocalId {
        let mut hasher = DefaultHasher::new();
        (local.signed, local.stored, local.restart_count, local.wipe_count).hash(&mut hasher);
        if local.restart_count < self.bounds.restarts {
            (&local.durable_state, local.durable_blocks).hash(&mut hasher);
        }
        local.core.hash_voting_state(&mut hasher);
        let new_id = self.locals.len() as LocalId;
        let id = *self.ids_by_fingerprint.entry(hasher.finish()).or_insert(new_id);
        if id == new_id {
            let status = local.core.get_status();
            local.window = status.window;
            local.lacks_replies = status.recovery == RecoveryPhase::CollectingReplies;
            local.reply = None;
            self.deliver_message(&mut local, Message::StartupRequest { nonce: NONCE });
            self.locals.push(local);
        }
        id
    }

    fn perform_action(&self, local: &mut Local, action: Action) {
        let universe = self.universe;
        let build_input = |block| Input::Proposal { from: ADVERSARY, proposal: universe.get_proposal(block) };
        match action {
            Action::DeliverBlock { block } => self.apply_input(local, build_input(block), true),
            Action::DeliverCopy { block } => {
                let proposal = universe.sign_as_other_member(block);
                self.apply_input(local, Input::Proposal { from: ADVERSARY, proposal }, true)
            }
            Action::DeliverCertificate { block } => {
                self.deliver_message(local, Message::Certificate(Arc::new(universe.build_certificate(block))))
            }
            Action::DeliverConfirmation { block } => self
                .deliver_message(local, Message::Certificate(Arc::new(universe.build_confirmation(block)))),
            Action::DeliverTimeoutCertificate { window, block } => self.deliver_message(
                local,
                Message::TimeoutCertificate(Arc::new(universe.build_timeout_certificate(window, block))),
            ),
            Action::FireTimer => self.fire_timer(local),
            Action::Restart => {
                local.restart_count += 1;
                self.restart_core(local, [Some((0, 0)); 2]);
            }
            Action::CrashBeforeFsync { block } => {
                self.apply_input(local, build_input(block), false);
                self.perform_action(local, Action::Restart);
            }
            Action::Wipe { replies } => {
                local.wipe_count += 1;
                (local.durable_state, local.durable_blocks) = (None, 1);
                self.restart_core(local, replies);
            }
        }
    }

    fn build_core(&self, state: Option<SafetyState>) -> Core {
        let protocol = &self.universe.protocol;
        let config = Config {
            repair_peers: Vec::new(),
            uses_early_timeouts: false,
            supported_rules_version: self.bounds.rules_version,
            initial_rules_version: self.bounds.rules_version,
            ..Config::new(protocol.clone(), self.universe.get_validator(0), NONCE)
        };
        let mut core =
            Core::new(config, Arc::new(SIGNER), Restore::from_genesis(protocol, state), Duration::ZERO)
                .expect("genesis needs no headers");
        core.set_faults(Faults { removed_rules: self.bounds.removed_rules.clone(), ..Faults::default() });
        core
    }

    fn restart_core(&self, local: &mut Local, replies: [Option<Reply>; 2]) {
        // Uninformative replies would be Byzantine behavior toward a validator that crashed during recovery, so it gets none.
        let was_recovering = local.durable_state.is_some()
            && local.wipe_count > 0
            && local.core.get_status().recovery != RecoveryPhase::Active;
        local.core = self.build_core(local.durable_state.clone());
        local.stored = local.durable_blocks;
        for block in 1..self.universe.count_blocks() {
            if local.stored & 1 << block != 0 {
                self.apply_input(local, Input::StoredProposal(self.universe.get_proposal(block)), true);
            }
        }
        self.apply_input(local, Input::ReplayFinished, true);
        let replies =
            (1..).map(ValidatorId).zip(replies.into_iter().chain([Some((0, 0))])).filter(|_| !was_recovering);
        for (from, (block, window)) in replies.filter_map(|(from, reply)| Some((from, reply?))) {
            let reply = StartupReply {
                nonce: NONCE,
                certificate: Arc::new(self.universe.build_certificate(block)),
                timeout_certificate: (window > 0)
                    .then(|| Arc::new(self.universe.build_timeout_certificate(window, block))),
                history: SignedHistory::default(),
            };
            self.apply_input(
                local,
                Input::Message { from, message: Message::StartupReply(Arc::new(reply)) },
                true,
            );
        }
    }

    fn fire_timer(&self, local: &mut Local) {
        local.now += TIMER_STEP;
        self.apply_input(local, Input::Tick, true);
    }

    fn deliver_message(&self, local: &mut Local, message: Message) {
        self.apply_input(local, Input::Message { from: ADVERSARY, message }, true);
    }

    /// Applies `input`, and answers executions and, if `can_sync`, fsyncs at once.
    fn apply_input(&self, local: &mut Local, input: Input, can_sync: bool) {
        local.core.handle_input(local.now, input);
        while let Some(output) = local.core.poll_output() {
            match output {
                Output::Broadcast(messages) => {
                    messages.iter().for_each(|message| self.record_signed(local, message))
                }
                Output::Send { message: Message::StartupReply(reply), .. } => {
                    let window = reply.timeout_certificate.as_ref().map_or(0, |proof| proof.window as u8);
                    local.reply = Some((self.universe.find_block(reply.certificate.get_block_id()), window));
                }
                Output::StoreProposal(proposal) => {
                    local.stored |= 1 << self.universe.find_block(proposal.block.get_id())
                }
                Output::Persist { sequence, state } if can_sync => {
                    (local.durable_state, local.durable_blocks) = (Some(*state), local.stored);
                    local.core.handle_input(local.now, Input::Durable { sequence });
                }
                Output::Execute(block) => {
                    let (block_id, index) = (block.get_id(), self.universe.find_block(block.get_id()));
                    if self.universe.has_change && index == CHANGE_BLOCK {
                        let start_slot = get_first_slot(CHANGE_WINDOW);
                        local.core.handle_input(local.now, Input::SetScheduled { block_id, start_slot });
                    }
                    let result_hash = self.universe.get_result_hash(index);
                    local.core.handle_input(local.now, Input::Executed { block_id, result_hash });
                }
                _ => {}
            }
        }
    }

    fn record_signed(&self, local: &mut Local, message: &Message) {
        match message {
            Message::Ack(signed) => {
                local.signed.acks |= 1 << self.universe.find_block(signed.statement.block_id)
            }
            Message::Vote(signed) => {
                local.signed.votes |= 1 << self.universe.find_block(signed.statement.block_id)
            }
            Message::Timeout(signed, _) => {
                let high_slot = signed.statement.high_slot.0 as u8;
                if let Some(lowest) = local.signed.timeouts.get_mut(signed.statement.window as usize) {
                    *lowest = Some(lowest.map_or(high_slot, |slot| slot.min(high_slot)));
                }
            }
            _ => {}
        }
    }
}
