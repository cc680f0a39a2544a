//! Collects forwarded transactions for our leader windows and packs them into blocks.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::{Buf, Bytes};
use mesa_types::block::{Entries, MAX_BLOCK_ENTRIES};
use mesa_types::transaction::MAX_TRANSACTION_BYTES;
use mesa_types::{
    Block, Code, Envelope, ExecutedBlock, Hash, PayloadBuilder, Slot, Transaction, ValidatorId, WalletId,
};

use crate::NoncePrediction;

/// The bytes that are queued from all origins. One origin may hold as much as remains free.
const MAX_QUEUED_BYTES: usize = 96 << 20;
/// The maximum number of transactions that wait for an earlier nonce.
const MAX_WAITING_COUNT: usize = 16_384;
/// The number of one origin's transactions that are packed before the next origin's turn.
const TRANSACTIONS_PER_TURN: usize = 64;
/// How long an origin's batches are validated after it forwarded an invalid transaction.
const SUSPICION_SLOTS: u64 = 100_000;
/// Packing pauses while the unconfirmed chain holds this many full blocks, which bounds latency under overload.
const MAX_UNCONFIRMED_FULL_BLOCKS: usize = 5;
/// Origins target a window this far ahead only if every leader before it is silent.
const MAX_WINDOW_LEAD: u64 = 64;
/// The maximum number of own unconfirmed blocks whose origins are remembered.
const MAX_PACKED_BLOCKS: usize = 64;

/// How full a block may be.
#[derive(Clone, Copy, Debug)]
pub struct PackingLimits {
    /// The maximum payload length.
    pub byte_count: usize,
    /// Packing stops at this static cost. It should leave room below `block_cost_limit` for event costs.
    pub static_cost: u64,
}

#[derive(Default)]
struct OriginQueue {
    /// Each batch's window and unread frames.
    batches: VecDeque<(u64, Bytes)>,
    byte_count: usize,
}

impl OriginQueue {
    /// Removes the next entry that was forwarded for `window` or an earlier one.
    fn pop_entry(&mut self, window: u64) -> Option<Bytes> {
        loop {
            let (_, frames) = self.batches.front_mut().filter(|(batch_window, _)| *batch_window <= window)?;
            if let Some(entry) = Entries::new(frames).next() {
                let entry = frames.slice_ref(entry);
                frames.advance(PayloadBuilder::FRAME_OVERHEAD_BYTES + entry.len());
                self.byte_count -= PayloadBuilder::FRAME_OVERHEAD_BYTES + entry.len();
                return Some(entry);
            }
            self.byte_count -= frames.len();
            self.batches.pop_front();
        }
    }
}

/// Forwarded transactions by origin.
///
/// Origins check signatures, so the leader does not. An origin whose transaction a block rejects as forged
/// becomes suspect, and the caller validates its batches; otherwise it could shadow a wallet's nonce forever.
#[derive(Default)]
pub struct LeaderPool {
    origins: BTreeMap<ValidatorId, OriginQueue>,
    byte_count: usize,
    waiting: HashMap<(WalletId, u64), (ValidatorId, Bytes)>,
    /// The payload hash and each entry's origin, by the slot of our block.
    packed_blocks: BTreeMap<Slot, (Hash, Vec<ValidatorId>)>,
    suspect_until: BTreeMap<ValidatorId, Slot>,
}

impl LeaderPool {
    /// Queues `payload`, or drops it at capacity: its origin forwards it again for the next window.
    pub fn insert(&mut self, origin: ValidatorId, window: u64, payload: Bytes) {
        let queue = self.origins.entry(origin).or_default();
        if !payload.is_empty() && self.byte_count + queue.byte_count + payload.len() <= MAX_QUEUED_BYTES {
            queue.byte_count += payload.len();
            self.byte_count += payload.len();
            queue.batches.push_back((window, payload));
        }
    }

    /// Whether the caller must validate the transactions of `origin` before inserting them.
    pub fn is_suspect(&self, origin: ValidatorId) -> bool {
        self.suspect_until.contains_key(&origin)
    }

    /// Drops the batches of windows below `window`, and those that claim to be far above it.
    pub fn retain_from(&mut self, window: u64) {
        self.origins.retain(|_, queue| {
            queue
                .batches
                .retain(|(batch_window, _)| (window..window + MAX_WINDOW_LEAD).contains(batch_window));
            queue.byte_count = queue.batches.iter().map(|(_, frames)| frames.len()).sum();
            !queue.batches.is_empty()
        });
        self.update_byte_count();
    }

    fn update_byte_count(&mut self) {
        self.byte_count = self.origins.values().map(|queue| queue.byte_count).sum();
    }

    /// Packs the payload of `slot`. `unconfirmed_blocks` ends with the parent; `get_confirmed_nonce` returns
    /// `None` for an unknown wallet.
    pub fn pack_block(
        &mut self,
        slot: Slot,
        unconfirmed_blocks: &[Block],
        limits: PackingLimits,
        get_confirmed_nonce: impl Fn(WalletId) -> Option<u64>,
    ) -> Bytes {
        if slot.0.is_multiple_of(Slot::PER_WINDOW) {
            self.waiting.clear();
        }
        // A transfer's static cost is about 5/3 of its length.
        let full_block_bytes = limits.byte_count.min(limits.static_cost as usize * 3 / 5);
        let unconfirmed_bytes: usize = unconfirmed_blocks.iter().map(|block| block.payload().len()).sum();
        let allowed_bytes =
            (MAX_UNCONFIRMED_FULL_BLOCKS * full_block_bytes).saturating_sub(unconfirmed_bytes);
        let frame_bytes = MAX_TRANSACTION_BYTES + PayloadBuilder::FRAME_OVERHEAD_BYTES;
        let mut packer = Packer {
            slot,
            limits: PackingLimits {
                byte_count: allowed_bytes.min(limits.byte_count.saturating_sub(frame_bytes)),
                ..limits
            },
            prediction: NoncePrediction::from_blocks(
                if self.byte_count > 0 { unconfirmed_blocks } else { &[] },
                |_| true,
            ),
            payload: PayloadBuilder::default(),
            origins: Vec::new(),
            static_cost: 0,
        };
        let mut turns: VecDeque<_> = self.origins.iter_mut().collect();
        let first_turn = slot.to_index() % turns.len().max(1);
        turns.rotate_left(first_turn);
        'turns: while let Some((origin, queue)) = turns.pop_front() {
            for _ in 0..TRANSACTIONS_PER_TURN {
                if packer.is_full() {
                    break 'turns;
                }
                let Some(entry) = queue.pop_entry(slot.0 / Slot::PER_WINDOW) else { continue 'turns };
                packer.offer_entry(*origin, entry, &mut self.waiting, &get_confirmed_nonce);
            }
            turns.push_back((origin, queue));
        }
        self.update_byte_count();
        let payload = packer.payload.finish();
        if !payload.is_empty() {
            self.packed_blocks.insert(slot, (Hash::digest(&[&payload]), packer.origins));
            if self.packed_blocks.len() > MAX_PACKED_BLOCKS {
                self.packed_blocks.pop_first();
            }
        }
        payload
    }

    /// Marks the origins of forged transactions as suspect if `executed` is one of our blocks.
    pub fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        let header = executed.block.header();
        self.suspect_until.retain(|_, until| *until > header.slot);
        let Some((payload_hash, origins)) = self.packed_blocks.remove(&header.slot) else { return };
        for (origin, receipt) in origins.into_iter().zip(executed.receipts.iter()) {
            let is_forged = matches!(
                receipt.code(),
                Code::InvalidSignature | Code::FeeTooLow | Code::UnknownSigner | Code::UnauthorizedKey
            );
            if is_forged && payload_hash == header.payload_hash {
                self.suspect_until.insert(origin, Slot(header.slot.0 + SUSPICION_SLOTS));
            }
        }
    }
}

/// One block under construction.
struct Packer {
    slot: Slot,
    limits: PackingLimits,
    prediction: NoncePrediction,
    payload: PayloadBuilder,
    origins: Vec<ValidatorId>,
    static_cost: u64,
}

impl Packer {
    fn is_full(&self) -> bool {
        self.payload.byte_count() >= self.limits.byte_count
            || self.static_cost >= self.limits.static_cost
            || self.payload.entry_count() >= MAX_BLOCK_ENTRIES
    }

    /// Packs `entry` if it has its wallet's next nonce, followed by the waiting transactions that it unblocks.
    fn offer_entry(
        &mut self,
        origin: ValidatorId,
        entry: Bytes,
        waiting: &mut HashMap<(WalletId, u64), (ValidatorId, Bytes)>,
        get_confirmed_nonce: impl Fn(WalletId) -> Option<u64>,
    ) {
        let Some(Envelope { wallet, mut nonce, .. }) = Envelope::peek(&entry) else { return };
        let Some(confirmed_nonce) = get_confirmed_nonce(wallet) else { return };
        let expected_nonce = self.prediction.predict_nonce(wallet, confirmed_nonce);
        if nonce > expected_nonce && waiting.len() < MAX_WAITING_COUNT {
            waiting.entry((wallet, nonce)).or_insert((origin, entry));
            return;
        }
        let mut candidate = (nonce == expected_nonce).then_some((origin, entry));
        while let Some((origin, entry)) = candidate.take() {
            let Ok(transaction) = Transaction::decode(&entry) else { return };
            if transaction.body.envelope.expiry_slot < self.slot {
                return;
            }
            self.static_cost += transaction.compute_static_cost();
            self.payload.push(&entry);
            self.origins.push(origin);
            self.prediction.record(wallet, nonce);
            nonce = nonce.saturating_add(1);
            if !waiting.is_empty() && !self.is_full() {
                candidate = waiting.remove(&(wallet, nonce));
            }
        }
    }
}
