"""Signs and submits one wallet's transactions."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Self

from .client import Client
from .drafts import Draft
from .errors import MesaError, OutcomeUnknownError, RpcError
from .failover import RETRY_DELAY_SECONDS
from .instructions import PLACE_HOLD_TAG, Instruction, noop
from .keys import SigningKey
from .models import Commitment, Executed, Receipt, Refused, Response, Superseded, WalletInfo
from .submission import MAX_BATCH_TRANSACTIONS, Outcome, Submission
from .transactions import SignedTransaction, TransactionBody, generate_salt

_FEE_ASSET = 0
_NOOP = noop()


@dataclass(frozen=True, slots=True)
class Resolution:
    """How a transaction ended, proven by the signatures of over 2/3 of the stake."""

    transaction_id: str
    receipt: Receipt
    """The receipt of whichever transaction consumed the nonce."""

    @property
    def is_applied(self) -> bool:
        """If this is false, the transaction has not applied and never will."""
        return (self.receipt.id, self.receipt.code) == (self.transaction_id, "applied")


class Wallet:
    """A wallet with its key. Its methods may run concurrently; transactions apply in signing order.

    If a transaction is refused, expires or is abandoned, the wallet fills its nonce with a `noop` so that
    later ones can apply. It never signs an instruction twice, so no retry can pay twice.
    """

    def __init__(self, client: Client, key: SigningKey, info: WalletInfo) -> None:
        self.client = client
        self.id = info.id
        self.address = client.get_wallet_address(info.id)
        self.hold_fee = 0
        """Each `place_hold` pays at least this. Many long holds need more than the required fee."""
        self._keys = {info.id: key}
        self._is_trade_key = key.public_key != info.key
        self._sponsor: tuple[int, int] | None = None
        """The sponsor and its fee account."""
        self._cosigners: list[int] = []
        self._fee_account = info.get_account(_FEE_ASSET).id
        self._first_unconsumed_nonce = self._next_nonce = info.nonce
        self._active_nonces: set[int] = set()

    @classmethod
    async def open(cls, client: Client, key: SigningKey) -> Self:
        """Reads the nonce of `key.wallet` and checks that `key` is its key or its trade key."""
        if key.wallet is None:
            raise ValueError("key.wallet is None, expected a wallet id")
        info = (await client.get_wallet(key.wallet, commitment="confirmed")).value
        if key.public_key not in (info.key, info.trade_key):
            raise ValueError(f"the key for wallet {info.id} is {key.public_key}, expected {info.key}")
        return cls(client, key, info)

    async def set_sponsor(self, sponsor: SigningKey | int | str) -> None:
        """Makes a wallet pay each later fee. With its address instead of its key, use `prepare_draft`."""
        info = (await self.client.get_wallet(self._register_signer(sponsor), commitment="confirmed")).value
        self._sponsor = info.id, info.get_account(_FEE_ASSET).id

    def add_cosigner(self, cosigner: SigningKey | int | str) -> None:
        """Makes a wallet, such as a guardian, authorize each later transaction. See `set_sponsor`."""
        self._cosigners.append(self._register_signer(cosigner))

    def _register_signer(self, signer: SigningKey | int | str) -> int:
        if not isinstance(signer, SigningKey):
            return self.client.parse_wallet(signer)
        if signer.wallet is None:
            raise ValueError("key.wallet is None, expected a wallet id")
        self._keys[signer.wallet] = signer
        return signer.wallet

    async def prepare_draft(self, instruction: Instruction, lifetime: float = 3600) -> Draft:
        """Signs with the known keys and the chain's next nonce, so the wallet's next transaction voids it."""
        expiry_slot = await self.client.estimate_slot_after(lifetime)
        nonce = (await self._refresh_nonce()).value.nonce
        body = self._build_body(nonce, expiry_slot, instruction, omits_remote_signers=False)
        draft = Draft(self.client.genesis.chain_id, body.encode())
        for wallet in self._keys.keys() & draft.list_missing_signers():
            draft.add_signature(self._keys[wallet])
        return draft

    async def execute_instruction(
        self, instruction: Instruction, commitment: Commitment = "finalized"
    ) -> Outcome:
        """Signs `instruction`, submits it and waits for its outcome."""
        return (await self.execute_instructions([instruction], commitment))[0]

    async def execute_instructions(
        self, instructions: Iterable[Instruction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Sends each instruction as a transaction of its own. One may fail while the others apply."""
        return await self.submit_transactions(await self.sign_instructions(instructions), commitment)

    async def sign_instructions(self, instructions: Iterable[Instruction]) -> list[SignedTransaction]:
        """Signs with consecutive nonces and the required fee. Store the result if it must survive a crash."""
        instructions = list(instructions)
        expiry_slot = await self._estimate_expiry_slot()
        transactions = [
            self._sign_instruction(nonce, expiry_slot, instruction)
            for nonce, instruction in enumerate(instructions, self._next_nonce)
        ]
        self._next_nonce += len(transactions)
        return transactions

    async def submit_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Submits new transactions and waits for their outcomes, or raises `OutcomeUnknownError`."""
        return await self._run_submission(transactions, commitment, is_first=True)

    async def resubmit_transactions(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment = "finalized"
    ) -> list[Outcome]:
        """Like `submit_transactions` if a validator may hold them already. A refusal is then no outcome."""
        return await self._run_submission(transactions, commitment, is_first=False)

    async def resolve_transaction(
        self, transaction: SignedTransaction, commitment: Commitment = "finalized"
    ) -> Resolution:
        """Drives an interrupted transaction to a proven end. Repeating the call is safe.

        It sends the transaction again and, if that has expired, consumes its nonce with a `noop`.
        """
        self._check_sender(transaction)
        if (await self._refresh_nonce()).value.nonce <= transaction.nonce:
            await self.resubmit_transactions([transaction], commitment)
        return Resolution(transaction.id, (await self.prove_nonces([transaction.nonce], commitment))[0])

    async def cancel_transaction(
        self, transaction: SignedTransaction, commitment: Commitment = "finalized"
    ) -> Resolution:
        """Like `resolve_transaction`, but sends only the `noop`. The transaction may still execute first.

        If an earlier nonce is missing, this waits for the expiry slot, because filling the gap would release
        the transaction.
        """
        self._check_sender(transaction)
        deadline = time.monotonic() + self.client.endpoints.options.outcome_timeout
        while True:
            state = await self._refresh_nonce()
            if transaction.nonce <= state.value.nonce or transaction.expiry_slot <= state.context.slot:
                break
            if time.monotonic() >= deadline:
                raise OutcomeUnknownError(
                    [transaction], transaction.id, f"waiting for nonce {state.value.nonce}"
                )
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return Resolution(transaction.id, (await self.prove_nonces([transaction.nonce], commitment))[0])

    def _check_sender(self, transaction: SignedTransaction) -> None:
        if transaction.wallet != self.id:
            raise ValueError(f"transaction.wallet is {transaction.wallet}, expected {self.id}")

    async def prove_nonces(
        self, nonces: Sequence[int], commitment: Commitment = "finalized"
    ) -> list[Receipt]:
        """Consumes each unconsumed nonce with a `noop`, and returns the proven receipt that consumed each."""
        expiry_slot = await self._estimate_expiry_slot()
        chain_nonce = (await self._refresh_nonce()).value.nonce
        noops = [
            self._sign_instruction(nonce, expiry_slot, _NOOP) for nonce in nonces if nonce >= chain_nonce
        ]
        for outcome in await self.submit_transactions(noops, commitment):
            if isinstance(outcome, Refused):
                raise RpcError(outcome.error)
        # The nonces are consumed up to this slot, which may not have reached `commitment` yet.
        slot = (await self._refresh_nonce()).context.slot
        prove_nonce = self.client.get_verified_nonce_receipt
        return [
            (await prove_nonce(self.id, nonce, commitment=commitment, min_context_slot=slot)).value
            for nonce in nonces
        ]

    async def _refresh_nonce(self) -> Response[WalletInfo]:
        state = await self.client.get_wallet(self.id, commitment="confirmed")
        self._observe_chain_nonce(state.value.nonce)
        return state

    async def _run_submission(
        self, transactions: Sequence[SignedTransaction], commitment: Commitment, *, is_first: bool
    ) -> list[Outcome]:
        submission = Submission(
            self.client.endpoints, self.client.genesis, transactions, commitment, is_first=is_first
        )
        open_nonces = {transaction.nonce for transaction in transactions}
        self._active_nonces |= open_nonces
        try:
            while (outcomes := submission.poll_outcomes()) is None:
                endings, missing_nonces = await submission.run_attempt()
                # In descending order, so that a run of unused nonces at the end is assigned again.
                for nonce, outcome in reversed(endings):
                    open_nonces.discard(nonce)
                    self._release_nonce(nonce, outcome)
                if missing_nonces:
                    # The next attempt reports the gap again if this fails.
                    with contextlib.suppress(MesaError):
                        await self._fill_gaps(min(missing_nonces))
        finally:
            self._active_nonces -= open_nonces
        if any(isinstance(outcome, Superseded) for outcome in outcomes):
            # Another process uses this wallet. If the read fails, the next outcome repeats it.
            with contextlib.suppress(MesaError):
                await self._refresh_nonce()
        return outcomes

    def _release_nonce(self, nonce: int, outcome: Outcome) -> None:
        self._active_nonces.discard(nonce)
        if isinstance(outcome, Executed | Superseded):
            self._observe_chain_nonce(nonce + 1)
        elif nonce >= self._first_unconsumed_nonce and nonce + 1 == self._next_nonce:
            self._next_nonce = nonce

    def _observe_chain_nonce(self, chain_nonce: int) -> None:
        self._first_unconsumed_nonce = max(self._first_unconsumed_nonce, chain_nonce)
        self._next_nonce = max(self._next_nonce, chain_nonce)

    async def _fill_gaps(self, first_missing_nonce: int) -> None:
        expiry_slot = await self._estimate_expiry_slot()
        nonces = range(
            max(first_missing_nonce, self._first_unconsumed_nonce), max(self._active_nonces, default=0)
        )
        gaps = itertools.islice(
            (nonce for nonce in nonces if nonce not in self._active_nonces), MAX_BATCH_TRANSACTIONS
        )
        if transactions := [self._sign_instruction(nonce, expiry_slot, _NOOP).encoding for nonce in gaps]:
            await self.client.call_method("submit", {"transactions": transactions}, Response[object])

    async def _estimate_expiry_slot(self) -> int:
        return await self.client.estimate_slot_after(self.client.endpoints.options.transaction_lifetime)

    def _sign_instruction(self, nonce: int, expiry_slot: int, instruction: Instruction) -> SignedTransaction:
        # A noop must not wait for another machine.
        body = self._build_body(nonce, expiry_slot, instruction, omits_remote_signers=instruction == _NOOP)
        try:
            keys = [self._keys[wallet] for wallet in (self.id, *body.list_cosigners())]
        except KeyError as error:
            raise ValueError(f"wallet {error} must sign too; pass its key, or use prepare_draft") from None
        return body.attach_authorizations(self.client.genesis.chain_id, keys)

    def _build_body(
        self, nonce: int, expiry_slot: int, instruction: Instruction, *, omits_remote_signers: bool
    ) -> TransactionBody:
        # A trade key must pay exactly the current minimum fee.
        min_fees = self.client.list_min_fees(expiry_slot)
        min_fee = min_fees[0] if self._is_trade_key else max(min_fees)
        sponsor, fee_account = None, self._fee_account
        if self._sponsor and (self._sponsor[0] in self._keys or not omits_remote_signers):
            sponsor, fee_account = self._sponsor
        cosigners = [wallet for wallet in self._cosigners if wallet in self._keys or not omits_remote_signers]
        # Equal noops must have one id, or a repeated gap repair would conflict with the previous one.
        salt = None if instruction == _NOOP else generate_salt()
        body = TransactionBody(
            self.id, nonce, expiry_slot, min_fee, fee_account, instruction, cosigners, salt, sponsor
        )
        hold_fee = self.hold_fee if instruction.encoding[0] == PLACE_HOLD_TAG else 0
        if (fee := max(body.compute_required_fee(min_fee), hold_fee)) != body.fee:
            body = replace(body, fee=fee)
        return body
