"""Faults of the history store, and full disks. Tests that mount a disk need root."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pytest
from conftest import PROGRAM, reserve_ports
from known_issues import KnownIssueError, known_issue
from test_known_issues import post_request

TIMEOUT_SECONDS = 300
RETENTION_BLOCKS = 400
PRUNING_SETTINGS = [
    f"history_retention_blocks = {RETENTION_BLOCKS}",
    "snapshot_interval_blocks = 100",
    "snapshot_min_interval_s = 1",
]
# A catalog's magic number, version, chain id, number and last result hash.
CATALOG_HEADER_LENGTH = 84
# The first and the end height, and then the level, the two roots and a flag.
SEGMENT_FORMAT = struct.Struct("<QQ150s")
CHECKPOINT_INTERVAL = 256
# The length of one height's entry in a volume's `rows` file.
ROW_LENGTH = 109


def poll_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Returns False at the timeout. A failed connection counts as a false `condition`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if condition():
                return True
        time.sleep(0.1)
    return False


def wait_until(description: str, condition: Callable[[], object]) -> None:
    assert poll_until(condition, TIMEOUT_SECONDS), f"not true after {TIMEOUT_SECONDS} s: {description}"


def format_store_setting(location: Path, is_writer: bool = True) -> str:
    return f"history_store = {{location = '{location}', is_writer = {json.dumps(is_writer)}}}"


@dataclass
class Node:
    command: str
    directory: Path
    address: str
    monitoring_port: int
    settings: list[str]
    process: subprocess.Popen[bytes] = field(init=False)

    def read_log(self) -> str:
        return (self.directory / "log").read_text()

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def read_height(self) -> int:
        """Returns the finalized height, or 0 while the node refuses the request."""
        response = post_request(self.address, "getStatus")
        return int(response["result"]["value"]["finalizedHeight"]) if "result" in response else 0

    def wait_for_height(self, height: int) -> None:
        wait_until(
            f"{self.directory.name} has finalized height {height}", lambda: self.read_height() >= height
        )

    def wait_for_blocks(self, block_count: int) -> int:
        """Returns the height that it has waited for."""
        heights: list[int] = []

        def record_height() -> int:
            heights.append(self.read_height())
            return heights[-1]

        wait_until(f"{self.directory.name} has a finalized block", record_height)
        self.wait_for_height(heights[-1] + block_count)
        return heights[-1] + block_count

    def has_pruned(self, height: int) -> bool:
        response = post_request(
            self.address, "getBlock", height=height, commitment="confirmed", minContextSlot=0
        )
        return bool(response.get("error", {}).get("data", {}).get("name") == "history_unavailable")


@dataclass
class Network:
    directory: Path
    base_port: int
    cleanup: contextlib.ExitStack
    validators: list[Node] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=lambda: {"RUST_LOG": "info"})

    def run_command(self, command: str) -> Any:
        arguments = [PROGRAM, *command.split(), "--output=json"]
        environment = os.environ | {"MESA_STATE_DIR": "state"}
        return json.loads(subprocess.check_output(arguments, cwd=self.directory, env=environment))

    def create_validators(self, count: int) -> list[Node]:
        self.run_command(f"genesis --base-port={self.base_port} --validators-per-host={count}")
        for index in range(count):
            node = self.create_node("validator", f"validator-{index}", index, 2 * count + index)
            node.settings += ["peers_file = '../peers.json'", "key_file = 'key.json'"]
            node.settings.append(f"peer_listen = '127.0.0.1:{self.base_port + count + index}'")
            self.validators.append(node)
        return self.validators

    def create_gateway(self) -> Node:
        node = self.create_node("gateway", "gateway", 20, 21)
        node.settings.append(f"validator_addresses = {[validator.address for validator in self.validators]}")
        return node

    def create_node(self, command: str, name: str, rpc_port_offset: int, monitoring_port_offset: int) -> Node:
        address = f"127.0.0.1:{self.base_port + rpc_port_offset}"
        monitoring_port = self.base_port + monitoring_port_offset
        settings = ["genesis_file = '../genesis.json'", "genesis_snapshot_file = '../genesis.snapshot'"]
        settings += [f"rpc_listen = '{address}'", f"monitoring_listen = '127.0.0.1:{monitoring_port}'"]
        (directory := self.directory / "mesa-data" / name).mkdir(exist_ok=True)
        return Node(command, directory, address, monitoring_port, settings)

    def start_node(self, node: Node, *tuning: str, data_directory: Path = Path("data")) -> None:
        lines = [
            *node.settings,
            f"data_directory = '{data_directory}'",
            "[tuning]",
            "core_count = 2",
            *([] if any(line.startswith("rpc.access") for line in tuning) else ["rpc.access = 'public'"]),
            *tuning,
        ]
        (config_path := node.directory / "config.toml").write_text("\n".join(lines))
        with (node.directory / "log").open("a") as log:
            command = [PROGRAM, node.command, f"--config={config_path}"]
            node.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        self.cleanup.callback(node.process.wait)
        self.cleanup.callback(node.process.kill)

    def prune_next_blocks(self, nodes: list[Node]) -> int:
        """Restarts `nodes` with a retention, and returns a new height that all of them have pruned."""
        for node in nodes:
            node.kill_process()
        for node in nodes:
            self.start_node(node, *PRUNING_SETTINGS, format_store_setting(self.directory / "shared-store"))
        height = max(node.wait_for_blocks(100) for node in nodes) + RETENTION_BLOCKS
        wait_until(f"height {height} is pruned", lambda: all(node.has_pruned(height) for node in nodes))
        return height

    def mount_disk(self, source: str, *options: str) -> Path:
        (mount_point := self.directory / "disk").mkdir()
        if subprocess.run(["mount", *options, source, mount_point]).returncode:
            pytest.skip(f"this machine permits no mount of {source}")
        self.cleanup.callback(lambda: subprocess.run(["umount", "--lazy", mount_point], check=True))
        return mount_point


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        yield Network(tmp_path, base_port, cleanup)


def fill_disk(mount_point: Path) -> None:
    with contextlib.suppress(OSError), (mount_point / "filler").open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def read_readiness(node: Node) -> tuple[int, Any]:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.monitoring_port)) as connection:
        connection.request("GET", "/health/ready")
        response = connection.getresponse()
        return response.status, json.load(response)


def read_liveness(node: Node) -> int:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.monitoring_port)) as connection:
        connection.request("GET", "/health/live")
        return connection.getresponse().status


def assert_waits_for_disk_space(node: Node, disk: Path) -> None:
    def reports_shortage() -> bool:
        assert node.process.poll() is None, node.read_log()
        # The node may first use the space that its files have preallocated.
        fill_disk(disk)
        status, condition = read_readiness(node)
        return status == 503 and "until its disk has more free space" in condition["reason"]

    wait_until("the monitoring port reports the shortage", reports_shortage)
    (disk / "filler").unlink()
    node.wait_for_blocks(10)
    wait_until("the node is ready", lambda: read_readiness(node)[0] == 200)
    assert read_liveness(node) == 200


def test_validator_reports_a_full_disk_on_its_monitoring_port(network: Network) -> None:
    [validator], disk = network.create_validators(1), network.mount_disk("tmpfs", "-ttmpfs", "-osize=256m")
    shutil.copytree(validator.directory / "data", disk / "data")
    network.start_node(validator, data_directory=disk / "data")
    validator.wait_for_blocks(10)
    validator.kill_process()
    fill_disk(disk)
    network.start_node(validator, data_directory=disk / "data")
    assert_waits_for_disk_space(validator, disk)


def test_gateway_waits_while_its_disk_is_full(network: Network) -> None:
    [validator], disk = network.create_validators(1), network.mount_disk("tmpfs", "-ttmpfs", "-osize=256m")
    gateway = network.create_gateway()
    network.start_node(validator)
    network.start_node(gateway, data_directory=disk / "data")
    gateway.wait_for_blocks(10)
    assert_waits_for_disk_space(gateway, disk)


def test_new_gateway_is_live_on_a_full_disk(network: Network) -> None:
    [validator], disk = network.create_validators(1), network.mount_disk("tmpfs", "-ttmpfs", "-onr_inodes=1")
    gateway = network.create_gateway()
    network.start_node(validator)
    network.start_node(gateway, data_directory=disk / "data")
    wait_until("the monitoring port answers", lambda: read_liveness(gateway) == 200)
    assert "until its disk has more free space" in read_readiness(gateway)[1]["reason"]
    subprocess.run(["mount", "-oremount,nr_inodes=10000", disk], check=True)
    wait_until("the gateway is ready", lambda: read_readiness(gateway)[0] == 200)


def read_process_file(path: Path) -> str:
    """Returns an empty string if the thread has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return path.read_text()
    return ""


def list_blocked_threads(process_id: int) -> set[tuple[str, str]]:
    """Lists the id and the context switch count of each uninterruptible thread, also of children."""
    threads = set()
    for directory in Path(f"/proc/{process_id}/task").glob("*"):
        status = dict(line.split(":", 1) for line in read_process_file(directory / "status").splitlines())
        if status and status["State"].split()[0] == "D":
            threads.add((directory.name, status["voluntary_ctxt_switches"]))
        for child_id in read_process_file(directory / "children").split():
            threads |= list_blocked_threads(int(child_id))
    return threads


def test_hung_store_does_not_prevent_the_restart_after_a_state_sync(network: Network) -> None:
    if not (os.geteuid() == 0 and shutil.which("mkfs.ext4") and shutil.which("fsfreeze")):
        pytest.skip("an uninterruptible write needs root, mkfs.ext4 and fsfreeze")
    image = network.directory / "disk.img"
    subprocess.run(["mkfs.ext4", "-q", image, "128m"], check=True)
    disk = network.mount_disk(str(image), "-oloop")
    *others, writer = network.create_validators(4)
    for node in others:
        network.start_node(node)
    network.start_node(writer, *PRUNING_SETTINGS, format_store_setting(disk / "store"))
    wait_until("the writer has sealed a volume", lambda: read_sealed_height(disk / "store"))

    def has_hung_thread() -> bool:
        threads = list_blocked_threads(writer.process.pid)
        writer.wait_for_blocks(100)
        return bool(threads & list_blocked_threads(writer.process.pid))

    def has_restarted() -> bool:
        return "started rpc=" in writer.read_log()[log_length:].partition(restart_message)[2]

    restart_message = "a restart is required to load the snapshot"
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        wait_until("a write to the store hangs", has_hung_thread)
        log_length = len(writer.read_log())
        writer.process.send_signal(signal.SIGSTOP)
        network.prune_next_blocks(others)
        writer.process.send_signal(signal.SIGCONT)
        wait_until("the writer has a snapshot", lambda: restart_message in writer.read_log()[log_length:])
        wait_until("the writer has restarted", has_restarted)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)


def list_child_ids(node: Node) -> list[int]:
    paths = Path(f"/proc/{node.process.pid}/task").glob("*/children")
    return [int(child_id) for path in paths for child_id in read_process_file(path).split()]


def test_writer_replaces_a_killed_store_worker(network: Network) -> None:
    [writer], store = network.create_validators(1), network.directory / "store"
    network.start_node(writer, *PRUNING_SETTINGS, format_store_setting(store))
    wait_until("the writer has sealed a volume", lambda: read_sealed_height(store))
    [worker_id] = list_child_ids(writer)
    os.kill(worker_id, signal.SIGKILL)
    height = writer.wait_for_blocks(1)
    wait_until(f"height {height} is sealed", lambda: read_sealed_height(store) > height)
    [worker_id] = list_child_ids(writer)
    assert os.getpriority(os.PRIO_PROCESS, worker_id) == os.getpriority(os.PRIO_PROCESS, writer.process.pid)
    assert Path(f"/proc/{worker_id}/comm").read_text() == Path(f"/proc/{writer.process.pid}/comm").read_text()


def list_catalogs(store: Path) -> list[Path]:
    return sorted(store.glob("*/catalogs/*/" + "[0-9]" * 12))


def read_segments(catalog: Path) -> list[tuple[int, int, bytes]]:
    return list(SEGMENT_FORMAT.iter_unpack(catalog.read_bytes()[CATALOG_HEADER_LENGTH + 4 : -4]))


def read_sealed_height(store: Path) -> int:
    catalogs = list_catalogs(store)
    return read_segments(catalogs[-1])[-1][1] - 1 if catalogs else 0


def test_own_store_continues_after_an_outage_beyond_the_retention(network: Network) -> None:
    *others, writer = network.create_validators(4)
    store = network.directory / "own-store"
    for node in others:
        network.start_node(node)
    network.start_node(writer, *PRUNING_SETTINGS, format_store_setting(store))
    wait_until("the writer has sealed a volume", lambda: read_sealed_height(store))
    writer.kill_process()
    missed_height = network.prune_next_blocks(others)
    network.start_node(writer, *PRUNING_SETTINGS, format_store_setting(store))
    writer.wait_for_height(missed_height)
    height = writer.wait_for_blocks(1)
    wait_until(f"height {height} is pruned", lambda: writer.has_pruned(height))
    assert read_sealed_height(store) > height


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFF_FFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F6_3B78 * (checksum & 1)
    return checksum ^ 0xFFFF_FFFF


def test_gateway_refuses_a_forged_record_of_the_store(network: Network) -> None:
    """The forged volumes come from a separate run of the same genesis."""
    [validator] = network.create_validators(1)
    store, forged_store = network.directory / "store", network.directory / "forged-store"
    shutil.copytree(validator.directory / "data", network.directory / "forged-data")
    tuning = [*PRUNING_SETTINGS, format_store_setting(forged_store)]
    network.start_node(validator, *tuning, data_directory=network.directory / "forged-data")
    validator.wait_for_blocks(1)
    payment = network.run_command(f"transfer --key=alice --to=bob --amount=7 --rpc={validator.address}")
    payment_height = post_request(validator.address, "getTransaction", id=payment["id"])["result"]["value"][
        "height"
    ]
    wait_until("the payment is sealed", lambda: read_sealed_height(forged_store) >= payment_height)
    validator.kill_process()
    forged_segments = read_segments(list_catalogs(forged_store)[-1])
    end_height = forged_segments[-1][1]

    network.start_node(validator, *PRUNING_SETTINGS, format_store_setting(store))
    wait_until("the validator has pruned", lambda: validator.has_pruned(end_height + RETENTION_BLOCKS))
    # The gateway reads a copy, which the writer does not repair.
    gateway, copy = network.create_gateway(), network.directory / "copy"
    network.start_node(gateway, format_store_setting(copy, is_writer=False))
    gateway_height = gateway.wait_for_blocks(1)
    wait_until("the store has the gateway's blocks", lambda: read_sealed_height(store) > gateway_height)
    validator.process.send_signal(signal.SIGSTOP)
    os.waitpid(validator.process.pid, os.WUNTRACED)
    staged = shutil.copytree(store, network.directory / "staged")
    validator.process.send_signal(signal.SIGCONT)
    shutil.copytree(
        forged_store, staged, dirs_exist_ok=True, ignore=shutil.ignore_patterns("catalogs", "snapshots")
    )
    catalog = list_catalogs(staged)[-1]
    segments = forged_segments + [
        (max(first, end_height), end, roots)
        for first, end, roots in read_segments(catalog)
        if end > end_height
    ]
    content = catalog.read_bytes()[:CATALOG_HEADER_LENGTH] + struct.pack("<I", len(segments))
    content += b"".join(SEGMENT_FORMAT.pack(*segment) for segment in segments)
    catalog.write_bytes(content + struct.pack("<I", compute_crc32c(content)))
    staged.rename(copy)

    wait_until("the gateway serves the genuine volumes", lambda: not gateway.has_pruned(end_height))
    response = post_request(gateway.address, "getTransaction", id=payment["id"])
    assert response["error"]["data"]["name"] == "history_unavailable", response
    assert gateway.has_pruned(payment_height)


def test_new_gateway_serves_the_blocks_below_a_lost_volume(network: Network) -> None:
    [validator], store = network.create_validators(1), network.directory / "store"
    network.start_node(validator, *PRUNING_SETTINGS, format_store_setting(store))
    validator.wait_for_blocks(1)
    payment = network.run_command(f"transfer --key=alice --to=bob --amount=7 --rpc={validator.address}")
    # An idle history has a confirmation every 128 heights.
    lost_height = validator.wait_for_blocks(1) + 300
    wait_until("the validator has pruned", lambda: validator.has_pruned(lost_height + RETENTION_BLOCKS))
    for path in store.glob("*/blocks/*"):
        first_height, end_height, _ = map(int, path.name.split("-"))
        if first_height <= lost_height < end_height <= first_height + RETENTION_BLOCKS // 4:
            shutil.rmtree(path)
    # Release 0.4.0 writes no copies of the results.
    for path in list(store.glob("*/results/*/*")):
        if int(path.name.split("-")[0]) <= lost_height:
            path.unlink()
    gateway = network.create_gateway()
    network.start_node(gateway, format_store_setting(store, is_writer=False))
    wait_until(
        "the gateway serves the payment",
        lambda: "result" in post_request(gateway.address, "getTransaction", id=payment["id"]),
    )
    assert network.run_command(f"transaction {payment['id']} --rpc={gateway.address}")
    assert gateway.has_pruned(lost_height)


class ArchiveScenario:
    """A chain with one payment and a history store, and the sealed archive of its recovery."""

    def __init__(self, network: Network) -> None:
        self.network, self.store = network, network.directory / "store"
        self.data_directory = network.directory / "next/predecessor/data"
        [self.validator] = network.create_validators(1)
        self.archive = network.create_node("archive", "archive", 20, 21)
        self.start_validator()
        self.validator.wait_for_blocks(1)
        command = f"transfer --key=alice --to=bob --amount=7 --rpc={self.validator.address}"
        self.payment_id = network.run_command(command)["id"]
        wait_until("the payment is finalized", lambda: self.read_record(self.validator))
        self.record = self.read_record(self.validator)

    def start_validator(self) -> None:
        # The stopped archive prevents a pruning.
        tuning = [f"archive_addresses = ['{self.archive.address}']", format_store_setting(self.store)]
        self.network.start_node(self.validator, *PRUNING_SETTINGS, *tuning)

    def read_record(self, node: Node) -> Any:
        response = post_request(node.address, "getTransaction", id=self.payment_id, minContextSlot=0)
        return response.get("result", {}).get("value")

    def seal_archive(self, min_height: int) -> None:
        """The archive's snapshot is above `min_height`, and the store has the blocks up to that snapshot."""

        def list_snapshot_heights() -> list[int]:
            paths = self.validator.directory.glob("data/snapshots/[0-9]*.snapshot")
            return [int(path.stem) for path in paths]

        # The archive's replay would repair the blocks above its snapshot.
        wait_until("each snapshot is later", lambda: min(list_snapshot_heights(), default=0) > min_height)
        self.validator.kill_process()
        self.network.run_command(
            "recover successor --genesis mesa-data/genesis.json --output-dir next mesa-data/validator-0/data"
        )
        snapshot_height = max(list_snapshot_heights())
        self.start_validator()
        wait_until("the history is sealed", lambda: read_sealed_height(self.store) >= snapshot_height)
        self.validator.kill_process()
        self.archive.settings.append(f"successor_genesis_file = '{self.network.directory}/next/genesis.json'")

    def damage_blocks(self, damage: str) -> None:
        for path in self.data_directory.glob("history/*/data"):
            path.write_bytes(bytes(path.stat().st_size if damage == "zeroed" else 0))

    def start_archive(self, store: Path) -> None:
        setting = format_store_setting(store, is_writer=False)
        self.network.start_node(self.archive, setting, data_directory=self.data_directory)

    def list_repaired_heights(self) -> list[int]:
        """Returns the first height of each batch that the archive has logged as repaired."""
        heights = re.findall(r"history repaired first_height=(\d+)", self.archive.read_log())
        return [int(height) for height in heights]

    def wait_for_repair(self) -> None:
        wait_until("the archive serves the payment", lambda: self.read_record(self.archive))
        assert self.read_record(self.archive) == self.record
        wait_until("the archive is ready", lambda: read_readiness(self.archive)[0] == 200)


@pytest.mark.parametrize("damage", ["zeroed", "emptied"])
def test_sealed_archive_repairs_damaged_blocks_from_the_store(network: Network, damage: str) -> None:
    """Over 300 blocks are damaged, which exceeds one batch of the repair."""
    scenario = ArchiveScenario(network)
    scenario.seal_archive(max(scenario.record["height"], 300))
    scenario.damage_blocks(damage)
    scenario.start_archive(scenario.store)
    scenario.wait_for_repair()
    assert "history repaired" in scenario.archive.read_log()


@known_issue
def test_known_issue_lost_store_object_stops_the_repair_of_lower_blocks(network: Network) -> None:
    scenario, volume_blocks = ArchiveScenario(network), RETENTION_BLOCKS // 4
    # A checkpoint of the archive lies between the payment and the lost volume.
    lost_height = (scenario.record["height"] // CHECKPOINT_INTERVAL + 1) * CHECKPOINT_INTERVAL + volume_blocks
    scenario.seal_archive(lost_height + volume_blocks)
    scenario.damage_blocks("zeroed")
    first_height = (lost_height - 1) // volume_blocks * volume_blocks + 1
    end_height = first_height + volume_blocks
    [path] = scenario.store.glob(f"*/blocks/{first_height:016}-{end_height:016}-*")
    backup = path.rename(network.directory / "backup")
    # The store is absent until the scrub has joined the damage on both sides of that volume into one range.
    staged_store = scenario.store.rename(network.directory / "staged-store")
    scenario.start_archive(scenario.store)

    def read_damaged_count() -> int:
        match = re.search(r"(\d+) damaged blocks", read_readiness(scenario.archive)[1].get("reason", ""))
        return int(match[1]) if match else 0

    wait_until("the damage is detected", lambda: read_damaged_count() >= lost_height + volume_blocks)
    staged_store.rename(scenario.store)
    wait_until("the higher blocks are repaired", lambda: end_height in scenario.list_repaired_heights())
    # The repair starts a pass every second.
    if not poll_until(lambda: min(scenario.list_repaired_heights()) < first_height, 3):
        assert scenario.read_record(scenario.archive) is None
        # This is the manual's remedy.
        backup.rename(path)
        scenario.wait_for_repair()
        raise KnownIssueError(f"no block below height {first_height} was repaired without the lost volume")


@known_issue
def test_known_issue_repair_of_lost_rows_repeats_its_batches(network: Network) -> None:
    scenario = ArchiveScenario(network)
    min_height = max(scenario.record["height"], 2 * CHECKPOINT_INTERVAL)
    wait_until("two batches are sealed", lambda: read_sealed_height(scenario.store) >= min_height)
    scenario.validator.kill_process()
    short_store = shutil.copytree(scenario.store, network.directory / "short-store")
    scenario.start_validator()
    store_height = read_sealed_height(short_store)
    # The damage continues above the store's end, so its highest batch has no adjacent valid row.
    damaged_height = store_height + 10
    scenario.seal_archive(damaged_height)
    intact_directory = shutil.copytree(scenario.data_directory, network.directory / "intact-data")
    with min(scenario.data_directory.glob("history/*/rows")).open("r+b") as file:
        file.write(bytes(damaged_height * ROW_LENGTH))
    scenario.start_archive(short_store)
    wait_until("the lowest batch is repaired", lambda: 1 in scenario.list_repaired_heights())
    batch_height = CHECKPOINT_INTERVAL + 1
    if poll_until(lambda: scenario.list_repaired_heights().count(batch_height) > 1, TIMEOUT_SECONDS):
        # This is the manual's remedy.
        scenario.archive.kill_process()
        source = network.create_node("archive", "source", 22, 23)
        source.settings.append(scenario.archive.settings[-1])
        network.start_node(source, data_directory=intact_directory)
        scenario.archive.settings.append(f"source_addresses = ['{source.address}']")
        scenario.start_archive(short_store)
        scenario.wait_for_repair()
        raise KnownIssueError(f"the batch from height {batch_height} was logged as repaired more than once")
