"""Signs and presents the access tokens that a private node asks for (`docs/access.md`).

A socket presents none until the node answers `unauthorized`, which it does again when they expire.
"""

import asyncio
import time
from collections.abc import Mapping
from typing import Any, Protocol, TypeVar

from .errors import InvalidResponseError, RpcError, TransportError
from .keys import SigningKey
from .models import Challenge, Response

T = TypeVar("T")
_MAX_KEYS = 2048
KEY_LIMIT_MESSAGE = (
    f"the client already has {_MAX_KEYS} access keys, which is the maximum; use another client, or add a "
    "guardian's or a participant's key first"
)
_MAX_CALL_TOKENS = 256
_MAX_TOKEN_SECONDS = 24 * 3600
_MAX_ATTEMPT_COUNT = 4
"""The attempts of one call. New tokens can expire too, if the node or this process is paused."""


def _build_renewal_error(refusal: RpcError) -> TransportError:
    """Returns the retryable error for the refusal of the last attempt's tokens."""
    return TransportError(f"the node has repeatedly refused new tokens: {refusal}")


def add_key(keys: dict[str, SigningKey], key: SigningKey) -> bool:
    """Returns whether `keys` now has `key`. It does not if it is full."""
    if len(keys) < _MAX_KEYS:
        keys.setdefault(key.public_key, key)
    return key.public_key in keys


class Transport(Protocol):
    async def __call__(self, method: str, params: Mapping[str, Any], result_type: type[T]) -> T: ...


class Authenticator:
    """What one socket has presented on `chain_id`. `keys` maps public keys to keys, and may grow.

    The tokens name `host`, which the client has dialed, so that node cannot use them on another.
    """

    def __init__(self, chain_id: str, keys: Mapping[str, SigningKey], host: str) -> None:
        self._host = host
        self._chain_id = chain_id
        self._keys = keys
        self._lock = asyncio.Lock()
        self._presented_count = 0
        # Whether the node has asked for tokens. The presentation that follows may be cancelled.
        self._is_private = False
        # The number of times that all tokens were presented.
        self._round = 0

    def has_later_keys(self, presented_count: int) -> bool:
        """Whether the node needs tokens, and there are keys beyond the first `presented_count`."""
        return self._is_private and presented_count < len(self._keys)

    async def call_method(
        self, transport: Transport, method: str, params: Mapping[str, Any], result_type: type[T]
    ) -> T:
        """Repeats the call with new tokens if the node asks for them."""
        return (await self.call_counted_method(transport, method, params, result_type))[0]

    async def call_counted_method(
        self, transport: Transport, method: str, params: Mapping[str, Any], result_type: type[T]
    ) -> tuple[T, int]:
        """Like `call_method`, and also returns the number of keys that were presented before the call."""
        refused_round, attempt_count = None, 0

        def is_premature(key_count: int) -> bool:
            """Whether the node may have answered a read during the first presentation of several calls."""
            is_read = method.startswith(("get", "find"))
            return is_read and key_count == 0 and self.has_later_keys(_MAX_CALL_TOKENS)

        while True:
            attempt_count += 1
            try:
                if self._is_private:
                    await self._present_tokens(transport, refused_round)
            except RpcError as error:
                if error.name != "unauthorized":
                    raise
                if attempt_count >= _MAX_ATTEMPT_COUNT:
                    raise _build_renewal_error(error) from error
                continue
            refused_round, key_count = self._round, self._presented_count
            try:
                result = await transport(method, params, result_type)
                if not is_premature(key_count):
                    return result, key_count
            except RpcError as error:
                is_refused = error.name == "unauthorized" and attempt_count < _MAX_ATTEMPT_COUNT
                if error.name == "unauthorized" and not is_refused and key_count > 0:
                    raise _build_renewal_error(error) from error
                if not (is_refused or is_premature(key_count)):
                    raise
            self._is_private = True

    async def _present_tokens(self, transport: Transport, refused_round: int | None) -> None:
        """Presents the keys that are new, or all if the tokens of `refused_round` are still the latest."""
        if refused_round != self._round and self._presented_count == len(self._keys):
            return
        async with self._lock:
            if is_renewal := refused_round == self._round:
                self._presented_count = 0
            while self._presented_count < len(self._keys):
                keys = list(self._keys.values())[self._presented_count :][:_MAX_CALL_TOKENS]
                challenge = (await transport("getChallenge", {}, Response[Challenge])).value
                # A node could otherwise obtain a token for another network on which a key has a wallet.
                if challenge.aud != self._chain_id:
                    raise InvalidResponseError(
                        f"the challenge's aud is {challenge.aud}, expected {self._chain_id}"
                    )
                # A node could otherwise collect tokens for a time when it is no longer a participant.
                if challenge.exp > (max_time := int(time.time()) + _MAX_TOKEN_SECONDS):
                    raise InvalidResponseError(
                        f"the challenge's exp is {challenge.exp}, expected at most {max_time}"
                    )
                tokens = [key.sign_token(challenge.aud, challenge.exp, self._host) for key in keys]
                await transport("authenticate", {"tokens": tokens}, Response[None])
                self._presented_count += len(keys)
            self._round += is_renewal
