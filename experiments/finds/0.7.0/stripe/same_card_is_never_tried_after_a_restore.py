#!/usr/bin/env python3
"""A shopper's second card fails its challenge. The nodes are restored to before that card, and the order is replayed, so it waits for a card again.
The shopper gives the same card under a new key. It must be tried. With --control the backup has the card.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    order = rig.place("ada", basket("cus_1/pm_decline") | {"payment": {"interactive": True, "timeout": "30m", "tries": 5}})
    wait = lambda: next(iter(rig.read(order).get("waits", [])), {})
    needs = lambda what: wait().get("state") == "open" and wait().get("needs") == what
    give = lambda key: rig.change(order, "/waits/payment/pass", {"payment_token": "cus_1/pm_3ds"}, key)
    until(lambda: needs("payment_token"), "the decline")
    moment = backed_up()
    give("card-1")
    until(lambda: needs("action"), "the challenge")
    stripe.end_challenge(rig.read(order)["payment_reference"], False)
    rig.change(order, "/waits/payment/wake")
    until(lambda: needs("payment_token"), "the failed challenge")
    later = backed_up()
    rig.restore_node(later if CONTROL else moment, 1)
    until(lambda: rig.letters(order), "the letter")
    rig.replay(order)
    until(lambda: needs("payment_token"), "the wait to open again")
    before = len(stripe.of(order))
    for key in ("card-2", "card-3")[:1 if CONTROL else 2]:
        status, answer = give(key)
        print(key, "gets", status, answer.get("waits"))
    within(15, lambda: len(stripe.of(order)) > before)
    tried = len(stripe.of(order)) - before
    return status == 202 and not tried, f"the card got {status} under a new key, Stripe saw {tried} new intents, and the wait needs {wait()['needs']}"


main(story)
