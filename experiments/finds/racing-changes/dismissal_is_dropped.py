#!/usr/bin/env python3
"""A dismissal that comes while an earlier one waits for its note gets 202 and dismisses nothing, so a replay sends the call.
--bulk: the second dismissal is a bulk job. --control: the first has ended before the second is sent."""
from base import *


def story(c):
    c.begin()
    state = {"release": 503, "note": 503}
    c.payment.rule = lambda op, body: state["note"] if "reason" in body else 400 if op == "void" else None
    c.warehouse.rule = lambda op, body: state["release"] if op == "release" else None
    order = c.accepted("ada", "k", ship_to=dict(ADDRESS, postal_code="00000"))
    services = lambda: sorted(letter["service"] for letter in c.letters())
    until(lambda: services() == ["payment"], 30, "the void's letter")
    say("first dismissal:", c.act("dismiss", order, key="first", seconds=0)[0])
    state["release"] = 400
    until(lambda: services() == ["payment", "stock"], 60, "the release's letter")
    state["note"] = None if CONTROL else 503
    if CONTROL:
        until(lambda: services() == ["stock"], 60, "the first dismissal")
    threading.Timer(0.5, state.update, [{"note": None}]).start()
    if "--bulk" in sys.argv:
        path = "/v1/dismissals/" + c.insist("POST", "/v1/dismissals", {})[1]["id"]
        until(lambda: c.ask("GET", path)[1]["state"] == "finished", 90, "the job")
        status, job = c.ask("GET", path)
        say("the job:", {name: job[name] for name in ("state", "matched", "done", "refused")})
        confirmed = job["done"] == job["matched"]
    else:
        status = c.act("dismiss", order, key="second", seconds=90)[0]
        say("second dismissal:", status)
        confirmed = status == 202
    say("letters left:", services())
    state["release"] = None
    c.insist("POST", "/v1/replays", {})
    time.sleep(5)
    say(c.effects(order))
    return confirmed and "release:released" in c.effects(order) and "a release was sent after its dismissal had been confirmed"


main(story, shards=1, proxied=True)
