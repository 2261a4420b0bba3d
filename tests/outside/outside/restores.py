"""All nodes are put back to a copy that was taken under load, after its unfinished orders have ended in every way."""

import asyncio
import shutil
import time
from collections.abc import Awaitable, Callable, Iterable

from .judge.answers import UNDECIDED
from .record import Intent, Probe, Restore
from .trial import CAPACITY_LIMITS, Trial

BUDGET_S = 6  # short, so that the copy holds stuck orders
ENDING_S = 12  # for the gates to open, and the copy's orders to end
CLOSED_S = 2  # in which shoppers try the shards before `recover`
Owned = tuple[str, str]  # a customer and an order


def _rules(*rows: tuple[str, str, str]) -> list[dict[str, str]]:
    return [{"match": sku, "fault": fault, "operation": operation} for sku, fault, operation in rows]


# Each prefix matches about one order in twenty, and halts it at another point. An unreadable answer that can't be
# looked up leaves a call in doubt.
PAYMENT_RULES = _rules(
    ("SKU-10", "refuse", "authorize"),
    ("SKU-11", "garbage", "authorize"),
    ("SKU-11", "refuse", "lookup"),
    ("SKU-11", "refuse", "void"),
    ("SKU-12", "refuse", "capture"),
    ("SKU-12", "refuse", "void"),
)
WAREHOUSE_RULES = _rules(
    ("SKU-12", "refuse", "release"),
    ("SKU-13", "refuse", "reserve"),
    ("SKU-14", "garbage", "reserve"),
    ("SKU-14", "refuse", "lookup"),
    ("SKU-15", "refuse", "book"),
    ("SKU-16", "garbage", "book"),
    ("SKU-16", "refuse", "lookup"),
)


async def play_restores(trial: Trial, marked: bool) -> None:
    """Unless the folders are `marked` with `restore`, only the providers can tell the nodes that they are old.

    With the mark it is played again, and the providers are then down when the recovery begins.
    """
    await trial.providers.put("settings", {"key_lifetime_s": 1})
    for providers_down_s in (0, 4) if marked else (0,):
        await restore(trial, providers_down_s, marked)
    for name, provider in (("payment", trial.providers.payment), ("warehouse", trial.providers.warehouse)):
        collapses = (await provider.get("stats"))["collapses"]
        trial.recorder.add(Probe("P21", not collapses, f"{name} collapsed {collapses} times"))


async def restore(trial: Trial, providers_down_s: float, marked: bool) -> None:
    cluster, client, providers = trial.cluster, trial.client, trial.providers
    await providers.payment.put("faults", PAYMENT_RULES)
    await providers.warehouse.put("faults", WAREHOUSE_RULES)
    await asyncio.sleep(BUDGET_S + 6)
    await providers.payment.put("faults", [{"fault": "refuse"}])
    stuck = [(letter.customer, letter.order) for letter in await client.list_letters()]
    copies = {node: cluster.folder / f"copy-{node}" for node in cluster.members}
    async with trial.nodes.fault("all nodes frozen for a copy", victims=(), leaves_majority=False):
        waiting, copied_at = [(view.customer, view.id) for view in trial.shoppers.recent][-300:], time.time()
        await cluster.freeze(copies)
        await asyncio.gather(*(cluster.copy_folder(node, copy) for node, copy in copies.items()))
        cluster.thaw(copies)

    await providers.put("faults", [])
    await _replay_or_cancel(trial, stuck)
    await asyncio.sleep(ENDING_S)

    async with trial.nodes.fault(
        "all nodes restored" if marked else "all nodes rolled back", victims=(), leaves_majority=False
    ):
        await cluster.stop(copies)
        for node, copy in copies.items():
            await asyncio.to_thread(shutil.rmtree, cluster.data_dir(node))
            copy.rename(cluster.data_dir(node))
        restored_at, accepted = time.time(), list(trial.shoppers.accepted)
        if marked:
            await cluster.mark_restored()
        await providers.put("settings", CAPACITY_LIMITS)
        await providers.put("faults", [{"fault": "refuse"}] if providers_down_s else [])
        for node in copies:
            cluster.start(node)
        looks = asyncio.gather(_each(stuck + waiting, client.read), _replay_or_cancel(trial, stuck))
        await cluster.await_ready()
        await asyncio.sleep(CLOSED_S)
        trial.recorder.add(Restore(copied_at, restored_at, time.time()))
        recovery = asyncio.create_task(recover(trial))
        await asyncio.sleep(providers_down_s)
        await providers.put("faults", [])
        await recovery
        await looks
    await send_again(trial, accepted)
    await asyncio.sleep(ENDING_S)
    await _each(stuck + waiting, client.read)


async def recover(trial: Trial) -> None:
    report = await trial.cluster.recover()
    whole = len(report["recovered_shards"]) == len(report["shards"]) and not report["unanswered_shards"]
    trial.recorder.add(Probe("D17", whole, f"`recover` did not recover every shard: {report}"))


async def send_again(trial: Trial, accepted: list[Intent]) -> None:
    """Repeats the keys of these orders, and of the last refunds and other changes."""
    await _each(((intent,) for intent in accepted), trial.client.place)
    await _each(trial.shoppers.refunds[-1000:], trial.client.refund)
    await _each([(repeat,) for repeat in trial.shoppers.repeats], lambda repeat: repeat())


async def _replay_or_cancel(trial: Trial, orders: list[Owned]) -> None:
    """A third are replayed, a third are cancelled, and the rest are left alone."""

    async def act(customer: str, order: str) -> object:
        return await trial.client.act(verbs[order], customer, order)

    verbs = {order: trial.dice.choice(("replay", "cancel", None)) for _, order in orders}
    await _each((owned for owned in orders if verbs[owned[1]]), act)


async def _each(arguments: Iterable[tuple], request: Callable[..., Awaitable]) -> None:
    """Repeats each request until it is decided, so that some arrive as soon as a shard answers again."""
    left, deadline = iter(arguments), time.monotonic() + 60

    async def work() -> None:
        for each in left:
            while time.monotonic() < deadline and ((call := await request(*each)).status, call.code) in UNDECIDED:
                await asyncio.sleep(0.1)

    await asyncio.gather(*(work() for _ in range(16)))
