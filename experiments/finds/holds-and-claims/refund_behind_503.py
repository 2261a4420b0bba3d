#!/usr/bin/env python3
"""A gateway answers a refund with 503 though it has passed the request on, and Stripe executes that once it has forgotten the key.
With --control the answer is 504."""
from account import *


def story(rig):
    stripe, order = begin(rig)
    serve, held = stripe.serve, []

    def gateway(*request):
        if request[:2] == ("POST", "/v1/refunds") and not held:
            held.extend(request)
            return error(504 if CONTROL else 503, "api_error")
        return serve(*request)

    stripe.serve = gateway
    until(lambda: call("POST", rig.path(order) + "/refunds", {"amount": 500}, OPERATOR, {"Idempotency-Key": "r"})[0] == 202, "the refund")
    until(lambda: held, "its request")
    time.sleep(15)
    stripe.saved.clear()
    serve(*held)
    until(lambda: rig.read(order)["refunds"][0]["status"] == "refunded", "its payment")
    paid = sum(each["amount"] for each in stripe.refunds)
    return paid != 500, f"a refund of 500 has paid {paid}"


main(story)
