"""`mesa payout` beside a faulty validator, and with a slow signer."""

import asyncio
import json
import sys
from collections.abc import Iterator
from typing import Any

import pytest
from conftest import Cluster, run_cluster
from test_altered_replies import read_validator_key, run_faulty_validator, run_relay
from test_known_issues import run_command

SIGNER_PROGRAM = """
import json, os, sys, time
from nacl.signing import SigningKey

start_time, messages = time.monotonic(), sys.stdin.read().split()
key = SigningKey(bytes.fromhex(json.load(open("mesa-data/wallets/alice.json"))["seed"]))
if len(messages) == 16 and not os.path.exists("delayed"):
    open("delayed", "w").close()
    time.sleep(4)
print(*(key.sign(bytes.fromhex(message)).signature.hex() for message in messages), sep="\\n")
print(json.dumps([start_time, time.monotonic(), len(messages)]), file=open("calls", "a"))
"""


@pytest.fixture(scope="module")
def validators(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster") / "mesa-data", 4) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "fault", ["low-height", "high-height", "low-nonce", "high-nonce", "old-state", "old-record"]
)
async def test_false_state_wastes_no_confirmation(validators: Cluster, fault: str) -> None:
    recorded_results: dict[str, Any] = {}
    previous_method = ""

    def alter_message(method: str, message: Any) -> None:
        nonlocal previous_method
        has_answered.set()
        if not (result := message.get("result")):
            return
        if fault == "old-state":
            # The state at which a search ends is the wallet's that follows a finalized slot.
            is_checkpoint = method == "getWallet" and previous_method == "getSlot"
            if is_checkpoint or (method == "getSlot" and result["context"]["commitment"] == "finalized"):
                message["result"] = recorded_results.setdefault(method, result)
            previous_method = method
        elif method == "getTransactionByNonce" and fault == "old-record" and result["value"]:
            result["value"]["height"] = 0
        elif method == "getWallet" and fault.endswith("height"):
            result["context"]["height"] = 0 if fault == "low-height" else 10**9
        elif method == "getWallet" and fault.endswith("nonce"):
            result["value"]["nonce"] = 0 if fault == "low-nonce" else 10**6

    has_answered = asyncio.Event()
    (validators.directory.parent / f"{fault}.csv").write_text(f"wallet,amount,reference\n2,50,{fault}\n")
    async with (
        run_faulty_validator(validators, read_validator_key(validators), alter_message) as faulty_address,
        run_relay(validators.addresses[1], has_answered) as second_address,
        run_relay(validators.addresses[2], has_answered) as third_address,
    ):
        payout = f"payout {fault}.csv --key alice --asset EUR --chain-id {validators.chain_id} --output json"
        payout += f" --expect-total 50 --rpc {faulty_address},{second_address},{third_address}"
        transfer = f"transfer --key alice --to bob --asset EUR --amount 50 --reference {fault}"
        # The history of the paying account lacks the first command's nonce.
        for command in ("wallet skip-nonce --key alice", f"{payout} --dry-run", transfer):
            await asyncio.to_thread(run_command, validators, command)
        has_answered.clear()
        result = await asyncio.to_thread(run_command, validators, f"{payout} --pay-again=2")
    assert json.loads(result.stdout)["paid"] == 1


def test_slow_signer_does_not_keep_rounds_small(cluster: Cluster) -> None:
    directory = cluster.directory.parent
    (directory / "signer").write_text(f"#!{sys.executable}{SIGNER_PROGRAM}")
    (directory / "signer").chmod(0o700)
    public_key = cluster.read_key("alice").public_key
    run_command(cluster, f"keygen external.json --public-key {public_key} --signer-command ./signer")
    run_command(cluster, "wallet link external.json 1 --signer-command ./signer")
    (directory / "calls").unlink()
    rows = "".join(f"2,1,row-{index}\n" for index in range(33))
    (directory / "rows.csv").write_text(f"wallet,amount,reference\n{rows}")
    run_command(
        cluster,
        "payout rows.csv --key external.json --asset EUR --expect-total 33"
        " --single-transfers --signer-command ./signer",
    )
    calls = [json.loads(line) for line in (directory / "calls").read_text().splitlines()]
    # The second round has the other 17 rows if the first 16 were sent in under 16/17 of 4 s.
    max_sending_seconds = calls[-1][0] - calls[0][1]
    assert calls[-1][2] == 17 or max_sending_seconds > 3.5, calls
