#!/usr/bin/env python3
"""The archive is put back from a copy that lacks some orders' last changes. They are changed again and archived, and then the missing files are
copied in, as `status` asks. Every change that got 202 must show (C6, C7, E2).

With --control the files are copied in before the second changes. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    orders = c.archived(c.archive, "refunded", "shipped", "erased")
    a, b, e = orders
    post = lambda o, what, body, key: c.insist("POST", c.path(o["customer"], o["id"]) + what, body, key, seconds=8)
    refund = lambda o, key, amount: post(o, "/refunds", {"amount": amount}, key)[0]
    ship = lambda o, key: post(o, "/shipments", {"carrier": "ups", "tracking_number": key}, key)[0]

    def show(when):
        bodies = [c.read(o, seconds=3)[1] for o in orders]
        say(when, [{"version": x.get("version"), "refunded": x.get("amount_refunded"), "shipments": len(x.get("shipments") or []),
                    "address": "STREET" in json.dumps(x)} for x in bodies])
        return bodies

    def files_return():
        copy_new(away, c.archive)
        until(lambda: all_clears(c), 45)

    copy = c.folder("copy")
    copy_new(c.archive, copy)
    say("First changes:", [(refund(a, "r%d" % n, 100), ship(b, "s%d" % n), refund(e, "r%d" % n, 100), time.sleep(.5))[:3] for n in range(3)])
    time.sleep(6)
    show("Before the loss:")
    away = put_back(c, copy)
    until(lambda: c.statuses(orders) == {200: 3}, 20)
    show("From the copy:")
    if CONTROL:
        files_return()
    second = refund(a, "later", 1000), ship(b, "later"), c.insist("POST", "/v1/customers/erased/erase", seconds=8)[0]
    say("Second changes:", second)
    time.sleep(6)
    show("After them:")
    files_return()
    x, y, z = show("With all files:")
    rest = post(a, "/refunds", {}, "rest")[0]
    time.sleep(2)
    say("A refund of the rest:", rest, "Total:", a["total"], "Refunds:", [(r["amount"], r["status"]) for r in c.read(a)[1]["refunds"]])
    say("Payment's ledger:", [row["contents"]["amount"] for row in c.ledger() if row.get("order") == a["id"] and row.get("operation") == "refund" and row["executed"]])
    wrong = [text for status, bad, text in zip(second, (x.get("amount_refunded") != 1300, len(y["shipments"]) != 4, "STREET" in json.dumps(z) or z["amount_refunded"] != 300),
             ("a refund is gone", "a shipment is gone", "the erased order shows its address, or lacks its refunds")) if status == 202 and bad]
    return "; ".join(wrong)


main(story, shards=1)
