"""Measures a validator with a large state. The steps share DIRECTORY, and each ends its processes with SIGKILL."""

import argparse
import contextlib
import json
import os
import re
import subprocess
import time
from pathlib import Path

from harness import MESA, Network, Node, wait_until
from measure_store import evict_page_cache, list_files

START_TIMEOUT_S = 400


def count_disk_bytes(directory: Path) -> int:
    byte_count = 0
    for path in list_files(directory):
        with contextlib.suppress(FileNotFoundError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count


def read_memory_gib(pid: int, field: str) -> float:
    words = Path(f"/proc/{pid}/status").read_text().split()
    return round(int(words[words.index(f"{field}:") + 1]) / 2**20, 3)


def read_cpu_seconds(stat_path: Path) -> float:
    """`stat_path` is the `stat` file of a process or a thread."""
    fields = stat_path.read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Experiment:
    """Validator I runs on the I-th group of `--cores` cores, and the load is sent from the remaining ones."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.network = arguments, Network(arguments.directory.resolve())
        self.state = [f"--wallets={arguments.accounts // 2}", f"--accounts={arguments.accounts}"]
        self.cores = sorted(os.sched_getaffinity(0))
        self.nodes = [
            Node(self.network, "validator", f"validator-{index}", port, port + 2 * arguments.validators)
            for index, port in enumerate(range(arguments.base_port, arguments.base_port + arguments.validators))
        ]

    def spawn_pinned(self, name: str, cores: list[int], *arguments: str) -> subprocess.Popen[bytes]:
        core_list = ",".join(map(str, cores or self.cores))
        return self.network.spawn_child(name, ["taskset", "-c", core_list, MESA, *arguments])

    def write_genesis(self) -> None:
        """The first validator is a quorum by itself."""
        arguments = self.arguments
        self.network.directory.mkdir(parents=True)
        options = f"--validators-per-host={arguments.validators} --base-port={arguments.base_port} --stakes=1000000"
        tuning = [f"--tuning={value}" for value in (f"core_count={arguments.cores}", *arguments.tuning)]
        self.network.run_command("genesis", *self.state, *tuning, *options.split())

    def start_validator(self, index: int = 0, *options: str) -> None:
        node, core_count = self.nodes[index], self.arguments.cores
        start_time, cores = time.monotonic(), self.cores[index * core_count :][:core_count]
        node.process = self.spawn_pinned(node.name, cores, "validator", f"--config={node.config_path}", *options)

        def is_ready() -> bool:
            assert node.process.poll() is None, f"{node.name} exited with {node.process.returncode}"
            return node.read_metric('state{state="ready"}') == 1

        wait_until(f"{node.name} is ready", is_ready, START_TIMEOUT_S)
        duration_s, peak_gib = time.monotonic() - start_time, read_memory_gib(node.process.pid, "VmHWM")
        cpu_s = read_cpu_seconds(Path(f"/proc/{node.process.pid}/stat"))
        print(f"{node.name}: ready after {duration_s:.1f} s and {cpu_s:.1f} s of CPU, peak {peak_gib} GiB", flush=True)

    def start_load(self) -> subprocess.Popen[bytes]:
        arguments, start_time = self.arguments, time.monotonic()
        options = f"--rpc={self.nodes[0].address} " * arguments.connections
        options += (
            f"--rate={arguments.rate} --seconds={arguments.seconds} --workload=uniform --check=skip --output=json"
        )
        options += " --hedge-ms=60000"
        self.get_log("bench").unlink(missing_ok=True)
        load = self.spawn_pinned("bench", self.cores, "bench", *self.state, *options.split())
        log_path = self.get_log("bench")
        wait_until("the load starts", lambda: "Sending" in log_path.read_text() or load.poll(), START_TIMEOUT_S)
        cores = self.cores[arguments.validators * arguments.cores :] or self.cores
        for thread_id in os.listdir(f"/proc/{load.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cores)
        print(f"the load is signed after {time.monotonic() - start_time:.0f} s", flush=True)
        return load

    def get_log(self, name: str) -> Path:
        return self.network.directory / f"{name}.log"

    def sample_resources(self, load: subprocess.Popen[bytes]) -> None:
        """Returns once the load or the first validator has ended."""
        node, peak_gib, peak_disk_bytes, peak_state_bytes = self.nodes[0], 0.0, 0, 0
        print("GiB every 30 s:", end="")
        for second in range(self.arguments.seconds + START_TIMEOUT_S):
            if load.poll() is not None or node.process.poll() is not None:
                break
            # A process that has just exited has no memory fields.
            with contextlib.suppress(ValueError):
                peak_gib = read_memory_gib(node.process.pid, "VmHWM")
                if second % 30 == 0:
                    print(f" {read_memory_gib(node.process.pid, 'VmRSS'):.1f}", end="", flush=True)
            peak_disk_bytes = max(peak_disk_bytes, count_disk_bytes(node.config_path.parent))
            peak_state_bytes = max(peak_state_bytes, count_disk_bytes(node.config_path.parent / "data/snapshots"))
            time.sleep(1)
        print(f"\npeak {peak_gib} GiB, data directory {peak_disk_bytes / 1e9:.1f} GB")
        print(f"the snapshots take at most {peak_state_bytes / 1e9:.2f} GB")
        log = self.get_log(node.name).read_text()
        for message in ("snapshot published", "segments rotated"):
            durations = re.findall(message + r".*duration=(\d+)[.\d]*(\w+)", log)
            print(f"{message} {len(durations)} times, last in", *map("".join, durations[-10:]))
        for task in Path(f"/proc/{node.process.pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                if (name := (task / "comm").read_text().strip()) in ("storage-state", "storage-rotate"):
                    print(f"{name}: {read_cpu_seconds(task / 'stat'):.1f} s of CPU")
        print(f"{log.count('snapshot is skipped')} skipped, {log.count('restart is required')} restarts", flush=True)

    def observe_load(self, load: subprocess.Popen[bytes]) -> None:
        """Prints the load's report, also after a validator's exit, and then fails for that exit or a violation."""
        self.sample_resources(load)
        load.wait(self.arguments.seconds + START_TIMEOUT_S)
        lines = self.get_log("bench").read_text().splitlines()
        reports = [json.loads(line) for line in lines if line.startswith("{") and '"submitted"' in line]
        keys = ("submitted", "confirmed", "refused", "timed_out", "vetoes", "worst_second_p99_ms", "confirm_ms")
        for report in reports:
            print(json.dumps({key: report[key] for key in (*keys, "cpu_us_per_transaction", "violations")}), flush=True)
        for node in self.nodes:
            has_exited = hasattr(node, "process") and node.process.poll() is not None
            assert not has_exited, f"{node.name} exited with {node.process.returncode}"
        assert reports, f"mesa bench exited with {load.returncode} and no report"
        assert not reports[0]["violations"] and not reports[0]["vetoes"], "the report has violations or vetoes"

    def measure_load(self) -> None:
        self.start_validator()
        self.observe_load(self.start_load())

    def measure_cold_start(self) -> None:
        evict_page_cache([path for path in list_files(self.network.directory) if path.is_file()])
        self.start_validator()

    def measure_join(self) -> None:
        self.start_validator()
        listing = self.network.run_command("admin", "validators", f"--rpc={self.nodes[0].address}")
        set_hash = re.findall(r"\b[0-9a-f]{64}\b", listing)[0]
        data_directory = self.nodes[1].config_path.parent / "data"
        data_directory.rename(data_directory.with_name("unused-data"))
        load = self.start_load()
        time.sleep(self.arguments.join_delay_s)
        self.start_validator(1, f"--trusted-set={set_hash}")
        has_installed = "to load the snapshot" in self.get_log(self.nodes[1].name).read_text()
        print(f"it joined by {'snapshot' if has_installed else 'replay'}; the load is running: {load.poll() is None}")
        self.observe_load(load)


def run_step(arguments: argparse.Namespace) -> None:
    experiment = Experiment(arguments)
    try:
        STEPS[arguments.step](experiment)
    except Exception as error:
        logs = [path.read_text()[-350:] for path in sorted(arguments.directory.glob("*.log"))]
        raise SystemExit("\n".join([*logs, repr(error)])) from error
    finally:
        for child in experiment.network.children:
            child.kill()
            child.wait()


STEPS = {
    "genesis": Experiment.write_genesis,
    "load": Experiment.measure_load,
    "start": Experiment.measure_cold_start,
    "join": Experiment.measure_join,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--accounts", type=int, default=400_000_000, help="two per wallet")
    parser.add_argument("--base-port", type=int, default=21300)
    parser.add_argument("--connections", type=int, default=4, help="on which the load is submitted")
    parser.add_argument("--cores", type=int, default=8, help="per validator")
    parser.add_argument("--join-delay-s", type=int, default=60)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--tuning", action="append", default=[], metavar="KEY=VALUE", help="for `genesis`")
    parser.add_argument("--validators", type=int, default=1, help="`join` needs 2")
    run_step(parser.parse_args())
