"""`GET /v1/waits` skips the open wait of a stuck order that is replayed between two pages. It takes 100 s.

The order is stuck since payment refused to authorize when its hold was renewed. --control replays it before the first page.
"""
from rig import *


def story(c):
    c.simulator("payment", "PUT", "settings", {"hold_lifetime_s": 70})
    wait = lambda before, timeout: [{"name": "review", "before": before, "timeout": timeout, "then": "cancel"}]
    for customer in "bo", "cy", "di":
        c.place(customer, waits=wait("payment", "30m"))
    order = c.reach(c.place(waits=wait("stock", "24h")), lambda view: wait_of(view, "review")["state"] == "open")
    c.faults("payment", {"fault": "refuse", "operation": "authorize"})
    say(brief(c.reach(order, lambda view: view["status"] == "stuck", 120)))
    c.faults("payment")

    def replay():
        c.insist("POST", c.path(order, "/replay"), key=uuid7(), operator=True)
        say(brief(c.reach(order, lambda view: view["status"] == "replaying" and view["hold"] == "held" and not view["reason"])))

    page = lambda cursor: c.insist("GET", "/v1/waits?limit=2&cursor=" + cursor, operator=True)[1]
    if CONTROL:
        replay()
    pages = [page("")]
    if not CONTROL:
        replay()
    while pages[-1]["next_cursor"]:
        pages.append(page(pages[-1]["next_cursor"]))
    listed = [each["customer"] for one in pages for each in one["waits"]]
    say("listed:", listed, "unanswered:", [one["unanswered_shards"] for one in pages], "|", brief(c.read(order)))
    if order["customer"] not in listed:
        return "a wait that was open all the time is on no page"


main(story, nodes=1, retry_budget="5s")
