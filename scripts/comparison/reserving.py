"""`kelpie bench host --manage` for disks that are reserved, as a VM's are.

usage: reserving.py socket|vhost NODE FOLDER KELPIE... -- WORDS...

Runs a `kelpie` command. If that made a disk, reserves it at NODE, with its socket in FOLDER, and prints its URI.
"""

import subprocess
import sys
from collections.abc import Callable


def reserve(kelpie: Callable[..., str], front_end: str, node: str, folder: str, name: str) -> str:
    """Ends any earlier reservation, and gives the new one's URI. `kelpie` runs a command and gives its output."""
    socket = f"{folder}/{name}.sock"
    kelpie("disk", "attach", name, "--node", node, "--force", f"--{front_end}", socket)
    return f"vhost-user:{socket}" if front_end == "vhost" else f"nbd+unix:///?socket={socket}"


def main() -> None:
    front_end, node, folder, *rest = sys.argv[1:]
    program, words = rest[: rest.index("--")], rest[rest.index("--") + 1 :]

    def kelpie(*words: str) -> str:
        return subprocess.run([*program, *words], check=True, stdout=subprocess.PIPE, text=True).stdout

    kelpie(*words)
    match words:
        case ["disk", "create", name, *_] | ["disk", "clone", _, name, *_]:
            print(reserve(kelpie, front_end, node, folder, name))


if __name__ == "__main__":
    main()
