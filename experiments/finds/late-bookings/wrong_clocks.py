#!/usr/bin/env python3
"""Orders with holds of 8 s and slow, late or lost bookings, while the clocks of payment and of the warehouse's adapter step. Then all is mended and replayed.
Each order must end with one booking and one capture, no version may fall, and none may read confirmed without a booking."""
import random
from bookings import *


def story(rig):
    warehouse = begin(rig, 8, "--retry-budget", "10s")
    random.seed(1)
    warehouse.fault = lambda path, job: random.choice([None, None, "lose", ("late", 9), ("slow", 7.9)]) if (path, job.get("kind")) == ("start", "BOOK") else None
    orders, versions, wrong = [], {}, []

    def look(order):
        now = rig.read(order)
        if now["version"] < versions.get(order["id"], 0) or now["status"] == "confirmed" and not warehouse.standing(order["id"], "BOOK"):
            wrong.append(brief(now))
        versions[order["id"]] = now["version"]
        return now

    for name, seconds in [("payment", 3600), ("adapter", 3600), ("adapter", -3600), ("payment", -3600), ("adapter", 5), ("payment", 5)]:
        set_clock(rig, name, 0 if CONTROL else seconds)
        for n in range(20):
            orders.append(rig.place(f"c{len(orders)}"))
            look(random.choice(orders))
            n == 14 and set_clock(rig, name, 0)
            time.sleep(0.3)
    warehouse.fault = lambda path, job: None
    holds_last(rig, 604800)
    say(dict(Counter(brief(look(order)) for order in orders)))

    def left():
        views = [view for view in map(look, orders) if view["charge"] != "charged"]
        [call("POST", rig.path(view) + "/replay", key=OPERATOR) for view in views if view["status"] == "stuck" or view["charge"] == "failed"]
        return views
    within(60, lambda: not left(), 2)
    paid = payments(rig.payment)
    for order in orders:
        effects = [len(warehouse.standing(order["id"], kind)) for kind in ("RESERVE", "BOOK")] + [sum(each.get("result") == "captured" for each in paid[order["id"]])]
        if effects != [1, 1, 1] or look(order)["charge"] != "charged":
            wrong.append(f"{effects} {brief(look(order))}")
    return bool(wrong), f"{len(wrong)} wrong of {len(orders)}: {dict(Counter(wrong))}; {sum(bool(job.get('called_off')) for job in warehouse.jobs.values())} jobs were called off"


main(story)
