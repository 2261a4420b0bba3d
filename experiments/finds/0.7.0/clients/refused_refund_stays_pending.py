#!/usr/bin/env python3
"""Stripe turns a refund of less than half the charge down, as it does for a disputed charge. It answers the adapter's next request, which
lists the refunds, with one 429. The refund must come to read `failed`.

With --database PostgreSQL restarts at that moment instead. With --letter it also waits for the dead letter, and replays it.
With --control nothing follows the refusal.
"""
import threading

from fake_stripe import FakeStripe, error
from rig import *


def story(rig):
    stripe, refusals, faults = FakeStripe(PORT + 13), [], []

    def fault(step, _):
        if step == "refund":
            refusals.append(step)
            return error(400, code="charge_disputed")
        if step == "refunds" and refusals and not faults and not CONTROL:
            faults.append(step)
            if "--database" not in sys.argv:
                return error(429, code="rate_limit")
            rig.kill("postgres", signal.SIGINT)
            threading.Timer(7, rig.start_again, ["postgres"]).start()
    stripe.fault = fault
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    order = rig.place("ada", basket("cus_1/pm_ok", 3000))
    until(lambda: rig.read(order)["charge"] == "charged", "the charge")
    print("The refund gets", rig.change(order, "/refunds", {"amount": 500}, "refund-1")[0])
    status = lambda: rig.read(order)["refunds"][0]["status"]
    within(60, lambda: status() != "pending")
    if "--letter" in sys.argv and status() == "pending":
        until(lambda: rig.letters(order), "the dead letter", 420)
        print([letter["error"] for letter in rig.letters(order)], rig.replay(order))
        within(30, lambda: status() != "pending")
        print("A dismissal gets", call("POST", rig.path(order) + "/dismiss", key=OPERATOR))
        print("An erasure gets", call("POST", rig.nodes[0] + "/v1/customers/ada/erase", key=OPERATOR))
    print("The adapter's log ends with:", rig.log("adapter").strip().splitlines()[-1])
    return status() != "failed", f"Stripe has turned the refund down ({len(refusals)} requests, {len(stripe.refunds)} refunds), and it reads {status()}"


main(story)
