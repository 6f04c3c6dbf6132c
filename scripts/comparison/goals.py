"""What each row's figures mean, and the goals that Kelpie is held to."""

from dataclasses import dataclass

LESS, MORE = "<=", ">="
# What a node may use beyond --cache-size, as docs/bounds.md derives it.
MEMORY_OVERHEAD_MIB = 512


@dataclass(frozen=True)
class Goal:
    """Kelpie's figure is no worse than `limit`, or than `limit` times that of the system `other`."""

    limit: float
    other: str = None
    # Whether it holds only on tmpfs, or only on a drive. None means on both.
    tmpfs: bool = None
    # If set, `other`'s figure is that of this row.
    row: str = None


class Line:
    """`short` is its name in the summary, which leaves out those that have none."""

    def __init__(self, figure, title, better, *goals, short=None):
        self.figure, self.title, self.better, self.goals, self.short = figure, title, better, goals, short


def main_number(title, *goals):
    return [
        Line("p99_after", f"{title}, one host frozen: durable-write p99, ms", LESS, Goal(3, "floor"), Goal(10), *goals,
             short="p99"),
        Line("p999_after", "p99.9, ms", LESS, Goal(3, "floor"), Goal(50), *goals, short="p99.9"),
        Line("p99_growth", "p99 over that before", LESS, Goal(1.5), short="growth"),
        Line("p999_growth", "p99.9 over that before", LESS, Goal(1.5), short="growth99.9"),
        Line("worst_p99_after", "the worst disk's p99, ms", LESS, short="worst-disk"),
        Line("read_p99_after", "read p99, ms", LESS),
        Line("longest_after", "longest wait, ms", LESS, Goal(2000), short="max"),
        Line("stalled_after", "disks that waited over 1 s, %", LESS),
        Line("repair", "back to three copies, s", LESS, Goal(1, "baseline"), short="repair"),
        Line("p99_before", "before the freeze: p99, ms", LESS),
        Line("p999_before", "before: p99.9, ms", LESS),
        Line("worst_p99_before", "before: the worst disk's p99, ms", LESS),
        Line("longest_before", "before: longest wait, ms", LESS),
        Line("stalled_before", "before: disks that waited over 1 s, %", LESS),
        Line("rate_before", "before: I/Os a second; under the rate offered means overload", MORE),
        Line("efficiency", "before: I/Os per CPU-second", MORE),
        Line("lag_p999", "the benchmark's own lateness at p99.9, ms", LESS),
    ]


def lesser_fault(title):
    return [
        Line("longest_after", f"{title}: longest wait, ms", LESS, Goal(2000), short="max"),
        Line("p999_after", "durable-write p99.9, ms", LESS, short="p99.9"),
        Line("p999_growth", "that over p99.9 before", LESS, Goal(3), short="growth"),
        Line("repair", "back to three copies, s", LESS, short="repair"),
    ]


def one_disk_writes(title, figure, times_baseline):
    # All three copies share the one drive, so 80% of what it allows is a third of that for a guest.
    goals = Goal(times_baseline, "baseline", tmpfs=True), Goal(0.8 / 3, "drive", tmpfs=False)
    return [
        Line(figure, f"One disk, {title}", MORE, *goals, short={"rate": "iops", "mib": "MiB/s"}[figure]),
        Line("p99", "p99, ms", LESS),
        Line("drive", "bytes to drives for each written", LESS),
        Line("network", "bytes over the network for each written", LESS),
        Line("efficiency", "I/Os per CPU-second", MORE),
        Line("generator", "cores used by the benchmark; near 1, it is the limit", LESS),
    ]


def neighbour(title):
    return [
        Line("p99_after", f"Beside a disk that {title}: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 alone", LESS, Goal(2), short="growth"),
        Line("busy_alone", "the busy disk alone, I/Os a second", MORE, short="busy"),
        Line("busy_loses", "what it loses beside the quiet one, %", LESS, Goal(10), short="loses%"),
    ]


def takeover(title):
    return [
        Line("opened", f"A frozen gateway's 67 {title}: all open on another after, s", LESS, short="open"),
        Line("served", "all have served 32 requests and a flush after, s", LESS, Goal(5), short="served"),
    ]


def saturated(title, efficiency, rate):
    return [
        Line("rate", f"Twenty disks saturated, {title}: I/Os a second", MORE, Goal(rate, "ceph"), short="iops"),
        Line("efficiency", "I/Os per CPU-second", MORE, Goal(efficiency, "ceph"), short="per-cpu"),
    ]


def overload(title):
    return [
        Line("share", f"Offered twice its best rate of {title}: share of that rate, %", MORE, Goal(80), short="share%"),
        Line("best", "the best rate, I/Os a second", MORE, short="best"),
        Line("longest", "longest wait, ms", LESS, short="max"),
        Line("not_ok", "statuses that weren't ok", LESS, Goal(0), short="not-ok"),
        Line("epochs", "new epochs, as for a node marked down", LESS, Goal(0), short="epochs"),
        Line("p99_growth", "a light load's durable-write p99 10 s after, over that before", LESS, Goal(1.5), short="growth"),
    ]


COST = [
    Line("drive", "Recorded guests, until drained: bytes to drives for each written", LESS, Goal(4.5), short="drive"),
    Line("device", "the same as the drive counts them, with journals and other programs", LESS, short="device"),
    Line("network", "bytes over the network for each written", LESS, Goal(4), short="net"),
    Line("packets", "packets for each I/O, the guests' own included", LESS),
    Line("efficiency", "I/Os per CPU-second, all threads", MORE, Goal(6, "ceph"), short="per-cpu"),
]

LINES = {
    "host": main_number("Recorded guests on one gateway"),
    "aged": main_number("The same, aged and beyond the caches", Goal(1.5, "kelpie", row="host")),
    "bursts": main_number("Bursts of 512 on one gateway"),
    "freeze": main_number("Mixed sizes on five gateways"),
    "cost": [*COST, Line("rate", "I/Os a second; under the rate offered means overload", MORE)],
    "slow-drive": [
        Line("p99_after", "Another host's drive at 50 operations a second: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 before", LESS, Goal(1.5), short="growth"),
        Line("p999_after", "p99.9, ms", LESS, short="p99.9"),
        Line("read_p99_after", "read p99, ms", LESS),
        Line("longest_after", "longest wait, ms", LESS, Goal(2000), short="max"),
        Line("named", "whether the status names the drive", MORE, Goal(1), short="named"),
        Line("named_after", "after how long, s", LESS),
    ],
    "overload": overload("mixed sizes"),
    "overload-4k": overload("4 KiB"),
    "starved": [
        Line("p99_after", "Another host has a twentieth of a core: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 before", LESS, Goal(1.5), short="growth"),
        Line("p999_after", "p99.9, ms", LESS, short="p99.9"),
        Line("read_p99_after", "read p99, ms", LESS),
        Line("longest_after", "longest wait, ms", LESS, Goal(2000), short="max"),
        Line("named", "whether the status names the host", MORE, Goal(1), short="named"),
        Line("named_after", "after how long, s", LESS),
    ],
    "takeover": takeover("recorded guests"),
    "takeover-busy": takeover("saturated disks"),
    "boot": [
        Line("seconds", "Boot storm of 67 clones: until the last is done, s", LESS, short="s"),
        Line("opened", "of which opening them, s", LESS),
        Line("read_p99", "read p99, ms", LESS, short="read-p99"),
        Line("longest", "longest wait, ms", LESS),
    ],
    "read": [
        Line("median", "4 KiB uncached read at depth 1, median, ms", LESS, Goal(1, "baseline"), short="ms"),
        Line("hits", "found in the cache after all, %", LESS),
    ],
    "read-deep": [
        Line("rate", "4 KiB uncached reads at depth 128, a second", MORE, Goal(3, "baseline"), short="iops"),
        Line("hits", "found in the cache after all, %", LESS, short="hits%"),
    ],
    "read-cached": [Line("median", "4 KiB cached read at depth 1, median, ms", LESS, short="ms")],
    "write-flush": [Line("median", "4 KiB write and flush at depth 1, median, ms", LESS, Goal(1, "baseline"), short="ms")],
    "write-4k": one_disk_writes("4 KiB random writes at depth 128, a second", "rate", 5),
    "write-32k": one_disk_writes("32 KiB random writes at depth 128, MiB/s", "mib", 6),
    "write-32k-seq": one_disk_writes("32 KiB sequential writes at depth 128, MiB/s", "mib", 6),
    "write-1m": one_disk_writes("1 MiB sequential writes at depth 16, MiB/s", "mib", 4),
    "hot-disk": [Line("rate", "One disk at depth 16, durable writes a second", MORE, Goal(16000), short="iops")],
    "neighbour": neighbour("saturates with mixed sizes"),
    "neighbour-1m": neighbour("saturates with 1 MiB writes"),
    "4k": saturated("4 KiB mix", 15, 5),
    "mixed": saturated("mixed sizes", 5, 1.5),
    "seq-write": [Line("mib", "Twenty disks, 1 MiB sequential write, MiB/s", MORE, Goal(1, "ceph"), short="MiB/s")],
    "seq-read": [Line("mib", "Twenty disks, 1 MiB sequential read, MiB/s", MORE, Goal(1, "ceph"), short="MiB/s")],
    "memory": [],
    "slow": lesser_fault("One host at a tenth of its speed"),
    "pause": lesser_fault("One host frozen for 5 s"),
    "restart": lesser_fault("One host killed, and restarted after 2 s"),
    "second-failure": lesser_fault("A second host frozen as repair begins"),
    "snapshots": [
        Line("snapshot", "Snapshot under load: median, ms", LESS, Goal(100)),
        Line("snapshot_max", "longest of 20, ms", LESS, Goal(100), short="max"),
        Line("clone", "clone under load: median, ms", LESS, Goal(100)),
        Line("clone_max", "longest of 20, ms", LESS, Goal(100), short="clone-max"),
        Line("p99_after", "in the 5 s after snapshots of every disk: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 before", LESS, Goal(1.5), short="growth"),
    ],
    "first-writes": [
        Line("snapshot_sent", "First 4 KiB write after a snapshot: network, KiB", LESS, Goal(4095), short="sent"),
        Line("snapshot_space", "space, all copies, KiB", LESS, short="space"),
        Line("clone_sent", "in a clone: network, KiB", LESS),
        Line("clone_space", "in a clone: space, all copies, KiB", LESS),
    ],
    "long": [
        Line("p99", "Recorded guests for a long time: durable-write p99, ms", LESS, Goal(10), short="p99"),
        Line("p999", "p99.9, ms", LESS, Goal(50), short="p99.9"),
        Line("worst_p99", "the worst minute's p99, ms", LESS, short="worst-minute"),
        Line("worst_p999", "the worst minute's p99.9, ms", LESS, short="worst-minute99.9"),
        Line("longest", "longest wait, ms", LESS, Goal(2000), short="max"),
        *COST,
    ],
}

MEMORY = Line("memory", "Peak memory of the largest node beyond --cache-size, MiB", LESS, Goal(MEMORY_OVERHEAD_MIB),
              short="MiB-over-cache")
