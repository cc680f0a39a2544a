"""Derives the references and postings of docs/api.md from the model's receipts."""

from encoding import CAPTURES, INSTRUCTION_FIELDS, list_instructions


def get_instruction_reference(name, arguments):
    return arguments[-1] if "reference" in INSTRUCTION_FIELDS[name] else b""


def list_batch_payments(execution):
    """Returns the payments of a transfer_batch that have no payment_failed event."""
    failed_indexes = {event[1] for event in execution.receipt.events if event[0] == "payment_failed"}
    payments = execution.transaction.arguments[1]
    return [payment for index, payment in enumerate(payments) if index not in failed_indexes]


def list_search_references(execution):
    """Returns the references by which findTransactions finds the transaction."""
    if execution.transaction.name == "transfer_batch":
        return {payment[2] for payment in list_batch_payments(execution)}
    return {
        get_instruction_reference(*instruction) for instruction in list_instructions(execution.transaction)
    }


def pair_events_with_instructions(execution):
    """Yields (event, name, arguments). A payment of a transfer_batch counts as a transfer."""
    transaction = execution.transaction
    name, arguments = instruction = (transaction.name, transaction.arguments) if transaction else ("noop", [])
    payments = iter(list_batch_payments(execution)) if name == "transfer_batch" else None
    for event in execution.receipt.events:
        if event[0] == "instruction_started":
            instruction = arguments[0][event[1]]
        elif payments and event[0] == "debit":
            instruction = "transfer", [arguments[0], *next(payments)]
        yield event, *instruction


def list_postings(block):
    """Returns the block's postings without timestampMs."""
    accounts, postings = block.state.accounts, []
    for execution in block.executions:
        for index, (event, name, arguments) in enumerate(pair_events_with_instructions(execution)):
            if event[0] not in ("fee", "debit", "credit"):
                continue
            kind, account, amount, balance = event
            counterparty = None
            if kind == "fee":
                counterparty = execution.transaction.wallet if execution.transaction.is_sponsored else None
            elif name in ("transfer", "settle", *CAPTURES):
                other_event = execution.receipt.events[index + (1 if kind == "debit" else -1)]
                counterparty = accounts[other_event[1]].wallet
            postings.append(
                {
                    "height": execution.height,
                    "entryIndex": execution.index,
                    "eventIndex": index,
                    "transactionId": execution.receipt.id.hex(),
                    "type": kind,
                    "wallet": accounts[account].wallet,
                    "account": account,
                    "asset": accounts[account].asset,
                    "amount": str(amount),
                    "balance": str(balance),
                    "counterparty": counterparty,
                    "reference": get_instruction_reference(name, arguments).decode(errors="replace"),
                }
            )
    return postings
