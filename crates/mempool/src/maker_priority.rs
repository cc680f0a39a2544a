//! Orders a block's cancels and post-only quotes before its orders that may take liquidity (`docs/lanes.md`).
//!
//! The leader and every validator that rebuilds its block apply this order to the same ranges, so a proposal does not
//! encode it. It is therefore part of the lanes' wire format.

use std::ops::Range;

use borsh::BorshDeserialize;
use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::block::Entries;
use mesa_types::{Envelope, Instruction, PayloadBuilder, TimeInForce, Transaction, WalletId};

use crate::pool::MIN_ENTRY_BYTES;

const TRANSFER_TAG: u8 = 1;
const ATOMIC_BATCH_TAG: u8 = 33;
/// `cancel_order`, `replace_quotes`, `schedule_cancel`, `reduce_order` and `schedule_timed_cancel`.
const MAKER_TAGS: [u8; 5] = [12, 13, 14, 27, 40];
/// `place_order`, `place_expiring_order` and `place_timed_order`.
const ORDER_TAGS: [u8; 3] = [11, 28, 39];
/// In each order, `time_in_force` follows the tag, the market and the quote.
const TIME_IN_FORCE_OFFSET: usize = 30;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// It changes orders, and cannot take liquidity.
    Maker,
    /// It advances only with a later [`Class::Maker`] entry of its wallet.
    Other,
    /// It never advances: an order that may take liquidity, or a key change, which could revoke an earlier entry's key.
    Barrier,
}

/// Whether `entry` places, changes or cancels orders, which takes several times as long per unit of cost as a payment.
pub(crate) fn is_market_entry(entry: &[u8]) -> bool {
    let tag = Transaction::peek_instruction(entry).and_then(<[u8]>::first);
    tag.is_some_and(|tag| MAKER_TAGS.contains(tag) || ORDER_TAGS.contains(tag))
}

fn classify_entry(entry: &[u8]) -> Class {
    match Transaction::peek_instruction(entry).unwrap_or_default() {
        [TRANSFER_TAG, ..] => Class::Other,
        [ATOMIC_BATCH_TAG, count, instructions @ ..] => classify_batch(*count, instructions),
        _ if Transaction::peek_key_change(entry).is_some() => Class::Barrier,
        instruction => classify_instruction(instruction),
    }
}

/// A batch is a barrier if any instruction is, and has a maker's priority only if each one has.
fn classify_batch(instruction_count: u8, mut instructions: &[u8]) -> Class {
    let classes = (0..instruction_count).map_while(|_| {
        let class = classify_instruction(instructions);
        Instruction::deserialize(&mut instructions).ok().map(|_| class)
    });
    classes.max().unwrap_or(Class::Other)
}

fn classify_instruction(instruction: &[u8]) -> Class {
    let [tag, ..] = instruction else { return Class::Other };
    let is_post_only = || instruction.get(TIME_IN_FORCE_OFFSET) == Some(&(TimeInForce::PostOnly as u8));
    match *tag {
        _ if MAKER_TAGS.contains(tag) || (ORDER_TAGS.contains(tag) && is_post_only()) => Class::Maker,
        _ if ORDER_TAGS.contains(tag) => Class::Barrier,
        _ => Class::Other,
    }
}

/// Returns the frame, the sender and the class of each entry from the first [`Class::Barrier`] on.
fn classify_entries(payload: &[u8]) -> Vec<(Range<u32>, WalletId, Class)> {
    let (mut entries, mut end) = (Vec::with_capacity(payload.len() / MIN_ENTRY_BYTES), 0);
    for entry in Entries::new(payload) {
        let (start, class) = (end, classify_entry(entry));
        end += (PayloadBuilder::FRAME_OVERHEAD_BYTES + entry.len()) as u32;
        if (class == Class::Barrier || !entries.is_empty())
            && let Some(envelope) = Envelope::peek(entry)
        {
            entries.push((start..end, envelope.wallet, class));
        }
    }
    entries
}

/// Returns each frame that advances, with the offset at which it is inserted.
fn list_moves(payload: &[u8]) -> Vec<(Range<u32>, u32)> {
    let entries = classify_entries(payload);
    let first_offset = entries.first().map_or(0, |(frame, ..)| frame.start);
    // Each wallet's advancing frames whose offset is not yet known.
    let mut advancing: HashMap<WalletId, Vec<Range<u32>>> = HashMap::default();
    let mut moves = Vec::new();
    for (frame, wallet, class) in entries.into_iter().rev() {
        match class {
            Class::Maker => advancing.entry(wallet).or_default().push(frame),
            Class::Barrier => {
                moves.extend(advancing.remove(&wallet).into_iter().flatten().map(|moved| (moved, frame.end)))
            }
            Class::Other => {
                if let Some(frames) = advancing.get_mut(&wallet) {
                    frames.push(frame);
                }
            }
        }
    }
    moves.extend(advancing.into_values().flatten().map(|moved| (moved, first_offset)));
    moves
}

/// Advances each [`Class::Maker`] entry, with its wallet's preceding entries, to just after that wallet's previous
/// [`Class::Barrier`], or else to before the payload's first one.
fn advance_makers(payload: &mut [u8]) {
    // Each splice replaces the bytes from a start to an end offset with a range of `moved_bytes`.
    let (mut splices, mut moved_bytes) = (Vec::new(), Vec::new());
    for (Range { start, end }, offset) in list_moves(payload) {
        let moved_start = moved_bytes.len();
        moved_bytes.extend_from_slice(&payload[start as usize..end as usize]);
        splices.push(([offset, offset, start], moved_start..moved_bytes.len()));
        splices.push(([start, end, start], 0..0));
    }
    // The third offset keeps the frames of one insertion point in their original order.
    splices.sort_unstable_by_key(|(offsets, _)| *offsets);
    let (mut read_end, mut write_end) = (payload.len(), payload.len());
    for ([start, end, _], replacement) in splices.into_iter().rev() {
        let suffix_start = write_end - (read_end - end as usize);
        payload.copy_within(end as usize..read_end, suffix_start);
        (read_end, write_end) = (start as usize, suffix_start - replacement.len());
        payload[write_end..suffix_start].copy_from_slice(&moved_bytes[replacement]);
    }
}

/// Returns `prefix` followed by the framed entries of `parts`, in block order.
pub(crate) fn build_payload(prefix: &[u8], parts: &[&[u8]]) -> Bytes {
    let mut bytes = [&[prefix], parts].concat().concat();
    advance_makers(&mut bytes[prefix.len()..]);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use mesa_types::*;

    use super::{Class, classify_entry};

    #[test]
    fn only_a_batch_of_cancels_and_quotes_has_a_makers_priority() {
        let (market, account) = (MarketId(0), AccountId(0));
        let quote = Quote { client_order_id: 1, side: Side::Buy, price: 2, quantity: 2 };
        let [post_only, taker] =
            [TimeInForce::PostOnly, TimeInForce::Gtc].map(|time_in_force| Instruction::PlaceOrder {
                market,
                quote,
                time_in_force,
                self_trade: SelfTrade::default(),
                funding: Funding::Seat,
            });
        let replace =
            Instruction::ReplaceQuotes { market, quotes: ShortList::try_from_iter([quote]).unwrap() };
        let cancel = Instruction::CancelOrder { market, client_order_id: 1 };
        let deposit = Instruction::Deposit { market, account, amount: 1 };
        for (parts, expected) in [
            (vec![&replace, &cancel, &post_only], Class::Maker),
            (vec![&replace, &cancel, &taker], Class::Barrier),
            (vec![&taker, &deposit], Class::Barrier),
            (vec![&cancel, &deposit, &replace], Class::Other),
            (vec![], Class::Other),
        ] {
            let batch = Instruction::build_atomic_batch(parts.into_iter().cloned()).unwrap();
            let envelope = Envelope {
                wallet: WalletId(0),
                nonce: 0,
                expiry: Slot(0).into(),
                fee: 0,
                fee_account: account,
            };
            let body = TransactionBody::new(envelope, ShortList::default(), batch);
            assert!(classify_entry(&body.encode()) == expected, "{body:?}");
        }
    }
}
