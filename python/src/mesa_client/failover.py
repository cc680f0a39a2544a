"""Selects among the validators: retries after an error, and hedges while one is unresponsive."""

import asyncio
import contextlib
import functools
import ssl
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from .access import Authenticator
from .backoff import ConnectBackoff
from .chain_selection import SelectedChain, find_majority, list_candidates
from .connection import Connection, Socket, convert_transport_errors, has_tls_scheme, redact_address
from .errors import (
    AmbiguousChainError,
    ChainEndedError,
    InvalidResponseError,
    MesaError,
    RpcError,
    TransportError,
)
from .item_limit import ItemLimit
from .keys import SigningKey
from .models import Context, Response, Status
from .prober import Prober
from .tls import TlsOptions

T = TypeVar("T")
Attempt = Callable[[int], Coroutine[Any, Any, T]]
RETRY_DELAY_SECONDS = 0.1
ERROR_SUSPENSION_SECONDS = 1
"""How long a validator gets no submission after it has failed one."""
_CONTRADICTION_SUSPENSION_SECONDS = 60
"""How long a validator gets no submission after it has reported an outcome that the chain contradicts."""
_OUTCOME_SLOT_SECONDS = 10
"""How long confirmed reads wait for an outcome's slot. It is unproven, and a longer lag is staleness."""
_FROZEN_SECONDS = 1
"""A validator that stays unresponsive for this much longer counts as frozen."""
_CONNECT_HEDGE_SECONDS = 0.3
"""How long a connection attempt runs before the next validator is tried too."""
_CHAIN_SELECTION_SECONDS = 3
"""How long after the first node the others may report their chains."""
_MAX_CONCURRENT_READS = 1024
"""Further reads wait, and their timeouts start later."""


@dataclass(frozen=True, slots=True)
class ClientOptions:
    """The settings of a `Client`. Times are in seconds."""

    chain_id: str | None = None
    """With `None`, the chain of over half of the listed nodes, or else of all that are not definitely down,
    is trusted. Without a majority, a node that times out causes `AmbiguousChainError`."""
    request_timeout: float = 8
    """The longest wait for a validator's response. A read adds the excess of 96 slots over 5 s.
    The download of a large message does not count."""
    retry_timeout: float = 15
    """How long a call is retried. Each validator is tried at least once."""
    outcome_timeout: float = 120
    """How long a submission waits for a final outcome. It should exceed `transaction_lifetime`."""
    transaction_lifetime: float = 30
    """The approximate time from signing a transaction to its expiry slot."""
    trusted_set: str | None = None
    """The hash of a recent validator set. Proofs that an earlier set signed are then refused."""
    uses_transaction_version_3: bool = False
    """Whether every transaction has its salt in a field. It is off because clients from before rules
    version 5 cannot decode those. Turn it on once the network runs that version and every reader is upgraded
    (`journal/rules-version-5.md`)."""
    old_archives: Sequence[str] = ()
    """The archives of the chains that disaster recoveries have ended, in any order."""
    allows_ended_chain: bool = False
    """Whether the listed nodes may be archives of an ended chain. It has no effect with `chain_id`."""
    hedge_delay: float | None = 0.01
    """A client that submits regularly uses the nearest healthy validator, and also another one once a probe's
    reply is at least this late. With `None`, it measures nothing and keeps the order of the list."""
    trusts_node: bool = False
    """Whether a private node's answer replaces a proof that it shows only to participants."""
    tls: TlsOptions | None = None
    """The certificates for `https://` and `wss://` addresses. The default trusts the system's authorities."""


def split_addresses(addresses: str | Sequence[str]) -> Sequence[str]:
    return addresses.split(",") if isinstance(addresses, str) else addresses


def _describe_node(socket: Socket) -> str:
    state = " (ended)" if socket.genesis.end else " (stale)" if socket.is_stale else ""
    return f"{socket.address} serves {socket.genesis.chain_id}{state}"


def _is_busy(error: MesaError) -> bool:
    if isinstance(error, TransportError):
        return error.retry_after is not None
    return isinstance(error, RpcError) and error.name == "overloaded"


def _create_tls_context(addresses: Sequence[str], tls: TlsOptions | None) -> ssl.SSLContext | None:
    if tls and (plain := next((item for item in addresses if not has_tls_scheme(item)), None)):
        raise ValueError(
            f"tls is set, but an address is {redact_address(plain)}, expected https:// or wss://"
        )
    return (tls or TlsOptions()).create_context() if any(map(has_tls_scheme, addresses)) else None


def _rank_error(error: MesaError) -> tuple[bool, ...]:
    """A node's answer says more than another's dead socket, and pruned history more than another's lag."""
    return (
        error.is_contradiction,
        isinstance(error, ChainEndedError),
        not isinstance(error, TransportError),
        error.is_retryable,
        error.is_permanent,
        # A node that is only busy may have the history that another has pruned.
        isinstance(error, RpcError) and error.name == "overloaded",
        isinstance(error, RpcError) and error.details.pruned_timestamp_ms is not None,
        isinstance(error, RpcError) and error.name == "history_unavailable",
    )


class Endpoints:
    """The connections to a list of validators, of which one is active."""

    def __init__(self, addresses: Sequence[str], options: ClientOptions) -> None:
        if not addresses:
            raise ValueError("addresses is empty, expected at least one")
        self.options = options
        self.chain = SelectedChain(options.chain_id.lower()) if options.chain_id else None
        self.reported_end: ChainEndedError | None = None
        """The latest report of any node that the chain has ended."""
        self.access_keys: dict[str, SigningKey] = {}
        self.active_index = 0
        self.addresses = addresses
        self._connections: dict[int, Connection] = {}
        self._connect_tasks: dict[int, asyncio.Task[Connection]] = {}
        self._backoffs = [ConnectBackoff() for _ in addresses]
        self._tls_context = _create_tls_context(addresses, options.tls)
        self.has_busy_node = False
        """Whether a node has refused a connection because it is busy."""
        self._read_permits = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        self._read_success_time = 0.0
        self.is_closed = False
        self.prober = Prober(
            len(addresses), options.hedge_delay, self.get_connection, lambda: self.active_index
        )
        self._outcome_height = 0
        self._outcome_slot, self._outcome_slot_deadline = 0, 0.0
        self._reporter_index = 0
        self.item_limit = ItemLimit(options.request_timeout)

    async def open_socket(self, index: int) -> Socket:
        """Connects to the validator at `index`, which must serve `chain` if that is set."""
        if self.is_closed:
            raise RuntimeError("the client is closed")
        backoff, timeout = self._backoffs[index], self.options.request_timeout
        self.has_busy_node |= backoff.is_busy
        backoff.check_delay()
        try:
            socket = await Socket.open(self.addresses[index], self.chain, timeout, self._tls_context)
        except MesaError as error:
            backoff.record_result(error)
            self.has_busy_node |= _is_busy(error)
            if isinstance(error, ChainEndedError):
                self.reported_end = error
            raise
        backoff.record_result(None)
        socket.authenticator = Authenticator(socket.genesis.chain_id, self.access_keys, socket.host)
        return socket

    async def select_chain(self, sockets: dict[int, Socket]) -> SelectedChain:
        """Asks every node for its chain, and adds each that answers to `sockets`."""
        errors: list[MesaError] = []
        unanswered_indexes = set(range(self.get_count()))

        async def ask_node(index: int) -> None:
            try:
                sockets[index] = await self.open_socket(index)
            except MesaError as error:
                errors.append(error)
                if _is_busy(error) or isinstance(error.__cause__, TimeoutError):
                    return
            unanswered_indexes.remove(index)

        tasks = {asyncio.create_task(ask_node(index)) for index in range(self.get_count())}
        deadline = None
        try:
            while tasks and (deadline is None or time.monotonic() < deadline):
                timeout = None if deadline is None else deadline - time.monotonic()
                done, tasks = await asyncio.wait(tasks, timeout=timeout, return_when="FIRST_COMPLETED")
                await asyncio.gather(*done)
                answers = [
                    (SelectedChain.from_info(item.genesis), item.is_stale) for item in sockets.values()
                ]
                if chain := find_majority(answers, self.get_count()):
                    return chain
                if sockets and deadline is None:
                    deadline = time.monotonic() + _CHAIN_SELECTION_SECONDS
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if not answers:
            raise max(errors, key=_rank_error)
        chain, *others = list_candidates(answers)
        if others or unanswered_indexes:
            nodes = [_describe_node(socket) for socket in sockets.values()] + [
                f"{redact_address(self.addresses[index])} has not answered and may serve another chain"
                for index in sorted(unanswered_indexes)
            ]
            raise AmbiguousChainError(
                f"no chain has a majority of the listed nodes: {', '.join(nodes)}; "
                "set chain_id, or list only responsive nodes of one chain"
            )
        # A node that is down may serve the successor.
        allows_ended_chain = self.options.allows_ended_chain and len(answers) == self.get_count()
        return chain if allows_ended_chain else SelectedChain(chain.chain_id)

    def _find_connection(self, index: int) -> Connection | None:
        connection = self._connections.get(index)
        return connection if connection and connection.is_open and not connection.is_retired else None

    def add_connection(self, index: int, socket: Socket) -> Connection:
        if previous := self._connections.get(index):
            previous.close_when_idle()
        connection = self._connections[index] = Connection(socket, self.options.request_timeout)
        return connection

    def retire_connection(self, index: int) -> None:
        """Makes later calls to `index` reconnect. Calls in progress continue."""
        if connection := self._find_connection(index):
            connection.retire()

    def close_connections(self, kept_index: int | None = None) -> None:
        for index in self._connections.keys() - {kept_index}:
            self._connections.pop(index).close()

    async def get_connection(self, index: int) -> Connection:
        """Returns the shared connection to the validator at `index`, connecting if needed."""
        task = self._connect_tasks.get(index)
        if task is None or task.done():
            if (connection := self._find_connection(index)) and not connection.is_idle:
                return connection
            # A lock would admit only one waiter per iteration of the event loop.
            task = self._connect_tasks[index] = asyncio.create_task(self._connect_endpoint(index))
            # Every caller may be cancelled.
            task.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.wait([task])
        if task.cancelled():
            raise TransportError("the client is closed")
        return task.result()

    async def _connect_endpoint(self, index: int) -> Connection:
        """Replaces the connection unless it answers a probe."""
        connection = self._find_connection(index)
        try:
            with convert_transport_errors(self.addresses[index]):
                async with asyncio.timeout(self.options.request_timeout):
                    if connection and await connection.exchange_probe():
                        return connection
                    return self.add_connection(index, await self.open_socket(index))
        except TransportError:
            # The node may only be slow.
            if connection and connection.is_open:
                return connection
            raise

    async def wait_for_retry(self, deadline: float) -> None:
        """Pauses after every node has failed, until one may be tried again or until `deadline`."""
        delay = min(deadline - time.monotonic(), *(backoff.get_delay() for backoff in self._backoffs))
        await asyncio.sleep(max(RETRY_DELAY_SECONDS, delay))

    def get_count(self) -> int:
        return len(self.addresses)

    def get_submission_index(self) -> int:
        """Returns the validator that the next submission goes to."""
        return self.active_index if self.prober.target_index is None else self.prober.target_index

    def record_outcome(self, index: int, context: Context) -> None:
        """While submissions are routed, reads follow the highest outcome, so that they include every one."""
        self._reporter_index = index
        if context.slot > self.get_outcome_slot():
            self._outcome_slot = context.slot
            self._outcome_slot_deadline = time.monotonic() + _OUTCOME_SLOT_SECONDS
        if context.height >= self._outcome_height:
            self._outcome_height = context.height
            if self.prober.target_index is not None:
                self.active_index = index

    def get_outcome_slot(self) -> int:
        """Returns the slot that a confirmed read must reach to include every reported outcome."""
        return self._outcome_slot if time.monotonic() < self._outcome_slot_deadline else 0

    def avoid_reporter(self) -> None:
        """Moves submissions and reads away from the node that reported the latest outcome."""
        self.avoid_endpoint(self._reporter_index)
        self._outcome_height = self._outcome_slot = 0

    def avoid_endpoint(self, index: int) -> None:
        """Moves submissions and reads away from the node at `index`, whose report the chain contradicts."""
        self.prober.suspend_endpoint(index, _CONTRADICTION_SUSPENSION_SECONDS)
        self.fail_over(index)

    def fail_over(self, failed_index: int) -> None:
        """Makes the validator after `failed_index` active, unless another call already has."""
        if self.active_index == failed_index:
            self.active_index = (failed_index + 1) % len(self.addresses)

    def _poll_liveness(self, index: int, start_time: float) -> float:
        """Returns the seconds until the next poll, or 0 if the validator at `index` is unresponsive."""
        if connection := self._find_connection(index):
            return connection.poll_liveness()
        return max(0, start_time + _CONNECT_HEDGE_SECONDS - time.monotonic())

    async def synchronize_validator(self, index: int) -> Connection:
        """Returns the connection to a validator, once that has every block that was finalized before."""
        connection = await self.get_connection(index)
        if (await connection.call_method("getStatus", {}, Response[Status])).value.node.is_archive:
            raise InvalidResponseError("the node is an archive, expected a validator")
        await connection.call_method("getSlot", {}, Response[int])
        return connection

    async def _run_unless_frozen(self, attempt: Attempt[T], index: int) -> T:
        task = asyncio.create_task(attempt(index))
        start_time = response_time = time.monotonic()
        try:
            while not task.done():
                if self._poll_liveness(index, start_time):
                    response_time = time.monotonic()
                elif time.monotonic() > response_time + _FROZEN_SECONDS:
                    address = redact_address(self.addresses[index])
                    raise TransportError(f"connection to {address} failed: it answers no probe")
                await asyncio.wait([task], timeout=RETRY_DELAY_SECONDS)
            return task.result()
        finally:
            task.cancel()

    async def find_second_validator(
        self, first_index: int, *, skips_frozen: bool = False
    ) -> tuple[int, Connection] | None:
        """Returns a validator that follows the chain, other than the one at `first_index`, with its index.

        Without `skips_frozen`, a frozen one is awaited until the request times out.
        """
        attempt: Attempt[Connection] = self.synchronize_validator
        if skips_frozen:
            attempt = functools.partial(self._run_unless_frozen, attempt)
        if count := self.get_count() - 1:
            with contextlib.suppress(MesaError):
                return await self.race_attempts(attempt, (first_index + 1) % self.get_count(), count)
        return None

    async def race_attempts(
        self, attempt: Attempt[T], first_index: int, count: int | None = None, *, is_submission: bool = False
    ) -> tuple[int, T]:
        """Runs `attempt` on `count` indexes, or all, and returns the first result with its index.

        The next attempt starts when the latest one fails or its validator is unresponsive. Earlier attempts
        continue, so a validator that is only slow still answers first and stays active. A submission also
        goes to each new target of the prober, and a read does if its validator has failed.
        """
        unstarted = [(first_index + offset) % self.get_count() for offset in range(count or self.get_count())]
        if len(unstarted) == 1:
            return first_index, await attempt(first_index)
        tasks: dict[asyncio.Task[T], int] = {}
        errors: list[MesaError] = []
        latest_index, start_time = -1, 0.0
        try:
            while tasks or unstarted:
                delay = self._poll_liveness(latest_index, start_time) if latest_index in tasks.values() else 0
                target_index = self.prober.target_index
                if target_index in unstarted and (
                    is_submission or latest_index in self.prober.failed_indexes
                ):
                    unstarted.insert(0, unstarted.pop(unstarted.index(target_index)))
                    delay = 0
                if unstarted and not delay:
                    latest_index, start_time = unstarted.pop(0), time.monotonic()
                    tasks[asyncio.create_task(attempt(latest_index))] = latest_index
                    continue
                waiter = asyncio.get_running_loop().create_future()
                self.prober.waiters[waiter] = None
                try:
                    timeout = delay if unstarted else None
                    await asyncio.wait([*tasks, waiter], timeout=timeout, return_when="FIRST_COMPLETED")
                finally:
                    self.prober.waiters.pop(waiter, None)
                for task in [task for task in tasks if task.done()]:
                    index = tasks.pop(task)
                    if isinstance(error := task.exception(), MesaError) and (
                        error.is_retryable or error.is_unsupported or isinstance(error, ChainEndedError)
                    ):
                        if not error.is_unsupported:
                            self.fail_over(index)
                        if is_submission:
                            self.prober.suspend_endpoint(index, ERROR_SUSPENSION_SECONDS)
                        errors.append(error)
                        continue
                    has_failed = self.active_index in self.prober.failed_indexes
                    if index != first_index and (has_failed or not self._poll_liveness(self.active_index, 0)):
                        self.active_index = index
                    return index, task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        raise max(errors, key=_rank_error)

    async def retry_attempt(
        self,
        attempt: Attempt[T],
        timeout: float,
        first_index: int | None = None,
        retries_unsupported: bool = False,
    ) -> tuple[int, T]:
        """Repeats `race_attempts` until a success, a permanent error, a contradiction or `timeout`."""
        deadline = time.monotonic() + timeout
        while True:
            try:
                return await self.race_attempts(
                    attempt, self.active_index if first_index is None else first_index
                )
            except MesaError as error:
                is_retryable = error.is_retryable or (retries_unsupported and error.is_unsupported)
                if (
                    not is_retryable
                    or error.is_contradiction
                    or error.is_permanent
                    or time.monotonic() >= deadline
                ):
                    raise
            first_index = None
            await self.wait_for_retry(deadline)

    async def retry_read(self, attempt: Attempt[T]) -> tuple[int, T]:
        """Like `retry_attempt`, within the limit of concurrent reads. `attempt` must not call it."""
        start_time = time.monotonic()
        async with self._read_permits:
            # The wait for a permit counts only during an outage.
            deadline = max(start_time, self._read_success_time) + self.options.retry_timeout
            result = await self.retry_attempt(attempt, deadline - time.monotonic())
            self._read_success_time = time.monotonic()
            return result

    async def retry_verified_attempt(self, attempt: Attempt[T]) -> tuple[int, T]:
        """Like `retry_read` for an `attempt` that verifies its result.

        An error that denies the result has no proof, so it is raised only if no other node supplies one.
        """
        try:
            return await self.retry_read(attempt)
        except (RpcError, LookupError, ValueError) as error:
            has_asked_all = isinstance(error, RpcError) and (error.is_retryable or error.is_unsupported)
            if not has_asked_all and (answer := await self._find_answer(attempt, lambda _: True)):
                return answer
            raise

    async def retry_until_complete(self, attempt: Attempt[T], is_complete: Callable[[T], bool]) -> T:
        """Like `retry_verified_attempt` for a result that can lack a part whose absence has no proof.

        It returns one for which `is_complete` is false only if no listed node supplies another.
        """
        first = await self.retry_verified_attempt(attempt)
        return (first if is_complete(first[1]) else await self._find_answer(attempt, is_complete) or first)[1]

    async def _find_answer(
        self, attempt: Attempt[T], is_accepted: Callable[[T], bool]
    ) -> tuple[int, T] | None:
        """Asks every node if there are several, and activates the first whose result is accepted."""

        async def ask_node(index: int) -> tuple[int, T]:
            return index, await self._run_unless_frozen(attempt, index)

        if self.get_count() == 1:
            return None
        tasks = [asyncio.create_task(ask_node(index)) for index in range(self.get_count())]
        try:
            for answer in asyncio.as_completed(tasks):
                with contextlib.suppress(MesaError, LookupError, ValueError):
                    index, value = await answer
                    if is_accepted(value):
                        self.active_index = index
                        return index, value
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        return None

    def close(self) -> None:
        self.is_closed = True
        self.prober.close()
        for task in self._connect_tasks.values():
            task.cancel()
        self.close_connections()
