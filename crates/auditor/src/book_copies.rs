//! A second copy of the markets, which follows the programs' journal of writes. The change lists, the hashes and the
//! invariants of the books read only this copy, so they run in parallel over the markets, and beside the next block's
//! programs (`journal/auditor-markets.md`).

use foldhash::HashMap;
use rayon::prelude::*;

use crate::book_changes::{BookChanges, MarketChanges, TablePart, WrittenRecords};
use crate::book_table::{Book, BookJournal, Write};
use crate::book_tree::{BookTree, TreeUpdate, update_trees};
use crate::column::Column;
use crate::commitment::TableTree;
use crate::invariants::{
    BookDeadlines, BookSummaries, Execution, MarketExcerpt, MarketSteps, Verdict, merge_verdicts,
};
use crate::message_hash::hash_messages;
use crate::prefetch::{prefetch_all, prefetch_struct};
use crate::radix_sort::sort_by_index;
use crate::records::{Account, Market, Order, Record, Seat, is_vacant};
use crate::table::{ChangeLists, ChangeSlices, Changes};
use crate::{Hash, ZERO};

/// A task ends with the market in which it reaches this many writes and steps, so that its records stay in the L2 cache.
const TASK_WEIGHT: usize = 1500;

pub struct BookCopy {
    pub seats: Column<Seat>,
    pub orders: Column<Order>,
    /// The lowest index of a seat of each wallet.
    seat_indexes: HashMap<u32, u32>,
    /// The number of resting orders.
    pub order_count: usize,
    pub summaries: BookSummaries,
    /// Of the seats and of the orders.
    pub trees: [BookTree; 2],
}

impl BookCopy {
    fn create_empty() -> Self {
        Self {
            seats: Column::new(Seat::MAX_COUNT),
            orders: Column::new(Order::MAX_COUNT),
            seat_indexes: HashMap::default(),
            order_count: 0,
            summaries: BookSummaries::default(),
            trees: [Seat::MAX_COUNT, Order::MAX_COUNT].map(BookTree::new),
        }
    }

    pub fn find_seat(&self, wallet: u32) -> Option<u32> {
        self.seat_indexes.get(&wallet).copied()
    }

    fn count_orders(&mut self, removed: &[Order], added: &[Order]) {
        let [removed_count, added_count] =
            [removed, added].map(|orders| orders.iter().filter(|order| !is_vacant(*order)).count());
        self.order_count = self.order_count + added_count - removed_count;
    }

    /// Follows the records at `indexes`, which are those of seats and of orders, and returns what remains to be hashed.
    fn summarize_records<'a>(&'a mut self, indexes: [&'a [u32]; 2]) -> [TreeUpdate<'a>; 2] {
        self.summaries.update_records(&self.seats, &self.orders, indexes);
        self.list_tree_updates(indexes)
    }

    fn list_tree_updates<'a>(&'a mut self, indexes: [&'a [u32]; 2]) -> [TreeUpdate<'a>; 2] {
        let [seat_tree, order_tree] = &mut self.trees;
        [
            TreeUpdate { tree: seat_tree, records: bytemuck::cast_slice(&self.seats), indexes: indexes[0] },
            TreeUpdate { tree: order_tree, records: bytemuck::cast_slice(&self.orders), indexes: indexes[1] },
        ]
    }

    fn from_book(book: &Book) -> Self {
        let mut copy = Self::create_empty();
        copy.seats.resize(book.seats.len());
        copy.seats.copy_from_slice(&book.seats);
        copy.orders.resize(book.orders.len());
        copy.orders.copy_from_slice(&book.orders);
        copy.seat_indexes.extend(book.seats.iter().map(|seat| seat.wallet).zip(0..));
        copy.count_orders(&[], &book.orders);
        let indexes = Vec::from_iter(0..book.seats.len().max(book.orders.len()) as u32);
        update_trees(
            &mut copy.summarize_records([&indexes[..book.seats.len()], &indexes[..book.orders.len()]]),
        );
        copy
    }

    fn revert_changes(&mut self, BookChanges { seats, orders, .. }: BookChanges) {
        for (index, _, seat) in seats.iter_pairs().filter(|(index, ..)| *index >= seats.old_length) {
            if self.find_seat(seat.wallet) == Some(index) {
                self.seat_indexes.remove(&seat.wallet);
            }
        }
        restore_records(&mut self.seats, seats);
        restore_records(&mut self.orders, orders);
        self.count_orders(orders.after, orders.before);
    }
}

fn restore_records<T: Record>(records: &mut Column<T>, changes: ChangeSlices<T>) {
    changes.iter_pairs().for_each(|(index, before, _)| records[index as usize] = *before);
    records.resize(changes.old_length as usize);
}

/// The market, the table index and the position in the journal of a write.
type WriteKey = [u32; 3];

/// Returns the last write to each record, by ascending market and table index.
fn sort_writes<T>(writes: &[Write<T>]) -> Vec<WriteKey> {
    let mut keys =
        Vec::from_iter((0..).zip(writes).map(|(position, write)| [write.market, write.index, position]));
    keys.reverse();
    sort_by_index(&mut keys, |key| key[1]);
    sort_by_index(&mut keys, |key| key[0]);
    keys.dedup_by_key(|key| (key[0], key[1]));
    keys
}

/// One market's writes to its seats or its orders.
struct TableWrites<'a, T> {
    indexes: &'a [u32],
    after: &'a [T],
    /// An output, like `part`.
    before: &'a mut [T],
    part: TablePart,
}

impl<T: Record> TableWrites<'_, T> {
    fn apply_writes(&mut self, records: &mut Column<T>) {
        self.part.old_length = records.len() as u32;
        if let Some(last_index) = self.indexes.last().filter(|index| **index >= self.part.old_length) {
            records.resize(*last_index as usize + 1);
        }
        let records = &mut records[..];
        for ((index, after), before) in self.indexes.iter().zip(self.after).zip(self.before.iter_mut()) {
            *before = std::mem::replace(&mut records[*index as usize], *after);
        }
    }

    fn get_changes(&self) -> ChangeSlices<'_, T> {
        ChangeLists {
            old_length: self.part.old_length,
            indexes: self.indexes,
            before: self.before,
            after: self.after,
        }
    }

    /// Returns the first of `indexes`. The misses of more would not overlap one market's work.
    fn get_prefetched_indexes(&self) -> &[u32] {
        &self.indexes[..self.indexes.len().min(32)]
    }

    fn prefetch_lists(&self) {
        let count = self.get_prefetched_indexes().len();
        prefetch_all(&self.after[..count]);
        prefetch_all(&self.before[..count]);
    }
}

/// The prior values are left zeroed.
fn gather_writes<T: Record>(writes: &[Write<T>], keys: &[WriteKey]) -> WrittenRecords<T> {
    WrittenRecords {
        indexes: keys.iter().map(|key| key[1]).collect(),
        before: bytemuck::zeroed_vec(keys.len()),
        after: keys.iter().map(|key| writes[key[2] as usize].record).collect(),
    }
}

/// Returns a function that takes each market in turn, and returns its part of `records`.
fn split_by_market<'a, T>(
    keys: &'a [WriteKey],
    records: &'a mut WrittenRecords<T>,
) -> impl FnMut(u32) -> TableWrites<'a, T> {
    let (indexes, after, mut remaining, mut end) =
        (&records.indexes, &records.after, &mut records.before[..], 0);
    move |market| {
        let positions = end..end + keys[end..].iter().take_while(|key| key[0] == market).count();
        end = positions.end;
        TableWrites {
            indexes: &indexes[positions.clone()],
            after: &after[positions.clone()],
            before: remaining.split_off_mut(..positions.len()).expect("each key has a record"),
            part: TablePart { old_length: 0, positions },
        }
    }
}

/// One market's part of a block.
struct MarketJob<'a> {
    market: u32,
    book: &'a mut BookCopy,
    seats: TableWrites<'a, Seat>,
    orders: TableWrites<'a, Order>,
    /// Whether a seat, an order or the market's record was written.
    is_written: bool,
}

impl MarketJob<'_> {
    /// Follows the pointers in `book`.
    fn prefetch_levels(&self) {
        self.book.summaries.prefetch_levels();
        self.book.trees.iter().for_each(BookTree::prefetch_levels);
        self.seats.prefetch_lists();
        self.orders.prefetch_lists();
    }

    /// Follows the pointers that `prefetch_levels` has loaded.
    fn prefetch_records(&self) {
        let indexes = [self.seats.get_prefetched_indexes(), self.orders.get_prefetched_indexes()];
        self.book.summaries.prefetch_records(&self.book.seats, &self.book.orders, indexes);
    }
}

pub struct BookCopies {
    markets: Vec<Market>,
    pub books: Vec<BookCopy>,
    /// By market. It spares each block a pass over `books`.
    deadlines: Vec<BookDeadlines>,
    leaves: Vec<Hash>,
    pub tree: TableTree,
}

impl BookCopies {
    pub fn from_books(markets: &[Market], books: &[Book]) -> Self {
        let mut copies = Self {
            markets: markets.to_vec(),
            books: books.par_iter().map(BookCopy::from_book).collect(),
            deadlines: Vec::new(),
            leaves: Vec::new(),
            tree: TableTree::from_records::<Hash>(&[], Market::MAX_COUNT),
        };
        copies.update_markets(&Vec::from_iter(0..markets.len() as u32));
        copies
    }

    /// Follows the trees and the summaries of the markets with the ascending `ids`, which may have been removed.
    fn update_markets(&mut self, ids: &[u32]) {
        self.deadlines.resize(self.markets.len(), BookDeadlines::NONE);
        self.leaves.resize(self.markets.len(), ZERO);
        let existing_ids = &ids[..ids.partition_point(|id| (*id as usize) < self.markets.len())];
        let encode_market = |id: &u32| {
            let ([seats, orders], mut bytes) = (&self.books[*id as usize].trees, [0; 104]);
            bytes[..32].copy_from_slice(bytemuck::bytes_of(&self.markets[*id as usize]));
            bytes[32..].copy_from_slice([seats.get_commit(), orders.get_commit()].as_flattened());
            bytes
        };
        let inputs = Vec::from_iter(existing_ids.iter().map(encode_market));
        for (id, leaf) in
            existing_ids.iter().zip(hash_messages(None, inputs.len(), |position| &inputs[position]))
        {
            let id = *id as usize;
            (self.leaves[id], self.deadlines[id]) = (leaf, self.books[id].summaries.get_deadlines());
        }
        self.tree.update_records(&self.leaves, ids);
    }

    /// Follows a block whatever the verdict, and checks the supplies and the markets' invariants. Returns the changes of
    /// each market whose record, seats or orders were written. If `is_parallel`, it uses the current rayon pool.
    pub fn apply_block(
        &mut self,
        journal: &BookJournal,
        execution: Execution<&Changes<Account>>,
        is_parallel: bool,
    ) -> (MarketChanges, Verdict) {
        let market_changes = &execution.changes.markets;
        for (id, _, market) in market_changes.iter_pairs() {
            self.markets.resize(self.markets.len().max(id as usize + 1), *market);
            self.markets[id as usize] = *market;
        }
        self.books.resize_with(self.markets.len(), BookCopy::create_empty);
        let (seat_keys, order_keys) =
            (sort_writes(&journal.seats.writes), sort_writes(&journal.orders.writes));
        for &[market, index, position] in &seat_keys {
            let book = &mut self.books[market as usize];
            if index as usize >= book.seats.len() {
                book.seat_indexes
                    .entry(journal.seats.writes[position as usize].record.wallet)
                    .or_insert(index);
            }
        }
        let excerpt = MarketExcerpt { markets: &self.markets, accounts: execution.state };
        let execution = execution.with_state(&excerpt);
        let steps = MarketSteps::from_block(execution, &self.books);

        let (mut seats, mut orders) = (
            gather_writes(&journal.seats.writes, &seat_keys),
            gather_writes(&journal.orders.writes, &order_keys),
        );
        let (mut take_seats, mut take_orders) =
            (split_by_market(&seat_keys, &mut seats), split_by_market(&order_keys, &mut orders));
        let (mut tasks, mut weight) = (vec![Vec::new()], 0);
        let mut written_markets = market_changes.indexes.iter().peekable();
        for (market, book) in (0..).zip(&mut self.books) {
            let (seats, orders) = (take_seats(market), take_orders(market));
            let write_count = seats.indexes.len()
                + orders.indexes.len()
                + written_markets.next_if_eq(&&market).iter().count();
            let step_count = steps.as_ref().map_or(0, |steps| steps.count_steps(market));
            if write_count + step_count > 0 {
                if weight >= TASK_WEIGHT {
                    tasks.push(Vec::new());
                    weight = 0;
                }
                weight += write_count + step_count;
                let job = MarketJob { market, book, seats, orders, is_written: write_count > 0 };
                tasks.last_mut().expect("there is a task").push(job);
            }
        }
        drop((take_seats, take_orders));
        let run_task = |jobs: &mut Vec<MarketJob>| run_jobs(jobs, execution, steps.as_ref().ok());
        let mut verdicts: Vec<_> = match is_parallel {
            true => tasks.par_iter_mut().with_max_len(1).map(run_task).collect(),
            false => tasks.iter_mut().map(run_task).collect(),
        };
        let written_jobs = tasks.into_iter().flatten().filter(|job| job.is_written);
        let markets = written_jobs.map(|job| (job.market, [job.seats.part, job.orders.part])).collect();
        let changes = MarketChanges { markets, seats, orders };
        verdicts.extend([execution.check_totals(&changes), steps.map(drop)]);
        let (block, block_receipt) = (execution.block, execution.get_block_receipt());
        self.update_markets(&Vec::from_iter(changes.iter_markets()));
        verdicts.push(
            block_receipt
                .and_then(|receipt| BookDeadlines::check_markets(&self.deadlines, &block.header, receipt)),
        );
        (changes, merge_verdicts(verdicts))
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_changes(&mut self, markets: &Changes<Market>, books: &MarketChanges) {
        markets.iter_pairs().for_each(|(id, before, _)| self.markets[id as usize] = *before);
        self.markets.truncate(markets.old_length as usize);
        self.books.truncate(self.markets.len());
        let (mut updates, mut remaining) = (Vec::new(), books.iter_books().peekable());
        for (market, book) in (0..).zip(&mut self.books) {
            if let Some(changes) = remaining.next_if(|changes| changes.market == market) {
                book.revert_changes(changes);
                updates.extend(book.summarize_records(changes.get_indexes()));
            }
        }
        update_trees(&mut updates);
        self.update_markets(&Vec::from_iter(books.iter_markets()));
    }
}

/// Takes one market at a time, so that its orders stay in the cache, and then hashes all of them together. Without
/// `steps`, the block is known to violate an invariant.
fn run_jobs(
    jobs: &mut [MarketJob],
    execution: Execution<&MarketExcerpt>,
    steps: Option<&MarketSteps>,
) -> Verdict {
    let mut verdict = Ok(());
    for position in 0..jobs.len() {
        jobs.get(position + 3).into_iter().for_each(|job| prefetch_struct(&*job.book));
        jobs.get(position + 2).into_iter().for_each(MarketJob::prefetch_levels);
        if let Some(next) = jobs.get(position + 1) {
            let (next_steps, _) = steps.map_or((&[][..], &[][..]), |steps| steps.get_market(next.market));
            next_steps.first().into_iter().for_each(|step| step.prefetch_inputs(execution.receipts));
            next.prefetch_records();
        }
        let job = &mut jobs[position];
        job.seats.apply_writes(&mut job.book.seats);
        job.orders.apply_writes(&mut job.book.orders);
        let changes = BookChanges {
            market: job.market,
            seats: job.seats.get_changes(),
            orders: job.orders.get_changes(),
        };
        job.book.count_orders(changes.orders.before, changes.orders.after);
        job.book.summaries.apply_changes(&job.book.seats, &job.book.orders, &changes);
        verdict = merge_verdicts([verdict, execution.check_book(job.book, &changes, steps)]);
    }
    let written_jobs = jobs.iter_mut().filter(|job| job.is_written);
    update_trees(&mut Vec::from_iter(
        written_jobs.flat_map(|job| job.book.list_tree_updates([job.seats.indexes, job.orders.indexes])),
    ));
    verdict
}
