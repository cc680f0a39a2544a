//! `freeze_account` and `freeze_seat`.

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::{ACTIVE, FROZEN};
use crate::transaction::Transaction;

impl Interpreter<'_> {
    fn check_freeze_authority(&self, transaction: &Transaction, asset: u32) -> Outcome {
        let asset = self.state.assets.find_record(asset).ok_or(Code::UnknownAsset)?;
        require_condition(
            asset.is_freezable != 0 && transaction.has_signer(asset.issuer),
            Code::NotAuthorized,
        )
    }

    pub(super) fn freeze_account(
        &mut self,
        transaction: &Transaction,
        asset: u32,
        id: u32,
        is_frozen: bool,
    ) -> Outcome {
        self.check_freeze_authority(transaction, asset)?;
        require_condition(self.get_account(id)?.asset == asset, Code::AssetMismatch)?;
        self.state
            .accounts
            .update_record(id, |account| account.status = if is_frozen { FROZEN } else { ACTIVE });
        self.receipts.emit_freeze(EventTag::AccountFrozen, &[id], is_frozen);
        Ok(())
    }

    pub(super) fn freeze_seat(
        &mut self,
        transaction: &Transaction,
        asset: u32,
        market: u32,
        wallet: u32,
        is_frozen: bool,
    ) -> Outcome {
        self.check_freeze_authority(transaction, asset)?;
        let mut context = self.get_market_context(market)?;
        let is_base = asset == context.market.base_asset;
        require_condition(is_base || asset == context.market.quote_asset, Code::AssetMismatch)?;
        let (seat_index, _) = context.find_seat(wallet)?;
        context.book.seats.update_record(seat_index, |seat| match is_base {
            true => seat.is_base_frozen = is_frozen.into(),
            false => seat.is_quote_frozen = is_frozen.into(),
        });
        context.receipts.emit_freeze(EventTag::SeatFrozen, &[market, wallet, asset], is_frozen);
        if is_frozen {
            context.cancel_seat_orders(seat_index, |_| true);
        }
        Ok(())
    }
}
