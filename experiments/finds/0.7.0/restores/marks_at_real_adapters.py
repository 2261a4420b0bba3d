#!/usr/bin/env python3
"""Raises a cluster from 6 to 7 beside the Stripe adapter and a warehouse adapter on the library, empties their fences, and runs check-provider.
With --old both adapters are those of release 0.6.0. With --control the version is not raised."""
import fake_warehouse
import stripe_rig
from fake_stripe import FakeStripe
from stripe_rig import *

OLD = os.environ["LARKSPUR_0_6_0"]


def story(rig):
    stripe, warehouse, wrong = FakeStripe(PORT + 13), fake_warehouse.FakeWarehouse(PORT + 14), []
    adapters = OLD if "--old" in sys.argv else LARKSPUR
    rig.postgres()
    rig.sql("CREATE DATABASE warehouse")
    stripe_rig.LARKSPUR = fake_warehouse.LARKSPUR = adapters
    rig.adapter(stripe)
    warehouse.adapter(rig)
    stripe_rig.LARKSPUR = OLD
    rig.cluster(1, "--warehouse-key", PROVIDER, shards=2)
    rig.kill("node-0", signal.SIGTERM)
    stripe_rig.LARKSPUR = LARKSPUR
    rig.node(0, "--warehouse-key", PROVIDER, shards=2)
    rig.ready()

    def sell(name):
        order = rig.place(name, basket("cus_1/pm_ok", 3000))
        until(lambda: (now := rig.read(order))["charge"] == "charged" and not now.get("awaits_dispatch"), "the charge", 40)

    def marks():
        found = [sum("cluster-version" in each["caller"] for each in call("GET", url + "/v1/fences?prefix=", key=PROVIDER)[1].get("fences", []))
                 for url in (rig.payment, rig.warehouse)]
        print("marks:", found, rig.sql("SELECT count(*) FROM fences WHERE caller LIKE '%cluster-version%'").strip(), flush=True)

    sell("ada")
    if not CONTROL:
        print(rig.command("settings", "cluster-version=7", check=True)[:200])
    marks()
    sell("bo")
    rig.dump_adapter()
    sell("cy")
    print(rig.restore_adapter())
    marks()
    sell("di")
    rig.sql("DELETE FROM fences")
    rig.sql("DELETE FROM fences", "-d", "warehouse")
    until(lambda: "lost the fence" in rig.command("status"), "the nodes to miss their fence", 30)
    print(rig.command("recover", check=True))
    marks()
    sell("eve")
    for kind, url, more in (("payment", rig.payment, ("--payment-token", "cus_1/pm_ok")), ("warehouse", rig.warehouse, ("--sku", "TEAPOT-1"))):
        rig.env["LARKSPUR_PROVIDER_KEY"] = PROVIDER
        done = rig.run(LARKSPUR, "check-provider", kind, "--url", url, *more, check=False, timeout=120)
        print(kind, done.returncode, *[line for line in (done.stdout + done.stderr).splitlines() if not line.startswith("ok")], sep="\n", flush=True)
        wrong += [kind] * bool(done.returncode)
    return bool(wrong), f"check-provider failed for {wrong}"


main(story)
