"""Starts real clusters with the `mesa` binary: `MESA_BINARY`, or the workspace's debug build."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import pytest

from mesa_client import Client, ClientOptions, SigningKey, Wallet

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("MESA_BINARY", str(REPOSITORY / "target/debug/mesa"))
PORT_BLOCK_LENGTH = 32


@dataclass
class Cluster:
    directory: Path
    chain_id: str
    addresses: list[str]
    process_ids: list[int]

    def read_key(self, name: str) -> SigningKey:
        return SigningKey.read_file(self.directory / "wallets" / f"{name}.json")

    async def connect(self) -> Client:
        return await Client.connect(self.addresses, ClientOptions(chain_id=self.chain_id, retry_timeout=120))

    def kill_validator(self, index: int) -> None:
        os.kill(self.process_ids[index], signal.SIGKILL)


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """As in `mesa-testnet`, a UDP socket on a block's first port reserves the block."""
    for base_port in random.sample(range(10_000, 32_400, PORT_BLOCK_LENGTH), 200):
        with socket.socket(type=socket.SOCK_DGRAM) as lock:
            try:
                lock.bind(("127.0.0.1", base_port))
                for port in range(base_port, base_port + PORT_BLOCK_LENGTH):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base_port
            return
    raise RuntimeError(f"cannot find {PORT_BLOCK_LENGTH} consecutive free ports")


@contextlib.contextmanager
def run_cluster(
    directory: Path,
    validator_count: int,
    *chain_settings: str,
    tuning: Sequence[str] = (),
    gateway_count: int = 0,
    options: Sequence[str] = (),
) -> Iterator[Cluster]:
    """With gateways, the cluster's `addresses` are theirs."""
    with reserve_ports() as base_port:
        arguments = [f"--data-dir={directory}", f"--validators={validator_count}", f"--base-port={base_port}"]
        arguments += ["--tuning=core_count=2", *(f"--chain={setting}" for setting in chain_settings)]
        arguments += [f"--gateways={gateway_count}", *(f"--tuning={setting}" for setting in tuning)]
        with subprocess.Popen(
            [PROGRAM, "cluster", "--output=json", *arguments, *options], stdout=subprocess.PIPE
        ) as process:
            try:
                assert process.stdout is not None
                info = json.loads(process.stdout.readline())
                validators = info["validators"]
                yield Cluster(
                    directory,
                    info["chain_id"],
                    [item["rpc"] for item in info["gateways"] or validators],
                    [item["pid"] for item in validators],
                )
            finally:
                process.terminate()


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """One validator. Short slots shorten each wait for finality."""
    with run_cluster(tmp_path / "mesa-data", 1, "slot_duration_ms=4") as cluster:
        yield cluster


@pytest.fixture
async def client(cluster: Cluster) -> AsyncIterator[Client]:
    async with await cluster.connect() as client:
        yield client


@pytest.fixture
async def alice(cluster: Cluster, client: Client) -> Wallet:
    return await Wallet.open(client, cluster.read_key("alice"))


@pytest.fixture
async def bob(cluster: Cluster, client: Client) -> Wallet:
    return await Wallet.open(client, cluster.read_key("bob"))
