#!/usr/bin/env python3
"""Small refunds through Stripe, for 40 s of one fault. `adapter`: the adapter is killed. `database`: PostgreSQL's commits lose their answers.
`brownout`: a proxy answers 503 to refunds for 5 s. The bug shows if a refund is paid twice, or the manual's steps leave one pending."""
import random
import sys
import threading
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from fake_stripe import FakeStripe, error
from parts import Proxy, disagreements, operate, refund
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    database = Proxy(PORT + 20, PORT + 12)
    rig.adapter(stripe, database_port=PORT + 20)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    orders = [rig.place(f"c{n}", basket("cus_1/pm_good")) for n in range(150)]
    until(lambda: all(rig.read(order)["charge"] == "charged" for order in orders), "the charges")
    stripe.delay = lambda step, intent: random.uniform(0.02, 0.3)
    end = time.time() + 40

    def refunder():
        while time.time() < end:
            refund(rig, random.choice(orders), str(random.random()), 10)
            time.sleep(0.4)

    threads = [threading.Thread(target=refunder) for _ in range(10)]
    for thread in threads:
        thread.start()
    if "database" in sys.argv:
        database.fault = lambda data: (b"COMMIT\0" in data or data[:1] == b"B" and len(data) < 50) and random.random() < 0.01 and "after" or None
    if "brownout" in sys.argv:
        stripe.fault = lambda step, intent: error(503) if step == "refund" and 30 < end - time.time() < 35 else None
    while "adapter" in sys.argv and time.time() < end:
        time.sleep(random.uniform(2, 4))
        rig.kill("adapter")
        rig.start_again("adapter")
        until(lambda: listening(PORT + 10), "the adapter")
    for thread in threads:
        thread.join()
    database.fault = lambda data: None

    def pending():
        return [(now, each) for now in map(rig.read, orders) for each in now.get("refunds", []) if each["status"] == "pending"]

    within(90, lambda: not pending(), 3)
    left = pending()
    began, fresh = time.time(), rig.place("fresh", basket("cus_1/pm_good"))
    until(lambda: rig.read(fresh)["charge"] == "charged", "another order")
    until(lambda: refund(rig, fresh, "r", 10)[0] == 202 and rig.read(fresh)["amount_refunded"], "another order's refund")
    print(f"{len(stripe.refunds)} paid and {len(left)} pending; another order and its refund took {time.time() - began:.1f} s", flush=True)
    if left and "--parked" in sys.argv:
        time.sleep(300)
        print(operate(rig, "dead-letters", "list")[1][:900])
    for order, each in left:
        stripe.serve("POST", "/v1/refunds", {}, f"payment_intent={order['payment_reference']}&amount=10&metadata[larkspur_refund]={each['id']}")
    for order, _ in left:
        call("POST", rig.path(order) + "/replay", key=OPERATOR)
    within(100, lambda: not pending(), 3)
    twice = sum(count > 1 for count in Counter((r["payment_intent"], r["metadata"]["larkspur_refund"]) for r in stripe.refunds).values())
    wrong = Counter(flaw for order in orders for flaw in disagreements(stripe, rig.read(order)))
    return twice or wrong, f"of {len(stripe.refunds)} refunds {len(left)} were made by hand and {twice} twice; flaws: {dict(wrong)}"


main(story)
