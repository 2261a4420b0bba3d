"""A shopper's challenge is given up in an outage, and its replay's challenge fails. A try and an hour are left, yet a recovery rejects the order.

--control leaves the outage and the replay out.
"""
from rig import *


def story(c):
    c.options["backup"] = c.folder("backup")
    c.begin()
    order = c.place(payment_token="tok_challenge", payment={"interactive": True, "tries": 2, "timeout": "1h"})
    needs = lambda what: c.reach(order, lambda view: wait_of(view, "payment").get("state") == "open" and wait_of(view, "payment")["needs"] == what)
    wake = lambda: c.insist("POST", c.path(order, "/waits/payment/wake"))
    needs("action")
    if not CONTROL:
        c.faults("payment", {"fault": "refuse"})
        wake()
        c.reach(order, lambda view: view["status"] == "stuck", 90)
        c.faults("payment")
        c.insist("POST", c.path(order, "/replay"), key=uuid7(), operator=True)
    c.simulator("payment", "POST", "challenges", {"payment_reference": needs("action")["payment_reference"], "passed": False})
    wake()
    say("before:", wait_of(needs("payment_token"), "payment"))
    time.sleep(5)
    c.kill(0)
    c.restore()
    say("after:", brief(c.read(order)))
    if c.read(order)["status"] == "rejected":
        return "the backup had the order's open wait with a try and an hour left, and the recovery rejected it"
    c.insist("POST", c.path(order, "/replay"), key=uuid7(), operator=True)
    needs("payment_token")
    c.insist("POST", c.path(order, "/waits/payment/pass"), {"payment_token": "tok_other"}, uuid7())
    c.reach(order, lambda view: view["charge"] == "charged")


main(story, begin=False, nodes=1, retry_budget="8s")
