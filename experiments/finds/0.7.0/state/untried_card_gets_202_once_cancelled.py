"""A card's first decided answer is 202 with a cancelled order, though the provider has never had that card and never will.

Payment is down. The card gets 503, the order becomes stuck and is cancelled, and the storefront repeats its request.
--control cancels before the order is stuck.
"""
from rig import *


def story(c):
    order = c.place(payment_token="tok_decline_1", payment={"interactive": True, "tries": 3})
    c.reach(order, lambda view: wait_of(view, "payment").get("needs") == "payment_token")
    c.kill("payment")
    card = "POST", c.path(order, "/waits/payment/pass"), {"payment_token": "tok_new"}, uuid7()
    say("the card got", c.ask(*card)[0])
    if not CONTROL:
        c.reach(order, lambda view: view["status"] == "stuck")
    say("the cancellation got", c.insist("POST", c.path(order, "/cancel"))[0])
    say("while payment is down, the repeat gets", c.ask(*card)[0])
    c.spawn("payment", "simulate", "payment", "--port", str(PORT + SIMULATORS["payment"]), "--data-dir", os.path.join(c.dir, "payment"))
    until(lambda: call(PORT + SIMULATORS["payment"], "GET", "/sim/ledger")[0] == 200, 60, "payment")
    c.reach(order, lambda view: view["hold"] == "none")
    status, body = c.insist(*card)
    tried = [line["result"] for line in c.ledger("payment", order) if line["contents"].get("payment_token") == "tok_new"]
    say("the repeat got", status, body.get("code") or brief(body), "| the provider:", tried)
    if status == 202 and not tried:
        return "a card that was never sent got 202 with a %s order" % body["status"]


main(story, nodes=1, retry_budget="10s")
