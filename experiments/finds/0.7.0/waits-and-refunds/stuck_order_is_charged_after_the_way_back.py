"""An order that read `stuck` in its wait reads `pending` again and is charged unasked, after a restore to before the raise to version 7.

It needs $OLD_LARKSPUR, a build of 0.6.0, only to found the cluster at version 6. --control restores to just after the raise.
"""
from rig import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.programs[0] = os.environ["OLD_LARKSPUR"]
    c.begin()
    c.roll(c.program)
    c.backed_up()
    orders = [c.place(gate, waits=[{"name": "grace", "before": gate, "timeout": "40s", "then": "pass"}]) for gate in ("payment", "shipping", "confirm")]
    for order in orders:
        c.reach(order, lambda view: wait_of(view, "grace")["state"] == "open")
    time.sleep(4)
    moment = time.time()
    time.sleep(2)
    c.operate("settings", "cluster-version=7")
    time.sleep(2)
    if CONTROL:
        moment = time.time()
    time.sleep(1)
    c.kill("payment", "warehouse")
    for order in orders:
        say("before:", brief(c.reach(order, lambda view: view["status"] == "stuck", 70)))
    c.kill(0)
    c.simulators()
    c.restore(moment)
    for order in orders:
        say("after: ", brief(c.read(order)))
    until(lambda: all(c.read(order)["charge"] == "charged" for order in orders), 45)
    charged = {order["customer"]: c.executed(order, "captured") for order in orders}
    if any(charged.values()):
        return "orders that had read stuck were charged with no replay: %s" % charged


main(story, begin=False, nodes=1, retry_budget="8s")
