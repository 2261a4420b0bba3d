"""Nodes join, drain and are lost, and shards split, with and without a further fault meanwhile."""

import asyncio
import contextlib
import json
import random
import shutil
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

from . import placement
from .client import Client
from .cluster import Cluster
from .judge.limits import MOVE_LIMIT_S
from .node_faults import NodeFaults
from .record import Fault, Probe, Recorder

REPAIR_AFTER_S = 8
PLANNING_S = 10  # the directory waits 3 s before it plans
Mishap = Callable[[int], Awaitable[None]]


class Moves:
    def __init__(
        self, cluster: Cluster, client: Client, faults: NodeFaults, recorder: Recorder, dice: random.Random
    ) -> None:
        self._cluster = cluster
        self._client = client
        self._faults = faults
        self._recorder = recorder
        self._dice = dice

    async def grow(self, count: int) -> None:
        async with self._planned(f"{count} nodes join"):
            for _ in range(count):
                await self._join()

    async def shrink(self, nodes: Sequence[int]) -> None:
        async with self._planned(f"{len(nodes)} nodes drain"):
            for node in nodes:
                await self._order("drain", node)
        await self._switch_off(nodes)

    async def join_with(self, mishap: Mishap) -> None:
        """The mishap befalls the new node."""
        node = await self._join()
        await self._in_mid_move()
        await mishap(node)
        await self.await_rest()

    async def drain_with(self, mishap: Mishap) -> None:
        """The mishap befalls any member of a group that is moving."""
        node = self._dice.choice(self._cluster.members)
        await self._order("drain", node)
        await mishap(self._dice.choice(await self._in_mid_move()))
        if not await self._expect_drained(node):
            await self._order("drain", node)
            await self.await_rest()
        await self._switch_off([node])

    async def drain_outlasts(self, mishap: Mishap) -> None:
        """A node that joined asks to join again at each start, which must not end its drain."""
        node = self._cluster.members[-1]
        await self._order("drain", node)
        await self._in_mid_move()
        await mishap(node)
        await self._expect_drained(node)
        await self._order("resume", node)
        await self._in_mid_move()  # or a node whose map is a moment old would show the cluster at rest
        await self.await_rest()

    async def change_of_mind(self) -> None:
        node = self._dice.choice(self._cluster.members)
        async with self._planned("a drain is taken back"):
            await self._order("drain", node)
            await self._in_mid_move()
            await self._order("resume", node)

    async def split(self, count: int) -> None:
        await self._await_shards(await self._order_splits(count))

    async def split_as_planned(self, count: int) -> None:
        async with self._planned(f"{count} shards split"):
            await self.split(count)

    async def split_with(self, mishap: Mishap) -> None:
        """Two shards split in turn, and the mishap befalls a node of the second soon after the first is done."""
        wanted = await self._order_splits(2)
        shard = (await self._await_shards(wanted - 1))["next_to_split"] or 0
        leader, *followers = (await self._client.insist("/v1/topology"))["shards"][shard]["nodes"]
        await asyncio.sleep(self._dice.uniform(0, 0.5))
        await mishap(self._dice.choice((leader, leader, *followers)))
        await self._await_shards(wanted)

    async def _order_splits(self, count: int) -> int:
        wanted = count + (await self._client.insist("/v1/shards"))["wanted"]
        await self._tell("/v1/shards/split", json.dumps({"to": wanted}).encode())
        return wanted

    async def _await_shards(self, count: int) -> Any:
        return await self._await(f"{count} shards", "/v1/shards", lambda view: view["count"] >= count)

    async def refuse_the_unsafe(self) -> None:
        """For a cluster of three."""
        for verb in ("drain", "gone"):
            reply = await self._client.tell(f"/v1/nodes/{self._dice.choice(self._cluster.members)}/{verb}")
            refused = reply.status == 409 and reply.json()["code"] == "unsafe"
            self._recorder.add(Probe("D8", refused, f"{verb} of one of three live nodes: {reply}"))

    async def destroy(self) -> None:
        """The runbook's way: the node is rebuilt elsewhere unattended, and only then declared gone and replaced."""
        async with self._faults.fault("a node destroyed") as node:
            await self._destroy(node)
            await self._await_state([node], "lost")
        async with self._planned("repair", victims=[node]):
            pass
        await self._replace(node)

    async def destroy_and_crash(self) -> None:
        """A survivor restarts in mid-repair, so that its groups wait for a node which will never answer."""
        name = "a node destroyed, and a survivor killed"
        async with self._faults.fault(name, leaves_majority=False) as node:
            await self._destroy(node)
            await self._await_state([node], "lost")
            survivor = self._dice.choice([other for other in await self._in_mid_move() if other != node])
            await self._cluster.stop([survivor])
            self._cluster.start(survivor)
            await asyncio.sleep(5)
            # Without the directory, or with the dead node needed for a majority, the runbook's way is an empty disk.
            if not (gone := (await self._client.tell(f"/v1/nodes/{node}/gone")).status == 202):
                self._cluster.members.append(node)
                self._cluster.start(node)
        if gone:
            await self._replace(node)
        await self.await_rest()

    async def destroy_for_good(self, nodes: Sequence[int]) -> None:
        """Their replicas are rebuilt on the others, and nothing replaces them."""
        await self._cluster.change_setting(f"repair-after={REPAIR_AFTER_S}s")
        async with self._faults.fault("a machine destroyed", nodes, moves_leaders=True):
            await asyncio.gather(*map(self._destroy, nodes))
            await self._await_state(nodes, "lost")
            await self.await_rest()

    async def lose_a_zone(self) -> None:
        """It is awaited for longer than a node. Then it is rebuilt in the other two zones, and its nodes return."""
        zone = self._cluster.zones[self._dice.choice(self._cluster.members)]
        nodes = [node for node in self._cluster.members if self._cluster.zones[node] == zone]
        async with self._faults.fault("a zone lost and back", victims=nodes, moves_leaders=True):
            await self._cluster.stop(nodes)
            await asyncio.sleep(2 * REPAIR_AFTER_S)
            view = await self._await("an answer", "/v1/nodes", bool)
            states = [node["state"] for node in view["nodes"] if node["id"] in nodes]
            awaited = set(states) == {"active"} and not view["moves"]["repairing"]
            self._recorder.add(Probe("D8", awaited, f"a zone that is down was not awaited: {states}, {view['moves']}"))
            await self._cluster.change_setting("repair-after=2s")  # or the zone's wait would take eight minutes
            await self._await_state(nodes, "lost")
            await self._cluster.change_setting(f"repair-after={REPAIR_AFTER_S}s")
            await self.await_rest()
            for node in nodes:
                self._cluster.start(node)
        await self._await_state(nodes, "active")
        await self.await_rest()

    async def lose_the_directory(self) -> None:
        """Two of its three nodes die. Shards that have no replica on them must notice nothing."""
        view = await self._await("an answer", "/v1/cluster", bool)
        holders = [node["id"] for node in view["nodes"] if "directory" in (r["service"] for r in node["replicas"])]
        nodes = self._dice.sample(holders, 2)
        async with self._faults.fault("the directory down", victims=nodes, leaves_majority=False):
            await self._cluster.stop(nodes)
            await asyncio.sleep(REPAIR_AFTER_S + 3)
            for node in nodes:
                self._cluster.start(node)
        await self.await_rest()

    async def await_rest(self) -> Any:
        """A cluster that stays uneven with no move under way breaks the promise, but the script can go on."""
        busy_at, seen = time.monotonic(), set()

        def at_rest(view: dict[str, Any]) -> bool:
            nonlocal busy_at
            flaws = list(placement.flaws(view))
            # A node takes its leaderships back one at a time, which shows only as counts that are new.
            if not all(flaw.startswith(placement.UNEVEN) and flaw in seen for flaw in flaws):
                busy_at = time.monotonic()
            seen.update(flaws)
            return not flaws or time.monotonic() - busy_at > PLANNING_S

        view = await self._await("rest", "/v1/cluster", at_rest, placement.flaws)
        flaws = list(placement.flaws(view))
        self._recorder.add(Probe("D8", not flaws, f"at {time.time():.3f}, with nothing moving, {flaws}"))
        return view

    @contextlib.asynccontextmanager
    async def _planned(self, name: str, victims: Sequence[int] = ()) -> AsyncIterator[None]:
        """Marks in the record a time in which replicas move and nothing fails."""
        start = time.time()
        yield
        await self.await_rest()
        self._recorder.add(Fault(name, start, time.time(), True, victims=victims, planned="move"))

    async def _expect_drained(self, node: int) -> bool:
        held = (await self.await_rest())["nodes"][node]["state"] != "active"
        self._recorder.add(Probe("D8", held, f"node {node} was draining, and is active again unasked"))
        return held

    async def _join(self, zone: str | None = None) -> int:
        """One at a time, so that a node's number in the cluster is its number here."""
        node = self._cluster.add_node(zone)
        await self._await_state([node], "active")
        if trouble := await self._cluster.await_ready(nodes=[node]):
            raise RuntimeError(f"node {node} did not join: {trouble}")
        self._cluster.members.append(node)
        return node

    async def _destroy(self, node: int) -> None:
        await self._cluster.stop([node])
        self._cluster.members.remove(node)
        await asyncio.to_thread(shutil.rmtree, self._cluster.data_dir(node))

    async def _replace(self, node: int) -> None:
        async with self._planned("a node declared gone and replaced"):
            await self._order("gone", node)
            await self._join(self._cluster.zones[node])

    async def _switch_off(self, nodes: Sequence[int]) -> None:
        """Their disks go too, so that the audit can't be served from them."""
        await self._await_state(nodes, "drained")
        for node in nodes:
            self._cluster.members.remove(node)
        while any(self._cluster.nodes[node].open_requests for node in nodes):
            await asyncio.sleep(0.1)
        async with self._planned("drained nodes switched off"):
            await self._cluster.stop(nodes, signal.SIGKILL)
            for node in nodes:
                await asyncio.to_thread(shutil.rmtree, self._cluster.data_dir(node))
            await asyncio.sleep(2)

    async def _tell(self, path: str, body: bytes = b"") -> None:
        for _ in range(5):
            if (reply := await self._client.tell(path, body)).status not in (0, 503):
                break
            await asyncio.sleep(1)
        if reply.status != 202:
            raise RuntimeError(f"{path} answered {reply.status} {reply.body!r}")

    async def _order(self, verb: str, node: int) -> None:
        await self._tell(f"/v1/nodes/{node}/{verb}")
        states = {"drain": ("draining", "drained"), "resume": ("active",), "gone": ("gone",)}[verb]
        await self._await_state([node], *states)

    async def _in_mid_move(self) -> list[int]:
        """Returns the nodes of a group that is changing its members just now."""

        def changing(view: dict[str, Any]) -> list[dict[str, Any]]:
            return [group for group in view["moves"]["groups"] if set(group["voters"]) != set(group["target"])]

        group = self._dice.choice(changing(await self._await("a move", "/v1/nodes", changing)))
        await asyncio.sleep(self._dice.uniform(0, 0.3))
        return sorted({*group["voters"], *group["target"]})

    async def _await_state(self, nodes: Sequence[int], *states: str) -> None:
        def reached(view: dict[str, Any]) -> bool:
            return set(nodes) <= {node["id"] for node in view["nodes"] if node["state"] in states}

        await self._await(f"nodes {nodes} to read {states}", "/v1/nodes", reached)

    async def _await(
        self, what: str, path: str, done: Callable[[Any], object], explain: Callable[[Any], Any] = lambda view: [view]
    ) -> Any:
        deadline = time.monotonic() + MOVE_LIMIT_S
        while not ((view := await self._client.ask(path)) and done(view)):
            if time.monotonic() > deadline:
                story = f"waited {MOVE_LIMIT_S} s for {what}: {view and list(explain(view))}"
                self._recorder.add(Probe("D8", False, story))
                raise RuntimeError(story)
            await asyncio.sleep(0.4 if path == "/v1/cluster" else 0.1)
        self._recorder.add(Probe("D8", True, what))
        return view
