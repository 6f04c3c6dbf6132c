"""When the power is cut, and what must hold afterwards. Each trial returns a summary, or raises `Broken`."""

import collections
import contextlib
import functools
import json
import random
import subprocess
import time

from .blocks import BLOCK, content
from .cluster import Broken, Cluster, say
from .drives import Drive, Ext4, until
from .guest import Guest
from .nbd import WRITE, Client

# Each is an operation, a part of its file's name, and the most of them to wait for. With None, the power goes at once.
TRAPS = {
    Drive: [("overwrite", "-", 1)] * 6 + [None] * 5 + [("any", "-", 500)] * 2
    + [("sync", "store-log-a", 3), ("sync", "store-data", 3), ("write", "store-head", 2), ("punch", "-", 2)]
    + [(operation, "-", 1) for operation in ("reserve", "truncate", "rename", "create", "syncdir")],
    # The device sees only one file.
    Ext4: [("overwrite", "-", 1)] * 2 + [("sync", "-", 50), ("any", "-", 500), None],
}
TRAPS_AT_START = {
    Drive: [("any", "-", 40), ("any", "-", 150), ("any", "store", 25), ("overwrite", "-", 1)],
    Ext4: [("any", "-", 40), ("any", "-", 150), ("any", "-", 25), ("overwrite", "-", 1)],
}
KEPT_SHARES = [0, 0, 0.1, 0.5, 0.5, 0.9, 0.97]
WRITES_PER_LAPS = 3000


def set_traps(nodes, operation, name, most):
    for node in nodes:
        for drive in node.drives:
            drive.tell("trap", operation, name, random.randint(1, most))


def strike(cluster, victims, trap, seconds, may_kill, kept_shares=KEPT_SHARES):
    """Each drive stops in the middle of such an operation. The power goes soon after the first has."""
    trapped = lambda: sum(any(drive.tell("held") == "1" for drive in node.drives) for node in victims)
    moment = "at no special moment"
    if trap:
        set_traps(victims, *trap)
        if until(trapped, seconds, 0.002):
            until(lambda: trapped() == len(victims), 0.25, 0.002)
        moment = f"with {trapped()} in `{trap[0]} {trap[1]}`"
    if may_kill and random.random() < 0.1:
        cluster.kill(victims)
        say(f"killed {len(victims)}, {moment}")
    else:
        keep, grain = random.choice(kept_shares), random.choice([512, 512, BLOCK])
        cluster.cut(victims, keep, grain)
        say(f"cut {len(victims)}, {moment}, keeping {keep} in pieces of {grain}")


def await_progress(cluster, guests):
    before = [guest.saved_writes for guest in guests]

    def have_written():
        for guest in guests:
            guest.check()
        return all(guest.saved_writes > writes + 30 for guest, writes in zip(guests, before))

    cluster.await_condition("every guest to write", have_written)


def start_with_late_drives(cluster, nodes):
    late = [store for node in nodes for store in node.stores if random.random() < 0.5]
    for store in late:
        store.tell("die")
    cluster.start(nodes)
    if late:
        time.sleep(random.choice([2, 7, 12]))
    for store in late:
        store.tell("resume")


def conclude(cluster, guests):
    cluster.await_health()
    for guest in guests:
        guest.finish()
    cluster.must("check")


def under_load(stack, folder, options, kind=Drive, **shape):
    """Cuts all nodes, or some, in the middle of a chosen operation, and often again while they recover."""
    cluster = Cluster(stack, folder, options, kind=kind, **shape)
    cluster.found()
    if kind is Drive:
        for drive in (drive for node in cluster.nodes for drive in node.drives):
            drive.tell("short", 0.02)
    guests = [Guest(stack, cluster, "plain", 8), Guest(stack, cluster, "larger", 12), Guest(stack, cluster, "snapped", 8, True)]
    while cluster.cuts < options.cuts:
        await_progress(cluster, guests)
        time.sleep(random.uniform(0, 2))
        nodes = cluster.nodes
        victims = nodes if random.random() < 0.8 else random.sample(nodes, random.randrange(1, len(nodes)))
        strike(cluster, victims, random.choice(TRAPS[kind]), 3, may_kill=kind is Drive)
        while random.random() < 0.35:
            cluster.start(victims)
            strike(cluster, victims, random.choice(TRAPS_AT_START[kind]), 6, may_kill=kind is Drive)
        # A check now sees the cut's harm before the guests have overwritten it.
        is_checked = random.random() < 0.3
        for guest in guests:
            guest.is_resting = is_checked
        start_with_late_drives(cluster, victims)
        if is_checked:
            # Health may lag a fault.
            time.sleep(1)
            cluster.await_health()
            cluster.must("check")
        for guest in guests:
            guest.is_resting = False
    conclude(cluster, guests)
    return f"{cluster.summary()}, among {sum(guest.saved_writes for guest in guests)} saved writes"


def first_start(stack, folder, options):
    cluster = Cluster(stack, folder, options, hosts=3, engine="threads", stores=3)
    spares = [node.store_folders.pop() for node in cluster.nodes]
    for _ in range(random.randint(1, 8)):
        set_traps(cluster.nodes, "any", "-", random.choice([10, 30, 80, 200]))
        cluster.start()
        time.sleep(random.choice([0.3, 0.3, 1.5]))
        cluster.cut(cluster.nodes, random.choice(KEPT_SHARES))
    cluster.found()
    guest = Guest(stack, cluster, "vm", 32)
    await_progress(cluster, [guest])
    for node, spare in zip(cluster.nodes, spares):
        spare.mkdir()
        subprocess.run(["sync", spare.parent], check=True)
        for verb, store in [("add", spare), ("drain", node.store_folders[0]), ("remove", node.store_folders[0])]:
            cluster.must("drive", verb, node.name, store)
    cluster.cut(cluster.nodes, random.choice(KEPT_SHARES))
    cluster.start()
    conclude(cluster, [guest])
    states = collections.Counter(drive["state"] for drive in json.loads(cluster.must("drive", "list", "--json")))
    if states != {"ok": 6, "removed": 3}:
        raise Broken(f"the commands on drives were forgotten: {states}")
    return cluster


def first_starts(_, folder, options):
    """Cuts new clusters while they make their folders, labels and first files, and just after commands on drives."""
    cuts = clusters = 0
    while cuts < options.cuts:
        with contextlib.ExitStack() as stack:
            cluster = first_start(stack, folder, options)
        for drive in (drive for node in cluster.nodes for drive in node.drives):
            drive.path.rmdir()
        say(cluster.summary())
        cuts, clusters = cuts + cluster.cuts, clusters + 1
    return f"{cuts} cuts of {clusters} new clusters"


def after_staging(stack, folder, options):
    """Cuts a calm cluster just after a staged write is saved. Under load, other commits would cover for its sync."""
    cluster = Cluster(stack, folder, options, hosts=3, engine="uring")
    cluster.found()
    cluster.must("disk", "create", "vm", "--size", "4M")
    for version in range(1, 6):
        data = b"".join(content("vm", block, version) for block in range(32))
        with Client(cluster.nodes[0], "vm") as client:
            client.batch([(WRITE, 0, len(data), data)])
            client.flush()
            cluster.cut(cluster.nodes, keep=0)
        cluster.start()
        cluster.await_health()
        try:
            with Client(cluster.nodes[0], "vm") as client:
                found = client.read(0, len(data))
        except OSError as error:
            raise Broken(f"the saved write can't be read: {error!r}") from error
        if found != data:
            raise Broken("the saved write is gone")
        # Until write-back has ended.
        cluster.must("check")
    return cluster.summary()


def over_old_laps(stack, folder, options):
    """Tears keepers' frames where an earlier lap has left sectors that pass their checksums."""
    cluster = Cluster(stack, folder, options, hosts=3, engine="uring")
    cluster.found()
    guest = Guest(stack, cluster, "vm", 1, only_twins=True)
    cluster.await_condition("the keepers to go round their files", lambda: guest.saved_writes > WRITES_PER_LAPS)
    while cluster.cuts < options.cuts:
        await_progress(cluster, [guest])
        strike(cluster, cluster.nodes, ("write", "wal-", 3), 3, may_kill=True, kept_shares=[0.5, 0.9, 0.97])
        cluster.start()
    conclude(cluster, [guest])
    return f"{cluster.summary()}, among {guest.saved_writes} saved writes"


TRIALS = {
    "uring": functools.partial(under_load, hosts=3, engine="uring"),
    "threads": functools.partial(under_load, hosts=4, engine="threads", stores=2),
    "ext4": functools.partial(under_load, hosts=5, engine="uring", kind=Ext4),
    "first-starts": first_starts,
    "staging": after_staging,
    "laps": over_old_laps,
}
