#!/usr/bin/env python3
"""K6, K14: a copy of the cluster starts on other ports, and takes the fences. The first cluster is idle, and must stop denying the copy's orders."""
from folders import *


def story(c):
    c.begin()
    c.charged([c.accepted("ada", "k")])
    for node in range(3):
        c.processes[node].send_signal(signal.SIGSTOP)
    copy(c, ".twin", 0, 1, 2)
    for node in range(3):
        c.processes[node].send_signal(signal.SIGCONT)
        c.spawn("twin-%d" % node, "node", "--config", c.config(node), "--data-dir", c.data(node) + ".twin",
                "--nodes", ",".join(map(c.url, (10, 11, 12))))
    c.ready(10, 11, 12)
    order, = c.charged([c.accepted("ada", "at-the-twin", node=10)], node=10)
    if not until(lambda: c.read(order, seconds=0)[0] == 503, 45):
        return "the first cluster still answers %d for it" % c.read(order)[0]


main(story)
