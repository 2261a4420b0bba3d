#!/usr/bin/env python3
"""A capture is turned down as invalid, and an operator replays it with a new card while payment is down. The node is restored to before
the refusal, and the hold has expired by then. If the replay got 202, the old card must get no further hold.
With --control the restore keeps the replay."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *


def story(c):
    c.options["backup"] = c.backup
    c.begin()
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": 10})
    c.payment.rule = lambda operation, body: 503 if operation == "capture" else None
    order = c.accepted("ada", "k", payment_token="tok_old")
    c.reach(order, status="confirmed")
    time.sleep(10)
    before = now()
    time.sleep(2)
    call(PORT + 198, "PUT", "/sim/settings", {"hold_lifetime_s": 604800})
    c.payment.rule = lambda operation, body: 400 if operation == "capture" else None
    c.reach(order, charge="failed")
    c.payment.rule = lambda operation, body: 503
    status = c.ask("POST", c.path("ada", order["id"]) + "/replay", {"payment_token": "tok_new"}, "replay-1", bearer=c.operator)[0]
    say("the replay got", status)
    if status not in (202, 503):
        raise SetupFailed("the replay was refused")
    time.sleep(5)
    c.kill()
    c.payment.rule = lambda operation, body: None
    c.restore(*([] if CONTROL else ["--before", before]))
    c.recover()
    until(lambda: c.read(order)[1].get("charge") in ("charged", "failed"), 60, "the charge to end")
    cards = [line["contents"]["payment_token"] for line in c.ledger("payment", order) if line.get("result") == "authorized"]
    say(brief(c.read(order)[1]), "- holds:", cards)
    if status == 202 and "tok_old" in cards[1:]:
        return "the cards that were held are %s" % cards


main(story, founders=1, shards=1, proxied=True)
