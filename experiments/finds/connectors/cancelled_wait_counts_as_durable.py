#!/usr/bin/env python3
"""A primary is cut off from its synchronous standby, so the adapter's commits hang. Something cancels those hanging statements
(pg_cancel_backend, from a DBA or a watchdog). PostgreSQL then ends each COMMIT with a WARNING that it "might not have been replicated".
The primary dies, and the synchronous standby takes over, as the manual allows. Every order must then agree with Stripe's ledger.

With --control nothing is cancelled."""
import time
from fake_stripe import FakeStripe
from parts import *
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    primary = Postgres(rig, PORT + 20)
    link = Proxy(PORT + 22, primary.port)
    standby = Postgres(rig, PORT + 21, primary, through=PORT + 22)
    address = Proxy(PORT + 12, primary.port)
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, shards=1)
    first = rig.place("ada", basket("cus_1/pm_good"))
    until(lambda: rig.read(first)["charge"] == "charged", "a charge")

    link.cut = True
    orders = []
    for n in range(30):
        orders.append(rig.place(f"c{n}", basket(f"cus_{n}/pm_{n}")))
        time.sleep(0.5)
        if not CONTROL:
            primary.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND state = 'active'"
                        " AND now() - query_start > '0.4 s'")
    print("The standby is still:", primary.sql("SELECT sync_state FROM pg_stat_replication"))
    primary.crash()
    standby.promote()
    address.targets = [standby.port]
    Postgres(rig, PORT + 23, standby)

    within(90, lambda: all(rig.read(order)["charge"] in ("charged", "failed") for order in orders))
    print("charge:", Counter(rig.read(order)["charge"] for order in orders))
    for order in orders:
        if rig.read(order)["charge"] == "failed":  # As the runbook says.
            call("POST", rig.path(order) + "/replay", key=OPERATOR)
    within(60, lambda: all(rig.read(order)["charge"] == "charged" for order in orders))
    for order in orders:
        refund(rig, order, "r", 100)
    within(30, lambda: not any("has a pending refund" in disagreements(stripe, rig.read(order)) for order in orders))
    wrong = Counter(name for order in orders for name in disagreements(stripe, rig.read(order)))
    twice = sum([hold["status"] for hold in stripe.holds_of(order)].count("succeeded") > 1 for order in orders)
    print("Warnings from PostgreSQL:", rig.log(primary.name).count("canceling wait for synchronous replication"),
          "In the adapter's log:", rig.log("adapter").count("synchronous replication"))
    return bool(wrong), f"of 30 orders, {twice} were charged twice; {dict(wrong)}"


main(story)
