#!/usr/bin/env python3
"""Folders of the release in OLD go back and are upgraded. No answer about the lost order may be a 404, and a command must take that answer as final."""
from base import *


def story(c):
    def answers(when, order):
        path = c.path("ada", order["id"])
        asks = (("GET", path), ("GET", path + "?wait=1"), ("GET", "/v1/orders/" + order["id"]), ("POST", path + "/cancel", {}),
                ("POST", path + "/refunds", {"amount": 1}, secrets.token_hex(8)))
        codes = [[c.ask(*ask, node=node)[1].get("code", "ok") for ask in asks] for node in range(3)]
        say(when, codes)
        return sum(codes, [])

    c.options.update({"archive": c.archive, "archive-after": "5s"})
    c.launcher = os.environ["OLD"]
    c.begin()
    kept, = c.charged([c.accepted("ada", "kept")])
    for provider in c.simulators:
        c.faults(provider, {"fault": "refuse"})
    stop_and_copy(c, ".old", 0, 1, 2)
    lost = c.accepted("ada", "lost")
    c.kill()
    put_back(c, ".old", 0, 1, 2)
    for provider in c.simulators:
        c.faults(provider)
    c.start(2)
    c.launcher = LARKSPUR
    up(c, 0, 1)
    c.charged([c.accepted("ada", "later")])
    answers("with node 2 on the old release", lost)
    c.stop(2)
    up(c, 2)
    codes = answers("upgraded", lost)
    c.operate("settings", "cluster-version=5")
    c.charged([c.accepted("ada", "raised")])
    time.sleep(30)
    say("the archive's files:", sum(len(files) for _, _, files in os.walk(c.archive)))
    codes += answers("raised and archived", lost)
    c.charged([kept])
    began = time.time()
    text = c.operate("dead-letters", "cancel", "--customer", "ada", "--order", lost["id"], "--yes", check=False)[1]
    say("after %.0f s: %s" % (time.time() - began, text))
    if "not_found" in codes:
        return "an accepted order was denied"
    if time.time() - began > 15:
        return "a command asked for the unknown order until its time ran out"


main(story, shards=1)
