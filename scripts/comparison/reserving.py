"""`kelpie bench host --manage` for `writeback` disks, whose writes are cached only for a reservation.

usage: reserving.py NODE PLACE KELPIE... -- WORDS...

Runs a `kelpie` command. If that made a disk, reserves it at NODE and prints its URI. PLACE is NODE's NBD address, or
its folder for vhost-user sockets.
"""

import json
import subprocess
import sys


def reserve(kelpie, node, place, name):
    """Ends any earlier reservation, and gives the new one's URI. `kelpie` runs a command and gives its output."""
    attach = ["--json", "disk", "attach", name, "--node", node, "--force"]
    if place.startswith("/"):
        kelpie(*attach, "--vhost", f"{place}/{name}.sock")
        return f"vhost-user:{place}/{name}.sock"
    return f"nbd://{place}/{json.loads(kelpie(*attach))['export']}"


def main() -> None:
    node, place, *rest = sys.argv[1:]
    program, words = rest[: rest.index("--")], rest[rest.index("--") + 1 :]

    def kelpie(*words: str) -> str:
        return subprocess.run([*program, *words], check=True, stdout=subprocess.PIPE, text=True).stdout

    kelpie(*words)
    match words:
        case ["disk", "create", name, *_] | ["disk", "clone", _, name, *_]:
            print(reserve(kelpie, node, place, name))


if __name__ == "__main__":
    main()
