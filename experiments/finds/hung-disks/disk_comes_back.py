#!/usr/bin/env python3
"""Hangs that end, a pause during a call, and SIGTERM in a hang. --lone: one node. --control: no fault."""
from shoppers import *


def script(folder):
    rig = Rig(folder, nodes=1 if "--lone" in sys.argv else 4, disk=None, shards=4, repair_after="8s")
    disks = [Disk(node) for node in rig.nodes]
    rig.up()
    load, last = Shoppers(rig.nodes[0], 16), rig.nodes[-1]
    time.sleep(3)
    for name, some in () if CONTROL else (("all", disks), ("one", disks[-1:])):
        for disk in some:
            disk.fault("hang", ALL, "/*")
        time.sleep(25)
        for disk in some:
            disk.mend()
        say(name, "back")
        for n in range(16):
            rig.place(f"c{n}")
        say("served")
        until(lambda: all(n.ready() for n in rig.nodes), 40, "readiness")
        say("ready")
        time.sleep(5)
    if not CONTROL:
        before = last.log.read_text().count("disk hangs")
        disks[-1].fault("delay", "sync", "/*", value=500)
        time.sleep(1)
        last.signal(signal.SIGSTOP); time.sleep(12); last.signal(signal.SIGCONT); time.sleep(3)
        say("false alarms after a pause:", last.log.read_text().count("disk hangs") - before)
        disks[-1].fault("hang", ALL, "/*")
        time.sleep(12)
        say("SIGTERM")
        last.signal(signal.SIGTERM)
        say("ended:", until(lambda: not last.running(), 25), last.child.poll())
        disks[-1].mend(); last.kill(); last.start()
        until(last.ready, 60, "a restart")
    load.stop()
    tell(rig, "ERROR")
    print(rig.status())
    return bool(load.unsettled(rig))


run(script)
