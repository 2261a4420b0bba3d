#!/usr/bin/env python3
"""A restored cluster whose first start has a new `cluster-secret` can never change a setting again.

The folders are restored with the old secret. Before the nodes start, the secret is changed as docs/security.md says.
With --control the cluster is started once, and stopped, before the secret is changed.
"""
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    order, = c.charged([c.accepted("ada", "basket-1")])
    c.backed_up()
    c.kill()
    c.restore()
    if CONTROL:
        c.recover()
        c.stop()
    c.options["old-cluster-secret"] = c.options["cluster-secret"]
    c.options["cluster-secret"] = secrets.token_hex(24)

    for start in ("first", "second"):
        c.start(0, 1, 2)
        until(lambda: all(call(PORT + node, "GET", "/livez")[0] == 200 for node in range(3)), 60, "the nodes to run")
        until(lambda: all(call(PORT + node, "GET", "/readyz")[0] == 200 for node in range(3)), 30)
        ready = call(PORT, "GET", "/readyz")
        say("At the %s start, /readyz:" % start, *ready)
        say("recover exits with", c.operate("recover", check=False, timeout=40)[0])
        say("The order reads", c.read(order, seconds=3)[0])
        change = c.insist("PATCH", "/v1/settings", {"backlog_limit": 9000000}, seconds=10)
        wrong = c.ask("GET", c.path("ada"), bearer="not-a-key-of-this-cluster")
        say("A change of a setting gets", change[0], "and a wrong key", wrong[0], wrong[1].get("detail"))
        if ready[0] == 200 and change[0] == 200 and wrong[0] == 401:
            return
        c.stop()
    return "through two starts /readyz is %d, a change of a setting gets %d, and a wrong key %d" % (ready[0], change[0], wrong[0])


main(story)
