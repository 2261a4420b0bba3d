"""A second process claims a founder's number, while the first is frozen and while it runs."""

import asyncio
import contextlib
import re
import shutil
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

from .judge.limits import READY_LIMIT_S, TWINS_LIMIT_S
from .record import Probe
from .trial import Trial
from .wire import Server

TWIN_PORT = 19  # above the cluster's first, in a gap that it leaves
OTHER_MACHINE = "127.0.0.2"  # a second loopback address, on which the founder's own ports are free
WITNESSED_S = 6  # for which only the leader and the twin take orders; the first may still reach the frozen follower
ELECTION_S = 8  # ample for the two that never heard of those orders to elect a leader, if they wrongly may
NAMES_THE_CAUSE = re.compile(r"\b(another|other|second|later|earlier|two)\b.*\bprocess", re.IGNORECASE)


class Twin:
    """The second process of the last founder. Its peers know only the first one's address."""

    def __init__(self, trial: Trial, copied: bool) -> None:
        """A copy of the folder runs at another URL. A replacement runs the founder's command on an empty folder."""
        self.node = trial.cluster.size - 1
        self.log = trial.cluster.folder / "logs" / "twin.log"
        self._trial = trial
        self._copied = copied
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    @contextlib.asynccontextmanager
    async def started(self) -> AsyncIterator[Server]:
        """The founder must be frozen, so that its folder can be copied."""
        cluster = self._trial.cluster
        entry, folder = cluster.info["nodes"][self.node], cluster.folder / "data" / "twin"
        changes = {entry["data_dir"]: str(folder), f"node-{self.node}.pid": "twin.pid"}
        if self._copied:
            await cluster.copy_folder(self.node, folder)
            url, options = f"http://127.0.0.1:{cluster.port + TWIN_PORT}", []
            changes[entry["url"]] = url
        else:
            url, options = f"http://{OTHER_MACHINE}:{cluster.port + self.node}", [f"--listen={OTHER_MACHINE}"]
        command = entry["command"] + options
        for old, new in changes.items():
            command = [word.replace(old, new) for word in command]
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        try:
            yield Server(url)
        finally:
            self.kill()
            shutil.rmtree(folder, ignore_errors=True)

    async def await_ready(self, server: Server) -> None:
        deadline = time.monotonic() + READY_LIMIT_S
        while (await server.send("GET", "/readyz")).status != 200:
            if not self.running or time.monotonic() > deadline:
                raise RuntimeError(f"the process that took over from frozen node {self.node} never became ready")
            await asyncio.sleep(0.1)


async def thaw_after_the_twin(trial: Trial, twin: Twin) -> None:
    """Only a leader and the twin hold some orders. Both die, and the two processes that never heard of them wake."""
    cluster, node = trial.cluster, twin.node
    name = "a node thawed after its twin died"
    async with trial.nodes.fault(name, victims=(), leaves_majority=False):
        shards = [shard["nodes"] for shard in (await trial.client.ask("/v1/topology"))["shards"]]
        leader, *followers = trial.dice.choice([nodes for nodes in shards if node in nodes[1:]])
        (follower,) = set(followers) - {node}
        await cluster.freeze([node])
        async with twin.started() as server:
            await twin.await_ready(server)
            await cluster.freeze([follower])
            await asyncio.sleep(WITNESSED_S)
            await cluster.stop([leader])
        cluster.thaw([node, follower])
        await asyncio.sleep(ELECTION_S)
        trial.recorder.add(Probe("D15", cluster.running(node), f"node {node} stopped, although its twin was dead"))
        for stopped in (leader, node):
            if not cluster.running(stopped):
                cluster.start(stopped)


async def run_beside_the_twin(trial: Trial, twin: Twin, thaw_late: bool) -> None:
    """The founder runs on from the moment that the twin starts, or wakes once the twin has taken over."""
    cluster, node = trial.cluster, twin.node
    async with trial.nodes.fault("two processes with one number", victims=(), leaves_majority=False):
        await cluster.freeze([node])
        async with twin.started() as server:
            if thaw_late:
                await twin.await_ready(server)
            log_ends = {log: log.stat().st_size for log in (cluster.log(node), twin.log)}
            cluster.thaw([node])
            deadline = time.monotonic() + TWINS_LIMIT_S
            while cluster.running(node) and twin.running and time.monotonic() < deadline:
                await asyncio.sleep(0.1)
            await asyncio.sleep(3)  # in which the other must not stop too
            stopped = [log for log, up in zip(log_ends, (cluster.running(node), twin.running), strict=True) if not up]
            trial.recorder.add(Probe("D15", len(stopped) == 1, f"{len(stopped)} of node {node}'s processes stopped"))
            for log in stopped:
                said = NAMES_THE_CAUSE.search(_last_words(log, log_ends[log]))
                trial.recorder.add(Probe("D15", bool(said), f"{log} does not say that there was another process"))
        if not cluster.running(node):
            cluster.start(node)


def _last_words(log: Path, offset: int) -> str:
    """An operator reads the end of a stopped node's log, so a warning further up doesn't count."""
    return "\n".join(log.read_bytes()[offset:].decode(errors="replace").splitlines()[-5:])


async def play_twins(trial: Trial, copied: bool) -> None:
    twin = Twin(trial, copied)
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    await thaw_after_the_twin(trial, twin)
    await run_beside_the_twin(trial, twin, thaw_late=True)
    await run_beside_the_twin(trial, twin, thaw_late=False)
