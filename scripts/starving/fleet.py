"""Nodes as processes, each with a tmpfs for its drive, and the commands that an operator gives them."""

import asyncio
import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import Awaitable, Callable, Container, Iterable
from pathlib import Path
from time import monotonic as now
from typing import Any, TypeVar

Item = TypeVar("Item")
START = now()
RACKS = 15
NODE_FLAGS = ("--gateway-threads", "1", "--repair-after", "30s")


class SetupError(Exception):
    """The scenario never got as far as its fault."""


def say(*words: object) -> None:
    print(f"{now() - START:6.1f}", *words, flush=True)


async def each(items: Iterable[Item], job: Callable[[Item], Awaitable[object]], at_once: int = 32) -> None:
    remaining = iter(items)

    async def work() -> None:
        for item in remaining:
            await job(item)

    await asyncio.gather(*(work() for _ in range(at_once)))


def peer_port(node: int) -> int:
    return 10000 + 3 * node


def api_port(node: int) -> int:
    return peer_port(node) + 1


def nbd_port(node: int) -> int:
    return peer_port(node) + 2


class Fleet:
    def __init__(self, kelpie: str, folder: Path, cores: list[int]) -> None:
        self.kelpie, self.folder, self.secret = kelpie, folder, folder / "secret"
        self.size, self.cores = 0, ",".join(map(str, cores))
        self.cache_size = "32M"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.secret.touch(0o600)
        self.secret.write_bytes(subprocess.check_output([kelpie, "secret"]))
        self.has_anchors = b"--anchor" in subprocess.check_output([kelpie, "node", "--help"])

    async def found(self, nodes: int) -> None:
        # With spares: on starved cores, mounting one takes seconds, and hosts would join more slowly than they should.
        for node in range(nodes + nodes // 5):
            data = self.folder / f"n{node}"
            data.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2G,mode=700", "drive", data], check=True)
        self.add_host("--bootstrap")
        await asyncio.sleep(1)
        for _ in range(1, nodes):
            self.add_host()
        if await self.until_healthy(180) is None:
            raise SetupError("the cluster did not form")
        say(f"{nodes} nodes have formed a cluster")

    def add_host(self, *flags: str) -> None:
        self.start(self.size, *flags)
        self.size += 1

    def start(self, node: int, *flags: str) -> None:
        name = f"n{node}"
        options = {
            "name": name,
            "host": name,
            "cache-size": self.cache_size,
            "rack": f"r{node % RACKS}",
            "data": self.folder / name,
            "run-dir": self.folder / f"run{node}",
            "secret-file": self.secret,
            "listen": f"127.0.0.1:{peer_port(node)}",
            "api": f"127.0.0.1:{api_port(node)}",
            "nbd": f"127.0.0.1:{nbd_port(node)}",
            "join": ",".join(f"127.0.0.1:{peer_port(founder)}" for founder in range(3)),
        }
        options |= {"anchor": self.folder} if self.has_anchors else {}
        # With `nice`, so that the guests keep time.
        command = ["taskset", "-c", self.cores, "nice", "-n5", self.kelpie, "node"]
        command += [f"--{key}={value}" for key, value in options.items()]
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[node] = subprocess.Popen([*command, *NODE_FLAGS, *flags], stdout=log, stderr=log)

    def restore_power(self, absent: Container[int], *flags: str) -> None:
        """All at once, or the first would starve the starting of the last, which would rightly be marked down."""
        for node in range(self.size):
            if node not in absent:
                self.start(node, *flags)
                self.processes[node].send_signal(signal.SIGSTOP)
        os.killpg(0, signal.SIGCONT)

    def cut_power(self) -> None:
        for process in self.processes.values():
            process.kill()
        for node, process in self.processes.items():
            process.wait()
            shutil.rmtree(self.folder / f"run{node}", ignore_errors=True)
        self.processes.clear()

    async def command(self, *words: object, via: int | None = None, timeout: float = 120) -> tuple[int, str, str]:
        """Gives the exit status, the output and the errors."""
        via = random.choice(list(self.processes)) if via is None else via
        access = ["--json", "--api", f"127.0.0.1:{api_port(via)}", "--secret-file", str(self.secret)]
        process = await asyncio.create_subprocess_exec(
            self.kelpie, *map(str, words), *access, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        try:
            output, errors = await asyncio.wait_for(process.communicate(), timeout)
        except TimeoutError:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            return 124, "", "no answer"
        return await process.wait(), output.decode(), errors.decode()

    async def must(self, *words: object, via: int | None = None) -> Any:
        status, output, errors = await self.command(*words, via=via)
        if status:
            raise SetupError(f"{words} exits {status}: {output}{errors}")
        return json.loads(output or "null")

    async def status(self, via: int | None = None) -> Any:
        _, output, errors = await self.command("status", via=via, timeout=30)
        if '"health"' in output:
            return json.loads(output)
        return {"health": "silent", "epoch": 0, "nodes": [], "problems": [output + errors]}

    async def until_healthy(self, limit: float, tell_every: float = 30) -> float | None:
        """Gives the seconds until health is ok with exactly the running nodes up."""
        began = told = now()
        while now() - began < limit:
            status = await self.status()
            up = {node["name"] for node in status["nodes"] if node["state"] == "up"}
            if status["health"] == "ok" and up == {f"n{node}" for node in self.processes}:
                return round(now() - began, 1)
            if now() - told > tell_every:
                say("  ", status["health"], str(status["problems"])[:700])
                told = now()
            await asyncio.sleep(1)
        return None

    async def advice_during(self, work: "asyncio.Future[Any]") -> str | None:
        """Asks for the status every 3 s, and gives the last advice to give a host up."""
        advice = None
        while not work.done():
            status, _ = await asyncio.gather(self.status(0), asyncio.wait([work], timeout=3))
            advice = next((it for it in status["problems"] if "member remove" in it or "accept-loss" in it), advice)
        return advice

    async def calls(self, node: int) -> Counter[str]:
        """How many calls of each kind the node has made."""
        reader, writer = await asyncio.open_connection("127.0.0.1", api_port(node))
        writer.write(b"GET /metrics HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
        text = (await reader.read()).decode()
        writer.close()
        return Counter({kind: int(n) for kind, n in re.findall(r'^kelpie_peer_calls\S*"(\w+)"\S* (\d+)$', text, re.M)})

    def cpu_seconds(self) -> float:
        stats = (Path(f"/proc/{process.pid}/stat").read_text().split() for process in self.processes.values())
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def marked_down(self) -> set[tuple[int, int]]:
        """Each epoch and node, for any cause, by the voters' logs."""
        logs = "".join(log.read_text() for log in self.folder.glob("*.log"))
        by_epoch = dict(re.findall(r'agreed on an epoch.* epoch=(\d+).* down="([^"]+)"', logs))
        return {(int(epoch), int(name[1:])) for epoch, names in by_epoch.items() for name in names.split(",")}
