#!/usr/bin/env python3
"""R2: just after `settings backup=NEW`, `backup-wait` gives 202 to orders that neither store can restore.

One shard is larger, so its base takes longer to reach the new store, at 8 Mbit/s. The other accepts orders as soon as its own base is there.
The nodes are lost meanwhile. With --control they are lost once both shards accept orders.
"""
import zlib
from bucket import *

SMALL, LARGE = (next(name for name in map("c{}".format, range(99)) if zlib.crc32(name.encode()) % 65536 // 32768 == shard) for shard in (0, 1))


def story(c):
    bucket = Bucket()
    c.options.update({"backup": c.backup, "backup-wait": "true"})
    c.begin()
    c.charged([bulky(c, LARGE, "k%d" % number) for number in range(100)][-1:])
    until(lambda: len({shard["nodes"][0] for shard in c.insist("GET", "/v1/topology")[1]["shards"]}) == 2, 90, "two leaders")
    bucket.refuse = lambda request: time.sleep(len(request.body) / 1e6)
    c.options.update(bucket.options("backup"))
    c.operate("settings", *map("%s=%s".__mod__, bucket.options("backup").items()))
    if CONTROL:
        c.accepted(LARGE, "last", seconds=120)
    orders = c.charged([c.accepted(SMALL, "k%d" % number, seconds=120) for number in range(20)])
    c.kill()
    time.sleep(5)
    for source, more in ((c.options["backup"], ()), (c.options["backup"], ("--skip-damaged",)), (c.backup, ())):
        code, text = c.restore(*more, source=source, check=False)
        say("From the %s store %s: %s" % ("old" if source == c.backup else "new", " ".join(more), text if code else "restored"))
        if not code:
            break
    c.recover()
    lacking = sum(not c.read(order)[1].get("lines") for order in orders)
    if lacking:
        return "%d of 20 orders that got 202 under backup-wait are in no backup that can be restored, and have lost their lines and address" % lacking


main(story)
