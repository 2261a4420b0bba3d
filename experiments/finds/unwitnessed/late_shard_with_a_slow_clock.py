#!/usr/bin/env python3
"""A shard misses the start of a bulk cancellation, and the clocks are then set back. The repeat must leave later orders alone. It needs libfaketime."""
import glob
import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from rig import *


def stick(c, name):
    orders = [c.accepted("%s-%d" % (name, number), "basket") for number in range(30)]
    until(lambda: statuses(c, orders) == {"stuck": 30}, 90, "the orders to get stuck")
    return orders


def statuses(c, orders):
    return collections.Counter(c.read(order)[1].get("status") for order in orders)


def story(c):
    c.begin()
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    before = stick(c, "early")
    shards = [shard["nodes"] for shard in c.insist("GET", "/v1/topology")[1]["shards"]]
    away = shards[0][:2]
    slow = next(nodes[0] for nodes in shards if nodes[0] not in away and not set(away) <= set(nodes))
    via = next(node for node in range(5) if node not in away + [slow])

    # The start waits for the paused leader's answer, and meanwhile shard 0 loses its majority.
    c.processes[slow].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(c.ask, "POST", "/v1/cancellations", {}, "job", via)
        time.sleep(0.15)
        c.kill(*away)
        c.processes[slow].send_signal(signal.SIGCONT)
    if "may be running on the others only" not in str(first.result()):
        raise SetupFailed("no shard missed only the start: %s" % (first.result(),))

    c.kill()
    c.env.update({"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": "-10m",
                  "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"})
    c.start(*range(5))
    c.ready(*range(5))
    later = stick(c, "late")
    if c.insist("POST", "/v1/cancellations", {}, "job")[0] != 202:
        raise SetupFailed("the repeat was not accepted")
    until(lambda: c.insist("GET", "/v1/cancellations")[1]["jobs"][0]["state"] == "finished", 60, "the job")
    if (statuses(c, before), statuses(c, later)) != ({"cancelled": 30}, {"stuck": 30}):
        return "the earlier orders are %s, and the later ones %s" % (dict(statuses(c, before)), dict(statuses(c, later)))


main(story, founders=5, shards=5, retry_budget="2s")
