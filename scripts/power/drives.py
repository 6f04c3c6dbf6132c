"""Drives that lose what wasn't synced. `crates/testing/powerfs/src/drive.rs` lists their commands."""

import random
import subprocess
import time

CAPACITY = 1 << 30


def until(test, seconds, pause=0.2):
    """What `test` last returned, once that is true or the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


class Drive:
    """The FUSE file system itself. It is the harshest, but io_uring does its reads and writes there one at a time."""

    def __init__(self, stack, powerfs, path, capacity=CAPACITY):
        path.mkdir()
        self.path = path
        command = [powerfs, path, str(capacity), str(random.getrandbits(63))]
        # In a session of its own, so that it outlives Ctrl-C and the nodes can be ended first.
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        stack.enter_context(self.process)
        self.answer()

    def answer(self):
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"the drive at {self.path} has exited")
        return line.strip()

    def tell(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return self.answer()

    def cut(self, keep, grain, unreadable):
        """To follow `die`. Leaves it working, and counts what was lost."""
        counts = (count.split("=") for count in self.tell("cut", keep, grain, unreadable).split())
        self.tell("resume")
        return {name: int(count) for name, count in counts}


class Ext4(Drive):
    """A real file system, on a loop device with a volatile cache. Here io_uring's operations overlap."""

    def __init__(self, stack, powerfs, path):
        device = path.with_suffix(".device")
        super().__init__(stack, powerfs, device, 2 * CAPACITY)
        path.mkdir()
        self.image, self.path = device / "image", path
        subprocess.run(["truncate", "--size", str(CAPACITY), self.image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard", self.image], check=True)
        subprocess.run(["sync", self.image, device], check=True)
        self.mount()
        stack.callback(self.unmount)

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def unmount(self):
        is_unmounted = lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0
        is_detached = lambda: not subprocess.run(["losetup", "-j", self.image], capture_output=True).stdout
        if not (until(is_unmounted, 60) and until(is_detached, 60, 0.01)):
            raise RuntimeError(f"{self.path} is still in use")

    def cut(self, keep, grain, unreadable):
        self.unmount()
        # Kelpie can't help a file system whose own records are unreadable.
        losses = super().cut(keep, grain, unreadable=0)
        self.mount()
        return losses
