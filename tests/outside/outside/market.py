"""Shoppers and clerks who use several waits, other cards, lines and claims, among all the usual ones."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

from .client import READER
from .record import Call, Intent, Units, View
from .shoppers import UNDECIDED, WAIT_S, Shoppers
from .staff import CLERKS

PLACES = ("payment", "stock", "shipping", "confirm")
CARDS = ("ok", "ok", "decline", "decline", "challenge", "challenge_pass", "challenge_fail")
TABS = 8
# An intent's number is twice its shopper's, or one more. Those of tabs begin above all of these.
FIRST_TAB = 10**9


class Market(Shoppers):
    revoked: str | None = None  # a token of the staff whose key has been removed

    def _visit(self, number: int, tasks: asyncio.TaskGroup) -> Coroutine[None, None, None]:
        dice = random.Random(f"{self._seed}/{number}/market")
        habits = {
            self._shop_with_several_waits: 20,
            self._shop_with_several_cards: 15,
            self._shop_and_return: 10,
            self._shop_in_many_tabs: 3,
        }
        usual = {self._shop_and_wait: 5, self._shop_and_be_challenged: 5, self._shop_and_amend: 7}
        usual[self._shop_and_leave] = 5
        habit = dice.choices([*habits, *usual, None], [*habits.values(), *usual.values(), 30])[0]
        if habit in habits:
            return habit(dice, number)
        return habit(number) if habit else self._shop(number, tasks)

    async def _shop_with_several_waits(self, dice: random.Random, number: int) -> None:
        """Each wait has a service of its own, which may pass it before it opens, at its timeout or never."""
        waits = [
            {
                "name": f"wait{count}",
                "before": dice.choice(PLACES),
                "timeout": f"{dice.choice((1, WAIT_S, WAIT_S, 4 * WAIT_S))}s",
                "then": dice.choice(("pass", "pass", "cancel")),
            }
            for count in range(dice.randint(2, 4))
        ]
        if view := await self._place_first(dice, number, "patient", waits=waits):
            passes = [partial(self._client.pass_wait, view.customer, view.id, wait["name"]) for wait in waits]
            changes = dice.choices(passes, k=len(waits))
            changes += [partial(self._client.cancel, view.customer, view.id)] * (dice.random() < 0.15)
            await asyncio.gather(*(self._change(each, dice.uniform(0, 2 * WAIT_S)) for each in changes))
            await self._follow(view)

    async def _shop_with_several_cards(self, dice: random.Random, number: int) -> None:
        """The first card fails. Others come from two tabs at once, and race the timeout and a cancellation."""
        payment = {"interactive": True, "timeout": f"{WAIT_S}s", "tries": dice.randint(2, 3)}
        first = f"tok_{dice.choice(('decline', 'decline', 'challenge_fail'))}_{2 * number}"
        fields = {"payment": payment, "payment_token": first}
        if self.long_wait_s and dice.random() < 0.3:  # so that the hold of a later card is renewed
            fields["waits"] = [{"name": "ship", "before": "confirm", "timeout": f"{self.long_wait_s}s", "then": "pass"}]
        if view := await self._place_first(dice, number, "payer", **fields):
            order = view.customer, view.id
            for turn in range(dice.randrange(4)):
                await self._pause(dice.uniform(0, 1))
                await self._client.wake(*order)
                cards = [f"tok_{dice.choice(CARDS)}_{2 * number}_{turn}{tab}" for tab in "ab"[: dice.randint(1, 2)]]
                changes = [partial(self._client.give_card, *order, card) for card in cards]
                changes += [partial(self._client.cancel, *order)] * (dice.random() < 0.05)
                delay_s = dice.choice((0.3, dice.uniform(0, 1.2 * WAIT_S)))
                await asyncio.gather(*(self._change(each, delay_s) for each in changes))
            await self._client.wake(*order)
            await self._follow(view)

    async def _shop_and_return(self, dice: random.Random, number: int) -> None:
        """Clerks refund and ship more units than the order has, all at once, and again a little later."""
        lines = [{"sku": f"SKU-{sku}", "quantity": dice.randint(1, 3), "unit_price": 900} for sku in range(3)]
        token = f"tok_{dice.choice(('ok', 'ok', 'ok', 'norefund'))}_{2 * number}"
        fields = {"lines": lines, "adjustments": [{"kind": "tax", "amount": 80}], "payment_token": token}
        if not (view := await self._place_first(dice, number, "returner", **fields)):
            return
        await self._follow(view)
        order = view.customer, view.id

        def some_units() -> Units:
            return tuple((line, dice.randint(1, 2)) for line in sorted(dice.sample(range(3), dice.randint(1, 2))))

        for turn in range(2):
            authors = dice.choices(("storefront", *CLERKS), k=3)
            refunds = [(*order, f"r{turn}{at}", 100, some_units(), by) for at, by in enumerate(authors)]
            self.refunds += refunds
            changes = [partial(self._client.refund, *refund) for refund in refunds]
            changes += [partial(self._client.ship, *order, f"JD{turn}{at}", some_units()) for at in range(2)]
            await asyncio.gather(*(self._change(each, 0) for each in changes))
            await self._client.read(*order)
            await self._pause(dice.uniform(0, 4 * self._linger_s))
        await self._client.refund(*order, "unentitled", 1, by=READER)
        if self.revoked:
            await self._client.read_with_revoked(self.revoked, view)

    async def _shop_in_many_tabs(self, dice: random.Random, number: int) -> None:
        """Eight tabs order at once. The winners may cancel, which leaves room for late tries and for further tabs."""
        customer, limit = f"tabs|{number}", dice.randint(1, 4)
        self.customers.add(customer)

        def tab(count: int) -> Intent:
            claims = [{"name": "sale", "quantity": dice.randint(1, min(2, limit)), "limit": limit}]
            claims[0]["until"] = "2999-01-01T00:00:00Z"
            waits = [{"name": "grace", "before": "shipping", "timeout": f"{WAIT_S}s", "then": "pass"}]
            return self._intent(
                dice, FIRST_TAB + 2 * TABS * number + count, customer, f"tab-{count}", claims=claims, waits=waits
            )

        for first, count in ((0, TABS), (TABS, 3)):
            tabs = [*map(tab, range(first, first + count))]
            answers = await asyncio.gather(*(_decided(partial(self._client.place, each, fenced=True)) for each in tabs))
            for view in (view for answer in answers for view in answer.views):
                await self._client.read(customer, view.id)
                if dice.random() < 0.5:
                    await self._client.cancel(customer, view.id)
            refused = [(each, answer) for each, answer in zip(tabs, answers, strict=True) if answer.status == 409]
            for each in refused[:2]:
                await self._change(partial(self._client.deliver_late, *each), 0)
            if not first:
                # This one is first sent after a restore, which may have lost its rivals and found them again.
                self.repeats.append(partial(self._client.place, tab(2 * TABS - 1), fenced=True))
            await self._pause(dice.uniform(0, 4 * self._linger_s))

    async def _place_first(self, dice: random.Random, number: int, kind: str, **fields: Any) -> View | None:
        """A new customer's only order. One shopper in five gives up after one try."""
        customer = f"{kind}|{number}"
        self.customers.add(customer)
        intent = self._intent(dice, 2 * number, customer, "only", **fields)
        if view := await self._place(intent, tries=dice.choice((1, 6, 6, 6, 6))):
            self.accepted.append(intent)
        return view

    async def _change(self, request: Callable[[], Awaitable[Call]], delay_s: float) -> None:
        await self._pause(delay_s)
        await _decided(request)
        self.repeats.append(request)


async def _decided(request: Callable[[], Awaitable[Call]], tries: int = 3) -> Call:
    for attempt in range(tries):
        if (call := await request()).status == 202 or call.code not in UNDECIDED:
            break
        await asyncio.sleep(0.2 * 2**attempt)
    return call
