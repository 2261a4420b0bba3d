"""A failed refund that is still owed leaves `GET /v1/refunds?status=failed` for good, if 0.6.0 leads when a later refund fails.

It needs $OLD_LARKSPUR, a build of 0.6.0. --control restarts the node on the new release each time.
"""
from rig import *


def story(c):
    def run(program):
        c.stop(0)
        c.programs[0] = program
        c.start(0)
        c.ready(0)

    old = c.programs[0] = os.environ["OLD_LARKSPUR"]
    c.begin()
    order = c.reach(c.place(payment_token="tok_norefund"), lambda view: view["charge"] == "charged")
    run(c.program)
    failed = lambda count: c.reach(order, lambda view: [each["status"] for each in view["refunds"]] == ["failed"] * count)
    c.insist("POST", c.path(order, "/refunds"), {"amount": 1000, "lines": [{"line": 0, "quantity": 1}]}, uuid7())
    failed(1)
    time.sleep(1)
    c.faults("payment", {"fault": "refuse", "operation": "refund"})
    c.insist("POST", c.path(order, "/refunds"), {}, uuid7())
    run(c.program if CONTROL else old)
    c.faults("payment")
    failed(2)
    run(c.program)
    owed = sorted(each["amount"] for each in c.read(order)["owed_refunds"])
    listed = sorted(each["amount"] for each in c.insist("GET", "/v1/refunds?status=failed", operator=True)[1]["refunds"])
    if owed != listed:
        return "the order owes %s, and the list has %s" % (owed, listed)


main(story, begin=False, nodes=1)
