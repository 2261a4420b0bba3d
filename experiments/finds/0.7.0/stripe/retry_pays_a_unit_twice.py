#!/usr/bin/env python3
"""Two mugs are sold. The refund of one fails. When the other comes back too, one refund names both mugs, and is paid. The order has no room for the
failed refund's mug, so nothing is owed, and its retry must be refused. With --control the two mugs are refunded one at a time.

With --in-parts the refund of both mugs fails, and is paid in two retries. The first fails, and frees both mugs although the second has paid for one.
With --in-parts --control each of those retries names its mug.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    order = two_mugs_and_a_teapot(rig, "ada")
    if "--in-parts" in sys.argv:
        failed = refund(rig, stripe, order, mugs(2), fails=True)
        retry = (mugs(1) if CONTROL else {"amount": 1000}) | {"retry_of": [failed]}
        second = refund(rig, stripe, order, retry, fails=True)
        refund(rig, stripe, order, retry)
        print("Both mugs get", refund(rig, stripe, order, mugs(2)))
    else:
        failed = refund(rig, stripe, order, mugs(1), fails=True)
        for count in (1, 1) if CONTROL else (2,):
            refund(rig, stripe, order, mugs(count))
        print("The order owes", owed(rig, order))
        print("The list has", call("GET", rig.nodes[0] + "/v1/refunds?status=failed", key=OPERATOR)[1])
        print("The retry with its line gets", refund(rig, stripe, order, mugs(1) | {"retry_of": [failed]}))
        print("The manual's retry gets", refund(rig, stripe, order, {"amount": 1000, "retry_of": [failed]}))
    print([(each["amount"], each["status"], each.get("lines")) for each in rig.read(order)["refunds"]])
    return paid_back(stripe, order) > 2000, f"Stripe has paid back {paid_back(stripe, order)} for two mugs of 1000"


main(story)
