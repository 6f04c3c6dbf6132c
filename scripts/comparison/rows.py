"""The experiments that harm no host. Each takes a `Trial` and returns its figures, which `goals.py` describes."""

import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from . import machine
from .clusters import Drive, Kelpie
from .faults import before_and_after, longest_wait
from .hosts import NODES
from .machine import Failure, Json, call, wait_until
from .trial import NAMES, Trial, duration

SLOT_BYTES = 4 << 20
BOOT_CLONES = 67
# About 100 MiB.
BOOT_REQUESTS = 4000
# Well inside the gateway's cache.
CACHED_SPAN = "4M"


def reads(depth: int, span: str | None = None) -> Callable[[Trial], Json]:
    """4 KiB at random from one disk, or from its first `span`."""

    def row(trial: Trial) -> Json:
        cluster = trial.cluster
        if isinstance(cluster, Drive):
            return dict(zip(("rate", "median"), cluster.measure("read", 4, depth, trial.seconds(4)), strict=True))
        uris, flags = trial.solo(), ["--span", span] if span else []

        def look_ups() -> list[float]:
            return [
                cluster.metric(f"cache_{kind}_total") if isinstance(cluster, Kelpie) else 0
                for kind in ("hits", "misses")
            ]

        earlier = look_ups()
        phase = trial.closed_loop(uris, "read", depth, 6, 1, *flags)["before"]
        hits, misses = (now - then for then, now in zip(earlier, look_ups(), strict=True))
        share = 100 * hits / (hits + misses) if hits + misses else None
        return {"rate": phase["ios_per_second"], "median": phase["read"]["p50_ms"], "hits": share}

    return row


def writes(mix: str, kib: int, depth: int) -> Callable[[Trial], Json]:
    """As fast as one disk takes them, with no flushes. Each is durable when answered."""

    def row(trial: Trial) -> Json:
        if isinstance(trial.cluster, Drive):
            rate, _ = trial.cluster.measure(mix, kib, depth, trial.seconds(4))
            return {"rate": rate, "mib": rate * kib / 1024}
        uris, counted = trial.solo(), trial.cluster.counters()
        report = trial.closed_loop(uris, mix, depth, 8, 2, "--request-size", f"{kib}K", "--no-flushes")
        phase = report["before"]
        figures = {"rate": phase["ios_per_second"], "mib": phase["mib_per_second"], "p99": phase["write"]["p99_ms"]}
        return figures | trial.cost_since(counted, report) | {"generator": report["own_cpu_seconds"] / phase["seconds"]}

    return row


def write_flush(trial: Trial) -> Json:
    return {"median": trial.closed_loop(trial.solo(), "write-flush", 1, 6, 1)["before"]["durable_write"]["p50_ms"]}


def hot_disk(trial: Trial) -> Json:
    phase = trial.closed_loop(trial.solo(), "write-flush", 16, 10, 2)["before"]
    return {"rate": phase["durable_write"]["count"] / phase["seconds"]}


def saturate(mix: str) -> Callable[[Trial], Json]:
    def row(trial: Trial) -> Json:
        phase = trial.closed_loop(trial.many(), mix, 16, 20, 5)["before"]
        return {"rate": phase["ios_per_second"], "efficiency": phase["ios_per_cpu_second"]}

    return row


def twenty_disks(trial: Trial) -> Json:
    phase = trial.closed_loop(trial.many(spared=NODES - 1), "4k", 16, 6, 2)["before"]
    return {"rate": phase["ios_per_second"], "cpu": 1e6 / phase["ios_per_cpu_second"]}


def gateway_cores(trial: Trial) -> Json:
    """`twenty_disks`, with the gateway's threads held to two cores and then to eight, and the other nodes off those."""
    gateway, *others = trial.cluster.node_pids()
    cores, rates = sorted(os.sched_getaffinity(0)), {}
    if len(cores) <= 8 or trial.cluster.setup.gbit:
        raise Failure("this row takes over eight cores, and no capped links")
    try:
        for pid in others:
            machine.confine(pid, cores[8:])
        for count in 2, 8:
            machine.confine(gateway, cores[:count])
            rates[f"rate_{count}"] = twenty_disks(trial)["rate"]
            trial.drain()
    finally:
        for pid in gateway, *others:
            machine.confine(pid, cores)
    return rates | {"growth": rates["rate_8"] / rates["rate_2"]}


def misaligned(kib: int) -> Callable[[Trial], Json]:
    """Writes in order, with a few reads from anywhere: aligned, and then as from a partition at sector 63."""

    def row(trial: Trial) -> Json:
        uris = trial.disks(["sectors"], trial.options.disk_mib)

        def run(offset: int) -> Json:
            flags = ["--prefill", "--misalign", offset, "--request-size", f"{kib}K", "--no-flushes"]
            phase: Json = trial.closed_loop(uris, "append", 32, 3, 1, *flags, file=f"offset-{offset}")["before"]
            trial.cluster.settle()
            return phase

        aligned, shifted = run(0), run(63 * 512 % 4096)
        return {
            "mib": shifted["mib_per_second"],
            "aligned_mib": aligned["mib_per_second"],
            "ratio": shifted["mib_per_second"] / aligned["mib_per_second"],
            "read_p99": shifted["read"]["p99_ms"],
            "read_growth": shifted["read"]["p99_ms"] / aligned["read"]["p99_ms"],
        }

    return row


def fast_host(speed: int) -> Callable[[Trial], Json]:
    """Two laps of one host's recorded guests, played so many times as fast, with no fault."""

    def row(trial: Trial) -> Json:
        guests = replace(trial.one_host(trial.seconds(60 / speed)), speed=speed, span_mib=trial.options.small_span_mib)
        with trial.host_load(guests) as (report, _):
            pass
        phase, waits = report["before"], report["before"]["durable_write"]
        # Waits are counted however late they end, and I/Os only if they end in time.
        kept_up = 100 * phase["ios"] / (phase["read"]["count"] + phase["write"]["count"])
        tails = {"p99": waits["p99_ms"], "p999": waits["p999_ms"], "read_p99": phase["read"]["p99_ms"]}
        return {"kept_up": kept_up, **tails, **report["cpu"]}

    return row


def stream(mix: str) -> Callable[[Trial], Json]:
    return lambda trial: {"mib": trial.closed_loop(trial.many(), mix, 4, 12, 3)["before"]["mib_per_second"]}


def neighbour(mix: str, depth: int) -> Callable[[Trial], Json]:
    """A quiet disk and a saturating one on one gateway: the quiet one alone, then both.

    The busy one runs alone before and after that, since a disk's speed changes as it is written.
    """

    def row(trial: Trial) -> Json:
        quiet, busy = trial.disks(["quiet"], trial.options.disk_mib), trial.solo()

        def busy_rate(file: str) -> float:
            return float(trial.closed_loop(busy, mix, depth, 8, 1, file=file)["before"]["ios_per_second"])

        earlier = busy_rate("busy-before")
        trial.drain()
        flags, seconds = ["--mix", "4k", "--rate", 300], trial.seconds(8)
        with trial.marked_load(quiet, flags, seconds, seconds + trial.seconds(1)) as (report, note):
            note("a neighbour saturates")
            beside = busy_rate("busy-beside")
        trial.drain()
        alone = (earlier + busy_rate("busy-after")) / 2
        return before_and_after(report) | {"busy_alone": alone, "busy_loses": 100 * (1 - beside / alone)}

    return row


def cost(trial: Trial) -> Json:
    """One lap of the recorded host with no fault, from a drained cluster to a drained one."""
    with trial.host_load(trial.one_host(trial.seconds(30))) as (report, _):
        pass
    figures = trial.cost_since(trial.counted_when_ready, report)
    return {**figures, **report["cpu"], "rate": report["before"]["ios_per_second"]}


def long_run(trial: Trial) -> Json:
    """The recorded host for half an hour, with no fault."""
    cluster, minute, minutes = trial.cluster, trial.seconds(60), trial.options.minutes
    memory: list[float] = []
    space: list[float] = []
    guests = replace(trial.one_host(minutes * minute), flags=["--interval", duration(minute)])
    with trial.recorded([guests], trial.seconds(5)) as ([process], start):
        while len(memory) < minutes and process.poll() is None:
            machine.sleep_until(start + (len(memory) + 1) * minute)
            memory.append(max(machine.proc_field(pid, "status", "VmRSS") for pid in cluster.node_pids()) / 1024)
            space.append(machine.space_mib(cluster.folder) / 1024)
        report = trial.finish(process, 0, guests.name)
    phase, waits = report["before"], [interval["durable_write"] for interval in report["intervals"]]
    p99s, p999s = ([wait[tail] for wait in waits] for tail in ("p99_ms", "p999_ms"))
    return trial.cost_since(trial.counted_when_ready, report) | {
        "p99": phase["durable_write"]["p99_ms"],
        "p999": phase["durable_write"]["p999_ms"],
        "longest": longest_wait(phase),
        "worst_p99": max(p99s),
        "worst_p999": max(p999s),
        "by_minute": {"p99, ms": p99s, "p99.9, ms": p999s, "largest node, MiB": memory, "space, GiB": space},
    }


def boot_storm(trial: Trial) -> Json:
    """Clones of one image all start at once, on a gateway that has read none of it."""
    cluster, names = trial.replicated, [f"clone{index}" for index in range(BOOT_CLONES)]
    trial.disks(["golden"], min(1024, trial.options.solo_mib))
    cluster.snapshot("golden@base")
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(lambda name: cluster.clone("golden@base", name), names))
    uris = [cluster.uri(name, gateway=1) for name in names]
    trial.drain()
    requests = round(BOOT_REQUESTS * trial.options.scale)
    report = trial.batch(uris, ["--prefilled", "--mix", "boot", "--requests", requests, "--depth", 4, "--threads", 8])
    phase = report["before"]
    return {
        "seconds": report["attach_seconds"] + phase["seconds"],
        "opened": report["attach_seconds"],
        "read_p99": phase["read"]["p99_ms"],
        "longest": longest_wait(phase),
    }


def memory(trial: Trial) -> Json:
    """Deep queues on twenty disks of one gateway. Every row reports its peak memory, so this has no figures."""
    uris = trial.many(spared=NODES - 1)
    for mix, depth in ("seq-write", 32), ("seq-read", 32), ("write", 128), ("mixed", 128):
        trial.closed_loop(uris, mix, depth, 4, 1, file=mix)
    return {}


def snapshots(trial: Trial) -> Json:
    cluster = trial.kelpie

    def timed_ms(*words: object) -> float:
        began = time.monotonic()
        cluster.command(*words)
        return 1000 * (time.monotonic() - began)

    with trial.marked_load(trial.many(), trial.peak_load, trial.seconds(8), 5) as (report, note):
        note("a snapshot of each disk in turn")
        snapshot_ms = [timed_ms("snapshot", "create", f"{name}@s") for name in NAMES]
        note("done")
    with trial.load(trial.many(), trial.peak_load, 4, 0, "cloning"):
        time.sleep(1)
        clone_ms = [timed_ms("disk", "clone", f"{name}@s", f"{name}-clone") for name in NAMES]
    for name in NAMES:
        cluster.command("disk", "delete", f"{name}-clone")
        cluster.command("snapshot", "delete", f"{name}@s")
    return before_and_after(report) | {
        "snapshot": statistics.median(snapshot_ms),
        "snapshot_max": max(snapshot_ms),
        "clone": statistics.median(clone_ms),
        "clone_max": max(clone_ms),
    }


def first_writes(trial: Trial) -> Json:
    """One 4 KiB write into each full slot of a disk that was just snapshotted, and of a clone."""
    cluster, slots = trial.kelpie, trial.options.disk_mib * 2**20 // SLOT_BYTES

    def at_rest() -> tuple[float, ...]:
        def unchanging() -> bool:
            used = cluster.metric("used_bytes")
            time.sleep(2)
            return cluster.metric("used_bytes") == used

        cluster.settle()
        wait_until(unchanging, "the space in use to stop changing", 120)
        return time.monotonic(), cluster.metric("peer_sent_bytes_total"), cluster.metric("used_bytes")

    def change(since: tuple[float, ...]) -> tuple[tuple[float, ...], list[float]]:
        now = at_rest()
        return now, [later - earlier for earlier, later in zip(since, now, strict=True)]

    trial.disks(["image"], trial.options.disk_mib)
    cluster.release("image")
    cluster.command("snapshot", "create", "image@s")
    cluster.command("disk", "clone", "image@s", "copy")
    # Idle nodes talk too, and that is taken off.
    last, (idle_seconds, idle_sent, _) = change(at_rest())
    writes = [word for slot in range(slots) for word in ("-c", f"write {slot * SLOT_BYTES} 4k")]
    figures = {}
    for kind, disk in ("snapshot", "image"), ("clone", "copy"):
        call("qemu-io", "--format", "raw", *writes, cluster.url(disk))
        last, (seconds, sent, used) = change(last)
        figures[f"{kind}_sent"] = (sent - idle_sent * seconds / idle_seconds) / slots / 1024
        figures[f"{kind}_space"] = used / slots / 1024
    cluster.command("disk", "delete", "copy")
    cluster.command("disk", "delete", "image", "--with-snapshots")
    return figures
