#!/usr/bin/env python3
"""A customer's saved payment method is no card (Link or a bank account), so Stripe refuses the intent with a 400. The order must be
rejected. TRIGGER=create (default) refuses the creation and names no parameter. TRIGGER=confirm refuses the confirmation, naming
payment_method. Which of these Stripe does is not confirmed. With --control the creation is refused for a removed card."""
from common import *

STEP = "create" if CONTROL else os.environ.get("TRIGGER", "create")


class WithMethods(FakeStripe):
    def serve(self, method, target, headers, body):
        if target.startswith("/v1/payment_methods/"):
            return 200, {"object": "payment_method", "id": "pm_odd", "type": "card" if CONTROL else "link", "customer": None if CONTROL else "cus_a"}
        return super().serve(method, target, headers, body)


def story(rig):
    stripe = with_stripe(rig, "--retry-budget", "15s", stripe=WithMethods(PORT + 20))
    refusal = error(400) if STEP == "create" else error(400, code="payment_intent_incompatible_payment_method", param="payment_method")
    stripe.fault = lambda step, intent: refusal if step == STEP and intent.get("payment_method") == "pm_odd" else None
    order = rig.place("ada", basket("cus_a/pm_odd"))
    within(45, lambda: rig.read(order)["status"] != "pending")
    return rig.read(order)["status"] != "rejected", str(brief(rig.read(order)))


main(story)
