"""What a Kelpie cluster did for each I/O, and where its time went, by its nodes' counters and the kernel's.

A thread samples every host all through a load. Each figure is the difference between two of those samples.
"""

import contextlib
import itertools
import math
import re
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from . import machine
from .clusters import Kelpie, scrape
from .machine import MIB, Counters, Json

PAUSE_SECONDS = 0.5
TICKS_PER_SECOND = 10
# Fields of a device's `stat` in sysfs. Times are the sums of its requests' own, in ms.
DEVICE_FIELDS = {"reads": 0, "read_ms": 3, "writes": 4, "sectors": 6, "write_ms": 7, "flushes": 15}
COPIED = "recovery_copied_bytes_total"
# A host's repair has ended once it has this share of all that it will fetch. Audits fetch crumbs at any time.
REPAIRED_SHARE = 0.99
# A breakdown leaves out smaller shares.
SHOWN_PERCENT_MIN = 1


@dataclass(frozen=True)
class Sample:
    unix: float
    hosts: dict[int, Counters]
    # By role and name, so that a device which hosts share counts once.
    devices: dict[tuple[str, str], Counters]
    machine_cpu: float


def of_threads(pid: int) -> Counters:
    """Seconds that each thread has run, and has waited for a core, and its turns on one."""
    counted: Counters = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            ran, waited, turns = map(int, (task / "schedstat").read_text().split())
            name = re.sub(r"^kelpie-|[-\d]+$", "", (task / "comm").read_text().strip())
            for what, value in ("ran", ran / 1e9), ("waited", waited / 1e9), ("turns", turns):
                counted[f"{what} {name} {task.name}"] = value
    return counted


def sample(cluster: Kelpie, hosts: range) -> Sample:
    began = time.time()
    of_hosts, devices = {}, {}
    for host in hosts:
        pid = cluster.nodes[host].pid
        of_hosts[host] = scrape(cluster.api(host)) | of_threads(pid) | {"cpu": machine.cpu_seconds(pid)}
        of_hosts[host] |= {"sent": cluster.hosts.sent_by(host), "unix": time.time()}
        for role, folder in cluster.storage(host).items():
            if device := machine.drive_of(folder):
                fields = (device / "stat").read_text().split()
                devices[role, device.name] = {name: float(fields[at]) for name, at in DEVICE_FIELDS.items()}
    # The gateways are read first, and do the most.
    return Sample(began, of_hosts, devices, machine.machine_cpu_seconds())


@contextlib.contextmanager
def sampling(cluster: Kelpie, start: float, last_host_until: float) -> Iterator[list[Sample]]:
    """Yields a list that has the samples, from the Unix time `start` on, once the block has ended."""
    taken: list[Sample] = []
    is_over = threading.Event()

    def work() -> None:
        is_over.wait(start - time.time())
        while not is_over.is_set():
            taken.append(sample(cluster, range(cluster.size - (time.time() > last_host_until))))
            is_over.wait(PAUSE_SECONDS)

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(work)
        try:
            yield taken
        finally:
            is_over.set()
        job.result()


def change(earlier: Counters, later: Counters) -> Counters:
    """A thread or a label that is new counts from nothing."""
    return {name: value - earlier.get(name, 0) for name, value in later.items()}


def ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def shares(amounts: Mapping[str, float]) -> dict[str, float]:
    """In percent, the largest first."""
    whole = sum(amounts.values()) or math.inf
    ranked = sorted(((100 * amount / whole, name) for name, amount in amounts.items()), reverse=True)
    return {name: round(percent) for percent, name in ranked if percent >= SHOWN_PERCENT_MIN}


class Stretch:
    """From the first of some samples to the last, for the hosts that are in both."""

    def __init__(self, samples: list[Sample]) -> None:
        first, last = samples[0], samples[-1]
        self.samples, self.began, self.ended = samples, first.unix, last.unix
        self.seconds, self.machine_cpu = last.unix - first.unix, last.machine_cpu - first.machine_cpu
        self.hosts = {host: change(first.hosts[host], counted) for host, counted in last.hosts.items()}
        self.devices = {key: change(first.devices[key], counted) for key, counted in last.devices.items()}

    def total(self, name: str) -> float:
        return sum(counted.get(name, 0) for counted in self.hosts.values())

    def by_label(self, pattern: str) -> Counters:
        """Sums over all hosts, by the pattern's group."""
        sums: Counters = defaultdict(float)
        for counted in self.hosts.values():
            for name, value in counted.items():
                if found := re.match(pattern, name):
                    sums[found[1]] += value
        return sums

    def on_devices(self, name: str, role: str | None = None) -> float:
        return sum(counted[name] for (its, _), counted in self.devices.items() if role in (None, its))

    def in_report(self, report: Json, name: str) -> float:
        """The guests' own count."""
        first, last = (round((at - report["started_unix"]) * TICKS_PER_SECOND) for at in (self.began, self.ended))
        return float(sum(tick[name] for tick in report["timeline"][first:last]))

    def peak_sent(self) -> float:
        """The most bytes a second that any host sent between two samples."""
        steps = (Stretch(list(pair)).hosts.values() for pair in itertools.pairwise(self.samples))
        return max(step["sent"] / step["unix"] for step in itertools.chain(*steps))


def costs(stretch: Stretch, ios: float) -> Json:
    written, hits = stretch.total("guest_written_bytes_total"), stretch.total("cache_hits_total")
    calls = stretch.by_label(r'peer_calls_total\{kind="(\w+)"')
    return {
        "machine_cpu": 1e6 * stretch.machine_cpu / ios,
        "drive_bytes": ratio(512 * stretch.on_devices("sectors"), written) or None,
        "log_bytes": ratio(512 * stretch.on_devices("sectors", "log"), written) or None,
        "drive_kib": stretch.on_devices("sectors") / 2 / ios or None,
        "flushes": stretch.on_devices("flushes") / ios or None,
        "calls": sum(calls.values()) / ios,
        "calls_by": shares(calls),
        "hits": ratio(100 * hits, hits + stretch.total("cache_misses_total")),
        "switches": sum(stretch.by_label(r"turns (\S*)").values()) / ios,
    }


def hosts_time(stretch: Stretch, cluster: Kelpie) -> Json:
    """How busy the hosts were. Shares are in percent."""
    seconds, hosts = stretch.seconds, stretch.hosts
    cores = set(itertools.chain(*map(cluster.hosts.cores_of, hosts)))
    threads = [ran for counted in hosts.values() for name, ran in counted.items() if name.startswith("ran ")]
    ran, waited = stretch.by_label(r"ran (\S*)"), stretch.by_label(r"waited (\S*)")
    link = cluster.setup.link
    figures = {
        "cores_busy": 100 * stretch.total("cpu") / seconds / len(cores),
        "thread_busy": 100 * max(threads) / seconds,
        "core_wait": 100 * sum(waited.values()) / sum(ran.values()),
        "cpu_by": shares(ran),
        "link_busy": ratio(100 * stretch.total("sent") / seconds / len(hosts), link),
        "link_peak": ratio(100 * stretch.peak_sent(), link),
    }
    for role in "log", "drive":
        if count := sum(its == role for its, _ in stretch.devices):
            on = {name: stretch.on_devices(name, role) for name in DEVICE_FIELDS}
            # The kernel counts a request to flush among the writes, with its time.
            figures[f"{role}_queue"] = (on["read_ms"] + on["write_ms"]) / 1000 / seconds / count
            figures[f"{role}_ms"] = ratio(on["read_ms"] + on["write_ms"], on["reads"] + on["writes"])
            figures[f"{role}_mib"] = 512 * on["sectors"] / MIB / seconds / count
    return figures


def requests_time(stretch: Stretch, report: Json) -> Json:
    """What reads, writes and flushes waited for, as their gateways label it."""
    of_all = stretch.by_label(r'request_seconds_total\{wait="(\w+)"')
    of_slow = stretch.by_label(r'slow_request_seconds_total\{wait="(\w+)"')
    requests = sum(stretch.by_label(r'guest_wait_seconds_count\{op="(\w+)"').values())
    delays = (stretch.total(f"event_loop_delay_seconds_{part}") for part in ("sum", "count"))
    return {
        "guest_mean": ratio(stretch.in_report(report, "wait_total_us") / 1000, stretch.in_report(report, "due")),
        "node_mean": ratio(1000 * sum(of_all.values()), requests),
        "waits_for": shares(of_all),
        "slow": ratio(100 * stretch.total("slow_requests_total"), requests),
        "slow_waits_for": shares(of_slow),
        "loop_delay": ratio(1000 * next(delays), next(delays)),
    }


def repair(samples: list[Sample], cluster: Kelpie, report: Json, fault: float) -> Json:
    """When the hosts that fetched anything had finished, in seconds from the fault."""
    copied = {host: used[COPIED] for host, used in Stretch(samples).hosts.items() if used.get(COPIED)}
    if not copied:
        return {}

    def end_of(host: int) -> int:
        wanted = samples[0].hosts[host][COPIED] + REPAIRED_SHARE * copied[host]
        return next(at for at, one in enumerate(samples) if one.hosts[host][COPIED] >= wanted)

    # The last sample in which the host was down, but not yet out. A little is copied before that too.
    began = max((at for at, one in enumerate(samples) if one.hosts[0]["nodes_down"]), default=0)
    ends = sorted((end_of(host), copied[host]) for host in copied)
    half, most, last = (ends[math.ceil(share * len(ends)) - 1][0] for share in (0.5, 0.9, 1))
    whole = sum(copied.values())
    figures = {
        "repair_began": samples[began].unix - fault,
        "repair_half": samples[half].unix - fault,
        "repair_90": samples[most].unix - fault,
        "repair_last": samples[last].unix - fault,
        "heirs": len(copied),
        "copied_mib": whole / MIB,
        "last_heir_has": ends[-1][1] / statistics.median(copied.values()),
        "copy_limit": cluster.setup.seconds_to_copy(whole, cluster.size - 1),
    }
    loaded = [one for one in samples[began : most + 1] if one.unix <= fault + report["after"]["seconds"]]
    if len(loaded) < 2:
        return figures
    stretch = Stretch(loaded)
    figures["copy_rate"] = stretch.total(COPIED) / MIB / stretch.seconds / len(copied)
    meanwhile = hosts_time(stretch, cluster) | requests_time(stretch, report)
    return figures | {f"{name}_copying": value for name, value in meanwhile.items()}


def figures(samples: list[Sample], cluster: Kelpie, report: Json, unreported: float = 0) -> Json:
    """`unreported` is the I/Os before the fault that the report lacks, over those that it has."""
    fault = report["started_unix"] + report["before"]["seconds"]
    end = fault + report["after"]["seconds"]
    before = [one for one in samples if len(one.hosts) == cluster.size]
    since = [one for one in samples if one.unix >= fault]
    found: Json = repair(since, cluster, report, fault)
    for side, taken in ("before", before), ("after", [one for one in since if one.unix <= end]):
        if len(taken) > 1:
            stretch = Stretch(taken)
            ios = max(1, stretch.in_report(report, "ios") * (1 + unreported * (side == "before")))
            of_side = costs(stretch, ios) | hosts_time(stretch, cluster) | requests_time(stretch, report)
            found |= {f"{name}_{side}": value for name, value in of_side.items()}
    return found
