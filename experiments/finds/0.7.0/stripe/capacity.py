#!/usr/bin/env python3
"""Stripe takes 20 requests a second, and a sale of 400 orders queues for it. Meanwhile shoppers end challenges and give further cards, holds are renewed,
and failed refunds are tried again. Stripe is never down, so no order may be stuck or rejected, and each refund is paid once.
"""
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fake_stripe import error
from shop import *


def story(rig):
    stripe = start(rig, "--retry-budget", "20s")
    each = lambda work, items: list(ThreadPoolExecutor(10).map(work, items))
    checkout = {"payment": {"interactive": True, "timeout": "10m", "tries": 3}}
    review = {"waits": [{"name": "review", "before": "confirm", "timeout": "150s", "then": "pass"}]}
    sold = each(lambda number: two_mugs_and_a_teapot(rig, f"sold-{number}"), range(15))
    stripe.refund_status = lambda: "pending"
    failed = [rig.change(order, "/refunds", mugs(1), "first")[1]["id"] for order in sold]
    for one in failed:
        stripe.end_refund(until(lambda: at_stripe(stripe, one), "a refund"), "failed")
    until(lambda: all(owed(rig, order) for order in sold), "the failures")
    stripe.refund_status = lambda: "succeeded"
    renewed = each(lambda number: rig.place(f"waits-{number}", basket("cus_1/pm_ok_life70_") | review), range(15))
    began = time.time()
    challenged = each(lambda number: rig.place(f"shopper-{number}", basket("cus_1/pm_3ds") | checkout), range(30))
    until(lambda: all(rig.read(order).get("waits") for order in challenged), "the challenges")
    time.sleep(max(0, began + 35 - time.time()))
    served = Counter()

    def limit(*_):
        served[int(time.time() * 4)] += 1
        return error(429, code="rate_limit") if served[int(time.time() * 4)] > 5 and not CONTROL else None
    stripe.fault = limit
    sale = each(lambda number: rig.place(f"sale-{number}", basket("cus_1/pm_ok")), range(400))
    took = {}

    def timed(name, order, test):
        start = time.time()
        within(300, lambda: test(rig.read(order)) or rig.read(order)["status"] == "stuck", 1)
        took.setdefault(name, []).append(round(time.time() - start))

    def shopper(number, order):
        stripe.end_challenge(rig.read(order)["payment_reference"], number % 2)
        rig.change(order, "/waits/payment/wake")
        if not number % 2:
            timed("failed challenge", order, lambda now: now["waits"][0]["needs"] == "payment_token")
            call("POST", rig.path(order) + "/waits/payment/pass", {"payment_token": "cus_1/pm_ok"}, STOREFRONT, {"Idempotency-Key": "card"})
        timed("challenge" if number % 2 else "card", order, lambda now: now["step"] != "payment")

    def clerk(order, one):
        rig.change(order, "/refunds", {"amount": 1000, "retry_of": [one]}, "retry")
        timed("retry", order, lambda now: now["amount_refunded"])
    threads = [threading.Thread(target=shopper, args=pair) for pair in enumerate(challenged)]
    threads += [threading.Thread(target=clerk, args=pair) for pair in zip(sold, failed)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    print(took)
    orders = sold + renewed + challenged + sale
    within(240, lambda: all(now["charge"] == "charged" or now["status"] in ("stuck", "rejected") for now in map(rig.read, orders)), 8)
    tally = Counter((now["customer"].split("-")[0], now["status"], now["reason"], now["charge"], paid_back(stripe, now) if now["customer"][:4] == "sold" else 0)
                    for now in map(rig.read, orders))
    print(tally, stripe.counts, stripe.doubles, [len(stripe.of(order)) for order in renewed], sep="\n")
    print(Counter(letter["error"][:150] for letter in call("GET", rig.nodes[0] + "/v1/dead-letters", key=OPERATOR)[1]["dead_letters"]))
    wrong = sum(count for (kind, _, _, charge, back), count in tally.items() if charge != "charged" or back != 1000 * (kind == "sold"))
    return bool(wrong or stripe.doubles), f"{wrong} of {len(orders)} orders are not charged and refunded as they should be"


main(story)
