"""A probe that shares only the machine with the system under test, and so tells the machine's stalls from its."""

import contextlib
import itertools
import os
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from . import machine

PERIOD_SECONDS = 0.02
# Fields of a drive's `stat` in sysfs.
SECTORS_WRITTEN, SECTORS_DISCARDED = 6, 13


@dataclass(frozen=True)
class Sample:
    unix: float
    # To overwrite 4 KiB and sync it.
    sync_ms: float
    # How much too long the sleep after that was.
    late_ms: float
    # By the whole drive, so far.
    written_mib: int
    discarded_mib: int


def samples(folder: Path) -> Iterator[Sample]:
    drive = machine.drive_of(folder)
    with tempfile.TemporaryFile(dir=folder) as file:
        while True:
            stat = (drive / "stat").read_text().split() if drive else []
            written, discarded = (int(stat[at]) >> 11 if stat else 0 for at in (SECTORS_WRITTEN, SECTORS_DISCARDED))
            began = time.time()
            os.pwrite(file.fileno(), os.urandom(4096), 0)
            os.fdatasync(file.fileno())
            synced = time.time()
            time.sleep(PERIOD_SECONDS)
            late = time.time() - synced - PERIOD_SECONDS
            yield Sample(began, 1000 * (synced - began), 1000 * late, written, discarded)


@contextlib.contextmanager
def probing(folder: Path) -> Iterator[list[Sample]]:
    """Yields a list that has the block's samples once it has ended."""
    taken: list[Sample] = []
    is_over = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(taken.extend, itertools.takewhile(lambda _: not is_over.is_set(), samples(folder)))
        try:
            yield taken
        finally:
            is_over.set()
        job.result()


def longest(taken: list[Sample], report: machine.Json) -> machine.Json:
    """The probe's longest waits in each of a report's phases."""
    figures, start = {}, report["started_unix"]
    for side in ("before", "after"):
        end = start + report[side]["seconds"]
        within = [sample for sample in taken if start <= sample.unix < end]
        figures[f"drive_stall_{side}"] = max((sample.sync_ms for sample in within), default=None)
        figures[f"core_stall_{side}"] = max((sample.late_ms for sample in within), default=None)
        start = end
    return figures
