"""Adds up the machines' records."""

import json
import lzma
import math
import re
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path

from comparison.account import REPAIRED_SHARE, shares
from comparison.machine import Counters, Failure, Json

from .sampling import FINE_STEPS
from .timetable import FAULTS, FOR_GOOD, INTERVAL, Act
from .waits import Waits, added, milliseconds

# Before each fault, and after it.
COMPARED_SECONDS = 30
WORST_SHOWN = 3


def figures(*values: float) -> str:
    return "; ".join(f"{value:,.0f}" if value >= 100 else f"{value:.3g}" for value in values)


def spread(values: Iterable[float]) -> str:
    """What half, 90% and all of them are within."""
    ranked = sorted(value for value in values if not math.isnan(value)) or [math.nan]
    return figures(*(ranked[math.ceil(share * len(ranked)) - 1] for share in (0.5, 0.9, 1)))


class Stretch:
    """Some machines, between two times."""

    def __init__(self, hosts: list[Json], begin: int, end: int) -> None:
        self.hosts, self.begin, self.end, self.seconds = hosts, begin, end, end - begin
        self.rows = slice(begin // INTERVAL, end // INTERVAL)
        self.guests = [seen for host in hosts for seen in host["guests"].values()]
        self.ios = sum(sum(seen["ios"][begin:end]) for seen in self.guests)
        self.dropped = sum(sum(seen["dropped"][self.rows]) for seen in self.guests)

    def each(self) -> list["Stretch"]:
        return [Stretch([host], self.begin, self.end) for host in self.hosts]

    def waits(self, kind: str) -> Waits:
        return added(row for host in self.hosts for row in host[kind][self.rows])

    def p99(self, kind: str) -> float:
        return milliseconds(self.waits(kind), 0.99)

    def sums(self, whose: str, pattern: str) -> Counters:
        """Of the machines' columns or of the nodes', by the pattern's group."""
        sums: Counters = defaultdict(float)
        for host in self.hosts:
            for columns in host["nodes"].values() if whose == "nodes" else [host["machine"]]:
                for name, column in columns.items():
                    if found := re.match(pattern, name):
                        sums[found[1]] += sum(column[self.rows])
        return sums

    def cores(self) -> dict[str, float]:
        return shares(self.sums("machine", r"cpu (\w+)"))

    def line(self) -> str:
        write, read, trip = map(self.waits, ("durable_write", "read", "round_trip"))
        return (
            f"{self.ios / self.seconds:,.0f} a second, {100 * self.dropped / max(1, self.ios + self.dropped):.2g}% "
            f"dropped | write {figures(*(milliseconds(write, share) for share in (0.5, 0.99, 0.999, 1)))} "
            f"| read {figures(milliseconds(read, 0.5), milliseconds(read, 0.99))} "
            f"| round trip {figures(milliseconds(trip, 0.5), milliseconds(trip, 0.99))}"
        )

    def account(self) -> list[str]:
        def per_io(sums: Counters, unit: float, least: float) -> str:
            ranked = sorted(((unit * total / max(1, self.ios), name) for name, total in sums.items()), reverse=True)
            return ", ".join(f"{name} {figures(value)}" for value, name in ranked if value >= least)

        ran, waited = (self.sums("nodes", rf"{what} (\S*)") for what in ("ran", "waited"))
        labels, slow = (self.sums("nodes", rf'{it}request_seconds_total\{{wait="(\w+)"') for it in ("", "slow_"))
        calls, drive = self.sums("nodes", r'peer_calls_total\{kind="(\w+)"'), self.sums("machine", r"drive (\w+)")
        machines = [one for one in self.each() if one.ios]
        worst = sorted(machines, key=lambda one: one.p99("durable_write"), reverse=True)[:WORST_SHOWN]
        return [
            f"machines' p99 (half; 90%; last): {spread(one.p99('durable_write') for one in machines)}, "
            f"and of their round trips {spread(one.p99('round_trip') for one in machines)}",
            f"cores, %: {self.cores()}; stolen: {spread(one.cores().get('steal', 0) for one in machines)}",
            f"µs for an I/O: {per_io(self.sums('machine', r'program (.*)'), 1e6, 2)}",
            f"… in the nodes: {per_io(ran, 1e6, 2)}; waiting for a core: {per_io(waited, 1e6, 10)}",
            f"calls for an I/O: {per_io(calls, 1, 0.01)}",
            f"sent for an I/O: {per_io(self.sums('machine', r'net (.*)'), 1, 0.001)}",
            f"drives, for an I/O: {per_io(drive, 1, 0.001)}",
            f"requests wait for, %: {shares(labels)}; slow ones: {shares(slow)}",
            *(f"{one.hosts[0]['name']}: {one.line()} | {one.cores()}" for one in worst),
        ]

    def repair(self) -> str:
        """When each machine had fetched nearly all that it would."""
        steps = slice(self.rows.start * FINE_STEPS, self.rows.stop * FINE_STEPS)
        ends, whole = [], 0
        for host in self.hosts:
            columns = [node["copied"][steps] for node in host["nodes"].values() if "copied" in node]
            copied = [sum(step) for step in zip(*columns, strict=True)]
            if total := sum(copied):
                count = next(at for at in range(len(copied) + 1) if sum(copied[:at]) >= REPAIRED_SHARE * total)
                ends.append(count * INTERVAL / FINE_STEPS)
                whole += total
        return f"{len(ends)} machines fetched {whole / 2**20:,.0f} MiB, and had finished after {spread(ends)} s"

    def longest_waits(self) -> Iterable[float]:
        for host in self.hosts:
            yield max(max(seen["longest_ms"][self.begin : self.end]) for seen in host["guests"].values()) / 1000


def lost_at(host: Json, acts: list[Act]) -> float:
    return next((act.begin for act in acts if act.name == host["fault"] and act.name in FOR_GOOD), math.inf)


def wrongly_down(hosts: list[Json], acts: list[Act], gone: list[str]) -> list[str]:
    """Each node that was marked down before its fault or without one, by the voters' logs."""
    begins = {act.name: act.begin for act in acts}
    excused_from = {name: begins.get(host["fault"], math.inf) for host in hosts for name in host["nodes"]}
    by_epoch = {}
    for line in sorted((line for host in hosts for line in host["epochs"]), reverse=True):
        if found := re.match(r'(\S+) .* epoch=(\d+).* down="([^"]+)"', line):
            by_epoch[found[2]] = datetime.fromisoformat(found[1]).timestamp() - hosts[0]["start"], found[3].split(",")
    return [
        f"{name} after {at:.0f} s"
        for at, names in sorted(by_epoch.values())
        for name in names
        if 0 <= at < excused_from.get(name, begins.get("destroy", math.inf) if name in gone else math.inf)
    ]


def merge(folder: Path, destroyed: list[str]) -> bool:
    """Says whether no request failed, and no running node was marked down."""
    hosts = [json.loads(lzma.decompress(path.read_bytes())) for path in sorted(folder.rglob("*.json.xz"))]
    if len({host["start"] for host in hosts}) != 1:
        raise Failure(f"{folder} must hold the records of one run")
    acts = [Act(**act) for act in hosts[0]["acts"]]
    print(f"{len(hosts)} machines. Waits are in ms: the median and p99, and for writes the p99.9 and the longest.")
    for act in acts:
        spared = [host for host in hosts if host["fault"] != act.name and act.begin < lost_at(host, acts)]
        whole = Stretch(spared, act.begin, act.end)
        print(f"\n{act.name}, {act.begin} to {act.end} s, at {act.multiple:g} times the rate: {whole.line()}")
        lines = whole.account()
        if act.name in FAULTS:
            before = Stretch(spared, max(0, act.begin - COMPARED_SECONDS), act.begin)
            after = Stretch(spared, act.begin, min(act.end, act.begin + COMPARED_SECONDS))
            lines = [f"before: {before.line()}", f"after:  {after.line()}", whole.repair(), *lines]
        print(*(f"    {line}" for line in lines), sep="\n")
        print(f"    machines' longest waits: {spread(whole.longest_waits())} s")

    failures = [
        f"{name} after {run['ended']} s: {run['void']}"
        for host in hosts
        for name, seen in host["guests"].items()
        for run in seen["runs"]
        if run["void"] and run["ended"] < lost_at(host, acts)
    ]
    down = wrongly_down(hosts, acts, destroyed)
    print(f"\nLoads that failed: {len(failures)}", *failures, sep="\n    ")
    print(f"Running nodes that were marked down: {len(down)}", *down, sep="\n    ")
    return not failures and not down
