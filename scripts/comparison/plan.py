"""Which rows there are, how they are named on the command line, and which of them share a cluster."""

import re
from argparse import ArgumentTypeError, Namespace
from collections.abc import Callable
from dataclasses import dataclass, replace

from . import backups, faults, limits, log_device, overload, rows, six_hosts, spread
from .clusters import host_disks
from .faults import fault_row
from .hosts import GATEWAYS, NODES
from .machine import Json
from .setups import Setup
from .trial import DISKS, Trial

KELPIES = {"kelpie", "baseline"}
WITH_CEPH = KELPIES | {"ceph"}
WITH_DRIVE = WITH_CEPH | {"drive"}
WITH_FLOOR = WITH_CEPH | {"ceph-quick", "floor"}
ON_SIX_HOSTS = KELPIES | {"first", "ceph-quick"}
# In the order of running.
SYSTEMS = ["kelpie", "baseline", "first", "floor", "null", "drive", "ceph", "ceph-quick", "limit"]

# The disks that an experiment uses, each with a function that gives how much they may come to hold.
DATA_MIB: dict[str, Callable[[Namespace], float]] = {
    "one": lambda options: options.solo_mib + 2 * options.disk_mib,
    "many": lambda options: DISKS * options.disk_mib,
    # Much of each disk is in its snapshot too, by the end.
    "host": lambda options: 1.6 * sum(host_disks(options, options.span_mib).values()),
    "small-host": lambda options: 1.6 * sum(host_disks(options, options.small_span_mib).values()),
    "six-hosts": lambda options: NODES * DATA_MIB["small-host"](options),
    "spread": lambda options: GATEWAYS * options.scattered_blocks / 256,
    # Each clone writes to two or three slots, which Ceph copies whole.
    "clones": lambda options: min(options.solo_mib, 1024) + 12 * rows.BOOT_CLONES,
}


@dataclass(frozen=True)
class Experiment:
    run: Callable[[Trial], Json]
    systems: set[str]
    disks: str
    # It leaves the cluster fit for the next row that uses the same disks.
    is_harmless: bool = False
    # Every cache is cut in proportion to the data, as on a full host.
    has_scaled_caches: bool = False
    # Of its links, unless the row names another speed.
    gbit: int = 0
    # It has `:devices`, unless the row says where its data is.
    prefers_devices: bool = False


# In the order of running. Reads come before writes, while every cache is cold.
EXPERIMENTS = {
    "six-hosts": Experiment(six_hosts.fresh, ON_SIX_HOSTS, "six-hosts", gbit=10),
    "six-hosts-storms": Experiment(six_hosts.stormy, KELPIES, "six-hosts", gbit=10, prefers_devices=True),
    "spread": Experiment(spread.spread, KELPIES, "spread", prefers_devices=True),
    "six-hosts-aged": Experiment(
        six_hosts.aged, ON_SIX_HOSTS - {"first"}, "six-hosts", has_scaled_caches=True, gbit=10
    ),
    "six-hosts-backups": Experiment(backups.backed_up, {"kelpie"}, "six-hosts", gbit=10),
    "dead-log-device": Experiment(log_device.dies, KELPIES, "six-hosts", gbit=10, prefers_devices=True),
    "host-4x": Experiment(rows.fast_host(4), WITH_CEPH | {"floor"}, "small-host"),
    "host": Experiment(fault_row(faults.freeze, 30, 30, 1, faults.recorded_load), WITH_FLOOR | {"null"}, "host"),
    "aged": Experiment(
        fault_row(faults.freeze, 30, 30, 1, faults.aged_load),
        {"kelpie", "ceph", "ceph-quick"},
        "host",
        has_scaled_caches=True,
    ),
    "bursts": Experiment(fault_row(faults.freeze, 30, 30, 1, faults.bursty_load), WITH_FLOOR, "many"),
    "cost": Experiment(rows.cost, WITH_CEPH, "host"),
    "slow-drive": Experiment(faults.slow_drive, WITH_CEPH, "host"),
    "takeover": Experiment(faults.takeover, KELPIES, "host"),
    "takeover-busy": Experiment(faults.saturated_takeover, KELPIES, "host"),
    "boot": Experiment(rows.boot_storm, WITH_CEPH, "clones"),
    "read": Experiment(rows.reads(1), WITH_DRIVE, "one", True),
    "read-deep": Experiment(rows.reads(128), WITH_DRIVE, "one", True),
    "read-cached": Experiment(rows.reads(1, rows.CACHED_SPAN), WITH_CEPH, "one", True),
    "write-flush": Experiment(rows.write_flush, WITH_CEPH | {"floor"}, "one", True),
    "write-1m": Experiment(rows.writes("seq-write", 1024, 16), WITH_DRIVE, "one", True),
    "write-32k-seq": Experiment(rows.writes("seq-write", 32, 128), WITH_DRIVE, "one", True),
    "write-32k": Experiment(rows.writes("write", 32, 128), WITH_DRIVE, "one", True),
    "write-4k": Experiment(rows.writes("write", 4, 128), WITH_DRIVE, "one", True),
    "misaligned-4k": Experiment(rows.misaligned(4), WITH_CEPH, "one", True),
    "misaligned-64k": Experiment(rows.misaligned(64), WITH_CEPH, "one", True),
    "hot-disk": Experiment(rows.hot_disk, KELPIES, "one", True),
    "neighbour": Experiment(rows.neighbour("mixed", 64), KELPIES, "one", True),
    "neighbour-1m": Experiment(rows.neighbour("seq-write", 16), KELPIES, "one", True),
    "seq-read": Experiment(rows.stream("seq-read"), WITH_CEPH, "many", True),
    "twenty": Experiment(rows.twenty_disks, WITH_CEPH, "many", True),
    "twenty-cores": Experiment(rows.gateway_cores, KELPIES, "many", True),
    "4k": Experiment(rows.saturate("4k"), WITH_CEPH, "many", True),
    "mixed": Experiment(rows.saturate("mixed"), WITH_CEPH, "many", True),
    "seq-write": Experiment(rows.stream("seq-write"), WITH_CEPH, "many", True),
    "memory": Experiment(rows.memory, KELPIES, "many", True),
    "first-writes": Experiment(rows.first_writes, KELPIES, "many", True),
    "snapshots": Experiment(rows.snapshots, KELPIES, "many", True),
    "slow": Experiment(fault_row(faults.slow_down, 10, 15), KELPIES, "many", True),
    "pause": Experiment(fault_row(faults.pause, 10, 15), KELPIES, "many", True),
    "restart": Experiment(fault_row(faults.restart, 10, 15), KELPIES, "many", True),
    "freeze": Experiment(fault_row(faults.freeze, 30, 30, 1), WITH_FLOOR, "many"),
    "freeze-after-blip": Experiment(
        fault_row(faults.freeze, 10, 10, 1, faults.load_with_a_blip), KELPIES, "many", gbit=10
    ),
    "second-failure": Experiment(fault_row(faults.freeze_two, 10, 30, 2), KELPIES, "many"),
    "overload": Experiment(overload.overload("mixed"), {"kelpie"}, "many"),
    "overload-4k": Experiment(overload.overload("4k"), {"kelpie"}, "many"),
    "starved": Experiment(overload.starved, KELPIES, "many"),
    "long": Experiment(rows.long_run, KELPIES | {"floor"}, "host"),
}

# The system `limit` runs nothing, and works these out instead.
LIMITS: dict[str, limits.Limit] = {
    "six-hosts": limits.six_hosts,
    "six-hosts-storms": limits.storms,
    "spread": limits.spread,
    "six-hosts-aged": limits.six_hosts,
    "host-4x": limits.fast_host(4),
    "cost": limits.cost,
    "read": limits.lone_read,
    "read-deep": limits.saturated("read", 4, 128, write_share=0),
    "write-flush": limits.lone_write,
    "write-1m": limits.saturated("seq-write", 1024, 16, write_share=1),
    "write-32k-seq": limits.saturated("seq-write", 32, 128, write_share=1),
    "write-32k": limits.saturated("write", 32, 128, write_share=1),
    "write-4k": limits.saturated("write", 4, 128, write_share=1),
    "misaligned-4k": limits.misaligned(4),
    "misaligned-64k": limits.misaligned(64),
    "neighbour": limits.neighbour,
    "neighbour-1m": limits.neighbour,
    "twenty": limits.saturated("write", 4, 16, write_share=0.7, disks=DISKS),
}

GROUPS = {
    "main": ["six-hosts", "six-hosts:vhost"],
    "real": ["main:devices", "six-hosts:drive", "six-hosts:drive:capped", "six-hosts-storms", "spread"],
    "speeds": "read-deep write-flush write-1m write-4k misaligned-4k misaligned-64k twenty".split(),
    "fairness": ["neighbour", "neighbour-1m:3gbit"],
    "data-path": [
        "main:tmpfs",
        "six-hosts:tmpfs:3gbit",
        "host-4x:tmpfs",
        "speeds:tmpfs",
        "twenty-cores:tmpfs",
        "fairness:tmpfs",
        "cost",
    ],
    "reads": ["read", "read-deep", "read-cached"],
    "writes": ["write-flush", "write-1m", "write-32k-seq", "write-32k", "write-4k"],
    "disk": ["reads", "writes"],
    "goals": [
        "real",
        "data-path",
        "speeds",
        "host",
        "bursts",
        "aged",
        "slow-drive",
        "freeze-after-blip",
        "dead-log-device",
        "boot",
        "takeover",
        "takeover:1g",
        "takeover-busy",
        "takeover-busy:1g",
        "disk",
        "disk:tmpfs",
        "disk:tmpfs:vhost",
        "neighbour",
        "memory",
        "overload",
        "starved",
    ],
    "all": ["goals", *(name for name in EXPERIMENTS if name not in ("long", "six-hosts-aged"))],
}
# What may follow a row's name, and the field of `Setup` that each sets.
SUFFIXES = {
    "tmpfs": "tmpfs",
    "devices": "devices",
    "drive": "quartered",
    "capped": "capped",
    "vhost": "vhost",
    "1g": "large_cache",
}


@dataclass(frozen=True)
class Row:
    name: str
    setup: Setup

    def __str__(self) -> str:
        suffixes = [suffix for suffix, field in SUFFIXES.items() if getattr(self.setup, field)]
        if self.experiment.prefers_devices and self.setup.devices:
            suffixes.remove("devices")
        link = [f"{self.setup.gbit}gbit"] if self.setup.gbit != self.experiment.gbit else []
        return ":".join([self.name, *suffixes, *link])

    @property
    def experiment(self) -> Experiment:
        return EXPERIMENTS[self.name]

    def on(self, system: str) -> "Row | None":
        """What that system runs for this row, if anything. The front end and the cache are Kelpie's own settings."""
        is_its_row = self.name in LIMITS if system == "limit" else system in self.experiment.systems
        needs_drive = self.name == "slow-drive" or system == "drive"
        if not is_its_row or (needs_drive and self.setup.tmpfs):
            return None
        if system in KELPIES:
            return self
        # In other rows, only Kelpie has a gateway to put behind a link. Only its drives are laid out and capped.
        is_only_kelpies = self.setup.devices or self.setup.quartered or (self.setup.gbit and not self.experiment.gbit)
        if is_only_kelpies and system != "limit":
            return None
        return Row(self.name, replace(self.setup, vhost=False, large_cache=False))


def row_of(name: str, asked: Setup) -> Row:
    """Adds what the experiment has anyway."""
    experiment, places = EXPERIMENTS[name], asked.tmpfs + asked.devices + asked.quartered
    is_large, has_six_hosts = experiment.disks == "spread", experiment.disks == "six-hosts"
    refusals = {
        "takes only one of :tmpfs, :devices and :drive": places > 1,
        "takes :capped only with :drive": asked.capped and not asked.quartered,
        "doesn't take :devices": asked.devices and not (has_six_hosts or is_large),
        "doesn't take :drive": asked.quartered and not has_six_hosts,
        "needs its devices": name == "dead-log-device" and (asked.tmpfs or asked.quartered),
        "has no links to cap": asked.gbit and is_large,
    }
    for why, applies in refusals.items():
        if applies:
            raise ArgumentTypeError(f"{name} {why}")
    has_devices = asked.devices or (experiment.prefers_devices and not places)
    return Row(name, replace(asked, gbit=asked.gbit or experiment.gbit, devices=has_devices, is_large=is_large))


def parse_rows(text: str) -> list[Row]:
    """Such as `host:tmpfs,disk:tmpfs:vhost`."""

    def expand(word: str, setup: Setup) -> list[Row]:
        name, *suffixes = word.split(":")
        for suffix in suffixes:
            if link := re.fullmatch(r"([1-9]\d*)gbit", suffix):
                setup = replace(setup, gbit=int(link[1]))
            elif suffix in SUFFIXES:
                setup = replace(setup, **{SUFFIXES[suffix]: True})
            else:
                raise ArgumentTypeError(f"{word}: no row takes :{suffix}")
        if name in GROUPS:
            return [row for part in GROUPS[name] for row in expand(part, setup)]
        if name not in EXPERIMENTS:
            raise ArgumentTypeError(f"there is no row {name}")
        return [row_of(name, setup)]

    return list(dict.fromkeys(row for word in text.split(",") for row in expand(word, Setup())))


def share_clusters(wanted: list[Row]) -> list[list[Row]]:
    """Lists of rows that can follow one another on one cluster, in the order in which each list was first asked for."""
    lists: dict[object, list[Row]] = {}
    for row in wanted:
        lists.setdefault((row.experiment.disks, row.setup) if row.experiment.is_harmless else row, []).append(row)
    return [sorted(shared, key=lambda row: list(EXPERIMENTS).index(row.name)) for shared in lists.values()]
