//! Real cores and overlays on virtual time. Three validators share one core, which is charged for every
//! frame, byte and signature.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Config, Core, Input, Message, Output, Proposal, Protocol, Restore, SafetyState};
use mesa_crypto::{Committee, SigningKey};
use mesa_overlay::{
    Action, CachingAuthenticator, Event, Grid, Overlay, OverlayConfig, configure_core, derive_parameters,
};
use mesa_types::{BlockId, Genesis, Hash, PayloadBuilder, SignatureScheme, ValidatorId, ValidatorInfo};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::mock::MockAuthenticator;

const VALIDATORS_PER_HOST: usize = 3;
const FRAME_COST: Duration = Duration::from_micros(80);
const BYTE_COST: Duration = Duration::from_nanos(8);
const VERIFICATION_COST: Duration = Duration::from_micros(1_700);
const EXECUTION_COST: Duration = Duration::from_millis(5);
const FSYNC_DELAY: Duration = Duration::from_millis(2);
const ONE_WAY_DELAY_MICROS: std::ops::Range<u64> = 1_500..3_000;
/// The partition side of a validator whose connections are closed.
const CRASHED: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Down, and its neighbors know it.
    Crashed,
    /// Keeps its connections open and sends nothing.
    Silent,
    /// Sends invalid shares, aggregates and certificates.
    Forging,
    /// Replaces one byte of each frame that it sends.
    Corrupting,
    /// Votes for wrong results.
    WrongResult,
    /// Vetoes every block and stays halted.
    Vetoing,
}

#[allow(clippy::large_enum_variant, reason = "tasks are boxed in the queue")]
enum Task {
    Overlay(Event),
    Core(Input),
    Wake,
}

pub struct Node {
    /// The invalid signatures that the core found in proposals and restart replies, which the overlay does not verify.
    pub embedded_invalid_signature_count: u64,
    pub core: Core,
    pub overlay: Overlay,
    pub behavior: Behavior,
    wake_at: Option<Duration>,
    pub confirmed_height: u64,
    pub finalized_height: u64,
    pub is_read_ready: bool,
    pub received_transactions: Vec<(ValidatorId, Bytes)>,
}

impl Node {
    fn deliver_input(&mut self, now: Duration, input: Input) {
        if !matches!(input, Input::Proposal { .. } | Input::Message { message: Message::RestartReply(_), .. })
        {
            return self.core.handle_input(now, input);
        }
        let previous_count = self.core.get_status().counters.invalid_signature_count;
        self.core.handle_input(now, input);
        self.embedded_invalid_signature_count +=
            self.core.get_status().counters.invalid_signature_count - previous_count;
    }
}

/// Totals over all validators.
#[derive(Default)]
pub struct Measurements {
    pub frame_count: u64,
    pub byte_count: u64,
    pub cpu_time: Duration,
    /// From a block's dissemination to each honest validator's confirmation.
    pub confirmation_delays: Vec<Duration>,
}

pub struct Network {
    pub nodes: Vec<Node>,
    pub now: Duration,
    pub slot_duration: Duration,
    pub payload_bytes: usize,
    /// Multiplies every CPU cost.
    pub cpu_slowdown: f64,
    pub measurements: Measurements,
    genesis: Genesis,
    protocol: Arc<Protocol>,
    committee: Arc<Committee>,
    sides: Arc<[AtomicU8]>,
    /// The connections outside the grid, in both directions.
    pub dialed_pairs: Arc<Mutex<HashSet<(ValidatorId, ValidatorId)>>>,
    verification_count: Arc<AtomicU64>,
    host_clocks: Vec<Duration>,
    queue: BinaryHeap<Reverse<(Duration, u64)>>,
    tasks: HashMap<u64, (usize, Box<Task>)>,
    task_count: u64,
    random: SmallRng,
    proposals: HashMap<BlockId, (Proposal, Duration)>,
    confirmed_chain: BTreeMap<u64, BlockId>,
}

fn derive_key(index: usize) -> SigningKey {
    SigningKey::from_seed(Hash::digest(&[&index.to_le_bytes()]).0)
}

fn compute_result(block_id: BlockId) -> Hash {
    Hash::digest(&[&block_id.0])
}

impl Network {
    pub fn new(validator_count: usize, seed: u64, get_behavior: impl Fn(usize) -> Behavior) -> Self {
        let parameters =
            derive_parameters(validator_count).expect("the network is too large for a full mesh");
        let genesis = Genesis {
            version: 1,
            name: "simulation".into(),
            state_hash: Hash::ZERO,
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: parameters.slot_duration_ms,
            window_timeout_ms: 10 * parameters.slot_duration_ms,
            epoch_length_windows: 10_000,
            max_block_bytes: parameters.max_block_bytes,
            validators: (0..validator_count)
                .map(|index| ValidatorInfo { stake: 1, key: derive_key(index).get_public_key(), bls: None })
                .collect(),
        };
        let mut network = Self {
            nodes: Vec::new(),
            now: Duration::ZERO,
            slot_duration: Duration::from_millis(parameters.slot_duration_ms),
            payload_bytes: 0,
            cpu_slowdown: 1.0,
            measurements: Measurements::default(),
            protocol: Arc::new(Protocol::new(&genesis)),
            committee: Arc::new(Committee::new(&genesis).unwrap()),
            genesis,
            sides: (0..validator_count).map(|_| AtomicU8::new(0)).collect(),
            dialed_pairs: Arc::default(),
            verification_count: Arc::default(),
            host_clocks: vec![Duration::ZERO; validator_count.div_ceil(VALIDATORS_PER_HOST)],
            queue: BinaryHeap::new(),
            tasks: HashMap::new(),
            task_count: 0,
            random: SmallRng::seed_from_u64(seed),
            proposals: HashMap::new(),
            confirmed_chain: BTreeMap::new(),
        };
        for index in 0..validator_count {
            let state = SafetyState::for_genesis(&network.committee.get_chain_id());
            let node = network.start_node(index, get_behavior(index), Some(state));
            network.nodes.push(node);
            network.set_behavior(index, get_behavior(index));
        }
        network
    }

    fn start_node(&mut self, index: usize, behavior: Behavior, state: Option<SafetyState>) -> Node {
        let (own_id, validator_count) = (ValidatorId(index as u16), self.genesis.validators.len());
        let authenticator = Arc::new(CachingAuthenticator::new(MockAuthenticator {
            own_id,
            validator_count,
            is_forging: behavior == Behavior::Forging,
            verification_count: self.verification_count.clone(),
        }));
        let mut config = Config::new(self.protocol.clone(), own_id, self.random.random());
        configure_core(&mut config, &Grid::new(validator_count), self.slot_duration);
        let core =
            Core::new(config, authenticator.clone(), Restore::from_genesis(&self.protocol, state), self.now)
                .unwrap();
        let config = OverlayConfig {
            protocol: self.protocol.clone(),
            committee: self.committee.clone(),
            authenticator,
            own_id,
            key: derive_key(index),
            slot_duration: self.slot_duration,
            seed: self.random.random(),
        };
        let (sides, dialed_pairs, grid) =
            (self.sides.clone(), self.dialed_pairs.clone(), Grid::new(validator_count));
        let is_connected = move |peer: ValidatorId| {
            sides[peer.to_index()].load(Ordering::Relaxed) == sides[index].load(Ordering::Relaxed)
                && (grid.are_neighbors(own_id, peer) || dialed_pairs.lock().contains(&(own_id, peer)))
        };
        self.post_input(index, Input::ReplayFinished);
        Node {
            embedded_invalid_signature_count: 0,
            core,
            overlay: Overlay::new(config, is_connected, self.now),
            behavior,
            wake_at: None,
            confirmed_height: 0,
            finalized_height: 0,
            is_read_ready: false,
            received_transactions: Vec::new(),
        }
    }

    pub fn restart_with_empty_disk(&mut self, index: usize) {
        self.tasks.retain(|_, (task_index, _)| *task_index != index);
        self.nodes[index] = self.start_node(index, Behavior::Honest, None);
    }

    pub fn set_behavior(&mut self, index: usize, behavior: Behavior) {
        self.nodes[index].behavior = behavior;
        self.sides[index].store(if behavior == Behavior::Crashed { CRASHED } else { 0 }, Ordering::Relaxed);
    }

    /// Cuts the validators below `boundary` off from the others. 0 heals the partition.
    pub fn set_partition(&mut self, boundary: usize) {
        for (index, side) in self
            .sides
            .iter()
            .enumerate()
            .filter(|(index, _)| self.nodes[*index].behavior != Behavior::Crashed)
        {
            side.store((index < boundary).into(), Ordering::Relaxed);
        }
    }

    pub fn post_input(&mut self, index: usize, input: Input) {
        self.schedule_task(self.now, index, Task::Core(input));
    }

    pub fn post_event(&mut self, index: usize, event: Event) {
        self.schedule_task(self.now, index, Task::Overlay(event));
    }

    pub fn iter_honest(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.behavior == Behavior::Honest)
    }

    /// Returns the height that every honest validator has confirmed.
    pub fn get_confirmed_height(&self) -> u64 {
        self.iter_honest().map(|node| node.confirmed_height).min().unwrap()
    }

    pub fn run_slots(&mut self, slot_count: u32) {
        let end = self.now + self.slot_duration * slot_count;
        while let Some(&Reverse((time, task_id))) = self.queue.peek().filter(|entry| entry.0.0 <= end) {
            self.queue.pop();
            self.now = time;
            if let Some((index, task)) = self.tasks.remove(&task_id)
                && !matches!(self.nodes[index].behavior, Behavior::Crashed | Behavior::Silent)
            {
                self.run_task(index, *task);
            }
        }
        self.now = end;
    }

    /// Runs until `condition` holds, and returns the number of slots that this took.
    #[track_caller]
    pub fn run_until(&mut self, slot_limit: u32, condition: impl Fn(&Self) -> bool) -> u32 {
        for slot_count in 0..slot_limit {
            if condition(self) {
                return slot_count;
            }
            self.run_slots(1);
        }
        panic!("the condition is false after {slot_limit} slots, at height {}", self.get_confirmed_height());
    }

    fn schedule_task(&mut self, time: Duration, index: usize, task: Task) {
        self.task_count += 1;
        self.tasks.insert(self.task_count, (index, Box::new(task)));
        self.queue.push(Reverse((time, self.task_count)));
    }

    /// Charges the host of validator `index` for `cost` and any new verifications, and returns its clock.
    fn charge_host(&mut self, index: usize, cost: Duration) -> Duration {
        let cost = cost + VERIFICATION_COST * self.verification_count.swap(0, Ordering::Relaxed) as u32;
        let cost = cost.mul_f64(self.cpu_slowdown);
        self.measurements.cpu_time += cost;
        let clock = &mut self.host_clocks[index / VALIDATORS_PER_HOST];
        *clock = self.now.max(*clock) + cost;
        *clock
    }

    fn run_task(&mut self, index: usize, task: Task) {
        let cost = match &task {
            Task::Overlay(Event::Frame { frame, .. }) => FRAME_COST + BYTE_COST * frame.len() as u32,
            _ => Duration::ZERO,
        };
        let now = self.charge_host(index, cost);
        let node = &mut self.nodes[index];
        match task {
            Task::Overlay(event) => node.overlay.handle_event(now, event),
            Task::Core(input) => node.deliver_input(now, input),
            Task::Wake if node.wake_at == Some(self.now) => {
                node.wake_at = None;
                node.overlay.handle_event(now, Event::Tick);
                node.core.handle_input(now, Input::Tick);
            }
            Task::Wake => return,
        }
        loop {
            if let Some(action) = self.nodes[index].overlay.poll_action() {
                self.run_action(index, action);
            } else if let Some(output) = self.nodes[index].core.poll_output() {
                self.run_output(index, output);
            } else {
                break;
            }
        }
        let node = &mut self.nodes[index];
        let deadline =
            node.core.get_next_deadline().into_iter().chain(node.overlay.get_next_deadline()).min();
        if let Some(deadline) =
            deadline.filter(|deadline| node.wake_at.is_none_or(|wake_at| *deadline < wake_at))
        {
            node.wake_at = Some(deadline.max(self.now));
            self.schedule_task(deadline.max(self.now), index, Task::Wake);
        }
    }

    fn send_task(&mut self, index: usize, to: ValidatorId, byte_count: usize, task: Task) {
        if self.sides[index].load(Ordering::Relaxed) == self.sides[to.to_index()].load(Ordering::Relaxed) {
            let from = ValidatorId(index as u16);
            if !Grid::new(self.nodes.len()).are_neighbors(from, to) {
                self.dialed_pairs.lock().extend([(from, to), (to, from)]);
            }
            self.measurements.frame_count += 1;
            self.measurements.byte_count += byte_count as u64;
            let sent_at = self.charge_host(index, FRAME_COST + BYTE_COST * byte_count as u32);
            let delay = Duration::from_micros(self.random.random_range(ONE_WAY_DELAY_MICROS));
            self.schedule_task(sent_at + delay, to.to_index(), task);
        }
    }

    fn send_proposal(&mut self, index: usize, to: ValidatorId, proposal: Proposal) {
        let (byte_count, from) = (proposal.encode().len(), ValidatorId(index as u16));
        self.send_task(index, to, byte_count, Task::Core(Input::Proposal { from, proposal }));
    }

    fn run_action(&mut self, index: usize, action: Action) {
        let now = self.charge_host(index, Duration::ZERO);
        match action {
            Action::Send { to, mut frame, .. } => {
                if self.nodes[index].behavior == Behavior::Corrupting {
                    let mut bytes = frame.to_vec();
                    bytes[self.random.random_range(0..frame.len())] = self.random.random();
                    frame = bytes.into();
                }
                let from = ValidatorId(index as u16);
                self.send_task(index, to, frame.len(), Task::Overlay(Event::Frame { from, frame }));
            }
            Action::DeliverMessage { from, message } | Action::DeliverCertificate { from, message } => {
                self.nodes[index].deliver_input(now, Input::Message { from, message })
            }
            Action::DeliverProposal { from, mut proposal } => {
                // Sharing one copy of each payload keeps thousands of validators within memory.
                proposal.block = self.proposals[&proposal.block.get_id()].0.block.clone();
                self.nodes[index].deliver_input(now, Input::Proposal { from, proposal });
            }
            Action::ReceiveTransactions { origin, payload } => {
                self.nodes[index].received_transactions.push((origin, payload))
            }
        }
    }

    fn run_output(&mut self, index: usize, output: Output) {
        let now = self.charge_host(index, Duration::ZERO);
        let node = &mut self.nodes[index];
        match output {
            Output::Send { to, message } => node.overlay.handle_event(now, Event::Send { to, message }),
            Output::Broadcast(messages) => node.overlay.handle_event(now, Event::Broadcast(messages)),
            Output::ViewChanged(view) => node.overlay.handle_event(now, Event::ViewChanged(view)),
            Output::Disseminate(proposal) => {
                self.proposals.insert(proposal.block.get_id(), (proposal.clone(), now));
                node.overlay.handle_event(now, Event::Disseminate(proposal));
            }
            Output::SendProposal { to, proposal } => self.send_proposal(index, to, proposal),
            Output::ServeStored { to, heights } => {
                for height in heights {
                    self.send_proposal(index, to, self.proposals[&self.confirmed_chain[&height]].0.clone());
                }
            }
            Output::BuildPayload(template) => {
                let mut payload = PayloadBuilder::default();
                while payload.get_byte_count() + 150 <= self.payload_bytes.min(template.max_payload_bytes) {
                    payload.push(&[0; 148]);
                }
                let block =
                    template.build_block(&self.committee.get_chain_id(), payload.finish(), 0).unwrap();
                node.core.handle_input(now, Input::PayloadReady(block));
            }
            Output::Persist { sequence, .. } => {
                self.schedule_task(now + FSYNC_DELAY, index, Task::Core(Input::Durable { sequence }))
            }
            Output::Execute(block) => {
                let block_id = block.get_id();
                let input = match node.behavior {
                    Behavior::Vetoing => Input::Vetoed { block_id, auditor_result_hash: Hash::ZERO },
                    Behavior::WrongResult => Input::Executed { block_id, result_hash: Hash(block_id.0) },
                    _ => Input::Executed { block_id, result_hash: compute_result(block_id) },
                };
                let executed_at = self.charge_host(
                    index,
                    if block.get_entry_count() > 0 { EXECUTION_COST } else { Duration::ZERO },
                );
                self.schedule_task(executed_at, index, Task::Core(input));
            }
            Output::Recheck(block_id) if node.behavior == Behavior::Honest => self.schedule_task(
                now,
                index,
                Task::Core(Input::TieBreakSettled { block_id, result_hash: compute_result(block_id) }),
            ),
            Output::Confirmed(settled) if node.behavior == Behavior::Honest => {
                let (block_id, height) = (settled.block.get_id(), settled.block.get_header().height);
                assert_eq!(
                    *self.confirmed_chain.entry(height).or_insert(block_id),
                    block_id,
                    "height {height} has a fork"
                );
                node.confirmed_height = height;
                self.measurements.confirmation_delays.push(now - self.proposals[&block_id].1);
            }
            Output::Finalized(settled) => node.finalized_height = settled.block.get_header().height,
            Output::ReadReady { .. } => node.is_read_ready = true,
            Output::Halted(reason) => {
                assert_ne!(node.behavior, Behavior::Honest, "validator {index} halted: {reason}")
            }
            _ => {}
        }
    }
}
