#!/usr/bin/env python3
"""The Stripe adapter's database is dumped while an order waits with its hold. The bank then takes the hold away, the order is confirmed, its
capture fails, and the card of its replay is declined. It reads `confirmed` and `charge: failed`, and awaits another card. The database is
restored from the dump, as the runbook says. The nodes have lost nothing, so the order must stay confirmed.

With --control the dump is taken just before the restore.
"""
from fake_stripe import FakeStripe
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    order = rig.place("ada", basket("cus_1/pm_1") | {"waits": [{"name": "review", "before": "confirm", "timeout": "2d", "then": "cancel"}]})
    until(lambda: rig.read(order)["waits"][0]["state"] == "open", "the wait")
    rig.dump_adapter()
    stripe.of(order)[0].update(status="canceled", amount_capturable=0)
    rig.change(order, "/waits/review/pass", {})
    until(lambda: rig.letters(order), "the failed capture")
    rig.replay(order, "--payment-token", "cus_1/pm_decline")
    until(lambda: "declined" in str(rig.letters(order)), "the decline")
    show = lambda now: {name: now.get(name) for name in ("status", "reason", "charge")}
    print("Before the restore:", show(rig.read(order)), [intent["metadata"]["larkspur_key"] for intent in stripe.of(order)])
    if CONTROL:
        rig.dump_adapter()
    print(next(line for line in rig.restore_adapter().splitlines() if line.startswith("Orders decided")))
    now = rig.read(order)
    return now["status"] != "confirmed", f"after the recovery the order reads {show(now)}"


main(story)
