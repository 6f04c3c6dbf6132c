"""The rows in which a host is harmed half-way through a load."""

import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from . import machine
from .clusters import NODES, REPAIR_AFTER_SECONDS, Kelpie, host_disks
from .machine import Failure, wait_until

REPAIR_PATIENCE_SECONDS = 300
SLOW_DRIVE_OPERATIONS = 50
SATURATED_DISK_MIB = 32


def longest_wait(phase):
    return max(phase[kind]["max_ms"] for kind in ("durable_write", "read", "write", "flush"))


def before_and_after(report):
    figures = {}
    for side in ("before", "after"):
        phase = report[side]
        figures |= {
            f"rate_{side}": phase["ios_per_second"],
            f"p99_{side}": phase["durable_write"]["p99_ms"],
            f"p999_{side}": phase["durable_write"]["p999_ms"],
            f"longest_{side}": longest_wait(phase),
            f"worst_p99_{side}": (phase["worst_disk"] or {}).get("p99_ms"),
            f"read_p99_{side}": phase["read"]["p99_ms"],
            f"stalled_{side}": 100 * phase["share_of_disks_over_1s"],
        }
    for tail in ("p99", "p999"):
        figures[f"{tail}_growth"] = figures[f"{tail}_after"] / figures[f"{tail}_before"]
    return figures | {"efficiency": report["before"]["ios_per_cpu_second"], "lag_p999": report["lag"]["p999_ms"]}


class Fault:
    """The middle of a fault row, for a function that harms hosts."""

    def __init__(self, cluster, pids, note, seconds):
        self.cluster, self.pids, self.note = cluster, pids, note
        self.began = time.time()
        self.end = self.began + seconds

    def signal(self, number, label, node=NODES - 1):
        os.kill(self.pids[node], number)
        self.note(label)

    def seconds_to_three_copies(self, lost, harming):
        """From the first harm to the last return to health with `lost` hosts out; zero if health never left."""
        healthy_since = self.began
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


def even_load(trial, lost, before, after):
    return trial.marked_load(trial.many(spared=max(1, lost)), trial.peak_load, before, after)


def bursty_load(trial, lost, before, after):
    flags = [*trial.peak_load, "--disk-skew", 2, "--burst", 512, "--seed", trial.seed]
    return trial.marked_load(trial.many(spared=NODES - 1), flags, before, after)


def recorded_load(trial, lost, before, after):
    return trial.marked_host_load(before, after)


def aged_load(trial, lost, before, after):
    return trial.marked_host_load(before, after, trial.options.age)


def suffer(fault, harm, lost):
    """Runs `harm` on its own thread, and returns the seconds until there are three copies again."""
    errors = []

    def do_harm():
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


def fault_row(harm, before, after, lost=0, load=even_load):
    """`harm` runs from the mark on, and leaves `lost` hosts frozen. The yardsticks are spared it."""

    def row(trial):
        cluster, pids = trial.cluster, trial.cluster.node_pids()
        # Failure detection takes as long in a short run as in a full one.
        seconds_after = max(trial.seconds(after), 2 * REPAIR_AFTER_SECONDS)
        figures = {}
        with load(trial, lost, trial.seconds(before), seconds_after) as (report, note):
            if cluster.has_hosts_to_lose:
                figures["repair"] = suffer(Fault(cluster, pids, note, seconds_after), harm, lost)
        return figures | before_and_after(report)

    return row


def freeze(fault):
    fault.signal(signal.SIGSTOP, "a host freezes")


def slow_down(fault):
    fault.note("a host slows to a tenth")
    while time.time() < fault.end:
        os.kill(fault.pids[-1], signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(fault.pids[-1], signal.SIGCONT)
        time.sleep(0.01)


def pause(fault):
    freeze(fault)
    time.sleep(5)
    fault.signal(signal.SIGCONT, "it wakes")


def restart(fault):
    fault.signal(signal.SIGKILL, "a host crashes")
    time.sleep(2)
    fault.cluster.restart(NODES - 1)
    fault.note("it restarts")


def freeze_two(fault):
    freeze(fault)
    wait_until(lambda: fault.cluster.health()[1] > 0, "the first host to be out", 120)
    fault.signal(signal.SIGSTOP, "it is out, and a second freezes", NODES - 2)


def slow_drive(trial):
    """The recorded host, while the drive of another host slows."""
    cluster, victim, seconds, named_after = trial.cluster, NODES - 1, trial.seconds(30), None
    with machine.drive_limiter(cluster.node_pids()[victim], cluster.folder) as limit:
        with trial.marked_host_load(seconds, seconds) as (report, note):
            limit(SLOW_DRIVE_OPERATIONS)
            note("a drive slows")
            began = time.time()
            while named_after is None and time.time() < began + seconds:
                time.sleep(1)
                named_after = time.time() - began if cluster.blames_drive(victim) else None
    return before_and_after(report) | {"named": int(named_after is not None), "named_after": named_after}


def takeover(trial):
    """The recorded host's own gateway freezes under load, and all its VMs are started on one other at once."""
    cluster, busy_for = trial.cluster, trial.seconds(10)
    # The load is planned for as long as the main number's, so that its snapshots come as often.
    with trial.host_load(6 * busy_for, mark=busy_for):
        uris = prepare_move(cluster, list(host_disks(trial.options)))
        frozen_at = freeze_gateway(cluster)
    return reopen(trial, uris(), "--after-host", frozen_at)


def saturated_takeover(trial):
    """The same at its worst: every disk is writing small blocks flat out, so the logs are as long as they may be."""
    cluster, names = trial.cluster, [f"busy{index}" for index in range(len(host_disks(trial.options)))]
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


def freeze_gateway(cluster):
    os.kill(cluster.node_pids()[0], signal.SIGSTOP)
    return time.time()


def reopen(trial, uris, contents, frozen_at):
    report = trial.batch(uris, [contents, "--mix", "4k", "--skew", 0, "--requests", 32, "--depth", 8])
    opened = report["started_unix"] - frozen_at
    return {"opened": opened, "served": opened + report["before"]["seconds"]}
