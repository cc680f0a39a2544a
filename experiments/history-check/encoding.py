"""Encodings, hashes and signatures of docs/specification.md, sections 1 to 6."""

import hashlib
import itertools
import struct
from collections import namedtuple

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

ZERO = bytes(32)
NONE = 0xFFFFFFFF
FIRST_TRADE_NONCE = 2**52
HOLD_FEE_THRESHOLD = 262_144
LATEST_RULES_VERSION = 7
WALLET, ACCOUNT, ASSET, MARKET, HOLDS, REGISTRY = range(6)

CODE_NAMES = {0: "applied"}
CODE_NAMES.update(
    enumerate(
        [
            "block_cost_exceeded",
            "malformed",
            "invalid_signature",
            "expired",
            "fee_too_low",
            "unknown_signer",
            "unauthorized_key",
            "wrong_nonce",
        ],
        1,
    )
)
CODE_NAMES.update(
    enumerate(
        [
            "invalid_fee_account",
            "insufficient_fee_funds",
            "undeclared_resource",
            "invalid_amount",
            "unknown_wallet",
            "unknown_account",
            "unknown_asset",
            "unknown_market",
            "asset_mismatch",
            "not_authorized",
            "insufficient_funds",
            "overflow",
            "limit_exceeded",
            "invalid_key",
            "invalid_parameter",
            "invalid_price",
            "no_seat",
            "duplicate_order_id",
            "would_cross",
            "unknown_order",
            "account_exists",
            "unknown_hold",
            "hold_expired",
            "seat_suspended",
            "frozen",
            "approval_required",
            "not_filled",
            "order_expired",
            "change_pending",
            "cancel_only",
        ],
        100,
    )
)
CODE_NAMES[138] = "capacity_exhausted"
CODES = {name: code for code, name in CODE_NAMES.items()}

# A field is a struct format, (maximum count, struct format) for a list, "reference", "funding", "change",
# "payments" or "instructions".
INSTRUCTION_FIELDS = {
    "noop": [],
    "transfer": ["IIQ", "reference"],
    "settle": [(64, "IIQ"), "reference"],
    "mint": ["IIQ"],
    "burn": ["IIQ"],
    "open_wallet": ["32s"],
    "open_account": ["II"],
    "create_asset": ["IB16s"],
    "create_market": ["IIQQ"],
    "deposit": ["IIQ"],
    "withdraw": ["IIQ"],
    "place_order": ["IQBQQBB", "funding"],
    "cancel_order": ["IQ"],
    "replace_quotes": ["I", (32, "QBQQ")],
    "schedule_cancel": ["IQ"],
    "place_hold": ["IIQQ", "reference"],
    "capture_hold": ["IIQQ"],
    "void_hold": ["IIQ"],
    "rotate_key": ["32s"],
    "set_trade_key": ["32s"],
    "approve_change": ["change", "H64s"],
    "capture_hold_with_reference": ["IIQQ", "reference"],
    "create_freezable_asset": ["IB16s"],
    "freeze_account": ["IIB"],
    "freeze_seat": ["IIIB"],
    "set_guardians": [(7, "I"), "BB"],
    "recover_wallet": ["I32s"],
    "reduce_order": ["IQQ"],
    "place_expiring_order": ["IQBQQBBQ"],
    "grant_trade_key": ["32s"],
    "revoke_trade_key": ["32s"],
    "freeze_wallet": ["IIB"],
    "transfer_batch": ["I", "payments"],
    "atomic_batch": ["instructions"],
    "extend_hold": ["IIQQQ"],
    "capture_hold_part": ["IIQQ", "reference"],
    "set_market_status": ["IB"],
}
INSTRUCTION_NAMES = list(INSTRUCTION_FIELDS)
INSTRUCTION_COUNTS_BY_RULES_VERSION = {1: 20, 2: 20, 3: 29, 4: 29, 5: 37, 6: 37, 7: 52}
ATOMIC_BATCH_TAGS = {1, *range(9, 15), 27, 28}
VERSION_7_ATOMIC_BATCH_TAGS = {*ATOMIC_BATCH_TAGS, 39, 40}
CAPTURES = ("capture_hold", "capture_hold_with_reference", "capture_hold_part")

EVENT_FORMATS = {
    "fee": "IQQ",
    "debit": "IQQ",
    "credit": "IQQ",
    "wallet_opened": "I",
    "account_opened": "III",
    "asset_created": "I",
    "market_created": "I",
    "order_placed": "IIQBQQ",
    "order_cancelled": "IIQBQQ",
    "fill": "IIQBQQQ",
    "hold_placed": "IIQQQ",
    "hold_closed": "IIQQB",
    "set_scheduled": "IQ",
    "account_frozen": "IB",
    "seat_frozen": "IIIB",
    "wallet_recovered": "I",
    "order_reduced": "IIQBQQQ",
    "order_expired": "IIQBQQ",
    "payment_failed": "BH",
    "instruction_started": "B",
    "hold_changed": "IIQQQ",
    "market_status_set": "IB",
}
EVENT_TAGS = {name: tag for tag, name in enumerate(EVENT_FORMATS)}
EVENT_FORMATS["guardians_changed"], EVENT_TAGS["guardians_changed"] = "IIB", 27

Transaction = namedtuple(
    "Transaction",
    "id wallet nonce expiry_slot fee fee_account cosigners writes reads name arguments "
    "signatures length is_sponsored data",
)
Member = namedtuple("Member", "stake key bls address")
ValidatorSet = namedtuple("ValidatorSet", "number start_slot min_fee members")
Change = namedtuple("Change", "number proposal_slot delay_windows min_fee removed members data")
Header = namedtuple("Header", "version slot height parent_id confirmed_id timestamp_ms payload_hash")
Vote = namedtuple("Vote", "slot block_id result_hash root_id root_result_hash")
Receipt = namedtuple("Receipt", "id code index events")


class UnsupportedFeatureError(Exception):
    """The input uses a part of the specification that the model does not implement.

    It is not a ValueError, because callers treat that as a malformed transaction."""


class Reader:
    """Reads little-endian fields and raises ValueError at the end of the input."""

    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_bytes(self, length):
        if self.offset + length > len(self.data):
            raise ValueError(
                f"{length} bytes at offset {self.offset} exceed the input length {len(self.data)}"
            )
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_fields(self, layout):
        return struct.unpack("<" + layout, self.read_bytes(struct.calcsize("<" + layout)))

    def read_count(self, maximum_count):
        count = self.read_bytes(1)[0]
        if count > maximum_count:
            raise ValueError(f"count is {count}, expected at most {maximum_count}")
        return count

    def read_list(self, maximum_count, layout):
        count = self.read_count(maximum_count)
        return list(struct.iter_unpack("<" + layout, self.read_bytes(count * struct.calcsize("<" + layout))))


def read_member(reader):
    stake, key, has_bls = reader.read_fields("Q32sB")
    if has_bls > 1:
        raise ValueError(f"BLS tag is {has_bls}, expected 0 or 1")
    return Member(
        stake, key, reader.read_bytes(144 * has_bls), bytes(item[0] for item in reader.read_list(128, "B"))
    )


def read_set(reader):
    *fields, member_count = reader.read_fields("IQQI")
    return ValidatorSet(*fields, tuple(read_member(reader) for _ in range(member_count)))


def read_change(reader):
    start_offset, fields = reader.offset, reader.read_fields("IQIQ")
    removed, member_count = [item[0] for item in reader.read_list(255, "H")], reader.read_bytes(1)[0]
    if member_count > 16:
        raise ValueError(f"member count is {member_count}, expected at most 16")
    return Change(
        *fields,
        removed,
        [read_member(reader) for _ in range(member_count)],
        reader.data[start_offset : reader.offset],
    )


def compute_set_hash(validator_set):
    return compute_hash(
        b"mesa-set"
        + struct.pack("<IQQI", *validator_set[:3], len(validator_set.members))
        + b"".join(
            struct.pack("<Q32sB", member.stake, member.key, bool(member.bls))
            + member.bls
            + bytes([len(member.address)])
            + member.address
            for member in validator_set.members
        )
    )


def build_genesis_set(genesis):
    return ValidatorSet(
        0,
        0,
        0,
        tuple(
            Member(
                item["stake"],
                bytes.fromhex(item["key"]),
                bytes.fromhex(item["bls"]["key"] + item["bls"]["proof_of_possession"])
                if item.get("bls")
                else b"",
                b"",
            )
            for item in genesis["validators"]
        ),
    )


def compute_hash(data):
    return blake3(data).digest()


def compute_keyed_hash(chain_id, data):
    return blake3(data, key=chain_id).digest()


def build_signed_message(domain, digest):
    return b"\x04mesa" + bytes([domain]) + digest


def count_fee_units(length, cosigner_count, name, arguments):
    """Returns the multiple of min_fee that rules versions from 2 require."""
    extra_units = {"approve_change": 50, "freeze_wallet": 50, "atomic_batch": 1}.get(name, 0)
    payment_count = len(arguments[1]) if name == "transfer_batch" else 0
    return 1 + length // 1024 + cosigner_count // 4 + payment_count // 8 + extra_units


def list_instructions(transaction):
    """Returns the (name, arguments) of each instruction of an atomic batch, or of the only instruction."""
    if transaction.name == "atomic_batch":
        return transaction.arguments[0]
    return [(transaction.name, transaction.arguments)]


def is_trade_nonce(nonce, rules_version):
    return rules_version >= 5 and FIRST_TRADE_NONCE <= nonce < 2 * FIRST_TRADE_NONCE


def list_required_resources(name, arguments):
    """Returns the (writes, reads) of the specification's "must declare" column."""
    if name == "transfer":
        return [(ACCOUNT, arguments[0]), (ACCOUNT, arguments[1])], []
    if name == "transfer_batch":
        return [(ACCOUNT, arguments[0])], []
    if name == "atomic_batch":
        # No instruction that a batch may contain has a required read.
        return sorted(
            {resource for part in arguments[0] for resource in list_required_resources(*part)[0]}
        ), []
    if name == "settle":
        return [(ACCOUNT, account) for leg in arguments[0] for account in leg[:2]], []
    if name in ("mint", "burn"):
        return [(ASSET, arguments[0]), (ACCOUNT, arguments[1])], []
    if name in (
        "open_wallet",
        "create_asset",
        "create_market",
        "approve_change",
        "create_freezable_asset",
        "set_guardians",
        "grant_trade_key",
        "revoke_trade_key",
    ):
        return [(REGISTRY, 0)], []
    if name == "freeze_wallet":
        return [(REGISTRY, 0), (ACCOUNT, arguments[1])], [(ASSET, arguments[0])]
    if name == "open_account":
        return [(REGISTRY, 0), (WALLET, arguments[0])], [(ASSET, arguments[1])]
    if name in ("deposit", "withdraw"):
        return [(MARKET, arguments[0]), (ACCOUNT, arguments[1])], []
    if name == "place_order":
        return [(MARKET, arguments[0])] + [(ACCOUNT, account) for account in arguments[7] or ()], []
    if name in (
        "cancel_order",
        "replace_quotes",
        "schedule_cancel",
        "reduce_order",
        "place_expiring_order",
        "set_market_status",
    ):
        return [(MARKET, arguments[0])], []
    if name in ("place_hold", "void_hold", "extend_hold"):
        return [(HOLDS, 0), (ACCOUNT, arguments[0])], [(ACCOUNT, arguments[1])]
    if name in ("freeze_account", "freeze_seat"):
        return [(ACCOUNT if name == "freeze_account" else MARKET, arguments[1])], [(ASSET, arguments[0])]
    if name == "recover_wallet":
        return [(WALLET, arguments[0])], []
    if name in CAPTURES:
        return [(HOLDS, 0), (ACCOUNT, arguments[0]), (ACCOUNT, arguments[1])], []
    return [], []


def encode_list(layout, items):
    return bytes([len(items)]) + b"".join(itertools.starmap(struct.Struct("<" + layout).pack, items))


def encode_reference(reference):
    return bytes([len(reference)]) + reference


def encode_instruction(name, arguments):
    parts = [bytes([INSTRUCTION_NAMES.index(name)])]
    remaining = list(arguments)
    for field in INSTRUCTION_FIELDS[name]:
        if field == "reference":
            parts.append(encode_reference(remaining.pop(0)))
        elif field == "payments":
            payments = remaining.pop(0)
            parts.append(bytes([len(payments)]))
            parts += [struct.pack("<IQ", *payment[:2]) + encode_reference(payment[2]) for payment in payments]
        elif field == "instructions":
            instructions = remaining.pop(0)
            parts += [bytes([len(instructions)]), *itertools.starmap(encode_instruction, instructions)]
        elif field == "funding":
            funding = remaining.pop(0)
            parts.append(struct.pack("<BII", 1, *funding) if funding else b"\0")
        elif isinstance(field, tuple):
            parts.append(encode_list(field[1], remaining.pop(0)))
        else:
            count = sum(character.isalpha() for character in field)
            parts.append(struct.pack("<" + field, *remaining[:count]))
            del remaining[:count]
    return b"".join(parts)


def encode_body(
    wallet,
    nonce,
    expiry_slot,
    fee,
    fee_account,
    cosigners,
    writes,
    reads,
    name,
    arguments,
    is_sponsored=False,
    suffix=None,
):
    """suffix is (salt, reserved_nonce_count), and selects transaction version 3 or 4."""
    parts = [
        struct.pack(
            "<BIQQQI", 1 + is_sponsored + 2 * bool(suffix), wallet, nonce, expiry_slot, fee, fee_account
        ),
        encode_list("I", [(cosigner,) for cosigner in cosigners]),
        encode_list("BI", writes),
        encode_list("BI", reads),
        encode_instruction(name, arguments),
    ]
    return b"".join(parts) + (struct.pack("<IH", *suffix) if suffix else b"")


def read_reference(reader, rules_version):
    return reader.read_bytes(reader.read_count(64 if rules_version >= 3 else 35))


def read_instruction(reader, rules_version, permitted_tags):
    """Returns (name, arguments)."""
    tag = reader.read_bytes(1)[0]
    if tag not in permitted_tags:
        raise ValueError(f"instruction tag is {tag}, expected one of {permitted_tags}")
    if tag >= len(INSTRUCTION_NAMES):
        raise UnsupportedFeatureError(
            f"instruction tag is {tag}, and the model implements only 0 to {len(INSTRUCTION_NAMES) - 1}"
        )
    name, arguments = INSTRUCTION_NAMES[tag], []
    for field in INSTRUCTION_FIELDS[name]:
        if field == "reference":
            arguments.append(read_reference(reader, rules_version))
        elif field == "payments":
            count = reader.read_count(255)
            arguments.append(
                [(*reader.read_fields("IQ"), read_reference(reader, rules_version)) for _ in range(count)]
            )
        elif field == "instructions":
            count = reader.read_count(32)
            batch_tags = VERSION_7_ATOMIC_BATCH_TAGS if rules_version >= 7 else ATOMIC_BATCH_TAGS
            arguments.append([read_instruction(reader, rules_version, batch_tags) for _ in range(count)])
        elif field == "change":
            arguments.append(read_change(reader))
        elif field == "funding":
            funding_tag = reader.read_bytes(1)[0]
            if funding_tag > 1:
                raise ValueError(f"funding tag is {funding_tag}, expected 0 or 1")
            arguments.append(reader.read_fields("II") if funding_tag else None)
        elif isinstance(field, tuple):
            arguments.append(reader.read_list(*field))
        else:
            arguments.extend(reader.read_fields(field))
    if (
        (
            name in ("place_order", "place_expiring_order")
            and (arguments[2] > 1 or arguments[5] > 2 + (rules_version >= 3) or arguments[6] > 1)
        )
        or (
            name in ("freeze_account", "freeze_seat", "freeze_wallet", "set_guardians", "set_market_status")
            and arguments[-1] > 1
        )
        or (name == "replace_quotes" and any(quote[1] > 1 for quote in arguments[1]))
    ):
        raise ValueError(f"an enumeration of {name} is out of range")
    return name, arguments


def decode_transaction(chain_id, data, rules_version=LATEST_RULES_VERSION):
    """Returns the Transaction. Raises ValueError if data is malformed, and UnsupportedFeatureError if it
    has a transaction version or an instruction tag that rules version 7 adds."""
    reader = Reader(data)
    version, *fixed_fields = reader.read_fields("BIQQQI")
    cosigners = [item[0] for item in reader.read_list(31, "I")]
    writes, reads = reader.read_list(255, "BI"), reader.read_list(255, "BI")
    is_sponsored = version in (2, 4, 6)
    max_version = 6 if rules_version >= 7 else 4 if rules_version >= 5 else 2 if rules_version >= 3 else 1
    if (
        not 1 <= version <= max_version
        or (is_sponsored and not cosigners)
        or len(data) > 8192
        or any(kind > 5 or (kind > 3 and id_) for kind, id_ in writes + reads)
    ):
        raise ValueError(f"version {version}, length {len(data)} or a resource is out of range")
    if version >= 5:
        raise UnsupportedFeatureError(
            f"transaction version is {version}, and the model implements only 1 to 4"
        )
    name, arguments = read_instruction(
        reader, rules_version, range(INSTRUCTION_COUNTS_BY_RULES_VERSION[rules_version])
    )
    if version >= 3:
        reader.read_fields("IH")
    transaction_id = compute_keyed_hash(chain_id, data[: reader.offset])
    signatures = [reader.read_fields("32s64s") for _ in range(1 + len(cosigners))]
    if reader.offset != len(data):
        raise ValueError(f"length is {len(data)}, expected {reader.offset}")
    return Transaction(
        transaction_id,
        *fixed_fields,
        cosigners,
        writes,
        reads,
        name,
        arguments,
        signatures,
        len(data),
        is_sponsored,
        data,
    )


def decode_header(data):
    return Header(*struct.unpack("<BQQ32s32sQ32s", data))


def split_payload(payload):
    reader, entries = Reader(payload), []
    while reader.offset < len(payload):
        entries.append(reader.read_bytes(reader.read_fields("H")[0]))
    return entries


def encode_receipt(receipt):
    return struct.pack("<32sHHI", receipt.id, receipt.code, receipt.index, len(receipt.events)) + b"".join(
        struct.pack("<B" + EVENT_FORMATS[event[0]], EVENT_TAGS[event[0]], *event[1:])
        for event in receipt.events
    )


def compute_result_hash(preimage):
    """preimage is parent_result_hash || block_id || state_hash || receipts_hash."""
    return compute_hash(b"mesa-result" + preimage)


def encode_predecessor(predecessor):
    def encode_items(items):
        return struct.pack("<I", len(items)) + b"".join(items)

    def encode_fields(layout, value, names):
        fields = [value[name] for name in names.split()]
        return struct.pack(
            "<" + layout, *(bytes.fromhex(field) if isinstance(field, str) else field for field in fields)
        )

    return (
        encode_fields("32sQQ32s32sQ", predecessor, "chain_id height slot block_id result_hash block_time_ms")
        + encode_items(
            [
                encode_fields("5sI", item, "chain_prefix wallet_count")
                for item in predecessor["inherited_wallets"]
            ]
        )
        + encode_items(
            [
                encode_fields("32sQ", quorum, "chain_id required_stake")
                + encode_items([encode_fields("Q32s", member, "stake key") for member in quorum["members"]])
                for quorum in predecessor["retirement_quorums"]
            ]
        )
        + encode_items(list(map(bytes.fromhex, predecessor["destroyed_keys"])))
    )


def compute_chain_id(genesis):
    name = genesis["name"].encode()
    data = (
        b"mesa-genesis"
        + struct.pack("<II", genesis["version"], len(name))
        + name
        + bytes.fromhex(genesis["state_hash"])
        + struct.pack(
            "<BQQQII",
            genesis["scheme"] == "bls",
            genesis["slot_duration_ms"],
            genesis["window_timeout_ms"],
            genesis["epoch_length_windows"],
            genesis["max_block_bytes"],
            len(genesis["validators"]),
        )
    )
    for validator in genesis["validators"]:
        bls = validator["bls"]
        data += struct.pack("<Q", validator["stake"]) + bytes.fromhex(validator["key"])
        data += b"\1" + bytes.fromhex(bls["key"] + bls["proof_of_possession"]) if bls else b"\0"
    if genesis["version"] >= 2:
        predecessor = genesis.get("predecessor")
        data += bytes([genesis["rules_version"]]) + (
            b"\1" + encode_predecessor(predecessor) if predecessor else b"\0"
        )
    return compute_hash(data)


def decode_confirmation(chain_id, validator_sets, data, verifies_signatures=True):
    """Returns the Vote of an Ed25519 confirmation, or raises ValueError if it is invalid."""
    reader = Reader(data)
    vote = Vote(*reader.read_fields("Q32s32s32s32s"))
    validator_set = [item for item in validator_sets if item.start_slot <= vote.slot][-1]
    validators, digest = validator_set.members, compute_keyed_hash(chain_id, data[: reader.offset])
    message = build_signed_message(
        3, compute_hash(digest + compute_set_hash(validator_set)) if validator_set.number else digest
    )
    bitmap = int.from_bytes(reader.read_bytes(reader.read_fields("I")[0]), "little")
    signers = [validator for index, validator in enumerate(validators) if bitmap >> index & 1]
    is_bls = bool(validators[0].bls) and data[reader.offset] == 1
    if bitmap >> len(validators) or (not is_bls and reader.read_fields("BI") != (0, len(signers))):
        raise ValueError(f"bitmap {bitmap:#x} does not match the signature list at slot {vote.slot}")
    stake, total_stake = (sum(validator.stake for validator in group) for group in (signers, validators))
    if 3 * stake <= 2 * total_stake:
        raise ValueError(f"signer stake at slot {vote.slot} is {stake}, expected over 2/3 of {total_stake}")
    # A BLS aggregate is not verified.
    for signer in () if is_bls else signers:
        signature = reader.read_bytes(64)
        if verifies_signatures and not verify_signature(signer.key, message, signature):
            raise ValueError(f"vote signature of key {signer.key.hex()} at slot {vote.slot} is invalid")
    return vote


class MerkleTree:
    """The 4-ary tree of depth 16, with incremental updates."""

    def __init__(self):
        self.levels = [{} for _ in range(17)]

    def update_leaves(self, leaves):
        self.levels[0].update(leaves)
        indexes = leaves
        for children, parents in zip(self.levels, self.levels[1:], strict=False):
            indexes = {index >> 2 for index in indexes}
            for index in indexes:
                parents[index] = compute_node([children.get(4 * index + offset, ZERO) for offset in range(4)])
        return self.levels[16].get(0, ZERO)


def compute_node(children):
    data = b"".join(children)
    return ZERO if data == ZERO * 4 else compute_hash(data)


def compute_path_root(leaf, index, path):
    for level in range(16):
        children = [path[96 * level + 32 * offset :][:32] for offset in range(3)]
        children.insert(index >> 2 * level & 3, leaf)
        leaf = compute_node(children)
    return leaf


def compute_list_root(nodes, siblings):
    """Returns the root of the leaves in nodes, by index, or None if siblings has the wrong length."""
    offset = 0
    for _ in range(16):
        parents = {}
        for parent in sorted({index >> 2 for index in nodes}):
            for index in range(4 * parent, 4 * parent + 4):
                if index not in nodes:
                    nodes[index], offset = siblings[offset : offset + 32], offset + 32
            parents[parent] = compute_node([nodes[4 * parent + child] for child in range(4)])
        nodes = parents
    return nodes[0] if offset == len(siblings) else None


FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME


def decode_point(data):
    """Returns extended coordinates, or None. Accepts non-canonical encodings, as ZIP-215 requires."""
    y = (int.from_bytes(data, "little") & (2**255 - 1)) % FIELD_PRIME
    square = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(square, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if (x * x - square) % FIELD_PRIME:
        x = x * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME
    if (x * x - square) % FIELD_PRIME:
        return None
    if x & 1 != data[31] >> 7:
        x = -x % FIELD_PRIME
    return x, y, 1, x * y % FIELD_PRIME


def add_points(left, right):
    a, b = (left[1] - left[0]) * (right[1] - right[0]), (left[1] + left[0]) * (right[1] + right[0])
    c, d = 2 * CURVE_D * left[3] * right[3], 2 * left[2] * right[2]
    return tuple(
        value % FIELD_PRIME
        for value in ((b - a) * (d - c), (d + c) * (b + a), (d - c) * (d + c), (b - a) * (b + a))
    )


def multiply_point(scalar, point):
    product = (0, 1, 1, 0)
    while scalar:
        if scalar & 1:
            product = add_points(product, point)
        point, scalar = add_points(point, point), scalar >> 1
    return product


def has_small_order(point):
    x, y, z, _ = multiply_point(8, point)
    return x == 0 and y == z


def is_weak_key(key):
    point = decode_point(key)
    return point is not None and has_small_order(point)


def verify_signature(key, message, signature):
    """ZIP-215 verification. libsodium accepts a subset of ZIP-215, so only its rejections need the slow
    equation."""
    try:
        VerifyKey(key).verify(message, signature)
        return True
    except BadSignatureError:
        pass
    key_point, nonce_point, scalar = (
        decode_point(key),
        decode_point(signature[:32]),
        int.from_bytes(signature[32:], "little"),
    )
    if key_point is None or nonce_point is None or scalar >= GROUP_ORDER:
        return False
    challenge = (
        int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % GROUP_ORDER
    )
    negated_product = multiply_point(GROUP_ORDER - scalar, decode_point(b"\x58" + b"\x66" * 31))
    return has_small_order(
        add_points(negated_product, add_points(nonce_point, multiply_point(challenge, key_point)))
    )
