"""What is done to nodes. Each fault ends with every node ready again, so only one disk is ever lost at a time."""

import asyncio
import contextlib
import random
import shutil
import signal
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from . import placement
from .client import Client
from .cluster import Cluster
from .record import Fault, Probe, Recorder

DOWN_S = 5
EXIT_LIMIT_S = 8
ROWS = "stores/*/rows/*.sst"


class NodeFaults:
    def __init__(self, cluster: Cluster, client: Client, recorder: Recorder, dice: random.Random) -> None:
        self._cluster = cluster
        self._client = client
        self._recorder = recorder
        self._dice = dice

    async def kill(self, moving: int | None = None) -> None:
        async with self._fault_on("SIGKILL", moving) as node:
            await self._bounce(node, signal.SIGKILL)

    async def terminate(self) -> None:
        async with self.fault("SIGTERM") as node:
            await self._bounce(node, signal.SIGTERM)

    async def kill_all(self, moving: int | None = None) -> None:
        async with self._fault_on("SIGKILL of all nodes", moving, of_all=True):
            await self._cluster.stop(self._cluster.members)
            for node in self._cluster.members:
                self._cluster.start(node)

    async def rolling_restart(self) -> None:
        """As the runbook has it: the next node goes as soon as the last one is ready."""
        async with self.fault("rolling restart", victims=(), planned="restart"):
            for node in self._cluster.members:
                await self._cluster.stop([node], signal.SIGTERM)
                self._cluster.start(node)
                if await self._cluster.await_ready():
                    return

    async def starve(self) -> None:
        """The node runs for a fifth of the time, in pauses too short for an election, and so must shed load."""
        async with self.fault("starved of CPU") as node:
            for _ in range(25):
                self._cluster.send_signal(node, signal.SIGSTOP)
                await asyncio.sleep(0.16)
                self._cluster.send_signal(node, signal.SIGCONT)
                await asyncio.sleep(0.04)

    async def starve_all(self) -> None:
        async with self.fault("all nodes starved of CPU", victims=()):
            for _ in range(100):
                await self._cluster.freeze(self._cluster.members)
                await asyncio.sleep(0.15)
                self._cluster.thaw(self._cluster.members)
                await asyncio.sleep(0.1)

    async def freeze(self, moving: int | None = None, seconds: float = DOWN_S) -> None:
        async with self._fault_on(f"SIGSTOP for {seconds} s", moving) as node:
            self._cluster.send_signal(node, signal.SIGSTOP)
            await asyncio.sleep(seconds)
            self._cluster.send_signal(node, signal.SIGCONT)

    async def freeze_past_call_timeout(self) -> None:
        await self.freeze(seconds=12)

    async def wipe(self, moving: int | None = None) -> None:
        async with self._fault_on("empty data folder", moving) as node:
            await self._cluster.stop([node])
            await self._restart_from(node, None)

    async def roll_back(self, moving: int | None = None) -> None:
        async with self._fault_on("old copy of the data folder", moving) as node:
            copy = await self._copy(node)
            await asyncio.sleep(3)
            await self._cluster.stop([node])
            await self._restart_from(node, copy)

    async def flip_in_log(self) -> None:
        async with self.fault("a bit flipped in the log") as node:
            await self._damage(node, "log/*.log")

    async def flip_in_rows(self) -> None:
        """The damage may lie unread until the audit, so no other disk may be lost after this one."""
        async with self.fault("bits flipped in the rows", [await self.await_checkpoints()]) as node:
            await self._damage(node, ROWS)
            self._cluster.supervise(node)

    async def await_checkpoints(self) -> int:
        """Returns a node with rows on disk. At this load a store writes them only after running for 40 to 60 s."""
        for _ in range(70):
            if nodes := [n for n in self._cluster.members if len(list(self._cluster.data_dir(n).glob(ROWS))) >= 6]:
                return self._dice.choice(nodes)
            await asyncio.sleep(1)
        raise RuntimeError("no node wrote its checkpoints in 70 s")

    async def _damage(self, node: int, pattern: str) -> None:
        await self._cluster.stop([node])
        files = sorted(self._cluster.data_dir(node).glob(pattern))
        flipped = [await asyncio.to_thread(_flip, path, self._dice.random()) for path in files]
        self._cluster.start(node)
        if not any(flipped):
            raise RuntimeError(f"node {node} has nothing to damage in {pattern}")

    async def isolate(self, moving: int | None = None) -> None:
        """The node still hears clients and reaches the providers, so it can do harm if it thinks that it leads."""
        async with self._fault_on("cut off", moving) as node:
            await self._cut_for_a_while(self._links_from(node) + self._links_to(node))

    async def mute(self) -> None:
        async with self.fault("cut off, outward only") as node:
            await self._cut_for_a_while(self._links_from(node))

    async def deafen(self) -> None:
        async with self.fault("cut off, inward only") as node:
            await self._cut_for_a_while(self._links_to(node))

    async def cut_one_link(self) -> None:
        async with self.fault("one link cut", moves_leaders=True) as node:
            other = (node + 1) % len(self._cluster.members)
            await self._cut_for_a_while([(node, other), (other, node)])

    async def wipe_a_witness(self) -> None:
        await self._lose_a_witness("empty data folder", keep_copy=False)

    async def roll_back_a_witness(self) -> None:
        await self._lose_a_witness("old copy", keep_copy=True)

    async def _lose_a_witness(self, name: str, keep_copy: bool) -> None:
        """Two nodes accept orders alone. One crashes, and the other forgets and meets the node that never heard."""
        name += ", one node behind and one dead"
        async with self.fault(name, leaves_majority=False) as behind:
            forgetful, dead = self._dice.sample([(behind + step) % len(self._cluster.members) for step in (1, 2)], 2)
            copy = await self._copy(forgetful) if keep_copy else None
            self._cluster.cut(self._links_from(behind) + self._links_to(behind))
            await asyncio.sleep(4)
            await self._cluster.stop([forgetful, dead])
            self._cluster.cut([], reset=True)
            await self._restart_from(forgetful, copy)
            await asyncio.sleep(7)
            await self._expect_waiting(forgetful, dead)
            self._cluster.start(dead)

    async def _expect_waiting(self, node: int, peer: int) -> None:
        view = await self._client.ask("/v1/cluster", through=node)
        replicas = view["nodes"][node]["replicas"] if view else []
        held = replicas and all(peer in replica["waiting_for"] and not replica["ready"] for replica in replicas)
        self._recorder.add(Probe("D9", bool(held), f"node {node} should wait for node {peer}: {replicas}"))

    def _fault_on(
        self, name: str, moving: int | None, of_all: bool = False
    ) -> contextlib.AbstractAsyncContextManager[int]:
        """Strikes at once the node whose replicas are `moving`, or else any node after a pause."""
        if moving is None:
            return self.fault(name, leaves_majority=not of_all)
        return self.fault(f"{name}, in mid-move", [moving], not of_all, moves_leaders=True, at_once=True)

    @contextlib.asynccontextmanager
    async def fault(
        self,
        name: str,
        victims: Sequence[int] | None = None,
        leaves_majority: bool = True,
        moves_leaders: bool = False,
        planned: str | None = None,
        at_once: bool = False,
    ) -> AsyncIterator[int]:
        """Draws a victim unless some are named. No shard counts as spared if other nodes may lose leaders too."""
        if not at_once:
            await asyncio.sleep(self._dice.uniform(1, 2))
        # With no majority left, only named victims say which shards are spared.
        isolated = victims or (victims is None and leaves_majority)
        victims = [self._dice.choice(self._cluster.members)] if victims is None else victims
        topology = await self._client.ask("/v1/topology") if isolated and not moves_leaders else None
        spared = placement.spared([shard["nodes"] for shard in topology["shards"]], victims) if topology else []
        start = time.time()
        yield victims[0] if victims else -1
        trouble = await self._cluster.await_ready()
        await asyncio.sleep(1)
        self._recorder.add(Fault(name, start, time.time(), True, leaves_majority, victims, spared, planned))
        self._recorder.add(Probe("D1", not trouble, f"after '{name}' on {victims} at {start:.3f}: {trouble}"))
        if trouble:
            raise RuntimeError(f"the cluster did not recover from '{name}' on {victims}: {trouble}")

    async def _bounce(self, node: int, number: int) -> None:
        start = time.monotonic()
        await self._cluster.stop([node], number)
        took_s = time.monotonic() - start
        self._recorder.add(Probe("D1", took_s < EXIT_LIMIT_S, f"node {node} took {took_s:.1f} s to exit"))
        await asyncio.sleep(DOWN_S)
        self._cluster.start(node)

    async def _copy(self, node: int) -> Path:
        copy = self._cluster.folder / "old-copy"
        await self._cluster.freeze([node])
        await self._cluster.copy_folder(node, copy)
        self._cluster.thaw([node])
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
        return [(node, other) for other in self._cluster.members if other != node]

    def _links_to(self, node: int) -> list[tuple[int, int]]:
        return [(other, node) for other in self._cluster.members if other != node]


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
