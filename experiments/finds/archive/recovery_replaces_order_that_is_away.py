#!/usr/bin/env python3
"""An archived order is refunded after the restore point. The cluster is restored, and the archive is put back from a copy that lacks the order.
The missing files are then copied in, as `status` asks. The order must read as it did.

With --control the copy is complete. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"backup": c.backup, "archive": c.archive, "archive-after": "1s"})
    c.begin()
    c.archived(c.archive, *["old-%d" % n for n in range(10)])
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    orders = c.archived(c.archive, "refunded", "shipped")
    c.operate("settings", "archive-after=1h")
    for n in range(4):
        c.bought("filler-%d" % n), time.sleep(1.5)
    before = now()
    time.sleep(3)
    c.insist("POST", c.path("refunded", orders[0]["id"]) + "/refunds", {"amount": 100}, "r")
    c.insist("POST", c.path("shipped", orders[1]["id"]) + "/shipments", {"carrier": "DHL", "tracking_number": "1"}, "s")
    time.sleep(2)

    def show(when):
        seen = [(s, b.get("status"), b.get("charge"), b.get("total"), b.get("currency"), b.get("amount_refunded"), len(b.get("lines") or [])) for s, b in (c.read(o, seconds=2) for o in orders)]
        say(when, seen)
        return seen
    was = show("Before:")
    if CONTROL:
        copy_new(c.archive, copy)
    c.kill()
    os.rename(c.archive, c.archive + "-away")
    os.rename(copy, c.archive)
    c.restore("--before", before)
    c.recover()
    c.announce(c.archive)
    time.sleep(10)
    show("Recovered, from the copy:")
    copy_new(c.archive + "-away", c.archive)
    until(lambda: all_clears(c), 40)
    time.sleep(15)
    seen = show("With all files:")
    if seen != was:
        return "with every file back, the orders read %s" % seen


main(story, shards=1)
