//! Lists and hashes the changes of many books together.

use mesa_types::state::MarketDelta;
use mesa_types::{MarketId, catalog::MarketOpening};
use rayon::prelude::*;

use crate::book::{Book, BookUndo};
use crate::book_tree::ForestUpdate;
use crate::memory::prefetch_for_write;

/// Books are hashed together until they have this many writes. Their nodes then still fit in the L2 cache.
const GROUP_WRITE_COUNT: usize = 1024;
/// A rollback hashes this many books together.
const ROLLBACK_GROUP_LENGTH: usize = 32;

/// Hashes the changes since the last commit of `books`, on the current rayon pool if `is_parallel`. Returns the changes
/// and the undo of each book that differs from before, or whose index is at least `prior_market_count`.
pub(crate) fn commit_books(
    mut books: &mut [&mut Book],
    prior_market_count: usize,
    is_parallel: bool,
) -> (Vec<MarketDelta>, Vec<BookUndo>) {
    let groups = std::iter::from_fn(|| {
        let mut write_count = 0;
        let last_position = books.iter().position(|book| {
            write_count += book.count_writes();
            write_count >= GROUP_WRITE_COUNT
        });
        books.split_off_mut(..=last_position.or(books.len().checked_sub(1))?)
    });
    let commit_group = |group: &mut [&mut Book]| {
        group.iter().for_each(|book| prefetch_for_write::<Book>(&**book, size_of::<Book>() + 64));
        group.iter().for_each(|book| book.prefetch_journals());
        group.iter().for_each(|book| book.prefetch_written());
        let mut update = ForestUpdate::default();
        let changes = Vec::from_iter(group.iter_mut().filter_map(|book| {
            let is_new = book.id.to_index() >= prior_market_count;
            book.take_changes(is_new, &mut update)
        }));
        update.hash_trees();
        refresh_leaves(group);
        changes
    };
    match is_parallel {
        true => Vec::from_iter(groups).into_par_iter().with_max_len(1).flat_map_iter(commit_group).unzip(),
        false => groups.flat_map(commit_group).unzip(),
    }
}

/// Reverts the latest commit of the books in `undos`, which are sorted by market, on the current rayon pool if `is_parallel`.
pub(crate) fn roll_back_books<'a>(
    books: impl Iterator<Item = &'a mut Book>,
    undos: Vec<(MarketId, BookUndo)>,
    is_parallel: bool,
) {
    let mut undos = undos.into_iter().peekable();
    let mut books = Vec::from_iter(
        books.filter_map(|book| undos.next_if(|(id, _)| *id == book.id).map(|(_, undo)| (book, undo))),
    );
    let roll_back_group = |group: &mut [(&mut Book, BookUndo)]| {
        let mut update = ForestUpdate::default();
        group.iter_mut().for_each(|(book, undo)| book.roll_back(std::mem::take(undo), &mut update));
        update.hash_trees();
        refresh_leaves(&mut Vec::from_iter(group.iter_mut().map(|(book, _)| &mut **book)));
    };
    match is_parallel {
        true => books.par_chunks_mut(ROLLBACK_GROUP_LENGTH).for_each(roll_back_group),
        false => books.chunks_mut(ROLLBACK_GROUP_LENGTH).for_each(roll_back_group),
    }
}

/// Computes the leaves of `books` from their records and trees.
pub(crate) fn refresh_leaves(books: &mut [&mut Book]) {
    let encode_opening = |opening: MarketOpening| {
        let mut bytes = [0; size_of::<MarketOpening>()];
        let (market, tables) = bytes.split_at_mut(size_of_val(&opening.market));
        market.copy_from_slice(bytemuck::bytes_of(&opening.market));
        tables.copy_from_slice(bytemuck::cast_slice(&[opening.seats, opening.orders]));
        bytes
    };
    let openings = books.iter().map(|book| book.get_opening());
    let inputs =
        Vec::from_iter(openings.flat_map(|opening| [opening, opening.to_masked()]).map(encode_opening));
    let leaves = mesa_crypto::hash_inputs(&Vec::from_iter(inputs.iter().map(|input| &input[..])));
    for (book, [leaf, masked_leaf]) in books.iter_mut().zip(leaves.as_chunks().0) {
        (book.leaf, book.masked_leaf) = (*leaf, *masked_leaf);
    }
}
