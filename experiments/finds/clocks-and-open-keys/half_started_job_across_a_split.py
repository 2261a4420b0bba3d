#!/usr/bin/env python3
"""A shard misses the start of a bulk cancellation, and is then split. The repeat must cancel the earlier orders, leave later ones, and count right."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

os.environ["FIRST_PORT"] = os.environ.get("PORT", "16000")
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from rig import *


def story(c):
    def statuses(orders):
        return dict(collections.Counter(c.read(order)[1].get("status") for order in orders))

    def stick(name):
        orders = [c.accepted("%s-%d" % (name, number), "basket") for number in range(40)]
        until(lambda: statuses(orders) == {"stuck": 40}, 120, "the orders to get stuck")
        return orders

    c.begin()
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    before = stick("early")
    shards = [shard["nodes"] for shard in c.insist("GET", "/v1/topology")[1]["shards"]]
    away = shards[0][:2]
    slow = next(nodes[0] for nodes in shards if nodes[0] not in away and not set(away) <= set(nodes))
    via = next(node for node in range(5) if node not in away + [slow])
    c.processes[slow].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(c.ask, "POST", "/v1/cancellations", {}, "job", via)
        time.sleep(0.3)
        c.kill(*away)
        c.processes[slow].send_signal(signal.SIGCONT)
    if "may be running on the others only" not in str(first.result()):
        raise SetupFailed("no shard missed only the start: %s" % (first.result(),))
    c.start(*away)
    c.ready(*range(5))
    if not CONTROL:
        until(lambda: c.insist("POST", "/v1/shards/split", {"to": 10})[0] // 100 == 2, 60, "the split to begin")
        until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 10, 180, "the split")
    later = stick("late")
    say("before the repeat:", statuses(before), c.insist("POST", "/v1/cancellations", {}, "job"))
    job = until(lambda: (job := c.insist("GET", "/v1/cancellations")[1]["jobs"][0])["state"] == "finished" and job, 60, "the job")
    say(job)
    if (statuses(before), statuses(later), job["matched"], job["done"]) != ({"cancelled": 40}, {"stuck": 40}, 40, 40):
        return "the earlier orders are %s, the later ones %s, and the job is %s" % (statuses(before), statuses(later), job)


main(story, founders=5, shards=5, retry_budget="2s")
