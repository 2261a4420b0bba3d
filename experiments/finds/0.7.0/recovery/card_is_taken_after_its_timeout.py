"""The wait for another card does not time out while no provider takes the note of an early pass. The order never reads stuck, and a card that comes
long after `until` is charged. With --control the pass is not sent."""
from rig import *


def story(c):
    order = c.place(payment_token="tok_decline", payment={"interactive": True, "tries": 2, "timeout": "6s"},
                    waits=[{"name": "fraud", "before": "stock", "timeout": "1h", "then": "cancel"}])
    end = seconds(wait_of(c.reach(order, lambda view: wait_of(view, "payment").get("state") == "open"), "payment")["until"])
    c.faults("payment", {"fault": "refuse"})
    c.faults("warehouse", {"fault": "refuse"})
    CONTROL or say("the pass gets", c.ask("POST", c.path(order, "/waits/fraud/pass"), {})[0])
    time.sleep(45)
    view = c.read(order)
    say("%d s after its timeout, with a budget of 12 s:" % (time.time() - end), brief(view))
    card = "POST", c.path(order, "/waits/payment/pass"), {"payment_token": "tok_123"}, uuid7()
    say("the card gets", c.ask(*card)[0])
    for provider in SIMULATORS:
        c.faults(provider)
    status = c.insist(*card, limit=90)[0]
    now = c.reach(order, lambda view: view["charge"] == "charged" or view["status"] in ("rejected", "stuck"), 90)
    say("its repeat gets", status, brief(now), now["charge"])
    return status == 202 and "the order read %s with an open wait, took a late card, and is %s" % (view["status"], now["charge"])


main(story, nodes=1, retry_budget="12s")
