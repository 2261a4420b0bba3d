#!/usr/bin/env python3
"""Orders are charged and archived, and the shop then changes both providers by the five steps of docs/regions.md. The shard's backup is
damaged, so it is restored empty, and the adapters have deleted their lists of old calls. The orders come back from the archive.
A refund must go to the provider that charged, and a forgotten key must not be charged again.
--recent places one more order after the change, whose calls the new adapters keep.
--before restores to a time before the orders instead of damaging the backup. --control keeps the providers."""
from rig import *
import glob


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "2s", "key-window": "5s"})
    for number, kind in ((16, "payment"), (17, "warehouse")):
        c.spawn("new-" + kind, "simulate", kind, "--port", str(PORT + number), "--data-dir", c.dir + "/new-" + kind)
    c.begin()
    c.backed_up()
    moment = now()
    time.sleep(2)
    orders = [c.accepted("c%d" % number, "basket-1") for number in range(4)]
    for order in orders:
        c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"))
    until(lambda: glob.glob(c.archive + "/*/orders/0/*"), 60, "the orders to be archived")
    time.sleep(8)
    c.stop()
    if not CONTROL:
        for name, number in (("payment-url", 16), ("warehouse-url", 17)):
            c.options[name] = c.url(number) + ",former:" + c.options[name]
    c.recover()
    if "--recent" in sys.argv:
        c.reach(c.accepted("recent"), charge="charged")
    time.sleep(3)
    c.stop()
    for port in (18, 19):
        if call(PORT + port, "DELETE", "/sim/positions")[0] // 100 != 2:
            raise SetupFailed("the simulator deleted no calls")
    if "--before" in sys.argv:
        c.restore("--before", moment)
    else:
        for part in glob.glob(c.backup + "/*/orders-0/*/bases/*/part-0*"):
            with open(part, "r+b") as file:
                file.write(b"damaged" * 2)
        say(*[line for line in c.restore("--skip-damaged")[1].splitlines() if "empty" in line])
    say(c.recover("--forget-lost-orders", "--replay")[1])
    wrong = []
    for order in orders:
        say(brief(c.watch(order, lambda view: view["lines"], what="an order to return from the archive")))
    for order in orders[:2]:
        c.must("refunds", order, {"amount": 100}, key=uuid7())
        view = c.watch(order, lambda view: view["refunds"][0]["status"] != "pending", 20, None) or c.read(order)[1]
        say("a refund:", view["refunds"], "- the first providers have", c.effects(order))
        if "refunded(100)" not in c.effects(order):
            wrong.append("a refund reads " + view["refunds"][0]["status"])
    for order in orders[2:]:
        def forgotten():
            status, view = c.place(order["customer"], "basket-1")
            return view if status == 422 or status == 202 and view["id"] != order["id"] else None
        view = until(forgotten, 40, "the key to be forgotten")
        if "id" in view:
            view = c.watch(view, lambda view: view["status"] == "cancelled" or view["charge"] == "charged")
        say("a repeat of the key:", brief(view))
        if view.get("charge") == "charged" and "captured(3998)" in c.effects(order):
            wrong.append("a key is charged a second time")
    return "; ".join(sorted(set(wrong)))


main(story, founders=1, shards=1)
