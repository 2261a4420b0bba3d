"""Open-loop load from impatient shoppers, who send twice, change their minds and keep looking."""

import asyncio
import itertools
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from .client import Client
from .record import FINAL, Call, Intent, Recorder, View, total

SCARCE_STOCK = {"SCARCE-0": 0, "SCARCE-1": 50, "SCARCE-2": 400, "SCARCE-3": 1500}
RAMP_S = 10  # the nodes start cold
WAIT_S = 3
CROWD = 800
FIRST_OF_THE_CROWD = 10**8  # above the numbers of the other intents
JINXED_TOKEN = "tok_jinxed"
NAMES = ("Ada Lovelace", "Zoë O'Neill", "山田 太郎", 'Bob "Bobby" \\ Tables', "Ærø 🫖")
UNDECIDED = (None, "unavailable", "overloaded")


class Shoppers:
    def __init__(self, client: Client, recorder: Recorder, seed: str, skew: float, linger_s: float) -> None:
        self.customers: set[str] = set()
        self.recent: deque[View] = deque(maxlen=1000)
        self.accepted: deque[Intent] = deque(maxlen=1000)
        self.refunds: list[tuple[Any, ...]] = []  # as `Client.refund` takes them
        self.repeats: deque[Callable[[], Awaitable[Call]]] = deque(maxlen=2000)  # to be sent again after a restore
        self.most_late_s = 0.0
        self.with_waits = False
        self.long_wait_s = 0  # of one wait in five
        self._client = client
        self._recorder = recorder
        self._seed = seed
        self._linger_s = linger_s
        self._popularity = list(itertools.accumulate(rank**-skew for rank in range(1, 20_001)))
        self.closed = asyncio.Event()

    async def arrive(self, rate: int) -> None:
        """Runs until `closed` is set, and then until every shopper has left."""
        began = due = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for number in itertools.count():
                due += 1 / (rate * min(1, 0.05 + (due - began) / RAMP_S))
                if (early_s := due - time.monotonic()) > 0:
                    await asyncio.sleep(early_s)
                late_s = time.monotonic() - due
                self.most_late_s = max(self.most_late_s, late_s)
                if late_s > 1:
                    due += late_s  # a starved client offers less, rather than falling ever further behind
                if self.closed.is_set():
                    return
                tasks.create_task(self._visit(number, tasks))

    async def rush(self, until: asyncio.Task[None]) -> None:
        """A crowd orders as fast as it is answered. Each order gets one try, so a try that did nothing leaves none."""
        numbers = itertools.count(FIRST_OF_THE_CROWD)

        async def keep_ordering() -> None:
            while not until.done():
                number = next(numbers)
                self.customers.add(customer := f"crowd|{number % 2000}")
                intent = self._intent(random.Random(f"{self._seed}/{number}"), number, customer, f"key-{number}")
                if not (await self._client.place(intent)).status:
                    await asyncio.sleep(1)

        await asyncio.gather(*(keep_ordering() for _ in range(CROWD)))

    def _visit(self, number: int, tasks: asyncio.TaskGroup) -> Coroutine[None, None, None]:
        if self.with_waits and number % 2 == 0:
            return self._shop_and_wait(number)
        if self.with_waits and number % 4 == 1:
            return self._shop_and_be_challenged(number)
        if self.with_waits and number % 16 == 7:
            return self._shop_and_amend(number)
        if number % 80 == 19:
            return self._shop_in_tabs(number)
        return self._shop_and_leave(number) if number % 40 == 39 else self._shop(number, tasks)

    async def _shop(self, number: int, tasks: asyncio.TaskGroup) -> None:
        dice = random.Random(f"{self._seed}/{number}")
        rank = dice.choices(range(len(self._popularity)), cum_weights=self._popularity)[0]
        customer = f"auth0|c{rank}+é/~ %" if rank % 3 == 1 else f"c{rank}"
        # Many customers share each "basket" key, and none may be given another's order.
        key = f"key-{dice.getrandbits(64):x}" if customer in self.customers else f"basket-{number % 7}"
        self.customers.add(customer)
        intent = self._intent(dice, 2 * number, customer, key)
        if dice.random() < 0.08:
            tasks.create_task(self._place(intent, respelled=True))
        if dice.random() < 0.05:
            changed = self._intent(dice, 2 * number + 1, customer, key)
            tasks.create_task(self._place(changed, delay_s=dice.choice((0, dice.uniform(0, self._linger_s)))))
        if dice.random() < 0.08:
            tasks.create_task(self._place(intent, delay_s=dice.uniform(0, self._linger_s)))
        if dice.random() < 0.05:
            tasks.create_task(self._client.walk(customer, limit=3, pages=1))
        if view := await self._place(intent, tries=1 if dice.random() < 0.1 else 6):
            self.recent.append(view)
            self.accepted.append(intent)
            tasks.create_task(self._regret(random.Random(f"{self._seed}/{number}/regret"), view))
            await self._look(dice, view)

    async def _shop_and_leave(self, number: int) -> None:
        """A new customer orders once. Reports of parcels, some of them repeated, then race that customer's erasure."""
        dice, customer = random.Random(f"{self._seed}/{number}"), f"leaver|{number}"
        self.customers.add(customer)
        if view := await self._place(self._intent(dice, 2 * number, customer, "only")):
            for _ in range(2):
                await self._pause(dice.uniform(0, self._linger_s))
                parcels = (self._client.ship(customer, view.id, f"JD{dice.randrange(3)}") for _ in range(2))
                await asyncio.gather(*parcels, *(self._client.erase(customer) for _ in range(dice.randrange(2))))
                await self._client.read(customer, view.id)

    async def _shop_in_tabs(self, number: int) -> None:
        """A new customer orders in two tabs at once, and may have only one of the orders."""
        dice, customer = random.Random(f"{self._seed}/{number}"), f"tabs|{number}"
        self.customers.add(customer)
        claims = [{"name": "sale", "quantity": 2, "limit": 3, "until": "2999-01-01T00:00:00Z"}]
        tabs = [self._intent(dice, 2 * number + tab, customer, f"tab-{tab}", claims=claims) for tab in range(2)]
        await asyncio.gather(*map(self._place, tabs))

    async def _shop_and_wait(self, number: int) -> None:
        """A new customer's order waits before one of its steps. Passes and a cancellation race its timeout."""
        dice, customer = random.Random(f"{self._seed}/{number}"), f"waiter|{number}"
        self.customers.add(customer)
        before, then = dice.choice(("payment", "stock", "shipping", "confirm")), dice.choice(("pass", "cancel"))
        wait_s = self.long_wait_s if self.long_wait_s and dice.random() < 0.2 else WAIT_S
        waits = [{"name": "review", "before": before, "timeout": f"{wait_s}s", "then": then}]
        intent = self._intent(dice, 2 * number, customer, "only", waits=waits)
        if view := await self._place(intent):
            self.accepted.append(intent)
            await self._pause(dice.uniform(0, 1.5 * wait_s))
            passes = (self._client.pass_wait(customer, view.id, "review") for _ in range(dice.randrange(3)))
            await asyncio.gather(*passes, *([self._client.cancel(customer, view.id)] if dice.random() < 0.2 else []))
            await self._follow(view)
            if dice.random() < 0.1:
                await self._client.erase(customer)
                await self._client.read(customer, view.id)

    async def _shop_and_be_challenged(self, number: int) -> None:
        """A new customer passes, fails or abandons a challenge. Wakes, true or false, race its timeout."""
        dice, customer = random.Random(f"{self._seed}/{number}"), f"guest|{number}"
        self.customers.add(customer)
        token = f"tok_challenge{dice.choice(('', '_pass', '_pass', '_fail'))}_{2 * number}"
        payment = {"interactive": True, "timeout": f"{WAIT_S}s"}
        intent = self._intent(dice, 2 * number, customer, "only", payment=payment, payment_token=token)
        if view := await self._place(intent):
            for _ in range(dice.randrange(3)):
                await self._pause(dice.uniform(0, WAIT_S))
                await self._client.wake(customer, view.id)
            if dice.random() < 0.1:
                await self._client.cancel(customer, view.id)
            await self._follow(view)

    async def _shop_and_amend(self, number: int) -> None:
        """A new customer takes fewer goods, in a grace period or after a shortage. That races the wait's timeout."""
        dice, customer = random.Random(f"{self._seed}/{number}"), f"amender|{number}"
        self.customers.add(customer)
        name, scarce = dice.choice((("grace", "SCARCE-3"), ("shortage", "SCARCE-0")))
        terms = {"timeout": f"{WAIT_S}s"}
        fields = {
            "lines": [{"sku": sku, "quantity": 2, "unit_price": 500} for sku in ("SKU-0", scarce)],
            "adjustments": [{"kind": "tax", "amount": 160}],
            "payment_token": f"tok_ok_{2 * number}",
        }
        if name == "grace":
            fields["waits"] = [terms | {"name": name, "before": "shipping", "then": "pass"}]
        else:
            fields["on_shortage"] = terms
        amendment = {"quantities": [1, int(name == "grace")], "adjustments": [{"kind": "tax", "amount": 40}]}
        if dice.random() < 0.5:
            line1 = f"{2 * number} Low Street"
            amendment["ship_to"] = {"name": "Mover", "line1": line1, "city": "Shelbyville", "country": "US"}
        intent = self._intent(dice, 2 * number, customer, "only", amendment, **fields)
        if view := await self._place(intent):
            for _ in range(dice.randrange(4)):
                await self._pause(dice.uniform(0, WAIT_S))
                await self._client.amend(intent, view.id, name)
            await self._place(intent)
            await self._follow(view)

    async def await_refunds(self, limit_s: float) -> None:
        """The cluster's counts don't show a pending refund, so this reads the orders that may have one."""
        deadline = time.monotonic() + limit_s
        for order in dict.fromkeys(refund[:2] for refund in self.refunds):
            while time.monotonic() < deadline:
                views = (await self._client.read(*order)).views
                if not any(refund.status == "pending" for view in views for refund in view.refunds):
                    break
                await asyncio.sleep(0.5)

    async def _regret(self, dice: random.Random, view: View) -> None:
        """Some cancel at once. Others later race requests for their money, under one key and under several."""
        if (regret := dice.random()) < 0.03:
            await self._pause(dice.uniform(0, 0.3))
            await self._client.cancel(view.customer, view.id)
        elif regret < 0.08:
            await self._pause(dice.uniform(0, self._linger_s))
            amounts = {"part": view.total // 3 + 1, "most": 2 * view.total // 3 + 1, "rest": None}
            asked = [(view.customer, view.id, *each) for each in dice.choices([*amounts.items()], k=3)]
            self.refunds += asked
            await asyncio.gather(*(self._client.refund(*each) for each in asked))

    async def _place(self, intent: Intent, respelled: bool = False, delay_s: float = 0, tries: int = 6) -> View | None:
        if delay_s:
            await self._pause(delay_s)
        for attempt in range(tries):
            call = await self._client.place(intent, respelled)
            if call.views:
                return call.views[0]
            if call.code not in UNDECIDED:
                break
            await self._pause(0.05 * 2**attempt)
        return None

    async def _look(self, dice: random.Random, view: View) -> None:
        habit = dice.random()
        if habit < 0.15:
            await self._client.walk(view.customer, limit=3, pages=1)
        elif habit < 0.17:
            await self._client.walk(view.customer, limit=dice.choice((1, 2, 7)), pages=6)
        elif habit < 0.18:
            await self._client.read(f"{view.customer}0", view.id, kind="foreign")
            await self._client.read_as(f"{view.customer}0", view)
        elif habit < 0.30:
            await self._follow(view)
        else:
            await self._client.read(view.customer, view.id)
        if dice.random() < 0.4:
            await self._pause(dice.uniform(0, self._linger_s))
            if not self.closed.is_set():
                await self._client.read(view.customer, view.id)

    async def _follow(self, view: View) -> None:
        """Each change is read again at once through another node, which is when a stale answer would show."""
        for _ in range(8):
            if view.status in FINAL or self.closed.is_set():
                return
            if views := (await self._client.wait(view, wait_s=2)).views:
                view = views[0]
                await self._client.read(view.customer, view.id)

    async def _pause(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        while (left_s := until - time.monotonic()) > 0 and not self.closed.is_set():
            await asyncio.sleep(min(left_s, 2))

    def _intent(
        self,
        dice: random.Random,
        number: int,
        customer: str,
        key: str,
        amendment: dict[str, Any] | None = None,
        **fields: Any,
    ) -> Intent:
        skus = [f"SKU-{sku}" for sku in dice.sample(range(500), dice.choice((1, 1, 2, 2, 3, 8)))]
        if dice.random() < 0.15:
            skus.append(dice.choice(list(SCARCE_STOCK)))
        token = dice.choices(("tok_ok", "tok_decline", JINXED_TOKEN), (90, 8, 2))[0]
        token = "tok_norefund" if token == "tok_ok" and number % 11 == 0 else token
        body = {
            "lines": [
                {"sku": sku, "quantity": dice.randint(1, 3), "unit_price": dice.randint(1, 9999)} for sku in skus
            ],
            "currency": dice.choice(("USD", "EUR", "JPY")),
            "payment_token": f"{token}_{number}",
            "ship_to": {
                "name": dice.choice(NAMES),
                "line1": f"{number} High Street",
                "city": "Springfield",
                "postal_code": "00000" if dice.random() < 0.04 else "12345",
                "country": "US",
            },
        }
        if number % 3 == 0:
            _add_details(body, number)
        intent = Intent(number, customer, key, body | fields, amendment)
        self._recorder.add(intent)
        return intent


def _add_details(body: dict[str, Any], number: int) -> None:
    """What a marketplace sends besides. One such order in seven is free, and most of those have no token."""
    body["metadata"] = {"note": f"{NAMES[number % len(NAMES)]}\n", "cart": f"cart {number}"}
    body["lines"][0]["metadata"] = {"seller": f"seller {number % 50}"}
    body["ship_to"] |= {"phone": "+1 555 0100", "email": "ada@example.com"}
    if body["ship_to"]["postal_code"] != "00000":
        del body["ship_to"]["postal_code"]
    body["adjustments"] = [{"kind": "shipping", "amount": 499}, {"kind": "tax", "amount": 80, "label": "VAT"}]
    if number % 7 == 0:
        body["adjustments"].append({"kind": "discount", "amount": -total(body)})
        if number % 5:
            del body["payment_token"]
