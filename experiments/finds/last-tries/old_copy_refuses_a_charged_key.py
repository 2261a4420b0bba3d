#!/usr/bin/env python3
"""An order is charged. All nodes then start on older folders while the providers are down, and the backlog fills. Its key may not be refused.

With --control the nodes start on their own folders.
"""
import pathlib, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "old-folders"))
from folders import *


def story(c):
    c.begin()
    c.charged([c.accepted("ada", "kept")])
    stop_and_copy(c, ".old", 0, 1, 2)
    c.charged([c.accepted("ada", "paid")])
    c.kill()
    if not CONTROL:
        put_back(c, ".old", 0, 1, 2)
    for provider in c.simulators:
        c.faults(provider, {"fault": "refuse"})
    up(c, 0, 1, 2)
    time.sleep(5)
    say("new keys got", dict(collections.Counter(c.place("ada", "new%d" % n, seconds=0)[1].get("code", "accepted") for n in range(300))))
    status, answer = c.place("ada", "paid", seconds=0)
    say("the charged key got", status, answer.get("code"), answer.get("detail"))
    return answer.get("code") == "backlog_full" and "a key with a charged order was refused"


main(story, backlog_limit=200)
