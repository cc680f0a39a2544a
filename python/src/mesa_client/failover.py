"""Selects among the validators of one chain, and retries on the next when one fails."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from .connection import Connection, Socket, convert_transport_errors
from .errors import MesaError, TransportError

T = TypeVar("T")
RETRY_DELAY_SECONDS = 0.1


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
        self.chain_id = socket.genesis.chain_id
        return socket

    def add_connection(self, index: int, socket: Socket) -> Connection:
        connection = self._connections[index] = Connection(socket, self.options.request_timeout)
        return connection

    async def get_connection(self, index: int) -> Connection:
        """Returns the shared connection to the validator at `index`, connecting if needed."""
        if (connection := self._connections.get(index)) and connection.is_open:
            return connection
        with convert_transport_errors(self._addresses[index]):
            async with asyncio.timeout(self.options.request_timeout), self._locks[index]:
                if (connection := self._connections.get(index)) and connection.is_open:
                    return connection
                return self.add_connection(index, await self.open_socket(index))

    def fail_over(self, failed_index: int) -> None:
        """Makes the validator after `failed_index` active, unless another call already has."""
        if self.active_index == failed_index:
            self.active_index = (failed_index + 1) % len(self._addresses)

    async def retry_attempt(self, attempt: Callable[[int], Awaitable[T]], timeout: float) -> T:
        """Runs `attempt` on each index in turn until it succeeds, fails permanently or `timeout` passes."""
        deadline, count = time.monotonic() + timeout, len(self._addresses)
        while True:
            errors: list[MesaError] = []
            for index in [(self.active_index + offset) % count for offset in range(count)]:
                try:
                    return await attempt(index)
                except MesaError as error:
                    if not error.is_retryable:
                        raise
                    self.fail_over(index)
                    errors.append(error)
            if time.monotonic() >= deadline:
                # A validator's own answer says more than another one's dead socket.
                raise min(errors, key=lambda error: isinstance(error, TransportError))
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def close(self) -> None:
        self._is_closed = True
        for connection in self._connections.values():
            connection.close()
