"""Runs the history store of docs/history-store.md, as a directory or on SeaweedFS, and injects its faults."""

import asyncio
import contextlib
import ctypes
import json
import secrets
import signal
import subprocess

from workload import TRANSPORT_ERRORS

S3_PORT_OFFSET, S3_START_TIMEOUT_SECONDS = 80, 90
AT_FDCWD, RENAME_EXCHANGE = -100, 2
S3_LOCATION = "s3://mesa/history"


def exchange_paths(first_path, second_path):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(AT_FDCWD, bytes(first_path), AT_FDCWD, bytes(second_path), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), f"renameat2({first_path}, {second_path}) failed")


class DirectoryStore:
    def __init__(self, directory, cluster):
        self.cluster, self.environment, self.location = cluster, {}, directory / "store"
        self.settings = {"location": str(self.location)}
        self.audit_arguments = ["--history-store", self.location]

    async def start_store(self):
        self.location.mkdir()

    def stop_store(self):
        pass

    async def inject_outage(self, duration):
        """Replaces the store with a file, so that each access fails, or with an empty mount point, or flips a
        bit of some objects until a backup restores them."""
        generator = self.cluster.random
        mode = generator.choice(["unreadable", "unmounted", "damaged"])
        self.cluster.print_message(f"the store is {mode} for {duration} s")
        with contextlib.ExitStack() as stack:
            if mode == "damaged":
                paths = sorted(path for path in self.location.rglob("[0-9]*") if path.is_file())
                for path in generator.sample(paths, len(paths) // 3):
                    with contextlib.suppress(FileNotFoundError):
                        file = stack.enter_context(open(path, "r+b", buffering=0))
                        if size := len(file.read()):
                            offset = generator.randrange(size)
                            flip_file_bit(file, offset)
                            stack.callback(flip_file_bit, file, offset)
            else:
                replacement = self.location.with_name(f"store-{mode}-{secrets.token_hex(4)}")
                (replacement.mkdir if mode == "unmounted" else replacement.touch)()
                exchange_paths(self.location, replacement)
                stack.callback(exchange_paths, self.location, replacement)
            await asyncio.sleep(duration)


def flip_file_bit(file, offset):
    file.seek(offset)
    byte = file.read(1)[0]
    file.seek(offset)
    file.write(bytes([byte ^ 1]))


class S3Store:
    def __init__(self, directory, cluster):
        self.directory, self.cluster, self.server = directory, cluster, None
        self.port = cluster.options.base_port + S3_PORT_OFFSET
        self.environment = {"MESA_S3_ACCESS_KEY_ID": "test", "MESA_S3_SECRET_ACCESS_KEY": secrets.token_hex()}
        self.settings = {"location": S3_LOCATION, "endpoint": f"http://127.0.0.1:{self.port}"}
        self.audit_arguments = ["--history-store", S3_LOCATION, "--s3-endpoint", self.settings["endpoint"]]

    async def start_store(self):
        credentials = [dict(zip(("accessKey", "secretKey"), self.environment.values(), strict=True))]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        (self.directory / "store").mkdir()
        arguments = (
            "weed -logtostderr server -ip=127.0.0.1 -dir=store -s3 -s3.config=s3.json -s3.port.iceberg=0 "
            "-master.telemetry=false -volume.max=64 -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
        )
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            port = self.port + 2 * index
            arguments += f" -{service}.port={port} -{service}.port.grpc={port + 1}"
        with open(self.directory / "s3.log", "ab") as log_file:
            self.server = subprocess.Popen(
                arguments.split(), cwd=self.directory, stdout=log_file, stderr=log_file
            )
        async with asyncio.timeout(S3_START_TIMEOUT_SECONDS):
            await self.repeat_request("GET", f"http://127.0.0.1:{self.port}/status")
            await self.repeat_request("POST", f"http://127.0.0.1:{self.port + 6}/buckets/mesa/")

    async def repeat_request(self, method, url):
        while True:
            with contextlib.suppress(*TRANSPORT_ERRORS):
                async with self.cluster.client.session.request(
                    method, url, raise_for_status=True, skip_auto_headers=["Content-Type"]
                ):
                    return
            await asyncio.sleep(0.2)

    def stop_store(self):
        if self.server:
            self.server.kill()
            self.server.wait()

    async def inject_outage(self, duration):
        """Pauses the server, or filters its packets. A write whose response is dropped still applies."""
        rule = self.cluster.random.choice(
            [
                None,
                f"tcp dport {self.port} drop",
                f"tcp dport {self.port} reject with tcp reset",
                f"tcp sport {self.port} ip length > 100 drop",
            ]
        )
        self.cluster.print_message(f"store outage for {duration} s: {rule or 'pause'}")
        if rule:
            return await self.cluster.apply_network_rules([rule], duration)
        self.server.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(duration)
        finally:
            self.server.send_signal(signal.SIGCONT)


STORE_TYPES = {"directory": DirectoryStore, "s3": S3Store}
