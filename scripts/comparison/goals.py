"""What each row's figures mean, and the goals that Kelpie is held to."""

from collections.abc import Sequence
from dataclasses import dataclass

LESS, MORE = "<=", ">="
# What a node may use beyond --cache-size, as docs/internals/bounds.md derives it.
MEMORY_OVERHEAD_MIB = 512


@dataclass(frozen=True)
class Goal:
    """Kelpie's figure is no worse than `limit`, or than `limit` times that of the system `other`."""

    limit: float
    other: str | None = None
    # Whether it holds only on tmpfs, or only on a drive. None means on both.
    tmpfs: bool | None = None
    # If set, `other`'s figure is that of this row.
    row: str | None = None
    # If set, it holds only with links of this speed.
    gbit: int | None = None
    # If set, it holds only with `:drive`, or only without; and likewise with `:capped`.
    quartered: bool | None = None
    capped: bool | None = None


class Line:
    """`short` is its name in the summary, which leaves out those that have none."""

    def __init__(self, figure: str, title: str, better: str, *goals: Goal, short: str | None = None) -> None:
        self.figure, self.title, self.better, self.goals, self.short = figure, title, better, goals, short


def in_phases(figure: str, title: str, phases: Sequence[str] = ("before", "after", "copying")) -> list[Line]:
    return [Line(f"{figure}_{phase}", f"{phase}: {title}", LESS) for phase in phases]


ACCOUNT = [
    Line("capped", "whether the drives had their caps", MORE),
    Line("drive_bytes_before", "before: bytes to drives for each written", LESS, short="drive"),
    *in_phases("drive_bytes", "bytes to drives for each written", ["after"]),
    *in_phases("log_bytes", "of those, to log devices", ["before", "after"]),
    *in_phases("drive_kib", "KiB to drives for an I/O", ["before", "after"]),
    *in_phases("flushes", "drives' flushes for an I/O", ["before", "after"]),
    *in_phases("calls", "calls to other nodes for an I/O", ["before", "after"]),
    Line("hits_before", "before: look-ups that the gateways' caches answered, %", MORE),
    *in_phases("switches", "context switches for an I/O", ["before", "after"]),
    *in_phases("machine_cpu", "the whole machine's CPU for an I/O, with guests and kernel, µs", ["before", "after"]),
    Line("repair_began", "the host was given up, and copying began, after, s", LESS),
    Line("repair_half", "half of the hosts that fetched had finished after, s", LESS),
    Line("repair_90", "90% had after, s", LESS),
    Line("repair_last", "the last had after, s", LESS),
    Line("heirs", "hosts that fetched", MORE),
    Line("copied_mib", "what they fetched, MiB", LESS),
    Line("copy_limit", "the time that takes at the caps of links and drives, s", LESS),
    Line("last_heir_has", "what the last fetched, over the median host's", LESS),
    Line("copy_rate", "what a host fetched while the load lasted, MiB/s", MORE),
    *in_phases("cores_busy", "the nodes' share of their cores, %"),
    *in_phases("thread_busy", "the busiest thread's share of a core, %"),
    *in_phases("core_wait", "threads' waits for a core, over their time on one, %"),
    *in_phases("link_busy", "what hosts sent, over what their links carry, %"),
    *in_phases("link_peak", "the same in any host's busiest half second, %"),
    *in_phases("log_mib", "written to a log device, MiB/s"),
    *in_phases("log_queue", "requests in a log device, on average"),
    *in_phases("log_ms", "their mean time there, ms"),
    *in_phases("drive_mib", "written to a drive, MiB/s"),
    *in_phases("drive_queue", "requests in a drive, on average"),
    *in_phases("drive_ms", "their mean time there, ms"),
    *in_phases("guest_mean", "a read, write or flush's mean wait, ms"),
    *in_phases("node_mean", "of that, in its gateway, ms"),
    *in_phases("loop_delay", "how late a node's event loop is, on average, ms"),
    *in_phases("slow", "requests that took their gateway 10 ms or more, %"),
]

BREAKDOWNS = {
    "waits_for": "What requests waited for",
    "slow_waits_for": "What those of 10 ms or more waited for",
    "cpu_by": "CPU, by thread",
    "calls_by": "Calls, by kind",
}


def frozen_host(
    title: str,
    p99_goals: Sequence[Goal] = (),
    p999_goals: Sequence[Goal] = (),
    calm_goals: Sequence[Goal] = (),
    longest: Sequence[Goal] = (Goal(2000),),
) -> list[Line]:
    return [
        Line("p99_after", f"{title}, one host frozen: durable-write p99, ms", LESS, *p99_goals, short="p99"),
        Line("p999_after", "p99.9, ms", LESS, *p999_goals, short="p99.9"),
        Line("p99_growth", "p99 over that before", LESS, Goal(1.5)),
        Line("p999_growth", "p99.9 over that before", LESS, Goal(1.5)),
        Line("median_after", "median, ms", LESS),
        Line("calm_p99_after", "p99 of guests that aren't surging, ms", LESS, *calm_goals, short="calm"),
        Line("max_after", "the longest durable write, ms", LESS),
        Line("surging_after", "of the slowest 1%, those whose own guest was surging, %", MORE),
        Line("worst_p99_after", "the worst disk's p99, ms", LESS),
        Line("read_median_after", "read median, ms", LESS),
        Line("read_p99_after", "read p99, ms", LESS, short="read"),
        Line("read_p999_after", "read p99.9, ms", LESS),
        Line("read_max_after", "the longest read, ms", LESS),
        Line(
            "calm_read_p99_after",
            "small reads' p99, of guests that aren't surging, ms",
            LESS,
            Goal(0.2, "baseline", capped=True),
            short="calm-read",
        ),
        Line("longest_after", "longest wait, ms", LESS, *longest, short="max"),
        Line("stalled_after", "disks that waited over 1 s, %", LESS, short="1s%"),
        Line("repair", "back to three copies, s", LESS, Goal(1, "baseline"), short="repair"),
        Line("p99_before", "before the freeze: p99, ms", LESS, short="before"),
        Line("p999_before", "before: p99.9, ms", LESS),
        Line("median_before", "before: median, ms", LESS),
        Line("calm_p99_before", "before: p99 of guests that aren't surging, ms", LESS),
        Line("max_before", "before: the longest durable write, ms", LESS),
        Line("surging_before", "before: of the slowest 1%, those whose own guest was surging, %", MORE),
        Line("read_median_before", "before: read median, ms", LESS),
        Line("read_p99_before", "before: read p99, ms", LESS),
        Line("read_p999_before", "before: read p99.9, ms", LESS),
        Line("read_max_before", "before: the longest read, ms", LESS),
        Line("calm_read_p99_before", "before: small reads' p99, of guests that aren't surging, ms", LESS),
        Line("worst_p99_before", "before: the worst disk's p99, ms", LESS),
        Line("longest_before", "before: longest wait, ms", LESS),
        Line("stalled_before", "before: disks that waited over 1 s, %", LESS),
        Line("rate_before", "before: I/Os a second; under the rate offered means overload", MORE),
        Line("cpu", "before: CPU for an I/O, µs", LESS, Goal(0.6, "baseline"), short="cpu"),
        Line("cpu_less_rest", "the same, less what the cluster uses at rest, µs", LESS, Goal(0.6, "baseline")),
        Line("relay_cpu", "of which the relays', µs", LESS, short="relays"),
        Line("cpu_after", "after: CPU for an I/O, with repair's, µs", LESS),
        Line("gbit", "before: what a host sends, Gbit/s", LESS),
        Line("hosts_reporting", "before: hosts counted; the lost one isn't if it was behind", MORE),
        Line("drive_stall_before", "another program's longest sync before, ms", LESS),
        Line("drive_stall_after", "and after, ms", LESS),
        Line("core_stall_before", "its longest wait for a core before, ms", LESS),
        Line("core_stall_after", "and after, ms", LESS),
        Line("lag_p999", "the benchmark's own lateness at p99.9, ms", LESS),
        *ACCOUNT,
    ]


def one_gateway(title: str, *goals: Goal) -> list[Line]:
    return frozen_host(title, [Goal(3, "floor"), Goal(10), *goals], [Goal(3, "floor"), Goal(50), *goals])


def faster(times_baseline: float) -> list[Goal]:
    """For a rate. On a drive, it is to be no worse than it was, and twice Ceph's."""
    return [
        Goal(times_baseline, "baseline", tmpfs=True),
        Goal(1, "baseline", tmpfs=False),
        Goal(2, "ceph", tmpfs=False),
    ]


def misaligned(title: str) -> list[Line]:
    return [
        Line(
            "ratio",
            f"Misaligned {title} writes in order: rate over that of aligned ones",
            MORE,
            Goal(0.8),
            short="ratio",
        ),
        Line("mib", "MiB/s", MORE, short="MiB/s"),
        Line("aligned_mib", "aligned, MiB/s", MORE),
        Line("read_p99", "p99 of the reads among them, ms", LESS),
        Line("read_growth", "that over the same among aligned ones", LESS, Goal(1.5), short="reads"),
    ]


def lesser_fault(title: str) -> list[Line]:
    return [
        Line("longest_after", f"{title}: longest wait, ms", LESS, Goal(2000), short="max"),
        Line("p999_after", "durable-write p99.9, ms", LESS, short="p99.9"),
        Line("p999_growth", "that over p99.9 before", LESS, Goal(3), short="growth"),
        Line("repair", "back to three copies, s", LESS, short="repair"),
    ]


def one_disk_writes(title: str, figure: str, times_baseline: float = 1) -> list[Line]:
    # All three copies share the one drive, so 80% of what it allows is a third of that for a guest.
    goals = *faster(times_baseline), Goal(0.8 / 3, "drive", tmpfs=False)
    return [
        Line(figure, f"One disk, {title}", MORE, *goals, short={"rate": "iops", "mib": "MiB/s"}[figure]),
        Line("p99", "p99, ms", LESS),
        Line("drive", "bytes to drives for each written", LESS),
        Line("network", "bytes over the network for each written", LESS),
        Line("efficiency", "I/Os per CPU-second", MORE),
        Line("generator", "cores used by the benchmark; near 1, it is the limit", LESS),
        *BOUNDS,
    ]


def neighbour(title: str) -> list[Line]:
    return [
        Line("p99_after", f"Beside a disk that {title}: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 alone", LESS, Goal(2), short="growth"),
        Line("busy_alone", "the busy disk alone, I/Os a second", MORE),
        Line("busy_loses", "what it loses beside the quiet one, %", LESS, Goal(10), short="loses%"),
    ]


def takeover(title: str) -> list[Line]:
    return [
        Line("opened", f"A frozen gateway's 67 {title}: all open on another after, s", LESS, short="open"),
        Line("served", "all have served 32 requests and a flush after, s", LESS, Goal(5), short="served"),
    ]


def saturated(title: str, efficiency: float, rate: float) -> list[Line]:
    return [
        Line("rate", f"Twenty disks saturated, {title}: I/Os a second", MORE, Goal(rate, "ceph"), short="iops"),
        Line("efficiency", "I/Os per CPU-second", MORE, Goal(efficiency, "ceph"), short="per-cpu"),
    ]


def overload(title: str) -> list[Line]:
    return [
        Line("share", f"Offered twice its best rate of {title}: share of that rate, %", MORE, Goal(80), short="share%"),
        Line("best", "the best rate, I/Os a second", MORE, short="best"),
        Line("longest", "longest wait, ms", LESS, short="max"),
        Line("not_ok", "statuses that weren't ok", LESS, Goal(0), short="not-ok"),
        Line("epochs", "new epochs, as for a node marked down", LESS, Goal(0), short="epochs"),
        Line(
            "p99_growth",
            "a light load's durable-write p99 10 s after, over that before",
            LESS,
            Goal(1.5),
            short="growth",
        ),
    ]


BOUNDS = [
    Line("by_link", "I/Os a second that the link allows", MORE),
    Line("by_drive", "I/Os a second that the drive allows", MORE),
    Line("by_cores", "I/Os a second that the cores allow", MORE),
    Line("by_socket", "I/Os a second that a core for each disk's socket allows", MORE),
]

COST = [
    Line("drive", "Recorded guests, until drained: bytes to drives for each written", LESS, Goal(4), short="drive"),
    Line("device", "the same as the drive counts them, with journals and other programs", LESS, short="device"),
    Line("network", "bytes over the network for each written", LESS, Goal(4), short="net"),
    Line("packets", "packets for each I/O, the guests' own included", LESS),
    Line("efficiency", "I/Os per CPU-second, without relays", MORE, Goal(6, "ceph")),
    Line("cpu", "CPU for an I/O while the load lasts, µs", LESS, Goal(0.6, "baseline"), short="cpu"),
]

AS_FRESH = Goal(1.5, "kelpie", row="six-hosts")

LINES: dict[str, list[Line]] = {
    "six-hosts": frozen_host(
        "Six gateways of recorded guests",
        p99_goals=[
            Goal(10, gbit=10, quartered=False),
            Goal(1.5, "limit", gbit=3),
            Goal(0.7, "baseline", quartered=True, capped=False),
        ],
        p999_goals=[Goal(25, gbit=10, quartered=False)],
        calm_goals=[Goal(5, gbit=10, quartered=False), Goal(20, gbit=3)],
        longest=[Goal(2000), Goal(250, gbit=10, quartered=False)],
    ),
    "six-hosts-storms": frozen_host("The same off the grid, with storms", calm_goals=[Goal(5, gbit=10)]),
    "spread": frozen_host("Four gateways of large disks among many nodes"),
    "six-hosts-aged": frozen_host("The same for long, aged and beyond the caches", [AS_FRESH], [AS_FRESH]),
    "six-hosts-backups": [
        *frozen_host("The same while one host's disks are backed up", [AS_FRESH], [AS_FRESH]),
        Line("backup_rate", "backed up, MiB/s", MORE),
        Line("backups", "backups made", MORE),
        Line("backups_failed", "backups that failed", LESS),
    ],
    "host-4x": [
        Line("p99", "One gateway at four times its peak: durable-write p99, ms", LESS, Goal(40), short="p99"),
        Line("p999", "p99.9, ms", LESS, short="p99.9"),
        Line("read_p99", "read p99, ms", LESS),
        Line("kept_up", "I/Os answered by the end, %", MORE, Goal(99), short="done%"),
        Line("cpu", "CPU for an I/O, µs", LESS, short="cpu"),
    ],
    "misaligned-4k": misaligned("4 KiB"),
    "misaligned-64k": misaligned("64 KiB"),
    "twenty": [
        Line("rate", "Twenty disks on one gateway, 4 KiB mix: I/Os a second", MORE, *faster(1), short="iops"),
        Line("cpu", "CPU for an I/O, µs", LESS),
        *BOUNDS,
    ],
    "twenty-cores": [
        Line("growth", "The same: rate with eight cores for the gateway, over that with two", MORE, short="growth"),
        Line("rate_2", "with two, I/Os a second", MORE, short="two"),
        Line("rate_8", "with eight", MORE),
    ],
    "host": one_gateway("Recorded guests on one gateway"),
    "aged": one_gateway("The same, aged and beyond the caches", Goal(1.5, "kelpie", row="host")),
    "bursts": one_gateway("Bursts of 512 on one gateway"),
    "freeze": one_gateway("Mixed sizes on five gateways"),
    "freeze-after-blip": [
        Line("p99_after", "A host frozen 1 s after a blip: durable-write p99, ms", LESS, Goal(10), short="p99"),
        Line("p999_after", "p99.9, ms", LESS, Goal(25), short="p99.9"),
        Line("read_p999_after", "read p99.9, ms", LESS, Goal(25), short="read"),
        Line("longest_after", "longest wait, ms", LESS, Goal(250), short="max"),
        Line("longest_before", "longest wait for the switch's 1 s outage, ms", LESS, Goal(2000), short="blip"),
        Line("repair", "back to three copies, s", LESS, short="repair"),
    ],
    "dead-log-device": [
        Line("own_served", "A log device dies: whether its host's guests had no error", MORE, Goal(1), short="own"),
        Line("node_runs", "whether its node still runs", MORE, Goal(1)),
        Line("own_p99_before", "their durable-write p99 before, ms", LESS),
        Line("own_p99_after", "and after, ms", LESS, short="own-p99"),
        Line("own_p999_after", "their p99.9, ms", LESS),
        Line("own_longest_after", "their longest wait, ms", LESS, Goal(2000), short="own-max"),
        Line("p99_after", "other hosts' guests: durable-write p99, ms", LESS, short="p99"),
        Line("p99_growth", "that over p99 before", LESS, Goal(1.5), short="growth"),
        Line("p999_after", "p99.9, ms", LESS),
        Line("longest_after", "longest wait, ms", LESS, Goal(250), short="max"),
    ],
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
        Line("rate", "4 KiB uncached reads at depth 128, a second", MORE, *faster(1.6), short="iops"),
        *BOUNDS,
        Line("hits", "found in the cache after all, %", LESS),
    ],
    "read-cached": [Line("median", "4 KiB cached read at depth 1, median, ms", LESS, short="ms")],
    "write-flush": [
        Line(
            "median",
            "4 KiB write and flush at depth 1, median, ms",
            LESS,
            Goal(1, "baseline", tmpfs=True),
            Goal(0.65, "baseline", tmpfs=False),
            Goal(0.5, "ceph", tmpfs=False),
            short="ms",
        )
    ],
    "write-4k": one_disk_writes("4 KiB random writes at depth 128, a second", "rate", 1.8),
    "write-32k": one_disk_writes("32 KiB random writes at depth 128, MiB/s", "mib"),
    "write-32k-seq": one_disk_writes("32 KiB sequential writes at depth 128, MiB/s", "mib"),
    "write-1m": one_disk_writes("1 MiB sequential writes at depth 16, MiB/s", "mib", 1.5),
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

MEMORY = Line(
    "memory",
    "Peak memory of the largest node beyond --cache-size, MiB",
    LESS,
    Goal(MEMORY_OVERHEAD_MIB),
    short="MiB-over-cache",
)
