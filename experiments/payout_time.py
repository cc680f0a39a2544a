"""Times payouts and a statement on four local validators, alternating between builds.

Usage: payout_time.py BASE_PORT RUN_COUNT CASE,... PROGRAM...

The first program runs the cluster. The cases are `aged`, `requotes`, and any number of distinct payees for 100,000 rows.
It needs the `mesa-client` package.
"""

import asyncio
import datetime
import itertools
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from mesa_client import Client, SigningKey, Wallet, instructions, is_applied

BASE_PORT, RUN_COUNT, CASES = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(",")
PROGRAMS = [os.path.abspath(path) for path in sys.argv[4:]]
ADDRESS = f"127.0.0.1:{BASE_PORT}"
AGED_TRANSACTION_COUNT = 1_000_000
REQUOTE_COUNT = 200_000
ALICE_USD, BOB_USD, CAROL_USD = 3, 6, 9
FILE_NUMBERS = itertools.count()


def run_command(program: str, arguments: str) -> dict:
    command = [program, *arguments.split(), "--output", "json"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{arguments} failed: {result.stderr}")
    return json.loads(result.stdout)


def time_command(label: str, program: str, arguments: str) -> dict:
    start_time, start_cpu = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    result = run_command(program, arguments)
    seconds, cpu = time.monotonic() - start_time, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    print(f"{label}, {Path(program).name}: {seconds:.2f} s, {cpu - start_cpu:.2f} s of CPU", flush=True)
    return result


def create_payer() -> str:
    path = f"payer-{next(FILE_NUMBERS)}.json"
    run_command(PROGRAMS[0], f"keygen {path}")
    run_command(PROGRAMS[0], f"wallet open --key bob --new-key {path}")
    run_command(PROGRAMS[0], f"transfer --key bob --to {path} --amount 5000")
    return path


def time_payout(
    label: str, program: str, payees: list[str], row_count: int, options: str, asset: str = "USD"
) -> None:
    number = next(FILE_NUMBERS)
    # A list with the payees and amounts of a recent one would count as a copy.
    name, amount = f"list-{number}", "0.03" if row_count > 10 else f"{number + 1}.00"
    rows = (f"{payees[index % len(payees)]},{amount},{asset},{name}-{index}\n" for index in range(row_count))
    Path(f"{name}.csv").write_text("wallet,amount,asset,reference\n" + "".join(rows))
    options += f" --expect-total {float(amount) * row_count:.2f}"
    summary = time_command(label, program, f"payout {name}.csv {options}")
    assert summary["paid"] == row_count, summary


async def execute_all(wallet: Wallet, instruction: instructions.Instruction, count: int):
    for start in range(0, count, 10_000):
        for outcome in await wallet.execute_instructions(
            [instruction] * min(10_000, count - start), "confirmed"
        ):
            assert is_applied(outcome), outcome
            yield outcome


async def run_requotes(client: Client) -> None:
    carol = await Wallet.open(client, SigningKey.read_file("mesa-data/wallets/carol.json"))
    key = SigningKey.generate()
    key.wallet = carol.id
    for instruction in (
        instructions.grant_trade_key(key.public_key),
        instructions.deposit(0, CAROL_USD, 100),
    ):
        assert is_applied(await carol.execute_instruction(instruction))
    async for _ in execute_all(
        await Wallet.open(client, key), instructions.replace_quotes(0, []), REQUOTE_COUNT
    ):
        pass
    for program, asset in itertools.product(PROGRAMS * RUN_COUNT, ("EUR", "USD")):
        payees = [client.get_wallet_address(2)]
        time_payout(f"2 rows in {asset} after requotes", program, payees, 2, "--key carol", asset)


async def run_case(case: str) -> None:
    async with await Client.connect(ADDRESS) as client:
        alice = await Wallet.open(client, SigningKey.read_file("mesa-data/wallets/alice.json"))
        if case == "aged":
            async for _ in execute_all(
                alice, instructions.transfer(ALICE_USD, BOB_USD, 1), AGED_TRANSACTION_COUNT
            ):
                pass
            payees = [client.get_wallet_address(3)]
        elif case == "requotes":
            return await run_requotes(client)
        else:
            outcomes = execute_all(
                alice, instructions.open_wallet(SigningKey.generate().public_key), int(case)
            )
            payees = [client.get_wallet_address(item.receipt.events[1].wallet) async for item in outcomes]
    # `--since` includes 129 earlier blocks.
    await asyncio.sleep(5)
    since = datetime.datetime.now(datetime.UTC).isoformat()
    await asyncio.sleep(1)
    for program in PROGRAMS * RUN_COUNT:
        if case == "aged":
            time_payout("10 rows, new wallet", program, payees, 10, f"--key {create_payer()}")
            options = f"--key alice --since {since}"
            time_payout("10 rows, aged wallet, --since", program, payees, 10, options)
            time_command("statement of that period", program, f"statement alice --asset USD --from {since}")
        else:
            time_payout(f"100,000 rows, {case} payees", program, payees, 100_000, f"--key {create_payer()}")
    if case == "aged":
        for program in PROGRAMS * RUN_COUNT:
            time_payout("10 rows, aged wallet, whole history", program, payees, 10, "--key alice")


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    os.environ.update(MESA_RPC=ADDRESS, MESA_STATE_DIR=f"{directory}/state")
    arguments = [PROGRAMS[0], "cluster", "--base-port", BASE_PORT, "--tuning", "core_count=2"]
    cluster = subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        if not any("is ready" in line for line in cluster.stdout):
            raise RuntimeError("mesa cluster exited before it was ready")
        for case in CASES:
            asyncio.run(run_case(case))
    finally:
        cluster.terminate()
        cluster.wait()
