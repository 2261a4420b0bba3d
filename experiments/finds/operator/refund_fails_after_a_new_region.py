#!/usr/bin/env python3
"""C4, L1: once a payment region is added by the manual, no earlier order of a customer who has changed region can be refunded.

With --control the cluster takes the same steps, and keeps its one region.
"""
from rig import *


def story(c):
    c.begin()
    orders = c.charged([c.accepted("a%d" % n, "k") for n in range(10)])
    c.change_regions("payment", *((0,) if CONTROL else (0, 1)))
    answers = [c.insist("POST", c.path(order["customer"], order["id"]) + "/refunds", {"amount": 500}, "refund")[0] for order in orders]
    states = lambda: collections.Counter(refund["status"] for order in orders for refund in c.read(order)[1]["refunds"])
    until(lambda: not states()["pending"], 20)
    say("Answers:", answers, "Refunds:", dict(states()), "Payment said:", {call.get("result") for call in c.ledger() if call["operation"] == "refund"})
    if states()["refunded"] < len(orders):
        return "%d of 10 charged orders can't be refunded" % (len(orders) - states()["refunded"])


main(story)
