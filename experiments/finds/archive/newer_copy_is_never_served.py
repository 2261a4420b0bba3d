#!/usr/bin/env python3
"""The archive is put back from Monday's copy. Tuesday's files are then copied in too, but Wednesday's are lost. Tuesday's orders must be served.

With --control Tuesday's files are there before the announcement. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    monday, tuesday = c.folder("monday"), c.folder("tuesday")
    first = c.archived(c.archive, *["monday-%d" % n for n in range(5)])
    copy_new(c.archive, monday)
    second = c.archived(c.archive, *["tuesday-%d" % n for n in range(10)])
    copy_new(c.archive, monday if CONTROL else tuesday)
    c.archived(c.archive, *["wednesday-%d" % n for n in range(30)])
    put_back(c, monday)
    until(lambda: c.statuses(first) == {200: 5}, 20, "the rebuild")
    copy_new(tuesday, c.archive)
    until(lambda: c.statuses(second) == {200: 10}, 75)
    reads = c.statuses(second)
    say("Reads:", reads, "List:", c.ask("GET", c.path("tuesday-0")), c.trouble())
    if reads != {200: 10}:
        return "orders whose files have been in the archive for 75 s read %s" % reads


main(story, shards=1)
