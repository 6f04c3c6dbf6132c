"""Which rows there are, how they are named on the command line, and which of them share a cluster."""

from dataclasses import dataclass, replace
from typing import Callable

from . import faults, overload, rows
from .clusters import host_disks
from .faults import fault_row
from .trial import DISKS

KELPIES = {"kelpie", "baseline"}
WITH_CEPH = KELPIES | {"ceph"}
WITH_DRIVE = WITH_CEPH | {"drive"}
WITH_FLOOR = WITH_CEPH | {"ceph-quick", "floor"}
# In the order of running.
SYSTEMS = ["kelpie", "baseline", "floor", "null", "drive", "ceph", "ceph-quick"]

# The disks that an experiment uses, each with a function that gives how much they may come to hold.
DATA_MIB = {
    "one": lambda options: options.solo_mib + options.disk_mib,
    "many": lambda options: DISKS * options.disk_mib,
    # Much of each disk is in its snapshot too, by the end.
    "host": lambda options: 1.6 * sum(host_disks(options).values()),
    # Each clone writes to two or three slots, which Ceph copies whole.
    "clones": lambda options: min(options.solo_mib, 1024) + 12 * rows.BOOT_CLONES,
}


@dataclass(frozen=True)
class Experiment:
    run: Callable
    systems: set
    disks: str
    # It leaves the cluster fit for the next row that uses the same disks.
    is_harmless: bool = False
    # Every cache is cut in proportion to the data, as on a full host.
    has_scaled_caches: bool = False


# In the order of running. Reads come before writes, while every cache is cold.
EXPERIMENTS = {
    "host": Experiment(fault_row(faults.freeze, 30, 30, 1, faults.recorded_load), WITH_FLOOR | {"null"}, "host"),
    "aged": Experiment(fault_row(faults.freeze, 30, 30, 1, faults.aged_load), {"kelpie", "ceph", "ceph-quick"}, "host",
                       has_scaled_caches=True),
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
    "hot-disk": Experiment(rows.hot_disk, KELPIES, "one", True),
    "neighbour": Experiment(rows.neighbour("mixed", 64), KELPIES, "one", True),
    "neighbour-1m": Experiment(rows.neighbour("seq-write", 16), KELPIES, "one", True),
    "seq-read": Experiment(rows.stream("seq-read"), WITH_CEPH, "many", True),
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
    "second-failure": Experiment(fault_row(faults.freeze_two, 10, 30, 2), KELPIES, "many"),
    "overload": Experiment(overload.overload("mixed"), {"kelpie"}, "many"),
    "overload-4k": Experiment(overload.overload("4k"), {"kelpie"}, "many"),
    "starved": Experiment(overload.starved, KELPIES, "many"),
    "long": Experiment(rows.long_run, KELPIES | {"floor"}, "host"),
}

GROUPS = {
    "main": ["host", "bursts"],
    "reads": ["read", "read-deep", "read-cached"],
    "writes": ["write-flush", "write-1m", "write-32k-seq", "write-32k", "write-4k"],
    "disk": ["reads", "writes"],
    "goals": ["main", "main:tmpfs", "host:vhost", "aged", "cost", "slow-drive", "boot",
              "takeover", "takeover:1g", "takeover-busy", "takeover-busy:1g",
              "disk", "disk:tmpfs", "disk:tmpfs:vhost", "neighbour", "memory",
              "overload", "starved"],
    "all": ["goals", *(name for name in EXPERIMENTS if name != "long")],
}
# What may follow a row's name, and the field of `Setup` that each sets.
SUFFIXES = {"tmpfs": "tmpfs", "vhost": "vhost", "1g": "large_cache"}


@dataclass(frozen=True)
class Setup:
    tmpfs: bool = False
    vhost: bool = False
    large_cache: bool = False


@dataclass(frozen=True)
class Row:
    name: str
    setup: Setup

    def __str__(self):
        return ":".join([self.name, *(suffix for suffix, field in SUFFIXES.items() if getattr(self.setup, field))])

    @property
    def experiment(self):
        return EXPERIMENTS[self.name]

    def on(self, system):
        """What that system runs for this row, if anything. All settings but tmpfs are Kelpie's own."""
        needs_drive = self.name == "slow-drive" or system == "drive"
        if system not in self.experiment.systems or (needs_drive and self.setup.tmpfs):
            return None
        return self if system in KELPIES else Row(self.name, Setup(tmpfs=self.setup.tmpfs))


def parse_rows(text):
    """Such as `host:tmpfs,disk:tmpfs:vhost`."""

    def expand(word, setup):
        name, *suffixes = word.split(":")
        if name not in EXPERIMENTS | GROUPS or not set(suffixes) <= set(SUFFIXES):
            raise ValueError(word)
        setup = replace(setup, **{SUFFIXES[suffix]: True for suffix in suffixes})
        return [row for part in GROUPS[name] for row in expand(part, setup)] if name in GROUPS else [Row(name, setup)]

    return list(dict.fromkeys(row for word in text.split(",") for row in expand(word, Setup())))


def share_clusters(wanted):
    """Lists of rows that can follow one another on one cluster, in the order in which each list was first asked for."""
    lists = {}
    for row in wanted:
        lists.setdefault((row.experiment.disks, row.setup) if row.experiment.is_harmless else row, []).append(row)
    return [sorted(shared, key=lambda row: list(EXPERIMENTS).index(row.name)) for shared in lists.values()]
