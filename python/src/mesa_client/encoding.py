"""Little-endian encodings of the specification, with range errors that name the field."""

import re
from collections.abc import Sequence


def encode_integer(name: str, value: int, byte_count: int) -> bytes:
    """Encodes an unsigned integer. A float is refused, because it cannot hold every amount."""
    if type(value) is not int:
        raise TypeError(f"{name} is {value!r}, expected an int")
    try:
        return value.to_bytes(byte_count, "little")
    except OverflowError:
        raise ValueError(f"{name} is {value}, expected 0 to {256**byte_count - 1}") from None


def encode_list(name: str, items: Sequence[bytes], max_count: int) -> bytes:
    """Encodes `T[max_count]` from encoded items."""
    if len(items) > max_count:
        raise ValueError(f"{name} has {len(items)} items, expected at most {max_count}")
    return bytes([len(items)]) + b"".join(items)


def encode_choice(name: str, value: str, choices: Sequence[str]) -> bytes:
    """Encodes an enumeration value as its index in `choices`."""
    if value not in choices:
        raise ValueError(f"{name} is {value!r}, expected one of {', '.join(choices)}")
    return bytes([choices.index(value)])


def decode_hex(name: str, text: str, byte_count: int) -> bytes:
    """Decodes exactly `byte_count` bytes."""
    value = bytes.fromhex(text)
    if len(value) != byte_count:
        raise ValueError(f"{name} has {len(value)} bytes, expected {byte_count}")
    return value


def encode_reason(reason: str) -> bytes:
    """Encodes the code of a rejection or a return, such as `AC04`."""
    if not re.fullmatch("[A-Z0-9]{4}", reason):
        raise ValueError(f"reason is {reason!r}, expected 4 characters of A-Z and 0-9")
    return reason.encode()
