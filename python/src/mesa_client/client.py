"""Typed calls with retries and failover."""

import asyncio
import math
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any, Self, TypedDict, TypeVar, Unpack

from . import instructions, models
from .access import KEY_LIMIT_MESSAGE, add_key
from .addresses import encode_address, parse_wallet
from .catalog import verify_catalog
from .chain_selection import SelectedChain
from .checks import RunningBalance, check_response
from .concurrency import SharedRead
from .connection import Connection, Socket
from .cursors import check_cursor_block, check_cursor_chain
from .errors import ArchiveRequiredError, InvalidProofError, MesaError, RpcError
from .failover import Attempt, ClientOptions, Endpoints, split_addresses
from .keys import SigningKey
from .models import Commitment, Page, Response, TransactionRecord
from .proofs import (
    get_state_wallet_count,
    verify_owner_proof,
    verify_signing_wallet,
    verify_trade_sequence_proof,
    verify_wallet_proof,
)
from .record_checks import FIRST_PAYMENT_HOLD_ID, read_instruction, require, require_equal
from .submission import Outcome
from .subscription import Subscription
from .subscription_sockets import SocketPool
from .tracker import TransactionTracker
from .transactions import SignedTransaction
from .validator_sets import ValidatorSet, require_proof
from .verifier import Verifier, decode_record

__all__ = ["Client", "ClientOptions", "ReadOptions"]

T = TypeVar("T")
_Read = Callable[[Connection, Mapping[str, Any]], Awaitable[T]]
_SLOT_CACHE_SECONDS = 1
_SLOT_TOLERANCE_SECONDS = 2
"""How far a reported slot may exceed the proven slot plus the time since its proof."""
_LAG_TOLERANCE_SECONDS = 5
"""How far it may be below that. A lower one would make a transaction expire early."""
_SLOT_PROOF_SECONDS = 300
"""The age at which that proof is replaced, because a chain with late slots falls behind the bound."""
_SET_POLL_SECONDS = 30
"""A client that signs asks for new validator sets this often, because a set can change the minimum fee."""
_HISTORY_UNAVAILABLE_CODE = 2005
_PAGE_ITEMS = 1000
_DEADLINE_RULES_VERSION = 7
_HEADER_SECONDS = 60
"""How long a proven header stands for the chain's clock and its rules version."""
_FEE_ASSET = 0
_connected_endpoints: weakref.WeakSet[Endpoints] = weakref.WeakSet()


class ReadOptions(TypedDict, total=False):
    """The keyword arguments of every read. The default reflects every slot finalized before the call."""

    commitment: Commitment
    min_context_slot: int


def _add_options(params: Mapping[str, Any], options: ReadOptions) -> dict[str, Any]:
    if unknown := options.keys() - ReadOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword argument {unknown.pop()!r}")
    return {
        **params,
        "commitment": options.get("commitment"),
        "minContextSlot": options.get("min_context_slot"),
    }


def _build_proof_params(account: int, state: Response[models.WalletInfo]) -> dict[str, Any]:
    return {"account": account, "commitment": "confirmed", "minContextSlot": state.context.slot}


def find_open_endpoints(chain_id: str) -> Endpoints | None:
    """Returns the endpoints of some open `Client` of that chain."""
    matches = (
        item for item in _connected_endpoints if item.chain == SelectedChain(chain_id) and not item.is_closed
    )
    return next(matches, None)


class Client:
    """A client of one chain. It uses one validator until that fails or stops responding, then the next."""

    def __init__(self, endpoints: Endpoints, verifier: Verifier) -> None:
        self.endpoints = endpoints
        self._subscription_sockets = SocketPool(endpoints)
        self.verifier = verifier
        self.genesis = verifier.genesis
        """The chain id does not cover its `min_fee`, so use `read_min_fee`."""
        self._committee = verifier.committee
        self._set_poll_time = -math.inf
        # The minimum fee of a proven state. Neither the chain id nor the hash of set 0 covers that set's fee.
        self._proven_fee: int | None = None
        self._extra_timeout = verifier.extra_timeout
        self._slot_lock = asyncio.Lock()
        self._slot_reading = (-math.inf, 0)
        self._proven_slot = (-math.inf, 0)
        # The latest failure to read the slot, with its time, for the callers that waited for the lock.
        self._slot_failure: tuple[float, MesaError] | None = None
        self._predecessor: Self | None = None
        self._predecessor_lock = asyncio.Lock()
        self._block_time = SharedRead(self._prove_block_time)
        self._deadline_version = SharedRead(lambda: self.get_verified_rules_version(_DEADLINE_RULES_VERSION))
        _connected_endpoints.add(endpoints)

    @classmethod
    async def connect(
        cls, addresses: str | Sequence[str] = "127.0.0.1:8900", options: ClientOptions | None = None
    ) -> Self:
        """Connects to the first of `addresses` that answers and serves the chain of `options.chain_id`.

        It retries for `options.retry_timeout` while a node is busy.
        """
        return await cls._connect_endpoints(Endpoints(split_addresses(addresses), options or ClientOptions()))

    @classmethod
    async def _connect_endpoints(cls, endpoints: Endpoints) -> Self:
        sockets: dict[int, Socket] = {}
        trusted_set = endpoints.options.trusted_set

        async def connect_endpoint(index: int) -> Verifier:
            if index in sockets:
                chain.check_node(endpoints.addresses[index], sockets[index].genesis)
            socket = sockets.pop(index, None) or await endpoints.open_socket(index)
            connection = endpoints.add_connection(index, socket)
            # A node's sets are kept only if they reach the trusted one. Retired keys can forge others.
            verifier = Verifier(socket.genesis, trusted_set, chain.tip, endpoints.options.trusts_node)
            if not verifier.committee.has_trusted_set():
                await verifier.fetch_set_proofs(connection)
            if not verifier.committee.has_trusted_set():
                raise InvalidProofError(f"no proven validator set has the trusted hash {trusted_set}")
            return verifier

        deadline = time.monotonic() + endpoints.options.retry_timeout
        try:
            while True:
                endpoints.has_busy_node = False
                try:
                    chain = endpoints.chain = endpoints.chain or await endpoints.select_chain(sockets)
                    index, verifier = await endpoints.retry_attempt(connect_endpoint, 0)
                    break
                except MesaError:
                    if not endpoints.has_busy_node or time.monotonic() >= deadline:
                        raise
                while sockets:
                    sockets.popitem()[1].abort()
                await endpoints.wait_for_retry(deadline)
        except BaseException:
            endpoints.close()
            raise
        finally:
            for socket in sockets.values():
                socket.abort()
        # The others may lack the trusted set.
        endpoints.close_connections(index)
        return cls(endpoints, verifier)

    async def connect_predecessor(self) -> Self | None:
        """Returns a client of the chain that this one continues, or `None` for a first chain.

        It uses `ClientOptions.old_archives`, and closes with this client. Its proofs lead to the result hash
        in this chain's genesis.
        """
        if not (tip := self.genesis.genesis.get_predecessor_tip()):
            return None
        options = replace(self.endpoints.options, trusted_set=None)
        if not options.old_archives:
            raise ArchiveRequiredError(tip.chain_id, "old_archives is empty")
        async with self._predecessor_lock:
            if not self._predecessor or self._predecessor.endpoints.is_closed:
                endpoints = Endpoints(split_addresses(options.old_archives), options)
                endpoints.chain = SelectedChain(tip.chain_id, tip)
                endpoints.access_keys = self.endpoints.access_keys
                try:
                    self._predecessor = await self._connect_endpoints(endpoints)
                except MesaError as error:
                    raise ArchiveRequiredError(
                        tip.chain_id, f"no listed one is available ({error})"
                    ) from error
            return self._predecessor

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the shared connections. Each subscription is closed separately."""
        self.endpoints.close()
        if self._predecessor:
            self._predecessor.close()

    def get_wallet_address(self, wallet: int | str) -> str:
        """Returns the address to give to payers instead of the id, which has no checksum."""
        return encode_address(self.genesis.chain_id, self.parse_wallet(wallet))

    def parse_wallet(self, wallet: int | str) -> int:
        """Returns the id that an address of this chain or an id names. Raises `ValueError` otherwise."""
        if not isinstance(wallet, str):
            return wallet
        return parse_wallet(self.genesis.chain_id, wallet, self.genesis.genesis.list_inherited_wallets())

    def add_access_key(self, key: SigningKey) -> None:
        """Lets this client read on private nodes what `key` may see. `Wallet` adds its keys itself.

        Raises `ValueError` above 2,048 keys, so with more wallets, add a guardian's or a participant's first.
        """
        if not add_key(self.endpoints.access_keys, key):
            raise ValueError(KEY_LIMIT_MESSAGE)

    def _build_attempt(self, params: Mapping[str, Any], read: _Read[T]) -> Attempt[T]:
        # An ended chain refuses a read of the current state.
        if self._committee.tip and params.get("minContextSlot", 0) is None:
            params = {**params, "minContextSlot": 0}

        async def attempt(index: int) -> T:
            return await read(await self.endpoints.get_connection(index), params)

        return attempt

    async def _retry_verified_read(self, params: Mapping[str, Any], read: _Read[T]) -> T:
        return (await self.endpoints.retry_verified_attempt(self._build_attempt(params, read)))[1]

    async def _call_checked(
        self, connection: Connection, method: str, params: Mapping[str, Any], result_type: type[T]
    ) -> T:
        is_unbounded = params.get("commitment") == "confirmed" and params.get("minContextSlot") is None
        min_slot = self.endpoints.get_outcome_slot() if is_unbounded else 0
        result = await connection.call_method(method, params, result_type, self._extra_timeout)
        if isinstance(result, Response):
            # The first request has no minimum slot, because a stale node would answer one that has.
            if result.context.slot < min_slot:
                params = {**params, "minContextSlot": min_slot}
                return await self._call_checked(connection, method, params, result_type)
            check_response(self.genesis.chain_id, method, params, result)
        return result

    async def _read_state(
        self,
        account: int,
        options: ReadOptions,
        decode: Callable[[models.AccountProof | models.StateProof], T],
    ) -> Response[T]:
        """If `decode` returns `None`, the other nodes are asked too."""
        attempt = self._build_attempt(
            _add_options({"account": account}, options),
            lambda connection, params: self.verifier.read_state(connection, params, decode),
        )
        return await self.endpoints.retry_until_complete(attempt, lambda state: state.value is not None)

    async def _fetch_set_proofs(self, index: int) -> None:
        await self.verifier.fetch_set_proofs(await self.endpoints.get_connection(index))

    async def _fetch_min_fee(self, index: int) -> Response[int]:
        return await self.verifier.read_min_fee(await self.endpoints.get_connection(index))

    async def _prove_current_state(self) -> Response[int]:
        """Returns the minimum fee of a proven confirmed state, whose slot bounds the reported slots."""
        _, fee = await self.endpoints.retry_verified_attempt(self._fetch_min_fee)
        self._proven_slot = (time.monotonic(), fee.context.slot)
        return fee

    async def _read_bounded_slot(self) -> int:
        """A confirmed slot that is far from a recent proof's is replaced by a newly proven one."""
        slot = await self.get_slot(commitment="confirmed")
        is_recent = time.monotonic() - self._proven_slot[0] < _SLOT_PROOF_SECONDS
        if is_recent and -_LAG_TOLERANCE_SECONDS <= self._compute_lead(slot) <= _SLOT_TOLERANCE_SECONDS:
            return slot
        return (await self._prove_current_state()).context.slot

    def _compute_lead(self, slot: int) -> float:
        """Returns the seconds by which `slot` exceeds the proven slot plus the time since its proof."""
        proof_time, proven_slot = self._proven_slot
        return (slot - proven_slot) * self.genesis.genesis.slot_duration_ms / 1000 - (
            time.monotonic() - proof_time
        )

    async def _record_outcome(self, index: int, context: models.Context) -> None:
        """Later reads wait for `context`. One beyond the bound is replaced by a state that is proven."""
        try:
            if self._compute_lead(context.slot) > _SLOT_TOLERANCE_SECONDS:
                context = (await self._fetch_min_fee(index)).context
        except MesaError:
            self.endpoints.avoid_endpoint(index)
        else:
            self.endpoints.record_outcome(index, context)

    async def refresh_sets(self) -> ValidatorSet:
        """Fetches and verifies the validator sets that the client lacks, and returns the latest."""
        await self.endpoints.retry_attempt(self._fetch_set_proofs, self.endpoints.options.retry_timeout)
        self._set_poll_time = time.monotonic()
        return self._committee.sets[-1]

    async def _refresh_fees_if_due(self) -> None:
        if time.monotonic() - self._set_poll_time < _SET_POLL_SECONDS and self._proven_fee is not None:
            return
        # The proof also settles a set that has started, or drops an abandoned one with its fee.
        if self._proven_fee is None or self._committee.sets[-1].number > self._committee.settled_number:
            self._proven_fee = (await self._prove_current_state()).value
        await self.refresh_sets()

    async def read_min_fee(self) -> int:
        """Returns the current minimum fee, which a quorum's signatures prove."""
        return self.list_min_fees(await self.estimate_slot_after(0))[0]

    def get_min_fee(self, expiry_slot: int) -> int:
        """Returns the highest minimum fee from now until `expiry_slot`.

        Call `estimate_slot_after` first, which proves the fees. Until then, they are unverified.
        """
        return max(self.list_min_fees(expiry_slot))

    def list_min_fees(self, expiry_slot: int) -> list[int]:
        """Returns the minimum fees in the current slot and in `expiry_slot`."""
        current_slot = self._extrapolate_slot(0) if math.isfinite(self._slot_reading[0]) else expiry_slot
        initial_fee = self.genesis.min_fee if self._proven_fee is None else self._proven_fee
        sets = map(self._committee.get_set, (current_slot, expiry_slot))
        return [known.min_fee if known.number else initial_fee for known in sets]

    async def call_method(self, method: str, params: Mapping[str, Any], result_type: type[T]) -> T:
        """Calls any method of `docs/api.md`."""
        attempt = self._build_attempt(
            params, lambda connection, params: self._call_checked(connection, method, params, result_type)
        )
        return (await self.endpoints.retry_read(attempt))[1]

    async def _read(self, method: str, result_type: type[T], options: ReadOptions, **params: Any) -> T:
        return await self.call_method(method, _add_options(params, options), result_type)

    async def _iter_pages(
        self, method: str, result_type: type[Response[Page[T]]], options: ReadOptions, **params: Any
    ) -> AsyncIterator[T]:
        cursor = None
        while True:
            response = await self._read(method, result_type, options, cursor=cursor, **params)
            for item in response.value.items:
                yield item
            if (cursor := response.value.next_cursor) is None:
                if chain_id := response.value.previous_chain_id:
                    message = f"only an archive of chain {chain_id} has the records before the restore"
                    data = models.ErrorData(name="history_unavailable", is_permanent=True)
                    raise RpcError(
                        models.ErrorObject(code=_HISTORY_UNAVAILABLE_CODE, message=message, data=data)
                    )
                return
            # After a failover, the next page must not come from an older state.
            options = {**options, "min_context_slot": response.context.slot}

    async def get_status(self) -> models.Status:
        return (await self.call_method("getStatus", {}, Response[models.Status])).value

    async def get_slot(self, **options: Unpack[ReadOptions]) -> int:
        return (await self._read("getSlot", Response[int], options)).value

    async def get_balance(self, account: int, **options: Unpack[ReadOptions]) -> Response[models.Account]:
        return await self._read("getBalance", Response[models.Account], options, account=account)

    async def get_balances(
        self, accounts: Sequence[int], **options: Unpack[ReadOptions]
    ) -> Response[list[models.Account | None]]:
        return await self._read(
            "getBalances", Response[list[models.Account | None]], options, accounts=list(accounts)
        )

    async def iter_balances_at_height(
        self,
        wallets: Sequence[int | str],
        height: int,
        asset: int | None = None,
        **options: Unpack[ReadOptions],
    ) -> AsyncIterator[models.AccountBalance]:
        """Yields the balances of `wallets` after the block at `height`. All must exist."""
        ids, index = [self.parse_wallet(wallet) for wallet in wallets], 0
        while chunk := ids[index : index + _PAGE_ITEMS]:
            response = await self._read(
                "getBalancesAtHeight",
                Response[list[list[models.AccountBalance] | None]],
                options,
                wallets=chunk,
                asset=asset,
                height=height,
            )
            for accounts in response.value:
                if accounts is None:
                    raise LookupError(f"wallet {ids[index]} does not exist")
                for account in accounts:
                    yield account
                index += 1
            options = {**options, "min_context_slot": response.context.slot}

    async def get_wallet(
        self, wallet: int | str, **options: Unpack[ReadOptions]
    ) -> Response[models.WalletInfo]:
        return await self._read(
            "getWallet", Response[models.WalletInfo], options, wallet=self.parse_wallet(wallet)
        )

    async def get_assets(self, **options: Unpack[ReadOptions]) -> Response[list[models.Asset]]:
        return await self._read("getAssets", Response[list[models.Asset]], options)

    async def get_markets(self, **options: Unpack[ReadOptions]) -> Response[list[models.Market]]:
        return await self._read("getMarkets", Response[list[models.Market]], options)

    async def get_book(
        self, market: int, depth: int | None = None, **options: Unpack[ReadOptions]
    ) -> Response[models.Book]:
        return await self._read("getBook", Response[models.Book], options, market=market, depth=depth)

    async def get_orders(
        self, market: int, wallet: int | str, **options: Unpack[ReadOptions]
    ) -> Response[models.Seat | None]:
        return await self._read(
            "getOrders",
            Response[models.Seat | None],
            options,
            market=market,
            wallet=self.parse_wallet(wallet),
        )

    async def get_transaction(
        self, transaction_id: str, **options: Unpack[ReadOptions]
    ) -> Response[TransactionRecord | None]:
        return await self._read(
            "getTransaction", Response[TransactionRecord | None], options, id=transaction_id
        )

    async def find_outcome(self, transaction: SignedTransaction) -> Response[Outcome | None]:
        """Returns the finalized outcome, or `None` if `transaction` can still apply. It needs a quorum."""
        transaction.check_slot_expiry()
        key = {
            "id": transaction.id,
            "wallet": transaction.wallet,
            "nonce": transaction.nonce,
            "expirySlot": transaction.expiry_slot,
        }

        async def attempt(index: int) -> Response[Outcome | None]:
            connection = await self.endpoints.get_connection(index)
            response = await connection.call_method(
                "getTransactionStatuses",
                {"transactions": [key]},
                Response[list[models.TransactionStatus]],
                self._extra_timeout,
            )
            require_equal("commitment", response.context.commitment, "finalized")
            await self.verifier.verify_statuses(connection, [transaction], response)
            if isinstance(status := response.value[0], models.Refused):
                raise RpcError(status.error)
            return Response(
                response.context, None if isinstance(status, models.Pending | models.Unknown) else status
            )

        return (await self.endpoints.retry_read(attempt))[1]

    async def get_block(
        self, height: int | None = None, **options: Unpack[ReadOptions]
    ) -> Response[models.Block]:
        return await self._read("getBlock", Response[models.Block], options, height=height)

    async def get_raw_blocks(
        self, first_height: int, limit: int | None = None, **options: Unpack[ReadOptions]
    ) -> Response[list[models.RawBlock]]:
        return await self._read(
            "getRawBlocks", Response[list[models.RawBlock]], options, firstHeight=first_height, limit=limit
        )

    async def find_height(self, timestamp_ms: int, **options: Unpack[ReadOptions]) -> Response[int | None]:
        return await self._read("findHeight", Response[int | None], options, timestampMs=timestamp_ms)

    def iter_holds(self, account: int, **options: Unpack[ReadOptions]) -> AsyncIterator[models.Hold]:
        """Yields the live holds from or to `account`."""
        return self._iter_pages("getHolds", Response[Page[models.Hold]], options, account=account)

    async def get_hold(
        self, from_account: int, hold_id: int, **options: Unpack[ReadOptions]
    ) -> Response[models.HoldState]:
        params = _add_options({"from": from_account, "holdId": hold_id}, options)
        return await self.call_method("getHold", params, Response[models.HoldState])

    async def _prove_placement(self, from_account: int, hold_id: int) -> tuple[bytes, models.Receipt]:
        """Returns the transaction that is reported to have placed a hold, and its proven receipt."""
        if hold_id < FIRST_PAYMENT_HOLD_ID:
            payer = await self.get_balances([from_account], commitment="confirmed")
            if not (account := payer.value[0]):
                raise LookupError(f"account {from_account} does not exist")
            transaction, proven = await self._prove_nonce_on_any_chain(
                account.wallet, hold_id, payer.context.slot
            )
            return transaction.encoding, proven.value
        state = (await self.get_hold(from_account, hold_id, commitment="confirmed")).value
        if record := state.placement:
            transaction_id = SignedTransaction.decode(self.genesis.chain_id, record.transaction).id
            proven = await self.get_verified_receipt(
                transaction_id, commitment="confirmed", min_context_slot=record.slot
            )
            return record.transaction, proven.value
        if (
            state.hold
            and self.endpoints.options.old_archives
            and (predecessor := await self.connect_predecessor())
        ):
            return await predecessor._prove_placement(from_account, hold_id)
        raise LookupError(f"the node has no transaction that placed hold {hold_id} of account {from_account}")

    async def build_capture(
        self, hold: models.Hold | models.HoldPlaced | models.TimedHoldPlaced, amount: int
    ) -> instructions.Instruction:
        """Builds the capture of `amount`, with the proven reference of the transaction that placed `hold`."""
        encoding, receipt = await self._prove_placement(hold.from_account, hold.hold_id)
        fields = hold.from_account, hold.to_account, hold.hold_id
        # The wallet of `from_account` is unproven, so this may be another wallet's transaction.
        placements = (
            event for event in receipt.events if isinstance(event, models.HoldPlaced | models.TimedHoldPlaced)
        )
        if not any((event.from_account, event.to_account, event.hold_id) == fields for event in placements):
            raise LookupError(f"account {hold.from_account} has placed no hold {hold.hold_id}")
        if reference := read_instruction(encoding)[2]:
            return instructions.capture_hold_with_reference(*fields, amount, reference)
        return instructions.capture_hold(*fields, amount)

    async def build_hold_extension(
        self, hold: models.Hold, added_amount: int = 0, lifetime: float | None = None
    ) -> instructions.Instruction:
        """Adds to `hold`, and keeps it for at least `lifetime` seconds, in the unit of its own expiry."""
        fields = hold.from_account, hold.to_account, hold.hold_id, added_amount
        if lifetime is None:
            return instructions.extend_hold(*fields)
        if hold.deadline_ms is None:
            return instructions.extend_hold(*fields, await self.estimate_slot_after(lifetime))
        return instructions.extend_timed_hold(*fields, await self.estimate_deadline_after(lifetime))

    def iter_fills(
        self, wallet: int | str, **options: Unpack[ReadOptions]
    ) -> AsyncIterator[TransactionRecord]:
        """Yields the transactions in which `wallet` traded as maker or taker, newest first."""
        return self._iter_pages(
            "getFills", Response[Page[TransactionRecord]], options, wallet=self.parse_wallet(wallet)
        )

    def iter_postings(
        self,
        after_height: int = 0,
        *,
        after_chain_id: str | None = None,
        after_block_id: str | None = None,
        max_height: int | None = None,
        guardian: int | str | None = None,
        asset: int | None = None,
        **options: Unpack[ReadOptions],
    ) -> AsyncIterator[models.Posting]:
        """Yields the changes of balances above `after_height`, oldest first. `PostingsTopic` follows them.

        The cursor is that of `subscribe`.
        """
        check_cursor_block(self.genesis, after_height, after_block_id)
        params = {
            "afterHeight": after_height,
            "afterChainId": after_chain_id,
            "maxHeight": max_height,
            "guardian": None if guardian is None else self.parse_wallet(guardian),
            "asset": asset,
        }
        return self._iter_pages("getPostings", Response[Page[models.Posting]], options, **params)

    async def find_wallets(self, public_key: str, **options: Unpack[ReadOptions]) -> list[int]:
        """Returns the wallets with this key. Anyone can give a wallet any key, and remain its guardian."""
        pages = self._iter_pages("findWallets", Response[Page[int]], options, key=public_key)
        return [wallet async for wallet in pages]

    async def iter_history(
        self,
        account: int,
        *,
        oldest_first: bool = False,
        min_height: int | None = None,
        max_height: int | None = None,
        **options: Unpack[ReadOptions],
    ) -> AsyncIterator[TransactionRecord]:
        """Yields the transactions that changed the balance of `account`, newest first."""
        params = {
            "account": account,
            "oldestFirst": oldest_first,
            "minHeight": min_height,
            "maxHeight": max_height,
        }
        running_balance = RunningBalance(account, oldest_first)
        async for record in self._iter_pages(
            "getHistory", Response[Page[TransactionRecord]], options, limit=_PAGE_ITEMS, **params
        ):
            running_balance.check_postings(record)
            yield record

    def iter_by_reference(
        self, reference: str, **options: Unpack[ReadOptions]
    ) -> AsyncIterator[TransactionRecord]:
        """Yields the transactions with a payment reference, newest first. Anyone can use any reference."""
        return self._iter_pages(
            "findTransactions", Response[Page[TransactionRecord]], options, reference=reference
        )

    async def get_verified_balance(
        self, account: int, **options: Unpack[ReadOptions]
    ) -> Response[models.Account]:
        """Reads an account and checks its proof. A validator that sends an invalid proof is skipped."""

        async def read_account(connection: Connection, params: Mapping[str, Any]) -> Response[models.Account]:
            proven = await self.verifier.read_account(connection, params)
            proven = proven or await self._call_checked(
                connection, "getBalance", params, Response[models.Account]
            )
            tip = self._committee.tip
            require_proof(
                not tip or proven.context.height == tip.height, "the state precedes the chain's last block"
            )
            return proven

        return await self._retry_verified_read(_add_options({"account": account}, options), read_account)

    async def get_verified_account(self, wallet: int | str, asset: int) -> models.Account:
        """Returns the account of `wallet` in `asset`, with a proof that it is theirs. Use it for a payee."""
        return await self._read_verified_account(self.parse_wallet(wallet), asset, "finalized")

    async def _read_verified_account(self, wallet: int, asset: int, commitment: Commitment) -> models.Account:

        async def read_account(connection: Connection, params: Mapping[str, Any]) -> models.Account:
            state = await self._call_checked(connection, "getWallet", params, Response[models.WalletInfo])
            account = state.value.get_account(asset)
            proven = await self.verifier.read_account(connection, _build_proof_params(account.id, state))
            account = proven.value if proven else account
            if (account.wallet, account.asset) != (wallet, asset):
                raise InvalidProofError(
                    f"account {account.id} is not that of wallet {wallet} in asset {asset}"
                )
            return account

        return await self._retry_verified_read(
            _add_options({"wallet": wallet}, {"commitment": commitment}), read_account
        )

    def _build_wallet_attempt(
        self, wallet: int, verify: Callable[[models.WalletInfo, models.AccountProof | models.StateProof], T]
    ) -> Attempt[Response[T]]:
        """The attempt calls `verify` with the reported wallet and the accepted proof of its fee account."""

        async def read_wallet(connection: Connection, params: Mapping[str, Any]) -> Response[T]:
            state = await self._call_checked(connection, "getWallet", params, Response[models.WalletInfo])
            params = _build_proof_params(state.value.get_account(_FEE_ASSET).id, state)
            return await self.verifier.read_state(
                connection, params, lambda proof: verify(state.value, proof)
            )

        return self._build_attempt(_add_options({"wallet": wallet}, {"commitment": "confirmed"}), read_wallet)

    async def _read_signing_wallet(self, wallet: int, public_key: str | None = None) -> models.WalletInfo:
        """Returns `wallet` with proven keys, nonces and fee account. It must have `public_key`, if given."""

        def verify(
            reported: models.WalletInfo, proof: models.AccountProof | models.StateProof
        ) -> models.WalletInfo:
            info = verify_signing_wallet(reported, proof)
            if public_key and public_key not in (info.key, info.trade_key):
                raise ValueError(f"the key for wallet {wallet} is {public_key}, expected {info.key}")
            return info

        def is_complete(state: Response[models.WalletInfo]) -> bool:
            """Without a trade sequence, a trade key appears to share the wallet nonces."""
            return (
                not state.value.trade_key or state.value.is_trade_key_granted or public_key == state.value.key
            )

        attempt = self._build_wallet_attempt(wallet, verify)
        return (await self.endpoints.retry_until_complete(attempt, is_complete)).value

    async def get_verified_wallet(self, wallet: int | str) -> models.WalletInfo:
        """Reads `wallet`, and proves its key, its trade key and its guardians, but no other field.

        No proof shows that a state is recent, so a second validator, if one is listed and answers, must
        report the same.
        """
        attempt = self._build_wallet_attempt(self.parse_wallet(wallet), verify_wallet_proof)
        index, state = await self.endpoints.retry_verified_attempt(attempt)
        if not (second := await self.endpoints.find_second_validator(index)):
            return state.value
        info = state.value
        params = {"wallet": info.id, "commitment": "confirmed", "minContextSlot": state.context.slot}
        try:
            other = (
                await self._call_checked(second[1], "getWallet", params, Response[models.WalletInfo])
            ).value
        except MesaError:
            return info
        require(
            (other.key, other.trade_key, other.policy) == (info.key, info.trade_key, info.policy),
            f"two validators report different guardians or keys of wallet {info.id}",
        )
        return info

    async def get_verified_catalog(self, **options: Unpack[ReadOptions]) -> Response[models.Catalog]:
        """Reads the assets and markets, and checks their proof. Take decimals and lot sizes from here."""
        return await self._read_state(0, options, verify_catalog)

    async def get_verified_wallet_count(self, **options: Unpack[ReadOptions]) -> Response[int]:
        """Reads the number of wallets, and checks its proof."""
        return await self._read_state(0, options, lambda proof: get_state_wallet_count(proof.state))

    async def get_verified_rules_version(self, min_version: int) -> int:
        """Returns a rules version that the chain is proven to have reached.

        No proof shows that a block is recent, so the result is below `min_version` only if no listed node
        proves that version.
        """
        if (initial_version := self.genesis.genesis.rules_version or 0) >= min_version:
            return initial_version
        params = _add_options({"account": 0}, {"commitment": "confirmed"})
        attempt = self._build_attempt(params, self.verifier.read_rules_version)
        return await self.endpoints.retry_until_complete(attempt, lambda version: version >= min_version)

    async def get_verified_nonce(
        self, wallet: int, account: int, is_trade: bool = False, **options: Unpack[ReadOptions]
    ) -> Response[int]:
        """Reads the next nonce or trade nonce of `wallet`, which owns `account`, and checks its proof."""
        verify_nonce = verify_trade_sequence_proof if is_trade else verify_owner_proof
        return await self._read_state(account, options, lambda proof: verify_nonce(wallet, proof))

    async def get_verified_receipt(
        self, transaction_id: str, **options: Unpack[ReadOptions]
    ) -> Response[models.Receipt]:
        """Reads a receipt and checks its proof. A validator that sends an invalid proof is skipped."""
        return await self._retry_verified_read(
            _add_options({"id": transaction_id}, options), self.verifier.read_receipt
        )

    async def get_verified_nonce_receipt(
        self, wallet: int | str, nonce: int, **options: Unpack[ReadOptions]
    ) -> Response[models.Receipt]:
        """Returns the proven receipt of the transaction that consumed `nonce` of `wallet`."""
        return (await self._prove_nonce(self.parse_wallet(wallet), nonce, options))[1]

    async def _prove_nonce_on_any_chain(
        self, wallet: int, nonce: int, min_slot: int = 0
    ) -> tuple[SignedTransaction, Response[models.Receipt]]:
        """Proves the transaction that consumed `nonce`, as far as the old archives reach."""
        try:
            return await self._prove_nonce(
                wallet, nonce, {"commitment": "confirmed", "min_context_slot": min_slot}
            )
        except RpcError as error:
            is_before_genesis = error.name == "history_unavailable" and error.is_permanent
            if not (is_before_genesis and self.endpoints.options.old_archives):
                raise
            if not (predecessor := await self.connect_predecessor()):
                raise
        return await predecessor._prove_nonce_on_any_chain(wallet, nonce)

    async def _prove_nonce(
        self, wallet: int, nonce: int, options: ReadOptions
    ) -> tuple[SignedTransaction, Response[models.Receipt]]:
        async def read_receipt(
            connection: Connection, params: Mapping[str, Any]
        ) -> tuple[SignedTransaction, Response[models.Receipt]]:
            response = await self._call_checked(
                connection, "getTransactionByNonce", params, Response[TransactionRecord | None]
            )
            found = decode_record(self.genesis.chain_id, wallet, nonce, response.value)
            read_options = {name: params[name] for name in ("commitment", "minContextSlot")}
            return found, await self.verifier.read_receipt(connection, {"id": found.id, **read_options})

        params = _add_options({"wallet": wallet, "nonce": nonce}, options)
        return await self._retry_verified_read(params, read_receipt)

    async def estimate_slot_after(self, seconds: float) -> int:
        """Returns the slot that is about `seconds` ahead of the confirmed slot."""
        start_time, retry_timeout = time.monotonic(), self.endpoints.options.retry_timeout
        async with self._slot_lock:
            if time.monotonic() - self._slot_reading[0] >= _SLOT_CACHE_SECONDS:
                # The wait for another caller's retries counts as this caller's.
                if self._slot_failure and self._slot_failure[0] - start_time > retry_timeout / 2:
                    raise self._slot_failure[1].with_traceback(None)
                try:
                    await self._refresh_fees_if_due()
                    slot = await self._read_bounded_slot()
                except MesaError as error:
                    self._slot_failure = (time.monotonic(), error)
                    raise
                self._slot_reading = (time.monotonic(), slot)
        return self._extrapolate_slot(seconds)

    async def _prove_block_time(self) -> tuple[int, float]:
        """Returns the time of a node's latest confirmed block, and the monotonic time of its proof."""
        params = _add_options({"account": 0}, {"commitment": "confirmed"})
        return await self._retry_verified_read(params, self.verifier.read_block_time), time.monotonic()

    async def estimate_deadline_after(self, seconds: float) -> int:
        """Returns the time in ms that is `seconds` after the later of the local and the block time."""
        block_time_ms, read_time = await self._block_time.get_value(_HEADER_SECONDS)
        return int(1000 * (max(time.time(), block_time_ms / 1000 + time.monotonic() - read_time) + seconds))

    async def estimate_expiry_after(self, seconds: float) -> instructions.Expiry:
        """Returns the expiry of a hold, an order or a scheduled cancel: a block time from rules version 7."""
        is_timed = await self._deadline_version.get_value(_HEADER_SECONDS) >= _DEADLINE_RULES_VERSION
        estimate = self.estimate_deadline_after if is_timed else self.estimate_slot_after
        return instructions.Expiry(await estimate(seconds), is_timed)

    def _extrapolate_slot(self, seconds: float) -> int:
        read_time, slot = self._slot_reading
        return slot + math.ceil(
            (seconds + time.monotonic() - read_time) * 1000 / self.genesis.genesis.slot_duration_ms
        )

    def track_transactions(
        self, transactions: Sequence[SignedTransaction], *, may_be_sent: bool = True
    ) -> TransactionTracker:
        """Tracks transactions of any wallets. `may_be_sent` is false only if no validator has seen them."""
        return TransactionTracker(self, None, transactions, may_be_sent=may_be_sent)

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

    async def subscribe(
        self,
        topic: models.Topic,
        commitment: Commitment = "finalized",
        after_height: int | None = None,
        *,
        after_chain_id: str | None = None,
        after_slot: int | None = None,
        after_block_id: str | None = None,
    ) -> Subscription:
        """Subscribes to the blocks above `after_height` of chain `after_chain_id`, or to future blocks.

        Raises `AbandonedCursorError` for another chain, and on a successor chain for a height above 0
        without a chain. An ended chain requires `after_block_id` for its last heights, and raises
        `invalid_params` for a block that its recovery may have lost. `after_slot` has no effect.
        """
        if after_height is None and (after_chain_id, after_slot, after_block_id) != (None, None, None):
            raise ValueError("after_chain_id, after_slot and after_block_id require after_height")
        check_cursor_chain(self.genesis, after_height or 0, after_chain_id)
        check_cursor_block(self.genesis, after_height or 0, after_block_id)
        return await Subscription(
            self.endpoints,
            self._subscription_sockets,
            topic,
            commitment,
            self.genesis.chain_id,
            after_height,
            self._extra_timeout,
        ).open()
