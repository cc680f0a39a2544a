"""Runs the history store of docs/history-store.md, as a directory or on SeaweedFS, and injects its faults."""

import asyncio
import contextlib
import json
import secrets
import signal
import subprocess
import tempfile

from workload import TRANSPORT_ERRORS

S3_PORT_OFFSET, S3_START_TIMEOUT_SECONDS = 80, 90
S3_LOCATION = "s3://mesa/history"


class DirectoryStore:
    """The location is a symbolic link, so that an outage can replace it atomically."""

    def __init__(self, directory, cluster):
        self.cluster, self.environment = cluster, {}
        self.location, self.object_directory = directory / "store", directory / "store-objects"
        self.settings, self.audit_arguments = (
            {"location": str(self.location)},
            ["--history-store", self.location],
        )

    async def start_store(self):
        self.object_directory.mkdir()
        self.set_link_target(self.object_directory)

    def stop_store(self):
        pass

    def set_link_target(self, target):
        self.location.with_suffix(".new").symlink_to(target)
        self.location.with_suffix(".new").replace(self.location)

    async def inject_outage(self, duration):
        """Replaces the store with a file, so that each access fails, or with an empty mount point, or flips a
        bit of some objects until a backup restores them."""
        generator = self.cluster.random
        mode = generator.choice(["unreadable", "unmounted", "damaged"])
        self.cluster.print_message(f"the store is {mode} for {duration} s")
        with contextlib.ExitStack() as stack:
            if mode == "damaged":
                paths = sorted(path for path in self.object_directory.rglob("[0-9]*") if path.is_file())
                for path in generator.sample(paths, len(paths) // 3):
                    with contextlib.suppress(FileNotFoundError):
                        file = stack.enter_context(open(path, "r+b", buffering=0))
                        if size := len(file.read()):
                            offset = generator.randrange(size)
                            flip_file_bit(file, offset)
                            stack.callback(flip_file_bit, file, offset)
            else:
                parent = self.location.parent
                self.set_link_target(
                    tempfile.mkdtemp(prefix="mount-point-", dir=parent)
                    if mode == "unmounted"
                    else parent / "history.jsonl"
                )
                stack.callback(self.set_link_target, self.object_directory)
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
