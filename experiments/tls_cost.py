#!/usr/bin/env python3
"""Measures a validator's CPU time per transaction and per connection, without and with TLS.

Usage: tls_cost.py MESA BASE_PORT. It needs Linux. `journal/tls-in-the-nodes.md` has the results.
"""

import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM, PORT = sys.argv[1], int(sys.argv[2])
RATE, SECONDS, CONNECTION_COUNT, REPEAT_COUNT = 20_000, 10, 2_000, 3
STATE_OPTIONS = ["--wallets=30000", "--accounts=200000"]


def read_cpu_time_us(process_id: int) -> float:
    """Returns the CPU time of the threads that serve connections and handshakes."""
    threads = Path(f"/proc/{process_id}/task").iterdir()
    names = {thread: (thread / "comm").read_text().strip() for thread in threads}
    selected = [
        thread for thread, name in names.items() if name == "rpc" or name.startswith(("rpc-hand", "rpc-message"))
    ]
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in selected) / 1000


def send_request(context: ssl.SSLContext | None) -> None:
    """Opens a connection, without resuming a session, and sends one request."""
    stream = socket.create_connection(("127.0.0.1", PORT))
    with context.wrap_socket(stream, server_hostname="127.0.0.1") if context else stream as connection:
        connection.sendall(b"GET /missing HTTP/1.0\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.0 404")


def measure_node(has_tls: bool, directory: str) -> str:
    command = [PROGRAM, "cluster", "--output=json", "--validators=1", f"--base-port={PORT}", *STATE_OPTIONS]
    command += [f"--data-dir={directory}/network", "--tuning=core_count=4", *["--tls"] * has_tls]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as cluster:
        try:
            info = json.loads(cluster.stdout.readline())
            node, ca_path = info["validators"][0], info["tls_ca"]
            context = ssl.create_default_context(cafile=ca_path) if has_tls else None
            command = [PROGRAM, "bench", "--output=json", "--check=skip", f"--rpc={node['rpc']}", *STATE_OPTIONS]
            command += [f"--rate={RATE}", f"--seconds={SECONDS}", *[f"--tls-ca={ca_path}"] * has_tls]
            times_us = [read_cpu_time_us(node["pid"])]
            report = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
            times_us.append(read_cpu_time_us(node["pid"]))
            for _ in range(CONNECTION_COUNT):
                send_request(context)
            times_us.append(read_cpu_time_us(node["pid"]))
        finally:
            cluster.terminate()
    return (
        f"{(times_us[1] - times_us[0]) / report['submitted']:.2f} us per transaction of {report['submitted']}, "
        f"{(times_us[2] - times_us[1]) / CONNECTION_COUNT:.0f} us per connection, load {os.getloadavg()[0]:.0f}"
    )


for has_tls in [False, True] * REPEAT_COUNT:
    with tempfile.TemporaryDirectory() as directory:
        print("TLS:  " if has_tls else "plain:", measure_node(has_tls, directory), flush=True)
