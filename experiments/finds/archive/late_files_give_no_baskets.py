#!/usr/bin/env python3
"""A site is lost: the cluster is restored from its backup, and the archive from a copy that is behind. The missing files are copied in later.
Every order must then read whole.

With --control the copy is complete. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"backup": c.backup, "archive": c.archive, "archive-after": "1s"})
    c.begin()
    old = c.archived(c.archive, *["old-%d" % n for n in range(10)])
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    mid = c.archived(c.archive, *["mid-%d" % n for n in range(10)])
    time.sleep(3)
    before = now()
    time.sleep(3)
    late = c.archived(c.archive, *["late-%d" % n for n in range(10)])
    if CONTROL:
        copy_new(c.archive, copy)
    c.kill()
    os.rename(c.archive, c.archive + "-away")
    os.rename(copy, c.archive)
    c.restore("--before", before)
    say(c.recover())

    def show(when):
        seen = [dict(collections.Counter((s, bool(b.get("lines"))) for s, b in (c.read(o, seconds=0) for o in part))) for part in (old, mid, late)]
        say(when, "(status, has lines) of old, mid, late:", seen, c.trouble())
        return seen
    show("Recovered.")
    c.announce(c.archive)
    time.sleep(12)
    show("Announced.")
    copy_new(c.archive + "-away", c.archive)
    until(lambda: all_clears(c), 40)
    time.sleep(15)
    seen = show("With all files.")
    if seen != [{(200, True): 10}] * 3:
        return "with every file back, orders read %s" % seen


main(story, shards=1)
