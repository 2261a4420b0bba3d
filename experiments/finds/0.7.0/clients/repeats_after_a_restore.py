#!/usr/bin/env python3
"""Makes each kind of change after the time to which the nodes are then restored, and repeats each request afterwards.
What got 202 must get 202 again. The orders are placed either before that time or after it. With --control there is no restore."""
from rig import *

LINES = [{"sku": "A", "quantity": 3, "unit_price": 1000}, {"sku": "B", "quantity": 2, "unit_price": 500}]
wait = lambda before: {"waits": [{"name": "w", "before": before, "timeout": "1h", "then": "cancel"}]}
PASS, CARD = "/waits/w/pass", "/waits/payment/pass"
CHECKOUT = {"payment_token": "tok_decline", "payment": {"interactive": True, "tries": 3, "timeout": "1h"}}
CASES = {
    "refunds": ({}, [("/refunds", {"amount": 100, "lines": [{"line": 1, "quantity": 1}], "reason": "x", "metadata": {"a": "b"}}), ("/refunds", {"amount": 7}), ("/refunds", {})]),
    "shipments": ({}, [("/shipments", {"carrier": "DHL é", "tracking_number": "T" * 200, "lines": [{"line": 0, "quantity": 2}]}), ("/shipments", {"carrier": "UPS", "tracking_number": "1"})]),
    "free": ({"adjustments": [{"kind": "discount", "amount": -4000}]} | wait("stock"), [(PASS, {"note": "n"})]),
    "cancel": (wait("payment"), [("/cancel", None)]),
    "card": (CHECKOUT, [(CARD, {"payment_token": "tok_good"})]),
    "cards": (CHECKOUT, [(CARD, {"payment_token": "tok_decline_2"}), (CARD, {"payment_token": "tok_challenge"})]),
} | {f"{name}-{before}": (wait(before) | {"adjustments": [{"kind": "tax", "amount": 300}]}, [(PASS, body)]) for before in ("payment", "stock", "shipping")
     for name, body in (("less", {"quantities": [1, 0], "adjustments": []}), ("taxed", {"quantities": [1, 1], "adjustments": [{"kind": "tax", "amount": 100}]}),
                        ("moved", {"quantities": [2, 2], "adjustments": [], "ship_to": SHIP_TO | {"city": "Shelbyville"}}))}


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    (rig.dir / "backup").mkdir()
    rig.cluster(1, "--backup", rig.dir / "backup", shards=1)
    body = lambda name: basket() | {"lines": LINES} | CASES[name][0]
    orders = [(name, rig.place("kept " + name, body(name))) for name in CASES]
    until(lambda: " s behind" in rig.command("status"), "the backup")
    time.sleep(4)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    orders += [(name, rig.place("lost " + name, body(name))) for name in CASES]
    time.sleep(3)

    def change_all():
        return [(order, path, rig.change(order, path, content, f"k{number}" if path not in (PASS, "/cancel") else None))
                for name, order in orders for number, (path, content) in enumerate(CASES[name][1])]
    until(lambda: all(answer[0] == 202 or print(answer) for _, _, answer in change_all()), "the changes", 0)
    time.sleep(3)
    if not CONTROL:
        rig.restore_node(moment, 1)
        rig.command("recover", "--replay")
        time.sleep(3)
    answers = change_all() + [(order, "its key", call("POST", rig.path(order).rsplit("/", 1)[0], body(name), STOREFRONT, {"Idempotency-Key": "basket-1"})) for name, order in orders]
    wrong = [(order, path, answer) for order, path, answer in answers if answer[0] != 202]
    for order, path, answer in wrong:
        now = rig.read(order)
        print(order["customer"], path, answer[0], answer[1]["code"], "->", now["status"], now["charge"], now["total"], now.get("original_total"))
    return bool(wrong), f"{len(wrong)} of {len(answers)} repeats were refused"


main(story)
