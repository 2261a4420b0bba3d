"""One cluster's life: start it, load it while a script does its worst, let it settle, and collect the evidence."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from .client import Client
from .cluster import Cluster
from .meddler import meddle
from .moves import Moves
from .node_faults import NodeFaults
from .providers import Providers
from .record import Fault, Probe, Recorder, Setup, Stock
from .shoppers import RAMP_S, SCARCE_STOCK, Shoppers

RATE = 300
SETTLING_S = 90
LATENCY_MS = {"p50": 40, "p99": 400}
OPERATIONS = ("authorize", "capture", "void", "reserve", "release", "book", "unbook", "lookup")


@dataclass(frozen=True)
class Scenario:
    name: str
    script: Callable[["Trial"], Awaitable[None]]
    nodes: int = 3
    prepare: Callable[[Cluster], Awaitable[None]] | None = None
    repair_after_s: int = 60
    archive_after_s: int | None = None
    meddling: bool = True
    backlog_limit: int = 5_000_000
    budget_s: int = 900
    key_window_s: int = 86_400
    poison_customer: str | None = None
    skew: float = 1.0  # Zipf's exponent over 20,000 customers; at 1 the first places a tenth of the orders
    linger_s: float = 15  # how long after ordering a shopper may look or send again

    def options(self, archive: Path) -> list[str]:
        options = [f"--backlog-limit={self.backlog_limit}", f"--retry-budget={self.budget_s}s"]
        options += [f"--key-window={self.key_window_s}s", f"--repair-after={self.repair_after_s}s"]
        if self.archive_after_s:
            options += [f"--archive={archive}", f"--archive-after={self.archive_after_s}s"]
        return options + ([f"--drill-poison-customer={self.poison_customer}"] if self.poison_customer else [])


class Trial:
    """What a scenario's script can use."""

    def __init__(self, scenario: Scenario, cluster: Cluster, recorder: Recorder, seed: str) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.dice = random.Random(f"{seed}/script")
        self.providers = Providers(cluster.info["payment_url"], cluster.info["warehouse_url"])
        self.client = Client(cluster, recorder, random.Random(f"{seed}/client"))
        self.nodes = NodeFaults(cluster, self.client, recorder, random.Random(f"{seed}/nodes"))
        self.moves = Moves(cluster, self.client, self.nodes, recorder, random.Random(f"{seed}/moves"))
        self._scenario = scenario
        self._seed = seed
        self._shoppers = Shoppers(self.client, recorder, seed, scenario.skew, scenario.linger_s)

    @contextlib.asynccontextmanager
    async def period(self, name: str) -> AsyncIterator[None]:
        """Marks in the record a time in which the providers are at fault."""
        start = time.time()
        yield
        self.recorder.add(Fault(name, start, time.time(), on_nodes=False))

    async def run(self, folder: Path) -> None:
        await self._prepare()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._shoppers.arrive(RATE))
            tasks.create_task(self._meddle())
            await asyncio.sleep(RAMP_S + 3)
            try:
                await self._scenario.script(self)
                await self.moves.await_rest()
            except RuntimeError as error:
                self.recorder.add(Probe("D1", False, f"the script stopped early: {error}"))
            await self.providers.put("faults", [])
            self._shoppers.closed.set()
        late_s = self._shoppers.most_late_s
        self.recorder.add(Probe("C1", late_s < 1, f"the client ran {late_s:.1f} s late, so give it more CPU"))
        await self._settle()
        await self._collect(folder)

    async def _prepare(self) -> None:
        await self.providers.put("settings", {"latency_ms": dict.fromkeys(OPERATIONS, LATENCY_MS)})
        for sku, units in SCARCE_STOCK.items():
            await self.providers.warehouse.put(f"stock/{sku}", {"units": units})
        ends = [shard["last_bucket"] for shard in (await self.client.ask("/v1/topology"))["shards"]]
        scenario = self._scenario
        self.recorder.add(Setup(RATE, scenario.backlog_limit, scenario.budget_s, scenario.poison_customer, ends))

    async def _meddle(self) -> None:
        if self._scenario.meddling:
            dice = random.Random(f"{self._seed}/meddler")
            await meddle(self.client, self._shoppers.recent, dice, self._shoppers.closed)

    async def _settle(self) -> None:
        """The cluster's own counts only say when to stop waiting. Whether all is settled is for the judge."""
        deadline = time.monotonic() + SETTLING_S
        while time.monotonic() < deadline:
            await asyncio.sleep(1)
            if not (cluster := await self.client.ask("/v1/cluster")):
                continue
            backlog = cluster["backlog"]
            if backlog["stuck"] or backlog["dead_letters"]:  # a cancelled order can have a letter too
                await self.client.replay_all()
            elif not (backlog["moving"] or backlog["finishing"]) and await self.providers.balanced():
                break
        letters = await self.client.ask("/v1/dead-letters/causes")
        self.recorder.add(Probe("P13", bool(letters) and not letters["total"], f"dead letters at the end: {letters}"))
        trouble = await self.cluster.await_ready(patience_s=20)
        self.recorder.add(Probe("D1", not trouble, f"at the end: {trouble}"))

    async def _collect(self, folder: Path) -> None:
        customers = iter(self._shoppers.customers)

        async def audit() -> None:
            for customer in customers:
                await self.client.walk(customer, limit=100, pages=1000, kind="audit")

        async with asyncio.timeout(60):
            await asyncio.gather(*(audit() for _ in range(32)))
        for sku, units in SCARCE_STOCK.items():
            self.recorder.add(Stock(sku, units, (await self.providers.warehouse.get(f"stock/{sku}"))["units"]))
        await self.providers.payment.save_ledger(folder / "payment.jsonl")
        await self.providers.warehouse.save_ledger(folder / "warehouse.jsonl")
        secrets = {"a payment token": "tok_", "a customer's token": "eyJhbGci"} | {
            key: self.cluster.info[key] for key in ("storefront_key", "operator_key", "token_key", "cluster_secret")
        }
        for log in map(self.cluster.log, range(len(self.cluster.nodes))):
            text = log.read_text(errors="replace")
            for name, secret in secrets.items():
                self.recorder.add(Probe("D6", secret not in text, f"{log} holds {name}"))


async def conduct(scenario: Scenario, folder: Path, port: int, seed: int) -> None:
    cluster = Cluster(folder / "cluster", port, scenario.nodes)
    with contextlib.closing(Recorder(folder)) as recorder:
        cluster.archive.mkdir()
        await cluster.up(*scenario.options(cluster.archive))
        try:
            if scenario.prepare:
                await scenario.prepare(cluster)
            await Trial(scenario, cluster, recorder, f"{seed}/{scenario.name}").run(folder)
        finally:
            await cluster.down()
