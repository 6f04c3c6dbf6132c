"""The main number: six hosts on capped links, each the gateway of 67 recorded guests, and one of them freezes."""

import contextlib

from . import losing
from .hosts import NODES
from .losing import LAST_REQUEST_SECONDS, PHASE_SECONDS, WARM_UP_SECONDS, Phases
from .machine import Json, Words
from .setups import Setup
from .trial import Guests, Trial


def seed_of(host: int, run: int, hosts: int = NODES) -> int:
    return run * hosts + host


def storm_flags(setup: Setup) -> Words:
    return ["--storms", round(setup.link_takes)]


def fresh(trial: Trial) -> Json:
    return lose_a_host(trial, trial.seconds(PHASE_SECONDS), age=0)


def aged(trial: Trial) -> Json:
    """The fault comes at the end, or a quarter of an hour of calm would dilute the waits that it causes."""
    return lose_a_host(trial, trial.seconds(60 * trial.options.minutes), trial.options.age)


def stormy(trial: Trial) -> Json:
    return lose_a_host(trial, trial.seconds(PHASE_SECONDS), age=0, flags=storm_flags(trial.cluster.setup))


def lose_a_host(
    trial: Trial,
    before: float,
    age: int,
    meanwhile: contextlib.AbstractContextManager[Json] | None = None,
    flags: Words = (),
) -> Json:
    """`meanwhile` lasts from the warm-up to the end, and yields further figures."""
    phases, setup = Phases.of(trial, before), trial.cluster.setup

    def guests_of(host: int) -> Guests:
        seconds = phases.before + (-LAST_REQUEST_SECONDS if host == NODES - 1 else phases.after)
        # Reports can be merged only if all have a mark.
        mark = min(phases.before, seconds - 0.01)
        seed, span_mib = seed_of(host, trial.seed), setup.span_mib(trial.options)
        return Guests(f"n{host}", host, seed, span_mib, seconds, mark, age, setup.speed, flags)

    everybody = [guests_of(host) for host in range(NODES)]
    with contextlib.ExitStack() as stack:
        processes, start = stack.enter_context(trial.recorded(everybody, trial.seconds(WARM_UP_SECONDS)))
        further = stack.enter_context(meanwhile) if meanwhile else {}
        figures = losing.measure(trial, dict(enumerate(processes)), start, phases)
    return further | figures
