"""A JSON-RPC client that accepts every answer, and a model of the transactions that it sent."""

import asyncio
import base64
import contextlib
import itertools
import json
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field, replace
from typing import Any

from blake3 import blake3
from mesa_client import SigningKey, instructions
from mesa_client.transactions import TransactionBody
from websockets.asyncio.client import ClientConnection, connect

EXPIRY_SLOT = 10**9
EXPIRY_BYTES = slice(13, 21)
CODE_NUMBERS = {"applied": 0, "insufficient_funds": 110}


@dataclass
class Connection:
    socket: ClientConnection
    notifications: list[Any] = field(default_factory=list)

    async def call_method(self, method: str, **params: Any) -> Any:
        """Returns the result, or `None` for an error."""
        await self.socket.send(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}))
        while "id" not in (message := json.loads(await self.socket.recv())):
            self.notifications.append(message)
        return message.get("result")

    async def receive_notification(self) -> tuple[str, Any]:
        message = self.notifications.pop(0) if self.notifications else json.loads(await self.socket.recv())
        return message["method"], message["params"]


@contextlib.asynccontextmanager
async def open_connection(port: int) -> AsyncIterator[Connection]:
    async with connect(f"ws://127.0.0.1:{port}", max_size=None, proxy=None) as socket:
        yield Connection(socket)


@dataclass
class Payment:
    id: str
    nonce: int
    encoding: str
    status: str
    receipt: Any = None


@dataclass
class Sender:
    """Only this wallet uses `account` and `payee`, so its nonces determine every receipt."""

    chain_id: str
    fee: int
    wallet: int
    account_ids: list[int]
    account: int
    payee: int
    balances: dict[int, int]
    payments: list[Payment] = field(default_factory=list)

    def sign_payment(self, nonce: int, amount: int, status: str, is_rare: bool = False) -> Payment:
        instruction = instructions.transfer(self.account, self.payee, amount, str(self.wallet))
        expiry_slot = 1 if status == "expired" else EXPIRY_SLOT
        body = TransactionBody(self.wallet, nonce, expiry_slot, self.fee, self.account, instruction)
        if is_rare:
            body = replace(body, expiry_slot=self.find_rare_expiry(body))
        key = SigningKey(
            blake3(b"mesa-benchmark-wallet" + self.wallet.to_bytes(4, "little")).digest(), self.wallet
        )
        signed = body.attach_authorizations(self.chain_id, [key])
        return Payment(signed.id, nonce, base64.b64encode(signed.encoding).decode(), status)

    def find_rare_expiry(self, body: TransactionBody) -> int:
        """Returns an `expiry_slot` that gives `body` the one id in 10,000 that the bugs select."""
        encoding, key = bytearray(body.encode()), bytes.fromhex(self.chain_id)

        def is_rare(expiry_slot: int) -> bool:
            encoding[EXPIRY_BYTES] = expiry_slot.to_bytes(8, "little")
            return int.from_bytes(blake3(encoding, key=key).digest()[-4:], "little") % 10_000 == 0

        return next(filter(is_rare, itertools.count(EXPIRY_SLOT)))

    def post_amount(self, kind: str, account: int, amount: int) -> dict[str, Any]:
        self.balances[account] += amount if kind == "credit" else -amount
        return {
            "type": kind,
            "account": account,
            "amount": str(amount),
            "balance": str(self.balances[account]),
        }

    def build_batch(self) -> list[Payment]:
        """Returns 11 applied payments, 2 of them rare, and a failed, a superseded and an expired one."""
        first_nonce = len(self.payments)
        for index in range(12):
            # The last payment leaves a balance that ends in 7777.
            amount = {5: 10**18, 11: (7776 - self.balances[self.payee]) % 10_000 + 1}.get(index, index + 1)
            payment = self.sign_payment(first_nonce + index, amount, "executed", index in (3, 8))
            events = [self.post_amount("fee", self.account, self.fee)]
            code = "applied" if amount <= self.balances[self.account] else "insufficient_funds"
            if code == "applied":
                events.append(self.post_amount("debit", self.account, amount))
                events.append(self.post_amount("credit", self.payee, amount))
            payment.receipt = {"id": payment.id, "code": code, "index": 0, "events": events}
            self.payments.append(payment)
        batch = [*self.payments[first_nonce:], self.sign_payment(10_000, 1, "expired")]
        return [*batch, self.sign_payment(3, 999, "superseded")] if first_nonce else batch


@dataclass
class Tally:
    right_count: int = 0
    refused: Counter[str] = field(default_factory=Counter)
    wrong: Counter[str] = field(default_factory=Counter)
    first_wrong: str | None = None

    def compare_answer(self, method: str, actual: Any, expected: Any) -> None:
        if actual == expected:
            self.right_count += 1
        else:
            self.wrong[method] += 1
            self.first_wrong = self.first_wrong or f"{method}: {actual}, expected {expected}"[:700]

    def compare_status(self, method: str, result: Any, payment: Payment) -> None:
        error_name = result.get("error", {}).get("data", {}).get("name")
        if result["status"] == "refused" and error_name != "expired":
            self.refused[method] += 1
        else:
            actual = result["id"], error_name or result["status"], result.get("receipt")
            self.compare_answer(method, actual, (payment.id, payment.status, payment.receipt))

    async def read_values(self, connection: Connection, method: str, **params: Any) -> list[Any]:
        """Returns the value in a list, which is empty after an error."""
        result = await connection.call_method(method, commitment="confirmed", **params)
        self.refused.update([] if result else [method])
        return [result["value"]] if result else []

    async def stream_batch(self, connection: Connection, batch: list[Payment], is_early: bool) -> None:
        encodings = [payment.encoding for payment in batch]
        await connection.call_method(
            "streamTransactions", firstSequence=0, transactions=encodings, earlyOutcomes=is_early
        )
        unreported = set(range(len(batch)))
        with contextlib.suppress(TimeoutError):
            while unreported:
                method, params = await asyncio.wait_for(connection.receive_notification(), 3)
                if method == "refusals":
                    for sequence in params["sequences"]:
                        refusal = {"id": batch[sequence].id, "status": "refused", "error": params["error"]}
                        self.compare_status("stream", refusal, batch[sequence])
                        unreported.discard(sequence)
                    continue
                endings = list(
                    zip(*(params.get(key, []) for key in ("sequences", "ids", "codes")), strict=True)
                )
                for status in ("superseded", "expired"):
                    endings += zip(
                        params.get(status, []), params.get(f"{status}Ids", []), itertools.repeat(status)
                    )
                for sequence, *actual in endings:
                    payment = batch[sequence]
                    expected = CODE_NUMBERS[payment.receipt["code"]] if payment.receipt else payment.status
                    self.compare_answer("stream", actual, [payment.id[:16], expected])
                    unreported.discard(sequence)
        self.refused.update(["stream timeout"] * len(unreported))

    async def send_batch(self, port: int, sender: Sender, batch: list[Payment], method: str) -> None:
        """Submits `batch`, waits for its nonces, and reads the balances before they are finalized."""
        encodings = [payment.encoding for payment in batch]
        async with open_connection(port) as connection:
            if method.endswith("stream"):
                await self.stream_batch(connection, batch, method == "early stream")
            else:
                params = {"timeoutMs": 5000} if method == "submitAndWait" else {}
                results = (await connection.call_method(method, transactions=encodings, **params))["value"]
                for result, payment in zip(results, batch, strict=True):
                    if result["status"] != "pending":
                        self.compare_status(method, result, payment)
            expected = [[len(sender.payments)]]
            while await self.read_values(connection, "getNonces", wallets=[sender.wallet]) != expected:  # noqa: ASYNC110
                await asyncio.sleep(0.02)
            await self.compare_balances(connection, sender)

    async def compare_balances(self, connection: Connection, sender: Sender) -> None:
        for account, balance in sender.balances.items():
            for value in await self.read_values(connection, "getBalance", account=account):
                self.compare_answer("getBalance", value["balance"], str(balance))
            for (value,) in await self.read_values(connection, "getBalances", accounts=[account]):
                self.compare_answer("getBalances", value["balance"], str(balance))
        for value in await self.read_values(connection, "getWallet", wallet=sender.wallet):
            balances = {account["id"]: int(account["balance"]) for account in value["accounts"]}
            actual = sorted(balances), balances.get(sender.account)
            self.compare_answer("getWallet", actual, (sender.account_ids, sender.balances[sender.account]))

    async def compare_history(self, port: int, sender: Sender) -> None:
        """Reads each executed payment of `sender` through every method that reports receipts."""
        receipts = [payment.receipt for payment in sender.payments]
        async with open_connection(port) as connection:
            for payment in sender.payments:
                for method, params in [
                    ("getTransaction", {"id": payment.id}),
                    ("getTransactionByNonce", {"wallet": sender.wallet, "nonce": payment.nonce}),
                ]:
                    for record in await self.read_values(connection, method, **params):
                        self.compare_answer(method, record and record["receipt"], payment.receipt)
                for result in await self.read_values(
                    connection, "lookUpTransaction", transaction=payment.encoding
                ):
                    self.compare_status("lookUpTransaction", result, payment)
                (result,) = (await connection.call_method("submit", transactions=[payment.encoding]))["value"]
                self.compare_status("retry", result, payment)
            applied = [receipt for receipt in receipts if receipt["code"] == "applied"]
            for method, params, expected in [
                ("getHistory", {"account": sender.account}, receipts),
                ("getHistory", {"account": sender.payee}, applied),
                ("findTransactions", {"reference": str(sender.wallet)}, receipts),
            ]:
                for page in await self.read_values(connection, method, limit=1000, **params):
                    actual = [record["receipt"] for record in page["items"]]
                    # A page ends with a cursor where the history has a gap.
                    length = len(actual if page["nextCursor"] else expected)
                    self.compare_answer(method, actual, expected[::-1][:length])
            await self.compare_subscription(connection, sender)

    async def compare_subscription(self, connection: Connection, sender: Sender) -> None:
        topic = {"type": "accounts", "accounts": [sender.account]}
        await connection.call_method(
            "subscribe", subscription=1, topic=topic, commitment="confirmed", afterHeight=0
        )
        expected = [payment.receipt for payment in sender.payments]
        while expected:
            method, params = await connection.receive_notification()
            if method == "termination":
                self.refused["subscribe"] += 1
                return
            for record in params["update"].get("transactions", []):
                self.compare_answer("subscribe", record["receipt"], expected.pop(0))
