//! An issuer's power to freeze accounts and seats.

use mesa_types::state::{Account, Market};
use mesa_types::{AccountId, AssetId, Code, Event, MarketId, WalletId};

use super::{Context, matching, require_condition};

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
        let Market { base_asset, quote_asset, .. } = *book.get_market();
        require_condition(asset == base_asset || asset == quote_asset, Code::AssetMismatch)?;
        let seat_index = book.find_seat(wallet).ok_or(Code::NoSeat)?;
        book.update_seat(seat_index, |seat| {
            let flag = if asset == base_asset { &mut seat.is_base_frozen } else { &mut seat.is_quote_frozen };
            *flag = is_frozen.into();
        });
        self.emit_event(Event::SeatFrozen { market, wallet, asset, is_frozen });
        if is_frozen {
            matching::cancel_all(book, seat_index, &mut self.output.events);
        }
        Ok(())
    }
}
