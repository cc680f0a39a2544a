//! The methods that read the state or the validator's status.

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{
    GetAssets, GetBalance, GetBalances, GetBook, GetHolds, GetMarkets, GetNonces, GetOrders, GetSlot,
    GetWallet,
};
use mesa_api::{
    AccountInfo, AssetInfo, Book, Commitment, ErrorCode, GenesisInfo, HoldInfo, MarketInfo, OrderInfo, Page,
    PriceLevel, ReadMethod, Response, RpcError, SeatInfo, Status, WalletInfo,
};
use mesa_served_check::{AuditedSeat, Reference};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::{AccountId, AssetId, MarketId, PublicKey};

use crate::backend::{
    Backend, RpcResult, build_not_found_error, check_limit, retry_outdated, to_context, to_level,
};

const DEFAULT_PAGE_ITEMS: usize = 100;

/// A read that needs only one view of the state.
pub(crate) trait StateRead: ReadMethod {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output>;

    /// Compares the balances and nonces in `value` with the auditor's at `height`. `None` stands for `not_found`.
    fn check_value(&self, _: &Reference, _height: u64, _value: Option<&Self::Output>) -> RpcResult<()> {
        Ok(())
    }
}

pub(crate) fn read_state<M: StateRead>(
    backend: &Backend,
    method: M,
    commitment: Commitment,
) -> RpcResult<Response<M::Output>> {
    retry_outdated(|| {
        let view = backend.store.read_state(to_level(commitment));
        let context = to_context(view.get_position(), commitment);
        // The reference retains a finalized height for only a few blocks, and a read can take longer.
        backend.reference.check_context(context)?;
        let result = method.read_view(backend, &view);
        drop(view);
        if result.as_ref().err().is_none_or(|error| error.get_name() == ErrorCode::NotFound) {
            method.check_value(&backend.reference, context.height, result.as_ref().ok())?;
        }
        Ok(Response { context, value: result? })
    })
}

/// Applies the default and the maximum to the page size called `name`.
pub(crate) fn resolve_page_size(name: &str, size: Option<u32>) -> RpcResult<usize> {
    let size = size.map_or(DEFAULT_PAGE_ITEMS, |size| size as usize);
    if size == 0 {
        return Err(RpcError::from_values(ErrorCode::InvalidParams, name, size, "at least", 1));
    }
    check_limit(name, size, MAX_PAGE_ITEMS).map(|()| size)
}

pub(crate) fn read_book(
    backend: &Backend,
    view: &StateView<'_>,
    market: MarketId,
    depth: usize,
) -> RpcResult<Book> {
    let book = view
        .get_order_book(market, depth)
        .map_err(|error| backend.convert_storage_error(error))?
        .ok_or_else(|| build_not_found_error("market", market))?;
    let convert_levels = |levels: Vec<mesa_storage::PriceLevel>| {
        levels.into_iter().map(|level| PriceLevel { price: level.price, quantity: level.quantity }).collect()
    };
    Ok(Book { bids: convert_levels(book.bids), asks: convert_levels(book.asks) })
}

pub(crate) fn get_status(backend: &Backend) -> Response<Status> {
    let (finalized, context) =
        (backend.get_context(Commitment::Finalized), backend.get_context(Commitment::Confirmed));
    let node = backend.node.get_status();
    let value = Status {
        chain_id: backend.chain_id,
        confirmed_slot: context.slot,
        confirmed_height: context.height,
        finalized_slot: finalized.slot,
        finalized_height: finalized.height,
        rules_version: backend.rules_version.load(std::sync::atomic::Ordering::Relaxed),
        max_rules_version: mesa_types::block::MAX_SUPPORTED_RULES_VERSION,
        is_repairing: !backend.store.get_health().is_complete(),
        node,
    };
    Response { context, value }
}

pub(crate) fn get_genesis(backend: &Backend) -> Response<GenesisInfo> {
    let view = backend.store.read_state(ReadLevel::Finalized);
    let global = view.get_global();
    let value = GenesisInfo {
        chain_id: backend.chain_id,
        genesis: backend.genesis.clone(),
        operator: global.operator,
        treasury: global.treasury,
        min_fee: global.min_fee,
        end: backend.node.get_chain_end().cloned().map(Box::new),
    };
    Response { context: to_context(view.get_position(), Commitment::Finalized), value }
}

impl StateRead for GetSlot {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        Ok(view.get_position().slot)
    }
}

impl StateRead for GetBalance {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<AccountInfo> {
        let record =
            view.get_account(self.account).ok_or_else(|| build_not_found_error("account", self.account))?;
        Ok(AccountInfo::new(self.account, &record))
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Self::Output>) -> RpcResult<()> {
        reference.check_account(height, self.account.0, value)
    }
}

impl StateRead for GetBalances {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        check_limit("the account count", self.accounts.len(), MAX_PAGE_ITEMS)?;
        Ok(self.accounts.iter().map(|&id| Some(AccountInfo::new(id, &view.get_account(id)?))).collect())
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Self::Output>) -> RpcResult<()> {
        let get_item = |index: usize| value?.get(index)?.as_ref();
        (0..)
            .zip(&self.accounts)
            .try_for_each(|(index, id)| reference.check_account(height, id.0, get_item(index)))
    }
}

impl StateRead for GetNonces {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        check_limit("the wallet count", self.wallets.len(), MAX_PAGE_ITEMS)?;
        Ok(self.wallets.iter().map(|wallet| view.get_nonce((*wallet).into())).collect())
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Self::Output>) -> RpcResult<()> {
        let get_item = |index: usize| *value?.get(index)?;
        (0..)
            .zip(&self.wallets)
            .try_for_each(|(index, id)| reference.check_nonce(height, id.0, false, get_item(index)))
    }
}

impl StateRead for GetWallet {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<WalletInfo> {
        let id = self.wallet;
        let record = view.get_wallet(id).ok_or_else(|| build_not_found_error("wallet", id))?;
        let mut accounts: Vec<_> =
            view.list_accounts(id).iter().map(|(id, record)| AccountInfo::new(*id, record)).collect();
        accounts.sort_by_key(|account| account.asset);
        let trade_key = (record.trade_key != PublicKey::ZERO).then_some(record.trade_key);
        let policy = view.get_policy(&record).unwrap_or_default();
        let sequence = view.get_trade_sequence(id);
        let (trade_nonce, is_trade_key_granted) = (sequence.nonce, sequence.is_granted());
        Ok(WalletInfo {
            is_hidden: false,
            id,
            key: record.key,
            trade_key,
            is_trade_key_granted,
            nonce: record.nonce,
            trade_nonce,
            accounts,
            policy: (policy.threshold > 0).then(|| policy.into()),
            requires_acceptance: policy.requires_acceptance(),
            is_registrar: policy.is_registrar(),
        })
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Self::Output>) -> RpcResult<()> {
        reference.check_nonce(height, self.wallet.0, false, value.map(|wallet| wallet.nonce))?;
        value.map_or(Ok(()), |wallet| reference.check_trade_sequence(height, wallet))?;
        reference.check_wallet_accounts(height, self.wallet.0, value.map_or(&[], |wallet| &wallet.accounts))
    }
}

impl StateRead for GetAssets {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        Ok((0..).zip(&view.list_assets()).map(|(id, record)| AssetInfo::new(AssetId(id), record)).collect())
    }
}

impl StateRead for GetMarkets {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        Ok((0..)
            .zip(&view.list_markets())
            .map(|(id, record)| MarketInfo::new(MarketId(id), record))
            .collect())
    }
}

impl StateRead for GetBook {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Book> {
        read_book(backend, view, self.market, resolve_page_size("depth", self.depth)?)
    }
}

/// Reads the seat that `method` names, with its orders. `expected` is the auditor's seat at `view`.
pub(crate) fn read_seat(
    backend: &Backend,
    view: &StateView<'_>,
    GetOrders { market, wallet }: GetOrders,
    expected: &AuditedSeat,
) -> RpcResult<Option<SeatInfo>> {
    let convert_error = |error| backend.convert_storage_error(error);
    let seat =
        view.get_seat(market, wallet).map_err(convert_error)?.map(|seat| SeatInfo::new(&seat, Vec::new()));
    backend.reference.check_seat(expected, seat.as_ref())?;
    let Some(seat) = seat else { return Ok(None) };
    let orders = view.list_orders(market, wallet, None, usize::MAX).map_err(convert_error)?;
    Ok(Some(SeatInfo { orders: orders.iter().map(OrderInfo::from).collect(), ..seat }))
}

impl StateRead for GetOrders {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        let Self { market, wallet } = *self;
        let expected = backend.reference.find_seat(view.get_position().height, market.0, wallet.0)?;
        let seat = read_seat(backend, view, Self { market, wallet }, &expected)?;
        view.get_market(market).map(|_| seat).ok_or_else(|| build_not_found_error("market", market))
    }
}

pub(crate) fn convert_hold(
    backend: &Backend,
    view: &StateView<'_>,
    hold: &mesa_types::state::Hold,
) -> RpcResult<HoldInfo> {
    let terms_hash = view.find_hold_terms(hold).map_err(|error| backend.convert_storage_error(error))?;
    Ok(HoldInfo { terms_hash, ..hold.into() })
}

impl StateRead for GetHolds {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        let cursor = backend.parse_cursor(self.cursor.as_deref())?;
        view.get_account(self.account).ok_or_else(|| build_not_found_error("account", self.account))?;
        let get_key = |hold: &mesa_types::state::Hold| (hold.hold_id, hold.get_from().0);
        let after = cursor.map(|(hold_id, from)| (hold_id, AccountId(from)));
        let holds = view
            .list_holds(self.account, after, MAX_PAGE_ITEMS + 1)
            .map_err(|error| backend.convert_storage_error(error))?;
        let next_cursor = (holds.len() > MAX_PAGE_ITEMS)
            .then(|| backend.format_cursor(get_key(&holds[MAX_PAGE_ITEMS - 1])));
        let items = holds.iter().take(MAX_PAGE_ITEMS).map(|hold| convert_hold(backend, view, hold));
        Ok(Page::new(items.collect::<RpcResult<_>>()?, next_cursor))
    }
}
