#!/usr/bin/env python3
"""Once the archive has lost any file, other orders of its slice are shipped and erased while payment is down. They must stay readable.

With --control the copy lacks nothing. It needs `zstd`.
"""
from rig import *


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "1s"})
    c.begin()
    line = lambda price: [{"sku": "TEAPOT-1", "quantity": 1, "unit_price": price}]
    odd = [c.accepted("free", "k", lines=line(0)), c.accepted("declined", "k", payment_token="tok_declined")]
    a, b = c.archived(c.archive, "shipped", "erased")
    copy = c.folder("copy")
    copy_new(c.archive, copy)
    c.archived(c.archive, "late")
    if CONTROL:
        copy_new(c.archive, copy)
    before = [c.read(o)[1] for o in odd]
    put_back(c, copy)
    time.sleep(8)
    for o, was in zip(odd, before):
        answer = c.insist("POST", "/v1/customers/%s/erase" % o["customer"], seconds=5)[0]
        say(o["customer"], was["status"], answer, {k: (was.get(k), v) for k, v in c.read(o)[1].items() if was.get(k) != v})
    c.kill("payment")
    say("Shipment:", c.ask("POST", c.path("shipped", a["id"]) + "/shipments", {"carrier": "DHL", "tracking_number": "1"}, "s")[0],
        "Erasure:", c.ask("POST", "/v1/customers/erased/erase")[0])
    c.accepted("shipped", "second")
    time.sleep(20)
    seen = c.statuses([a, b]), c.ask("GET", c.path("shipped"))
    say("Reads, and the list with a new order:", str(seen)[:400])
    if seen[0] != {200: 2} or seen[1][0] != 200:
        return "with payment down, reads give %s and the list with a new order %s" % (seen[0], seen[1][0])


main(story, shards=1)
