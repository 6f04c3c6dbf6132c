"""The measured part of a row in which the last host freezes, while each gateway has a benchmark of its own."""

import contextlib
import time
from dataclasses import dataclass

from . import account, machine, stalls
from .clusters import REPAIR_AFTER_SECONDS, Kelpie
from .faults import Fault, before_and_after, freeze, suffer
from .machine import Json, Process, sleep_until
from .trial import Trial, cpu_per_io

PHASE_SECONDS = 30
WARM_UP_SECONDS = 10
# The lost host's guests would die with it and leave no report, so their load ends this much sooner.
LAST_REQUEST_SECONDS = 1


@dataclass(frozen=True)
class Phases:
    before: float
    after: float

    @staticmethod
    def of(trial: Trial, before: float) -> "Phases":
        # Failure detection takes as long in a short run as in a full one.
        after = max(trial.seconds(PHASE_SECONDS), 2 * REPAIR_AFTER_SECONDS)
        return Phases(max(before, 2 * LAST_REQUEST_SECONDS), after)


def measure(trial: Trial, loads: dict[int, Process], start: float, phases: Phases) -> Json:
    """`loads` are by gateway, and begin measuring at the Unix time `start`. Each is named as its node is."""
    cluster, pids = trial.replicated, trial.cluster.node_pids()
    lost, mark = cluster.size - 1, start + phases.before
    marks: list[Json] = []
    with contextlib.ExitStack() as stack:
        cluster.cap_drives()
        probed = stack.enter_context(stalls.probing(cluster.folder.parent))
        counted = stack.enter_context(trial.counting([start, mark, mark + phases.after]))
        if isinstance(cluster, Kelpie):
            samples = stack.enter_context(account.sampling(cluster, start, mark - LAST_REQUEST_SECONDS))
        sleep_until(mark)
        # If the lost host's guests are still behind, they will never have their answers.
        reporting = [host for host, load in loads.items() if host != lost or load.poll() is not None]
        fault = Fault(cluster, pids, lambda label: marks.append({"unix": time.time(), "label": label}), phases.after)
        repair = suffer(fault, freeze, lost=1)
        for host in reporting:
            trial.finish(loads[host], phases.after, f"n{host}")

    report = trial.merge([f"n{host}" for host in reporting])
    trial.plot(report, marks, phases.before + phases.after)
    used = machine.growth(counted[0], counted[1])
    # The lost host used CPU time even if it left no report, so it is taken to have done as much as each other one.
    unreported = len(loads) / len(reporting) - 1
    whole = report["before"] | {"ios": report["before"]["ios"] * (1 + unreported)}
    figures = {
        **before_and_after(report),
        **stalls.longest(probed, report),
        **cpu_per_io(counted[0], counted[1], whole),
        "cpu_after": cpu_per_io(counted[1], counted[2], report["after"])["cpu"],
        "gbit": 8e-9 * used["sent"] / used["unix"] / cluster.size,
        "repair": repair,
        "hosts_reporting": len(reporting),
    }
    if isinstance(cluster, Kelpie):
        figures |= account.figures(samples, cluster, report, unreported)
        figures["capped"] = int(cluster.is_capped) if cluster.setup.caps else None
    return figures
