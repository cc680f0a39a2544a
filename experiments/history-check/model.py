"""A serial model of docs/specification.md, rules versions 1 to 7. It omits the limits on assets and
markets, and on the registry tables before version 7.

Transaction versions 5 and 6, the instruction tags from 37 and a snapshot with extension tables raise
UnsupportedFeatureError. Only those can fill an extension table or set a policy's flags, so the state hash
has no "mesa-extensions" term, and the default capacities apply."""

import bisect
import json
import re
import struct
from collections import Counter, defaultdict, namedtuple

from encoding import (
    ACCOUNT,
    CODE_NAMES,
    CODES,
    FIRST_TRADE_NONCE,
    HOLD_FEE_THRESHOLD,
    LATEST_RULES_VERSION,
    NONE,
    REGISTRY,
    WALLET,
    ZERO,
    MerkleTree,
    Reader,
    Receipt,
    UnsupportedFeatureError,
    ValidatorSet,
    build_genesis_set,
    build_signed_message,
    compute_hash,
    compute_keyed_hash,
    compute_set_hash,
    count_fee_units,
    decode_header,
    decode_transaction,
    encode_receipt,
    is_trade_nonce,
    is_weak_key,
    list_instructions,
    list_required_resources,
    read_set,
    split_payload,
    verify_signature,
)

Wallet = namedtuple("Wallet", "key trade_key nonce last_account policy")
Policy = namedtuple("Policy", "threshold guardian_count requires_approval guardians")
TradeSequence = namedtuple("TradeSequence", "wallet is_granted nonce")
Account = namedtuple("Account", "wallet asset balance held previous_account status")
Asset = namedtuple("Asset", "issuer decimals is_freezable supply symbol")
Hold = namedtuple("Hold", "source destination hold_id amount expiry_slot")
Seat = namedtuple(
    "Seat",
    "wallet order_count is_base_frozen is_quote_frozen base_free base_locked quote_free "
    "quote_locked cancel_at_slot",
)


class Market(namedtuple("Market", "base_asset quote_asset tick_size lot_size sequence_and_status")):
    next_sequence = property(lambda self: self.sequence_and_status & 2**56 - 1)
    is_cancel_only = property(lambda self: self.sequence_and_status >> 56)


class Order(namedtuple("Order", "price quantity sequence client_order_id seat wallet side_and_expiry")):
    side = property(lambda self: self.side_and_expiry & 255)
    expiry_slot = property(lambda self: self.side_and_expiry >> 8)


LAYOUTS = {
    Wallet: "32s32sQII",
    Policy: "BBBx28s",
    Account: "IIQQII",
    Asset: "IBB2xQ16s",
    Hold: "IIQQQ",
    Market: "IIQQQ",
    Seat: "IHBBQQQQQ",
    Order: "QQQQIIQ",
    TradeSequence: "IB3xQ16x",
}
VACANT_HOLD, VACANT_ORDER = Hold(*[0] * 5), Order(*[0] * 7)
BUY, SELL = 0, 1
IOC, POST_ONLY, FOK = 1, 2, 3
FROZEN = 2
EMPTY_APPROVAL = (ZERO, 0)
U64_MAX = 2**64 - 1
MAX_MARKET_ORDERS, MAX_SEAT_ORDERS, MAX_HOLDS, MAX_ACCOUNT_HOLDS, MAX_HOLD_SLOTS = (
    250_000,
    20_000,
    4_194_304,
    16_384,
    2**28,
)
# The capacities of rules version 7 without a limits record.
MAX_WALLETS, MAX_ACCOUNTS, MAX_POLICIES, MAX_SEATS = 220_000_000, 440_000_000, 2**23, 2**24


class InstructionError(Exception):
    pass


def require_condition(condition, code_name):
    if not condition:
        raise InstructionError(code_name)


def list_guardians(policy):
    return list(struct.unpack("<7I", policy.guardians)[: policy.guardian_count])


def is_approved(state, wallet, authorizers):
    policy = state.policies[state.wallets[wallet].policy - 1] if state.wallets[wallet].policy else None
    return bool(
        policy
        and policy.threshold
        and len(set(list_guardians(policy)) & set(authorizers)) >= policy.threshold
    )


def list_authorizers(transaction):
    return [transaction.wallet, *transaction.cosigners[transaction.is_sponsored :]]


def has_approvals(state, transaction, version):
    uses_trade_key = transaction.signatures[0][0] != state.wallets[transaction.wallet].key
    approvers = list_authorizers(transaction)[version >= 4 and uses_trade_key :]
    for index, signer in enumerate([transaction.wallet, *transaction.cosigners]):
        wallet = state.wallets[signer]
        if (
            wallet.policy
            and state.policies[wallet.policy - 1].requires_approval
            and (index or transaction.signatures[0][0] == wallet.key)
        ) and not is_approved(state, signer, approvers):
            return False
    return True


def has_exact_fee(state, transaction, version):
    """Returns whether the fee is the one that a trade key and an exit must pay."""
    units = (
        count_fee_units(
            transaction.length, len(transaction.cosigners), transaction.name, transaction.arguments
        )
        if version >= 4
        else 1
    )
    return transaction.fee == min(state.min_fee * units, U64_MAX)


def find_trade_sequence(state, wallet):
    """Returns the index of the wallet's trade sequence, or None."""
    return next(
        (index for index, sequence in enumerate(state.trade_sequences) if sequence.wallet == wallet), None
    )


def get_trade_sequence(state, wallet):
    index = find_trade_sequence(state, wallet)
    return TradeSequence(wallet, 0, FIRST_TRADE_NONCE) if index is None else state.trade_sequences[index]


def has_authorized_keys(state, transaction, version):
    wallet, (key, *cosigner_keys) = (
        state.wallets[transaction.wallet],
        [key for key, _ in transaction.signatures],
    )
    is_trade = (
        ZERO != key == wallet.trade_key
        and has_exact_fee(state, transaction, version)
        and all(
            name
            in (
                "noop",
                "cancel_order",
                "replace_quotes",
                "schedule_cancel",
                "place_expiring_order",
                "reduce_order",
            )
            or (name == "place_order" and arguments[7] is None)
            for name, arguments in list_instructions(transaction)
        )
    )
    is_granted = get_trade_sequence(state, transaction.wallet).is_granted
    if not is_trade_nonce(transaction.nonce, version):
        is_permitted = key == wallet.key or (is_trade and not is_granted)
    elif is_granted:
        is_permitted = is_trade
    else:
        is_permitted = (
            key == wallet.key
            and transaction.name == "revoke_trade_key"
            and (REGISTRY, 0) in transaction.writes
        )
    return is_permitted and cosigner_keys == [state.wallets[signer].key for signer in transaction.cosigners]


def encode_record(record):
    return struct.pack("<" + LAYOUTS[type(record)], *record)


def compute_leaf(record):
    data = encode_record(record)
    if len(data) == 32:
        return data
    return compute_hash(data + bytes(-len(data) % 64)) if any(data) else ZERO


def does_cross(side, price, other_side, other_price):
    return side != other_side and (price >= other_price if side == BUY else price <= other_price)


class Table(list):
    """A table of immutable records whose writes go to an undo log."""

    def __init__(self, undo_log, records=()):
        super().__init__(records)
        self.undo_log, self.tree, self.dirty_indexes = undo_log, MerkleTree(), set(range(len(self)))
        self.commitment, self.frozen_records = None, ()

    def write_record(self, index, record):
        self.undo_log.append((self, index, self[index] if index < len(self) else None))
        self.store_record(index, record)
        self.dirty_indexes.add(index)
        return index

    def store_record(self, index, record):
        """Replaces or appends record at index. None removes the last record."""
        self[index : index + 1] = [] if record is None else [record]

    def append_record(self, record):
        return self.write_record(len(self), record)

    def set_fields(self, index, **values):
        self.write_record(index, self[index]._replace(**values))

    def add_to_fields(self, index, **deltas):
        self.set_fields(index, **{name: getattr(self[index], name) + delta for name, delta in deltas.items()})

    def compute_commitment(self, get_leaf=None):
        if self.dirty_indexes or self.commitment is None:
            leaves = {
                index: get_leaf(index) if get_leaf else compute_leaf(self[index])
                for index in self.dirty_indexes
                if index < len(self)
            }
            self.commitment = struct.pack("<I", len(self)) + self.tree.update_leaves(leaves)
            self.dirty_indexes, self.frozen_records = set(), tuple(self)
        return self.commitment


class IndexedTable(Table):
    """A hold or order table. indexes maps each group of list_index_keys to a sorted list of (sort key...,
    table index)."""

    def __init__(self, undo_log, records=()):
        super().__init__(undo_log)
        self.indexes = defaultdict(list)
        for record in records:
            self.append_record(record)

    def list_index_keys(self, index):
        record = self[index] if index < len(self) else None
        if record is None:
            return []
        if not any(record):
            return [("vacant", (index,))]
        if isinstance(record, Hold):
            return [
                ("expiry", (record.expiry_slot, index)),
                (("source", record.source), (index,)),
                (record[:3], (index,)),
            ]
        return [
            (
                ("side", record.side),
                (record.price if record.side == SELL else -record.price, record.sequence, index),
            ),
            (("seat", record.seat), (record.sequence, index)),
            ((record.wallet, record.client_order_id), (index,)),
        ] + [("expiry", (record.expiry_slot, index))] * bool(record.expiry_slot)

    def store_record(self, index, record):
        for group, key in self.list_index_keys(index):
            del self.indexes[group][bisect.bisect_left(self.indexes[group], key)]
        super().store_record(index, record)
        for group, key in self.list_index_keys(index):
            bisect.insort(self.indexes[group], key)

    def find_first(self, group):
        keys = self.indexes.get(group)
        return keys[0][-1] if keys else None

    def count_live_records(self):
        return len(self) - len(self.indexes["vacant"])

    def insert_record(self, record):
        return self.write_record(self.find_first("vacant") if self.indexes["vacant"] else len(self), record)


State = namedtuple(
    "State",
    "wallets accounts assets holds markets seats orders policies min_fee validator_set "
    "approvals trade_sequences",
)


class Model:
    def __init__(self, snapshot, genesis=None):
        reader, self.undo_log, self.rule_counts = Reader(snapshot), [], Counter()
        snapshot_version, self.chain_id = reader.read_fields("8sI32sQQ32s32s32s32s")[1:3]
        if snapshot_version > 3:
            raise UnsupportedFeatureError(
                f"snapshot version is {snapshot_version}, and the model implements only 1 to 3"
            )
        self.operator, self.treasury, self.min_fee, self.block_cost_limit = reader.read_fields("IIQQ")
        self.genesis, self.validator_set, self.has_governance = (
            genesis,
            build_genesis_set(genesis or {"validators": []}),
            False,
        )
        self.approvals = (EMPTY_APPROVAL,) * len(self.validator_set.members)

        def read_table(record_type):
            count = reader.read_fields("I")[0]
            table_type = IndexedTable if record_type in (Hold, Order) else Table
            return table_type(
                self.undo_log, [record_type(*reader.read_fields(LAYOUTS[record_type])) for _ in range(count)]
            )

        self.wallets, self.accounts, self.assets, self.holds, self.markets = map(
            read_table, (Wallet, Account, Asset, Hold, Market)
        )
        self.seats, self.orders = (
            defaultdict(lambda: Table(self.undo_log)),
            defaultdict(lambda: IndexedTable(self.undo_log)),
        )
        for market in range(len(self.markets)):
            self.seats[market], self.orders[market] = read_table(Seat), read_table(Order)
        self.policies = read_table(Policy) if snapshot_version >= 2 else Table(self.undo_log)
        if snapshot_version >= 2 and reader.read_fields("I")[0]:
            self.validator_set, self.has_governance = read_set(reader), True
            self.approvals = tuple(reader.read_fields("32sQ") for _ in range(reader.read_fields("I")[0]))
        self.trade_sequences = read_table(TradeSequence) if snapshot_version >= 3 else Table(self.undo_log)

    def compute_state_hash(self):
        def compute_market_leaf(market):
            return compute_hash(
                encode_record(self.markets[market])
                + self.seats[market].compute_commitment()
                + self.orders[market].compute_commitment()
            )

        self.markets.dirty_indexes.update(
            market
            for market in range(len(self.markets))
            if self.seats[market].dirty_indexes or self.orders[market].dirty_indexes
        )
        commitments = [
            table.compute_commitment() for table in (self.wallets, self.accounts, self.assets, self.holds)
        ]
        sequence_commitment = self.trade_sequences.compute_commitment()
        if self.trade_sequences:
            commitments[3] = commitments[3][:4] + compute_hash(
                b"mesa-trade-sequences" + commitments[3][4:] + sequence_commitment
            )
        if self.has_governance:
            approvals_hash = compute_hash(
                b"".join(struct.pack("<32sQ", *approval) for approval in self.approvals)
            )
            commitments[2] = commitments[2][:4] + compute_hash(
                b"mesa-validators"
                + commitments[2][4:]
                + approvals_hash
                + compute_set_hash(self.validator_set)
            )
        tail, policy_commitment = (
            self.markets.compute_commitment(compute_market_leaf),
            self.policies.compute_commitment(),
        )
        if self.policies:
            tail = tail[:4] + compute_hash(b"mesa-policies" + tail[4:] + policy_commitment)
        global_record = struct.pack(
            "<IIQQ", self.operator, self.treasury, self.min_fee, self.block_cost_limit
        )
        return compute_hash(b"mesa-state" + global_record + b"".join(commitments) + tail)

    def get_state(self):
        """Returns the immutable state as of the last compute_state_hash."""
        tables = (self.wallets, self.accounts, self.assets, self.holds, self.markets)
        return State(
            *(table.frozen_records for table in tables),
            *(
                [group[market].frozen_records for market in range(len(self.markets))]
                for group in (self.seats, self.orders)
            ),
            self.policies.frozen_records,
            self.min_fee,
            self.validator_set,
            self.approvals,
            self.trade_sequences.frozen_records,
        )

    def execute_block(self, version, slot, block_id, entries):
        """Returns (transaction or None, Receipt) for each entry, and then for the block receipt."""
        self.slot, self.fee_total, cost, results = slot, 0, 0, []
        # order_updates maps an entry index to its (wallet, kind, cause, market, client order id, side,
        # price, quantity, remaining) tuples.
        self.order_updates = defaultdict(list)
        if not 1 <= version <= LATEST_RULES_VERSION:
            raise ValueError(
                f"rules version at slot {slot} is {version}, expected 1 to {LATEST_RULES_VERSION}"
            )
        self.version, has_invalid_signature = version, False
        for entry in entries:
            if cost >= self.block_cost_limit or has_invalid_signature:
                self.rule_counts["rejection_after_invalid_signature"] += has_invalid_signature
                results.append((None, Receipt(ZERO, 1, 0, [])))
                continue
            try:
                transaction = decode_transaction(self.chain_id, entry, version)
            except ValueError:
                results.append((None, Receipt(ZERO, 2, 0, [])))
                cost += len(entry) + 100
                continue
            self.fee_units = (
                count_fee_units(
                    len(entry), len(transaction.cosigners), transaction.name, transaction.arguments
                )
                if version >= 2
                else 1
            )
            self.updates = self.order_updates[len(results)]
            receipt = self.execute_transaction(transaction)
            if receipt.code >= 100:
                self.updates[:] = [
                    (transaction.wallet, "discarded", CODE_NAMES[receipt.code], *arguments[:5], 0)
                    for name, arguments in list_instructions(transaction)
                    if name in ("place_order", "place_expiring_order") and arguments[4]
                ]
            results.append((transaction, receipt))
            cost += len(entry) + 100 * len(transaction.signatures) + 25 * len(receipt.events)
            cost += 2000 * (transaction.name in ("open_account", "freeze_wallet")) + 20000 * (
                transaction.name == "approve_change"
            )
            cost += 1000 * (transaction.name == "place_order" and transaction.arguments[5] == FOK)
            cost += 4000 * (transaction.name == "atomic_batch")
            if version >= 6:
                cost += 10000 * (transaction.name == "place_order" and transaction.arguments[5] == FOK)
                cost += 60000 * (
                    transaction.name == "atomic_batch"
                    and any(
                        name in ("place_order", "place_expiring_order", "replace_quotes")
                        for name, _ in list_instructions(transaction)
                    )
                )
            has_invalid_signature = version >= 2 and receipt.code == CODES["invalid_signature"]
            if transaction.name == "replace_quotes" and receipt.code == CODES["would_cross"]:
                market = transaction.arguments[0]
                cost += 25 * self.seats[market][self.find_seat(market)].order_count
        self.events, self.updates = [], self.order_updates[len(results)]
        if self.fee_total:
            self.credit_account(self.treasury, self.fee_total)
        expiries = self.holds.indexes["expiry"]
        for _, index in expiries[: min(4096, bisect.bisect_left(expiries, (slot + 1,)))]:
            self.close_hold(index, 2)
        for market in range(len(self.markets)):
            for _, seat in sorted(
                (seat.cancel_at_slot, index)
                for index, seat in enumerate(self.seats[market])
                if 1 <= seat.cancel_at_slot <= slot
            ):
                if len(self.events) < 50000:
                    if version == 1:
                        self.seats[market].set_fields(seat, cancel_at_slot=0)
                    self.cancel_all_orders(market, seat, cause="scheduled")
        for market in range(len(self.markets)):
            while (
                len(self.events) < 50000
                and (expiries := self.orders[market].indexes["expiry"])
                and expiries[0][0] <= slot
            ):
                self.cancel_order(market, expiries[0][1], "expired")
        if self.validator_set.number and slot >= self.validator_set.start_slot:
            self.min_fee = self.validator_set.min_fee
        return [*results, (None, Receipt(block_id, 0, 0, self.events))]

    def execute_transaction(self, transaction):
        self.events, self.receipt_index = [], 0
        self.sender, self.nonce, self.signers = (
            transaction.wallet,
            transaction.nonce,
            list_authorizers(transaction),
        )
        self.transaction = transaction
        try:
            self.check_admission(transaction)
            if is_trade_nonce(self.nonce, self.version):
                self.trade_sequences.add_to_fields(self.open_trade_sequence(), nonce=1)
            else:
                self.wallets.add_to_fields(self.sender, nonce=1)
            has_guardians = has_approvals(self, transaction, self.version)
            self.rule_counts["trade_key_as_guardian"] += not has_guardians and has_approvals(
                self, transaction, 3
            )
            require_condition(has_guardians, "approval_required")
            self.charge_fee(transaction)
        except InstructionError as error:
            return Receipt(transaction.id, CODES[error.args[0]], 0, self.events)
        self.undo_log.clear()
        fee_event_count = len(self.events)
        try:
            writable = {*transaction.writes, (WALLET, self.sender), (ACCOUNT, transaction.fee_account)}
            readable = {
                *writable,
                *transaction.reads,
                (REGISTRY, 0),
                *((WALLET, signer) for signer in transaction.cosigners),
            }
            writes, reads = list_required_resources(transaction.name, transaction.arguments)
            require_condition(
                writable.issuperset(writes) and readable.issuperset(reads), "undeclared_resource"
            )
            applied_index = getattr(self, "run_" + transaction.name)(*transaction.arguments)
            return Receipt(transaction.id, 0, applied_index or 0, self.events)
        except InstructionError as error:
            for table, index, record in reversed(self.undo_log):
                table.store_record(index, record)
            return Receipt(
                transaction.id, CODES[error.args[0]], self.receipt_index, self.events[:fee_event_count]
            )

    def check_admission(self, transaction):
        message = build_signed_message(0, transaction.id)
        require_condition(
            all(verify_signature(key, message, signature) for key, signature in transaction.signatures),
            "invalid_signature",
        )
        require_condition(self.slot <= transaction.expiry_slot, "expired")
        require_condition(transaction.fee >= min(self.min_fee * self.fee_units, U64_MAX), "fee_too_low")
        self.rule_counts["multiple_fee_units"] += self.fee_units > 1
        require_condition(max([self.sender, *transaction.cosigners]) < len(self.wallets), "unknown_signer")
        require_condition(has_authorized_keys(self, transaction, self.version), "unauthorized_key")
        self.rule_counts["trade_key_with_multiple_fee_units"] += (
            self.fee_units > 1 and transaction.signatures[0][0] != self.wallets[self.sender].key
        )
        has_trade_nonce = is_trade_nonce(transaction.nonce, self.version)
        record = get_trade_sequence(self, self.sender) if has_trade_nonce else self.wallets[self.sender]
        require_condition(U64_MAX != transaction.nonce == record.nonce, "wrong_nonce")
        self.rule_counts["trade_nonce"] += has_trade_nonce

    def open_trade_sequence(self):
        index = find_trade_sequence(self, self.sender)
        return (
            self.trade_sequences.append_record(get_trade_sequence(self, self.sender))
            if index is None
            else index
        )

    def replace_trade_key(self, wallet, trade_key):
        self.wallets.set_fields(wallet, trade_key=trade_key)
        if (index := find_trade_sequence(self, wallet)) is not None:
            self.trade_sequences.set_fields(index, is_granted=0)

    def charge_fee(self, transaction):
        account = transaction.fee_account
        require_condition(
            account < len(self.accounts)
            and self.accounts[account][:2]
            == (transaction.cosigners[0] if transaction.is_sponsored else self.sender, 0),
            "invalid_fee_account",
        )
        self.rule_counts["sponsored"] += transaction.is_sponsored
        amount = min(transaction.fee, self.get_available(account))
        if amount:
            self.debit_account(account, amount, "fee")
            self.fee_total += amount
        is_exit = (
            self.version >= 2
            and has_exact_fee(self, transaction, self.version)
            and (
                transaction.name in ("withdraw", "cancel_order", "revoke_trade_key")
                or (transaction.name == "replace_quotes" and not transaction.arguments[1])
            )
        )
        require_condition(amount == transaction.fee or is_exit, "insufficient_fee_funds")
        self.rule_counts["unpaid_exit"] += amount < transaction.fee
        self.rule_counts["unpaid_exit_with_multiple_fee_units"] += (
            amount < transaction.fee and self.fee_units > 1
        )

    def require_rule(self, rule_name, condition, code_name):
        """Like require_condition, and counts each failure in rule_counts[rule_name]."""
        self.rule_counts[rule_name] += not condition
        require_condition(condition, code_name)

    def check_capacity(self, table, max_record_count):
        require_condition(self.version < 7 or len(table) < max_record_count, "capacity_exhausted")

    def get_available(self, account):
        return self.accounts[account].balance - self.accounts[account].held

    def debit_account(self, account, amount, event_name="debit"):
        self.accounts.add_to_fields(account, balance=-amount)
        self.events.append((event_name, account, amount, self.accounts[account].balance))

    def credit_account(self, account, amount):
        self.accounts.add_to_fields(account, balance=amount)
        self.events.append(("credit", account, amount, self.accounts[account].balance))

    def check_unfrozen(self, *accounts):
        require_condition(all(self.accounts[account].status != FROZEN for account in accounts), "frozen")

    def is_seat_frozen(self, market, seat):
        return self.seats[market][seat].is_base_frozen or self.seats[market][seat].is_quote_frozen

    def check_route(self, source, destination, amount):
        require_condition(amount, "invalid_amount")
        require_condition(max(source, destination) < len(self.accounts), "unknown_account")
        require_condition(self.accounts[source].asset == self.accounts[destination].asset, "asset_mismatch")
        require_condition(self.accounts[source].wallet in self.signers, "not_authorized")
        self.check_unfrozen(source, destination)
        require_condition(self.get_available(source) >= amount, "insufficient_funds")

    def run_noop(self):
        pass

    def run_transfer(self, source, destination, amount, _reference=None):
        self.check_route(source, destination, amount)
        self.debit_account(source, amount)
        self.credit_account(destination, amount)

    def run_settle(self, legs, _reference):
        require_condition(legs, "invalid_amount")
        for self.receipt_index, leg in enumerate(legs):
            self.run_transfer(*leg)

    def run_transfer_batch(self, source, payments):
        require_condition(payments, "invalid_amount")
        require_condition(source < len(self.accounts), "unknown_account")
        require_condition(self.accounts[source].wallet in self.signers, "not_authorized")
        self.check_unfrozen(source)
        first_code = 0
        for index, payment in enumerate(payments):
            try:
                self.run_transfer(source, *payment)
                self.rule_counts["batch_payment"] += 1
            except InstructionError as error:
                self.rule_counts["failed_batch_payment:" + error.args[0]] += 1
                self.events.append(("payment_failed", index, CODES[error.args[0]]))
                first_code = first_code or CODES[error.args[0]]
        return first_code

    def run_atomic_batch(self, instructions):
        require_condition(instructions, "invalid_parameter")
        quote_count = sum(len(arguments[1]) for name, arguments in instructions if name == "replace_quotes")
        max_event_count, first_code = len(self.events) + 512 + 2 * quote_count, 0
        for index, (name, arguments) in enumerate(instructions):
            self.events.append(("instruction_started", index))
            try:
                skip_code = getattr(self, "run_" + name)(*arguments)
                self.require_rule("batch_event_limit", len(self.events) <= max_event_count, "limit_exceeded")
            except InstructionError:
                self.receipt_index = index
                self.rule_counts["atomic_batch_rollback"] += index > 0
                raise
            first_code = first_code or skip_code
        self.rule_counts["atomic_batch"] += 1
        return first_code

    def check_issuer(self, asset, account, amount):
        require_condition(amount, "invalid_amount")
        require_condition(asset < len(self.assets), "unknown_asset")
        require_condition(account < len(self.accounts), "unknown_account")
        require_condition(self.accounts[account].asset == asset, "asset_mismatch")
        require_condition(self.assets[asset].issuer in self.signers, "not_authorized")
        self.check_unfrozen(account)

    def run_mint(self, asset, account, amount):
        self.check_issuer(asset, account, amount)
        require_condition(self.assets[asset].supply + amount <= U64_MAX, "overflow")
        self.assets.add_to_fields(asset, supply=amount)
        self.credit_account(account, amount)

    def run_burn(self, asset, account, amount):
        self.check_issuer(asset, account, amount)
        require_condition(self.accounts[account].wallet in self.signers, "not_authorized")
        require_condition(self.get_available(account) >= amount, "insufficient_funds")
        self.assets.add_to_fields(asset, supply=-amount)
        self.debit_account(account, amount)

    def run_place_hold(self, source, destination, amount, expiry_slot, _reference):
        self.check_route(source, destination, amount)
        require_condition(expiry_slot >= self.slot, "hold_expired")
        require_condition(self.accounts[source].wallet == self.sender, "not_authorized")
        hold_count = self.holds.count_live_records()
        if self.version >= 2:
            self.require_rule(
                "hold_expiry_limit", expiry_slot - self.slot <= MAX_HOLD_SLOTS, "invalid_parameter"
            )
        if 2 <= self.version <= 4:
            account_limit = MAX_ACCOUNT_HOLDS if hold_count < MAX_HOLDS // 2 else 16
            self.require_rule(
                "account_hold_limit",
                len(self.holds.indexes["source", source]) < account_limit,
                "limit_exceeded",
            )
        max_hold_count = 2**24 if self.version >= 6 else 2**28 if self.version == 5 else MAX_HOLDS
        require_condition(hold_count < max_hold_count, "limit_exceeded")
        self.check_hold_fee(source, expiry_slot - self.slot)
        self.accounts.add_to_fields(source, held=amount)
        hold = Hold(source, destination, self.nonce, amount, expiry_slot)
        self.holds.insert_record(hold)
        self.events.append(("hold_placed", *hold))

    def check_hold_fee(self, source, lifetime):
        if self.version < 3 or self.holds.count_live_records() < HOLD_FEE_THRESHOLD:
            return
        own_count, account = 0, self.wallets[self.accounts[source].wallet].last_account
        while account != NONE:
            own_count += len(self.holds.indexes["source", account])
            account = self.accounts[account].previous_account
        units = own_count * lifetime >> (38 if self.version >= 5 else 32)
        if self.version >= 6 and (live_count := self.holds.count_live_records()) >= 2**23:
            units = max(units, 2 ** (min(live_count, 2**24) // 2**19 - 15))
        self.require_rule("hold_fee", self.transaction.fee >= self.min_fee * units, "limit_exceeded")

    def change_hold(self, index, added_amount, expiry_slot=0):
        hold = self.holds[index]
        self.accounts.add_to_fields(hold.source, held=added_amount)
        self.holds.set_fields(
            index, amount=hold.amount + added_amount, expiry_slot=max(hold.expiry_slot, expiry_slot)
        )
        self.events.append(("hold_changed", *self.holds[index]))

    def run_extend_hold(self, source, destination, hold_id, added_amount, expiry_slot):
        index = self.find_hold(source, destination, hold_id, source)
        require_condition(self.holds[index].expiry_slot >= self.slot, "hold_expired")
        self.check_unfrozen(source, destination)
        require_condition(self.get_available(source) >= added_amount, "insufficient_funds")
        if expiry_slot > self.holds[index].expiry_slot:
            require_condition(expiry_slot - self.slot <= MAX_HOLD_SLOTS, "invalid_parameter")
            self.check_hold_fee(source, expiry_slot - self.holds[index].expiry_slot)
        self.change_hold(index, added_amount, expiry_slot)
        self.rule_counts["hold_extension"] += 1

    def find_hold(self, source, destination, hold_id, signer_account):
        index = self.holds.find_first((source, destination, hold_id))
        is_authorized = (
            signer_account < len(self.accounts) and self.accounts[signer_account].wallet in self.signers
        )
        if self.version >= 7:
            self.rule_counts["unauthorized_unknown_hold"] += not is_authorized and index is None
            require_condition(is_authorized, "not_authorized")
        require_condition(index is not None, "unknown_hold")
        require_condition(is_authorized, "not_authorized")
        return index

    def close_hold(self, index, reason):
        hold = self.holds[index]
        self.accounts.add_to_fields(hold.source, held=-hold.amount)
        self.holds.write_record(index, VACANT_HOLD)
        self.events.append(("hold_closed", *hold[:4], reason))

    def run_capture_hold(self, source, destination, hold_id, amount, _reference=None, keeps_remainder=False):
        index = self.find_hold(source, destination, hold_id, destination)
        require_condition(self.holds[index].expiry_slot >= self.slot, "hold_expired")
        require_condition(1 <= amount <= self.holds[index].amount, "invalid_amount")
        self.check_unfrozen(source, destination)
        if keeps_remainder and amount < self.holds[index].amount:
            self.change_hold(index, -amount)
            self.rule_counts["partial_capture"] += 1
        else:
            self.close_hold(index, 0)
        self.debit_account(source, amount)
        self.credit_account(destination, amount)

    run_capture_hold_with_reference = run_capture_hold

    def run_capture_hold_part(self, *arguments):
        self.run_capture_hold(*arguments, keeps_remainder=True)

    def run_void_hold(self, source, destination, hold_id):
        self.close_hold(self.find_hold(source, destination, hold_id, destination), 1)

    def append_account(self, wallet, asset):
        self.check_capacity(self.accounts, MAX_ACCOUNTS)
        account = self.accounts.append_record(
            Account(wallet, asset, 0, 0, self.wallets[wallet].last_account, 1)
        )
        self.wallets.set_fields(wallet, last_account=account)
        self.events.append(("account_opened", account, wallet, asset))

    def run_open_wallet(self, key):
        require_condition(not is_weak_key(key), "invalid_key")
        self.check_capacity(self.wallets, MAX_WALLETS)
        wallet = self.wallets.append_record(Wallet(key, ZERO, 0, NONE, 0))
        self.events.append(("wallet_opened", wallet))
        self.append_account(wallet, 0)

    def run_open_account(self, wallet, asset):
        require_condition(wallet < len(self.wallets), "unknown_wallet")
        require_condition(asset < len(self.assets), "unknown_asset")
        require_condition(all(account[:2] != (wallet, asset) for account in self.accounts), "account_exists")
        self.append_account(wallet, asset)

    def run_create_freezable_asset(self, *arguments):
        self.run_create_asset(*arguments, 1)

    def run_create_asset(self, issuer, decimals, symbol, is_freezable=0):
        require_condition(self.operator in self.signers, "not_authorized")
        require_condition(issuer < len(self.wallets), "unknown_wallet")
        require_condition(decimals <= 18 and re.fullmatch(rb"[A-Z0-9]+\0*", symbol), "invalid_parameter")
        self.events.append(
            ("asset_created", self.assets.append_record(Asset(issuer, decimals, is_freezable, 0, symbol)))
        )

    def run_create_market(self, base_asset, quote_asset, tick_size, lot_size):
        require_condition(self.operator in self.signers, "not_authorized")
        require_condition(max(base_asset, quote_asset) < len(self.assets), "unknown_asset")
        require_condition(base_asset != quote_asset and tick_size and lot_size, "invalid_parameter")
        self.events.append(
            (
                "market_created",
                self.markets.append_record(Market(base_asset, quote_asset, tick_size, lot_size, 0)),
            )
        )

    def run_rotate_key(self, key):
        require_condition(not is_weak_key(key), "invalid_key")
        self.wallets.set_fields(self.sender, key=key)
        self.replace_trade_key(self.sender, ZERO)

    def run_set_trade_key(self, key):
        require_condition(key == ZERO or not is_weak_key(key), "invalid_key")
        self.replace_trade_key(self.sender, key)

    def run_grant_trade_key(self, key):
        require_condition(not is_weak_key(key), "invalid_key")
        self.replace_trade_key(self.sender, key)
        self.trade_sequences.set_fields(self.open_trade_sequence(), is_granted=1)
        self.rule_counts["grant"] += 1

    def run_revoke_trade_key(self, key):
        require_condition(ZERO != key == self.wallets[self.sender].trade_key, "invalid_key")
        self.replace_trade_key(self.sender, ZERO)
        self.rule_counts[
            "revocation_with_trade_nonce" if is_trade_nonce(self.nonce, self.version) else "revocation"
        ] += 1

    def run_set_guardians(self, items, threshold, requires_approval):
        guardians = [item[0] for item in items]
        require_condition(all(guardian < len(self.wallets) for guardian in guardians), "unknown_wallet")
        require_condition(
            len({*guardians, self.sender}) == len(guardians) + 1
            and threshold <= len(guardians)
            and (threshold or not guardians)
            and (guardians or not requires_approval),
            "invalid_parameter",
        )
        require_condition(
            not requires_approval or len(set(guardians) & set(self.signers)) >= threshold, "not_authorized"
        )
        policy = Policy(
            threshold, len(guardians), requires_approval, struct.pack("<7I", *(guardians + [0] * 7)[:7])
        )
        if self.wallets[self.sender].policy:
            old_guardians = list_guardians(self.policies[self.wallets[self.sender].policy - 1])
        else:
            old_guardians = []
            self.check_capacity(self.policies, MAX_POLICIES)
            self.wallets.set_fields(self.sender, policy=len(self.policies) + 1)
        self.policies.write_record(self.wallets[self.sender].policy - 1, policy)
        if self.version >= 7:
            changes = [(guardian, 0) for guardian in old_guardians if guardian not in guardians]
            changes += [(guardian, 1) for guardian in guardians if guardian not in old_guardians]
            self.events += [("guardians_changed", self.sender, *change) for change in changes]
            self.rule_counts["guardian_change"] += len(changes)

    def run_recover_wallet(self, wallet, key):
        require_condition(wallet < len(self.wallets), "unknown_wallet")
        require_condition(is_approved(self, wallet, self.signers), "not_authorized")
        require_condition(not is_weak_key(key), "invalid_key")
        self.wallets.set_fields(wallet, key=key)
        self.replace_trade_key(wallet, ZERO)
        self.events.append(("wallet_recovered", wallet))

    def check_freezer(self, asset):
        require_condition(asset < len(self.assets), "unknown_asset")
        require_condition(
            self.assets[asset].is_freezable and self.assets[asset].issuer in self.signers, "not_authorized"
        )

    def run_freeze_account(self, asset, account, is_frozen):
        self.check_freezer(asset)
        require_condition(account < len(self.accounts), "unknown_account")
        require_condition(self.accounts[account].asset == asset, "asset_mismatch")
        self.accounts.set_fields(account, status=1 + is_frozen)
        self.events.append(("account_frozen", account, is_frozen))

    def run_freeze_wallet(self, asset, account, is_frozen):
        self.run_freeze_account(asset, account, is_frozen)
        wallet, cancelled_count = self.accounts[account].wallet, 0
        for market, record in enumerate(self.markets):
            seats = self.seats[market]
            seat = next((index for index, seat in enumerate(seats) if seat.wallet == wallet), None)
            if seat is None or asset not in record[:2]:
                continue
            self.set_seat_flag(asset, market, seat, is_frozen)
            self.rule_counts["wallet_freeze_of_seat"] += 1
            if is_frozen and seats[seat].order_count:
                if cancelled_count < 4096:
                    cancelled_count += seats[seat].order_count
                    self.cancel_all_orders(market, seat, cause="frozen")
                elif not self.is_seat_suspended(market, seat):
                    seats.set_fields(seat, cancel_at_slot=self.slot)

    def set_seat_flag(self, asset, market, seat, is_frozen):
        flag = "is_base_frozen" if asset == self.markets[market].base_asset else "is_quote_frozen"
        self.seats[market].set_fields(seat, **{flag: is_frozen})
        self.events.append(("seat_frozen", market, self.seats[market][seat].wallet, asset, is_frozen))

    def run_freeze_seat(self, asset, market, wallet, is_frozen):
        self.check_freezer(asset)
        self.check_market(market)
        require_condition(asset in self.markets[market][:2], "asset_mismatch")
        seat = next((index for index, seat in enumerate(self.seats[market]) if seat.wallet == wallet), None)
        require_condition(seat is not None, "no_seat")
        self.set_seat_flag(asset, market, seat, is_frozen)
        if is_frozen:
            self.cancel_all_orders(market, seat, cause="frozen")

    def build_next_members(self, change):
        current, members = self.validator_set.members, list(self.validator_set.members)
        require_condition(all(index < len(members) for index in change.removed), "invalid_parameter")
        for index in change.removed:
            members[index] = members[index]._replace(stake=0)
        require_condition(
            len({member.key for member in change.members}) == len(change.members)
            and all(
                member.stake and (member.bls or self.genesis["scheme"] != "bls") for member in change.members
            ),
            "invalid_parameter",
        )
        indexes = {member.key: index for index, member in enumerate(current)}
        for member in (member for member in change.members if member.key in indexes):
            require_condition(member.bls == current[indexes[member.key]].bls, "invalid_parameter")
            members[indexes[member.key]] = member
        for member in (member for member in change.members if member.key not in indexes):
            index = next(
                (
                    index
                    for index in range(len(current))
                    if not current[index].stake and not members[index].stake
                ),
                len(members),
            )
            members[index : index + 1] = [member]
        bls_keys = [member.bls[:96] for member in members if member.bls]
        require_condition(
            len(set(bls_keys)) == len(bls_keys)
            and 1 <= sum(member.stake for member in members) < 2**62
            and len(members) <= (64 if len(self.genesis["validators"]) <= 64 else 65535),
            "invalid_parameter",
        )
        return tuple(members)

    def run_approve_change(self, change, validator, signature):
        current, digest = self.validator_set, compute_keyed_hash(self.chain_id, change.data)
        require_condition(
            self.slot >= current.start_slot and (not current.number or self.min_fee == current.min_fee),
            "change_pending",
        )
        require_condition(
            change.number == current.number + 1
            and change.proposal_slot <= self.slot
            and 128 <= change.delay_windows <= 2**24,
            "invalid_parameter",
        )
        require_condition(
            validator < len(current.members)
            and current.members[validator].stake
            and self.approvals[validator][1] < change.proposal_slot
            and verify_signature(current.members[validator].key, build_signed_message(8, digest), signature),
            "not_authorized",
        )
        require_condition(not any(is_weak_key(member.key) for member in change.members), "invalid_key")
        members, approval, self.has_governance = (
            self.build_next_members(change),
            (digest, change.proposal_slot),
            True,
        )
        self.approvals = (*self.approvals[:validator], approval, *self.approvals[validator + 1 :])
        if 3 * sum(
            member.stake
            for member, item in zip(current.members, self.approvals, strict=False)
            if item == approval
        ) > 2 * sum(member.stake for member in current.members):
            epoch = self.genesis["epoch_length_windows"]
            start_slot = min(U64_MAX, 4 * epoch * -(-(self.slot // 4 + change.delay_windows) // epoch))
            self.validator_set, self.approvals = (
                ValidatorSet(change.number, start_slot, change.min_fee, members),
                (EMPTY_APPROVAL,) * len(members),
            )
            self.events.append(("set_scheduled", change.number, start_slot))

    def check_market(self, market):
        require_condition(market < len(self.markets), "unknown_market")

    def check_active_market(self, market):
        self.check_market(market)
        require_condition(not self.markets[market].is_cancel_only, "cancel_only")

    def run_set_market_status(self, market, is_cancel_only):
        self.check_market(market)
        require_condition(self.operator in self.signers, "not_authorized")
        self.markets.set_fields(
            market, sequence_and_status=self.markets[market].next_sequence | is_cancel_only << 56
        )
        self.events.append(("market_status_set", market, is_cancel_only))

    def find_seat(self, market, is_required=True):
        seat = next(
            (index for index, seat in enumerate(self.seats[market]) if seat.wallet == self.sender), None
        )
        require_condition(seat is not None or not is_required, "no_seat")
        return seat

    def check_seat_transfer(self, market, account, amount):
        """Returns the name of the seat field that holds the account's asset."""
        self.check_market(market)
        require_condition(amount, "invalid_amount")
        require_condition(account < len(self.accounts), "unknown_account")
        require_condition(self.accounts[account].wallet == self.sender, "not_authorized")
        require_condition(self.accounts[account].asset in self.markets[market][:2], "asset_mismatch")
        self.check_unfrozen(account)
        fund, seat = (
            "base" if self.accounts[account].asset == self.markets[market].base_asset else "quote",
            self.find_seat(market, False),
        )
        require_condition(
            seat is None or not getattr(self.seats[market][seat], f"is_{fund}_frozen"), "frozen"
        )
        return fund + "_free"

    def run_deposit(self, market, account, amount):
        field = self.check_seat_transfer(market, account, amount)
        require_condition(self.get_available(account) >= amount, "insufficient_funds")
        self.debit_account(account, amount)
        if self.find_seat(market, False) is None:
            self.check_capacity(self.seats[market], MAX_SEATS // len(self.markets))
            self.seats[market].append_record(Seat(self.sender, *[0] * 8))
        self.seats[market].add_to_fields(self.find_seat(market), **{field: amount})

    def run_withdraw(self, market, account, amount):
        field, seat = self.check_seat_transfer(market, account, amount), self.find_seat(market)
        require_condition(getattr(self.seats[market][seat], field) >= amount, "insufficient_funds")
        self.seats[market].add_to_fields(seat, **{field: -amount})
        self.credit_account(account, amount)

    def check_quote(self, market, price, quantity):
        require_condition(quantity, "invalid_amount")
        require_condition(price and price % self.markets[market].tick_size == 0, "invalid_price")
        require_condition(quantity * max(price, self.markets[market].lot_size) <= U64_MAX, "overflow")

    def get_requirement(self, market, side, price, quantity):
        """Returns ("base" or "quote", amount) that an order of this side pays."""
        return (
            ("quote", quantity * price) if side == BUY else ("base", quantity * self.markets[market].lot_size)
        )

    def find_crossed_order(self, market, side, price):
        """Returns the index of the best opposite order if the quote crosses it, and otherwise None."""
        index = self.orders[market].find_first(("side", 1 - side))
        return (
            index
            if index is not None and does_cross(side, price, 1 - side, self.orders[market][index].price)
            else None
        )

    def is_seat_suspended(self, market, seat):
        return self.version >= 2 and 1 <= self.seats[market][seat].cancel_at_slot <= self.slot

    def is_order_stale(self, market, order):
        return 0 < order.expiry_slot < self.slot or (
            self.version >= 4 and self.is_seat_suspended(market, order.seat)
        )

    def is_market_full(self, market):
        return self.orders[market].count_live_records() >= MAX_MARKET_ORDERS

    def find_eviction_candidate(self, market, side):
        own_keys, opposite_keys = (self.orders[market].indexes["side", value] for value in (side, 1 - side))
        return (opposite_keys if len(opposite_keys) > len(own_keys) else own_keys)[-1][-1]

    def does_quote_fit(self, market, side, price):
        if self.version == 1 or not self.is_market_full(market):
            return not self.is_market_full(market)
        candidate = self.orders[market][self.find_eviction_candidate(market, side)]
        return candidate.side != side or (price > candidate.price if side == BUY else price < candidate.price)

    def rest_quote(self, market, seat, client_order_id, side, price, quantity, expiry_slot=0):
        if self.is_market_full(market):
            self.rule_counts["eviction"] += 1
            self.cancel_order(market, self.find_eviction_candidate(market, side), "evicted")
        fund, amount = self.get_requirement(market, side, price, quantity)
        self.seats[market].add_to_fields(
            seat, order_count=1, **{fund + "_free": -amount, fund + "_locked": amount}
        )
        order = Order(
            price,
            quantity,
            self.markets[market].next_sequence,
            client_order_id,
            seat,
            self.sender,
            side | expiry_slot << 8,
        )
        self.updates.append(
            (self.sender, "placed", None, market, client_order_id, side, price, quantity, quantity)
        )
        self.orders[market].insert_record(order)
        self.markets.add_to_fields(market, sequence_and_status=1)
        self.events.append(("order_placed", market, self.sender, client_order_id, side, price, quantity))

    def cancel_order(self, market, index, cause="requested", event_name=None):
        order = self.orders[market][index]
        self.rule_counts["cancel:" + cause] += 1
        self.updates.append(
            (
                order.wallet,
                "cancelled",
                cause,
                market,
                order.client_order_id,
                order.side,
                order.price,
                order.quantity,
                0,
            )
        )
        fund, amount = self.get_requirement(market, order.side, order.price, order.quantity)
        self.seats[market].add_to_fields(
            order.seat, order_count=-1, **{fund + "_free": amount, fund + "_locked": -amount}
        )
        self.orders[market].write_record(index, VACANT_ORDER)
        event_name = event_name or ("order_expired" if cause == "expired" else "order_cancelled")
        self.events.append(
            (event_name, market, order.wallet, order.client_order_id, order.side, order.price, order.quantity)
        )

    def cancel_all_orders(self, market, seat, kept_ids=(), cause="requested"):
        for _, index in list(self.orders[market].indexes["seat", seat]):
            if self.orders[market][index].client_order_id not in kept_ids:
                self.cancel_order(market, index, cause)

    def find_order(self, market, client_order_id):
        return self.orders[market].find_first((self.sender, client_order_id))

    def can_fill_completely(self, market, side, price, quantity, self_trade):
        for key in self.orders[market].indexes["side", 1 - side][:256]:
            order = self.orders[market][key[-1]]
            if not does_cross(side, price, order.side, order.price):
                return False
            if self.is_order_stale(market, order):
                continue
            if order.wallet == self.sender and self_trade:
                return False
            quantity -= order.quantity * (order.wallet != self.sender)
            if quantity <= 0:
                return True
        return False

    def check_post_only(self, market, side, price):
        for rank, key in enumerate(self.orders[market].indexes["side", 1 - side][:257]):
            order = self.orders[market][key[-1]]
            if not does_cross(side, price, order.side, order.price):
                return
            self.require_rule("post_only_limit", rank < (16 if self.version >= 6 else 256), "limit_exceeded")
            require_condition(self.version >= 4 and self.is_order_stale(market, order), "would_cross")
            self.rule_counts["post_only_crosses_stale_order"] += 1

    def run_place_expiring_order(
        self, market, client_order_id, side, price, quantity, time_in_force, self_trade, expiry_slot
    ):
        self.check_active_market(market)
        require_condition(time_in_force in (0, POST_ONLY) and 1 <= expiry_slot < 2**56, "invalid_parameter")
        require_condition(expiry_slot >= self.slot, "order_expired")
        self.run_place_order(
            market, client_order_id, side, price, quantity, time_in_force, self_trade, None, expiry_slot
        )

    def run_reduce_order(self, market, client_order_id, quantity):
        self.check_market(market)
        require_condition(quantity, "invalid_amount")
        index = self.find_order(market, client_order_id)
        require_condition(index is not None, "unknown_order")
        order = self.orders[market][index]
        if order.quantity > quantity:
            fund, amount = self.get_requirement(market, order.side, order.price, order.quantity - quantity)
            self.seats[market].add_to_fields(
                order.seat, **{fund + "_free": amount, fund + "_locked": -amount}
            )
            self.orders[market].set_fields(index, quantity=quantity)
            fields = (client_order_id, order.side, order.price, order.quantity - quantity, quantity)
            self.rule_counts["reduction"] += 1
            self.events.append(("order_reduced", market, self.sender, *fields))
            self.updates.append((self.sender, "reduced", None, market, *fields))

    def run_place_order(
        self,
        market,
        client_order_id,
        side,
        price,
        quantity,
        time_in_force,
        self_trade,
        funding,
        expiry_slot=0,
    ):
        self.check_active_market(market)
        self.check_quote(market, price, quantity)
        seats = self.seats[market]
        paid_fund, requirement = self.get_requirement(market, side, price, quantity)
        if funding:
            require_condition(time_in_force in (IOC, FOK), "invalid_parameter")
            require_condition(max(funding) < len(self.accounts), "unknown_account")
            require_condition(
                all(self.accounts[account].wallet == self.sender for account in funding), "not_authorized"
            )
            require_condition(
                tuple(self.accounts[account].asset for account in funding) == self.markets[market][:2],
                "asset_mismatch",
            )
            self.check_unfrozen(*funding)
            paying_account, receiving_account = funding[::-1] if side == BUY else funding
            available = self.get_available(paying_account)
        else:
            seat = self.find_seat(market)
            require_condition(not self.is_seat_frozen(market, seat), "frozen")
            available = getattr(seats[seat], paid_fund + "_free")
        if time_in_force not in (IOC, FOK):
            self.require_rule("seat_suspension", not self.is_seat_suspended(market, seat), "seat_suspended")
            require_condition(self.find_order(market, client_order_id) is None, "duplicate_order_id")
            self.require_rule("full_market", self.does_quote_fit(market, side, price), "limit_exceeded")
            self.require_rule("seat_order_limit", seats[seat].order_count < MAX_SEAT_ORDERS, "limit_exceeded")
        require_condition(available >= requirement, "insufficient_funds")
        if time_in_force == POST_ONLY:
            self.check_post_only(market, side, price)
        require_condition(
            time_in_force != FOK or self.can_fill_completely(market, side, price, quantity, self_trade),
            "not_filled",
        )
        self.rule_counts["filled_fok"] += time_in_force == FOK
        paid_total = received_total = match_count = 0
        may_rest = time_in_force not in (IOC, FOK)
        while quantity and (index := self.find_crossed_order(market, side, price)) is not None:
            order = self.orders[market][index]
            is_stale = self.is_order_stale(market, order)
            if match_count == 4096 or (not is_stale and order.wallet == self.sender and self_trade):
                may_rest = False
                break
            match_count += 1
            if is_stale or order.wallet == self.sender:
                self.rule_counts["expiry_in_matching"] += is_stale
                self.rule_counts["suspended_order_in_matching"] += is_stale and self.is_seat_suspended(
                    market, order.seat
                )
                self.cancel_order(market, index, "expired" if is_stale else "self_trade")
                continue
            filled = min(quantity, order.quantity)
            quantity, remaining = quantity - filled, order.quantity - filled
            paid = self.get_requirement(market, side, order.price, filled)[1]
            received_fund, received = self.get_requirement(market, order.side, order.price, filled)
            paid_total, received_total = paid_total + paid, received_total + received
            seats.add_to_fields(
                order.seat,
                order_count=-(remaining == 0),
                **{received_fund + "_locked": -received, paid_fund + "_free": paid},
            )
            if not funding:
                seats.add_to_fields(seat, **{paid_fund + "_free": -paid, received_fund + "_free": received})
            self.orders[market].write_record(
                index, order._replace(quantity=remaining) if remaining else VACANT_ORDER
            )
            self.events.append(
                (
                    "fill",
                    market,
                    order.wallet,
                    order.client_order_id,
                    order.side,
                    order.price,
                    filled,
                    remaining,
                )
            )
            self.rule_counts["fill"] += 1
            self.updates.append(
                (
                    order.wallet,
                    "maker_fill",
                    None,
                    market,
                    order.client_order_id,
                    order.side,
                    order.price,
                    filled,
                    remaining,
                )
            )
            self.updates.append(
                (
                    self.sender,
                    "taker_fill",
                    None,
                    market,
                    client_order_id,
                    side,
                    order.price,
                    filled,
                    quantity,
                )
            )
        if quantity and may_rest:
            self.rest_quote(market, seat, client_order_id, side, price, quantity, expiry_slot)
        elif quantity:
            self.updates.append(
                (self.sender, "discarded", "unfilled", market, client_order_id, side, price, quantity, 0)
            )
        if funding and paid_total:
            self.debit_account(paying_account, paid_total)
            self.credit_account(receiving_account, received_total)

    def run_cancel_order(self, market, client_order_id):
        self.check_market(market)
        index = self.find_order(market, client_order_id)
        require_condition(index is not None, "unknown_order")
        self.cancel_order(market, index)

    def crosses_stale_order(self, market, side, price):
        """Returns whether step 3.1 of replace_quotes applies to the best opposite order."""
        index = self.find_crossed_order(market, side, price)
        return (
            self.version >= 4
            and index is not None
            and self.is_order_stale(market, self.orders[market][index])
        )

    def run_replace_quotes(self, market, quotes):
        self.check_market(market)
        seat, kept_ids, skip_codes = self.find_seat(market), set(), []
        require_condition(not quotes or not self.is_seat_frozen(market, seat), "frozen")
        if self.version == 1:
            return self.replace_quotes_in_version_1(market, seat, quotes)
        for self.receipt_index, (client_order_id, side, price, quantity) in enumerate(quotes):
            self.check_quote(market, price, quantity)
            require_condition(
                all(quote[0] != client_order_id for quote in quotes[: self.receipt_index]),
                "duplicate_order_id",
            )
            index = self.find_order(market, client_order_id)
            order = VACANT_ORDER if index is None else self.orders[market][index]
            if (order.side, order.price, order.quantity, order.expiry_slot) == (
                side,
                price,
                quantity,
                0,
            ) and not self.is_seat_suspended(market, seat):
                kept_ids.add(client_order_id)
        self.rule_counts["kept_quote"] += len(kept_ids)
        self.cancel_all_orders(market, seat, kept_ids)
        removal_count = 0
        for client_order_id, side, price, quantity in (quote for quote in quotes if quote[0] not in kept_ids):
            while (
                not self.is_seat_suspended(market, seat)
                and not self.markets[market].is_cancel_only
                and removal_count < 4096
                and self.crosses_stale_order(market, side, price)
            ):
                removal_count += 1
                self.rule_counts["quote_removes_stale_order"] += 1
                self.cancel_order(
                    market, self.find_crossed_order(market, side, price), "expired", "order_cancelled"
                )
            (fund, amount), is_crossing = (
                self.get_requirement(market, side, price, quantity),
                self.find_crossed_order(market, side, price) is not None,
            )
            failures = {
                "cancel_only": self.markets[market].is_cancel_only,
                "seat_suspended": self.is_seat_suspended(market, seat),
                "would_cross": is_crossing and not self.crosses_stale_order(market, side, price),
                "limit_exceeded": is_crossing or not self.does_quote_fit(market, side, price),
                "insufficient_funds": getattr(self.seats[market][seat], fund + "_free") < amount,
            }
            code_name = next((name for name, has_failed in failures.items() if has_failed), None)
            if code_name:
                self.rule_counts["skipped_quote:" + code_name] += 1
                self.updates.append(
                    (self.sender, "discarded", "skipped", market, client_order_id, side, price, quantity, 0)
                )
                skip_codes.append(CODES[code_name])
                self.events.append(("order_cancelled", market, self.sender, client_order_id, side, price, 0))
            else:
                self.rest_quote(market, seat, client_order_id, side, price, quantity)
        return skip_codes[0] if skip_codes else 0

    def replace_quotes_in_version_1(self, market, seat, quotes):
        self.cancel_all_orders(market, seat)
        best_indexes = [self.orders[market].find_first(("side", side)) for side in (BUY, SELL)]
        other_orders = [
            (side, self.orders[market][index].price)
            for side, index in enumerate(best_indexes)
            if index is not None
        ]
        for self.receipt_index, (client_order_id, side, price, quantity) in enumerate(quotes):
            self.check_quote(market, price, quantity)
            require_condition(self.find_order(market, client_order_id) is None, "duplicate_order_id")
            require_condition(not self.is_market_full(market), "limit_exceeded")
            fund, amount = self.get_requirement(market, side, price, quantity)
            require_condition(
                getattr(self.seats[market][seat], fund + "_free") >= amount, "insufficient_funds"
            )
            self.rest_quote(market, seat, client_order_id, side, price, quantity)
        for self.receipt_index, (_, side, price, _) in enumerate(quotes):
            require_condition(
                not any(does_cross(side, price, *other) for other in other_orders), "would_cross"
            )
            other_orders.append((side, price))

    def run_schedule_cancel(self, market, cancel_at_slot):
        self.check_market(market)
        seat = self.find_seat(market)
        self.require_rule(
            "suspension_with_orders",
            self.version < 4
            or not self.is_seat_suspended(market, seat)
            or not self.seats[market][seat].order_count,
            "seat_suspended",
        )
        self.seats[market].set_fields(seat, cancel_at_slot=cancel_at_slot)


def check_vector_file(path):
    """Tests the model: returns whether it reproduces the receipts and state hashes of an
    execution-vectors file."""
    vectors, mismatch_count = json.loads(path.read_text()), 0
    model = Model(bytes.fromhex(vectors["snapshot"]), vectors.get("genesis"))
    for block in vectors["blocks"]:
        header = decode_header(bytes.fromhex(block["header"]))
        results = model.execute_block(
            header.version,
            header.slot,
            bytes.fromhex(block["block_id"]),
            split_payload(bytes.fromhex(block["payload"])),
        )
        actual = [encode_receipt(receipt).hex() for _, receipt in results], model.compute_state_hash().hex()
        mismatch_count += actual != (block["receipts"], block["state_hash"])
    print(f"{path.name}: {mismatch_count} of {len(vectors['blocks'])} blocks differ from the model")
    return mismatch_count == 0
