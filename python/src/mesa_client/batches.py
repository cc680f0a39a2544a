"""Measures an encoded instruction, splits a batch into its parts, and its receipt into their events."""

from . import models
from .instructions import ATOMIC_BATCH_TAG, TRANSFER_BATCH_TAG

_LAYOUT_TAGS: dict[tuple[int, ...], tuple[int, ...]] = {
    (): (0, 47),
    (1,): (44, 51),
    (5,): (36, 50),
    (8,): (6,),
    (9,): (23, 31, 46),
    (12,): (12, 14, 40),
    (13,): (24,),
    (16,): (3, 4, 9, 10, 17),
    (17,): (45,),
    (20,): (27,),
    (21,): (7, 22),
    (24,): (8, 16),
    (32,): (5, 18, 19, 29, 30, 34, 38),
    (36,): (26,),
    (39,): (28, 39),
    (40,): (43,),
    (106,): (49,),
    (16, -1): (1,),
    (24, -1): (15, 21, 35, 37, 41),
    (36, -1): (42,),
    (31, -8): (11,),
    (4, -25): (13,),
    (-16, -1): (2,),
    (-4, 2): (25,),
    (-20,): (48,),
}
"""A positive number is a length in bytes. A negative one is a count, followed by items of that length."""
_LAYOUTS = {tag: layout for layout, tags in _LAYOUT_TAGS.items() for tag in tags}


def _find_end(tag: int, fields: bytes, offset: int) -> int:
    for length in _LAYOUTS[tag]:
        offset += length if length > 0 else 1 - length * fields[offset]
    return offset


def measure_fields(tag: int, fields: bytes) -> int:
    """Returns the length of the instruction's fields. `approve_change` and unknown tags raise `KeyError`."""
    if tag == TRANSFER_BATCH_TAG:
        return 5 + sum(len(part) - 4 for _, part in list_parts(tag, fields))
    if tag == ATOMIC_BATCH_TAG:
        return 1 + sum(len(part) + 1 for _, part in list_parts(tag, fields))
    return _find_end(tag, fields, 0)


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
            end = _find_end(tag, fields, start)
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
