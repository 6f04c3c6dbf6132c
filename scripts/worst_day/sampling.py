"""A machine's counters and its nodes', as a column of figures for each name, with a row for each interval."""

import contextlib
import os
import re
import shutil
import time
from collections import defaultdict
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path

from comparison import machine
from comparison.account import COPIED, DEVICE_FIELDS, of_threads
from comparison.clusters import scrape
from comparison.machine import Counters

from .timetable import INTERVAL

# Repairs are short, so their progress is noted this many times in each interval.
FINE_STEPS = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Its rows have what was added, and any other name's have its last value.
IS_COUNTER = re.compile(r"_(total|sum|count)\b|^(ran|waited|turns|cpu|program|drive|net) ")
Columns = dict[str, list[float]]


def of_node(pid: int, api: str) -> Counters:
    counted: Counters = defaultdict(float)
    counted.update({name: value for name, value in scrape(api).items() if "_bucket" not in name})
    for name, value in of_threads(pid).items():
        counted[name.rsplit(" ", 1)[0]] += value
    counted["cpu node"] = machine.cpu_seconds(pid)
    counted["memory_mib"] = machine.proc_field(pid, "status", "RssAnon") // 1024
    return counted | {"files": len(os.listdir(f"/proc/{pid}/fd")), "pid": pid}


def of_machine(folder: Path) -> Counters:
    counted: Counters = defaultdict(float)
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        counted[f"cpu {state}"] = int(ticks) / TICKS_PER_SECOND
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            program = re.split(r"[^a-zA-Z_]", (process / "comm").read_text())[0]
            is_load = b"\0bench\0" in (process / "cmdline").read_bytes()
            counted[f"program {'load' if is_load else program}"] += machine.cpu_seconds(int(process.name))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        counted[f"net {interface} bytes"], counted[f"net {interface} packets"] = map(float, fields[8:10])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    for name in "OutSegs", "RetransSegs", "ActiveOpens":
        counted[f"net {name}"] = float(values[names.index(name)])
    if drive := machine.drive_of(folder):
        fields = (drive / "stat").read_text().split()
        counted.update({f"drive {name}": float(fields[at]) for name, at in (DEVICE_FIELDS | {"busy_ms": 9}).items()})
    return counted | {"used_mib": shutil.disk_usage(folder).used >> 20}


def follow(start: float, seconds: int, read: Callable[[], Counters], steps: int) -> Columns:
    """Reads so many times in each interval. What couldn't be read in time counts in the next row that could."""
    rows = seconds // INTERVAL
    columns: Columns = defaultdict(lambda: [0] * rows)
    columns["copied"] = [0] * (rows * steps)
    last: Counters | None = None
    for step in range(-1, rows * steps):
        due = start + (step + 1) * INTERVAL / steps
        if time.time() > due + INTERVAL / steps:
            continue
        machine.sleep_until(due)
        with contextlib.suppress(OSError, HTTPException, ValueError, TypeError):
            now = read()
            if last is not None:
                earlier = last if last.get("pid") == now.get("pid") else {}
                columns["copied"][step] = now.get(COPIED, 0) - earlier.get(COPIED, 0)
                for name, value in now.items():
                    column, row = columns[name], step // steps
                    # A sum over threads or processes falls when one of them ends.
                    grown = max(0, value - earlier.get(name, 0))
                    column[row] = column[row] + grown if IS_COUNTER.search(name) else value
            last = now
    return {name: [rounded(value) for value in column] for name, column in columns.items() if any(column)}


def rounded(value: float) -> float:
    short = float(f"{value:.4g}")
    return int(short) if short.is_integer() else short
