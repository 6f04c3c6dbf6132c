"""The main number while every disk of one host is being backed up."""

import contextlib
import itertools
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from . import losing, six_hosts
from .clusters import Kelpie
from .machine import MIB, Json
from .trial import Trial

# As in the manual.
AT_ONCE = 4


def backed_up(trial: Trial) -> Json:
    return six_hosts.lose_a_host(trial, trial.seconds(losing.PHASE_SECONDS), 0, backing_up(trial))


@contextlib.contextmanager
def backing_up(trial: Trial) -> Iterator[Json]:
    """Makes full backups of the first host's disks, over and over, on its cores. What it yields is filled in last."""
    cluster = trial.cluster
    assert isinstance(cluster, Kelpie)
    names = [disk["name"] for disk in json.loads(cluster.command("disk", "list", "--json"))]
    disks = [name for name in names if name.startswith("n0-") and "image" not in name]
    is_over = threading.Event()

    def work(first: int) -> list[int | None]:
        """The bytes that each backup read, unless it failed."""
        read: list[int | None] = []
        folder = cluster.folder / f"backups-{first}"
        for disk in itertools.takewhile(lambda _: not is_over.is_set(), itertools.cycle(disks[first::AT_ONCE])):
            words = ["backup", "create", disk, "--full", "--json", "--to", f"file://{folder}"]
            done = subprocess.run([*cluster.hosts.enter(0), *cluster.program(0), *words], capture_output=True)
            read.append(json.loads(done.stdout)["bytes_read"] if done.returncode == 0 else None)
            shutil.rmtree(folder, ignore_errors=True)
        return read

    figures: Json = {}
    began = time.time()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        workers = pool.map(work, range(AT_ONCE))
        try:
            yield figures
        finally:
            is_over.set()
    sizes = list(itertools.chain(*workers))
    figures["backup_rate"] = sum(filter(None, sizes)) / MIB / (time.time() - began)
    figures["backups"], figures["backups_failed"] = len(sizes) - sizes.count(None), sizes.count(None)
