#!/usr/bin/env python3
"""Empty disks of 8 GiB with 2,048 inodes must take orders. --control: they have 8,192. --uncounted: they state no count. PROGRAM may name another release."""
import os, sys
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks-and-clocks"))
from base import *
own_namespaces()


def story(c):
    c.program, c.data = os.environ.get("PROGRAM", c.program), lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "8g,nr_inodes=%d" % (8192 if CONTROL else 0 if "--uncounted" in sys.argv else 2048))
    c.begin()
    status, body = c.place("ada", "k", 0, 8)
    say("an order gets", status, body.get("code"), "with", os.statvfs(c.data(0)).f_favail, "inodes free")
    if status != 202: return "an empty disk takes no order"


main(story, shards=3)
