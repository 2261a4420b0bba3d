#!/usr/bin/env python3
"""An upgrade is taken back, two disks are replaced in turn under 0.4.0, and all nodes are upgraded again. No folder is old, so all must start.

With --control no disk is replaced.
"""
from folders import *

ALL = (0, 1, 2)


def switch(c, launcher):
    c.stop()
    c.launcher = launcher
    c.start(*ALL)


def story(c):
    old = c.launcher = os.environ["OLD_LARKSPUR"]
    c.begin()
    orders = []
    for number, launcher in enumerate((LARKSPUR, old)):
        orders += c.charged([c.accepted("ada", "k%d" % number)])
        switch(c, launcher)
        c.ready(*ALL)
    for node in () if CONTROL else (0, 1):
        c.stop(node)
        c.empty(node)
        up(c, node)
    switch(c, LARKSPUR)
    status = c.read(orders[0], seconds=60)[0]
    if status != 200:
        return "an order reads %d, and /readyz says %s" % (status, c.ask("GET", "/readyz")[1])
    c.charged(orders)
    c.ready(*ALL)
    c.operate("settings", "cluster-version=5")
    c.kill()
    up(c, *ALL)
    c.charged(orders + [c.accepted("ada", "last")])


main(story)
