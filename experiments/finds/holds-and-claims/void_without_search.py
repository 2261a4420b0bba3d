#!/usr/bin/env python3
"""The adapter dies before it has made ten holds, and those orders are cancelled. Stripe's search answers with the status that is given, 500 by default.
They must end with no hold, after a 5xx once the search is back. Ten holds must be voided meanwhile, and ten orders charged. With --control the search works."""
from account import *

STATUS = next((int(word) for word in sys.argv if word.isdigit()), 500)


def story(rig):
    stripe, _ = begin(rig, "--retry-budget", "15s")

    def place(name):
        return [rig.place(f"{name}{n}", basket(f"cus_{name}{n}/pm_1")) for n in range(10)]

    def cancel(orders):
        for order in orders:
            until(lambda: call("POST", rig.path(order) + "/cancel", {}, OPERATOR)[0] == 202, "a cancellation")

    def standing(orders):
        return sum(rig.read(order)["hold"] != "none" for order in orders)

    call("PUT", rig.warehouse + "/sim/faults", [{"fault": "refuse", "operation": "reserve"}])
    held = place("h")
    until(lambda: all(rig.read(order)["hold"] == "held" for order in held), "holds")
    stripe.fault = lambda step, given: error(STATUS, "api_error") if "query" in given and not CONTROL else None
    stripe.delay = lambda step, intent: 6 if step in ("create", "list") else 0
    unsent = place("u")
    time.sleep(1)
    rig.kill("adapter")
    until(lambda: all(rig.read(order)["status"] == "stuck" for order in unsent), "stuck orders")
    stripe.delay = lambda step, intent: 0
    rig.start_again("adapter")
    cancel(unsent)
    time.sleep(10)
    cancel(held)
    call("PUT", rig.warehouse + "/sim/faults", [])
    began = time.time()
    left = uncharged(rig, place("l"), 60)
    within(60, lambda: not standing(held))
    took = time.time() - began
    within(40, lambda: not standing(unsent))
    print("while the search fails:", [rig.read(order)["hold"] for order in unsent])
    if STATUS >= 500:
        stripe.fault = lambda step, given: None
        within(120, lambda: not standing(unsent))
    return left or standing(held + unsent), (f"{standing(unsent)} unsent and {standing(held)} held orders show a hold, and {len(left)} later ones are uncharged."
                                             f" The last two kinds took {took:.0f} s: {dict(stripe.counts)}")


main(story)
