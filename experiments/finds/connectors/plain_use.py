#!/usr/bin/env python3
"""Unusual but valid uses against the Stripe adapter, with no faults. It prints what each one did."""
import http.client, json, time
from fake_stripe import FakeStripe
from parts import *
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)

    def lapse(step, intent):
        if step == "capture" and intent["payment_method"] == "pm_lapses":
            intent["status"] = "canceled"
    stripe.fault = lapse
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    rig.cluster(1, "--retry-budget", "10s", shards=1)
    bad = []

    def expect(what, order, test):
        if not within(12, lambda: test(rig.read(order)), 0.5):
            bad.append(what)
        now = rig.read(order)
        print(what, {name: now[name] for name in ("status", "reason", "hold", "charge", "refunds") if name in now})

    for letter in "a", "é", "茶", "😀", '"', "/", "\u2028":
        for where in "metadata", "skus":
            content, width = basket("cus_1/pm_good"), len(json.dumps(letter, ensure_ascii=False).encode()) - 2
            text = lambda: json.dumps(content, ensure_ascii=False, separators=(",", ":")).encode()
            content["lines"] = [{"sku": f"{n:03}" + letter * min(SKU - 3, 250 // width) * (where == "skus"), "quantity": 1, "unit_price": 1} |
                                ({"metadata": {"k": letter * 100}} if where == "metadata" or n == 0 else {}) for n in range(1000)]
            while len(text()) > 262144:
                content["lines"].pop()
            link = http.client.HTTPConnection("127.0.0.1", PORT)
            link.request("POST", f"/v1/customers/{quote(letter * 255 if letter != chr(0x2028) else 'x', safe='')}/orders", text(),
                         {"Authorization": "Bearer " + STOREFRONT, "Content-Type": "application/json", "Idempotency-Key": where})
            order = json.load(link.getresponse())
            if "id" in order:
                expect(f"{len(text())} bytes of {letter!r} in {where}", order, lambda now: now["charge"] == "charged")
            else:
                print(repr(letter), where, order["detail"])

    one, two = (rig.place(name, basket("cus_1/pm_lapses")) for name in "ab")
    for order in one, two:
        expect("a lapsed hold", order, lambda now: now["charge"] == "failed")
    print(call("POST", rig.path(one) + "/replay", {"payment_token": "cus_1/pm_good"}, OPERATOR)[0], operate(rig, "dead-letters", "dismiss", "payment~b~" + two["id"]))
    expect("a new card", one, lambda now: now["charge"] == "charged")
    refund(rig, one, "k" * 255, None)
    expect("its refund", one, lambda now: now.get("amount_refunded") == 1999 and not disagreements(stripe, now))
    expect("a dismissal", two, lambda now: now["history"][-1]["outcome"] == "dismissed")
    print(operate(rig, "dead-letters", "list")[1][-1500:])
    return bool(bad), f"failed: {bad}"


SKU = 255
main(story)
