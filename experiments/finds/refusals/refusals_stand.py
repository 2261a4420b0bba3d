#!/usr/bin/env python3
"""Late tries of refused keys arrive after a killed node, a restart of all nodes and a split. None may make an order, and no new key may pay for them."""
from common import *


def story(c):
    c.begin()
    refused = refuse_many(c, "late", 3000)

    def restart(*nodes):
        c.kill(*nodes); c.start(*nodes); c.ready(0, 1, 2)

    for name, fault in (("kill", lambda: restart(0)), ("restart", lambda: restart(0, 1, 2)), ("split", lambda: c.operate("shards", "split", "--to", "4"))):
        fault(); time.sleep(8)
        late, new = tally(try_once(c, refused[:500])), tally(try_once(c, names(name, 200)))
        say("after a", name, "late tries got", late, "and new keys", new)
        if "202 " in late or set(new) != {"202 "}:
            return "a late try was taken, or a new key was not"
    again = collections.Counter(parallel(lambda customer: come_back(c, customer), refused[:200]))
    say("with the token that they were told:", dict(again))
    return set(again) != {"202 "} and "a caller could not come back"


main(story, backlog_limit=1000)
