#!/usr/bin/env python3
"""One of two shards has no sound base. The other must come back whole, and no key may be charged twice."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    names = ["shopper-%d" % n for n in range(20)]
    orders = [c.accepted(name, "key") for name in names]
    c.charged(orders)
    until(lambda: len(glob.glob(c.backup + "/**/manifest", recursive=True)) >= 2, 30, "the bases")
    time.sleep(4)
    c.kill()
    for part in glob.glob(c.backup + "/*/orders-1/**/part-*", recursive=True):
        os.truncate(part, 9)
    code, text = c.restore("--skip-damaged", check=False)
    say(text)
    if code:
        return "no shard was restored"
    say(c.recover())
    seen = collections.Counter((status, bool(body.get("lines"))) for status, body in map(c.read, orders))
    repeats = [c.place(name, "key")[1].get("id") for name in names]
    say("(status, has lines):", dict(seen))
    if set(seen) != {(200, True), (200, False)} or repeats != [order["id"] for order in orders]:
        return "orders are lost, or a key made a second one"


main(story, shards=2)
