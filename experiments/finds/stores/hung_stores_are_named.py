#!/usr/bin/env python3
"""Pipes in the place of files make calls to both stores hang. `status` must name both."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "backup": c.backup})
    c.begin()
    c.bought("first")
    time.sleep(12)
    for name in glob.glob(c.archive + "/*/label") + glob.glob(c.backup + "/**/log/*/*/*", recursive=True):
        os.mkfifo(c.dir + "/pipe")
        os.rename(c.dir + "/pipe", name)
    c.bought("second")
    status = lambda: c.operate("status", check=False)[1]
    named = until(lambda: all(place + " has not answered" in status() for place in (c.archive, c.backup)), 40)
    say(status())
    if not named:
        return "`status` does not name the stores"


main(story, shards=1)
