#!/usr/bin/env python3
"""The backup loses its newest files. The nodes must not write past them, and a restore must name one."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "archive"))
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    c.bought("first")
    until(lambda: glob.glob(c.backup + "/**/manifest", recursive=True), 30, "a base")
    time.sleep(6)
    segments = lambda: set(glob.glob(c.backup + "/**/log/*/*/*", recursive=True))
    earlier = segments()
    c.bought("second")
    time.sleep(8)
    c.kill()
    for name in segments() - earlier:
        os.remove(name)
    c.start(0, 1, 2), c.ready(0, 1, 2)
    c.bought("third")
    time.sleep(5)
    written = segments() - earlier
    c.kill()
    code, text = c.restore(nodes=[0], check=False)
    say("Written since:", len(written), "The restore:", code, text)
    if written or "newest files" not in text or not code:
        return "the loss went unsaid"
    c.restore("--skip-damaged")
    say(c.recover())


main(story, shards=1)
