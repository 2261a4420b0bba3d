#!/usr/bin/env python3
"""K42. A leader's disk is lost just after it has sent the removal of a dead voter, while the other voter is still syncing that. Both lost
nodes are started on empty folders, and must go on without an operator. Needs `cc`.
"""
from members import *


def script(folder):
    # The first three hold only the directory, so there is one removal to aim at.
    apart = ",".join(service + "=3+4+5" for service in ("intake", "payment", "stock", "shipping"))
    rig = Rig(folder, nodes=6, shards=1, service_nodes=apart, repair_after="8s", power=True).up()
    leader, other, dead = rig.nodes[:3]
    orders = [rig.place(f"c{n}") for n in range(10)]
    dead.kill()
    until(lambda: "is LOST" in leader.log.read_text(), 60, "lost", 0.005)
    other.power.slow_syncs(300)
    until(lambda: "to voters [0, 1] and" in leader.log.read_text(), 60, "the removal", 0.005)
    time.sleep(0.1)
    leader.kill()
    time.sleep(3)
    other.kill()
    other.power.slow_syncs(0)
    for node in (leader, dead):
        node.wipe()
    for node in (leader, other, dead):
        node.start()
    well = until(leader.ready, 60)
    say(call(leader.port, "GET", "/readyz")[:2])
    return not well or unreadable(rig, orders, 5)


run(script)
