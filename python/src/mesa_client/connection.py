"""JSON-RPC calls to one validator, multiplexed on one WebSocket."""

import asyncio
import contextlib
import email.utils
import functools
import itertools
import json
import re
import ssl
import time
from collections.abc import Iterator, Mapping
from http import HTTPStatus
from typing import Any, Self, TypeVar, cast, get_args

import msgspec
from websockets.asyncio.client import connect
from websockets.exceptions import InvalidMessage, InvalidStatus, InvalidURI, WebSocketException
from websockets.uri import parse_uri

from .access import Authenticator
from .chain_selection import SelectedChain
from .errors import InvalidResponseError, MesaError, RpcError, TransportError
from .models import ErrorObject, Event, GenesisInfo, Response
from .transfer_meter import MeteredConnection

T = TypeVar("T")
_MAX_REQUEST_BYTES = 1 << 20
_ADDRESS_PATTERN = re.compile(
    r"(\w+://)?(?:(?:[^/?#]*@)?((?:\[[^]/?#@]*]|[^:/?#@]*)(?::\d*)?)([/?#][^@]*)?|.*)", re.DOTALL
)
_MAX_RESPONSE_BYTES = 128 << 20
_MAX_REASON_BYTES = 300
_CLOSE_TIMEOUT_SECONDS = 1
_NEXT_ADDRESS_SECONDS = 0.25
"""How long one address of a name is tried before the next one is too, as in RFC 8305."""
_MIN_CONNECTION_SECONDS = 5
"""The age below which a working connection is not replaced."""
_STALE_ERROR_NAMES = ("catching_up", "halted", "quorum_unavailable", "timeout")
_PROBE_INTERVAL_SECONDS = 0.1
"""The silence after which a waiting caller sends a probe."""
_MIN_PROBE_TIMEOUT_SECONDS = 0.15
"""A probe's timeout is this plus the duration of the handshake, which is at least two round trips."""
_MAX_PROBE_TIMEOUT_SECONDS = 1
_IDLE_SECONDS = 2
"""After this long without a call, a probe precedes the next, because a router may have dropped the socket."""
_EVENT_TYPES = {event_type.__struct_config__.tag for event_type in get_args(Event)}


class Termination(msgspec.Struct):
    error: ErrorObject
    subscription: int | None = None


class Attestation(msgspec.Struct):
    validator: int
    signature: str


class Message(msgspec.Struct):
    """A response or a notification, whose content is decoded later."""

    id: int | None = None
    error: ErrorObject | None = None
    result: msgspec.Raw = msgspec.Raw()
    method: str | None = None
    params: msgspec.Raw = msgspec.Raw()
    attestation: Attestation | None = None

    def decode_result(self, result_type: type[T]) -> T:
        if self.error is not None:
            raise RpcError(self.error)
        return decode_json(self.result, result_type)


def _wrap_unknown_events(value: dict[str, Any]) -> dict[str, Any]:
    """Gives each unknown event of a receipt the form of `UnknownEvent`."""
    match value:
        case {"code": str(), "events": list(events)}:
            for index, event in enumerate(events):
                match event:
                    case {"type": str(name)} if name not in _EVENT_TYPES:
                        events[index] = {"type": "unknown", "fields": event}
    return value


def decode_json(data: bytes | msgspec.Raw, value_type: type[T]) -> T:
    """Decodes and validates JSON. Decimal strings become `int`."""
    try:
        with contextlib.suppress(msgspec.ValidationError):
            return msgspec.json.decode(data, type=value_type, strict=False)
        # A tagged union of msgspec has no default variant.
        wrapped = json.dumps(json.loads(bytes(data), object_hook=_wrap_unknown_events))
        return msgspec.json.decode(wrapped, type=value_type, strict=False)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise InvalidResponseError(f"response is invalid: {error}") from None


def redact_address(address: str) -> str:
    """Keeps the scheme, the host and the port. The other parts may be secrets.

    So may the apparent host, if a password has an unescaped delimiter.
    """
    match = _ADDRESS_PATTERN.fullmatch(address)
    assert match is not None
    scheme, host, rest = match.groups("")
    if not host:
        return f"{scheme}..."
    return scheme + host + (rest if rest in ("", "/") else "/...")


def has_tls_scheme(address: str) -> bool:
    return address.startswith(("https://", "wss://"))


def _find_retry_after(error: InvalidStatus) -> float | None:
    """Returns the seconds to wait if the response says that the server is busy."""
    for value in error.response.headers.get_all("Retry-After"):
        if value.isdecimal():
            return float(value)
        if date := email.utils.parsedate_tz(value):
            return max(0, email.utils.mktime_tz(date) - time.time())
    return 0 if error.response.status_code == HTTPStatus.TOO_MANY_REQUESTS else None


@contextlib.contextmanager
def convert_transport_errors(address: str) -> Iterator[None]:
    """Raises `TransportError` for a socket failure or a timeout."""
    try:
        yield
    except InvalidURI as error:
        # Its text has the whole URL.
        raise TransportError(f"connection to {redact_address(address)} failed: {error.msg}") from None
    except (OSError, WebSocketException) as error:
        cause = str(error) or "timeout"
        if isinstance(error, InvalidStatus) and error.response.body:
            text = bytes(error.response.body[:_MAX_REASON_BYTES]).decode(errors="replace")
            cause += ": " + "".join(character if character.isprintable() else " " for character in text)
        elif isinstance(error, InvalidMessage | ConnectionResetError) and has_tls_scheme(address):
            # In TLS 1.3, a server refuses the certificate only after the client has ended its handshake.
            cause += "; the node may require a valid client certificate (TlsOptions.certificate_file)"
        failure = TransportError(f"connection to {redact_address(address)} failed: {cause}")
        if isinstance(error, InvalidStatus):
            failure.retry_after = _find_retry_after(error)
        raise failure from error


class Socket:
    """A WebSocket to a validator whose chain has been checked."""

    genesis: GenesisInfo
    is_stale: bool
    """Whether the node was stale when it sent `genesis`."""

    def __init__(
        self, address: str, host: str, websocket: MeteredConnection, handshake_seconds: float
    ) -> None:
        self.host = host
        self.address = redact_address(address)
        self.handshake_seconds = handshake_seconds
        self.authenticator = Authenticator("", {}, host)
        self.websocket = websocket

    @classmethod
    async def open(
        cls,
        address: str,
        chain: SelectedChain | None,
        timeout: float,
        tls_context: ssl.SSLContext | None = None,
    ) -> Self:
        """Connects to `host:port`, which may have the prefix `http://`, `https://`, `ws://` or `wss://`."""
        scheme, _, location = address.rpartition("://")
        url = f"{scheme.replace('http', 'ws') or 'ws'}://{location}"
        start_time = time.monotonic()
        with convert_transport_errors(address):
            try:
                host = parse_uri(url).host
            except ValueError:
                # Its text has the apparent port, which may be a password.
                raise InvalidURI("", "the URL is malformed") from None
            websocket = await connect(
                url,
                create_connection=MeteredConnection,
                ssl=(tls_context or True) if has_tls_scheme(url) else None,
                compression=None,
                max_size=_MAX_RESPONSE_BYTES,
                open_timeout=timeout,
                close_timeout=_CLOSE_TIMEOUT_SECONDS,
                ping_interval=None,
                proxy=None,
                happy_eyeballs_delay=_NEXT_ADDRESS_SECONDS,
            )
        socket = cls(address, host, cast(MeteredConnection, websocket), time.monotonic() - start_time)
        try:
            response = await socket.call_exclusively("getGenesis", {}, Response[GenesisInfo], timeout)
            socket.genesis, socket.is_stale = response.value, response.stale is not None
            (chain or SelectedChain.from_info(socket.genesis)).check_node(socket.address, socket.genesis)
        except BaseException:
            socket.abort()
            raise
        return socket

    async def send_request(
        self, request_id: int, method: str, params: Mapping[str, Any], challenge: str | None = None
    ) -> None:
        """Sends a request without the parameters that are `None`."""
        present = {name: value for name, value in params.items() if value is not None}
        request = msgspec.json.encode(
            {"jsonrpc": "2.0", "id": request_id, "method": method, "params": present}
            | ({"challenge": challenge} if challenge else {})
        )
        # The server would close the connection, which other calls share.
        if len(request) > _MAX_REQUEST_BYTES:
            raise ValueError(
                f"the {method} request has {len(request)} bytes, expected at most {_MAX_REQUEST_BYTES}"
            )
        with convert_transport_errors(self.address):
            await self.websocket.send(request, text=True)

    async def receive_message(self) -> Message:
        """Returns the next message. An error that belongs to no call is raised."""
        with convert_transport_errors(self.address):
            message = decode_json(await self.websocket.recv(decode=False), Message)
        self.websocket.has_partial_message = False
        if message.method == "termination":
            termination = decode_json(message.params, Termination)
            if termination.subscription is None:
                raise RpcError(termination.error)
        if message.id is None and message.error is not None:
            raise RpcError(message.error)
        return message

    async def call_exclusively(
        self, method: str, params: Mapping[str, Any], result_type: type[T], timeout: float
    ) -> T:
        """Calls a method while nothing else uses the socket."""
        await self.send_request(0, method, params)
        with convert_transport_errors(self.address):
            async with self.websocket.limit_wait(timeout):
                return (await self.receive_message()).decode_result(result_type)

    def abort(self) -> None:
        """Closes the socket without waiting for the validator."""
        self.websocket.transport.abort()


class Connection:
    """Concurrent calls on one socket. It does not reconnect."""

    def __init__(self, socket: Socket, timeout: float) -> None:
        self._socket = socket
        self._timeout = timeout
        self._request_ids = itertools.count(1)
        self._calls: dict[int | None, asyncio.Future[Message | None]] = {}
        self._failure: str | None = None
        self._probe_timeout = min(
            _MIN_PROBE_TIMEOUT_SECONDS + socket.handshake_seconds, _MAX_PROBE_TIMEOUT_SECONDS
        )
        self._open_time = time.monotonic()
        self.is_retired = False
        """Whether later calls should reconnect, so that a load balancer can select another validator."""
        # When the latest probe was sent.
        self._probe_time = 0.0
        self._probe_task: asyncio.Task[None] | None = None
        self._reader = asyncio.create_task(self._route_responses())

    @property
    def is_open(self) -> bool:
        return self._failure is None

    @property
    def is_idle(self) -> bool:
        return not self._calls and time.monotonic() - self._socket.websocket.read_time >= _IDLE_SECONDS

    def retire(self) -> None:
        self.is_retired = time.monotonic() - self._open_time >= _MIN_CONNECTION_SECONDS

    def poll_liveness(self) -> float:
        """Probes a silent validator. Returns the seconds until the next poll, or 0 after a timeout."""
        now, read_time = time.monotonic(), self._socket.websocket.read_time
        if self._probe_time <= read_time:
            if (delay := read_time + _PROBE_INTERVAL_SECONDS - now) > 0:
                return delay
            self._probe_time, self._probe_task = now, asyncio.create_task(self._send_probe())
        return max(0, min(self._probe_time + self._probe_timeout - now, _PROBE_INTERVAL_SECONDS))

    async def exchange_probe(self) -> bool:
        """Returns whether the validator answers a probe in time."""
        response = self._calls[0] = asyncio.get_running_loop().create_future()
        try:
            self._probe_time = time.monotonic()
            await self._send_probe()
            await asyncio.wait([response], timeout=self._probe_timeout)
            return response.done() and self.is_open
        finally:
            del self._calls[0]

    async def _send_probe(self) -> None:
        # No other call has id 0. The reader reports a failed socket.
        with contextlib.suppress(TransportError):
            await self._socket.send_request(0, "getSlot", {"commitment": "confirmed"})

    async def call_method(
        self, method: str, params: Mapping[str, Any], result_type: type[T], extra_timeout: float = 0
    ) -> T:
        transport = functools.partial(self._exchange_messages, extra_timeout=extra_timeout)
        return await self._socket.authenticator.call_method(transport, method, params, result_type)

    async def call_with_challenge(self, method: str, params: Mapping[str, Any], challenge: str) -> Message:
        """Returns the undecoded response, which a validator signs together with `challenge`."""
        transport = functools.partial(self._exchange_messages, extra_timeout=0, challenge=challenge)
        return await self._socket.authenticator.call_method(transport, method, params, Message)

    async def _exchange_messages(
        self,
        method: str,
        params: Mapping[str, Any],
        result_type: type[T],
        extra_timeout: float,
        challenge: str | None = None,
    ) -> T:
        request_id = next(self._request_ids)
        response: asyncio.Future[Message | None] = asyncio.get_running_loop().create_future()
        self._calls[request_id] = response
        try:
            with convert_transport_errors(self._socket.address):
                async with self._socket.websocket.limit_wait(self._timeout + extra_timeout):
                    if self.is_open:
                        await self._socket.send_request(request_id, method, params, challenge)
                    message = await response if self.is_open else None
            if message is None:
                raise TransportError(self._failure)
        except TransportError as error:
            self.close(str(error))
            raise
        finally:
            del self._calls[request_id]
        if message.error is not None and message.error.data.name in _STALE_ERROR_NAMES:
            self.retire()
        is_signed_result = result_type is Message and message.error is None
        return cast(T, message) if is_signed_result else message.decode_result(result_type)

    def close_when_idle(self) -> None:
        """Closes the connection once no call has used it for the interval between probes."""
        if self.is_open and (
            self._calls or time.monotonic() - self._socket.websocket.read_time < _PROBE_INTERVAL_SECONDS
        ):
            asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT_SECONDS, self.close_when_idle)
        else:
            self.close()

    def close(self, cause: str = "the connection is closed") -> None:
        """Fails every call in progress with `cause`."""
        self._failure = self._failure or cause
        self._socket.abort()
        self._reader.cancel()
        for response in self._calls.values():
            if not response.done():
                response.set_result(None)

    async def _route_responses(self) -> None:
        try:
            while True:
                message = await self._socket.receive_message()
                if (response := self._calls.get(message.id)) and not response.done():
                    response.set_result(message)
        except MesaError as error:
            self.close(str(error))
