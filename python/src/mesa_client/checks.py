"""Checks a response against its request, and a notification against its topic.

These checks detect a defect between the executors and the caller. Only a proof detects a consistent lie.
"""

import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from . import models
from .models import Context, TransactionRecord
from .record_checks import check_record, require, require_equal


def check_book(book: models.Book) -> None:
    """Checks that each side is ordered best first, has no empty level and does not cross the other."""
    levels = [*reversed(book.bids), *book.asks]
    for lower, higher in itertools.pairwise(level.price for level in levels):
        require(lower < higher, f"the book is crossed or unordered at prices {lower} and {higher}")
    require(all(level.quantity > 0 for level in levels), "the book has an empty level")


def check_context(context: Context, commitment: str | None, min_slot: int | None = None) -> None:
    require(commitment in (None, "confirmed", context.commitment), f"commitment is not {commitment}")
    require(context.slot >= (min_slot or 0), f"context.slot is {context.slot}, expected at least {min_slot}")


def _check_account(account: models.Account, expected_id: int) -> None:
    require_equal("the account id", account.id, expected_id)
    require(account.held <= account.balance, f"held of account {account.id} exceeds its balance")


def _check_seat(seat: models.Seat) -> None:
    total = sum(order.price * order.quantity for order in seat.orders if order.side == "buy")
    require_equal("quoteLocked", seat.quote_locked, total)
    has_asks = any(order.side == "sell" for order in seat.orders)
    require(has_asks == bool(seat.base_locked), f"baseLocked {seat.base_locked} contradicts the seat's asks")


def check_records(
    chain_id: str,
    context: Context,
    records: Sequence[TransactionRecord],
    is_requested: Callable[[TransactionRecord], bool],
    is_oldest_first: bool = True,
) -> None:
    positions = [(record.height, record.entry_index) for record in records]
    require(
        positions == sorted(set(positions), reverse=not is_oldest_first),
        "a record is repeated or out of order",
    )
    for record in records:
        require(is_requested(record), f"transaction {record.receipt.id} does not match the request")
        is_included = record.height <= context.height and context.commitment in (
            "confirmed",
            record.commitment,
        )
        require(is_included, f"transaction {record.receipt.id} is newer than the answer's context")
        check_record(chain_id, record)


def check_postings(postings: Sequence[models.Posting], heights: range, asset: int | None) -> None:
    """Checks that `postings` are in chain order, in `heights` and, if it is set, in `asset`."""
    positions = [(posting.height, posting.entry_index, posting.event_index) for posting in postings]
    require(positions == sorted(set(positions)), "a posting is repeated or out of order")
    is_requested = all(posting.height in heights and asset in (None, posting.asset) for posting in postings)
    require(is_requested, "a posting does not match the request")


def _has_fill(record: TransactionRecord, wallet: int) -> bool:
    fills = (event for event in record.receipt.events if isinstance(event, models.Fill))
    return any(wallet in (record.wallet, fill.maker.wallet) for fill in fills)


class RunningBalance:
    """Checks that the consecutive postings of one account leave no gap."""

    def __init__(self, account: int, is_oldest_first: bool) -> None:
        self._account = account
        self._step = 1 if is_oldest_first else -1
        self._expected: int | None = None

    def check_postings(self, record: TransactionRecord) -> None:
        changes = [event for event in record.receipt.events if isinstance(event, models.BalanceChange)]
        changes = [change for change in changes if change.account == self._account]
        require(bool(changes), f"transaction {record.receipt.id} does not change account {self._account}")
        for change in changes[:: self._step]:
            amount = change.amount if isinstance(change, models.Credit) else -change.amount
            first, last = (change.balance - amount, change.balance)[:: self._step]
            require(
                self._expected in (None, first),
                f"the history has a gap next to transaction {record.receipt.id}",
            )
            self._expected = last


def check_response(
    chain_id: str, method: str, params: Mapping[str, Any], response: models.Response[Any]
) -> None:
    """Checks what the decoded type of `response` permits."""
    context, value = response.context, response.value
    check_context(context, params.get("commitment"), params.get("minContextSlot"))
    items = value.items if isinstance(value, models.Page) else value if isinstance(value, list) else [value]
    records = [item for item in items if isinstance(item, TransactionRecord)]
    match method, value:
        case "getSlot", int():
            require_equal("the slot", value, context.slot)
        case "getBalance", models.Account():
            _check_account(value, params["account"])
        case "getBalances", list():
            require_equal("the account count", len(value), len(params["accounts"]))
            for account, expected_id in zip(value, params["accounts"], strict=True):
                if isinstance(account, models.Account):
                    _check_account(account, expected_id)
        case "getBalancesAtHeight", list() if wallets := params["wallets"]:
            require(0 < len(value) <= len(wallets), f"the answer has {len(value)} of {len(wallets)} wallets")
            for accounts, wallet in zip(value, wallets, strict=False):
                for item in accounts or []:
                    if isinstance(item, models.AccountBalance):
                        is_requested = item.wallet == wallet and params.get("asset") in (None, item.asset)
                        require(is_requested, f"account {item.id} does not match the request")
        case "getWallet", models.WalletInfo():
            require_equal(
                "the wallet ids", {value.id, *(item.wallet for item in value.accounts)}, {params["wallet"]}
            )
        case "getAssets" | "getMarkets", [models.Asset() | models.Market(), *_]:
            require_equal("the list of ids", [item.id for item in items], list(range(len(items))))
        case "getBook", models.Book():
            check_book(value)
        case "getOrders", models.Seat():
            _check_seat(value)
        case "getBlock", models.Block():
            require_equal("the block's height", value.height, params.get("height") or context.height)
        case "getHolds", models.Page([models.Hold(), *_]):
            is_own = all(params["account"] in (hold.from_account, hold.to_account) for hold in items)
            require(is_own, f"a hold does not concern account {params['account']}")
        case "getHold", models.HoldState(hold, ending):
            key = params["from"], params["holdId"]
            events = (
                [event for event in ending.receipt.events if isinstance(event, models.HoldClosed)]
                if ending
                else []
            )
            is_closed = any((event.from_account, event.hold_id) == key for event in events)
            require(hold is None or (hold.from_account, hold.hold_id) == key, "the answer is another hold")
            check_records(chain_id, context, [ending] if ending else [], lambda _: is_closed)
        case "getPostings", models.Page(items=postings):
            last_height = min(params.get("maxHeight") or context.height, context.height)
            check_postings(postings, range(params["afterHeight"] + 1, last_height + 1), params.get("asset"))
        case "getFills", _:
            check_records(chain_id, context, records, lambda item: _has_fill(item, params["wallet"]), False)
        case "getTransaction", _:
            check_records(chain_id, context, records, lambda item: item.receipt.id == params["id"].lower())
        case "getTransactionByNonce", _:
            key = params["wallet"], params["nonce"]
            check_records(chain_id, context, records, lambda item: (item.wallet, item.nonce) == key)
        case "getHistory", _:
            heights = range(params.get("minHeight") or 0, (params.get("maxHeight") or context.height) + 1)
            check_records(
                chain_id,
                context,
                records,
                lambda item: item.height in heights,
                bool(params.get("oldestFirst")),
            )
        case "findTransactions", _:
            check_records(
                chain_id, context, records, lambda item: item.reference == params["reference"], False
            )


def check_notification(
    chain_id: str, topic: models.Topic, commitment: str, notification: models.Notification
) -> None:
    """Checks that a subscription to `topic` at `commitment` can receive `notification`."""
    context, update = notification.context, notification.update
    check_context(context, commitment)
    block_count = context.height - notification.previous_height
    match topic, update:
        case models.SlotsTopic(), models.SlotUpdate():
            is_valid = block_count == 1
        case models.BlocksTopic(), models.BlockUpdate():
            is_valid = block_count == 1 and update.height == context.height
        case (_, models.SlotUpdate()) | (models.OrdersTopic(), models.OrdersSnapshot()):
            is_valid = block_count >= 0
        case models.BookTopic(), models.BookSnapshot():
            check_book(update)
            is_valid = block_count >= 0
        case (models.BookTopic(), models.BookDelta()) | (models.OrdersTopic(), models.OrdersUpdate()):
            is_valid = block_count > 0
        case models.AccountsTopic(), models.TransactionsUpdate(records):
            check_records(chain_id, context, records, lambda item: item.height == context.height)
            is_valid = block_count > 0
        case models.PostingsTopic(asset=asset), models.PostingsUpdate(postings):
            check_postings(postings, range(context.height, context.height + 1), asset)
            is_valid = block_count > 0
        case models.TradesTopic(market), models.TradesUpdate(trades):
            is_valid = block_count > 0 and all(trade.market == market for trade in trades)
        case models.FillsTopic(wallet), models.TradesUpdate(trades):
            is_own = all((trade.maker_wallet == wallet) != (trade.taker_wallet == wallet) for trade in trades)
            is_valid = block_count > 0 and is_own
        case _:
            is_valid = False
    require(is_valid, f"the update at height {context.height} is not the next one of {topic}")
