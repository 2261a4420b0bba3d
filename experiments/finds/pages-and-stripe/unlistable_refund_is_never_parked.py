#!/usr/bin/env python3
"""A restricted Stripe key has no permission for refunds, so both listing and making them get 403. All else works, and the shop sells
10 orders a second. The refund must be parked after five minutes. With --control the key may list refunds, and only can't make them."""
from common import *


def story(rig):
    stripe = with_stripe(rig)
    stripe.fault = lambda step, _: error(403) if step == "refund" or (step == "refunds" and not CONTROL) else None
    order = rig.place("ada", basket("cus_a/pm_a"))
    until(lambda: rig.read(order)["charge"] == "charged", "the capture")
    until(lambda: refund(rig, order, "r", 500)[0] == 202, "the refund's 202")
    began, count = time.monotonic(), 0
    while time.monotonic() - began < 480 and not letters(rig):
        while count < 10 * (time.monotonic() - began):
            rig.place(f"c{(count := count + 1)}", basket("cus_a/pm_a"))
        time.sleep(0.5)
    print(operate(rig, "status")[1], brief(rig.read(order)), letters(rig), stripe.counts, ask(rig, "/v1/cluster")["nodes"][0]["gates"], sep="\n")
    return not letters(rig), f"{len(letters(rig))} dead letters after {time.monotonic() - began:.0f} s"


main(story)
