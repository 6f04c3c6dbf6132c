"""`kelpie bench host --manage` for vhost-user, which only a reserved disk has.

usage: reserving.py NODE FOLDER KELPIE... -- WORDS...

Runs a `kelpie` command. If that made a disk, reserves it at NODE, with its socket in FOLDER, and prints its URI.
"""

import subprocess
import sys
from collections.abc import Callable


def reserve(kelpie: Callable[..., str], node: str, folder: str, name: str) -> str:
    """Ends any earlier reservation, and gives the new one's URI. `kelpie` runs a command and gives its output."""
    socket = f"{folder}/{name}.sock"
    kelpie("disk", "attach", name, "--node", node, "--force", "--vhost", socket)
    return f"vhost-user:{socket}"


def main() -> None:
    node, folder, *rest = sys.argv[1:]
    program, words = rest[: rest.index("--")], rest[rest.index("--") + 1 :]

    def kelpie(*words: str) -> str:
        return subprocess.run([*program, *words], check=True, stdout=subprocess.PIPE, text=True).stdout

    kelpie(*words)
    match words:
        case ["disk", "create", name, *_] | ["disk", "clone", _, name, *_]:
            print(reserve(kelpie, node, folder, name))


if __name__ == "__main__":
    main()
