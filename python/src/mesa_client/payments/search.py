"""Reads the records that `positions` needs, and confirms those that are reported to the caller."""

import asyncio
import contextlib
import functools
import os
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

from ..concurrency import SharedRead
from ..confirmation import SignedReader, confirm_statement
from ..errors import MesaError, RpcError
from ..extensions import ID_BYTES
from ..models import PaymentInfo, PaymentLogInfo, PaymentRecordInfo, PaymentRecords, PositionInfo, Response
from ..record_checks import require
from .positions import RECORD_BYTES, LogScan, LogSize, advance_position, decode_record, is_final

if TYPE_CHECKING:
    from ..client import ReadOptions
    from ..wallet import Wallet

_MAX_SHARED_RECORDS = 1 << 24
"""The scan from index 0 takes about 200 bytes per record."""
_PAGE_RECORDS, _LOOKUP_IDS = 16_384, 4096
_CONFIRMED: "ReadOptions" = {"commitment": "confirmed"}
_SUBJECT = "the payment log's records"


class Findings(NamedTuple):
    """A position for some ids, and the record of each that must not be signed with it."""

    position: PositionInfo
    records: list[PaymentRecordInfo | None]
    slot: int
    """A slot that has those records."""


class Search:
    """A scan, and how much of it is known to be on the chain.

    Calls share its reads instead of a lock, which would admit one call per iteration of the event loop,
    and so give each payment a round of its own.
    """

    def __init__(self, reader: "RecordReader", scan: LogScan | None = None) -> None:
        self.scan = scan or LogScan()
        self.is_shared = scan is None
        """Whether it started at index 0 and keeps every id."""
        self.is_discarded = False
        self.confirmed_length = 0
        self.slot = 0
        """A slot that has all records of the scan."""
        self.advance = SharedRead(lambda: reader._advance_search(self))
        self.confirmation = SharedRead(lambda: reader._confirm_search(self))

    def should_advance(self, size: LogSize) -> bool:
        """The shared scan takes short steps once it has started, because all calls wait for it."""
        index = self.scan.end.index
        return size.should_advance(index) or (self.is_shared and 0 < index < size.length - _PAGE_RECORDS)


def is_history_gap(error: MesaError) -> bool:
    return isinstance(error, RpcError) and error.name == "history_unavailable"


def _load_records(path: Path | str) -> LogScan:
    """A damaged file leads to a position that is not on the chain."""
    scan = LogScan()
    with contextlib.suppress(OSError), open(path, "rb") as file:
        while records := file.read(_PAGE_RECORDS * RECORD_BYTES):
            scan.append_records(records)
    return scan


def _store_records(path: Path | str, first_index: int, records: bytes) -> None:
    """Each record has a fixed offset, so several processes may write the file."""
    with contextlib.suppress(OSError), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.seek(first_index * RECORD_BYTES)
        file.write(records)


async def _read_infos(
    ids: Sequence[str], read_page: Callable[[Sequence[str]], Awaitable[list[PaymentInfo]]]
) -> list[PaymentInfo]:
    infos: list[PaymentInfo] = []
    while chunk := ids[len(infos) : len(infos) + _LOOKUP_IDS]:
        page = await read_page(chunk)
        require(0 < len(page) <= len(chunk), f"getPayments has {len(page)} items, expected 1 to {len(chunk)}")
        infos += page
    return infos


class RecordReader:
    def __init__(self, wallet: "Wallet") -> None:
        self._wallet, self._client = wallet, wallet.client
        self.shared_search = Search(self)
        self.timed_position: tuple[PositionInfo, int] | None = None
        """The position after a hashed record, with that record's time."""
        self._timed_lock = asyncio.Lock()

    def discard_search(self, search: Search) -> None:
        """Drops `search`, and selects another node. One of them has had a forged or a lost record."""
        if search.is_discarded:
            return
        search.is_discarded, self.timed_position = True, None
        if search.is_shared:
            self.shared_search = Search(self)
            if path := self._wallet.payment_options.record_cache:
                with contextlib.suppress(OSError):
                    os.remove(path)
        self._client.endpoints.avoid_endpoint(self._client.endpoints.active_index)

    async def _read_records(self, first_index: int, limit: int | None = None) -> Response[PaymentRecords]:
        """The log outlives a recovery, but its evicted records stay in the archive of their chain."""
        client, wallet = self._client, self._wallet.id
        params = {"wallet": wallet, "firstIndex": first_index, "limit": limit}
        try:
            return await client._read("getPaymentRecords", Response[PaymentRecords], _CONFIRMED, **params)
        except RpcError as error:
            require(
                error.name not in ("invalid_params", "not_found"),
                f"the payment log has no index {first_index}",
            )
            has_archives = is_history_gap(error) and client.endpoints.options.old_archives
            while has_archives and (predecessor := await client.connect_predecessor()):
                client = predecessor
                with contextlib.suppress(MesaError):
                    page = await client._read("getPaymentRecords", Response[PaymentRecords], {}, **params)
                    if page.value.records:
                        log = await self._client._read(
                            "getPaymentLog", Response[PaymentLogInfo], _CONFIRMED, wallet=wallet
                        )
                        return Response(
                            log.context, PaymentRecords(records=page.value.records, log=log.value)
                        )
            raise

    async def _advance_search(self, search: Search) -> None:
        """Hashes the records up to the log's end."""
        cache = self._wallet.payment_options.record_cache if search.is_shared else None
        if cache and search.scan.end.index == 0:
            search.scan = await asyncio.to_thread(_load_records, cache)
        end_index = None
        while end_index is None or search.scan.end.index < end_index:
            start = search.scan.end
            response = await self._read_records(start.index)
            page, log_end = response.value, response.value.log.end
            is_linked = page.chain_value in (None, start.chain_value)
            require(is_linked, f"the payment log has another chain value at index {start.index}")
            if search.is_shared and log_end.index > _MAX_SHARED_RECORDS:
                raise ValueError(
                    f"the payment log has {log_end.index} records, expected at most {_MAX_SHARED_RECORDS} "
                    "for an id without a start; use generated keys, creation times or trusts_id_index"
                )
            search.scan.append_records(page.records)
            end, search.slot = search.scan.end, max(search.slot, response.context.slot)
            require(
                end.index < log_end.index or end == log_end,
                "the payment records do not lead to the log's end",
            )
            end_index = log_end.index if end_index is None else end_index
            require(
                end != start or end.index >= end_index, f"the payment records from {start.index} are missing"
            )
            if cache and end != start and not search.is_discarded:
                _store_records(cache, start.index, page.records)

    async def _confirm_position(self, position: PositionInfo, reader: SignedReader) -> bool:
        """A position that has been evicted meanwhile is hashed up to a retained one."""
        params = {"wallet": self._wallet.id, "limit": 0}
        while True:
            params["firstIndex"] = position.index
            page = await reader.read_value("getPaymentRecords", params, Response[PaymentRecords])
            if page.chain_value is not None:
                return page.chain_value == position.chain_value
            if params["limit"] and len(page.records) < RECORD_BYTES:
                return False
            position, params["limit"] = advance_position(position, page.records), _PAGE_RECORDS
            if position == page.log.end:
                return True

    async def _confirm_search(self, search: Search) -> None:
        if (position := search.scan.end).index > search.confirmed_length:
            confirm = functools.partial(self._confirm_position, position)
            await confirm_statement(self._client, _SUBJECT, search.slot, confirm)
            search.confirmed_length = position.index

    async def search_records(
        self, search: Search, ids: Sequence[str], passes_failures: bool, must_advance: bool
    ) -> Findings:
        """A contradiction means that `search` or the node is wrong."""
        records = [search.scan.find_outcome(item, passes_failures) for item in ids]
        # A retry may have followed a failure.
        is_settled = all(
            is_final(item, True) and item.index < search.confirmed_length for item in records if item
        )
        if must_advance or not is_settled:
            await search.advance.get_value(0)
            records = [search.scan.find_outcome(item, passes_failures) for item in ids]
        findings = Findings(search.scan.end, records, search.slot)
        if any(record.index >= search.confirmed_length for record in records if record):
            await search.confirmation.get_value(0)
        return findings

    async def look_up_ids(self, ids: Sequence[str]) -> tuple[list[PaymentInfo], int]:
        """Returns a node's item for each of `ids`, and a slot that has them all."""
        slots = [0]

        async def read_page(chunk: Sequence[str]) -> list[PaymentInfo]:
            page = await self._client._read(
                "getPayments",
                Response[list[PaymentInfo]],
                _CONFIRMED,
                wallet=self._wallet.id,
                paymentIds=chunk,
            )
            slots.append(page.context.slot)
            return page.value

        return await _read_infos(ids, read_page), max(slots)

    async def confirm_infos(self, ids: Sequence[str], infos: Sequence[PaymentInfo], slot: int) -> None:
        """Fails unless enough validators have the records that `look_up_ids` has returned for `ids`."""
        records = [
            (payment_id, info.record) for payment_id, info in zip(ids, infos, strict=True) if info.record
        ]

        async def confirm_records(reader: SignedReader) -> bool:
            def read_page(chunk: Sequence[str]) -> Awaitable[list[PaymentInfo]]:
                params = {"wallet": self._wallet.id, "paymentIds": chunk}
                return reader.read_value("getPayments", params, Response[list[PaymentInfo]])

            others = await _read_infos([payment_id for payment_id, _ in records], read_page)
            return [other.record for other in others] == [record for _, record in records]

        if records:
            await confirm_statement(self._client, _SUBJECT, slot, confirm_records)

    async def find_older_position(self, creation_time_ms: int, size: LogSize) -> PositionInfo | None:
        """Returns the position after the last retained record that is older than `creation_time_ms`."""

        def find_cached_position() -> PositionInfo | None:
            latest = self.timed_position
            is_usable = latest and latest[1] < creation_time_ms and not size.should_advance(latest[0].index)
            return latest[0] if latest and is_usable else None

        if position := find_cached_position():
            return position
        async with self._timed_lock:
            if position := find_cached_position():
                return position
            low, high, position = size.first_index, size.length, None
            while low < high:
                page = (await self._read_records(index := (low + high) // 2, 1)).value
                record = page.records[:RECORD_BYTES]
                time_ms = (
                    decode_record(index, record[ID_BYTES:]).timestamp_ms
                    if len(record) == RECORD_BYTES
                    else None
                )
                if time_ms is None or time_ms >= creation_time_ms:
                    high = index
                    continue
                low = index + 1
                if page.chain_value:
                    position = advance_position(PositionInfo(index, page.chain_value), record)
                    self.timed_position = position, time_ms
            return position
