#!/usr/bin/env python3
"""A dismissal that recovery has brought back is refused (409) when it is repeated under its key. --control restores to after it."""
from rig import *

def story(c):
    c.options["backup"] = c.backup; c.begin(); c.charged([c.accepted("first", "k")])
    c.payment.rule = lambda op, body: 400 if op == "capture" else None
    order = c.accepted("ada", "k"); c.reach(order, charge="failed")
    until(lambda: " s behind" in c.operate("status")[1], 60, "the backup"); time.sleep(3); moment = now(); time.sleep(1)
    say("dismiss:", c.act("dismiss", order, key="d")[0]); time.sleep(4)
    c.kill(); c.restore(*(() if CONTROL else ("--before", moment))); c.recover()
    status, body = c.act("dismiss", order, key="d")
    say("repeat:", status, body.get("code"), [h["outcome"] for h in c.read(order)[1]["history"]])
    return status != 202 and "a dismissal that took effect is answered with %d" % status

main(story, founders=1, shards=1, proxied=True)
