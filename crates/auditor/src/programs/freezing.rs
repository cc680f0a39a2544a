//! `freeze_account`, `freeze_seat` and `freeze_wallet`.

use super::book::MarketContext;
use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::{ACTIVE, Deadline, FROZEN};
use crate::transaction::Transaction;

/// After cancelling this many orders, `freeze_wallet` suspends the remaining seats instead.
const CANCELLATION_QUOTA: usize = 4096;

/// Sets the flag for `asset` on the seat of `wallet`, and returns the seat's index.
fn set_seat_flag(context: &mut MarketContext, wallet: u32, asset: u32, is_frozen: bool) -> Outcome<u32> {
    let is_base = asset == context.market.base_asset;
    require_condition(is_base || asset == context.market.quote_asset, Code::AssetMismatch)?;
    let (seat_index, _) = context.find_seat(wallet)?;
    context.book.seats.update_record(seat_index, |seat| match is_base {
        true => seat.is_base_frozen = is_frozen.into(),
        false => seat.is_quote_frozen = is_frozen.into(),
    });
    context.receipts.emit_flag(EventTag::SeatFrozen, &[context.market_id, wallet, asset], is_frozen);
    Ok(seat_index)
}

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
        self.receipts.emit_flag(EventTag::AccountFrozen, &[id], is_frozen);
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
        let seat_index = set_seat_flag(&mut context, wallet, asset, is_frozen)?;
        if is_frozen {
            context.cancel_seat_orders(seat_index, |_| true);
        }
        Ok(())
    }

    pub(super) fn freeze_wallet(
        &mut self,
        transaction: &Transaction,
        asset: u32,
        account: u32,
        is_frozen: bool,
    ) -> Outcome {
        self.freeze_account(transaction, asset, account, is_frozen)?;
        let wallet = self.state.accounts.get_record(account).wallet;
        let (mut market, mut cancelled_count) = (0, 0);
        while let Ok(mut context) = self.get_market_context(market) {
            market += 1;
            let Ok(seat_index) = set_seat_flag(&mut context, wallet, asset, is_frozen) else { continue };
            let seat = context.book.seats[seat_index as usize];
            if !is_frozen || seat.get_order_count() == 0 {
                continue;
            }
            if cancelled_count < CANCELLATION_QUOTA {
                cancelled_count += usize::from(seat.get_order_count());
                context.cancel_seat_orders(seat_index, |_| true);
            } else if !context.is_suspended(&seat) {
                let deadline = Deadline::from_slot(context.clock.slot);
                context.book.seats.update_record(seat_index, |seat| seat.set_cancel_deadline(deadline));
                self.state.deadline_markets.insert(market - 1);
            }
        }
        Ok(())
    }
}
