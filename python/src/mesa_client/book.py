"""A local copy of a market's price levels, maintained from a `BookTopic` subscription."""

import heapq

from .errors import InvalidResponseError
from .models import Book, BookDelta, BookSnapshot, PriceLevel, Update


class LocalBook:
    """Price levels that follow a snapshot and its deltas."""

    def __init__(self) -> None:
        self._bids: dict[int, int] = {}
        self._asks: dict[int, int] = {}

    def apply_update(self, update: Update) -> None:
        """Applies a snapshot or a delta, and ignores other updates."""
        if isinstance(update, BookSnapshot):
            self._bids = {level.price: level.quantity for level in update.bids}
            self._asks = {level.price: level.quantity for level in update.asks}
        elif isinstance(update, BookDelta):
            for change in update.changes:
                levels = self._bids if change.side == "buy" else self._asks
                previous = levels.pop(change.price, 0)
                if (quantity := previous + change.added - change.removed) < 0:
                    raise InvalidResponseError(f"{change} does not apply to a level of {previous} lots")
                if quantity:
                    levels[change.price] = quantity
            if (
                any(change.added for change in update.changes)
                and self._asks
                and max(self._bids, default=0) >= min(self._asks)
            ):
                raise InvalidResponseError(f"{update} leaves the book crossed")

    def get_levels(self, depth: int = 100) -> Book:
        """Returns the best `depth` levels of each side."""
        return Book(
            bids=[PriceLevel(*level) for level in heapq.nlargest(depth, self._bids.items())],
            asks=[PriceLevel(*level) for level in heapq.nsmallest(depth, self._asks.items())],
        )
