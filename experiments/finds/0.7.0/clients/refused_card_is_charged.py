#!/usr/bin/env python3
"""A shopper's first card is declined. The second gets 503, since payment is slow, and is authorized. The nodes are restored to a time before it.
The storefront repeats the request under its key, as it must. If that is refused, the card must not be charged.

With --control the nodes are restored to a time after the second card.
"""
from rig import *

CARD = {"payment_token": "tok_second"}


def story(rig):
    rig.simulator("payment")
    rig.simulator("warehouse")
    (rig.dir / "backup").mkdir()
    rig.cluster(1, "--backup", rig.dir / "backup", shards=1)
    order = rig.place("ada", basket("tok_decline") | {"payment": {"interactive": True, "tries": 3, "timeout": "1h"}})
    until(lambda: rig.read(order).get("waits"), "the decline")
    until(lambda: " s behind" in rig.command("status"), "the backup")

    def mark():
        time.sleep(4)
        moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(2)
        return moment
    before = mark()
    call("PUT", rig.payment + "/sim/faults", [{"fault": "slow", "operation": "authorize"}])
    print("The card's first try gets", call("POST", rig.path(order) + "/waits/payment/pass", CARD, STOREFRONT, {"Idempotency-Key": "card-2"})[0])
    after = mark()
    rig.restore_node(after if CONTROL else before, 1)

    status, answer = rig.change(order, "/waits/payment/pass", CARD, "card-2")
    print("After the restore the order reads", rig.read(order)["status"], "and the repeat gets", status, answer.get("code", ""))
    rig.command("recover", "--replay")
    within(30, lambda: rig.read(order)["charge"] == "charged")
    now = rig.read(order)
    print("Payment:", [line["result"] for line in map(json.loads, call("GET", rig.payment + "/sim/ledger")[1].splitlines()) if line.get("result")])
    return status == 409 and now["charge"] == "charged", f"the card got {status}, and the order reads {now['status']} and {now['charge']}"


main(story)
