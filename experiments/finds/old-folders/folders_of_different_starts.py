#!/usr/bin/env python3
"""K5: each node's folder is copied to a new disk in turn, and all later start on the originals. No provider has heard of the later order.

The true folders must work again afterwards. With --mark the operator keeps the old ones instead.
"""
from folders import *


def story(c):
    c.begin()
    for node in range(3):
        stop_and_copy(c, ".old", node)
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    later = c.accepted("ada", "k")
    c.kill()
    copy(c, ".true", 0, 1, 2)
    put_back(c, ".old", 0, 1, 2)
    c.start(0, 1, 2)
    status = c.read(later, seconds=40)[0]
    say("the order reads", status, c.ask("GET", "/readyz")[1], c.operate("status", check=False)[1])
    if status != 503:
        return "an accepted order reads %d" % status
    c.stop()
    c.faults("payment")
    if "--mark" in sys.argv:
        for node in range(3):
            c.run("restore", "--data-dir", c.data(node))
        c.recover()
        c.charged([c.accepted("ada", "new")])
    else:
        put_back(c, ".true", 0, 1, 2)
        up(c, 0, 1, 2)
        c.charged([later])


main(story)
