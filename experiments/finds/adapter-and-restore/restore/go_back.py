#!/usr/bin/env python3
"""U2: 0.4.0 (OLD_LARKSPUR) restores what LARKSPUR backed up before the raise, and runs on folders that LARKSPUR has restored."""
from rig import *

OLD = os.environ["OLD_LARKSPUR"]


def story(c):
    c.options["backup"], c.launcher = c.backup, OLD
    c.begin()
    orders = []
    for launcher, restore in (LARKSPUR, False), (LARKSPUR, True), (OLD, False), (LARKSPUR, False), (OLD, True), (LARKSPUR, True):
        orders += c.charged([c.accepted("c%d" % len(orders), "k")])
        c.backed_up(), c.stop()
        c.launcher = launcher
        if restore:
            c.restore(), c.recover()
        else:
            c.start(0), c.ready(0)
        c.charged(orders)
        c.operate("settings", "key-window=%dh" % (30 + len(orders)))
        say(launcher == OLD, restore, c.insist("GET", "/v1/settings")[1]["cluster_version"])


main(story, founders=1)
