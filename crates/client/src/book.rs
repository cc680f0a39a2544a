//! A local copy of a market's price levels, maintained from a `book` subscription.

use std::collections::BTreeMap;

use mesa_api::{Book, PriceLevel, Update};
use mesa_types::Side;

use crate::ClientError;
use crate::checks::check_book;

/// Price levels that follow a snapshot and its deltas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalBook {
    bids: BTreeMap<u64, u64>,
    asks: BTreeMap<u64, u64>,
}

impl LocalBook {
    /// Applies a snapshot or a delta, and ignores other updates. It fails if the result is not a possible book.
    pub fn apply_update(&mut self, update: &Update) -> Result<(), ClientError> {
        match update {
            Update::BookSnapshot(book) => {
                let collect_levels = |levels: &[PriceLevel]| {
                    levels.iter().map(|level| (level.price, level.quantity)).collect()
                };
                *self = Self { bids: collect_levels(&book.bids), asks: collect_levels(&book.asks) };
            }
            Update::BookDelta { changes } => {
                for change in changes {
                    let levels = if change.side == Side::Buy { &mut self.bids } else { &mut self.asks };
                    let previous = levels.remove(&change.price).unwrap_or(0);
                    let quantity =
                        previous.checked_add(change.added).and_then(|sum| sum.checked_sub(change.removed));
                    let quantity = quantity.ok_or_else(|| {
                        ClientError::InvalidResponse(format!(
                            "{change:?} does not apply to a level of {previous} lots"
                        ))
                    })?;
                    if quantity > 0 {
                        levels.insert(change.price, quantity);
                    }
                }
            }
            _ => {}
        }
        let best = self.get_levels(1);
        check_book(&best.bids, &best.asks)
    }

    /// Returns the best `depth` levels of each side.
    pub fn get_levels(&self, depth: usize) -> Book {
        let to_level = |(&price, &quantity)| PriceLevel { price, quantity };
        Book {
            bids: self.bids.iter().rev().take(depth).map(to_level).collect(),
            asks: self.asks.iter().take(depth).map(to_level).collect(),
        }
    }
}
