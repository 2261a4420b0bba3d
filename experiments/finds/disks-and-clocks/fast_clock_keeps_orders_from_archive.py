#!/usr/bin/env python3
"""Finished orders must leave a filling disk after 10 s (A1). The clocks were an hour fast while 20 of 40 orders were accepted, and are right again.
--control: the clocks are left alone."""
from base import *
own_namespaces()


def story(c):
    equip(c)
    c.data = lambda n: c.dir + "/disk-%d/data" % n
    for n in range(3): small_disk(c.folder("disk-%d" % n), "400m")
    c.options["archive"] = c.archive
    c.begin()
    for name, ahead in ("Fast", 0 if CONTROL else 3600), ("Right", 0):
        for n in range(3): c.clock(n, ahead)
        time.sleep(2.5)
        c.charged([c.accepted("%s%d" % (name, n), "k", ship_to=dict(ADDRESS, name="Name%s%02d" % (name, n))) for n in range(20)])
    for n in range(3): subprocess.run(["fallocate", "-l", "210M", c.data(n) + "-filler"], check=True)
    archived = lambda: set(subprocess.run("find . -type f | xargs zstd -dcq | grep -aoE 'Name(Fast|Right)[0-9]{2}'", shell=True, cwd=c.archive, capture_output=True, text=True).stdout.split())
    until(lambda: time.sleep(2) or len(archived()) == 40, 50)
    say("archived:", dict(collections.Counter(name[4:-2] for name in archived())))
    if len(archived()) < 40: return "%d of 40 finished orders stay on the filling disks" % (40 - len(archived()))


main(story, shards=1)
