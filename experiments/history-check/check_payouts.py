#!/usr/bin/env python3
"""Checks promise 29: a payout that is killed and repeated while validators fail pays each row once.

Usage: check_payouts.py BINARY BASE_PORT SECONDS
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

BINARY, BASE_PORT, DURATION_S = os.path.abspath(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
ADDRESSES = [f"127.0.0.1:{BASE_PORT + node}" for node in range(4)]
USD_ACCOUNTS, ROW_COUNT, MAX_PAID_ROWS = {2: 6, 3: 9}, 400, 12_000
generator, counts, is_finished = random.Random(1), Counter(), threading.Event()


def start_validator(node):
    with open(f"{node}.log", "ab") as log_file:
        command = [BINARY, "validator", "--config", f"mesa-data/validator-{node}/config.toml"]
        return subprocess.Popen(command, stdout=log_file, stderr=log_file)


def inject_faults(validators):
    while not is_finished.wait(random.uniform(0.5, 3)):
        nodes = random.sample(range(4), random.choice([1, 1, 2, 4]))
        signal_number = random.choice([signal.SIGKILL, signal.SIGSTOP])
        for node in nodes:
            validators[node].send_signal(signal_number)
        time.sleep(random.uniform(0.1, 2))
        for node in nodes:
            if signal_number == signal.SIGKILL:
                validators[node].wait()
                validators[node] = start_validator(node)
            else:
                validators[node].send_signal(signal.SIGCONT)
        counts["faults"] += 1


def read_balances():
    request = {"jsonrpc": "2.0", "id": 1, "method": "getBalances"}
    body = json.dumps({**request, "params": {"accounts": list(USD_ACCOUNTS.values())}}).encode()
    for _ in range(300):
        try:
            url, headers = f"http://{random.choice(ADDRESSES)}", {"Content-Type": "application/json"}
            with urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=2) as response:
                return [int(item["balance"]) for item in json.load(response)["result"]["value"]]
        except (OSError, KeyError):
            time.sleep(0.2)
    raise TimeoutError("getBalances failed 300 times")


def run_payout(path, state_directory, *arguments, timeout=90):
    """Returns (exit status, output). The status is None if the command was killed after timeout."""
    command = [BINARY, "payout", path, "--key", "alice", "--allow-wallet-ids", "--rpc", ",".join(ADDRESSES)]
    command += ["--state-dir", state_directory, "--commitment", "finalized", *arguments]
    total = sum(float(line.split(",")[1]) for line in Path(path).read_text().splitlines()[1:])
    command += ["--expect-total", f"{total:.2f}", "--id", path]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)
    except subprocess.TimeoutExpired:
        counts["killed commands"] += 1
        return None, ""
    print(f"{path} {arguments}: {result.returncode} {result.stderr[-200:]!r}", flush=True)
    return result.returncode, result.stderr


def check_payout(number):
    rows = [(generator.choice([2, 3]), number * ROW_COUNT + row + 1) for row in range(ROW_COUNT)]
    lines = [f"{wallet},{cents / 100:.2f},USD,invoice-{cents},{cents}\n" for wallet, cents in rows]
    Path(path := f"list-{number}.csv").write_text("wallet,amount,asset,reference,payment_id\n" + "".join(lines))
    expected_balances = [
        balance + sum(cents for payee, cents in rows if payee == wallet)
        for wallet, balance in zip(USD_ACCOUNTS, read_balances(), strict=True)
    ]
    for _ in range(generator.randint(1, 2)):
        run_payout(path, "state", timeout=generator.uniform(0.1, 1.5))
    assert any(run_payout(path, "state")[0] in (0, 3) for _ in range(10)), f"{path} is incomplete"
    assert (balances := read_balances()) == expected_balances, (path, balances, expected_balances)
    # Only the ledger can stop these two commands from paying again.
    shutil.copy(path, copy_path := f"copy-{number}.csv")
    status, output = run_payout(copy_path, f"state-{number}-a")
    assert status != 0, f"{copy_path} was accepted"
    counts["copies refused"] += "--pay-again" in output
    counts["copies skipped"] += run_payout(copy_path, f"state-{number}-b", "--pay-again")[0] == 3
    assert (balances := read_balances()) == expected_balances, (copy_path, balances, expected_balances)
    counts["rows"] += ROW_COUNT


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    command = [BINARY, "genesis", "--validators-per-host", "4", "--base-port", str(BASE_PORT)]
    subprocess.run([*command, "--tuning", "core_count=2"], check=True, capture_output=True)
    validators = [start_validator(node) for node in range(4)]
    fault_thread = threading.Thread(target=inject_faults, args=[validators])
    fault_thread.start()
    try:
        end_time = time.monotonic() + DURATION_S
        while time.monotonic() < end_time and counts["rows"] < MAX_PAID_ROWS:
            check_payout(counts["rows"] // ROW_COUNT)
        print("no violation:", dict(counts))
    finally:
        is_finished.set()
        fault_thread.join()
        for validator in validators:
            validator.kill()
            validator.wait()
