"""Orders that the backup knows as stuck are charged by `recover --replay`, which is to leave them out. With --control they wait before shipping."""
from rig import *

BEFORE = "shipping" if CONTROL else "confirm"


def story(c):
    c.options.update(backup=c.folder("backup"))
    c.begin()
    orders = [c.place("shopper-%d" % number, waits=[{"name": "ship", "before": BEFORE, "timeout": "8s", "then": "pass"}]) for number in range(3)]
    for order in orders:
        c.reach(order, lambda view: wait_of(view, "ship")["state"] == "open")
    for provider in SIMULATORS:
        c.faults(provider, {"fault": "refuse"})
    orders.append(c.place("plain"))
    for order in orders:
        c.reach(order, lambda view: view["status"] == "stuck")
    for provider in SIMULATORS:
        c.faults(provider)
    for order in orders[:3]:
        c.reach(order, lambda view: wait_of(view, "ship")["state"] == "passed", 90)
    time.sleep(15)
    for order in orders:
        say("before the restore:", order["customer"], brief(c.read(order)))
    c.stop(0)
    shutil.rmtree(c.data(0))
    c.run("restore", "--from", c.options["backup"], "--config", c.config(0), "--data-dir", c.data(0))
    c.start(0)
    c.ready(0)
    say(c.operate("recover", "--replay")[1])
    time.sleep(10)
    for order in orders:
        view = c.read(order)
        say("after the recovery:", order["customer"], brief(view), view["charge"])
    charged = [order for order in orders if any(line["result"] == "captured" for line in c.ledger("payment", order))]
    return charged and "%d orders that were stuck in the backup have been charged" % len(charged)


main(story, begin=False, nodes=1, retry_budget="10s")
