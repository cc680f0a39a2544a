//! Stands in for consensus and the network around several mempools.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{BlockTemplate, CommitteeAuthenticator, LeaderView, Proposal};
use mesa_crypto::{Committee, ValidatorKeys};
use mesa_mempool::*;
use mesa_types::block::{Entries, MAX_BLOCK_BYTES};
use mesa_types::genesis::{Genesis, SignatureScheme};
use mesa_types::state::Wallet;
use mesa_types::*;

use crate::ledger::*;

pub const CAPACITY: usize = 65_536;
pub const FORWARDING_VERSION: u8 = 2;
pub const LANE_VERSION: u8 = 3;
/// A block holds about 1,500 transactions of [`build_transaction`].
const BLOCK_COST_TARGET: u64 = 400_000;
pub const SLOT_DURATION: Duration = Duration::from_millis(16);

/// Counts the wallets that one mempool reads.
struct CountingSource(MemoryWallets, Arc<AtomicUsize>);

impl WalletSource for CountingSource {
    fn read_wallets(&self, wallets: &[WalletId]) -> Vec<Option<Wallet>> {
        self.1.fetch_add(wallets.len(), Ordering::Relaxed);
        self.0.read_wallets(wallets)
    }

    fn read_trade_sequence(&self, wallet: WalletId) -> state::TradeSequence {
        self.0.read_trade_sequence(wallet)
    }

    fn read_temporary_nonce(&self, sequence: SequenceId) -> u64 {
        self.0.read_temporary_nonce(sequence)
    }
}

pub struct Network {
    pub mempools: Vec<Mempool>,
    pub ledger: Ledger,
    pub unconfirmed_blocks: VecDeque<Block>,
    /// The number of blocks that stay unconfirmed.
    pub unconfirmed_block_count: usize,
    pub next_slot: Slot,
    pub certified_slot: Slot,
    pub timestamp_ms: u64,
    pub max_payload_bytes: usize,
    /// Whether a frame from the first validator to the second is lost, unless it is urgent.
    pub is_lost: fn(usize, usize) -> bool,
    /// Every frame with its sender and its receiver.
    pub sent_frames: Vec<(usize, usize, Bytes)>,
    /// The last compact proposal, and how many validators rebuilt the last block.
    pub compact_proposal: Bytes,
    pub delivery_count: usize,
    /// What validator 0 verified ahead of blocks, and what leaders verified while packing.
    pub verified_ahead_bytes: usize,
    pub packing_verification_count: usize,
    /// What the next leader proposes instead of packing a block.
    pub faulty_payload: Option<Bytes>,
    /// The fields of each [`Action::ReportOmission`].
    pub omission_reports: Vec<(BlockId, bool)>,
    /// The wallets that each validator has read from the state.
    pub read_counts: Vec<Arc<AtomicUsize>>,
    pub chain_id: ChainId,
    source: MemoryWallets,
    rules_version: u8,
    confirmed_id: BlockId,
    now: Duration,
}

pub fn build_sender(nonce: u64) -> SenderState {
    SenderState { nonce, fee_funds: u64::MAX }
}

pub fn frame_transactions(transactions: impl IntoIterator<Item = PendingTransaction>) -> Bytes {
    let mut frames = PayloadBuilder::default();
    transactions.into_iter().for_each(|transaction| frames.push(&transaction.bytes));
    frames.finish()
}

pub fn list_keys(block: &Block) -> Vec<(u32, u64)> {
    block
        .iter_entries()
        .filter_map(Envelope::peek)
        .map(|envelope| (envelope.wallet.0, envelope.nonce))
        .collect()
}

/// Returns four validators that forward to leaders, and four that broadcast.
pub fn build_both_networks() -> [Network; 2] {
    [FORWARDING_VERSION, LANE_VERSION].map(|rules_version| Network::new(4, rules_version))
}

impl Network {
    /// Builds a network in which validator 2 leads the next window.
    pub fn new(validator_count: u8, rules_version: u8) -> Self {
        Self::with_cost_target(validator_count, rules_version, BLOCK_COST_TARGET)
    }

    pub fn with_cost_target(validator_count: u8, rules_version: u8, block_cost_target: u64) -> Self {
        let keys = Vec::from_iter((0..validator_count).map(|index| ValidatorKeys::from_seed([index; 32])));
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "test".into(),
            state_hash: Hash::ZERO,
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: SLOT_DURATION.as_millis() as u64,
            window_timeout_ms: 200,
            epoch_length_windows: 1_000,
            max_block_bytes: MAX_BLOCK_BYTES as u32,
            validators: keys.iter().map(|keys| keys.to_validator_info(1, SignatureScheme::Ed25519)).collect(),
        };
        let committee = Arc::new(Committee::new(&genesis).unwrap());
        let source = MemoryWallets::default();
        source.set_wallets((0..WALLET_COUNT as u32).map(|index| (index, Wallet::default())));
        let read_counts = Vec::from_iter(keys.iter().map(|_| Arc::<AtomicUsize>::default()));
        let build_mempool = |(index, keys)| {
            let source = CountingSource(source.clone(), read_counts[usize::from(index)].clone());
            let wallets = WalletTable::new(MIN_FEE, Box::new(source));
            let config = MempoolConfig {
                committee: committee.clone(),
                validator: ValidatorId(index),
                authenticator: Arc::new(CommitteeAuthenticator::new(committee.clone(), keys)),
                is_connected: Box::new(|_| true),
                needs_signed_relays: Box::new(|| true),
                max_block_bytes: MAX_BLOCK_BYTES,
                slot_duration: SLOT_DURATION,
                block_cost_target,
                max_block_cost_target: 2 * block_cost_target,
                forward_interval: Duration::ZERO,
                broadcast_interval: None,
                min_broadcast_bytes: Some(0),
            };
            Mempool::new(config, Arc::new(Outbox::new(CAPACITY).into()), wallets)
        };
        let mut network = Self {
            mempools: (0..).zip(keys).map(build_mempool).collect(),
            ledger: Ledger::new(),
            source,
            read_counts,
            unconfirmed_blocks: VecDeque::new(),
            unconfirmed_block_count: 2,
            next_slot: Slot(4),
            certified_slot: Slot::GENESIS,
            timestamp_ms: 0,
            max_payload_bytes: MAX_BLOCK_BYTES,
            is_lost: |_, _| false,
            sent_frames: Vec::new(),
            compact_proposal: Bytes::new(),
            delivery_count: 0,
            verified_ahead_bytes: 0,
            packing_verification_count: 0,
            faulty_payload: None,
            omission_reports: Vec::new(),
            chain_id: committee.get_chain_id(),
            rules_version,
            confirmed_id: BlockId::ZERO,
            now: Duration::ZERO,
        };
        network.run_slots(4);
        network
    }

    pub fn submit_transaction(
        &self,
        origin: usize,
        transaction: PendingTransaction,
    ) -> Result<(), OutboxError> {
        let sender = build_sender(self.ledger.get_nonce(transaction.summary.sequence));
        self.mempools[origin].get_outbox().lock().insert(transaction, sender)
    }

    /// Submits a first transaction of `wallet` that revokes the key of its later ones.
    pub fn submit_key_rotation(&self, origin: usize, wallet: u32) {
        let instruction = Instruction::RotateKey { key: PublicKey([1; 32]) };
        self.submit_transaction(origin, build_edited(wallet, 0, |body| body.instruction = instruction))
            .unwrap();
    }

    /// Returns the number of `nonces` that the outbox of `origin` accepted.
    pub fn submit_nonces(&self, origin: usize, wallet: u32, nonces: impl Iterator<Item = u64>) -> usize {
        nonces
            .filter(|nonce| self.submit_transaction(origin, build_transaction(wallet, *nonce)).is_ok())
            .count()
    }

    pub fn get_nonce(&self, wallet: u32) -> u64 {
        self.ledger.wallets[wallet as usize].nonce
    }

    pub fn get_occupancy(&self, origin: usize) -> usize {
        self.mempools[origin].get_outbox().lock().get_occupancy()
    }

    pub fn take_dropped_keys(&self, origin: usize) -> Vec<(u32, u64)> {
        let dropped = self.mempools[origin].get_outbox().lock().take_dropped();
        dropped.iter().map(|pending| (pending.summary.sequence.wallet.0, pending.summary.nonce)).collect()
    }

    pub fn count_sent_bytes(&self, senders: Range<usize>) -> usize {
        self.sent_frames
            .iter()
            .filter(|(from, ..)| senders.contains(from))
            .map(|(.., frame)| frame.len())
            .sum()
    }

    /// Gives every other validator a batch of `origin` that no outbox has checked.
    pub fn inject_batch(&mut self, origin: u16, transactions: impl IntoIterator<Item = PendingTransaction>) {
        let slot = self.next_slot.0.to_le_bytes();
        let header = match self.rules_version {
            LANE_VERSION => [b"\xFFLANES\x01\x00\x00\xB2".as_slice(), &origin.to_le_bytes(), &slot].concat(),
            _ => vec![0; size_of::<u64>()],
        };
        let frame = Bytes::from([header.as_slice(), &frame_transactions(transactions)].concat());
        for (_, mempool) in (0..).zip(&mut self.mempools).filter(|(index, _)| *index != origin) {
            mempool.receive_frame(ValidatorId(origin), frame.clone());
        }
    }

    /// Advances the clock, and delivers frames until no mempool has one.
    pub fn exchange_frames(&mut self) {
        self.now += 2 * SLOT_DURATION;
        self.deliver_frames();
    }

    fn deliver_frames(&mut self) {
        self.mempools.iter_mut().for_each(|mempool| mempool.handle_deadline(self.now));
        while let Some((from, action)) = self
            .mempools
            .iter_mut()
            .enumerate()
            .find_map(|(index, mempool)| Some((index, mempool.poll_action()?)))
        {
            match action {
                Action::Send(destination, frame) => {
                    let receivers = match destination {
                        Destination::AllPeers | Destination::AllPeersLeadersLast(_) => 0..self.mempools.len(),
                        Destination::Leader(to) | Destination::Peer(to) | Destination::UrgentPeer(to) => {
                            to.to_index()..to.to_index() + 1
                        }
                    };
                    for to in receivers.filter(|to| *to != from) {
                        self.sent_frames.push((from, to, frame.clone()));
                        if matches!(destination, Destination::UrgentPeer(_)) || !(self.is_lost)(from, to) {
                            self.mempools[to].receive_frame(ValidatorId(from as u16), frame.clone());
                        }
                    }
                }
                Action::Deliver { proposal, .. } => {
                    let block = Proposal::decode(&self.chain_id, proposal).unwrap().block;
                    assert_eq!(Some(&block), self.unconfirmed_blocks.back());
                    self.delivery_count += 1;
                }
                Action::ReportOmission { block_id, is_overdue } => {
                    self.omission_reports.push((block_id, is_overdue))
                }
                Action::Verify { entries, .. } => {
                    self.verified_ahead_bytes += if from == 0 { entries.len() } else { 0 }
                }
            }
        }
    }

    fn get_leader(&self, window: u64) -> ValidatorId {
        ValidatorId((window % self.mempools.len() as u64) as u16)
    }

    fn get_tip_id(&self) -> BlockId {
        self.unconfirmed_blocks.back().map_or(self.confirmed_id, Block::get_id)
    }

    fn publish_view(&mut self) {
        let window = self.next_slot.0 / Slot::PER_WINDOW;
        let leaders = (window..window + 4).map(|window| (window, self.get_leader(window))).collect();
        let view = LeaderView {
            tip_id: self.get_tip_id(),
            tip_slot: self.unconfirmed_blocks.back().map_or(Slot::GENESIS, |tip| tip.get_header().slot),
            certified_slot: self.certified_slot,
            next_slot: self.next_slot,
            leaders,
            ..LeaderView::default()
        };
        self.mempools.iter_mut().for_each(|mempool| mempool.change_view(view.clone()));
    }

    /// Ends the window with a timeout, which abandons the unconfirmed blocks.
    pub fn abandon_window(&mut self) {
        self.unconfirmed_blocks.clear();
        self.next_slot = Slot((self.next_slot.0 + 1).next_multiple_of(Slot::PER_WINDOW));
        self.publish_view();
    }

    /// Packs and disseminates the next block, and confirms an earlier one.
    pub fn run_slot(&mut self) -> Block {
        self.exchange_frames();
        let leader = self.get_leader(self.next_slot.0 / Slot::PER_WINDOW);
        let template = BlockTemplate {
            rules_version: self.rules_version,
            slot: self.next_slot,
            height: self.next_slot.0,
            parent_id: self.get_tip_id(),
            confirmed_id: self.confirmed_id,
            timestamp_ms: self.timestamp_ms,
            max_payload_bytes: self.max_payload_bytes,
            pending_ancestors: self.unconfirmed_blocks.iter().cloned().collect(),
        };
        let PackedBlock { block, layout } = match self.faulty_payload.take() {
            Some(payload) => {
                PackedBlock { block: template.build_block(&self.chain_id, payload).unwrap(), layout: None }
            }
            None => self.mempools[leader.to_index()].pack_block(&template, |parts| {
                self.packing_verification_count +=
                    parts.iter().flat_map(|frames| Entries::new(frames)).count();
                parts.iter().map(|frames| Entries::new(frames).all(has_valid_signatures)).collect()
            }),
        };
        self.unconfirmed_blocks.push_back(block.clone());
        self.delivery_count = 0;
        if let Some(layout) = layout {
            let proposal =
                Proposal { block: block.clone(), leader, signature: Signature::ZERO, proofs: Arc::default() };
            self.compact_proposal = layout.encode_proposal(&proposal);
            for (_, mempool) in (0..).zip(&mut self.mempools).filter(|(index, _)| *index != leader.0) {
                mempool.receive_proposal(self.now, leader, &self.compact_proposal);
            }
            if self.mempools.iter().any(Mempool::is_assembling) {
                self.deliver_frames();
            }
            self.exchange_frames();
        }
        self.mempools.iter_mut().for_each(|mempool| mempool.insert_block(block.clone()));
        self.next_slot.0 += 1;
        self.publish_view();
        if self.unconfirmed_blocks.len() > self.unconfirmed_block_count {
            let executed = self.ledger.execute_block(self.unconfirmed_blocks.pop_front().unwrap());
            self.source.apply_delta(&executed.delta);
            self.confirmed_id = executed.block.get_id();
            self.mempools.iter_mut().for_each(|mempool| mempool.handle_confirmed(&executed));
        }
        block
    }

    pub fn run_slots(&mut self, slot_count: usize) {
        (0..slot_count).for_each(|_| drop(self.run_slot()));
    }
}
