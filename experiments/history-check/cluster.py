"""Starts validator processes in a private network namespace, and injects overlapping process, network and
disk faults."""

import asyncio
import contextlib
import fcntl
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from nacl.signing import SigningKey

from encoding import LATEST_RULES_VERSION, build_genesis_set, compute_set_hash
from store import STORE_TYPES
from workload import ARCHIVE, FIRST_GATEWAY, MONITORING_PORT_OFFSET, PEER_PORT_OFFSET

DEFAULT_FAULTS = [
    "kill",
    "terminate",
    "pause",
    "throttle",
    "partition",
    "packet-loss",
    "wipe",
    "outage",
    "kill-all",
    "crash-loop",
    "reset-connections",
]
OPTIONAL_FAULTS = [
    "power-loss",
    "power-loss-all",
    "corrupt-log",
    "corrupt-snapshot",
    "corrupt-history",
    "corrupt-live",
    "archive-fault",
    "gateway-fault",
    "store-outage",
    "starve-executor",
    "freeze-disk",
    "full-disk",
    "exhaust-disk",
    "wrong-clock",
    "wipe-third",
    "long-stall",
    "rate-limit",
    "transient-bug",
    "halting-bug",
    "byzantine",
]
# The last three faults need a build with the feature fault-injection. byzantine always selects node 0;
# combine it with no disk loss.
HALTING_KINDS = [
    "stale-read",
    "lost-write",
    "wrong-merkle-node",
    "program-bug",
    "wrong-receipt",
    "delta-missing-record",
    "delta-extra-record",
    "delta-wrong-record",
    "delta-missing-market",
    "unhashed-code",
]
INJECTED_KINDS = {
    "transient-bug": ["transient-" + kind for kind in HALTING_KINDS]
    + ["scheduler-race", "stall:300", "stall:2000"],
    "halting-bug": [*HALTING_KINDS, "auditor-bug", "create-value"],
    "byzantine": [
        "equivocate",
        "split-last-block",
        "invalid-proofs",
        "false-veto",
        "deep-veto",
        "wrong-hash",
        "censor",
        "withhold-blocks",
        "withhold-lane",
        "equivocate-lane",
        "duplicate-lane",
        "forge-lane",
        "forge-forwarded-lane",
    ],
}
GATEWAY_FAULTS = ["kill", "terminate", "pause", "throttle", "outage", "crash-loop", "wipe", "wipe"]
IMAGE_FAULTS = {"power-loss", "power-loss-all", "freeze-disk", "full-disk"}
METRIC_PATTERN = re.compile(
    r"^mesa_(served_check_\w*(?:answers|mismatches)|"
    r"rpc_contradictions|divided_blocks|parallel_blocks|vetoes)_total (\d+)",
    re.M,
)
RECEIPT_FETCH_PATTERN = re.compile(r'^mesa_stage_seconds_count{stage="(receipt_fetch)"} (\d+)', re.M)
IMAGE_BYTES, FIRST_GROUP_ID, PROXY_PORT_OFFSET = 3 << 29, 41000, 60
# After its replay, mesa audit compares API answers for up to this long.
AUDIT_SWEEP_SECONDS = 60
TMPFS_BYTES, CLOCK_OFFSETS_S = 400 << 20, [1, 3, 20, 3600, 365 * 86400]
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


async def run_process(*command, timeout=40):
    """Returns (exit status, output). The status is None after the timeout."""
    process = await asyncio.create_subprocess_exec(
        *map(str, command), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    try:
        output = (await asyncio.wait_for(process.communicate(), timeout))[0]
        return process.returncode, output.decode(errors="replace")
    except TimeoutError:
        return None, "timeout"
    finally:
        if process.returncode is None:
            process.kill()


async def require_process(*command):
    status, output = await run_process(*command)
    if status != 0:
        raise RuntimeError(f"{command} exited with {status}: {output}")
    return output.strip()


def format_settings(settings):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


class Cluster:
    def __init__(self, options, directory, client):
        self.options, self.directory, self.client = options, directory, client
        self.random, self.start_time = random.Random(options.seed), client.get_time()
        self.processes, self.locks, self.recorded_files, self.is_recovered = (
            {},
            defaultdict(asyncio.Lock),
            set(),
            True,
        )
        self.has_images, self.mounted_nodes, self.network_rules = (
            bool(IMAGE_FAULTS & set(options.faults)),
            set(),
            {},
        )
        # stake_sets has the stakes by node of the current validator set, and of a proposed one.
        # unsynced_nodes maps each node that lost data or joins to the time of that event, until it is ready.
        self.stake_sets, self.unsynced_nodes, self.leaving_nodes, self.exempt_nodes = [], {}, set(), set()
        # trusted_sets has the hash of the set that was current when each node lost its disk.
        self.set_hash, self.trusted_sets = None, {}
        self.next_node, self.node_keys = options.validators, {}
        self.binary, self.is_latest_version_active, self.proxy = (
            options.upgrade_from or options.mesa,
            asyncio.Event(),
            None,
        )
        # node_directories has the directories that a disaster recovery has numbered anew.
        self.node_directories, self.key_paths, self.has_disaster = {}, {}, asyncio.Event()
        self.participant_key = None
        self.wallet_directory = directory / "wallets"
        self.clock_library, self.clock_link = directory / "clock_offset.so", directory / "clock-offset"
        self.halting_nodes, self.membership_lock = set(), asyncio.Lock()
        self.store = options.history_store and STORE_TYPES[options.history_store](directory.parent, self)
        os.environ.update(self.store.environment if self.store else {})
        self.tuning = dict(
            setting.split("=", 1)
            for setting in [
                "core_count=2",
                "snapshot_interval_blocks=200",
                "snapshot_min_interval_s=3",
                'rpc.access="private"' if options.private else 'rpc.access="public"',
                *options.tuning,
            ]
        )

    def print_message(self, text):
        print(
            f"{self.client.get_time() - self.start_time:6.1f} slot {self.client.latest_slot}: {text}",
            flush=True,
        )
        self.client.record_event("note", text=text)

    def get_config(self, node):
        return self.node_directories.get(node, self.directory / f"validator-{node}") / "config.toml"

    def get_volume(self, node):
        return self.get_config(node).with_name("volume")

    def get_data_directory(self, node):
        return self.get_config(node).with_name("data").resolve()

    def get_peer_port(self, node):
        """Returns the port that peers dial."""
        return (
            self.options.base_port
            + (PROXY_PORT_OFFSET if self.options.latency_ms else PEER_PORT_OFFSET)
            + node
        )

    def get_dialed_port(self, source_node, target_node):
        return (
            self.options.base_port + target_node
            if source_node >= FIRST_GATEWAY
            else self.get_peer_port(target_node)
        )

    def list_tuning_arguments(self):
        return [argument for key, value in self.tuning.items() for argument in ("--tuning", f"{key}={value}")]

    def may_lose_disk(self, node):
        return all(
            3 * sum(stakes.get(item, 0) for item in {node, *self.unsynced_nodes}) < sum(stakes.values())
            for stakes in self.stake_sets
        )

    async def create_network(self):
        options = self.options
        if options.private:
            path = self.directory.parent / "participant.json"
            await require_process(self.binary, "keygen", path)
            self.participant_key = SigningKey(bytes.fromhex(json.loads(path.read_text())["seed"]))
            self.tuning["rpc.participant_keys"] = json.dumps([bytes(self.participant_key.verify_key).hex()])
            os.environ["MESA_ACCESS_KEY"] = str(path)
        command = [
            self.binary,
            "genesis",
            "--data-dir",
            self.directory,
            "--seed",
            f"history-{options.seed}",
            "--validators-per-host",
            options.validators,
            "--base-port",
            options.base_port,
            *self.list_tuning_arguments(),
        ]
        command += [argument for setting in options.chain for argument in ("--chain", setting)]
        command += [
            argument for stake in filter(None, options.stakes.split(",")) for argument in ("--stakes", stake)
        ]
        await require_process(*command)
        if "wrong-clock" in options.faults:
            source = Path(__file__).with_name("clock_offset.c")
            await require_process("cc", "-shared", "-fPIC", source, "-o", self.clock_library)
        if self.store:
            await self.store.start_store()
        if options.latency_ms:
            self.proxy = subprocess.Popen(
                [
                    sys.executable,
                    Path(__file__).with_name("latency_proxy.py"),
                    *map(
                        str,
                        (
                            options.base_port + PROXY_PORT_OFFSET,
                            options.base_port + PEER_PORT_OFFSET,
                            ARCHIVE,
                            options.latency_ms,
                        ),
                    ),
                ]
            )
        genesis = json.loads((self.directory / "genesis.json").read_text())
        self.stake_sets = [dict(enumerate(item["stake"] for item in genesis["validators"]))]
        self.set_hash = compute_set_hash(build_genesis_set(genesis)).hex()
        (self.directory / "peers.json").write_text(
            json.dumps([f"127.0.0.1:{self.get_peer_port(node)}" for node in self.client.validators])
        )
        for node in self.client.validators:
            await self.configure_validator(node)
        await self.create_followers()

    async def create_followers(self):
        """Configures the archive and each gateway once. The previous release has no gateways."""
        if self.client.is_upgraded:
            self.client.gateways = list(range(FIRST_GATEWAY, FIRST_GATEWAY + self.options.gateways))
        for node in self.client.gateways + self.client.archives:
            if not self.get_config(node).exists():
                self.get_config(node).parent.mkdir()
                self.write_follower_config(node, list(map(self.client.get_address, self.client.validators)))
                await self.create_image(node)

    def add_store_table(self, node):
        """The first two validators and each joining one are writers."""
        if self.store and self.binary == self.options.mesa:
            is_writer = node < 2 or self.options.validators <= node < FIRST_GATEWAY
            with open(self.get_config(node), "a") as config_file:
                config_file.write(
                    "\n[tuning.history_store]\n"
                    + format_settings(
                        {**self.store.settings, "is_writer": is_writer, "snapshot_interval_blocks": 2000}
                    )
                )

    async def configure_validator(self, node):
        text = self.get_config(node).read_text()
        for key, address in (
            ("peer_listen", f"0.0.0.0:{self.options.base_port + PEER_PORT_OFFSET + node}"),
            ("rpc_listen", self.client.get_address(node)),
            ("monitoring_listen", f"127.0.0.1:{self.options.base_port + MONITORING_PORT_OFFSET + node}"),
        ):
            text = re.sub(rf"^{key} = .*$", f'{key} = "{address}"', text, flags=re.M)
        if "history_retention_blocks" in self.tuning and self.options.archive:
            text = text.replace(
                "[tuning]\n", f'[tuning]\narchive_addresses = ["{self.client.get_address(ARCHIVE)}"]\n'
            )
        self.get_config(node).write_text(text)
        self.add_store_table(node)
        self.key_paths[node] = self.get_config(node).with_name("key.json")
        public_key = json.loads(self.key_paths[node].read_text())["public_key"]
        self.node_keys[public_key] = node
        self.client.record_event("node_key", validator=node, key=public_key)
        await self.create_image(node)

    def write_follower_config(self, node, addresses):
        """The second gateway follows the first."""
        settings = {
            "genesis_file": "../genesis.json",
            "genesis_snapshot_file": "../genesis.snapshot",
            "data_directory": "data",
            "rpc_listen": self.client.get_address(node),
            "monitoring_listen": f"127.0.0.1:{self.options.base_port + MONITORING_PORT_OFFSET + node}",
            "validator_addresses": addresses,
            "source_addresses": [self.client.get_address(FIRST_GATEWAY)] * (node == FIRST_GATEWAY + 1),
        }
        tuning = [
            (key, value)
            for index, (key, value) in enumerate(self.tuning.items())
            if node != ARCHIVE or index < 3 or key.startswith("rpc.")
        ]
        self.get_config(node).write_text(
            format_settings(settings) + "[tuning]\n" + "".join(f"{key} = {value}\n" for key, value in tuning)
        )
        if node != ARCHIVE:
            self.add_store_table(node)

    async def create_image(self, node):
        """Moves the node's data directory to its own ext4 file system in a loop file, or to a tmpfs, if a
        selected fault needs that."""
        link, volume = self.get_data_directory(node), self.get_volume(node)
        link.mkdir(exist_ok=True)
        if self.has_images:
            with open(volume.with_suffix(".img"), "wb") as image_file:
                image_file.truncate(IMAGE_BYTES)
            await require_process(
                "mkfs.ext4",
                "-q",
                "-m0",
                "-E",
                "lazy_itable_init=1,lazy_journal_init=1",
                "-N",
                "20000",
                volume.with_suffix(".img"),
            )
            volume.mkdir()
            await self.mount_image(node)
        elif "exhaust-disk" in self.options.faults:
            volume.mkdir()
            await require_process("mount", "-t", "tmpfs", "-o", f"size={TMPFS_BYTES}", "tmpfs", volume)
            self.mounted_nodes.add(node)
        if node in self.mounted_nodes:
            shutil.move(link, volume / "data")
            link.symlink_to(volume / "data")
            await require_process("sync", "--file-system", volume)

    async def mount_image(self, node):
        image = self.get_volume(node).with_suffix(".img")
        if await require_process("losetup", "--associated", image):
            # Another mount namespace holds the previous mount, whose late writeback would corrupt the new
            # one.
            self.print_message(f"copying the image of node {node}")
            await require_process("cp", "--sparse=always", image, image.with_suffix(".copy"))
            image.with_suffix(".copy").replace(image)
        device = await require_process(
            "losetup", "--find", "--show", self.get_volume(node).with_suffix(".img")
        )
        try:
            await require_process("mount", "-o", "discard", device, self.get_volume(node))
            self.mounted_nodes.add(node)
        finally:
            await require_process("losetup", "--detach", device)

    async def unmount_image(self, node):
        await require_process("umount", self.get_volume(node))
        self.mounted_nodes.remove(node)

    def start_nodes(self, nodes):
        for node in (node for node in nodes if node in self.client.nodes and node not in self.processes):
            self.client.record_event("start", validator=node)
            with open(self.directory / f"validator-{node}.log", "ab") as log_file:
                log_file.write(f"--- start at {self.client.get_time():.3f}\n".encode())
                log_file.flush()
                arguments = ["--trusted-set", self.trusted_sets[node]] if node in self.trusted_sets else []
                environment = dict(os.environ)
                if node == 0 and "wrong-clock" in self.options.faults:
                    environment.update(LD_PRELOAD=self.clock_library, CLOCK_OFFSET_LINK=self.clock_link)
                self.processes[node] = subprocess.Popen(
                    [
                        self.binary,
                        "archive" if node == ARCHIVE else "gateway" if node >= FIRST_GATEWAY else "validator",
                        "--config",
                        self.get_config(node),
                        *arguments,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    group=FIRST_GROUP_ID + node,
                    env=environment,
                )

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            if node in self.processes:
                self.processes[node].send_signal(signal_number)

    async def kill_nodes(self, nodes, signal_number=signal.SIGKILL, expects_exit=False):
        self.signal_nodes(nodes, signal_number)
        for node, process in [(node, self.processes.pop(node)) for node in nodes if node in self.processes]:
            while process.poll() is None:
                await asyncio.sleep(0.005)
            self.client.record_event("stop", validator=node)
            if process.returncode != -signal_number and not expects_exit:
                self.record_exit(node, process.returncode)

    def record_exit(self, node, status):
        log_tail = (self.directory / f"validator-{node}.log").read_text(errors="replace")[-400:]
        self.client.record_event(
            "exit", validator=node, status=status, log_tail=log_tail, is_leaving=node in self.leaving_nodes
        )
        self.print_message(f"node {node} exited with {status}: {log_tail[-200:]!r}")
        if status == 0 and node in self.leaving_nodes:
            self.retire_node(node)

    def retire_node(self, node):
        self.leaving_nodes.discard(node)
        self.unsynced_nodes.pop(node, None)
        self.client.validators.remove(node)

    def record_new_files(self):
        """Records each new proof of misbehavior and each incident, before a disk fault can remove it."""
        for node in (node for node in self.client.nodes if node in self.processes):
            try:
                for path in (
                    path
                    for name in ("evidence", "incidents")
                    for path in (self.get_data_directory(node) / name).glob("*")
                ):
                    if (node, path.name) not in self.recorded_files and path.suffix in (".json", ".incident"):
                        self.recorded_files.add((node, path.name))
                        self.client.record_event(
                            "evidence" if path.parent.name == "evidence" else "incident",
                            validator=node,
                            name=path.name,
                            content=path.read_text(errors="replace")[:20000]
                            if path.suffix == ".json"
                            else "",
                        )
            except OSError:
                continue  # The fault power-loss has shut the file system down.

    async def record_diagnostics(self, is_final=False):
        """Records each validator's health state, the counters of METRIC_PATTERN, and getStatus."""

        async def record_validator(node):
            start_time = self.client.get_time()
            health, metrics = [
                await self.client.fetch_monitoring_path(node, path) for path in ("health/ready", "metrics")
            ]
            if health and metrics:
                self.client.record_event(
                    "health",
                    validator=node,
                    health=json.loads(health),
                    is_final=is_final,
                    counters={
                        name: int(value)
                        for name, value in METRIC_PATTERN.findall(metrics)
                        + RECEIPT_FETCH_PATTERN.findall(metrics)
                    },
                )
                if (
                    json.loads(health)["state"] == "ready"
                    and self.unsynced_nodes.get(node, float("inf")) < start_time
                    and node not in self.exempt_nodes
                ):
                    del self.unsynced_nodes[node]
            await self.client.call_method(node, "getStatus", {}, 1, is_final=is_final)

        await asyncio.gather(*map(record_validator, self.client.validators + self.client.gateways))
        self.record_new_files()

    async def monitor_nodes(self):
        while True:
            await self.record_diagnostics()
            for node, process in list(self.processes.items()):
                if not self.locks[node].locked() and process.poll() is not None:
                    del self.processes[node]
                    self.record_exit(node, process.returncode)
                    self.start_nodes([node])
            await asyncio.sleep(0.5)

    async def stop_network(self):
        if self.proxy:
            self.proxy.kill()
        if self.store:
            self.store.stop_store()
        for node in self.mounted_nodes:
            subprocess.run(["fsfreeze", "--unfreeze", self.get_volume(node)], capture_output=True)
        await self.kill_nodes(list(self.processes), expects_exit=True)
        for node in list(self.mounted_nodes):
            await self.unmount_image(node)

    async def wait_until_recovered(self, description):
        """Waits until every node of the current set is ready and has confirmed a block that none had at
        the first poll."""
        start_time, target_height = self.client.get_time(), None
        while True:
            nodes = [node for node in self.client.nodes if node not in self.leaving_nodes | self.exempt_nodes]
            statuses = [
                result and result["value"]
                for result in await asyncio.gather(
                    *(self.client.call_method(node, "getStatus", {}, 1) for node in nodes)
                )
            ]
            if target_height is None and any(statuses):
                target_height = max(status["confirmedHeight"] for status in statuses if status) + 1
            lagging = {
                str(node): status
                and [status["node"]["readiness"], status["node"].get("haltReason"), status["confirmedHeight"]]
                for node, status in zip(nodes, statuses, strict=False)
                if not status
                or status["node"]["readiness"] != "ready"
                or status["confirmedHeight"] < target_height
            }
            duration = self.client.get_time() - start_time
            if not lagging or duration > self.options.recovery_seconds:
                self.client.record_event(
                    "recovery", description=description, duration=duration, lagging=lagging
                )
                self.print_message(
                    f"{description}: "
                    + (f"NOT RECOVERED {lagging}" if lagging else "recovered")
                    + f" after {duration:.1f} s"
                )
                self.is_recovered &= not lagging
                return
            await asyncio.sleep(0.2)

    def damage_disk(self, node, fault, modes=("flip", "flip", "truncate", "zero")):
        data_directory, generator = self.get_data_directory(node), self.random
        if fault == "wipe":
            shutil.rmtree(data_directory)
            data_directory.mkdir()
            if node < FIRST_GATEWAY:
                self.trusted_sets[node] = self.set_hash
            return "wiped"
        pattern = {
            "corrupt-log": "log/*.segment",
            "corrupt-snapshot": "snapshots/*.s*",
            "corrupt-history": "history/*/*",
        }[fault]
        paths = sorted(
            path
            for path in data_directory.glob(pattern)
            if "damaged" not in str(path.relative_to(data_directory))
            and path.is_file()
            and path.stat().st_size
        )
        if not paths:
            return f"no file matches {pattern}"
        path, mode = (
            generator.choice(paths[-2:] if fault == "corrupt-snapshot" else paths),
            generator.choice(modes),
        )
        with open(path, "r+b") as file:
            size = file.seek(0, os.SEEK_END)
            offset = file.seek(generator.randrange(generator.choice([0, max(0, size - 200_000)]), size))
            if mode == "truncate":
                file.truncate(offset)
            else:
                replacement = (
                    bytes(min(4096, size - offset))
                    if mode == "zero"
                    else bytes([file.read(1)[0] ^ 1 << generator.randrange(8)])
                )
                file.seek(offset)
                file.write(replacement)
            file.flush()
            os.fsync(file.fileno())
        return f"{mode} {path.relative_to(data_directory)} at {offset} of {size}"

    async def apply_network_rules(self, rules, duration):
        """Drops the packets that rules match for duration, beside the rules of other active faults."""
        key = object()
        for self.network_rules[key] in (rules, []):
            lines = [
                "flush ruleset",
                "add table inet faults",
                "add chain inet faults out { type filter hook output priority 0; }",
                "add chain inet faults in { type filter hook input priority 0; }",
            ]
            lines += [
                f"add rule inet faults out meta skgid {FIRST_GROUP_ID + node} meta mark set {node + 1}"
                for node in self.client.nodes
            ]
            lines += [
                f"add rule inet faults in {rule}" for group in self.network_rules.values() for rule in group
            ]
            subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)
            await asyncio.sleep(duration if self.network_rules[key] else 0)

    async def cut_power(self, nodes):
        """Kills nodes and discards the unsynced writes of their file systems."""
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in nodes:
            descriptor = os.open(self.get_volume(node), os.O_RDONLY)
            try:
                if (
                    node not in self.mounted_nodes
                    or os.fstat(descriptor).st_dev == os.stat(self.directory).st_dev
                ):
                    raise RuntimeError(
                        f"{self.get_volume(node)} is not a mount point, so it cannot be shut down"
                    )
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
            finally:
                os.close(descriptor)
        await self.kill_nodes(nodes)
        for node in nodes:
            await self.unmount_image(node)
            await self.mount_image(node)

    async def starve_executor(self, node, duration):
        """Runs the node's execution threads at the lowest priority on one core, beside a busy process."""
        process, core = self.processes.get(node), self.random.choice(sorted(os.sched_getaffinity(0)))
        if not process:
            return
        busy_process, threads = (
            subprocess.Popen(
                ["taskset", "-c", str(core), "timeout", str(duration), "sh", "-c", "while :; do :; done"]
            ),
            [],
        )
        try:
            threads = [
                int(path.parent.name)
                for path in Path(f"/proc/{process.pid}/task").glob("*/comm")
                if re.search("guard|audit|exec", path.read_text())
            ]
            for thread in threads:
                os.sched_setaffinity(thread, {core})
                os.setpriority(os.PRIO_PROCESS, thread, 19)
        except OSError:
            pass
        await asyncio.sleep(duration)
        busy_process.wait()
        for thread in (thread for thread in threads if Path(f"/proc/{process.pid}/task/{thread}").exists()):
            os.sched_setaffinity(thread, os.sched_getaffinity(0))
            os.setpriority(os.PRIO_PROCESS, thread, 0)

    async def exhaust_disk(self, node):
        """Fills the node's volume, and frees it later. The process must neither exit nor need a restart."""
        filler = self.get_volume(node) / "filler"
        for _ in range(self.random.choice([1, 3, 6])):
            free_bytes = self.random.choice([0, 0, 50_000, 2_000_000])
            if (length := shutil.disk_usage(filler.parent).free - free_bytes) > 0:
                offset = filler.stat().st_size if filler.exists() else 0
                await run_process("fallocate", "--offset", offset, "--length", length, filler)
            await asyncio.sleep(2)
            if self.random.random() < 0.15:
                await self.kill_nodes([node])
                self.start_nodes([node])
        filler.unlink(missing_ok=True)
        await require_process("sync", "--file-system", filler.parent)

    async def offset_clock(self):
        """Steps the system clock of node 0, restarts it in half of the cases, and corrects the clock."""
        offset_s = self.random.choice(CLOCK_OFFSETS_S) * self.random.choice([-1, 1])
        self.client.record_event("clock_offset", validator=0, offset_s=offset_s)
        self.clock_link.symlink_to(str(offset_s))
        if has_restart := self.random.random() < 0.5:
            await self.kill_nodes([0])
            self.start_nodes([0])
        self.print_message(f"offset_s={offset_s}, has_restart={has_restart}")
        await asyncio.sleep(self.random.uniform(3, 10))
        self.clock_link.unlink()
        self.client.record_event("clock_correction", validator=0)

    def choose_lost_nodes(self, nodes):
        """Returns nodes that, with the unsynced ones, have 1/3 to under 2/3 of the stake of each set, or
        None."""
        order = self.random.sample(nodes, len(nodes))
        for lost in (order[:count] for count in range(1, len(order))):
            thirds = [
                3 * sum(stakes.get(node, 0) for node in {*lost, *self.unsynced_nodes}) // sum(stakes.values())
                for stakes in self.stake_sets
            ]
            if min(thirds) >= 1:
                return lost if max(thirds) == 1 else None

    async def wipe_third(self):
        """Stops every node, and empties the disks of 1/3 to 2/3 of the stake. It then holds every lock
        until it is cancelled."""
        async with self.membership_lock, contextlib.AsyncExitStack() as stack:
            for node in sorted(self.client.nodes):
                await stack.enter_async_context(self.locks[node])
            if not (lost := self.choose_lost_nodes(self.client.validators)):
                return
            self.unsynced_nodes.update(dict.fromkeys(lost, float("inf")))
            self.print_message(
                f"wipe-third {lost}, unsynced {sorted(self.unsynced_nodes)}, {len(self.stake_sets)} sets"
            )
            self.client.record_event("fault", fault="wipe-third", start=self.client.get_time())
            await (self.cut_power if self.has_images else self.kill_nodes)(self.client.nodes)
            for node in lost:
                self.damage_disk(node, "wipe")
            self.has_disaster.set()
            await asyncio.Future()

    async def inject_fault(self, fault):
        if fault == "wipe-third":
            return await self.wipe_third()
        generator, validators = self.random, list(self.client.validators)
        duration = generator.uniform(7, 14) if fault == "outage" else generator.choice([0.05, 0.3, 1, 2.5, 4])
        if fault == "store-outage":
            async with self.locks["store"]:
                return await self.store.inject_outage(generator.choice([0.3, 1, 4, 10]))
        if fault == "long-stall":
            self.print_message(fault)
            return await self.apply_network_rules(
                [f"tcp dport {self.get_peer_port(node)} drop" for node in validators],
                generator.uniform(15, 30),
            )
        if fault in ("partition", "packet-loss", "reset-connections", "rate-limit"):
            side = generator.sample(self.client.nodes, generator.randint(1, len(validators) // 2))
            links = [
                (node, other)
                for node in self.client.nodes
                for other in validators + self.client.gateways
                if (node in side) != (other in side)
            ]
            if generator.random() < 0.3:
                links = [
                    (node, other)
                    for node in self.client.nodes
                    for other in validators
                    if generator.random() < 0.3
                ]
            action = {
                "partition": "drop",
                "reset-connections": "reject with tcp reset",
                "packet-loss": "tcp sequence & 7 == 0 drop",
                "rate-limit": f"limit rate over {generator.choice([10, 40, 150])} kbytes/second drop",
            }[fault]
            duration = generator.choice([duration, duration, 8])
            self.print_message(f"{fault} {duration} s {links}")
            return await self.apply_network_rules(
                [
                    f"meta mark {node + 1} tcp dport {self.get_dialed_port(node, other)} {action}"
                    for node, other in links
                ],
                duration,
            )
        nodes = [node for node in validators if not self.locks[node].locked()]
        if fault == "archive-fault":
            nodes, fault = (
                [ARCHIVE],
                generator.choice(["kill", "pause", "power-loss" if self.has_images else "kill"]),
            )
        elif fault == "gateway-fault":
            disk_faults = [
                name for name in self.options.faults if name.startswith("corrupt") or name == "power-loss"
            ]
            nodes, fault = (
                [generator.choice(self.client.gateways)],
                generator.choice(GATEWAY_FAULTS + disk_faults),
            )
        elif fault == "wrong-clock":
            nodes = [0] * (0 in validators)
        elif fault in INJECTED_KINDS:
            nodes = (
                [0] * (0 in validators)
                if fault == "byzantine"
                else generator.sample(validators, generator.choice([1, 2, len(validators), len(validators)]))
            )
        elif fault.endswith("-all"):
            nodes = validators
        elif nodes:
            nodes = generator.sample(
                nodes,
                min(
                    len(nodes),
                    generator.choice([1, 1, 1, 2, 3])
                    if fault in ("kill", "pause", "power-loss", "crash-loop", "exhaust-disk")
                    else 1,
                ),
            )
        for node in sorted(nodes):
            await self.locks[node].acquire()
        try:
            loses_data = (fault == "wipe" or fault.startswith("corrupt")) and set(nodes) <= set(validators)
            if not nodes or (
                loses_data and (not self.may_lose_disk(nodes[0]) or nodes[0] in self.leaving_nodes)
            ):
                return
            self.print_message(f"{fault} {nodes} {duration:.2f} s")
            if loses_data:
                self.unsynced_nodes[nodes[0]] = float("inf")
            await self.apply_node_fault(fault, nodes, duration)
            if loses_data:
                self.unsynced_nodes[nodes[0]] = self.client.get_time()
            self.start_nodes(nodes)
        finally:
            for node in nodes:
                self.locks[node].release()

    async def apply_node_fault(self, fault, nodes, duration):
        generator = self.random
        if fault in INJECTED_KINDS:
            kind, slot = generator.choice(INJECTED_KINDS[fault]), self.client.latest_slot + 40
            self.client.record_event("injection", validators=nodes, kind=kind, fault=fault)
            results = await asyncio.gather(
                *(
                    run_process(
                        self.binary,
                        "admin",
                        "--config",
                        self.get_config(node),
                        "inject-fault",
                        kind,
                        "--slot",
                        slot,
                        timeout=2,
                    )
                    for node in nodes
                )
            )
            self.print_message(f"{kind}: {[status for status, _ in results]}")
            if fault == "halting-bug":
                self.halting_nodes.update(nodes)
        elif fault in ("pause", "throttle"):
            for _ in range(1 if fault == "pause" else 25):
                self.signal_nodes(nodes, signal.SIGSTOP)
                await asyncio.sleep(duration if fault == "pause" else generator.uniform(0.02, 0.3))
                self.signal_nodes(nodes, signal.SIGCONT)
                await asyncio.sleep(generator.uniform(0, 0.03))
        elif fault == "starve-executor":
            await self.starve_executor(nodes[0], generator.choice([3, 8]))
        elif fault == "freeze-disk":
            await require_process("fsfreeze", "--freeze", self.get_volume(nodes[0]))
            await asyncio.sleep(duration * 2)
            await require_process("fsfreeze", "--unfreeze", self.get_volume(nodes[0]))
        elif fault == "full-disk":
            filler = self.get_volume(nodes[0]) / "filler"
            await run_process(
                "fallocate",
                "-l",
                shutil.disk_usage(filler.parent).free - generator.randrange(100_000, 2_000_000),
                filler,
            )
            await asyncio.sleep(4)
            await self.kill_nodes(nodes, expects_exit=True)
            filler.unlink(missing_ok=True)
            await require_process("sync", "--file-system", filler.parent)
        elif fault == "exhaust-disk":
            await asyncio.gather(*map(self.exhaust_disk, nodes))
        elif fault == "wrong-clock":
            await self.offset_clock()
        elif fault == "corrupt-live":
            with contextlib.suppress(FileNotFoundError):
                self.print_message(
                    self.damage_disk(
                        nodes[0], generator.choice(["corrupt-snapshot", "corrupt-history"]), ("flip", "zero")
                    )
                )
        elif fault == "crash-loop":
            for _ in range(5):
                await (
                    self.cut_power(nodes)
                    if self.has_images and generator.random() < 0.4
                    else self.kill_nodes(nodes)
                )
                self.start_nodes(nodes)
                await asyncio.sleep(generator.uniform(0.02, 0.9))
        else:
            await (
                self.cut_power(nodes)
                if fault.startswith("power-loss")
                else self.kill_nodes(nodes, signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
            )
            if fault == "wipe" or fault.startswith("corrupt"):
                self.print_message(self.damage_disk(nodes[0], fault))
                if self.has_images:
                    await require_process("sync", "--file-system", self.get_volume(nodes[0]))
            await asyncio.sleep(duration)

    async def run_faults(self, end_time):
        """Runs rounds of overlapping faults. After each round, every node must recover."""

        async def run_worker(round_end_time):
            while self.client.get_time() < round_end_time:
                await asyncio.sleep(self.random.uniform(0.1, 2))
                fault = self.random.choice(self.options.faults)
                start_time = self.client.get_time()
                await self.inject_fault(fault)
                self.client.record_event("fault", fault=fault, start=start_time)

        while self.options.faults and self.client.get_time() < end_time and self.is_recovered:
            round_end_time = self.client.get_time() + self.random.uniform(3, 15)
            await asyncio.gather(
                *(run_worker(round_end_time) for _ in range(self.random.randint(1, self.options.concurrency)))
            )
            if self.halting_nodes:
                await asyncio.sleep(2)
            while self.halting_nodes:
                # A restart removes the injected bug, as a corrected build does.
                node = self.halting_nodes.pop()
                async with self.locks[node]:
                    await self.kill_nodes([node])
                    self.start_nodes([node])
                await asyncio.sleep(self.random.choice([0, 0.3, 1]))
            await self.wait_until_recovered("fault round")
            await asyncio.sleep(self.random.uniform(0, 2))
        if self.is_recovered:
            await asyncio.sleep(max(0, end_time - self.client.get_time()))

    async def run_admin_command(self, *arguments):
        """Repeats the command until it succeeds."""
        while self.is_recovered:
            addresses = ",".join(
                map(
                    self.client.get_address,
                    self.random.sample(self.client.validators, len(self.client.validators)),
                )
            )
            status, output = await run_process(
                self.options.mesa,
                "admin",
                *arguments,
                "--rpc",
                addresses,
                "--state-dir",
                self.directory / "state",
            )
            if status == 0:
                return
            self.print_message(f"mesa admin {arguments[0]} exited with {status}: {output[-300:]!r}")
            await asyncio.sleep(1)

    async def read_validators(self):
        while self.is_recovered:
            if result := await self.client.call_method(
                self.random.choice(self.client.validators), "getValidators", {}
            ):
                return result["value"]

    async def change_validators(self):
        """Replaces, adds or removes a validator, or changes a stake, an address or the minimum fee, and
        waits for the new set."""
        generator, value = self.random, await self.read_validators()
        if not value:
            return
        ids = {
            self.node_keys[member["key"]]: member["id"]
            for member in value["current"]["members"]
            if int(member["stake"])
        }
        stakes, number, arguments = dict(self.stake_sets[0]), value["current"]["number"] + 1, []
        kind = generator.choice(
            ["replace"] * 3
            + ["stake", "address", "remove" if len(stakes) > self.options.validators else "add"]
        )
        old_node, new_node = (
            generator.choice(sorted(stakes)),
            self.next_node if kind in ("replace", "add") else None,
        )
        if new_node == FIRST_GATEWAY:
            return
        if kind in ("replace", "remove"):
            del stakes[old_node]
            arguments += ["--remove", ids[old_node]]
        if kind == "stake":
            stakes[old_node] = generator.choice([700, 800, 900, 1100]) + number
            arguments += ["--stake", f"{ids[old_node]}={stakes[old_node]}"]
        if kind == "address":
            host = "localhost" if self.options.latency_ms else f"127.0.0.{number + 1}"
            arguments += [
                "--address",
                f"{ids[old_node]}={host}:{self.get_peer_port(old_node)}",
            ]
        if generator.random() < 0.3:
            arguments += ["--min-fee", int(value["current"]["minFee"]) % 3 + 1]
        if new_node:
            stakes[new_node], self.next_node, staging_directory = (
                1000,
                new_node + 1,
                self.directory / f"join-{new_node}",
            )
            staging_directory.mkdir()
            for name in ("genesis.json", "genesis.snapshot", "peers.json"):
                shutil.copy(self.directory / name, staging_directory)
            await require_process(
                self.options.mesa,
                "join",
                "--data-dir",
                staging_directory,
                "--address",
                f"127.0.0.1:{self.get_peer_port(new_node)}",
                "--stake",
                1000,
                "--trusted-set",
                value["current"]["hash"],
                *self.list_tuning_arguments(),
            )
            next(staging_directory.glob("validator-*")).rename(self.get_config(new_node).parent)
            async with self.membership_lock:
                await self.configure_validator(new_node)
            arguments += ["--add", self.get_config(new_node).with_name("member.toml")]
        self.stake_sets.append(stakes)
        while self.unsynced_nodes and self.is_recovered:
            await asyncio.sleep(0.05)
        if new_node:
            async with self.membership_lock:
                self.unsynced_nodes[new_node] = self.client.get_time()
                self.exempt_nodes.add(new_node)
                self.client.validators.append(new_node)
        peers = json.dumps([f"127.0.0.1:{self.get_peer_port(node)}" for node in stakes])
        for node in self.client.validators:
            text = re.sub(r"^bootstrap_peers = .*\n", "", self.get_config(node).read_text(), flags=re.M)
            self.get_config(node).write_text(f"bootstrap_peers = {peers}\n{text}")
        self.start_nodes([new_node])
        self.leaving_nodes |= set(ids) - set(stakes)
        self.print_message(f"change {number}: {kind} old node {old_node}, new node {new_node}, {arguments}")
        proposal, approvals = (
            self.directory / f"change-{number}.json",
            {node: self.directory / f"approval-{number}-{node}.json" for node in ids},
        )
        await self.run_admin_command(
            "propose-change",
            proposal,
            *arguments,
            "--delay",
            generator.choice(self.options.delays.split(",")),
        )
        for node, path in approvals.items():
            await self.run_admin_command(
                "approve-change", proposal, path, "--validator-key", self.key_paths[node]
            )
        await self.run_admin_command(
            "submit-approvals", *approvals.values(), "--key", self.wallet_directory / "alice.json"
        )
        self.exempt_nodes.discard(new_node)
        self.print_message(f"change {number} is scheduled")
        while (value := await self.read_validators()) and value["current"]["number"] < number:
            await asyncio.sleep(0.3)
        if not value:
            return
        self.print_message(f"set {number} has started")
        self.set_hash = value["current"]["hash"]
        for node in self.client.gateways + self.client.archives:
            async with self.locks[node]:
                addresses = {
                    member["id"]: self.client.get_address(self.node_keys[member["key"]])
                    for member in value["current"]["members"]
                }
                self.write_follower_config(
                    node, [addresses.get(index, "") for index in range(max(addresses) + 1)]
                )
                await self.kill_nodes([node])
                self.start_nodes([node])
        deadline = self.client.latest_height + 4000
        while self.leaving_nodes and self.client.latest_height < deadline and self.is_recovered:
            await asyncio.sleep(0.2)
        for node in list(self.leaving_nodes) if self.is_recovered else ():
            async with self.locks[node]:
                self.client.record_event("missing_exit", validator=node)
                self.print_message(f"removed node {node} did not exit")
                await self.kill_nodes([node], expects_exit=True)
                if node in self.leaving_nodes:
                    self.retire_node(node)
        self.stake_sets = [stakes]

    async def upgrade_nodes(self):
        self.binary = self.options.mesa
        for node in self.client.nodes:
            await self.kill_nodes([node])
            if node != ARCHIVE:
                self.add_store_table(node)
            self.start_nodes([node])
            await self.wait_until_recovered(f"upgrade of node {node}")
            await asyncio.sleep(2)
        self.client.record_event("upgrade")
        self.client.is_upgraded = True
        await self.create_followers()
        self.start_nodes(self.client.gateways)

    async def audit_store(self):
        """Audits a gateway's history in parallel, from the snapshots in the store."""
        status, output = await run_process(
            self.options.mesa,
            "audit",
            "--genesis",
            self.directory / "genesis.json",
            "--rpc",
            self.client.get_address(FIRST_GATEWAY),
            *self.store.audit_arguments,
            timeout=self.options.recovery_seconds + AUDIT_SWEEP_SECONDS,
        )
        self.client.record_event("store_audit", status=status, output=output)

    async def approve_rules(self, end_time):
        """From a third of the run on, approves and sometimes withdraws LATEST_RULES_VERSION on random
        validators until it is active."""
        await asyncio.sleep(
            (end_time - self.client.get_time() - self.options.seconds * 2 / 3)
            * bool(self.options.upgrade_from)
        )
        while self.options.upgrade_from and self.client.get_time() < end_time:
            node, version = (
                self.random.choice(self.client.validators),
                LATEST_RULES_VERSION - self.random.choice([0, 0, 1]),
            )
            result = await self.client.call_method(node, "getStatus", {}, 1)
            if result and result["value"]["rulesVersion"] == LATEST_RULES_VERSION:
                self.print_message(f"rules version {LATEST_RULES_VERSION} is active")
                break
            status, _ = await run_process(
                self.options.mesa,
                "admin",
                "--config",
                self.get_config(node),
                "approve-rules",
                version,
                "--allow-outdated",
                timeout=3,
            )
            self.print_message(f"approve-rules {version} on node {node}: status {status}")
            await asyncio.sleep(self.random.uniform(0, 1))
        self.is_latest_version_active.set()

    async def run_until_disaster(self, end_time):
        """Runs the faults, changes and approvals until end_time. Returns True early if wipe-third has
        ended the chain."""
        tasks = [
            asyncio.create_task(function(end_time))
            for function in (self.run_faults, self.run_changes, self.approve_rules)
        ]
        schedule, disaster = asyncio.gather(*tasks), asyncio.create_task(self.has_disaster.wait())
        await asyncio.wait(
            [schedule, disaster], timeout=self.options.seconds + 240, return_when=asyncio.FIRST_COMPLETED
        )
        has_disaster = self.has_disaster.is_set()
        if schedule.done():
            schedule.result()
        elif not has_disaster:
            raise TimeoutError("the faults and changes have not ended 240 s after --seconds")
        # asyncio.wait_for discards a cancellation that coincides with the end of its awaitable.
        while any([task.cancel() for task in (*tasks, disaster)]):
            await asyncio.sleep(0.1)
        await asyncio.gather(schedule, *tasks, return_exceptions=True)
        return has_disaster

    async def run_changes(self, end_time):
        await self.is_latest_version_active.wait()
        while self.options.changes and self.client.get_time() < end_time - 20 and self.is_recovered:
            await self.change_validators()
            await asyncio.sleep(self.random.uniform(0, 5))
