"""Drives the ids of one call to their outcomes: selects a position, sends, and repeats after any doubt."""

import asyncio
import itertools
import time
from collections.abc import Sequence
from dataclasses import replace

from ..errors import InvalidResponseError, MesaError, PaymentUnresolvedError, RpcError
from ..extensions import FIRST_POSITION
from ..failover import RETRY_DELAY_SECONDS, Endpoints
from ..instructions import Instruction
from ..models import ErrorData, ErrorObject
from .attempts import PAYMENT_TAGS, Attempt, AttemptResult, Unproven, Unrecorded, has_other_terms
from .capacity import HEADER_SECONDS, PaymentLog
from .keys import PaymentKey, PaymentOptions, PaymentOutcome
from .positions import LogScan, LogSize, is_final
from .rounds import MAX_ROUND_ATTEMPTS, Rounds
from .search import Findings, RecordReader, Search, is_history_gap

_MAX_REFUSAL_COUNT = 2
"""A refusal may come from an old fee, a lagging node, or another call's transaction in the round."""
_HISTORY_UNAVAILABLE_CODE = 2005


class Call:
    """Ids with one start."""

    def __init__(
        self,
        endpoints: Endpoints,
        options: PaymentOptions,
        parts: tuple[PaymentLog, RecordReader, Rounds],
        keys: Sequence[PaymentKey],
        passes_failures: bool,
    ) -> None:
        self._endpoints, self._options, self._passes_failures = endpoints, options, passes_failures
        self._log, self._reader, self._rounds = parts
        self._ids = [key.id for key in keys]
        self._creation_time_ms = keys[0].creation_time_ms
        # The search from a start other than index 0.
        self._own_search = (
            Search(self._reader, LogScan(keys[0].position, self._ids)) if keys[0].position else None
        )
        self._latest_search: Search | None = None
        self.outcomes: list[PaymentOutcome | None] = [None] * len(keys)
        self.slot = 0
        """A slot that has the record of each outcome."""
        self._must_advance, self._max_header_age = False, HEADER_SECONDS
        self._refusal_count, self._last_status = 0, "pending"

    def _discard_search(self) -> None:
        """Continues from index 0 after the latest position has turned out not to be on the chain."""
        if self._latest_search:
            self._reader.discard_search(self._latest_search)
        self._own_search = self._latest_search = self._creation_time_ms = None
        self._log.header.clear_value()

    async def _look_up_position(self, ids: Sequence[str]) -> Findings:
        """Takes the position from the node's index of ids."""
        infos, slot = await self._reader.look_up_ids(ids)
        records = [
            info.record if info.record and is_final(info.record, self._passes_failures) else None
            for info in infos
        ]
        positions = []
        for payment_id, info, record in zip(ids, infos, records, strict=True):
            if position := info.position if info.status == "not_found" else info.retry_position:
                positions.append(position)
            elif not record:
                message = f"the node's index of ids is incomplete, so it has no position for {payment_id}"
                raise RpcError(
                    ErrorObject(
                        code=_HISTORY_UNAVAILABLE_CODE, message=message, data=ErrorData("history_unavailable")
                    )
                )
        return Findings(min(positions, key=lambda item: item.index, default=FIRST_POSITION), records, slot)

    async def _find_position(self, ids: Sequence[str], size: LogSize, must_advance: bool) -> Findings:
        """With `must_advance`, the position is the log's end."""
        for _ in range(self._endpoints.get_count() + 1):
            shared = self._reader.shared_search
            if (
                not self._own_search
                and shared.scan.end.index == 0
                and (must_advance or shared.should_advance(size))
            ):
                if self._options.trusts_id_index:
                    return await self._look_up_position(ids)
                time_ms = self._creation_time_ms
                if time_ms is not None and (start := await self._reader.find_older_position(time_ms, size)):
                    self._own_search = Search(self._reader, LogScan(start, self._ids))
            search = self._latest_search = self._own_search or self._reader.shared_search
            try:
                return await self._reader.search_records(
                    search, ids, self._passes_failures, must_advance or search.should_advance(size)
                )
            except MesaError as error:
                if not error.is_contradiction:
                    raise
                self._discard_search()
        raise InvalidResponseError("no node supplies payment records that are on the chain")

    async def read_outcomes(self) -> None:
        """Sets the outcome of each id that has a record. It sends nothing."""
        if not (header := await self._log.header.get_value(0)):
            return
        size = self._log.compute_size(header)
        infos, self.slot = await self._reader.look_up_ids(self._ids)
        records = [info.record for info in infos]
        start_index = self._own_search.scan.end.index if self._own_search else 0
        if all((record.index if record else start_index) >= size.first_index for record in records):
            await self._reader.confirm_infos(self._ids, infos, self.slot)
        else:
            _, records, self.slot = await self._find_position(self._ids, size, True)
        self.outcomes = [
            PaymentOutcome.from_record(record, info.transaction_id if info.record == record else None)
            if record
            else None
            for record, info in zip(records, infos, strict=True)
        ]

    async def run_instructions(self, instructions: Sequence[Instruction]) -> None:
        """Gives each id an outcome. The timeout restarts whenever one gets it."""
        self._must_advance = self._passes_failures and instructions[0].encoding[0] in PAYMENT_TAGS
        open_count, deadline = -1, 0.0
        while indexes := [index for index, outcome in enumerate(self.outcomes) if not outcome]:
            if len(indexes) != open_count:
                open_count, deadline = (
                    len(indexes),
                    time.monotonic() + self._endpoints.options.outcome_timeout,
                )
            try:
                async with asyncio.timeout(deadline - time.monotonic()):
                    try:
                        await self._run_attempt(indexes, instructions)
                    except MesaError as error:
                        if not error.is_retryable or is_history_gap(error):
                            raise
                        self._last_status = str(error)
                        await asyncio.sleep(RETRY_DELAY_SECONDS)
            except TimeoutError:
                raise PaymentUnresolvedError(self._ids[indexes[0]], self._last_status) from None

    async def _find_records(self, ids: Sequence[str], size: LogSize) -> Findings:
        try:
            return await self._find_position(ids, size, self._must_advance)
        except MesaError as error:
            if not is_history_gap(error):
                raise
            # A retained record needs no history.
            infos, slot = await self._reader.look_up_ids(ids)
            if not all(info.record and is_final(info.record, self._passes_failures) for info in infos):
                raise
        await self._reader.confirm_infos(ids, infos, slot)
        return Findings(FIRST_POSITION, [info.record for info in infos], slot)

    async def _run_attempt(self, indexes: list[int], instructions: Sequence[Instruction]) -> None:
        self._log.pending_count += len(indexes)
        try:
            max_age, self._max_header_age = self._max_header_age, HEADER_SECONDS
            size = await self._log.prepare_log(max_age)
            position, records, slot = await self._find_records([self._ids[index] for index in indexes], size)
            self._must_advance = False
            for index, record in zip(indexes, records, strict=True):
                if record:
                    outcome, self.slot = PaymentOutcome.from_record(record), max(self.slot, slot)
                    is_conflict = has_other_terms(record, instructions[index])
                    self.outcomes[index] = (
                        replace(outcome, code="payment_conflict") if is_conflict else outcome
                    )
            sent = [index for index in indexes if not self.outcomes[index]][
                : size.count_sendable(position.index)
            ]
            attempts = [Attempt(self._ids[index], position, instructions[index]) for index in sent]
            chunks = (
                attempts[start : start + MAX_ROUND_ATTEMPTS]
                for start in range(0, len(sent), MAX_ROUND_ATTEMPTS)
            )
            replies = list(map(self._rounds.send_attempts, chunks))
            results = [await replies[0]] if len(replies) == 1 else await asyncio.gather(*replies)
        finally:
            self._log.pending_count -= len(indexes)
        await self._record_results(dict(zip(sent, itertools.chain(*results), strict=True)))

    async def _record_results(self, results: dict[int, AttemptResult]) -> None:
        codes, refusal, is_unproven = set[str](), None, False
        for index, result in results.items():
            match result:
                case PaymentOutcome(log_index=log_index, transaction=transaction):
                    self._log.proven_length = max(self._log.proven_length, log_index + 1)
                    self.outcomes[index], self.slot = (
                        result,
                        max(self.slot, transaction.slot if transaction else 0),
                    )
                case Unrecorded(code):
                    self._last_status, self._max_header_age = f"failed with {code}", 0
                    if code not in ("position_evicted", "invalid_position", "no_payment_log"):
                        raise PaymentUnresolvedError(self._ids[index], self._last_status)
                    codes.add(code)
                case Unproven(cause):
                    self._last_status, is_unproven = cause, True
                case MesaError():
                    refusal = self._ids[index], result
        self._must_advance |= "position_evicted" in codes
        if "no_payment_log" in codes:
            self._endpoints.avoid_reporter()
        if "invalid_position" in codes:
            self._discard_search()
        if refusal:
            self._refusal_count, self._max_header_age = self._refusal_count + 1, 0
            if self._refusal_count >= _MAX_REFUSAL_COUNT:
                raise PaymentUnresolvedError(refusal[0], f"refused: {refusal[1]}") from refusal[1]
        elif is_unproven:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
