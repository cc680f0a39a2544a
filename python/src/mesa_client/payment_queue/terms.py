"""Checks and encodes a payment before it is stored. One that validators refuse would never end."""

import re
import struct
from typing import NamedTuple

from ..encoding import encode_list
from ..instructions import Instruction, ResourceKind

_MAX_PAYMENT_ID_BYTES = 128
_MAX_INSTRUCTION_BYTES = 4096
"""An instruction of this length fits in a transaction with any cosigners."""
VERSION_5_TAGS = (33, 34, 35)
_PERMITTED_TAGS = (1, 2, 3, 4, 5, 6, 15, 16, 17, 21, *VERSION_5_TAGS)
_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f]")


class PaymentRow(NamedTuple):
    payment_id: str
    instruction: str
    resources: str

    def decode_instruction(self) -> Instruction:
        encoding = bytes.fromhex(self.resources)
        reads_offset = 1 + 5 * encoding[0]
        writes, reads = (
            [(ResourceKind(kind), index) for kind, index in struct.iter_unpack("<BI", items)]
            for items in (encoding[1:reads_offset], encoding[reads_offset + 1 :])
        )
        return Instruction(bytes.fromhex(self.instruction), writes, reads)


def encode_payment(payment_id: str, instruction: Instruction) -> PaymentRow:
    if not isinstance(payment_id, str):
        raise TypeError(f"payment_id is {payment_id!r}, expected a str")
    if not 1 <= (id_length := len(payment_id.encode())) <= _MAX_PAYMENT_ID_BYTES:
        raise ValueError(f"payment_id has {id_length} bytes, expected 1 to {_MAX_PAYMENT_ID_BYTES}")
    if _CONTROL_CHARACTER.search(payment_id):
        raise ValueError(f"payment_id is {payment_id!r}, expected no control character")
    encoding = instruction.encoding
    if encoding[0] not in _PERMITTED_TAGS:
        raise ValueError(
            f"instruction has tag {encoding[0]}, expected a single transfer, a settlement, a mint, a burn, "
            "a hold instruction, an atomic batch, open_wallet or open_account"
        )
    if len(encoding) > _MAX_INSTRUCTION_BYTES:
        raise ValueError(f"instruction has {len(encoding)} bytes, expected at most {_MAX_INSTRUCTION_BYTES}")
    resources = b"".join(
        encode_list("resources", [struct.pack("<BI", *resource) for resource in declared], 255)
        for declared in (instruction.writes, instruction.reads)
    )
    return PaymentRow(payment_id, encoding.hex(), resources.hex())
