"""One cluster's life: start it, load it while a script does its worst, let it settle, and collect the evidence."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from .broker import Broker
from .client import Client
from .cluster import Cluster
from .market import Market
from .meddler import meddle
from .moves import Moves
from .node_faults import NodeFaults
from .providers import Providers
from .receiver import Receiver
from .record import Action, Probe, Recorder, Setup
from .settling import await_the_feed, settle
from .shoppers import RAMP_S, SCARCE_STOCK, Shoppers
from .staff import Staff

RATE = 300
CAPACITY = 1200  # of a weak provider, in calls a second: twice what new orders need
CAPACITY_LIMITS = {"capacity": CAPACITY, "collapse": {"over_ratio": 1.5, "for_s": 3, "down_s": 20}}
SETTLING_S = 90
BROKER_PORT = 50  # above the cluster's first, in a gap that it leaves
RECEIVER_PORT = 90
LATENCY_MS = {"p50": 40, "p99": 400}
OPERATIONS = ("authorize", "capture", "void", "refund", "reserve", "release", "book", "unbook", "dispatch", "lookup")


@dataclass(frozen=True)
class Scenario:
    name: str
    script: Callable[["Trial"], Awaitable[None]]
    nodes: int = 3
    machines: int | None = None
    shards: int = 24
    prepare: Callable[[Cluster], Awaitable[None]] | None = None
    repair_after_s: int = 60
    archive_after_s: int | None = None
    cut_bytes: int | None = None  # after which a shard seals its finished orders; no run reaches the usual 96 MiB
    meddling: bool = True
    feed: bool = False
    market: bool = False  # shoppers who use every feature, named staff, and a webhook
    backup: bool = False
    balances: bool = True  # the providers' counts, which expired holds leave uneven for good
    backlog_limit: int = 5_000_000
    budget_s: int = 900
    key_window_s: int = 86_400
    poison_customer: str | None = None
    skew: float = 1.0  # Zipf's exponent over 20,000 customers; at 1 the first places a tenth of the orders
    linger_s: float = 15  # how long after ordering a shopper may look or send again
    rate: int = RATE
    limit_s: int = 480  # only ends a trial that hangs; each fault and move has a limit of its own
    promises: tuple[str, ...] | None = None  # only these are judged, and each needs evidence

    def options(self, archive: Path) -> list[str]:
        options = [f"--backlog-limit={self.backlog_limit}", f"--retry-budget={self.budget_s}s"]
        options += [f"--key-window={self.key_window_s}s", f"--repair-after={self.repair_after_s}s"]
        options.append(f"--shards={self.shards}")
        if self.machines:
            options.append(f"--machines={self.machines}")
        if self.archive_after_s:
            options += [f"--archive={archive}", "--archive-keeps-copies", f"--archive-after={self.archive_after_s}s"]
        return options + ([f"--drill-poison-customer={self.poison_customer}"] if self.poison_customer else [])


class Trial:
    """What a scenario's script can use."""

    def __init__(self, scenario: Scenario, cluster: Cluster, broker: Broker, recorder: Recorder, seed: str) -> None:
        self.cluster = cluster
        self.broker = broker
        self.recorder = recorder
        self.dice = random.Random(f"{seed}/script")
        self.providers = Providers(cluster.info["payment_url"], cluster.info["warehouse_url"])
        self.client = Client(cluster, recorder, random.Random(f"{seed}/client"))
        self.nodes = NodeFaults(cluster, self.client, recorder, random.Random(f"{seed}/nodes"))
        self.moves = Moves(cluster, self.client, self.nodes, recorder, random.Random(f"{seed}/moves"))
        self._scenario = scenario
        self._seed = seed
        shoppers = Market if scenario.market else Shoppers
        self.shoppers = shoppers(self.client, recorder, seed, scenario.skew, scenario.linger_s)
        self.receiver = Receiver(recorder, random.Random(f"{seed}/receiver"))
        self.staff = Staff(cluster, self.client)

    async def run(self, folder: Path) -> None:
        await self._prepare()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.shoppers.arrive(self._scenario.rate))
            tasks.create_task(self._meddle())
            await asyncio.sleep(RAMP_S + 3)
            try:
                await self._scenario.script(self)
                await self.moves.await_rest()
            except RuntimeError as error:
                self.recorder.add(Probe("D1", False, f"the script stopped early: {error}"))
            await self.providers.put("faults", [])
            self.receiver.mend()
            self.shoppers.closed.set()
        late_s = self.shoppers.most_late_s
        self.recorder.add(Probe("C1", late_s < 1, f"the client ran {late_s:.1f} s late, so give it more CPU"))
        await settle(
            self.client, self.providers, self.recorder, SETTLING_S, self._scenario.balances, self._scenario.market
        )
        await self.shoppers.await_refunds(SETTLING_S)
        trouble = await self.cluster.await_ready(patience_s=20)
        self.recorder.add(Probe("D1", not trouble, f"at the end: {trouble}"))
        await self._record_the_setup()
        await self._collect(folder)
        if self._scenario.feed or self._scenario.market:
            await await_the_feed(self.client, SETTLING_S)
        if self._scenario.feed:
            for event in await self.broker.read_topic():
                self.recorder.add(event)

    async def _prepare(self) -> None:
        await self.providers.put("settings", {"latency_ms": dict.fromkeys(OPERATIONS, LATENCY_MS)})
        await self.providers.set_stock(SCARCE_STOCK)
        if self._scenario.market:
            await self.receiver.open(self.cluster, self.cluster.port + RECEIVER_PORT)
            await self.staff.issue_tokens()

    async def _record_the_setup(self) -> None:
        """The shards are those at the end, so that a half that stalls in a split can't hide behind the other."""
        ends = sorted(shard["last_bucket"] for shard in (await self.client.insist("/v1/topology"))["shards"])
        scenario = self._scenario
        limits = scenario.backlog_limit, scenario.budget_s
        feeds = {"feed": scenario.feed, "webhook": scenario.market}
        self.recorder.add(Setup(scenario.rate, *limits, scenario.poison_customer, ends, **feeds))

    async def _meddle(self) -> None:
        if self._scenario.meddling:
            dice = random.Random(f"{self._seed}/meddler")
            await meddle(self.client, self.shoppers.recent, dice, self.shoppers.closed)

    async def _collect(self, folder: Path) -> None:
        customers = iter(self.shoppers.customers)
        listed: list[str] = []

        async def audit() -> None:
            for customer in customers:
                views = await self.client.walk(customer, limit=100, pages=1000, kind="audit")
                listed.extend(view.id for view in views)

        async with asyncio.timeout(60):
            await asyncio.gather(*(audit() for _ in range(32)))
        async with asyncio.timeout(60):
            exported = await self.client.export()
            ids = sorted(order["id"] for order in exported)
            self.recorder.add(Probe("D18", ids == sorted(listed), f"{len(ids)} exported, and {len(listed)} listed"))
            for order in exported[:: len(exported) // 50 + 1]:
                found = await self.client.insist(f"/v1/orders/{order['id']}")
                self.recorder.add(Probe("D18", found == order, f"the id of {order} finds {found}"))
        for order in exported:
            for action in order.get("actions", ()):
                self.recorder.add(Action(order["id"], action["verb"], action["by"], action["subject"]))
        for stock in await self.providers.count_stock(SCARCE_STOCK):
            self.recorder.add(stock)
        await self.providers.payment.save_ledger(folder / "payment.jsonl")
        await self.providers.warehouse.save_ledger(folder / "warehouse.jsonl")
        secrets = {"a payment token": "tok_", "a customer's token": "eyJhbGci"} | {
            key: self.cluster.info[key] for key in ("storefront_key", "operator_key", "token_key", "cluster_secret")
        }
        for log in (*map(self.cluster.log, range(len(self.cluster.nodes))), *self.cluster.folder.glob("logs/twin.log")):
            text = log.read_text(errors="replace")
            for name, secret in secrets.items():
                self.recorder.add(Probe("D6", secret not in text, f"{log} holds {name}"))


async def conduct(scenario: Scenario, folder: Path, port: int, seed: int, launcher: Path) -> None:
    cluster = Cluster(folder / "cluster", port, scenario.nodes, launcher, scenario.cut_bytes)
    broker = Broker(folder / "kafka", port + BROKER_PORT)
    async with contextlib.AsyncExitStack() as stack:
        recorder = stack.enter_context(contextlib.closing(Recorder(folder)))
        options = scenario.options(cluster.archive)
        if scenario.feed:
            stack.push_async_callback(broker.kill)
            await broker.create()
            options.append(f"--feed={broker.address}")
        if scenario.backup:
            cluster.backup.mkdir()
            options.append(f"--backup={cluster.backup}")
        cluster.archive.mkdir()
        await cluster.up(*options)
        stack.push_async_callback(cluster.down)
        if scenario.prepare:
            await scenario.prepare(cluster)
        await Trial(scenario, cluster, broker, recorder, f"{seed}/{scenario.name}").run(folder)
