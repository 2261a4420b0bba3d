#!/usr/bin/env python3
"""At cluster version 4 (folders of OLD_LARKSPUR), a move never gets the manual's all-clear, and a copy that is put back serves nothing, though the
changelog promises that at either version. With --control the version is raised first. It needs `zstd`."""
import rig
from rig import *


def story(c):
    new, rig.LARKSPUR = rig.LARKSPUR, os.environ["OLD_LARKSPUR"]
    c.options.update({"archive": c.archive, "archive-after": "1h"})
    c.begin()
    old = c.bought(*["old-%d" % n for n in range(10)])
    c.operate("settings", "archive-after=1s")
    c.archived(c.archive, "probe")
    c.stop()
    rig.LARKSPUR = new
    c.start(0, 1, 2), c.ready(0, 1, 2)
    if CONTROL:
        until(lambda: c.operate("settings", "cluster-version=5", check=False)[0] == 0, 30, "the raise")
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    c.archived(c.archive, "late")
    put_back(c, copy)
    c.bought(*["new-%d" % n for n in range(10)])
    moved = lambda: sum(name.startswith("new") for name in streets_in(c.archive))
    until(lambda: c.statuses(old) == {200: 10} and moved() == 10, 30)
    say(c.trouble())
    if c.statuses(old) != {200: 10} or moved() < 10:
        return "the copy's orders read %s, and %d of 10 new ones were archived" % (c.statuses(old), moved())


main(story, shards=1)
