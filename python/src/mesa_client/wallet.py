"""Signs and submits one wallet's transactions."""

import asyncio
import contextlib
import copy
import functools
import itertools
import math
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Self

from .access import KEY_LIMIT_MESSAGE, add_key
from .client import Client, ReadOptions
from .concurrency import map_concurrently
from .drafts import Draft
from .earlier_transactions import resolve_earlier_transactions
from .errors import KeyChangeIncompleteError, MesaError, OutcomeUnknownError, PaymentConflictError, RpcError
from .extensions import Extension
from .failover import RETRY_DELAY_SECONDS
from .instructions import (
    GRANT_TRADE_KEY_TAG,
    HOLD_FEE_TAGS,
    KEY_CHANGE_TAGS,
    REVOKE_TRADE_KEY_TAG,
    Instruction,
    cancel_payments,
    find_deadlines,
    noop,
    revoke_trade_key,
    set_trade_key,
)
from .item_limit import MAX_BATCH_TRANSACTIONS
from .keys import SigningKey
from .models import (
    FIRST_TRADE_NONCE,
    AccountProof,
    Commitment,
    Executed,
    Receipt,
    Refused,
    Response,
    StateProof,
    Superseded,
    TransactionStatus,
    WalletInfo,
    is_trade_nonce,
)
from .nonces import NonceTracker
from .payments.attempts import PAYMENT_TAGS
from .payments.keys import PaymentKey, PaymentOptions, PaymentOutcome
from .payments.payer import Payer
from .proofs import verify_owner_proof, verify_trade_sequence_proof
from .signers import Signer, authorize_transactions
from .signing_queue import SigningQueue
from .submission import Outcome, RefusalKind, Resolution, classify_refusal, is_applied
from .tracker import TransactionTracker
from .transactions import SignedTransaction, TransactionBody, generate_salt, hash_keyed

_FEE_ASSET = 0
_NOOP = noop()
"""The wallet's own, which has no salt."""
_FAILING_REVOCATION = revoke_trade_key("00" * 32)
"""It replaces `_NOOP` where the main key consumes a trade nonce, which only a revocation may."""
_MAX_STORAGE_SECONDS = 10
"""The longest time from signing to the first submission in which a dropped transaction keeps its nonce."""
_GAP_REPAIR_SECONDS = 6
"""A transaction that its caller still holds loses its nonce this long before later ones would expire."""
_GAP_POLL_SECONDS = 0.005
_CLEAR_TRADE_KEY = set_trade_key(None)
"""It removes any trade key under every rules version, but needs its fee and a wallet nonce."""
_MAX_EXIT_FEE_UNITS = 2
"""Those of an exit with seven guardians."""
_WITHDRAW_TAG, _CANCEL_ORDER_TAG, _REPLACE_QUOTES_TAG = 10, 12, 13


def _is_exit(instruction: Instruction) -> bool:
    tag, has_no_quote = instruction.encoding[0], instruction.encoding[5:] == bytes(1)
    return tag in (_WITHDRAW_TAG, _CANCEL_ORDER_TAG, REVOKE_TRADE_KEY_TAG) or (
        tag == _REPLACE_QUOTES_TAG and has_no_quote
    )


def _convert_key(key: PaymentKey | str) -> PaymentKey:
    return key if isinstance(key, PaymentKey) else PaymentKey.from_name(key)


def _convert_keys(keys: Iterable[PaymentKey | str]) -> list[PaymentKey]:
    if isinstance(keys, str):
        raise TypeError(f"keys is the string {keys!r}, expected a list")
    return list(map(_convert_key, keys))


class Wallet:
    """A wallet with its key. Its methods may run concurrently; transactions apply in signing order.

    The nonce of a refused or expired transaction is assigned again, or gets a `noop` if later transactions
    wait for it. So does that of an abandoned one. No payment is signed twice, so no retry pays twice.
    """

    def __init__(self, client: Client, key: Signer, info: WalletInfo) -> None:
        self.client = client
        self.id = info.id
        self.address = client.get_wallet_address(info.id)
        self.hold_fee = 0
        """Each `place_hold` pays at least this. Many long holds need more than the required fee."""
        self.payment_options = PaymentOptions()
        """Replace it before the first payment."""
        self._payer = Payer(self)
        self._keys = {info.id: key}
        self._is_trade_key = key.public_key != info.key
        self._sponsor: tuple[int, int] | None = None
        """The sponsor and its fee account."""
        self._cosigners: list[int] = []
        self._fee_account = info.get_account(_FEE_ASSET).id
        self._lacks_increased_fee = False
        self._uses_trade_nonces = self._is_trade_key and info.is_trade_key_granted
        self._nonces = NonceTracker(info.get_nonce(self._uses_trade_nonces))
        self._signing_queue = SigningQueue(client.endpoints.options.transaction_lifetime)
        self._gap_lock = asyncio.Lock()
        """Held while `noop`s are signed for a gap, which every waiting submission reports."""
        self._discarded_nonces: set[int] = set()
        self._discard_task: asyncio.Task[None] | None = None

    @classmethod
    async def open(cls, client: Client, key: Signer) -> Self:
        """Proves the nonce and fee account of `key.wallet`, and that `key` is its key or its trade key."""
        if key.wallet is None:
            raise ValueError("key.wallet is None, expected a wallet id")
        is_key_omitted = isinstance(key, SigningKey) and not add_key(client.endpoints.access_keys, key)
        if is_key_omitted:
            accounts = (await client.get_wallet(key.wallet, commitment="confirmed")).value.accounts
            if any(account.is_hidden for account in accounts):
                raise ValueError(KEY_LIMIT_MESSAGE)
        return cls(client, key, await client._read_signing_wallet(key.wallet, key.public_key))

    def _copy_for_sequence(self, is_trade: bool, info: WalletInfo) -> Self:
        """Returns a wallet with the same signers that uses the trade nonces or the wallet nonces."""
        other = copy.copy(self)
        other._uses_trade_nonces, other._nonces = is_trade, NonceTracker(info.get_nonce(is_trade))
        other._signing_queue = SigningQueue(self.client.endpoints.options.transaction_lifetime)
        other._gap_lock, other._discarded_nonces, other._discard_task = asyncio.Lock(), set(), None
        return other

    async def _open_other_sequence(self, nonces: Iterable[int]) -> Self | None:
        """Returns a wallet for the sequence of `nonces`, unless that is this wallet's."""
        kinds = set(map(is_trade_nonce, nonces))
        if len(kinds) > 1:
            raise ValueError("the list has wallet nonces and trade nonces, expected one kind")
        if kinds <= {self._uses_trade_nonces}:
            return None
        info = await self.client._read_signing_wallet(self.id)
        return self._copy_for_sequence(not self._uses_trade_nonces, info)

    def _is_own_sequence(self, wallet: int, nonce: int) -> bool:
        return wallet == self.id and is_trade_nonce(nonce) == self._uses_trade_nonces

    async def set_sponsor(self, sponsor: Signer | int | str) -> None:
        """Makes a wallet pay each later fee. With its address instead of its key, use `prepare_draft`."""
        account = await self.client._read_verified_account(
            self._register_signer(sponsor), _FEE_ASSET, "confirmed"
        )
        self._sponsor = account.wallet, account.id

    def add_cosigner(self, cosigner: Signer | int | str) -> None:
        """Makes a wallet, such as a guardian, authorize each later transaction. See `set_sponsor`."""
        self._cosigners.append(self._register_signer(cosigner))

    def _register_signer(self, signer: Signer | int | str) -> int:
        if isinstance(signer, int | str):
            return self.client.parse_wallet(signer)
        if signer.wallet is None:
            raise ValueError("key.wallet is None, expected a wallet id")
        self._keys[signer.wallet] = signer
        if isinstance(signer, SigningKey):
            add_key(self.client.endpoints.access_keys, signer)
        return signer.wallet

    def _list_cosigners(self) -> list[int]:
        return [self._sponsor[0], *self._cosigners] if self._sponsor else self._cosigners

    def _check_keys(self, wallets: Iterable[int]) -> None:
        if missing := [wallet for wallet in wallets if wallet not in self._keys]:
            raise ValueError(f"wallet {missing[0]} must sign too; pass its key, or use prepare_draft")

    def _check_payment_keys(self) -> None:
        if self._is_trade_key:
            raise ValueError(
                f"the key is the trade key of wallet {self.id}, expected its main key for a payment id"
            )
        self._check_keys(self._list_cosigners())

    async def submit_payment(
        self, key: PaymentKey | str, instruction: Instruction, commitment: Commitment = "finalized"
    ) -> PaymentOutcome:
        """Executes `instruction` unless any worker has used `key` before, and returns that id's one outcome.

        After any error or crash, repeat the call. Concurrent calls execute in any order, and their transfers
        share batches. A string is a name, such as an invoice number.
        """
        [outcome] = await self.submit_payments([(key, instruction)], commitment)
        if outcome.code == "payment_conflict":
            raise PaymentConflictError(_convert_key(key).id)
        return outcome

    async def submit_payments(
        self, payments: Iterable[tuple[PaymentKey | str, Instruction]], commitment: Commitment = "finalized"
    ) -> list[PaymentOutcome]:
        """Like `submit_payment` for any number of payments. A conflict is the code of its own outcome."""
        return await self._pay_ids(list(payments), False, commitment)

    async def retry_payments(
        self, payments: Iterable[tuple[PaymentKey | str, Instruction]], commitment: Commitment = "finalized"
    ) -> list[PaymentOutcome]:
        """Like `submit_payments`, but an id whose latest record is a failure runs again, with any terms."""
        return await self._pay_ids(list(payments), True, commitment)

    async def _pay_ids(
        self,
        payments: list[tuple[PaymentKey | str, Instruction]],
        passes_failures: bool,
        commitment: Commitment,
    ) -> list[PaymentOutcome]:
        keys, instructions = [_convert_key(key) for key, _ in payments], [item for _, item in payments]
        if tags := {instruction.encoding[0] for instruction in instructions}.difference(PAYMENT_TAGS):
            raise ValueError(
                f"a payment has instruction tag {min(tags)}, expected a transfer, a settlement, a hold, a "
                "capture, an extension, a mint, a burn, a deposit, a withdrawal or an atomic batch; pass the "
                "transfers of a batch to submit_payments"
            )
        return await self._payer.run_instructions(keys, instructions, passes_failures, commitment)

    async def cancel_payment(
        self, key: PaymentKey | str, commitment: Commitment = "finalized"
    ) -> PaymentOutcome:
        """Makes `key` unpayable, unless it has applied. The code is `payment_cancelled` or `applied`."""
        return (await self.cancel_payments([key], commitment))[0]

    async def cancel_payments(
        self, keys: Iterable[PaymentKey | str], commitment: Commitment = "finalized"
    ) -> list[PaymentOutcome]:
        """Like `cancel_payment` for any number of keys."""
        converted = _convert_keys(keys)
        return await self._payer.run_instructions(
            converted, [cancel_payments()] * len(converted), True, commitment
        )

    async def get_payment_status(
        self, key: PaymentKey | str, commitment: Commitment = "finalized"
    ) -> PaymentOutcome | None:
        """Sends nothing. `None` is not final: only `cancel_payment` shows that an id will never be paid."""
        return (await self.get_payment_statuses([key], commitment))[0]

    async def get_payment_statuses(
        self, keys: Iterable[PaymentKey | str], commitment: Commitment = "finalized"
    ) -> list[PaymentOutcome | None]:
        """Like `get_payment_status` for any number of keys."""
        return await self._payer.read_outcomes(_convert_keys(keys), commitment)

    async def generate_payment_key(self) -> PaymentKey:
        """Returns a random id that starts at the log's end. Store it before its first use."""
        return await self._payer.generate_key()

    async def reserve_payment_log(self, record_count: int) -> None:
        """Grows the log to at least `record_count` records, for a refundable deposit in asset 0.

        Payments do that as needed, but a process knows only its own, so call it before many workers start.
        """
        await self._payer.reserve_records(record_count)

    async def prepare_draft(self, instruction: Instruction, lifetime: float = 3600) -> Draft:
        """Signs with the known keys and the chain's next nonce, so the wallet's next transaction voids it."""
        expiry_slot = await self.client.estimate_slot_after(lifetime)
        await self._check_exit_funds([instruction], expiry_slot)
        # The validator that answers may lag behind an outcome that another one reported.
        nonce = max((await self._refresh_nonce()).value, self._nonces.outcome_nonce)
        _, encoding = self._build_body(nonce, expiry_slot, instruction, omits_remote_signers=False)
        draft = Draft(self.client.genesis.chain_id, encoding)
        for wallet in self._keys.keys() & draft.list_missing_signers():
            await draft.request_signature(self._keys[wallet])
        return draft

    async def execute_instruction(
        self, instruction: Instruction, commitment: Commitment = "finalized"
    ) -> Outcome:
        """Signs `instruction`, submits it and waits for its outcome.

        If a key change is superseded while a trade key shares the wallet's nonces, this revokes that key and
        signs the change once more. It raises `KeyChangeIncompleteError` unless the new key is then set.
        """
        [outcome] = await self.execute_instructions([instruction], commitment)
        if isinstance(outcome, Superseded) and instruction.encoding[0] in KEY_CHANGE_TAGS:
            return await self._repeat_key_change(instruction, commitment)
        return outcome

    async def revoke_trade_key(self, commitment: Commitment = "finalized") -> Outcome:
        """Revokes the trade key. From rules version 5, the key cannot take the nonce or the fee for it."""
        signer, revocation = await self.prepare_revocation()
        return (await signer.execute_instructions([revocation], commitment))[0]

    async def prepare_revocation(self) -> tuple[Self, Instruction]:
        """Returns the wallet whose nonces the trade key cannot use, and the revoking instruction."""
        info = await self.client._read_signing_wallet(self.id)
        if info.trade_key and info.is_trade_key_granted:
            return self, revoke_trade_key(info.trade_key)
        if info.trade_key and await self.client.get_verified_rules_version(5) >= 5:
            return self._copy_for_sequence(True, info), revoke_trade_key(info.trade_key)
        return self, _CLEAR_TRADE_KEY

    async def _repeat_key_change(self, key_change: Instruction, commitment: Commitment) -> Outcome:
        signer, revocation = await self.prepare_revocation()
        if signer is self or (key_change.encoding[0] == REVOKE_TRADE_KEY_TAG and key_change != revocation):
            return Superseded()
        if key_change in (_CLEAR_TRADE_KEY, revocation):
            return (await signer.execute_instructions([revocation], commitment))[0]
        # Each other result would conceal the revocation.
        try:
            [outcome] = await signer.execute_instructions([revocation], "confirmed")
            transactions = []
            if is_applied(outcome):
                await self._refresh_nonce({"min_context_slot": outcome.slot})
                transactions = await self.sign_instructions([key_change])
        except MesaError as error:
            raise KeyChangeIncompleteError(str(error)) from error
        try:
            if transactions:
                [outcome] = await self.submit_transactions(transactions, commitment)
        except MesaError as error:
            error.add_note("the trade key is revoked")
            raise
        if not is_applied(outcome):
            raise KeyChangeIncompleteError(str(outcome))
        return outcome

    async def execute_instructions(
        self, instructions: Iterable[Instruction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Sends each instruction as a transaction of its own. One may fail while the others apply."""
        transactions = await self.sign_instructions(instructions)
        try:
            return await self.submit_transactions(transactions, commitment)
        except asyncio.CancelledError:
            self._discard_transactions(transactions)
            raise

    async def sign_instructions(self, instructions: Iterable[Instruction]) -> list[SignedTransaction]:
        """Signs with consecutive nonces and the required fee. Store the result if it must survive a crash."""
        instructions = list(instructions)
        await self._check_exit_funds(instructions, await self._estimate_expiry_slot())
        start_time = time.monotonic()
        return await self._signing_queue.sign_together(
            instructions,
            lambda batch: self._sign_batch(batch, start_time),
            self._assign_nonces,
            self._discard_transactions,
        )

    async def _sign_batch(
        self, instructions: list[Instruction], start_time: float
    ) -> list[SignedTransaction]:
        await self._synchronize_nonces(start_time)
        return await self._sign_instructions(dict(enumerate(instructions, self._nonces.next_nonce)))

    def _assign_nonces(self, transactions: list[SignedTransaction]) -> None:
        lifetime = self.client.endpoints.options.transaction_lifetime
        timeouts = min(_MAX_STORAGE_SECONDS, lifetime / 3), max(0, lifetime - _GAP_REPAIR_SECONDS)
        for transaction in transactions:
            self._nonces.register_transaction(transaction, *timeouts)

    def _discard_transactions(self, transactions: list[SignedTransaction]) -> None:
        """Frees the nonces of a cancelled call's unsent transactions."""
        self._discarded_nonces.update(self._nonces.discard_unsent(transactions))
        if self._discarded_nonces and (self._discard_task is None or self._discard_task.done()):
            self._discard_task = asyncio.create_task(self._fill_discarded_nonces())

    async def _fill_discarded_nonces(self) -> None:
        """Sends `noop`s for those below other transactions. A node reports a gap only after seconds."""

        def list_gaps() -> list[int]:
            self._discarded_nonces = set(filter(self._nonces.is_free, self._discarded_nonces))
            nonces = sorted(nonce for nonce in self._discarded_nonces if nonce < self._nonces.next_nonce)
            return self._nonces.select_consumable(nonces[:MAX_BATCH_TRANSACTIONS])

        endpoints = self.client.endpoints
        # After a failure, such as a closed client, the node's report still fills the gap.
        with contextlib.suppress(MesaError, RuntimeError, ValueError):
            while self._discarded_nonces:
                # Calls with one deadline are cancelled together, and then leave no gap.
                await asyncio.sleep(_GAP_POLL_SECONDS)
                if gaps := list_gaps():
                    await self._send_noops(endpoints.get_submission_index(), list_gaps)
                    self._discarded_nonces.difference_update(gaps)
                elif not self._signing_queue.is_signing:
                    # A batch that is being signed may have later nonces.
                    break
        self._discarded_nonces.clear()

    async def _check_exit_funds(self, instructions: Sequence[Instruction], expiry_slot: int) -> None:
        """Before a fee increase, records whether an exit needs the current fee, which can go unpaid."""
        if not any(map(_is_exit, instructions)):
            return
        first_fee, last_fee = self.client.list_min_fees(expiry_slot)
        if first_fee < last_fee:
            account = self._sponsor[1] if self._sponsor else self._fee_account
            funds = (await self.client.get_balance(account, commitment="confirmed")).value
            max_fees = _MAX_EXIT_FEE_UNITS * last_fee * len(instructions)
            self._lacks_increased_fee = funds.balance - funds.held < max_fees

    async def _synchronize_nonces(self, start_time: float) -> None:
        """Lets the next nonce return over refused and expired transactions."""
        options, current_slot = self.client.endpoints.options, await self.client.estimate_slot_after(0)
        # Otherwise overlapping refusals would widen the gap without bound, and each nonce costs a fee.
        gap_deadline = start_time + min(options.retry_timeout, options.transaction_lifetime / 2)
        while time.monotonic() < gap_deadline and self._nonces.has_open_gap():  # noqa: ASYNC110
            await asyncio.sleep(_GAP_POLL_SECONDS)
        timeout = start_time + options.request_timeout - time.monotonic()
        if timeout > 0 and (slot := self._nonces.find_refresh_slot(current_slot)) is not None:
            previous_nonce = self._nonces.first_unconsumed
            # After a failure, the expired nonces are filled with `noop`s instead.
            with contextlib.suppress(MesaError, TimeoutError):
                async with asyncio.timeout(timeout):
                    state = await self._read_nonce({"min_context_slot": slot})
                self._nonces.replace_state(previous_nonce, state.value, state.context.slot)

    def track_transactions(
        self, transactions: Sequence[SignedTransaction], *, may_be_sent: bool = True
    ) -> TransactionTracker:
        """Like `Client.track_transactions`. It also updates the nonces, fills gaps, resolves and cancels."""
        return TransactionTracker(self.client, self, transactions, may_be_sent=may_be_sent)

    async def submit_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Submits new transactions and waits for their outcomes, or raises `OutcomeUnknownError`."""
        return await self.track_transactions(transactions, may_be_sent=False).wait_for_outcomes(commitment)

    async def resubmit_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Like `submit_transactions` if a validator may hold them already. A refusal is then no outcome."""
        return await self.track_transactions(transactions).wait_for_outcomes(commitment)

    async def _check_superseded(self, transactions: Sequence[SignedTransaction], indexes: list[int]) -> None:
        """Raises if one of `indexes` was superseded by one whose outcome was `Refused` or `Expired`.

        It may be the repetition of that payment, and `Superseded` would permit signing it once more.
        """
        superseded = [transactions[index] for index in indexes if transactions[index].wallet == self.id]
        unproven_nonces = set(self._nonces.unproven.values() if superseded else ())
        for transaction in (item for item in superseded if item.nonce in unproven_nonces):
            try:
                proven = await self.client.get_verified_nonce_receipt(
                    self.id, transaction.nonce, commitment="confirmed"
                )
            except MesaError as error:
                raise OutcomeUnknownError(transactions, transaction.id, str(error)) from error
            if proven.value.id in self._nonces.unproven:
                cause = "which executed although it was reported as refused or expired"
                raise OutcomeUnknownError(
                    transactions, transaction.id, f"superseded by transaction {proven.value.id}, {cause}"
                )

    async def resolve_transaction(
        self, transaction: SignedTransaction, commitment: Commitment = "finalized"
    ) -> Resolution:
        """Drives an interrupted transaction to a proven end. Repeating the call is safe.

        It sends the transaction again and, if that has expired, consumes its nonce with a `noop`.
        One that was signed for an earlier chain is only looked up, which needs `ClientOptions.old_archives`.
        """
        return (await self.resolve_transactions([transaction], commitment))[0]

    async def resolve_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Resolution]:
        """Like `resolve_transaction` for several transactions."""
        return await self.track_transactions(transactions).resolve_transactions(commitment)

    async def _end_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment, *, is_cancellation: bool
    ) -> list[Resolution]:
        for transaction in transactions:
            self._check_sender(transaction)
        earlier = await resolve_earlier_transactions(self.client, transactions)
        resolutions = []
        if current := [item for index, item in enumerate(transactions) if index not in earlier]:
            resolutions = await self._end_current_transactions(
                current, commitment, is_cancellation=is_cancellation
            )
        for index in sorted(earlier):
            resolutions.insert(index, Resolution(*earlier[index]))
        return resolutions

    async def _end_current_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment, *, is_cancellation: bool
    ) -> list[Resolution]:
        if other := await self._open_other_sequence(item.nonce for item in transactions):
            return await other._end_current_transactions(
                transactions, commitment, is_cancellation=is_cancellation
            )
        if is_cancellation:
            return await self._prove_transactions(transactions, commitment, is_cancellation=True)
        # Their nonces must not be assigned during the read.
        for transaction in transactions:
            self._nonces.register_transaction(transaction)
        chain_nonce = (await self._refresh_nonce()).value
        unconsumed = [transaction for transaction in transactions if transaction.nonce >= chain_nonce]
        tracker = self.track_transactions(sorted(unconsumed, key=lambda item: item.nonce))
        await tracker._run_submission(commitment, checks_superseded=False)
        return await self._prove_transactions(transactions, commitment, is_cancellation=False)

    async def cancel_transaction(
        self, transaction: SignedTransaction, commitment: Commitment = "finalized"
    ) -> Resolution:
        """Like `resolve_transaction`, but sends only the `noop`. The transaction may still execute first.

        If an earlier nonce is missing, this wallet fills no gap until the expiry slot, because that would
        release the transaction. The `noop` does release later transactions that are not cancelled yet, so
        pass several to `cancel_transactions`.
        """
        return (await self.cancel_transactions([transaction], commitment))[0]

    async def cancel_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Resolution]:
        """Like `cancel_transaction` for several transactions, none of which it releases."""
        return await self.track_transactions(transactions).cancel_transactions(commitment)

    async def _prove_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment, *, is_cancellation: bool
    ) -> list[Resolution]:
        nonces = [transaction.nonce for transaction in transactions]
        # Validators refuse a `noop` that is far ahead, and each nonce of the gap would cost a fee.
        gaps = (nonce - self._nonces.first_unconsumed for nonce in nonces)
        is_far_ahead = min((gap for gap in gaps if gap >= 0), default=0) > MAX_BATCH_TRANSACTIONS
        if is_far_ahead and (resolutions := await self._prove_without_noops(transactions, commitment)):
            return resolutions
        try:
            slot = await self._consume_nonces(nonces, transactions if is_cancellation else [], commitment)
        except OutcomeUnknownError as error:
            is_expired = max(item.expiry_slot for item in transactions) <= self.client._extrapolate_slot(0)
            if is_expired and (resolutions := await self._prove_without_noops(transactions, commitment)):
                return resolutions
            # The caller does not know the id of a `noop`.
            unconsumed = (item for item in transactions if item.nonce >= self._nonces.first_unconsumed)
            raise OutcomeUnknownError(
                transactions, next(unconsumed, transactions[0]).id, error.last_status
            ) from None
        except RpcError as error:
            if not error.is_retryable and (
                resolutions := await self._prove_without_noops(transactions, commitment)
            ):
                return resolutions
            raise
        receipts = await self._read_nonce_receipts(nonces, slot, commitment)
        return [Resolution(item.id, receipt) for item, receipt in zip(transactions, receipts, strict=True)]

    async def _prove_without_noops(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment
    ) -> list[Resolution] | None:
        """Proves from the wallet's nonce how `transactions` ended, unless one can still apply."""
        with contextlib.suppress(MesaError):
            proven = await self.client.get_verified_nonce(
                self.id, self._fee_account, self._uses_trade_nonces, commitment=commitment
            )
            chain_nonce, slot = proven.value, proven.context.slot
            self._nonces.observe_state(chain_nonce, slot)
            if all(item.nonce < chain_nonce or item.expiry_slot <= slot for item in transactions):
                nonces = [item.nonce for item in transactions if item.nonce < chain_nonce]
                receipts = dict(
                    zip(nonces, await self._read_nonce_receipts(nonces, slot, commitment), strict=True)
                )
                return [Resolution(item.id, receipts.get(item.nonce)) for item in transactions]
        return None

    def _check_sender(self, transaction: SignedTransaction) -> None:
        if transaction.wallet != self.id:
            raise ValueError(f"transaction.wallet is {transaction.wallet}, expected {self.id}")

    async def prove_nonces(
        self, nonces: Sequence[int], commitment: Commitment = "finalized"
    ) -> list[Receipt]:
        """Consumes each unconsumed nonce with a `noop`, and returns the proven receipt that consumed each."""
        if other := await self._open_other_sequence(nonces):
            return await other.prove_nonces(nonces, commitment)
        for nonce in nonces:
            self._nonces.abandon_nonce(nonce)
        return await self._read_nonce_receipts(
            nonces, await self._consume_nonces(nonces, [], commitment), commitment
        )

    async def _consume_nonces(
        self, nonces: Sequence[int], cancelled: Sequence[SignedTransaction], commitment: Commitment
    ) -> int:
        """Returns a slot at which `nonces` are consumed. Its `noop`s release no cancelled transaction."""
        deadline = time.monotonic() + self.client.endpoints.options.outcome_timeout
        options: ReadOptions = {}
        # The highest nonce that a node has reported as consumed by a `noop` of the previous round.
        reported_nonce = -1
        while True:
            for transaction in cancelled:
                self._nonces.cancel_transaction(transaction)
            expiry_slot = await self._estimate_expiry_slot()
            has_false_report = reported_nonce >= 0
            try:
                state = await self._refresh_nonce(options)
                has_false_report = reported_nonce >= state.value
            finally:
                if has_false_report:
                    self.client.endpoints.avoid_reporter()
            if not (unconsumed := sorted({nonce for nonce in nonces if nonce >= state.value})):
                return state.context.slot
            noops = await self._sign_noops(functools.partial(self._nonces.select_consumable, unconsumed))
            tracker = self.track_transactions(noops, may_be_sent=False)
            reported_nonce = -1
            min_fees = self.client.list_min_fees(expiry_slot)
            outcomes = await tracker._run_submission(commitment, checks_superseded=False)
            for transaction, outcome in zip(noops, outcomes, strict=True):
                # After a fee change, the next round signs the new fee.
                if isinstance(outcome, Refused) and min_fees == self.client.list_min_fees(expiry_slot):
                    raise RpcError(outcome.error)
                if isinstance(outcome, Executed):
                    options["min_context_slot"] = max(options.get("min_context_slot", 0), outcome.slot)
                    reported_nonce = max(reported_nonce, transaction.nonce)
            if reported_nonce >= 0 and not has_false_report:
                continue
            if time.monotonic() >= deadline:
                first_noop, _ = self._build_body(unconsumed[0], expiry_slot, _NOOP, omits_remote_signers=True)
                noop_id = first_noop.compute_id(self.client.genesis.chain_id)
                raise OutcomeUnknownError(noops, noop_id, f"waiting for nonce {state.value}")
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _read_nonce_receipts(
        self, nonces: Sequence[int], slot: int, commitment: Commitment
    ) -> list[Receipt]:
        """The nonces are consumed at `slot`, which may not have reached `commitment` yet."""
        prove_nonce = functools.partial(
            self.client.get_verified_nonce_receipt, self.id, commitment=commitment, min_context_slot=slot
        )
        return [response.value for response in await map_concurrently(prove_nonce, nonces)]

    async def _read_nonce(self, options: ReadOptions) -> Response[int]:
        """A trade sequence that no node shows has its first nonce, so no node can overstate it."""

        def verify_nonce(proof: AccountProof | StateProof) -> int | None:
            if not self._uses_trade_nonces:
                return verify_owner_proof(self.id, proof)
            return verify_trade_sequence_proof(self.id, proof) if proof.trade_sequence else None

        state = await self.client._read_state(
            self._fee_account, {**options, "commitment": "confirmed"}, verify_nonce
        )
        return Response(state.context, FIRST_TRADE_NONCE if state.value is None else state.value)

    async def _refresh_nonce(self, options: ReadOptions | None = None) -> Response[int]:
        state = await self._read_nonce(options or {})
        self._nonces.observe_state(state.value, state.context.slot)
        return state

    async def _fill_gaps(self, endpoint_index: int, gaps: list[tuple[int, int]]) -> None:
        """Sends `noop`s from the lowest missing nonce in this wallet's sequence."""
        if not (missing_nonces := [nonce for wallet, nonce in gaps if self._is_own_sequence(wallet, nonce)]):
            return
        if self._nonces.find_cancelled_nonce() is not None:
            await self._refresh_nonce()
        if not self._gap_lock.locked():
            # Only that validator holds the transactions that wait.
            await self._send_noops(
                endpoint_index,
                lambda: itertools.islice(self._nonces.iter_gaps(min(missing_nonces)), MAX_BATCH_TRANSACTIONS),
            )

    async def _send_noops(self, endpoint_index: int, iter_nonces: Callable[[], Iterable[int]]) -> None:
        async with self._gap_lock:
            connection = await self.client.endpoints.get_connection(endpoint_index)
            noops = await self._sign_noops(iter_nonces)
        if not noops:
            return
        was_sent = [self._nonces.start_submission(transaction) for transaction in noops]
        outcomes: list[Outcome | None] = [None] * len(noops)
        try:
            params = {"transactions": [transaction.encoding for transaction in noops]}
            response = await connection.call_method("submit", params, Response[list[TransactionStatus]])
            for index, status in enumerate(response.value[: len(noops)]):
                if isinstance(status, Refused) and classify_refusal(status.error) is RefusalKind.INVALID:
                    outcomes[index] = None if was_sent[index] else status
        finally:
            self._nonces.finish_submissions(zip(noops, outcomes, strict=True))

    async def _estimate_expiry_slot(self) -> int:
        return await self.client.estimate_slot_after(self.client.endpoints.options.transaction_lifetime)

    async def _sign_noops(self, iter_nonces: Callable[[], Iterable[int]]) -> list[SignedTransaction]:
        """Signs `noop`s for the nonces that `iter_nonces` yields both before and after the signer has run."""
        noops = await self._sign_instructions(dict.fromkeys(iter_nonces(), _NOOP))
        nonces = set(iter_nonces())
        return [transaction for transaction in noops if transaction.nonce in nonces]

    async def _sign_instructions(self, instructions: dict[int, Instruction]) -> list[SignedTransaction]:
        """Signs each instruction with its nonce, in one call per signer."""

        async def sign_bodies(lifetime: float) -> list[SignedTransaction]:
            expiry_slot = await self.client.estimate_slot_after(lifetime)
            # A noop must not wait for another machine.
            bodies = [
                self._build_body(nonce, expiry_slot, instruction, omits_remote_signers=instruction == _NOOP)
                for nonce, instruction in instructions.items()
            ]
            return await self._sign_bodies(bodies)

        seconds, (deadline_slot, deadline_ms) = math.inf, find_deadlines(instructions.values())
        if deadline_slot:
            slot_count = deadline_slot - await self.client.estimate_slot_after(0)
            seconds = slot_count * self.client.genesis.genesis.slot_duration_ms / 1000
        if deadline_ms:
            seconds = min(seconds, (deadline_ms - await self.client.estimate_deadline_after(0)) / 1000)
        deadline = time.monotonic() + seconds
        return await self._signing_queue.sign_before_expiry(len(instructions), sign_bodies, deadline)

    async def _sign_bodies(self, bodies: list[tuple[TransactionBody, bytes]]) -> list[SignedTransaction]:
        """Signs each body with its encoding, in one call per signer."""
        ids = [hash_keyed(self.client.genesis.chain_id, encoding).hex() for _, encoding in bodies]
        ids_by_signer = dict[int, list[str]]()
        for transaction_id, (body, _) in zip(ids, bodies, strict=True):
            for wallet in (self.id, *body.list_cosigners()):
                ids_by_signer.setdefault(wallet, []).append(transaction_id)
        self._check_keys(ids_by_signer)
        authorizations = {
            wallet: iter(await authorize_transactions(self._keys[wallet], own_ids))
            for wallet, own_ids in ids_by_signer.items()
        }
        transactions = []
        for transaction_id, (body, encoding) in zip(ids, bodies, strict=True):
            encoding += b"".join(next(authorizations[wallet]) for wallet in (self.id, *body.list_cosigners()))
            transactions.append(
                SignedTransaction(transaction_id, self.id, body.nonce, body.expiry_slot, encoding)
            )
        return transactions

    def _build_body(
        self,
        nonce: int,
        expiry_slot: int,
        instruction: Instruction,
        *,
        omits_remote_signers: bool = False,
        extension: Extension | None = None,
        deadline_ms: int = 0,
    ) -> tuple[TransactionBody, bytes]:
        """Returns the body with the required fee, and its encoding. `extension` needs `deadline_ms`."""
        # A trade key and an unpaid exit must pay exactly the current minimum fee.
        min_fees = self.client.list_min_fees(expiry_slot)
        is_exact = self._is_trade_key or (self._lacks_increased_fee and _is_exit(instruction))
        min_fee = min_fees[0] if is_exact else max(min_fees)
        sponsor, fee_account = None, self._fee_account
        if self._sponsor and (self._sponsor[0] in self._keys or not omits_remote_signers):
            sponsor, fee_account = self._sponsor
        cosigners = [wallet for wallet in self._cosigners if wallet in self._keys or not omits_remote_signers]
        # Equal gap repairs must have one id, or a repeated one would conflict with the previous one.
        salt = None if instruction is _NOOP else generate_salt()
        if instruction is _NOOP and self._uses_trade_nonces and not self._is_trade_key:
            instruction = _FAILING_REVOCATION
        needs_version_5 = self._uses_trade_nonces or instruction.encoding[0] >= GRANT_TRADE_KEY_TAG
        has_fields = salt is not None and (
            needs_version_5 or self.client.endpoints.options.uses_transaction_version_3
        )
        body = TransactionBody(
            self.id,
            nonce,
            deadline_ms if extension else expiry_slot,
            min_fee,
            fee_account,
            instruction,
            cosigners,
            salt,
            sponsor,
            has_fields,
            extension=extension,
        )
        hold_fee = self.hold_fee if instruction.encoding[0] in HOLD_FEE_TAGS else 0
        encoding = body.encode()
        if (fee := max(body.compute_required_fee(min_fee, encoding), hold_fee)) != body.fee:
            body = replace(body, fee=fee)
            encoding = body.encode()
        return body, encoding
