"""Accepts a statement that has no proof from validators with over 1/3 of the stake."""

import asyncio
import contextlib
import json
import secrets
from collections.abc import Awaitable, Callable, Mapping
from typing import TYPE_CHECKING, Any, TypeVar

from .checks import check_context
from .connection import Connection, decode_json
from .errors import MesaError, RpcError, UnconfirmedError
from .keys import RESPONSE_DOMAIN, build_signed_message
from .models import Response
from .record_checks import require
from .signatures import verify_signature
from .transactions import hash_keyed
from .validator_sets import ValidatorSet

if TYPE_CHECKING:
    from .client import Client

T = TypeVar("T")


def _encode_canonical(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), sort_keys=True).encode()


class SignedReader:
    """Reads from one node, and records who signs the responses. Any node can relay a request."""

    def __init__(self, connection: Connection, validators: ValidatorSet, min_slot: int) -> None:
        self._connection, self._validators, self._min_slot = connection, validators, min_slot
        self.signers: set[int | None] = set()
        """`None` stands for a stale response, or one without a valid signature."""

    async def read_value(self, method: str, params: Mapping[str, Any], result_type: type[Response[T]]) -> T:
        challenge = secrets.token_bytes(32)
        params = {**params, "commitment": "confirmed", "minContextSlot": self._min_slot}
        message = await self._connection.call_with_challenge(method, params, challenge.hex())
        result = json.loads(bytes(message.result))
        # The signature covers this form, which has no duplicate member.
        response = decode_json(_encode_canonical(result), result_type)
        check_context(response.context, "confirmed", self._min_slot)
        digest = hash_keyed(
            self._validators.chain_id, challenge + _encode_canonical([method, params, result, None])
        )
        members, attestation, signer = self._validators.validators, message.attestation, None
        if attestation and not response.stale and 0 <= attestation.validator < len(members):
            key, signature = map(bytes.fromhex, (members[attestation.validator].key, attestation.signature))
            if len(signature) == 64 and verify_signature(
                key, build_signed_message(RESPONSE_DOMAIN, digest), signature
            ):
                signer = attestation.validator
        self.signers.add(signer)
        return response.value


async def confirm_statement(
    client: "Client", subject: str, min_slot: int, confirm: Callable[[SignedReader], Awaitable[bool]]
) -> None:
    """Returns once `confirm` holds on enough validators, or at once with `trusts_node`."""
    endpoints, is_contradicted = client.endpoints, False
    if endpoints.options.trusts_node:
        return
    await client.refresh_sets()

    async def ask_node(index: int) -> tuple[ValidatorSet, int | None]:
        nonlocal is_contradicted
        connection = await endpoints.get_connection(index)
        await client.verifier.fetch_set_proofs(connection)
        reader = SignedReader(connection, validators := client.verifier.committee.sets[-1], min_slot)
        try:
            is_confirmed = await confirm(reader)
        except RpcError as error:
            # The statement may name an index or a slot that does not exist.
            if error.name not in ("invalid_params", "timeout"):
                raise
            is_confirmed = False
        is_contradicted |= not is_confirmed
        return validators, reader.signers.pop() if is_confirmed and len(reader.signers) == 1 else None

    signers, stake, total_stake = set[tuple[bytes, int]](), 0, 0
    tasks = [asyncio.create_task(ask_node(index)) for index in range(endpoints.get_count())]
    try:
        for answer in asyncio.as_completed(tasks):
            with contextlib.suppress(MesaError, ValueError):
                validators, signer = await answer
                if signer is not None:
                    signers.add((validators.hash, signer))
                latest = client.verifier.committee.sets[-1]
                stakes = [validator.stake for validator in latest.validators]
                stake = sum(stakes[index] for set_hash, index in signers if set_hash == latest.hash)
                if 3 * stake > (total_stake := sum(stakes)):
                    return
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    require(not is_contradicted, f"the listed nodes disagree on {subject}")
    raise UnconfirmedError(
        f"no proof shows {subject}, and the validators that confirm it hold {stake} of {total_stake} stake, "
        "expected over 1/3; list more validators or, if you trust the answering node, set trusts_node"
    )
