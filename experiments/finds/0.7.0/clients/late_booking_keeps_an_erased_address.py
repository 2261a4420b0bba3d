#!/usr/bin/env python3
"""The warehouse takes 28 s to check the address of one booking. The nodes close that key, and book and dispatch under the next.
The customer is erased. The library must then keep no address of the order. With --control the check takes 2 s."""
from fake_warehouse import FakeWarehouse
from rig import *


def story(rig):
    warehouse, began = FakeWarehouse(PORT + 14), []

    def delay(verb, _):
        if verb == "draft" and warehouse.jobs and not began:  # The first draft is the reservation's.
            began.append(time.time())
            return 2 if CONTROL else 28
        return 0
    warehouse.delay = delay
    rig.postgres()
    warehouse.adapter(rig, f"127.0.0.1:{PORT + 12}/postgres?user=adapter")
    rig.simulator("payment")
    rig.cluster(1, "--warehouse-key", PROVIDER, shards=1)
    order = rig.place("ada")
    until(lambda: rig.read(order)["tracking_number"], "the dispatch")
    until(lambda: call("POST", rig.nodes[0] + "/v1/customers/ada/erase", key=OPERATOR)[0] == 202, "the erasure")
    print(f"The erasure got 202, {time.time() - began[0]:.0f} s after the check began")
    time.sleep(max(0, began[0] + 45 - time.time()))
    print("A second erasure gets", call("POST", rig.nodes[0] + "/v1/customers/ada/erase", key=OPERATOR)[0])
    time.sleep(3)
    kept = rig.sql("SELECT key, body::json -> 'dispatch_to' FROM jobs").strip()
    return bool(kept), "the table jobs has " + (kept or "no row")


main(story)
