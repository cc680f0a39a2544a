"""Splits an encoded batch into its instructions, and its receipt into their events."""

from . import models
from .instructions import ATOMIC_BATCH_TAG, TRANSFER_BATCH_TAG

_FIXED_FIELD_BYTES = {9: 16, 10: 16, 12: 12, 14: 12, 27: 20, 28: 39}
_COUNTED_FIELD_BYTES = {1: (16, 1), 11: (31, 8), 13: (4, 25)}
"""The offset of the count that ends an instruction's fixed fields, and the length of a counted item."""


def list_parts(tag: int, fields: bytes) -> list[tuple[int, bytes]]:
    """Returns the tag and fields of each instruction of a batch, or else of the instruction itself.

    A payment is returned as a transfer. An instruction of a later rules version raises `KeyError`.
    """
    parts = []
    if tag == TRANSFER_BATCH_TAG:
        offset = 5
        for _ in range(fields[4]):
            end = offset + 13 + fields[offset + 12]
            parts.append((1, fields[:4] + fields[offset:end]))
            offset = end
    elif tag == ATOMIC_BATCH_TAG:
        end = 1
        for _ in range(fields[0]):
            tag, start = fields[end], end + 1
            if tag in _FIXED_FIELD_BYTES:
                end = start + _FIXED_FIELD_BYTES[tag]
            else:
                count_offset, item_bytes = _COUNTED_FIELD_BYTES[tag]
                end = start + count_offset + 1 + item_bytes * fields[start + count_offset]
            parts.append((tag, fields[start:end]))
    else:
        parts.append((tag, fields))
    return parts


def split_events(tag: int, events: list[models.Event]) -> list[list[models.Event]]:
    """Returns the events of each payment or instruction of a batch. `events` lacks the fee."""
    first_types = (
        (models.Debit, models.PaymentFailed) if tag == TRANSFER_BATCH_TAG else (models.InstructionStarted,)
    )
    groups: list[list[models.Event]] = []
    for event in events:
        if not groups or isinstance(event, first_types):
            groups.append([])
        groups[-1].append(event)
    return groups
