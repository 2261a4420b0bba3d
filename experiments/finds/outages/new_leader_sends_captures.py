#!/usr/bin/env python3
"""Payment refuses 1,500 orders' captures, and a node restarts. Its new gate must not send them all into the outage (K55), and all must be charged afterwards."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks-and-clocks"))
from base import *


def story(c):
    c.begin()
    c.faults("payment", {"fault": "refuse", "operation": "capture"})
    orders = parallel(lambda n: c.accepted("c%d" % n, "k"), range(1500))
    time.sleep(15)
    captures = lambda: sum(entry.get("operation") == "capture" for entry in c.ledger())
    before = captures()
    c.kill(0), c.start(0), c.ready(0)
    time.sleep(30)
    sent = captures() - before
    c.faults("payment")
    say(before, "captures before the restart and", sent, "since. Payment is back")
    c.charged(orders)
    say("all are charged")
    if sent > 400: return "%d captures went into the outage" % sent


main(story, shards=3)
