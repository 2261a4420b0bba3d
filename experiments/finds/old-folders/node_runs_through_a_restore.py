#!/usr/bin/env python3
"""K98: one state is restored twice, and node 2 runs on through the second time. The restored nodes must not follow it."""
from folders import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    c.charged([c.accepted("ada", "k")])
    c.backed_up()
    c.stop()
    source = os.path.join(c.dir, "copy-of-the-backup")
    shutil.copytree(c.backup, source)
    c.restore(source=source)
    c.recover()
    later, = c.charged([c.accepted("ada", "later")])
    c.kill(0, 1)
    c.restore(source=source, nodes=(0, 1))
    c.start(0, 1)
    status = c.read(later, seconds=40)[0]
    if status != 503:
        return "before any recovery, an order that the restore lacks reads %d" % status
    c.kill(2)
    c.restore(source=source, nodes=(2,))
    up(c, 2)
    c.ready(0, 1)
    c.operate("recover")
    c.charged([later])


main(story)
