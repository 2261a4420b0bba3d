#!/usr/bin/env python3
"""Stripe makes a capture, its answer is lost, and it then answers writes with 503 for some minutes, while reads work.
The adapter reads `succeeded`, so the order must read charged. With --control only the answer is lost."""
from fake_stripe import FakeStripe, error
from parts import operate
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    stripe.fault = lambda step, intent: None if step != "capture" else "lose" if intent["status"] != "succeeded" else None if CONTROL else error(503)
    order = rig.place("ada", basket("cus_1/pm_good"))
    within(400, lambda: rig.read(order)["charge"] in ("charged", "failed") or "1 dead letter" in operate(rig, "status")[1], 15)
    seen = rig.read(order)
    print(seen, operate(rig, "status")[1], call("GET", rig.nodes[0] + "/v1/dead-letters", key=OPERATOR), stripe.counts, sep="\n", flush=True)
    at_stripe = [hold["status"] for hold in stripe.holds_of(order)]
    stripe.fault = lambda *_: None
    print(call("POST", rig.path(order) + "/replay", {"payment_token": "cus_1/pm_other"}, OPERATOR))
    within(25, lambda: rig.read(order)["charge"] == "charged")
    return seen["charge"] != "charged", (f"the order read charge: {seen['charge']} while Stripe's reads showed {at_stripe}. After a replay: "
                                         f"{rig.read(order)['charge']}, {[hold['status'] for hold in stripe.holds_of(order)]}")


main(story)
