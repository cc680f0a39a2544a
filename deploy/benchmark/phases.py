"""What one host does in each phase. Every file that it needs derives from the hosts file and the seed."""

import gzip
import http.client
import json
import re
import shutil
import signal
import subprocess
import sys
import time
from argparse import Namespace
from pathlib import Path
from typing import Any

from hosts import NODE_ROLES, ROLES, BenchmarkError, Host, Hosts
from processes import Daemon, wait_until
from sampler import sample_process

# A slot lasts 10 ms by default.
HISTORY_RETENTION_BLOCKS = 6_000
CLIENTS_PER_LOAD_HOST = 32
REQUEST_TIMEOUT_S = 10
# The checker compares every changed balance before it serves its outcomes.
OUTCOMES_TIMEOUT_S = 3_600
COLLECTED_LOG_BYTES = 1 << 20
ROUTE_METRICS = (
    "inter_site_bytes_total",
    "relayed_peers",
    "detoured_peers",
    "route_changes_total",
    "relay_failures_total",
)


def request_path(host_name: str, port: int, path: str) -> http.client.HTTPResponse | None:
    """Returns the response to a GET if its status is 200."""
    try:
        connection = http.client.HTTPConnection(host_name, port, timeout=REQUEST_TIMEOUT_S)
        connection.request("GET", path)
        response = connection.getresponse()
    except (OSError, http.client.HTTPException):
        return None
    return response if response.status == 200 else None


def write_json(path: Path, value: Any) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(value))


class HostRun:
    """One host's part of a run. `directory` holds its state, and `directory/results` what `collect` copies."""

    def __init__(self, arguments: Namespace) -> None:
        self.arguments = arguments
        self.hosts = Hosts(arguments.hosts)
        self.host = self.hosts.find_host(arguments.host)
        self.directory: Path = arguments.directory.resolve()
        self.chain_directory = self.directory / "chain"
        self.results_directory = self.directory / "results"
        # It is alone in its directory, which the checker serves.
        self.outcomes_path = self.directory / "replay/outcomes"
        self.node = self.get_daemon("node")
        # Validators come first, so that their indexes are those of the chain.
        self.identities = self.hosts.select_hosts(*ROLES)
        self.identity_index = self.identities.index(self.host)
        self.identity_directory = self.directory / "identities"

    def get_daemon(self, name: str) -> Daemon:
        return Daemon(self.directory / "processes", name)

    def read_settings(self) -> dict[str, Any]:
        path = self.directory / "settings.json"
        if not path.exists():
            raise BenchmarkError(f"{path} does not exist; run the phase prepare first")
        return json.loads(path.read_text())

    def get_monitoring_port(self) -> int:
        return self.read_settings()["base_port"] + 2

    def format_urls(self, hosts: list[Host]) -> list[str]:
        port = self.read_settings()["base_port"]
        return [f"https://{host.name}:{port}" for host in hosts]

    def build_client_command(self, *arguments: object) -> list[str]:
        """Builds a `mesa` command that trusts the network's authority and has this host's participant key."""
        key_path = self.identity_directory / f"validator-{self.identity_index}/key.json"
        options = ["--output=json", f"--tls-ca={self.identity_directory}/tls/ca.pem", f"--access-key={key_path}"]
        return list(map(str, [self.read_settings()["mesa"], *arguments, *options]))

    def write_genesis(self, directory: Path, hosts: list[Host], *options: str) -> str:
        """Returns the chain id."""
        arguments = self.arguments
        command = [arguments.mesa, "genesis", "--data-dir", directory, "--hosts", ",".join(host.name for host in hosts)]
        command += [f"--seed={arguments.seed}", f"--base-port={arguments.base_port}", "--rpc-bind=0.0.0.0", "--tls"]
        command += ["--allow-dominant-stake", "--output=json", *options]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)["chain_id"]

    def prepare_files(self) -> None:
        arguments = self.arguments
        if (self.directory / "settings.json").exists():
            raise BenchmarkError(f"{self.directory} is already prepared, expected a new directory")
        # An earlier attempt may have failed halfway.
        for directory in (self.identity_directory, self.chain_directory):
            shutil.rmtree(directory, ignore_errors=True)
        # A test network of all hosts, which never runs, supplies each one's key and a certificate for its name.
        self.write_genesis(self.identity_directory, self.identities, f"--host-index={self.identity_index}")
        validators = self.hosts.select_hosts("validator")
        members = json.loads((self.identity_directory / "genesis.json").read_text())["validators"]
        tuning = [
            "rpc.access=private",
            "rpc.participant_keys=" + json.dumps([member["key"] for member in members[len(validators) :]]),
            f"history_retention_blocks={HISTORY_RETENTION_BLOCKS}",
            "prunes_without_archive=true",
        ]
        overridden_keys = {setting.partition("=")[0] for setting in arguments.tuning}
        tuning = [setting for setting in tuning if setting.partition("=")[0] not in overridden_keys] + arguments.tuning
        state_options = [f"--{name}={getattr(arguments, name)}" for name in ("wallets", "accounts", "markets")]
        options = [*state_options, *(f"--chain={setting}" for setting in arguments.chain)]
        if self.host.role == "validator":
            options += [f"--host-index={self.identity_index}", *(f"--tuning={setting}" for setting in tuning)]
        else:
            options += ["--public-only"]
        chain_id = "" if self.host.role == "load" else self.write_genesis(self.chain_directory, validators, *options)
        self.outcomes_path.parent.mkdir(exist_ok=True)
        mesa_path = Path(shutil.which(arguments.mesa) or arguments.mesa).resolve()
        settings = {"mesa": str(mesa_path), "base_port": arguments.base_port, "state_options": state_options}
        write_json(self.directory / "settings.json", settings)
        if self.host.role == "gateway":
            self.write_gateway_config(tuning)
        if self.host.role in NODE_ROLES and arguments.block_directory is not None:
            self.move_blocks(arguments.block_directory.resolve(), chain_id)

    def move_blocks(self, block_directory: Path, chain_id: str) -> None:
        """Selects the second volume, and moves there the empty log and history that a validator's genesis has written."""
        config_path = self.get_config_path()
        config_path.write_text(f"block_directory = {json.dumps(str(block_directory))}\n{config_path.read_text()}")
        if self.host.role == "validator":
            for name in ("log", "history"):
                shutil.move(config_path.parent / "data" / name, block_directory / chain_id / name)

    def get_config_path(self) -> Path:
        is_gateway = self.host.role == "gateway"
        return self.chain_directory / ("gateway.toml" if is_gateway else f"validator-{self.identity_index}/config.toml")

    def write_gateway_config(self, tuning: list[str]) -> None:
        values = {
            "genesis_file": "genesis.json",
            "genesis_snapshot_file": "genesis.snapshot",
            "data_directory": "gateway-data",
            "rpc_listen": f"0.0.0.0:{self.arguments.base_port}",
            "monitoring_listen": f"0.0.0.0:{self.get_monitoring_port()}",
            "validator_addresses": self.format_urls(self.hosts.select_hosts("validator")),
            "tls.certificate_file": "../identities/tls/node.pem",
            "tls.key_file": "../identities/tls/node.key",
            "tls.upstream_ca_file": "../identities/tls/ca.pem",
        }
        lines = [f"{key} = {json.dumps(value)}" for key, value in values.items()]
        # As in `mesa genesis --tuning`, a word needs no quotes.
        lines += ["tuning." + re.sub(r"=(?!true$|false$)([a-z][\w-]*)$", r'="\1"', setting) for setting in tuning]
        self.get_config_path().write_text("\n".join(lines) + "\n")

    def is_serving(self, host_name: str) -> bool:
        return request_path(host_name, self.get_monitoring_port(), "/health/serving") is not None

    def start_node(self, timeout_s: float) -> bool:
        """Starts this host's validator, gateway or checker, and returns whether it was ready within `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        nodes = self.hosts.select_hosts(*NODE_ROLES)
        if self.host.role == "load":
            return True
        if self.host.role == "validator":
            command = [self.read_settings()["mesa"], "validator", "--config", self.get_config_path()]
        elif self.host.role == "gateway":
            command = self.build_client_command("gateway", "--config", self.get_config_path())
        elif wait_until(lambda: any(self.is_serving(host.name) for host in nodes), timeout_s):
            command = self.build_client_command(
                "bench-check",
                f"--rpc={','.join(self.format_urls(nodes))}",
                f"--genesis-snapshot={self.chain_directory}/genesis.snapshot",
                f"--follow-until={2**32 - 1}",
                f"--outcomes={self.outcomes_path}",
            )
        else:
            return False
        self.node.start_process(command)

        def is_ready() -> bool:
            if self.node.find_process_id() is None:
                raise BenchmarkError(f"the {self.host.role} has exited:\n{self.node.read_log_tail(2_000)}")
            if self.host.role != "checker":
                return self.is_serving("127.0.0.1")
            return "replayed" in self.node.read_log_tail(2_000)

        has_started = wait_until(is_ready, deadline - time.monotonic())
        # A large genesis is a directory of segments. Its links would keep them on disk after the first rotation.
        if has_started and (genesis_path := self.chain_directory / "genesis.snapshot").is_dir():
            shutil.rmtree(genesis_path)
        return has_started

    def run_load(self) -> None:
        arguments = self.arguments
        result_path = self.results_directory / f"load-{arguments.name}.json"
        if self.host.role == "load":
            write_json(result_path, self.send_load())
        elif (process_id := self.node.find_process_id()) is not None:
            start_time, end_time = (
                arguments.start_at + time_s for time_s in (arguments.warmup_seconds, arguments.seconds)
            )
            time.sleep(max(0, start_time - time.time()))
            first_time, first_routes = time.time(), self.read_route_metrics()
            sample = sample_process(process_id, start_time, end_time)
            for name, value in self.read_route_metrics().items():
                if not name.endswith("_total"):
                    sample[name] = value
                elif name in first_routes:
                    sample[name] = value - first_routes[name]
            if "inter_site_bytes_total" in sample:
                sample["inter_site_bytes_per_second"] = sample["inter_site_bytes_total"] / (time.time() - first_time)
            write_json(result_path, sample)

    def read_route_metrics(self) -> dict[str, float]:
        """Returns those of ROUTE_METRICS that the node exports, or none if it does not answer."""
        response = request_path(self.host.name, self.get_monitoring_port(), "/metrics")
        lines = response.read().decode().splitlines() if response else []
        samples = (line.removeprefix("mesa_network_").partition(" ") for line in lines)
        return {name: float(value) for name, _, value in samples if name in ROUTE_METRICS}

    def send_load(self) -> dict[str, Any]:
        arguments, site = self.arguments, self.host.site
        gateways = [] if arguments.direct else self.hosts.select_hosts("gateway", site=site)
        targets = gateways or self.hosts.select_hosts("validator", site=site)
        if not targets:
            raise BenchmarkError(f"site {site} has 0 nodes for the clients of {self.host.name}, expected at least 1")
        load_hosts = self.hosts.select_hosts("load")
        shard_index = load_hosts.index(self.host)
        monitored_hosts = self.hosts.select_hosts("validator")[shard_index :: len(load_hosts)]
        history_path = self.directory / f"history-{arguments.name}.jsonl"
        has_client_count = any(option.partition("=")[0] == "--clients" for option in arguments.options)
        command = self.build_client_command(
            "bench",
            f"--rpc={','.join(self.format_urls(targets))}",
            *(f"--monitoring={host.name}:{self.get_monitoring_port()}" for host in monitored_hosts),
            *self.read_settings()["state_options"],
            *(
                f"--{name.replace('_', '-')}={getattr(arguments, name)}"
                for name in ("start_at", "seconds", "warmup_seconds")
            ),
            f"--shard={shard_index}/{len(load_hosts)}",
            "--check=skip",
            f"--history={history_path}",
            *([] if has_client_count else [f"--clients={CLIENTS_PER_LOAD_HOST}"]),
            *arguments.options,
        )
        process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if not process.stdout:
            history_path.unlink(missing_ok=True)
            raise BenchmarkError(f"mesa bench exited with {process.returncode} and no report")
        report = json.loads(process.stdout)
        # The histograms of each second would make a long run's result too large. `timeline` has their percentiles.
        report["shard"]["measurements"] |= {"seconds": [], "busiest_wallet": None}
        return report

    def check_outcomes(self) -> None:
        """The checker ends its replay and serves its outcomes, with which each load host compares its histories."""
        (checker,) = self.hosts.select_hosts("checker")
        port = self.read_settings()["base_port"]
        if self.host == checker:
            self.node.send_signal(signal.SIGUSR1)
            wait_until(lambda: self.node.find_process_id() is None, OUTCOMES_TIMEOUT_S)
            server_command = [sys.executable, "-m", "http.server", "--directory", self.outcomes_path.parent, port]
            self.get_daemon("outcomes-server").start_process(server_command)
            self.save_check(self.node.output_path.read_bytes())
        elif self.host.role == "load":
            if not wait_until(lambda: self.download_outcomes(checker, port), OUTCOMES_TIMEOUT_S):
                raise BenchmarkError(f"{checker.name} served no outcomes within {OUTCOMES_TIMEOUT_S} s")
            histories = (f"--history={path}" for path in sorted(self.directory.glob("history-*.jsonl")))
            command = self.build_client_command("bench-check", f"--outcomes={self.outcomes_path}", *histories)
            self.save_check(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)

    def download_outcomes(self, checker: Host, port: int) -> bool:
        response = request_path(checker.name, port, "/outcomes")
        if response is not None:
            with response, self.outcomes_path.open("wb") as file:
                shutil.copyfileobj(response, file)
        return response is not None

    def save_check(self, output: bytes) -> None:
        if not output:
            raise BenchmarkError("mesa bench-check ended without a result")
        result = json.loads(output)
        write_json(self.results_directory / "check.json", result)
        if result["violations"]:
            raise BenchmarkError(f"the check found violations: {result['violations']}")

    def list_daemons(self) -> list[Daemon]:
        return [self.get_daemon(path.stem) for path in sorted(self.directory.glob("processes/*.log"))]

    def collect_results(self) -> None:
        """Writes the results, and the end of each log, to a directory that is named after this host."""
        output_directory = self.arguments.output_directory / self.host.name
        output_directory.mkdir(parents=True, exist_ok=True)
        contents = {path.name: path.read_text() for path in self.results_directory.glob("*.json")}
        contents |= {daemon.log_path.name: daemon.read_log_tail(COLLECTED_LOG_BYTES) for daemon in self.list_daemons()}
        for name, text in contents.items():
            (output_directory / f"{name}.gz").write_bytes(gzip.compress(text.encode()))

    def stop_processes(self) -> None:
        for daemon in self.list_daemons():
            daemon.stop_process()
