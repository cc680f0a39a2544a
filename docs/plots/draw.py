"""Draws the plots of `docs/performance.md` from the CSV files in this directory."""

import csv
import math
import statistics
from dataclasses import dataclass, field
from pathlib import Path

DIRECTORY = Path(__file__).parent
WIDTH, HEIGHT = 760, 340
LEFT, RIGHT, TOP, BOTTOM = 60, 620, 40, 285
COLORS = ["#20794d", "#1f5fa8", "#b4531a"]


@dataclass
class Plot:
    """The layout of `name`.svg. The first column of `name`.csv is the x axis."""

    name: str
    x_title: str
    labels_by_column: dict[str, str]
    target_ms: int
    labels_by_x: dict[float, str] = field(default_factory=dict)


PLOTS = [
    Plot(
        "latency-by-load",
        "Transactions per second",
        {
            "worst_site_p50_ms": "p50, worst site",
            "best_site_p99_ms": "p99, best site",
            "worst_site_p99_ms": "p99, worst site",
        },
        target_ms=100,
    ),
    Plot(
        "site-loss",
        "Seconds",
        {"surviving_site_p99_ms": "Worst other site", "lost_site_p99_ms": "Frankfurt"},
        target_ms=150,
        labels_by_x={10: "9 validators stop", 40: "They restart"},
    ),
]


def list_ticks(maximum: float) -> list[int]:
    """Returns at most 9 round values from 0 to at least `maximum`."""
    steps = (factor * 10**exponent for exponent in range(10) for factor in (1, 2, 5))
    step = next(step for step in steps if 8 * step >= maximum)
    return [index * step for index in range(math.ceil(maximum / step) + 1)]


def format_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#333") -> str:
    return f'<text x="{x:.1f}" y="{y + 4:.1f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def format_line(points: list[tuple[float, float]], color: str, attributes: str = "") -> str:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" {attributes}/>'


def format_plot(plot: Plot, rows: list[dict[str, float]]) -> str:
    """Returns an SVG with a dot for each value, and a line through the medians at each x."""
    x_column = next(iter(rows[0]))
    x_values = sorted({row[x_column] for row in rows})
    x_ticks = list_ticks(x_values[-1])
    y_ticks = list_ticks(max(row[column] for row in rows for column in plot.labels_by_column))

    def project_point(x: float, y: float) -> tuple[float, float]:
        return LEFT + (RIGHT - LEFT) * x / x_ticks[-1], BOTTOM - (BOTTOM - TOP) * y / y_ticks[-1]

    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-size="13"',
        ' font-family="Helvetica, Arial, DejaVu Sans, sans-serif">',
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>',
        format_text(10, 12, "Time until confirmed, in ms", "start"),
        format_text((LEFT + RIGHT) / 2, HEIGHT - 15, plot.x_title),
    ]
    for tick in x_ticks:
        elements.append(format_text(project_point(tick, 0)[0], BOTTOM + 15, f"{tick:,}"))
    for tick in y_ticks:
        y = project_point(0, tick)[1]
        elements.append(format_line([(LEFT, y), (RIGHT, y)], "#e3e6eb"))
        elements.append(format_text(LEFT - 8, y, f"{tick:,}", "end"))

    dashes = 'stroke-dasharray="5 4"'
    y = project_point(0, plot.target_ms)[1]
    elements.append(format_line([(LEFT, y), (RIGHT, y)], "#333", dashes))
    legend = [(y, "p99 target", "#333")]
    for value, label in plot.labels_by_x.items():
        x = project_point(value, 0)[0]
        elements.append(format_line([(x, TOP), (x, BOTTOM)], "#888", dashes))
        elements.append(format_text(x, TOP - 10, label))

    for (column, label), color in zip(plot.labels_by_column.items(), COLORS, strict=False):
        medians = [
            project_point(value, statistics.median(row[column] for row in rows if row[x_column] == value))
            for value in x_values
        ]
        elements.append(format_line(medians, color, 'stroke-width="2"'))
        legend.append((medians[-1][1], label, color))
        for row in rows:
            x, y = project_point(row[x_column], row[column])
            elements.append(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="2.5" fill="{color}"/>')

    label_y = 0.0
    for y, label, color in sorted(legend):
        label_y = max(y, label_y + 15)  # Keeps the labels of close lines apart.
        elements.append(format_text(RIGHT + 10, label_y, label, "start", color))
    return "\n".join([*elements, "</svg>\n"])


def main() -> None:
    for plot in PLOTS:
        with (DIRECTORY / f"{plot.name}.csv").open() as file:
            rows = [{column: float(value) for column, value in row.items()} for row in csv.DictReader(file)]
        (DIRECTORY / f"{plot.name}.svg").write_text(format_plot(plot, rows))


if __name__ == "__main__":
    main()
