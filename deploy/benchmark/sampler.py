"""Measures a node's process and its machine with the kernel's counters."""

import os
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 1
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_counters(process_id: int) -> dict[str, float]:
    """Returns totals that only rise: the machine's idle and stolen seconds and sent megabits, and the process's."""
    machine = Path("/proc/stat").read_text().split(maxsplit=11)
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    process = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    transfers = dict(line.split(": ") for line in Path(f"/proc/{process_id}/io").read_text().splitlines())
    return {
        "idle_cores": (int(machine[4]) + int(machine[5])) / TICKS_PER_SECOND,
        "stolen_cores": int(machine[8]) / TICKS_PER_SECOND,
        # The busiest interface, because the packets of a tunnel or a bridge pass through two.
        "sent_mbit": max(int(fields[9]) for fields in interfaces if fields[0] != "lo") * 8 / 1e6,
        "busy_cores": (int(process[11]) + int(process[12])) / TICKS_PER_SECOND,
        "written_mb": int(transfers["write_bytes"]) / 1e6,
    }


def read_memory_gib(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 2**30


def sample_process(process_id: int, start_time: float, end_time: float) -> dict[str, float]:
    """Returns each counter's mean rate between two Unix times, or until the process ends, and the peak memory."""
    time.sleep(max(0, start_time - time.time()))
    first_time, first = time.time(), read_counters(process_id)
    result: dict[str, float] = {}
    while time.time() < end_time:
        time.sleep(SAMPLE_INTERVAL_S)
        try:
            last, memory_gib = read_counters(process_id), read_memory_gib(process_id)
        except (FileNotFoundError, ProcessLookupError):
            break
        seconds = time.time() - first_time
        result |= {name: (last[name] - first[name]) / seconds for name in first}
        result |= {"seconds": seconds, "peak_memory_gib": max(memory_gib, result.get("peak_memory_gib", 0))}
    return result
