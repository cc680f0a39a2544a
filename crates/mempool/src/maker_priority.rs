//! Orders a block's cancels and post-only quotes before its orders that may take liquidity (`docs/lanes.md`).
//!
//! The leader and every validator that rebuilds its block apply this order to the same ranges, so a proposal does not
//! encode it. It is therefore part of the lanes' wire format.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use mesa_types::block::Entries;
use mesa_types::{Envelope, PayloadBuilder, TimeInForce, Transaction, WalletId};

use crate::pool::MIN_ENTRY_BYTES;

const TRANSFER_TAG: u8 = 1;
/// `cancel_order`, `replace_quotes`, `schedule_cancel` and `reduce_order`.
const MAKER_TAGS: [u8; 4] = [12, 13, 14, 27];
/// `place_order` and `place_expiring_order`.
const ORDER_TAGS: [u8; 2] = [11, 28];
/// In both orders, `time_in_force` follows the tag, the market and the quote.
const TIME_IN_FORCE_OFFSET: usize = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// It changes orders, and cannot take liquidity.
    Maker,
    /// It never advances: an order that may take liquidity, or a key change, which could revoke an earlier entry's key.
    Barrier,
    /// It advances only with a later [`Class::Maker`] entry of its wallet.
    Other,
}

fn classify_entry(entry: &[u8]) -> Class {
    let Some(instruction @ [tag, ..]) = Transaction::peek_instruction(entry) else { return Class::Other };
    let is_post_only = || instruction.get(TIME_IN_FORCE_OFFSET) == Some(&(TimeInForce::PostOnly as u8));
    match *tag {
        TRANSFER_TAG => Class::Other,
        _ if MAKER_TAGS.contains(tag) || (ORDER_TAGS.contains(tag) && is_post_only()) => Class::Maker,
        _ if ORDER_TAGS.contains(tag) || Transaction::peek_key_change(entry).is_some() => Class::Barrier,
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
