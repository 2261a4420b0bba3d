#!/usr/bin/env python3
"""A forgotten UUIDv7 key must get 422 key_expired (M4). The nodes' clocks fall 2 minutes behind, which is more than the keys' life here.
--ahead: they are 2 minutes fast instead, and new keys must still be accepted.
--control: the clock is left alone."""
from base import *
FREE = {"adjustments": [{"kind": "discount", "amount": -3998}]}


def story(c):
    equip(c)
    c.options["archive"] = c.archive
    c.begin()
    tries = [("ada", uuid7(), FREE), ("bob", uuid7(), {})]
    first = [c.reach(c.accepted(name, key, **more), status="confirmed") for name, key, more in tries]
    until(lambda: all(c.place(name, key, **more)[1].get("code") == "key_expired" for name, key, more in tries), 90, "the keys to expire")
    for n in range(3): c.clock(n, 0 if CONTROL else 120 if "--ahead" in sys.argv else -120)
    time.sleep(3)
    refused = sum(c.place("new%d" % n, uuid7())[1].get("code") == "key_expired" for n in range(20))
    if refused: return "%d of 20 keys that were just made got 422 key_expired" % refused
    again = [c.place(name, key, **more) for name, key, more in tries]
    time.sleep(4)
    for old, (status, new) in zip(first, again):
        say(old["id"], c.effects(old), "then", status, *([new["id"], brief(c.read(new)[1]), c.effects(new)] if status == 202 else [new["code"]]))
    if any(status == 202 for status, _ in again): return "a UUIDv7 key made a second order"


main(story, shards=1, archive_after="2s", key_window="8s")
