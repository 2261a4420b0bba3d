#!/usr/bin/env python3
"""A challenge has failed, and its shopper has a try and half an hour left. Stripe answers 500 to the cancellation of that intent until the restored shard
has opened. The recovery then rejects the order, which it should park. With --control Stripe is well by the time of the restore."""
from fake_stripe import error
from shop import *


def story(rig):
    stripe = start(rig)
    stripe.fault = lambda step, _: error(500, "api_error") if step == "cancel" else None
    order = rig.place("ada", basket("cus_1/pm_3ds") | {"payment": {"interactive": True, "tries": 2}})
    needs = lambda: [wait["needs"] for wait in rig.read(order).get("waits", [])]
    until(lambda: needs() == ["action"], "the challenge")
    stripe.end_challenge(rig.read(order)["payment_reference"], False)
    rig.change(order, "/waits/payment/wake")
    until(lambda: needs() == ["payment_token"], "the wait for a card")
    moment = backed_up()
    if CONTROL:
        stripe.fault = lambda *_: None
    rig.restore_node(moment, 1)
    print("once the shard is open, a read gets", call("GET", rig.path(order), key=STOREFRONT)[0])
    stripe.fault = lambda *_: None
    view = rig.read(order)
    return view["status"] == "rejected", "the order is %s, with the reason %s" % (view["status"], view["reason"])


main(story)
