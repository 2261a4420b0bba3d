#!/usr/bin/env python3
"""N3, N6. All lose power while a joiner is still being sent its first copy, and the joiner does not come back. All three
voters of every group run on sound disks, but they wait for the joiner for good, even once it is `lost`, and `gone` is refused.

--control makes the same cut before the joiner has been given anything.
"""
from members import *


def script(folder):
    rig = Rig(folder, shards=8, repair_after="8s", power=True).up()
    orders = [rig.place(f"c{n}") for n in range(40)]
    new = rig.join()
    until(new.ready, 60, "the joiner", 0.05)
    if not CONTROL:
        new.power.slow_syncs(600)  # stands in for a copy that takes time
        learning = lambda: [g for g in rig.ask("GET", "/v1/nodes")[1]["moves"]["groups"] if g["learners"]]
        say(until(learning, 60, "a copy", 0.02))
    for node in rig.nodes:
        node.signal(signal.SIGKILL)
    for node in rig.nodes:
        node.power.cut([node])
    for node in rig.founders:
        node.start()
    well = until(lambda: all(node.ready() for node in rig.founders), 64)
    say("founders ready:", bool(well), "; unreadable orders:", unreadable(rig, orders, 5))
    say(command(rig, "status"), rig.ask("POST", "/v1/nodes/3/gone", patience=5)[:2])
    if not well:
        new.wipe()
        new.power.slow_syncs(0)
        new.start()
        say("with a stand-in on an empty folder, unreadable orders:", unreadable(rig, orders, 60))
    return not well


run(script)
