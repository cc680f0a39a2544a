//! Faulty origins, for the simulator and for validators that are built with the feature `fault-injection`.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use mesa_crypto::SigningKey;
use mesa_types::transaction::Authorization;
use mesa_types::{
    AccountId, ChainId, Envelope, Instruction, PayloadBuilder, ShortList, Signature, Slot, Transaction,
    TransactionBody, ValidatorId, WalletId,
};

use super::Mempool;
use crate::exchange::wire::{Batch, FrameHeader};
use crate::{Action, BATCH_BYTES, Destination};

/// The invalid signature of every forged entry.
pub const FORGED_SIGNATURE: Signature = Signature([1; 64]);
/// About 32 MB/s for each peer, with slots of 16 ms.
const DEFAULT_FLOOD_BYTES_PER_SLOT: usize = 16 * BATCH_BYTES;
const MAX_FORGED_ENTRIES_PER_SLOT: usize = 64;

/// What a faulty origin does with its lane. It follows the rules of consensus, and may have several of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneFault {
    /// Sends its batches to the next two leaders only.
    Withhold,
    /// Sends each peer a different batch with the same entries.
    Equivocate,
    /// Sends each peer this many bytes per slot of malformed, replayed and nonce-gapped entries. None has an invalid
    /// signature, so it is not banned.
    Flood(usize),
    /// Broadcasts successors of other lanes' entries, with [`FORGED_SIGNATURE`].
    Forge,
    /// Forwards such entries to the next leaders, which do not verify them on arrival.
    ForgeForwarded,
    /// Broadcasts the pending entries of all other lanes in every slot.
    Duplicate,
    /// Stops when its next batch has reached the next leaders and half of the other peers.
    Crash,
    /// As a leader, omits the broadcast lanes of this many validators, from the first.
    Censor(u16),
}

impl LaneFault {
    /// Parses a kind of `mesa admin inject-fault`.
    pub fn from_name(name: &str) -> Option<Self> {
        Some(match name {
            "withhold-lane" => Self::Withhold,
            "equivocate-lane" => Self::Equivocate,
            "flood-lane" => Self::Flood(DEFAULT_FLOOD_BYTES_PER_SLOT),
            "forge-lane" => Self::Forge,
            "forge-forwarded-lane" => Self::ForgeForwarded,
            "duplicate-lane" => Self::Duplicate,
            "crash-lane" => Self::Crash,
            _ => return None,
        })
    }
}

#[derive(Default)]
pub(super) struct FaultState {
    /// Each fault with its first slot.
    schedule: Vec<(LaneFault, Slot)>,
    /// The actions that replace those of the exchange.
    actions: VecDeque<Action>,
    /// The last slot in which the faults added batches.
    slot: Slot,
    /// The framed entries that a flood repeats.
    flood_frames: Vec<Bytes>,
    /// The last batch that was rewritten. The exchange sends a relayed one in several frames.
    last_batch: Bytes,
    batch_count: u64,
    has_crashed: bool,
}

/// Frames `entries` as batches of about `byte_limit` bytes.
fn iter_framed<E: AsRef<[u8]>>(
    mut entries: impl Iterator<Item = E>,
    byte_limit: usize,
) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let mut frames = PayloadBuilder::default();
        while frames.get_byte_count() < byte_limit
            && let Some(entry) = entries.next()
        {
            frames.push(entry.as_ref());
        }
        Some(frames.finish()).filter(|frames| !frames.is_empty())
    })
}

/// Returns a correctly signed `noop` with a nonce that `wallet` never reaches.
fn build_gapped_entry(chain_id: &ChainId, wallet: WalletId) -> Vec<u8> {
    let envelope =
        Envelope { wallet, nonce: 1 << 40, expiry: Slot(u64::MAX).into(), fee: 0, fee_account: AccountId(0) };
    let body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
    body.encode_signed(chain_id, |_, id| SigningKey::from_seed([1; 32]).authorize_transaction(id)).1
}

fn forge_successor(chain_id: &ChainId, entry: &[u8]) -> Option<Vec<u8>> {
    let Transaction { mut body, authorizations, .. } = Transaction::decode(entry).ok()?;
    let authorization = Authorization { signature: FORGED_SIGNATURE, ..*authorizations.first()? };
    body.envelope.nonce = body.envelope.nonce.wrapping_add(1);
    Some(body.encode_signed(chain_id, |_, _| authorization).1)
}

impl Mempool {
    /// Activates `fault` from `first_slot` on. The lane is broadcast at any load from now on.
    pub fn inject_fault(&mut self, fault: LaneFault, first_slot: Slot) {
        self.exchange.config.min_broadcast_bytes = Some(0);
        self.faults.schedule.push((fault, first_slot));
    }

    /// Returns the number of batches that the faults have added or rewritten.
    pub fn count_faulty_batches(&self) -> u64 {
        self.faults.batch_count
    }

    /// Whether [`LaneFault::Crash`] requires the process to stop, once the polled frames are sent.
    pub fn has_crashed(&self) -> bool {
        self.faults.has_crashed
    }

    pub(super) fn has_faults(&self) -> bool {
        !self.faults.schedule.is_empty()
    }

    pub(super) fn poll_faulty_action(&mut self) -> Option<Action> {
        let active = self.faults.schedule.iter().filter(|(_, slot)| *slot <= self.view.next_slot);
        let faults: Vec<_> = active.map(|(fault, _)| *fault).collect();
        if std::mem::replace(&mut self.faults.slot, self.view.next_slot) < self.view.next_slot {
            faults.iter().for_each(|fault| self.add_faulty_batches(*fault));
        }
        while let Some(action) = self.exchange.actions.pop_front() {
            if self.rewrite_batch(&action, &faults).is_none() {
                self.faults.actions.push_back(action);
            }
        }
        self.faults.actions.pop_front()
    }

    /// Returns one pending entry of the other lanes for each wallet's nonce. Copying a forged one would cause a ban.
    fn list_foreign_entries(&self) -> Vec<&[u8]> {
        let lanes = self.pool.iter_lanes().filter(|(origin, _)| *origin != self.validator);
        let entries = lanes.flat_map(|(_, lane)| lane.iter_batches()).flat_map(|batch| {
            batch.iter_pending().map(|entry| ((entry.nonce, entry.sequence), batch.get_entry_bytes(entry)))
        });
        let entries = entries.filter(|(_, entry)| !entry.ends_with(&FORGED_SIGNATURE.0));
        BTreeMap::from_iter(entries).into_values().collect()
    }

    /// Returns one batch each of malformed, replayed and nonce-gapped entries, once there is an entry to replay.
    fn build_flood_frames(&self, chain_id: &ChainId, byte_limit: usize) -> Option<Vec<Bytes>> {
        let entries = self.list_foreign_entries();
        let truncated = entries.iter().map(|entry| &entry[..entry.len() - 1]);
        let gapped = (0..).map(|index| build_gapped_entry(chain_id, WalletId(index)));
        Some(vec![
            iter_framed(truncated.cycle(), byte_limit).next()?,
            iter_framed(entries.iter().cycle(), byte_limit).next()?,
            iter_framed(gapped, byte_limit).next()?,
        ])
    }

    fn add_faulty_batches(&mut self, fault: LaneFault) {
        let chain_id = self.exchange.config.committee.get_chain_id();
        let batches: Vec<_> = match fault {
            LaneFault::Withhold | LaneFault::Equivocate | LaneFault::Crash => return,
            LaneFault::Censor(lane_count) => {
                return self.exchange.first_packed_origin = ValidatorId(lane_count);
            }
            LaneFault::Flood(byte_count) => {
                if self.faults.flood_frames.is_empty() {
                    self.faults.flood_frames =
                        self.build_flood_frames(&chain_id, byte_count.min(BATCH_BYTES)).unwrap_or_default();
                }
                let frames = &self.faults.flood_frames;
                let offset = self.faults.batch_count as usize % frames.len().max(1);
                frames.iter().cycle().skip(offset).take(byte_count.div_ceil(BATCH_BYTES)).cloned().collect()
            }
            LaneFault::Forge | LaneFault::ForgeForwarded => {
                let entries = self.list_foreign_entries().into_iter().take(MAX_FORGED_ENTRIES_PER_SLOT);
                iter_framed(entries.filter_map(|entry| forge_successor(&chain_id, entry)), BATCH_BYTES)
                    .collect()
            }
            LaneFault::Duplicate => {
                iter_framed(self.list_foreign_entries().into_iter(), BATCH_BYTES).collect()
            }
        };
        for frames in batches {
            self.faults.batch_count += 1;
            if self.can_broadcast() && fault != LaneFault::ForgeForwarded {
                // The slot gives equal entries a new batch id.
                let slot = Slot(self.view.next_slot.0 + self.faults.batch_count);
                let frame = FrameHeader::Direct
                    .encode_frame(&Batch::new(&chain_id, self.validator, slot, &frames).bytes);
                self.exchange.actions.push_back(Action::Send(Destination::AllPeers, frame));
            } else {
                self.exchange.forward_batch(&frames, &self.exchange.targets.clone());
            }
        }
    }

    /// Queues what `faults` send instead of `action`. Returns `None` if they do not affect it.
    fn rewrite_batch(&mut self, action: &Action, faults: &[LaneFault]) -> Option<()> {
        let [withholds, equivocates, crashes] =
            [LaneFault::Withhold, LaneFault::Equivocate, LaneFault::Crash]
                .map(|fault| faults.contains(&fault));
        let (Action::Send(_, frame), true) = (action, withholds || equivocates || crashes) else {
            return None;
        };
        let (_, body) =
            FrameHeader::decode_frame(frame).filter(|(header, _)| *header != FrameHeader::Reply)?;
        let (config, state) = (&self.exchange.config, &mut self.faults);
        let chain_id = config.committee.get_chain_id();
        let batch = Batch::decode(&chain_id, body).filter(|batch| batch.origin == self.validator)?;
        if state.has_crashed || state.last_batch == batch.bytes {
            return Some(());
        }
        for peer in (0..config.committee.get_validator_count() as u16).map(ValidatorId) {
            let is_leader = self.view.leaders.iter().take(2).any(|(_, leader)| *leader == peer);
            let is_omitted = withholds || (crashes && peer.0 % 2 == 1);
            if config.is_peer(peer) && (is_leader || !is_omitted) {
                let slot = Slot(batch.slot.0 + if equivocates { u64::from(peer.0) << 32 } else { 0 });
                let variant = Batch::new(&chain_id, batch.origin, slot, &batch.frames);
                let frame = FrameHeader::Direct.encode_frame(&variant.bytes);
                state.actions.push_back(Action::Send(Destination::Peer(peer), frame));
            }
        }
        (state.last_batch, state.has_crashed) = (batch.bytes, crashes);
        state.batch_count += 1;
        Some(())
    }
}
