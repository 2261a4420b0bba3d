#!/usr/bin/env python3
"""Founds clusters of three nodes and one shard for 110 s. Each must be ready within 30 s, and take an order."""
from rig import *

starts = 0
while time.time() - BEGAN < 110:
    c = Cluster(shards=1)
    try:
        c.ready = lambda *nodes: Cluster.ready(c, *nodes, seconds=30)
        c.begin()
        c.accepted("a", "k", seconds=5)
        starts += 1
    except SetupFailed as error:
        for node in range(3):
            say(node, c.processes[node].poll(), call(PORT + node, "GET", "/readyz", timeout=1), c.log(node)[-2500:])
        print("BUG: after %d good starts: %s" % (starts, error))
        sys.exit(1)
    finally:
        c.close()
print("OK: %d starts" % starts)
