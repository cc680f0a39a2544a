//! Decoding of receipts and their events (specification section 5).
#![allow(missing_docs, reason = "the specification describes each member")]

use crate::Hash;
use crate::cursor::Cursor;
use crate::records::{Deadline, Hold, MAX_TABLE_LENGTH, ShortHash};

const ORDER_BYTES: usize = 33;

/// The fields of `fee`, `debit` and `credit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Posting {
    pub account: u32,
    pub amount: u64,
    /// The balance after the posting.
    pub balance: u64,
}

/// The fields of `order_placed`, `order_cancelled` and `order_expired`, and the first fields of `fill` and `order_reduced`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OrderEvent {
    pub market: u32,
    pub wallet: u32,
    pub client_order_id: u64,
    pub side: u8,
    pub price: u64,
    /// The filled quantity in a `fill`, the removed one in an `order_reduced`, and otherwise the remaining quantity.
    pub quantity: u64,
}

/// One event of a receipt. Tags 22 and 23 decode as `HoldPlaced` and `HoldChanged` of a timed hold. The hold of an event
/// never has `has_terms` set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Fee(Posting),
    Debit(Posting),
    Credit(Posting),
    WalletOpened { wallet: u32 },
    AccountOpened { account: u32, wallet: u32, asset: u32 },
    AssetCreated { asset: u32 },
    MarketCreated { market: u32 },
    OrderPlaced(OrderEvent),
    OrderCancelled(OrderEvent),
    Fill { order: OrderEvent, remaining: u64 },
    HoldPlaced(Hold),
    HoldClosed { from: u32, to: u32, hold_id: u64, amount: u64, reason: u8 },
    SetScheduled { number: u32, start_slot: u64 },
    AccountFrozen { account: u32, is_frozen: bool },
    SeatFrozen { market: u32, wallet: u32, asset: u32, is_frozen: bool },
    WalletRecovered { wallet: u32 },
    OrderReduced { order: OrderEvent, remaining: u64 },
    OrderExpired(OrderEvent),
    PaymentFailed { index: u8, code: u16 },
    InstructionStarted { index: u8 },
    HoldChanged(Hold),
    MarketStatusSet { market: u32, is_cancel_only: bool },
    AcceptanceRequested { from: u32, to: u32, hold_id: u64, terms_hash: ShortHash },
    HoldRejected { from: u32, to: u32, hold_id: u64, reason: [u8; 4] },
    AcceptanceSet { wallet: u32, requires_acceptance: bool },
    GuardiansChanged { wallet: u32, guardian: u32, is_added: bool },
    PaymentRecorded { wallet: u32, index: u64, payment_id: ShortHash, terms_hash: ShortHash, code: u16 },
    PaymentRepeated { wallet: u32, index: u64, height: u64, code: u16 },
    PaymentLogResized { wallet: u32, page_count: u32, first_index: u64, deposit: u64 },
    CapacitySet { number: u32 },
    RegistrarSet { wallet: u32, is_registrar: bool },
    OpeningRestricted { is_opening_restricted: bool },
}

#[inline(always)]
fn read_posting(cursor: &mut Cursor) -> Option<Posting> {
    let cursor = &mut Cursor(cursor.read_bytes(20)?);
    Some(Posting { account: cursor.read_u32()?, amount: cursor.read_u64()?, balance: cursor.read_u64()? })
}

#[inline(always)]
fn read_order(cursor: &mut Cursor) -> Option<OrderEvent> {
    let cursor = &mut Cursor(cursor.read_bytes(ORDER_BYTES)?);
    Some(OrderEvent {
        market: cursor.read_u32()?,
        wallet: cursor.read_u32()?,
        client_order_id: cursor.read_u64()?,
        side: cursor.read_bounded(1)?,
        price: cursor.read_u64()?,
        quantity: cursor.read_u64()?,
    })
}

#[inline(always)]
fn read_hold(cursor: &mut Cursor, is_timed: bool) -> Option<Hold> {
    let (from, to) = (cursor.read_u32()?, cursor.read_u32()?);
    let (hold_id, amount, value) = (cursor.read_u64()?, cursor.read_u64()?, cursor.read_u64()?);
    ((from.max(to) as usize) < MAX_TABLE_LENGTH)
        .then(|| Hold::new(from, to, hold_id, amount, Deadline { is_timed, value }))
}

/// Reads the events from tag 24 on. It takes the cursor by value, so that the caller's stays in registers.
#[inline(never)]
fn read_extension_event(tag: u8, mut cursor: Cursor<'_>) -> Option<(Event, Cursor<'_>)> {
    let event = match tag {
        24 => Event::AcceptanceRequested {
            from: cursor.read_u32()?,
            to: cursor.read_u32()?,
            hold_id: cursor.read_u64()?,
            terms_hash: cursor.read_array()?,
        },
        25 => Event::HoldRejected {
            from: cursor.read_u32()?,
            to: cursor.read_u32()?,
            hold_id: cursor.read_u64()?,
            reason: cursor.read_array()?,
        },
        26 => Event::AcceptanceSet { wallet: cursor.read_u32()?, requires_acceptance: cursor.read_bool()? },
        27 => Event::GuardiansChanged {
            wallet: cursor.read_u32()?,
            guardian: cursor.read_u32()?,
            is_added: cursor.read_bool()?,
        },
        28 => Event::PaymentRecorded {
            wallet: cursor.read_u32()?,
            index: cursor.read_u64()?,
            payment_id: cursor.read_array()?,
            terms_hash: cursor.read_array()?,
            code: cursor.read_u16()?,
        },
        29 => Event::PaymentRepeated {
            wallet: cursor.read_u32()?,
            index: cursor.read_u64()?,
            height: cursor.read_u64()?,
            code: cursor.read_u16()?,
        },
        30 => Event::PaymentLogResized {
            wallet: cursor.read_u32()?,
            page_count: cursor.read_u32()?,
            first_index: cursor.read_u64()?,
            deposit: cursor.read_u64()?,
        },
        31 => Event::CapacitySet { number: cursor.read_u32()? },
        32 => Event::RegistrarSet { wallet: cursor.read_u32()?, is_registrar: cursor.read_bool()? },
        33 => Event::OpeningRestricted { is_opening_restricted: cursor.read_bool()? },
        _ => return None,
    };
    Some((event, cursor))
}

#[inline(always)]
fn read_event(cursor: &mut Cursor) -> Option<Event> {
    Some(match cursor.read_u8()? {
        0 => Event::Fee(read_posting(cursor)?),
        1 => Event::Debit(read_posting(cursor)?),
        2 => Event::Credit(read_posting(cursor)?),
        3 => Event::WalletOpened { wallet: cursor.read_u32()? },
        4 => Event::AccountOpened {
            account: cursor.read_u32()?,
            wallet: cursor.read_u32()?,
            asset: cursor.read_u32()?,
        },
        5 => Event::AssetCreated { asset: cursor.read_u32()? },
        6 => Event::MarketCreated { market: cursor.read_u32()? },
        7 => Event::OrderPlaced(read_order(cursor)?),
        8 => Event::OrderCancelled(read_order(cursor)?),
        9 => Event::Fill { order: read_order(cursor)?, remaining: cursor.read_u64()? },
        tag @ (10 | 22) => Event::HoldPlaced(read_hold(cursor, tag == 22)?),
        11 => Event::HoldClosed {
            from: cursor.read_u32()?,
            to: cursor.read_u32()?,
            hold_id: cursor.read_u64()?,
            amount: cursor.read_u64()?,
            reason: cursor.read_bounded(2)?,
        },
        12 => Event::SetScheduled { number: cursor.read_u32()?, start_slot: cursor.read_u64()? },
        13 => Event::AccountFrozen { account: cursor.read_u32()?, is_frozen: cursor.read_bool()? },
        14 => Event::SeatFrozen {
            market: cursor.read_u32()?,
            wallet: cursor.read_u32()?,
            asset: cursor.read_u32()?,
            is_frozen: cursor.read_bool()?,
        },
        15 => Event::WalletRecovered { wallet: cursor.read_u32()? },
        16 => Event::OrderReduced { order: read_order(cursor)?, remaining: cursor.read_u64()? },
        17 => Event::OrderExpired(read_order(cursor)?),
        18 => Event::PaymentFailed { index: cursor.read_u8()?, code: cursor.read_u16()? },
        19 => Event::InstructionStarted { index: cursor.read_u8()? },
        tag @ (20 | 23) => Event::HoldChanged(read_hold(cursor, tag == 23)?),
        21 => Event::MarketStatusSet { market: cursor.read_u32()?, is_cancel_only: cursor.read_bool()? },
        tag => {
            let event;
            (event, *cursor) = read_extension_event(tag, Cursor(cursor.0))?;
            event
        }
    })
}

/// Decodes events until the bytes end or are malformed.
#[derive(Clone, Copy, Debug)]
pub struct Events<'a>(&'a [u8]);

impl Events<'_> {
    /// Whether every byte has been decoded.
    pub fn is_exhausted(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the next event without consuming it.
    #[inline]
    pub(crate) fn peek_event(&self) -> Option<Event> {
        { *self }.next()
    }

    /// Consumes and returns the events that precede the next `instruction_started` or `payment_recorded`.
    pub(crate) fn take_instruction_events(&mut self) -> Self {
        let bytes = self.0;
        while self.peek_event().is_some_and(|event| {
            !matches!(event, Event::InstructionStarted { .. } | Event::PaymentRecorded { .. })
        }) {
            self.next();
            self.skip_order_events();
        }
        Self(&bytes[..bytes.len() - self.0.len()])
    }

    /// Skips the next events while they contain an [`OrderEvent`].
    pub(crate) fn skip_order_events(&mut self) {
        while let [7 | 8 | 17, rest @ ..] | [9 | 16, _, _, _, _, _, _, _, _, rest @ ..] = self.0
            && let Some(rest) = rest.get(ORDER_BYTES..)
        {
            self.0 = rest;
        }
    }
}

impl Iterator for Events<'_> {
    type Item = Event;

    #[inline(always)]
    fn next(&mut self) -> Option<Event> {
        let mut cursor = Cursor(self.0);
        let event = read_event(&mut cursor)?;
        self.0 = cursor.0;
        Some(event)
    }
}

/// A view of one receipt's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Receipt<'a> {
    pub id: &'a Hash,
    pub code: u16,
    pub index: u16,
    pub event_count: u32,
    events: Events<'a>,
}

impl<'a> Receipt<'a> {
    /// Returns `None` if `bytes` is shorter than the fields before the events.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (id, fields) = bytes.split_first_chunk()?;
        let mut cursor = Cursor(fields);
        let (code, index, event_count) = (cursor.read_u16()?, cursor.read_u16()?, cursor.read_u32()?);
        Some(Self { id, code, index, event_count, events: Events(cursor.0) })
    }

    /// Whether the entry had no effect, not even on its sender's nonce.
    pub fn is_rejected(&self) -> bool {
        (1..100).contains(&self.code)
    }

    /// Yields the events in order.
    pub fn iter_events(&self) -> Events<'a> {
        self.events
    }
}
