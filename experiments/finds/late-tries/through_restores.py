#!/usr/bin/env python3
"""nginx holds orders, refunds and shipments through a power cut and two restores of one backup. --apart gives intake its own nodes."""
from held import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    proxy, nodes = Holder(c), range(c.founders)
    until(lambda: all(n["backup"] and n["backup"]["groups_without_base"] == 0 for n in c.ask("GET", "/v1/cluster")[1]["nodes"]), 60, "the backup")
    c.charged([c.accepted("first", "k")]); time.sleep(4)
    moment = now()

    def power_cut():
        c.kill(); c.start(*nodes); c.ready(*nodes)

    def restore():
        c.kill(); c.faults("payment"); c.restore("--before", moment); c.recover()

    for step, fault in enumerate((power_cut, restore, restore)):
        c.faults("payment", {"fault": "refuse"})
        waiting = [c.accepted(customer, "k") for customer in names("waiting%d" % step, 8)]
        latest = {order["customer"]: post(c, c.path(order["customer"]), "probe", str(2 ** 52)).token for order in waiting}
        fill(c, "fill%d" % step, 300)
        tries = [(path, "k%d" % number, token, body) for order in waiting
                 for number, token in enumerate(["0", latest[order["customer"]]] + [None] * (fault is power_cut))
                 for path, body in ((c.path(order["customer"]), BASKET), (c.path(order["customer"], order["id"]) + "/refunds", {"amount": 1}),
                                    (c.path(order["customer"], order["id"]) + "/shipments", {"carrier": "C", "tracking_number": "1"}))]
        held = [proxy.hold(*each) for each in tries]
        say("with tokens", set(latest.values()), "the resends got", dict(collections.Counter(post(c, *each).outcome for each in tries)))
        fault(); drain(c)
        new = tally(try_once(c, names("new%d" % step, 50))), collections.Counter(come_back(c, each) for each in names("zero%d" % step, 20))
        for customer in latest:
            post(c, c.path(customer), "probe", str(2 ** 52))
        got = proxy.release(held)
        say("after a", fault.__name__, "held tries got", got, "and new keys", new)
        if "202" in got or any(set(each) != {"202 "} for each in new):
            return "a held try was taken, or a new key was not"
        drain(c)


main(story, backlog_limit=200, **({"founders": 6, "service_nodes": "intake=3+4+5"} if "--apart" in sys.argv else {}))
