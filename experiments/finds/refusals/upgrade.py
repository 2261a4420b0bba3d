#!/usr/bin/env python3
"""A storefront without tokens goes on working through an upgrade of a cluster that has refused orders, and back. Needs OLD_LARKSPUR."""
from common import *


def story(c):
    old = c.program = os.environ["OLD_LARKSPUR"]
    c.begin()
    refused = refuse_many(c, "before", 4000)
    for step, (node, program) in enumerate([(0, LARKSPUR), (1, LARKSPUR), (1, old), (1, LARKSPUR), (2, LARKSPUR), (None, LARKSPUR)]):
        c.program = program
        if node is None:
            c.operate("settings", "cluster-version=5")
        else:
            c.stop(node); c.start(node); c.ready(0, 1, 2)
        time.sleep(8)
        got = tally(try_once(c, names("step%d" % step, 100) + refused[step * 50:step * 50 + 50]))
        say("step", step, "new keys and those that 0.4.0 refused got", got)
        if set(got) != {"202 "}:
            return "a storefront without tokens was turned away"
    late = tally(try_once(c, refuse_many(c, "after", 1500)))
    new = tally(try_once(c, names("last", 200)))
    say("at version 5, late tries got", late, "and new keys", new)
    return ("202 " in late or set(new) != {"202 "}) and "a late try was taken, or a new key was not"


main(story, backlog_limit=1000, shards=3)
