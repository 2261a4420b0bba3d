#!/usr/bin/env python3
"""K5: an order is accepted while payment is down, and all nodes then start on older folders. No witness can object, and no read may deny it.

With --control the nodes start on their own folders.
"""
from folders import *


def story(c):
    c.begin()
    kept, = c.charged([c.accepted("ada", "kept")])
    for provider in c.simulators:
        c.faults(provider, {"fault": "refuse"})
    stop_and_copy(c, ".old", 0, 1, 2)
    lost = c.accepted("ada", "lost")
    c.kill()
    if not CONTROL:
        put_back(c, ".old", 0, 1, 2)
    for provider in c.simulators:
        c.faults(provider)
    up(c, 0, 1, 2)
    c.charged([c.accepted("ada", "later")])
    statuses = [c.ask("GET", path)[0] for path in (c.path("ada", lost["id"]), "/v1/orders/" + lost["id"])]
    say("read and search:", statuses)
    if 404 in statuses:
        return "an accepted order was denied"
    made_up = "ord_%016x%s" % (int(kept["id"][4:20], 16) - 1, kept["id"][20:])
    if c.ask("GET", c.path("ada", made_up))[0] != 404:
        return "an id from before the gap was not denied"


main(story)
