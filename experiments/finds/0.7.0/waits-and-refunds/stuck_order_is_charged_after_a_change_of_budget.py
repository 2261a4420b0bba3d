"""An order reads `stuck` in its wait, and the operator then raises `retry-budget`. After a restore to before the outage, the order is charged with no replay.

--control leaves the budget as it is.
"""
from rig import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    c.backed_up()
    order = c.place(waits=[{"name": "grace", "before": "payment", "timeout": "30s", "then": "pass"}])
    c.reach(order, lambda view: wait_of(view, "grace")["state"] == "open")
    time.sleep(4)
    moment = time.time()
    time.sleep(2)
    for name, undos in ("payment", ["void"]), ("warehouse", ["unbook"]):
        c.faults(name, *[{"fault": "refuse", "operation": undo} for undo in undos])
    say("before:", brief(c.reach(order, lambda view: view["status"] == "stuck", 70)))
    if not CONTROL:
        say(c.operate("settings", "retry-budget=15m", check=False))
    time.sleep(3)
    c.kill(0)
    for name in SIMULATORS:
        c.faults(name)
    c.restore(moment)
    say("after: ", brief(c.read(order)), [line for line in c.operate("settings", check=False)[1].splitlines() if "budget" in line])
    if until(lambda: c.executed(order, "captured"), 35):
        return "an order that had read stuck was charged with no replay"


main(story, begin=False, nodes=1, retry_budget="8s")
