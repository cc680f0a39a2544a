//! Checks a response against its request, and a notification against its topic.

use std::any::Any;

use mesa_api::methods::*;
use mesa_api::{
    AccountInfo, Commitment, Context, EventInfo, Method, Notification, PriceLevel, ReadOptions, Response,
    Topic, TransactionRecord, TransactionStatus, Update,
};
use mesa_types::{AccountId, ChainId};

use super::{check_record, require, require_equal};
use crate::ClientError;
use crate::subscription::postings::check_postings;

type CheckResult = Result<(), ClientError>;

fn check_context(context: Context, options: ReadOptions) -> CheckResult {
    let Context { slot, commitment, .. } = context;
    require!(commitment >= options.commitment, "commitment is {commitment}, expected {}", options.commitment);
    let min_slot = options.min_context_slot.unwrap_or_default();
    require!(slot >= min_slot, "context.slot is {slot}, expected at least {min_slot}");
    Ok(())
}

fn check_account(account: &AccountInfo, expected_id: AccountId) -> CheckResult {
    let AccountInfo { id, balance, held, .. } = *account;
    require!(held <= balance, "held of account {id} is {held}, expected at most its balance {balance}");
    require_equal("the account id", id, expected_id)
}

/// Checks that each side is ordered best first, has no empty level and does not cross the other.
pub(crate) fn check_book(bids: &[PriceLevel], asks: &[PriceLevel]) -> CheckResult {
    let mut previous_price = 0;
    for &PriceLevel { price, quantity } in bids.iter().rev().chain(asks) {
        require!(
            price > previous_price,
            "the book is crossed or unordered at prices {previous_price} and {price}"
        );
        require!(quantity > 0, "the book has an empty level at price {price}");
        previous_price = price;
    }
    Ok(())
}

fn check_records<'a>(
    chain_id: &ChainId,
    context: Context,
    records: impl IntoIterator<Item = &'a TransactionRecord>,
    is_oldest_first: bool,
    is_requested: impl Fn(&TransactionRecord) -> bool,
) -> CheckResult {
    let mut previous_position = None;
    for record in records {
        let (id, position) = (record.receipt.id, (record.height, record.entry_index));
        require!(
            is_requested(record),
            "the answer has transaction {id}, which does not match the request{}",
            if record.receipt.events.contains(&EventInfo::Unknown) {
                " by any known event; it has an unknown event, so upgrade the client"
            } else {
                ""
            }
        );
        require!(
            record.height <= context.height
                && record.slot <= context.slot
                && record.commitment >= context.commitment,
            "transaction {id} is {} in slot {}, which the answer's {context:?} excludes",
            record.commitment,
            record.slot
        );
        require!(
            previous_position
                .is_none_or(|previous| previous != position && (previous < position) == is_oldest_first),
            "transaction {id} is repeated or out of order"
        );
        previous_position = Some(position);
        check_record(chain_id, record)?;
    }
    Ok(())
}

/// Checks the answer to `method`. `options` is `None` if the request had none.
pub(crate) fn check_response<M: Method>(
    chain_id: &ChainId,
    method: &M,
    options: Option<ReadOptions>,
    response: &Response<M::Output>,
) -> CheckResult {
    let context = response.context;
    options.map_or(Ok(()), |options| check_context(context, options))?;
    macro_rules! check_methods {
        ($($name:ident => |$request:pat_param, $value:ident| $check:expr,)*) => {$(
            if let (Some($request), Some($value)) = (
                (method as &dyn Any).downcast_ref::<$name>(),
                (&response.value as &dyn Any).downcast_ref::<<$name as Method>::Output>(),
            ) {
                // Each of these methods is a read, whose default commitment is finalized.
                check_context(context, options.unwrap_or_default())?;
                return $check;
            }
        )*};
    }
    check_methods! {
        GetSlot => |_, slot| require_equal("the slot", *slot, context.slot),
        GetBalance => |request, account| check_account(account, request.account),
        GetBalances => |request, accounts| {
            require_equal("the account count", accounts.len(), request.accounts.len())?;
            let mut pairs = accounts.iter().zip(&request.accounts);
            pairs.try_for_each(|(account, id)| account.as_ref().map_or(Ok(()), |account| check_account(account, *id)))
        },
        GetBalancesAtHeight => |request, items| {
            let (count, expected) = (items.len(), request.wallets.len());
            require!((expected.min(1)..=expected).contains(&count), "the wallet count is {count}, expected 1 to {expected}");
            for (accounts, wallet) in items.iter().zip(&request.wallets) {
                let accounts = accounts.as_deref().unwrap_or_default();
                require!(
                    accounts.is_sorted_by(|first, second| first.asset < second.asset)
                        && accounts.iter().all(|account| account.wallet == *wallet && request.asset.is_none_or(|asset| asset == account.asset)),
                    "the balances {accounts:?} do not match the request for wallet {wallet}"
                );
            }
            Ok(())
        },
        GetWallet => |request, info| {
            require_equal("the wallet id", info.id, request.wallet)?;
            require!(
                info.accounts.is_sorted_by(|first, second| first.asset < second.asset),
                "the accounts of wallet {} are not ordered by asset", info.id
            );
            info.accounts.iter().try_for_each(|account| {
                require_equal("the account's wallet", account.wallet, request.wallet)?;
                check_account(account, account.id)
            })
        },
        GetNonces => |request, nonces| require_equal("the nonce count", nonces.len(), request.wallets.len()),
        GetAssets => |_, assets| {
            assets.iter().enumerate().try_for_each(|(index, asset)| require_equal("the asset id", asset.id.to_index(), index))
        },
        GetMarkets => |_, markets| {
            markets.iter().enumerate().try_for_each(|(index, market)| require_equal("the market id", market.id.to_index(), index))
        },
        GetBook => |_, book| check_book(&book.bids, &book.asks),
        GetOrders => |request, seat| {
            let Some(seat) = seat else { return Ok(()) };
            require!(
                seat.orders.is_sorted_by(|first, second| first.sequence < second.sequence),
                "the orders of wallet {} are not ordered by sequence", request.wallet
            );
            let bids = seat.orders.iter().filter(|order| order.side == mesa_types::Side::Buy);
            let total = bids.fold(0u64, |total, order| total.saturating_add(order.price.saturating_mul(order.quantity)));
            require_equal("quoteLocked", seat.quote_locked, total)?;
            let has_asks = seat.orders.iter().any(|order| order.side == mesa_types::Side::Sell);
            require!(has_asks == (seat.base_locked > 0), "baseLocked {} contradicts the seat's asks", seat.base_locked);
            Ok(())
        },
        GetHolds => |request, page| page.items.iter().try_for_each(|hold| {
            let account = request.account;
            require!(hold.from == account || hold.to == account, "{hold:?} does not concern account {account}");
            Ok(())
        }),
        GetHold => |&GetHold { from: account, hold_id: id }, state| {
            require!(state.hold.is_none_or(|hold| (hold.from, hold.hold_id) == (account, id)), "{state:?} is another hold");
            check_records(chain_id, context, &state.placement, true, |record| record.receipt.events.iter().any(|event| {
                matches!(*event, EventInfo::HoldPlaced { from, hold_id, .. } | EventInfo::TimedHoldPlaced { from, hold_id, .. } if (from, hold_id) == (account, id))
            }))?;
            check_records(chain_id, context, &state.ending, true, |record| record.receipt.events.iter().any(|event| {
                matches!(*event, EventInfo::HoldClosed { from, hold_id, .. } if (from, hold_id) == (account, id))
            }))
        },
        GetFills => |request, page| check_records(chain_id, context, &page.items, false, |record| {
            record.receipt.events.iter().any(|event| {
                matches!(event, EventInfo::Fill { maker, .. } if [Some(maker.wallet), record.wallet].contains(&Some(request.wallet)))
            })
        }),
        GetTransaction => |request, record| {
            check_records(chain_id, context, record, true, |record| record.receipt.id == request.id)
        },
        GetTransactionByNonce => |request, record| check_records(chain_id, context, record, true, |record| {
            (record.wallet, record.nonce) == (Some(request.wallet), Some(request.nonce))
        }),
        GetTransactionStatuses => |request, statuses| {
            require_equal("the status count", statuses.len(), request.transactions.len())?;
            statuses.iter().zip(&request.transactions).try_for_each(|(status, key)| match status {
                TransactionStatus::Executed(record) => {
                    check_records(chain_id, context, [&**record], true, |record| record.receipt.id == key.id)
                }
                _ => Ok(()),
            })
        },
        GetHistory => |request, page| check_records(chain_id, context, &page.items, request.oldest_first, |record| {
            let heights = request.min_height.unwrap_or(0)..=request.max_height.unwrap_or(u64::MAX);
            heights.contains(&record.height) && record.receipt.events.iter().any(|event| {
                matches!(event, EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change)
                    if change.account == request.account)
            })
        }),
        GetPostings => |request, page| {
            let last_height = request.max_height.unwrap_or(u64::MAX).min(context.height);
            check_postings(&page.items, request.after_height.saturating_add(1)..=last_height, request.asset)
        },
        FindTransactions => |request, page| {
            check_records(chain_id, context, &page.items, false, |record| record.reference == request.reference)
        },
        GetBlock => |request, block| require_equal("the block's height", block.height, request.height.unwrap_or(context.height)),
    }
    Ok(())
}

/// Checks that `notification` is one that a subscription to `topic` at `commitment` can receive.
pub(crate) fn check_notification(
    chain_id: &ChainId,
    topic: &Topic,
    commitment: Commitment,
    notification: &Notification,
) -> CheckResult {
    let Notification { context, previous_height, update, .. } = notification;
    check_context(*context, commitment.into())?;
    let height = context.height;
    require!(
        height > *previous_height
            || (update.is_snapshot() || *update == Update::Slot) && height == *previous_height,
        "context.height is {height}, expected more than previousHeight {previous_height}"
    );
    match (topic, update) {
        (Topic::Slots, Update::Slot) => require_equal("context.height", height, previous_height + 1),
        (Topic::Blocks, Update::Block(block)) => {
            require_equal("the block's height", [block.height, height], [previous_height + 1; 2])
        }
        (_, Update::Slot) | (Topic::Book { .. }, Update::BookDelta { .. }) => Ok(()),
        (Topic::Book { .. }, Update::BookSnapshot(book)) => check_book(&book.bids, &book.asks),
        (Topic::Orders { .. }, Update::OrdersSnapshot { .. } | Update::Orders { .. }) => Ok(()),
        (Topic::Postings(filter), Update::Postings { postings }) => {
            check_postings(postings, height..=height, filter.asset)
        }
        (Topic::Accounts { .. }, Update::Transactions { transactions }) => {
            check_records(chain_id, *context, transactions, true, |record| record.height == height)
        }
        (Topic::Trades { .. } | Topic::Fills { .. }, Update::Trades { trades }) => {
            trades.iter().try_for_each(|trade| {
                let is_requested = match *topic {
                    Topic::Trades { market } => trade.market == market,
                    Topic::Fills { wallet } => trade.maker_wallet == wallet || trade.taker_wallet == wallet,
                    _ => false,
                };
                require!(
                    is_requested
                        && trade.quantity > 0
                        && (trade.maker_wallet != trade.taker_wallet
                            || trade.maker_wallet == mesa_api::Trade::HIDDEN_WALLET),
                    "{trade:?} is not a trade of {topic:?}"
                );
                Ok(())
            })
        }
        _ => Err(ClientError::InvalidResponse(format!(
            "the update at height {height} does not belong to {topic:?}"
        ))),
    }
}
