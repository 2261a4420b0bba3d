"""What is done to nodes. Each fault ends with every node ready again, so only one disk is ever lost at a time."""

import asyncio
import contextlib
import random
import shutil
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

from .cluster import Cluster
from .record import Fault, Probe, Recorder

DOWN_S = 5
EXIT_LIMIT_S = 8


class NodeFaults:
    def __init__(self, cluster: Cluster, recorder: Recorder, dice: random.Random) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._dice = dice
        self._all = range(cluster.size)

    async def kill(self) -> None:
        async with self._fault("SIGKILL") as node:
            await self._bounce(node, signal.SIGKILL)

    async def terminate(self) -> None:
        async with self._fault("SIGTERM") as node:
            await self._bounce(node, signal.SIGTERM)

    async def kill_all(self) -> None:
        async with self._fault("SIGKILL of all nodes", leaves_majority=False):
            await self._cluster.stop(self._all)
            for node in self._all:
                self._cluster.start(node)

    async def freeze(self, seconds: float = DOWN_S) -> None:
        async with self._fault(f"SIGSTOP for {seconds} s") as node:
            self._cluster.send_signal(node, signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self._cluster.send_signal(node, signal.SIGCONT)

    async def freeze_past_call_timeout(self) -> None:
        await self.freeze(12)

    async def wipe(self) -> None:
        async with self._fault("empty data folder") as node:
            await self._cluster.stop([node])
            await self._restart_from(node, None)

    async def roll_back(self) -> None:
        async with self._fault("old copy of the data folder") as node:
            copy = await self._copy(node)
            await asyncio.sleep(3)
            await self._cluster.stop([node])
            await self._restart_from(node, copy)

    async def flip_in_log(self) -> None:
        async with self._fault("a bit flipped in the log") as node:
            await self._damage(node, "log/*.log")

    async def flip_in_rows(self) -> None:
        """The damage may lie unread until the audit, so no other disk may be lost after this one."""
        async with self._fault("bits flipped in the rows") as node:
            await self._damage(node, "stores/*/rows/*.sst")
            self._cluster.supervise(node)

    async def _damage(self, node: int, pattern: str) -> None:
        await self._cluster.stop([node])
        files = sorted(self._cluster.data_dir(node).glob(pattern))
        flipped = [await asyncio.to_thread(_flip, path, self._dice.random()) for path in files]
        self._cluster.start(node)
        if not any(flipped):
            raise RuntimeError(f"node {node} has nothing to damage in {pattern}")

    async def isolate(self) -> None:
        """The node still hears clients and reaches the providers, so it can do harm if it thinks that it leads."""
        async with self._fault("cut off") as node:
            await self._cut_for_a_while(self._links_from(node) + self._links_to(node))

    async def mute(self) -> None:
        async with self._fault("cut off, outward only") as node:
            await self._cut_for_a_while(self._links_from(node))

    async def deafen(self) -> None:
        async with self._fault("cut off, inward only") as node:
            await self._cut_for_a_while(self._links_to(node))

    async def cut_one_link(self) -> None:
        async with self._fault("one link cut") as node:
            other = (node + 1) % len(self._all)
            await self._cut_for_a_while([(node, other), (other, node)])

    async def wipe_a_witness(self) -> None:
        await self._lose_a_witness("empty data folder", keep_copy=False)

    async def roll_back_a_witness(self) -> None:
        await self._lose_a_witness("old copy", keep_copy=True)

    async def _lose_a_witness(self, name: str, keep_copy: bool) -> None:
        """Two nodes accept orders alone. One crashes, and the other forgets and meets the node that never heard."""
        async with self._fault(f"{name}, one node behind and one dead", leaves_majority=False) as behind:
            forgetful, dead = self._dice.sample([(behind + step) % len(self._all) for step in (1, 2)], 2)
            copy = await self._copy(forgetful) if keep_copy else None
            self._cluster.cut(self._links_from(behind) + self._links_to(behind))
            await asyncio.sleep(4)
            await self._cluster.stop([forgetful, dead])
            self._cluster.cut([], reset=True)
            await self._restart_from(forgetful, copy)
            await asyncio.sleep(7)
            self._cluster.start(dead)

    @contextlib.asynccontextmanager
    async def _fault(self, name: str, leaves_majority: bool = True) -> AsyncIterator[int]:
        await asyncio.sleep(self._dice.uniform(1, 2))
        node, start = self._dice.choice(self._all), time.time()
        yield node
        trouble = await self._cluster.await_ready()
        await asyncio.sleep(1)
        self._recorder.add(Fault(name, start, time.time(), True, leaves_majority, f"node {node}"))
        self._recorder.add(Probe("D1", not trouble, f"after '{name}' on node {node} at {start:.3f}: {trouble}"))
        if trouble:
            raise RuntimeError(f"the cluster did not recover from '{name}' on node {node}: {trouble}")

    async def _bounce(self, node: int, number: int) -> None:
        start = time.monotonic()
        await self._cluster.stop([node], number)
        took_s = time.monotonic() - start
        self._recorder.add(Probe("D1", took_s < EXIT_LIMIT_S, f"node {node} took {took_s:.1f} s to exit"))
        await asyncio.sleep(DOWN_S)
        self._cluster.start(node)

    async def _copy(self, node: int) -> Path:
        copy = self._cluster.folder / "old-copy"
        self._cluster.send_signal(node, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        command = ["cp", "-a", "--sparse=always", self._cluster.data_dir(node), copy]
        await asyncio.to_thread(subprocess.run, command, check=True)
        self._cluster.send_signal(node, signal.SIGCONT)
        return copy

    async def _restart_from(self, node: int, copy: Path | None) -> None:
        await asyncio.to_thread(shutil.rmtree, self._cluster.data_dir(node))
        if copy:
            copy.rename(self._cluster.data_dir(node))
        self._cluster.start(node)

    async def _cut_for_a_while(self, links: list[tuple[int, int]]) -> None:
        self._cluster.cut(links)
        await asyncio.sleep(8)
        self._cluster.cut([], reset=self._dice.random() < 0.5)

    def _links_from(self, node: int) -> list[tuple[int, int]]:
        return [(node, other) for other in self._all if other != node]

    def _links_to(self, node: int) -> list[tuple[int, int]]:
        return [(other, node) for other in self._all if other != node]


def _flip(path: Path, share: float) -> bool:
    """Flips a bit that far into what was written. A log segment that is still all zeros is left alone."""
    with path.open("r+b") as file:
        if not any(file.read(4096)):
            return False
        file.seek(0)
        data = file.read().rstrip(b"\0")
        place = len(data) - len(data[int(share * len(data)) :].lstrip(b"\0"))
        file.seek(place)
        file.write(bytes([data[place] ^ 1]))
    return True
