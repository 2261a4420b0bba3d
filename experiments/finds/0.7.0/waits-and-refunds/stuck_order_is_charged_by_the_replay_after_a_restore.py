"""An order is left `stuck` before its confirmation, and its pass is noted later. `recover --replay` then charges it, though the backup has it as stuck.

--control lets it wait before `shipping`.
"""
from rig import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    c.backed_up()
    order = c.place(waits=[{"name": "grace", "before": "shipping" if CONTROL else "confirm", "timeout": "4s", "then": "pass"}])
    c.reach(order, lambda view: wait_of(view, "grace")["state"] == "open")
    for name, undo in ("payment", "void"), ("warehouse", "unbook"):
        c.faults(name, {"fault": "refuse", "operation": undo})
    c.reach(order, lambda view: view["status"] == "stuck", 70)
    for name in SIMULATORS:
        c.faults(name)
    say("before:", brief(c.reach(order, lambda view: wait_of(view, "grace")["state"] == "passed", 70)))
    time.sleep(3)
    c.kill(0)
    c.restore()
    say(c.operate("recover", "--replay")[1])
    if until(lambda: c.executed(order, "captured"), 10):
        return "the replay of the restored orders charged one that had been left stuck"
    say("after: ", brief(c.read(order)), c.insist("GET", "/v1/dead-letters", operator=True)[1]["dead_letters"])
    c.insist("POST", c.path(order, "/replay"), {}, operator=True)
    c.reach(order, lambda view: view["charge"] == "charged", what="its own replay to charge it")


main(story, begin=False, nodes=1, retry_budget="8s")
