#!/usr/bin/env python3
"""N6. A node that dies while its drain waits for a spare keeps its votes for good, so one later restart closes every shard.

--control leaves the drain out.
"""
from members import *


def script(folder):
    rig = Rig(folder, nodes=4, shards=4, repair_after="8s").up()
    orders = [rig.place(f"c{n}") for n in range(20)]
    until(lambda: at_rest(rig), 60, "rest")
    first, _, broken, old = rig.nodes
    broken.kill()
    if not CONTROL:
        assert rig.ask("POST", "/v1/nodes/3/drain")[0] == 202
    until(lambda: seat(rig, broken)["holds"] == 0 and at_rest(rig), 90, "the repair")
    say("node 2 has died, and all shards have three ready copies again")
    show(rig)
    old.kill()
    time.sleep(40)
    say("node 3 has been dead for five times repair-after")
    show(rig)
    assert unreadable(rig, orders, 10) == 0
    first.stop()
    first.start()
    closed = unreadable(rig, orders, 45)
    say(f"after a clean restart of node 0, {closed} of {len(orders)} orders could not be read for 45 s")
    say(command(rig, "status"), rig.ask("POST", "/v1/nodes/3/gone", patience=5)[:2] if closed else "")
    return closed


run(script)
