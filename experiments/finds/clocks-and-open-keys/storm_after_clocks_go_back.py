#!/usr/bin/env python3
"""Orders, cancellations and refunds after the clocks were set back, with Stripe's answers lost at random, through two restores from an
old backup. Every key is then sent again, and each order is compared with Stripe's ledger and with what its shopper was told."""
import random
from concurrent.futures import ThreadPoolExecutor
from shared import *
from parts import Counter, disagreements


def story(rig):
    def shop(name):
        order, wish = rig.place(name, CARD), random.choice(["cancel", "cancel", "refund", None])
        time.sleep(random.uniform(0, 1))
        status = (call("POST", rig.path(order) + "/cancel", key=STOREFRONT) if wish == "cancel" else refund(rig, order, "r", 1500) if wish else [0])[0]
        return order, wish if status == 202 else None

    def wrongs():
        found = []
        for order, wish in told:
            now = rig.read(order)
            faults = disagreements(stripe, now) + [text for text, failed in {
                "is not cancelled": wish == "cancel" and now["status"] != "cancelled",
                "lost its refund": wish == "refund" and not now["refunds"],
                "has another time": now["accepted_at"] != order["accepted_at"],
                "lost its key": rig.place(order["customer"], CARD)["id"] != order["id"]}.items() if failed]
            if now["status"] == "stuck":  # A lost order without a hold waits for a new card.
                faults.remove("is not final")
            if faults:
                found.append((order["id"], faults, brief(now)))
        return found

    stripe, told = begin(rig, 1, not CONTROL), []
    for turn in range(2):
        time.sleep(5)
        shutil.copytree(rig.dir / "backup", old := rig.dir / f"old-{turn}")
        stripe.delay = lambda *_: random.uniform(0, 0.3)
        stripe.fault = lambda *_: random.choice(["lose", "drop"]) if random.random() < 0.1 else None
        with ThreadPoolExecutor(20) as pool:
            told += pool.map(shop, [f"c{turn}-{number}" for number in range(120)])
        until(lambda: {order["id"] for order, wish in told if not wish} <= {each["metadata"]["larkspur_order"] for each in list(stripe.intents.values())},
              "Stripe to hear of every order")
        restore(rig, old)
        stripe.fault = lambda *_: None
        within(60, lambda: not wrongs(), 2)
        print(Counter((wish, rig.read(order)["status"]) for order, wish in told), wrongs()[:5], flush=True)
    found = wrongs()
    return bool(found), f"{len(found)} of {len(told)} orders are wrong"


main(story)
