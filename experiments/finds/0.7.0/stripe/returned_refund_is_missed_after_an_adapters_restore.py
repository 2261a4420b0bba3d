#!/usr/bin/env python3
"""The adapter's database is dumped. Two refunds then come back, a minute apart, and the nodes hear of both. The dump is restored as the runbook says.
A third refund that comes back after the recovery must read `failed` within about a minute. With --control the dump is taken just before the restore.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    orders = [two_mugs_and_a_teapot(rig, name) for name in ("ada", "bo", "cy")]
    paid = [refund(rig, stripe, order, mugs(1)) for order in orders]

    def comes_back(number, seconds):
        stripe.end_refund(at_stripe(stripe, paid[number]), "failed")
        began = time.monotonic()
        heard = within(seconds, lambda: status_of(rig, orders[number], paid[number]) == "failed", 1)
        print(f"Refund {number} reads {status_of(rig, orders[number], paid[number])} after {time.monotonic() - began:.0f} s")
        return heard
    rig.dump_adapter()
    until(lambda: comes_back(0, 120) and comes_back(1, 120), "the first two", 0)
    print("Rows:", rig.sql("SELECT id FROM returned_refunds ORDER BY id").split())
    if CONTROL:
        rig.dump_adapter()
    print(rig.restore_adapter())
    heard = comes_back(2, int(os.environ.get("PATIENCE", "200")))
    print("Rows:", rig.sql("SELECT id FROM returned_refunds ORDER BY id").split())
    print("Its retry gets", refund(rig, stripe, orders[2], {"amount": 1000, "retry_of": [paid[2]]}))
    print(rig.command("status"))
    return not heard, f"the third refund reads {status_of(rig, orders[2], paid[2])}"


main(story)
