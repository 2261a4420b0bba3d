"""A challenge times out while no provider takes the note of an early pass, and its order becomes stuck. The replay is to reject it, but opens the
challenge anew, and the order can then be charged. With --control the notes return within the retry budget."""
from rig import *


def story(c):
    order = c.place(payment_token="tok_challenge", payment={"interactive": True, "timeout": "8s"},
                    waits=[{"name": "fraud", "before": "stock", "timeout": "1h", "then": "cancel"}])
    first = wait_of(c.reach(order, lambda view: wait_of(view, "payment").get("state") == "open"), "payment")
    reference = c.read(order)["payment_reference"]
    c.faults("payment", {"fault": "refuse", "operation": "void"})
    c.faults("warehouse", {"fault": "refuse"})
    say("the pass gets", c.ask("POST", c.path(order, "/waits/fraud/pass"), {})[0])
    time.sleep(10) if CONTROL else say(brief(c.reach(order, lambda view: view["status"] == "stuck")))
    for provider in SIMULATORS:
        c.faults(provider)
    c.reach(order, lambda view: wait_of(view, "fraud")["state"] == "passed", 90)
    time.sleep(4)
    say(json.dumps(c.insist("GET", "/v1/dead-letters", operator=True)[1]["dead_letters"]))
    c.insist("POST", c.path(order, "/replay"), None, uuid7(), operator=True)
    time.sleep(3)
    view = c.read(order)
    say("after the replay:", brief(view), "until", first["until"], "has become", wait_of(view, "payment")["until"])
    if view["status"] != "rejected":
        late = time.time() - seconds(first["until"])
        c.simulator("payment", "POST", "challenges", {"payment_reference": reference, "passed": True})
        c.insist("POST", c.path(order, "/waits/payment/wake"))
        view = c.reach(order, lambda view: view["charge"] == "charged" or view["status"] == "rejected", 30)
        return "its shopper completed the challenge %d s after its timeout, and the order is %s and %s" % (late, view["status"], view["charge"])


main(story, nodes=1, retry_budget="12s")
