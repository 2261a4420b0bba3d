#!/usr/bin/env python3
"""Stripe answers 500 to every confirmation of one card, and all else works. That order is retrying (or, with --cancel, cancelled), and the
cluster is restored. `recover` must open the shard. With --control the card works."""
from fake_stripe import FakeStripe, error
from parts import operate
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    backup = rig.dir / "backup"
    backup.mkdir()
    rig.cluster(1, "--backup", backup, shards=1)
    stripe.fault = lambda step, intent: error(500, "api_error") if step == "confirm" and intent["payment_method"] == "pm_odd" and not CONTROL else None
    bob, ada = rig.place("bob", basket("cus_1/pm_good")), rig.place("ada", basket("cus_2/pm_odd"))
    until(lambda: rig.read(bob)["charge"] == "charged", "the orders")
    if "--cancel" in sys.argv:
        print(call("POST", rig.path(ada) + "/cancel", None, STOREFRONT)[0])
    time.sleep(6)
    print(rig.read(ada), flush=True)
    rig.kill("node-0")
    (rig.dir / "node-0").rename(rig.dir / "old")
    rig.run(LARKSPUR, "restore", "--from", backup, "--data-dir", rig.dir / "node-0", "--id", 0, "--nodes", rig.nodes[0],
            "--cluster-secret", "secret-0123456789abcdef")
    rig.start_again("node-0")
    rig.ready()
    code, text = operate(rig, "recover", timeout=200)
    print(text[-600:], stripe.counts)
    status = call("GET", rig.path(bob), key=STOREFRONT)[0]
    return bool(code) or status != 200, f"recover exits {code}, and another customer's order answers {status}"


main(story)
