#!/usr/bin/env python3
"""Payments must go on once the adapter's address leads to a primary again.

TRIGGER=switchover (default): the URL has one address, as in the manual. Primary and synchronous standby swap roles, and the address follows
2 s after the old primary is back as the standby, as a DNS name would. With --control it follows before that.
TRIGGER=two-hosts: the URL names both servers, and the primary restarts. With --control the URL has targetServerType=primary.
TRIGGER=silent: the primary freezes and resets no connection, and the standby takes over. That held."""
import time
from fake_stripe import FakeStripe
from parts import *
from rig import *

TRIGGER = os.environ.get("TRIGGER", "switchover")


def story(rig):
    stripe = FakeStripe(PORT + 13)
    primary = Postgres(rig, PORT + 20)
    standby = Postgres(rig, PORT + 21, primary)
    address = Proxy(PORT + 12, primary.port)
    rig.start("adapter", LARKSPUR, "stripe-adapter", "--stripe-url", stripe.url, "--port", PORT + 10, env={
        "LARKSPUR_PROVIDER_KEY": PROVIDER, "LARKSPUR_STRIPE_KEY": "sk_test_made_up", "LARKSPUR_DATABASE_URL":
        f"jdbc:postgresql://127.0.0.1:{PORT + 12}/postgres?user=adapter" if TRIGGER != "two-hosts" else
        f"jdbc:postgresql://127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres?user=adapter" + "&targetServerType=primary" * CONTROL})
    until(lambda: listening(PORT + 10), "the adapter")
    rig.simulator("warehouse")
    rig.cluster(1, "--retry-budget", "40s", shards=1)
    first = rig.place("ada", basket("cus_1/pm_good"))
    until(lambda: rig.read(first)["charge"] == "charged", "a charge")

    def load(numbers):
        return [time.sleep(0.1) or rig.place(f"c{n}", basket(f"cus_{n}/pm_{n}")) for n in numbers]
    if TRIGGER == "silent":
        frozen = [rig.processes[primary.name].pid, *map(int, primary.sql(
            "SELECT pid FROM pg_stat_activity WHERE application_name LIKE '%JDBC%'").split())]
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
    else:
        rig.kill(primary.name, signal.SIGINT)
    if TRIGGER == "two-hosts":
        load(range(20))
        rig.start_again(primary.name)
    else:
        standby.promote()
        if CONTROL:
            address.targets = [standby.port]
        primary, standby = standby, Postgres(rig, PORT + 23 if TRIGGER == "silent" else primary.port, standby)
        load(range(20))
        address.targets = [primary.port]
    until(lambda: primary.sql("SELECT sync_state FROM pg_stat_replication") == "sync", "the pair")
    orders = load(range(20, 120))
    within(60, lambda: all(rig.read(order)["charge"] == "charged" for order in orders))
    states = Counter((now["status"], now["charge"]) for now in map(rig.read, orders))
    count = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE '%JDBC%'"
    return states["confirmed", "charged"] < 100, (
        f"orders placed after the primary was back: {dict(states)}; connections: {primary.sql(count)} to the primary, {standby.sql(count)} to "
        f"the standby; the health check says {call('GET', rig.payment + '/v1/authorize', key=PROVIDER)[0]}")


main(story)
