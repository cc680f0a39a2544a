"""The methods and helpers of the generated `models`."""

from __future__ import annotations

import itertools
import re

from msgspec import Struct

from . import models

FIRST_TRADE_NONCE = 2**52


class PredecessorTip(Struct, frozen=True):
    """The chain that a successor continues, and its last block."""

    chain_id: str
    height: int
    result_hash: str


class Catalog(Struct):
    """The assets and markets of one state, by id."""

    assets: list[models.Asset]
    markets: list[models.Market]


def is_trade_nonce(nonce: int) -> bool:
    return nonce // FIRST_TRADE_NONCE == 1


def is_retryable(self: models.ErrorObject) -> bool:
    return 2000 <= self.code < 3000 or self.data.name in ("internal_error", "slow_consumer")


def get_predecessor_tip(self: models.Genesis) -> PredecessorTip | None:
    """Returns the chain that this one continues. Version 1 states it in `name`."""
    if self.version > 1:
        tip = self.predecessor
        return PredecessorTip(tip.chain_id, tip.height, tip.result_hash) if tip else None
    pattern = ".* after height ([0-9]+) of chain ([0-9a-f]{64}) with result ([0-9a-f]{64})"
    match = re.match(pattern, self.name, re.DOTALL)
    return PredecessorTip(match[2], int(match[1]), match[3]) if match else None


def list_inherited_wallets(self: models.Genesis) -> list[models.InheritedWallets]:
    """Lists the wallets of every earlier chain, oldest chain first. Version 1 states them in `name`."""
    if self.version > 1:
        return self.predecessor.inherited_wallets if self.predecessor else []
    _, marker, suffix = self.name.rpartition(", with the addresses of ")
    entries = re.findall("([0-9a-f]{10}):([0-9]+)", suffix.partition(",")[0] if marker else "")
    return [models.InheritedWallets(prefix, int(count)) for prefix, count in entries]


def get_nonce(self: models.WalletInfo, is_trade: bool) -> int:
    return self.trade_nonce if is_trade else self.nonce


def get_account(self: models.WalletInfo, asset: int) -> models.Account:
    """Returns the wallet's account in `asset`."""
    for account in self.accounts:
        if account.asset == asset:
            return account
    raise LookupError(f"wallet {self.id} has no account in asset {asset}")


def list_payment_codes(self: models.Receipt, payment_count: int) -> list[str]:
    """Returns the results of a `transfer_batch` that has `payment_count` payments. Only `applied` paid.

    Raises `ValueError` if a payment failed, and a private node or an event of a later rules version hides
    a result.
    """
    codes = {event.index: event.code for event in self.events if isinstance(event, models.PaymentFailed)}
    # The `index` of an applied batch is 0 unless a payment failed.
    if self.code == "applied" and self.index:
        known_events = itertools.takewhile(
            lambda event: not isinstance(event, models.UnknownEvent), self.events
        )
        payments = [event for event in known_events if isinstance(event, models.Debit | models.PaymentFailed)]
        shown_count = len(payments)
        # An index that differs from the failure's position shows an omitted payment.
        has_gap = any(
            isinstance(event, models.PaymentFailed) and event.index != position
            for position, event in enumerate(payments)
        )
        # The others' payments are omitted only for a reader that sees neither of these accounts.
        is_unrestricted = any(
            isinstance(event, models.Fee | models.Debit) and not event.is_hidden for event in self.events
        )
        if not (is_unrestricted or (codes and not has_gap and shown_count == payment_count)):
            shown_count = 0
        if hidden_indexes := set(range(shown_count, payment_count)) - codes.keys():
            raise ValueError(
                f"a private node or an unknown event hides the result of payment {min(hidden_indexes)} "
                f"of transaction {self.id}; present the payer's key, or upgrade the client"
            )
    return [codes.get(index, self.code) for index in range(payment_count)]


def list_skipped_quotes(self: models.Receipt) -> list[models.OrderCancelled]:
    """Returns the quotes of an applied `replace_quotes` that do not rest."""
    return [event for event in self.events if isinstance(event, models.OrderCancelled) and not event.quantity]
