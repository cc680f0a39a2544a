//! The best orders and the earliest deadlines, kept by table index and computed from the records alone. They show
//! what a block should have changed and did not (invariants 4, 9 and 10).

use bytemuck::{Pod, Zeroable};

use super::deadlines::{Earliest, NO_DEADLINE, is_any_reached, merge_deadlines, summarize_deadline};
use super::priority::Rank;
use super::trade_sequences::SequenceOwners;
use super::{Verdict, ensure_invariant};
use crate::block::BlockHeader;
use crate::column::Column;
use crate::events::{Event, Receipt};
use crate::records::{BUY, Deadline, Hold, Order, Record, SELL, Seat, is_vacant};
use crate::state::{Book, MinorChanges, State};

const FANOUT: usize = 16;
/// With this many levels, one node summarizes 2^32 records.
const LEVEL_COUNT: usize = 8;
/// The work after which a block may leave a deadline to the next block.
const EXPIRY_QUOTA: usize = 4096;
const BLOCK_EVENT_QUOTA: u32 = 50_000;

trait Summarized: Record {
    type Summary: Pod;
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

#[derive(Clone, Copy, Pod, Zeroable)]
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
    levels: [Column<T::Summary>; LEVEL_COUNT],
}

impl<T: Summarized> SummaryTree<T> {
    fn from_records(records: &[T]) -> Self {
        let create_level = |level: usize| Column::new(T::MAX_COUNT.div_ceil(FANOUT.pow(level as u32 + 1)));
        let mut tree = Self { levels: std::array::from_fn(create_level) };
        tree.update_records(records, &(0..records.len() as u32).step_by(FANOUT).collect::<Vec<_>>());
        tree
    }

    /// `changed_indexes` are the ascending indexes of all written, appended and removed records.
    fn update_records(&mut self, records: &[T], changed_indexes: &[u32]) {
        if changed_indexes.is_empty() {
            return;
        }
        let (mut indexes, mut lower_level) = (changed_indexes.to_vec(), None::<&[T::Summary]>);
        for level in &mut self.levels {
            let child_count = lower_level.map_or(records.len(), <[_]>::len);
            level.resize(child_count.div_ceil(FANOUT));
            indexes.iter_mut().for_each(|index| *index /= FANOUT as u32);
            indexes.dedup();
            for index in
                indexes.iter().map(|index| *index as usize).filter(|index| index * FANOUT < child_count)
            {
                let children = FANOUT * index..child_count.min(FANOUT * (index + 1));
                let summary = match lower_level {
                    None => records[children].iter().map(T::summarize_record).reduce(T::merge_summaries),
                    Some(nodes) => nodes[children].iter().copied().reduce(T::merge_summaries),
                };
                level[index] = summary.expect("a stored node has a child");
            }
            lower_level = Some(level);
        }
    }

    fn get_root(&self) -> Option<&T::Summary> {
        self.levels[LEVEL_COUNT - 1].first()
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
        for level in self.levels[..LEVEL_COUNT - 1].iter().rev() {
            indexes =
                list_children(indexes).filter(|index| level.get(*index).is_some_and(&may_match)).collect();
        }
        list_children(indexes)
            .find_map(|index| records.get(index).filter(|record| is_match(index as u32, record)))
    }
}

struct BookSummaries {
    seats: SummaryTree<Seat>,
    orders: SummaryTree<Order>,
}

impl BookSummaries {
    fn from_book(book: &Book) -> Self {
        Self {
            seats: SummaryTree::from_records(&book.seats),
            orders: SummaryTree::from_records(&book.orders),
        }
    }
}

pub struct Summaries {
    holds: SummaryTree<Hold>,
    books: Vec<BookSummaries>,
    pub(super) sequence_owners: SequenceOwners,
}

impl Summaries {
    pub fn from_state(state: &State) -> Self {
        let books = state.books.iter().map(BookSummaries::from_book).collect();
        let mut sequence_owners = SequenceOwners::default();
        sequence_owners.update_length(&state.trade_sequences);
        Self { holds: SummaryTree::from_records(&state.holds), books, sequence_owners }
    }

    /// Follows `state` after `changes` were either applied or reverted.
    pub fn update_tables(&mut self, state: &State, changes: &MinorChanges) {
        self.sequence_owners.update_length(&state.trade_sequences);
        self.holds.update_records(&state.holds, &changes.holds.indexes);
        self.books.truncate(state.books.len());
        self.books.extend(state.books[self.books.len()..].iter().map(BookSummaries::from_book));
        for changes in &changes.books {
            if let Some(summaries) = self.books.get_mut(changes.market as usize) {
                let book = &state.books[changes.market as usize];
                summaries.seats.update_records(&book.seats, &changes.seats.indexes);
                summaries.orders.update_records(&book.orders, &changes.orders.indexes);
            }
        }
    }

    pub(super) fn check_spread(&self, market: u32) -> Verdict {
        if let Some([Rank { price: buy_price, .. }, Rank { price: sell_price, .. }]) =
            self.books[market as usize].orders.get_root().map(|root| root.ranks)
        {
            ensure_invariant!(
                4,
                buy_price < sell_price || sell_price == 0,
                "market {market} has a buy at {buy_price} and a sell at {sell_price}"
            );
        }
        Ok(())
    }

    /// Returns an order of `side` that outranks `rank` and whose index is not among the ascending `excluded_indexes`.
    pub(super) fn find_better_order<'a>(
        &self,
        state: &'a State,
        market: u32,
        (side, rank): (u8, Rank),
        excluded_indexes: &[u32],
    ) -> Option<&'a Order> {
        let is_better = |summary: &OrderSummary| {
            let best = summary.ranks[usize::from(side)];
            best.price != 0 && best.outranks(rank, side)
        };
        self.books[market as usize].orders.find_record(
            &state.books[market as usize].orders,
            is_better,
            |index, order| {
                is_better(&order.summarize_record()) && excluded_indexes.binary_search(&index).is_err()
            },
        )
    }

    /// No deadline that the block has reached remains, unless the block receipt has used its quota.
    pub(super) fn check_deadlines(
        &self,
        state: &State,
        header: &BlockHeader,
        block_receipt: Receipt,
    ) -> Verdict {
        let (slot, keeps_deadline) = (header.slot, header.get_rules().has_suspension);
        let is_due = |deadlines: &Earliest| is_any_reached(header, *deadlines);
        let expiries = block_receipt.iter_events().filter(|event| matches!(event, Event::HoldClosed { .. }));
        if expiries.count() < EXPIRY_QUOTA {
            let is_expired = |_, hold: &Hold| is_due(&hold.summarize_record());
            let hold = self.holds.find_record(&state.holds, is_due, is_expired);
            ensure_invariant!(10, hold.is_none(), "{hold:?} is live after slot {slot}");
        }
        if block_receipt.event_count < BLOCK_EVENT_QUOTA {
            for (market, (summaries, book)) in self.books.iter().zip(&state.books).enumerate() {
                let has_expired = |summary: &OrderSummary| is_due(&summary.expiry);
                let is_expired = |_, order: &Order| has_expired(&order.summarize_record());
                let order = summaries.orders.find_record(&book.orders, has_expired, is_expired);
                ensure_invariant!(
                    10,
                    order.is_none(),
                    "{order:?} of market {market} rests after slot {slot}"
                );
                let has_due_seat =
                    |deadlines: &[Earliest; 2]| is_due(&deadlines[usize::from(keeps_deadline)]);
                let is_scheduled = |_, seat: &Seat| has_due_seat(&seat.summarize_record());
                let seat = summaries.seats.find_record(&book.seats, has_due_seat, is_scheduled);
                ensure_invariant!(
                    10,
                    seat.is_none(),
                    "{seat:?} of market {market} was not cancelled in slot {slot}"
                );
            }
        }
        Ok(())
    }
}
