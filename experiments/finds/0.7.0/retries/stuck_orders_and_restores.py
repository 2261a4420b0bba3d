"""Orders become stuck in waits before each step. No `recover --replay` may charge them, and a replay of their own must charge each once.
With --early the backup ends before the providers return, and so lacks the notes of the passes. The nodes are then restored twice more.
"""
from till import *


def story(c):
    c.options.update(backup=c.folder("backup"))
    c.begin()
    orders = [c.place("%s-%s" % (before, how), waits=[{"name": "w", "before": before, "timeout": "1h" if how == "one" else "10s", "then": "cancel" if how == "late" else "pass"}])
              for before in ("payment", "stock", "shipping", "confirm") for how in ("timeout", "late", "one")]
    for order in orders:
        c.reach(order, lambda view: wait_of(view, "w")["state"] == "open")
    for provider in SIMULATORS:
        c.faults(provider, {"fault": "refuse"})
    for job in [background(c.ask, "POST", c.path(order, "/waits/w/pass"), {}, uuid7()) for order in orders if not order["customer"].endswith("timeout")]:
        job()
    time.sleep(45)
    stuck = [order for order in orders if c.read(order)["status"] == "stuck"]
    say("stuck:", [order["customer"] for order in stuck])
    early = backed_up()
    for provider in SIMULATORS:
        c.faults(provider)
    for order in orders:
        c.reach(order, lambda view: wait_of(view, "w")["state"] != "open", 90)
    wrong, late = [], backed_up()
    captures = lambda order: sum(line["result"] == "captured" for line in c.ledger("payment", order))
    for number, moment in enumerate([early if "--early" in sys.argv else late, None, late]):
        restore(c, moment if number < 2 or "--early" not in sys.argv else early, "--replay")
        time.sleep(10)
        for order in stuck:
            say(number, order["customer"], brief(view := c.read(order)), view["charge"])
        wrong += ["restore %d charged %s" % (number, order["customer"]) for order in stuck if captures(order)]
        stuck = [order for order in stuck if not captures(order)]
    for order in stuck:
        c.insist("POST", c.path(order, "/replay"), {}, uuid7(), operator=True)
    time.sleep(10)
    return "; ".join(wrong + ["%s has %d captures" % (order["customer"], captures(order)) for order in orders if captures(order) != 1])


main(story, begin=False, nodes=1, retry_budget="10s")
