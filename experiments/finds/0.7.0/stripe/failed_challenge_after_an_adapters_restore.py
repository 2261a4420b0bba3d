#!/usr/bin/env python3
"""The adapter's database is dumped while a shopper's challenge is open. The challenge fails, and the order waits for another card, with tries and time
left. The dump is restored as the runbook says, and the nodes lose nothing. After the replay the order must take another card, and be charged.
With --control the dump is taken after the challenge has failed.
"""
from shop import *


def story(rig):
    stripe = start(rig)
    order = rig.place("ada", basket("cus_1/pm_3ds") | {"payment": {"interactive": True, "timeout": "2h", "tries": 3}})
    wait = lambda: next(iter(rig.read(order).get("waits", [])), {})
    needs = lambda what: wait().get("state") == "open" and wait().get("needs") == what
    show = lambda when: print(when, {name: rig.read(order)[name] for name in ("status", "reason", "hold")}, wait(), [each["error"] for each in rig.letters(order)])
    until(lambda: needs("action"), "the challenge")
    rig.dump_adapter()
    stripe.end_challenge(rig.read(order)["payment_reference"], False)
    rig.change(order, "/waits/payment/wake")
    until(lambda: needs("payment_token") and stripe.of(order)[0]["status"] == "canceled", "the failed challenge")
    time.sleep(2)
    if CONTROL:
        rig.dump_adapter()
    show("Before:")
    rig.restore_adapter()
    show("Recovered:")
    for _ in range(2):
        rig.replay(order)
        within(15, lambda: needs("payment_token"))
        show("Replayed:")
    status, answer = rig.change(order, "/waits/payment/pass", {"payment_token": "cus_1/pm_ok"}, "card-1")
    charged = within(15, lambda: rig.read(order)["charge"] == "charged")
    return not charged, f"another card gets {status} {answer.get('code', '')}, and the order reads {rig.read(order)['status']}"


main(story)
