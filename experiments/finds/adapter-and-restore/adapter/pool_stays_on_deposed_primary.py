#!/usr/bin/env python3
"""The synchronous standby is promoted, and the URL names both servers. The old primary runs on, refuses new connections, and can commit nothing.
Orders that are placed 20 s later must be charged within their retry budget of 60 s. With --control the old primary is also stopped."""
from collections import Counter
from fake_stripe import FakeStripe
from parts import Postgres
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    old = Postgres(rig, PORT + 20)
    new = Postgres(rig, PORT + 21, old)
    rig.start("adapter", LARKSPUR, "stripe-adapter", "--stripe-url", stripe.url, "--port", PORT + 10, env={
        "LARKSPUR_PROVIDER_KEY": PROVIDER, "LARKSPUR_STRIPE_KEY": "sk_test_made_up",
        "LARKSPUR_DATABASE_URL": f"jdbc:postgresql://127.0.0.1:{old.port},127.0.0.1:{new.port}/postgres?user=adapter&targetServerType=primary"})
    until(lambda: listening(PORT + 10), "the adapter")
    rig.simulator("warehouse")
    rig.cluster(1, "--retry-budget", "60s", shards=1)
    sell = lambda name, count: [(rig.place(f"{name}{n}", basket(f"cus_{n}/pm_{n}")), time.sleep(0.2))[0] for n in range(count)]
    first = sell("first", 10)
    until(lambda: all(rig.read(order)["charge"] == "charged" for order in first), "the charges")
    new.promote()
    Postgres(rig, PORT + 22, new)
    if not os.environ.get("UNFENCED"):
        (old.data / "pg_hba.conf").write_text("host all all 127.0.0.1/32 reject\n")
        old.sql("SELECT pg_reload_conf()")
    if CONTROL:
        old.crash()
    sell("during", 100)
    orders = sell("after", 30)
    within(80, lambda: all(rig.read(order)["status"] != "pending" for order in orders), 2)
    states = Counter(rig.read(order)["status"] for order in orders)
    pool = [server.sql("SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '%JDBC%'") for server in [new]]
    print(rig.log("adapter")[-400:])
    return states["confirmed"] < 30, f"{dict(states)}; sessions on the new primary: {pool}"


main(story)
