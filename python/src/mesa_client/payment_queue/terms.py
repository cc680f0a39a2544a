"""Checks and encodes a payment before it is stored. One that validators refuse would never end."""

import re
import struct
from collections.abc import Sequence
from typing import NamedTuple

from ..encoding import encode_list
from ..instructions import ATOMIC_BATCH_TAG, MAX_REFERENCE_BYTES, Instruction, ResourceKind

_MAX_PAYMENT_ID_BYTES = 128
_MAX_INSTRUCTION_BYTES = 4096
"""An instruction of this length fits in a transaction with any cosigners."""
VERSION_5_TAGS = (33, 34, 35)
_PERMITTED_TAGS = (1, 2, 3, 4, 5, 6, 15, 16, 17, 21, *VERSION_5_TAGS)
_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f]")
_MAX_RESOURCE_COUNT = 160
"""With `_MAX_INSTRUCTION_BYTES`, these still fit in a transaction."""

_Layout = Sequence["int | tuple[int, _Layout]"]
"""A field is its length, or the highest count of a list and its items' layout. An enum has empty items."""
_REFERENCE: _Layout = [(MAX_REFERENCE_BYTES, [1])]
_QUOTE: _Layout = [8, (1, []), 16]
_ORDER: _Layout = [4, *_QUOTE, (3, []), (1, [])]
_LAYOUTS: dict[int, _Layout] = {
    1: [16, *_REFERENCE],
    2: [(64, [16]), *_REFERENCE],
    3: [16],
    4: [16],
    5: [32],
    6: [8],
    15: [24, *_REFERENCE],
    16: [24],
    17: [16],
    21: [24, *_REFERENCE],
    34: [32],
    35: [24, *_REFERENCE],
}
_ATOMIC_LAYOUTS: dict[int, _Layout] = {
    1: _LAYOUTS[1],
    9: [16],
    10: [16],
    11: [*_ORDER, (1, [8])],
    12: [12],
    13: [4, (32, _QUOTE)],
    14: [12],
    27: [20],
    28: [*_ORDER, 8],
}
_MAX_ATOMIC_COUNT = 32


def _skip_fields(encoding: bytes, offset: int, layout: _Layout) -> int:
    """Returns the offset after the fields, or raises `IndexError`."""
    for field in layout:
        if isinstance(field, int):
            offset += field
        elif encoding[offset] > field[0]:
            raise IndexError(offset)
        else:
            offset = _skip_fields(encoding, offset + 1, [*field[1]] * encoding[offset])
    return offset


def _is_well_formed(encoding: bytes) -> bool:
    try:
        if encoding[0] != ATOMIC_BATCH_TAG:
            return _skip_fields(encoding, 1, _LAYOUTS[encoding[0]]) == len(encoding)
        offset = 2
        for _ in range(encoding[1]):
            offset = _skip_fields(encoding, offset + 1, _ATOMIC_LAYOUTS[encoding[offset]])
        return encoding[1] <= _MAX_ATOMIC_COUNT and offset == len(encoding)
    except LookupError:
        return False


class PaymentRow(NamedTuple):
    payment_id: str
    instruction: str
    resources: str

    def is_malformed(self) -> bool:
        """Whether no validator can decode it. Version 0.4.0 stored such payments."""
        encoding, resources = bytes.fromhex(self.instruction), bytes.fromhex(self.resources)
        reads_offset = 1 + 5 * resources[0]
        kinds = resources[1:reads_offset:5] + resources[reads_offset + 1 :: 5]
        has_unknown_kind = max(kinds, default=0) >= len(ResourceKind)
        return encoding[0] in _PERMITTED_TAGS and (has_unknown_kind or not _is_well_formed(encoding))

    def decode_instruction(self) -> Instruction:
        encoding = bytes.fromhex(self.resources)
        reads_offset = 1 + 5 * encoding[0]
        writes, reads = (
            [(ResourceKind(kind), index) for kind, index in struct.iter_unpack("<BI", items)]
            for items in (encoding[1:reads_offset], encoding[reads_offset + 1 :])
        )
        return Instruction(bytes.fromhex(self.instruction), writes, reads)


def check_payment_id(payment_id: str) -> None:
    if not isinstance(payment_id, str):
        raise TypeError(f"payment_id is {payment_id!r}, expected a str")
    if not 1 <= (id_length := len(payment_id.encode())) <= _MAX_PAYMENT_ID_BYTES:
        raise ValueError(f"payment_id has {id_length} bytes, expected 1 to {_MAX_PAYMENT_ID_BYTES}")
    if _CONTROL_CHARACTER.search(payment_id):
        raise ValueError(f"payment_id is {payment_id!r}, expected no control character")


def encode_payment(payment_id: str, instruction: Instruction) -> PaymentRow:
    check_payment_id(payment_id)
    if not (encoding := instruction.encoding):
        raise ValueError("instruction has 0 bytes, expected at least its tag")
    if encoding[0] not in _PERMITTED_TAGS:
        raise ValueError(
            f"instruction has tag {encoding[0]}, expected a single transfer, a settlement, a mint, a burn, "
            "a hold instruction, an atomic batch, open_wallet or open_account"
        )
    if len(encoding) > _MAX_INSTRUCTION_BYTES:
        raise ValueError(f"instruction has {len(encoding)} bytes, expected at most {_MAX_INSTRUCTION_BYTES}")
    if (count := len(instruction.writes) + len(instruction.reads)) > _MAX_RESOURCE_COUNT:
        raise ValueError(f"instruction declares {count} resources, expected at most {_MAX_RESOURCE_COUNT}")
    resources = b"".join(
        encode_list("resources", [struct.pack("<BI", *resource) for resource in declared], 255)
        for declared in (instruction.writes, instruction.reads)
    )
    if (row := PaymentRow(payment_id, encoding.hex(), resources.hex())).is_malformed():
        raise ValueError("instruction is malformed, expected the result of a function of `instructions`")
    return row
