//! Finds conflicts among the signed messages of recent slots. It verifies nothing and has no effect on consensus.

use std::time::Duration;

use mesa_consensus::{Ack, BlockCertificate, Input, Message, PartialSignature, Signed};
use mesa_types::confirmation::SignatureData;
use mesa_types::{BlockHeader, BlockId, Confirmation, Hash, QuorumSignature, Slot, ValidatorId};
use rustc_hash::FxHashSet;

use super::proof::{Claim, Evidence, Offense, find_conflict};

/// Claims are kept for this many slots on either side of the current one, which covers every unfinalized block.
const RETAINED_SLOTS: u64 = 48;
/// A proposal, an ACK, a vote and a veto, and a conflicting version of two of them.
const MAX_CLAIMS_PER_SENDER: u8 = 6;
/// Two senders cause one report of an offense in this time, which bounds the verification of forgeries.
pub(super) const REPORT_INTERVAL: Duration = Duration::from_secs(60);
const MAX_REPORTS_PER_INTERVAL: usize = 8_192;

/// The peer that delivered a claim, or `None` for this validator's overlay and consensus.
type Sender = Option<ValidatorId>;

/// The first value of each kind in a slot's claims. While all claims agree with it, no pair needs a comparison.
#[derive(Default)]
struct Unanimity {
    header: Option<BlockHeader>,
    acked_id: Option<BlockId>,
    result_hash: Option<Hash>,
    is_broken: bool,
}

impl Unanimity {
    fn record_claim(&mut self, claim: &Claim) {
        fn is_first_value<T: Copy + PartialEq>(first: &mut Option<T>, value: T) -> bool {
            *first.get_or_insert(value) == value
        }
        self.is_broken |= !match claim {
            Claim::Proposal { header, .. } => is_first_value(&mut self.header, *header),
            Claim::Ack(signed) => is_first_value(&mut self.acked_id, signed.statement.block_id),
            Claim::Vote(signed) => is_first_value(&mut self.result_hash, signed.statement.result_hash),
            Claim::Veto(veto) => is_first_value(&mut self.result_hash, veto.statement.auditor_result_hash),
            Claim::Confirmation(quorum) => is_first_value(&mut self.result_hash, quorum.vote.result_hash),
        };
    }
}

#[derive(Default)]
struct SlotClaims {
    slot: Slot,
    unanimity: Unanimity,
    claims: Vec<(Sender, Claim)>,
    /// The number of each peer's `claims` other than certificates, so that a flood displaces nobody else's.
    claim_counts: Vec<u8>,
    /// The senders of the ACK certificates among `claims`. A peer has one, because comparing two takes linear time.
    certificate_senders: Vec<Sender>,
}

pub(crate) struct ConflictDetector {
    validator_count: usize,
    current_slot: Slot,
    /// A ring, indexed by slot.
    slots: Vec<SlotClaims>,
    reported: FxHashSet<(Sender, Sender, Offense)>,
    reported_until: Duration,
    conflicts: Vec<Evidence>,
}

impl ConflictDetector {
    pub fn new(validator_count: usize) -> Self {
        Self {
            validator_count,
            current_slot: Slot::GENESIS,
            slots: (0..=2 * RETAINED_SLOTS).map(|_| SlotClaims::default()).collect(),
            reported: FxHashSet::default(),
            reported_until: Duration::ZERO,
            conflicts: Vec::new(),
        }
    }

    /// Moves the range of retained slots. `slot` must come from consensus, not from a peer.
    pub fn set_current_slot(&mut self, slot: Slot) {
        self.current_slot = slot;
    }

    /// Follows the latest validator set, which has at least as many rows as every earlier one.
    pub fn set_validator_count(&mut self, validator_count: usize) {
        self.validator_count = validator_count;
    }

    pub fn observe_input(&mut self, now: Duration, input: &Input) {
        if now >= self.reported_until {
            self.reported.clear();
            self.reported_until = now + REPORT_INTERVAL;
        }
        match input {
            Input::Message { from, message } => self.observe_message(Some(*from), message),
            Input::Certificate(message) => self.observe_message(None, message),
            Input::Proposal { from, proposal } => {
                let (leader, signature) = (proposal.leader, proposal.signature);
                let header = *proposal.block.get_header();
                self.insert_claim(Some(*from), Claim::Proposal { header, leader, signature });
            }
            _ => {}
        }
    }

    /// Records a confirmation that consensus has verified.
    pub fn observe_confirmation(&mut self, confirmation: &Confirmation) {
        self.insert_claim(None, Claim::Confirmation(confirmation.clone()));
    }

    /// Returns a conflict that was found since the last call.
    pub fn take_conflict(&mut self) -> Option<Evidence> {
        self.conflicts.pop()
    }

    fn observe_message(&mut self, sender: Sender, message: &Message) {
        let is_own_share = |signature: &PartialSignature| sender.is_some_and(|id| signature.is_share_of(id));
        let claim = match message {
            Message::Ack(signed) if is_own_share(&signed.signature) => Claim::Ack(signed.clone()),
            Message::Vote(signed) if is_own_share(&signed.signature) => Claim::Vote(signed.clone()),
            Message::Veto(signed) if is_own_share(&signed.signature) => Claim::Veto(signed.clone()),
            Message::Certificate(certificate) => match &**certificate {
                BlockCertificate::Acks(ack, quorum)
                    if self.should_retain_certificate(sender, ack, quorum) =>
                {
                    let signature = PartialSignature::Aggregate(quorum.clone());
                    Claim::Ack(Signed { statement: *ack, signature })
                }
                _ => return,
            },
            _ => return,
        };
        self.insert_claim(sender, claim);
    }

    /// Every peer rebroadcasts a window's last certificate, so an undisputed slot keeps only the first copy.
    fn should_retain_certificate(&self, sender: Sender, ack: &Ack, quorum: &QuorumSignature) -> bool {
        let SlotClaims { slot, unanimity, certificate_senders, .. } = &self.slots[self.get_index(ack.slot)];
        let is_copy = !certificate_senders.is_empty()
            && !unanimity.is_broken
            && unanimity.acked_id == Some(ack.block_id);
        let is_surplus =
            *slot == ack.slot && (is_copy || (sender.is_some() && certificate_senders.contains(&sender)));
        let is_oversized = matches!(&quorum.data, SignatureData::Ed25519(signatures)
            if signatures.len() > self.validator_count);
        !is_surplus && !is_oversized && quorum.signers.fits_validator_count(self.validator_count)
    }

    fn get_index(&self, slot: Slot) -> usize {
        (slot.0 % self.slots.len() as u64) as usize
    }

    fn insert_claim(&mut self, sender: Sender, claim: Claim) {
        let (slot, index) = (claim.get_slot(), self.get_index(claim.get_slot()));
        if slot.0.abs_diff(self.current_slot.0) > RETAINED_SLOTS {
            return;
        }
        let entry = &mut self.slots[index];
        if entry.slot != slot || entry.claims.is_empty() {
            (entry.slot, entry.unanimity) = (slot, Unanimity::default());
            entry.certificate_senders.clear();
            entry.claims.clear();
            entry.claim_counts.clear();
            entry.claim_counts.resize(self.validator_count, 0);
        }
        if matches!(&claim, Claim::Ack(Signed { signature: PartialSignature::Aggregate(_), .. })) {
            entry.certificate_senders.push(sender);
        } else if let Some(peer) = sender {
            match entry.claim_counts.get_mut(peer.to_index()) {
                Some(count) if *count < MAX_CLAIMS_PER_SENDER => *count += 1,
                _ => return,
            }
        }
        entry.unanimity.record_claim(&claim);
        for (other_sender, other) in entry.claims.iter().take_while(|_| entry.unanimity.is_broken) {
            if let Some(accusation) = find_conflict(other, &claim)
                && self.reported.len() < MAX_REPORTS_PER_INTERVAL
                && self.reported.insert((
                    sender.min(*other_sender),
                    sender.max(*other_sender),
                    accusation.offense,
                ))
            {
                self.conflicts.push(Evidence([other.clone(), claim.clone()]));
            }
        }
        entry.claims.push((sender, claim));
    }
}
