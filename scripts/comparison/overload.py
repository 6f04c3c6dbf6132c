"""The rows in which nodes have too little CPU: all of them, or one."""

import contextlib
import time
from collections.abc import Callable, Iterator

from . import machine
from .clusters import Kelpie
from .faults import before_and_after, longest_wait
from .hosts import NODES
from .machine import Json
from .trial import Trial

# So little that the benchmark can offer twice what the cluster does, on any machine.
CORES_PER_NODE = 0.5
# A short period makes a slow processor. A long one makes the long gaps that a crowded host has.
SMOOTH_PERIOD_US = 10_000
STARVED_CORES, STARVED_PERIOD_US = 0.05, 100_000
RECOVERY_SECONDS = 10


def statuses(cluster: Kelpie, seconds: float) -> Iterator[Json]:
    end = time.time() + seconds
    while time.time() < end:
        yield cluster.status()
        time.sleep(0.5)


def overload(mix: str) -> Callable[[Trial], Json]:
    """Every node is a gateway. A light load, then twice the best rate for a minute, and the light load again."""

    def row(trial: Trial) -> Json:
        cluster, uris = trial.kelpie, trial.many(spared=0)

        def open_loop(rate: float, seconds: float, file: str) -> contextlib.AbstractContextManager[Json]:
            return trial.load(uris, ["--mix", mix, "--rate", rate, "--disk-skew", 0, "--drop-excess"], seconds, 0, file)

        def light_p99(file: str) -> float:
            with open_loop(best / 4, trial.seconds(10), file) as report:
                pass
            return float(report["before"]["durable_write"]["p99_ms"])

        with contextlib.ExitStack() as limits:
            for pid in cluster.node_pids():
                limits.enter_context(machine.cpu_limiter(pid))(CORES_PER_NODE, SMOOTH_PERIOD_US)
            closed = (trial.closed_loop(uris, mix, depth, 10, 5, file=f"depth-{depth}") for depth in (4, 16, 128))
            best = max(report["before"]["ios_per_second"] for report in closed)
            trial.drain()
            p99_before, epoch = light_p99("before"), cluster.status()["epoch"]
            with open_loop(2 * best, trial.seconds(60), "report") as report:
                healths = [status["health"] for status in statuses(cluster, trial.seconds(60))]
            time.sleep(RECOVERY_SECONDS)
            status, p99_after = cluster.status(), light_p99("after")
        return {
            "best": best,
            "share": 100 * report["before"]["ios_per_second"] / best,
            "longest": longest_wait(report["before"]),
            "not_ok": sum(health != "ok" for health in [*healths, status["health"]]),
            "epochs": status["epoch"] - epoch,
            "p99_growth": p99_after / p99_before,
        }

    return row


def starved(trial: Trial) -> Json:
    """Five gateways under a smooth load, while the sixth host gets a twentieth of a core."""
    cluster, seconds, named_after = trial.kelpie, trial.seconds(30), None
    with machine.cpu_limiter(cluster.node_pids()[NODES - 1]) as limit:
        with trial.marked_load(trial.many(), trial.peak_load, seconds, seconds) as (report, note):
            limit(STARVED_CORES, STARVED_PERIOD_US)
            note("a host is starved of CPU")
            began = time.time()
            for status in statuses(cluster, seconds):
                if any(text.startswith(f"n{NODES - 1}") and "CPU" in text for text in status["warnings"]):
                    named_after = time.time() - began
                    break
    return before_and_after(report) | {"named": int(named_after is not None), "named_after": named_after}
