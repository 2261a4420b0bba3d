#!/usr/bin/env python3
"""N3, N6. A zone of two nodes is lost, and a survivor restarts. The zone then returns and another is lost."""
from members import *


def script(folder):
    rig = Rig(folder, nodes=6, shards=12, repair_after="6s")
    for node in rig.nodes:
        node.options["zone"] = "abc"[node.place % 3]
    rig.up()
    orders = [rig.place(f"c{n}") for n in range(60)]
    time.sleep(5)
    until(lambda: at_rest(rig), 60, "rest")
    bad = 0
    for zone in 2, 1:
        dead = rig.nodes[zone::3]
        for node in dead:
            node.kill()
        until(lambda: seat(rig, dead[0])["state"] == "lost", 60, "lost")
        time.sleep(4)
        rig.nodes[0].kill(), rig.nodes[0].start()
        closed = unreadable(rig, orders, 30)
        say("unreadable:", closed)
        for node in dead:
            node.start()
        until(lambda: seat(rig, dead[1])["state"] == "active", 60, "return")
        rest = until(lambda: at_rest(rig) and all(s["holds"] > 4 for s in seats(rig).values()), 60)
        show(rig)
        bad += closed or not rest
    return bad


run(script)
