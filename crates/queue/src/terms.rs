//! Checks and encodes a payment before it is stored. A stored payment that validators refuse would never end.

use mesa_types::instruction::Access;
use mesa_types::{Instruction, Resource, ShortList};

use crate::QueueError;

const MAX_PAYMENT_ID_BYTES: usize = 128;
/// An instruction of this length fits in a transaction with any cosigners.
const MAX_INSTRUCTION_BYTES: usize = 4_096;
/// Transfers, settlements, `mint`, `burn`, `open_wallet`, `open_account`, holds and atomic batches.
const PERMITTED_TAGS: [u8; 13] = [1, 2, 3, 4, 5, 6, 15, 16, 17, 21, 33, 34, 35];

/// The hexadecimal columns of a payment.
pub(crate) struct Terms {
    pub instruction: String,
    /// For a dispatcher that cannot derive them from the instruction, such as the Python one.
    pub resources: String,
}

pub(crate) fn check_input(is_valid: bool, describe: impl FnOnce() -> String) -> Result<(), QueueError> {
    is_valid.then_some(()).ok_or_else(|| QueueError::InvalidInput(describe()))
}

pub(crate) fn check_payment_id(payment_id: &str) -> Result<(), QueueError> {
    check_input((1..=MAX_PAYMENT_ID_BYTES).contains(&payment_id.len()), || {
        format!("payment_id has {} bytes, expected 1 to {MAX_PAYMENT_ID_BYTES}", payment_id.len())
    })?;
    check_input(!payment_id.contains(|character: char| character.is_ascii_control()), || {
        format!("payment_id is {payment_id:?}, expected no control character")
    })
}

/// Returns `None` if no validator can decode the stored `instruction`. Version 0.4.0 for Python stored such payments.
pub(crate) fn decode_instruction(instruction: &str) -> Result<Option<Instruction>, QueueError> {
    let bytes = hex::decode(instruction).map_err(QueueError::from_store)?;
    match borsh::from_slice(&bytes) {
        Err(_) if bytes.first().is_some_and(|tag| PERMITTED_TAGS.contains(tag)) => Ok(None),
        result => result.map(Some).map_err(QueueError::from_store),
    }
}

pub(crate) fn encode_terms(instruction: &Instruction) -> Result<Terms, QueueError> {
    let bytes = borsh::to_vec(instruction).expect("writing to a Vec cannot fail");
    check_input(PERMITTED_TAGS.contains(&bytes[0]), || {
        format!(
            "instruction has tag {}, expected a single transfer, a settlement, a mint, a burn, a hold instruction, an \
             atomic batch, open_wallet or open_account",
            bytes[0]
        )
    })?;
    check_input(bytes.len() <= MAX_INSTRUCTION_BYTES, || {
        format!("instruction has {} bytes, expected at most {MAX_INSTRUCTION_BYTES}", bytes.len())
    })?;
    let (mut writes, mut reads) = (Vec::new(), Vec::new());
    instruction.visit_required_resources(|resource, access| {
        if access == Access::Write { writes.push(resource) } else { reads.push(resource) }
    });
    let lists = [writes, reads].map(|list| {
        ShortList::<Resource, 255>::try_from_iter(list)
            .expect("an instruction requires at most 128 resources")
    });
    let resources = borsh::to_vec(&lists).expect("writing to a Vec cannot fail");
    Ok(Terms { instruction: hex::encode(bytes), resources: hex::encode(resources) })
}
