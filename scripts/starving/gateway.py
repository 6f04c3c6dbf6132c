"""One gateway with a core to itself, and guests that ask for three times what it can carry."""

import asyncio
import contextlib
import json
import os
from typing import Any

from .fleet import Fleet, SetupError, say

QUIET_DISKS, QUIET_RATE, QUIET_P99_MS = 10, 200, 50
DEPTH, OVERLOAD, SECONDS, MEANS_MAX = 64, 3, 60, 10
# The default. With less, checkpoints are too short to fall behind.
CACHE_SIZE = "256M"


def set_apart(fleet: Fleet, node: int) -> None:
    """Gives the node one core, and the other nodes and the guests the rest."""
    own, *rest = map(int, fleet.cores.split(","))
    if not rest:
        raise SetupError("it takes more than one core")
    os.sched_setaffinity(0, rest)
    for number, process in fleet.processes.items():
        for thread in os.listdir(f"/proc/{process.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), [own] if number == node else rest)


async def new_urls(fleet: Fleet, prefix: str, count: int) -> list[str]:
    urls = []
    for name in (f"{prefix}{number}" for number in range(count)):
        await fleet.must("disk", "create", name, "--size", "100G", via=0)
        urls.append((await fleet.must("disk", "url", name, via=0))["url"])
    return urls


async def bench(fleet: Fleet, urls: list[str], seconds: int, *flags: object) -> Any:
    """Gives the report, which is void after an error or a wrong answer."""
    words = [*urls, "--json", "--threads=1", f"--duration={seconds}s", "--span=4G", *map(str, flags)]
    process = await asyncio.create_subprocess_exec(fleet.kelpie, "bench", *words, stdout=asyncio.subprocess.PIPE)
    return json.loads((await process.communicate())[0])


async def busy_gateway(fleet: Fleet, nodes: int, disks: int) -> bool:
    fleet.cache_size = CACHE_SIZE
    await fleet.found(nodes)
    busy, quiet = await new_urls(fleet, "busy", disks), await new_urls(fleet, "quiet", QUIET_DISKS)
    set_apart(fleet, 0)
    best = (await bench(fleet, busy, 10, "--depth=16"))["before"]["ios_per_second"]
    say(f"the gateway carries {best:.0f} a second")
    offered = f"--rate={OVERLOAD * best:.0f}"
    flood, beside = await asyncio.gather(
        bench(fleet, busy, SECONDS, offered, f"--depth={DEPTH}", "--drop-excess", "--burst=1"),
        bench(fleet, quiet, SECONDS, f"--rate={QUIET_RATE}", "--disk-skew=0", "--burst=1"),
    )
    waits = [pair for kind in ("write", "read") for pair in flood["before"][kind]["histogram_us"]]
    mean = sum(wait * count for wait, count in waits) / sum(count for _, count in waits) / 1e3
    longest = max(wait for wait, _ in waits) / 1e3
    quiet_p99 = max(beside["before"][kind]["p99_ms"] for kind in ("write", "read"))
    faults = flood["void"] or beside["void"]
    say(f"{flood['before']['ios_per_second']:.0f} a second; mean wait {mean:.0f} ms, longest {longest:.0f} ms;")
    say(f"quiet disks' p99 {quiet_p99:.0f} ms; {faults or 'no error'}")
    return not faults and longest <= MEANS_MAX * mean and quiet_p99 < QUIET_P99_MS
