#!/usr/bin/env python3
"""The operator's config file has check-provider's `payment-token`. A plain `dead-letters replay ID` of a failed capture must charge the shopper's card.

With TRIGGER=variable the token is in LARKSPUR_PAYMENT_TOKEN. With --control it is nowhere.
"""
from letters import *


def story(rig):
    payment, _ = start(rig)
    payment.rule = lambda operation, body: 400 if body and operation == "capture" else None
    order = rig.place("ada", basket("tok_of_ada"))
    [letter] = until(lambda: letters(rig), "a failed capture")
    payment.rule = lambda operation, body: None
    (rig.dir / "operator.properties").write_text("# for check-provider\npayment-token=tok_of_somebody_else\n")
    if not CONTROL:
        rig.env |= {"LARKSPUR_PAYMENT_TOKEN": "tok_of_somebody_else"} if os.environ.get("TRIGGER") == "variable" else {"LARKSPUR_CONFIG": str(rig.dir / "operator.properties")}
    if "Unset it" in command(rig, "replay", letter):
        del rig.env["LARKSPUR_PAYMENT_TOKEN"]
        command(rig, "replay", letter)
    until(lambda: rig.read(order)["charge"] == "charged", "the charge", 20)
    card = payment.calls(order, "authorize")[-1]["body"]["payment_token"]
    return card != "tok_of_ada", f"ada's order was charged to {card}"


main(story)
