"""Generates the models of the Python and the TypeScript library from `docs/openrpc.json`.

Usage: `python3 python/generate_models.py [--check]`. With `--check`, it fails if a file is outdated.
"""

import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Schema = dict[str, Any]
REPOSITORY = Path(__file__).resolve().parents[1]
SCHEMAS: dict[str, Schema] = json.loads((REPOSITORY / "docs/openrpc.json").read_bytes())["components"][
    "schemas"
]
NOTICE = "Generated from `docs/openrpc.json` by `python/generate_models.py`. Do not edit."
# A later release may add a value to any other enumeration, so those are strings.
CLOSED_ENUMERATIONS = ("Commitment", "PostingKind", "Side", "SignatureScheme")
# The tag's property of each union, and the suffix of its classes.
UNIONS = {
    "EventInfo": ("type", ""),
    "Topic": ("type", "Topic"),
    "TransactionStatus": ("status", ""),
    "Update": ("type", "Update"),
}
FIRST_FAILURE_CODE = 100
OMITTED_SCHEMAS = ("ServerMessage", "SubmitResult")

PYTHON_NAMES = {
    **{f"{name}Info": name for name in ("Account", "Asset", "Event", "Hold", "Market", "Order", "Policy")},
    **{f"{name}ProofInfo": f"{name}Proof" for name in ("Account", "Owner", "Policy", "Receipt", "State")},
    "BalanceEvent": "BalanceChange",
    "BlockSummary": "Block",
    "BookDeltaUpdate": "BookDelta",
    "BookSnapshotUpdate": "BookSnapshot",
    "OrderEvent": "OrderChange",
    "OrdersSnapshotUpdate": "OrdersSnapshot",
    "OrderUpdate": "OrderEvent",
    "RpcError": "ErrorObject",
    "SeatInfo": "Seat",
    "ValidatorInfo": "Validator",
}
PYTHON_FIELD_NAMES = {"from": "from_account", "to": "to_account"}
# The required fields come first, in the document's order. These optional ones follow, and then the others.
POSITIONAL_FIELDS = ("guardian", "hold", "nextCursor")
PYTHON_DEFAULTS = {"tradeNonce": "FIRST_TRADE_NONCE"}
# The functions of `model_methods.py` in each class.
PYTHON_METHODS = {
    "ErrorObject": ["is_retryable = property(_methods.is_retryable)"],
    "Genesis": [
        "get_predecessor_tip = _methods.get_predecessor_tip",
        "list_inherited_wallets = _methods.list_inherited_wallets",
    ],
    "Receipt": [
        "list_payment_codes = _methods.list_payment_codes",
        "list_skipped_quotes = _methods.list_skipped_quotes",
    ],
    "WalletInfo": ["get_nonce = _methods.get_nonce", "get_account = _methods.get_account"],
}
PYTHON_HEADER = f'''# {NOTICE}
"""The API's JSON objects as typed values, whose fields are snake_case here.

Amounts are `int` minor units, hashes and keys are hexadecimal `str`, and base64 fields are `bytes`.
"""

from __future__ import annotations

from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct, field

from . import model_methods as _methods
from .model_methods import FIRST_TRADE_NONCE as FIRST_TRADE_NONCE
from .model_methods import Catalog as Catalog
from .model_methods import PredecessorTip as PredecessorTip
from .model_methods import is_trade_nonce as is_trade_nonce

T = TypeVar("T")


class Response(Struct, Generic[T]):
    context: Context
    value: T
    stale: Staleness | None = None


class UnknownEvent(Struct, tag_field="type", tag="unknown"):
    """An event of a later rules version. `fields` is its JSON object, and empty in a proven receipt."""

    fields: dict[str, Any] = field(default_factory=dict)
'''


def get_reference(schema: Schema) -> str | None:
    [target] = schema.get("allOf", [schema])
    return str(target["$ref"].rpartition("/")[2]) if "$ref" in target else None


def list_values(schema: Schema) -> list[str]:
    return [json.dumps(value) for value in schema.get("enum") or [item["const"] for item in schema["oneOf"]]]


def is_named_type(name: str) -> bool:
    return "properties" in SCHEMAS[name] or name in UNIONS or name in CLOSED_ENUMERATIONS


def format_type(schema: Schema, is_python: bool) -> str:
    """In TypeScript, a type is that of the parsed JSON."""
    if "anyOf" in schema:
        return " | ".join(format_type(item, is_python) for item in schema["anyOf"])
    if "const" in schema:
        return json.dumps(schema["const"])
    if name := get_reference(schema):
        if is_python and name in ("Base64", "Decimal"):
            return "bytes" if name == "Base64" else "int"
        if name == "T" or is_named_type(name):
            return PYTHON_NAMES.get(name, name) if is_python else name
        return format_type(SCHEMAS[name], is_python)
    if "items" in schema:
        item = format_type(schema["items"], is_python)
        return f"list[{item}]" if is_python else f"{item}[]"
    python_types = {"integer": "int", "string": "str", "boolean": "bool", "null": "None"}
    types = schema.get("type", "string")
    return " | ".join(
        python_types[name] if is_python else name.replace("integer", "number")
        for name in ([types] if isinstance(types, str) else types)
    )


def iter_objects() -> Iterator[tuple[str, Schema]]:
    """Yields one generic page in place of the document's pages."""
    for name, schema in SCHEMAS.items():
        if "properties" in schema and name not in OMITTED_SCHEMAS and not name.endswith("Page"):
            yield name, schema
    page = SCHEMAS["PostingPage"]
    yield "Page", {**page, "properties": {**page["properties"], "items": {"items": {"$ref": "T"}}}}


def iter_fields(schema: Schema) -> Iterator[tuple[str, Schema, bool]]:
    """Yields the name and the schema of each property, and whether it is required."""
    required = schema.get("required", [])
    optional = sorted(schema["properties"].keys() - required, key=lambda x: (x not in POSITIONAL_FIELDS, x))
    for name in (*required, *optional):
        yield name, schema["properties"][name], name in required


def format_python_field(name: str, schema: Schema, is_required: bool) -> str:
    annotation = format_type(schema, True)
    own_name = PYTHON_FIELD_NAMES.get(name) or re.sub("[A-Z]", lambda match: f"_{match[0].lower()}", name)
    if is_required:
        return f"{own_name}: {annotation}" + (f' = field(name="{name}")' * (name in PYTHON_FIELD_NAMES))
    if annotation.startswith("list["):
        return f"{own_name}: tuple[{annotation[5:-1]}, ...] = ()"
    default = (
        None if annotation.endswith("None") else False if annotation == "bool" else schema.get("default")
    )
    assert default is not None or annotation.endswith("None") or name in PYTHON_DEFAULTS, name
    return f"{own_name}: {annotation} = {PYTHON_DEFAULTS.get(name, default)}"


def format_python_class(name: str, schema: Schema, tag_field: str | None = None) -> str:
    base = get_reference(schema)
    arguments = [PYTHON_NAMES.get(base, base) if base else "Struct"]
    arguments += ["Generic[T]"] * (name == "Page") + ["omit_defaults=True"] * (name == "Genesis")
    arguments += ["frozen=True"] * (name == "PositionInfo")
    if any(not key.islower() for key in schema["properties"]):
        arguments.append('rename="camel"')
    if tag_field:
        arguments.append(f'tag_field="{tag_field}", tag="{schema["properties"][tag_field]["const"]}"')
    lines = [format_python_field(*item) for item in iter_fields(schema) if item[0] != tag_field]
    lines += PYTHON_METHODS.get(name, [])
    return f"class {name}({', '.join(arguments)}):\n" + "".join(f"    {line}\n" for line in lines or ["pass"])


def generate_python() -> str:
    parts = [PYTHON_HEADER]
    parts += [f"{name} = Literal[{', '.join(list_values(SCHEMAS[name]))}]\n" for name in CLOSED_ENUMERATIONS]
    parts += [format_python_class(PYTHON_NAMES.get(name, name), schema) for name, schema in iter_objects()]
    for union, (tag_field, suffix) in UNIONS.items():
        names = []
        for variant in SCHEMAS[union]["oneOf"]:
            name = variant["properties"][tag_field]["const"].title().replace("_", "") + suffix
            names.append(PYTHON_NAMES.get(name, name))
            parts.append(format_python_class(names[-1], variant, tag_field))
        names += ["UnknownEvent"] * (union == "EventInfo")
        parts.append(f"{PYTHON_NAMES.get(union, union)} = {' | '.join(names)}\n")
    return "\n\n".join(parts)


def format_typescript_object(schema: Schema) -> str:
    fields = (
        f"{name}{'' if is_required else '?'}: {format_type(item, False)}"
        for name, item, is_required in iter_fields(schema)
    )
    return f"{{ {'; '.join(fields)} }}" + (f" & {base}" if (base := get_reference(schema)) else "")


def generate_typescript() -> str:
    lines = [f"// {NOTICE}"]
    lines += [
        f"export type {name} = {' | '.join(list_values(SCHEMAS[name]))};" for name in CLOSED_ENUMERATIONS
    ]
    codes = SCHEMAS["Code"]["enum"]
    numbers = {
        0: codes[0],
        **dict(enumerate(codes[codes.index("invalid_fee_account") :], FIRST_FAILURE_CODE)),
    }
    lines.append(f"export const RECEIPT_CODES: Partial<Record<number, string>> = {json.dumps(numbers)};")
    for name, schema in iter_objects():
        lines.append(f"export interface {name}{'<T>' * (name == 'Page')} {format_typescript_object(schema)}")
    for union in UNIONS:
        lines.append(f"export type {union} =")
        lines += [f"  | ({format_typescript_object(variant)})" for variant in SCHEMAS[union]["oneOf"]]
    return "\n".join(lines) + "\n"


def main() -> None:
    outputs = {
        "python/src/mesa_client/models.py": generate_python(),
        "typescript/src/schema.ts": generate_typescript(),
    }
    for path, text in outputs.items():
        if sys.argv[1:] != ["--check"]:
            (REPOSITORY / path).write_text(text)
        elif (REPOSITORY / path).read_text() != text:
            sys.exit(f"{path} differs from docs/openrpc.json; run python3 python/generate_models.py")


if __name__ == "__main__":
    main()
