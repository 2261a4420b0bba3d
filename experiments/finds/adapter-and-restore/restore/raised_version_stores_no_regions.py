#!/usr/bin/env python3
"""R5, B3, C4. A cluster of 0.4.0 (OLD_LARKSPUR) with three regions is upgraded, and its version raised to 5. A fourth region is then added
by the manual. Earlier orders must be refundable, and a restore to before the change must charge nobody twice.
With --control the nodes restart once between the raise and the change. With --fresh the cluster is founded by LARKSPUR.
FOUNDERS (1) gives the nodes. With --kill they are killed for the change, so that no hand-over begins a term."""
from rig import *

FRESH = "--fresh" in sys.argv


def story(c):
    nodes = range(c.founders)
    c.options["backup"] = c.backup
    c.regions("payment", 0, 1, 2)
    c.regions("warehouse", 0)
    if not FRESH:
        c.launcher = os.environ["OLD_LARKSPUR"]
    c.begin()
    c.launcher = LARKSPUR
    if not FRESH:
        for node in nodes:
            c.stop(node), c.start(node), c.ready(*nodes)
        until(lambda: not c.operate("settings", "cluster-version=5", check=False)[0], 30, "the raise")
    if CONTROL:
        c.stop(), c.start(*nodes), c.ready(*nodes)
    early = c.charged([c.accepted("early%d" % n, "k") for n in range(60)])
    c.backed_up()
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    waiting = [c.accepted("waiting%d" % n, "k") for n in range(60)]
    time.sleep(2)
    moment = now()
    time.sleep(1)
    c.faults("payment")
    orders = c.charged(waiting + [c.accepted("later%d" % n, "k") for n in range(60)])
    if "--kill" in sys.argv:
        c.kill()
    say(c.change_regions("payment", 0, 1, 2, 3))
    for order in early:
        c.insist("POST", c.path(order["customer"], order["id"]) + "/refunds", {"amount": 100}, "r", bearer=c.storefront)
    states = lambda: collections.Counter(c.read(order)[1]["refunds"][0]["status"] for order in early)
    until(lambda: not states()["pending"], 20)
    failed = states()["failed"]
    say("refunds:", dict(states()))
    c.stop()
    c.restore("--before", moment)
    say(c.recover())
    time.sleep(5)
    unasked = sum(count > 1 for count in c.effects("captured").values())
    again = [c.accepted(order["customer"], "k") for order in orders]
    time.sleep(5)
    unpaid = [order for order in again if c.read(order)[1]["charge"] == "failed"]
    say("dead letters:", str(c.insist("GET", "/v1/dead-letters")[1])[:700])
    for order in unpaid:
        c.insist("POST", c.path(order["customer"], order["id"]) + "/replay", {"payment_token": "tok_456"})
    time.sleep(4)
    twice = lambda provider, result: sum(count > 1 for count in collections.Counter(
        call["contents"]["customer"] for call in c.ledger(provider) if call.get("result") == result and not call["replayed"]).values())
    found = (failed, unasked, len(unpaid), twice("payment", "captured"), twice("warehouse", "booked"))
    if any(found):
        return "%d of 60 refunds failed. Of 120 charged orders, recovery captured %d again, and %d read charge: failed. After their replay %d are charged twice and %d booked twice" % found


main(story, founders=int(os.environ.get("FOUNDERS", 1)))
