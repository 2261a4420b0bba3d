#!/usr/bin/env python3
"""nginx holds tries with tokens through each step of an upgrade, and of the way back. Needs OLD_LARKSPUR."""
from held import *


def story(c):
    old = c.program = os.environ["OLD_LARKSPUR"]
    c.begin()
    proxy = Holder(c)
    for step, (node, program) in enumerate([(0, LARKSPUR), (0, old), (1, LARKSPUR), (2, LARKSPUR), (0, LARKSPUR), (None, LARKSPUR)]):
        tokens = {customer: post(c, c.path(customer), "probe", str(2 ** 52)).token for customer in names("step%d" % step, 30)}
        fill(c, "fill%d" % step, 300)
        tries = {customer: proxy.hold(c.path(customer), "k", token) for customer, token in tokens.items()}
        refused = [customer for customer, token in tokens.items() if post(c, c.path(customer), "k", token).outcome == "503 backlog_full"]
        c.program = program
        if node is None:
            c.operate("settings", "cluster-version=5")
        else:
            c.stop(node); c.start(node); c.ready(0, 1, 2)
        c.operate("settings", "backlog-limit=%d" % (390 - 10 * step), node=node or 0)
        drain(c)
        new = tally(try_once(c, names("new%d" % step, 60)))
        got = proxy.release(tries[customer] for customer in refused)
        again = dict(collections.Counter(come_back(c, customer) for customer in refused))
        say("step", step, "tokens", set(tokens.values()), "held tries got", got, "new keys", new, "callers who came back", again)
        if "202" in got or set(new) | set(again) != {"202 "}:
            return "a held try was taken, or an honest one was not"
        drain(c)


main(story, backlog_limit=400, shards=3)
