#!/usr/bin/env python3
"""M10, B9, S4. The founders are being replaced. Two are drained, and the third dies and is repaired around. After the next
restart of all nodes, all is ready and orders get 202, but no provider is called: every order sticks beside healthy providers.

--control drains the third founder too.
"""
from members import *


def script(folder):
    rig = Rig(folder, repair_after="6s", retry_budget="15s").up()
    new = [rig.join() for _ in range(3)]
    until(lambda: len(seats(rig)) == 6, 60, "the seats")
    for founder in rig.founders[:3 if CONTROL else 2]:
        assert rig.ask("POST", f"/v1/nodes/{founder.place}/drain")[0] == 202
        until(lambda: seat(rig, founder)["state"] == "drained", 90, "the drain")
        founder.stop()
    until(lambda: at_rest(rig), 90, "rest")
    rig.founders[2].kill()
    until(lambda: seat(rig, rig.founders[2])["holds"] == 0 and at_rest(rig), 90, "the repair")
    rig.wait_until(rig.place(), lambda view: view["charge"] == "charged")
    show(rig)
    for step in (Node.kill, Node.start):
        for node in new:
            step(node)
    say("all nodes ready after the restart:", until(lambda: all(node.ready() for node in new), 60))
    orders = [rig.place(f"c{n}") for n in range(10)]
    time.sleep(25)
    views = [rig.read(order) for order in orders]
    unsettled = [view for view in views if view["status"] != "confirmed"]
    say(len(unsettled), "of 10 are not confirmed;", brief(views[0]), "; calls at payment:", sum(len(rig.payment.ledger(o["id"])) for o in orders))
    say(command(rig, "status"))
    return unsettled


run(script)
