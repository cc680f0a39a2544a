//! The best orders and the earliest deadlines, kept by table index and computed from the records alone. They show
//! what a block should have changed and did not (invariants 4, 9 and 10).

use bytemuck::{Pod, Zeroable};

use super::deadlines::{Earliest, NO_DEADLINE, is_any_reached, merge_deadlines, summarize_deadline};
use super::priority::Rank;
use super::trade_sequences::SequenceOwners;
use super::{Verdict, ensure_invariant};
use crate::block::BlockHeader;
use crate::book_changes::BookChanges;
use crate::column::Column;
use crate::events::{Event, Receipt};
use crate::prefetch::{prefetch_all, prefetch_item, prefetch_value};
use crate::records::{BUY, Deadline, Hold, Order, Record, SELL, Seat, is_vacant};
use crate::state::{MinorChanges, State};
use crate::table::ChangeSlices;

const FANOUT: usize = 8;
/// The work after which a block may leave a deadline to the next block.
const EXPIRY_QUOTA: usize = 4096;
const BLOCK_EVENT_QUOTA: u32 = 50_000;

trait Summarized: Record {
    type Summary: Pod + PartialEq;
    fn summarize_record(&self) -> Self::Summary;
    fn merge_summaries(left: Self::Summary, right: Self::Summary) -> Self::Summary;
}

impl Summarized for Hold {
    type Summary = Earliest;

    fn summarize_record(&self) -> Earliest {
        // Unlike an order's, a hold's deadline of 0 is one that has passed.
        let expiry = self.get_expiry();
        if is_vacant(self) {
            NO_DEADLINE
        } else {
            summarize_deadline(Deadline { value: expiry.value.max(1), ..expiry })
        }
    }

    fn merge_summaries(left: Earliest, right: Earliest) -> Earliest {
        merge_deadlines(left, right)
    }
}

/// The earliest scheduled cancellation of any seat, and of a seat with resting orders.
impl Summarized for Seat {
    type Summary = [Earliest; 2];

    fn summarize_record(&self) -> [Earliest; 2] {
        let deadline = summarize_deadline(self.get_cancel_deadline());
        [deadline, if self.get_order_count() == 0 { NO_DEADLINE } else { deadline }]
    }

    fn merge_summaries(left: [Earliest; 2], right: [Earliest; 2]) -> [Earliest; 2] {
        [merge_deadlines(left[0], right[0]), merge_deadlines(left[1], right[1])]
    }
}

#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct OrderSummary {
    /// The best rank of each side, with price 0 if it has no order.
    ranks: [Rank; 2],
    expiry: Earliest,
}

impl Summarized for Order {
    type Summary = OrderSummary;

    fn summarize_record(&self) -> OrderSummary {
        let ranks = [BUY, SELL]
            .map(|side| if side == self.get_side() { Rank::from_order(self) } else { Rank::zeroed() });
        OrderSummary { ranks, expiry: summarize_deadline(self.get_expiry()) }
    }

    fn merge_summaries(left: OrderSummary, right: OrderSummary) -> OrderSummary {
        let ranks = [BUY, SELL].map(|side| {
            let (left, right) = (left.ranks[usize::from(side)], right.ranks[usize::from(side)]);
            if (right.price != 0) & ((left.price == 0) | right.outranks(left, side)) { right } else { left }
        });
        OrderSummary { ranks, expiry: merge_deadlines(left.expiry, right.expiry) }
    }
}

/// Node `i` of a level summarizes the `FANOUT` nodes or records from `FANOUT * i` below it.
struct SummaryTree<T: Summarized> {
    /// Up to the first level that has at most one node.
    levels: Vec<Column<T::Summary>>,
}

impl<T: Summarized> Default for SummaryTree<T> {
    fn default() -> Self {
        Self { levels: Vec::new() }
    }
}

impl<T: Summarized> SummaryTree<T> {
    /// `changed_indexes` are the ascending indexes of all written, appended and removed records.
    fn update_records(&mut self, records: &[T], changed_indexes: &[u32]) {
        if changed_indexes.is_empty() {
            return;
        }
        let mut child_count = records.len();
        for height in 0.. {
            let shift = FANOUT.ilog2() * (height as u32 + 1);
            if height == self.levels.len() {
                self.levels.push(Column::new(T::MAX_COUNT.div_ceil(1 << shift)));
            }
            let (lower_levels, upper_levels) = self.levels.split_at_mut(height);
            let level = &mut upper_levels[0];
            level.resize(child_count.div_ceil(FANOUT));
            let get_node = |index: &u32| *index as usize >> shift;
            for index in changed_indexes
                .chunk_by(|left, right| get_node(left) == get_node(right))
                .map(|indexes| get_node(&indexes[0]))
            {
                if index >= level.len() {
                    break;
                }
                let children = FANOUT * index..child_count.min(FANOUT * (index + 1));
                let summary = match lower_levels.last() {
                    None => records[children].iter().map(T::summarize_record).reduce(T::merge_summaries),
                    Some(nodes) => nodes[children].iter().copied().reduce(T::merge_summaries),
                };
                level[index] = summary.expect("a stored node has a child");
            }
            child_count = level.len();
            if child_count <= 1 {
                return self.levels.truncate(height + 1);
            }
        }
    }

    /// Starts to load what an update of the records at the ascending `indexes` reads.
    fn prefetch_paths(&self, records: &[T], indexes: &[u32]) {
        for group in indexes.chunk_by(|left, right| left / FANOUT as u32 == right / FANOUT as u32) {
            let mut index = group[0] as usize / FANOUT;
            prefetch_all(records.chunks(FANOUT).nth(index).unwrap_or_default());
            for level in &self.levels {
                index /= FANOUT;
                prefetch_all(level.chunks(FANOUT).nth(index).unwrap_or_default());
            }
        }
    }

    fn get_root(&self) -> Option<&T::Summary> {
        self.levels.last()?.first()
    }

    /// Returns a record that `is_match`, searching only under nodes that `may_match`.
    fn find_record<'a>(
        &self,
        records: &'a [T],
        may_match: impl Fn(&T::Summary) -> bool,
        is_match: impl Fn(u32, &T) -> bool,
    ) -> Option<&'a T> {
        self.get_root().filter(|root| may_match(root))?;
        let mut indexes = vec![0];
        let list_children =
            |parents: Vec<usize>| parents.into_iter().flat_map(|index| FANOUT * index..FANOUT * (index + 1));
        for level in self.levels.iter().rev().skip(1) {
            indexes =
                list_children(indexes).filter(|index| level.get(*index).is_some_and(&may_match)).collect();
        }
        list_children(indexes)
            .find_map(|index| records.get(index).filter(|record| is_match(index as u32, record)))
    }
}

/// Returns the indexes of the records that were appended, or whose summary changed.
fn list_resummarized<T: Summarized>(changes: &ChangeSlices<T>) -> Vec<u32> {
    let has_new_summary = |(index, before, after): &(u32, &T, &T)| {
        *index >= changes.old_length || before.summarize_record() != after.summarize_record()
    };
    changes.iter_pairs().filter(has_new_summary).map(|(index, ..)| index).collect()
}

#[derive(Default)]
pub struct BookSummaries {
    seats: SummaryTree<Seat>,
    orders: SummaryTree<Order>,
}

impl BookSummaries {
    /// `indexes` are those of the written, appended and removed seats and orders.
    pub fn update_records(&mut self, seats: &[Seat], orders: &[Order], indexes: [&[u32]; 2]) {
        self.seats.update_records(seats, indexes[0]);
        self.orders.update_records(orders, indexes[1]);
    }

    /// Like `update_records`, after `changes` were applied. It skips the many writes that keep a record's summary.
    pub fn apply_changes(&mut self, seats: &[Seat], orders: &[Order], changes: &BookChanges) {
        self.update_records(
            seats,
            orders,
            [&list_resummarized(&changes.seats), &list_resummarized(&changes.orders)],
        );
    }

    /// Starts to load what `prefetch_records` itself reads.
    pub fn prefetch_levels(&self) {
        prefetch_all(&self.seats.levels);
        prefetch_all(&self.orders.levels);
    }

    /// Starts to load the records at `indexes`, and what `apply_changes` reads for them.
    pub fn prefetch_records(
        &self,
        seats: &[Seat],
        orders: &[Order],
        [seat_indexes, order_indexes]: [&[u32]; 2],
    ) {
        // A write seldom changes a seat's summary.
        seat_indexes.iter().for_each(|index| prefetch_item(seats, *index as usize));
        self.seats.get_root().into_iter().for_each(prefetch_value);
        self.orders.prefetch_paths(orders, order_indexes);
    }

    pub fn get_deadlines(&self) -> BookDeadlines {
        BookDeadlines {
            seats: self.seats.get_root().copied().unwrap_or([NO_DEADLINE; 2]),
            orders: self.orders.get_root().map_or(NO_DEADLINE, |root| root.expiry),
        }
    }

    pub(super) fn check_spread(&self, market: u32) -> Verdict {
        if let Some([Rank { price: buy_price, .. }, Rank { price: sell_price, .. }]) =
            self.orders.get_root().map(|root| root.ranks)
        {
            ensure_invariant!(
                4,
                buy_price < sell_price || sell_price == 0,
                "market {market} has a buy at {buy_price} and a sell at {sell_price}"
            );
        }
        Ok(())
    }

    /// Returns one of `orders` on `side` that outranks `rank` and whose index is not among the ascending `excluded_indexes`.
    pub(super) fn find_better_order<'a>(
        &self,
        orders: &'a [Order],
        (side, rank): (u8, Rank),
        excluded_indexes: &[u32],
    ) -> Option<&'a Order> {
        let is_better = |summary: &OrderSummary| {
            let best = summary.ranks[usize::from(side)];
            best.price != 0 && best.outranks(rank, side)
        };
        self.orders.find_record(orders, is_better, |index, order| {
            is_better(&order.summarize_record()) && excluded_indexes.binary_search(&index).is_err()
        })
    }
}

/// The earliest deadlines of one market.
#[derive(Clone, Copy)]
pub struct BookDeadlines {
    seats: [Earliest; 2],
    orders: Earliest,
}

impl BookDeadlines {
    pub const NONE: Self = Self { seats: [NO_DEADLINE; 2], orders: NO_DEADLINE };

    /// No deadline that the block has reached remains in any of `markets`, unless the block receipt has used its quota.
    pub fn check_markets(markets: &[Self], header: &BlockHeader, block_receipt: Receipt) -> Verdict {
        let seat_column = usize::from(header.get_rules().has_suspension);
        for (market, Self { seats, orders }) in markets.iter().enumerate() {
            let is_left = is_any_reached(header, merge_deadlines(*orders, seats[seat_column]));
            ensure_invariant!(
                10,
                !is_left || block_receipt.event_count >= BLOCK_EVENT_QUOTA,
                "market {market} has an expired order or a due cancellation after slot {} and time {}",
                header.slot,
                header.timestamp_ms
            );
        }
        Ok(())
    }
}

/// The summaries of the tables outside the markets.
pub struct Summaries {
    holds: SummaryTree<Hold>,
    pub(super) sequence_owners: SequenceOwners,
}

impl Summaries {
    pub fn from_state(state: &State) -> Self {
        let mut summaries =
            Self { holds: SummaryTree::default(), sequence_owners: SequenceOwners::default() };
        summaries
            .holds
            .update_records(&state.holds, &Vec::from_iter((0..state.holds.len() as u32).step_by(FANOUT)));
        summaries.sequence_owners.update_length(&state.trade_sequences);
        summaries
    }

    /// Follows `state` after `changes` were either applied or reverted.
    pub fn update_tables(&mut self, state: &State, changes: &MinorChanges) {
        self.sequence_owners.update_length(&state.trade_sequences);
        self.holds.update_records(&state.holds, &changes.holds.indexes);
    }

    /// No hold whose deadline the block has reached remains, unless the block receipt has used its quota.
    pub(super) fn check_hold_deadlines(
        &self,
        state: &State,
        header: &BlockHeader,
        block_receipt: Receipt,
    ) -> Verdict {
        let is_due = |deadlines: &Earliest| is_any_reached(header, *deadlines);
        let expiries = block_receipt.iter_events().filter(|event| matches!(event, Event::HoldClosed { .. }));
        if self.holds.get_root().is_some_and(is_due) && expiries.count() < EXPIRY_QUOTA {
            let hold =
                self.holds.find_record(&state.holds, is_due, |_, hold| is_due(&hold.summarize_record()));
            ensure_invariant!(
                10,
                hold.is_none(),
                "{hold:?} is live after slot {} and time {}",
                header.slot,
                header.timestamp_ms
            );
        }
        Ok(())
    }
}
