#!/usr/bin/env python3
"""Two mugs are refunded one at a time. The second refund fails, and is made again with its line. The bank then sends the first back, and a retry that
names it pays it. Nothing is owed. The nodes alone are restored to before the failures, and still nothing must be owed. With --control the backup has it all.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    order = two_mugs_and_a_teapot(rig, "ada")
    first = refund(rig, stripe, order, mugs(1))
    moment = backed_up()
    second = refund(rig, stripe, order, mugs(1), fails=True)
    refund(rig, stripe, order, mugs(1))
    stripe.end_refund(at_stripe(stripe, first), "failed")
    until(lambda: first in owed(rig, order), "the first refund to come back")
    refund(rig, stripe, order, {"amount": 1000, "retry_of": [first]})
    print("Before the restore the order owes", owed(rig, order), "and Stripe has paid back", paid_back(stripe, order))
    later = backed_up()
    rig.restore_node(later if CONTROL else moment, 1)
    print("After it the order owes", owed(rig, order))
    print("A retry of the second refund gets", refund(rig, stripe, order, {"amount": 1000, "retry_of": [second]}))
    return paid_back(stripe, order) > 2000, f"Stripe has paid back {paid_back(stripe, order)} for two mugs of 1000"


main(story)
