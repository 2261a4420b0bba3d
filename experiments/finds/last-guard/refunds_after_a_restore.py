#!/usr/bin/env python3
"""The adapter's PostgreSQL is restored with its fences, just after Stripe has paid refunds whose answers were lost. The dump has all of
some orders' rows, only the hold of others, and nothing of the rest. The operator rebuilds no row, and recovers. --control restores nothing."""
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
from fake_stripe import FakeStripe
from parts import disagreements, refund
from rig import CONTROL, OPERATOR, PORT, basket, call, main, until, within


def story(rig):
    stripe, orders = FakeStripe(PORT + 13), {}
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=2)
    where, dump = ["-h", "127.0.0.1", "-p", PORT + 12, "-U", "adapter", "-d", "postgres"], rig.dir / "dump"

    def place(kind, field, value):
        orders[kind] = [rig.place(f"{kind}{number}", basket(f"cus_{kind}{number}/pm_good")) for number in range(4)]
        until(lambda: all(rig.read(order)[field] == value for order in orders[kind]), value)

    place("whole", "charge", "charged")
    rig.kill("warehouse")
    place("hold", "hold", "held")
    rig.run("pg_dump", *where, "-Fc", "-f", dump)
    rig.start_again("warehouse")
    place("nothing", "charge", "charged")
    everyone = sum(orders.values(), [])
    until(lambda: all(rig.read(order)["charge"] == "charged" for order in everyone), "the charges")
    print("requests to Stripe for 12 orders:", dict(stripe.counts))
    for order in everyone:
        refund(rig, order, "answered", 200)
    until(lambda: all(rig.read(order)["refunds"][0]["status"] == "refunded" for order in everyone), "the first refunds")
    stripe.delay = lambda step, intent: 3 * (step == "refund")
    for order in everyone:
        refund(rig, order, "unanswered", 300)
    time.sleep(1)
    rig.kill("adapter")
    time.sleep(3)
    stripe.delay = lambda step, intent: 0
    if not CONTROL:
        rig.run("pg_restore", *where, "--clean", dump)
    rig.start_again("adapter")
    time.sleep(10)
    wrong = Counter()

    def attend():
        call("POST", rig.nodes[0] + "/v1/recovery", {}, OPERATOR)
        time.sleep(8)
        wrong.clear()
        for kind in orders:
            for order in orders[kind]:
                refund(rig, order, "answered", 200)
                refund(rig, order, "unanswered", 300)
                call("POST", rig.path(order) + "/replay", {}, OPERATOR)
                view = rig.read(order)
                # Without any row the adapter can't find the charge, so that refund may wait for an operator.
                if kind != "nothing" or [each["status"] for each in view["refunds"]] != ["refunded", "pending"]:
                    wrong.update((kind, text) for text in disagreements(stripe, view))
        return not wrong

    within(25, attend)
    for kind in orders:
        view = rig.read(orders[kind][0])
        print(kind, view["status"], view["charge"], [(each["amount"], each["status"]) for each in view["refunds"]])
    paid = Counter((each["payment_intent"], each["amount"]) for each in stripe.refunds)
    twice = sum(count > 1 for count in paid.values())
    return bool(twice or wrong), f"{len(paid)} refunds were paid, {twice} of them twice; {len(stripe.holds)} holds; {dict(wrong)}"


main(story)
