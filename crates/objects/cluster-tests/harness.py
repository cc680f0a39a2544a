"""Runs validators, gateways and an S3 server as child processes on the loopback interface."""

import contextlib
import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

MESA = os.environ["MESA_BINARY"]
PORT_COUNT = 32
GATEWAY_PORT_OFFSET = 16
S3_PORT_OFFSET = 24
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 180) -> None:
    """Polls `condition`, for which a failed connection counts as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError(f"not true after {timeout_s} s: {description}")


def find_base_port() -> int:
    """Returns the first of PORT_COUNT free ports below the ephemeral range."""
    while True:
        # The browser tests run at the same time, on ports from 7,000.
        base_port = 5000 + PORT_COUNT * secrets.randbelow(60)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port


class Node:
    """A validator or a gateway."""

    def __init__(self, network: "Network", command: str, name: str, rpc_port: int, monitoring_port: int) -> None:
        self.network, self.command, self.name = network, command, name
        self.config_path = network.directory / "mesa-data" / name / "config.toml"
        self.address, self.monitoring_url = f"127.0.0.1:{rpc_port}", f"http://127.0.0.1:{monitoring_port}"

    def start_process(self) -> None:
        self.process = self.network.spawn_child(self.name, [MESA, self.command, "--config", str(self.config_path)])

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_for_state(self, state: str) -> None:
        wait_until(f"{self.name} is {state}", lambda: self.read_metric(f'state{{state="{state}"}}'))

    def read_metric(self, name: str) -> float:
        lines = HTTP.open(f"{self.monitoring_url}/metrics", timeout=30).read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"mesa_{name} "))

    def send_request(self, method: str, **params: object) -> Any:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
        return json.load(HTTP.open(f"http://{self.address}/", body, 60))

    def read_value(self, method: str, **params: object) -> Any:
        response = self.send_request(method, **params)
        assert "result" in response, f"{method} on {self.name} returned {response}"
        return response["result"]["value"]


class Network:
    """The files and the processes of one chain, whose history store is a directory or an S3 bucket."""

    def __init__(self, directory: Path) -> None:
        self.directory, self.base_port = directory, find_base_port()
        self.children: list[subprocess.Popen[bytes]] = []
        self.environment = {"MESA_S3_ACCESS_KEY_ID": "test", "MESA_S3_SECRET_ACCESS_KEY": secrets.token_hex()}
        self.store_options = 'location = "../../store"'
        self.audit_options = ["--history-store=store"]

    def spawn_child(self, name: str, arguments: list[str]) -> subprocess.Popen[bytes]:
        with open(self.directory / f"{name}.log", "ab") as log:
            child = subprocess.Popen(arguments, cwd=self.directory, env=self.environment, stdout=log, stderr=log)
        self.children.append(child)
        return child

    def run_command(self, *arguments: str) -> str:
        result = subprocess.run([MESA, *arguments], cwd=self.directory, capture_output=True, text=True, check=False)
        assert result.returncode == 0, f"mesa {' '.join(arguments)} failed: {result.stderr}"
        return result.stdout

    def start_s3_server(self) -> subprocess.Popen[bytes]:
        """Starts SeaweedFS with an empty bucket."""
        access_key, secret_key = self.environment.values()
        credentials = [{"accessKey": access_key, "secretKey": secret_key}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        (self.directory / "store").mkdir()
        options = "-ip=127.0.0.1 -dir=store -s3 -s3.config=s3.json -s3.port.iceberg=0 -master.telemetry=false"
        options += " -volume.max=64 -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
        port = self.base_port + S3_PORT_OFFSET
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            options += f" -{service}.port={port + 2 * index} -{service}.port.grpc={port + 2 * index + 1}"
        server = self.spawn_child("s3", [os.environ["WEED_BINARY"], "-logtostderr", "server", *options.split()])
        wait_until("the S3 server answers", lambda: HTTP.open(f"http://127.0.0.1:{port}/status", timeout=5))
        HTTP.open(urllib.request.Request(f"http://127.0.0.1:{port + 6}/buckets/mesa/", method="POST"), timeout=30)
        self.store_options = f'location = "s3://mesa/history"\nendpoint = "http://127.0.0.1:{port}"'
        self.audit_options = ["--history-store=s3://mesa/history", f"--s3-endpoint=http://127.0.0.1:{port}"]
        return server

    def start_validators(self, count: int, writer_count: int, tuning: list[str], *arguments: str) -> list[Node]:
        options = [f"--base-port={self.base_port}", *(f"--tuning={value}" for value in tuning), *arguments]
        self.run_command("genesis", f"--validators-per-host={count}", *options)
        ports = range(self.base_port, self.base_port + count)
        nodes = [
            Node(self, "validator", f"validator-{index}", port, port + 2 * count) for index, port in enumerate(ports)
        ]
        for index, node in enumerate(nodes):
            table = f"[tuning.history_store]\n{self.store_options}\nis_writer = {json.dumps(index < writer_count)}\n"
            node.config_path.write_text(f"{node.config_path.read_text()}\n{table}")
            node.start_process()
        for node in nodes:
            node.wait_for_state("ready")
        return nodes

    def start_gateway(self, validators: list[Node], retention_blocks: int, cache_bytes: int) -> Node:
        port = self.base_port + GATEWAY_PORT_OFFSET
        node = Node(self, "gateway", "gateway", port, port + 1)
        node.config_path.parent.mkdir(exist_ok=True)
        node.config_path.write_text(f"""
            genesis_file = "../genesis.json"
            genesis_snapshot_file = "../genesis.snapshot"
            data_directory = "data"
            rpc_listen = "{node.address}"
            monitoring_listen = "127.0.0.1:{port + 1}"
            validator_addresses = {json.dumps([validator.address for validator in validators])}
            [tuning]
            core_count = 2
            rpc.access = "public"
            history_retention_blocks = {retention_blocks}
            [tuning.history_store]
            cache_bytes = {cache_bytes}
            {self.store_options}
        """)
        node.start_process()
        node.wait_for_state("ready")
        wait_until("the gateway serves all history", lambda: node.read_metric("history_missing_blocks") == 0)
        return node


@contextlib.contextmanager
def create_network() -> Iterator[Network]:
    """Ends the network's processes and removes its files at the exit. After a failure, it prints the logs' ends."""
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        try:
            yield network
        except Exception:
            for path in sorted(network.directory.glob("*.log")):
                lines = path.read_text().splitlines()
                warnings = [line for line in lines if " WARN " in line]
                print(path.name, *warnings[-5:], *lines[-5:], sep="\n    ", file=sys.stderr)
            raise
        finally:
            for child in network.children:
                child.kill()
                child.wait()
