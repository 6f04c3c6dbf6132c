"""Guests in processes of their own."""

import asyncio
import gc
import math
import multiprocessing
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Concatenate, ParamSpec, TypeVar

from .fleet import Fleet
from .guests import Guest, Tally

# A process that competes with hundreds of the nodes' threads gets a few percent of a core. With thousands of guests, it
# would take longer to go round them than a node waits for a handshake.
GUESTS_MAX, CROWDS_MIN = 200, 8
FORK = multiprocessing.get_context("fork")
Arguments = ParamSpec("Arguments")
Outcome = TypeVar("Outcome")


class Crowd:
    """One process, which does the jobs that it is sent."""

    def __init__(self, fleet: Fleet, numbers: range, slots: int) -> None:
        self.fleet, self.tally = fleet, Tally()
        self.guests = [Guest(number, number % fleet.size, slots, self.tally) for number in numbers]
        self.pipe, other_end = FORK.Pipe()
        self.served = FORK.RawValue("i", 0)
        # Or each process would copy all the others' guests, as its collector visits them.
        gc.freeze()
        FORK.Process(target=lambda: asyncio.run(self.work(other_end)), daemon=True).start()
        other_end.close()

    async def work(self, pipe: Connection) -> None:
        while True:
            job, args, kwargs = pipe.recv()
            pipe.send((await job(self, *args, **kwargs), self.tally))
            self.tally.answers, self.tally.waits = Counter(), []


class Crowds:
    """All the guests, and what they have seen."""

    def __init__(self, fleet: Fleet, disks: int, slots: int) -> None:
        size = min(GUESTS_MAX, math.ceil(disks / CROWDS_MIN))
        self.each = [Crowd(fleet, range(disks)[at : at + size], slots) for at in range(0, disks, size)]
        self.tally, self.readers = Tally(), ThreadPoolExecutor(len(self.each))

    async def do(
        self,
        job: Callable[Concatenate[Crowd, Arguments], Awaitable[Outcome]],
        *args: Arguments.args,
        **kwargs: Arguments.kwargs,
    ) -> list[Outcome]:
        """Has every crowd do the job at once."""
        for crowd in self.each:
            crowd.pipe.send((job, args, kwargs))
        loop = asyncio.get_running_loop()
        reports = await asyncio.gather(*(loop.run_in_executor(self.readers, crowd.pipe.recv) for crowd in self.each))
        for _, tally in reports:
            self.tally.answers += tally.answers
            self.tally.waits += tally.waits
        return [outcome for outcome, _ in reports]
