"""Many nodes, a few of them gateways whose disks are large and sparse, and one of the others freezes."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from . import losing
from .hosts import GATEWAYS
from .losing import PHASE_SECONDS, WARM_UP_SECONDS, Phases
from .machine import Json, Words
from .six_hosts import seed_of
from .trial import CONNECT_SECONDS, Trial, duration

DISKS = 67
DISK_MIB = 100 << 10
# Within a disk. With the mix's own, half of all requests would be for a few dozen blocks.
SKEW = 0.7
REST_SECONDS = 3


def spread(trial: Trial) -> Json:
    cluster, options = trial.kelpie, trial.options
    phases, warm_up = Phases.of(trial, trial.seconds(PHASE_SECONDS)), trial.seconds(WARM_UP_SECONDS)

    def make(gateway: int, name: str) -> str:
        cluster.command("disk", "create", name, "--size", f"{DISK_MIB}M", gateway=gateway)
        return cluster.uri(name, gateway)

    def fill(gateway: int) -> Words:
        """Returns the words for loading its disks."""
        uris = [make(gateway, f"n{gateway}-{index:02}") for index in range(DISKS)]
        words = [*uris, "--mix=4k", "--rate", options.rate, "--skew", SKEW, "--scatter", options.scattered_blocks]
        file = f"n{gateway}-fill"
        with trial.started([*words, "--prefill", "--duration=0s", "--warm-up=0s"], file, gateway) as process:
            trial.finish(process, 0, file)
        return [*words, "--prefilled", "--seed", seed_of(gateway, trial.seed)]

    with ThreadPoolExecutor(GATEWAYS) as pool:
        words = list(pool.map(fill, range(GATEWAYS)))
    cluster.settle()
    rested = cluster.counters()["cpu"]
    time.sleep(REST_SECONDS)
    cores_at_rest = (cluster.counters()["cpu"] - rested) / REST_SECONDS

    start = time.time() + CONNECT_SECONDS + warm_up
    times = ["--start-at", start, "--mark-at", start + phases.before, "--warm-up", duration(warm_up)]
    times += ["--duration", duration(phases.before + phases.after)]
    with contextlib.ExitStack() as stack:
        loads = {
            gateway: stack.enter_context(trial.started([*words[gateway], *times], f"n{gateway}", gateway))
            for gateway in range(GATEWAYS)
        }
        figures = losing.measure(trial, loads, start, phases)
    # In a fleet every node has guests, and what it costs at rest is shared among many more I/Os.
    return figures | {"cpu_less_rest": figures["cpu"] - 1e6 * cores_at_rest / figures["rate_before"]}
