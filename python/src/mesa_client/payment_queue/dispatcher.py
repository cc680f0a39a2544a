"""Signs, sends and resolves the stored payments of all workers, while this worker has the lease."""

import asyncio
import contextlib
import logging
import time

from ..errors import RpcError
from ..instructions import noop
from ..wallet import Wallet
from .checkpoint import StoreCheck
from .errors import StoreError
from .intake import Intake, wait_for_event
from .progress import Progress
from .round import Group, group_payments, sign_groups, submit_bindings
from .store import POLL_SECONDS, RETRY_DELAY_SECONDS, Binding, Execution, Store

BATCH_RULES_VERSION = 5
_RULES_VERSION_LIFETIME_SECONDS = 10
_MAX_ROUND_PAYMENTS = 1020
"""The payments of one round are signed in one call of the signer, and bound in one commit."""
_MAX_OPEN_ROUNDS = 128
"""Times `_ROUND_SECONDS`, it must exceed the time to finality, or payments wait for a round to end."""
_MAX_OPEN_PAYMENTS = 16_384
_MAX_OPEN_TRANSACTIONS = 2048
_MAX_NOOP_EXPONENT = 6
"""A round's payments follow fewer than 2 to this power `noop`s."""
_ROUND_SECONDS = 0.008
"""The shortest time between two rounds."""
_IDLE_POLL_SECONDS = 0.02
"""That of a dispatcher that has had no payment for 64 times as long, and of a worker without the lease."""

_logger = logging.getLogger(__package__)


def _describe_failure(error: Exception) -> str:
    """Adds the remedy for pruned history, which no retry restores."""
    if isinstance(error, RpcError) and error.name == "history_unavailable":
        return (
            f"{error}; the queue sends no payment until it has proven the outcomes of its earlier "
            "transactions, so add an archive or another node that has this history to the client's addresses"
        )
    return str(error)


class Dispatcher:
    def __init__(self, wallet: Wallet, store: Store, intake: Intake, lease_timeout: float) -> None:
        self._wallet, self._store, self._intake, self._lease_timeout = wallet, store, intake, lease_timeout
        self._rules_version, self._rules_deadline, self._rules_lock = 0, time.monotonic(), asyncio.Lock()
        self.is_closed = False
        """A task group discards a cancellation that coincides with an error, so closing also sets this."""
        self._progress, self._has_unbound_payment = Progress(lease_timeout), False
        self._retry_count = 0
        """The rounds that have repeated a payment since one last executed."""

    async def read_rules_version(self) -> int:
        async with self._rules_lock:
            if self._rules_version < BATCH_RULES_VERSION and time.monotonic() >= self._rules_deadline:
                client = self._wallet.client
                self._rules_version = await client.get_verified_rules_version(BATCH_RULES_VERSION)
                self._rules_deadline = time.monotonic() + _RULES_VERSION_LIFETIME_SECONDS
        return self._rules_version

    async def run_dispatcher(self) -> None:
        """Competes for the lease, and dispatches while it has it."""
        while True:
            try:
                await self._acquire_lease()
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._renew_lease())
                    tasks.create_task(self._dispatch_payments(tasks))
            except Exception as error:  # A signer can raise any exception.
                cause = _describe_failure(error.exceptions[0] if isinstance(error, ExceptionGroup) else error)
                _logger.warning("the payment queue's dispatcher failed, and will retry: %s", cause)
                # After a failure, the lease times out instead.
                with contextlib.suppress(StoreError):
                    await self._store.release_lease(cause)
            if self.is_closed:
                return
            # Another worker may have a working connection or signer, so it gets the first chance.
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _acquire_lease(self) -> None:
        """A lease has timed out once this worker has seen one revision for `lease_timeout`."""
        revision, change_time = None, 0.0
        while True:
            state = await self._store.read_checked_state()
            if state.revision != revision:
                revision, change_time = state.revision, time.monotonic()
            is_free = state.lease_token in ("", self._store.lease_token)
            is_available = is_free or time.monotonic() - change_time >= self._lease_timeout
            if is_available and await self._store.acquire_lease(state.revision):
                self._progress.start_lease(bool(state.last_error))
                return
            await asyncio.sleep(_IDLE_POLL_SECONDS)

    async def _renew_lease(self) -> None:
        """A stalled worker lets its lease time out, but continues until another one takes it."""
        while True:
            await asyncio.sleep(self._lease_timeout / 4)
            if stall := self._progress.describe_stall():
                await self._store.report_error(stall)
            else:
                start_time = time.time()
                await self._store.renew_lease()
                self._progress.record_renewal(start_time)

    def _take_noop_count(self) -> int:
        """A busy payer on the wallet almost always has the next nonce pending.

        So a repeatedly superseded round starts with `noop`s, which move its payments to free nonces.
        """
        if not self._has_unbound_payment:
            return 0
        self._has_unbound_payment, self._retry_count = False, self._retry_count + 1
        return (1 << min(self._retry_count - 1, _MAX_NOOP_EXPONENT)) - 1

    async def _dispatch_payments(self, tasks: asyncio.TaskGroup) -> None:
        """Resolves what earlier dispatchers have left, and then starts rounds."""
        # An earlier lease may have ended with nonces that were assigned and never stored.
        info = await self._wallet.client._read_signing_wallet(self._wallet.id)
        wallet, store = self._wallet._copy_for_sequence(self._wallet._uses_trade_nonces, info), self._store
        check = StoreCheck(wallet, store, self._progress, self._intake.has_work)
        await check.start_check()
        tasks.create_task(check.follow_other_payers())
        self._progress.finish_step()
        cosigner_count, round_time = len(wallet._cosigners) + (wallet._sponsor is not None), time.monotonic()
        round_sizes: dict[asyncio.Task[None], int] = {}
        while True:
            while len(round_sizes) >= _MAX_OPEN_ROUNDS or sum(round_sizes.values()) >= _MAX_OPEN_TRANSACTIONS:
                await asyncio.wait(round_sizes, return_when=asyncio.FIRST_COMPLETED)
            if not (rows := await store.select_payments(_MAX_ROUND_PAYMENTS)):
                interval = min(max((time.monotonic() - round_time) / 64, POLL_SECONDS), _IDLE_POLL_SECONDS)
                await wait_for_event(self._intake.has_new_payments, interval)
                continue
            self._progress.start_step()
            round_time, uses_batches = (
                time.monotonic(),
                await self.read_rules_version() >= BATCH_RULES_VERSION,
            )
            groups = group_payments(rows, cosigner_count, uses_batches=uses_batches)
            if await check.verify_store(groups[0]):
                self._progress.finish_step()
                continue
            noops: list[Group] = [(noop(), [])] * self._take_noop_count()
            bindings = await sign_groups(wallet, noops + groups)
            await store.bind_payments(bindings)
            # The lease may have lapsed before that commit.
            await check.verify_store()
            task = tasks.create_task(self._finish_round(wallet, check, bindings, round_time))
            round_sizes[task] = max(len(bindings), len(rows) * _MAX_OPEN_TRANSACTIONS // _MAX_OPEN_PAYMENTS)
            task.add_done_callback(round_sizes.pop)
            await asyncio.sleep(round_time + _ROUND_SECONDS - time.monotonic())

    async def _finish_round(
        self, wallet: Wallet, check: StoreCheck, bindings: list[Binding], start_time: float
    ) -> None:
        resolutions = await submit_bindings(wallet, bindings)
        executions = [isinstance(end, Execution) for binding, end in resolutions if binding.payment_ids]
        self._has_unbound_payment |= not all(executions)
        if any(executions):
            self._retry_count = 0
        await self._store.record_resolutions(resolutions, await check.check_round(resolutions))
        self._progress.finish_round(time.monotonic() - start_time)
        self._intake.has_work.set()
