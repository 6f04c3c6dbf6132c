"""The rows in which a host is harmed half-way through a load."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from . import machine, stalls
from .clusters import REPAIR_AFTER_SECONDS, Cluster, Kelpie, Replicated, host_disks
from .hosts import NODES, Switched
from .machine import Failure, Json, wait_until
from .trial import Note, Trial

REPAIR_PATIENCE_SECONDS = 300
SLOW_DRIVE_OPERATIONS = 50
SATURATED_DISK_MIB = 32
# The switch is out for so long, and then works for so long before the fault.
BLIP_SECONDS, RESPITE_SECONDS = 1, 1

MarkedLoad = contextlib.AbstractContextManager[tuple[Json, Note]]


def longest_wait(phase: Json) -> float:
    return max(float(phase[kind]["max_ms"]) for kind in ("durable_write", "read", "write", "flush"))


def surging_share(phase: Json) -> float | None:
    """Of the slowest 1% of durable writes, the percentage whose own guest was surging."""
    floor_us = 1000 * phase["durable_write"]["p99_ms"]
    slowest, calm = (
        sum(count for wait_us, count in phase[kind]["histogram_us"] if wait_us >= floor_us)
        for kind in ("durable_write", "calm_durable_write")
    )
    return 100 * (1 - calm / slowest) if slowest and phase["calm_durable_write"]["count"] else None


def before_and_after(report: Json) -> Json:
    figures: Json = {}
    for side in ("before", "after"):
        phase = report[side]
        figures |= {
            f"rate_{side}": phase["ios"] / phase["seconds"],
            f"p99_{side}": phase["durable_write"]["p99_ms"],
            f"p999_{side}": phase["durable_write"]["p999_ms"],
            f"longest_{side}": longest_wait(phase),
            f"worst_p99_{side}": (phase["worst_disk"] or {}).get("p99_ms"),
            f"calm_p99_{side}": phase["calm_durable_write"]["p99_ms"] or None,
            f"median_{side}": phase["durable_write"]["p50_ms"],
            f"max_{side}": phase["durable_write"]["max_ms"],
            f"surging_{side}": surging_share(phase),
            f"calm_read_p99_{side}": phase["calm_read"]["p99_ms"] or None,
            f"read_median_{side}": phase["read"]["p50_ms"],
            f"read_max_{side}": phase["read"]["max_ms"],
            f"read_p999_{side}": phase["read"]["p999_ms"],
            f"read_p99_{side}": phase["read"]["p99_ms"],
            f"stalled_{side}": 100 * phase["share_of_disks_over_1s"],
        }
    for tail in ("p99", "p999"):
        figures[f"{tail}_growth"] = figures[f"{tail}_after"] / figures[f"{tail}_before"]
    return figures | {"lag_p999": report["lag"]["p999_ms"]}


class Fault:
    """The middle of a fault row, for a function that harms hosts."""

    def __init__(self, cluster: Replicated, pids: list[int], note: Note, seconds: float) -> None:
        self.cluster, self.pids, self.note = cluster, pids, note
        self.began = time.time()
        self.end = self.began + seconds

    def signal(self, number: int, label: str, node: int = -1) -> None:
        os.kill(self.pids[node], number)
        self.note(label)

    def seconds_to_three_copies(self, lost: int, harming: threading.Thread) -> float:
        """From the first harm to the last return to health with `lost` hosts out; zero if health never left."""
        healthy_since: float | None = self.began
        while time.time() < self.began + REPAIR_PATIENCE_SECONDS:
            whole, out = self.cluster.health()
            if not whole or out < lost:
                healthy_since = None
            elif healthy_since is None:
                healthy_since = time.time()
                self.note("three copies")
            if healthy_since is not None and time.time() > self.end and not harming.is_alive():
                return healthy_since - self.began
            time.sleep(self.cluster.poll_seconds)
        raise Failure(f"not back to three copies after {REPAIR_PATIENCE_SECONDS} s")


def even_load(trial: Trial, lost: int, before: float, after: float) -> MarkedLoad:
    return trial.marked_load(trial.many(spared=max(1, lost)), trial.peak_load, before, after)


@contextlib.contextmanager
def load_with_a_blip(trial: Trial, lost: int, before: float, after: float) -> Iterator[tuple[Json, Note]]:
    """`even_load`, with an outage of the switch that ends just before the mark."""
    hosts, uris = trial.cluster.hosts, trial.many(spared=max(1, lost))
    assert isinstance(hosts, Switched), "the plan gives this row links"

    def blip(mark: float) -> None:
        machine.sleep_until(mark - RESPITE_SECONDS - BLIP_SECONDS)
        hosts.set_forwarding(False)
        machine.sleep_until(mark - RESPITE_SECONDS)
        hosts.set_forwarding(True)

    with trial.marked_load(uris, trial.peak_load, before + BLIP_SECONDS + RESPITE_SECONDS, after, blip) as marked:
        yield marked


def bursty_load(trial: Trial, lost: int, before: float, after: float) -> MarkedLoad:
    flags = [*trial.peak_load, "--disk-skew", 2, "--burst", 512, "--seed", trial.seed]
    return trial.marked_load(trial.many(spared=NODES - 1), flags, before, after)


def recorded_load(trial: Trial, lost: int, before: float, after: float) -> MarkedLoad:
    return trial.marked_host_load(before, after)


def aged_load(trial: Trial, lost: int, before: float, after: float) -> MarkedLoad:
    return trial.marked_host_load(before, after, trial.options.age)


def suffer(fault: Fault, harm: Callable[[Fault], None], lost: int) -> float:
    """Runs `harm` on its own thread, and returns the seconds until there are three copies again."""
    errors: list[Exception] = []

    def do_harm() -> None:
        try:
            harm(fault)
        except (Failure, OSError) as error:
            errors.append(error)

    harming = threading.Thread(target=do_harm, daemon=True)
    harming.start()
    repair_seconds = fault.seconds_to_three_copies(lost, harming)
    if errors:
        raise Failure(errors[0])
    return repair_seconds


def fault_row(
    harm: Callable[[Fault], None],
    before: float,
    after: float,
    lost: int = 0,
    load: Callable[[Trial, int, float, float], MarkedLoad] = even_load,
) -> Callable[[Trial], Json]:
    """`harm` runs from the mark on, and leaves `lost` hosts frozen. The yardsticks are spared it."""

    def row(trial: Trial) -> Json:
        cluster, pids = trial.cluster, trial.cluster.node_pids()
        # Failure detection takes as long in a short run as in a full one.
        seconds_after = max(trial.seconds(after), 2 * REPAIR_AFTER_SECONDS)
        figures = {}
        with (
            stalls.probing(cluster.folder.parent) as probed,
            load(trial, lost, trial.seconds(before), seconds_after) as (report, note),
        ):
            if isinstance(cluster, Replicated):
                figures["repair"] = suffer(Fault(cluster, pids, note, seconds_after), harm, lost)
        cpu = report.get("cpu") or {"cpu": 1e6 / report["before"]["ios_per_cpu_second"]}
        return {**figures, **before_and_after(report), **stalls.longest(probed, report), **cpu}

    return row


def freeze(fault: Fault) -> None:
    fault.signal(signal.SIGSTOP, "a host freezes")


def slow_down(fault: Fault) -> None:
    fault.note("a host slows to a tenth")
    while time.time() < fault.end:
        os.kill(fault.pids[-1], signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(fault.pids[-1], signal.SIGCONT)
        time.sleep(0.01)


def pause(fault: Fault) -> None:
    freeze(fault)
    time.sleep(5)
    fault.signal(signal.SIGCONT, "it wakes")


def restart(fault: Fault) -> None:
    fault.signal(signal.SIGKILL, "a host crashes")
    time.sleep(2)
    assert isinstance(fault.cluster, Kelpie), "the plan gives this row only to Kelpies"
    fault.cluster.start_node(NODES - 1)
    fault.note("it restarts")


def freeze_two(fault: Fault) -> None:
    freeze(fault)
    wait_until(lambda: fault.cluster.health()[1] > 0, "the first host to be out", 120)
    fault.signal(signal.SIGSTOP, "it is out, and a second freezes", NODES - 2)


def slow_drive(trial: Trial) -> Json:
    """The recorded host, while the drive of another host slows."""
    cluster, victim, seconds, named_after = trial.replicated, NODES - 1, trial.seconds(30), None
    with machine.drive_limiter(cluster.node_pids()[victim], cluster.folder) as limit:
        with trial.marked_host_load(seconds, seconds) as (report, note):
            limit(SLOW_DRIVE_OPERATIONS)
            note("a drive slows")
            began = time.time()
            while named_after is None and time.time() < began + seconds:
                time.sleep(1)
                named_after = time.time() - began if cluster.blames_drive(victim) else None
    return before_and_after(report) | {"named": int(named_after is not None), "named_after": named_after}


def takeover(trial: Trial) -> Json:
    """The recorded host's own gateway freezes under load, and all its VMs are started on one other at once."""
    cluster, busy_for = trial.kelpie, trial.seconds(10)
    # The load is planned for as long as the main number's, so that its snapshots come as often.
    with trial.recorded([trial.one_host(6 * busy_for)], trial.seconds(5)) as (_, start):
        machine.sleep_until(start + busy_for)
        uris = prepare_move(cluster, list(host_disks(trial.options, trial.options.span_mib)))
        frozen_at = freeze_gateway(cluster)
    return reopen(trial, uris(), "--after-host", frozen_at)


def saturated_takeover(trial: Trial) -> Json:
    """The same at its worst: every disk is writing small blocks flat out, so the logs are as long as they may be."""
    cluster, count = trial.kelpie, len(host_disks(trial.options, trial.options.span_mib))
    names = [f"busy{index}" for index in range(count)]
    old_uris = trial.disks(names, min(SATURATED_DISK_MIB, trial.options.span_mib))
    uris = prepare_move(cluster, names)
    with trial.started([*old_uris, "--mix", "write", "--depth", 8, "--duration", "1h"], "report") as process:
        time.sleep(trial.seconds(10))
        if process.poll() is not None:
            raise trial.complaint("report")
        frozen_at = freeze_gateway(cluster)
    return reopen(trial, uris(), "--prefilled", frozen_at)


def prepare_move(cluster: Kelpie, names: list[str]) -> Callable[[], list[str]]:
    """Gives a function for the disks' URIs at a second gateway. Asking for a URL moves nothing, but reserving does."""

    def ask() -> list[str]:
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(lambda name: cluster.uri(name, gateway=1), names))

    if cluster.reserves:
        return ask
    uris = ask()
    return lambda: uris


def freeze_gateway(cluster: Cluster) -> float:
    os.kill(cluster.node_pids()[0], signal.SIGSTOP)
    return time.time()


def reopen(trial: Trial, uris: list[str], contents: str, frozen_at: float) -> Json:
    report = trial.batch(uris, [contents, "--mix", "4k", "--skew", 0, "--requests", 32, "--depth", 8])
    opened = report["started_unix"] - frozen_at
    return {"opened": opened, "served": opened + report["before"]["seconds"]}
