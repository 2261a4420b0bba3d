"""A pass reaches no provider. Its order must read `stuck` once the wait's time is up, and stay so through a restore to before the pass."""
from rig import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    c.backed_up()
    order = c.place(waits=[{"name": "grace", "before": "stock", "timeout": "20s", "then": "pass"}])
    c.reach(order, lambda view: wait_of(view, "grace")["state"] == "open")
    time.sleep(4)
    moment = time.time()
    time.sleep(2)
    for name in SIMULATORS:
        c.faults(name, {"fault": "refuse"})
    say("the pass:", c.ask("POST", c.path(order, "/waits/grace/pass"), {})[0])
    if not until(lambda: c.read(order)["status"] == "stuck", 40):
        return "long after its budget and its wait, the order reads " + brief(c.read(order))
    c.kill(0)
    for name in SIMULATORS:
        c.faults(name)
    c.restore(moment)
    if c.read(order)["status"] != "stuck":
        return "the restore took the order back to " + brief(c.read(order))


main(story, begin=False, nodes=1, retry_budget="8s")
