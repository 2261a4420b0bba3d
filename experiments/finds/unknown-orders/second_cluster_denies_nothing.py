#!/usr/bin/env python3
"""K6: the founders start on copies while the nodes that replaced them are frozen. They may not deny those nodes' order."""
from base import *


def story(c):
    c.begin()
    for provider in c.simulators:
        c.faults(provider, {"fault": "refuse"})
    stop_and_copy(c, ".old", 0, 1, 2)
    up(c, 3, 4, 5)
    for node in (0, 1, 2):
        c.operate("nodes", "drain", str(node), node=3)
    c.kill(0, 1, 2)
    lost = c.accepted("ada", "lost", node=3)
    for node in (3, 4, 5):
        c.processes[node].send_signal(signal.SIGSTOP)
    put_back(c, ".old", 0, 1, 2)
    for provider in c.simulators:
        c.faults(provider)
    up(c, 0, 1, 2)
    say("a later order:", c.place("ada", "later", seconds=10)[0])
    time.sleep(5)
    codes = [c.ask("GET", path)[1].get("code") for path in (c.path("ada", lost["id"]), "/v1/orders/" + lost["id"])]
    say("read and search:", codes)
    if "not_found" in codes:
        return "an accepted order was denied"


main(story, shards=1)
