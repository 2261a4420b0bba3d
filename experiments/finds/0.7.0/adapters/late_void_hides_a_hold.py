#!/usr/bin/env python3
"""A guest's first card fails its challenge, and the Stripe adapter's database is dumped while the void of that payment is at Stripe. The second
card gets its hold, and the order waits. The database is restored from the dump, as the runbook says. The order must not deny that hold.

With --renewal the void is that of a saved card's renewal. With --control the dump is taken just before the void.
"""
from fake_stripe import FakeStripe
from rig import *

RENEWAL = "--renewal" in sys.argv


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)

    def fault(step, intent):
        if step == "confirm" and len(stripe.intents) > 1:
            intent["card"] = "pm_lasting"
        if step == "cancel" and not CONTROL:
            rig.dump_adapter()
    stripe.fault = fault
    content = basket("cus_1/pm_life70_1") if RENEWAL else basket("pm_3ds") | {"payment": {"interactive": True, "tries": 2}}
    order = rig.place("ada", content | {"waits": [{"name": "preorder", "before": "shipping", "timeout": "2d", "then": "cancel"}]})
    is_open = lambda name, needs=None: any(
        (wait["name"], wait["state"], wait.get("needs")) == (name, "open", needs) for wait in rig.read(order)["waits"])
    until(lambda: is_open("preorder") or is_open("payment", "action"), "the wait")
    if CONTROL:
        rig.dump_adapter()
    if not RENEWAL:
        stripe.end_challenge(stripe.of(order)[0]["id"], False)
        rig.change(order, "/waits/payment/wake")
        until(lambda: is_open("payment", "payment_token"), "the failed challenge")
        rig.change(order, "/waits/payment/pass", {"payment_token": "pm_second"}, "card-2")
    holds = lambda: [intent["status"] for intent in stripe.of(order)]
    until(lambda: holds() == ["canceled", "requires_capture"] and is_open("preorder")
          and rig.read(order)["payment_reference"] == stripe.of(order)[1]["id"], "the second hold")
    stripe.fault = lambda *_: None
    rig.restore_adapter()

    show = lambda: {name: value for name, value in rig.read(order).items() if name in ("status", "reason", "hold", "charge")}
    recovered, at_stripe = show(), holds()
    rig.replay(order)
    time.sleep(5)
    rig.change(order, "/waits/preorder/pass", {})
    within(15, lambda: show()["charge"] == "charged" or show()["status"] == "rejected")
    print("After the replay and the pass:", show(), holds())
    return recovered["hold"] == "none" and "requires_capture" in at_stripe, f"after the recovery the order read {recovered}, and Stripe had {at_stripe}"


main(story)
