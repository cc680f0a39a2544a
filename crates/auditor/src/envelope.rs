//! The fields that transaction version 5 added: a temporary sequence, payment ids and an attachment (specification
//! section 3). Their hashes are computed here, in the stateless stage.
#![allow(missing_docs, reason = "the specification describes each member")]

use crate::cursor::Cursor;
use crate::message_hash::hash_messages;
use crate::records::{ShortHash, truncate_hash};
use crate::transaction::{Instruction, read_reason, read_reference};
use crate::{Hash, hash_parts};

const MAX_CIPHERTEXT_BYTES: usize = 1280;
const TERMS_PREFIX: &[u8] = b"mesa-terms";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub number: u64,
    pub deadline_ms: u64,
    pub name: [u8; 16],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    pub index: u64,
    pub chain_value: ShortHash,
}

/// A payment, cancellation or import with an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    pub id: ShortHash,
    pub terms_hash: ShortHash,
}

/// The payment that a return names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Original {
    pub wallet: u32,
    pub id: ShortHash,
    pub reason: [u8; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attachment {
    pub digest: Hash,
    pub length: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    pub sequence: Option<Sequence>,
    /// Zero without payment ids.
    pub position: Position,
    pub payments: Vec<Payment>,
    pub original: Option<Original>,
    pub attachment: Option<Attachment>,
}

impl Envelope {
    /// Reads `sequence || identity || attachment`, and returns the ciphertext too. The hashes are left zero.
    pub(crate) fn read_fields<'a>(cursor: &mut Cursor<'a>) -> Option<(Self, &'a [u8])> {
        let (mut envelope, mut ciphertext) = (Self::default(), &[][..]);
        if cursor.read_bool()? {
            let (number, deadline_ms) = (cursor.read_u64()?, cursor.read_u64()?);
            envelope.sequence = Some(Sequence { number, deadline_ms, name: [0; 16] });
        }
        let (identity_kind, create_payment) =
            (cursor.read_bounded(2)?, |id| Payment { id, terms_hash: [0; 20] });
        if identity_kind != 0 {
            envelope.position = Position { index: cursor.read_u64()?, chain_value: cursor.read_array()? };
        }
        if identity_kind == 1 {
            let payments = cursor.read_list(u8::MAX, |cursor| cursor.read_array().map(create_payment));
            envelope.payments = payments.filter(|payments| !payments.is_empty())?;
        } else if identity_kind == 2 {
            let (wallet, id) = (cursor.read_u32()?, cursor.read_array()?);
            envelope.original = Some(Original { wallet, id, reason: read_reason(cursor)? });
            let hash = hash_parts(&[b"mesa-return", &wallet.to_le_bytes(), &id]);
            envelope.payments.push(create_payment(truncate_hash(&hash)));
        }
        if cursor.read_bool()? {
            let (digest, length) = (cursor.read_array()?, cursor.read_u16()?);
            envelope.attachment = Some(Attachment { digest, length });
            let bytes = cursor.read_bytes(length.into());
            ciphertext = bytes.filter(|bytes| (1..=MAX_CIPHERTEXT_BYTES).contains(&bytes.len()))?;
        }
        Some((envelope, ciphertext))
    }

    /// Whether the instruction may have this number of payment ids.
    pub(crate) fn has_valid_id_count(&self, tag: u8, instruction: &Instruction) -> bool {
        let count = self.payments.len();
        match (tag, instruction) {
            (_, Instruction::TransferBatch { payments, .. }) => count == 0 || count == payments.len(),
            (_, Instruction::ImportPayments { terms_hashes }) => count > 0 && count == terms_hashes.len(),
            (47, _) => count > 0,
            (41, _) => count == 1,
            (15 | 37, _) if self.sequence.is_some() => count == 1,
            (1..=4 | 9 | 10 | 15 | 16 | 21 | 33..=35 | 37 | 38, _) => count <= 1,
            _ => count == 0,
        }
    }

    /// Sets the sequence's name and each `terms_hash`. `instruction_bytes` start with the tag.
    pub(crate) fn compute_hashes(
        &mut self,
        sender_key: &[u8; 32],
        instruction: &Instruction,
        instruction_bytes: &[u8],
    ) {
        if let Some(Sequence { number, deadline_ms, name }) = &mut self.sequence {
            let parts =
                [&b"mesa-sequence"[..], sender_key, &number.to_le_bytes(), &deadline_ms.to_le_bytes()];
            *name = truncate_hash(&hash_parts(&parts));
        }
        let digest = self.attachment.as_ref().map_or(&[][..], |attachment| &attachment.digest);
        let terms_hashes = match instruction {
            _ if self.payments.is_empty() => return,
            Instruction::CancelPayments => return,
            Instruction::ImportPayments { terms_hashes } => terms_hashes.clone(),
            Instruction::TransferBatch { .. } => {
                hash_batch_terms(instruction_bytes, digest).expect("instruction_bytes were decoded before")
            }
            _ => return self.payments[0].terms_hash = hash_terms(instruction_bytes, digest),
        };
        self.payments.iter_mut().zip(terms_hashes).for_each(|(payment, hash)| payment.terms_hash = hash);
    }
}

fn hash_terms(instruction_bytes: &[u8], digest: &[u8]) -> ShortHash {
    let deadline_offset = match instruction_bytes[0] {
        15 | 37 | 41 => 17,
        34 | 38 => 25,
        _ => return truncate_hash(&hash_parts(&[TERMS_PREFIX, instruction_bytes, digest])),
    };
    let (start, end) = (&instruction_bytes[..deadline_offset], &instruction_bytes[deadline_offset + 8..]);
    truncate_hash(&hash_parts(&[TERMS_PREFIX, start, &[0; 8], end, digest]))
}

/// Hashes each payment of a `transfer_batch` as a `transfer`.
fn hash_batch_terms(instruction_bytes: &[u8], digest: &[u8]) -> Option<Vec<ShortHash>> {
    let cursor = &mut Cursor(&instruction_bytes[1..]);
    let (from, count) = (cursor.read_bytes(4)?, usize::from(cursor.read_u8()?));
    let mut messages =
        Vec::with_capacity(instruction_bytes.len() + count * (TERMS_PREFIX.len() + 5 + digest.len()));
    let mut offsets = Vec::with_capacity(count + 1);
    offsets.push(0);
    for _ in 0..count {
        let bytes = cursor.0;
        cursor.read_bytes(12)?;
        read_reference(cursor)?;
        for part in [TERMS_PREFIX, &[1], from, &bytes[..bytes.len() - cursor.0.len()], digest] {
            messages.extend_from_slice(part);
        }
        offsets.push(messages.len());
    }
    let hashes = hash_messages(None, count, |index| &messages[offsets[index]..offsets[index + 1]]);
    Some(hashes.iter().map(truncate_hash).collect())
}
