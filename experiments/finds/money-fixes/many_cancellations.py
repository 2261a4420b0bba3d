#!/usr/bin/env python3
"""Orders are placed and cancelled for a minute, while the warehouse loses answers and nodes are frozen. A shard is split meanwhile, or with
--apart each step has its own group. With --bulk, 60,000 stuck orders are cancelled first. Nothing of a cancelled order may stay."""
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *

APART = "--apart" in sys.argv
WEIGHTS = {"authorized": ("hold", 1), "voided": ("hold", -1), "reserved": ("goods", 1), "released": ("goods", -1),
           "booked": ("parcel", 1), "unbooked": ("parcel", -1), "captured": ("charge", 1)}


def story(c):
    def backlog(*kinds):
        counts = c.insist("GET", "/v1/cluster")[1]["backlog"]
        return any(counts[kind] != 0 for kind in kinds)

    c.begin()
    if "--bulk" in sys.argv:
        c.operate("settings", "retry-budget=3s")
        c.faults("payment", {"fault": "refuse"})
        parallel(lambda n: c.accepted("bulk%d" % n, "k"), range(60000))
        until(lambda: not backlog("moving"), 120, "stuck orders")
        c.faults("payment")
        say("the bulk cancellation begins")
        c.operate("dead-letters", "cancel", "--all", "--yes", timeout=300)
        until(lambda: not backlog("moving", "finishing"), 120, "their undoing")
        say("it has ended")
        c.operate("settings", "retry-budget=15m")
    end, orders, cancelled = time.time() + 60, [], set()

    def shopper(_):
        while time.time() < end:
            order = c.accepted("c%d" % random.getrandbits(40), "k", seconds=90, payment_token=random.choice(["tok_1"] * 9 + ["tok_decline"]),
                               adjustments=[{"kind": "discount", "amount": random.choice([-1, -1, -3998])}])
            orders.append(order)
            time.sleep(random.choice([0, 0.02, 0.3]))
            if c.act("cancel", order, seconds=90)[0] == 202:
                cancelled.add(order["id"])

    c.faults("warehouse", {"fault": "lose_reply", "share": 0.05}, {"fault": "late", "operation": "reserve", "share": 0.1})
    shoppers = threading.Thread(target=parallel, args=(shopper, range(16)))
    shoppers.start()
    if not APART:
        time.sleep(5)
        say(c.operate("shards", "split", "--to", "4", check=False, timeout=30))
    while time.time() < end:
        frozen = [c.processes[node] for node in ((3, 4, 5) if APART else (random.choice((1, 2)),))]
        for number in signal.SIGSTOP, signal.SIGCONT:
            for process in frozen: process.send_signal(number)
            time.sleep(random.uniform(2, 7))
    shoppers.join()
    c.faults("warehouse")
    until(lambda: not backlog("moving", "finishing"), 150, "the backlog to drain")
    ends = {view["id"]: view for _, view in parallel(c.read, orders)}

    def leftovers():
        standing = collections.Counter()
        for line in c.ledger("payment") + c.ledger("warehouse"):
            if line["executed"] and line.get("result") in WEIGHTS and ends.get(line["order"], {}).get("status") != "confirmed":
                thing, weight = WEIGHTS[line["result"]]
                standing[line["order"], thing] += weight
        return list(+standing) + [order for order in cancelled if ends[order]["status"] != "cancelled"] + c.letters()

    until(lambda: not leftovers(), 90)
    say(collections.Counter(view["status"] for view in ends.values()), c.operate("shards", "show", check=False)[1])
    return leftovers() and "left over: %s" % leftovers()[:5]


main(story, shards=1, **({"founders": 6, "service_nodes": "intake=0+1+2,payment=0+1+2,shipping=0+1+2,stock=3+4+5"} if APART else {}))
