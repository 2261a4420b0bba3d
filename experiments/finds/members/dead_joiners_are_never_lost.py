#!/usr/bin/env python3
"""N3, N6. Three new nodes replace the founders, and two of them die early in the move. Every group keeps a majority,
and four of six nodes run, but the dead are never `lost`: nothing is repaired, and one restart closes shards for good.

--control kills only one of the new nodes.
"""
from members import *


def script(folder):
    rig = Rig(folder, shards=6, repair_after="8s").up()
    orders = [rig.place(f"c{n}") for n in range(30)]
    first = rig.join()
    until(lambda: seat(rig, first).get("holds") and at_rest(rig), 90, "the first join")
    second, third = rig.join(), rig.join()
    until(lambda: len(seats(rig)) == 6, 60, "the seats", 0.05)
    for founder in range(3):
        assert rig.ask("POST", f"/v1/nodes/{founder}/drain")[0] == 202
    if not CONTROL:
        second.kill()
        assert seat(rig, second)["holds"] == 0, "it was to die before it held anything"
    first.kill()
    repaired = until(lambda: seat(rig, first)["holds"] == 0, 64, pause=1)
    say("the dead node's replicas were rebuilt" if repaired else "after eight times repair-after, the dead node still holds its replicas")
    show(rig)
    assert unreadable(rig, orders, 10) == 0
    say(command(rig, "status"))
    rig.nodes[0].stop()
    rig.nodes[0].start()
    closed = unreadable(rig, orders, 40)
    say(f"after a clean restart of node 0, {closed} of {len(orders)} orders could not be read for 40 s")
    return closed or not repaired


run(script)
