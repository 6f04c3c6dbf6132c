"""Each prints its figures, and says whether the cluster met its goal."""

import asyncio
import math
import random
import re
import statistics
from collections import Counter
from time import monotonic as now

from . import jobs
from .crowd import Crowds
from .fleet import Fleet, SetupError, each, say
from .guests import Guest, Tally

SERVED_WITHIN, WATCHED_FOR = 60, 150
# Beyond so many, the last hundredth may take twice as long.
FEW_DISKS = 3000
OPERATOR_DELAY = 60
JOIN_INTERVAL, HEALTHY_WITHIN = 1.5, 170
FLOOD_SECONDS, WELL_WITHIN, RATE_KEPT = 60, 10, 0.8
# A step is long enough for the write-back of its own writes.
STEPS_PER_FLOOD, STEP_GROWTH, STEPS_MAX, FLOODS_MAX = 3, 1.4, 20, 4
# A fleet is overloaded if it answers less than this share of what is offered, and guests mostly wait for it.
BEHIND, LAGS_PER_WAIT_MIN = 0.8, 4


async def resume(fleet: Fleet, absent: set[int]) -> bool:
    """Plays the operator. Says whether `status` named the missing hosts and the command, and that removed nobody."""
    problems = (await fleet.status())["problems"]
    say("status:", *(f"\n    {problem[:600]}" for problem in problems[:12]))
    words = set(re.findall(r"cluster resume|\w+", " ".join(problems)))
    # With two hosts missing, some disks have no margin, and every disk is to be served.
    status, output, errors = await fleet.command("cluster", "resume", *["--yes"] * (len(absent) > 1))
    say(f"`cluster resume` exits {status}:", " ".join((output + errors).split())[:400])
    members = len((await fleet.status())["nodes"])
    return words >= {"cluster resume", *(f"n{node}" for node in absent)} and not status and members == fleet.size


async def power_cut(fleet: Fleet, nodes: int, disks: int, missing: int = 0, trust_drives: bool = False) -> bool:
    """Every host loses power, all but the missing return, and their VMs keep trying to open their disks."""
    await fleet.found(nodes)
    crowds, absent = Crowds(fleet, disks, 2), set(random.sample(range(1, nodes), missing))
    needs_operator = len(absent) > min(1, nodes // 10) or (bool(absent) and not trust_drives)
    patience = WATCHED_FOR + needs_operator * OPERATOR_DELAY
    await crowds.do(jobs.reserve)
    say(f"{disks} disks are reserved")
    # Guests that go on writing, so that their logs follow them.
    await crowds.do(jobs.fill, 3, 4)
    say(f"{disks} disks are written")
    await fleet.until_healthy(60)
    fleet.cut_power()
    say("power cut")
    await asyncio.sleep(1)
    down_before = fleet.marked_down()
    fleet.restore_power(absent, *["--trust-drives"] * trust_drives)
    began, wanted = now(), sum(number % nodes not in absent for number in range(disks))
    waking = asyncio.ensure_future(crowds.do(jobs.wake, absent, began, patience))

    async def watch() -> None:
        while not waking.done():
            await asyncio.wait([waking], timeout=10)
            stuck = wanted - sum(crowd.served.value for crowd in crowds.each)
            say(f"after {now() - began:.0f} s, {stuck} of {wanted} are stuck; {fleet.cpu_seconds():.0f} CPU-s")

    advising = asyncio.ensure_future(fleet.advice_during(asyncio.ensure_future(watch())))
    is_well_guided, delay = True, needs_operator * OPERATOR_DELAY
    if needs_operator:
        await asyncio.sleep(OPERATOR_DELAY)
        is_well_guided = await resume(fleet, absent)
    advice = await advising
    down = [node for _, node in fleet.marked_down() - down_before if node not in absent]
    served = sorted(wait for waits in waking.result() for wait in waits)
    say(f"answers {dict(crowds.tally.answers)}; marked down: {down}; advice: {advice}")
    served += [math.inf] * (wanted - len(served))
    half, nearly_all, last = (served[round(share * wanted) - 1] for share in (0.5, 0.99, 1))
    say(f"half were served after {half:.1f} s, 99% after {nearly_all:.1f} s, and all after {last:.1f} s")
    calls: Counter[str] = sum(await asyncio.gather(*map(fleet.calls, fleet.processes)), Counter())
    say("calls for each disk:", ", ".join(f"{kind} {count / disks:.1f}" for kind, count in calls.most_common(12)))
    last_within = SERVED_WITHIN if disks <= FEW_DISKS else 2 * SERVED_WITHIN
    is_in_time = nearly_all - delay <= SERVED_WITHIN and last - delay <= (SERVED_WITHIN if delay else last_within)
    return is_in_time and is_well_guided and crowds.tally.is_faultless() and not down and not advice


async def add_hosts(fleet: Fleet, nodes: int, disks: int) -> bool:
    """A fifth more hosts join a lightly loaded fleet. Nothing fails."""
    await fleet.found(nodes)
    tally = Tally()
    guests = [Guest(number, number % nodes, 8, tally) for number in range(disks)]

    async def prepare(guest: Guest) -> None:
        await guest.create_disk(fleet)
        for offset in guest.offsets[::2]:
            await guest.request(offset, True, 60)
        await fleet.must("snapshot", "create", f"{guest.name}@night")

    await each(guests, prepare)
    load = [asyncio.ensure_future(guest.run(5)) for guest in guests]
    await asyncio.sleep(20)
    await fleet.until_healthy(60)
    first, down_before = await fleet.status(), fleet.marked_down()
    say("set up:", tally.take_waits())
    began, cpu, calls = now(), fleet.cpu_seconds(), await fleet.calls(7)

    async def join() -> float | None:
        for _ in range(nodes // 5):
            await asyncio.gather(asyncio.to_thread(fleet.add_host), asyncio.sleep(JOIN_INTERVAL))
        return await fleet.until_healthy(HEALTHY_WITHIN, 25)

    joining = asyncio.ensure_future(join())
    advice = await fleet.advice_during(joining)
    last, down = await fleet.status(), len(fleet.marked_down() - down_before)
    for task in load:
        task.cancel()
    say("while hosts joined:", tally.take_waits())
    say("one node's calls:", (await fleet.calls(7) - calls).most_common(8))
    say(f"{fleet.cpu_seconds() - cpu:.0f} CPU-s in {now() - began:.0f} s; {down} marked down; advice: {advice}")
    say(f"{last['epoch'] - first['epoch']} epochs for {nodes // 5} joins; health ok after {joining.result()} s")
    return joining.result() is not None and tally.is_faultless() and not down and not advice


async def flood(fleet: Fleet, nodes: int, disks: int, seconds: float = FLOOD_SECONDS, kept: float = RATE_KEPT) -> bool:
    """The load rises until the fleet falls behind. It is then offered twice its best rate, and must keep most of it."""
    await fleet.found(nodes)
    crowds = Crowds(fleet, disks, 8)
    await crowds.do(jobs.reserve)
    await crowds.do(jobs.fill, 16, 0)
    await fleet.until_healthy(60)
    say("set up:", crowds.tally.take_waits())

    async def offer(offered: float, time: float) -> tuple[float, bool]:
        """Gives the rate of answers, and says whether it was the fleet that fell behind, and not the guests."""
        answered, lags = zip(*await crowds.do(jobs.offer, offered / disks, time), strict=True)
        rate, lag, wait = sum(answered) / time, statistics.median(lags), statistics.median(crowds.tally.waits)
        say(f"offered {offered:.0f} a second, {rate:.0f} answered, lag {1e3 * lag:.0f} ms;", crowds.tally.take_waits())
        return rate, rate < BEHIND * offered and wait > LAGS_PER_WAIT_MIN * lag

    down_before, offered, best = fleet.marked_down(), float(disks) / 4, 0.0
    for _ in range(STEPS_MAX):
        rate, is_overloaded = await offer(offered, seconds / STEPS_PER_FLOOD)
        best, offered = max(best, rate), STEP_GROWTH * offered
        if is_overloaded:
            break
    # A step can fall behind by chance. The fleet then keeps up with the flood, which shows a better rate.
    for _ in range(FLOODS_MAX):
        rate, is_overloaded = await offer(2 * best, seconds)
        if rate < kept * best or (is_overloaded and rate <= best / RATE_KEPT):
            break
        best = max(best, rate)
    else:
        raise SetupError("the guests could not overload the fleet: give it fewer --cores, or more --disks")
    well_after = await fleet.until_healthy(60, 5)
    down = len(fleet.marked_down() - down_before)
    say(f"{rate / best:.0%} of the best rate; {down} marked down; health ok after {well_after} s")
    is_well_soon = well_after is not None and well_after <= WELL_WITHIN
    return rate >= kept * best and is_well_soon and crowds.tally.is_faultless() and not down
