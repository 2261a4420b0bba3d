#!/usr/bin/env python3
"""One large archived order is asked for in a loop, in several ways. Other customers' archived orders must be readable and refundable."""
import threading
from collections import Counter
from common import *


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    (rig.dir / "archive").mkdir()
    rig.cluster(1, "--archive", rig.dir / "archive", "--archive-after", "1s")
    large = rig.place("busy", basket() | {"lines": [{"sku": f"S{n}", "quantity": 1, "unit_price": 5, "metadata": {"note": "x" * 180}} for n in range(1000)]})
    others = [rig.place(f"c{n}") for n in range(90)]
    time.sleep(40)
    print(*[line for line in call("GET", rig.nodes[0] + "/metrics")[1].splitlines() if line.startswith("larkspur_archive_orders_total")])
    failed = 0
    for way, request in {"cancel": ("POST", rig.path(large) + "/cancel", None), "by id": ("GET", f"{rig.nodes[0]}/v1/orders/{large['id']}", None),
                         "list": ("GET", f"{rig.nodes[0]}/v1/customers/busy/orders", None)}.items():
        stop, own, theirs = threading.Event(), Counter(), Counter()

        def repeat(request=request, stop=stop, own=own):
            while not stop.wait(0.01):
                own[call(*request, STOREFRONT)[0]] += 1

        for _ in range(3):
            threading.Thread(target=repeat, daemon=True).start()
        time.sleep(4)
        for order in [others.pop() for _ in range(30)]:
            theirs[call("GET", f"{rig.nodes[0]}/v1/orders/{order['id']}", key=STOREFRONT)[0]] += 1
            theirs[refund(rig, order, "r", 5)[0]] += 1
            time.sleep(0.1)
        stop.set()
        print(way, own, theirs)
        failed += theirs[503]
    return failed > 3, f"{failed} of the others' 180 requests got 503"


main(story)
