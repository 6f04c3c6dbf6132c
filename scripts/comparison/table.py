"""Turns the figures of all runs into Markdown, and holds them against Kelpie's goals."""

import math
import statistics

LESS, MORE = "less is better", "more is better"


# A goal is its wording, and a function that judges it. That is given a function for looking up medians.
def times_ceph(factor):
    return f"{factor}× Ceph", lambda line, median: line.advantage(median, "ceph") >= factor


def at_most(limit):
    return f"≤ {limit:,}", lambda line, median: median("kelpie", line.key) <= limit


def at_least(limit):
    return f"≥ {limit:,}", lambda line, median: median("kelpie", line.key) >= limit


NEAR_THE_FLOOR = (
    "≤ 3× the floor",
    lambda line, median: median("kelpie", line.key) <= 3 * median("floor", line.key),
)
UNDER_HEALTHY_CEPH = (
    "a fifth of Ceph's before",
    lambda line, median: 5 * median("kelpie", line.key) <= median("ceph", "freeze.p999_before"),
)
MEMORY_BUDGET = (
    "cache + 128 + 100 B an object",
    lambda line, median: median("kelpie", line.key) <= median("kelpie", "memory.budget"),
)


class Line:
    def __init__(self, key, title, better, goal=None):
        self.key, self.title, self.better, self.goal = key, title, better, goal

    def advantage(self, median, other):
        ours, theirs = median("kelpie", self.key), median(other, self.key)
        above, below = (ours, theirs) if self.better == MORE else (theirs, ours)
        return above / below if below else math.nan


def fault_lines(row, title):
    return [
        Line(f"{row}.longest_after", f"{title}: longest wait, ms", LESS, at_most(2000)),
        Line(f"{row}.p999_after", "… durable-write p99.9, ms", LESS),
        Line(f"{row}.growth", "… that over p99.9 before", LESS, at_most(3)),
        Line(f"{row}.repair", "… back to three copies, s", LESS),
    ]


def main_number_lines(row, title):
    return [
        Line(f"{row}.p99_after", f"**{title}, one host frozen: durable-write p99, ms**", LESS, NEAR_THE_FLOOR),
        Line(f"{row}.p999_after", "**… p99.9, ms**", LESS, NEAR_THE_FLOOR),
        Line(f"{row}.p99_growth", "… p99 over that before", LESS, at_most(1.5)),
        Line(f"{row}.growth", "… p99.9 over that before", LESS, at_most(1.5)),
        Line(f"{row}.worst_p99_after", "… the worst disk's p99, ms", LESS),
        Line(f"{row}.read_p99_after", "… read p99, ms", LESS),
        Line(f"{row}.longest_after", "… longest wait, ms", LESS, at_most(2000)),
        Line(f"{row}.stalled_after", "… disks that waited over 1 s, %", LESS),
        Line(f"{row}.repair", "… back to three copies, s", LESS),
        Line(f"{row}.p99_before", "Before the freeze: durable-write p99, ms", LESS),
        Line(f"{row}.p999_before", "… p99.9, ms", LESS),
        Line(f"{row}.worst_p99_before", "… the worst disk's p99, ms", LESS),
        Line(f"{row}.longest_before", "… longest wait, ms", LESS),
        Line(f"{row}.stalled_before", "… disks that waited over 1 s, %", LESS),
        Line(f"{row}.rate_before", "… I/Os a second; under the rate offered means overload", MORE),
        Line(f"{row}.efficiency", "… I/Os per CPU-second", MORE),
    ]


LINES = [
    *main_number_lines("host", "Recorded guests on one gateway"),
    *main_number_lines("bursts", "Bursts of 512 on one gateway"),
    Line("freeze.longest_after", "**One host frozen, mixed sizes: longest wait, ms**", LESS,
         times_ceph(100)),
    Line("freeze.p999_after", "**… durable-write p99.9, ms**", LESS, UNDER_HEALTHY_CEPH),
    Line("freeze.growth", "… that over p99.9 before", LESS, at_most(3)),
    Line("freeze.p99_after", "… durable-write p99, ms", LESS),
    Line("freeze.stalled_after", "… disks that waited over 1 s, %", LESS),
    Line("freeze.repair", "… back to three copies, s", LESS),
    Line("freeze.longest_before", "Before the freeze: longest wait, ms", LESS),
    Line("freeze.p999_before", "… durable-write p99.9, ms", LESS),
    Line("freeze.p99_before", "… durable-write p99, ms", LESS),
    Line("freeze.stalled_before", "… disks that waited over 1 s, %", LESS),
    Line("freeze.rate_before", "… I/Os a second; under the rate offered means overload", MORE),
    Line("freeze.efficiency", "… I/Os per CPU-second", MORE),
    Line("4k.efficiency", "I/Os per CPU-second, 4 KiB mix, saturated", MORE, times_ceph(15)),
    Line("mixed.efficiency", "I/Os per CPU-second, mixed sizes, saturated", MORE, times_ceph(5)),
    Line("4k.rate", "Saturated I/Os a second, 4 KiB mix", MORE, times_ceph(5)),
    Line("mixed.rate", "Saturated I/Os a second, mixed sizes", MORE, times_ceph(1.5)),
    Line("write-flush.median", "4 KiB write and flush at depth 1, median, ms", LESS, times_ceph(5)),
    Line("read.median", "4 KiB uncached read at depth 1, median, ms", LESS, times_ceph(3)),
    Line("seq-write.rate", "1 MiB sequential write, MiB/s", MORE, times_ceph(1)),
    Line("seq-read.rate", "1 MiB sequential read, MiB/s", MORE, times_ceph(1)),
    Line("memory.node", "Memory of the largest node at its peak, MiB", LESS, MEMORY_BUDGET),
    Line("hot-disk.rate", "One disk at depth 16, durable writes a second", MORE, at_least(16000)),
    Line("neighbour.p99_after", "Beside a saturating disk: durable-write p99, ms", LESS),
    Line("neighbour.growth", "… that over p99 alone", LESS, at_most(3)),
    *fault_lines("slow", "One host at a tenth of its speed"),
    *fault_lines("pause", "One host frozen for 5 s"),
    *fault_lines("restart", "One host killed, and restarted after 2 s"),
    *fault_lines("second-failure", "A second host frozen as repair begins"),
    Line("snapshots.snapshot", "Snapshot under load: median, ms", LESS, at_most(100)),
    Line("snapshots.snapshot_max", "… longest of 20, ms", LESS, at_most(100)),
    Line("snapshots.clone", "Clone under load: median, ms", LESS, at_most(100)),
    Line("snapshots.clone_max", "… longest of 20, ms", LESS, at_most(100)),
    Line("snapshots.p99_after", "In the 5 s after snapshots of every disk: durable-write p99, ms", LESS),
    Line("snapshots.growth", "… that over p99 before", LESS, at_most(1.5)),
    Line("first-writes.snapshot_sent", "First 4 KiB write after a snapshot: network, KiB", LESS, at_most(4095)),
    Line("first-writes.snapshot_space", "… space, all copies, KiB", LESS),
    Line("first-writes.clone_sent", "First 4 KiB write in a clone: network, KiB", LESS),
    Line("first-writes.clone_space", "… space, all copies, KiB", LESS),
]


def number(value):
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def markdown(runs, void):
    """`runs` has a list of figures by name for each system, and `void` the systems and rows that failed."""

    def values(system, key):
        return [figures[key] for figures in runs.get(system, []) if figures.get(key) is not None]

    def is_void(system, key):
        return (system, key.split(".")[0]) in void

    def median(system, key):
        # Leaving out a run that failed would flatter the rest.
        if is_void(system, key) or not values(system, key):
            raise LookupError
        return statistics.median(values(system, key))

    def or_blank(cell, *arguments):
        try:
            return cell(*arguments)
        except LookupError:
            return ""

    def figure(line, system):
        if is_void(system, line.key):
            return "**void**"
        middle, all_runs = number(median(system, line.key)), values(system, line.key)
        worst = min(all_runs) if line.better == MORE else max(all_runs)
        return f"{middle} ({number(worst)})" if len(all_runs) > 1 else middle

    def ratio(line, other):
        advantage = line.advantage(median, other)
        return "" if math.isnan(advantage) else f"{number(advantage)}×"

    def verdict(line):
        return "met" if line.goal[1](line, median) else "**missed**"

    others = [system for system in runs if system != "kelpie" and "kelpie" in runs]
    head = ["Measure", *map(str.title, runs), *(f"Against {other.title()}" for other in others), "Goal", ""]
    table = [head, ["---", *["--:"] * (len(head) - 3), "---", "---"]]
    for line in LINES:
        figures = [or_blank(figure, line, system) for system in runs]
        if any(figures):
            ratios = [or_blank(ratio, line, other) for other in others]
            goal = [line.goal[0], or_blank(verdict, line)] if line.goal else ["", ""]
            table.append([line.title, *figures, *ratios, *goal])
    return "\n".join(f"| {' | '.join(cells)} |" for cells in table)
