"""Follows the size of the wallet's payment log, and reserves pages before it would evict."""

import asyncio
import math
import time
from typing import TYPE_CHECKING

from .. import instructions
from ..concurrency import SharedRead
from ..errors import MesaError, ReservationFailedError, TransportError
from ..extensions import Extension
from ..models import PaymentLogInfo, Response
from .attempts import Unproven
from .positions import RECORDS_PER_PAGE, LogSize
from .rounds import Rounds

if TYPE_CHECKING:
    from ..wallet import Wallet

HEADER_SECONDS = 1
_BACKOFF_SECONDS = 60
"""Each attempt costs a fee, so a log that cannot grow stays as it is for this long."""
_BASE_PAGE_PRICE = 2
"""In minimum fees. It applies while the network has half of its pages free."""
_SMALL_LOG_PAGES, _MAX_SMALL_LOG_PAGE_PRICE = 16, 128
_MAX_STEP = 255
_MAX_PAGE_COUNT = 1 << 18
"""The reservations of this many pages fit in one round."""


class PaymentLog:
    def __init__(self, wallet: "Wallet", rounds: Rounds) -> None:
        self._wallet, self._rounds = wallet, rounds
        self.header = SharedRead(self._read_header)
        self.proven_length = 0
        """The length that the proven receipts show."""
        self.pending_count = 0
        self._growth = SharedRead(self._grow_log)
        self._reservation_lock = asyncio.Lock()
        self._failure_time = -math.inf

    async def _read_header(self) -> PaymentLogInfo | None:
        result_type, wallet = Response[PaymentLogInfo | None], self._wallet
        return (
            await wallet.client._read(
                "getPaymentLog", result_type, {"commitment": "confirmed"}, wallet=wallet.id
            )
        ).value

    def compute_size(self, header: PaymentLogInfo | None) -> LogSize:
        if not header:
            return LogSize(pending_count=self.pending_count)
        length = max(header.end.index, self.proven_length)
        return LogSize(header.page_count * RECORDS_PER_PAGE, header.first.index, length, self.pending_count)

    def _plan_page_count(self, header: PaymentLogInfo | None) -> int | None:
        page_count = self.compute_size(header).plan_page_count(self._wallet.payment_options.max_log_records)
        if not header:
            return page_count or 0
        return page_count if time.monotonic() >= self._failure_time + _BACKOFF_SECONDS else None

    async def prepare_log(self, max_age: float) -> LogSize:
        """Opens the log, and grows it for the pending ids if that is affordable."""
        header = await self.header.get_value(max_age)
        if self._plan_page_count(header) is not None:
            header = await self._growth.get_value(0)
        return self.compute_size(header)

    async def _grow_log(self) -> PaymentLogInfo | None:
        async with self._reservation_lock:
            header = await self.header.get_value(HEADER_SECONDS)
            if (page_count := self._plan_page_count(header)) is None:
                return header
            try:
                await self._reserve_pages(header, page_count)
            except ReservationFailedError:
                self._failure_time = time.monotonic()
                # A log without pages needs no deposit, and still pays each id once.
                if not await self.header.get_value(0):
                    await self._reserve_pages(None, 0)
            except MesaError:
                if not await self.header.get_value(0):
                    raise
            return await self.header.get_value(0)

    async def _reserve_pages(self, header: PaymentLogInfo | None, page_count: int) -> None:
        page_count = min(page_count, _MAX_PAGE_COUNT)
        added_count = max(0, page_count - (header.page_count if header else 0))
        max_price = await self._wallet.client.read_min_fee()
        max_price *= _MAX_SMALL_LOG_PAGE_PRICE if page_count <= _SMALL_LOG_PAGES else _BASE_PAGE_PRICE
        steps = [min(added_count - start, _MAX_STEP) for start in range(0, max(1, added_count), _MAX_STEP)]
        account = self._wallet._fee_account
        contents = [
            (instructions.reserve_payment_log(account, page_count, step, max_price * step), Extension())
            for step in steps
        ]
        for result in await self._rounds.send_in_sequence(contents):
            if isinstance(result, MesaError):
                raise result
            if isinstance(result, Unproven):
                raise TransportError(f"the payment log's reservation has no outcome: {result.cause}")
            if result.receipt.code != "applied":
                raise ReservationFailedError(result.receipt.code)

    async def reserve_records(self, record_count: int) -> None:
        page_count = -(-record_count // RECORDS_PER_PAGE)
        async with self._reservation_lock:
            header = await self.header.get_value(0)
            if not header or header.page_count < page_count:
                await self._reserve_pages(header, page_count)
                await self.header.get_value(0)
