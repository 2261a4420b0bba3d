#!/usr/bin/env python3
"""A shopper's second card fails its challenge. They give the same card again under a new key, pass its challenge, and are charged. The nodes are restored
to before that second try. Its repeat must get 202 again. With --control the last card is another one.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    order = rig.place("ada", basket("cus_1/pm_decline") | {"payment": {"interactive": True, "timeout": "30m", "tries": 5}})
    needs = lambda what: any(wait["state"] == "open" and wait["needs"] == what for wait in rig.read(order).get("waits", []))
    give = lambda card, key: rig.change(order, "/waits/payment/pass", {"payment_token": "cus_1/" + card}, key)

    def challenge(card, key, passed):
        until(lambda: needs("payment_token"), "the wait for a card")
        print(key, "gets", give(card, key)[0])
        until(lambda: needs("action"), "the challenge")
        stripe.end_challenge(rig.read(order)["payment_reference"], passed)
        rig.change(order, "/waits/payment/wake")
        until(lambda: not needs("action"), "the challenge's end")
    last = "pm_3ds_other" if CONTROL else "pm_3ds"
    challenge("pm_3ds", "card-1", False)
    moment = backed_up()
    challenge(last, "card-2", True)
    until(lambda: rig.read(order)["charge"] == "charged", "the charge")
    rig.restore_node(moment, 1)
    status, answer = give(last, "card-2")
    return status != 202, f"the repeat gets {status} {answer.get('code', '')}, and the order reads {rig.read(order)['charge']}"


main(story)
