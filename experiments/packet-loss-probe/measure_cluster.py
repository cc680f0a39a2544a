"""Benchmarks 10 validators in five sites on the kernel's TCP, at 10,000 tx/s.

sudo unshare --net packet-loss-probe python3 measure_cluster.py MESA LOSSES_PER_THOUSAND [GENESIS_OPTION...]
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

VALIDATOR_COUNT = 10
SITE_SIZE = 2
RPC_PORT = 8900
PEER_PORT = RPC_PORT + VALIDATOR_COUNT
START_SECONDS = 4
STATE_OPTIONS = ["--accounts", "200000"]
LOAD_OPTIONS = ["--rate", "10000", "--seconds", "22", "--warmup-seconds", "2"]


def configure_validator(directory: Path, index: int, loss_count: int) -> Path:
    """Routes the validator's peer traffic through the reflector, and returns its configuration file."""
    sites = json.loads((Path(__file__).resolve().parents[2] / "docs/sites.json").read_text())
    site = index // SITE_SIZE
    addresses = []
    for peer in range(VALIDATOR_COUNT):
        round_trip_ms = sites["round_trip_ms"][site][peer // SITE_SIZE]
        link_loss_count = 0 if peer // SITE_SIZE == site else loss_count
        addresses.append(f"10.9.{round_trip_ms}.{2 + link_loss_count}:{PEER_PORT + peer}")
    path = directory / f"validator-{index}/config.toml"
    path.with_name("peers.json").write_text(json.dumps(addresses))
    text = path.read_text().replace("../peers.json", "peers.json")
    path.write_text(text.replace('peer_listen = "127.0.0.1', 'peer_listen = "0.0.0.0'))
    return path


def measure_cluster(program: str, loss_count: int, genesis_options: list[str]) -> str:
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        options = ["--data-dir", directory, "--validators-per-host", str(VALIDATOR_COUNT), *genesis_options]
        options += ["--tuning", "core_count=2", "--tuning", "forward_interval_ms=10"]
        subprocess.run([program, "genesis", *options, *STATE_OPTIONS], check=True, capture_output=True)
        for index in range(VALIDATOR_COUNT):
            command = [program, "validator", "--config", str(configure_validator(Path(directory), index, loss_count))]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        time.sleep(START_SECONDS)
        addresses = [f"127.0.0.1:{RPC_PORT + index}" for index in range(VALIDATOR_COUNT)]
        command = [program, "bench", "--rpc", *addresses, *LOAD_OPTIONS, *STATE_OPTIONS, "--output", "json"]
        report = json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)
    print(json.dumps(report["timeline"]), file=sys.stderr)
    return json.dumps({key: report[key] for key in ("confirm_ms", "refused", "timed_out", "violations")})


if __name__ == "__main__":
    print(measure_cluster(sys.argv[1], int(sys.argv[2]), sys.argv[3:]))
