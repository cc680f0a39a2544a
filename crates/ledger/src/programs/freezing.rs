//! An issuer's power to freeze accounts and seats.

use mesa_types::state::{Account, Market};
use mesa_types::{AccountId, AssetId, Code, Event, Expiry, MarketId, WalletId};

use super::{Context, matching, require_condition};
use crate::book::Book;

/// Once `freeze_wallet` has cancelled this many orders, it leaves the other seats' to the end of a block.
const MAX_IMMEDIATE_CANCELLATIONS: usize = 4096;

impl Context<'_> {
    fn check_freeze_power(&self, id: AssetId) -> Result<(), Code> {
        let asset = self.state.assets.get(id.0).ok_or(Code::UnknownAsset)?;
        require_condition(asset.is_freezable != 0, Code::NotAuthorized)?;
        self.require_signer(asset.issuer)
    }

    pub(super) fn freeze_account(
        &mut self,
        asset: AssetId,
        id: AccountId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.check_freeze_power(asset)?;
        let account = self.state.get_account(id)?;
        require_condition(account.asset == asset, Code::AssetMismatch)?;
        let status = if is_frozen { Account::FROZEN_STATUS } else { Account::ACTIVE_STATUS };
        self.state.accounts.write(id.0, &Account { status, ..account });
        self.emit_event(Event::AccountFrozen { account: id, is_frozen });
        Ok(())
    }

    pub(super) fn freeze_seat(
        &mut self,
        asset: AssetId,
        market: MarketId,
        wallet: WalletId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.check_freeze_power(asset)?;
        let book = &mut *self.lock_book(market)?;
        let seat_index = self.set_seat_flag(book, asset, wallet, is_frozen)?;
        if is_frozen {
            matching::cancel_all(book, seat_index, &mut self.output.events);
        }
        Ok(())
    }

    pub(super) fn freeze_wallet(
        &mut self,
        asset: AssetId,
        account: AccountId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.freeze_account(asset, account, is_frozen)?;
        let (wallet, mut cancelled_count) = (self.state.accounts.read(account.0).wallet, 0);
        for book in &self.state.books {
            let book = &mut *book.lock();
            let Ok(seat_index) = self.set_seat_flag(book, asset, wallet, is_frozen) else { continue };
            let seat = *book.get_seat(seat_index);
            if !is_frozen || seat.get_order_count() == 0 {
                continue;
            }
            if cancelled_count < MAX_IMMEDIATE_CANCELLATIONS {
                cancelled_count += usize::from(seat.get_order_count());
                matching::cancel_all(book, seat_index, &mut self.output.events);
            } else if !seat.is_cancel_due(self.clock) {
                book.update_seat(seat_index, |seat| {
                    seat.set_scheduled_cancel(Some(Expiry::Slot(self.clock.slot)))
                });
            }
        }
        Ok(())
    }

    /// Sets the flag for `asset` in the seat of `wallet`, and returns the seat's index.
    fn set_seat_flag(
        &mut self,
        book: &mut Book,
        asset: AssetId,
        wallet: WalletId,
        is_frozen: bool,
    ) -> Result<u32, Code> {
        let Market { base_asset, quote_asset, .. } = *book.get_market();
        require_condition(asset == base_asset || asset == quote_asset, Code::AssetMismatch)?;
        let seat_index = book.find_seat(wallet).ok_or(Code::NoSeat)?;
        book.update_seat(seat_index, |seat| {
            let flag = if asset == base_asset { &mut seat.is_base_frozen } else { &mut seat.is_quote_frozen };
            *flag = is_frozen.into();
        });
        self.emit_event(Event::SeatFrozen { market: book.id, wallet, asset, is_frozen });
        Ok(seat_index)
    }
}
