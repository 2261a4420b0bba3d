#!/usr/bin/env python3
"""COUNT orders wait with their holds. Only the warehouse's adapter loses its fences, and `recover` runs while Stripe takes 100 requests a
second, each of 0.2 s. It prints how long the shard was closed, and what Stripe was asked. It measures, and has no verdict.
"""
import threading
from concurrent.futures import ThreadPoolExecutor

from fake_stripe import FakeStripe, error
from rig import *

COUNT = int(os.environ.get("COUNT", 1000))


def story(rig):
    stripe, recent, lock = FakeStripe(PORT + 13), [], threading.Lock()
    rig.postgres("-c", "fsync=off")
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    content = basket("cus_1/pm_1") | {"waits": [{"name": "preorder", "before": "stock", "timeout": "2d", "then": "cancel"}]}

    def waiting(number):
        order = rig.place(f"c{number}", content)
        until(lambda: rig.read(order)["waits"][0]["state"] == "open", "the wait")
        return order
    orders = list(ThreadPoolExecutor(30).map(waiting, range(COUNT)))
    print("To place them:", dict(stripe.counts))

    def limit(*_):
        with lock:
            recent[:] = [at for at in recent if at > time.monotonic() - 1]
            if len(recent) >= 100:
                return error(429, code="rate_limit")
            recent.append(time.monotonic())
    stripe.fault, stripe.delay = limit, lambda *_: 0.2
    assert call("DELETE", rig.warehouse + "/sim/fences")[0] < 300
    until(lambda: "lost the fence" in rig.command("status"), "the nodes to miss their fence")
    stripe.counts.clear()
    start = time.monotonic()
    print(rig.command("recover")[:400])
    took = time.monotonic() - start
    still = sum(rig.read(order)["status"] == "pending" for order in orders)
    return False, f"recover took {took:.0f} s, asked Stripe {dict(stripe.counts)}, and {still} of {COUNT} orders still wait"


main(story)
