#!/usr/bin/env python3
"""The nodes and the Stripe adapter's database are restored to the same time. Since then one order has been refunded. Another has been confirmed,
its capture has failed, and the card of its replay has been declined. A third has waited for another card all along.

With --control only the nodes are restored.
"""
from fake_stripe import FakeStripe
from rig import *


def story(rig):
    stripe = FakeStripe(PORT + 13)
    rig.postgres()
    rig.adapter(stripe)
    rig.simulator("warehouse")
    (rig.dir / "backup").mkdir()
    rig.cluster(1, "--backup", rig.dir / "backup", shards=1)
    refunded = rig.place("ada", basket("cus_1/pm_1"))
    declined = rig.place("bob", basket("cus_1/pm_2") | {"waits": [{"name": "review", "before": "confirm", "timeout": "2d", "then": "cancel"}]})
    waiting = rig.place("cy", basket("cus_1/pm_decline_1") | {"payment": {"interactive": True, "timeout": "30m", "tries": 2}})
    until(lambda: all(rig.read(order).get("waits", [{}])[0].get("state") == "open" for order in (declined, waiting)), "the waits")
    until(lambda: rig.read(refunded)["charge"] == "charged" and " s behind" in rig.command("status"), "the charge and the backup")
    time.sleep(3)
    rig.dump_adapter()
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)

    rig.refund(refunded, {"amount": 500})
    until(lambda: rig.read(refunded)["amount_refunded"] == 500, "the refund")
    stripe.of(declined)[0].update(status="canceled", amount_capturable=0)
    rig.change(declined, "/waits/review/pass", {})
    until(lambda: rig.letters(declined), "the failed capture")
    rig.replay(declined, "--payment-token", "cus_1/pm_decline_2")
    until(lambda: "declined" in str(rig.letters(declined)), "the decline")

    if not CONTROL:
        rig.kill("adapter")
        rig.run(rig.pg_programs / "psql", *rig.pg_where, "-q", "-f", rig.dir / "dump.sql")
        rig.sql("DELETE FROM fences")
        rig.start_again("adapter")
    rig.restore_node(moment, 1)

    if rig.read(waiting)["status"] == "stuck":
        rig.replay(waiting)
        rig.change(waiting, "/waits/payment/pass", {"payment_token": "cus_1/pm_3"}, "card-2")
        within(30, lambda: rig.read(waiting)["charge"] == "charged")
    found = rig.read(refunded)["amount_refunded"], rig.read(declined)["status"], rig.read(waiting)["charge"]
    return found != (500, "confirmed", "charged"), "the first order shows %d as refunded, the second is %s, and the third is %s" % found


main(story)
