"""Estimates each switch's effect on the latency of each site, from one `mesa bench` JSON report per site.

Usage: python3 fit_effects.py START_AT SWITCH_MASK REPORT...    (needs numpy)
"""

import json
import sys
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

SWITCH_INTERVAL_S = 2
SKIPPED_SECONDS = 2
SECONDS_PER_KNOT = 20


def compute_switch_bits(unix_time: int) -> int:
    """Repeats the hash of `experiment::is_on` in the patches."""
    value = unix_time // SWITCH_INTERVAL_S * 0x9E3779B97F4A7C15 % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    return (value ^ value >> 27) * 0x94D049BB133111EB % 2**64 >> 32


def fit_huber(design: NDArray[np.float64], values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Returns the coefficients of a regression in which a second with a host's pause has little weight."""
    weights = np.ones(len(values))
    for _ in range(30):
        coefficients = np.linalg.lstsq(design * weights[:, None], values * weights, rcond=None)[0]
        residuals = abs(values - design @ coefficients)
        weights = np.sqrt(np.minimum(1, 1.5 * 1.48 * np.median(residuals) / np.maximum(residuals, 1e-9)))
    return coefficients


def main() -> None:
    start_time, mask = int(sys.argv[1]), int(sys.argv[2])
    reports = [json.loads(Path(path).read_text()) for path in sys.argv[3:]]
    seconds = range(SKIPPED_SECONDS, int(reports[0]["seconds"]) - 1)
    bits = [bit for bit in range(32) if mask >> bit & 1]
    switches = [[compute_switch_bits(start_time + second) >> bit & 1 for bit in bits] for second in seconds]
    # A piecewise linear baseline absorbs the drift of the hosts' speed.
    knot_count = max(1, len(seconds) // SECONDS_PER_KNOT)
    distances = np.linspace(0, knot_count, len(seconds))[:, None] - np.arange(knot_count + 1)
    design = np.c_[switches, np.maximum(0, 1 - abs(distances))]
    for field in ("p50_ms", "p99_ms"):
        values = np.array([[report["timeline"][second][field] for second in seconds] for report in reports])
        effects = [fit_huber(design, row) for row in [*values, values.mean(axis=0)]]
        print(f"{field}: switch, each report, their mean")
        for index, bit in enumerate(bits):
            print(f"{bit:6}", *(f"{effect[index]:6.1f}" for effect in effects))


if __name__ == "__main__":
    main()
