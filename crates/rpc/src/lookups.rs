//! The lookups that trace a wallet's funds outside its accounts, and the search for a wallet by its key.

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{FindWallets, GetFills, GetHold, GetTransactionByNonce};
use mesa_api::{Commitment, Context, EventInfo, HoldState, Page, Response, RpcError};
use mesa_storage::{EXTENDED_INDEX_RULES_VERSION, StateView};
use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::{AccountId, Event, Instruction, Transaction, WalletId};

use crate::backend::{Backend, RpcResult, build_not_found_error, retry_outdated, to_level};
use crate::client::ClientConnection;
use crate::history::{HistoryRead, build_page_request, check_not_restored, convert_page, defer_page_error};
use crate::state::{StateRead, convert_hold, read_state};
use crate::statuses::LOOKUP_BATCH_SIZE;

/// A scan of this many takes a few milliseconds. An index would cost every validator memory and startup time.
const SCANNED_WALLETS_PER_PAGE: u32 = 1 << 17;

impl HistoryRead for GetFills {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let request = build_page_request(backend, context, self.cursor.as_deref(), self.limit)?;
        // The index key of a wallet that does not exist may be that of a busy account.
        let wallet = backend.store.read_state(request.level).get_wallet(self.wallet);
        wallet.ok_or_else(|| build_not_found_error("wallet", self.wallet))?;
        let mut page = convert_page(backend, backend.store.list_by_trader(self.wallet, &request))?;
        if page.next_cursor.is_none() {
            if may_have_unindexed_fills(backend, self.wallet, context)? {
                let message = format!(
                    "wallet {} may have traded before rules version {EXTENDED_INDEX_RULES_VERSION}, whose fills have no \
                     index; replay the topic fills with afterHeight",
                    self.wallet
                );
                defer_page_error(backend, &mut page, RpcError::from_permanent_gap(message))?;
            } else if has_sent_before_restore(backend, self.wallet)? {
                check_not_restored(backend).or_else(|error| defer_page_error(backend, &mut page, error))?;
            }
        }
        Ok(page)
    }
}

/// Whether the fills and the closed holds of the block at `height` are indexed, and so those of every later block.
fn has_extended_index(backend: &Backend, height: u64) -> RpcResult<bool> {
    let summary = backend.store.read_summary(height).map_err(|error| backend.convert_storage_error(error))?;
    Ok(summary.is_none_or(|summary| summary.header.rules_version >= EXTENDED_INDEX_RULES_VERSION))
}

fn has_sent_before_restore(backend: &Backend, wallet: WalletId) -> RpcResult<bool> {
    if mesa_api::parse_predecessor(&backend.genesis).is_none() {
        return Ok(false);
    }
    Ok(backend
        .node
        .read_genesis_nonce(wallet.into())
        .map_err(|error| backend.convert_storage_error(error))?
        > 0)
}

/// A wallet trades only from its first order on. One with over [`LOOKUP_BATCH_SIZE`] unindexed transactions may have.
fn may_have_unindexed_fills(backend: &Backend, wallet: WalletId, context: Context) -> RpcResult<bool> {
    if context.height == 0 || has_extended_index(backend, 1)? {
        return Ok(false);
    }
    let view = backend.store.read_state(to_level(context.commitment));
    let (height, next_nonce) = (view.get_position().height, view.get_nonce(wallet.into()));
    drop(view);
    backend.reference.check_nonce(height, wallet.0, false, next_nonce)?;
    for nonce in 0..next_nonce.unwrap_or(0) {
        let record =
            backend.check_nonce_record((wallet.into(), nonce), backend.store.find_by_nonce(wallet, nonce))?;
        if has_extended_index(backend, record.block.height)? {
            break;
        }
        if nonce == LOOKUP_BATCH_SIZE as u64 || may_place_order(&record.entry) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn may_place_order(entry: &[u8]) -> bool {
    Transaction::decode(entry).ok().is_none_or(|transaction| {
        matches!(
            transaction.body.instruction,
            Instruction::PlaceOrder { .. }
                | Instruction::PlaceExpiringOrder { .. }
                | Instruction::ReplaceQuotes { .. }
        )
    })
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
        let hold = holds.iter().find(|hold| (hold.get_from(), hold.hold_id) == (from, hold_id));
        Ok(HoldState {
            hold: hold.map(|hold| convert_hold(backend, view, hold)).transpose()?,
            ending: None,
            placement: None,
        })
    }
}

pub(crate) fn read_hold(
    backend: &Backend,
    client: &ClientConnection,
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
        let ending = backend.build_checked_record(&record)?.0;
        // A block receipt also has other wallets' holds.
        backend.apply_rule(client, |viewer| viewer.check_hold_ending(from, hold_id, &ending))?;
        value.ending = Some(ending);
    }
    let is_absent = value.hold.is_none() && value.ending.is_none();
    if (FIRST_PAYMENT_HOLD_ID..2 * FIRST_PAYMENT_HOLD_ID).contains(&hold_id) {
        value.placement = backend.retry_pruned(|| {
            find_payment_placement(backend, GetHold { from, hold_id }, context, is_absent)
        })?;
    } else if is_absent {
        retry_outdated(|| check_never_placed(backend, GetHold { from, hold_id }, context))?;
    }
    Ok(Response { context, value })
}

/// Returns the record that placed a hold with a payment id. If the hold `is_absent`, it fails unless that was never placed.
fn find_payment_placement(
    backend: &Backend,
    GetHold { from, hold_id }: GetHold,
    context: Context,
    is_absent: bool,
) -> RpcResult<Option<mesa_api::TransactionRecord>> {
    let (view, index) =
        (backend.store.read_state(to_level(context.commitment)), hold_id - FIRST_PAYMENT_HOLD_ID);
    let log = view.get_account(from).and_then(|account| view.get_payment_log(account.wallet));
    drop(view);
    let Some(log) = log.filter(|log| index < log.length) else { return Ok(None) };
    let is_placement = |event| {
        matches!(event, Event::HoldPlaced { from: account, hold_id: id, .. } | Event::TimedHoldPlaced { from: account, hold_id: id, .. }
            if (account, id) == (from, hold_id))
    };
    for heights in backend.list_served_heights(context.height) {
        let transactions = backend.list_log_transactions(log.wallet, index, heights)?;
        match transactions.iter().find(|record| record.get_receipt().iter_events().any(is_placement)) {
            Some(_) if is_absent => {
                return Err(backend.report_contradiction(format!(
                    "hold {hold_id} of account {from} is neither live nor closed"
                )));
            }
            Some(record) => return Ok(Some(backend.build_checked_record(record)?.0)),
            None => {}
        }
    }
    if is_absent { check_not_restored(backend).map(|()| None) } else { Ok(None) }
}

/// Fails unless a hold that is neither live nor indexed was never placed. Its id is the nonce that would have placed it.
fn check_never_placed(
    backend: &Backend,
    GetHold { from, hold_id }: GetHold,
    context: Context,
) -> RpcResult<()> {
    let account = backend.store.read_state(to_level(context.commitment)).get_account(from);
    let wallet = account.ok_or_else(|| build_not_found_error("account", from))?.wallet;
    let is_placement = |event: &EventInfo| matches!(*event, EventInfo::HoldPlaced { from: account, .. } | EventInfo::TimedHoldPlaced { from: account, .. } if account == from);
    let record = GetTransactionByNonce { wallet, nonce: hold_id }.read_chain(backend, context)?;
    let Some(record) = record.filter(|record| record.receipt.events.iter().any(is_placement)) else {
        return Ok(());
    };
    let description =
        format!("hold {hold_id} of account {from} was placed at height {} and has closed", record.height);
    if has_extended_index(backend, record.height)? {
        return Err(backend.report_contradiction(format!("{description}, but the index has no ending")));
    }
    let message = format!(
        "{description} before rules version {EXTENDED_INDEX_RULES_VERSION}, whose endings have no index"
    );
    Err(RpcError::from_permanent_gap(message))
}

impl StateRead for FindWallets {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        let (wallet_count, start) = (
            view.get_wallet_count() as u32,
            backend.parse_cursor(self.cursor.as_deref())?.unwrap_or_default().1,
        );
        let mut ids = start..start.saturating_add(SCANNED_WALLETS_PER_PAGE).min(wallet_count);
        let has_key = |id: &WalletId| view.get_wallet(*id).is_some_and(|wallet| wallet.key == self.key);
        let items = ids.by_ref().map(WalletId).filter(has_key).take(MAX_PAGE_ITEMS).collect();
        Ok(Page::new(items, (ids.start < wallet_count).then(|| backend.format_cursor((0, ids.start)))))
    }
}
