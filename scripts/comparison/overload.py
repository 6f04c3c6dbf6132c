"""The rows in which nodes have too little CPU: all of them, or one."""

import contextlib
import time

from . import machine
from .clusters import NODES
from .faults import before_and_after, longest_wait

# So little that the benchmark can offer twice what the cluster does, on any machine.
CORES_PER_NODE = 0.5
# A short period makes a slow processor. A long one makes the long gaps that a crowded host has.
SMOOTH_PERIOD_US = 10_000
STARVED_CORES, STARVED_PERIOD_US = 0.05, 100_000
RECOVERY_SECONDS = 10


def statuses(cluster, seconds):
    end = time.time() + seconds
    while time.time() < end:
        yield cluster.status()
        time.sleep(0.5)


def overload(mix):
    """Every node is a gateway. A light load, then twice the best rate for a minute, and the light load again."""

    def row(trial):
        cluster, uris = trial.cluster, trial.many(spared=0)

        def open_loop(rate, seconds, file):
            return trial.load(uris, ["--mix", mix, "--rate", rate, "--disk-skew", 0, "--drop-excess"], seconds, 0, file)

        def light_p99(file):
            with open_loop(best / 4, trial.seconds(10), file) as report:
                pass
            return report["before"]["durable_write"]["p99_ms"]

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


def starved(trial):
    """Five gateways under a smooth load, while the sixth host gets a twentieth of a core."""
    cluster, seconds, named_after = trial.cluster, trial.seconds(30), None
    with machine.cpu_limiter(cluster.node_pids()[NODES - 1]) as limit:
        with trial.marked_load(trial.many(), trial.peak_load, seconds, seconds) as (report, note):
            limit(STARVED_CORES, STARVED_PERIOD_US)
            note("a host is starved of CPU")
            began = time.time()
            for status in statuses(cluster, seconds):
                if any(text.startswith(cluster.nodes[-1]["name"]) and "CPU" in text for text in status["warnings"]):
                    named_after = time.time() - began
                    break
    return before_and_after(report) | {"named": int(named_after is not None), "named_after": named_after}
