//! The end of a transaction body of version 5 or 6 (specification, section 3).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::payment_id::Identity;
use crate::temporary_sequence::TemporarySequenceId;
use crate::{Expiry, Hash, MalformedTransaction, TransactionBody};

/// The maximum length of an attachment's ciphertext.
pub const MAX_ATTACHMENT_BYTES: usize = 1280;

/// Data for the two banks of a payment, which only history keeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    /// A keyed digest of the plaintext. It is a part of the terms.
    pub digest: Hash,
    ciphertext: Vec<u8>,
}

/// A ciphertext is empty or too long.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("attachment has {0} bytes, expected 1 to {MAX_ATTACHMENT_BYTES}")]
pub struct InvalidAttachment(usize);

fn check_attachment_length(length: usize) -> Result<usize, InvalidAttachment> {
    if (1..=MAX_ATTACHMENT_BYTES).contains(&length) { Ok(length) } else { Err(InvalidAttachment(length)) }
}

impl Attachment {
    /// Validates the length of `ciphertext`.
    pub fn new(digest: Hash, ciphertext: Vec<u8>) -> Result<Self, InvalidAttachment> {
        check_attachment_length(ciphertext.len()).map(|_| Self { digest, ciphertext })
    }

    /// Returns the ciphertext.
    pub fn get_ciphertext(&self) -> &[u8] {
        &self.ciphertext
    }
}

impl BorshSerialize for Attachment {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.digest, self.ciphertext.len() as u16).serialize(writer)?;
        writer.write_all(&self.ciphertext)
    }
}

impl BorshDeserialize for Attachment {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (digest, length) = <(Hash, u16)>::deserialize_reader(reader)?;
        let mut ciphertext = vec![0; check_attachment_length(length.into()).map_err(io::Error::other)?];
        reader.read_exact(&mut ciphertext)?;
        Ok(Self { digest, ciphertext })
    }
}

/// The fields that follow the client fields from transaction version 5.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BodyExtension {
    /// The temporary sequence of the envelope's nonce, if it has one.
    pub sequence: Option<TemporarySequenceId>,
    /// The payment ids.
    pub identity: Identity,
    /// The attachment, if any.
    pub attachment: Option<Attachment>,
}

impl TransactionBody {
    /// Makes this a body of version 5 or 6 that expires at `deadline_ms`, and returns its extension.
    pub fn set_deadline(&mut self, deadline_ms: u64) -> &mut BodyExtension {
        self.envelope.expiry = Expiry::Deadline(deadline_ms);
        self.client_fields.get_or_insert_default();
        self.extension.get_or_insert_default()
    }

    /// Returns when the transaction expires: at its `expiry_slot`, or at the earlier of its own deadline and that of
    /// its temporary sequence.
    #[inline]
    pub fn get_expiry(&self) -> Expiry {
        let own_expiry = self.envelope.expiry;
        self.get_temporary_sequence()
            .map_or(own_expiry, |sequence| own_expiry.min(Expiry::Deadline(sequence.deadline_ms)))
    }

    /// Returns the temporary sequence of the nonce, if it has one.
    #[inline]
    pub fn get_temporary_sequence(&self) -> Option<TemporarySequenceId> {
        self.extension.as_ref()?.sequence
    }

    /// Whether the transaction has temporary nonce 0.
    #[inline]
    pub fn opens_sequence(&self) -> bool {
        self.get_temporary_sequence().is_some() && self.envelope.nonce == 0
    }

    /// Returns the payment ids.
    #[inline]
    pub fn get_identity(&self) -> &Identity {
        self.extension.as_ref().map_or(&Identity::None, |extension| &extension.identity)
    }

    /// Returns the attachment, if any.
    #[inline]
    pub fn get_attachment(&self) -> Option<&Attachment> {
        self.extension.as_ref()?.attachment.as_ref()
    }

    /// Checks that the instruction permits the number of payment ids. Decoding calls it.
    #[inline(always)]
    pub fn check_id_count(&self) -> Result<(), MalformedTransaction> {
        // Only instructions of rules version 7 require an id.
        if self.extension.is_none() && self.instruction.get_min_rules_version() < 7 {
            Ok(())
        } else {
            self.compare_id_count()
        }
    }

    #[inline(never)]
    fn compare_id_count(&self) -> Result<(), MalformedTransaction> {
        let (counts, permits_none) = self.instruction.get_id_counts(self.get_temporary_sequence().is_some());
        let actual = self.get_identity().count_ids();
        if counts.contains(&actual) || permits_none && matches!(self.get_identity(), Identity::None) {
            return Ok(());
        }
        let expected = match (counts.is_empty(), counts.start() == counts.end()) {
            (true, _) if permits_none => "none".into(),
            (true, _) => "at least one, each with a terms hash".into(),
            (false, true) => counts.start().to_string(),
            (false, false) => format!("{} to {}", counts.start(), counts.end()),
        };
        Err(MalformedTransaction::IdCount { expected, actual })
    }
}
