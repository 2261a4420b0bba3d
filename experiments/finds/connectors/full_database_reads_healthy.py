#!/usr/bin/env python3
"""The adapter's PostgreSQL takes no writes, so every payment call fails. That is an outage: the health check must fail, `status` must show
payment down, and orders past backlog-limit must be refused.

TRIGGER=full (default) fills the volume of the tables, a tmpfs in a mount namespace of this script's own. TRIGGER=read-only sets
default_transaction_read_only, as hosted databases do when they fill. TRIGGER=standby stops the synchronous standby, so commits hang.
With --control PostgreSQL is stopped instead."""
import os, shutil, sys, threading, time
from collections import Counter
FULL = os.environ.get("TRIGGER", "full") == "full" and "--control" not in sys.argv
if FULL and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
from fake_stripe import FakeStripe
from parts import Postgres, operate
from rig import *

LIMIT = 200
STANDBY = os.environ.get("TRIGGER") == "standby" and not CONTROL


def story(rig):
    stripe = FakeStripe(PORT + 13)
    if STANDBY:
        rig.standby = Postgres(rig, PORT + 21, Postgres(rig, PORT + 12))
    else:
        rig.postgres()
    volume = rig.dir / "volume"
    if FULL:
        volume.mkdir()
        rig.run("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", volume)
        shutil.chown(volume, "nobody")
        rig.sql(f"CREATE TABLESPACE small LOCATION '{volume}'")
        rig.sql("ALTER DATABASE postgres SET default_tablespace = small")
    try:
        return outage(rig, stripe, volume)
    finally:
        if FULL:
            rig.run("umount", "-l", volume)


def outage(rig, stripe, volume):
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, "--retry-budget", "15s", "--backlog-limit", LIMIT, shards=1)
    first = rig.place("ada", basket("cus_1/pm_good"))
    until(lambda: rig.read(first)["charge"] == "charged", "a charge")
    if CONTROL:
        rig.kill("postgres", signal.SIGINT)
    elif STANDBY:
        rig.standby.crash()
    elif FULL:
        rig.run("dd", "if=/dev/zero", f"of={volume}/filler", "bs=4k", check=False)
    else:
        rig.sql("ALTER SYSTEM SET default_transaction_read_only = on")
        rig.sql("SELECT pg_reload_conf()")
    orders, answers, health, down = [], Counter(), Counter(), Counter()
    for n in range(600):
        status, order = call("POST", f"{rig.nodes[0]}/v1/customers/c{n}/orders", basket(f"cus_{n}/pm_{n}") | {"lines": [
            {"sku": f"SKU-{n}", "quantity": 1, "unit_price": 1999}]}, STOREFRONT, {"Idempotency-Key": "k"})
        answers[status] += 1
        orders += [order] * (status == 202)
        if n % 10 == 9:
            threading.Thread(target=lambda: health.update([call("GET", rig.payment + "/v1/authorize", key=PROVIDER)[0]])).start()
            down[any(line.startswith("larkspur_gate_operations_down") and float(line.split()[-1]) > 0
                     for line in call("GET", rig.nodes[0] + "/metrics")[1].splitlines())] += 1
        time.sleep(0.125)
    states = Counter(rig.read(order)["status"] for order in orders)
    print(operate(rig, "status")[1], [line for line in rig.log("adapter").splitlines() if "failed" in line][-1], sep="\n")
    print("Failed POSTs at the adapter:", sum("POST" in line and "failed" in line for line in rig.log("adapter").splitlines()))
    unsettled = states["pending"] + states["stuck"]
    return unsettled > LIMIT or health[200] > 10, (f"{unsettled} unsettled orders under a limit of {LIMIT}: {dict(states)}; answers {dict(answers)}; "
                               f"health checks {dict(health)}; payment showed as down in {down[True]} of 60 readings")


main(story)
