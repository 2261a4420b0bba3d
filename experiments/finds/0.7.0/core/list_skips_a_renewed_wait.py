"""`GET /v1/waits` skips an open wait whose hold is renewed between two pages. It takes 80 s.

No provider fails: an authorization only takes two to three seconds. --control reads both pages after the renewal.
"""
from rig import *


def story(c):
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 70})
    wait = lambda before, timeout: [{"name": "review", "before": before, "timeout": timeout, "then": "cancel"}]
    for customer in ("bo", "cy", "di"):
        c.place(customer, waits=wait("payment", "30m"))
    order = c.reach(c.place(waits=wait("stock", "24h")), lambda view: wait_of(view, "review")["state"] == "open")
    c.faults("payment", {"fault": "slow", "operation": "authorize"})
    renewed = lambda: c.reach(order, lambda view: view["replays"] == 1 and view["hold"] == "held")
    page = lambda cursor: c.insist("GET", "/v1/waits?limit=2&cursor=" + cursor, operator=True)[1]
    say("the renewal has begun:", brief(c.reach(order, lambda view: view["replays"] == 1, 90)))
    if CONTROL:
        renewed()
    pages = [page("")]
    say("the renewal has ended:", brief(renewed()))
    while pages[-1]["next_cursor"]:
        pages.append(page(pages[-1]["next_cursor"]))
    listed = [each["customer"] for one in pages for each in one["waits"]]
    say("listed:", listed, "unanswered:", [one["unanswered_shards"] for one in pages])
    if order["customer"] not in listed:
        return "a wait that was open all the time is on no page"


main(story)
