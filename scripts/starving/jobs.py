"""What a crowd of guests can be told to do."""

import asyncio
import random
from functools import partial
from time import monotonic as now

from .crowd import Crowd
from .fleet import each
from .guests import Guest

COMMANDS_AT_ONCE, REQUESTS_AT_ONCE = 2, 4
LAG_EVERY = 0.1


async def reserve(crowd: Crowd) -> None:
    await each(crowd.guests, lambda guest: guest.create_disk(crowd.fleet), COMMANDS_AT_ONCE)


async def fill(crowd: Crowd, blocks: int, interval: float) -> None:
    """Each guest writes so many of its blocks, one in each interval."""

    async def write(index: int, guest: Guest) -> None:
        await guest.request(guest.offsets[index], True, 60)

    for index in range(blocks):
        await asyncio.gather(each(crowd.guests, partial(write, index), REQUESTS_AT_ONCE), asyncio.sleep(interval))


async def wake(crowd: Crowd, absent: set[int], began: float, patience: float) -> list[float]:
    """The guests whose hosts are back keep trying their disks. Gives the time by which each was served."""
    waits = []

    async def keep_trying(guest: Guest) -> None:
        guest.hang_up()
        while not (await guest.request(guest.offsets[0], False) and await guest.request(guest.offsets[3], True)):
            pass
        waits.append(now() - began)
        crowd.served.value += 1

    present = [guest for guest in crowd.guests if guest.node not in absent]
    await asyncio.wait([asyncio.gather(*map(keep_trying, present))], timeout=patience)
    # Their logs then go home, which is more work for the fleet while other guests still wait.
    for guest in crowd.guests:
        guest.hang_up()
    return waits


async def offer(crowd: Crowd, rate: float, seconds: float) -> tuple[int, float]:
    """Each guest offers so many requests a second, and doesn't pause while it is behind.

    Gives how many were answered, and how long this process itself typically kept them waiting.
    """
    end, answered, lags = now() + seconds, 0, []

    async def keep_up(guest: Guest) -> None:
        nonlocal answered
        due = now()
        while (due := due + random.expovariate(rate)) < end and now() < end:
            await asyncio.sleep(due - now())
            if await guest.random_request() and now() < end:
                answered += 1

    async def time_self() -> None:
        while (due := now() + LAG_EVERY) < end:
            await asyncio.sleep(LAG_EVERY)
            lags.append(now() - due)

    await asyncio.gather(time_self(), *map(keep_up, crowd.guests))
    return answered, sorted(lags)[len(lags) // 2]
