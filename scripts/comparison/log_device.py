"""Six hosts of recorded guests, and the log device of one dies. Its own guests are measured too, if they survive."""

from . import devices, machine
from .faults import before_and_after
from .hosts import NODES
from .losing import PHASE_SECONDS, WARM_UP_SECONDS, Phases
from .machine import Failure, Json, Process
from .six_hosts import seed_of
from .trial import Guests, Trial

VICTIM = NODES - 1


def dies(trial: Trial) -> Json:
    cluster, setup = trial.kelpie, trial.cluster.setup
    phases, span_mib = Phases.of(trial, trial.seconds(PHASE_SECONDS)), setup.span_mib(trial.options)
    seconds = phases.before + phases.after
    everybody = [
        Guests(f"n{host}", host, seed_of(host, trial.seed), span_mib, seconds, phases.before) for host in range(NODES)
    ]
    with trial.recorded(everybody, trial.seconds(WARM_UP_SECONDS)) as (loads, start):
        cluster.cap_drives()
        machine.sleep_until(start + phases.before)
        if loads[VICTIM].poll() is not None:
            raise trial.complaint(f"n{VICTIM}")
        devices.kill(cluster.storage(VICTIM)["log"])
        for host in range(VICTIM):
            trial.finish(loads[host], phases.after, f"n{host}")
        own = own_guests(trial, loads[VICTIM])
    report = trial.merge([f"n{host}" for host in range(VICTIM)])
    trial.plot(report, [{"unix": start + phases.before, "label": "a log device dies"}], seconds)
    return before_and_after(report) | own | {"node_runs": int(cluster.nodes[VICTIM].poll() is None)}


def own_guests(trial: Trial, load: Process) -> Json:
    """That they were stopped is a result. Only a wrong answer makes the run void."""
    try:
        figures = before_and_after(trial.finish(load, 0, f"n{VICTIM}"))
    except Failure:
        if "wrong answer" in (trial.folder / f"n{VICTIM}.err").read_text():
            raise
        return {"own_served": 0}
    kept = ("p99_before", "p99_after", "p999_after", "longest_after")
    return {"own_served": 1} | {f"own_{name}": figures[name] for name in kept}
