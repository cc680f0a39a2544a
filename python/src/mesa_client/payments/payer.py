"""Checks that a wallet may use payment ids, and divides a list of keys into calls."""

import asyncio
import secrets
from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING

from ..concurrency import SharedRead, start_task
from ..errors import MesaError, MigrationRequiredError, PaymentIdsUnsupportedError, PaymentUnresolvedError
from ..extensions import FIRST_POSITION, ID_BYTES, ZERO_HASH, hash_id
from ..instructions import Instruction, import_payments
from ..models import Commitment
from .calls import Call
from .capacity import HEADER_SECONDS, PaymentLog
from .keys import PaymentKey, PaymentOutcome
from .rounds import Rounds
from .search import RecordReader, is_history_gap

if TYPE_CHECKING:
    from ..wallet import Wallet

PAYMENT_ID_RULES_VERSION = 7
_MIGRATION_KEY = PaymentKey(hash_id(b"mesa-migration"))
_CREATION_TOLERANCE_MS = 5000
_POLL_SECONDS = 0.01


class Payer:
    """The caches of a wallet's payments. None of them is needed for safety."""

    def __init__(self, wallet: "Wallet") -> None:
        self._wallet, self._client = wallet, wallet.client
        self._rounds, self._reader = Rounds(wallet), RecordReader(wallet)
        self._log = PaymentLog(wallet, self._rounds)
        self._support, self._migration = SharedRead(self._check_support), SharedRead(self._check_migration)
        self._marker_check = SharedRead(self._needs_marker)
        self._finality_tasks: dict[int, asyncio.Task[int]] = {}

    async def _check_support(self) -> None:
        version = await self._client.get_verified_rules_version(PAYMENT_ID_RULES_VERSION)
        if version < PAYMENT_ID_RULES_VERSION:
            raise PaymentIdsUnsupportedError(version)

    async def _needs_marker(self) -> bool:
        """Fails if an earlier release may have paid ids that the log lacks. It sends nothing."""
        if (self._client.genesis.genesis.rules_version or 0) >= PAYMENT_ID_RULES_VERSION:
            return False
        if (header := await self._log.header.get_value(0)) and await self._has_marker(header.first.index > 0):
            return False
        # Earlier releases use wallet nonces, also after the activation.
        if (await self._wallet._read_nonce({})).value:
            raise MigrationRequiredError(self._wallet.id)
        return True

    async def _has_marker(self, has_evicted: bool) -> bool:
        """If the evicted records cannot be read, the marker is assumed to be among them."""
        if (
            has_record := bool((await self._reader.look_up_ids([_MIGRATION_KEY.id]))[0][0].record)
        ) or not has_evicted:
            return has_record
        try:
            return any(await self._run_call([_MIGRATION_KEY], None, False, "confirmed"))
        except (MesaError, ValueError) as error:
            if isinstance(error, MesaError) and not is_history_gap(error):
                raise
            return True

    async def _check_migration(self) -> None:
        if await self._needs_marker():
            await self._run_call([_MIGRATION_KEY], [import_payments([ZERO_HASH])], True, "confirmed")

    def _needs_migration_check(self, keys: Sequence[PaymentKey]) -> bool:
        """A key with a position is newer than the log, so no earlier release has paid it."""
        return not (self._wallet.payment_options.is_migrated or all(key.position for key in keys))

    async def generate_key(self) -> PaymentKey:
        await self._support.get_value()
        header = await self._log.header.get_value(HEADER_SECONDS)
        return PaymentKey(secrets.token_hex(ID_BYTES), header.end if header else FIRST_POSITION)

    async def reserve_records(self, record_count: int) -> None:
        self._wallet._check_payment_keys()
        await self._support.get_value()
        await self._log.reserve_records(record_count)

    async def run_instructions(
        self,
        keys: Sequence[PaymentKey],
        instructions: Sequence[Instruction],
        passes_failures: bool,
        commitment: Commitment,
    ) -> list[PaymentOutcome]:
        self._wallet._check_payment_keys()
        await self._support.get_value()
        if self._needs_migration_check(keys):
            await self._migration.get_value()
        outcomes = list(filter(None, await self._run_calls(keys, instructions, passes_failures, commitment)))
        assert len(outcomes) == len(keys)
        return outcomes

    async def read_outcomes(
        self, keys: Sequence[PaymentKey], commitment: Commitment
    ) -> list[PaymentOutcome | None]:
        await self._support.get_value()
        # An id that an earlier release has paid would be reported as unused.
        if self._needs_migration_check(keys) and await self._marker_check.get_value():
            self._marker_check.clear_value()
        endpoints = self._client.endpoints
        for _ in range(endpoints.get_count() - 1):
            try:
                return await self._run_calls(keys, None, False, commitment)
            except MesaError as error:
                if not error.is_contradiction:
                    raise
                endpoints.avoid_endpoint(endpoints.active_index)
        return await self._run_calls(keys, None, False, commitment)

    async def _run_calls(
        self,
        keys: Sequence[PaymentKey],
        instructions: Sequence[Instruction] | None,
        passes_failures: bool,
        commitment: Commitment,
    ) -> list[PaymentOutcome | None]:
        """Without `instructions`, it only reads."""
        if commitment not in ("confirmed", "finalized"):
            raise ValueError(f"commitment is {commitment!r}, expected confirmed or finalized")
        groups: defaultdict[object, list[int]] = defaultdict(list)
        for index, key in enumerate(keys):
            groups[key.position, key.creation_time_ms].append(index)
        if len(groups) == 1:
            return await self._run_call(keys, instructions, passes_failures, commitment)
        outcomes: list[PaymentOutcome | None] = [None] * len(keys)

        async def run_group(indexes: list[int]) -> None:
            own_instructions = None if instructions is None else [instructions[index] for index in indexes]
            own = await self._run_call(
                [keys[index] for index in indexes], own_instructions, passes_failures, commitment
            )
            for index, outcome in zip(indexes, own, strict=True):
                outcomes[index] = outcome

        tasks = [start_task(run_group(indexes)) for indexes in groups.values()]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return outcomes

    async def _run_call(
        self,
        keys: Sequence[PaymentKey],
        instructions: Sequence[Instruction] | None,
        passes_failures: bool,
        commitment: Commitment,
    ) -> list[PaymentOutcome | None]:
        if keys[0].creation_time_ms is not None:
            await self._wait_for_creation_time(keys[0].id, keys[0].creation_time_ms)
        parts = self._log, self._reader, self._rounds
        call = Call(self._client.endpoints, self._wallet.payment_options, parts, keys, passes_failures)
        await (call.read_outcomes() if instructions is None else call.run_instructions(instructions))
        if commitment == "finalized" and any(call.outcomes):
            await self._wait_until_finalized(call.slot)
        return call.outcomes

    async def _wait_for_creation_time(self, payment_id: str, creation_time_ms: int) -> None:
        """Once a confirmed block has reached it, every record of the id has that time or a later one."""
        try:
            async with asyncio.timeout(self._client.endpoints.options.outcome_timeout):
                time_ms, _ = await self._client._block_time.get_value()
                while time_ms < creation_time_ms:
                    time_ms, _ = await self._client._block_time.get_value(0)
                    if creation_time_ms > time_ms + _CREATION_TOLERANCE_MS:
                        raise ValueError(
                            f"creation_time_ms is {creation_time_ms}, expected at most the block "
                            f"time {time_ms}"
                        )
                    await asyncio.sleep(_POLL_SECONDS if time_ms < creation_time_ms else 0)
        except TimeoutError:
            raise PaymentUnresolvedError(payment_id, "no block has reached its creation time") from None

    async def _wait_until_finalized(self, slot: int) -> None:
        """The calls of one slot share a read."""
        if not (task := self._finality_tasks.get(slot)):
            read = self._client.get_slot(commitment="finalized", min_context_slot=slot)
            task = self._finality_tasks[slot] = start_task(read)
            task.add_done_callback(lambda _: self._finality_tasks.pop(slot))
        await asyncio.shield(task)
