#!/usr/bin/env python3
"""Each sync on one node's stores/ takes 8 s (or DELAY_MS), under the guard's 10 s. Its shards must go on at the two healthy nodes.

--control: no fault.
"""
from shoppers import *


def script(folder):
    rig = Rig(folder, disk=None, shards=24)
    disk = Disk(rig.nodes[1])
    rig.up()
    time.sleep(5)
    if not CONTROL:
        disk.fault("delay", "sync sync_folder", "/stores/*", value=int(os.environ.get("DELAY_MS", 8000)))
    load = Shoppers(rig.nodes[0], 96, 200)
    time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 95)))
    gaps = load.stop()
    say("node 1: /healthz", call(rig.nodes[1].port, "GET", "/healthz", timeout=2)[0])
    tell(rig, "disk hangs", "Handing")
    print(rig.status())
    return gaps[-1] > 20


run(script)
