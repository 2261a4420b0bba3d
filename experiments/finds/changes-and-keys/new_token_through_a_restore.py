#!/usr/bin/env python3
"""A replay brings a new payment token, and all nodes are restored. The old card must get no further hold.

By default, the replay that needs no operator has failed, and payment's nodes are down when the operator's gets its 202. The new card must be charged.
With `lost`, the restore goes back to before the failure, and the new card's hold expires before its capture. With --control the nodes only restart.
"""
from rig import *

LOST = "lost" in sys.argv


def hold_for(seconds):
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": seconds})


def story(c):
    c.options.update({"backup": c.backup} if LOST else {"backup": c.backup, "service-nodes": "payment=3+4+5"})
    c.begin()
    c.charged([c.accepted("first", "k")])
    hold_for(7)
    c.payment.rule = lambda operation, body: 503 if operation == "capture" else None
    order = c.accepted("ada", "k", payment_token="tok_old")
    c.reach(order, status="confirmed")
    time.sleep(8)
    before = now()
    time.sleep(2)
    hold_for(7 if LOST else 604800)
    c.payment.rule = lambda operation, body: 400 if body and operation == ("capture" if LOST else "authorize") else None
    c.reach(order, charge="failed")
    c.payment.rule = lambda operation, body: 503 if operation == "capture" else None
    if not LOST:
        time.sleep(4)
        c.kill(3, 4, 5)
    status, body = c.act("replay", order, {"payment_token": "tok_new"}, "replay-1")
    if status != 202:
        raise SetupFailed("the replay got %s %s" % (status, body))
    time.sleep(10 if LOST else 5)
    c.kill()
    c.payment.rule = lambda operation, body: None
    if CONTROL:
        c.start(*range(c.founders))
    else:
        c.restore(*(["--before", before] if LOST else []))
        c.recover()
    until(lambda: c.read(order)[1].get("charge") in ("charged", "failed"), 60, "the charge to end")
    cards = [line["contents"]["payment_token"] for line in c.ledger("payment", order) if line.get("result") == "authorized"]
    view = c.read(order)[1]
    say(brief(view), "- holds:", cards)
    if cards != ["tok_old", "tok_new"] or view["charge"] != ("failed" if LOST else "charged"):
        return "the cards that were held are %s, and the charge reads %s" % (cards, view["charge"])


main(story, founders=3 if LOST else 6, shards=1, proxied=True)
