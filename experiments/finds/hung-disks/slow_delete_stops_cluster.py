#!/usr/bin/env python3
"""On two of three nodes ONE background deletion of a file in stores/ takes 30 s. Every other call is fast. Orders must go on.

--control: no fault.
"""
from shoppers import *


def script(folder):
    rig = Rig(folder, disk=None, erase_within="60s")
    disks = [Disk(node) for node in rig.nodes[1:]]
    rig.up()
    if not CONTROL:
        for disk in disks:
            disk.fault("delay", "name", "/stores/*.manifest", value=30000, times=1)
    load = Shoppers(rig.nodes[0], 24, 20)
    # An erasure makes the nodes write and merge their rows soon, with no need for a large load.
    rig.wait_until(rig.place("leaver"), lambda v: v["charge"] == "charged")
    say("erasure", rig.ask("POST", "/v1/customers/leaver/erase", {})[:2])
    until(lambda: all(disk.hits() for disk in disks), 20 if CONTROL else 70, None if CONTROL else "the fault")
    time.sleep(38)
    gaps = load.stop()
    tell(rig, "disk hangs", "DISK FAULT")
    return bool(load.unsettled(rig)) or gaps[-1] > 10


run(script)
