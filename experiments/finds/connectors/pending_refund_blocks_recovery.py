#!/usr/bin/env python3
"""One refund has no outcome at Stripe when the cluster is restored. `recover` must open the shard, and the order must be readable.

TRIGGER=pending (default): Stripe holds the refund as `pending`, as it does while the balance is low. TRIGGER=403: the key may not make
refunds. With --control the refund has succeeded."""
import os, time
from fake_stripe import FakeStripe, error
from parts import operate, refund
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    backup = rig.dir / "backup"
    backup.mkdir()
    rig.cluster(1, "--backup", backup, shards=1)
    ada, bob = (rig.place(name, basket("cus_1/pm_good")) for name in ("ada", "bob"))
    until(lambda: rig.read(ada)["charge"] == rig.read(bob)["charge"] == "charged", "the charges")
    if not CONTROL and os.environ.get("TRIGGER") == "403":
        stripe.fault = lambda step, intent: error(403) if step == "refund" else None
    elif not CONTROL:
        stripe.refund_status = "pending"
    until(lambda: refund(rig, ada, "r", 500)[0] == 202, "the refund")
    time.sleep(8)
    rig.kill("node-0")
    (rig.dir / "node-0").rename(rig.dir / "old")
    rig.run(LARKSPUR, "restore", "--from", backup, "--data-dir", rig.dir / "node-0", "--id", 0, "--nodes", rig.nodes[0],
            "--cluster-secret", "secret-0123456789abcdef")
    rig.start_again("node-0")
    rig.ready()
    for _ in range(2):
        code, text = operate(rig, "recover", timeout=200)
        print("recover exits", code, text[-700:])
    seen = {"ada's order": call("GET", rig.path(ada), key=STOREFRONT), "bob's order": call("GET", rig.path(bob), key=STOREFRONT),
            "ada's list": call("GET", rig.nodes[0] + "/v1/customers/ada/orders", key=STOREFRONT)}
    for name in "ada", "eve":
        seen["a new order of " + name] = call("POST", f"{rig.nodes[0]}/v1/customers/{name}/orders", basket("cus_1/pm_good"), STOREFRONT, {"Idempotency-Key": "new"})
    status, new = seen["a new order of eve"]
    charged = status == 202 and within(20, lambda: rig.read(new)["charge"] == "charged")
    print(operate(rig, "status")[1], seen["ada's order"], "export:", operate(rig, "export"), sep="\n")
    statuses = {name: answer[0] for name, answer in seen.items()}
    return code or not charged or max(statuses.values()) > 202, f"recover exits {code}; {statuses}; eve's order is charged: {charged}"


main(story)
