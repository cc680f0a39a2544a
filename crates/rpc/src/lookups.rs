//! The lookups that trace a wallet's funds outside its accounts, and the search for a wallet by its key.

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{FindWallets, GetFills, GetHold};
use mesa_api::{Commitment, Context, HoldInfo, HoldState, Page, Response};
use mesa_storage::StateView;
use mesa_types::{AccountId, WalletId};

use crate::backend::{Backend, RpcResult, build_not_found_error};
use crate::history::{HistoryRead, build_page_request, convert_page};
use crate::state::{StateRead, format_cursor, parse_cursor, read_state};

/// A scan of this many takes a few milliseconds. An index would cost every validator memory and startup time.
const SCANNED_WALLETS_PER_PAGE: u32 = 1 << 17;

impl HistoryRead for GetFills {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let request = build_page_request(context, self.cursor.as_deref(), self.limit)?;
        // The index key of a wallet that does not exist may be that of a busy account.
        let wallet = backend.store.read_state(request.level).get_wallet(self.wallet);
        wallet.ok_or_else(|| build_not_found_error("wallet", self.wallet))?;
        convert_page(backend, backend.store.list_by_trader(self.wallet, &request))
    }
}

impl StateRead for GetHold {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<HoldState> {
        let Self { from, hold_id } = *self;
        view.get_account(from).ok_or_else(|| build_not_found_error("account", from))?;
        let preceding_key = match from.0.checked_sub(1) {
            Some(account) => Some((hold_id, AccountId(account))),
            None => hold_id.checked_sub(1).map(|hold_id| (hold_id, AccountId(u32::MAX))),
        };
        let holds =
            view.list_holds(from, preceding_key, 1).map_err(|error| backend.convert_storage_error(error))?;
        let hold = holds.iter().find(|hold| (hold.from, hold.hold_id) == (from, hold_id));
        Ok(HoldState { hold: hold.map(HoldInfo::from), ending: None })
    }
}

pub(crate) fn read_hold(
    backend: &Backend,
    method: GetHold,
    commitment: Commitment,
) -> RpcResult<Response<HoldState>> {
    let GetHold { from, hold_id } = method;
    let Response { context, mut value } = read_state(backend, method, commitment)?;
    if value.hold.is_none()
        && let Some(record) = backend
            .store
            .find_hold_ending(from, hold_id)
            .map_err(|error| backend.convert_storage_error(error))?
        && record.block.height <= context.height
    {
        value.ending = Some(backend.build_checked_record(&record)?.0);
    }
    Ok(Response { context, value })
}

impl StateRead for FindWallets {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        let (wallet_count, start) =
            (view.get_wallet_count() as u32, parse_cursor(self.cursor.as_deref())?.unwrap_or_default().1);
        let mut ids = start..start.saturating_add(SCANNED_WALLETS_PER_PAGE).min(wallet_count);
        let has_key = |id: &WalletId| view.get_wallet(*id).is_some_and(|wallet| wallet.key == self.key);
        let items = ids.by_ref().map(WalletId).filter(has_key).take(MAX_PAGE_ITEMS).collect();
        Ok(Page { items, next_cursor: (ids.start < wallet_count).then(|| format_cursor((0, ids.start))) })
    }
}
