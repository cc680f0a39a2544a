//! Instructions that append to the tables or change keys.

use mesa_crypto::is_weak_key;
use mesa_types::limits::MAX_MARKETS;
use mesa_types::state::{Account, Asset, Limits, Market, MarketTables, Policy, Wallet};
use mesa_types::{
    AccountId, AssetId, Code, Event, Instruction, MarketId, PublicKey, RuleSet, Slot, TransactionBody,
    WalletId,
};
use parking_lot::Mutex;

use super::{Context, require_condition};
use crate::book::Book;
use crate::state::State;

const MAX_TABLE_RECORDS: u32 = 1 << 31;
const MAX_ASSETS: u32 = 1024;
const MAX_DECIMALS: u8 = 18;

/// Runs an instruction that writes the registry.
pub(super) fn run_instruction(
    state: &mut State,
    rules: &RuleSet,
    slot: Slot,
    body: &TransactionBody,
    events: &mut Vec<Event>,
) -> Result<(), Code> {
    let is_operator_signer = body.is_authorized_by(state.global.operator);
    match body.instruction {
        Instruction::OpenWallet { key } => {
            require_condition(!is_weak_key(&key), Code::InvalidKey)?;
            require_condition(state.may_open_records(rules, body), Code::NotAuthorized)?;
            let capacity = state.get_limits().capacity;
            check_table_length(rules, state.wallets.len(), capacity.max_wallets)?;
            check_table_length(rules, state.accounts.len(), capacity.max_accounts)?;
            let record = Wallet { key, last_account: AccountId::NONE, ..Wallet::default() };
            let wallet = WalletId(state.wallets.push(&record));
            events.push(Event::WalletOpened { wallet });
            events.push(append_account(state, wallet, AssetId::FEE));
        }
        Instruction::OpenAccount { wallet, asset } => {
            require_condition(wallet.0 < state.wallets.len(), Code::UnknownWallet)?;
            require_condition(asset.0 < state.assets.len(), Code::UnknownAsset)?;
            let is_new = state.iter_wallet_accounts(wallet).all(|(_, account)| account.asset != asset);
            require_condition(is_new, Code::AccountExists)?;
            require_condition(
                body.is_authorized_by(wallet) || state.may_open_records(rules, body),
                Code::NotAuthorized,
            )?;
            check_table_length(rules, state.accounts.len(), state.get_limits().capacity.max_accounts)?;
            events.push(append_account(state, wallet, asset));
        }
        Instruction::CreateAsset { issuer, decimals, symbol }
        | Instruction::CreateFreezableAsset { issuer, decimals, symbol } => {
            require_condition(is_operator_signer, Code::NotAuthorized)?;
            require_condition(issuer.0 < state.wallets.len(), Code::UnknownWallet)?;
            require_condition(decimals <= MAX_DECIMALS && is_valid_symbol(&symbol), Code::InvalidParameter)?;
            require_condition(state.assets.len() < MAX_ASSETS, Code::LimitExceeded)?;
            let is_freezable = matches!(body.instruction, Instruction::CreateFreezableAsset { .. }).into();
            let asset = AssetId(state.assets.push(&Asset {
                issuer,
                decimals,
                is_freezable,
                symbol,
                ..Asset::default()
            }));
            events.push(Event::AssetCreated { asset });
        }
        Instruction::CreateMarket { base_asset, quote_asset, tick_size, lot_size } => {
            require_condition(is_operator_signer, Code::NotAuthorized)?;
            require_condition(base_asset.max(quote_asset).0 < state.assets.len(), Code::UnknownAsset)?;
            require_condition(
                base_asset != quote_asset && tick_size != 0 && lot_size != 0,
                Code::InvalidParameter,
            )?;
            require_condition(state.books.len() < MAX_MARKETS, Code::LimitExceeded)?;
            let id = MarketId(state.books.len() as u32);
            let market = Market { base_asset, quote_asset, tick_size, lot_size, ..Market::default() };
            state.books.push(Mutex::new(Book::new(id, &MarketTables { market, ..MarketTables::default() })));
            events.push(Event::MarketCreated { market: id });
        }
        Instruction::SetGuardians { ref guardians, threshold, requires_approval } => {
            state.set_guardians(rules, body, &Policy::new(guardians, threshold, requires_approval), events)?
        }
        Instruction::ApproveChange(ref approval) => events.extend(state.approve_change(slot, approval)?),
        Instruction::ApproveCapacity(ref approval) => events.extend(state.approve_capacity(slot, approval)?),
        Instruction::SetAcceptance { requires_acceptance } => {
            events.push(state.set_acceptance(rules, body, requires_acceptance)?)
        }
        Instruction::SetRegistrar { wallet, is_registrar } => {
            require_condition(is_operator_signer, Code::NotAuthorized)?;
            events.push(state.set_registrar(rules, wallet, is_registrar)?);
        }
        Instruction::RestrictOpening { is_opening_restricted } => {
            require_condition(is_operator_signer, Code::NotAuthorized)?;
            state.store_limits(&Limits {
                is_opening_restricted: is_opening_restricted.into(),
                ..state.get_limits()
            });
            events.push(Event::OpeningRestricted { is_opening_restricted });
        }
        _ => unreachable!("run_entry returns only registry instructions"),
    }
    Ok(())
}

/// Checks that a table of wallets or accounts can grow from `length`.
fn check_table_length(rules: &RuleSet, length: u32, capacity: u32) -> Result<(), Code> {
    match rules.has_capacities {
        true => require_condition(length < capacity, Code::CapacityExhausted),
        false => require_condition(length < MAX_TABLE_RECORDS, Code::LimitExceeded),
    }
}

impl State {
    /// Returns the limits record, or the default one.
    pub fn get_limits(&self) -> Limits {
        self.limits.as_table().get(0).unwrap_or_default()
    }

    pub(super) fn store_limits(&mut self, limits: &Limits) {
        self.limits.store_record(self.limits.as_table().len().checked_sub(1), limits);
    }

    fn may_open_records(&self, rules: &RuleSet, body: &TransactionBody) -> bool {
        let is_registrar = |wallet| {
            wallet == self.global.operator
                || self.find_policy(wallet).is_some_and(|policy| policy.is_registrar())
        };
        !rules.has_capacities
            || self.get_limits().is_opening_restricted == 0
            || body.iter_signers().any(|wallet| body.is_authorized_by(wallet) && is_registrar(wallet))
    }

    /// Iterates over a wallet's accounts, the newest first.
    pub(crate) fn iter_wallet_accounts(
        &self,
        wallet: WalletId,
    ) -> impl Iterator<Item = (AccountId, Account)> {
        let get_account = |id: AccountId| Some((id, self.accounts.get(id.0)?));
        let newest = self.wallets.get(wallet.0).and_then(|record| get_account(record.last_account));
        std::iter::successors(newest, move |(_, account)| get_account(account.previous_account))
    }
}

fn append_account(state: &mut State, wallet: WalletId, asset: AssetId) -> Event {
    let record = state.wallets.read(wallet.0);
    let account = AccountId(state.accounts.push(&Account::new(wallet, asset, 0, record.last_account)));
    state.wallets.write(wallet.0, &Wallet { last_account: account, ..record });
    Event::AccountOpened { account, wallet, asset }
}

fn is_valid_symbol(symbol: &[u8; 16]) -> bool {
    let length = symbol.iter().take_while(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit()).count();
    length > 0 && symbol[length..].iter().all(|byte| *byte == 0)
}

impl Context<'_> {
    pub(super) fn rotate_key(&mut self, wallet: WalletId, key: PublicKey) -> Result<(), Code> {
        require_condition(!is_weak_key(&key), Code::InvalidKey)?;
        let wallets = &self.state.wallets;
        wallets.write(wallet.0, &Wallet { key, ..wallets.read(wallet.0) });
        self.store_trade_key(wallet, PublicKey::ZERO, false);
        Ok(())
    }

    pub(super) fn set_trade_key(&mut self, key: PublicKey) -> Result<(), Code> {
        require_condition(key == PublicKey::ZERO || !is_weak_key(&key), Code::InvalidKey)?;
        self.store_trade_key(self.get_sender(), key, false);
        Ok(())
    }

    pub(super) fn grant_trade_key(&mut self, key: PublicKey) -> Result<(), Code> {
        require_condition(!is_weak_key(&key), Code::InvalidKey)?;
        self.store_trade_key(self.get_sender(), key, true);
        Ok(())
    }

    pub(super) fn revoke_trade_key(&mut self, key: PublicKey) -> Result<(), Code> {
        let trade_key = self.state.wallets.read(self.get_sender().0).trade_key;
        require_condition(key != PublicKey::ZERO && key == trade_key, Code::InvalidKey)?;
        self.store_trade_key(self.get_sender(), PublicKey::ZERO, false);
        Ok(())
    }

    fn store_trade_key(&self, wallet: WalletId, trade_key: PublicKey, is_granted: bool) {
        let State { wallets, trade_sequences, .. } = self.state;
        wallets.write(wallet.0, &Wallet { trade_key, ..wallets.read(wallet.0) });
        trade_sequences.lock().update_sequence(wallet, |sequence| sequence.set_granted(is_granted));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record costs one minimum fee, so only the capacity bounds the tables.
    #[test]
    fn full_wallet_and_account_tables_fit_in_32_gib() {
        use mesa_types::{RuleSet, block::LATEST_RULES_VERSION, capacity::Capacity};
        assert!(RuleSet::from_version(LATEST_RULES_VERSION).has_capacities);
        let Capacity { max_wallets, max_accounts, .. } = Capacity::DEFAULT;
        let table_gib =
            (max_wallets as usize * size_of::<Wallet>() + max_accounts as usize * size_of::<Account>()) >> 30;
        assert!(table_gib < 32, "the full tables take {table_gib} GiB");
    }
}
