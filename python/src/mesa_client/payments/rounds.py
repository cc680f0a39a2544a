"""Sends the attempts of concurrent calls in rounds. Each round has a temporary nonce sequence to itself.

After any doubt the sequence is dropped, and the ids are signed again in another. So no round needs a `noop`,
and none waits for another.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import replace
from typing import TYPE_CHECKING

import msgspec

from ..concurrency import map_concurrently, start_task
from ..errors import MesaError, OutcomeUnknownError, RpcError
from ..extensions import Extension, TemporarySequence
from ..instructions import Instruction
from ..models import Executed, Refused
from ..submission import Submission, TransactionState
from ..transactions import SignedTransaction
from .attempts import Attempt, AttemptResult, Unproven, group_attempts, read_results

if TYPE_CHECKING:
    from ..wallet import Wallet

MAX_ROUND_ATTEMPTS = 2048
_MAX_CONCURRENT_ROUNDS = 128
_ROUND_INTERVAL_SECONDS = 0.002
"""A round that is not full starts this long after the previous one, so that calls share transactions."""
_SEQUENCE_LIFETIME_MS = 100_000
"""It leaves 20 s of the ledger's limit for a block time that has fallen behind the estimate."""
_MAX_TRANSACTION_SECONDS = 60
_BLOCK_TIME_SECONDS = 10
_Request = tuple[Sequence[Attempt], asyncio.Future[list[AttemptResult]]]
SendResult = Executed | Unproven | MesaError


class Rounds:
    def __init__(self, wallet: "Wallet") -> None:
        self._wallet, self._client = wallet, wallet.client
        # It has at most one request per `MAX_ROUND_ATTEMPTS` ids of each waiting call.
        self._queue: deque[_Request] = deque()
        self._dispatcher: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        # The sequences in which every signed transaction has executed, with their next nonces.
        self._idle_sequences: list[tuple[TemporarySequence, int]] = []

    def send_attempts(self, attempts: Sequence[Attempt]) -> asyncio.Future[list[AttemptResult]]:
        """Sends up to `MAX_ROUND_ATTEMPTS` once."""
        assert len(attempts) <= MAX_ROUND_ATTEMPTS
        self._queue.append((attempts, reply := asyncio.get_running_loop().create_future()))
        if not self._dispatcher or self._dispatcher.done():
            self._dispatcher = asyncio.create_task(self._start_rounds())
        return reply

    async def _start_rounds(self) -> None:
        while self._queue:
            if len(self._tasks) >= _MAX_CONCURRENT_ROUNDS:
                await asyncio.wait(self._tasks, return_when="FIRST_COMPLETED")
            requests, count = list[_Request](), 0
            while self._queue and count + len(self._queue[0][0]) <= MAX_ROUND_ATTEMPTS:
                if not (request := self._queue.popleft())[1].done():
                    requests.append(request)
                    count += len(request[0])
            if requests:
                self._start_round(requests)
            await asyncio.sleep(0 if self._queue else _ROUND_INTERVAL_SECONDS)

    def _start_round(self, requests: list[_Request]) -> None:
        self._tasks.add(task := start_task(self._run_round(requests)))
        task.add_done_callback(self._tasks.discard)
        # A round ends once all of its calls are cancelled.
        replies = asyncio.gather(*(reply for _, reply in requests), return_exceptions=True)
        replies.add_done_callback(lambda _: task.cancel())

    async def _run_round(self, requests: list[_Request]) -> None:
        wallet, attempts = self._wallet, [attempt for attempts, _ in requests for attempt in attempts]
        results: dict[int, AttemptResult] = {}
        try:
            uses_batches = not wallet.payment_options.sends_single_transfers
            groups = list(group_attempts(attempts, len(wallet._list_cosigners()), uses_batches))
            sent = await self.send_in_sequence(
                [(instruction, extension) for instruction, extension, _ in groups]
            )
            for (_, extension, indexes), result in zip(groups, sent, strict=True):
                if isinstance(result, Executed):
                    results.update(zip(indexes, read_results(extension.list_ids(), result), strict=True))
                else:
                    results.update(dict.fromkeys(indexes, result))
        except Exception as error:
            for _, reply in requests:
                if not reply.done():
                    reply.set_exception(error)
            return
        ordered = map(results.__getitem__, range(len(attempts)))
        for own_attempts, reply in requests:
            own_results = list(itertools.islice(ordered, len(own_attempts)))
            if not reply.done():
                reply.set_result(own_results)

    async def send_in_sequence(self, contents: Sequence[tuple[Instruction, Extension]]) -> list[SendResult]:
        """Signs `contents` in one temporary sequence, sends them, and proves their receipts."""
        try:
            results = await self._try_sequence(contents)
        except MesaError as error:
            results = [Unproven(str(error)) if error.is_retryable else error] * len(contents)
        if not all(isinstance(result, Executed) for result in results):
            # The estimate of the block time, or the fee, may be the cause.
            self._client._block_time.clear_value()
            with contextlib.suppress(MesaError):
                await self._client.refresh_sets()
        return results

    def _take_sequence(self, time_ms: int, deadline_ms: int) -> tuple[TemporarySequence, int]:
        while self._idle_sequences:
            if (idle := self._idle_sequences.pop())[0].deadline_ms >= deadline_ms:
                return idle
        return TemporarySequence(secrets.randbits(64), time_ms + _SEQUENCE_LIFETIME_MS), 0

    async def _try_sequence(self, contents: Sequence[tuple[Instruction, Extension]]) -> list[SendResult]:
        client, wallet = self._client, self._wallet
        lifetime = min(client.endpoints.options.transaction_lifetime, _MAX_TRANSACTION_SECONDS)
        expiry_slot = await client.estimate_slot_after(lifetime)
        # The client's clock is not used, so it may be wrong. After an outage, one round expires.
        block_time_ms, read_time = await client._block_time.get_value(_BLOCK_TIME_SECONDS)
        time_ms = block_time_ms + int(1000 * (time.monotonic() - read_time))
        deadline_ms = time_ms + int(1000 * lifetime)
        sequence, first_nonce = self._take_sequence(time_ms, deadline_ms)
        bodies = [
            wallet._build_body(
                nonce,
                expiry_slot,
                instruction,
                extension=replace(extension, sequence=sequence),
                deadline_ms=deadline_ms,
            )
            for nonce, (instruction, extension) in enumerate(contents, first_nonce)
        ]
        results = await self._submit_transactions(await wallet._sign_bodies(bodies))
        try:
            results = await map_concurrently(self._prove_result, results)
        except MesaError as error:
            client.endpoints.avoid_reporter()
            return [Unproven(str(error))] * len(results)
        if all(isinstance(result, Executed) for result in results):
            self._idle_sequences.append((sequence, first_nonce + len(results)))
            del self._idle_sequences[:-_MAX_CONCURRENT_ROUNDS]
        return results

    async def _submit_transactions(self, transactions: list[SignedTransaction]) -> list[SendResult]:
        """Returns the unproven reports. It stops at the first refusal, which blocks the later nonces."""
        client, cause = self._client, "an earlier transaction of its sequence was refused"
        states: list[TransactionState] = ["signed"] * len(transactions)
        submission = Submission(
            client.endpoints, client.verifier, client._record_outcome, transactions, "confirmed"
        )
        try:
            while not any(isinstance(state, Refused) for state in states) and (
                batch := submission.take_batch(states)
            ):
                await submission.run_attempt(batch)
                for index, state in batch.items():
                    states[index] = state
        except OutcomeUnknownError as error:
            cause = error.last_status
            client.endpoints.avoid_endpoint(client.endpoints.get_submission_index())
        results: list[SendResult] = []
        for state in states:
            match state:
                case Executed():
                    results.append(state)
                case Refused(refusal):
                    results.append(RpcError(refusal))
                case str():
                    results.append(Unproven(cause))
                case _:
                    client.endpoints.avoid_reporter()
                    results.append(Unproven(f"a node reports it as {state}"))
        return results

    async def _prove_result(self, result: SendResult) -> SendResult:
        if not isinstance(result, Executed):
            return result
        proven = await self._client.get_verified_receipt(
            result.receipt.id, commitment="confirmed", min_context_slot=result.slot
        )
        context = proven.context
        return msgspec.structs.replace(result, receipt=proven.value, slot=context.slot, height=context.height)
