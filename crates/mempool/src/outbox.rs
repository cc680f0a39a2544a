//! The transactions that this validator accepted and has not yet seen end.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::state::Wallet;
use mesa_types::{
    Block, Code, Envelope, ExecutedBlock, PayloadBuilder, Slot, Transaction, TransactionId, WalletId,
};

use crate::NoncePrediction;

/// Occupancy is counted in units of this many bytes, so one transfer takes one unit.
const UNIT_BYTES: usize = 256;
/// A transaction is forwarded across a gap of fewer nonces than this, since another validator may hold them.
const MAX_FORWARDED_GAP: u64 = 64;
/// Transactions behind a nonce gap are dropped after this many slots without progress.
const MAX_GAP_SLOTS: u64 = 30_000;
/// The number of one wallet's transactions that are forwarded before the next wallet's turn.
const TRANSACTIONS_PER_TURN: usize = 16;
/// The maximum payload of one forwarded message.
const MAX_BATCH_BYTES: usize = 256 << 10;
/// Forwarding to a leader spans up to two windows, and a rising load needs headroom.
const QUOTA_GROWTH_FACTOR: usize = 3;

/// A validated transaction.
#[derive(Clone, Debug)]
pub struct PendingTransaction {
    /// Its id.
    pub id: TransactionId,
    /// Its envelope.
    pub envelope: Envelope,
    /// Its encoding.
    pub bytes: Bytes,
}

impl PendingTransaction {
    fn count_units(&self) -> usize {
        self.bytes.len().div_ceil(UNIT_BYTES)
    }
}

/// Why the outbox did not take a transaction.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum OutboxError {
    #[error("nonce {actual} is consumed, expected at least {expected}")]
    NonceConsumed { expected: u64, actual: u64 },
    #[error("nonce {actual} is too far ahead, expected at most {limit}")]
    NonceTooFarAhead { limit: u64, actual: u64 },
    #[error("pending transaction {pending_id} has the same nonce")]
    NonceInUse { pending_id: TransactionId },
    #[error("the mempool has no room for this sender")]
    Overloaded,
}

/// The state of a transaction in the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingStatus {
    /// The lowest earlier nonce that is neither confirmed nor in this outbox.
    pub missing_nonce: Option<u64>,
}

/// Framed transactions for the leader of `window`.
#[derive(Debug)]
pub struct ForwardBatch {
    /// The leader window.
    pub window: u64,
    /// Entries framed as in a block payload.
    pub payload: Bytes,
}

/// Selects from `upcoming_windows` those whose leaders need our transactions, given the lowest slot without a
/// block. The second leader is added once half of the first one's blocks have arrived, because the last block
/// may be packed before another message gets there.
pub fn select_target_windows(next_slot: Slot, upcoming_windows: &[u64]) -> &[u64] {
    let is_ending = upcoming_windows
        .first()
        .is_some_and(|window| next_slot.0 >= window * Slot::PER_WINDOW + Slot::PER_WINDOW / 2);
    &upcoming_windows[..upcoming_windows.len().min(1 + usize::from(is_ending))]
}

/// A wallet's progress in forwarding to one target.
#[derive(Clone, Copy)]
struct Cursor {
    next_nonce: u64,
    is_queued: bool,
}

/// The wallet and nonce of each pending transaction.
type IdIndex = HashMap<TransactionId, (WalletId, u64)>;

struct WalletQueue {
    confirmed_nonce: u64,
    progress_slot: Slot,
    /// Sorted by nonce.
    transactions: VecDeque<PendingTransaction>,
    unit_count: usize,
    cursors: [Cursor; 2],
}

impl WalletQueue {
    fn search_nonce(&self, nonce: u64) -> Result<usize, usize> {
        self.transactions.binary_search_by_key(&nonce, |transaction| transaction.envelope.nonce)
    }

    /// Returns the number of units that were freed.
    fn remove_where(
        &mut self,
        ids: &mut IdIndex,
        should_remove: impl Fn(&PendingTransaction) -> bool,
    ) -> usize {
        self.transactions
            .retain(|transaction| !should_remove(transaction) || ids.remove(&transaction.id).is_none());
        let previous_count = self.unit_count;
        self.unit_count = self.transactions.iter().map(PendingTransaction::count_units).sum();
        previous_count - self.unit_count
    }
}

#[derive(Default)]
struct Target {
    window: Option<u64>,
    queued_wallets: VecDeque<WalletId>,
    quota_bytes: usize,
}

/// Accepted transactions by wallet and nonce, with the forwarding state of at most two leader windows.
pub struct Outbox {
    wallets: HashMap<WalletId, WalletQueue>,
    ids: IdIndex,
    targets: [Target; 2],
    capacity: usize,
    unit_count: usize,
    base_quota_bytes: usize,
    confirmed_slot: Slot,
    /// The bytes of our transactions in each of the latest confirmed blocks.
    confirmed_byte_counts: [usize; 2 * Slot::PER_WINDOW as usize],
}

impl Outbox {
    /// Builds an outbox for `capacity` transfer-sized transactions. Each leader gets at most `base_quota_bytes`
    /// plus a multiple of what was recently confirmed, so a backlog on every validator cannot flood it.
    pub fn new(capacity: usize, base_quota_bytes: usize) -> Self {
        Self {
            wallets: HashMap::default(),
            ids: HashMap::default(),
            targets: Default::default(),
            capacity,
            unit_count: 0,
            base_quota_bytes,
            confirmed_slot: Slot::GENESIS,
            confirmed_byte_counts: Default::default(),
        }
    }

    /// Returns the occupancy in transfer-sized transactions.
    pub fn get_occupancy(&self) -> usize {
        self.unit_count
    }

    /// Adds `transaction`; adding it again has no effect. `confirmed_nonce` is its sender's nonce in a state
    /// at least as recent as the last block given to [`Self::handle_confirmed`].
    pub fn insert(
        &mut self,
        transaction: PendingTransaction,
        confirmed_nonce: u64,
    ) -> Result<(), OutboxError> {
        let Envelope { wallet, nonce, .. } = transaction.envelope;
        let limit = confirmed_nonce.saturating_add(self.capacity as u64);
        if nonce < confirmed_nonce {
            return Err(OutboxError::NonceConsumed { expected: confirmed_nonce, actual: nonce });
        } else if nonce > limit {
            return Err(OutboxError::NonceTooFarAhead { limit, actual: nonce });
        }
        let known_queue = self.wallets.get(&wallet);
        let position = match known_queue.map(|queue| (queue, queue.search_nonce(nonce))) {
            Some((queue, Ok(position))) => {
                let pending_id = queue.transactions[position].id;
                return if pending_id == transaction.id {
                    Ok(())
                } else {
                    Err(OutboxError::NonceInUse { pending_id })
                };
            }
            Some((_, Err(position))) => position,
            None => 0,
        };
        let first_nonce = known_queue.map_or(confirmed_nonce, |queue| queue.confirmed_nonce);
        let follows_gap = nonce > first_nonce + position as u64;
        let fills_gap = !follows_gap && known_queue.is_some_and(|queue| position < queue.transactions.len());
        // A sender may hold as much as remains free, which keeps room for other senders. Transactions behind
        // a gap pay no fee, so they get half of the capacity; one that unblocks others gets a reserve.
        let required_units = match (fills_gap, follows_gap) {
            (true, _) => self.unit_count.saturating_sub(self.capacity / 4),
            (_, true) => 2 * self.unit_count,
            _ => self.unit_count + known_queue.map_or(0, |queue| queue.unit_count),
        };
        if required_units + transaction.count_units() > self.capacity {
            return Err(OutboxError::Overloaded);
        }

        let queue = self.wallets.entry(wallet).or_insert_with(|| WalletQueue {
            confirmed_nonce,
            progress_slot: self.confirmed_slot,
            transactions: VecDeque::with_capacity(1),
            unit_count: 0,
            cursors: [Cursor { next_nonce: confirmed_nonce, is_queued: false }; 2],
        });
        queue.unit_count += transaction.count_units();
        self.unit_count += transaction.count_units();
        self.ids.insert(transaction.id, (wallet, nonce));
        queue.transactions.insert(position, transaction);
        for (cursor, target) in queue.cursors.iter_mut().zip(&mut self.targets) {
            cursor.next_nonce = cursor.next_nonce.min(nonce);
            if target.window.is_some()
                && target.quota_bytes > 0
                && !std::mem::replace(&mut cursor.is_queued, true)
            {
                target.queued_wallets.push_back(wallet);
            }
        }
        Ok(())
    }

    /// Finds a transaction by id.
    pub fn find_pending(&self, id: &TransactionId) -> Option<PendingStatus> {
        let (wallet, nonce) = *self.ids.get(id)?;
        let queue = self.wallets.get(&wallet)?;
        let position = queue.search_nonce(nonce).ok()?;
        let mut expected = (queue.confirmed_nonce..).zip(queue.transactions.range(..=position));
        let missing_nonce =
            expected.find(|(nonce, held)| held.envelope.nonce != *nonce).map(|(nonce, _)| nonce);
        Some(PendingStatus { missing_nonce })
    }

    /// Drops the transactions whose nonce `executed` consumed, and those whose key it no longer accepts.
    pub fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        self.confirmed_slot = executed.block.get_header().slot;
        let mut confirmed_byte_count = 0;
        if !self.wallets.is_empty() {
            for (index, record) in &executed.delta.wallets.0 {
                confirmed_byte_count += self.update_wallet(WalletId(*index), record);
            }
            for (entry, receipt) in executed.block.iter_entries().zip(executed.receipts.iter()) {
                if receipt.get_code() == Code::UnauthorizedKey
                    && let Some(queue) =
                        Envelope::peek(entry).and_then(|envelope| self.wallets.get_mut(&envelope.wallet))
                {
                    self.unit_count -=
                        queue.remove_where(&mut self.ids, |transaction| transaction.bytes == entry);
                }
            }
        }
        self.confirmed_byte_counts.rotate_left(1);
        self.confirmed_byte_counts[0] = confirmed_byte_count;
    }

    /// Drops the leading transactions of `wallet` whose nonce is consumed or whose key is revoked, and returns
    /// their total length.
    fn update_wallet(&mut self, wallet: WalletId, record: &Wallet) -> usize {
        let nonce = record.nonce;
        let is_revoked = |pending: &PendingTransaction| {
            let keys = [record.key, record.trade_key];
            Transaction::decode(&pending.bytes)
                .is_ok_and(|decoded| !keys.contains(&decoded.authorizations[0].public_key))
        };
        let Some(queue) = self.wallets.get_mut(&wallet).filter(|queue| nonce > queue.confirmed_nonce) else {
            return 0;
        };
        queue.confirmed_nonce = nonce;
        queue.progress_slot = self.confirmed_slot;
        let mut byte_count = 0;
        while let Some(transaction) =
            queue.transactions.pop_front_if(|pending| pending.envelope.nonce < nonce || is_revoked(pending))
        {
            self.ids.remove(&transaction.id);
            byte_count += transaction.bytes.len();
            queue.unit_count -= transaction.count_units();
            self.unit_count -= transaction.count_units();
        }
        byte_count
    }

    /// Forwards to the leaders of `windows` from now on. A window that is new gets every transaction that is
    /// not in `unconfirmed_blocks`: the chain tip and its unconfirmed ancestors, oldest first.
    pub fn set_targets(&mut self, windows: &[u64], unconfirmed_blocks: &[Block]) {
        for target in &mut self.targets {
            target.window.take_if(|window| !windows.contains(window));
        }
        for window in windows {
            if self.targets.iter().all(|target| target.window != Some(*window))
                && let Some(target_index) = self.targets.iter().position(|target| target.window.is_none())
            {
                self.open_target(target_index, *window, unconfirmed_blocks);
            }
        }
    }

    fn open_target(&mut self, target_index: usize, window: u64, unconfirmed_blocks: &[Block]) {
        let confirmed_slot = self.confirmed_slot;
        self.wallets.retain(|_, queue| {
            let is_blocked = queue.search_nonce(queue.confirmed_nonce).is_err();
            let is_abandoned =
                is_blocked && confirmed_slot.0.saturating_sub(queue.progress_slot.0) > MAX_GAP_SLOTS;
            self.unit_count -= queue.remove_where(&mut self.ids, |pending| {
                is_abandoned || pending.envelope.expiry_slot <= confirmed_slot
            });
            !queue.transactions.is_empty()
        });
        let blocks = if self.wallets.is_empty() { &[] } else { unconfirmed_blocks };
        let mut prediction = NoncePrediction::default();
        prediction.record_blocks(blocks, |wallet| self.wallets.contains_key(&wallet));
        let bytes_per_window = self.confirmed_byte_counts.iter().sum::<usize>() / 2;
        let target = &mut self.targets[target_index];
        target.window = Some(window);
        target.quota_bytes = self.base_quota_bytes + QUOTA_GROWTH_FACTOR * bytes_per_window;
        let mut waiting_wallets = Vec::new();
        for (wallet, queue) in &mut self.wallets {
            let next_nonce = prediction.predict_nonce(*wallet, queue.confirmed_nonce);
            let is_queued = queue.transactions.back().is_some_and(|last| last.envelope.nonce >= next_nonce);
            queue.cursors[target_index] = Cursor { next_nonce, is_queued };
            waiting_wallets.extend(is_queued.then_some((queue.progress_slot, *wallet)));
        }
        // The wallets that have waited longest go first, so none starves when the quota binds.
        waiting_wallets.sort_unstable();
        target.queued_wallets = waiting_wallets.into_iter().map(|(_, wallet)| wallet).collect();
    }

    /// Returns the next batch to send. Call it until it returns `None`.
    pub fn poll_forward(&mut self) -> Option<ForwardBatch> {
        (0..self.targets.len()).find_map(|target_index| self.build_batch(target_index))
    }

    fn build_batch(&mut self, target_index: usize) -> Option<ForwardBatch> {
        let target = &mut self.targets[target_index];
        let window = target.window?;
        let mut payload = PayloadBuilder::default();
        while payload.get_byte_count() < MAX_BATCH_BYTES.min(target.quota_bytes)
            && let Some(wallet) = target.queued_wallets.pop_front()
        {
            let Some(queue) = self.wallets.get_mut(&wallet) else { continue };
            let mut next_nonce = queue.cursors[target_index].next_nonce.max(queue.confirmed_nonce);
            let (Ok(position) | Err(position)) = queue.search_nonce(next_nonce);
            let previous_count = payload.get_entry_count();
            for transaction in queue.transactions.range(position..).take(TRANSACTIONS_PER_TURN) {
                if transaction.envelope.nonce - next_nonce >= MAX_FORWARDED_GAP {
                    break;
                }
                payload.push(&transaction.bytes);
                next_nonce = transaction.envelope.nonce + 1;
            }
            let is_queued = payload.get_entry_count() - previous_count == TRANSACTIONS_PER_TURN;
            queue.cursors[target_index] = Cursor { next_nonce, is_queued };
            target.queued_wallets.extend(is_queued.then_some(wallet));
        }
        target.quota_bytes = target.quota_bytes.saturating_sub(payload.get_byte_count());
        (payload.get_entry_count() > 0).then(|| ForwardBatch { window, payload: payload.finish() })
    }
}
