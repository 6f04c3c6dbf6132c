"""Guests that know what every block of their disks and snapshots may hold."""

import random
import threading
import time

from .blocks import BLOCK, content, frames_of, noise, twin, version_of
from .cluster import Broken
from .nbd import TRIM, WRITE, Client

BLOCKS_PER_READ = 256
# The longer writes are staged.
LENGTHS = [1] * 12 + [2, 4, 8, 8, 12, 16, 16, 24, 64]
SNAPSHOTS_MAX = 3


class Guest(threading.Thread):
    """Overwrites a disk at random. After every reconnection it reads all of that back, and one of its snapshots."""

    def __init__(self, stack, cluster, disk, mebibytes, takes_snapshots=False, only_twins=False):
        super().__init__(daemon=True)
        cluster.must("disk", "create", disk, "--size", f"{mebibytes}M")
        self.cluster, self.disk, self.takes_snapshots = cluster, disk, takes_snapshots
        self.random = random.Random(random.random())
        self.shapes = [twin] if only_twins else [noise, twin, twin, twin, frames_of(cluster.nodes[0].data)]
        # For the disk and each snapshot, the versions that each block may have.
        self.allowed = {disk: [{0} for _ in range((mebibytes << 20) // BLOCK)]}
        self.version, self.saved_writes, self.unwanted_snapshots, self.problems = 0, 0, [], []
        self.is_stopped, self.is_resting = False, False
        stack.callback(setattr, self, "is_stopped", True)
        self.start()

    def run(self):
        while not self.is_stopped:
            node = self.random.choice(self.cluster.nodes)
            try:
                client = Client(node, self.disk)
            except OSError:
                time.sleep(0.1)
                continue
            try:
                with client:
                    self.use(node, client)
            except ConnectionError:
                time.sleep(0.1)
            except Exception as error:
                self.problems.append(f"{self.disk} through {node.name}: {error!r}")

    def use(self, node, client):
        self.verify(client, self.disk)
        if snapshots := self.snapshots():
            with Client(node, name := self.random.choice(snapshots)) as reader:
                self.verify(reader, name)
        while not self.is_stopped:
            time.sleep(0.02)
            if not self.is_resting:
                self.scribble(client)
                if self.takes_snapshots and self.random.random() < 0.03:
                    self.rotate_snapshots(node)

    def snapshots(self):
        return sorted(self.allowed.keys() - {self.disk})

    def verify(self, client, name):
        for first in range(0, len(self.allowed[name]), BLOCKS_PER_READ):
            self.verify_blocks(client, name, first, BLOCKS_PER_READ)

    def verify_blocks(self, client, name, first, count):
        data, allowed = client.read(first * BLOCK, count * BLOCK), self.allowed[name]
        for block, offset in enumerate(range(0, len(data), BLOCK), first):
            found = version_of(self.disk, block, data[offset : offset + BLOCK], self.shapes)
            if found not in allowed[block]:
                self.problems.append(f"block {block} of {name} is {found}, and should be one of {allowed[block]}")
            allowed[block] = {found}

    def scribble(self, client):
        allowed, requests, written = self.allowed[self.disk], [], {}
        for _ in range(self.random.choice([1, 4, 16, 32])):
            count = self.random.choice(LENGTHS)
            first = self.random.randrange(len(allowed) - count + 1)
            blocks = range(first, first + count)
            if written.keys().isdisjoint(blocks):
                self.version += 1
                version = 0 if self.random.random() < 0.02 else self.version
                written.update(dict.fromkeys(blocks, version))
                # Half of the zeros are written out.
                is_trim = version == 0 and self.version % 2 == 0
                data = b"" if is_trim else b"".join(content(self.disk, block, version, self.shapes) for block in blocks)
                requests.append((TRIM if is_trim else WRITE, first * BLOCK, count * BLOCK, data))
        for block, version in written.items():
            # A new set, since snapshots share the old one.
            allowed[block] = allowed[block] | {version}
        client.batch(requests)
        client.flush()
        for block, version in written.items():
            allowed[block] = {version}
        self.saved_writes += len(requests)
        self.verify_blocks(client, self.disk, self.random.randrange(len(allowed)), 1)

    def rotate_snapshots(self, node):
        command = lambda verb, name: self.cluster.run("snapshot", verb, name, node=node, timeout=20).returncode
        if len(self.snapshots()) >= SNAPSHOTS_MAX:
            self.unwanted_snapshots.append(name := self.random.choice(self.snapshots()))
            del self.allowed[name]
        if self.unwanted_snapshots and command("delete", self.unwanted_snapshots[0]) in (0, 1):
            self.unwanted_snapshots.pop(0)
        if command("create", name := f"{self.disk}@s{self.version}") == 0:
            self.allowed[name] = list(self.allowed[self.disk])
        else:
            self.unwanted_snapshots.append(name)

    def check(self):
        if self.problems:
            raise Broken("; ".join(self.problems[:5]))

    def finish(self):
        """Stops, and reads everything. The cluster must be healthy."""
        self.is_stopped = True
        self.join()
        for name in self.allowed:
            self.cluster.await_condition(f"{name} to open", lambda: self.verify_afresh(name))
        self.check()

    def verify_afresh(self, name):
        """False if it was refused, as a disk is until its last gateway has noticed that the client has left."""
        try:
            with Client(self.random.choice(self.cluster.nodes), name) as client:
                self.verify(client, name)
        except ConnectionRefusedError:
            return False
        except OSError as error:
            self.problems.append(f"{name} can't be read: {error!r}")
        return True
