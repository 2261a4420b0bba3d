"""The adapter's rig, with a Stripe that pages each customer's list and has a search."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
from fake_stripe import FakeStripe, error
from rig import *


class Stripe(FakeStripe):
    def __init__(self):
        super().__init__(PORT + 13)

    def execute(self, step, intent, given):
        newest = (each | {"latest_charge": None} for each in reversed(self.intents.values()))
        if "query" in given:
            found = [each for each in newest if given["query"].endswith(f":'{each['metadata'].get('larkspur_order')}'")]
            return 200, {"object": "search_result", "data": found, "has_more": False}
        if step == "list":
            own = [each for each in newest if each["customer"] == given.get("customer")]
            start = next((at + 1 for at, each in enumerate(own) if each["id"] == given.get("starting_after")), 0)
            end = start + int(given["limit"])
            return 200, {"object": "list", "data": own[start:end], "has_more": end < len(own)}
        return super().execute(step, intent, given)


def begin(rig, *options):
    stripe = Stripe()
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, *options, shards=1)
    first = rig.place("first", basket("cus_0/pm_1"))
    until(lambda: rig.read(first)["charge"] == "charged", "a charge")
    return stripe, first


def uncharged(rig, orders, seconds):
    def left():
        return [order for order in orders if rig.read(order)["charge"] != "charged"]
    within(seconds, lambda: not left(), pause=1)
    return left()
