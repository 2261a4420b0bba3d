#!/usr/bin/env python3
"""H6, L4. With --service-nodes, a group that has no spare reads `repairing` for ever, since any other node counts as a spare.
Its survivors never pass /readyz, and `status` never says `short of a copy`, the runbook's sign to add a node.

--control loses a node without a spare in a cluster without --service-nodes.
"""
from members import *


def script(folder):
    rig = Rig(folder, nodes=3 if CONTROL else 4, repair_after="6s", service_nodes=None if CONTROL else "payment=1+2+3").up()
    rig.place()
    dead = rig.nodes[2]
    dead.kill()
    until(lambda: seat(rig, dead)["state"] == "lost", 60, "the loss")
    time.sleep(45)
    unready = [(n.name, r[1]["detail"]) for n in rig.nodes if n is not dead and (r := call(n.port, "GET", "/readyz"))[0] != 200]
    status = command(rig, "status")
    say(unready, "\n" + status)
    return unready or "short of a copy" not in status


run(script)
