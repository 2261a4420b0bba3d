#!/usr/bin/env python3
"""Empty disks of 8 GiB with 2,048 inodes must take orders, and refuse them while the inodes run out. --control: they have 8,192. --uncounted: they state no count. PROGRAM may name another release."""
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
    if "--uncounted" in sys.argv: return
    for left, wanted in (400, 503), (0, 503), (None, 202):
        for n in range(3):
            fill = "rm [0-9]*" if left is None else "touch $(seq -f %d-%%g %d)" % (left, os.statvfs(c.data(n)).f_favail - left)
            subprocess.run(fill, shell=True, cwd=c.dir + "/disk-%d" % n)
        time.sleep(45 if left == 0 else 10)
        status, answer = c.place("bob", uuid7(), 0, 8)
        reads = [c.read(body, n, 0)[0] for n in range(3)]
        say("an order gets", status, answer.get("code"), "with", os.statvfs(c.data(0)).f_favail, "inodes free; reads:", reads)
        if status != wanted or reads != [200] * 3: return "wrong answers as inodes run out or return"


main(story, shards=3, erase_within="60s")
