#!/usr/bin/env python3
"""A key that is no UUIDv7 makes an order, which is charged and archived. The operator then adds a region to both providers, by the five steps of
docs/regions.md. The storefront repeats the key after the nodes have forgotten it. Only one of the two orders may be charged.

With --former both change to other providers instead. With --control the nodes only restart.
"""
from rig import *


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    payment, warehouse = [rig.payment, f"http://127.0.0.1:{PORT + 20}"], [rig.warehouse, f"http://127.0.0.1:{PORT + 21}"]
    for kind, port in (("payment", PORT + 20), ("warehouse", PORT + 21)):
        rig.start("new-" + kind, LARKSPUR, "simulate", kind, "--port", port, "--data-dir", rig.dir / ("new-" + kind))
    for name in ("backup", "archive"):
        (rig.dir / name).mkdir()
    options = ("--backup", rig.dir / "backup", "--archive", rig.dir / "archive", "--archive-after", "2s", "--key-window", "5s")
    rig.cluster(1, *options, shards=2)
    firsts = [rig.place(name, key="basket-1") for name in ("ada", "bob", "cy", "di", "eve", "flo")]
    until(lambda: all(rig.read(order)["charge"] == "charged" and not rig.read(order).get("awaits_dispatch") for order in firsts), "the charges")

    rig.kill("node-0", signal.SIGTERM)
    if not CONTROL:
        rig.payment, rig.warehouse = (f"{new},former:{old}" if "--former" in sys.argv else f"{old},{new}" for old, new in (payment, warehouse))
    rig.node(0, *options, shards=2)
    rig.ready()
    print(rig.command("recover", check=True).split("Shards:")[0].strip())

    def executed(url, customer, result):
        text = call("GET", url + "/sim/ledger")[1]
        lines = [text] if isinstance(text, dict) else map(json.loads, text.splitlines())
        return sum(line.get("result") == result and not line["replayed"] and line["order"] in ids[customer] for line in lines)

    ids, twice = {}, 0
    for first in firsts:
        name = first["customer"]
        def repeat():
            status, answer = call("POST", f"{rig.nodes[0]}/v1/customers/{name}/orders", basket(), STOREFRONT, {"Idempotency-Key": "basket-1"})
            return (status == 202 and answer["id"] != first["id"] or status == 422 and answer["code"] == "key_expired") and answer
        second = until(repeat, "the key to be forgotten")
        if "id" not in second:
            print(f"{name}: the repeat got key_expired, and made no order")
            continue
        until(lambda: (now := rig.read(second))["status"] == "cancelled" or now["charge"] == "charged" and not now.get("awaits_dispatch"), "the end")
        ids[name], now = (first["id"], second["id"]), rig.read(second)
        captures = [executed(url, name, "captured") for url in payment]
        parcels = [executed(url, name, "dispatched") for url in warehouse]
        twice += sum(captures) > 1
        print(f"{name}: the second order is {now['status']} ({now['reason']}), captures by region {captures}, parcels {parcels}")
    return twice > 0, f"{twice} of {len(firsts)} keys were charged twice"


main(story)
