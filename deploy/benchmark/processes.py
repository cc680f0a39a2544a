"""Processes that outlive the command that started them, so that no phase has to keep a session open."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

POLL_INTERVAL_S = 0.2
STOP_TIMEOUT_S = 15


def wait_until(is_done: Callable[[], bool], timeout_s: float) -> bool:
    """Returns whether `is_done` held within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() >= deadline:
            return False
        time.sleep(POLL_INTERVAL_S)
    return True


def read_start_time(process_id: int) -> str | None:
    """Returns what distinguishes a running process from a later one with its id, or None if it has ended."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == "Z" else fields[19]


class Daemon:
    """A process group whose id, output and log are in the files `name`.pid, .out and .log of `directory`."""

    def __init__(self, directory: Path, name: str) -> None:
        self.id_path, self.output_path, self.log_path = (
            directory / f"{name}.{suffix}" for suffix in ("pid", "out", "log")
        )

    def find_process_id(self) -> int | None:
        if not self.id_path.exists():
            return None
        process_id, start_time = self.id_path.read_text().split()
        return int(process_id) if read_start_time(int(process_id)) == start_time else None

    def start_process(self, command: Sequence[object]) -> None:
        """Runs `command`, unless the process is already running."""
        if self.find_process_id() is not None:
            return
        self.id_path.parent.mkdir(parents=True, exist_ok=True)
        with self.output_path.open("w") as output, self.log_path.open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=log, start_new_session=True
            )
        self.id_path.write_text(f"{process.pid} {read_start_time(process.pid)}")

    def send_signal(self, signal_number: int) -> None:
        if (process_id := self.find_process_id()) is not None:
            os.killpg(process_id, signal_number)

    def stop_process(self) -> None:
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            self.send_signal(signal_number)
            wait_until(lambda: self.find_process_id() is None, STOP_TIMEOUT_S)

    def read_log_tail(self, byte_count: int) -> str:
        with self.log_path.open("rb") as log:
            log.seek(max(0, self.log_path.stat().st_size - byte_count))
            return log.read().decode(errors="replace")
