#!/usr/bin/env python3
"""Notes are turned down for a minute, and then taken. Looks at what their dead letters do to other work. --control turns no note down."""
from rig import *

def story(c):
    c.options.update({"archive": c.archive, "archive-after": "10s"}); c.begin(); c.charged([c.accepted("first", "k")])
    notes = [not CONTROL]
    def rule(op, b):
        if "reason" in b: return 400 if notes[0] and (b["customer"], op) != ("gone", "unbook") else None
        return 400 if (b.get("customer"), op) in (("unpaid", "capture"), ("gone", "reserve"), ("void", "reserve"), ("void", "void")) and (op != "capture" or notes[0] is not None) else None
    c.payment.rule = c.warehouse.rule = rule
    o = {n: c.accepted(n, "k") for n in ("unpaid", "gone", "void")}
    c.reach(o["unpaid"], charge="failed"); c.reach(o["gone"], status="stuck"); c.reach(o["void"], status="stuck")
    say(c.act("shipments", o["unpaid"], {"carrier": "DHL", "tracking_number": "1"}, "s", seconds=0)[0], [c.act("cancel", o[n], seconds=0)[0] for n in ("gone", "void")])
    show = lambda: [say(n, brief(c.read(x)[1]), [(l["service"], l["reason"], l["error"][:50]) for l in c.letters(x)]) for n, x in o.items()]
    time.sleep(5 if CONTROL else 70); show(); notes[0] = None
    until(lambda: not any(c.read(x)[1].get("pending_changes") for x in o.values()), 100, "the notes"); time.sleep(5); show()
    got = {n: c.act("dismiss", o[n], key="d")[0] for n in ("unpaid", "void")}
    say("dismiss:", got, [l[:200] for l in c.log(0).splitlines() if "ERROR" in l or "Exception" in l][:5])
    if got["unpaid"] != 202:
        c.act("replay", o["unpaid"], key="r"); time.sleep(3); say("after the runbook's replay:"); show()
    return got["unpaid"] != 202 and "the letter of a note that has been taken since bars the dismissal of a refused capture"

main(story, founders=1, shards=1, proxied=True)
