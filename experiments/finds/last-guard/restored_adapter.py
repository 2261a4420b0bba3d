#!/usr/bin/env python3
"""K2: the adapter's PostgreSQL is dumped under load, and later restored with its fences. The operator rebuilds no row, and only recovers
and replays. `--restart-nodes` also restarts every node meanwhile. With --control the dump is not restored."""
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "adapter-and-restore" / "adapter"))
from fake_stripe import FakeStripe
from rig import CONTROL, OPERATOR, PORT, basket, call, main, within


def story(rig):
    stripe = FakeStripe(PORT + 13)
    stripe.delay = lambda step, intent: 0.4 if step in ("confirm", "capture") else 0
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(3, shards=2)
    where, dump, orders = ["-h", "127.0.0.1", "-p", PORT + 12, "-U", "adapter", "-d", "postgres"], rig.dir / "dump", []

    def sell():
        for number in range(200):
            orders.append(rig.place(f"c{number}", basket(f"cus_{number}/pm_{number}")))
            time.sleep(0.08)

    seller = threading.Thread(target=sell, daemon=True)
    seller.start()
    within(120, lambda: len(orders) > 80)
    rig.run("pg_dump", *where, "-Fc", "-f", dump)
    within(120, lambda: len(orders) > 150)
    rig.kill("adapter")
    if not CONTROL:
        rig.run("pg_restore", *where, "--clean", dump)
    nodes = [f"node-{number}" for number in range(3) if "--restart-nodes" in sys.argv]
    for name in nodes:
        rig.kill(name)
    for name in ["adapter", *nodes]:
        rig.start_again(name)
    seller.join(30)
    time.sleep(15)
    print("fences left:", rig.sql("SELECT count(*) FROM fences").strip())
    charges = Counter()

    def attend():
        call("POST", rig.nodes[0] + "/v1/recovery", {}, OPERATOR)
        time.sleep(6)
        charges.clear()
        for order in list(orders):
            status, view = call("GET", rig.path(order), key=OPERATOR)
            charges[view["charge"] if status == 200 else status] += 1
            if status == 200 and (view["charge"] == "failed" or view["status"] == "stuck"):
                call("POST", rig.path(order) + "/replay", {}, OPERATOR)
        print(dict(charges), flush=True)
        return charges["charged"] == 200

    settled = within(200, attend)
    held = sum(len(stripe.holds_of(order)) > 1 for order in orders)
    paid = Counter(sum(hold["status"] == "succeeded" for hold in stripe.holds_of(order)) for order in orders)
    return not settled or held or set(paid) != {1}, f"{held} orders got a second hold; orders by their charges at Stripe: {dict(paid)}"


main(story)
