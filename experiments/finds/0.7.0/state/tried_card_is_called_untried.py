"""A card that the bank has been asked about gets 409 `no_card_needed`, which says that it was not tried.

The answer to its authorization is lost, and another tab cancels before the next try. --control leaves the cancellation out.
"""
from rig import *


def story(c):
    wrong = []
    for token in "tok_decline_2", "tok_challenge_2", "tok_good":
        c.faults("payment")
        order = c.place(payment_token="tok_decline_1", payment={"interactive": True, "tries": 3})
        c.reach(order, lambda view: wait_of(view, "payment").get("needs") == "payment_token")
        c.faults("payment", {"fault": "lose_reply", "operation": "authorize"})
        give = lambda key=uuid7(): c.insist("POST", c.path(order, "/waits/payment/pass"), {"payment_token": token}, key)
        answer = background(give)
        c.reach(order, lambda view: wait_of(view, "payment")["state"] == "passed")
        until(lambda: any(line["contents"].get("payment_token") == token for line in c.ledger("payment", order)), 1)
        c.faults("payment")
        if not CONTROL:
            c.insist("POST", c.path(order, "/cancel"))
        status, body = answer()
        time.sleep(3)
        tried = [line["result"] for line in c.ledger("payment", order) if line["contents"].get("payment_token") == token]
        say(token, "got", status, body.get("code"), "and its repeat", give()[0], "| the provider:", tried)
        if status == 409 and tried:
            wrong.append(token)
    if wrong:
        return "the provider tried %s, and the answer says that it did not" % wrong


main(story, nodes=1, call_timeout="3s")
