"""Decides which position a payment id may be signed with. It has no I/O, and mirrors the Rust client.

A position claims that its ids have no applied or cancelled record below it. A `LogScan` starts at a position
for which that holds, and moves only by hashing records, so the ledger refuses what a forged record leads to.
"""

import struct
from collections.abc import Iterable
from dataclasses import dataclass

from blake3 import blake3

from ..extensions import FIRST_POSITION, ID_BYTES
from ..models import PaymentRecordInfo, PositionInfo
from ..receipts import FINAL_CODE_NAMES

RECORD_BYTES, RECORDS_PER_PAGE = 64, 16
_KEY_PADDING = bytes(12)
_TERMINAL_CODES = (struct.pack("<H", 0), struct.pack("<H", 132))
_RECORD_FIELDS = struct.Struct("<20s8xQ6sH")
"""Those after the id: the terms, the time, the height and the code."""


def is_final(record: PaymentRecordInfo, passes_failures: bool) -> bool:
    """Whether no position of the record's id may pass it."""
    return record.code in ("applied", "payment_cancelled") or not passes_failures


def decode_record(index: int, fields: bytes) -> PaymentRecordInfo:
    terms_hash, time_ms, height, code = _RECORD_FIELDS.unpack_from(fields)
    name = FINAL_CODE_NAMES.get(code, "unknown")
    return PaymentRecordInfo(index, name, terms_hash.hex(), int.from_bytes(height, "little"), time_ms)


class LogScan:
    """The latest record of each id between a start and `end`."""

    def __init__(self, start: PositionInfo = FIRST_POSITION, ids: Iterable[str] | None = None) -> None:
        """`start` is a valid position for each of `ids`. Index 0 is valid for all, which `None` selects."""
        self.end = start
        """The position of each id for which `find_outcome` has no record."""
        self._selected_ids = None if ids is None else set(map(bytes.fromhex, ids))
        # The record's other fields, followed by its index.
        self._records: dict[bytes, bytes] = {}

    def append_records(self, records: bytes) -> None:
        """Ignores an incomplete last record."""
        index, chain_value = self.end.index, bytes.fromhex(self.end.chain_value)
        for offset in range(0, len(records) - RECORD_BYTES + 1, RECORD_BYTES):
            record = records[offset : offset + RECORD_BYTES]
            payment_id = record[:ID_BYTES]
            is_selected = self._selected_ids is None or payment_id in self._selected_ids
            if is_selected and self._records.get(payment_id, b"")[-10:-8] not in _TERMINAL_CODES:
                self._records[payment_id] = record[ID_BYTES:] + index.to_bytes(8)
            index, chain_value = index + 1, blake3(record, key=chain_value + _KEY_PADDING).digest(ID_BYTES)
        self.end = PositionInfo(index, chain_value.hex())

    def find_outcome(self, payment_id: str, passes_failures: bool) -> PaymentRecordInfo | None:
        """Returns the record that forbids signing the id with `end`. It is true if `end` is on the chain."""
        if not (fields := self._records.get(bytes.fromhex(payment_id))):
            return None
        record = decode_record(int.from_bytes(fields[-8:]), fields)
        return record if is_final(record, passes_failures) else None


def advance_position(position: PositionInfo, records: bytes) -> PositionInfo:
    """Returns the position after `records`, which start at `position`."""
    scan = LogScan(position, ())
    scan.append_records(records)
    return scan.end


@dataclass(frozen=True, slots=True)
class LogSize:
    """The reported size of a log. A false value costs fees or time, and never a second payment."""

    capacity: int = 0
    first_index: int = 0
    length: int = 0
    pending_count: int = 0
    """The ids that this process is sending."""

    def _count_records(self, index: int) -> int:
        return max(0, self.length - index) + self.pending_count

    def _is_nearly_evicted(self, index: int) -> bool:
        return self._count_records(index) * 5 // 4 > self.capacity

    def should_advance(self, index: int) -> bool:
        """Whether a position at `index` should move to the log's end before it is signed."""
        return index < self.first_index or (index < self.length and self._is_nearly_evicted(index))

    def plan_page_count(self, max_capacity: int) -> int | None:
        """Returns the page count to reserve, if the log should grow. It grows before it evicts."""
        page_count = -(-min(self._count_records(self.first_index) * 3 // 2, max_capacity) // RECORDS_PER_PAGE)
        should_grow = (
            self._is_nearly_evicted(self.first_index) and page_count * RECORDS_PER_PAGE > self.capacity
        )
        return page_count if should_grow else None

    def count_sendable(self, index: int) -> int:
        """Returns how many ids to send with a position at `index`, so that their records do not evict it."""
        return max(1, max(0, index - RECORDS_PER_PAGE + 1) + self.capacity - self.length)
