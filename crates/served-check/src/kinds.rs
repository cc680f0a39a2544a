//! Picks receipts so that a rare kind is checked as often as a frequent one.

use std::time::{Duration, Instant};

use mesa_auditor::transaction::Instruction;
use mesa_auditor::{Event, OrderEvent, Receipt};
use rand::Rng;

use crate::block::{AuditedBlock, Position};
use crate::feed::Source;

/// The shortest time between two checks of one kind.
const KIND_INTERVAL: Duration = Duration::from_secs(5);
/// The same for the kinds of `Property::Size`, which are many and which random receipts cover too.
const SIZE_KIND_INTERVAL: Duration = Duration::from_secs(30);
/// Of a block's receipts with equal code and lengths, only this many have their transaction decoded and classified.
const MAX_DECODED_PER_SHAPE: u8 = 32;
/// Larger blocks are classified at random, with a probability that falls with the square of their size.
const CLASSIFIED_RECEIPT_BYTES: u64 = 256 << 10;
const SHAPE_COUNT: usize = 1021;
const CLASSES_PER_PROPERTY: usize = 34 * 16;

/// A kind is a property with one of its classes. A receipt has several kinds.
#[derive(Clone, Copy)]
enum Property {
    Code,
    /// The instruction, and whether it applied.
    Instruction,
    /// The event, its variant and the magnitude of its values.
    Event,
    /// An event of the block receipt.
    BlockEvent,
    /// The instruction, and the length and alphabet of its reference.
    Reference,
    /// The magnitude of one of several counts and ids.
    Size,
}

const KIND_COUNT: usize = (Property::Size as usize + 1) * CLASSES_PER_PROPERTY;

/// Separates the values at which a `u32`, an `f64` and an `i64` fail.
fn classify_value(value: u64) -> usize {
    usize::from(value >> 32 > 0) + usize::from(value >> 53 > 0) + usize::from(value >> 63 > 0)
}

/// Returns the event's tag, its variant below 4, and a value whose highest bit is that of its largest field.
pub(crate) fn classify_event(event: &Event) -> (usize, usize, u64) {
    let classify_order = |tag, order: &OrderEvent, remaining: u64| {
        let variant = usize::from(order.side) + 2 * usize::from(remaining == 0);
        (tag, variant, order.price | order.quantity | order.client_order_id | remaining)
    };
    match event {
        Event::Fee(posting) => (0, classify_value(posting.amount), posting.balance),
        Event::Debit(posting) => (1, classify_value(posting.amount), posting.balance),
        Event::Credit(posting) => (2, classify_value(posting.amount), posting.balance),
        Event::WalletOpened { .. } => (3, 0, 0),
        Event::AccountOpened { asset, .. } => (4, usize::from(*asset > 0), 0),
        Event::AssetCreated { .. } => (5, 0, 0),
        Event::MarketCreated { .. } => (6, 0, 0),
        Event::OrderPlaced(order) => classify_order(7, order, order.quantity),
        Event::OrderCancelled(order) => classify_order(8, order, order.quantity),
        Event::Fill { order, remaining } => classify_order(9, order, *remaining),
        Event::HoldPlaced(hold) if hold.get_expiry().is_timed => (22, 0, hold.amount),
        Event::HoldChanged(hold) if hold.get_expiry().is_timed => (23, 0, hold.amount),
        Event::HoldPlaced(hold) => (10, usize::from(hold.get_from() == hold.get_to()), hold.amount),
        Event::HoldClosed { amount, reason, .. } => (11, usize::from(*reason), *amount),
        Event::SetScheduled { start_slot, .. } => (12, 0, *start_slot),
        Event::AccountFrozen { is_frozen, .. } => (13, usize::from(*is_frozen), 0),
        Event::SeatFrozen { is_frozen, .. } => (14, usize::from(*is_frozen), 0),
        Event::WalletRecovered { .. } => (15, 0, 0),
        Event::OrderReduced { order, remaining } => classify_order(16, order, *remaining),
        Event::OrderExpired(order) => classify_order(17, order, order.quantity),
        Event::PaymentFailed { .. } => (18, 0, 0),
        Event::InstructionStarted { .. } => (19, 0, 0),
        Event::HoldChanged(hold) => (20, 0, hold.amount),
        Event::MarketStatusSet { is_cancel_only, .. } => (21, usize::from(*is_cancel_only), 0),
        Event::AcceptanceRequested { hold_id, .. } => (24, 0, *hold_id),
        Event::HoldRejected { hold_id, .. } => (25, 0, *hold_id),
        Event::AcceptanceSet { requires_acceptance, .. } => (26, usize::from(*requires_acceptance), 0),
        Event::GuardiansChanged { is_added, .. } => (27, usize::from(*is_added), 0),
        Event::PaymentRecorded { index, code, .. } => (28, usize::from(*code == 0), *index),
        Event::PaymentRepeated { index, code, .. } => (29, usize::from(*code == 0), *index),
        Event::PaymentLogResized { deposit, .. } => (30, 0, *deposit),
        Event::CapacitySet { .. } => (31, 0, 0),
        Event::RegistrarSet { is_registrar, .. } => (32, usize::from(*is_registrar), 0),
        Event::OpeningRestricted { is_opening_restricted } => (33, usize::from(*is_opening_restricted), 0),
    }
}

/// Without `decodes_entry`, it visits only the kinds of the code and the events.
fn visit_kinds(
    block: &AuditedBlock,
    index: u32,
    receipt: &Receipt,
    decodes_entry: bool,
    mut visit: impl FnMut(usize),
) {
    let mut visit = |property: Property, class: usize| {
        visit(property as usize * CLASSES_PER_PROPERTY + class.min(CLASSES_PER_PROPERTY - 1));
    };
    visit(Property::Code, receipt.code.into());
    if receipt.is_rejected() {
        return;
    }
    let property = if index + 1 < block.count_receipts() { Property::Event } else { Property::BlockEvent };
    for event in receipt.iter_events() {
        let (tag, variant, value) = classify_event(&event);
        visit(property, tag * 16 + variant * 4 + classify_value(value));
    }
    let Some(view) = decodes_entry.then(|| block.get_transaction(index)).flatten() else { return };
    let (transaction, tag) = (&view.transaction, usize::from(view.instruction_tag));
    let is_special = match &transaction.instruction {
        Instruction::Transfer(leg) => leg.from == leg.to,
        Instruction::PlaceOrder(order) => order.funding_accounts.is_some(),
        Instruction::ScheduleCancel { deadline, .. } => deadline.value == 0,
        Instruction::SetTradeKey { key } => *key == [0; 32],
        _ => false,
    };
    visit(Property::Instruction, tag * 4 + usize::from(is_special) * 2 + usize::from(receipt.code == 0));
    if !view.reference.is_empty() {
        let length_class = usize::from(view.reference.len() > 16) + usize::from(view.reference.len() > 32);
        visit(Property::Reference, tag * 8 + length_class * 2 + usize::from(view.reference.is_ascii()));
    }
    let sizes = [
        receipt.event_count.into(),
        receipt.index.into(),
        index.into(),
        transaction.cosigners.len() as u64,
        transaction.sender.wallet.into(),
        transaction.nonce,
    ];
    for (position, size) in sizes.into_iter().enumerate() {
        visit(Property::Size, position * 32 + (u64::BITS - size.leading_zeros()).div_ceil(4) as usize);
    }
}

#[derive(Clone, Copy, Default)]
struct Kind {
    /// The latest receipt of this kind that is not checked yet.
    candidate: Option<Position>,
    /// `None` until the first check.
    due_time: Option<Instant>,
    /// The last checked receipt, and a random one of all `check_count`.
    checked: [Option<Position>; 2],
    check_count: u64,
}

pub(crate) struct Kinds(Vec<Kind>);

impl Kinds {
    pub fn new() -> Self {
        Self(vec![Kind::default(); KIND_COUNT])
    }

    pub fn add_block(&mut self, block: &AuditedBlock, source: Source) {
        // An audit runs on another machine, and promises a receipt of every kind.
        if source == Source::Local
            && rand::random_range(0..=(block.get_all_receipt_bytes().len() as u64).pow(2))
                > CLASSIFIED_RECEIPT_BYTES.pow(2)
        {
            return;
        }
        // A kind keeps its last receipt up to this index, or else its first.
        let (height, last_index) = (block.head.height, rand::rng().random_range(0..=block.count_receipts()));
        let mut shape_counts = [0u8; SHAPE_COUNT];
        for (index, receipt) in block.iter_receipts() {
            let shape = block.get_entry(index).len()
                + 257 * receipt.event_count as usize
                + 65_537 * usize::from(receipt.code);
            let count = &mut shape_counts[shape % SHAPE_COUNT];
            *count = count.saturating_add(1);
            let decodes_entry = *count <= MAX_DECODED_PER_SHAPE || index == last_index;
            visit_kinds(block, index, &receipt, decodes_entry, |kind| {
                let candidate = &mut self.0[kind].candidate;
                if index <= last_index || candidate.is_none_or(|position| position.0 < height) {
                    *candidate = Some((height, index));
                }
            });
        }
    }

    /// Takes the candidate of the kind that is due first. If `is_paced`, it must be due now.
    pub fn take_candidate(&mut self, is_paced: bool) -> Option<Position> {
        let kinds = self.0.iter_mut().filter(|kind| kind.candidate.is_some());
        let kind = kinds.min_by_key(|kind| kind.due_time)?;
        let is_due = !is_paced || kind.due_time.is_none_or(|time| time <= Instant::now());
        kind.candidate.take_if(|_| is_due)
    }

    /// Whether a kind that was never checked has a candidate.
    pub fn has_new_kind(&self) -> bool {
        self.0.iter().any(|kind| kind.candidate.is_some() && kind.due_time.is_none())
    }

    /// Counts a check of the receipt at `index` for each of its kinds. Returns whether one had none before.
    pub fn record_check(&mut self, block: &AuditedBlock, index: u32) -> bool {
        let mut is_first = false;
        let (position, now) = ((block.head.height, index), Instant::now());
        let Some(receipt) = block.get_receipt(index) else { return false };
        visit_kinds(block, index, &receipt, true, |kind| {
            let is_size = kind / CLASSES_PER_PROPERTY == Property::Size as usize;
            let kind = &mut self.0[kind];
            is_first |= kind.due_time.is_none();
            if kind.checked[0].replace(position) != Some(position) {
                kind.check_count += 1;
                if rand::rng().random_range(0..kind.check_count) == 0 {
                    kind.checked[1] = Some(position);
                }
            }
            kind.due_time = Some(now + if is_size { SIZE_KIND_INTERVAL } else { KIND_INTERVAL });
            kind.candidate = None;
        });
        is_first
    }

    /// Returns the distinct receipts that the kinds remember.
    pub fn list_checked(&self) -> Vec<Position> {
        let mut positions = Vec::from_iter(self.0.iter().flat_map(|kind| kind.checked).flatten());
        positions.sort_unstable();
        positions.dedup();
        positions
    }
}
