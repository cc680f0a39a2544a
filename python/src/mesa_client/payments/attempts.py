"""Packs attempts into transactions, and reads each attempt's result from its receipt. It has no I/O."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from .. import instructions, models
from ..errors import MesaError
from ..extensions import ZERO_HASH, Extension, compute_terms_hash
from ..instructions import CANCEL_PAYMENTS_TAG, IMPORT_PAYMENTS_TAG, TRANSFER_TAG, Instruction
from ..record_checks import require, require_equal
from .keys import PaymentOutcome

PAYMENT_TAGS = (1, 2, 3, 4, 9, 10, 15, 16, 21, 33, 34, 35, 37, 38, 41)
"""The instructions that take one id."""
_MAX_LISTED_IDS = 112
"""So many ids fit in a transaction that has any cosigners."""
_CHECK_FAILURES = (
    "duplicate_payment",
    "payment_conflict",
    "payment_cancelled",
    "earlier_failure",
    "position_evicted",
    "invalid_position",
)
"""The codes with which the check of an id fails, so that the ledger appends no record."""


class Attempt(NamedTuple):
    id: str
    position: models.PositionInfo
    instruction: Instruction


class Unrecorded(NamedTuple):
    """The proven code of a transaction that has appended no record."""

    code: str


class Unproven(NamedTuple):
    """No proven receipt has arrived."""

    cause: str


AttemptResult = PaymentOutcome | Unrecorded | Unproven | MesaError
"""An error means that nodes have refused the transaction, or that it could not be signed."""


def has_other_terms(record: models.PaymentRecordInfo, instruction: Instruction) -> bool:
    """A cancellation, and the import of the migration's marker, have no terms."""
    has_terms = instruction.encoding[0] not in (CANCEL_PAYMENTS_TAG, IMPORT_PAYMENTS_TAG)
    return has_terms and record.terms_hash not in (ZERO_HASH, compute_terms_hash(instruction.encoding))


def group_attempts(
    attempts: Sequence[Attempt], cosigner_count: int, uses_batches: bool
) -> Iterator[tuple[Instruction, Extension, list[int]]]:
    """Yields the content of each transaction, and the indexes of its attempts.

    Only attempts with one position share a transaction, because another id's may have passed a record.
    """
    lists: defaultdict[tuple[models.PositionInfo, bytes | int], list[int]] = defaultdict(list)
    for index, (_, position, instruction) in enumerate(attempts):
        tag = instruction.encoding[0]
        is_joined = tag == CANCEL_PAYMENTS_TAG or (tag == TRANSFER_TAG and uses_batches)
        lists[position, instruction.encoding[:5] if is_joined else index].append(index)
    for indexes in lists.values():
        _, position, first = attempts[indexes[0]]
        contents = [(first, _MAX_LISTED_IDS)] * -(-len(indexes) // _MAX_LISTED_IDS)
        if first.encoding[0] == TRANSFER_TAG and len(indexes) > 1:
            payments = (attempts[index].instruction.encoding[5:] for index in indexes)
            from_account = int.from_bytes(first.encoding[1:5], "little")
            batches = instructions.pack_payments(payments, cosigner_count, has_ids=True)
            contents = [(instructions.join_payments(from_account, batch), len(batch)) for batch in batches]
        for instruction, count in contents:
            own, indexes = indexes[:count], indexes[count:]
            yield instruction, Extension(None, position, [attempts[index].id for index in own]), own


def read_results(ids: Sequence[str], transaction: models.Executed) -> list[AttemptResult]:
    """Returns the result of each of `ids`, which are those of the proven `transaction`."""
    receipt = transaction.receipt
    # Each id has a failed check, or else a record, in the order of the ids.
    results: list[AttemptResult] = [Unrecorded(receipt.code)] if receipt.code in _CHECK_FAILURES else []
    for event in receipt.events:
        match event:
            case models.PaymentFailed(index, code) if code in _CHECK_FAILURES:
                require(index == len(results), f"a result before payment {index} is missing")
                results.append(Unrecorded(code))
            case models.PaymentRepeated(_, index, height, code):
                failure = results.pop() if results else None
                require(isinstance(failure, Unrecorded), "no failed check precedes payment_repeated")
                code = "payment_conflict" if failure == Unrecorded("payment_conflict") else code
                results.append(PaymentOutcome(code, True, index, height, None, None, transaction))
            case models.PaymentRecorded(_, index, payment_id, terms_hash, code):
                require(payment_id in ids[len(results) : len(results) + 1], f"record {index} has another id")
                results.append(
                    PaymentOutcome(
                        code, False, index, transaction.height, terms_hash, receipt.id, transaction
                    )
                )
    if not results and receipt.code != "applied":
        results += [Unrecorded(receipt.code)] * len(ids)
    require_equal(f"the count of payment results in transaction {receipt.id}", len(results), len(ids))
    return results
