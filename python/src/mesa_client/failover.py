"""Selects among the validators: retries after an error, and hedges while one is unresponsive."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from .connection import Connection, Socket, convert_transport_errors
from .errors import MesaError, TransportError, WrongChainError

T = TypeVar("T")
Attempt = Callable[[int], Coroutine[Any, Any, T]]
RETRY_DELAY_SECONDS = 0.1
_CONNECT_HEDGE_SECONDS = 0.3
"""How long a connection attempt runs before the next validator is tried too."""


@dataclass(frozen=True, slots=True)
class ClientOptions:
    """The settings of a `Client`. Times are in seconds."""

    chain_id: str | None = None
    """With `None`, the first validator that answers is trusted, also for the stake table."""
    request_timeout: float = 8
    """The longest wait for a validator's response. A read adds the excess of 96 slots over 5 s."""
    retry_timeout: float = 15
    """How long a call is retried. Each validator is tried at least once."""
    outcome_timeout: float = 120
    """How long a submission waits for a final outcome. It should exceed `transaction_lifetime`."""
    transaction_lifetime: float = 30
    """The approximate time from signing a transaction to its expiry slot."""
    trusted_set: str | None = None
    """The hash of a recent validator set. Proofs that an earlier set signed are then refused."""


class Endpoints:
    """The connections to a list of validators, of which one is active."""

    def __init__(self, addresses: Sequence[str], options: ClientOptions) -> None:
        if not addresses:
            raise ValueError("addresses is empty, expected at least one")
        self.options = options
        self.chain_id = options.chain_id
        self.active_index = 0
        self._addresses = addresses
        self._connections: dict[int, Connection] = {}
        self._locks = [asyncio.Lock() for _ in addresses]
        self._is_closed = False

    async def open_socket(self, index: int) -> Socket:
        """Connects to the validator at `index`. The first connection fixes the chain id."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        socket = await Socket.open(self._addresses[index], self.chain_id, self.options.request_timeout)
        if self.chain_id and self.chain_id.lower() != socket.genesis.chain_id:
            # A concurrent first connection has fixed another one.
            socket.abort()
            raise WrongChainError(
                f"{socket.address} serves chain {socket.genesis.chain_id}, expected {self.chain_id}"
            )
        self.chain_id = socket.genesis.chain_id
        return socket

    def _find_connection(self, index: int) -> Connection | None:
        connection = self._connections.get(index)
        return connection if connection and connection.is_open else None

    def add_connection(self, index: int, socket: Socket) -> Connection:
        connection = self._connections[index] = Connection(socket, self.options.request_timeout)
        return connection

    async def get_connection(self, index: int) -> Connection:
        """Returns the shared connection to the validator at `index`, connecting if needed."""
        if connection := self._find_connection(index):
            return connection
        with convert_transport_errors(self._addresses[index]):
            async with asyncio.timeout(self.options.request_timeout), self._locks[index]:
                if connection := self._find_connection(index):
                    return connection
                return self.add_connection(index, await self.open_socket(index))

    def get_count(self) -> int:
        return len(self._addresses)

    def fail_over(self, failed_index: int) -> None:
        """Makes the validator after `failed_index` active, unless another call already has."""
        if self.active_index == failed_index:
            self.active_index = (failed_index + 1) % len(self._addresses)

    def _poll_liveness(self, index: int, start_time: float) -> float:
        """Returns the seconds until the next poll, or 0 if the validator at `index` is unresponsive."""
        if connection := self._find_connection(index):
            return connection.poll_liveness()
        return max(0, start_time + _CONNECT_HEDGE_SECONDS - time.monotonic())

    async def race_attempts(self, attempt: Attempt[T], first_index: int) -> tuple[int, T]:
        """Runs `attempt` on each index at most once, and returns the first result with its index.

        The next attempt starts when the latest one fails or its validator is unresponsive. Earlier attempts
        continue, so a validator that is only slow still answers first and stays active.
        """
        count = len(self._addresses)
        if count == 1:
            return 0, await attempt(0)
        unstarted = [(first_index + offset) % count for offset in range(count)]
        tasks: dict[asyncio.Task[T], int] = {}
        errors: list[MesaError] = []
        latest_index, start_time = -1, 0.0
        try:
            while tasks or unstarted:
                delay = self._poll_liveness(latest_index, start_time) if latest_index in tasks.values() else 0
                if unstarted and not delay:
                    latest_index, start_time = unstarted.pop(0), time.monotonic()
                    tasks[asyncio.create_task(attempt(latest_index))] = latest_index
                    delay = self._poll_liveness(latest_index, start_time)
                await asyncio.wait(tasks, timeout=delay if unstarted else None, return_when="FIRST_COMPLETED")
                for task in [task for task in tasks if task.done()]:
                    index = tasks.pop(task)
                    if isinstance(error := task.exception(), MesaError) and error.is_retryable:
                        self.fail_over(index)
                        errors.append(error)
                        continue
                    if index != first_index and not self._poll_liveness(self.active_index, 0):
                        self.active_index = index
                    return index, task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        # A validator's own answer says more than another one's dead socket.
        raise max(errors, key=lambda error: (error.is_contradiction, not isinstance(error, TransportError)))

    async def retry_attempt(
        self, attempt: Attempt[T], timeout: float, first_index: int | None = None
    ) -> tuple[int, T]:
        """Repeats `race_attempts` until a success, a permanent error, a contradiction or `timeout`."""
        deadline = time.monotonic() + timeout
        while True:
            try:
                return await self.race_attempts(
                    attempt, self.active_index if first_index is None else first_index
                )
            except MesaError as error:
                if not error.is_retryable or error.is_contradiction or time.monotonic() >= deadline:
                    raise
            first_index = None
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def close(self) -> None:
        self._is_closed = True
        for connection in self._connections.values():
            connection.close()
