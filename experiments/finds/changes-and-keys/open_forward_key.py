#!/usr/bin/env python3
"""K91: an authorization has no verdict, its key can't be closed, and the node is restored. The order must be shown, and later be charged once."""
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    c.faults("payment", {"fault": "saved_error", "effect": False, "operation": "authorize"})
    c.payment.rule = lambda operation, body: 409 if body.get("close") else None
    order = c.accepted("ada", "k")
    time.sleep(8)
    c.kill()
    c.faults("payment")
    c.restore()
    c.start(0)
    c.ready(0)
    c.operate("recover", check=False, timeout=40)
    status = c.read(order)[0]
    c.payment.rule = lambda operation, body: None
    c.reach(order, 120, charge="charged")
    if status != 200 or c.effects(order).count("authorize:authorized") != 1:
        return "after the restore the order got %d, and its calls were %s" % (status, c.effects(order))


main(story, founders=1, shards=1, proxied=True)
