"""Replays the recorded chain on the serial model and compares every recorded response with it."""

import bisect
import gc
import itertools
import json
import math
import re
import struct
from base64 import b64decode, b64encode
from collections import Counter, defaultdict, namedtuple

import fastjsonschema
import orjson

from encoding import (
    CODE_NAMES,
    FIRST_TRADE_NONCE,
    NONE,
    ZERO,
    MerkleTree,
    Reader,
    build_signed_message,
    compute_chain_id,
    compute_hash,
    compute_keyed_hash,
    compute_list_root,
    compute_path_root,
    compute_result_hash,
    compute_set_hash,
    count_fee_units,
    decode_confirmation,
    decode_header,
    decode_transaction,
    encode_receipt,
    is_trade_nonce,
    list_instructions,
    read_set,
    split_payload,
    verify_signature,
)
from model import (
    FROZEN,
    Model,
    encode_record,
    find_trade_sequence,
    get_trade_sequence,
    has_approvals,
    has_authorized_keys,
    list_guardians,
)
from postings import (
    get_instruction_reference,
    list_postings,
    list_search_references,
    pair_events_with_instructions,
)
from privacy import list_access_violations

# Each check has the numbers of its promises in docs/promises.md, or the page that states them.
CHECKS = {
    "confirmed_durability": "1 10",
    "block_agreement": "2",
    "block_chain": "2",
    "quorum_signatures": "1 2",
    "commitment_depth": "2",
    "serial_execution": "3 5 6",
    "supply_conservation": "25",
    "invariants": "5 6",
    "nonce_order": "4",
    "authorization": "5",
    "maker_priority": "7",
    "block_times": "8",
    "payment_dates": "8",
    "rules_version": "3",
    "recovery": "19 20",
    "false_accusations": "22 27",
    "false_alarms": "24",
    "guard": "3 20",
    "final_statuses": "9 10",
    "lookup_verdicts": "9",
    "stream_outcomes": "11",
    "stream_order": "11",
    "stream_completeness": "11",
    "stream_finality": "11",
    "expiry_delay": "11",
    "valid_responses": "12",
    "response_schema": "12",
    "wait_duration": "12",
    "pending_retries": "11",
    "linearizable_reads": "13",
    "read_context": "14",
    "snapshot_reads": "14",
    "past_balances": "14",
    "transaction_lookups": "15",
    "hold_lookups": "15",
    "absence": "15",
    "staleness": "15",
    "stale_refusals": "12",
    "history_availability": "21",
    "history_pages": "16",
    "fill_pages": "16",
    "posting_pages": "16",
    "subscriptions": "17",
    "posting_feed": "17",
    "heartbeats": "17",
    "order_events": "17",
    "topic_snapshots": "17",
    "proofs": "18",
    "list_proofs": "18",
    "signed_heights": "28",
    "set_proofs": "18",
    "status_availability": "12",
    "history_repair": "21 28",
    "validator_sets": "18 25",
    "store_audit": "25",
    "removal": "20",
    "successor": "1 8",
    "access_control": "access.md",
}
KEY_CHANGES = (
    "rotate_key",
    "set_trade_key",
    "grant_trade_key",
    "revoke_trade_key",
    "set_guardians",
    "recover_wallet",
)
STATE_METHODS = {
    "getBalance",
    "getBalances",
    "getWallet",
    "getNonces",
    "getAssets",
    "getBook",
    "getOrders",
    "getHolds",
    "getHistory",
    "findTransactions",
    "getFills",
    "getHold",
    "findWallets",
    "getMarkets",
    "getValidators",
}
PAGE_METHODS = ("getHistory", "findTransactions", "getFills")
FINALITY_DEPTH = 32
MAX_UNMARKED_LAG_SECONDS = 4.5
CLOCK_TOLERANCE_SECONDS = 0.01
# The first two bounds apply to median times, and the third from rules version 5.
MAX_DATE_LAG_MS, MAX_DATE_LEAD_MS, DATE_TOLERANCE_MS = 10_000, 3_000, 2_000
RETRYABLE_ERRORS = {
    "overloaded",
    "halted",
    "catching_up",
    "quorum_unavailable",
    "timeout",
    "history_unavailable",
    "internal_error",
}
NONCE_ERRORS = {"nonce_conflict", "nonce_too_far_ahead", "nonce_consumed"}
SIDES = ["buy", "sell"]
# The JSON fields of each event. A leading # marks a decimal string.
ORDER_FIELDS = "market wallet #clientOrderId side #price #quantity"
EVENT_FIELDS = {
    **dict.fromkeys(["fee", "debit", "credit"], "account #amount #balance"),
    "wallet_opened": "wallet",
    "account_opened": "account wallet asset",
    "asset_created": "asset",
    "market_created": "market",
    "order_placed": ORDER_FIELDS,
    "order_cancelled": ORDER_FIELDS,
    "fill": ORDER_FIELDS,
    "hold_placed": "from to holdId #amount expirySlot",
    "hold_closed": "from to holdId #amount reason",
    "set_scheduled": "number startSlot",
    "account_frozen": "account isFrozen",
    "seat_frozen": "market wallet asset isFrozen",
    "wallet_recovered": "wallet",
    "order_reduced": ORDER_FIELDS,
    "order_expired": ORDER_FIELDS,
    "payment_failed": "index code",
    "instruction_started": "index",
    "hold_changed": "from to holdId #amount expirySlot",
    "market_status_set": "market isCancelOnly",
    "guardians_changed": "wallet guardian isAdded",
}
Block = namedtuple("Block", "header id result result_hash state executions")
Execution = namedtuple("Execution", "height index entry transaction receipt order_updates")


def format_fields(field_names, values):
    fields = {
        name.lstrip("#"): str(value) if name[0] == "#" else value
        for name, value in zip(field_names.split(), values, strict=False)
    }
    for name, labels in (
        ("side", SIDES),
        ("isFrozen", [False, True]),
        ("isCancelOnly", [False, True]),
        ("isAdded", [False, True]),
        ("code", CODE_NAMES),
        ("reason", ["captured", "voided", "expired"]),
    ):
        if name in fields:
            fields[name] = labels[fields[name]]
    return fields


def format_event(event):
    fields = format_fields(EVENT_FIELDS[event[0]], event[1:])
    if event[0] in ("fill", "order_reduced"):
        return {
            "type": event[0],
            "maker" if event[0] == "fill" else "order": fields,
            "remaining": str(event[-1]),
        }
    return {"type": event[0], **fields}


def format_flags(**flags):
    return {name: True for name, is_set in flags.items() if is_set}


def format_seat(state, market, wallet):
    seat = next((seat for seat in state.seats[market] if seat.wallet == wallet), None)
    return seat and {
        **format_fields("#baseFree #baseLocked #quoteFree #quoteLocked", seat[4:8]),
        "cancelAtSlot": seat.cancel_at_slot or None,
        **format_flags(isBaseFrozen=seat.is_base_frozen, isQuoteFrozen=seat.is_quote_frozen),
        "orders": [
            format_fields(
                "#price #quantity sequence #clientOrderId side expirySlot",
                (*order[:4], order.side, order.expiry_slot or None),
            )
            for order in sorted(state.orders[market], key=lambda order: order.sequence)
            if order.quantity and order.wallet == wallet
        ],
    }


def sort_orders(seat):
    return seat and {**seat, "orders": sorted(seat["orders"], key=lambda order: order["sequence"])}


def format_book(state, market):
    levels = [Counter(), Counter()]
    for order in (order for order in state.orders[market] if order.quantity):
        levels[order.side][order.price] += order.quantity
    return {
        name: [
            format_fields("#price #quantity", level)
            for level in sorted(levels[side].items(), reverse=not side)
        ]
        for side, name in enumerate(["bids", "asks"])
    }


def list_wallet_accounts(state, wallet):
    accounts, account = [], state.wallets[wallet].last_account
    while account != NONE:
        accounts.insert(0, account)
        account = state.accounts[account].previous_account
    return accounts


def is_taker(transaction):
    return any(
        name in ("place_order", "place_expiring_order") and arguments[5] != 2
        for name, arguments in list_instructions(transaction)
    )


def is_maker(transaction):
    names = {name for name, _ in list_instructions(transaction)}
    maker_names = {"cancel_order", "reduce_order", "replace_quotes", "place_order", "place_expiring_order"}
    return bool(names) and names <= maker_names and not is_taker(transaction)


def is_immutable_read(method, params):
    """Returns whether a sealed archive answers the read without minContextSlot."""
    return (method == "getBlock" and "height" in params) or method in (
        "getRawBlocks",
        "getHeaders",
        "getReceiptProof",
        "getTransactionStatuses",
        "lookUpTransaction",
        "getGenesisBalance",
    )


def is_malformed(chain_id, data, rules_version):
    try:
        decode_transaction(chain_id, data, rules_version)
    except ValueError:
        return True
    return False


def normalize_state(block):
    """Returns the fields of the block's state that a successor keeps, with each deadline as its remaining
    slots."""

    def count_remaining_slots(slot):
        return max(0, slot - block.header.slot) if slot else None

    state = block.state
    return state._replace(
        holds=[hold._replace(expiry_slot=count_remaining_slots(hold.expiry_slot)) for hold in state.holds],
        seats=[
            [seat._replace(cancel_at_slot=count_remaining_slots(seat.cancel_at_slot)) for seat in seats]
            for seats in state.seats
        ],
        orders=[
            [(*order[:-1], order.side, count_remaining_slots(order.expiry_slot)) for order in orders]
            for orders in state.orders
        ],
        validator_set=None,
        approvals=None,
    )._asdict()


def format_account(state, account):
    return (
        {
            **format_fields("id wallet asset #balance #held", (account, *state.accounts[account])),
            **format_flags(isFrozen=state.accounts[account].status == FROZEN),
        }
        if account < len(state.accounts)
        else None
    )


def get_reference(transaction):
    reference = get_instruction_reference(transaction.name, transaction.arguments) if transaction else b""
    return reference.decode(errors="replace")


def remove_fields(value, *names):
    return {name: field for name, field in value.items() if name not in names}


class Report:
    def __init__(self):
        self.observation_counts, self.violations, self.line = Counter(), defaultdict(list), 0

    def expect_condition(self, check, condition, description, *values):
        self.observation_counts[check] += 1
        if not condition:
            self.violations[check].append(
                f"line {self.line}: " + description.format(*(str(value)[:400] for value in values))
            )
        return condition

    def expect_equal(self, check, subject, actual, expected):
        return self.expect_condition(
            check, actual == expected, "{} is {}, expected {}", subject, actual, expected
        )


def list_clock_faults(events):
    faults = []
    for event in events:
        if event["type"] == "clock_offset":
            faults.append([1000 * event["end"], math.inf, 1000 * event["offset_s"]])
        elif event["type"] == "clock_correction":
            faults[-1][1] = 1000 * event["end"]
    return faults


class Chain:
    """The serial model's results for the blocks that getRawBlocks returned."""

    def __init__(self, events, report, max_height=None, predecessor=None):
        self.predecessor, self.clock_faults = predecessor, list_clock_faults(events)
        self.dropped_keys = {key for event in events for key in event.get("dropped_keys", ())}
        self.end_line = next(
            (event["line"] for event in events if event["type"] == "chain_end"), float("inf")
        )
        genesis_event = next(event for event in events if event["type"] == "genesis")
        self.genesis, raw_blocks, send_times = genesis_event["genesis"], {}, {}
        self.id, model = (
            compute_chain_id(self.genesis),
            Model(b64decode(genesis_event["snapshot"]), self.genesis),
        )
        for event in events:
            if event.get("method") in ("submit", "submitAndWait") or event["type"] == "stream_send":
                send_time = event.get("start", event["end"])
                for entry in map(b64decode, event["params"]["transactions"]):
                    send_times[entry] = min(send_time, send_times.get(entry, send_time))
            if event.get("method") == "getRawBlocks" and "result" in event:
                for height, raw_block in enumerate(event["result"]["value"], event["params"]["firstHeight"]):
                    raw_blocks.setdefault(height, (event["line"], raw_block))
        result = ZERO + self.id + model.compute_state_hash() + ZERO
        report.expect_equal(
            "block_chain",
            "genesis",
            (model.chain_id, result[64:96].hex()),
            (self.id, self.genesis["state_hash"]),
        )
        self.blocks = [
            Block(
                decode_header(struct.pack("<BQ112x", 1, 3)),
                self.id,
                result,
                compute_result_hash(result),
                model.get_state(),
                [],
            )
        ]
        self.by_id, self.by_nonce, self.by_account, self.by_reference = (
            {},
            {},
            defaultdict(list),
            defaultdict(list),
        )
        self.nonce_counts, self.verified_votes, self.code_counts = Counter(), {}, Counter()
        self.has_corruption, self.prunes_history = False, genesis_event.get("prunes_history", True)
        self.node_keys = {
            event["validator"]: bytes.fromhex(event["key"]) for event in events if event["type"] == "node_key"
        }
        self.upgrade_time = next((event["end"] for event in events if event["type"] == "upgrade"), 0)
        self.has_forgeries = any(
            event["type"] == "injection" and event["kind"].endswith("-lane") for event in events
        )
        self.by_trader, self.hold_endings, self.validator_sets = defaultdict(list), {}, [model.validator_set]
        self.rule_counts, self.min_fee = model.rule_counts, model.min_fee
        while len(self.blocks) in raw_blocks and len(self.blocks) != max_height:
            report.line, raw_block = raw_blocks[len(self.blocks)]
            self.replay_block(model, raw_block, send_times, report)
        self.send_times, self.postings = send_times, {}
        self.slots = [block.header.slot for block in self.blocks]
        self.heights_by_id = {block.id: height for height, block in enumerate(self.blocks)}

    def replay_block(self, model, raw_block, send_times, report):
        header_bytes, payload, height, parent = (
            b64decode(raw_block["header"]),
            b64decode(raw_block["payload"]),
            len(self.blocks),
            self.blocks[-1],
        )
        header, block_id, entries = (
            decode_header(header_bytes),
            compute_keyed_hash(self.id, b"\xb1" + header_bytes),
            split_payload(payload),
        )
        report.expect_equal(
            "block_chain",
            f"(height, parent_id, payload hash, slot increases) of block {height}",
            (header.height, header.parent_id, header.payload_hash, header.slot > parent.header.slot),
            (height, parent.id, compute_hash(payload), True),
        )
        report.expect_condition(
            "rules_version",
            header.version >= parent.header.version,
            "block {} lowers the rules version to {}",
            height,
            header.version,
        )
        executions = [
            Execution(height, index, entry, *result, model.order_updates[index])
            for index, (entry, result) in enumerate(
                zip(
                    [*entries, b""],
                    model.execute_block(header.version, header.slot, block_id, entries),
                    strict=False,
                )
            )
        ]
        receipts = [encode_receipt(execution.receipt) for execution in executions]
        result = (
            parent.result_hash
            + block_id
            + model.compute_state_hash()
            + MerkleTree().update_leaves(dict(enumerate(map(compute_hash, receipts))))
        )
        state = model.get_state()
        self.blocks.append(Block(header, block_id, result, compute_result_hash(result), state, executions))
        if state.validator_set != self.validator_sets[-1]:
            self.validator_sets.append(state.validator_set)
        actual_receipts, offset = b64decode(raw_block["receipts"]), 0
        for index, receipt in enumerate(receipts):
            report.expect_equal(
                "serial_execution",
                f"receipt {index} of block {height}",
                actual_receipts[offset : offset + len(receipt)].hex(),
                receipt.hex(),
            )
            offset += len(receipt)
        report.expect_equal(
            "serial_execution",
            f"result of block {height}",
            b64decode(raw_block["result"]).hex(),
            result.hex(),
        )
        if entries:
            totals = [0] * len(state.assets)
            for account in state.accounts:
                totals[account.asset] += account.balance
            for market, seats in zip(state.markets, state.seats, strict=False):
                totals[market.base_asset] += sum(seat.base_free + seat.base_locked for seat in seats)
                totals[market.quote_asset] += sum(seat.quote_free + seat.quote_locked for seat in seats)
            report.expect_equal(
                "supply_conservation",
                f"funds at height {height}",
                totals,
                [asset.supply for asset in state.assets],
            )
            self.check_invariants(state, header, report)
        if header.version >= 5:
            report.expect_condition(
                "block_times",
                parent.header.version < 5 or header.timestamp_ms >= parent.header.timestamp_ms,
                "the time falls at block {}",
                height,
            )
        has_taker, barrier_wallets = False, set()
        for execution in executions:
            transaction, receipt = execution.transaction, execution.receipt
            if transaction and is_maker(transaction) and transaction.wallet not in barrier_wallets:
                report.expect_condition(
                    "maker_priority",
                    not has_taker,
                    "entry {} of block {} is a maker after a taker",
                    execution.index,
                    height,
                )
            elif transaction and (is_taker(transaction) or transaction.name in KEY_CHANGES):
                has_taker |= is_taker(transaction) and transaction.wallet not in barrier_wallets
                barrier_wallets.add(transaction.wallet)
            if execution.entry:
                self.code_counts[CODE_NAMES[receipt.code]] += 1
                # Wallet 1 sends the approvals of validator changes through the command line.
                report.expect_condition(
                    "authorization",
                    execution.entry in send_times
                    or (transaction and transaction.wallet == 1)
                    or (self.has_forgeries and 0 < receipt.code < 100),
                    "no client sent entry {} of block {}",
                    execution.index,
                    height,
                )
            if 0 < receipt.code < 100:
                continue
            for account in {event[1] for event in receipt.events if event[0] in ("fee", "debit", "credit")}:
                self.by_account[account].append(execution)
            for wallet in {
                wallet
                for event in receipt.events
                if event[0] == "fill"
                for wallet in (event[2], transaction.wallet)
            }:
                self.by_trader[wallet].append(execution)
            self.hold_endings.update(
                {(event[1], event[3]): execution for event in receipt.events if event[0] == "hold_closed"}
            )
            if transaction:
                sender = transaction.wallet, is_trade_nonce(transaction.nonce, header.version)
                report.expect_equal(
                    "nonce_order",
                    f"(nonce, is unexpired) of {transaction.id.hex()}",
                    (transaction.nonce, header.slot <= transaction.expiry_slot),
                    (self.get_genesis_nonce(*sender) + self.nonce_counts[sender], True),
                )
                self.nonce_counts[sender] += 1
                self.by_id[transaction.id.hex()] = self.by_nonce[transaction.wallet, transaction.nonce] = (
                    execution
                )
                for reference in list_search_references(execution):
                    self.by_reference[reference].append(execution)

    def select_postings(self, filters, after_height, max_height):
        """Yields the postings that match filters, whose guardian must have a fixed set of wallets."""
        state = self.blocks[-1].state
        wallets = "guardian" in filters and {
            index
            for index, wallet in enumerate(state.wallets)
            if wallet.policy and filters["guardian"] in list_guardians(state.policies[wallet.policy - 1])
        }
        for height in range(after_height + 1, max_height + 1):
            if height not in self.postings:
                self.postings[height] = list_postings(self.blocks[height])
            for posting in self.postings[height]:
                if filters.get("asset", posting["asset"]) == posting["asset"] and (
                    "guardian" not in filters or posting["wallet"] in wallets
                ):
                    yield posting

    def get_genesis_nonce(self, wallet, is_trade):
        state = self.blocks[0].state
        if is_trade:
            return get_trade_sequence(state, wallet).nonce
        return state.wallets[wallet].nonce if wallet < len(state.wallets) else 0

    def is_inherited_nonce(self, wallet, nonce):
        """Returns whether an earlier chain has consumed the nonce."""
        return nonce < self.get_genesis_nonce(wallet, nonce >= FIRST_TRADE_NONCE)

    def check_invariants(self, state, header, report):
        held_amounts = Counter()
        for hold in state.holds:
            held_amounts[hold.source] += hold.amount
        report.expect_condition(
            "invariants",
            all(
                account.balance >= account.held == held_amounts[index]
                for index, account in enumerate(state.accounts)
            ),
            "a held amount at height {} is not backed",
            header.height,
        )
        for seats, orders in (
            zip(state.seats, state.orders, strict=False) if sum(map(len, state.orders)) < 5000 else ()
        ):
            orders = [order for order in orders if order.quantity]
            bids, asks = ([order.price for order in orders if order.side == side] for side in (0, 1))
            report.expect_condition(
                "invariants",
                max(bids, default=0) < min(asks, default=2**64)
                and not any(
                    0 < order.expiry_slot <= header.slot
                    or 0 < seats[order.seat].cancel_at_slot <= header.slot
                    or seats[order.seat].is_base_frozen
                    or seats[order.seat].is_quote_frozen
                    for order in orders
                ),
                "the book at height {} is crossed, or has an expired, suspended or frozen order",
                header.height,
            )

    def format_record(self, execution):
        if execution is None:
            return None
        header, transaction, receipt = (
            self.blocks[execution.height].header,
            execution.transaction,
            execution.receipt,
        )
        return {
            "slot": header.slot,
            "height": header.height,
            "entryIndex": execution.index,
            "wallet": transaction and transaction.wallet,
            "nonce": transaction and transaction.nonce,
            **({"sponsor": transaction.cosigners[0]} if transaction and transaction.is_sponsored else {}),
            "reference": get_reference(transaction),
            "transaction": b64encode(execution.entry).decode(),
            "receipt": {
                "id": receipt.id.hex(),
                "code": CODE_NAMES[receipt.code],
                "index": receipt.index,
                "events": list(map(format_event, receipt.events)),
            },
        }

    def format_block(self, height):
        block = self.blocks[height]
        return {
            "id": block.id.hex(),
            "slot": block.header.slot,
            "height": height,
            "parentId": block.header.parent_id.hex(),
            "stateHash": block.result[64:96].hex(),
            "receiptsHash": block.result[96:].hex(),
            "resultHash": block.result_hash.hex(),
        }


def compute_build_times(blocks, clock_faults):
    """Returns the earliest and the latest time in ms, by the recorder's clock, at which each block was built.

    Both are the header's time, unless a wrong clock can have dated the block. clock_faults lists (start_ms,
    end_ms, offset_ms). Validators accept no block that is dated beyond DATE_TOLERANCE_MS.
    """
    earliest_times, latest_times = [], []
    for block in blocks:
        time_ms, errors = block.header.timestamp_ms, [0]
        for start_ms, end_ms, offset_ms in clock_faults:
            error_ms = max(-DATE_TOLERANCE_MS, min(offset_ms, DATE_TOLERANCE_MS))
            if start_ms + min(error_ms, 0) <= time_ms <= end_ms + max(error_ms, 0):
                errors.append(error_ms)
        # No block is built before its parent.
        earliest_times.append(max([time_ms - max(errors), *earliest_times[-1:]]))
        latest_times.append(time_ms - min(errors))
    return earliest_times, latest_times


class Checker:
    def __init__(self, chain, report, schemas=None):
        self.chain, self.report, self.schemas = chain, report, schemas or {}
        self.node_heights, self.silences = defaultdict(list), []
        self.max_delay, self.injected_faults, self.max_date_lag = (0, -1, 0), set(), (0, 0)
        self.offset_clock_nodes = set()
        self.fresh_reads, self.history_errors, self.repair_states, self.max_lag_seconds = (
            [],
            [],
            defaultdict(list),
            0,
        )
        self.observation_times = {}
        self.expect_condition, self.expect_equal = report.expect_condition, report.expect_equal
        self.finalizations, self.finalized_reads, self.unauthorized_ids, self.subscriptions = (
            [],
            [],
            set(),
            {},
        )
        self.sent_stream_ids, self.block_times, self.height_queries = Counter(), {}, []
        self.streams = defaultdict(
            lambda: {
                "transactions": {},
                "reported": set(),
                "height": 0,
                "is_early": False,
                "retry_sequences": set(),
                "finalized_height": 0,
                "outcome_height": 0,
                "send_times": {},
                "has_refusal": False,
            }
        )

    def check_events(self, events):
        self.earliest_build_times, self.latest_build_times = compute_build_times(
            self.chain.blocks, self.chain.clock_faults
        )
        for event in events:
            self.event = event
            self.report.line = self.event["line"]
            try:
                getattr(self, "check_" + self.event["type"], lambda event: None)(self.event)
            except (KeyError, IndexError, TypeError, ValueError) as error:
                self.expect_condition(
                    "valid_responses", False, "the event cannot be interpreted: {}", repr(error)
                )
        self.check_block_times()
        self.check_payment_dates()
        self.check_silences()
        self.check_fresh_reads()
        self.check_history_errors()
        self.finalizations.sort()
        times = [finalization[0] for finalization in self.finalizations]
        maxima = list(
            itertools.accumulate(
                (finalization[1:] for finalization in self.finalizations), max, initial=(0, 0)
            )
        )
        for start_time, height, line in self.finalized_reads:
            self.report.line = line
            minimum, line = maxima[bisect.bisect_left(times, start_time)]
            self.expect_condition(
                "linearizable_reads",
                height >= minimum,
                "finalized read has height {}, expected at least {} from line {}",
                height,
                minimum,
                line,
            )

    def observe_time(self, value):
        """Checks that a record or block has the same time in every answer, and returns it without that
        field."""
        time_ms, _ = self.block_times.setdefault(value["height"], (value["timestampMs"], self.event["line"]))
        self.expect_equal("block_times", f"time of block {value['height']}", value["timestampMs"], time_ms)
        return remove_fields(value, "timestampMs")

    def check_block_times(self):
        stakes = [validator["stake"] for validator in self.chain.genesis["validators"]]
        slot_ms, heights = self.chain.genesis["slot_duration_ms"], sorted(self.block_times)
        window_size, times = (
            1
            if len(stakes) == 1
            else min(257, max(33, (4 if len(set(stakes)) == 1 else 32) * len(stakes) + 1)),
            [self.block_times[height][0] for height in heights],
        )
        offsets = [
            block.header.timestamp_ms - slot_ms * height for height, block in enumerate(self.chain.blocks)
        ]
        medians = [
            sorted(offsets[height + 1 - window_size : height + 1])[window_size // 2] + slot_ms * height
            if height >= window_size
            else 0
            for height in range(len(offsets))
        ]
        for height, time_ms, previous_time_ms in zip(heights, times, [0, *times], strict=False):
            self.report.line = self.block_times[height][1]
            self.expect_condition(
                "block_times",
                previous_time_ms <= time_ms,
                "block {} has time {}, below the earlier {}",
                height,
                time_ms,
                previous_time_ms,
            )
            if height < len(medians) and self.chain.blocks[height].header.version >= 5:
                self.expect_equal(
                    "block_times",
                    f"time of block {height}",
                    time_ms,
                    self.chain.blocks[height].header.timestamp_ms,
                )
            elif 2 * window_size <= height < len(medians):
                self.expect_equal(
                    "block_times",
                    f"time of block {height}",
                    time_ms,
                    max(medians[height + 1 - window_size : height + 1]),
                )
                if len(self.chain.blocks[height].executions) > 1:
                    lag_ms = self.chain.blocks[height].header.timestamp_ms - time_ms
                    self.max_date_lag = max(self.max_date_lag, (lag_ms, height))
                    self.expect_condition(
                        "payment_dates",
                        -MAX_DATE_LEAD_MS <= lag_ms <= MAX_DATE_LAG_MS,
                        "the entries of block {} are dated {} ms early",
                        height,
                        lag_ms,
                    )
        for time_ms, found_height, context_height, line in self.height_queries:
            self.report.line = line
            index = bisect.bisect_left(times, time_ms)
            minimum, maximum = (
                heights[index - 1] + 1 if index else 0,
                heights[index] if index < len(heights) else float("inf"),
            )
            self.expect_condition(
                "block_times",
                maximum > context_height
                if found_height is None
                else minimum <= found_height <= min(maximum, context_height),
                "findHeight({}) at height {} is {}, expected {} to {}",
                time_ms,
                context_height,
                found_height,
                minimum,
                maximum,
            )

    def check_payment_dates(self):
        """Compares each block's time with the submission of its entries, and with the first answer that
        shows it."""
        confirmation_time = float("inf")
        for block in reversed(self.chain.blocks):
            header = block.header
            confirmation_time = min(
                confirmation_time, self.observation_times.get(header.height, confirmation_time)
            )
            send_time = max(
                (self.chain.send_times.get(execution.entry, 0) for execution in block.executions), default=0
            )
            if header.version >= 5 and send_time:
                lag_ms, lead_ms = (
                    round(1000 * send_time) - header.timestamp_ms,
                    header.timestamp_ms - 1000 * confirmation_time,
                )
                self.max_date_lag = max(self.max_date_lag, (lag_ms, header.height))
                self.expect_condition(
                    "payment_dates",
                    max(lag_ms, lead_ms) <= DATE_TOLERANCE_MS,
                    "block {} is dated {} ms before a submission, and {} ms after its confirmation",
                    header.height,
                    lag_ms,
                    lead_ms,
                )

    def check_schema(self, name, value):
        if name in self.schemas:
            try:
                self.schemas[name](value)
                self.expect_condition("response_schema", True, "")
            except fastjsonschema.JsonSchemaException as error:
                self.expect_condition("response_schema", False, "{}: {}", name, error.message)

    def check_subscription_silence(self, event):
        self.silences.append(event)

    def check_subscription_end(self, event):
        error = event["message"].get("error") or event["message"].get("params", {}).get("error")
        if error:
            self.expect_condition(
                "valid_responses",
                error["data"]["name"] in RETRYABLE_ERRORS - {"internal_error"} | {"slow_consumer"}
                or (self.is_sealed and error["data"]["name"] == "chain_ended"),
                "subscription {} on node {} ended with {}",
                event["name"],
                event["validator"],
                error,
            )

    def check_silences(self):
        """A subscription may be silent only while its node's height at that commitment does not advance."""
        for event in self.silences:
            heights = [
                (time, height)
                for time, height in self.node_heights[event["validator"], event["commitment"]]
                if event["start"] + 0.2 < time < event["end"] - 0.7 and height > event["after_height"]
            ]
            self.report.line = event["line"]
            self.expect_condition(
                "heartbeats",
                len(
                    {
                        int(4 * time)
                        for time, _ in dict((height, (time, height)) for time, height in heights).values()
                    }
                )
                < 10,
                "{} on node {} was silent while it advanced over {}",
                event["name"],
                event["validator"],
                heights[:1] + heights[-1:],
            )

    def check_fresh_reads(self):
        """A read without the field stale must not lack a block that a client saw as confirmed
        MAX_UNMARKED_LAG_SECONDS earlier."""
        observations = sorted(
            item for (_, level), items in self.node_heights.items() if level == "confirmed" for item in items
        )
        maxima = list(itertools.accumulate((height for _, height in observations), max))
        for event in self.fresh_reads:
            index, self.report.line = (
                bisect.bisect_right(maxima, event["result"]["context"]["height"]),
                event["line"],
            )
            lag_seconds = event["start"] - observations[index][0] if index < len(maxima) else 0
            self.max_lag_seconds = max(self.max_lag_seconds, lag_seconds)
            self.expect_condition(
                "staleness",
                lag_seconds < MAX_UNMARKED_LAG_SECONDS,
                "{} on node {} at {} is not marked as stale, although it lags by {} s",
                event["method"],
                event["validator"],
                event["result"]["context"],
                round(lag_seconds, 1),
            )

    def check_history_errors(self):
        """Without pruning, history_unavailable requires that the node reports isRepairing, or restarts,
        near the request."""
        for event in self.history_errors:
            states, self.report.line = self.repair_states[event["validator"]], event["line"]
            first_index, last_index = (
                bisect.bisect_left(states, (event["start"],)),
                bisect.bisect_right(states, (event["end"],)),
            )
            self.expect_condition(
                "history_availability",
                any(is_repairing for _, is_repairing in states[max(0, first_index - 3) : last_index + 3]),
                "{} on node {}, which is not repairing, failed with {}",
                event["method"],
                event["validator"],
                event["error"],
            )

    @property
    def is_sealed(self):
        """Whether the current event is an answer of the sealed archive."""
        return self.event["line"] > self.chain.end_line

    def check_genesis(self, event):
        if not (predecessor := self.chain.predecessor):
            return
        blocks, last_block = self.chain.blocks, predecessor.blocks[-1]
        actual_state = normalize_state(blocks[0])
        for name, expected in normalize_state(last_block).items():
            self.expect_equal("successor", f"{name} of the successor's genesis", actual_state[name], expected)
        last_set = [item for item in predecessor.validator_sets if item.start_slot <= last_block.header.slot][
            -1
        ]
        self.expect_equal(
            "successor",
            "(validators, rules version) of the successor",
            ([member[:2] for member in self.chain.validator_sets[0].members], blocks[1].header.version),
            (
                [
                    member[:2]
                    for member in last_set.members
                    if member.stake and member.key.hex() not in predecessor.dropped_keys
                ],
                last_block.header.version,
            ),
        )
        self.expect_condition(
            "successor",
            blocks[1].header.timestamp_ms >= last_block.header.timestamp_ms,
            "the time falls at the successor's first block",
        )

    def check_chain_end(self, event):
        """Over 1/3 of the stake keeps its disks, so the successor must follow the highest block that any
        node has served."""
        actual, block = event["successor"]["predecessor"], self.chain.blocks[-1]
        self.expect_equal(
            "successor",
            "the predecessor's last block",
            [actual[name] for name in ("chain_id", "height", "slot", "block_id", "result_hash")],
            [
                self.chain.id.hex(),
                block.header.height,
                block.header.slot,
                block.id.hex(),
                block.result_hash.hex(),
            ],
        )
        self.expect_equal(
            "successor",
            "the chain id with --skip-history and reordered sources",
            event["repeated_chain_id"],
            compute_chain_id(event["successor"]).hex(),
        )

    def check_retired_start(self, event):
        self.expect_condition(
            "successor",
            event["status"] and "retire" in event["output"],
            "retired node {} started on the predecessor with status {}: {}",
            event["validator"],
            event["status"],
            event["output"],
        )

    def check_sealed_status(self, item, transaction_id):
        if self.is_sealed:
            status = item["error"]["data"]["name"] if item["status"] == "refused" else item["status"]
            expected = (
                ["executed"]
                if transaction_id in self.chain.by_id
                else ["superseded", "expired", "chain_ended"]
            )
            self.expect_condition(
                "successor",
                status in expected,
                "the sealed archive reports {}, expected one of {}",
                item,
                expected,
            )

    def needs_predecessor(self, method, params):
        """Returns whether only an earlier chain can complete the answer."""
        if not self.chain.predecessor:
            return False
        if method in ("getTransactionByNonce", "lookUpTransaction"):
            key = params.get("key", params)
            return "nonce" in key and self.chain.is_inherited_nonce(key["wallet"], key["nonce"])
        if method == "getHold":
            return self.chain.is_inherited_nonce(
                self.chain.blocks[0].state.accounts[params["from"]].wallet, params["holdId"]
            )
        return method in ("getTransaction", "getReceiptProof", "findTransactions", "getFills")

    def check_injection(self, event):
        self.injected_faults.add(event["fault"])
        self.expect_condition("guard", True, "")

    def is_excused(self, validator, is_dissent):
        """Node 0 may lie after the fault byzantine, and a bug in the auditor makes a correct validator
        dissent."""
        return (validator == 0 and "byzantine" in self.injected_faults) or (
            is_dissent and "halting-bug" in self.injected_faults
        )

    def check_start(self, event):
        self.repair_states[event["validator"]].append((event["end"], True))

    def check_note(self, event):
        """A live corruption is found by a read, and may be repaired before the next getStatus."""
        if event["text"].startswith("corrupt"):
            self.chain.has_corruption = True

    def check_evidence(self, event):
        name = re.sub(r"^former-\d+-", "", event["name"])
        self.expect_condition(
            "false_accusations",
            self.is_excused(int(name.split("-")[1]), "double" not in name),
            "validator {} stores {}",
            event["validator"],
            event["name"],
        )

    def check_incident(self, event):
        self.expect_condition(
            "false_alarms",
            self.injected_faults and event["name"].endswith(".incident"),
            "node {} wrote {}: {}",
            event["validator"],
            event["name"],
            event["content"],
        )

    def check_clock_offset(self, event):
        self.offset_clock_nodes.add(event["validator"])

    def check_health(self, event):
        state, counters, validator = event["health"]["state"], event["counters"], event["validator"]
        # One wrong clock and one stopped validator leave no quorum for a block's time.
        lacks_clock_quorum = self.offset_clock_nodes and "blocks stay empty" in str(event["health"])
        self.expect_condition(
            "false_alarms",
            state not in ("suspended", "inconsistent")
            and (state != "wrong_clock" or validator in self.offset_clock_nodes or lacks_clock_quorum)
            and not any(map(counters.get, ("served_check_mismatches", "rpc_contradictions")))
            and (self.injected_faults or (state != "halted" and not counters.get("vetoes"))),
            "validator {} reports {} and {}",
            validator,
            event["health"],
            counters,
        )
        if event["is_final"]:
            self.expect_condition(
                "recovery",
                state == "ready",
                "validator {} reports {} at the end of the run",
                validator,
                event["health"],
            )

    def check_status(self, event, status):
        blocks = self.chain.blocks
        self.repair_states[event["validator"]].append((event["end"], bool(status.get("isRepairing"))))
        if self.chain.end_line < float("inf"):
            self.expect_condition(
                "successor",
                status["confirmedHeight"] < len(blocks),
                "the successor lacks the confirmed height {}",
                status["confirmedHeight"],
            )
        if status["confirmedHeight"] < len(blocks):
            for level in ("confirmed", "finalized"):
                self.observe_block(
                    {"slot": status[level + "Slot"], "height": status[level + "Height"]}, level == "finalized"
                )
                self.node_heights[event["validator"], level].append((event["end"], status[level + "Height"]))
            if status["confirmedHeight"]:
                self.expect_equal(
                    "rules_version",
                    f"rulesVersion at height {status['confirmedHeight']}",
                    status["rulesVersion"],
                    blocks[status["confirmedHeight"]].header.version,
                )
        false_findings = [
            finding
            for finding in status["node"].get("findings", ())
            if (
                finding["condition"] in ("equivocating", "dissenting", "vetoing")
                and not (finding["condition"] == "vetoing" and self.injected_faults)
                and not self.is_excused(finding["validator"], finding["condition"] == "dissenting")
            )
            or (finding["condition"] == "down" and event.get("is_final"))
        ]
        self.expect_equal(
            "false_accusations",
            f"the list of false findings of validator {event['validator']}",
            false_findings,
            [],
        )

    def check_staleness(self, event, value, height):
        method, stale = event["method"], event["result"].get("stale")
        if self.is_sealed:
            has_marker = "minContextSlot" in event["params"] and stale and stale["cause"] == "ended"
            self.expect_condition(
                "staleness",
                has_marker or is_immutable_read(method, event["params"]),
                "the sealed archive answered {} {} with stale {}",
                method,
                event["params"],
                stale,
            )
            return
        is_absent = (
            (value is None and method != "getGenesisBalance")
            or (method == "getHold" and not any(value.values()))
            or (
                method in PAGE_METHODS
                and not value["items"]
                and event["params"].get("maxHeight", height + 1) > height
            )
        )
        if not stale and event["result"]["context"]["commitment"] == "confirmed":
            self.fresh_reads.append(event)
        if is_absent:
            self.expect_condition(
                "absence", not stale, "{} {} reports an absence with stale {}", method, event["params"], stale
            )
        if (
            stale
            and method in STATE_METHODS
            and "minContextSlot" not in event["params"]
            and "maxHeight" not in event["params"]
        ):
            # A node that became stale during the request took no quorum round, so it may lag by the
            # unmarked time.
            self.finalized_reads.append((event["start"] - MAX_UNMARKED_LAG_SECONDS, height, event["line"]))

    def check_set_proofs(self, params, proofs):
        for number, encoded in enumerate(proofs, params["firstNumber"]):
            reader = Reader(b64decode(encoded)[1:])
            validator_set, (state, assets_root, approvals_hash, count) = (
                read_set(reader),
                reader.read_fields("204s32s32sI"),
            )
            results = [reader.read_bytes(128) for _ in range(count)]
            vote, sets = (
                self.verify_confirmation(b64encode(reader.data[reader.offset :]).decode()),
                self.chain.validator_sets,
            )
            self.expect_condition(
                "set_proofs",
                vote
                and sets[number] == validator_set
                and sets[number - 1].start_slot <= vote.slot < validator_set.start_slot
                and state[100:132]
                == compute_hash(
                    b"mesa-validators" + assets_root + approvals_hash + compute_set_hash(validator_set)
                )
                and compute_hash(b"mesa-state" + state) == results[0][64:96]
                and compute_result_hash(results[-1]) == vote.root_result_hash
                and all(
                    child[:32] == compute_result_hash(parent) for parent, child in itertools.pairwise(results)
                ),
                "the proof of set {} is invalid",
                number,
            )

    def check_validators(self, value, block):
        latest = block.state.validator_set
        expected = (
            [latest, None]
            if block.header.slot >= latest.start_slot
            else [self.chain.validator_sets[latest.number - 1], latest]
        )
        self.expect_equal(
            "validator_sets",
            f"getValidators at height {block.header.height}",
            [
                item
                and (
                    item["number"],
                    item["hash"],
                    item["startSlot"],
                    [(member["key"], int(member["stake"])) for member in item["members"]],
                )
                for item in (value["current"], value.get("next"))
            ],
            [
                item
                and (
                    item.number,
                    compute_set_hash(item).hex(),
                    item.start_slot,
                    [(member.key.hex(), member.stake) for member in item.members if member.stake],
                )
                for item in expected
            ],
        )
        if not expected[1]:
            self.expect_equal(
                "validator_sets",
                "approvals",
                [member.get("approval") for member in value["current"]["members"]],
                [
                    None if digest == ZERO else digest.hex()
                    for (digest, _), member in zip(block.state.approvals, latest.members, strict=False)
                    if member.stake
                ],
            )

    def check_past_balances(self, params, value, height):
        state, past_accounts = (
            self.chain.blocks[height].state,
            self.chain.blocks[params["height"]].state.accounts,
        )
        self.expect_condition(
            "past_balances",
            value and params["height"] <= height,
            "getBalancesAtHeight {} at height {} is {}",
            params,
            height,
            value,
        )
        for wallet, item in zip(params["wallets"], value, strict=False):
            # Each wallet is read from its own view, which may be later than the context and list further
            # accounts.
            final_state = self.chain.blocks[-1].state
            required, permitted = (
                [
                    account
                    for account in list_wallet_accounts(view, wallet)
                    if params.get("asset", view.accounts[account].asset) == view.accounts[account].asset
                ]
                if wallet < len(view.wallets)
                else None
                for view in (state, final_state)
            )
            accounts = item and sorted(account["id"] for account in item)
            self.expect_condition(
                "past_balances",
                required is None if item is None else set(required or ()) <= set(accounts) <= set(permitted),
                "wallet {} has accounts {} at height {}, expected {}",
                wallet,
                accounts,
                height,
                required,
            )
            for account in item or ():
                self.expect_equal(
                    "past_balances",
                    f"balance of account {account['id']} at height {params['height']}",
                    int(account["balance"]),
                    past_accounts[account["id"]].balance if account["id"] < len(past_accounts) else 0,
                )

    def check_hold(self, params, value, height):
        key = params["from"], params["holdId"]
        hold = next(
            (
                hold
                for hold in self.chain.blocks[height].state.holds
                if hold.amount and (hold.source, hold.hold_id) == key
            ),
            None,
        )
        self.expect_equal(
            "hold_lookups",
            f"hold {key} at height {height}",
            value["hold"],
            hold and format_fields(EVENT_FIELDS["hold_placed"], hold),
        )
        if self.chain.predecessor:
            self.expect_condition(
                "absence",
                key not in self.chain.predecessor.hold_endings,
                "hold {} has no ending, but it ended on the predecessor",
                key,
            )
        ending = self.chain.hold_endings.get(key)
        self.compare_record(
            "hold_lookups", value["ending"], ending if ending and ending.height <= height else None
        )

    def check_lookup(self, params, value, context):
        key = params.get("key")
        if not key:
            transaction = decode_transaction(self.chain.id, b64decode(params["transaction"]))
            key = {
                "id": transaction.id.hex(),
                "wallet": transaction.wallet,
                "nonce": transaction.nonce,
                "expirySlot": transaction.expiry_slot,
            }
        consumer = self.chain.by_nonce.get((key["wallet"], key["nonce"]))
        if consumer and consumer.height <= context["height"]:
            expected = "executed" if consumer.receipt.id.hex() == key["id"] else "superseded"
        elif self.chain.is_inherited_nonce(key["wallet"], key["nonce"]):
            expected = "history_unavailable"
        else:
            expected = (
                "expired"
                if context["slot"] >= key["expirySlot"]
                else "refused"
                if self.is_sealed
                else "pending"
            )
        self.check_sealed_status(value, key["id"])
        self.expect_equal(
            "lookup_verdicts",
            f"lookup of {key} at {context}",
            (value["id"], value["status"]),
            (key["id"], expected),
        )
        if value["status"] == "executed":
            self.compare_record("lookup_verdicts", value, self.chain.by_id.get(key["id"]))

    def check_signed_height(self, event, value, context):
        block_id, is_finalized = self.chain.blocks[context["height"]].id, context["commitment"] == "finalized"
        digest = compute_keyed_hash(
            self.chain.id,
            bytes.fromhex(event["params"]["nonce"])
            + struct.pack("<BQ", is_finalized, context["height"])
            + block_id,
        )
        self.expect_condition(
            "signed_heights",
            value["blockId"] == block_id.hex()
            and (is_finalized or not event["result"].get("stale"))
            and verify_signature(
                self.chain.node_keys[event["validator"]],
                build_signed_message(9, digest),
                bytes.fromhex(value["signature"]),
            ),
            "the signed height {} of node {} is invalid or stale",
            event["result"],
            event["validator"],
        )

    def check_unauthorized(self, event):
        self.unauthorized_ids.add(event["id"])
        self.expect_condition(
            "authorization",
            event["id"] not in self.chain.by_id,
            "unauthorized transaction {} executed",
            event["id"],
        )

    def check_exit(self, event):
        self.expect_condition(
            "removal" if event["status"] == 0 else "recovery",
            event["status"] == 0 and event["is_leaving"],
            "validator {} exited with status {}: {}",
            event["validator"],
            event["status"],
            event["log_tail"],
        )

    def check_missing_exit(self, event):
        self.expect_condition(
            "removal",
            False,
            "removed validator {} still runs 4,000 blocks after the start of the next set",
            event["validator"],
        )

    def check_stream_stall(self, event):
        self.expect_condition(
            "pending_retries",
            self.streams[event["connection"]]["has_refusal"] or self.is_excused(event["validator"], False),
            "sequences {} of connection {} to validator {} are pending for 2,500 blocks",
            event["sequences"][:5],
            event["connection"],
            event["validator"],
        )

    def check_recovery(self, event):
        self.expect_condition(
            "recovery",
            not event["lagging"],
            "{} s after {}, lagging validators: {}",
            round(event["duration"]),
            event["description"],
            event["lagging"],
        )

    def check_private_call(self, event):
        violations = list(list_access_violations(self.chain, event))
        self.expect_condition(
            "access_control",
            not violations,
            "{} gave {} to wallet {} for {}",
            event["method"],
            violations,
            event["viewer"],
            event["params"],
        )

    def check_store_audit(self, event):
        self.expect_condition(
            "store_audit",
            event["status"] == 0,
            "mesa audit exited with {}: {}",
            event["status"],
            event["output"],
        )

    def check_chain_read(self, event):
        self.expect_equal(
            "history_repair",
            f"last readable height of validator {event['validator']}",
            event["height"],
            event["expected_height"],
        )

    def observe_block(self, position, is_finalized):
        """Checks that the (slot, height) in position is on the chain, and records a finalization."""
        height, blocks = position["height"], self.chain.blocks
        if not self.expect_equal(
            "block_agreement",
            f"slot of height {height}",
            position["slot"],
            blocks[height].header.slot if height < len(blocks) else None,
        ):
            return False
        self.observation_times.setdefault(height, self.event["end"])
        if is_finalized and height:
            self.finalizations.append((self.event["end"], height, self.event["line"]))
            if height + FINALITY_DEPTH < len(blocks):
                lead_time = self.earliest_build_times[height + FINALITY_DEPTH] / 1000 - self.event["end"]
                self.expect_condition(
                    "commitment_depth",
                    lead_time < CLOCK_TOLERANCE_SECONDS,
                    "height {} was finalized {} s before its 32nd descendant was built",
                    height,
                    lead_time,
                )
        return True

    def compare_record(self, check, record, execution):
        expected = self.chain.format_record(execution)
        if self.event.get("method") == "findTransactions":
            expected["reference"] = self.event["params"]["reference"]
        self.expect_equal(
            check,
            "record",
            record and remove_fields(self.observe_time(record), "commitment", "status", "id"),
            expected,
        )
        if record:
            self.observe_block(record, record["commitment"] == "finalized")
            if (
                self.event.get("method") not in (None, "submit")
                and self.event["params"].get("commitment", "finalized") == "finalized"
            ):
                self.expect_equal(
                    "read_context", "commitment of the record", record["commitment"], "finalized"
                )

    def compare_status(self, status, transaction_id, wallet, nonce, expiry_slot, context=None):
        consumer = self.chain.by_nonce.get((wallet, nonce))
        if status == "superseded":
            self.expect_condition(
                "final_statuses",
                consumer and consumer.receipt.id.hex() != transaction_id,
                "{} is superseded, but no other transaction consumed nonce {} of wallet {}",
                transaction_id,
                nonce,
                wallet,
            )
        elif status == "expired":
            self.expect_condition(
                "final_statuses",
                transaction_id not in self.chain.by_id and expiry_slot <= self.chain.blocks[-1].header.slot,
                "{} with expiry slot {} is expired, but it executed or still can",
                transaction_id,
                expiry_slot,
            )
        if context and status in ("superseded", "expired") and context["height"] < len(self.chain.blocks):
            self.expect_condition(
                "final_statuses",
                consumer and consumer.height <= context["height"]
                if status == "superseded"
                else expiry_slot <= context["slot"],
                "{} is {} before that is certain at {}",
                transaction_id,
                status,
                context,
            )

    def check_refusal(self, error, transaction):
        """A refusal that blames the request must be true of some state within 3,000 blocks before the
        response."""
        name, chain = error["data"]["name"], self.chain
        is_expected = (
            name in RETRYABLE_ERRORS - {"internal_error"} | NONCE_ERRORS
            or transaction.id.hex() in self.unauthorized_ids
            or (self.is_sealed and name == "chain_ended")
        )
        if not is_expected:
            height = bisect.bisect_right(self.earliest_build_times, 1000 * self.event["end"] + 50)
            units, account = (
                count_fee_units(
                    transaction.length, len(transaction.cosigners), transaction.name, transaction.arguments
                ),
                transaction.fee_account,
            )
            predicate = {
                "malformed": lambda block: (
                    "needs rules version" in error["message"]
                    and is_malformed(chain.id, transaction.data, block.header.version)
                ),
                "expired": lambda block: block.header.slot >= transaction.expiry_slot,
                "unauthorized_key": lambda block: (
                    not has_authorized_keys(block.state, transaction, block.header.version)
                ),
                "approval_required": lambda block: (
                    not has_approvals(block.state, transaction, block.header.version)
                ),
                "fee_too_low": lambda block: (
                    transaction.fee < block.state.min_fee * units == int(error["data"]["expected"])
                ),
                # 200 bounds the fees of one payer's pending transactions.
                "fee_unaffordable": lambda block: (
                    block.state.accounts[account].held
                    and block.state.accounts[account].balance - block.state.accounts[account].held < 200
                ),
            }.get(name, lambda block: False)
            last_height = next(
                (
                    block.header.height
                    for block in reversed(chain.blocks[max(0, height - 3000) : height + 2])
                    if account < len(block.state.accounts) and predicate(block)
                ),
                None,
            )
            is_expected = last_height is not None
            if (
                is_expected
                and self.event["type"] == "call"
                and last_height + 1 + FINALITY_DEPTH < len(chain.blocks)
            ):
                age_seconds = (
                    self.event["start"] - self.latest_build_times[last_height + 1 + FINALITY_DEPTH] / 1000
                )
                self.expect_condition(
                    "stale_refusals",
                    age_seconds < MAX_UNMARKED_LAG_SECONDS,
                    "node {} refused {} with {}, which has been false for {} s",
                    self.event["validator"],
                    transaction.id.hex(),
                    name,
                    round(age_seconds, 1),
                )
            if is_expected and name == "expired" and transaction.id.hex() in chain.by_id:
                self.expect_condition(
                    "final_statuses",
                    False,
                    "executed transaction {} is refused as expired",
                    transaction.id.hex(),
                )
        self.expect_condition(
            "valid_responses",
            is_expected,
            "valid transaction {} was refused with {}",
            transaction.id.hex(),
            error,
        )

    def check_error(self, event):
        name, method, params = event["error"]["data"]["name"], event["method"], event["params"]
        self.check_schema("RpcError", event["error"])
        if self.is_sealed and name == "chain_ended":
            self.expect_condition(
                "valid_responses",
                "minContextSlot" not in params and not is_immutable_read(method, params),
                "the sealed archive refused {} {}",
                method,
                params,
            )
            return
        is_permanent = event["error"]["data"].get("isPermanent")
        if is_permanent:
            # No chain of this harness has wrong clocks on 1/3 of its stake.
            self.expect_condition(
                "history_availability",
                self.needs_predecessor(method, params)
                or (method in ("getFills", "getHold") and self.chain.blocks[1].header.version < 3),
                "{} on node {} failed permanently with {}",
                method,
                event["validator"],
                event["error"],
            )
        elif (
            name == "history_unavailable"
            and not self.chain.prunes_history
            and not self.chain.has_corruption
            and "no stored confirmation" not in event["error"]["message"]
        ):
            self.history_errors.append(event)
        if method in ("getStatus", "getGenesis"):
            self.expect_condition("status_availability", False, "{} failed with {}", method, event["error"])
        may_be_missing = method in ("getBlock", "getWallet", "getReceiptProof", "getBalancesAtHeight")
        is_unsupported = (method, name) == ("getSignedHeight", "method_not_found") and event[
            "validator"
        ] not in self.chain.node_keys
        self.expect_condition(
            "valid_responses",
            name in RETRYABLE_ERRORS - {"internal_error"}
            or (name == "not_found" and may_be_missing)
            or is_unsupported,
            "{} {} on node {} failed with {}",
            method,
            params,
            event["validator"],
            event["error"],
        )
        if (name == "not_found" and may_be_missing) or (is_permanent and "id" in params):
            # The error has no context, so the read's height is bounded by the height that creates the object.
            if method == "getWallet":
                height = bisect.bisect_right(
                    self.chain.blocks, params["wallet"], key=lambda block: len(block.state.wallets)
                )
            elif method in ("getBlock", "getBalancesAtHeight"):
                height = params.get("height", 0)
            else:
                height = (
                    self.chain.by_id[params["id"]].height
                    if params["id"] in self.chain.by_id
                    else len(self.chain.blocks)
                )
            if height < len(self.chain.blocks) and "minContextSlot" in params:
                self.expect_condition(
                    "absence",
                    self.chain.blocks[height].header.slot > params["minContextSlot"],
                    "{} {} is not_found",
                    method,
                    params,
                )
            elif height < len(self.chain.blocks) and params.get("commitment") == "finalized":
                self.finalized_reads.append((event["start"], height - 1, event["line"]))

    def check_call(self, event):
        if "error" in event:
            self.check_error(event)
        if event.get("expects_history"):
            self.expect_condition(
                "history_repair",
                event.get("error", {}).get("code") not in (2005, -32603),
                "after its repair, node {} answers {} with {}",
                event["validator"],
                event["method"],
                event.get("error"),
            )
        if "result" not in event:
            return
        method, params, context, value, chain = (
            event["method"],
            event["params"],
            event["result"]["context"],
            event["result"]["value"],
            self.chain,
        )
        self.check_schema(method, event["result"])
        if method in ("getStatus", "getGenesis"):
            self.expect_equal("status_availability", "chain id", value["chainId"], chain.id.hex())
        if method == "getStatus":
            return self.check_status(event, value)
        if method == "getSetProofs":
            return self.check_set_proofs(params, value)
        if method == "getGenesis":
            return self.expect_equal(
                "snapshot_reads",
                f"minFee at {context}",
                int(value["minFee"]),
                chain.blocks[context["height"]].state.min_fee,
            )
        if method == "submitAndWait" and "timeoutMs" in params:
            self.expect_condition(
                "wait_duration",
                event["end"] - event["start"] >= params["timeoutMs"] / 1000 - 0.002
                or all(item["status"] not in ("pending", "unknown") for item in value),
                "submitAndWait returned {} before its timeout",
                [item["status"] for item in value],
            )
        if method in ("submit", "submitAndWait"):
            self.expect_equal("valid_responses", "result count", len(value), len(params["transactions"]))
            for item, encoded in zip(value, params["transactions"], strict=False):
                transaction = decode_transaction(chain.id, b64decode(encoded))
                self.expect_equal("valid_responses", "transaction id", item["id"], transaction.id.hex())
                self.check_sealed_status(item, item["id"])
                if item["status"] == "executed":
                    self.compare_record("confirmed_durability", item, chain.by_id.get(item["id"]))
                elif item["status"] == "refused":
                    self.check_refusal(item["error"], transaction)
                self.compare_status(item["status"], item["id"], *transaction[1:4], context)
            return
        if method == "getRawBlocks":
            for height, raw_block in enumerate(value, params["firstHeight"]):
                self.compare_raw_block(height, raw_block)
            if context["height"] >= len(chain.blocks):
                return
        commitment, height = params.get("commitment", "finalized"), context["height"]
        self.expect_condition(
            "read_context",
            context["commitment"] == commitment and context["slot"] >= params.get("minContextSlot", 0),
            "context is {} for {}",
            context,
            params,
        )
        if commitment == "finalized" and "minContextSlot" not in params:
            self.finalized_reads.append((event["start"], height, event["line"]))
        if not self.observe_block(context, context["commitment"] == "finalized"):
            return
        self.check_staleness(event, value, height)
        self.node_heights[event["validator"], commitment].append((event["end"], height))
        if method == "lookUpTransaction":
            self.check_lookup(params, value, context)
        elif method == "getSignedHeight":
            self.check_signed_height(event, value, context)
        elif method == "findHeight":
            self.height_queries.append((params["timestampMs"], value, height, event["line"]))
        elif method == "getValidators":
            self.check_validators(value, chain.blocks[height])
        elif method == "getBalancesAtHeight":
            self.check_past_balances(params, value, height)
        elif method == "getHold":
            self.check_hold(params, value, height)
        elif method in ("getTransaction", "getTransactionByNonce"):
            execution = (
                chain.by_id.get(params["id"])
                if "id" in params
                else chain.by_nonce.get((params["wallet"], params["nonce"]))
            )
            if chain.predecessor and value is None:
                is_inherited = (
                    params["id"] in chain.predecessor.by_id
                    if "id" in params
                    else chain.is_inherited_nonce(params["wallet"], params["nonce"])
                )
                self.expect_condition(
                    "absence",
                    not is_inherited,
                    "{} {} is null, but it executed on an earlier chain",
                    method,
                    params,
                )
            self.compare_record(
                "transaction_lookups",
                value,
                execution if execution and (value or execution.height <= height) else None,
            )
        elif method == "getTransactionStatuses":
            for item, query in zip(value, params["transactions"], strict=True):
                execution = chain.by_id.get(query["id"])
                self.check_sealed_status(item, query["id"])
                if item["status"] == "executed":
                    self.compare_record("confirmed_durability", item, execution)
                elif item["status"] != "refused":
                    self.expect_condition(
                        "transaction_lookups",
                        not execution or execution.height > height,
                        "executed {} has status {}",
                        query,
                        item,
                    )
                    if event.get("expects_final") and query["expirySlot"] < context["slot"]:
                        self.expect_condition(
                            "final_statuses",
                            item["status"] in ("expired", "superseded"),
                            "{} has status {} at {}",
                            query,
                            item,
                            context,
                        )
                self.compare_status(
                    item["status"], query["id"], query["wallet"], query["nonce"], query["expirySlot"], context
                )
        elif method in PAGE_METHODS:
            self.compare_page(params, value, height)
        elif method == "getPostings":
            self.compare_posting_page(params, value, height)
        elif method == "getHeaders":
            blocks = chain.blocks[params["firstHeight"] : height + 1][: params["limit"]]
            self.expect_equal(
                "block_agreement",
                f"headers for {params}",
                [decode_header(b64decode(item)) for item in value],
                [block.header for block in blocks],
            )
        elif method == "getStateProof":
            self.verify_state_proof(params["account"], value, chain.blocks[height])
        elif method in ("getAccountProof", "getAccountListProof", "getReceiptProof"):
            self.verify_proof(params, value)
        elif method == "getBlock":
            self.expect_equal(
                "block_agreement",
                "block",
                self.observe_time(value),
                chain.format_block(params.get("height", height)),
            )
        elif method != "getRawBlocks":
            if method == "getWallet":
                value = {**value, "accounts": sorted(value["accounts"], key=lambda account: account["id"])}
            elif method == "getHolds":
                value = sorted(value["items"], key=lambda hold: (hold["from"], hold["holdId"]))
            elif method == "getOrders":
                value = sort_orders(value)
            self.expect_equal(
                "snapshot_reads",
                f"{method} at height {height}",
                value,
                self.compute_read(method, params, chain.blocks[height]),
            )

    def compute_read(self, method, params, block):
        state = block.state
        if method == "getSlot":
            return block.header.slot
        if method == "getBalance":
            return format_account(state, params["account"])
        if method == "getGenesisBalance":
            return (format_account(self.chain.blocks[0].state, params["account"]) or {}).get("balance")
        if method == "getBalances":
            return [format_account(state, account) for account in params["accounts"]]
        if method == "getNonces":
            return [
                state.wallets[wallet].nonce if wallet < len(state.wallets) else None
                for wallet in params["wallets"]
            ]
        if method == "getWallet":
            wallet = state.wallets[params["wallet"]]
            policy = state.policies[wallet.policy - 1] if wallet.policy else None
            sequence = get_trade_sequence(state, params["wallet"])
            return {
                **format_flags(isTradeKeyGranted=sequence.is_granted),
                **({"tradeNonce": sequence.nonce} if sequence.nonce != FIRST_TRADE_NONCE else {}),
                "id": params["wallet"],
                "key": wallet.key.hex(),
                "tradeKey": None if wallet.trade_key == ZERO else wallet.trade_key.hex(),
                "nonce": wallet.nonce,
                "accounts": [
                    format_account(state, account)
                    for account in list_wallet_accounts(state, params["wallet"])
                ],
                **(
                    {
                        "policy": {
                            "guardians": list_guardians(policy),
                            "threshold": policy.threshold,
                            "requiresApproval": bool(policy.requires_approval),
                        }
                    }
                    if policy and policy.threshold
                    else {}
                ),
            }
        if method == "findWallets":
            return {
                "items": [
                    index for index, wallet in enumerate(state.wallets) if wallet.key.hex() == params["key"]
                ],
                "nextCursor": None,
            }
        if method == "getMarkets":
            return [
                {
                    **format_fields("id baseAsset quoteAsset #tickSize #lotSize", (index, *market)),
                    **format_flags(isCancelOnly=market.is_cancel_only),
                }
                for index, market in enumerate(state.markets)
            ]
        if method == "getAssets":
            return [
                {
                    **format_fields(
                        "id issuer decimals #supply symbol",
                        (index, *asset[:2], asset.supply, asset.symbol.rstrip(b"\0").decode()),
                    ),
                    **format_flags(isFreezable=asset.is_freezable),
                }
                for index, asset in enumerate(state.assets)
            ]
        if method == "getHolds":
            holds = [hold for hold in state.holds if hold.amount and params["account"] in hold[:2]]
            return [
                format_fields(EVENT_FIELDS["hold_placed"], hold)
                for hold in sorted(holds, key=lambda hold: (hold.source, hold.hold_id))
            ]
        if method == "getBook":
            return {
                name: levels[: params.get("depth", 100)]
                for name, levels in format_book(state, params["market"]).items()
            }
        return format_seat(state, params["market"], params["wallet"])

    def compare_page(self, params, page, height):
        executions = (
            self.chain.by_account[params["account"]]
            if "account" in params
            else (
                self.chain.by_trader[params["wallet"]]
                if "wallet" in params
                else self.chain.by_reference[params["reference"].encode()]
            )
        )
        check = "fill_pages" if "wallet" in params else "history_pages"
        is_ascending, after = params.get("oldestFirst"), tuple(self.event.get("after", ()))
        expected = [
            execution
            for execution in executions
            if params.get("minHeight", 0) <= execution.height <= min(height, params.get("maxHeight", height))
            and (not after or (execution[:2] > after if is_ascending else execution[:2] < after))
        ][:: 1 if is_ascending else -1]
        if self.chain.predecessor and "account" in params and "minHeight" not in params:
            self.expect_equal(
                check,
                f"previousChainId for {params}",
                page.get("previousChainId"),
                self.chain.predecessor.id.hex(),
            )
        if page["nextCursor"] is not None:
            expected = expected[: len(page["items"])]
        self.expect_equal(
            check,
            f"positions for {params}",
            [(item["height"], item["entryIndex"]) for item in page["items"]],
            [execution[:2] for execution in expected],
        )
        for item, execution in zip(page["items"], expected, strict=False):
            self.compare_record(check, item, execution)

    def compare_postings(self, check, subject, actual_postings, expected_postings):
        for actual, expected in itertools.zip_longest(
            map(self.observe_time, actual_postings), expected_postings
        ):
            if not self.expect_equal(check, f"a posting of {subject}", actual, expected):
                break

    def compare_guardian_fields(self, check, filters, value):
        """Checks that a page or notification with a guardian filter has completeAfterHeight 0 and no
        newCustomers. A node of an earlier release may answer otherwise."""
        if "guardian" in filters and self.event["start"] > self.chain.upgrade_time:
            self.expect_equal(
                check,
                f"(completeAfterHeight, newCustomers) for {filters}",
                (value.get("completeAfterHeight"), value.get("newCustomers")),
                (0, None),
            )

    def compare_posting_page(self, params, page, height):
        self.compare_guardian_fields("posting_pages", params, page)
        postings = (
            posting
            for posting in self.chain.select_postings(
                params, params["afterHeight"], min(height, params.get("maxHeight", height))
            )
            if [posting["height"], posting["entryIndex"], posting["eventIndex"]] > self.event.get("after", [])
        )
        count = None if page.get("nextCursor") is None else len(page["items"])
        self.compare_postings("posting_pages", params, page["items"], itertools.islice(postings, count))

    def verify_confirmation(self, encoded):
        """Returns the vote, after checking its signatures and that it names the model's results."""
        chain = self.chain
        if encoded not in chain.verified_votes:
            try:
                # Signatures are verified once per vote; another signer set for a verified vote is checked
                # for its stake only.
                data = b64decode(encoded)
                vote = decode_confirmation(
                    chain.id, chain.validator_sets, data, data[:136] not in chain.verified_votes
                )
            except ValueError as error:
                self.expect_condition("quorum_signatures", False, "{}", error)
                return None
            chain.verified_votes[encoded] = chain.verified_votes[data[:136]] = vote
        vote = chain.verified_votes[encoded]
        if vote.slot <= chain.blocks[-1].header.slot:
            height, root_height = (
                chain.heights_by_id.get(vote.block_id),
                chain.heights_by_id.get(vote.root_id),
            )
            if self.expect_condition(
                "quorum_signatures",
                None not in (height, root_height)
                and (vote.result_hash, vote.root_result_hash)
                == (chain.blocks[height].result_hash, chain.blocks[root_height].result_hash),
                "the vote at slot {} differs from the model",
                vote.slot,
            ):
                self.expect_condition(
                    "commitment_depth",
                    root_height == 0 or height - root_height >= FINALITY_DEPTH,
                    "height {} has root {}",
                    height,
                    root_height,
                )
        return vote

    def compare_raw_block(self, height, raw_block):
        if height < len(self.chain.blocks):
            block = self.chain.blocks[height]
            self.expect_equal(
                "block_agreement",
                f"(header, payload hash, result, receipts) of block {height}",
                (
                    decode_header(b64decode(raw_block["header"])),
                    bytes.fromhex(raw_block.get("payloadHash", ""))
                    or compute_hash(b64decode(raw_block["payload"])),
                    b64decode(raw_block["result"]),
                    b64decode(raw_block["receipts"]),
                ),
                (
                    block.header,
                    block.header.payload_hash,
                    block.result,
                    b"".join(encode_receipt(execution.receipt) for execution in block.executions),
                ),
            )
        if raw_block["confirmation"]:
            self.verify_confirmation(raw_block["confirmation"])

    def verify_catalog(self, catalog, state, block):
        reader = Reader(catalog)
        assets, markets = (
            [reader.read_bytes(length) for _ in range(reader.read_fields("I")[0])] for length in (32, 104)
        )
        assets_root, tail = (
            MerkleTree().update_leaves(dict(enumerate(leaves)))
            for leaves in (assets, map(compute_hash, markets))
        )
        policies, has_governance = reader.read_fields("36sB")
        if has_governance:
            assets_root = compute_hash(b"mesa-validators" + assets_root + reader.read_bytes(64))
        if any(policies[:4]):
            tail = compute_hash(b"mesa-policies" + tail + policies)
        self.expect_equal(
            "proofs",
            f"(assets, markets, their roots, length) of the catalog at height {block.header.height}",
            (assets, [market[:32] for market in markets], assets_root, tail, reader.offset),
            (
                list(map(encode_record, block.state.assets)),
                list(map(encode_record, block.state.markets)),
                state[100:132],
                state[172:204],
                len(catalog),
            ),
        )

    def verify_owner_extensions(self, proof, owner, state, block):
        """Verifies the fields policy and tradeSequence. The previous release omits the first."""
        number, policy = block.state.wallets[owner].policy, proof.get("policy")
        if policy:
            record = b64decode(policy["record"])
            root = compute_hash(
                b"mesa-policies"
                + bytes.fromhex(policy["marketsRoot"])
                + struct.pack("<I", policy["policyCount"])
                + compute_path_root(record, number - 1, b64decode(policy["path"]))
            )
            self.expect_equal(
                "proofs",
                "(record, root) of the policy",
                (record, root),
                number and (encode_record(block.state.policies[number - 1]), state[172:204]),
            )
        elif self.event["start"] > self.chain.upgrade_time:
            self.expect_condition("proofs", not number, "the proof omits the policy of wallet {}", owner)
        index = find_trade_sequence(block.state, owner)
        if (
            self.expect_equal(
                "proofs", "presence of tradeSequence", bool(proof.get("tradeSequence")), index is not None
            )
            and index is not None
        ):
            record, actual_index, path, length, holds_root = struct.unpack(
                "<32sI1536s4s32s", b64decode(proof["tradeSequence"])
            )
            root = compute_hash(
                b"mesa-trade-sequences" + holds_root + length + compute_path_root(record, actual_index, path)
            )
            self.expect_equal(
                "proofs",
                "(record, root) of the trade sequence",
                (record, root),
                (encode_record(block.state.trade_sequences[index]), state[136:168]),
            )

    def verify_state_proof(self, account, proof, block):
        state, owner = b64decode(proof["state"]), block.state.accounts[account].wallet
        record, path = b64decode(proof["owner"]["record"]), b64decode(proof["owner"]["path"])
        self.expect_condition(
            "proofs",
            compute_hash(b"mesa-state" + state) == block.result[64:96]
            and record == encode_record(block.state.wallets[owner])
            and compute_path_root(compute_hash(record + bytes(48)), owner, path) == state[28:60],
            "the owner proof of account {} at height {} is invalid",
            account,
            block.header.height,
        )
        self.verify_owner_extensions(proof, owner, state, block)
        if account == 0:
            self.verify_catalog(b64decode(proof["catalog"]), state, block)

    def verify_account_list(self, params, proof, block):
        wallets, data, state = set(params["wallets"]), b64decode(proof["list"]), b64decode(proof["state"])
        leaves = {
            index: encode_record(account)
            for index, account in enumerate(block.state.accounts)
            if account.wallet in wallets and account.asset == params["asset"]
        }
        prefix = len(leaves).to_bytes(4, "little") + b"".join(
            index.to_bytes(4, "little") + record for index, record in leaves.items()
        )
        siblings = data[len(prefix) + 4 :]
        self.expect_condition(
            "list_proofs",
            data.startswith(prefix + (len(siblings) // 32).to_bytes(4, "little"))
            and compute_hash(b"mesa-state" + state) == block.result[64:96]
            and (compute_list_root(leaves, siblings) == state[64:96] if leaves else not siblings),
            "the list proof for {} at height {} is invalid",
            params,
            block.header.height,
        )

    def verify_proof(self, params, proof):
        header_bytes, results = b64decode(proof["block"]["header"]), b64decode(proof["block"]["results"])
        results = [results[4 + 128 * index :][:128] for index in range(int.from_bytes(results[:4], "little"))]
        confirmation, header = proof["block"].get("confirmation"), decode_header(header_bytes)
        vote, is_finalized = (
            confirmation and self.verify_confirmation(confirmation),
            params["commitment"] == "finalized",
        )
        if vote:
            trusted_hashes = [vote.root_result_hash] + [vote.result_hash] * (
                self.is_sealed or not is_finalized
            )
        else:
            trusted_hashes = [self.chain.blocks[-1].result_hash] * (self.is_sealed and not confirmation)
        is_valid = (
            results[0][32:64] == compute_keyed_hash(self.chain.id, b"\xb1" + header_bytes)
            and all(
                child[:32] == compute_result_hash(parent) for parent, child in itertools.pairwise(results)
            )
            and compute_result_hash(results[-1]) in trusted_hashes
        )
        block = self.chain.blocks[header.height]
        if "wallets" in params:
            self.verify_account_list(params, proof, block)
        elif "account" in params:
            record, state, path = (b64decode(proof[name]) for name in ("record", "state", "path"))
            is_valid = (
                is_valid
                and compute_path_root(record, params["account"], path) == state[64:96]
                and record == encode_record(block.state.accounts[params["account"]])
            )
            self.verify_state_proof(params["account"], proof, block)
        else:
            receipt, path = b64decode(proof["receipt"]), b64decode(proof["path"])
            is_valid = (
                is_valid
                and compute_path_root(compute_hash(receipt), proof["entryIndex"], path) == results[0][96:]
                and receipt == encode_receipt(self.chain.by_id[params["id"]].receipt)
            )
        if "id" not in params and is_finalized and "minContextSlot" not in params:
            self.finalized_reads.append((self.event["start"], header.height, self.event["line"]))
        self.expect_condition(
            "proofs",
            is_valid and results[0] == block.result,
            "the proof for {} at height {} is invalid",
            params,
            header.height,
        )
        self.observe_block(header._asdict(), is_finalized)

    def check_stream_send(self, event):
        stream = self.streams[event["connection"]]
        stream["is_early"] = event["params"]["earlyOutcomes"]
        for sequence, encoded in enumerate(event["params"]["transactions"], event["params"]["firstSequence"]):
            stream["transactions"][sequence] = transaction = decode_transaction(
                self.chain.id, b64decode(encoded)
            )
            stream["send_times"][sequence], stream["is_exclusive"] = event["end"], event.get("is_exclusive")
            if self.sent_stream_ids[transaction.id]:
                stream["retry_sequences"].add(sequence)
            self.sent_stream_ids[transaction.id] += 1

    def check_stream(self, event):
        stream, params = self.streams[event["connection"]], event["params"]
        self.check_schema("ServerMessage", {"method": event["method"], "params": params})
        stream["has_refusal"] |= event["method"] == "refusals"
        for sequence in params.get("expired", ()):
            # The delay counts from the later of the expiry and the submission.
            due_height = max(
                bisect.bisect_left(self.chain.slots, stream["transactions"][sequence].expiry_slot + 1),
                bisect.bisect_right(self.earliest_build_times, 1000 * stream["send_times"][sequence]),
            )
            self.expect_condition(
                "expiry_delay",
                params["height"] <= due_height + 64 or sequence in stream["retry_sequences"],
                "the expiry of sequence {} is reported at height {}, expected by {}",
                sequence,
                params["height"],
                due_height + 64,
            )
        for field in ("sequences", "superseded", "expired"):
            for sequence in params.get(field, ()):
                self.expect_condition(
                    "stream_outcomes",
                    sequence not in stream["reported"],
                    "sequence {} is reported twice",
                    sequence,
                )
                stream["reported"].add(sequence)
                transaction = stream["transactions"][sequence]
                self.compare_status(
                    field,
                    transaction.id.hex(),
                    *transaction[1:4],
                    params if event["method"] == "outcomes" else None,
                )
                if stream["is_exclusive"]:
                    self.expect_condition("pending_retries", True, "")
                if event["method"] == "refusals":
                    self.check_refusal(params["error"], transaction)
        if event["method"] in ("outcomes", "finalized"):
            self.observe_block(params, event["method"] == "finalized")
        if event["method"] == "finalized":
            self.expect_condition(
                "stream_finality",
                params["height"] >= stream["finalized_height"],
                "finalized height {} follows {}",
                params["height"],
                stream["finalized_height"],
            )
            stream["finalized_height"] = params["height"]
        if event["method"] == "outcomes":
            if params["sequences"]:
                stream["outcome_height"] = max(stream["outcome_height"], params["height"])
                self.expect_condition(
                    "stream_finality",
                    params["height"] > stream["finalized_height"]
                    or stream["retry_sequences"].issuperset(params["sequences"]),
                    "an outcome of height {} follows the finalized height {}",
                    params["height"],
                    stream["finalized_height"],
                )
            for field, id_field in (
                ("sequences", "ids"),
                ("superseded", "supersededIds"),
                ("expired", "expiredIds"),
            ):
                if params.get(field):
                    self.expect_equal(
                        "stream_outcomes",
                        id_field,
                        params[id_field],
                        [stream["transactions"][sequence].id[:8].hex() for sequence in params[field]],
                    )
            if stream["is_exclusive"] and params["sequences"]:
                send_height = bisect.bisect_right(
                    self.earliest_build_times, 1000 * stream["send_times"][params["sequences"][0]]
                )
                self.max_delay = max(
                    self.max_delay, (params["height"] - send_height, event["validator"], event["line"])
                )
            for sequence, code, index in zip(
                params["sequences"], params["codes"], params["entryIndexes"], strict=True
            ):
                execution = self.chain.by_id.get(stream["transactions"][sequence].id.hex())
                is_partial = bool(execution and not execution.receipt.code and execution.receipt.index)
                # The previous release omits the field.
                is_partial &= "partial" in params or event["end"] > self.chain.upgrade_time
                self.expect_equal(
                    "stream_outcomes",
                    f"(height, entry index, code, is partial) of sequence {sequence}",
                    (params["height"], index, code, sequence in params.get("partial", ())),
                    execution and (execution.height, execution.index, execution.receipt.code, is_partial),
                )
            if not stream["is_early"] and not stream["retry_sequences"].issuperset(params["sequences"]):
                self.expect_condition(
                    "stream_order",
                    params["height"] > stream["height"],
                    "outcomes of height {} follow height {}",
                    params["height"],
                    stream["height"],
                )
                stream["height"] = params["height"]

    def check_stream_end(self, event):
        stream = self.streams[event["connection"]]
        # Peers may ignore a lying validator's lane, so it must report only the executed transactions.
        expected_sequences = {
            sequence
            for sequence, transaction in stream["transactions"].items()
            if transaction.id in self.chain.by_id or not self.is_excused(event["validator"], False)
        }
        self.expect_equal(
            "stream_completeness",
            f"unreported sequences of connection {event['connection']} to validator {event['validator']}",
            sorted(expected_sequences - stream["reported"])
            if not (stream.get("is_exclusive") and stream["has_refusal"])
            else [],
            [],
        )
        self.expect_condition(
            "stream_finality",
            stream["finalized_height"] >= stream["outcome_height"],
            "connection {} has an outcome at height {} but the finalized height {}",
            event["connection"],
            stream["outcome_height"],
            stream["finalized_height"],
        )

    def check_subscribe(self, event):
        self.subscriptions[event["name"]] = {**event, "height": event["after_height"]}

    def check_notification(self, event):
        subscription, params = self.subscriptions[event["name"]], event["params"]
        previous_height, height = subscription["height"], params["context"]["height"]
        subscription["height"], topic, update = height, subscription["topic"], params["update"]
        self.check_schema("Notification", params)
        self.expect_equal(
            "block_agreement",
            f"blockId of the notification at height {height}",
            params["blockId"],
            self.chain.blocks[height].id.hex(),
        )
        if subscription.pop("expects_snapshot", False) and topic["type"] in ("book", "orders"):
            self.observe_block(params["context"], subscription["commitment"] == "finalized")
            state = self.chain.blocks[height].state
            if topic["type"] == "book":
                expected = {"type": "book_snapshot", **format_book(state, topic["market"])}
            else:
                expected = {
                    "type": "orders_snapshot",
                    "seats": [
                        {**seat, "market": market}
                        for market in range(len(state.markets))
                        if (seat := format_seat(state, market, topic["wallet"]))
                    ],
                }
                update = {**update, "seats": list(map(sort_orders, update.get("seats", ())))}
            return self.expect_equal(
                "topic_snapshots",
                f"snapshot of {event['name']}",
                (height, update),
                (previous_height, expected),
            )
        # A replay of accounts repeats its height while it searches the index for the blocks below the request's.
        may_repeat = (topic["type"], update["type"]) == ("accounts", "slot") and height + 1 < event["start_height"]
        min_height = previous_height + (not may_repeat)
        self.expect_condition(
            "subscriptions",
            previous_height == params["previousHeight"]
            and height >= min_height
            and params["context"]["commitment"] == subscription["commitment"],
            "{} with previousHeight {} follows height {}",
            params["context"],
            params["previousHeight"],
            previous_height,
        )
        if not self.observe_block(params["context"], subscription["commitment"] == "finalized"):
            return
        if event["name"].startswith("heartbeat"):
            self.expect_condition("heartbeats", True, "")
        if topic["type"] == "postings":
            self.compare_guardian_fields("posting_feed", topic, params)
            expected = self.chain.select_postings(topic, previous_height, height)
            return self.compare_postings("posting_feed", event["name"], update.get("postings", ()), expected)
        if topic["type"] == "slots":
            expected, actual = previous_height + 1, height
        elif topic["type"] == "orders":
            expected = [
                {
                    **format_fields(
                        "kind cause market #clientOrderId side #price #quantity #remaining", item[1:]
                    ),
                    "transactionId": execution.receipt.id.hex(),
                }
                for block in self.chain.blocks[previous_height + 1 : height + 1]
                for execution in block.executions
                for item in execution.order_updates
                if item[0] == topic["wallet"]
            ]
            return self.expect_equal(
                "order_events",
                f"update of {event['name']} at height {height}",
                update.get("events", []),
                expected,
            )
        elif subscription["topic"]["type"] == "blocks":
            expected = [self.chain.format_block(index) for index in range(previous_height + 1, height + 1)]
            actual = [remove_fields(self.observe_time(params["update"]), "type")]
        elif subscription["topic"]["type"] == "book":
            changes, market = Counter(), subscription["topic"]["market"]
            for sign, block in ((-1, self.chain.blocks[previous_height]), (1, self.chain.blocks[height])):
                for order in block.state.orders[market] if market < len(block.state.orders) else ():
                    changes[SIDES[order.side], str(order.price)] += sign * order.quantity
            expected = sorted(
                (*level, str(max(change, 0)), str(max(-change, 0)))
                for level, change in changes.items()
                if change
            )
            actual = sorted(
                (item["side"], item["price"], item["added"], item["removed"])
                for item in params["update"].get("changes", [])
            )
        elif topic["type"] in ("trades", "fills"):
            expected = [
                {
                    **format_fields(
                        "market makerWallet #makerOrderId makerSide #price #quantity #makerRemaining",
                        item[1:],
                    ),
                    "makerSide": SIDES[item[4]],
                    "transactionId": execution.receipt.id.hex(),
                    "takerWallet": execution.transaction.wallet,
                    "takerOrderId": str(arguments[1]),
                }
                for block in self.chain.blocks[previous_height + 1 : height + 1]
                for execution in block.executions
                for item, _, arguments in pair_events_with_instructions(execution)
                if item[0] == "fill"
                and (
                    item[1] == topic["market"]
                    if "market" in topic
                    else topic["wallet"] in (item[2], execution.transaction.wallet)
                )
            ]
            actual = params["update"].get("trades", [])
        else:
            accounts = set(subscription["topic"]["accounts"])
            account_field_counts = {
                "fee": 1,
                "debit": 1,
                "credit": 1,
                "account_opened": 1,
                "account_frozen": 1,
                "hold_placed": 2,
                "hold_changed": 2,
                "hold_closed": 2,
            }
            expected = [
                self.chain.format_record(execution)
                for block in self.chain.blocks[previous_height + 1 : height + 1]
                for execution in block.executions
                if any(
                    accounts.intersection(item[1 : 1 + account_field_counts.get(item[0], 0)])
                    for item in execution.receipt.events
                )
            ]
            actual = [
                remove_fields(self.observe_time(record), "commitment")
                for record in params["update"].get("transactions", [])
            ]
        self.expect_equal("subscriptions", f"update of {event['name']} at height {height}", actual, expected)


def print_statistics(events, chain):
    errors = Counter(
        event.get("transport_error") or event["error"]["data"]["name"]
        for event in events
        if "error" in event or "transport_error" in event
    )
    print(f"{len(events)} events, {len(chain.blocks) - 1} blocks, {sum(chain.code_counts.values())} entries")
    entry_counts = Counter()
    for block in chain.blocks[1:]:
        entry_counts[block.header.timestamp_ms // 1000] += len(block.executions) - 1
    print(f"most entries in one second: {max(entry_counts.values(), default=0)}")
    print("receipt codes:", dict(chain.code_counts.most_common()))
    print(
        "blocks by rules version:",
        dict(Counter(block.header.version for block in chain.blocks[1:])),
        "rules exercised:",
        dict(+chain.rule_counts),
    )
    print("errors:", dict(errors.most_common()))
    results = [event["result"] for event in events if "result" in event]
    print(
        "stale answers:",
        dict(Counter(result["stale"]["cause"] for result in results if result.get("stale"))),
        "health states:",
        dict(Counter(event["health"]["state"] for event in events if event["type"] == "health")),
    )
    print(
        "findings:",
        dict(
            Counter(
                finding["condition"]
                for event in events
                if event.get("method") == "getStatus" and "result" in event
                for finding in event["result"]["value"]["node"].get("findings", ())
            )
        ),
        "evidence:",
        sorted({event["name"] for event in events if event["type"] == "evidence"}),
    )
    counter_totals, last_counters = Counter(), defaultdict(Counter)
    for event in (event for event in events if event["type"] in ("health", "start")):
        counters = Counter(event.get("counters"))
        counter_totals += counters - last_counters[event["validator"]]
        last_counters[event["validator"]] = counters
    print("validators' counters:", dict(counter_totals))


def print_gaps(events):
    times = sorted(
        event["end"]
        for event in events
        if (event.get("method") == "outcomes" and event["params"]["sequences"])
        or (
            event.get("method") == "submitAndWait"
            and any(item["status"] == "executed" for item in event.get("result", {}).get("value", ()))
        )
    )
    fault_counts, max_gaps = Counter(), Counter()
    for fault in (event for event in events if event["type"] == "fault"):
        fault_counts[fault["fault"]] += 1
        gaps = [
            later - earlier
            for earlier, later in itertools.pairwise(times)
            if fault["start"] < later and earlier < fault["end"]
        ]
        max_gaps[fault["fault"]] = max(max_gaps[fault["fault"]], *gaps, 0)
    notes = [event for event in events if event["type"] == "note"]
    for gap, start_time in sorted(
        ((later - earlier, earlier) for earlier, later in itertools.pairwise(times)), reverse=True
    )[:3]:
        print(
            f"gap of {gap:.1f} s between outcomes:",
            "; ".join(
                f"{note['end'] - start_time:+.1f} s {note['text'][:48]}"
                for note in notes
                if start_time - 4 < note["end"] < start_time + gap
            ),
        )
    print(
        "faults (count, longest gap between outcomes):",
        ", ".join(f"{name} ({count}, {max_gaps[name]:.1f} s)" for name, count in fault_counts.items()),
    )


def load_schemas(path):
    document = json.loads(path.read_text())
    roots = {method["name"]: method["result"]["schema"] for method in document["methods"]}
    roots.update(
        {
            name: {"$ref": f"#/components/schemas/{name}"}
            for name in ("ServerMessage", "Notification", "RpcError")
        }
    )
    return {
        name: fastjsonschema.compile(
            {**root, "components": document["components"]}, use_formats=False, use_default=False
        )
        for name, root in roots.items()
    }


def check_history_file(path, options):
    """Prints the verdict for the history at path, and returns whether no check found a violation."""
    from mutations import run_mutation_tests

    gc.disable()
    with open(path, "rb") as history_file:
        events = [{**orjson.loads(text), "line": line} for line, text in enumerate(history_file, 1)]
    report, chain, segments = Report(), None, []
    schemas = load_schemas(options.openrpc)
    boundaries = [index for index, event in enumerate(events) if event["type"] == "genesis"][1:]
    for start, end in itertools.pairwise([0, *boundaries, len(events)]):
        chain_events = [event for event in events[:start] if event["type"] == "node_key"] + events[start:end]
        chain = Chain(chain_events, report, predecessor=chain)
        checker = Checker(chain, report, schemas)
        checker.check_events(chain_events)
        segments.append((chain_events, chain))
        print(f"chain {chain.id.hex()}")
        print(f"longest lag of a read that is not marked as stale: {checker.max_lag_seconds:.1f} s")
        print(f"longest wait in a mempool (blocks, node, line): {checker.max_delay}")
        print(f"largest backdating of a payment (ms, height): {checker.max_date_lag}")
        print_statistics(chain_events, chain)
    print_gaps(events)
    print(f"{'check':22}{'promises':20}{'observations':>12}{'violations':>12}")
    for check, promises in CHECKS.items():
        print(
            f"{check:22}{promises:20}{report.observation_counts[check]:12}{len(report.violations[check]):12}"
        )
        for violation in list(
            {
                re.sub(r"[0-9a-f]{16,}|\d+", "", text)[:90]: text
                for text in reversed(report.violations[check])
            }.values()
        )[:6]:
            print("    " + violation)
    has_passed = not any(report.violations.values()) and (
        not options.self_test or run_mutation_tests(segments)
    )
    print("PASS" if has_passed else "FAIL")
    return has_passed
