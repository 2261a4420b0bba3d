#!/usr/bin/env python3
"""Stripe refuses one capture, and the cluster is restored twice. The order must be readable after each, and be charged once when the refusals end.

The clocks were set back before the order, unless --control is given. The warehouse is down until the first restore, so the capture begins
after it, unless --early is given. --service-nodes gives payment a log of its own."""
from shared import *

APART = ["--service-nodes", "payment=0+1+2"] if "--service-nodes" in sys.argv else []


def story(rig):
    stripe = begin(rig, 3 if APART else 1, not CONTROL, *APART)
    stripe.fault = lambda step, _: error(403) if step == "capture" else None
    if "--early" not in sys.argv:
        call("PUT", rig.warehouse + "/sim/faults", [{"fault": "refuse", "operation": "reserve"}])
    order = rig.place("ada", CARD)
    until(lambda: stripe.holds_of(order), "the hold")
    seen = []
    for _ in range(2):
        time.sleep(8)
        restore(rig, rig.dir / "backup", *APART)
        call("PUT", rig.warehouse + "/sim/faults", [])
        until(lambda: stripe.counts["capture", 403], "the refusal")
        within(15, lambda: call("GET", rig.path(order), key=STOREFRONT)[0] == 200)
        seen += [call("GET", url, key=STOREFRONT)[0] for url in (rig.path(order), rig.nodes[0] + "/v1/customers/ada/orders")]
        print(seen, rig.sql("SELECT key FROM keys").split(), flush=True)
    stripe.fault = lambda *_: None
    charged = within(120, lambda: call("GET", rig.path(order), key=STOREFRONT)[0] == 200 and rig.read(order)["charge"] == "charged")
    holds = [hold["status"] for hold in stripe.holds_of(order)]
    return max(seen) > 200 or not charged or holds != ["succeeded"], f"the order and its list got {seen}; charged: {charged}; holds: {holds}"


main(story)
