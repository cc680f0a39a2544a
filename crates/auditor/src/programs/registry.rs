//! Instructions that append wallets, accounts, assets and markets, and those that set keys.

use super::{Interpreter, Outcome, require_condition};
use crate::ZERO;
use crate::book_table::Book;
use crate::receipts::{Code, EventTag};
use crate::records::{
    ACTIVE, Account, Asset, MAX_ASSETS, MAX_MARKETS, MAX_TABLE_LENGTH, Market, NONE, Wallet,
};
use crate::transaction::Transaction;

const MAX_DECIMALS: u8 = 18;

/// The 255-bit encodings of the y coordinates of small-order points, as low and high halves. With
/// p = 2^255 - 19 they are 0, 1, p - 1, p, p + 1 and the two roots of d*y^4 + 2*y^2 - 1.
const WEAK_COORDINATES: [[u128; 2]; 7] = [
    [0x00000000000000000000000000000000, 0x00000000000000000000000000000000],
    [0x00000000000000000000000000000001, 0x00000000000000000000000000000000],
    [0xffffffffffffffffffffffffffffffec, 0x7fffffffffffffffffffffffffffffff],
    [0xffffffffffffffffffffffffffffffed, 0x7fffffffffffffffffffffffffffffff],
    [0xffffffffffffffffffffffffffffffee, 0x7fffffffffffffffffffffffffffffff],
    [0xf098eff289f4c345b027b2c28f95e826, 0x05fc536d880238b13933c6d305acdfd5],
    [0x0f67100d760b3cba4fd84d3d706a17c7, 0x7a03ac9277fdc74ec6cc392cfa53202a],
];

pub(super) fn is_weak_key(key: [u8; 32]) -> bool {
    let [low, high]: [u128; 2] = bytemuck::cast(key);
    WEAK_COORDINATES.contains(&[low, high & (u128::MAX >> 1)])
}

fn is_valid_symbol(symbol: &[u8; 16]) -> bool {
    let length = symbol.iter().take_while(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit()).count();
    length > 0 && symbol[length..].iter().all(|byte| *byte == 0)
}

impl Interpreter<'_> {
    pub(super) fn open_wallet(&mut self, transaction: &Transaction, key: [u8; 32]) -> Outcome {
        require_condition(!is_weak_key(key), Code::InvalidKey)?;
        require_condition(self.may_open_records(transaction), Code::NotAuthorized)?;
        self.check_capacity(self.state.wallets.get_length(), |capacity| capacity.max_wallets)?;
        self.check_capacity(self.state.accounts.get_length(), |capacity| capacity.max_accounts)?;
        require_condition(
            self.state.wallets.get_length().max(self.state.accounts.get_length()) < MAX_TABLE_LENGTH,
            Code::LimitExceeded,
        )?;
        let record = Wallet { key, trade_key: ZERO, nonce: 0, last_account: NONE, policy: 0 };
        let wallet = self.state.wallets.append_record(record);
        self.receipts.emit_event(EventTag::WalletOpened, &[wallet], &[]);
        self.append_account(wallet, 0);
        Ok(())
    }

    pub(super) fn open_account(&mut self, transaction: &Transaction, wallet: u32, asset: u32) -> Outcome {
        let mut account_id = self.state.wallets.copy_record(wallet).ok_or(Code::UnknownWallet)?.last_account;
        self.state.assets.find_record(asset).ok_or(Code::UnknownAsset)?;
        while account_id != NONE {
            let account = &self.state.accounts.get_record(account_id);
            require_condition(account.asset != asset, Code::AccountExists)?;
            account_id = account.previous_account;
        }
        require_condition(
            transaction.has_signer(wallet) || self.may_open_records(transaction),
            Code::NotAuthorized,
        )?;
        self.check_capacity(self.state.accounts.get_length(), |capacity| capacity.max_accounts)?;
        require_condition(self.state.accounts.get_length() < MAX_TABLE_LENGTH, Code::LimitExceeded)?;
        self.append_account(wallet, asset);
        Ok(())
    }

    fn append_account(&mut self, wallet: u32, asset: u32) {
        let previous_account = self.state.wallets.get_record(wallet).last_account;
        let record = Account { wallet, asset, balance: 0, held: 0, previous_account, status: ACTIVE };
        let account = self.state.accounts.append_record(record);
        self.state.wallets.update_record(wallet, |wallet| wallet.last_account = account);
        self.receipts.emit_event(EventTag::AccountOpened, &[account, wallet, asset], &[]);
    }

    pub(super) fn create_asset(
        &mut self,
        transaction: &Transaction,
        issuer: u32,
        decimals: u8,
        symbol: [u8; 16],
        is_freezable: bool,
    ) -> Outcome {
        require_condition(transaction.has_signer(self.state.global.operator), Code::NotAuthorized)?;
        self.state.wallets.copy_record(issuer).ok_or(Code::UnknownWallet)?;
        require_condition(decimals <= MAX_DECIMALS && is_valid_symbol(&symbol), Code::InvalidParameter)?;
        require_condition(self.state.assets.len() < MAX_ASSETS, Code::LimitExceeded)?;
        let asset = self.state.assets.append_record(Asset {
            issuer,
            decimals,
            is_freezable: is_freezable.into(),
            pad: [0; 2],
            supply: 0,
            symbol,
        });
        self.receipts.emit_event(EventTag::AssetCreated, &[asset], &[]);
        Ok(())
    }

    pub(super) fn create_market(
        &mut self,
        transaction: &Transaction,
        [base_asset, quote_asset]: [u32; 2],
        tick_size: u64,
        lot_size: u64,
    ) -> Outcome {
        require_condition(transaction.has_signer(self.state.global.operator), Code::NotAuthorized)?;
        self.state.assets.find_record(base_asset.max(quote_asset)).ok_or(Code::UnknownAsset)?;
        require_condition(
            base_asset != quote_asset && tick_size != 0 && lot_size != 0,
            Code::InvalidParameter,
        )?;
        require_condition(self.state.markets.len() < MAX_MARKETS, Code::LimitExceeded)?;
        let record = Market::new(base_asset, quote_asset, tick_size, lot_size);
        let market = self.state.markets.append_record(record);
        self.state.books.push(Book::create_empty());
        self.receipts.emit_event(EventTag::MarketCreated, &[market], &[]);
        Ok(())
    }
}
