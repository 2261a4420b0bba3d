"""The one process of a fleet's check that plays the providers' faults and the operator, and watches the nodes."""

import asyncio
import random
import time
from collections import deque
from pathlib import Path
from typing import Any, NamedTuple

from .. import placement
from ..client import Client
from ..meddler import meddle
from ..providers import Providers
from ..record import Glance, Probe, Recorder, Setup, View
from ..settling import settle, survey_letters
from ..shoppers import SCARCE_STOCK
from ..wire import Server

SETTLING_S = 120
FLASH_LATENCY_MS = {
    "authorize": {"p50": 400, "p99": 2000},
    **dict.fromkeys(("capture", "void"), {"p50": 150, "p99": 800}),
    **dict.fromkeys(("reserve", "release", "lookup"), {"p50": 20, "p99": 150}),
    **dict.fromkeys(("book", "unbook", "dispatch"), {"p50": 120, "p99": 700}),
}


class Script(NamedTuple):
    """In seconds from the start."""

    unreliable_from: float = 140
    unreliable_until: float = 230
    outage_at: float = 290
    end: float = 370


class Fleet:
    """Nodes that somebody else starts and stops, known by their properties file."""

    def __init__(self, config: Path) -> None:
        lines = (line.strip().partition("=") for line in config.read_text().splitlines())
        self.info: dict[str, Any] = {name.replace("-", "_"): value for name, _, value in lines}
        self.nodes = [Server(url) for url in self.info["nodes"].split(",")]
        self.members = list(range(len(self.nodes)))
        self.providers = Providers(*(self.info[name].split(",")[0] for name in ("payment_url", "warehouse_url")))

    async def unready(self) -> list[int]:
        replies = await asyncio.gather(*(node.send("GET", "/readyz", timeout_s=1) for node in self.nodes))
        return [node for node, reply in enumerate(replies) if reply.status != 200]


def scarce_stock(rate: int) -> dict[str, int]:
    """The last of it sells out after about three minutes."""
    return {sku: units * rate // 100 for sku, units in SCARCE_STOCK.items()}


async def prepare(fleet: Fleet, rate: int, patience_s: float = 120) -> None:
    deadline = time.monotonic() + patience_s
    while unready := await fleet.unready():
        if time.monotonic() > deadline:
            raise RuntimeError(f"nodes {unready} are not ready after {patience_s} s")
        await asyncio.sleep(1)
    await fleet.providers.put("settings", {"latency_ms": FLASH_LATENCY_MS})
    await fleet.providers.set_stock(scarce_stock(rate))


class Conductor:
    def __init__(self, fleet: Fleet, recorder: Recorder, rate: int, clock_error_s: float, seed: int) -> None:
        self._fleet = fleet
        self._recorder = recorder
        self._rate = rate
        self._clock_error_s = clock_error_s
        self._dice = random.Random(seed)
        self._client = Client(fleet, recorder, self._dice)
        self._began = time.monotonic()

    async def run(self, script: Script) -> None:
        info, providers = self._fleet.info, self._fleet.providers
        ends = [shard["last_bucket"] for shard in (await self._client.ask("/v1/topology"))["shards"]]
        limit, budget_s = int(info["backlog_limit"]), int(info["retry_budget"].removesuffix("s"))
        self._recorder.add(Setup(self._rate, limit, budget_s, None, ends, self._clock_error_s))
        async with asyncio.TaskGroup() as tasks:
            watching = tasks.create_task(self._watch())
            await self._misbehave(script)
            await self._go_down(script, budget_s)
            watching.cancel()
        await settle(self._client, providers, self._recorder, SETTLING_S)
        for stock in await providers.count_stock(scarce_stock(self._rate)):
            self._recorder.add(stock)
        unready, view = await self._fleet.unready(), await self._client.ask("/v1/cluster")
        self._recorder.add(Probe("D1", not unready, f"at the end, nodes {unready} are not ready"))
        flaws = list(placement.flaws(view)) if view else ["no answer"]
        self._recorder.add(Probe("D8", not flaws, f"at the end: {flaws}"))

    async def _misbehave(self, script: Script) -> None:
        """The operator meddles meanwhile, and afterwards replays what is left, so that the outage starts clean."""
        recent: deque[View] = deque(maxlen=100)
        closed = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._browse(recent, closed))
            tasks.create_task(meddle(self._client, recent, self._dice, closed))
            await self._until(script.unreliable_from)
            await self._fleet.providers.be_unreliable(share=0.002, reset_share=0.00002)
            await self._until(script.unreliable_until)
            await self._fleet.providers.put("faults", [])
            await self._until(script.outage_at - 15)
            closed.set()
        await survey_letters(self._client)
        await self._client.replay_all()

    async def _go_down(self, script: Script, budget_s: int) -> None:
        """Payment is down until some orders are stuck. It returns with room for half as much again, or it collapses."""
        payment = self._fleet.providers.payment
        await self._until(script.outage_at)
        collapse = {"over_ratio": 1.5, "for_s": 3, "down_s": 20}
        await payment.put("settings", {"capacity": 3 * self._rate, "collapse": collapse})
        await payment.put("faults", [{"fault": "refuse"}])
        await asyncio.sleep(self._clock_error_s)
        async with self._recorder.period("payment down"):
            await asyncio.sleep(budget_s + 6)
        await asyncio.sleep(self._clock_error_s)
        await payment.put("faults", [])
        await asyncio.gather(asyncio.sleep(10), survey_letters(self._client))
        await self._client.replay_all()
        await self._until(script.end - 5)
        async with self._recorder.period("recovered"):
            await asyncio.sleep(5)
        collapses = (await payment.get("stats"))["collapses"]
        self._recorder.add(Probe("P21", not collapses, f"payment collapsed {collapses} times"))

    async def _browse(self, recent: deque[View], closed: asyncio.Event) -> None:
        while not closed.is_set():
            page = await self._client.ask(f"/v1/customers/c{self._dice.randrange(300)}/orders?limit=5")
            recent.extend(map(View.of, page["orders"] if page else []))
            await asyncio.sleep(0.2)

    async def _watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._glance())
                await asyncio.sleep(1)

    async def _glance(self) -> None:
        at, nodes, ask = time.time(), self._fleet.nodes, self._client.ask
        urls = [node.url for node in nodes]
        topology, view, unready = await asyncio.gather(ask("/v1/topology"), ask("/v1/nodes"), self._fleet.unready())
        if topology and view:
            moving = any(view["moves"].get(name) for name in ("moving", "repairing", "waiting", "degraded"))
            self._recorder.add(Glance(at, urls, [shard["nodes"] for shard in topology["shards"]], unready, moving))
            for node in topology["nodes"][len(nodes) :]:
                nodes.append(Server(node["url"]))
                self._fleet.members.append(node["id"])

    async def _until(self, offset_s: float) -> None:
        await asyncio.sleep(self._began + offset_s - time.monotonic())
