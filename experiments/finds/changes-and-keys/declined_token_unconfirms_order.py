#!/usr/bin/env python3
"""A confirmed order's capture gets 400, it ships, and a replay's new card is declined. A restore to before the confirmation
turns it into `rejected`, unbooks it, releases its stock and drops its shipment. --control gives a good card instead.

The backup has the order, pending at its booking. The 400 has `not_executed`, and leaves no row at the provider.
With --late the backup has the confirmation, the shipment and the replay, and lacks only the decline."""
from rig import *
LATE = "--late" in sys.argv

def story(c):
    c.options["backup"] = c.backup; c.begin(); c.charged([c.accepted("first", "k")])
    c.payment.rule = lambda op, body: 400 if op == "capture" else None
    c.faults("warehouse", {"fault": "refuse", "operation": "book"})
    order = c.accepted("ada", "k"); c.reach(order, step="shipping")
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"); time.sleep(3); moment = now(); time.sleep(1)
    c.faults("warehouse"); c.reach(order, charge="failed")
    if LATE: c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    say("shipment:", c.act("shipments", order, {"carrier": "DHL", "tracking_number": "JD01"}, "s")[0],
        "replay:", c.act("replay", order, {"payment_token": "tok_new" if CONTROL else "tok_decline"}, "r")[0])
    if LATE: time.sleep(4); moment = now(); time.sleep(1); c.faults("payment")
    time.sleep(3); before = c.reach(order, charge="failed"); say(brief(before), before["shipments"])
    c.kill(); c.restore("--before", moment); c.recover(); time.sleep(5)
    after = c.read(order)[1]; say(brief(after), after["shipments"], c.effects(order))
    return after["status"] != "confirmed" and "a confirmed and shipped order is now " + after["status"]

main(story, founders=1, shards=1, proxied=True)
