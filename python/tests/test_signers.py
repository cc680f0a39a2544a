"""External signers: a slow one, a failing one, and SoftHSM through PKCS#11."""

import asyncio
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pkcs11
import pytest
from conftest import PROGRAM, Cluster
from test_cluster import read_paid_total
from test_faults import PAYMENT

from mesa_client import Client, ClientOptions, SignerError, SigningKey, Wallet, instructions, is_applied
from mesa_client.pkcs11 import Pkcs11Signer

MODULE = os.environ.get("MESA_PKCS11_MODULE", "/usr/lib/softhsm/libsofthsm2.so")
SIGNER_PROGRAM = str(Path(sys.executable).with_name("mesa-pkcs11-signer"))
ED25519_OID = bytes.fromhex("06032b6570")


class SlowSigner:
    def __init__(self, key: SigningKey, seconds_per_message: float = 0.02) -> None:
        self.key, self.wallet, self.public_key = key, key.wallet, key.public_key
        self.call_count, self.seconds_per_message = 0, seconds_per_message
        self.alter_signatures: Callable[[list[bytes]], list[bytes]] = list

    async def sign_messages(self, messages: Sequence[bytes]) -> list[bytes]:
        self.call_count += 1
        await asyncio.sleep(self.seconds_per_message * len(messages))
        return self.alter_signatures(await self.key.sign_messages(messages))


async def test_slow_signer_signs_concurrent_payments_together_and_expires_none(cluster: Cluster) -> None:
    async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=3)) as client:
        wallet = await Wallet.open(client, signer := SlowSigner(cluster.read_key("alice")))
        outcomes = await asyncio.gather(*(wallet.execute_instruction(PAYMENT) for _ in range(300)))
        assert all(map(is_applied, outcomes)) and signer.call_count < 10
        assert await read_paid_total(client) == 300 * 5


async def test_slow_signer_signs_an_instruction_with_a_near_deadline_once(cluster: Cluster) -> None:
    async def count_signer_calls(deadline_seconds: float) -> int:
        async with await Client.connect(cluster.addresses, ClientOptions(transaction_lifetime=8)) as client:
            # A batch takes 2.1 s, which is just over a quarter of the lifetime.
            wallet = await Wallet.open(client, signer := SlowSigner(cluster.read_key("alice"), 1.05))
            slot = await client.estimate_slot_after(deadline_seconds)
            await wallet.sign_instructions([PAYMENT, instructions.schedule_cancel(0, slot)])
            return signer.call_count

    near_count, distant_count = await asyncio.gather(count_signer_calls(4), count_signer_calls(3600))
    assert near_count == 1 and distant_count > 1


async def test_failed_or_cancelled_signing_takes_no_nonce(cluster: Cluster, client: Client) -> None:
    wallet = await Wallet.open(client, signer := SlowSigner(cluster.read_key("alice")))
    cases: list[tuple[Callable[[list[bytes]], list[bytes]], str]] = [
        (lambda signatures: signatures[:1], "returned 1 signatures, expected 2"),
        (lambda signatures: signatures[:1] * 2, "signature 1 is not valid"),
        (lambda signatures: [signatures[2]], "IndexError"),
    ]
    for signer.alter_signatures, message in cases:
        with pytest.raises(SignerError, match=message):
            await wallet.sign_instructions([PAYMENT] * 2)
    signer.alter_signatures = list
    reads = tuple((instructions.ResourceKind.ASSET, index) for index in range(300))
    batches = [[PAYMENT] * 1000, [PAYMENT], [instructions.Instruction(PAYMENT.encoding, reads=reads)]]
    cancelled, valid, invalid = (asyncio.create_task(wallet.sign_instructions(batch)) for batch in batches)
    await asyncio.sleep(0.1)
    cancelled.cancel()
    assert (await valid)[0].nonce == 0
    with pytest.raises(ValueError, match="reads"):
        await invalid


async def test_caller_that_is_cancelled_in_a_shared_batch_takes_no_nonce(
    cluster: Cluster, client: Client
) -> None:
    wallet = await Wallet.open(client, signer := SlowSigner(cluster.read_key("alice")))
    await client.estimate_slot_after(0)
    calls = [asyncio.create_task(wallet.sign_instructions([PAYMENT])) for _ in range(5)]
    while signer.call_count < 2:  # noqa: ASYNC110
        await asyncio.sleep(0)
    assert calls.pop(4).cancel() and calls.pop(2).cancel()
    transactions = [(await call)[0] for call in calls] + await wallet.sign_instructions([PAYMENT])
    assert [transaction.nonce for transaction in transactions] == [0, 1, 2, 3]
    assert all(map(is_applied, await wallet.submit_transactions(transactions)))
    assert await read_paid_total(client) == 4 * 5


async def test_cancelled_request_of_a_signer_is_its_error(cluster: Cluster, client: Client) -> None:
    def cancel_request(_: list[bytes]) -> list[bytes]:
        raise asyncio.CancelledError

    wallet = await Wallet.open(client, signer := SlowSigner(cluster.read_key("alice")))
    signer.alter_signatures = cancel_request
    with pytest.raises(SignerError, match="CancelledError"):
        await wallet.sign_instructions([PAYMENT])


@pytest.fixture
def session(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[pkcs11.Session]:
    """A new token with the key pair `treasury`."""
    (tmp_path / "tokens").mkdir()
    (tmp_path / "softhsm.conf").write_text(f"directories.tokendir = {tmp_path / 'tokens'}\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(tmp_path / "softhsm.conf"))
    for name, value in {"MODULE": MODULE, "TOKEN": "bank", "PIN": "1234"}.items():
        monkeypatch.setenv(f"MESA_PKCS11_{name}", value)
    arguments = ["--init-token", "--free", "--label=bank", "--pin=1234", "--so-pin=5678"]
    subprocess.run(["softhsm2-util", *arguments], check=True)
    with pkcs11.lib(MODULE).get_token(token_label="bank").open(rw=True, user_pin="1234") as session:
        template = {pkcs11.Attribute.EC_PARAMS: ED25519_OID}
        session.generate_keypair(
            pkcs11.KeyType.EC_EDWARDS, label="treasury", store=True, public_template=template
        )
        yield session


async def test_two_signers_never_call_the_module_at_once() -> None:
    call_lock = threading.Lock()

    def sign_exclusively(message: bytes, **_: object) -> bytes:
        assert call_lock.acquire(blocking=False)
        time.sleep(0.01)
        call_lock.release()
        return message

    session: Any = SimpleNamespace(
        get_objects=lambda _: [{pkcs11.Attribute.EC_POINT: bytes(32), pkcs11.Attribute.LABEL: "treasury"}],
        get_key=lambda *_: SimpleNamespace(sign=sign_exclusively),
    )
    signers = [Pkcs11Signer(session, "treasury") for _ in range(2)]
    messages = [b"message"] * 20
    assert await asyncio.gather(*(signer.sign_messages(messages) for signer in signers)) == [messages] * 2


async def test_programs_and_commands_sign_in_an_hsm(
    cluster: Cluster, client: Client, session: pkcs11.Session, tmp_path: Path
) -> None:
    def run_mesa(arguments: str, expected_error: str = "", **variables: str) -> str:
        variables = {**os.environ, "MESA_RPC": cluster.addresses[0], "MESA_STATE_DIR": "state", **variables}
        result = subprocess.run(
            [PROGRAM, *arguments.split()], cwd=tmp_path, env=variables, capture_output=True, text=True
        )
        assert (result.returncode != 0) == bool(expected_error) and expected_error in result.stderr, result
        return result.stdout

    signer, option = Pkcs11Signer(session, "treasury", wallet=1), f"--signer-command {SIGNER_PROGRAM}"
    run_mesa(f"keygen hsm.json --public-key {SigningKey.generate().public_key} {option}", "it has no key")
    run_mesa(f"keygen hsm.json --public-key {signer.public_key} {option}")
    run_mesa(f"keygen hsm.json --public-key {signer.public_key} {option}", "cannot create key file")
    run_mesa("wallet rotate-key --key alice --new-key hsm.json")

    transfer = "transfer --key hsm.json --to bob --asset EUR --amount 1"
    run_mesa(transfer, "pass --signer-command")
    run_mesa(f"{transfer} {option}", "PinIncorrect", MESA_PKCS11_PIN="9999")
    run_mesa(f"{transfer} --signer-command echo", "output line 1 is not a signature")
    run_mesa(f"{transfer} {option}")
    run_mesa(f"transfer --key carol --to hsm.json --amount 1 --sponsor hsm.json {option}")
    address = client.get_wallet_address(1)
    run_mesa(f"transfer --key carol --to hsm.json --amount 1 --cosigner {address} --draft draft.json")
    run_mesa(f"draft sign draft.json --key hsm.json --yes {option}")
    run_mesa("draft submit draft.json")
    rows = "".join(f"2,0.01,EUR,INV-{index},{index}\n" for index in range(100))
    (tmp_path / "list.csv").write_text(f"wallet,amount,asset,reference,payment_id\n{rows}")
    payout = f"payout list.csv --id may --key hsm.json --expect-total 1 --output json {option}"
    assert json.loads(run_mesa(payout))["paid"] == 100

    wallet = await Wallet.open(client, signer)
    assert all(map(is_applied, await wallet.execute_instructions([PAYMENT] * 100)))
    assert await read_paid_total(client) == 100 + 100 + 100 * 5
