"""Chooses 30 s of a recording for each of a host's disks, so that together they make the host's peak.

No recording is sped up, slowed down or thinned: the rates come from the choice alone. It is made by simulated
annealing, which looks only at totals, and never at surges.
"""

import functools
import itertools
import math
import random
from collections import namedtuple
from concurrent.futures import ProcessPoolExecutor
from statistics import NormalDist

from .trace import FUA_WRITE, READ, WRITE

DISKS, PERIOD_SECONDS = 67, 30
# Each second: 3,300 I/Os and 83 MB, and of each 70% are writes.
READS, WRITES, BYTES_READ, BYTES_WRITTEN = TOTALS = 990, 2310, 24.9e6, 58.1e6
# The share that the busiest 1% of VMs make: Wu et al., "Skewness Is Here to Stay", EuroSys 2025.
TOP_SHARE_OF_READS, TOP_SHARE_OF_WRITES = 0.754, 0.426
# Each of these must be in the names of so many disks' recordings, or the host would be all databases.
AT_LEAST = {"postgres": 6, "install": 2, "build-native": 2, "backup": 2, "syslog": 8, "redis": 8, "sqlite": 4, "xfs": 20, "sector-63": 7,
            "40-ext4-sector-63": 1}
# And old guests are a minority, as are builds that emulation slowed to a crawl.
AT_MOST = {"40-ext4-sector-63": 2, "sector-63": 10, "build-ext4": 4}

Part = namedtuple("Part", "recording from_second reads writes bytes_read bytes_written")


def shares(top_share):
    """Each disk's share, busiest first, in a log-normal fleet whose busiest 1% make `top_share`."""
    normal = NormalDist()
    sigma = normal.inv_cdf(top_share) + normal.inv_cdf(0.99)
    edges = [0, *(normal.cdf(sigma - normal.inv_cdf(1 - rank / DISKS)) for rank in range(1, DISKS)), 1]
    return [high - low for low, high in zip(edges, edges[1:])]


def parts(name, requests):
    """Every 30 s that begins on a whole second, with its rates."""
    seconds = [[0, 0, 0, 0] for _ in range(requests[-1].at_us // 1_000_000 + 1)]
    for request in requests:
        if request.operation in (READ, WRITE, FUA_WRITE):
            totals = seconds[request.at_us // 1_000_000]
            is_write = request.operation != READ
            totals[is_write] += 1
            totals[2 + is_write] += 512 * request.sectors
    for start in range(len(seconds) - PERIOD_SECONDS):
        rates = [sum(column) / PERIOD_SECONDS for column in zip(*seconds[start : start + PERIOD_SECONDS])]
        if any(rates):
            yield Part(name, start, *rates)


AIMS = [[total * share for share in shares(top)] for total, top in ((READS, TOP_SHARE_OF_READS), (WRITES, TOP_SHARE_OF_WRITES))]


def misfit(host):
    names, _, *columns = zip(*host)
    totals = sum((sum(rates) / aim - 1) ** 2 for rates, aim in zip(columns, TOTALS))
    # Busy disks count for more than quiet ones, but not in proportion.
    skew = sum(
        math.sqrt(aim + 1) * math.log((rate + 1) / (aim + 1)) ** 2
        for rates, aims in zip(columns, AIMS)
        for rate, aim in zip(sorted(rates, reverse=True), aims)
    )
    all_names = " ".join(names)
    missing = sum(max(0, least - all_names.count(word)) for word, least in AT_LEAST.items())
    excess = sum(max(0, all_names.count(word) - most) for word, most in AT_MOST.items())
    return 10_000 * totals + skew + 10 * (missing + excess)


def anneal(choices, seed):
    rng, steps = random.Random(seed), 400_000
    host = [rng.choice(rng.choice(choices)) for _ in range(DISKS)]
    # The busiest writer is settled first, since replacing it later upsets the totals too much to be accepted.
    host[0] = min(itertools.chain(*choices), key=lambda part: abs(part.writes - AIMS[1][0]))
    cost = misfit(host)
    for step in range(steps):
        trial = list(host)
        for _ in range(rng.randint(1, 3)):
            trial[rng.randrange(1, DISKS)] = rng.choice(rng.choice(choices))
        temperature, trial_cost = 30 * 0.0005 ** (step / steps), misfit(trial)
        if trial_cost < cost + temperature * rng.expovariate(1):
            host, cost = trial, trial_cost
    return host


def choose(recordings):
    """`recordings` has requests by name. Returns the parts, busiest first."""
    choices = [list(parts(name, requests)) for name, requests in sorted(recordings.items())]
    with ProcessPoolExecutor() as pool:
        host = min(pool.map(functools.partial(anneal, choices), range(6)), key=misfit)
    return sorted(host, key=lambda part: -part.reads - part.writes)


def table(host):
    """Every second disk is a clone. Busy disks are larger, so that most requests miss a cache of 256 MiB."""
    lines = ["# Made by scripts/record-traces. Recording, first second, MiB, and the image that the disk is a clone of."]
    for rank, part in enumerate(host):
        mib = 1024 if rank == 0 else 256 if rank < 10 else 64
        image = "-" if rank % 2 == 0 else 0 if rank < 10 else 1 + rank // 2 % 2
        lines.append(f"{part.recording:28} {part.from_second:3} {mib:5} {image}")
    return "\n".join(lines) + "\n"
