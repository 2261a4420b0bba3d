#!/usr/bin/env python3
"""R1, R9: after a restore to before a split, a `recover` that opens only some shards leaves a backup that `restore` calls damaged.

Two shards split into four. The cluster is restored to before that, and one payment region is down, so only shard 0 opens. No file is missing.
With --control no region is down.
"""
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.regions("payment", 0, 1)
    c.begin()
    c.charged([c.accepted("a%d" % number, "k") for number in range(10)])
    c.backed_up()
    moment = now()
    c.insist("POST", "/v1/shards/split", {"to": 4})
    until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == 4, 60, "the splits")
    c.charged([c.accepted("b%d" % number, "k") for number in range(20)])
    c.backed_up()
    c.kill()
    c.restore("--before", moment)
    if not CONTROL:
        c.kill("payment-1")
    c.start(0, 1, 2)
    c.ready(0, 1, 2)
    say(c.operate("recover", check=False, timeout=20)[1].splitlines()[-1])
    time.sleep(10)
    c.kill()
    code, text = c.restore(check=False)
    if code:
        return text


main(story)
