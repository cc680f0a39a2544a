"""Signs and presents the access tokens that a private node asks for (`docs/access.md`).

A socket presents none until the node answers `unauthorized`, which it does again when they expire.
"""

import asyncio
import time
from collections.abc import Mapping
from typing import Any, Protocol, TypeVar

from .errors import InvalidResponseError, RpcError
from .keys import SigningKey
from .models import Challenge, Response

T = TypeVar("T")
MAX_KEYS = 2048
_MAX_CALL_TOKENS = 256
_MAX_TOKEN_SECONDS = 24 * 3600


class Transport(Protocol):
    async def __call__(self, method: str, params: Mapping[str, Any], result_type: type[T]) -> T: ...


class Authenticator:
    """What one socket has presented on `chain_id`. `keys` maps public keys to keys, and may grow."""

    def __init__(self, chain_id: str, keys: Mapping[str, SigningKey]) -> None:
        self._chain_id = chain_id
        self._keys = keys
        self._lock = asyncio.Lock()
        self._presented_count = 0
        # The number of times that all tokens were presented. It stays 0 on a public node.
        self._round = 0

    async def call_method(
        self, transport: Transport, method: str, params: Mapping[str, Any], result_type: type[T]
    ) -> T:
        """Repeats the call with new tokens if the node asks for them."""
        if current_round := self._round:
            await self._present_tokens(transport, None)
        try:
            return await transport(method, params, result_type)
        except RpcError as error:
            if error.name != "unauthorized":
                raise
        await self._present_tokens(transport, current_round)
        return await transport(method, params, result_type)

    async def _present_tokens(self, transport: Transport, refused_round: int | None) -> None:
        """Presents the keys that are new, or all if the tokens of `refused_round` are still the latest."""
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
                tokens = [key.sign_token(challenge.aud, challenge.exp) for key in keys]
                await transport("authenticate", {"tokens": tokens}, Response[None])
                self._presented_count += len(keys)
            self._round += is_renewal
