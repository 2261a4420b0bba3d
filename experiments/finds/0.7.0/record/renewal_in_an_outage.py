"""Times how long replays whose old hold can't be voided take to read stuck. With --control the replays need no void."""
from rig import *

BUDGET = 20


def story(c):
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 8})
    c.faults("payment" if CONTROL else "warehouse", {"fault": "refuse"})
    orders = [c.place("shopper-%d" % number) for number in range(40)]
    for order in orders:
        c.reach(order, lambda view: view["status"] == "stuck")
    for provider in SIMULATORS:
        c.faults(provider)
    time.sleep(15)
    c.faults("payment", {"fault": "refuse"})
    began, took = {}, {}
    for order in orders:
        c.insist("POST", c.path(order, "/replay"), key=uuid7(), operator=True)
        began[order["id"]] = time.time()
        time.sleep(.1)
    time.sleep(BUDGET + 30)
    for order in orders:
        view = c.read(order)
        took[order["id"]] = round(seconds([entry["at"] for entry in view["history"] if entry["outcome"] == "stuck"][-1]) - began[order["id"]], 1) if view["status"] == "stuck" else 999
    say(sorted(took.values()))
    return max(took.values()) > BUDGET + 5 and "an order read stuck after %s s" % max(took.values())


main(story, nodes=3, shards=3, retry_budget="%ds" % BUDGET, call_timeout="3s")
