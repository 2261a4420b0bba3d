#!/usr/bin/env python3
"""Stripe turns down three in ten of the requests for 60 new holds with 429, and each order's first four confirmations. Every such
confirmation leaves an intent behind, and a later try must not grow with them. --control turns down nothing."""
import random
from collections import Counter
from account import *


def story(rig):
    stripe, _ = begin(rig)
    chance, confirmations = random.Random(1), Counter()

    def limit(step, intent):
        if step == "confirm":
            confirmations[intent["customer"]] += 1
        early = step == "confirm" and confirmations[intent["customer"]] <= 4
        return error(429, code="rate_limit") if not CONTROL and (early or step != "capture" and chance.random() < 0.3) else None

    stripe.fault, began = limit, time.time()
    orders = [rig.place(f"c{n}", basket(f"cus_{n + 1}/pm_1")) for n in range(60)]
    left = uncharged(rig, orders, 240)
    reads = stripe.counts["read", 200] + stripe.counts["read", 429]
    return reads > len(orders), f"{len(left)} of 60 orders are uncharged after {time.time() - began:.0f} s and {reads} reads: {dict(stripe.counts)}"


main(story)
