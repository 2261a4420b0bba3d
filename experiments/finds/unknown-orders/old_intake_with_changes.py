#!/usr/bin/env python3
"""Intake goes back behind refunds, a replay, a cancellation, a shipment and an erasure, and is asked for their opposites while the steps are down.

With --interrupt, intake's nodes are killed in the middle of the recovery.
"""
from base import *


def story(c):
    def post(order, verb, body=None, key=None, seconds=30):
        return c.insist("POST", c.path(order["customer"], order["id"]) + verb, body or {}, key, seconds=seconds)

    def change(*words):
        status, body = post(*words)
        if status != 202:
            raise SetupFailed("%s got %s" % (words[1], body))

    c.begin()
    refunded, erased = c.charged([c.accepted(name, "k") for name in ("refunded", "erased")])
    c.faults("warehouse", {"fault": "refuse", "operation": "reserve"})
    replayed, cancelled, left, halfway, late = stuck = [c.accepted(name, "k") for name in ("replayed", "cancelled", "left", "halfway", "late")]
    until(lambda: all(c.read(order)[1].get("status") == "stuck" for order in stuck), 90, "stuck orders")
    c.faults("warehouse")
    time.sleep(3)
    for node in (0, 1, 2):
        c.processes[node].send_signal(signal.SIGSTOP)
    copy(c, ".old", 0, 1, 2)
    for node in (0, 1, 2):
        c.processes[node].send_signal(signal.SIGCONT)
    change(refunded, "/refunds", {"amount": 3000}, "first")
    change(replayed, "/replay", {}, "replay")
    change(cancelled, "/cancel")
    lost, _ = c.charged([c.accepted("lost", "k"), replayed])
    change(lost, "/refunds", {"amount": 500}, "first")
    change(refunded, "/shipments", {"carrier": "UPS", "tracking_number": "1Z1"}, "parcel")
    until(lambda: c.ask("POST", "/v1/customers/erased/erase")[0] == 202, 60, "an erasure")
    until(lambda: c.effects("refunded").total() == 2, 30, "the refunds")
    c.faults("warehouse", {"fault": "refuse", "operation": "book"})
    change(halfway, "/replay", {}, "replay")
    until(lambda: c.read(halfway)[1].get("step") == "shipping", 30, "a reservation")
    time.sleep(2)
    before = [c.read(order)[1] for order in (replayed, cancelled, left, refunded, erased, lost)]
    c.kill()
    c.faults("warehouse")
    put_back(c, ".old", 0, 1, 2)
    c.start(0, 1, 2)
    again = c.accepted("lost", "k", seconds=90)
    say("on old folders:", [post(*words, seconds=0)[0] for words in (
        (refunded, "/refunds", {"amount": 3000}, "second"), (cancelled, "/replay", {}, "replay"), (replayed, "/cancel"))])
    change(late, "/replay", {}, "replay")
    meanwhile = [c.accepted("meanwhile%d" % number, "k") for number in range(6)]
    up(c, 3, 4, 5)
    if "--interrupt" in sys.argv:
        c.faults("payment", {"fault": "refuse", "operation": "lookup"})
        say(c.operate("recover", check=False, timeout=15)[1])
        c.kill(0, 1, 2)
        c.faults("payment")
        up(c, 0, 1, 2)
    say(c.operate("recover", check=False)[1])
    time.sleep(20)
    say("the replay that was lost halfway:", {name: c.read(halfway)[1].get(name) for name in ("status", "step", "replays", "hold")})
    post(halfway, "/replay", {}, "again")
    c.charged(meanwhile + [halfway, late])
    say("the repeated key:", {name: c.read(again)[1].get(name) for name in ("status", "reason", "charge", "hold")})
    wrong = []
    for then in before:
        later = c.read(then)[1]
        say(then["customer"], [[order.get(name) for name in ("status", "charge", "hold", "replays")] + [[(each["amount"], each["status"]) for each in order.get("refunds", [])]]
                               for order in (then, later)])
        if (any(later.get(name) != then[name] for name in ("status", "charge", "hold")) or later["version"] < then["version"]
                or len(later["shipments"]) != len(then["shipments"]) or ("High Street" in str(later) and "High Street" not in str(then))
                or [each["amount"] for each in later["refunds"] if each["status"] == "refunded"] != [each["amount"] for each in then["refunds"]]):
            wrong.append(then["customer"])
    say("captured", c.effects("captured").total(), "refunded", c.effects("refunded").total())
    if wrong or any(list(made.values()) != [1] * 12 for made in (c.effects("captured"), c.effects("reserved", "warehouse"))) or c.effects("refunded").total() != 2:
        return "money moved again, or these orders changed: %s" % wrong


main(story, founders=6, shards=1, retry_budget="15s", service_nodes="intake=0+1+2,stock=3+4+5,shipping=3+4+5,payment=3+4+5")
