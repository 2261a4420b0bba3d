"""An operator who replays and cancels more than is wise: twice, both at once, and orders that are not stuck."""

import asyncio
import itertools
import random
from collections.abc import Sequence
from urllib.parse import quote

from .client import Client
from .record import View
from .settling import on_final_orders, survey_letters

ACTIONS = (("replay",), ("replay", "replay"), ("cancel",), ("replay", "cancel"), ("cancel", "cancel"))


async def meddle(client: Client, recent: Sequence[View], dice: random.Random, closed: asyncio.Event) -> None:
    """Ends between turns, since a request that was abandoned would be missing from the record.

    It leaves a final order's letter where it is, so that the judge sees it once no node is at fault.
    """
    cursor = ""
    for turn in itertools.count(1):
        await asyncio.sleep(0.3)
        if closed.is_set():
            return
        page = await client.ask(f"/v1/dead-letters?limit=20&cursor={quote(cursor)}") or {}
        cursor = page.get("next_cursor") or ""
        orders = [(letter["customer"], letter["order"]) for letter in page.get("dead_letters", [])]
        final = await on_final_orders(client, orders)
        orders = [order for order in orders if order not in final]
        orders += [(view.customer, view.id) for view in dice.sample(recent, min(3, len(recent)))]
        await asyncio.gather(*(client.act(verb, *order) for order in orders for verb in dice.choice(ACTIONS)))
        if turn % 40 == 0 and all(letter.reason == "processing_error" for letter in await survey_letters(client)):
            await client.replay_all()
