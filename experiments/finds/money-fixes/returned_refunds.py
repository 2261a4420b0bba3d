#!/usr/bin/env python3
"""Banks send refunds back in two regions. `archived`: the orders are archived by then, half are erased, and each is refunded again.
`restored`: all nodes are then restored to before the orders, and `recover` is run 70 s after their start, or at once with --control."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "connectors"))
from fake_stripe import FakeStripe
from parts import Postgres, operate, refund
from rig import *


class Stripe(FakeStripe):
    returned = ()

    def send_back(self):
        for each in self.refunds:
            if each["status"] != "failed":
                each["status"] = "failed"
                self.returned = ({"object": "event", "id": "evt_" + each["id"], "data": {"object": each}}, *self.returned)

    def serve(self, method, target, headers, body):
        if target.startswith("/v1/events"):
            return 200, {"object": "list", "data": self.returned, "has_more": False}
        return super().serve(method, target, headers, body)


def story(rig):
    accounts, restored = [Stripe(PORT + 13), Stripe(PORT + 15)], "restored" in sys.argv
    rig.postgres()
    Postgres(rig, PORT + 21, Postgres(rig, PORT + 20))
    rig.adapter(accounts[0])
    rig.adapter(accounts[1], "adapter-1", PORT + 14, PORT + 20)
    rig.payment += f",http://127.0.0.1:{PORT + 14}"
    rig.simulator("warehouse")
    store = rig.dir / "store"
    store.mkdir()
    rig.cluster(3, *(["--backup", store] if restored else ["--archive", store, "--archive-after", "5s"]))
    time.sleep(10 if restored else 0)
    before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    orders = [rig.place(f"c{n} é/x", basket("cus_1/pm_good")) for n in range(20)]

    def all_read(*statuses):
        return all([each["status"] for each in rig.read(order)["refunds"]] == list(statuses) for order in orders)

    def refund_all(key, amount):
        for order in orders:
            until(lambda: refund(rig, order, key, amount)[0] == 202, "a refund")

    until(lambda: all(rig.read(order)["charge"] == "charged" for order in orders), "the charges")
    refund_all("first", 1999)
    until(lambda: all_read("refunded"), "the refunds")
    if not restored:
        for order in orders[::2]:
            until(lambda: call("POST", rig.path(order).split("/orders/")[0] + "/erase", key=OPERATOR)[0] == 202, "an erasure")
        time.sleep(30)
        print(sum(file.is_file() for file in store.rglob("*")), "files are in the archive")
    for account in accounts:
        account.send_back()
    if not within(130, lambda: all_read("failed"), 2):
        return True, "returned refunds still read refunded"
    refund_all("second", 900)
    until(lambda: all_read("failed", "refunded"), "the second refunds")
    if restored:
        for n in range(3):
            rig.kill(f"node-{n}")
        for n in range(3):
            shutil.rmtree(rig.dir / f"node-{n}")
            rig.run(LARKSPUR, "restore", "--from", store, "--data-dir", rig.dir / f"node-{n}", "--id", n, "--nodes", ",".join(rig.nodes),
                    "--cluster-secret", "secret-0123456789abcdef", "--before", before)
        for n in range(3):
            rig.start_again(f"node-{n}")
        rig.ready()
        time.sleep(0 if CONTROL else 70)
        until(lambda: operate(rig, "recover")[0] == 0, "recovery")
    within(130, lambda: all_read("failed", "refunded"), 2)
    paid = [sum(each["amount"] for each in account.refunds if each["status"] == "succeeded") for account in accounts]
    shown = sum(rig.read(order)["amount_refunded"] for order in orders)
    return sum(paid) != shown, f"the regions have paid {paid}, and the orders show {shown}"


main(story)
