//! `replace_quotes` and scheduled cancellations, which differ between the rules versions.

use mesa_api::{EventInfo, OrderUpdateKind};
use mesa_types::{Code, Quote, Slot, WalletId};

use super::market::Order;
use super::{Failure, State, require_condition};

impl State {
    pub(super) fn is_suspended(&self, wallet: WalletId, slot: Slot) -> bool {
        let cancel_at_slot = self.book.seats.get(&wallet).and_then(|seat| seat.cancel_at_slot);
        self.rules_version >= 2 && cancel_at_slot.is_some_and(|due_slot| due_slot <= slot)
    }

    pub(super) fn is_stale(&self, order: &Order, slot: Slot) -> bool {
        order.expiry_slot.is_some_and(|expiry_slot| expiry_slot < slot)
            || self.rules_version >= 4 && self.is_suspended(order.wallet, slot)
    }

    /// Cancels the orders of `wallet`, oldest first, except those without an expiry that equal one of `kept_quotes`.
    pub(super) fn remove_orders(&mut self, wallet: WalletId, kept_quotes: &[Quote], cause: &str) {
        let is_kept = |order: &Order| order.expiry_slot.is_none() && kept_quotes.contains(&order.quote);
        while let Some(index) =
            self.book.orders.iter().position(|order| order.wallet == wallet && !is_kept(order))
        {
            self.remove_order(index, cause);
        }
    }

    /// Runs `replace_quotes` of rules version 1.
    pub(super) fn replace_all_quotes(&mut self, wallet: WalletId, quotes: &[Quote]) -> Result<(), Failure> {
        self.book.get_seat(wallet)?;
        self.remove_orders(wallet, &[], "requested");
        let mut crossing_index = None;
        for (index, &quote) in (0..).zip(quotes) {
            crossing_index = crossing_index.or(self.book.find_match(quote).map(|_| index));
            let is_new = self.book.find_order(wallet, quote.client_order_id).is_none();
            self.check_quote(quote)
                .and(require_condition(is_new, Code::DuplicateOrderId))
                .and_then(|()| self.rest_quote(wallet, quote, None))
                .map_err(|code| Failure(code, index))?;
        }
        crossing_index.map_or(Ok(()), |index| Err(Failure(Code::WouldCross, index)))
    }

    /// Runs `replace_quotes` from rules version 2 on. Returns the code of the first skipped quote, or 0.
    pub(super) fn replace_changed_quotes(
        &mut self,
        wallet: WalletId,
        quotes: &[Quote],
        slot: Slot,
    ) -> Result<u16, Failure> {
        let is_frozen = self.book.get_seat(wallet)?.is_frozen.contains(&true);
        require_condition(!is_frozen || quotes.is_empty(), Code::Frozen)?;
        for (index, &quote) in quotes.iter().enumerate() {
            let is_new =
                quotes[..index].iter().all(|earlier| earlier.client_order_id != quote.client_order_id);
            self.check_quote(quote)
                .and(require_condition(is_new, Code::DuplicateOrderId))
                .map_err(|code| Failure(code, index as u16))?;
        }
        let is_suspended = self.is_suspended(wallet, slot);
        self.remove_orders(wallet, if is_suspended { &[] } else { quotes }, "requested");
        let mut first_skip_code = None;
        for &quote in quotes {
            if self.book.find_order(wallet, quote.client_order_id).is_some() {
                continue;
            }
            while self.rules_version >= 4
                && !is_suspended
                && let Some(index) = self.book.find_match(quote)
                && self.is_stale(&self.book.orders[index], slot)
            {
                self.remove_order_with_event(index, "expired", EventInfo::OrderCancelled);
            }
            let result = require_condition(!is_suspended, Code::SeatSuspended)
                .and(require_condition(self.book.find_match(quote).is_none(), Code::WouldCross))
                .and_then(|()| self.rest_quote(wallet, quote, None));
            if let Err(code) = result {
                first_skip_code.get_or_insert(code);
                let event = self.build_order_event(wallet, Quote { quantity: 0, ..quote });
                self.events.push(EventInfo::OrderCancelled(event));
                self.push_order_update(wallet, OrderUpdateKind::Discarded, Some("skipped"), quote, 0);
            }
        }
        Ok(first_skip_code.map_or(0, |code| code as u16))
    }

    pub(super) fn schedule_cancel(
        &mut self,
        wallet: WalletId,
        cancel_at_slot: Slot,
        slot: Slot,
    ) -> Result<(), Code> {
        let has_orders = self.book.orders.iter().any(|order| order.wallet == wallet);
        let has_stale_orders = self.rules_version >= 4 && has_orders && self.is_suspended(wallet, slot);
        require_condition(!has_stale_orders, Code::SeatSuspended)?;
        self.book.get_seat(wallet)?.cancel_at_slot = (cancel_at_slot.0 != 0).then_some(cancel_at_slot);
        Ok(())
    }

    /// Iterates over the scheduled cancellations that would change the state.
    fn iter_scheduled_cancellations(&self) -> impl Iterator<Item = (WalletId, Slot)> {
        self.book.seats.iter().filter_map(|(&wallet, seat)| {
            let has_effect =
                self.rules_version == 1 || self.book.orders.iter().any(|order| order.wallet == wallet);
            Some((wallet, seat.cancel_at_slot.filter(|_| has_effect)?))
        })
    }

    pub(super) fn find_next_cancel_slot(&self) -> Option<Slot> {
        self.iter_scheduled_cancellations().map(|(_, slot)| slot).min()
    }

    pub(super) fn run_scheduled_cancellations(&mut self, slot: Slot) {
        let due_cancellations: Vec<_> =
            self.iter_scheduled_cancellations().filter(|(_, due_slot)| *due_slot <= slot).collect();
        for (wallet, _) in due_cancellations {
            self.remove_orders(wallet, &[], "scheduled");
            if self.rules_version == 1 {
                self.book.seats.entry(wallet).or_default().cancel_at_slot = None;
            }
        }
    }
}
