"""Brings a cluster to rest once its faults have stopped, as an operator would."""

import asyncio
import time
from collections.abc import Iterable

from .client import Client
from .judge.limits import STATUS_LAG_S
from .providers import Providers
from .record import FINAL, Letter, Probe, Recorder


async def on_final_orders(client: Client, orders: Iterable[tuple[str, str]]) -> set[tuple[str, str]]:
    """Reads each customer's order, and returns those that are final."""
    unread, final = iter(dict.fromkeys(orders)), set()

    async def read() -> None:
        for order in unread:
            if any(view.status in FINAL for view in (await client.read(*order)).views):
                final.add(order)

    await asyncio.gather(*(read() for _ in range(16)))
    return final


async def survey_letters(client: Client) -> list[Letter]:
    """Shows the judge the letters that linger on final orders, before a bulk replay sweeps them away."""
    final = await on_final_orders(client, ((each.customer, each.order) for each in await client.list_letters()))
    if not final:
        return []
    await asyncio.sleep(STATUS_LAG_S + 0.5)
    return [letter for letter in await client.list_letters() if (letter.customer, letter.order) in final]


async def _cancel_the_cardless(client: Client) -> None:
    """No replay can pay for an order whose card a restore has lost. The judge checks that it has."""
    for letter in filter(Letter.lacks_a_card, await client.list_letters()):
        await client.act("cancel", letter.customer, letter.order)


async def settle(
    client: Client, providers: Providers, recorder: Recorder, limit_s: float, balances: bool = True, cards: bool = False
) -> None:
    """The cluster's own counts only say when to stop waiting. Whether all is settled is for the judge."""
    deadline, quiet_s = time.monotonic() + limit_s, 0
    while time.monotonic() < deadline:
        await asyncio.sleep(1)
        cluster, replays = await client.ask("/v1/cluster"), await client.ask("/v1/replays")
        if not cluster or not replays or any(job["state"] == "running" for job in replays["jobs"]):
            continue
        backlog = cluster["backlog"]
        busy = any(backlog[name] for name in ("moving", "finishing", "stuck", "dead_letters", "unanswered_shards"))
        busy = busy or backlog.get("waiting")
        quiet_s = 0 if busy else quiet_s + 1
        if backlog["unanswered_shards"]:
            continue
        if backlog["stuck"] or backlog["dead_letters"]:  # a cancelled order can have a letter too
            await survey_letters(client)
            if cards:  # only the scenarios whose shoppers give further cards judge whether one was lost
                await _cancel_the_cardless(client)
            await client.replay_all()
        elif quiet_s and (await providers.balanced() if balances else quiet_s > STATUS_LAG_S):
            break
    letters = await client.ask("/v1/dead-letters/causes")
    recorder.add(
        Probe(
            "P13",
            bool(letters) and not letters["total"] and not letters.get("unanswered_shards"),
            f"dead letters at the end: {letters}",
        )
    )
    replays = await client.ask("/v1/replays")
    running = [job for job in replays["jobs"] if job["state"] == "running"] if replays else "no answer"
    recorder.add(Probe("P13", not running, f"bulk replays that never ended: {running}"))


async def await_the_feed(client: Client, limit_s: float) -> None:
    deadline = time.monotonic() + limit_s
    while time.monotonic() < deadline:
        cluster = await client.ask("/v1/cluster")
        if cluster and not (cluster["feed"]["events"] or cluster["backlog"]["unanswered_shards"]):
            return
        await asyncio.sleep(1)
