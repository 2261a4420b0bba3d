#!/usr/bin/env python3
"""An order ships unpaid, its hold is voided, and its key is dropped and repeated (K7). The node is then restored to before the second order."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "changes-and-keys"))
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "2s", "key-window": "5s", "backup": c.backup})
    c.begin()
    c.payment.rule = lambda operation, body: 400 if body and (operation == "capture" or body.get("payment_token") == "tok_new") else None
    first = c.accepted("ada", "k")
    c.reach(first, charge="failed")
    c.act("replay", first, {"payment_token": "tok_new"}, "replay")
    c.reach(first, charge="failed", replays=1)
    c.act("dismiss", first)
    c.payment.rule = lambda operation, body: None

    def repeated():
        time.sleep(2)
        before = now()
        time.sleep(1)
        order = c.accepted("ada", "k")
        return order["id"] != first["id"] and (before, order)

    before, second = until(repeated, 300, "the key to be dropped")
    until(lambda: c.read(second)[1]["hold"] == "none" or c.read(second)[1]["charge"] == "charged", 60, "the second order to end")
    say(brief(c.read(second)[1]), c.effects(second))
    if "book:booked" in c.effects(second):
        return "the key has shipped twice"
    c.kill()
    c.restore("--before", before)
    c.recover()
    view = c.reach(second, status="cancelled")
    if view["reason"] != "duplicate":
        return "after the restore it reads " + brief(view)


main(story, founders=1, shards=1, proxied=True)
