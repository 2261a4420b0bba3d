#!/usr/bin/env python3
"""N6, N3. The same with one death, and a spare. A node dies in its drain. It keeps its vote in each group until that group's
turn to be copied comes. A restart after repair-after, but before the last copy, closes the waiting shards for good.
Many small shards stand in for the time that large ones take. --control leaves the drain out.
"""
from members import *


def script(folder):
    rig = Rig(folder, nodes=4, shards=120, repair_after="8s").up()
    orders = [rig.place(f"c{n}") for n in range(100)]
    until(lambda: at_rest(rig), 90, "rest")
    if not CONTROL:
        assert rig.ask("POST", "/v1/nodes/3/drain")[0] == 202
    rig.nodes[3].kill()
    time.sleep(8 + 6)
    moves = rig.ask("GET", "/v1/nodes")[1]["moves"]
    say("6 s after repair-after:", seat(rig, rig.nodes[3]), {k: v for k, v in moves.items() if k != "groups"})
    rig.nodes[1].kill()
    rig.nodes[1].start()
    time.sleep(40)
    closed = unreadable(rig, orders, 15)
    say(f"55 s after a restart of node 1, {closed} of {len(orders)} orders can't be read")
    say(command(rig, "status"))
    return closed


run(script)
