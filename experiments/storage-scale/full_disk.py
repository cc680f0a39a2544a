"""Loads a validator whose data is on the small, empty file system DISK, fills that, and checks that the process survives.

unshare --mount sh -c 'mount -t tmpfs -o size=256m none DISK && python3 full_disk.py DISK'
"""

import argparse
import contextlib
import json
import shutil
import time
from pathlib import Path

from harness import Network, Node, create_network, wait_until

STATE = "--accounts=1000000"
MESSAGES = ["snapshot published", "snapshot is skipped", "removing the older", "to free disk space", "does not vote"]


def send_load(network: Network, validator: Node, seconds: int, seed: int) -> None:
    options = f"--rpc={validator.address} --rate=5000 --seconds={seconds} --seed={seed} --check=skip --output=json"
    report = json.loads(network.run_command("bench", STATE, *options.split()))
    print({key: report[key] for key in ("submitted", "confirmed", "refused", "timed_out")}, flush=True)


def fill_disk(path: Path, free_bytes: int) -> None:
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as file:
        while shutil.disk_usage(path).free >= free_bytes:
            file.write(bytes(1 << 16))


def run_faults(network: Network, disk: Path) -> None:
    tuning = ["history_retention_blocks=300", "prunes_without_archive=true", "snapshot_interval_blocks=200"]
    tuning += ["snapshot_min_interval_s=3", "core_count=2"]
    options = [f"--base-port={network.base_port}", STATE, *(f"--tuning={value}" for value in tuning)]
    network.run_command("genesis", "--validators-per-host=1", *options)
    validator = Node(network, "validator", "validator-0", network.base_port, network.base_port + 2)
    data_path, filler_path = validator.config_path.parent / "data", disk / "filler"
    data_path.symlink_to(shutil.move(data_path, disk))
    validator.start_process()

    def report_step(name: str) -> None:
        log = (network.directory / "validator-0.log").read_text()
        counts = {message: log.count(message) for message in MESSAGES}
        print(f"{name}: {shutil.disk_usage(disk).free >> 20} MiB free, {counts}", flush=True)
        assert validator.process.poll() is None, f"the validator exited with {validator.process.returncode}"

    validator.wait_for_state("ready")
    send_load(network, validator, 20, 1)
    report_step("load")
    for _ in range(150):
        fill_disk(filler_path, 0)
        time.sleep(0.1)
    report_step("another program takes all space for 15 s")
    filler_path.unlink()
    wait_until("the validator is ready", lambda: validator.read_metric('state{state="ready"}'), 30)
    send_load(network, validator, 10, 2)
    report_step("load after it has freed the space")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("disk", type=Path)
    with create_network() as test_network:
        run_faults(test_network, parser.parse_args().disk)
