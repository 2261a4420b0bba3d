"""The processes of one `larkspur up`, handled through cluster.json alone, and the nodes that join it."""

import asyncio
import contextlib
import json
import os
import selectors
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from . import proxy
from .judge.limits import READY_LIMIT_S
from .wire import Server

LAUNCHER = Path(__file__).resolve().parents[3] / "larkspur"


class Cluster:
    def __init__(self, folder: Path, port: int, size: int, launcher: Path, cut_bytes: int | None = None) -> None:
        self._launcher = launcher
        self._environment = dict(os.environ)
        if cut_bytes:
            flags = os.environ.get("LARKSPUR_JAVA_OPTS", "")
            self._environment["LARKSPUR_JAVA_OPTS"] = f"{flags} -Dlarkspur.cutBytes={cut_bytes}"
        self.folder = folder
        self.archive = folder.with_name("archive")
        self.backup = folder.with_name("backup")
        self.size = size
        self.info: dict[str, Any] = {}
        self.nodes = [Server(f"http://127.0.0.1:{port + node}") for node in range(size)]
        self.members = list(range(size))  # the nodes that a load balancer would know of, whether up or not
        self.zones: dict[int, str | None] = dict.fromkeys(self.members)
        self.port = port
        self._pidfds: dict[int, int] = {}  # unlike a pid, these can't come to mean another process
        self._proxy: subprocess.Popen[bytes] | None = None
        self._supervisors: dict[int, asyncio.Task[None]] = {}

    async def up(self, *options: str) -> None:
        await self._larkspur("up", "--nodes", str(self.size), "--port", str(self.port), *options)
        self.info = json.loads((self.folder / "cluster.json").read_text())
        self._pidfds = {node: os.pidfd_open(entry["pid"]) for node, entry in enumerate(self.info["nodes"])}

    async def down(self) -> None:
        for supervisor in self._supervisors.values():
            supervisor.cancel()
        self.thaw(self._pidfds)
        await self.stop(range(self.size, len(self.nodes)))
        await self._larkspur("down")
        if self._proxy:
            self._proxy.kill()

    async def mark_restored(self) -> None:
        await self._larkspur("restore")

    async def restore_from_backup(self, before: float | None, open_early: bool) -> None:
        for node in self.members:
            await asyncio.to_thread(shutil.rmtree, self.data_dir(node))
        until = [f"--before={datetime.fromtimestamp(before, UTC):%FT%TZ}"] if before else []
        await self._larkspur("restore", f"--from={self.backup}", *until, *["--open-early"] * open_early)

    async def change_setting(self, *assignments: str) -> None:
        """An adapter that fails to note the change has it repeated, as docs/restore.md says."""
        for tries_left in reversed(range(5)):
            try:
                await self._larkspur("settings", *assignments)
                return
            except RuntimeError as error:
                if not tries_left or "change_unrecorded" not in str(error):
                    raise

    async def recover(self) -> dict[str, Any]:
        return json.loads(await self._larkspur("recover", "--no-replay", "--json"))

    async def _larkspur(self, command: str, *options: str) -> str:
        arguments = [self._launcher, command, "--dir", self.folder, *options]
        done = await asyncio.to_thread(subprocess.run, arguments, capture_output=True, text=True, env=self._environment)
        if done.returncode:
            raise RuntimeError(f"larkspur {command} failed: {done.stdout}{done.stderr}")
        return done.stdout

    async def route_through_proxy(self) -> None:
        """Gives each node --peers that lead to the others through the proxy."""

        def peers(node: int) -> list[str]:
            ports = [proxy.proxy_port(self.port, node, other) for other in range(self.size)]
            ports[node] = proxy.peer_port(self.port, node)
            return ["--peers", ",".join(f"127.0.0.1:{port}" for port in ports)]

        command = [sys.executable, "-P", proxy.__file__, str(self.port), str(self.size)]
        self._proxy = subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        await self.found_again(peers)

    async def divide_into_zones(self) -> None:
        self.zones = {node: "abc"[node % 3] for node in self.members}
        await self.found_again(lambda node: [f"--zone={self.zones[node]}"])

    async def found_again(self, options: Callable[[int], list[str]]) -> None:
        """Starts the founders on empty folders, with options that `up` does not have."""
        await self.stop(self.members)
        for node in self.members:
            shutil.rmtree(self.data_dir(node))
            self.info["nodes"][node]["command"] += options(node)
        shutil.rmtree(self.archive)
        self.archive.mkdir()
        init = [self._launcher, "init", "--data-dir", self.data_dir(0)]
        await asyncio.to_thread(subprocess.run, init, check=True, stdout=subprocess.DEVNULL)
        for node in self.members:
            self.start(node)
        if trouble := await self.await_ready():
            raise RuntimeError(f"the cluster did not start: {trouble}")

    def add_node(self, zone: str | None) -> int:
        """Starts a node that joins. The launcher and the file of secrets are the founders'."""
        node = len(self.nodes)
        self.nodes.append(Server(f"http://127.0.0.1:{self.port + node}"))
        self.zones[node] = zone
        data_dir, log = self.folder / "data" / f"node-{node}", self.folder / "logs" / f"node-{node}.log"
        command = [self.info["nodes"][0]["command"][0], "node", f"--config={self.folder / 'secrets.properties'}"]
        command += [f"--url={self.nodes[node].url}", f"--data-dir={data_dir}", "--warm-up=6s"]  # as under `up`
        command += [f"--zone={zone}"] if zone else []
        self.info["nodes"].append({"data_dir": data_dir, "log": log, "command": command})
        self.start(node)
        return node

    def cut(self, links: Iterable[proxy.Link], reset: bool = False) -> None:
        assert self._proxy and self._proxy.stdin
        self._proxy.stdin.write(json.dumps([list(links), reset]).encode() + b"\n")

    def data_dir(self, node: int) -> Path:
        return Path(self.info["nodes"][node]["data_dir"])

    def has_sealed_files(self) -> bool:
        return any(self.folder.glob("data/node-*/stores/**/sealed-*.sst"))

    def log(self, node: int) -> Path:
        return Path(self.info["nodes"][node]["log"])

    def start(self, node: int) -> None:
        with self.log(node).open("ab") as log:
            # In a session of its own, as `up` starts it, the node gets its own share of the CPU.
            command = self.info["nodes"][node]["command"]
            if node >= self.size:
                others = (self.nodes[other].url for other in self.members if other != node)
                command = [*command, "--join", ",".join(others)]
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True, env=self._environment)
        self._pidfds[node] = os.pidfd_open(process.pid)

    def supervise(self, node: int) -> None:
        """From now on the node may halt, and is started again as a service manager would."""

        async def keep_running() -> None:
            while True:
                await asyncio.sleep(0.5)
                if not self.running(node):
                    self.start(node)

        self._supervisors[node] = asyncio.create_task(keep_running())

    def send_signal(self, node: int, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfds[node], number)

    async def freeze(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            self.send_signal(node, signal.SIGSTOP)
        await asyncio.sleep(0.05)  # for their threads to come to a halt

    def thaw(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            self.send_signal(node, signal.SIGCONT)

    async def copy_folder(self, node: int, copy: Path) -> None:
        await asyncio.to_thread(subprocess.run, ["cp", "-a", "--sparse=always", self.data_dir(node), copy], check=True)

    def running(self, node: int) -> bool:
        with selectors.DefaultSelector() as exits:
            exits.register(self._pidfds[node], selectors.EVENT_READ)
            return not exits.select(0)

    async def stop(self, nodes: Iterable[int], number: int = signal.SIGKILL) -> None:
        nodes = list(nodes)
        for node in nodes:
            self.send_signal(node, number)
        while any(map(self.running, nodes)):
            await asyncio.sleep(0.02)

    async def await_ready(self, patience_s: float = READY_LIMIT_S, nodes: list[int] | None = None) -> list[str]:
        """Waits for /readyz on every member. Returns what is wrong if one exits or the time runs out."""
        deadline = time.monotonic() + patience_s
        nodes = nodes or list(self.members)
        while True:
            unsupervised = nodes - self._supervisors.keys()
            if exited := [f"node {node} exited" for node in unsupervised if not self.running(node)]:
                return exited
            replies = await asyncio.gather(*(self.nodes[node].send("GET", "/readyz") for node in nodes))
            late = [
                f"node {node}: {reply.body!r}"
                for node, reply in zip(nodes, replies, strict=True)
                if reply.status != 200
            ]
            if not late or time.monotonic() > deadline:
                return late
            await asyncio.sleep(0.1)
