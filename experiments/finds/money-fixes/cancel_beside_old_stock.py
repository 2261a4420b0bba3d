#!/usr/bin/env python3
"""With --service-nodes, intake's nodes are upgraded while the steps' still run $OLD_LARKSPUR (0.4.0). Orders are then cancelled, and the
upgrade is finished. --control: no node is upgraded first. --steps-first: the steps' nodes are."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *


def upgrade(c, nodes):
    c.program = LARKSPUR
    for node in nodes:
        c.stop(node)
        c.start(node)
        c.ready(node)


def story(c):
    c.program = os.environ["OLD_LARKSPUR"]
    c.begin()
    first = () if CONTROL else (3, 4, 5) if "--steps-first" in sys.argv else (0, 1, 2)
    upgrade(c, first)
    orders = []
    for provider, operation in ("payment", "authorize"), ("warehouse", "reserve"), ("warehouse", "book"):
        c.faults(provider, {"fault": "refuse", "operation": operation})
        batch = [c.accepted("stuck-%s%d" % (operation, n), "k") for n in range(3)]
        for order in batch: c.reach(order, status="stuck")
        batch += [c.accepted("moving-%s%d" % (operation, n), "k") for n in range(3)]
        time.sleep(1)
        orders += [order for order in batch if c.act("cancel", order)[0] == 202]
        c.faults(provider)
    time.sleep(15)
    letters = c.letters()
    say(len(orders), "cancelled:", collections.Counter(c.read(order)[1]["hold"] for order in orders), letters[:1])
    upgrade(c, [node for node in range(6) if node not in first])
    for order in orders: c.reach(order, status="cancelled", hold="none")
    say("after the upgrade:", len(c.letters()), "dead letters")
    return letters and "%d of %d cancelled orders have a dead letter" % (len(letters), len(orders))


main(story, founders=6, shards=1, retry_budget="6s", service_nodes="intake=0+1+2,payment=3+4+5,shipping=3+4+5,stock=3+4+5")
