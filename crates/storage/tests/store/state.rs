//! Reads of the state at both levels.

use std::collections::BTreeMap;

use mesa_storage::*;
use mesa_types::state::*;
use mesa_types::*;

use crate::chain_model::*;

fn compute_levels(orders: &[Order], side: Side, depth: usize) -> Vec<PriceLevel> {
    let mut levels = BTreeMap::new();
    for order in orders.iter().filter(|order| order.quantity > 0 && order.get_side() == side) {
        let level = levels.entry(order.price).or_insert(PriceLevel {
            price: order.price,
            quantity: 0,
            order_count: 0,
        });
        level.quantity += order.quantity;
        level.order_count += 1;
    }
    match side {
        Side::Buy => levels.into_values().rev().take(depth).collect(),
        Side::Sell => levels.into_values().take(depth).collect(),
    }
}

pub fn assert_view_matches(view: &StateView<'_>, model: &ChainModel) {
    let state = &model.states[view.get_position().height as usize];
    assert_eq!(
        (view.get_wallet_count(), view.get_account_count()),
        (state.wallets.len(), state.accounts.len())
    );
    for index in 0..=state.wallets.len().max(state.accounts.len()) {
        let (id, wallet) = (index as u32, state.wallets.get(index).copied());
        assert_eq!(view.get_wallet(WalletId(id)), wallet);
        assert_eq!(view.get_nonce(WalletId(id).into()), wallet.map(|wallet| wallet.nonce));
        let sequence = state.trade_sequences.iter().find(|sequence| sequence.wallet.0 == id).copied();
        assert_eq!(
            view.get_trade_sequence(WalletId(id)),
            sequence.unwrap_or(mesa_types::state::TradeSequence::new(WalletId(id)))
        );
        assert_eq!(view.get_account(AccountId(id)), state.accounts.get(index).copied());
        let account_count = wallet.map_or(0, |wallet| wallet.last_account.0.wrapping_add(1));
        let expected: Vec<_> =
            (0..account_count).map(AccountId).zip(state.accounts.iter().copied()).collect();
        assert_eq!(view.list_accounts(WalletId(id)), expected);
    }
    assert_eq!(view.list_assets(), state.assets);
    assert_eq!((view.get_global(), &view.get_governance()), (state.global, &state.governance));
    for index in 0..=state.policies.len() {
        let wallet = mesa_types::state::Wallet { policy: index as u32 + 1, ..Default::default() };
        assert_eq!(view.get_policy(&wallet), state.policies.get(index).copied());
    }
    assert_eq!(view.list_markets(), state.markets.iter().map(|tables| tables.market).collect::<Vec<_>>());
    for account in (0..4).map(AccountId) {
        let mut expected = state.holds.clone();
        expected.retain(|hold| hold.amount > 0 && (hold.get_from() == account || hold.get_to() == account));
        expected.sort_by_key(|hold| (hold.hold_id, hold.get_from()));
        assert_pages_match(&expected, |last, limit| {
            view.list_holds(account, last.map(|hold| (hold.hold_id, hold.get_from())), limit)
        });
    }
    assert_eq!(view.get_order_book(MarketId(state.markets.len() as u32), 1), Ok(None));
    for (id, tables) in (0..).map(MarketId).zip(&state.markets) {
        for depth in [0, 2, 100] {
            let [bids, asks] =
                [Side::Buy, Side::Sell].map(|side| compute_levels(&tables.orders, side, depth));
            assert_eq!(view.get_order_book(id, depth), Ok(Some(OrderBook { bids, asks })));
        }
        for wallet in (0..=tables.seats.len() as u32).map(WalletId) {
            let seat = tables.seats.get(wallet.to_index()).copied();
            assert_eq!(view.get_seat(id, wallet), Ok(seat));
            let mut orders = tables.orders.clone();
            orders.retain(|order| order.quantity > 0 && order.wallet == wallet);
            assert_eq!(
                [0, 1].map(|client_id| view.find_order(id, wallet, client_id)),
                [Ok(orders.first().copied()), Ok(None)]
            );
            orders.sort_by_key(|order| order.sequence);
            assert_pages_match(&orders, |last, limit| {
                view.list_orders(id, wallet, Some(last.map_or(0, |order| order.sequence)), limit)
            });
            // The model's seats are random, so some contradict the orders.
            match view.list_orders(id, wallet, None, usize::MAX) {
                result if orders.len() == seat.map_or(0, |seat| seat.get_order_count() as usize) => {
                    assert_eq!(result, Ok(orders))
                }
                result => assert!(matches!(result, Err(StorageError::Inconsistent { .. })), "{result:?}"),
            }
        }
    }
}

/// Calls `read_page` with the last item of the preceding page and a limit, up to the empty page.
fn assert_pages_match<T: PartialEq + std::fmt::Debug>(
    expected: &[T],
    read_page: impl Fn(Option<&T>, usize) -> Result<Vec<T>>,
) {
    const LIMIT: usize = 3;
    let mut last = None;
    for page in expected.chunks(LIMIT).chain([&[][..]]) {
        assert_eq!(read_page(last, LIMIT).unwrap(), page);
        last = page.last();
    }
}

#[test]
fn an_open_view_stays_consistent_and_blocks_neither_the_writer_nor_newer_views() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 2));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 20);
    let store = node.store.clone();
    let levels = [ReadLevel::Confirmed, ReadLevel::Finalized];
    let old_views = levels.map(|level| store.read_state(level));
    node.advance_to(&model, 100);
    for (level, old_view) in levels.into_iter().zip(old_views) {
        assert!(store.read_state(level).get_position().height >= 95);
        assert_view_matches(&store.read_state(level), &model);
        assert!(old_view.get_position().height <= 20);
        assert_view_matches(&old_view, &model);
    }
    // These blocks leave memory before an index is read again.
    node.advance_to(&model, 200);
    store.flush().unwrap();
    levels.into_iter().for_each(|level| assert_view_matches(&store.read_state(level), &model));
}

#[test]
fn views_match_the_model_after_every_block() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(150, 2));
    let mut node = Node::start(path.path(), &model, build_config());
    for height in 1..=150 {
        node.advance_to(&model, height);
        let finalized_height = (height - u64::from(height % 3 == 0)).saturating_sub(ROOT_DEPTH);
        for (level, height) in [(ReadLevel::Confirmed, height), (ReadLevel::Finalized, finalized_height)] {
            assert_eq!(node.store.read_state(level).get_position().height, height);
            assert_view_matches(&node.store.read_state(level), &model);
        }
    }
    node.store.flush().unwrap();
    assert!(node.store.get_recent_block(100).is_none(), "old blocks are freed");
    assert!(node.store.get_recent_block(120).is_some());
}

#[test]
fn concurrent_views_are_consistent_and_never_go_back() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(400, 2));
    let mut node =
        Node::start(path.path(), &model, StoreConfig { snapshot_interval_blocks: 20, ..build_config() });
    let store = node.store.clone();
    std::thread::scope(|scope| {
        for level in [ReadLevel::Confirmed, ReadLevel::Finalized] {
            let (store, model) = (&store, &model);
            scope.spawn(move || {
                let mut height = 0;
                wait_until(|| {
                    let view = store.read_state(level);
                    assert!(view.get_position().height >= height);
                    height = view.get_position().height;
                    assert_view_matches(&view, model);
                    height >= 390
                });
            });
        }
        node.advance_to(&model, 400);
    });
}

#[test]
fn confirm_ignores_repeats_and_refuses_gaps_and_conflicts() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(5, 2));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 3);
    assert_eq!(node.store.confirm_block(model.get_block(2).clone()), Ok(()));
    assert!(matches!(
        node.store.confirm_block(model.get_block(5).clone()),
        Err(StorageError::OutOfOrder { .. })
    ));
    let fork = ChainModel::new(3, 50);
    assert!(matches!(
        node.store.confirm_block(fork.get_block(3).clone()),
        Err(StorageError::Conflict { .. })
    ));
    assert_eq!(node.store.get_position(ReadLevel::Confirmed).height, 3);
    node.store.close();
    assert_eq!(node.store.confirm_block(model.get_block(4).clone()), Err(StorageError::Closed));
}
