"""Tests the checker: each mutation corrupts one record of a passing history, and its check must report a
violation."""

import copy
from base64 import b64decode, b64encode

from checker import Chain, Checker, Report


def flip_bit(container, field, offset):
    data = bytearray(b64decode(container[field]))
    data[offset] ^= 1
    container[field] = b64encode(data).decode()


def get_value(event):
    return event["result"]["value"]


def match_call(method, predicate=lambda value: True):
    return lambda event: event.get("method") == method and "result" in event and predicate(get_value(event))


def list_mutations(chain):
    """Returns (expected check, description, event predicate, function that corrupts the event in place)."""

    def rewind_read(event):
        slot = chain.blocks[event["result"]["context"]["height"] - 250].header.slot
        event["result"]["context"].update(slot=slot, height=event["result"]["context"]["height"] - 250)
        event["result"]["value"] = slot

    def finalize_read(event):
        event["params"]["commitment"] = event["result"]["context"]["commitment"] = "finalized"

    def is_late_read(commitment):
        return lambda event: (
            match_call("getSlot")(event)
            and event["result"]["context"]["height"] > 600
            and event["end"] - event["start"] < 0.2
            and event["params"].get("commitment") == commitment
            and "minContextSlot" not in event["params"]
        )

    is_executed = match_call("submitAndWait", lambda value: value[0]["status"] == "executed")

    def is_outcome(event):
        return event.get("method") == "outcomes" and event["params"]["sequences"]

    def match_update(field):
        return lambda event: event["type"] == "notification" and event["params"]["update"].get(field)

    def get_update(event):
        return event["params"]["update"]

    def find_event(event, event_type):
        return next(
            (item for item in get_value(event)[0]["receipt"]["events"] if item["type"] == event_type), None
        )

    def build_event_mutation(event_type, **fields):
        return (
            "confirmed_durability",
            f"{event_type} altered",
            lambda event: is_executed(event) and find_event(event, event_type),
            lambda event: find_event(event, event_type).update(fields),
        )

    return [
        (
            "access_control",
            "balance sent to another wallet",
            lambda event: (
                event["type"] == "private_call"
                and event["method"] == "getBalance"
                and "result" in event["response"]
            ),
            lambda event: event.update(viewer=1),
        ),
        build_event_mutation("payment_failed", code="applied"),
        build_event_mutation("instruction_started", index=99),
        build_event_mutation("hold_changed", amount="0"),
        build_event_mutation("market_status_set", market=99),
        (
            "stream_outcomes",
            "failed payment not reported",
            lambda event: is_outcome(event) and event["params"].get("partial"),
            lambda event: event["params"]["partial"].pop(),
        ),
        (
            "posting_pages",
            "posting omitted",
            match_call("getPostings", lambda value: len(value["items"]) > 1),
            lambda event: get_value(event)["items"].pop(0),
        ),
        (
            "posting_pages",
            "guardian page incomplete",
            match_call("getPostings", lambda value: "completeAfterHeight" in value),
            lambda event: get_value(event).update(completeAfterHeight=1),
        ),
        (
            "posting_feed",
            "posting omitted",
            match_update("postings"),
            lambda event: get_update(event)["postings"].pop(),
        ),
        (
            "posting_feed",
            "other reference",
            match_update("postings"),
            lambda event: get_update(event)["postings"][0].update(reference="other"),
        ),
        (
            "proofs",
            "state altered",
            match_call("getStateProof"),
            lambda event: flip_bit(get_value(event), "state", 9),
        ),
        (
            "block_agreement",
            "header omitted",
            match_call("getHeaders", bool),
            lambda event: get_value(event).pop(0),
        ),
        (
            "fill_pages",
            "fill omitted",
            match_call("getFills", lambda value: len(value["items"]) > 1),
            lambda event: get_value(event)["items"].pop(0),
        ),
        (
            "hold_lookups",
            "ending omitted",
            match_call("getHold", lambda value: value["ending"]),
            lambda event: get_value(event).update(ending=None),
        ),
        (
            "past_balances",
            "other balance",
            match_call("getBalancesAtHeight", lambda value: value[0]),
            lambda event: get_value(event)[0][0].update(balance="987654"),
        ),
        (
            "snapshot_reads",
            "wallet omitted",
            match_call("findWallets", lambda value: value["items"]),
            lambda event: get_value(event)["items"].pop(),
        ),
        (
            "validator_sets",
            "other stake",
            match_call("getValidators"),
            lambda event: get_value(event)["current"]["members"][0].update(stake="5"),
        ),
        (
            "order_events",
            "other cause",
            lambda event: match_update("events")(event) and event["name"].startswith("resumed"),
            lambda event: get_update(event)["events"][0].update(cause="evicted"),
        ),
        (
            "topic_snapshots",
            "seat omitted",
            match_update("seats"),
            lambda event: get_update(event)["seats"].pop(),
        ),
        (
            "wait_duration",
            "early return",
            lambda event: is_executed(event) and "timeoutMs" in event["params"],
            lambda event: (get_value(event)[0].update(status="pending"), event.update(end=event["start"])),
        ),
        ("stream_finality", "early finalization", is_outcome, lambda event: event["params"].update(height=0)),
        (
            "snapshot_reads",
            "balance + 1",
            match_call("getBalance"),
            lambda event: get_value(event).update(balance=str(int(get_value(event)["balance"]) + 1)),
        ),
        (
            "confirmed_durability",
            "record moved",
            is_executed,
            lambda event: get_value(event)[0].update(entryIndex=9999),
        ),
        (
            "final_statuses",
            "executed reported as expired",
            is_executed,
            lambda event: get_value(event)[0].update(status="expired"),
        ),
        (
            "final_statuses",
            "executed reported as superseded",
            is_executed,
            lambda event: get_value(event)[0].update(status="superseded"),
        ),
        ("linearizable_reads", "consistent but stale finalized read", is_late_read("finalized"), rewind_read),
        ("commitment_depth", "confirmed read labeled finalized", is_late_read("confirmed"), finalize_read),
        (
            "read_context",
            "minContextSlot ignored",
            match_call("getSlot"),
            lambda event: event["params"].update(minContextSlot=2**40),
        ),
        (
            "block_agreement",
            "other block id",
            match_call("getBlock"),
            lambda event: get_value(event).update(id="00" * 32),
        ),
        (
            "quorum_signatures",
            "vote altered",
            match_call("getReceiptProof"),
            lambda event: flip_bit(get_value(event)["block"], "confirmation", 50),
        ),
        (
            "proofs",
            "sibling altered",
            match_call("getAccountProof"),
            lambda event: flip_bit(get_value(event), "path", 100),
        ),
        (
            "list_proofs",
            "record altered",
            match_call("getAccountListProof", lambda value: len(value["list"]) > 100),
            lambda event: flip_bit(get_value(event), "list", 16),
        ),
        (
            "list_proofs",
            "sibling altered",
            match_call("getAccountListProof", lambda value: len(value["list"]) > 100),
            lambda event: flip_bit(get_value(event), "list", -1),
        ),
        (
            "proofs",
            "owner altered",
            match_call("getAccountProof"),
            lambda event: flip_bit(get_value(event)["owner"], "record", 3),
        ),
        (
            "proofs",
            "catalog altered",
            match_call("getAccountProof", lambda value: value.get("catalog")),
            lambda event: flip_bit(get_value(event), "catalog", 8),
        ),
        (
            "proofs",
            "policy altered",
            match_call("getAccountProof", lambda value: value.get("policy")),
            lambda event: flip_bit(get_value(event)["policy"], "path", 3),
        ),
        (
            "proofs",
            "trade sequence altered",
            match_call("getAccountProof", lambda value: value.get("tradeSequence")),
            lambda event: flip_bit(get_value(event), "tradeSequence", 8),
        ),
        (
            "snapshot_reads",
            "trade nonce omitted",
            match_call("getWallet", lambda value: "tradeNonce" in value),
            lambda event: get_value(event).pop("tradeNonce"),
        ),
        (
            "signed_heights",
            "other nonce",
            match_call("getSignedHeight"),
            lambda event: event["params"].update(nonce="00" * 32),
        ),
        (
            "block_agreement",
            "other block id in a notification",
            lambda event: event["type"] == "notification",
            lambda event: event["params"].update(blockId="00" * 32),
        ),
        (
            "transaction_lookups",
            "executed not found",
            match_call("getTransaction", bool),
            lambda event: event["result"].update(value=None),
        ),
        (
            "history_pages",
            "record omitted",
            match_call("getHistory", lambda value: len(value["items"]) > 1),
            lambda event: get_value(event)["items"].pop(0),
        ),
        (
            "stream_outcomes",
            "other code",
            is_outcome,
            lambda event: event["params"].update(codes=[111] * len(event["params"]["codes"])),
        ),
        ("stream_completeness", "outcome omitted", is_outcome, lambda event: event.update(type="omitted")),
        (
            "subscriptions",
            "notification omitted",
            lambda event: event["type"] == "notification" and event["name"].startswith("resumed"),
            lambda event: event.update(type="omitted"),
        ),
        (
            "lookup_verdicts",
            "executed reported as pending",
            match_call("lookUpTransaction", lambda value: value["status"] == "executed"),
            lambda event: get_value(event).update(status="pending"),
        ),
        (
            "block_times",
            "time + 1 s",
            match_call("getBlock", lambda value: value["height"] > 300),
            lambda event: get_value(event).update(timestampMs=get_value(event)["timestampMs"] + 1000),
        ),
        (
            "absence",
            "null from a stale validator",
            match_call("getTransaction", lambda value: value is None),
            lambda event: event["result"].update(stale={"cause": "halted"}),
        ),
        (
            "rules_version",
            "other version",
            match_call("getStatus", lambda value: value["confirmedHeight"]),
            lambda event: get_value(event).update(rulesVersion=1),
        ),
        (
            "false_accusations",
            "honest validator named",
            match_call("getStatus"),
            lambda event: get_value(event)["node"].update(
                findings=[{"validator": 99, "condition": "dissenting"}]
            ),
        ),
        (
            "false_alarms",
            "validator inconsistent",
            lambda event: event["type"] == "health",
            lambda event: event["health"].update(state="inconsistent"),
        ),
        (
            "authorization",
            "forged transaction executed",
            lambda event: event["type"] == "unauthorized",
            lambda event: event.update(id=next(iter(chain.by_id))),
        ),
    ]


def detect_mutation(events, chain, check, predicate, corrupt_event):
    """Corrupts the first matching event. Only the events that can interact with it are checked again."""
    ended_connections = {event["connection"] for event in events if event["type"] == "stream_end"} | {None}
    if check == "stream_completeness":
        # A refusal leaves the later nonces of an exclusive stream pending.
        ended_connections -= {event["connection"] for event in events if event.get("method") == "refusals"}
    target = next(
        (event for event in events if predicate(event) and event.get("connection") in ended_connections), None
    )
    if target is None:
        return False
    mutated, report = copy.deepcopy(target), Report()
    corrupt_event(mutated)
    related_events = [
        mutated if event is target else event
        for event in events
        if (event["type"] in ("subscribe", "unauthorized") and event["line"] <= target["line"])
        or ("connection" in target and event.get("connection") == target["connection"])
        or (
            abs(event["line"] - target["line"]) < 500
            and "connection" not in event
            and (event["type"] != "notification" or target["type"] == "notification")
        )
    ]
    if check == "subscriptions":
        # Only the subscription's next notification shows an omission, and it may be far away.
        related_events = [
            mutated if event is target else event for event in events if event.get("name") == target["name"]
        ]
    Checker(chain, report).check_events(related_events)
    return bool(report.violations[check])


def detect_chain_mutation(events, chain, field, offset):
    """Corrupts field of the first non-empty block in every validator's response, as a bug shared by all
    of them would."""
    height = next(block.header.height for block in chain.blocks if len(block.executions) > 1)
    mutated_events, report = [], Report()
    for event in events:
        if match_call("getRawBlocks")(event) and 0 <= height - event["params"]["firstHeight"] < len(
            get_value(event)
        ):
            event = copy.deepcopy(event)
            flip_bit(get_value(event)[height - event["params"]["firstHeight"]], field, offset)
        mutated_events.append(event)
    Chain(mutated_events, report, max_height=height + 1)
    return bool(report.violations["serial_execution"])


def detect_backdating(chain):
    """Moves every submission 5 s later, so that the blocks' times precede it."""
    mutated_chain, report = copy.copy(chain), Report()
    mutated_chain.send_times = {entry: time + 5 for entry, time in chain.send_times.items()}
    Checker(mutated_chain, report).check_events([])
    return bool(report.violations["payment_dates"])


def detect_lost_state(events, successor):
    """Compares the successor's genesis with the predecessor's first state instead of its last."""
    mutated_chain, report = copy.copy(successor), Report()
    mutated_chain.predecessor = predecessor = copy.copy(successor.predecessor)
    predecessor.blocks = [predecessor.blocks[-1]._replace(state=predecessor.blocks[0].state)]
    Checker(mutated_chain, report).check_events([event for event in events if event["type"] == "genesis"])
    return bool(report.violations["successor"])


def list_successor_mutations(chain):
    def match_type(event_type):
        return lambda event: event["type"] == event_type

    return [
        (
            "successor",
            "last block lost",
            match_type("chain_end"),
            lambda event: event["successor"]["predecessor"].update(height=len(chain.blocks) - 2),
        ),
        (
            "successor",
            "other chain id",
            match_type("chain_end"),
            lambda event: event.update(repeated_chain_id="00" * 32),
        ),
        (
            "successor",
            "retired key starts",
            match_type("retired_start"),
            lambda event: event.update(status=None),
        ),
        (
            "successor",
            "pending on a sealed archive",
            lambda event: match_call("getTransactionStatuses")(event) and event["line"] > chain.end_line,
            lambda event: get_value(event)[0].update(status="pending"),
        ),
    ]


def run_mutation_tests(segments):
    """segments has the (events, Chain) of each chain. A mutation uses the longest with a matching event."""
    events, chain = max(segments, key=lambda segment: len(segment[0]))
    cases = []
    for mutation in list_mutations(chain):
        candidates = [segment for segment in segments if any(map(mutation[2], segment[0]))]
        case_events, case_chain = max(candidates or segments, key=lambda segment: len(segment[0]))
        cases.append((case_events, case_chain, list_mutations(case_chain)[len(cases)]))
    if len(segments) > 1:
        cases += [(*segments[0], mutation) for mutation in list_successor_mutations(segments[0][1])]
    results = {
        f"{check}: {description}": detect_mutation(*segment, check, predicate, corrupt_event)
        for *segment, (check, description, predicate, corrupt_event) in cases
    }
    results["payment_dates: payments backdated"] = detect_backdating(chain)
    if len(segments) > 1:
        results["successor: other state"] = detect_lost_state(*segments[1])
    for field, offset in (("receipts", 53), ("result", 70)):
        results[f"serial_execution: {field} altered on every validator"] = detect_chain_mutation(
            events, chain, field, offset
        )
    print(f"checker self-test: {sum(results.values())} of {len(results)} corrupted records detected")
    for description in (description for description, is_detected in results.items() if not is_detected):
        print(f"    not detected: {description}")
    return all(results.values())
