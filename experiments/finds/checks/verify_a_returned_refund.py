#!/usr/bin/env python3
"""A bank sends a refund back, the shop refunds the order again, and `verify` judges that. A proxy before payment's simulator serves the list."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "changes-and-keys"))
from rig import *


def story(c):
    c.begin()
    options = ["--storefront-key", c.storefront, "--warehouse-url", c.url(199), "--history-dir", c.folder("histories")]
    c.operate("load", "--workload", "plain", "--rate", "5", "--duration", "2s", "--payment-url", c.url(198), *options)
    order, = c.charged([c.accepted("ada", "order")])

    def statuses():
        return [refund["status"] for refund in c.read(order)[1]["refunds"]]

    def refund(key):
        made = c.insist("POST", c.path("ada", order["id"]) + "/refunds", {}, key)[1]
        until(lambda: statuses()[-1:] == ["refunded"], 30, "the refund")
        return made["id"]

    returned = {"refunds": [{"order": order["id"], "customer": "ada", "refund": refund("first")}], "cursor": "1"}
    if not CONTROL:
        c.payment.rule = lambda operation, body: returned if operation == "returned-refunds" else None
        until(lambda: statuses() == ["failed"], 130, "the refund to read failed")
        refund("second")
    say("the refunds read", statuses())
    code, text = c.operate("verify", "--payment-url", c.url(196), *options, check=False, timeout=200)
    say(text)
    return code and "verify objects"


main(story, proxied=True)
