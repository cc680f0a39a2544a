"""A local copy of a wallet's resting orders, maintained from an `OrdersTopic` subscription."""

from collections import defaultdict

from .errors import InvalidResponseError
from .instructions import Quote
from .models import OrderEvent, OrdersSnapshot, OrdersUpdate, Update


class LocalOrders:
    """Resting orders that follow a snapshot and its events."""

    def __init__(self) -> None:
        self._markets: defaultdict[int, dict[int, Quote]] = defaultdict(dict)

    def apply_update(self, update: Update) -> None:
        """Applies a snapshot or order events, and ignores other updates."""
        if isinstance(update, OrdersSnapshot):
            self._markets.clear()
            for seat in update.seats:
                self._markets[seat.market] = {
                    order.client_order_id: Quote(
                        order.client_order_id, order.side, order.price, order.quantity
                    )
                    for order in seat.orders
                }
        elif isinstance(update, OrdersUpdate):
            for event in update.events:
                if event.kind not in ("taker_fill", "discarded"):
                    self._apply_event(event)

    def _apply_event(self, event: OrderEvent) -> None:
        if event.kind not in ("placed", "maker_fill", "reduced", "cancelled"):
            raise ValueError(f"cannot apply {event}, whose kind is unknown; upgrade the client")
        orders = self._markets[event.market]
        order = orders.pop(event.client_order_id, None)
        expected = (
            None if event.kind == "placed" else (event.side, event.price, event.quantity + event.remaining)
        )
        if (order and (order.side, order.price, order.quantity)) != expected:
            raise InvalidResponseError(f"{event} does not apply to the order {order}")
        if event.remaining:
            orders[event.client_order_id] = Quote(
                event.client_order_id, event.side, event.price, event.remaining
            )

    def get_orders(self, market: int) -> dict[int, Quote]:
        """Returns the orders in `market` by client order id, each with its remaining lots."""
        return dict(self._markets[market])
