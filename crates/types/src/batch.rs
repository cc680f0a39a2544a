//! The two batches: payments with a result each, and instructions that apply or fail together.

use std::io::{self, Read, Write};

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::transaction::MAX_TRANSACTION_BYTES;
use crate::{AccountId, Event, Instruction, Leg, PaymentId, Reference, ShortList};

/// The first rules version with batches.
pub const BATCH_RULES_VERSION: u8 = 5;
/// The maximum number of payments in a `transfer_batch`.
pub const MAX_PAYMENTS: usize = 255;
/// The maximum number of instructions in an `atomic_batch`.
pub const MAX_ATOMIC_INSTRUCTIONS: usize = 32;
/// The tags that are in range inside an `atomic_batch`.
const ATOMIC_TAGS: [u8; 11] = [1, 9, 10, 11, 12, 13, 14, 27, 28, 39, 40];
const BASE_EVENT_LIMIT: usize = 512;
/// The length of a `transfer_batch` transaction with client fields, one declared account, no cosigner and no payment.
const EMPTY_BATCH_BYTES: usize = 149;
const COSIGNER_BYTES: usize = 100;
/// The length of a payment with an empty reference.
const PAYMENT_BYTES: usize = 13;
/// The kinds of an extension's three parts, and the other fixed fields of each.
const EXTENSION_BYTES: usize = 3;
const SEQUENCE_BYTES: usize = 16;
const IDENTITY_BYTES: usize = 29;
const ATTACHMENT_BYTES: usize = 34;

/// One payment of a `transfer_batch`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The payee's account.
    pub to: AccountId,
    /// The amount in minor units.
    pub amount: u64,
    /// The payment's own reference.
    pub reference: Reference,
}

impl Payment {
    /// Returns the payment's movement of funds in a batch that pays from `from`.
    pub fn to_leg(&self, from: AccountId) -> Leg {
        Leg { from, to: self.to, amount: self.amount }
    }

    /// Returns the `transfer` that has the payment's terms.
    pub fn to_transfer(&self, from: AccountId) -> Instruction {
        Instruction::Transfer { leg: self.to_leg(from), reference: self.reference.clone() }
    }
}

/// What a `transfer_batch` transaction has besides its payments. A cosigner count converts to one without an extension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BatchFormat {
    /// The sponsor included.
    pub cosigner_count: usize,
    /// Whether it has a deadline. Each of the following fields implies that.
    pub has_deadline: bool,
    /// Whether each payment has an id.
    pub has_ids: bool,
    /// Whether its nonce is temporary.
    pub has_temporary_sequence: bool,
    /// The length of the attachment's ciphertext, or 0 if there is none.
    pub attachment_length: usize,
}

impl From<usize> for BatchFormat {
    fn from(cosigner_count: usize) -> Self {
        Self { cosigner_count, ..Self::default() }
    }
}

impl BatchFormat {
    fn compute_empty_length(&self) -> usize {
        let part_bytes = SEQUENCE_BYTES * usize::from(self.has_temporary_sequence)
            + IDENTITY_BYTES * usize::from(self.has_ids)
            + ATTACHMENT_BYTES * usize::from(self.attachment_length > 0)
            + self.attachment_length;
        let extension_bytes = EXTENSION_BYTES * usize::from(self.has_deadline || part_bytes > 0) + part_bytes;
        EMPTY_BATCH_BYTES + COSIGNER_BYTES * self.cosigner_count + extension_bytes
    }

    fn compute_payment_length(&self, payment: &Payment) -> usize {
        PAYMENT_BYTES + payment.reference.len() + size_of::<PaymentId>() * usize::from(self.has_ids)
    }
}

/// Returns how many of the first `payments` fit in one transaction of `format`.
pub fn count_fitting_payments<'a>(
    payments: impl IntoIterator<Item = &'a Payment>,
    format: impl Into<BatchFormat>,
) -> usize {
    let format = format.into();
    let mut length = format.compute_empty_length();
    let fitting = payments.into_iter().take(MAX_PAYMENTS).take_while(|payment| {
        length += format.compute_payment_length(payment);
        length <= MAX_TRANSACTION_BYTES
    });
    fitting.count()
}

/// Splits `payments`, in order, into the fewest batches that each fit in a transaction of `format`.
pub fn split_payments(
    from: AccountId,
    mut payments: &[Payment],
    format: impl Into<BatchFormat>,
) -> impl Iterator<Item = Instruction> {
    let format = format.into();
    std::iter::from_fn(move || {
        let batch = payments.split_off(..count_fitting_payments(payments, format).max(1))?;
        let payments = ShortList::try_from_iter(batch.iter().cloned()).expect("at most MAX_PAYMENTS fit");
        Some(Instruction::TransferBatch { from, payments })
    })
}

/// Why instructions cannot form an `atomic_batch`.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum InvalidBatch {
    #[error("atomic batch has {actual} instructions, expected at most {MAX_ATOMIC_INSTRUCTIONS}")]
    TooLong { actual: usize },
    #[error(
        "instruction {index} of an atomic batch has tag {tag}, expected a transfer, a deposit, a withdrawal, an order, \
         a quote or a cancellation"
    )]
    Tag { index: usize, tag: u8 },
}

/// The instructions of an `atomic_batch`. None of them is a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AtomicInstructions(Vec<Instruction>);

fn check_count(actual: usize) -> Result<usize, InvalidBatch> {
    if actual <= MAX_ATOMIC_INSTRUCTIONS { Ok(actual) } else { Err(InvalidBatch::TooLong { actual }) }
}

fn check_tag(index: usize, tag: u8) -> Result<u8, InvalidBatch> {
    if ATOMIC_TAGS.contains(&tag) { Ok(tag) } else { Err(InvalidBatch::Tag { index, tag }) }
}

impl AtomicInstructions {
    /// Computes the maximum number of events that the batch may emit.
    pub fn compute_event_limit(&self) -> usize {
        let count_quotes = |instruction: &Instruction| match instruction {
            Instruction::ReplaceQuotes { quotes, .. } => quotes.len(),
            _ => 0,
        };
        BASE_EVENT_LIMIT + 2 * self.iter().map(count_quotes).sum::<usize>()
    }
}

impl std::ops::Deref for AtomicInstructions {
    type Target = [Instruction];

    fn deref(&self) -> &[Instruction] {
        &self.0
    }
}

impl BorshSerialize for AtomicInstructions {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u8).serialize(writer)?;
        self.iter().try_for_each(|instruction| instruction.serialize(writer))
    }
}

impl BorshDeserialize for AtomicInstructions {
    /// Checks each tag before it decodes the fields, so that nested batches cannot exhaust the stack.
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = check_count(u8::deserialize_reader(reader)?.into()).map_err(io::Error::other)?;
        let instructions = (0..count).map(|index| {
            let tag = check_tag(index, u8::deserialize_reader(reader)?).map_err(io::Error::other)?;
            Instruction::deserialize_variant(reader, tag)
        });
        instructions.collect::<io::Result<_>>().map(Self)
    }
}

/// An event, in the form of a receipt or of the API.
pub trait BatchEvent {
    /// Whether it is the first event of a payment in a `transfer_batch`.
    fn starts_payment(&self) -> bool;
    /// Whether it is the first event of an instruction in an `atomic_batch`.
    fn starts_instruction(&self) -> bool;
}

impl BatchEvent for Event {
    fn starts_payment(&self) -> bool {
        matches!(self, Self::Debit(_) | Self::PaymentFailed { .. })
    }

    fn starts_instruction(&self) -> bool {
        matches!(self, Self::InstructionStarted { .. })
    }
}

/// Consecutive events of a receipt, with their cause.
#[derive(Debug)]
pub struct EventGroup<'a, E> {
    /// The instruction that emitted them. It is an `atomic_batch` only for that batch's fee.
    pub instruction: &'a Instruction,
    /// The reference of that instruction, or of their payment.
    pub reference: &'a [u8],
    /// The events.
    pub events: &'a [E],
}

impl Instruction {
    /// Builds an `atomic_batch`.
    pub fn build_atomic_batch(instructions: impl IntoIterator<Item = Self>) -> Result<Self, InvalidBatch> {
        let instructions = Vec::from_iter(instructions);
        check_count(instructions.len())?;
        for (index, instruction) in instructions.iter().enumerate() {
            check_tag(index, borsh::to_vec(instruction).expect("writing to a Vec cannot fail")[0])?;
        }
        Ok(Self::AtomicBatch(AtomicInstructions(instructions)))
    }

    /// Returns the instructions of an `atomic_batch`, and otherwise this one.
    #[inline]
    pub fn as_parts(&self) -> &[Self] {
        match self {
            Self::AtomicBatch(instructions) => instructions,
            _ => std::slice::from_ref(self),
        }
    }

    /// Returns the payments of a `transfer_batch`. Any other instruction has none.
    #[inline]
    pub fn get_payments(&self) -> &[Payment] {
        match self {
            Self::TransferBatch { payments, .. } => payments,
            _ => &[],
        }
    }

    /// Iterates over the reference of each payment of a `transfer_batch`, or else of each of [`Self::as_parts`].
    pub fn iter_references(&self) -> impl Iterator<Item = &[u8]> {
        let payments = self.get_payments();
        let parts = if payments.is_empty() { self.as_parts() } else { &[] };
        payments.iter().map(|payment| &*payment.reference).chain(parts.iter().map(Self::get_reference))
    }

    /// Splits the `events` of this instruction's receipt. A batch has one group for its fee, which may be empty, and
    /// then one per payment or instruction that ran. Any other instruction has one group.
    pub fn split_events<'a, E: BatchEvent>(
        &'a self,
        events: &'a [E],
    ) -> impl Iterator<Item = EventGroup<'a, E>> {
        let starts_group = move |event: &E| match self {
            Self::TransferBatch { .. } => event.starts_payment(),
            Self::AtomicBatch(_) => event.starts_instruction(),
            _ => false,
        };
        let (leading, rest) = events.split_at(events.iter().position(starts_group).unwrap_or(events.len()));
        let causes = self.as_parts().iter().cycle().zip(self.iter_references());
        let groups = causes.zip(rest.chunk_by(move |_, next| !starts_group(next)));
        std::iter::once(((self, self.get_reference()), leading))
            .chain(groups)
            .map(|((instruction, reference), events)| EventGroup { instruction, reference, events })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::extension::{Attachment, BodyExtension};
    use crate::receipt::BalanceChange;
    use crate::temporary_sequence::TemporarySequenceId;
    use crate::{ChainId, Code, Envelope, Hash, Identity, Slot, Transaction, TransactionBody, WalletId};

    fn build_payment(reference: &[u8]) -> Payment {
        let reference = Reference::try_from_iter(reference.iter().copied()).unwrap();
        Payment { to: AccountId(2), amount: 3, reference }
    }

    fn encode_transaction(instruction: Instruction, format: BatchFormat) -> Vec<u8> {
        let envelope = Envelope {
            wallet: WalletId(0),
            nonce: 0,
            expiry: Slot(0).into(),
            fee: 0,
            fee_account: AccountId(0),
        };
        let cosigners = ShortList::try_from_iter(vec![WalletId(1); format.cosigner_count]).unwrap();
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        body.client_fields = Some(Default::default());
        if format != format.cosigner_count.into() {
            let ids = vec![PaymentId([1; 20]); body.instruction.get_payments().len()];
            *body.set_deadline(1) = BodyExtension {
                sequence: format
                    .has_temporary_sequence
                    .then_some(TemporarySequenceId { number: 0, deadline_ms: 1 }),
                identity: if format.has_ids {
                    Identity::new(Default::default(), ids).unwrap()
                } else {
                    Identity::None
                },
                attachment: Attachment::new(Hash::ZERO, vec![0; format.attachment_length]).ok(),
            };
        }
        body.encode_signed(&ChainId::ZERO, |_, _| bytemuck::Zeroable::zeroed()).1
    }

    #[test]
    fn split_batches_are_well_formed_full_and_in_order() {
        let plain = BatchFormat::default();
        let formats = [
            plain,
            31.into(),
            BatchFormat { has_deadline: true, ..plain },
            BatchFormat { has_ids: true, ..plain },
            BatchFormat { has_ids: true, has_temporary_sequence: true, attachment_length: 1280, ..31.into() },
        ];
        for (reference_length, format) in (0..=64).flat_map(|length| formats.map(|format| (length, format))) {
            let payment = build_payment(&vec![7; reference_length]);
            let payments = Vec::from_iter((0..600).map(|amount| Payment { amount, ..payment.clone() }));
            let batches = Vec::from_iter(split_payments(AccountId(1), &payments, format));
            assert!(batches.iter().flat_map(Instruction::get_payments).eq(&payments));
            let entry = encode_transaction(batches[0].clone(), format);
            assert_eq!(Transaction::decode(&entry).unwrap().body.instruction, batches[0]);
            let payment_length = format.compute_payment_length(&payment);
            let expected_length =
                format.compute_empty_length() + payment_length * batches[0].get_payments().len();
            assert_eq!(entry.len(), expected_length, "{format:?}");
            let has_room = entry.len() + payment_length <= MAX_TRANSACTION_BYTES;
            assert!(!has_room || batches[0].get_payments().len() == MAX_PAYMENTS);
        }
        assert_eq!(split_payments(AccountId(1), &[], 0).count(), 0);
        let empty = Instruction::TransferBatch { from: AccountId(1), payments: ShortList::default() };
        assert_eq!(encode_transaction(empty, 1.into()).len(), EMPTY_BATCH_BYTES + COSIGNER_BYTES);
    }

    #[test]
    fn an_atomic_batch_has_at_most_32_instructions_of_the_permitted_kinds() {
        let cancel = Instruction::CancelOrder { market: crate::MarketId(0), client_order_id: 1 };
        let batch = Instruction::build_atomic_batch(vec![cancel.clone(); 32]).unwrap();
        let mut bytes = borsh::to_vec(&batch).unwrap();
        assert_eq!(borsh::from_slice::<Instruction>(&bytes).unwrap(), batch);
        bytes[1] = 33;
        bytes.extend(borsh::to_vec(&cancel).unwrap());
        for bytes in [bytes, vec![33, 1, 0], [33, 1].repeat(100_000)] {
            assert!(borsh::from_slice::<Instruction>(&bytes).is_err());
        }
        let build = Instruction::build_atomic_batch;
        assert_eq!(build(vec![cancel.clone(); 33]), Err(InvalidBatch::TooLong { actual: 33 }));
        assert_eq!(build(vec![cancel, batch]), Err(InvalidBatch::Tag { index: 1, tag: 33 }));
    }

    #[test]
    fn each_event_has_the_reference_of_its_payment() {
        let change = BalanceChange { account: AccountId(1), amount: 3, balance: 0 };
        let [fee, debit, credit] = [Event::Fee, Event::Debit, Event::Credit].map(|build| build(change));
        let failure = Event::PaymentFailed { index: 1, code: Code::Frozen };
        let start = |index| Event::InstructionStarted { index };
        let payments = [b"a", b"b", b"c"].map(|reference| build_payment(reference));
        let transfers = payments.clone().map(|payment| Instruction::Transfer {
            leg: payment.to_leg(AccountId(1)),
            reference: payment.reference,
        });
        let batch = split_payments(AccountId(1), &payments, 0).next().unwrap();
        let atomic = Instruction::build_atomic_batch(transfers[..2].to_vec()).unwrap();
        for (instruction, events, expected) in [
            (&transfers[0], vec![fee, debit, credit], vec![("a", 3)]),
            (&batch, vec![fee], vec![("", 1)]),
            (
                &batch,
                vec![debit, credit, failure, debit, credit],
                vec![("", 0), ("a", 2), ("b", 1), ("c", 2)],
            ),
            (
                &atomic,
                vec![fee, start(0), debit, credit, start(1), debit, credit],
                vec![("", 1), ("a", 3), ("b", 3)],
            ),
        ] {
            let groups = instruction.split_events(&events);
            let actual = groups.map(|group| (str::from_utf8(group.reference).unwrap(), group.events.len()));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }
}
