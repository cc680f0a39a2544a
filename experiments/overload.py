#!/usr/bin/env python3
"""Usage: overload.py GENERATOR NODE_PROGRAM CASE...

Runs `mesa bench` with the nodes and the generator on separate cores of a machine with 32 (`journal/overload.md`).
A case is six:BASE,PEAK, markets:RATE, one:RATE or gateway:RATE in 1,000 tx/s, or heavy:NAME or gheavy:NAME.
DETAIL=N adds the stages and the N busiest threads.
"""
import json, os, shutil, subprocess, sys, time

generator, program, *cases = sys.argv[1:]
STATE = "--wallets 300000 --accounts 2000000 --check skip --output json --sign-ahead-mib 4096"
SIX = "--local 6 --tuning core_count=3 --light-rate 1000"
GATEWAY = "127.0.0.1:22103"
ONE = "--local 1 --tuning core_count=8"

def build_case(name: str) -> tuple[str, range, range, range]:
    """Returns the options, and the cores of the validators, the gateways and the generator."""
    kind, _, value = name.partition(":")
    if kind == "six":  # six:BASE,PEAK in 1,000 tx/s
        base, peak = (int(rate) * 1000 for rate in value.split(","))
        return f"{SIX} --rate {base} --rate-steps 2:{peak},8:{base} --seconds 11 --timeout-ms 4000 --sender-threads 8", range(18), range(0), range(18, 32)
    if kind == "markets":
        return f"{SIX} --workload many-markets --rate {value}000 --seconds 6 --warmup-seconds 2 --timeout-ms 4000 --sender-threads 8", range(18), range(0), range(18, 32)
    if kind == "one":
        return f"{ONE} --rate {value}000 --seconds 5 --warmup-seconds 2 --timeout-ms 3000 --sender-threads 1", range(8), range(0), range(18, 32)
    if kind == "gateway":
        return f"--rpc {','.join([GATEWAY] * 6)} --hedge-ms 1000000 --sender-threads 6 --light-rate 1000 --rate {value}000 --seconds 5 --warmup-seconds 2 --timeout-ms 3000", range(14), range(14, 22), range(22, 32)
    heavy = "" if value == "none" else f"--heavy-client {value}"
    gateways = "--gateways 1" if kind == "gheavy" else ""
    return f"{ONE} {gateways} --rate 30000 --seconds 5 --warmup-seconds 1 --timeout-ms 3000 {heavy}", range(8), range(8, 16), range(18, 32)

def pin_children(pid: int, validator_cores: range, gateway_cores: range) -> None:
    for task in os.listdir(f"/proc/{pid}/task"):
        for child in open(f"/proc/{pid}/task/{task}/children").read().split():
            cores = gateway_cores if b"\0gateway\0" in open(f"/proc/{child}/cmdline", "rb").read() else validator_cores
            for thread in os.listdir(f"/proc/{child}/task"):
                if os.sched_getaffinity(int(thread)) != set(cores):
                    os.sched_setaffinity(int(thread), cores)

for name in cases:
    options, validator_cores, gateway_cores, generator_cores = build_case(name)
    command = [generator, "bench", "--validator-program", program, *f"{STATE} {options} {os.environ.get('OPTIONS', '')}".split()]
    cluster = None
    if name.startswith("gateway"):
        del command[2:4]
        directory = f"/tmp/overload-{os.getpid()}"
        arguments = f"cluster --validators 1 --gateways 1 --base-port 22100 --data-dir {directory} --wallets 300000 --accounts 2000000 --tuning core_count=8 --tuning rpc.max_client_transaction_rate=10000000 --output json"
        cluster = subprocess.Popen([program, *arguments.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        gateway_pid = json.loads(cluster.stdout.readline())["gateways"][0]["pid"]
        time.sleep(1)
        pin_children(cluster.pid, validator_cores, gateway_cores)
    with open(f"/tmp/overload-{os.getpid()}.json", "w+") as output, open(f"/tmp/overload-{os.getpid()}.log", "w+") as log:
        process = subprocess.Popen(command, stdout=output, stderr=log, preexec_fn=lambda: os.sched_setaffinity(0, generator_cores))
        while process.poll() is None:
            try:
                pin_children(process.pid, validator_cores, gateway_cores)
            except OSError:
                pass
            time.sleep(0.2)
        if cluster:
            ticks: dict[str, int] = {}
            for thread in os.listdir(f"/proc/{gateway_pid}/task"):
                fields = open(f"/proc/{gateway_pid}/task/{thread}/stat").read().split()
                group = fields[1].strip("()0123456789-")[:10]
                ticks[group] = ticks.get(group, 0) + int(fields[13]) + int(fields[14])
            name += " " + ",".join(f"{group}:{ticks[group] // 5}" for group in sorted(ticks, key=ticks.get, reverse=True)[:3])
            cluster.terminate(), cluster.wait(), shutil.rmtree(directory)
        output.seek(0), log.seek(0)
        text, errors = output.read(), log.read()
        os.unlink(output.name), os.unlink(log.name)
    try:
        report = json.loads(text)
        timeline = [second for second in report["timeline"] if second["submitted"]]
    except (ValueError, KeyError):
        print(name, "FAILED", (text + errors)[-200:])
        continue
    if os.environ.get("DUMP"):
        print(text)
    def join(key: str, divisor: int = 1) -> str:
        return ",".join(str(round((second.get(key) or 0) / divisor)) for second in timeline)
    line = f"{name} {report['confirm_ms']['p50']:.0f}/{report['confirm_ms']['p99']:.0f} miss {report['refused'] // 1000}+{report['timed_out'] // 1000}k skip {max((node['skipped_slots'] for node in report['validators']), default=0)} to {sum((report.get('breakdown') or {}).get('timeouts_by_rule', {}).values())}"
    if "heavy" in name:
        line += f" heavy {(report.get('heavy_client') or {}).get('executed_transactions', 0) // 5000}k/s"
    else:
        line += f" cpu {report['cpu_us_per_transaction'] or 0:.1f} k/s {join('arrived', 1000)} lag {max(second.get('scheduling_lag_p99_ms', 0) for second in timeline):.0f}"
        if not name.startswith("one"):
            line += f" light {report['light_clients']['confirm_ms']['p50']:.0f}/{join('light_p99_ms')} ref {join('refusal_p99_ms')}"
        if name.startswith("markets"):
            line += f" p99 {join('confirmed_p99_ms')}"
    if os.environ.get("DETAIL") and report.get("breakdown"):
        line += " " + ",".join(f"{stage[:3]}{value:.0f}" for stage, value in report["breakdown"]["all"]["stage_ms"].items())
        threads = next(iter(report["breakdown"]["by_validator"].values()))
        run, wait = threads["thread_run_percent"], threads["thread_wait_percent"]
        line += " " + ",".join(f"{name[:9]}:{run[name]:.0f}/{wait.get(name, 0):.0f}" for name in sorted(run, key=run.get, reverse=True)[:int(os.environ["DETAIL"])])
    print(line, flush=True)
