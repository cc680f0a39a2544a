"""Prints where the time goes, as Markdown, from the directories that `collect` wrote."""

import gzip
import json
import math
import statistics
import subprocess
import tempfile
from argparse import Namespace
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from hosts import BenchmarkError, Host, Hosts

Json = dict[str, Any]
STAGE_GROUPS = (("admission", "lane"), ("ordering",), ("certification",), ("voting", "execution", "publication"))
MISSING = "Not recorded"


def compute_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 10 else f"{value:.1f}" if value >= 1 else f"{value:.2f}"


def format_numbers(values: Iterable[float], separator: str = " / ") -> str:
    return separator.join(map(format_number, values))


def format_range(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return " to ".join(dict.fromkeys(map(format_number, (ordered[0], ordered[-1]))))


def compute_distance_limits(sites_path: Path, validators: list[Host]) -> list[float]:
    """Returns a transaction's mean milliseconds from each site if only distance took time, with two rounds of votes."""
    description = json.loads(sites_path.read_text(encoding="utf-8-sig"))
    names, round_trips = [name.lower() for name in description["sites"]], description["round_trip_ms"]
    if unknown_sites := {host.site for host in validators} - set(names):
        raise BenchmarkError(f"{sites_path} lacks the sites {sorted(unknown_sites)}")
    sites = [names.index(host.site) for host in validators]

    def compute_quorum_times(send_times: list[float]) -> list[float]:
        arrivals = (
            [start + round_trips[source][target] / 2 for source, start in zip(sites, send_times)] for target in sites
        )
        return [sorted(times)[2 * len(sites) // 3] for times in arrivals]

    limits = [0.0] * len(sites)
    for leader in sites:
        confirmations = compute_quorum_times(compute_quorum_times([round_trips[leader][site] / 2 for site in sites]))
        for index, (site, end) in enumerate(zip(sites, confirmations)):
            limits[index] += (round_trips[site][site] + round_trips[site][leader] / 2 + end) / len(sites)
    return limits


def merge_reports(mesa: str, reports: Iterable[Json]) -> Json:
    with tempfile.TemporaryDirectory() as directory:
        paths = []
        for index, report in enumerate(reports):
            paths.append(Path(directory) / f"{index}.json")
            paths[-1].write_text(json.dumps(report))
        # It also fails if the report has a violation, which the caller prints.
        process = subprocess.run([mesa, "bench-merge", "--output=json", *paths], stdout=subprocess.PIPE, check=False)
    if not process.stdout:
        raise BenchmarkError(f"mesa bench-merge exited with {process.returncode} and no report")
    return json.loads(process.stdout)


class Load:
    """The results of one load on all hosts."""

    def __init__(self, name: str, results: dict[Host, Json], mesa: str) -> None:
        self.name = name
        self.shards = {host: report for host, report in results.items() if host.role == "load"}
        self.machines = {host: sample for host, sample in results.items() if host.role != "load" and sample}
        self.report = merge_reports(mesa, self.shards.values())
        self.breakdown = self.report["breakdown"] or {"all": None, "slowest": None, "by_validator": {}}
        self.validators = {
            address.rpartition(":")[0]: value for address, value in self.breakdown["by_validator"].items()
        }

    def list_stage_times(self, stage: str) -> dict[str, float]:
        stages = {name: validator["block_stage_ms"] for name, validator in self.validators.items()}
        return {name: times[stage] for name, times in stages.items() if stage in times}

    def list_samples(self, role: str, field: str) -> dict[str, float]:
        return {host.name: sample[field] for host, sample in self.machines.items() if host.role == role}

    def compute_median(self, role: str, field: str) -> float:
        return statistics.median(self.list_samples(role, field).values())

    def sum_route_metric(self, field: str) -> float:
        """Sums `field` over the validators that ran until the end."""
        values = [sample[field] for sample in self.machines.values() if field in sample]
        if not values:
            raise KeyError(field)
        return sum(values)

    def compute_thread_cores(self, field: str, prefix: str) -> float:
        """Returns the median validator's sum of `field` over the threads whose names start with `prefix`."""
        percents = (validator[field].items() for validator in self.validators.values())
        return (
            statistics.median(sum(value for name, value in items if name.startswith(prefix)) for items in percents)
            / 100
        )

    def format_shard_range(self, get_value: Callable[[Json], float]) -> str:
        return format_range(map(get_value, self.shards.values()))

    def find_worst_interval(self, intervals: str, field: str) -> float:
        first_index = self.report["warmup_seconds"] if intervals == "timeline" else 0
        return max(interval[field] for report in self.shards.values() for interval in report[intervals][first_index:])

    def format_traces(self, group: str) -> str:
        stages = self.breakdown[group]["stage_ms"]
        return format_numbers((sum(stages[stage] for stage in stage_group) for stage_group in STAGE_GROUPS), " + ")

    def format_causes(self) -> str:
        causes = sorted(self.breakdown["slowest"]["cause_percent"].items(), key=lambda cause: -cause[1])
        return ", ".join(f"`{name}` {percent:.0f}%" for name, percent in causes[:3])

    def compute_stage_quantiles(self, stage: str) -> list[float]:
        return [compute_quantile(self.list_stage_times(stage).values(), share) for share in (0.5, 0.9, 1)]

    def compute_long_tail(self) -> float:
        _, most_ms, last_ms = self.compute_stage_quantiles("until_confirmed")
        return last_ms - most_ms

    def format_share(self, index: int) -> str:
        """Divides the time until 90% have confirmed at the median validator's execution, vote and confirmation."""
        medians = [
            self.compute_stage_quantiles(stage)[0] for stage in ("until_executed", "until_vote", "until_confirmed")
        ]
        end_ms = self.compute_stage_quantiles("until_confirmed")[1]
        times = [0, *(min(end_ms, max(medians[: count + 1])) for count in range(3)), end_ms]
        return f"{(times[index + 1] - times[index]) / end_ms:.0%}"

    def format_slowest_validators(self) -> str:
        times, stolen = self.list_stage_times("until_executed"), self.list_samples("validator", "stolen_cores")
        busy = self.list_samples("validator", "busy_cores")
        names = sorted(times.keys() & stolen.keys(), key=lambda name: -times[name])[:3]
        return ", ".join(f"{name}: {format_numbers((times[name], stolen[name], busy[name]))}" for name in names)

    def format_correlation(self) -> str:
        times, stolen = self.list_stage_times("until_executed"), self.list_samples("validator", "stolen_cores")
        names = sorted(times.keys() & stolen.keys())
        return f"{statistics.correlation([times[name] for name in names], [stolen[name] for name in names]):.2f}"

    def format_busiest_threads(self) -> str:
        names = {name for validator in self.validators.values() for name in validator["thread_run_percent"]}
        percents = {
            name: statistics.median(
                validator["thread_run_percent"].get(name, 0) for validator in self.validators.values()
            )
            for name in names
        }
        return ", ".join(
            f"`{name}` {percents[name] / 100:.2f}" for name in sorted(names, key=lambda name: -percents[name])[:5]
        )

    def format_machines(self, role: str) -> str:
        stolen, memory = (self.list_samples(role, field).values() for field in ("stolen_cores", "peak_memory_gib"))
        return format_numbers((statistics.median(stolen), max(stolen), max(memory)))


ROWS: dict[str, Callable[[Load], str]] = {
    "Confirmed per second": lambda load: format_number(load.report["confirmed_per_second"]),
    "Submitted / refused / timed out": lambda load: " / ".join(
        f"{load.report[field]:,}" for field in ("submitted", "refused", "timed_out")
    ),
    "p50": lambda load: load.format_shard_range(lambda report: report["confirm_ms"]["p50"]),
    "p99": lambda load: load.format_shard_range(lambda report: report["confirm_ms"]["p99"]),
    "p99 of payments": lambda load: load.format_shard_range(
        lambda report: report["by_class"]["payment"]["confirm_ms"]["p99"]
    ),
    "p99 of markets": lambda load: load.format_shard_range(
        lambda report: report["by_class"]["market"]["confirm_ms"]["p99"]
    ),
    "p99 of unaffected wallets": lambda load: load.format_shard_range(
        lambda report: report["unaffected"]["confirm_ms"]["p99"]
    ),
    "p99 of light clients": lambda load: load.format_shard_range(
        lambda report: report["light_clients"]["confirm_ms"]["p99"]
    ),
    "p99 of refusals": lambda load: format_number(load.report["refusal_ms"]["p99"]),
    "p99 of finality": lambda load: load.format_shard_range(lambda report: report["finalize_ms"]["p99"]),
    "p99 of finalized reads": lambda load: load.format_shard_range(lambda report: report["reads"]["latency_ms"]["p99"]),
    "p99 of notifications": lambda load: load.format_shard_range(lambda report: report["notification_ms"]["p99"]),
    "p99 of any load host's worst minute / second": lambda load: format_numbers(
        load.find_worst_interval(intervals, "p99_ms") for intervals in ("minutes", "timeline")
    ),
    "The longest gap": lambda load: format_number(load.report["longest_confirmation_gap_ms"]),
    "A mean transaction: lane + ordering + ACKs + votes": lambda load: load.format_traces("all"),
    "The slowest 1%": lambda load: load.format_traces("slowest"),
    "Their causes": Load.format_causes,
    "From a block's arrival until acked: half / 90% / last": lambda load: format_numbers(
        load.compute_stage_quantiles("until_ack")
    ),
    "Until executed twice": lambda load: format_numbers(load.compute_stage_quantiles("until_executed")),
    "Until confirmed": lambda load: format_numbers(load.compute_stage_quantiles("until_confirmed")),
    "The long tail, from 90% to the last": lambda load: format_number(load.compute_long_tail()),
    "Until 90% have confirmed, the median validator computes or waits for a core": lambda load: load.format_share(0),
    "It waits for the certificate and one fsync": lambda load: load.format_share(1),
    "It waits for the others' votes": lambda load: load.format_share(2),
    "It is done, and the slow ones are not": lambda load: load.format_share(3),
    "One fsync": lambda load: format_number(load.compute_stage_quantiles("log_write")[0]),
    "Its process: cores running / threads waiting for a core": lambda load: format_numbers(
        (load.compute_median("validator", "busy_cores"), load.compute_thread_cores("thread_wait_percent", ""))
    ),
    "Of those, the threads that send and receive": lambda load: format_number(
        load.compute_thread_cores("thread_run_percent", "net-")
    ),
    "Its busiest threads, in cores": Load.format_busiest_threads,
    "Its machine's idle cores": lambda load: format_number(load.compute_median("validator", "idle_cores")),
    "Mbit/s sent, and MB/s written": lambda load: format_numbers(
        (load.compute_median("validator", field) for field in ("sent_mbit", "written_mb")), ", "
    ),
    "Bytes between sites per transaction": lambda load: format_number(
        load.sum_route_metric("inter_site_bytes_per_second") / max(1, load.report["confirmed_per_second"])
    ),
    "Routes at the end: through site relays / on detours": lambda load: " / ".join(
        f"{load.sum_route_metric(field):,.0f}" for field in ("relayed_peers", "detoured_peers")
    ),
    "Detours started or ended / relays avoided": lambda load: " / ".join(
        f"{load.sum_route_metric(field):,.0f}" for field in ("route_changes_total", "relay_failures_total")
    ),
    "The last validators: until executed / stolen cores / cores running": Load.format_slowest_validators,
    "The correlation of that time with the stolen cores": Load.format_correlation,
    "Validators: median stolen cores / most / peak GiB": lambda load: load.format_machines("validator"),
    "Gateways: the same": lambda load: load.format_machines("gateway"),
    "A gateway's cores running": lambda load: format_range(load.list_samples("gateway", "busy_cores").values()),
    "Load hosts: stolen cores": lambda load: load.format_shard_range(
        lambda report: report["generators"][0]["stolen_cores"]
    ),
    "Their lateness at p99": lambda load: load.format_shard_range(lambda report: report["scheduling_lag_ms"]["p99"]),
}


def format_cell(format_row: Callable[[Load], str], load: Load) -> str:
    try:
        return format_row(load)
    # A report has null or nothing for what the load did not include, and a list of absent hosts has no median.
    except (KeyError, IndexError, TypeError, ValueError):
        return MISSING


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    print()
    for cells in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(cells)} |")


def print_load_hosts(load: Load) -> None:
    rows = []
    for host, report in load.shards.items():
        latencies = [
            report["confirm_ms"]["p50"],
            *(group["confirm_ms"]["p99"] for group in report["by_class"].values()),
        ]
        values = [*latencies, report["worst_second_p99_ms"], report["scheduling_lag_ms"]["p99"]]
        values.append(report["generators"][0]["stolen_cores"])
        rows.append([host.name, host.site, *map(format_number, values), f"{report['refused'] + report['timed_out']:,}"])
    class_names = [f"p99, {name}" for name in load.report["by_class"]]
    print_table([load.name, "Site", "p50", *class_names, "Worst second", "Lateness", "Stolen cores", "Misses"], rows)


def read_results(directory: Path, hosts: Hosts, name: str) -> dict[Host, Json]:
    """Finds the file `name` of each host at any depth below `directory`."""
    paths = {path.parent.name: path for path in directory.rglob(f"{name}.json.gz")}
    return {
        host: json.loads(gzip.decompress(paths[host.name].read_bytes())) for host in hosts.all if host.name in paths
    }


def list_problems(hosts: Hosts, loads: list[Load], checks: dict[Host, Json]) -> list[str]:
    """Lists the violations, and every reason why an outcome may be unchecked."""
    problems = [f"{load.name}: {violation}" for load in loads for violation in load.report["violations"]]
    for host in hosts.select_hosts("checker", "load"):
        if host not in checks:
            problems.append(f"{host.name} has no result of the phase check")
            continue
        problems += [f"{host.name}: {violation}" for violation in checks[host]["violations"]]
        expected = sum(load.shards[host]["confirmed"] for load in loads if host in load.shards)
        if (actual := checks[host]["check"]["outcomes"]) < expected:
            problems.append(f"{host.name} has checked {actual} outcomes, expected at least {expected}")
    return problems


def print_report(arguments: Namespace) -> None:
    hosts, directory = Hosts(arguments.hosts), arguments.output_directory
    names = sorted(
        {path.name.removeprefix("load-").removesuffix(".json.gz") for path in directory.rglob("load-*.json.gz")}
    )
    if not names:
        raise BenchmarkError(f"{directory} has 0 results of a load, expected at least 1")
    loads = [Load(name, read_results(directory, hosts, f"load-{name}"), arguments.mesa) for name in names]
    for load in loads:
        print(f"- {load.name}: {load.report['workload']}.")
    print(
        "\nTimes are in ms, and a range spans the load hosts. The rows by validator use each one's mean over the load."
    )
    rows = [[label, *(format_cell(format_row, load) for load in loads)] for label, format_row in ROWS.items()]
    if arguments.sites is not None:
        limits = format_range(compute_distance_limits(arguments.sites, hosts.select_hosts("validator")))
        rows.insert(2, ["**The limit:** distance alone, with two rounds", *[limits] * len(loads)])
    print_table(["", *names], (row for row in rows if set(row[1:]) != {MISSING}))
    for load in loads:
        print_load_hosts(load)
    checks = read_results(directory, hosts, "check")
    if problems := list_problems(hosts, loads, checks):
        print("\n**The history check has not passed:**\n", *(f"- {problem}" for problem in problems), sep="\n")
        raise BenchmarkError(f"the history check has {len(problems)} problems, expected 0")
    replay = checks[hosts.select_hosts("checker")[0]]["check"]
    outcome_count = sum(check["check"]["outcomes"] for check in checks.values())
    print(
        f"\nA serial replay of {replay['blocks']:,} blocks found no violation in {replay['entries']:,} receipts,",
        f"{outcome_count:,} outcomes, {replay['balances']:,} balances and {replay['validators']} nodes' results.",
    )
