#!/usr/bin/env python3
"""Payment has changed to another provider, with no order open. The former one then hangs, and earlier orders are refunded.
New orders don't need it, so each must be charged within 10 s. With --refuse it answers 503 to refunds instead. With --control it stays healthy."""
from concurrent.futures import ThreadPoolExecutor

from rig import *

EARLIER = int(os.environ.get("EARLIER", "1500"))


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    former, pool = rig.payment, ThreadPoolExecutor(100)
    rig.start("new", LARKSPUR, "simulate", "payment", "--port", PORT + 20, "--data-dir", rig.dir / "new")
    rig.cluster(1, shards=2)
    orders = list(pool.map(lambda number: rig.place(f"earlier-{number}"), range(EARLIER)))
    until(lambda: all(now["charge"] == "charged" and not now.get("awaits_dispatch") for now in pool.map(rig.read, orders)), "all orders to finish")
    rig.kill("node-0", signal.SIGTERM)
    rig.payment = f"http://127.0.0.1:{PORT + 20},former:{former}"
    rig.node(0, shards=2)
    rig.ready()
    rig.command("recover", check=True)
    if not CONTROL:
        call("PUT", former + "/sim/faults", [{"fault": "refuse", "operation": "refund"} if "--refuse" in sys.argv else {"fault": "hang"}])
    refunds = [pool.submit(rig.refund, order, {}) for order in orders]

    def follow(number):
        time.sleep(number)
        order, began, reasons = rig.place(f"new-{number}"), time.time(), set()
        within(40, lambda: reasons.add((now := rig.read(order))["reason"]) or now["charge"] == "charged")
        took = time.time() - began
        status = rig.refund(order, {})[0]
        within(30, lambda: [refund["status"] for refund in rig.read(order)["refunds"]] != ["pending"])
        return round(took), round(time.time() - began - took), status, *(reasons - {None})
    results = list(ThreadPoolExecutor(30).map(follow, range(0, 50, 2)))
    print("Each new order's seconds until charged, then until refunded, the refund's first answer, and its reasons:", results)
    print(rig.command("status")[:900])
    slow = sum(result[0] > 10 for result in results)
    return slow > 0, f"{slow} of {len(results)} new orders took over 10 s"


main(story)
