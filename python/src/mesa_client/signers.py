"""Keys that sign asynchronously and in batches, such as those of an HSM or a key service."""

import asyncio
from collections.abc import Sequence
from typing import Protocol

from .errors import SignerError
from .keys import TRANSACTION_DOMAIN, SigningKey, build_signed_message
from .signatures import verify_signature

_SIGNATURE_BYTES = 64


class Signer(Protocol):
    """An Ed25519 key. The library verifies every signature of one that is not a `SigningKey`."""

    wallet: int | None
    """The wallet that it controls."""

    @property
    def public_key(self) -> str:
        """The public key in lowercase hexadecimal."""

    async def sign_messages(self, messages: Sequence[bytes]) -> Sequence[bytes]:
        """Returns the pure Ed25519 signature of each message, in order. It must not block the event loop."""


async def authorize_transactions(signer: Signer, transaction_ids: Sequence[str]) -> list[bytes]:
    """Returns `public_key || signature` for each id, from one call of `signer`, or raises `SignerError`."""
    if isinstance(signer, SigningKey):
        return list(map(signer.authorize_transaction, transaction_ids))
    messages = [build_signed_message(TRANSACTION_DOMAIN, bytes.fromhex(item)) for item in transaction_ids]
    try:
        signatures = await signer.sign_messages(messages)
    except (Exception, asyncio.CancelledError) as error:
        # A `CancelledError` is the signer's own unless this task is being cancelled.
        if (
            isinstance(error, asyncio.CancelledError)
            and (task := asyncio.current_task())
            and task.cancelling()
        ):
            raise
        raise SignerError(f"the signer failed: {error!r}") from error
    if len(signatures) != len(messages):
        raise SignerError(f"the signer returned {len(signatures)} signatures, expected {len(messages)}")
    public_key = bytes.fromhex(signer.public_key)
    for index, (message, signature) in enumerate(zip(messages, signatures, strict=True)):
        if len(signature) != _SIGNATURE_BYTES or not verify_signature(public_key, message, signature):
            raise SignerError(f"signature {index} is not valid for key {signer.public_key}")
    return [public_key + signature for signature in signatures]
